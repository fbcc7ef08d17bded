# A monorepo's stars made shards missing

**How it showed.** On four shards and four cores, a repository of 5 million files went from 99 to 100 stars. Shards were missing for every caller for 8 to 14 s, and answers said so. The review of 688d9fc found it.

**Cause.** A change of settings rewrites each of the repository's locations in one step, on both twins at once. After 4 s the leader takes them for stuck, and moves the visible epoch on without them.

**A fix that failed.** A replica reported that it was at work on an entry, and the visible epoch waited for it for up to 30 s. In the same case, all 210 searches were then whole.
But meanwhile no push became searchable and no removal of a reader took hold, and the change of stars itself got 503 after 15 s. That broke two promises to keep one, so it was undone.
Ending the wait as soon as a push or another change is pending would help only a cluster that is idle.

**Other ways, which were not built.**

| Way | Why not |
|---|---|
| Make the step quicker | It took 5.8 µs a location, of which the index of paths was about a third, and filling and storing the tables a quarter. Even a tenth of that is near 4 s for a full shard, and any busy machine would bring the bug back. |
| Look the new settings up until a rewrite in the background is done | Runs are ordered by rank and indexed by readers and owner, and so are the sights that keep private code out of a search's time. Each would need a second path, where a mistake is a leak. |
| Stage the rewrite, and publish it like a push | A removal can't wait for that, and a repository would have two sets of settings meanwhile. |

**Fix.** The wait was right for what a search reads, and wrong for what it may show. A search has two epochs already, since a later page checks access anew, and a replica needs only its process's access table for the second.
So while a shard rewrites a repository, the visible epoch waits for it, for up to 40 s, and the access epoch goes on as it did before. A removal or a deletion holds, and is answered, once the access epoch has it.
So is a change of stars, whose order follows with the rewrite. Only a replica that has thousands of locations to rewrite says so, where the first attempt waited for any slow step.

The rewrite also held all its events in one list. It now makes a run of each 262,144.

In the same case, on four cores of a busy machine:

| | Searches that lacked shards | Peak of a shard process with two replicas |
|---|---|---|
| Before | 131 of 181, over 18 s | 1,813 MB |
| After | 0 of 219 | 1,415 MB |

**Test.** `TestARewriteKeepsItsShardsInSearchesAndDelaysNoRemoval` and `TestAReplicaAnswersAndEnforcesARemovalWhileItRewritesARepository`. They replace a test that asked for a short step, which this is still not.

**Cost.** During the rewrite, for up to 40 s, no push becomes searchable anywhere in the cluster, and answers report that lag. The answers to grants, renames and changes of `fork` or `archived` wait as long, though any removal in them holds.
A write that is refused meanwhile gets 503 in place of its refusal, if that takes over 15 s. A rewrite of over 40 s, or about 7 million locations of one repository on a shard, still makes that shard missing. Log format 4.
