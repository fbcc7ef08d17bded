# One damaged repository keeps deleted content

This is mended for the shards' disks. For bundles a fix was built, and undone because it lost content. [A later one](readable-bundle-kept-deleted-content.md) covers those that can be read.

**Found by** reading [the fix that keeps given-up bundles for every refill](a-fork-never-healed-after-an-outage-of-bundles.md), of which it was the cost.

**How it shows.** A bundle is given up, and its repository is then deleted. The bundle stays in the store for as long as any other repository is damaged, and not four hours.
So did all that a replica had [rescued](twins-wait-for-each-other.md), and the folders of [replicas that moved](a-moved-replica-dropped-a-last-copy.md).

**Cause.** Any of that content may be what a damaged repository lacks. Only a bundle says which content it has, and it is kept because it can't be read.

**The fix for bundles that failed** (2035b899). Each repository's row had the epoch of its last push that named content by id. A bundle was held only by the repositories that it came with, and by damaged ones that had named content since it was begun.
We took a repository that had sent all its content itself to need no other's bundle. To make an existing test pass, we changed its fork to name content, and so took out the very case that this gets wrong.

A tester of the store then showed it, in 2 of 2 runs. A fork and its upstream each sent the same file. The fork's bundle was lost, and the upstream's was bad for a while. The upstream was deleted, its bundle was collected, and the fork never healed, as it had before.
The fix was undone, and the test is as it was. Whether a bundle that can't be read has a repository's last copy can't be known, whatever that repository has named. So no rule can release it while one is damaged and keep every heal.

| Also weighed | Why not |
|---|---|
| Keep it only for the repositories that replicas name | That was the first design, and it lost an acknowledged push |
| Release it if every damaged repository's last push is older | It leaves those that the same outage damaged, which is the usual case |
| A gateway releases one that it has read whole, and that no repository needs | It leaves those that are partly bad or can't be read, which is why they were given up |

**Fix for disks.** What was rescued can be read, and a refill takes only what a damaged repository's tree names. So the process reads those trees, copies what they name, and removes the rest.
It waits until both of the shard's checkpoints are good and past the last loss, asks again just before it removes anything, and keeps all if a tree or a needed blob can't be read.

The first version took a blob to be kept if a segment that stayed listed it. The same tester then had it remove a good copy beside one with a bad bit, so that a repository never healed.
Now a segment goes only once each needed blob has been read back from those that stay, new copies included. A rescue had trusted its folder's lists in the same way, and reads too.

An acknowledged push outranks the time in which deleted content goes. The alert for damaged repositories fires for as long as a bundle stays.

**Tests.** `TestDeletedContentLeavesWhatWasRescuedThoughARepositoryStaysDamaged`, `TestADonorIsTrimmedToWhatIsNeeded`, `TestABadCopyDoesNotStandForAGoodOne` and `TestTrimmingRemovesNoNeededContentThatItCannotRead`.
`TestADeletedRepositorysBundleLeavesThoughAnotherRepositoryStaysDamaged` is expected to fail.

**Cost.** A process that has rescued content reads the trees of its shard's damaged repositories every five minutes.
