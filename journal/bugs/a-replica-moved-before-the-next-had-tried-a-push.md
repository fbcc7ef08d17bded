# A replica moved before the next had tried a pending push, and took its last copy

**Found by** reading, as what [an earlier fix](dropped-replica-had-a-pending-push.md) had left.

**How it showed.** With real processes: a push was staged on its shard, and stayed pending behind one that another shard couldn't read. Reads of its bundle then hung, and the shard's machine was drained.
The new replica served while its first read was under way, so the old one was dropped and removed its folder. The bundle turned out to be gone, and the repository stayed damaged.

**Cause.** A process removed a moved replica's folder if the log knew of no loss yet, though no other replica had read all that this one had.

**Options.** Only the last was built.

| Way | Why not |
|---|---|
| The leader drops no replica while another has a push under way | Under load there always is one |
| It compares the replicas' reports | They are late, and a process that is down sends none |
| The process waits before it removes the folder | |

**Fix.** The process notes the log's head, and waits until some replica of the shard has staged every push up to there, or gone on without it. Later pushes don't count, so load can't keep it waiting.
Only then does it ask the log what is lost. It waits in the same way before it trims what was rescued of such a shard.
If the push is given up, the content is kept, and [offered](a-last-copy-on-a-former-holder-healed-nothing.md) for a refill. A removal that fails is now tried again, in the background.

**Test.** `TestAPendingPushOutlivesItsBundleThoughItsReplicaMovesBeforeTheNextHasTriedIt`.

**Cost.** One more call between shard processes, `AwaitStaged`. A moved replica's disk is freed a little later, and not while every replica of its shard is down or stuck.
The repository is withheld from the loss until its refill. `spur drain --wait` doesn't wait for this, so a machine that is stopped at once heals it only when it runs again.
