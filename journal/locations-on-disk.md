# Locations on disk

## The problem

A run of locations had to fit in memory, and a merge took as much again. So pushes were refused at 40% of a process's memory, which is under 5 million private files
in 4 GB, where a full shard averages 6 million files. No benchmark had that many locations in millions of repositories, so we first wrote [`spur-lab shard deep`](../docs/performance/shard.md#locations-at-full-depth).
With 12 million private files and only 1 GB of text, 5d20ddae held 2.2 GB besides its cache, and 4.1 GB during a merge.

## What a search touches

Sizes are for those 12 million, in 2 million blobs and 4 million repositories. Those in memory are estimates.

| Table | MB | Read for | Now |
|---|---|---|---|
| Fanout, blobs | 64 | Each candidate: one row or two of each, in every run | Paged |
| Events | 282 | Each candidate: its events, which lie together | Paged |
| Groups, paths | 381 | Each candidate's class, and its path if the query tests that | Paged |
| Ranked, lines | 69 | Candidates that come from a path or a qualifier | Paged |
| Keys, postings | 333 | Each of the caller's reader lists, and each qualifier | Paged |
| Sieve | 564 | Each of the caller's reader lists, in nearly every search | Paged, and now stored |
| Private docs (`visibility/masks.go`) | 240 | Each of the caller's private files, in every search | In memory |
| Reader lists, and where each begins | 20 | Each of the caller's reader lists | In memory |
| Bitmaps of live positions, page checksums | 10 | Everything | In memory |
| Segments' docs, blocks and ids | About 100 | Every candidate | In memory; it grows with blobs |

**The roofline.** A replica's share of a disk is 2,500 reads a second, or 16 for each of its 150 searches, and text and lists take 4. A cold candidate costs up to five reads, and
a cold caller three for each reader list, of which a member here has 50. So paging can't make locations cold: all that searches use must still be cached nearly always.
Ids are hashes, so blobs, events and groups are used evenly. What paging gains is the tables that searches don't use (most keys and postings, the paths of unmatched files, the sieve of
callers who aren't searching), no second copy in a merge, and a process that slows down where it used to run out of memory.

The measured cliff is steep: with 1,000 MiB of cache a search of these made 8.7 reads of locations, and with 400 MiB 62. So in 3.5 GB they would leave text and lists about 1.5 GB, where 2.2 gives 4 reads.
The sieve is the part to shrink first.

A cached row must cost one more read than a row in memory does: its page's entry. At first it also took a lock, and missed the processor's cache for that.

## Options

| Option | Outcome |
|---|---|
| Map the file | Ruled out: a byte of an access word would be used unchecked |
| Pages on the Go heap, behind atomic pointers | No lock and no copy. But it is a second cache, with a fixed share of memory, its own warming, and a quarter more for the collector. Not built |
| Read cached pages without a lock, and check a version afterwards | [Built later](#no-lock-on-a-hit) |
| A general store, such as Pebble | A search needs positions, which are array indexes, and a check of the bytes that it uses. Not built |
| **Copy rows out of the one checked cache** | Chosen. A run of up to 4 MiB stays in memory, since every candidate is looked up in every run |
| Page checksums in a trailer, so that opening reads nothing | Opening derives masks from nearly all of the file anyway, and repair relies on a damaged run failing to open. So the file keeps its one checksum, and version 5 is paged as it is |
| Sign private paths on demand, as before | Signing 64 lines reads 256 scattered rows, and the result stayed on the heap for good: 600 MB after 1,500 searches. So large runs store the sieve |
| Build in rank order from the finished tables | That is a pass over all of them for each tier. The builder deals positions into their tiers as they come instead, and spills |

## One format for what is still to come

A file may end before any of its later sections, so a new column needs no new version of the file, and no rewriting.

| To come | In the format |
|---|---|
| Dates | A section after the sieve, with 4 bytes for each event, and none if all are unknown. In the event's row, they would make every search read a sixth more. The epoch at which a patch arrived can be another |
| Spreading the empty file and popular blobs | Nothing. That changes where events go, and a blob's events in one run were never assumed to be all. One blob's events are streamed too |
| Settings that rewrite no row | Nothing in the file. A large repository's own runs would get their word from the manifest, as a staged run gets its epoch. Positions would then go by role, and `Ref` is where the word would be replaced |

## What each change gained

On 6 million locations, 30% private, with all cached. The machine was busy, so differences under 5% mean little.

| | Ms a search | Opening, s |
|---|---|---|
| 5d20ddae | 1.93 to 1.96 | 6.6 |
| Each row read when it is wanted, with the event's row kept in `Ref` | 2.18 to 2.23 | 13.7 |
| `Ref` also has its group's class, and knows whether a newer event follows; rows are read eight at once | 2.09 to 2.18 | 13.1 |
| A newer run's events are compared by repository before path; reader lists are found by interpolation; masks are derived through a window, and sorted by radix | 2.05 to 2.15 | 8.7 |

Asking the processor ahead for the sieve's words and for reader lists' postings gained nothing that we could measure there. [The manual](../docs/performance/shard.md#locations-at-full-depth) has the final figures, from a quiet machine.

At that point a search with all cached was 5 to 10% slower than on 5d20ddae where locations dominate, and the goal was no slower. On 1.66 GB of real code we saw no difference: 0.33 to 0.38 ms against 0.31 to 0.39, in three runs each.
The reader of 17,000 private files in 1,400 lists took twice as long, since each row of the sieve took the lock again. A merge of private files takes 1.4 to 1.6 times the CPU, mostly to sign their paths.
Against that, no search signs any: the first 1,500 searches of 6 million private files used to spend 5 s on it.

## No lock on a hit

A page's entry now has its frame, the time at which it was put there, and its bit of use. A reader copies, and then reads the entry again. So a hit touches no frame, and writes nothing once that bit is set.
Slabs are discarded and never unmapped, since a reader may be late. Go has no barrier for loads, so on arm64 the second read adds zero to the entry; that has only been compiled. Text and posting lists gain too.

**The roofline** is that one entry: 8 bytes for 4 KB, so 1 MB for the 500 MB of tables that searches use, which mostly stays in the processor's last cache. Waiting for entries is now 3 to 4% of a search's profile, and copying 3 to 5%, most of that the row's own miss.

Each row below ran beside the others on a very busy machine, on 3 million locations and the same 1,500 queries. A cell has the range of three rounds, in ms of CPU. Differences under 15% mean little.

| | 30% private | All private |
|---|---|---|
| 1c6e3c90, with locks | 1.35 to 1.73 | 0.52 to 0.60 |
| 11bf15f9: no lock, and all else of that commit | 1.31 to 1.43 | 0.40 to 0.54 |
| Paths are read into a buffer, and a caller's private docs are asked for 16 lists ahead | 1.00 to 1.12 | 0.38 to 0.45 |

[The manual](../docs/performance/shard.md#locations-at-full-depth) compares the last with 5d20ddae, which got the benchmark's own files as a patch.
One query, which walks thousands of blobs' paths and finds nothing, took 73 to 127 ms against 51 to 54 before the last change, with ten times the allocations. It wasn't timed alone afterwards.

## Wrong guesses

- We took the tables to be the problem. The sieve and the private docs were 900 MB of the 2,200, and on the heap.
- Opening a shard now fills the cache with locations, and warming stopped at a full cache. So a restart would have lost the pages that searches use. Warming now first drops what its note doesn't list.
- A run's size limit at first followed the cache's. The test that fails each read in turn has a cache of two pages, and no longer ended in minutes. The limit is a constant, which tests can lower.
- A merged run starts cold, which a run in memory never did. A merge now caches as much of each table as its inputs had.
- The benchmark's loader spent 30% of its time in a segment's table of ids, which clustered when a large push was divided by id. That was a fault of the product, and is fixed.

## What paging saved

Memory besides the cache, in MB, on 5d20ddae and then 1d442550, with 500 bytes of text in a blob:

| | 6 M, 30% private | 6 M, all private | 12 M, all private |
|---|---|---|---|
| After the searches | 840; 150 | 1,120; 230 | 2,240; 450 |
| Peak while opening | 950; 305 | 1,150; 425 | 2,180; 800 |
| Peak while merging | 1,820; 480 | 2,090; 560 | 4,080; 860 |

## Memory decides no push

With locations paged, `--table-mib` still refused pushes at its old prices, and had six known faults. Lower prices would have admitted only 6.5 million private files in 3.5 GB,
since each private copy had to pay for a segment's rows, or its price would confirm a guess. So the limit went, with its promises and postponed refilings: 3,000 lines. Then the rest had to stop growing.

| Was in memory | Now | Not chosen |
|---|---|---|
| Segments' docs, blocks and directories | Resident while all such tables take an eighth of the process's memory, and read through the cache past that | Always paging them. Every candidate block reads them, and a full shard's fit |
| A segment's table of ids, and the private docs | The same. They are derived, so they go to a file with no name, or stay in memory if the disk is full | Seeking an id in each partition, which takes dozens of reads. Keeping only a doc's number, which still grows |
| A merge of content: 130 bytes a blob | No merge takes over 512 MB. A segment that needs half of that is only ever rewritten alone | Streaming it. Each list is renumbered through a table of all blocks, which would be read at random |
| The reader lists of crowded blobs | A cache of 16 MB | |

A request now gets a view of each run that may miss the cache, whose tables count their reads on its `disk.Meter`. So an export rests after those too.

[The full replica](../docs/performance/shard.md#locations-at-full-depth) then ran under a real limit. On a crowded machine its loader was still aging it after 55 minutes, so we took the segments and the run that it had settled to before that.
Blobs of 5,000 bytes gave only 7.3 GB, since many files are shorter, so the benchmark pushes the rest. All of it fitted one merge, so the bound on merges has run only in its test.

## What remains

- Some memory still follows the corpus: 12 bytes for each 4 KB on disk, a few bits for each file, 8 bytes for each reader list in each segment, 6 for each oversized file, and about 12 for each path while a run's index is joined.
- A segment keeps the form that it was opened with. One that is paged stays so until it is merged, or the process restarts.
- Reads of a paged segment's own tables are on no request's meter, and no read of a table is asked for ahead.
- A merge's spill takes about twice the run's size on disk, which any reserve for merges must allow.
