# A fork never healed after an outage of bundles

**How it showed.** Found by a tester of the store, in [the fix that lets a failing bundle withhold its repository](a-failing-bundle-keeps-shards-missing.md), before its release.
A fork named its upstream's files by id, and the upstream then changed one or was deleted. The shards were killed, and the store answered 503 for bundles for 40 seconds.
The fork stayed withheld for good, and the only bundle with its content was collected: an acknowledged push was lost, though the store had lost nothing.

**Cause.** A bundle was kept for, and offered to, only the repositories that a replica said might need it. A replica can't know that. It doesn't see what an unread push names,
it forgot what it had skipped when it restarted, and it skipped the pushes of a healed or deleted repository with nothing kept.

**Fix.** Nobody works out who needs a bundle any more.

- No push is passed over until the log holds its bundles, whatever has become of its repository.
- Every refill is offered all such bundles, its repository's own first.
- They are released together, when no repository is damaged and none can still turn out to be. For that the log floor must pass the last healing, by when every push that named
  their content is published, and then pass that moment too, by when every shard has applied those pushes.

Reading for others of the kind showed one more, which was not reproduced in a cluster. An unread push may have been all that kept some content live when a third repository named it.
If the push's repository has since dropped that file, a replica that replays the log could drop the content before it reaches the third's push.
So after passing over a push that names content by id, a shard drops none until the snapshot horizon reaches the loss.

**Test.** `TestAForkHealsFromABundleThatItsUpstreamNoLongerNeeds`, `TestABundleIsKeptForEveryDamagedRepositoryWhicheverItCameWith` and `TestContentIsKeptForLaterPushesUntilTheHorizonReachesALoss`.

**Cost.** One repository that stays damaged keeps every bundle that was given up in the store, those of deleted repositories too, and each try at its refill reads them.
A bad bundle of a healed or deleted repository takes its own verdict, where it was skipped at once.
