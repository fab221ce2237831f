# Input of `promtool test rules`.
rule_files: [../../deploy/prometheus/alerts.yml]

tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="barrow"}', values: 1x90 }
      - { series: 'barrow_objects{live_holders="12"}', values: 500x90 }
      - { series: 'barrow_objects{live_holders="8"}', values: 0x90 }
      - { series: barrow_objects_in_progress, values: 40x90 }
      - { series: 'barrow_disk_live{set="0"}', values: 12x90 }
      - { series: barrow_disk_available_bytes, values: 50x90 }
      - { series: barrow_disk_total_bytes, values: 100x90 }
      - { series: barrow_disk_corrupt_shards_total, values: 3x90 }
      - { series: 'barrow_s3_requests_total{status="200"}', values: 0+100x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m, exp_samples: [] }

  - name: objects with 9 to 11 holders are degraded but not at risk
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="9"}', values: 1x90 }
      - { series: 'barrow_objects{live_holders="10"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="BarrowObjectsDegraded"}', value: 1 }]

  - name: only a scrub that is more than a day behind raises an alert
    interval: 1m
    input_series:
      - { series: 'barrow_scrub_lag_seconds{disk="a"}', values: 80000x90 }
      - { series: 'barrow_scrub_lag_seconds{disk="b"}', values: 86000+60x90 }
    promql_expr_test:
      - expr: count by (disk) (ALERTS{alertname="BarrowScrubBehind", alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{disk="b"}', value: 1 }]

  - name: a node that fails its health checks is neither an overload nor an error rate
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x30 }
      - { series: barrow_node_isolated, values: 1x30 }
      - { series: 'barrow_s3_requests_total{operation="Monitor", status="503"}', values: 0+99x30 }
      - { series: 'barrow_s3_requests_total{operation="GetObject", status="200"}', values: 0+99x30 }
      - { series: 'barrow_admission_refused_total{reason="isolated"}', values: 0+1x30 }
      - { series: 'barrow_pool_refused_total{class="monitoring"}', values: 0+1x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="BarrowNodeUnhealthy"}', value: 1 }]

  - name: refused downloads, uploads at risk and the first lost audit lines raise alerts
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x30 }
      - { series: 'barrow_uploads{live_holders="8"}', values: 1x30 }
      - { series: 'barrow_pool_refused_total{class="read"}', values: 0+1x30 }
      - { series: barrow_audit_lost_lines_total, values: _x18 7x12 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="BarrowOverloaded"}', value: 1 }
          - { labels: '{alertname="BarrowUploadsAtRisk"}', value: 1 }
          - { labels: '{alertname="BarrowAuditLogFailing"}', value: 1 }

  - name: missing metrics raise an alert
    interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BarrowNotMonitored"}', value: 1 }]

  - name: certificates raise a warning 30 days and a critical alert 7 days before they expire
    interval: 1m
    input_series:
      - { series: 'up{job="barrow"}', values: 1x20 }
      # 30 days and 7 days, each plus 10 minutes.
      - { series: 'barrow_certificate_expiry_timestamp_seconds{certificate="authority"}', values: 2592600x20 }
      - { series: 'barrow_certificate_expiry_timestamp_seconds{certificate="node"}', values: 605400x20 }
    promql_expr_test:
      - expr: count by (certificate, severity) (ALERTS{alertname=~"BarrowCertificate.*"})
        eval_time: 5m
        exp_samples: [{ labels: '{certificate="node", severity="warning"}', value: 1 }]
      - expr: count by (certificate) (ALERTS{alertname=~"BarrowCertificate.*"})
        eval_time: 15m
        exp_samples:
          - { labels: '{certificate="authority"}', value: 1 }
          - { labels: '{certificate="node"}', value: 2 }

  - name: each of the other 14 rules fires on its fault
    interval: 1m
    input_series:
      - { series: 'up{job="barrow"}', values: 0x90 }
      - { series: 'barrow_objects{live_holders="8"}', values: 2x90 }
      - { series: 'barrow_disk_live{set="0"}', values: 0x90 }
      - { series: barrow_disk_slow, values: 1x90 }
      - { series: barrow_disk_full, values: 1x90 }
      - { series: barrow_disk_available_bytes, values: 5x90 }
      - { series: barrow_disk_total_bytes, values: 100x90 }
      - { series: barrow_disk_corrupt_shards_total, values: _x70 1x20 }
      - { series: barrow_repair_failures_total, values: 0+1x90 }
      - { series: barrow_admission_refused_total, values: 0+1x90 }
      - { series: 'barrow_s3_requests_total{status="503"}', values: 0+1x90 }
      - { series: barrow_config_reload_failed, values: 1x90 }
      - { series: barrow_audit_write_failed, values: 1x90 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: "{}", value: 14 }]

  - name: overdue parts, a node's stuck worker and a first wrong shard raise alerts
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x90 }
      - { series: 'barrow_uploads{live_holders="11"}', values: 1x90 }
      - { series: barrow_node_failing_workers, values: 1x90 }
      - { series: barrow_wrong_shards_total, values: _x70 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="BarrowBackgroundWorkFailing"}', value: 1 }
          - { labels: '{alertname="BarrowUploadsDegraded"}', value: 1 }
          - { labels: '{alertname="BarrowWrongShards"}', value: 1 }

  - name: a quota raises an alert at 90%
    interval: 1m
    input_series:
      - { series: barrow_quota_max_used_ratio, values: 0.89x30 0.9x30 }
    promql_expr_test:
      - expr: ALERTS{alertname="BarrowQuotaNearlyUsed"}
        eval_time: 25m
        exp_samples: []
      - expr: count(ALERTS{alertname="BarrowQuotaNearlyUsed", alertstate="firing"})
        eval_time: 50m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: spares that run out or cannot take over raise alerts, although most nodes export 0
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x1600 }
      - { series: 'barrow_spares{instance="mover"}', values: 12x1600 }
      - { series: 'barrow_spares{instance="other"}', values: 0x1600 }
      - { series: 'barrow_spares_ready{instance="mover"}', values: 5x1600 }
      - { series: 'barrow_spares_ready{instance="other"}', values: 0x1600 }
      - { series: 'barrow_spares_reserved{instance="mover"}', values: 1x40 0x1560 }
      - { series: 'barrow_spares_reserved{instance="other"}', values: 0x1600 }
      - { series: 'barrow_members_without_spare{instance="mover"}', values: 1x1600 }
      - { series: 'barrow_spares_suspended{instance="mover"}', values: 0x50 1x1550 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="BarrowNoTakeover"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{ labels: '{alertname="BarrowSparesLow"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples:
          - { labels: '{alertname="BarrowSparesLow"}', value: 1 }
          - { labels: '{alertname="BarrowSparesSuspended"}', value: 1 }

  - name: a set with 9 live disks raises an alert, and a cluster without spares none about them
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x90 }
      - { series: 'barrow_disk_live{set="0"}', values: 9x90 }
      - { series: barrow_spares, values: 0x90 }
      - { series: barrow_spares_ready, values: 0x90 }
      - { series: barrow_spares_reserved, values: 0x90 }
      - { series: barrow_members_without_spare, values: 3x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="BarrowSetAtWriteQuorum"}', value: 1 }]

  - name: a target that is down raises its alerts, and a short outage none
    interval: 1m
    input_series:
      - { series: 'barrow_objects{live_holders="12"}', values: 1x300 }
      - { series: 'barrow_events_backlog_age_seconds{set="0",target="pipeline"}', values: 0+60x300 }
      - { series: 'barrow_replication_backlog_age_seconds{set="0",target="dr"}', values: 0+60x300 }
      - { series: 'barrow_delivery_failures_total{kind="remote",target="dr"}', values: 0+9x300 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 250m
        exp_samples:
          - { labels: '{alertname="BarrowEventsDelayed"}', value: 1 }
          - { labels: '{alertname="BarrowReplicationDelayed"}', value: 1 }
          - { labels: '{alertname="BarrowReplicationFailing"}', value: 1 }
