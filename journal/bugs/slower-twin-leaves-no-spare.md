# After a large push, one lost machine left shards missing

**Found by** a tester of the core.

**How it showed.** Of two machines with 2 replicas, one indexed on 4 cores and one on 1. A push of 400 MB became searchable, and the quicker machine was killed. For 22 seconds, 264 of 274 searches of another repository lacked shards. It was so in every release.

**Cause.** The leader published a push once the slower twin had had half a second, plus half the quicker one's time. That twin then answers nothing until it has staged the push, so its shards had one replica.

**Fix.** A replica reports which of its unstaged pushes are under way, which means that their last attempt didn't fail. Such a push waits for it: 30 seconds, or eight times what the first replica took. A twin that fails, as with a full disk, or that is silent or behind, is given up as soon as before.
Waiting with no limit would let one sick machine set the pace of every push. So a twin that is over nine times slower, on a push that takes it over 30 seconds, still leaves its shards with one replica for a while, as a lost machine does.

**Tests.** `TestAPushWaitsForATwinAtWorkSoThatEitherMayBeLost`, which fails without the fix, and `TestATwinThatNeverFinishesAPushIsGivenUp`. `TestSlowTwinHoldsNothingBack` is unchanged, and is now the case of a twin that fails. With 150 MB on real processes, none of 49 answers lacked a shard after the kill.

**Cost.** A large push is searchable when the slower twin has it: 14 seconds in that run. Its lag is reported meanwhile, and other repositories don't wait. A report has one more number for each unstaged push.
