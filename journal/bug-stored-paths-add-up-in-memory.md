# Stored paths add up in a shard process's memory

**How it showed.** Found by [the run of the worst inputs](floods-and-worst-inputs.md). Fifty repositories, each at the limit of 64 MiB of very long paths, were pushed with one content. The gateway took 44, and both replicas of that content's shard died at a cap of 1.5 GB.

**Cause.** A shard keeps every path whole, in memory. [The limits](bug-long-paths-filled-memory.md) bound a push and a repository, but whoever may push can make more repositories.

**Fix.** None: **this is still open.** Three ways were weighed, and none was built.

- Mapping a run's file would let the kernel drop its pages, but they would come back unchecked, and a bad disk would give wrong paths.
- Reading paths through the checked cache is right, but every filter and sort takes them as slices of memory.
- A limit on the cluster's sum would have one owner's paths refuse another's pushes. Spur has no quota for content either.

**Test.** `TestTheLongPathsOfManyRepositoriesDoNotAddUp` is marked as a known bug.

**Cost.** None.
