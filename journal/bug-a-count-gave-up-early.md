# A count gave a paused shard up after a quarter of its timeout

**How it showed.** Both replicas paused for 4 s, and a count with a timeout of 10 s lacked them after 2.5. The changelog promised that it waits. A tester of the core found it.

**Cause.** The fanout had one rule for every kind of call. The test of the promise used a stand-in for the fanout.

**Fix.** A count waits until its deadline, unless the process was marked down and had ignored a ping for a second before the count began. Without that exception, every count
would take its whole timeout for as long as a pair is away. A shard that one round has found missing isn't asked in the next.

**Test.** `TestACountWaitsForAPeerThatFallsSilent`.

**Cost.** Counts take their whole timeout in the first seconds of such an outage, and may then be estimates.
