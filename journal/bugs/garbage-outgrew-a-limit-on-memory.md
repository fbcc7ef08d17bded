# Garbage outgrew a limit on memory

**Found by** a model that checked the promises under a limit on each process's data.

**How it showed.** With `prlimit --data` at 640 MiB, an import of 131 MB into two shards killed 4, 5 and 3 processes in three runs. Nothing was lost.

**Cause.** The collector's pace allowed 192 MiB of garbage, or 768 in a catalog or a wide cluster's gateway, whatever the process's limit was. The cache didn't know of a limit on data either.

**Fix.** Garbage gets at most half of what the limit leaves free, and at least a sixteenth of what is used. The limit is the least of the machine's memory, the cgroups' and that on data. Three runs then had 1, 0 and 0 deaths.

**Test.** `TestGarbageGetsOnlyHalfOfWhatALimitLeavesFree`.

**Cost.** A process near its limit collects more often. That wasn't timed.

**Still open.** At 580 MiB and below, processes die as before: the memory for pushes and for indexing is fixed, and doesn't follow the limit. A limit on data also counts what the runtime has given back, so it is harsher than a container's. No container's limit was tried.
