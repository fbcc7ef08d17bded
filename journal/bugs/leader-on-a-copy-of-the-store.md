# A leader on a copy of the store took pushes

**How it showed.** A tester of the store swapped the running leader's mount for a `cp -a` copy. Pushes were acknowledged into the copy alone, and the catalogs later refused the real store.
The author of [the earlier fix](copy-of-the-store-takes-pushes.md) had left a sibling open: a catalog that starts on a young copy led if no other could, though the copy lacked a push.
Reading for this fix found two more. A leader whose mount came to show an empty store or an older copy took pushes from its own machine's gateway for 10 seconds. It also went on archiving there, and so made the older copy look like a store that had only lost its marker.
And a copy of a store that had been adopted in the last four hours counted as adopted too.

**Cause.** A store was judged by its objects alone, and a copy has the same. A young copy can't be told by them from the real store after the loss of its newest objects, with which a catalog must go on.

**Fix.** A store also knows when it got an object, and no tool that copies can set that: a file's ctime, or S3's `Last-Modified`. The log records it for the marker. So a catalog knows a copy when it sees one, and there is one rule:
a copy becomes the cluster's store only at the start of a term, after the catalogs on the original have had their turn, and if it has the archive's newest object and all that the log has named since.

The leader checks the marker before and after it looks for the objects of a push or of its own checkpoints and trees, and after each object of the archive. On a copy it starts again, which ends its term. Without the marker it takes no push, and stores nothing more until it has judged the store anew.
An archive now stands in for a lost marker only if it has no gap. The note of an adoption is deleted once the new marker is logged.

At first any other stamp meant a copy, and a marker that couldn't be read meant waiting. The campaign of damage overwrote one of the marker's objects and made the other fail, and pushes stopped for good.
An object whose bytes have changed now counts as lost, and so does one that the store fails to give both before and after a probe. Without that probe, a tester of the store's fixes got a copy through by failing the store for 5 seconds.

A tester of the core then ran an S3 server that gives the present as `Last-Modified`, and the leader started again every 4 seconds. So another stamp now counts only if it is still the same a second later. If it has moved on, the catalog warns, and goes by the marker alone.
A store that sends no `Last-Modified` took no push at all, as a tester of the store's fixes found. Its objects now all get the same stamp.

At first the marker was checked only after a push's objects. A tester of the whole release had the right store come back between the two, and a push was acknowledged that only the wrong one held.

| Option | Why not |
|---|---|
| Let the followers vote on whose store is real | They learn of a swap a second late, and the pushes of that second are lost. With one follower or none there is no majority |
| Have a follower find each push's objects too | Pushes must go on with one catalog |
| Refuse every copy until `spur adopt-store` | The manual's way to move a store would stop working, and `chown -R` changes every ctime |
| A folder's device and inode | Devices differ between the hosts of one share, a restore reuses inodes, and S3 has neither |

**What can't be told.** A lone leader whose store is swapped for a copy that lacks nothing has seen just what a move looks like, and goes on. Every acknowledged push is then in the copy, and the old store is refused.
A snapshot of the whole disk keeps the ctimes. Every call then gives what the real store would after losing its newest objects, which [has its own page](snapshot-passes-for-the-store.md).
The same holds for a copy that has lost both objects of the marker. Only a copy's newest objects and the bundles of pending pushes are looked for. All would take a listing of the whole store, and an object that the original had lost too would forbid the move. Shards can store the rest again. So the manual says to finish a copy after the cluster has stopped.

**Tests.** `TestALeaderWhoseStoreIsSwappedForACopyGivesWay`, `TestACatalogOnACopyOfTheStoreDoesNotLeadAlone`, `TestNoPushGoesIntoWhatHasJustTakenThePlaceOfTheLeadersStore`, `TestALoneLeaderGoesOnWithACopyOnlyIfThatLacksNothing`,
`TestAnOldCopyUnderALoneLeader…`, `TestACopyOfAnAdoptedStore…`, `TestAMarkerThatIsDamaged…`, `TestACopyThatFailsForAMoment…`, `TestACopyWithTheWholeArchive…`, `TestNoPushGoesIntoAWrongStore…`, `TestACheckpointThatWentPartly…`, `TestAStoreThatKeepsNoTimes…` and `TestAStoreIsMoved`.

**Cost.** A push waits for two more `HEAD`s by the leader, and the archive makes one after each object. On a store that takes 3 seconds for each request, a tester of the operator's tools saw a push go from 5 to 7 seconds to 12 to 14 with only one of the two. The first start on a moved store takes no write for 3 seconds. The marker has one more field in log format 4.
