# The S3 client

## The problem

A small replicated store has no load balancer, and fails in ways that a stock client passes on. In trials of a
three-host Garage before we began, requests to a paused host hung for the whole pause, an overloaded host cut bodies
short, and in its weaker consistency mode a replaced host still denied 76% of the objects four minutes later. A relay
that waits on such a read delays every push in its range, and a denial that is believed looks like lost data.

## What it does

This is the first version. [Its waits and its choice of host have since changed](slow-disks-and-paused-hosts.md).

minio-go signs and parses, with its retries off and one pool of connections for each host. Around it:

- An attempt that is late (300 ms for a read, 1 s for a write, plus the bytes at 4 MiB/s) is joined by one on another
  host. A read of unknown length gets its extra time when the headers say how long it is.
- A late attempt isn't cancelled, and at most two run at once. The plan had been short deadlines. But in an overloaded
  store every attempt is late, and cancelling each in turn would make a slow store a dead one.
- Hedges are at most a tenth of a process's calls, and one a second more. At first there was no such budget, and an
  overloaded store, where every attempt is late, got twice the work.
- A host that fails or is late is asked last for 5 s, so a paused host costs a few requests a hedge, not a third of them.
- "Not found" needs every host to say so. If one can't answer, the error is that host's.
- Length, offset and, for a whole object, a checksum are checked, and a bad body is one more failed attempt. A range has
  no checksum here; the formats that are read by range carry their own.

With one of three Garage hosts paused, reading 16 KB ranges at 50 a second for 10 s, with a deadline of 5 s:

| | p50 | p99 | Failed, of 500 |
|---|---|---|---|
| minio-go as it comes, on a random host | 1,049 ms | 5 s | 150 |
| this client | 62 ms | 396 ms | 0 |

(`BenchmarkPausedHost`, on loopback; 32-vCPU Intel Xeon VM with a load average near 100. In an earlier run, before the
budget, the stock client's p50 was 44 ms and 157 failed, and ours had a p99 of 364 ms.) Part of the remaining
wait is Garage's own: a healthy host that picks the paused one as its peer waits `rpc_timeout_msec`.

## The hedge that lost data

The first version sent a late PUT to a second host under the same name, and cancelled the slower. Its comment said that
landing twice "is harmless since the bytes are the same". It passed the contract tests on real Garage, where no PUT was
ever late. In the first bulk load on real machines, about 20 acknowledged tree objects vanished.

Racing PUTs on purpose reproduces it (`BenchmarkRacingPuts`; three Garage 2.2 hosts on loopback, 1,500 objects):

| The second PUT goes to | Answered, and then gone |
|---|---|
| the same name | 37, and 162 in an earlier form of the benchmark |
| a name of its own | 0 both times |

Our reading, which we haven't traced in Garage's source: the second PUT completes as a newer version, which displaces the
first, and Garage's cleanup of a cut-off request then marks it aborted. Not cancelling the loser would narrow this and
not close it, since a crash or a broken connection cuts a request off just the same, and so would a plain retry. So no
name is written twice at all. `Put` takes what a name is made of and returns the name of the attempt that was answered,
which leaves a caller no way to break the rule. A loser that lands is an object that nothing names, and is collected.

The lesson: "idempotent" is a claim about the server's states in between, and needs a test against the real one in which
the race really happens.

## Traps met

- A PUT that lost the race may still be reading the caller's slice after `Put` returns. The first fix copied the object,
  which is up to 160 MiB. It now reads through a loan that `Put` ends.
- Listing asks for each page afresh with `start-after`, so that it can change host. A page shorter than 1,000 names ends
  it, so a cancelled page must be an error and not a short one.
- The contract test once found an object in Garage's listing just after its DELETE. Pausing one host during 300 deletes
  brought that on 822 times in 120 listings; none of those objects could be read, and all left the listing by themselves.
  The test had demanded more than garbage collection needs, and now requires those two things. [A cancelled PUT can outlive its DELETE](flaky-tests.md#the-causes).
- HTTP can't ask for no bytes. An empty range, or one that starts at the end, is settled with a HEAD. The contract test
  tries every offset and length on a 3-byte object against all stores, Garage included.

## Not built

**Packing a checkpoint's small files into one object.** A shard's checkpoint adds about four files, so 2,000 shards make
about 27 PUTs a second, against the 50 that a small Garage was seen to take. Packing would save perhaps three in four,
but a shared object keeps deleted content on disk until its last file goes, unless packed files are never reused. It is
the first thing to try if PUTs become the limit.

**A checksum in a trailer.** The signed SHA-256 costs one more pass over data that is already in memory, and every S3
server checks it.
