# Twins that each lack another lost bundle waited for each other

**Found by** a tester of the promises.

**How it showed.** A recorded run with faults of the store left a shard missing for over 3 minutes after they ended. A set case repeats it, also on 688d9fc: each twin alone takes one push, and both bundles are destroyed.

**Cause.** The twins reported different pushes as unreadable, and the leader gave up only those that all reported. The one behind needed the other's checkpoint, but that one was stuck too, and uploads none until it is past its own obstacle.

There was a second bug behind it. The twin that is behind has staged the later push, and is the last to have its content. Any way out ends with its restoring the other's checkpoint, and a restore dropped all that the old folder had.
So it lost that push. A replica that was restored for a bad file, or that alone had some content of a damaged repository, could lose data in the same way.

**Options.** Only the last was built.

| Way out | Why not |
|---|---|
| A stuck replica uploads a checkpoint all the same | It can't tell whether it is the one ahead, so the one behind would race a healthy twin's upload. It doesn't help twins that are stuck at the same entry. |
| The one ahead takes the push from its twin | The twin may not have received it, since it reads only 512 entries ahead. And it may restore some checkpoint first. |
| The leader gives up what the foremost replica can't read | |

**Fix.** If every replica is stuck and they have no push in common, the leader gives up those of the foremost. That one goes on and takes a checkpoint, and the others restore it.

A restore first copies the content that its checkpoint lacks into `set-aside/shard-N.rescued`, where [a refill](a-returning-replica-healed-nothing.md) finds it. It does so at every restore, since a replica can't know what may turn out to be lost.
The folder is removed once the replica has caught up, no repository is damaged, and the shard's checkpoints are good.
Only a refill takes content from it. A bad replica with no checkpoint to restore moves all its segments there (`TestABadReplicaWithNoCheckpointKeepsTheContentOfLostBundles`). The first version of this fix removed them, which a tester also found.
The folder of a shard that has moved is set aside, with or without its manifest, if the shard needs repair or may have lost what it has.

Twins that took three or four pushes in turns, at random, then lost a push in 5 of 8 runs. A replica had staged and saved it, was restarted, and could no longer read it: the content was on its disk with no location, and merges dropped it.
So a replica drops no content from its start until it has applied every push that was accepted by then, and rescues all that has no location if it goes on without a push from before its start. The next 8 runs lost nothing.
Giving that content locations from the repository's tree was the other way. It would have every shard read a tree for each lost push, and keep all deleted content when the tree fails too.

**Tests.** `TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther` requires every file back, and then again from the store alone. Without the rescue, the later push stays lost in it. Also `TestAPushThatWasOnlyStagedBeforeARestartOutlivesItsBundle`, `TestDataIsLostOnlyIfEveryReplicaSaysSo`,
`TestWhatOnlyAReplacedFolderHasIsRescuedOnce` and `TestContentThatWasStagedBeforeARestartStaysWhileItIsHeld`.

**Cost.** The later push's repository is withheld for some seconds, until its refill, which needs its tree. A restore over an old folder opens the segments of both, and compares their ids.
While some repository stays damaged, the rescued folders stay too, with content that had been deleted and not yet merged away.
