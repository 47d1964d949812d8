# Run with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_ready{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_controller_reachable{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_healthy{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_epoch_interval_seconds{job="tidetable",instance="a"}', values: 0.5x20}
      - {series: 'tidetable_lag_seconds{job="tidetable",instance="a"}', values: 0.9x20}
      - {series: 'tidetable_batch_phase_seconds{job="tidetable",instance="a",phase="run"}', values: 0.3x20}
      - {series: 'tidetable_partitions_short_of_copies{job="tidetable",instance="a"}', values: 0x20}
      - {series: 'tidetable_recovery_estimate_seconds{job="tidetable",instance="a"}', values: 4x20}
      - {series: 'tidetable_node_memory_pressure_ratio{job="tidetable",instance="a"}', values: 0.8x20}
      - {series: 'tidetable_node_damage_total{job="tidetable",instance="a",kind="lineage"}', values: 0x20}
      - {series: 'tidetable_dead_letters_total{job="tidetable",instance="a"}', values: 7x20}
      - {series: 'tidetable_watermark_held_seconds{job="tidetable",instance="a",source="plays"}', values: 45x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}

  - name: every rule fires for its trouble
    interval: 1m
    input_series:
      - {series: 'tidetable_ready{job="tidetable",instance="a"}', values: 0x20}
      - {series: 'tidetable_controller_reachable{job="tidetable",instance="a"}', values: 0x20}
      - {series: 'tidetable_healthy{job="tidetable",instance="a"}', values: 0x20}
      - {series: 'tidetable_epoch_interval_seconds{job="tidetable",instance="a"}', values: 0.5x20}
      - {series: 'tidetable_lag_seconds{job="tidetable",instance="a"}', values: 1.1x20}
      - {series: 'tidetable_batch_phase_seconds{job="tidetable",instance="a",phase="run"}', values: 0.3x20}
      - {series: 'tidetable_batch_phase_seconds{job="tidetable",instance="a",phase="gather"}', values: 0.1x20}
      - {series: 'tidetable_partitions_short_of_copies{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_recovery_estimate_seconds{job="tidetable",instance="a"}', values: 11x20}
      - {series: 'tidetable_node_memory_pressure_ratio{job="tidetable",instance="a"}', values: 1x20}
      - {series: 'tidetable_node_damage_total{job="tidetable",instance="a",kind="lineage"}', values: 0x5 1x14}
      - {series: 'tidetable_dead_letters_total{job="tidetable",instance="a"}', values: 0+1x20}
      - {series: 'tidetable_stage_failing{job="tidetable",instance="a",stage="count"}', values: 1x20}
      - {series: 'tidetable_watermark_held_seconds{job="tidetable",instance="a",source="plays"}', values: 0+60x20}
      - {series: 'tidetable_gateway_errors_total{job="tidetable",instance="a",error="busy"}', values: 0+120x20}
      - {series: 'tidetable_gateway_request_duration_seconds_bucket{job="tidetable",operation="read",le="0.01"}', values: 0+90x20}
      - {series: 'tidetable_gateway_request_duration_seconds_bucket{job="tidetable",operation="read",le="0.1"}', values: 0+100x20}
      - {series: 'tidetable_gateway_request_duration_seconds_bucket{job="tidetable",operation="read",le="+Inf"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidetableNotServing"}', value: 1}
          - {labels: '{alertname="TidetableNoController"}', value: 1}
          - {labels: '{alertname="TidetableLagging"}', value: 1}
          - {labels: '{alertname="TidetableShortOfCopies"}', value: 1}
          - {labels: '{alertname="TidetableUnhealthy"}', value: 1}
          - {labels: '{alertname="TidetableNodeDown"}', value: 1}
          - {labels: '{alertname="TidetableMemoryNearlyFull"}', value: 1}
          - {labels: '{alertname="TidetableMemoryFull"}', value: 1}
          - {labels: '{alertname="TidetableLittleSlack"}', value: 1}
          - {labels: '{alertname="TidetableSlowRecovery"}', value: 1}
          - {labels: '{alertname="TidetableDamagedFiles"}', value: 1}
          - {labels: '{alertname="TidetableDeadLetters"}', value: 1}
          - {labels: '{alertname="TidetableFailingStage"}', value: 1}
          - {labels: '{alertname="TidetableWatermarkHeld"}', value: 1}
          - {labels: '{alertname="TidetableSlowReads"}', value: 1}
          - {labels: '{alertname="TidetableFailingRequests"}', value: 1}

  - name: a cluster whose nodes are all down is critical, and one with a node left is not
    interval: 30s
    input_series:
      - {series: 'up{job="tidetable",instance="a"}', values: 1 0x4}
      - {series: 'tidetable_ready{job="tidetable",instance="a"}', values: 1 stale}
      - {series: 'tidetable_controller_reachable{job="tidetable",instance="a"}', values: 1 stale}
      - {series: 'up{job="tidetable-other",instance="b"}', values: 0x5}
      - {series: 'up{job="tidetable-other",instance="c"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidetableNotServing",job="tidetable"}', value: 1}
          - {labels: '{alertname="TidetableNoController",job="tidetable"}', value: 1}

  - name: memory warns before input stops
    interval: 1m
    input_series:
      - {series: 'tidetable_node_memory_pressure_ratio{job="tidetable",instance="a"}', values: 0.95x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TidetableMemoryNearlyFull"}', value: 1}

  - name: damage that a node found as it started fires, and ends after an hour
    interval: 1m
    input_series:
      - {series: 'tidetable_node_damage_total{job="tidetable",instance="a",kind="mark"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TidetableDamagedFiles"}', value: 1}
      - {expr: ALERTS, eval_time: 65m, exp_samples: []}

  - name: damage that a node finds again at its next start fires too
    interval: 1m
    input_series:
      - {series: 'tidetable_node_damage_total{job="tidetable",instance="a",kind="mark"}', values: 1x70 _x2 1x10}
      - {series: 'up{job="tidetable",instance="a"}', values: 1x70 0x1 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 78m
        exp_samples:
          - {labels: '{alertname="TidetableDamagedFiles"}', value: 1}

  - name: a named job's lag is not hidden by the other jobs
    interval: 1m
    input_series:
      - {series: 'tidetable_epoch_interval_seconds{job="tidetable",instance="a"}', values: 0.5x20}
      - {series: 'tidetable_lag_seconds{job="tidetable",instance="a"}', values: 0.1x20}
      - {series: 'tidetable_epoch_interval_seconds{job="tidetable",job_name="abuse",instance="a"}', values: 0.5x20}
      - {series: 'tidetable_lag_seconds{job="tidetable",job_name="abuse",instance="a"}', values: 9x20}
    promql_expr_test:
      - {expr: count by (job_name) (ALERTS), eval_time: 15m, exp_samples: [{labels: '{job_name="abuse"}', value: 1}]}

  - name: a certificate that nears its end, and one that is refused
    interval: 1m
    input_series:
      - {series: 'tidetable_node_certificate_remaining_seconds{job="tidetable",instance="a",of="node"}', values: 86400x20}
      - {series: 'tidetable_node_certificate_remaining_seconds{job="tidetable",instance="a",of="authority"}', values: 9000000x20}
      - {series: 'tidetable_node_certificate_refused{job="tidetable",instance="a"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TidetableCertificateExpires"}', value: 1}
          - {labels: '{alertname="TidetableCertificateRefused"}', value: 1}
