# A slow etcd got up to 24 copies of every read

**Found by** `TestWritersReadersAndMoversMayRace`, which timed out under the race detector on busy cores.

**A wrong turn.** The test was first given a retry (6c8745fc), and the witness's limit of 1 s got the blame. That hid a fault of the system, and is undone.

**Cause.** A call that had no answer was sent again every 100 ms, also to a member that was still working on it. A write needs that. A read doesn't, since a member asks a new leader about it by itself. A page of 3 MB that took over 100 ms therefore became many, and starved every other call. That breaks the rule that overload makes no more work.

**Fix.** A member has at most one copy of a read. On two busy cores that alone took the race from 9 failures in 12 to none.

An append also failed if its witnesses took over 1 s, though etcd itself gets 5 s and the entry had landed. It now gives them as long.

**Tests.** `TestASlowMemberGetsOneCopyOfARead` and `TestAnAppendWaitsForASlowWitness`.
