# Content that healed a repository was in no store

**How it showed.** Found by a tester of operations. A repository was healed from folders that had been set aside. A new repository then named one of its files by id, and a backup passed.
Restored, that backup had lost both. So had the cluster if its shards' disks were wiped in the next five minutes.

**Cause.** [A refill](a-returning-replica-healed-nothing.md) names content by its id, and a replica took it from its old folder. Only a twin that lacked it would have asked for a checkpoint.

**Fix.** The entry that publishes a refill asks its shards for new checkpoints, until both that are kept are past it. Meanwhile [no push can rely on their content](searchable-content-is-refused-after-a-loss.md), and a backup won't end on such a state.
It does so for every refill, since content on a replica that has come back may be in no store either.
The same tester then showed it with no refill: shards that had applied a bundle went on offering its content after another shard had given it up. So the loss of a bundle does the same for its repositories' shards.

That fix first let only the replica that uploads take them, so with that one down, backups failed and pushes by id were refused until it was replaced. The same tester found this. Its twin now steps in after ten seconds
(`TestEitherReplicaAloneStoresWhatARefillHasNamed`).

**Test.** `TestContentThatWasSetAsideGoesToTheStoreOnceItHealsARepository` and `TestContentIsNotOfferedToPushesUntilTheStoreHasItAgain`. Nothing but the tester's script tries a backup in those seconds.

**Cost.** Two checkpoints of each shard that a refill or a lost bundle touches. Until they are done, pushes upload more, and a backup may have to be run again.
