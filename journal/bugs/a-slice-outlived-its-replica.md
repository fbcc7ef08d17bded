# A cached slice outlived its replica

**How it showed.** `TestTwinsThatEachLackAnotherLostBundleDoNotWaitForEachOther` waited in vain for a push to be given up. In 21 of 24 runs none was, though every file came back.

**Cause.** A shard process had begun to keep its last slices, so that an import sends each once. A replica that was restored in the same process then read a lost bundle's slice from there. That hid the loss, and with it the path that the test is for. My first guess was the leader's new rule for twins that are left behind.

**Fix.** Only the replica that staged a slice can use it again. The test is unchanged, and passed 24 of 24 runs.

**Cost.** The two halves of a split may each fetch their parent's slice, as they did before that cache.
