# The room for files confirmed a guess

**How it showed.** By reading [the limit on files](../room-for-files.md). It wasn't tried on a cluster. A push's price is known to the byte, so a pusher near the limit can measure a process's room by which pushes are refused.
A file whose content is stored already takes about 80 bytes less of it.

**Cause.** The limit was on the memory that was really used, and that saves on copies.

**A fix that only slowed it.** The limit was blurred by a secret amount, first for a minute and then anew for each report. A blur can be averaged away. By calculation, a pusher who had filled the cluster could tell in hours whether most of some thousands of files were stored.

**Fix.** The limit is on the sum of the runs' prices. Every location that isn't public at the end of its run pays for a path, a blob, a doc and blocks of its own. So does a public one that has been withdrawn.
The segments aren't asked at all, since which docs they hold is the secret. A run therefore keeps each file's size class, in spare bits of its group's row.

| Also weighed | Against it |
|---|---|
| Count every location as new content | A full shard's 6 million would count for about 1.7 GB of its 1.6 |
| Credit copies within one reader list or owner too | A token that can only push reads nothing of its own owner |
| Judge the admin by the true memory, and tokens by the price | It takes two limits, metrics and alerts |
| A quota for each owner | It alone would hide that the cluster is full. But to bound the sum, each of 3 million owners could have only their share |

**Cost.** By calculation, a full shard with 30% private code counts for about 1.1 GB, where it takes about 0.7. One with private code alone reaches 1.6 GB at about 5 million locations, and its admin may then raise `--table-mib`.
Content that no run names any more isn't counted, though its rows stay until a merge. That is about 50 bytes a file, and merges keep it to under half of a segment's text.

**What a pusher can still learn.** That the cluster is full. The blur stays, so that two measurements don't give the size of another's push. And copies of public code are cheaper, which under `--require-sign-in` a token that can only push can't read.
A merge comes a little sooner or later for the bytes that copies save, but the prices before and after it are the same.

**Test.** `TestTablesGrowAlikeWhetherOrNotAGuessIsStored`, for private, withdrawn and deleted files, before and after merges.
