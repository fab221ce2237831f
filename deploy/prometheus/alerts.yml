# Alert rules for one cluster, whose nodes Prometheus scrapes under the job name "barrow".
groups:
  - name: barrow-durability
    rules:
      - alert: BarrowObjectsAtRisk
        expr: sum(barrow_objects{live_holders=~"[0-8]"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} objects cannot survive the loss of another disk"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowUploadsAtRisk
        expr: sum(barrow_uploads{live_holders=~"[0-8]"}) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} open uploads cannot survive the loss of another disk"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowObjectsDegraded
        expr: sum(barrow_objects{live_holders!="12"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} objects have fewer than 12 live holders"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowUploadsDegraded
        expr: sum(barrow_uploads{live_holders!="12"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} open uploads have fewer than 12 live holders"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowSetBelowWriteQuorum
        expr: sum by (set) (barrow_disk_live) < 9
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Set {{ $labels.set }} has {{ $value }} live disks, and writes need 9"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowSetAtWriteQuorum
        expr: sum by (set) (barrow_disk_live) == 9
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Set {{ $labels.set }} has 9 live disks, so the loss of another stops its writes"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowRepairFailing
        expr: increase(barrow_repair_failures_total[30m]) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Repair keeps failing on {{ $labels.instance }}"
          runbook: docs/runbook.md#objects-at-risk
      - alert: BarrowCorruptShards
        # The counter appears with its first event, which increase() alone would miss.
        expr: >
          increase(barrow_disk_corrupt_shards_total[1h]) > 0
          or (barrow_disk_corrupt_shards_total > 0 unless barrow_disk_corrupt_shards_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "A disk of {{ $labels.instance }} returned corrupt data"
          runbook: docs/runbook.md#corrupt-data
      - alert: BarrowWrongShards
        expr: >
          increase(barrow_wrong_shards_total[1h]) > 0
          or (barrow_wrong_shards_total > 0 unless barrow_wrong_shards_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a wrong shard whose checksums were valid"
          runbook: docs/runbook.md#corrupt-data
      - alert: BarrowUndecodableParts
        expr: >
          increase(barrow_undecodable_parts_total[1h]) > 0
          or (barrow_undecodable_parts_total > 0 unless barrow_undecodable_parts_total offset 1h)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found a part whose shards do not decode to its MD5"
          runbook: docs/runbook.md#corrupt-data
      - alert: BarrowDamagedMessages
        expr: >
          increase(barrow_rpc_checksum_mismatches_total[1h]) > 0
          or (barrow_rpc_checksum_mismatches_total > 0 unless barrow_rpc_checksum_mismatches_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} received a message that was damaged in transit"
          runbook: docs/runbook.md#corrupt-data
      - alert: BarrowMemoryErrors
        expr: >
          increase(barrow_memory_errors_total[1h]) > 0
          or (barrow_memory_errors_total > 0 unless barrow_memory_errors_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "Data changed in the memory of {{ $labels.instance }}"
          runbook: docs/runbook.md#corrupt-data

  - name: barrow-hardware
    rules:
      - alert: BarrowNotMonitored
        expr: absent(barrow_objects)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No node reports the redundancy of the objects
          runbook: docs/monitoring.md#prometheus
      - alert: BarrowNodeDown
        expr: up{job="barrow"} == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#replace-a-node
      - alert: BarrowNodeUnhealthy
        expr: barrow_node_isolated == 1 or barrow_node_withdrawn == 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is cut off from its peers or far slower than them"
          runbook: docs/monitoring.md#health-check
      - alert: BarrowDiskOutOfService
        expr: barrow_disk_live == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} is out of service"
          runbook: docs/runbook.md#replace-a-disk
      - alert: BarrowSparesLow
        expr: 2 * max(barrow_spares_ready + barrow_spares_reserved) < max(barrow_spares)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Fewer than half of the spares are ready
          runbook: docs/runbook.md#spares
      - alert: BarrowNoTakeover
        expr: max(barrow_members_without_spare) > 0 and max(barrow_spares) > 0 unless max(barrow_spares_suspended) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No spare takes over from {{ $value }} disks that are out of service; status has the reason"
          runbook: docs/runbook.md#spares
      - alert: BarrowSparesSuspended
        expr: max(barrow_spares_suspended) == 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: The spares have been suspended for a day
          runbook: docs/runbook.md#spares
      - alert: BarrowDiskBehind
        expr: barrow_disk_behind == 1 and barrow_disk_live == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} cannot keep up with the records of its set"
          runbook: docs/monitoring.md#status
      - alert: BarrowDiskUnchecked
        expr: barrow_disk_unchecked == 1 and barrow_disk_live == 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} has not finished checking its files since it was opened"
          runbook: docs/design/repair.md#long-passes
      - alert: BarrowDiskSlow
        expr: avg_over_time(barrow_disk_slow[10m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} is far slower than the rest of its set"
          runbook: docs/runbook.md#slow-disk
      - alert: BarrowSetNearlyFull
        expr: min by (set) (barrow_disk_available_bytes / (barrow_disk_total_bytes > 0)) < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A disk of set {{ $labels.set }} has {{ $value | humanizePercentage }} free"
          runbook: docs/runbook.md#full-cluster
      - alert: BarrowScrubBehind
        expr: barrow_scrub_lag_seconds > 86400
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The scrub of {{ $labels.disk }} is {{ $value | humanizeDuration }} behind its schedule"
          runbook: docs/design/repair.md#scrub
      - alert: BarrowBackgroundWorkFailing
        expr: (barrow_disk_failing_workers > 0 and barrow_disk_live == 1) or barrow_node_failing_workers > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Background work on {{ or $labels.disk $labels.instance }} keeps failing or is stuck; status names it"
          runbook: docs/monitoring.md#workers

      - alert: BarrowDiskFull
        expr: barrow_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.disk }} refuses new shards"
          runbook: docs/runbook.md#full-cluster

  - name: barrow-service
    rules:
      - alert: BarrowOverloaded
        expr: >
          sum(rate(barrow_admission_refused_total{reason!="isolated"}[5m])) > 0
          or sum(rate(barrow_pool_refused_total{class!="monitoring"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Nodes are refusing requests with SlowDown
          runbook: docs/runbook.md#overload
      - alert: BarrowServerErrors
        expr: >
          sum(rate(barrow_s3_requests_total{operation!="Monitor", status=~"50[03]"}[5m]))
          / sum(rate(barrow_s3_requests_total{operation!="Monitor"}[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests get status 500 or 503"
          runbook: docs/runbook.md#failed-requests
      - alert: BarrowAuditLogFailing
        expr: >
          barrow_audit_write_failed == 1 or increase(barrow_audit_lost_lines_total[10m]) > 0
          or (barrow_audit_lost_lines_total > 0 unless barrow_audit_lost_lines_total offset 10m)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log"
          runbook: docs/audit.md#store-the-log
      - alert: BarrowReloadFailed
        expr: barrow_config_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} could not reload a file, or would not restart with it"
          runbook: docs/configuration.md#checking-and-reloading
      - alert: BarrowRestartPending
        expr: barrow_config_restart_pending == 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} must restart to apply its configuration file"
          runbook: docs/runbook.md#upgrade-or-restart
      - alert: BarrowQuotaNearlyUsed
        expr: max(barrow_quota_max_used_ratio) >= 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A bucket uses {{ $value | humanizePercentage }} of its quota; `barrow admin usage` names it"
          runbook: docs/quotas.md
      - alert: BarrowEventsDelayed
        expr: max by (target) (barrow_events_backlog_age_seconds) >= 300
        labels: { severity: warning }
        annotations:
          summary: "An event has waited {{ $value | humanizeDuration }} for the webhook {{ $labels.target }}; `barrow admin status` shows why"
          runbook: docs/events.md#guarantees
      - alert: BarrowReplicationDelayed
        expr: max by (target) (barrow_replication_backlog_age_seconds) >= 4 * 3600
        labels: { severity: warning }
        annotations:
          summary: "A version has waited {{ $value | humanizeDuration }} for the remote {{ $labels.target }}; `barrow admin status` shows why"
          runbook: docs/replication.md#what-is-copied
      - alert: BarrowReplicationFailing
        expr: sum by (target) (increase(barrow_delivery_failures_total{kind="remote"}[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Copies to the remote {{ $labels.target }} keep failing; `barrow admin status` shows why"
          runbook: docs/replication.md#what-is-copied
      - alert: BarrowClockDiffers
        expr: barrow_clock_offset_seconds != 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from those of its peers"
          runbook: docs/clocks.md
      - alert: BarrowCertificateExpiring
        expr: min by (certificate) (barrow_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The first {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}"
          runbook: docs/security.md#certificates
      - alert: BarrowCertificateExpiringSoon
        expr: barrow_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 7 days"
          runbook: docs/security.md#certificates
