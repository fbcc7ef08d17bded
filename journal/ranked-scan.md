# The ranked scan: lower bounds and a queue

## The problem

A page must be the first hits in an order that is the same on every replica and across merges, and must stop early.
But a file's tier depends on the caller, the query and the epoch, so no stored order can be the true one.

## The design

Every source is sorted by a lower bound. A segment orders blobs by their best tier when it was built; a run orders
locations by their exact tier. One queue merges the streams of all the shards in a request. A candidate whose locations
say that it ranks worse goes back in the queue unread, and content is verified only at the key that it would have.
A blob that has gained a better location since its segment was built is listed as promoted, and probed by tier.

**Late pages.** Resuming each stream at the cursor would miss blobs that entered earlier and were put back. Scanning
from the start would make page N cost N pages. Instead each earlier tier becomes a stream over just the ids that the page
covers, and a blob with no location in the page's tier or a worse one is dropped unread. A late page of a common word
costs about what a first page does.

**What drives the scan** is chosen for each shard from list sizes: the content's postings, the qualifiers' (`repo:`,
`org:`, language, path), or the caller's reader lists. The last came late (e65e30a). With a word in 200,000 private files
of which the caller reads 200, driving by content takes 14 ms and by readers 0.25 ms. A caller with over 256 lists still
gets the first, and `BenchmarkMostlyUnreadable` runs both.

## What measuring changed

| Change | Before | After |
|---|---|---|
| Collect a hit's lines while its block and cursor are at hand, instead of in a second pass (8e2cc51, bd6d619) | 1,103 µs for a common identifier | 728 µs |
| Count a location-driven candidate as 16 postings instead of 2, and find its doc by tier (same commits, with the above) | 968 µs for an ordinary query with `repo:` | 636 µs |

Both are on the 14 real repositories, on a machine with other load. I had taken a segment's estimate for its number of
candidates. It is the length of the rarest list, and for a rare word the other lists remove nearly all of it.

## What went wrong

- **The estimate of remaining work was too low twice,** so a regex that should have been refused ran for 5 s. First, path
  streams that end at once counted as progress. Then a few hundred tiny files of a better tier diluted the cost for each
  doc by four. It is now reckoned for each kind of source, and in blocks. A test on real processes found both.
- **Probing promoted docs by evaluating the query on their content** lost files that match only by path under a double
  `NOT`. The random histories found it before it was committed.
- **Mapped files and few threads.** With the page cache empty, 200 queries a second on 2 threads fell more than 25 s
  behind: a fault blocks its thread, so only two reads were ever in flight. With 64 threads on the same 2 cores the
  median was 3 ms. Since ba818ec a request that has seen two slow reads sends a scout ahead, which asks the kernel for the
  next candidates' blocks. On the same shard, 2 threads then keep up, with a median of 5 ms, where b9b8795 still falls
  behind. But their p99 is 1.3 s against 133 ms for 64 threads; my guess is the postings and locations, which still fault.
