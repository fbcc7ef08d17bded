# A full etcd spoilt the status, and ended exports

**How it showed.** A tester of [the fix for restarts on a full etcd](restart-on-a-full-etcd-loses-shards.md) saw that the status then lacked the backup. That fix's author saw it count too few shards, and found by reading that an export could get 410. All three were reproduced.

**Cause.** While the log takes no entry, every catalog stands in for the leader. Only a leader looked for backups. Each gateway reported to whichever catalog answered first, so none heard of every shard. And an export's pin couldn't be logged, so whoever led next took it for lapsed.

**Fix.** A catalog that stands in looks for backups too. It says that it stands in, and the gateway then sends its reports to all catalogs. When the log goes on after over 8 seconds, every export's pin that held at its last entry counts as renewed.

Sending pins to all catalogs would have needed each to keep them through its election, and catalogs restart when the quota is raised.
Holding the snapshot horizon after each such pause was built first, but an etcd that paused every few minutes would have held it for good.

**Tests.** `TestWhileEtcdIsFullTheStatusHasTheLastBackup`, `TestWhileEtcdIsFullEveryCatalogCountsTheShardsThatServe` and `TestAnExportOutlastsAFullEtcd`.

**Cost.** One field in protocol 4. While etcd is full, each report goes to every catalog. After any outage of the log of over 8 seconds, the snapshot of an export is kept up to `--snapshot-age` longer.
