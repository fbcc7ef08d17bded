# Checking every byte that a shard uses

## The problem

The first release mapped its files. It checked a page of an index at its first use, and a file of locations as it was
opened. But the kernel drops mapped pages and reads them again, all day in a shard that is larger than memory, and nothing
checked those later readings. Changing a running replica's files showed what follows (`test/faults/rot_test.go`):

- with its posting lists zeroed, a search found 0 of 900 files, and called that complete;
- with one bit of a path flipped, a push's tombstone missed its file, which then showed under the new commit;
- a change of settings copied that path into a new run, under a good checksum.

A folder could also lie as a whole. One that had lost its manifest opened as an empty shard, and one good file passed for another.

A check of mapped memory never covers the next load from it. So the bytes must be copied to the process's own memory, and
checked there. The question was how long to keep the copy. The aim was at most 10% more CPU for a search.

## Options

Both keep locations, and a segment's tables and directory, in memory for good. They differ for lists and text.

**A cache of our own.** A miss is a `pread` of whole pages and their CRCs. A hit copies the wanted bytes out under the
page's lock, so nothing is pinned and the cache can live off the Go heap. A posting list is read 128 to 520 bytes at a time.

**Mapping, with a copy and a check at each use** (commit acf8a89, `-cache -1`). A record is copied alone and checked by
its own CRC. For a piece of a list, its whole page is copied and checked. The size of a piece wasn't tuned for this option.

The shard held Go's source and module cache: 837 MB in 49,000 blobs, 370 MB stored, all in the kernel's cache. Each figure
is the median of 7 runs, taken in turn on one core of a shared 32-vCPU AMD EPYC VM at a load average of up to 53. The VM
counts no instructions. The first three rows are CPU time of `BenchmarkShard`, and the others wall time of `BenchmarkSearch`.

| µs a query (worst run) | Unchecked | Cache, 1 GB | With huge pages | Cache, 16 MB | Mapped and copied |
|---|---|---|---|---|---|
| A page of 100 files | 310 (337) | 324 (339) | 320 (404) | 403 (417) | 332 (351) |
| 10 keys | 95 (104) | 101 (112) | 96 (104) | 131 (136) | 109 (113) |
| An export's page | 377 (395) | 397 (429) | 384 (392) | 471 (499) | 423 (441) |
| The segment alone, fresh queries, 10 files | 64 (87) | 70 (76) | 66 (69) | 108 (188) | 81 (130) |
| The same, 100 files | 194 (201) | 216 (220) | 206 (247) | 314 (805) | 229 (297) |

From an empty kernel cache, three runs of the first row took 1,409 to 1,553 µs unchecked, 1,431 to 2,113 with the cache and huge
pages, and 1,369 to 1,471 mapped and copied. Reading from disk hides the difference.

[The last section](#on-a-full-replica) has the figures for the final code.

## The choice

Neither wins everywhere. With huge pages the cache costs 1 to 6% when it holds what searches use, and 25 to 70% when it is so small that
most pages come from the kernel's, at about 2 µs each. Mapping costs 7 to 27% whatever the memory.

The cache stays. It is the only one that met the aim in every row at some size. The other reasons are reasoned and not measured:

- a page fault blocks one of Go's threads unseen, while a `pread` lets another goroutine run;
- a request's reads can be counted, and later be made together;
- a record's own CRC doesn't tie it to its file, so the quick way of mapping would accept another segment's record at the same offset;
- a file system that tests can break sees every read, which it can't with a mapping.

At full size, [mapping lost by far](larger-than-memory.md), and the cache was given nearly all spare memory in place of an eighth.

## Tying a folder together

A SHA-256 of each file in the manifest would take reading 8 GB at each start. The manifest has a digest of each file's *page
checksums* in its place. Those are read at the start anyway, and every later read is compared with them.

A CRC of the whole file would have been useless for locations: all files that end with their own CRC have the same one. So
a file's trailer is kept whole, and hashed.

A new folder gets an empty manifest before anything else. Without it, a crash before the first save would look just like a lost manifest.

## What went wrong

- The first version still checked each record's own CRC after its page's. That was 2% of a search for nothing.
- It also read records into pooled buffers, which allocate under the race detector. They now go in the caller's buffer.
- The cache first reserved its whole limit at once, which a system that doesn't overcommit would charge to every process.
- Two runs of the same binary often differed by 20% and sometimes by far more, which is more than the effect sought. Only many short runs in turn were of use.

## On a full replica

In a CPU profile (`/debug/pprof/profile`) of a full replica of e3d636f with 2.2 GB of cache (load average 28), checksums take under 1%, since a page is checked once as it is read.
Copying from the cache takes 8%, which includes the misses of the processor's cache that any first touch would have.
