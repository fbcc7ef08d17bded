# What a wide cluster's push waits for

## The problem

[On 498 machines](a-thousand-machines.md) the import took 120,000 to 149,000 files a second, of a goal of 240,000, with every role a third idle. A push waited 525 to 1,006 ms to be accepted, and the leader spent 0.28 s of each second deciding what to publish.
At the peak, being accepted took 130 ms, of which the append was 14, and the catalogs' machines were 57% busy. We took the leader's one line of entries for the limit of both. That was mostly wrong.

Unless they say otherwise, the figures are from four cores of a very busy Xeon VM. None of these changes has run at the full width yet.

## The import was a closed loop

Each of the six loaders had 256 origins in flight, and the corpus has about 173,000 of them. So the import's time is 113 times what one origin takes.

| Run | Its push: resolved, stored and accepted, s | With 0.3 s to generate it and ask what is missing, times 113 | The loaders ended after |
|---|---|---|---|
| bb5efe47 | 1.3 | 181 s | 179 s |
| b3bbb138 | 1.85 | 243 s | 230 s |

The 0.3 s are fitted, and the waits are means of origins and forks. The goal allows an origin 1.07 s, and storing alone takes 0.7, since an import's groups are 0.6 s apart on purpose. No leader could have met it.
The manual already advised 15,000 pushes in flight, where these runs had 4,608. `deploy/lab/wide.env` now has 13,824. **That changes the load, and not the product.**

At the goal's rate, the first run's shares would leave the gateways' machines about 92% busy and the shards' 73%, with what other tenants took. So the gateways are next. A profile of one with 2,016 shards was a third zstd and a sixth parsing, as before.

An origin's steps follow each other like this. A fork has no first step, but waits for its origin to be searchable.

| Step | Round trips | Could it go? |
|---|---|---|
| Asking which shared blobs are missing | The gateway; a catalog and the witnesses; the shards, in batches 100 ms apart | A client may skip it, and then often sends the push twice |
| Reading the repository | A catalog and the witnesses | No |
| Looking up the blobs that it names | The shards again | It could overlap the write, for a tenth of the wait. Each refused push would then leave objects |
| Storing | Two PUTs, side by side | No |
| The leader's look in the store | Two rounds of HEADs | [No](a-push-waits-for-one-write.md#options) |
| The log | etcd, the witnesses, and the leader's disk | No |

## Being accepted is mostly the store

On a cluster of 180 shard machines with a slow Garage, the leader was far from busy in the import. The mean entry took 12 ms to append and 5 to apply, and came every 50 ms. Yet a push took 608 ms to be accepted, and 174 to 283 at the peak.
The rest can only be the two rounds of HEADs. No metric showed those, so `spur_catalog_accept_seconds` now does.

## The leader's line

`BenchmarkWideLeader` has a real catalog, an append of 24 ms, and the reports of 1,008 processes that are up to 2 s behind. At 3,700 pushes a second, 8,700 are pending, and it decided for 0.33 s of each second, much as on the real machines.

The floor of a decision is one comparison for each shard of each push that it publishes, and one for each push that waits: about 0.01 s a second.

| Change, each added to the row above | Deciding, s of each second, in one profile each |
|---|---|
| None | 0.33 |
| A table says which pushes each shard has surely staged. The visible epoch passes over shards whose replicas all have it | 0.25 |
| Pushes are taken in the order of their acceptance, and their waits are kept in a slice beside them | 0.14 |

The first change is the one that we had planned. It took the looks at shards from 0.13 to 0.05, but half of the rest was misses of the cache, from going through the backlog in a map's order.
What is left is 25 decisions a second of 6 ms, a third of it for all shards and the rest for the backlog. An index of waits by shard would take more off, but the fold is now twice as long.

| Three runs of each, in turn | Before | After |
|---|---|---|
| At 3,700 a second: the median push's wait, ms | 84 to 98 | 63 to 68 |
| Its p99 | 153 to 195 | 111 to 127 |
| The process's CPU for a push, µs | 272 to 293 | 198 to 233 |
| The most pushes a second | 4,817 to 4,923 | 5,262 to 5,848 |

The last row is near the bound that keeps entries short for searches, of one command for each 200 µs. The fold takes 78 µs a push here, and took about 180 on the real machines, where the goal would use two thirds of its core. Its profile is flat, so we left it.

A quicker decision made entries smaller, since their size followed the time that the last had taken. Every replica works on each entry, so a wide cluster's may now have 200 commands in any case.
Taking pushes in order would have let one repository's queue use every step. So each repository's oldest push is considered first.

Two more costs were found by reading, and weren't timed:

- Each push that lasted a second called the leader to pin the horizons. A gateway now skips that if the leader has just taken an older pin.
- Reading a repository that was behind went through every pending push, and the loader does that for each origin with forks. It now goes through those that are published and not yet visible.

## The catalogs' CPU at the peak

On real machines, at 400 searches and 200 pushes a second, the leader used 0.75 cores, a follower 0.4 and each member of etcd 0.3.

| The leader's CPU | Share |
|---|---|
| Beginning searches | 14% |
| Go's scheduler | 12% |
| Asking the witnesses, without gRPC's own reading and writing goroutines | 11% |
| The fold; the store's HEADs; deciding | 6%; 6%; 2% |

Each read asks three witnesses by gRPC, which also passed through all of etcd's interceptors. They are now asked by [the protocol that searches use](fanout-transport.md), or by gRPC if that fails, as it does with a member of the last release.

| Cores, at 300 searches and 80 pushes a second, in three runs of each | c81d0b10 | 55746117 |
|---|---|---|
| Three members of etcd | 0.47 to 0.48 | 0.32 |
| Three catalogs | 0.51 to 0.53 | 0.42 to 0.43 |

Asking only a majority would save a third of those calls. It wasn't built, since each search would then wait for the slower of two, and not for the second of three.

## Not changed

The peak's acknowledgement is no shorter. Each way to shorten it has a price that only the real store can show.

| Wait | Way | Price |
|---|---|---|
| 90 ms for its group | Groups twice as often | Twice the objects and HEADs, on a store that already sets the p99 |
| | Two packers in place of four | Two gateways that own ranges get twice the work, and every search waits for them |
| 31 ms for the next entry | Half the pace | Twice the entries for every replica, to save 15 ms |
| Two rounds of HEADs | Beside the append | The log could name an object that the store lacks |
