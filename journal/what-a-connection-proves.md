# What a connection proves

A connection proved only that its peer had the cluster's secret. That failed in two ways: [a name led to another pod](bugs/pods-that-swapped-addresses-stayed-out-of-reach.md), and [a drill had the same secret](bugs/a-drill-stopped-or-took-over-the-cluster.md).
Both checks are in the handshake, since the multiplexed calls carry no metadata, and so no call pays for them.

## Which process

A certificate has the address that its process advertises. Shard processes and gateways are dialled only at that address, so any other is refused.
Catalogs and etcd are dialled from an operator's lists, which may have other names for them. Such an address is refused only if it leads to a process that the same list has under its own.

| Option, on paper | Why not |
|---|---|
| Require the advertised address everywhere | It would break every list with an alias, or a proxy |
| Look the name up again now and then | It sees no relay, and leaves a window |
| Remember which address once answered as itself | A catalog that changes its `--advertise` would be refused until all its callers had restarted |

## Which history

A catalog learns its history only from etcd. So it issues a new certificate just before it first answers, and closes the connections that it took until then.
A gateway or a shard process keeps to the first history that it meets. When a second shows, it reads the newest object of its own store's archive, and takes that one's.
A gateway also asks about the first. A shard process doesn't, since a thousand would list the archive at once.

Comparing the stores' locations in the handshake was rejected: a folder may be mounted at different paths, and a gateway on the wrong store must go on searching.

**What is left.** A gateway that starts beside a drill's catalog believes it if its store [takes over 2 s](bugs/a-starting-gateway-believed-a-drills-catalog.md), until that has answered. One whose store is a copy from before a recovery refuses the real catalogs, since it can't tell them from a drill's. It used to go on searching. Its 503s tell the admin why.

## A drill or a rollback

A shard process that returns to a history which it has left may have been lent to a drill, or the cluster's disks may have been put back.

The first fix went by time: a log that was put back stood still while the other history ran. The log kept its last eight unbroken spans, and the process noted when it was given its last entry. That is in 9da56b3b and efcf93f5.
A model broke it four ways within a quarter of an hour: a drill before `spur upgrade finish`, a drill on 0.7.0, eight pauses of the log, and a restart at the drill's end. Each took the lack of a span for proof.

The second goes by place, and needs no format: the process notes a checksum of where its store is. Only a history on the same store has replaced anything there. A note of 0.7.0 names no store, and so proves nothing.
