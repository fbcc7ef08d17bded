# Ten minutes at the peak

## The question

**What makes the slow spells on real machines?** In [the first runs](first-run-of-owners.md) the peak's p99 was 80 ms in one minute and 261 ms in the next. The candidates are the first checkpoints, the checker and other tenants' use of the cores.

One machine can't tell them apart. At this width its cores are full, so every wait is a wait for a core. It has no other tenants, and its store isn't 14 hosts that 1,008 shards send checkpoints to.

The smallest cluster that has shown a spell is that of the first runs: 1,008 shards in 504 processes, with 8 gateways. It holds the peak for ten minutes, with the checker in two of them. Every machine notes its used and stolen time each second, and the gateways' stages are read every 20 s.
