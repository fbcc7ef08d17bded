# One damaged repository kept deleted content in the store and on disks

This is mended for all that no damaged repository may need. A bundle that one may need stays whole, and that part is open.

**Found by** reading [the fix that keeps given-up bundles for every refill](bug-a-fork-never-healed-after-an-outage-of-bundles.md), of which it was the cost.

**How it showed.** A bundle was given up, and its repository was then deleted. The bundle stayed in the store for as long as any other repository was damaged, and not four hours.
So did all that a replica had [rescued](bug-twins-wait-for-each-other.md), and the folders of [replicas that moved](bug-a-moved-replica-dropped-a-last-copy.md).

**Cause.** A damaged repository may have named any of that content by id, and nothing said which.

**Fix for bundles.** Only a bundle says which content it has, and it is kept because it can't be read. But the log knows which pushes name content by id. A repository can need another's bundle only if it has named some since that bundle was begun.
So each repository's row has the epoch of its last such push, and the damaged ones are indexed by it. One that has lost a shard counts its last push of any kind. A bundle goes when those that it came with are healed or deleted, and that index has nothing after it.
Each of these needs ends two passes of the log floor after the damage does, as all did together before. The catalog works this out alone, so nothing rests on what a replica remembers.

| Also weighed | Why not |
|---|---|
| Keep it only for the repositories that replicas name | That was the first design, and it lost an acknowledged push |
| Release it if every damaged repository's last push is older | It leaves those that the same outage damaged, which is the usual case |
| A gateway releases one that it has read whole, and that no repository needs | It leaves those that are partly bad or can't be read, which is why they were given up |

**Fix for disks.** What was rescued can be read, and a refill takes only what a damaged repository's tree names. So the process reads those trees, copies what they name, and removes the rest.
It waits until both of the shard's checkpoints are good and past the last loss, asks again just before it removes anything, and keeps all if a tree or a needed blob can't be read.

**What is open.** A bundle that a damaged repository may need stays with all that is in it, such as a file that this repository has since deleted. No fix can keep both promises for one that the store fails to give: it can't be
rewritten without the deleted part, and removing it loses an acknowledged push. One that can be read again could be rewritten, which wasn't built. The alert for damaged repositories fires for as long as this lasts.

**Tests.** `TestADeletedRepositorysBundleLeavesThoughAnotherRepositoryStaysDamaged`, `TestABundleStaysForEachDamagedRepositoryThatMayNeedIt`, `TestDeletedContentLeavesWhatWasRescuedThoughARepositoryStaysDamaged`,
`TestADonorIsTrimmedToWhatIsNeeded` and `TestTrimmingRemovesNoNeededContentThatItCannotRead`. `TestABundleLeavesThoughADamagedRepositoryHasNamedSomeContentSince` is expected to fail.

**Cost.** Three to seven bytes in each repository's row, and a table, in log format 4. A process that has rescued content reads the trees of its shard's damaged repositories every five minutes.
Deleted content that only happens to equal what a damaged repository has lost no longer stays for it.
