# The transport of the fan-out

**Problem.** At 2,000 shards in 1,000 processes, one search is about 500 calls from relays to shard processes, and peak is
140,000 of them a second. A process has 2 ms for each query and replica, and a search that found nothing cost it 0.2 ms.

## Three transports

All three were run behind the same generated clients and services.

1. **Unary gRPC**, with fixed windows, stream workers and generated codecs.
2. **Frames in one gRPC stream** for each peer (7a244fa). Calls are multiplexed by id, so there are no HEADERS frames.
3. **The same frames straight on TLS** (854e77f, chosen). A name in the handshake (ALPN) takes the connection away from gRPC, so
   a process still has one port and one check of certificates.

Each ran as `spur up --shards 32 --nodes 16 --replicas 1 --relays 1` on one small repository, with one client sending 200
searches a second for words that match nothing. So a link carries one call at a time, as it will at full size. The three clusters
took turns, 800 searches a run. CPU is from `/proc/PID/task/*/schedstat`, and includes the search itself and the
processes' idle work. The machine was a 32-vCPU Intel Xeon VM, shared with other load (a load average near 130).

| µs of CPU a call, five runs | Shard process | Relay |
|---|---|---|
| unary gRPC | 207, 178, 239, 234, 260 | 107, 99, 112, 110, 116 |
| frames in a gRPC stream | 171, 145, 209, 193, 243 | 74, 68, 81, 77, 97 |
| frames on TLS | 134, 125, 175, 171, 181 | 61, 62, 73, 75, 78 |

(A sixth run was lost when the catalog didn't answer for 2 s.) Frames on TLS save 30% at the shard process and 36% at the relay.
With both ends on one thread, an empty call takes 12 to 16 µs and 22 allocations, against gRPC's 38 to 41 µs and 145
(`go test ./internal/rpc -run - -bench Call -cpu 1`).

The stream gets half of the gain at the shard process. It needs all the same code for ids, deadlines and cancellation, and an
adapter besides, and gRPC's own reader and writer add two hand-offs between goroutines each way. So it is no simpler.

We didn't build on a library. drpc runs one call at a time on a connection, and yamux and smux open a stream for each call, which is
the cost that we wanted to lose. That is from what we know of their designs, not from measurement.

## What the package must do that gRPC did

| | In `internal/rpc/mux` |
|---|---|
| deadline | a request carries the time that is left, so clocks don't matter |
| the caller leaves | its request leaves the queue, or a frame cancels the handler and its queued answer |
| a dead peer | calls fail at once, while the client redials at most 400 ms apart |
| a paused peer, a cut link | callers only queue, and never write. Each end speaks every 2 s at least, and closes after 5 s of silence |
| large answers | 64 KB frames, taken from each message in turn |
| memory | one queued message for each call, and 4,096 running calls for each link |

There is no flow control. Every message is a request that a caller waits on, or its answer, so the calls bound the bytes.
Streams do need it, and stay on gRPC. The catalog's unary calls moved too, which took 0.07 ms off each search.

## Wrong guesses, and what is left

We expected batched writes to matter. They can't at full size, where a link carries about one call every 10 ms. We also expected
a threefold gain, as on one thread. But most of what is left is the kernel: in a shard process's profile, reads and writes are 20% and
waking and parking threads about 30%. The same cluster with `GOMAXPROCS=1` spends 120 to 150 µs in a shard process where two
threads spend 180 to 195, as the reader's hand-off to a handler then wakes nobody.

Running the handler on the reading goroutine would save that. We didn't build it: one page fault or slow query would hold up
every call on the link, and its cancellation too, to save 3% of a query's 2 ms.
