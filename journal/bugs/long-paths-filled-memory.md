# Long paths filled a shard process's memory

**How it showed.** Found by the review of 688d9fc. A push of 21 MB with 400,000 paths of 4 KB, all of one content, took a shard process past 3.5 GB. It could not be refused by then, and took as much after a restart.

**Cause.** The limit counted packed paths, and a shared prefix packs to nothing. A shard keeps each path whole, in memory.

**Fix.** Two limits count real bytes. A push may bring one shard 192 MiB of paths. A repository's paths may go past 256 bytes each by 64 MiB in all, which each commit records, so several pushes can't add up to more.
A plain limit on a repository's paths would have had to lie either below real monorepos or above a machine's memory, since one content puts them all on one shard.
Reading paths through the cache would end the need for both, but every filter and sort takes them as slices of memory. That was [done later](stored-paths-add-up-in-memory.md) for long paths. The limits stay, since a push's paths are staged in memory.
Paths of ordinary length still add up over many pushes, as content does.

**Test.** `TestARepositorysLongPathsAreBoundedOverAllItsPushes` and `TestAPushBringsBoundedPathsToEachShard`.

**Cost.** Two new refusals. What is stored opens as before, and counts once it is pushed again.

It was timed against 688d9fc with other fixes, in [the row for 319d667](../cost-of-the-fixes.md).
