# Prometheus alert rules. They expect the scrape job to be named "widecore".
groups:
  - name: widecore
    rules:
      - alert: WidecoreNodeUnreachable
        expr: up{job="widecore"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Stop no other node until it is back."
      - alert: WidecorePeersDown
        expr: max by (instance) (widecore_nodes_down) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} nodes."
      - alert: WidecoreNodeUnready
        expr: min by (instance) (widecore_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its readiness probe gives the reason."
      # It counts every error response, also those for invalid statements.
      - alert: WidecoreRequestsFailing
        expr: sum by (instance) (rate(widecore_cql_errors_total[1m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Requests through {{ $labels.instance }} fail; widecore_coordinator_failures_total may give the reason."
      - alert: WidecoreReadLatencyOverBudget
        expr: >
          histogram_quantile(0.99, sum by (instance, le)
            (rate(widecore_cql_request_latency_seconds_bucket{operation="read"}[1m]))) > 0.002
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Read p99 on {{ $labels.instance }} is above 2 ms."
      - alert: WidecoreCoreSaturated
        expr: rate(widecore_core_busy_seconds_total[1m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Core {{ $labels.core }} of {{ $labels.instance }} is saturated; look for a hot key."
      - alert: WidecoreWritesRejected
        expr: sum by (instance) (rate(widecore_storage_rejected_writes_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes; its disk is full or too slow."
      - alert: WidecoreDiskFilling
        expr: min by (instance) (widecore_disk_available_bytes / widecore_disk_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% free disk space; delete snapshots or add capacity."
      - alert: WidecoreRequestsShed
        expr: sum by (instance) (rate(widecore_cql_shed_requests_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A core of {{ $labels.instance }} is overloaded and rejects requests."
      - alert: WidecoreDiskOverloaded
        expr: sum by (instance) (rate(widecore_replica_refused_misses_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} cannot serve all cache misses, so reads are refused."
      # Set the limit to 80% of the random reads per second that a node's disk serves within 1 ms.
      - alert: WidecoreFailoverWouldOverloadDisk
        expr: sum by (instance) (rate(widecore_failover_disk_reads_total[5m])) > 160000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} could not serve its lookups after a peer's failure; add nodes."
      - alert: WidecoreDataDamaged
        expr: sum by (instance) (increase(widecore_lsm_corruptions_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a damaged block; check its disk."
      - alert: WidecoreCompactionBehind
        expr: max by (instance) (widecore_compaction_lag_ratio) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Compaction on {{ $labels.instance }} is behind, so lookups need more disk reads."
      - alert: WidecoreCatchUpIncomplete
        expr: max by (instance) (widecore_catch_up_peers_needing_repair) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped missed writes, and their repair has not completed."
      - alert: WidecoreRepairOverdue
        expr: max by (instance) (widecore_repair_oldest_range_age_seconds) > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A range of {{ $labels.instance }} has had no repair for a week."
