# A catalog that couldn't reach the store won elections

**How it showed.** When the leader died, a follower that was cut off from the store stood as soon as a sound one. If it won, pushes paused for 9 to 14 seconds, until it had [ailed and given way](leader-that-cannot-checkpoint-stays.md). It was noted while the leader's checks of the store were tested.

**Cause.** A follower held back only if its store said that it lacked an object, and not if the store said nothing.

**Fix.** A follower that is due to stand first looks for the marker and for the archive's newest object. Until it has found both, it waits for up to 3 seconds of silence in place of 1.5. After that it stands anyway, since revocations need a leader and no store.
That replaces the look that each follower made every second, which could be a second old.

**Tests.** `TestACatalogThatIsCutOffFromTheStoreLeavesTheLeadToAnother` and `TestALeaderIsElectedWhileTheStoreIsDownForAll`.

**Cost.** An election takes two `HEAD`s longer, and 1.5 seconds longer while the store is down for all.

At first all stood together if etcd itself had stalled for 3 seconds. Now a follower reads etcd before it stands, and a stall starts its wait again (`TestAStallOfEtcdGivesNoLeadToACatalogWithoutTheStore`).
