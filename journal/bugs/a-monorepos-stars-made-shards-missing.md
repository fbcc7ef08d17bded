# A monorepo's stars make shards missing

This bug is still open.

**How it showed.** On four shards and four cores, a repository of 5 million files went from 99 to 100 stars. Shards were missing for every caller for 8 to 14 s, and answers said so. The review of 688d9fc found it.

**Cause.** A change of settings rewrites each of the repository's locations in one step, on both twins at once. After 4 s the leader takes them for stuck, and moves the visible epoch on without them.

**A fix that failed.** A replica reported that it was at work on an entry, and the visible epoch waited for it for up to 30 s. In the same case, all 210 searches were then whole.
But meanwhile no push became searchable and no removal of a reader took hold, and the change of stars itself got 503 after 15 s. That broke two promises to keep one, so it was undone.
Ending the wait as soon as a push or another change is pending would help only a cluster that is idle.

**A second fix that failed.** A search has two epochs, since a later page checks access anew, and a replica needs only its process's access table for the second. So only the visible epoch waited for a rewrite, for up to 40 s,
and the access epoch went on. Removals and deletions then held and were answered in 4 s. In the case above, on four cores of a busy machine, 0 of 219 searches lacked shards, against 131 of 181.
But every first page was now a later page, and testers of searches and of access soon found that this isn't enough:

| Meanwhile | Happened |
|---|---|
| A repository was renamed | The query went by the old name and the result by the new one, so `-org:new` found `new/small`. A count gave one owner another's files. |
| One was made private, and public again | Both were answered. The visible epoch later passed through the private state, and complete answers lacked it for 11 s. |
| Fifty people a second joined teams | Each write kept its place for 4 s, so a removal took 15 s, and a third of the writes got 429. |
| A second large repository changed | The shard was missing for all of that rewrite. |

Two of those are wrong answers, and the bug only marks shards as missing, so it was undone. Letting the access epoch pass nothing but removals would make a removal wait behind any rename, as in the first attempt.

**What stayed of it.** The rewrite held all its events in one list. It now makes a run of each 262,144. A shard process with two of those replicas then peaked at 1,415 MB, against 1,813.

**What would fix it.** The step must be short. None of these was built:

| Way | Difficulty |
|---|---|
| Make the step quicker | It took 5.8 µs a location, of which the index of paths was about a third, and filling and storing the tables a quarter. Even a tenth of that is near 4 s for a full shard. |
| Look the new settings up until a rewrite in the background is done | Runs are ordered by rank and indexed by readers and owner, and so are the sights that keep private code out of a search's time. Each would need a second path, where a mistake is a leak. |
| Stage the rewrite, and publish it like a push | A removal can't wait for that, and a repository would have two sets of settings meanwhile. |
| Announce the change in one entry, and make it in a later one, once shards have built its runs | It serves only changes that may wait, such as stars. The runs must be squared with pushes that come between, and the step still walks each location to find what it ends |

**Test.** `TestAChangeOfSettingsIsAShortStepHoweverLargeItsRepository`, which is expected to fail.

**Cost.** Of the bug: the shards are missing for about 6 s of one core for each million of the repository's locations on a replica, less the first 4 s. Of what stayed: a few more runs to search and merge after such a change.
