# Prometheus alert rules: a group for each of Spur's promises, then the service's health.
# After a change, run `promtool test rules deploy/alerts_test.yml`.
# Scrape every process, as prometheus.yml does. Every gateway reports the cluster-wide gauges.
groups:
  - name: spur-only-readable-matches
    rules:
      - alert: SpurShardReturnedUnreadableFile
        expr: sum(increase(spur_search_unreadable_locations_total[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: A shard returned a location that the caller may not read.
          description: The catalog's second check removed it, so nothing leaked. It is a bug; keep the logs and report it.

  - name: spur-one-commit
    rules:
      - alert: SpurIndexDiffersFromStoredTree
        expr: max(spur_verify_mismatches) > 0
        labels: {severity: page}
        annotations:
          summary: "Shards hold other files than the indexed commit of {{ $value }} repositories."
          description: Run `spur verify` for their names. The gauge changes only when verify runs, so run it daily.

  - name: spur-complete-answers
    rules:
      - alert: SpurShardsMissing
        expr: max(spur_shards - spur_shards_serving) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no replica serving, so answers are marked partial."
          description: "`spur status` shows which shard processes are down."
      - alert: SpurAnswersLackShards
        expr: sum(rate(spur_partial_answers_total{reason="shards_missing"}[5m])) > 0.01 * sum(rate(spur_requests_total{route=~".*/search"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of searches lack a shard.
          description: If every shard is serving, they are too slow, or a gateway can't reach them.
      - alert: SpurShardsUnderReplicated
        expr: max(spur_shards - spur_shards_replicated) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards lack a replica, and it hasn't been rebuilt."
          description: Rebuilding needs a machine with no replica of that shard, and the object store.

  - name: spur-pushes-kept-and-fresh
    rules:
      - alert: SpurPushesLag
        expr: max(spur_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A push has waited {{ $value | humanizeDuration }} to be searchable."
          description: Answers report the lag. `spur status` names the repositories.
      - alert: SpurSyncStale
        expr: max(spur_stale_repos) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} mirrored repositories haven't reached their source for longer than --stale-after."
          description: Answers say so. `spur status` names the sync and its errors. If it has ended for good, use `spur mirror retire`.
      - alert: SpurSyncStale
        expr: max(spur_permissions_lease_used) > 0.5
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the lease on copied permissions has passed. When it ends, the code host's users can't search."
          description: "`spur status` has the time left. Check that `spur sync --permissions` runs, and read its log."
      - alert: SpurSyncFails
        expr: max(spur_failing_syncs) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} syncs keep failing, so new repositories may be absent, and deleted ones still found."
          description: "`spur mirror list` has their errors."
      - alert: SpurPushesFail
        expr: sum(rate(spur_requests_total{route="POST /api/v1/push", outcome=~"unavailable|rate_limited"}[5m])) > 0.01 * sum(rate(spur_requests_total{route="POST /api/v1/push"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of pushes are not acknowledged.
          description: The gateways' logs name the cause. Check the object store and etcd first.
      - alert: SpurReposDamaged
        expr: max(spur_damaged_repos) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} repositories have lost data, and are left out of all answers."
          description: "`spur status` names them. A full push brings each back; `spur push` and `spur sync` send one by themselves."
      - alert: SpurStoreDamage
        expr: sum(increase(spur_store_damage_found_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Objects in the store were found absent or corrupt.
          description: Spur writes them again by itself. The logs name the objects; check the store's disks.
      - alert: SpurStoreNotRepaired
        expr: max(spur_store_repairing) > 0
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards or catalogs still have a damaged copy in the object store."
          description: Their own disks may hold the only good copy. Don't wipe any; check that they are up and can write to the store.
      - alert: SpurArchiveBehind
        expr: spur_catalog_archive_lag_seconds > 5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The newest writes aren't reaching the object store.
          description: A recovery without etcd or a catalog's disk would lose them, and backups lack them. The catalog's log names the cause.
      - alert: SpurBackupStale
        # It looks back, since a cluster that has adopted an empty store knows of no backup.
        expr: time() - (max(max_over_time(spur_catalog_last_backup_timestamp_seconds[14d])) > 0) > 26 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No backup has succeeded for over a day.
          description: Run `spur backup` by hand; it says why it fails. If it succeeds, check that its keys may write to the store. This never fires for a cluster that has had no backup and no restore.
      - alert: SpurBackupBehind
        expr: max(spur_catalog_backup_lag_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The backup that follows the cluster is over a minute behind.
          description: A loss of the store would lose all writes since. See that `spur backup --follow` runs, and read its log. If it only copies too slowly, add machines with --assist.
      - alert: SpurStoreShared
        expr: spur_catalog_store_shared > 0
        labels: {severity: page}
        annotations:
          summary: Another copy of this cluster has written to its object store.
          description: Nothing is collected until one copy is chosen. See docs/recovery.md.
      - alert: SpurLogNotTrimmed
        expr: max(spur_catalog_epoch{mark="log_floor"}) < max(spur_catalog_epoch{mark="object_horizon"} offset 6h)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Some shard has taken no checkpoint for many hours.
          description: Nothing is lost, but the catalog and the store keep all of that shard's pushes until it takes two. Look for a shard that is missing, or a process whose checkpoints fail.
      - alert: SpurDisksNearlyFull
        expr: sum(increase(spur_catalog_quota_refusals_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Pushes are refused because the shards' disks are nearly full.
          description: The largest owners are refused first, and the gateways' logs name them. Add disks or machines, or delete repositories.
      - alert: SpurUpkeepFails
        # Collection runs every 30 minutes, and a shorter window would go quiet between its failures.
        expr: increase(spur_catalog_upkeep_failures_total[35m]) > 0 or increase(spur_shard_upkeep_failures_total[35m]) > 0
        for: 45m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.task }} keeps failing on {{ $labels.instance }}."
          description: Nothing is lost, but the log and the store grow and recovery gets slower. At peak, etcd fills and writes stop some hours after the catalog's last checkpoint. Check its disk and its log.

  - name: spur-broad-queries-bounded
    rules:
      - alert: SpurSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(spur_request_seconds_bucket{route=~".*/search"}[5m]))) > 0.5
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The slowest 1% of searches take over half a second.
          description: "`spur status --slow` lists the slowest, with their callers. See docs/monitoring.md."
      - alert: SpurSearchesCutShort
        expr: >
          ((sum(rate(spur_partial_answers_total{reason="budget"}[5m])) or vector(0))
          + (sum(rate(spur_requests_total{route=~".*/search", outcome=~"too_broad|rate_limited"}[5m])) or vector(0)))
          > 0.1 * sum(rate(spur_requests_total{route=~".*/search"}[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over 10% of searches are refused or cut short.
          description: The gateways' logs name the callers who get 429. If they are many, the cluster needs more machines.

  - name: spur-health
    rules:
      - alert: SpurCatalogDown
        expr: max(spur_catalog_up) == 0 or absent(spur_catalog_up)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No gateway reaches the catalog's leader, or no gateway is up.
          description: Pushes fail, and without etcd searches do too.
      - alert: SpurProcessDown
        expr: up{job="spur"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer Prometheus."
          description: It is down, paused or cut off, and its own alerts are silent. The port tells its role; see docs/operations.md.
      - alert: SpurEtcdHasNoLeader
        # Spur's other roles export etcd's metrics too, as zeros.
        expr: etcd_server_has_leader == 0 unless on (instance) spur_build_info{role!="etcd"}
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The etcd member at {{ $labels.instance }} has no leader."
          description: If a majority has none, searches and pushes fail. Its log says what it waits for.
      - alert: SpurEtcdFillsUp
        # The file shrinks only at a start, so this counts the part in use.
        expr: etcd_mvcc_db_total_size_in_use_in_bytes / (etcd_server_quota_backend_bytes > 0) > 0.25
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The etcd member at {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota."
          description: At half of it pushes stop. The catalog's log says why its checkpoints fail; see docs/operations.md.
      - alert: SpurSearchesFail
        expr: sum(rate(spur_requests_total{route=~".*/search", outcome="unavailable"}[5m])) > 0.001 * sum(rate(spur_requests_total{route=~".*/search"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of searches fail.
          description: The gateways' logs name the cause.
      - alert: SpurReplicaDiscarded
        expr: increase(spur_shard_replicas_discarded_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found its disk damaged or out of date, and restored it."
          description: If this repeats, replace the disk.
