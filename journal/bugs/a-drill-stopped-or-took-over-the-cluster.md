# A drill's machine stopped the real cluster, and a drill's catalog took it over

**Found by** a model that tested backups and recoveries, and a model that tried to break these fixes.

**How it showed.** A machine that came back from a drill made every catalog end for good. And while a drill ran on a host that was still in `--catalog-hosts`, the real gateways showed a repository that had been made private, and confirmed writes into the drill.

**Cause.** A shard process took a return to any history that it had left for a rollback. And gateways believed any listed catalog, since a later generation passes for a recovery.

**Fix.** A shard process notes which store it used, and only a history on the same store proves a rollback. A catalog's certificate names its history, and gateways and shard processes change history only when their own store's archive has. [What was tried first](../what-a-connection-proves.md) failed.

**Tests.** `TestOnlyAHistoryOnTheSameStoreProvesARollback` and `TestAPoolConnectsToTheCatalogsOfOneHistory`.

**Cost.** A process that outlives a recovery needs its store before it follows. A catalog drops its connections once as it begins to answer. Going back from a restored cluster to the old one, with its old store, no longer stops that.
