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
      - {series: spur_lag_seconds, values: 0+60x120}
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
          - {labels: '{alertname="SpurPushesLag"}', value: 1}
          - {labels: '{alertname="SpurReposDamaged"}', value: 1}
          - {labels: '{alertname="SpurStoreDamage"}', value: 1}
          - {labels: '{alertname="SpurStoreNotRepaired"}', value: 1}
          - {labels: '{alertname="SpurSearchesCutShort"}', value: 1}
          - {labels: '{alertname="SpurArchiveBehind"}', value: 1}
          - {labels: '{alertname="SpurStoreShared"}', value: 1}
          - {labels: '{alertname="SpurUpkeepFails"}', value: 1}
