# A store whose archive had yet to begin passed for an old snapshot

**Found by** CI, in which `TestUpgradeSurvivesKills` failed once, on the first release's folder.

**How it showed.** A cluster was killed just after its first start on that folder. At every later start its catalog stopped, and called the cluster's own store an earlier state of itself. fed33ff0 does the same.

**Cause.** A leader stores a marker, and then both logs that and begins the archive, in either order. Once the log names the marker, the store counts as the original, and is taken for a snapshot if its archive ends before the snapshot horizon.
The first release kept no archive. So a kill between the two left a marked store with none.

The same held for a store that had just been adopted. Its note of adoption ends with the marker, so it had to be adopted again.

**Fix.** A store that has the marker is no older than the marker. So its age is now that of the marker or of the archive's end, whichever is later. A cluster that is already stuck starts with the fix.
We could have logged the marker only after the first object of the archive. But pushes wait for the marker, and that would mend no cluster that is stuck.

**Tests.** `TestAnUpgradeThatIsKilledBeforeAnythingIsArchivedGoesOn` forces the order with a bucket that takes markers and no entries. It fails on fed33ff0.
`TestAnAdoptedStoreIsKeptIfItsLeaderStopsBeforeAnythingIsArchived` does the same for adoption. The test that found it is unchanged.

**Cost.** None that we know of. It is on no path of a search or a push.
