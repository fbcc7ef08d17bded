# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: spur_catalog_up, values: 1x120}
      - {series: spur_shards, values: 4x120}
      - {series: spur_shards_serving, values: 4x120}
      - {series: spur_shards_replicated, values: 4x120}
      - {series: spur_damaged_repos, values: 0x120}
      - {series: spur_stale_repos, values: 0x30 9x2 0x87}
      - {series: spur_permissions_lease_used, values: 0.3x120}
      - {series: spur_failing_syncs, values: 0x30 1x15 0x74}
      - {series: 'up{job="spur", instance="restarted"}', values: 1x50 0 1x68}
      - {series: 'up{job="another"}', values: 0x120}
      - {series: 'spur_build_info{instance="a", role="shard"}', values: 1x120}
      - {series: 'etcd_server_has_leader{instance="a"}', values: 0x120}
      - {series: 'etcd_server_quota_backend_bytes{instance="a"}', values: 0x120}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{instance="a"}', values: 0x120}
      - {series: 'etcd_server_has_leader{instance="b"}', values: 1x120}
      - {series: 'etcd_server_quota_backend_bytes{instance="b"}', values: 100x120}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{instance="b"}', values: 10x120}
      - {series: spur_store_repairing, values: 0x30 1x5 0x84}
      - {series: 'spur_requests_total{route="GET /api/v1/search", outcome="ok"}', values: 0+600x120}
      - {series: 'spur_catalog_upkeep_failures_total{task="checkpoint"}', values: 1x50 2x69}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[2h])', eval_time: 2h, exp_samples: []}

  - name: lasting faults fire
    interval: 1m
    input_series:
      - {series: spur_catalog_up, values: 1x120}
      - {series: spur_shards, values: 4x120}
      - {series: spur_shards_serving, values: 3x120}
      - {series: 'up{job="spur", instance="a"}', values: 0x120}
      - {series: 'spur_build_info{instance="b", role="etcd"}', values: 1x120}
      - {series: 'etcd_server_has_leader{instance="b"}', values: 0x120}
      - {series: 'etcd_server_quota_backend_bytes{instance="b"}', values: 100x120}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{instance="b"}', values: 60x120}
      - {series: spur_lag_seconds, values: 0+60x120}
      - {series: spur_stale_repos, values: 2x120}
      - {series: spur_failing_syncs, values: 1x120}
      - {series: spur_catalog_archive_lag_seconds, values: 0+60x120}
      - {series: spur_catalog_store_shared, values: 1x120}
      - {series: spur_damaged_repos, values: 2x120}
      - {series: spur_store_repairing, values: 1x120}
      - {series: 'spur_store_damage_found_total{kind="tree"}', values: 0x100 1x19}
      - {series: 'spur_requests_total{route="GET /api/v1/search", outcome="ok"}', values: 0+600x120}
      - {series: 'spur_requests_total{route="GET /api/v1/search", outcome="too_broad"}', values: 0+100x120}
      - {series: 'spur_catalog_upkeep_failures_total{task="collect"}', values: 1x29 2x29 3x29 4x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 119m
        exp_samples:
          - {labels: '{alertname="SpurShardsMissing"}', value: 1}
          - {labels: '{alertname="SpurProcessDown"}', value: 1}
          - {labels: '{alertname="SpurEtcdHasNoLeader"}', value: 1}
          - {labels: '{alertname="SpurEtcdFillsUp"}', value: 1}
          - {labels: '{alertname="SpurPushesLag"}', value: 1}
          - {labels: '{alertname="SpurSyncStale"}', value: 1}
          - {labels: '{alertname="SpurSyncFails"}', value: 1}
          - {labels: '{alertname="SpurReposDamaged"}', value: 1}
          - {labels: '{alertname="SpurStoreDamage"}', value: 1}
          - {labels: '{alertname="SpurStoreNotRepaired"}', value: 1}
          - {labels: '{alertname="SpurSearchesCutShort"}', value: 1}
          - {labels: '{alertname="SpurArchiveBehind"}', value: 1}
          - {labels: '{alertname="SpurStoreShared"}', value: 1}
          - {labels: '{alertname="SpurUpkeepFails"}', value: 1}

  - name: a refusal for want of disk fires at once
    interval: 1m
    input_series:
      - {series: spur_catalog_quota_refusals_total, values: 0x5 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="SpurDisksNearlyFull", alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="SpurDisksNearlyFull"}', value: 1}

  - name: half of the lease on permissions fires at once
    interval: 1m
    input_series:
      - {series: spur_permissions_lease_used, values: 0+0.0166x60}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SpurSyncStale"})', eval_time: 30m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="SpurSyncStale", alertstate="firing"})', eval_time: 31m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a backup that is over a day old fires
    interval: 1m
    input_series:
      - {series: 'spur_catalog_last_backup_timestamp_seconds{instance="leader"}', values: 0x59 3600x1740}
      - {series: 'spur_catalog_last_backup_timestamp_seconds{instance="follower"}', values: 0x1800}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpurBackupStale"})
        eval_time: 26h
        exp_samples: []
      - expr: count(ALERTS{alertname="SpurBackupStale", alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a backup that the cluster has forgotten with its store still fires
    interval: 1m
    input_series:
      - {series: 'spur_catalog_last_backup_timestamp_seconds{instance="leader"}', values: 0x59 3600x60 0x1680}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpurBackupStale", alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a follower fires once it stays behind
    interval: 1m
    input_series:
      - {series: 'spur_catalog_backup_lag_seconds{instance="leader"}', values: 10x9 90 10x9 70+60x20}
      - {series: 'spur_catalog_backup_lag_seconds{instance="other"}', values: 0x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SpurBackupBehind", alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="SpurBackupBehind", alertstate="firing"})', eval_time: 27m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a log floor that stands still fires
    interval: 1m
    input_series:
      - {series: 'spur_catalog_epoch{mark="object_horizon"}', values: 0+10x600}
      - {series: 'spur_catalog_epoch{mark="log_floor"}', values: 0+10x100 1000x499}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpurLogNotTrimmed"})
        eval_time: 7h
        exp_samples: []
      - expr: count(ALERTS{alertname="SpurLogNotTrimmed", alertstate="firing"})
        eval_time: 9h
        exp_samples:
          - {labels: '{}', value: 1}

  - name: the other faults fire
    interval: 1m
    input_series:
      - {series: spur_catalog_up, values: 0x60}
      - {series: spur_shards, values: 4x60}
      - {series: spur_shards_replicated, values: 3x60}
      - {series: spur_verify_mismatches, values: 1x60}
      - {series: spur_search_unreadable_locations_total, values: 0x55 1x4}
      - {series: spur_shard_replicas_discarded_total, values: 0x55 1x4}
      - {series: 'spur_requests_total{route="GET /api/v1/search", outcome="ok"}', values: 0+600x60}
      - {series: 'spur_requests_total{route="GET /api/v1/search", outcome="unavailable"}', values: 0+6x60}
      - {series: 'spur_requests_total{route="POST /api/v1/push", outcome="unavailable"}', values: 0+6x60}
      - {series: 'spur_partial_answers_total{reason="shards_missing"}', values: 0+60x60}
      - {series: 'spur_request_seconds_bucket{route="GET /api/v1/search", le="0.5"}', values: 0+500x60}
      - {series: 'spur_request_seconds_bucket{route="GET /api/v1/search", le="1"}', values: 0+600x60}
      - {series: 'spur_request_seconds_bucket{route="GET /api/v1/search", le="+Inf"}', values: 0+600x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 59m
        exp_samples:
          - {labels: '{alertname="SpurCatalogDown"}', value: 1}
          - {labels: '{alertname="SpurShardsUnderReplicated"}', value: 1}
          - {labels: '{alertname="SpurIndexDiffersFromStoredTree"}', value: 1}
          - {labels: '{alertname="SpurShardReturnedUnreadableFile"}', value: 1}
          - {labels: '{alertname="SpurReplicaDiscarded"}', value: 1}
          - {labels: '{alertname="SpurSearchesFail"}', value: 1}
          - {labels: '{alertname="SpurPushesFail"}', value: 1}
          - {labels: '{alertname="SpurAnswersLackShards"}', value: 1}
          - {labels: '{alertname="SpurSearchesSlow"}', value: 1}
