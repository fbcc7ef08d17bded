# Status allowed stopping the last twin

**How it showed.** Found by the review of 688d9fc. For about 0.9 s after one host had stopped, `spur status` allowed stopping the other replica's host. With no reports at all, it allowed any host.

**Cause.** It trusted the shard processes' last reports, and took the lack of one for safety.

**Fix.** The gateway asks every replica whether it can answer now. A host is needed unless another host has answered for each of its shards. Where none has, all that hold the shard are needed.

**Test.** `TestStatusKnowsAtOnceThatAHostHasStopped`, `TestAHostIsNeededUnlessAnotherHasJustAnswered`.

**Cost.** A status makes one call to each shard process, and waits up to half a second for one that is silent.
