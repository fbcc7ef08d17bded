# Queries of many regexes took gigabytes in a shard process

**How it showed.** Found by [the run of the worst inputs](../floods-and-worst-inputs.md). Fifteen searches with 200 regexes each, such as `/[a-f][ -z]{14}\d\d/`, left 1.1 GB in two shard processes. They need no token, and 64 would stay.

**Cause.** Each regex may have a DFA of 512 KiB, on each core, and a process keeps its last 64 queries with their DFAs.

**Fix.** The regexes of one query share 2 MiB, besides what their length gives them. A query whose DFAs pass 4 MiB leaves the cache.

**Test.** `TestTheDFAsOfOneQueryShareTheirMemory`, and the different searches in `TestTheWorstReads`.

**Cost.** In a query of over four regexes, one with very many states builds them again sooner.
