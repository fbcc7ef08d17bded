# Stored trees

## The problem

A shard holds locations by blob id, so removing a path needs the id that was there. Clients can't be trusted to say: one
wrong id leaves a file behind for good, and nothing shows it. Telling every shard "this path died" costs 32 MB to each of
4,000 processes for a 2 M-file change. So the gateway keeps each repository's map from path to id, and compares.

That map sits in an object store that serves about 600 reads a second, at 500 pushes a second. The median repository has
tens of files, and one has 2 M. Reads are the scarce thing for the first, and bytes for the second.

## How runs are merged

All three are the same code with another `smallRun` (0, 32 KiB, unbounded). Each figure is the mean of 2,000 one-file changes
with a cold cache, against a store in memory; 5 changes for the two large rewrites.

| Files | Rewrite the whole tree | Merge geometrically (4×) | Geometric, but always merge a run under 32 KiB |
|---|---|---|---|
| 300 | 1 read, 6 KB written | 2.9 reads, 0.3 KB | **1 read**, 6 KB |
| 3,000 | 1 read, 61 KB | 3.8 reads, 0.4 KB | 1.9 reads, 8 KB |
| 200,000 | 3 reads, 4 MB, 96 ms | 5.3 reads, 0.4 KB | 3.3 reads, 13 KB, 0.5 ms |
| 2,000,000 | 16 reads, 41 MB, 841 ms | 7.8 reads, 0.4 KB | 5.9 reads, 12 KB, 1.0 ms |

Pure geometric merging writes almost nothing, but a cold push to an ordinary repository takes three reads, which at peak is
more than twice what the store has. It also leaves many tiny live runs that each keep a shared object from being collected. The
third column was kept: its 6 to 13 KB a push come to 3 to 6 MB/s at peak.

A Merkle tree of folders, as in git, was not built. It costs a read for each level of the path, and a flat folder of a
million files needs a second structure anyway.

## Comparing a push that streams in any order

Content has to go into a bundle as it arrives, since 16 GB can't wait for the end of the body. So each line needs an
answer at once to "is this file there already?", and the removes need a sorted pass afterwards.

- Point lookups through the cache would decode a block for each line of a body that is in no order, and would go back to the
  store whenever other pushes evict the tree. They are used only for pushes under 1/500 of the tree.
- Any other push scans the old tree once, and keeps 8 bytes of seeded fingerprint a file: 16 MB for 2 M. A collision would
  drop an add silently, so the sorted pass, which is exact, counts the adds again and fails the push if it disagrees. That check
  is what makes 64 bits enough.
- The push's own entries are sorted by packing each 8 MB of them into a run in memory and merging those at the end, with the
  code that merges stored runs. That is about 25 bytes a file against about 120 loose, needs no disk, and finds a path given twice.

## What went wrong

The first force-push of 2 M files peaked at 1,072 MB, although the sums said about 420 MB. The sums were close (470 MB live);
Go's collector doubled it. A fixed low `GOGC` would collect a search-only gateway's small heap all the time, and a memory limit
makes the collector spin when several large files really need the room. `internal/base/headroom` sets the pace from the live heap after each
collection instead. With that, and one copy fewer of each bundle, the peak was 755 MB at 40% of room and 678 MB at 25%.

Writing each new run into the gateway's own cache was meant to spare the store its reads. That holds for one gateway. With several, a
repository's next push seldom reaches the one that took its last, so nearly every push misses: 330 of 500 a second with three
gateways, against a store that serves 600. Routing by repository would need the load balancer to read the body. Instead a small run names
its writer, as a bundle does, and other gateways ask there first. The same load then read the store no times.

## Left open

A repository that no gateway has seen lately still costs a read of the store. With 40 M repositories that may be half of all pushes; it has not been measured.

A full push rewrites the whole tree even if it changes one file. That is 41 MB for 2 M files, beside a body of at least 200 MB.

## The gateway's cost in earlier releases

### The gateway's CPU

    GOMAXPROCS=1 go test -run - -bench 'BenchmarkPush$' ./internal/cluster/ingest

Parsing, hashing, comparing and compressing a first push of Go source, for 2,000 shards, with no network. This is 5cfb6d2, on one core of AMD EPYC.

| Files | Content | CPU | Stored, as a share of the content |
|---|---|---|---|
| 2 | 23 KB | 0.12 ms | 0.40 |
| 70 | 770 KB | 5.0 ms | 0.34 |
| 7,506 | 51 MB | 350 ms | 0.33 |

### A force-push

    GOMAXPROCS=8 go test -run - -bench ForcePush -benchtime 1x ./internal/cluster/ingest

Every file of 8 KB gets new content, and the lines come in no order. This is the gateway alone, up to the acknowledgement: bundles are
built and then dropped. It was **measured on 3d6f28c and not since**, on Intel Xeon.

| Files | Body | Time | Files a second | Peak memory |
|---|---|---|---|---|
| 200,000 | 1.6 GB | 3.4 s | 58,000 | 497 MB |
| 2,000,000 | 16 GB | 35 s | 57,000 | 678 MB |

By their limits, a full cache of trees adds about 120 MB, and that of slices about 160 MB. In a real cluster the store sets the
pace: the larger push writes 5.4 GB. A single file of 100 MiB takes 4 s to be searchable, and up to 700 MB in the gateway.
