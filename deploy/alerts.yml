# Prometheus alert rules. They expect one scrape job for each cluster, named tidetable or tidetable-NAME, over all its nodes.
# Every node reports the cluster's figures, so those rules aggregate by job. A named job's series also have the label job_name.
groups:
  - name: tidetable
    rules:
      - alert: TidetableNotServing
        # A node that cannot be scraped has no figures, so `up` stands in when none can.
        expr: max by (job, job_name) (tidetable_ready) == 0 or max by (job) (up{job=~"tidetable(-.+)?"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.job }} serves.
          description: "`tidetable status` names what the cluster is waiting for. If it is healthy, Prometheus cannot scrape any node."

      - alert: TidetableNoController
        expr: max by (job, job_name) (tidetable_controller_reachable) == 0 or max by (job) (up{job=~"tidetable(-.+)?"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.job }} reaches a controller, so writes are refused.
          description: Three of the five voters must be up and able to reach each other.

      - alert: TidetableLagging
        expr: min by (job, job_name) (tidetable_lag_seconds / tidetable_epoch_interval_seconds) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.job }} is {{ $value | printf "%.0f" }} intervals behind its input, so reads are stale.'
          description: "`tidetable status` names the nodes that the open epoch waits for, and the hot keys."

      - alert: TidetableShortOfCopies
        expr: max by (job, job_name) (tidetable_partitions_short_of_copies) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions of {{ $labels.job }} are not whole on three machines."
          description: Repair needs enough live nodes with free disk.

      - alert: TidetableUnhealthy
        expr: max by (job, job_name) (tidetable_job_healthy) == 0 or on (job) max by (job) (tidetable_healthy) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has had a problem for ten minutes."
          description: "`tidetable status` lists it."

      - alert: TidetableNodeDown
        expr: up{job=~"tidetable(-.+)?"} == 0 or tidetable_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve."
          description: Restart the node, or retire its machine if that is gone for good.

      - alert: TidetableMemoryNearlyFull
        expr: tidetable_node_memory_pressure_ratio > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of the memory at which input stops."
          description: Add nodes, delete rows, or raise `memory-limit`.

      - alert: TidetableMemoryFull
        expr: tidetable_node_memory_pressure_ratio >= 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its memory limit, so {{ $labels.job }} takes no events."
          description: Updates go on until their own room is used up. Add nodes, delete rows, or raise `memory-limit`.

      - alert: TidetableLittleSlack
        expr: >-
          max by (job, job_name) (sum without (phase) (tidetable_batch_phase_seconds) / tidetable_epoch_interval_seconds) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Batches of {{ $labels.job }} take {{ $value | humanizePercentage }} of the interval.
          description: The cluster will be slow to catch up after a failure. Add nodes.

      - alert: TidetableSlowRecovery
        expr: max by (job, job_name) (tidetable_recovery_estimate_seconds) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Losing a node of {{ $labels.job }} would, without standbys, halt epochs for about {{ $value | humanizeDuration }}.
          description: Checkpoints are not keeping up. Look at the disk of the node with the most replay debt.

      - alert: TidetableDamagedFiles
        # What a node finds as it starts is in its first sample, where increase() would miss it. After a
        # restart, that sample may also equal the last one before.
        expr: >-
          increase(tidetable_node_damage_total[1h]) > 0
          or (tidetable_node_damage_total > 0 unless tidetable_node_damage_total offset 1h)
          or (tidetable_node_damage_total > 0 and on (job, instance) min_over_time(up[1h]) == 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk ({{ $labels.kind }})."
          description: Its log names the files. It repairs its data by itself, but not the accounts file. Check the disk.

      - alert: TidetableCertificateExpires
        # If your certificates live for less than a month, lower this to a third of their life.
        expr: min by (job, instance, of) (tidetable_node_certificate_remaining_seconds) < 14 * 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.of }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: Renew it. Once it has expired, clients and nodes can make no new connections.

      - alert: TidetableCertificateRefused
        expr: max by (job, instance) (tidetable_node_certificate_refused) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses the certificate files on its disk, and uses the earlier ones."
          description: "`tidetable status` says why. Mend the files before the node restarts."

      - alert: TidetableDeadLetters
        expr: max by (job, job_name) (increase(tidetable_dead_letters_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} could not process some records."
          description: The dead-letter table holds them, each with its cause.

      - alert: TidetableFailingStage
        expr: max by (job, job_name, stage) (tidetable_stage_failing) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Every record of stage {{ $labels.stage }} of job {{ $labels.job_name }} fails."
          description: The dead letters give the cause. Mend the job or its input, and then send the letters again.

      - alert: TidetableWatermarkHeld
        expr: max by (job, job_name, source) (tidetable_watermark_held_seconds) >= 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The watermark of source {{ $labels.source }} of job {{ $labels.job_name }} holds other senders' records back."
          description: "Tables in event time stand still or lag. `tidetable status` names the quiet source, or the partition with a wrong clock."

      - alert: TidetableSlowReads
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(tidetable_gateway_request_duration_seconds_bucket{operation="read"}[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Reads of {{ $labels.job }} over HTTP and the Redis protocol take {{ $value | humanizeDuration }} at p99.
          description: Reads of a caller's own updates, and a Redis connection's first read, wait for an epoch and count here.

      - alert: TidetableFailingRequests
        expr: >-
          sum by (job, error) (rate(tidetable_gateway_errors_total{error=~"unavailable|busy|stale|outcome_unknown|internal"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value | printf "%.0f" }} requests a second to {{ $labels.job }} fail as {{ $labels.error }}.'
          description: "`tidetable status` lists the cluster's problems."
