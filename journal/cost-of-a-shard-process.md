# What a shard process spends besides the search

## The problem

With 2,000 shards in 125 processes on one machine, searches alone took 13 to 16 cores, and with 150 pushes a second up to a fifth of them failed.
In 64 processes, half of the peak's searches failed. I expected most of the waste to be in calls, timers and small files, and that was wrong.

| Share of the shard processes' CPU before these changes, with the kernel's | 32 tiny replicas, searches alone | 64 tiny replicas, with pushes | 4 replicas of 17 MB, with pushes |
|---|---|---|---|
| The scan | 75% | 42% | 58% |
| Staging and applying | | 14% | 5% |
| Merging | | 20% | 2% |
| Go's scheduler and its monitor thread | 8% | 10% | 14% |
| Reading and writing calls | 5% | 2% | 8% |

The profile was flat. A visit to a shard of 18 blobs took 16 µs, nearly all in waits for memory, and each further segment or run added about 5.

## The roofline

These are estimates from the profiles. The peak visits 600,000 shards a second. A visit that finds nothing must read about ten lines of memory, and overlapped those take under 1 µs: half a core in all.
The files that do match cost about 3 cores, at any width. Packets cost about 1, in batches. So the floor of the searches is 4 to 5 cores, and they take 10.5.

The peak stages 7,000 copies of files a second. Decoding, classifying and signing one takes about 0.45 ms, or 3 cores. With its merges, runs, saves and wakings it takes four to five times that.

## Each change alone

Old and new ran side by side on the same cores, with the same requests, on a machine that had more work than cores. Each figure is from one or two such runs, and they vary by about 4%.
A small cluster stood for the wide one: its gateway was built to send every search by departures, 20 ms apart.

| Change | Shard processes' CPU | Commit |
|---|---|---|
| Merge fresh parts in memory; quiet streams and probes; one timer for merges | Tiny replicas with pushes: −21%. Four larger ones: −2% | 12ff87dc, c1c7488e, b9c315ac |
| Answer a packet's calls in turn | −5 to −6%, in both shapes | 0893a42f |
| Stage, apply and merge on shared goroutines | Growing stacks fell from 1 to 4% to 0.4% | 51b867d5 |
| Huge pages for the heap | Tiny replicas: −10%, and −5% with pushes. Four larger ones: −4 to −6% in six pairs, at the same p99 | bd1c4a2e |
| Share public sights, and compare few reader lists without bitmaps | Making sights fell from 15% to 11%, and from 12% to 8% with pushes | 0ff24ce7 |
| Save an unchanged replica less often | Saving was 22% of an idle process, besides the monitor's polls. Not timed afterwards | 4a4193eb |

The first three commits weren't timed apart.
[Another page](earlier-wide-runs.md#real-shard-processes) has the sum, which includes a scan that asks early for its memory and cheaper indexing.

With four replicas of 11 MB on half a core, 1452e3c6 took 11 to 27% less CPU than 1b70382, in nine pairs of runs. Its p99 was lower in six of them and higher in three, by up to 28%.

## Fresh parts

A shard counted as quiet after two seconds, which a trickle of pushes often leaves. It then merged everything into files, with an index once the text passed 256 KB, and the next
push made a second part again. Now what is in memory is no reason to rewrite a file until it is itself due for one, and small files may be merged into memory.

How much to merge at once is a trade. An extra part costs 150 searches a second about 0.7 ms, and copying 256 KB or merging 256 events costs about as much once.

| Merged at once: events; text | Half a file a second for each replica | Nearly two |
|---|---|---|
| 64; 64 KB | 0.93 cores | 1.40 |
| **256; 256 KB** | 0.90 | 1.38 |
| 600; 600 KB | 0.84 | 1.50 |

So the optimum is flat, and no policy will halve this. I had planned to count searches, and merge when they had paid for it. That can't gain more than these rows differ.

The price is that a shard which has only one file and something in memory is settled after ten quiet seconds, and no longer after two.

Copying at once first applied to shards that nobody searched too. A test of privacy then differed by 7 µs in 1.5 ms. It did so with a wrong guess as well, so the cause was the layout, and not a leak.
Those shards now wait as before, which is also cheaper.

## Calls in turn

Calls that came in one packet ran on two or three threads, each with a cold cache. One goroutine now takes them in turn, and after 3 ms gives the rest goroutines of their own.
That bound also keeps a queue from forming where the probe of waits can't see it. A process with more than a core doesn't do this, since its calls are longer and it has cores for them.

Running a call on the goroutine that reads the link would save one more waking. It needs a timer to get the link back, and setting that timer wakes the same thread. I didn't build it.

## What failed

| Try | Result |
|---|---|
| One thread for a process | 10% less CPU, and three times the p99 or worse |
| Two threads in place of three | No clear gain in CPU. On full cores it gave up 1 to 4% of searches, where three gave up almost none |
| Timer slack of 250 µs, so that Go's monitor polls less (1fb73484, reverted by 3f3fb4b5) | The monitor went from 4.3% to 3.9% |

I left a changed replica's save at 30 s. It is a tenth of what pushes cost tiny replicas, but under 1% of a process with four, and rarer saves lengthen every restart after a crash.

## What limits it now

On real machines at the peak, with four replicas each, four processes of 01608fa4 took 0.08 cores each by Go's profiler: 56% in the scan, 23% on pushes and merges, and 7% in Go's scheduler.

With tiny shards the scan is three quarters of a process again, and no function in it takes over 2.5%. With 64 processes, the peak fills the machine.
A filter that rules a whole shard out before its sights are made could halve the searches of tiny shards. It would have to hold only what every caller may read, and forget
what dies, and a full shard would gain nothing from it.
