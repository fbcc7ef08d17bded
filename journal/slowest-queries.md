# The slowest queries of a full shard

## The problem

A wide search waits for the slowest of 2,000 shards, and a query that is slow on one is slow on all. At 1b70382 a member's query took 1.3 ms of CPU, but 9 at p99 and 21 at p99.9.
The profile of all queries was flat. That of the slowest 3% wasn't, so `spur-lab shard engine --slowest` now lists and profiles only those.

## How we measured

Other work kept the machine at load averages of 20 to 100, and one build's mean moved between 0.7 and 1.4 ms from one minute to the next. Neighbouring cores differed by 20%.
So the builds of each row were warmed up, stopped, and then let go together on **one** core, where they take turns every few milliseconds. That makes all of them slower, but equally.

The shard had seven segments, of which three were large. 2.7% of its docs were promoted, which is more than the policy of merges leaves for long.

## Each change

Each row is against the build before it, for the queries that we tuned on, in two rounds.

| Change | Commit | Mean, ms | p99 |
|---|---|---|---|
| [Stages, with no walk of private files](stages-of-a-scan.md), and preloading | 3bebbece, 6878e1a2 | 1.37 to 1.24; 1.21 to 1.03 | 9.2 to 7.2; 8.4 to 6.5 |
| A caller's own docs as a set, and preloading the rows of candidates | 2eccacb8 | 1.24 to 1.21; 1.03 to 0.99 | 7.2 to 7.2; 6.5 to 6.2 |
| Vector instructions | ff1f29ed | 1.36 to 1.25; 1.36 to 1.30 | 8.6 to 7.7; 8.2 to 8.1 |
| Smaller samples in a wide round | 728a346b | Not timed side by side | |
| Names and terms intersected by block, and fewer passes for an estimate | 163a56ea | 0.80 to 0.75; 0.90 to 0.83. Hard queries from 5.4 to 4.3 | 5.7 to 4.5; 6.1 to 5.0. Hard queries from 50 to 24 |

None changes a format, or takes more disk or merging. A request's scratch space grows by a few KB.

- **Preloading.** Getting to a list takes four reads of memory, each of which needs the one before. A request now takes each step for all its segments together, with the processor's prefetch instruction.
  In `BenchmarkSmallShards`, a call that finds nothing in four shards went from 150 to 137 µs by that alone. The same call takes about 40% of that when it is repeated at once, so most of it is still misses, of code too.
  At first it did so for any number of terms. A list with hidden blocks takes a little longer to ask for, and 75 copies of an alternation magnified that to 12 µs for one private file. It now stops at four terms (3bfee9bb).
  Huge pages for the heap gave 14 and 22% more, and for the tables alone 4%. [Shard processes now ask for them](cost-of-a-shard-process.md).
- **Vectors.** Decoding and intersecting were a quarter of the profile. With AVX-512 it pays to decode a stretch for one value in 16, where it was one in 3. The gain is small, since what remains is the wait for the lists' bytes.
- **Samples.** A scan that its budget stopped sampled 256 files to estimate the rest, and one with no hit counted 300 for its hints. Those were 13% of the mean profile, and a quarter of the slowest queries'. The gateway adds 2,000 of each together.
  Now a round shares 4,096 sampled files, with at least 48 for each scan. 64 of its scans take a whole census, and the others only of a scope that has at most 12 files there.
  We didn't leave the estimate to a few shards, since the slowest of those would still decide the wait.
- **By block.** A class's lists were joined with the term doc by doc, and each doc probed up to ten lists. `/test.*reply/` made 8,400 such probes. A name gives a class only in a block where its term may match, so that is one conjunction.
- **Fewer passes.** A smaller sample alone left the estimate at 22% of the slowest queries. Its cost was in starting a stream for each partition, promotion and tier of paths, and not in the files.

## Waiting for the disk

With 1,850 MiB of cache and the kernel's dropped every second, a read took about 0.2 ms, and the slowest 3% of queries waited for 31 in turn. Only streams read ahead, and each had to earn that by itself.
Now queued candidates do too, the lead is the request's, and the first lists of all terms and segments are asked for together (8fdc6ea8). Those queries wait 23 times, and the mean query 4.4 times in place of 5.7.

