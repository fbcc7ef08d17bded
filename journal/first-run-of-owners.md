# Owners of ranges on real machines

## The question

**Do owners of ranges, hedges and packers behave on a real network as they do on one machine?** If not, where does the time go?

One machine of 32 cores can't say:

- With 125 real shard processes its cores are full, so every wait there is a wait for a core.
- The stand-ins charge a fixed cost for a packet, which was fitted to d26cf91's collapse. Their tail is set by their own hosts' garbage collection.
- Garage has only run beside the gateways, on three hosts. Each write is confirmed at every endpoint, and there are 14.
- A partition or a power cut can't be staged.

The targets on one machine aren't met yet, so this isn't the run at full width with 215 GB.

## The smallest cluster that answers it

Half the width, at the whole rate: 1,008 shards in 504 processes, with 8 gateways. An owner then has 31 routes and a part of every wide search, as it has with 16 gateways at full width, and a shard process gets the same calls.
What differs is that a search waits for the slowest of 252 pairs and not of 500, and that each shard gets twice its share of the pushes. A small corpus is enough to study packets.

| Machines | Cores each | Run |
|---|---|---|
| 63 | 4 | 8 shard processes each |
| 8 | 4 | A gateway |
| 3 | 4 | A catalog and an etcd member |
| 14 | 2 | Garage |
| 3 | 4 | `spur-lab` |
