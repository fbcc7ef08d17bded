# Answers in pieces

## The problem

Nothing counted bytes of answer. One search with no token, `limit` 1,000, `max_lines` 10,000 and `context` 100, on 16 MB of files, took
a shard process to 8 GB, and its healthy shards were called missing. A file was exported or downloaded from one message. A multi-line export
searched the file again for each 10,000 lines: 24 s for 100 MB. Sixteen stalled exports took every place there was.

## What was chosen

**Every large thing travels in pieces of 512 KiB, and the gateway asks for the next when it has written the last.** A piece carries
the request for the rest (`File.rest`), so a shard keeps no state, any replica can give the next piece, and hedging works as before.
A slow reader holds about a megabyte in the gateway, and nothing on a shard. A usual page is one piece, and still goes with its length.

These were weighed and not built:

| Option | Why not |
|---|---|
| Reserve the worst case, and keep whole answers | The worst case of one result is 2 GB. At 32 MB a page, a gateway would run 12 searches |
| A stream from shard to gateway | A stalled reader would hold a shard's snapshot, and relays and hedges would need a second form |
| Keep a file's lines for all its locations in an export | That is the file again, in memory. Later pieces are fetched again for each location |

**Long lines and whole texts are shared.** A multi-line pattern needs the whole file, and a line is one block, so pieces alone would leave 50
requests with 100 MB each. A process keeps such texts by blob id, 224 MiB of them, for 5 seconds after their last use. A request that
finds no room waits, and its wait counts as work, or it would keep the core that the text's holder needs.

**A multi-line search goes on from its matchers' places.** Skipping to a line isn't enough, since a match may have begun before it.
The place holds each matcher's current match. A resumed scan uses no needles: checking whether they apply reads the whole text, for each piece.

**Lines that are found travel with the request for the rest.** Fifty multi-line searches with 100 lines of context, over eight files of 100 MB, ended with `budget`,
and the last began after 9 s. That looked like overload, but was waste: a piece had room for 25 lines with their context, and threw away the other
3,000 that it had found. So each of an answer's 64 pieces needed the whole text, to verify, rank and search it again. Giving a text a turn of one second hadn't helped
(14.0 s, against 12.1 and 14.0). Now a piece reads only the blocks around its lines. In three runs none ended with `budget`, and the last began after 1.5, 1.1 and 1.2 s (shared machine).
The price is up to 512 KiB more in each such piece, both ways.

**A line of an export that can't be finished ends with `more_lines`.** A lost replica's twin already gave the next piece. With both gone the line was left broken, and the export
failed, though other shards had more to give. Holding a line until it is whole would be the file in memory again.

**A file view is charged for what it decodes,** and takes turns in the shard process. It was charged for what it sent, so one line before a line of 100 MB cost
the shard all of that and the caller nothing. A range now stops at its last line, and reading the tree is admitted too.

**A block of 1 MiB or more is decoded in Go.** The assembly can't be preempted, so a garbage collection would stop everyone until it ended.

**An export stops between lines.** Its cursor has, for each of 32 fixed runs of shards, the last key and the last location given.
A request doesn't stop until it has got further, so resuming ends however short the deadline is. That replaced a limit of 32 GB verified,
after which the rest could not be had.

## Results

[The scenario](../docs/performance/large.md) has memory. Fifty multi-line exports of 100 MB end in 5.6 to 9.6 s, where two took 24 s.

An unrelated search's p99, beside two clients that search four one-line files of 50 MB, with `GOMAXPROCS=2`, on a shared machine
(load average 35), in runs that took turns: 38, 30 and 21 ms before, and 26, 2.4 and 4.6 ms now. Alone it is 2 to 7 ms. With all 32 threads neither
release showed the slowdown. The test checks only that the line is decoded once, since the rest shows as a duration.

Fifty uploads of one 100 MB file grew a shard process by 1,454 MB in one of two runs, as it staged a slice for each core. Bundles with a huge file
now have a lane of two, and in one run no process grew by over 735 MB.

## Before and after

One run of [`spur-lab scenario large`](../docs/performance/large.md) on 9e50ee1, on a shared 32-vCPU VM.

| 50 at once | Growth, MB | Peak of any process, MB | Last answer began, s | Release 3d6f28c, **2** at once: peak, MB | Began, s |
|---|---|---|---|---|---|
| Search, 1 MB files | 28 | 513 | 0.04 | 7,675, and healthy shards called missing | 7.2 |
| Search, 100 MB | 128 | 427 | 0.09 | 8,430 | 2.1 |
| Multi-line search, 100 MB | 163 | 498 | 0.28 | 5,718 | 1.2 |
| Search, one line | 79 | 467 | 0.20 | 5,188 | 0.05 |
| Export, 100 MB | 151 | 612 | 0.04 | 5,178 | 2.3 |
| Multi-line export, 100 MB | 95 | 664 | 0.11 | 2,886 | 23.9 |
| Download, 100 MB | 2 | 403 | 0.04 | 2,246 | 0.36 |
| Download, one line | 78 | 416 | 0.22 | 2,087 | 0.29 |
| Count, one line | 73 | 458 | 0.17 | no count | |
| Multi-line search, eight different files of 100 MB | 284 | 710 | 1.5 | not run | |
| Upload of one 100 MB file to 50 repositories | 665 | 1,065 | 12.0 | not run | |

3d6f28c ran with `--at-once 2`, as 50 wouldn't fit the machine. Much of its later peaks is left from the first case.

## Export throughput: no gain

The goal was twice the release's rate. 3,540 exports of the fixed queries, on 518 MB of Go, PostgreSQL, Kafka, Django and Moby, four runs each in turns, on the shared machine:

| CPU, s | Shard | Gateway |
|---|---|---|
| Release 3d6f28c | 4.1 to 4.5 | 2.1 to 2.2 |
| Now | 4.4 to 5.0 | 2.3 to 2.6 |

So an export costs about a tenth more. How much of that is pieces, and how much checked reads and ranking, wasn't separated. The profile is flat. In the shard, reading and
decoding blocks takes 30%, collecting lines 11%, postings 7% and verifying 5%. In the gateway, system calls take 16%, allocation 15% and JSON 9%.
No one change would halve it.

## What is left

- A result is cut at 32 MiB, with the reason `lines`, and nothing continues it. An export has the rest.
- The wait for a shared text isn't first come, first served.
- A file view's disk reads aren't on its meter.

## The whole run

One run of a build just before 96ce5c9, with the cluster on 4 cores of a 32-vCPU AMD EPYC VM, at a load average of 15 to 23. The cases run in this order, and each starts with what the push and the
earlier ones left, so the peak says more than the growth. Memory is resident bytes that no file backs.

| 50 at once | Growth, MB | Peak of any process, MB | Last answer began, s |
|---|---|---|---|
| Search, 1 MB files | 53 | 466 | 0.74 |
| Search, 100 MB | 73 | 399 | 0.48 |
| Multi-line search, 100 MB | 108 | 462 | 0.66 |
| Search, one line | 105 | 453 | 0.43 |
| Export, 100 MB | 78 | 526 | 0.05 |
| Multi-line export, 100 MB | 62 | 428 | 0.25 |
| Download, 100 MB | 17 | 433 | 0.06 |
| Download, one line | 93 | 419 | 0.11 |
| Count, one line | 105 | 432 | 0.47 |
| Multi-line search, eight different files of 100 MB | 282 | 714 | 2.2 |
| Upload of one 100 MB file to 50 repositories | 628 | 981 | 17.2 |