That took only 5% off the mean wait (2.66 to 2.52 ms, one run side by side), and left p99 at 17 ms. We suspect the cost of asking: on this VM the kernel's side of reads is 14% of the process's CPU.

The count of reads didn't change. It is 6.3 after 12,000 other queries, 5.7 after 25,000 and 4.9 after 100,000, so the cache is still learning long after it is full.

## Leaks

At 9ce03023, over 300 turns of each of `BenchmarkGuesses`, a few private or removed files changed the median by at most 5.5 µs, and by under 3 for 69 of 72 guesses. Two wrong guesses differed by up to 27 µs.
[Hundreds or thousands of hidden files](sights.md#what-remains) still show, by up to 11 µs in that run.

## What didn't pay

| Idea | Commit | Result |
|---|---|---|
| Look 64 blocks up in a sight before moving any | 0e9b8221 | 1.11 to 1.16 ms; 1.20 to 1.20. We had guessed that each store held up the next load |
| Preload the skips, highs and lows of eight probes together | 0e9b8221 | 1.16 to 1.14; 1.20 to 1.23 |

## The distance from the roofline

The mean query takes about seven times the estimated floor of 0.09 ms. It still decodes some 13,000 values and makes 730 reads from the cache. Those reads are 14% of the profile, masking with sights 8%, making sights 11%, compiling 4%, and reading and matching text 6%.

The slowest are now of two kinds. Some read 0.4 to 1.2 MB of text in vain, as `foo.*bar` does, which only positions in the lists would prevent.
Others are two words of which one is common in paths. The other's candidates must then each have their paths tested, at about five misses apiece. A signature of each doc's paths would spare that, if it followed sights.

## Before and after

These are milliseconds of CPU, and the range of three rounds. In the first two columns the builds took turns on one core, which slows both.

| | 1b70382 | 79eacf10 | With the core to itself | Goal |
|---|---|---|---|---|
| An ordinary query, fresh: mean | 0.95 to 1.12 | 0.65 to 0.77 | **0.52 to 0.65** | 0.65 |
| Its p99; p99.9 | 8.5 to 10; 17 to 19 | 4.3 to 5.0; 8.6 to 11 | 3.5 to 4.5; 8.1 to 9.2 | 5 at p99 |
| Aged: mean | 1.0 to 1.35 | 0.59 to 0.95 | **0.60 to 0.64** | 0.8 |
| Its p99; p99.9 | 7.7 to 9.7; 21 to 29 | 3.7 to 5.9; 6.6 to 12 | 3.7 to 4.2; 7.5 to 8.0 | 5 at p99 |
| The large reader: mean | 2.6 to 2.9 | 2.1 to 2.4 | 2.3 to 2.4 | 2.5 |
| 191 hard queries, which are model-written: mean | 5.8 to 7.0 | 3.2 to 4.2 | 2.4 to 2.7 | 4.5 |
| 11 weak regexes: mean | 4.0 to 4.3 | 2.6 to 3.6 | 2.2 to 2.6 | 5.5 |

## The shard's repositories

The shard held ARMmbed/mbed-os, illumos/illumos-gate, DragonFlyBSD/DragonFlyBSD, apache/{netbeans, nuttx, hive, hadoop, geode}, mono/mono,
Stichting-MINIX-Research-Foundation/minix, web-platform-tests/wpt, bminor/binutils-gdb, aws/aws-sdk-go, o3de/o3de, u-boot/u-boot,
Kitware/VTK, ziglang/zig, qt/qtbase, erlang/otp, microsoft/{referencesource, DirectXShaderCompiler}, haiku/haiku,
OSGeo/gdal, golang/go, coreboot/coreboot, dotnet/{wpf, aspnetcore}, tianocore/edk2, hashicorp/terraform-provider-google,
moby/moby, tc39/test262, ruby/ruby, scipy/scipy, spring-projects/spring-framework, bytecodealliance/wasmtime and
django/django, with four forks each and without files of 4 MiB or more. Terms came from caddyserver/caddy, curl/curl, doctrine/orm, fastify/fastify,
helix-editor/helix, jekyll/jekyll, netty/netty and sqlalchemy/sqlalchemy.
