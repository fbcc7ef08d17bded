# An import of large pushes left a slower twin behind

**Found by** a model that read the journal's caveats.

**How it showed.** In the leader's simulation, pushes of 20 MiB arrived as fast as one replica staged them. A twin of half its speed was given up, so the shard had one replica.

**Cause.** A push waited for a twin for 30 s, or eight times what its first replica took. But large pushes may have 1 GiB pending, and all of it comes to wait at the slower twin. Each new push then took the first replica two seconds, and the twin minutes.

**Fix.** What the first replicas took for the large pushes that still wait for twins counts too. So a twin is kept if it is up to about eight times slower, however long the backlog is.

We didn't build two other fixes. Counting large pushes' bytes in the bound on the backlog would let two monorepos keep out everyone's bulk. Holding them back once a twin lags would stop and start an import on any uneven cluster.

**Test.** `TestAnImportOfLargePushesLeavesOnlyAFarSlowerTwinBehind`, with twins that are 2, 6 and 30 times slower. It wasn't run on real processes.

**Cost.** Such an import goes at the slower twin's pace. A twin that stalls in the middle of one holds the later large pushes for longer: eight times the quicker replica's time for the backlog.

**Still open.** One import changed the catalogs' leader six times, on [the deep cluster](../the-deep-cluster.md#faults). We tried three catalogs and three members of etcd on one core, beside six busy loops, with 3,000 pushes in flight for half a minute. The leader stayed. It also stayed through an import of 142 s on 138 real machines.
