# Bundles and group commit

## The problem

A push is two writes, a bundle and a tree run. At 500 pushes a second that is 1,000 writes a second to a store that was
measured at 50, with 70 ms for each. Every relay then reads every bundle. So pushes must share objects. But one developer's push
shouldn't wait for company, and neither should a script that loads repositories one after another.

## When a group is written

Measured on a simulated clock (`testing/synctest`), with a store that takes 3 ms or 70 ms for a write and has no limit of its own.
"Peak" is 500 pushes/s at random times. A "client" sends its next push when the last is answered.

| Rule | Peak, 3 ms: writes/s, mean wait | Peak, 70 ms | 1 client, 3 ms: pushes/s | 8 clients, 3 ms | 8 clients, 70 ms |
|---|---|---|---|---|---|
| No groups | 995, 3 ms | 995, 70 ms | 333 | 2,667 | 114 |
| Gather while a write is in flight (`b5a93e4`) | 580, 4 ms | 29, 105 ms | 333 | 1,333 | 57 |
| At most one group in 40 ms | 51, 23 ms | 51, 90 ms | 25 | 200 | 100 |
| **That, unless everyone is there** | 55, 22 ms | 51, 90 ms | 333 | 2,500 | 100 |

The second is what databases do, and it has no constant to tune. It fails here because the cost of a write isn't only its time:
on a fast store it makes 290 bundles a second for every relay to read and for the collector to list. The third starves loaders.

The last keeps the peak number of pushes that were lately between joining a group and being acknowledged. A group of that
size is written at once, since no one else is likely to come. Clients in a closed loop all end up in one group, so they
never wait. An open stream always has some pushes at the catalog, so its groups never reach the peak and go by the clock. On real
processes, 20 seconds at 500 pushes/s made 512 bundles.

A push that is slow stays out of groups. An object is named with the oldest epoch that any of its pushes read, and a stale one
would get the whole group refused at the object horizon.

## Compression

Gateway CPU for a first push of Go's source tree, on one core.

| | 16 shards | 2,000 shards | Stored / content, 2,000 shards |
|---|---|---|---|
| zstd, fastest level | 115 MB/s | 105 MB/s | 0.34 |
| S2 (`d084bb4`) | 139 MB/s | 147 MB/s | 0.45 |

zstd stayed. S2 saves 1.5 to 2.7 ms of CPU a megabyte, and gateways can be added. The store took 74 MB/s in bulk, and S2 would
send it a third more. Each slice is compressed alone, so that a relay passes it on unopened; at 2,000 shards that
costs 14% in size (0.34 against 0.30).

## Parsing

The guess was that collision-detecting SHA-1 would dominate. It was 10% of the profile, thanks to the CPU's SHA instructions. JSON was
30%: the library validates a string, unquotes it, and copies it. Reading only `content` by hand, in one pass, and giving
the library the rest of the line (`4eb2c2f`) took a push from 88 to 105 MB/s. A fuzz target holds the two equal.

Invalid UTF-8 and lone surrogates are refused, not replaced. Replacing them stores another blob than the client has, and
its next push by blob id would fail for no visible reason.

## A blob named after its content was skipped

A full push sends an unchanged file's content, which goes into no bundle, and then names that blob at a new path. Asking a
shard fails while the repository's last push is still pending, and keeping all skipped content is unbounded. Neither is
needed. The unchanged path can't be given twice, so it outlives this push, and a repository's pushes are published in order.
The blob is therefore there when the add is born. The same argument lets an unchanged `blob` line pass with every shard down.

## Two bounds that were wrong at first

Small pushes were let in without reserving memory, since their bodies are small. Their zstd decoders aren't. Each was kept until its
push was answered, and in one pool every decoder grew to the largest window that it had met. When acknowledgements slowed on a real cluster, they
took 2 GB. Now a decoder goes back when its body ends, pools are by window size, and windows over 128 KiB share a budget.

Large pushes wait while the cluster has a backlog, which was at first all pending bytes. One force-push is such a backlog by itself, and
it held ordinary imports for up to 34 s although shards stage them beside it. The backlog now leaves out the largest push.

## Left open

A relay reads a large bundle in two requests, the table and its range. For a 16 GB push that is 1,300 requests from each relay,
and the gateway's memory holds only the last dozen bundles. With 90 relays and a store of 600 reads a second, it would take over
three minutes. A larger store, or larger bundles at the price of gateway memory, would fix it; neither was measured.
