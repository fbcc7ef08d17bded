# Connecting and supervising processes

## Trust from one secret

A shard request bypasses permissions, so every link needs authentication, and an operator shouldn't have to run a
certificate authority for it. Each line of the secret file seeds an Ed25519 authority, and each process signs itself a
certificate at start. A bearer token on each call would have been simpler, but it leaves code in plain text, and etcd's
peer links can only check certificates. The certificates never expire: expiry would add nothing while the secret can
mint new ones, and would let a wrong clock split the cluster.

## The cost of a call

An empty call over TLS costs 33 µs of CPU at both ends together with gRPC's defaults, and 27 µs with fixed windows, stream
workers and generated codecs (`go test ./internal/rpc -run - -bench Call -cpu 1`; 32-vCPU Intel Xeon VM, shared
with other load). That is less than hoped: 145 allocations a call remain, nearly all inside gRPC. A much cheaper fan-out
would need a different transport, not more options: see [fanout-transport.md](fanout-transport.md).

## Go's settings for the children

We expected a small `GOMAXPROCS` and a large `GOGC` to save much of a query's CPU. For 194 queries on 1 GB of code under
`spur up`, one at a time, summed over all processes, two runs each on the same machine:

| | CPU a query | Own memory |
|---|---|---|
| `GOMAXPROCS=32` | 11.9, 13.1 ms | 287, 313 MB |
| each process's share of the cores (chosen) | 11.6, 11.6 ms | 261, 264 MB |
| `GOMAXPROCS=2` | 11.4, 11.1 ms | 241, 242 MB |
| the share, and `GOGC=400` | 11.4, 11.9 ms | 446, 492 MB |

(The searcher was that of 1b9c769 or minutes later, and the second runs met rising load.) So `GOGC` was left
alone, until queries were cheap enough for it to show ([search-fixed-cost.md](search-fixed-cost.md)). Threads are shared out but not
squeezed, since indexing needs them. Another wrong guess: that an idle
one-member etcd spends its 24 ms a second on Raft's ticks. With a quarter of the ticks it spent 23. Of an idle process's
25 MB, 16 are go-enry's tables, built at start in every role.

## No orphans, and ports that stay

`spur up` doesn't hunt for an earlier run's processes, since a recorded pid may be anyone's by then. It sees to it that
there are none. Linux kills a child with its parent, even a paused one, and elsewhere a child stops when its standard
input closes. Children inherit the lock on the folder, so the next run starts only when the last is gone.

A port from the kernel can be handed to an outgoing connection while its owner restarts. The supervisor therefore keeps
a socket bound to each, without listening. Passing listening sockets to the children would have done that too, but a dead
child's port would then accept connections and hang, where a refusal lets callers move on at once.
