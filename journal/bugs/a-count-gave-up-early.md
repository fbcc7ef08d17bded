# A count gave a paused shard up after a quarter of its timeout

**How it showed.** Both replicas paused for 4 s, and a count with a timeout of 10 s lacked them after 2.5. The changelog promised that it waits. A tester of the core found it.

**Cause.** The fanout had one rule for every kind of call. The test of the promise used a stand-in for the fanout.

**Fix.** A count waits until its deadline. A shard that one round has found missing isn't asked in the next.
At first a count didn't wait for a process that earlier requests had given up. That was narrower than the promise: one that began late in a pause lacked shards that came back within its timeout.

**Test.** `TestACountWaitsForAPeerThatFallsSilent`.

**Cost.** Counts take their whole timeout for as long as all replicas of a shard are silent, and may then be rough estimates. A process that has died on a live host refuses the call, and isn't waited for.
