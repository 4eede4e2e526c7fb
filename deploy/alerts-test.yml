# Checks the rules of alerts.yml: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: Only the FIX gateway with stored reports and gaps raises alerts
    interval: 1m
    input_series:
      - {series: 'ruthven_leader{instance="host1"}', values: 1x5}
      - {series: 'ruthven_fix_unbooked_reports{source="1"}', values: 0x5}
      - {series: 'ruthven_fix_gaps{source="1"}', values: 0x5}
      - {series: 'ruthven_fix_pending_amendments{source="1"}', values: 0x5}
      - {series: 'ruthven_fix_backlog_reports{source="1"}', values: 0x5}
      - {series: 'ruthven_fix_cancelled_fill_reports_total{source="1"}', values: 0x5}
      - {series: 'ruthven_fix_unbooked_reports{source="2"}', values: 0+1x5}
      - {series: 'ruthven_fix_gaps{source="2"}', values: 0+1x5}
      - {series: 'ruthven_fix_pending_amendments{source="2"}', values: 0+1x5}
      - {series: 'ruthven_fix_backlog_reports{source="2"}', values: 0+1x5}
      - {series: 'ruthven_fix_cancelled_fill_reports_total{source="2"}', values: 0+1x5}
    promql_expr_test:
      - expr: count by (alertname, source) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: '{alertname="RuthvenFixReportsUnbooked", source="2"}'}
          - {value: 1, labels: '{alertname="RuthvenFixReportsMissed", source="2"}'}
          - {value: 1, labels: '{alertname="RuthvenFixAmendmentsPending", source="2"}'}
          - {value: 1, labels: '{alertname="RuthvenFixBacklog", source="2"}'}
          - {value: 1, labels: '{alertname="RuthvenFixCancelledFillReported", source="2"}'}

  - name: A healthy cluster raises no alert, also after its sources have closed for the day
    interval: 1m
    input_series:
      - {series: 'up{job="ruthven", instance="host1"}', values: 1x40}
      - {series: 'ruthven_leader{instance="host1"}', values: 1x40}
      - {series: 'ruthven_ready{instance="host1"}', values: 1x40}
      - {series: 'ruthven_damaged{instance="host1"}', values: 0x40}
      - {series: 'ruthven_corrupt_files{instance="host1"}', values: 0x40}
      - {series: 'ruthven_repaired_files{instance="host1"}', values: 2x40}
      - {series: 'ruthven_missing_files{instance="host1"}', values: 900-10x40}
      - {series: 'ruthven_scrub_age_seconds{instance="host1"}', values: 60x40}
      - {series: 'ruthven_applied_position{instance="host1"}', values: 1000+1000x40}
      - {series: 'ruthven_applied_position{instance="host2"}', values: 900+1000x40}
      - {series: 'ruthven_term{instance="host1"}', values: 1x35 2x4}
      - {series: 'ruthven_ack_latency_seconds_bucket{le="0.005"}', values: 0+1000x40}
      - {series: 'ruthven_ack_latency_seconds_bucket{le="+Inf"}', values: 0+1000x40}
      - {series: 'ruthven_results_total{status="duplicate"}', values: 0+10x40}
      - {series: 'ruthven_results_total{status="rejected"}', values: 3x40}
      - {series: 'ruthven_source_last_fill_timestamp_seconds{source="0"}', values: 0x40}
      - {series: 'ruthven_source_last_fill_timestamp_seconds{source="1"}', values: 0+60x20 1200x19}
      - {series: ruthven_last_cut_timestamp_seconds, values: 0+60x20 1200x19}
      - {series: 'ruthven_disk_free_bytes{instance="host1"}', values: 1e12-1e9x40}
      - {series: 'ruthven_heap_used_bytes{instance="host1"}', values: 50x35 90x4}
      - {series: 'ruthven_heap_max_bytes{instance="host1"}', values: 100x40}
      - {series: 'ruthven_certificate_expiry_timestamp_seconds{instance="host1"}', values: 1e8x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}

  - name: Each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="ruthven", instance="host3"}', values: 0x40}
      - {series: 'ruthven_leader{instance="host1"}', values: 0x40}
      - {series: 'ruthven_ready{instance="host1"}', values: 0x40}
      - {series: 'ruthven_damaged{instance="host1"}', values: 1x40}
      - {series: 'ruthven_corrupt_files{instance="host1"}', values: 1x40}
      - {series: 'ruthven_repaired_files{instance="host1"}', values: 0+1x40}
      - {series: 'ruthven_missing_files{instance="host1"}', values: 3x40}
      - {series: 'ruthven_scrub_age_seconds{instance="host1"}', values: 3000000x40}
      - {series: 'ruthven_applied_position{instance="host1"}', values: 1000+1000x40}
      - {series: 'ruthven_applied_position{instance="host2"}', values: 900x40}
      - {series: 'ruthven_term{instance="host1"}', values: 1+1x40}
      - {series: 'ruthven_ack_latency_seconds_bucket{le="0.005"}', values: 0+900x40}
      - {series: 'ruthven_ack_latency_seconds_bucket{le="0.05"}', values: 0+1000x40}
      - {series: 'ruthven_ack_latency_seconds_bucket{le="+Inf"}', values: 0+1000x40}
      - {series: 'ruthven_results_total{status="rejected"}', values: 0+1x40}
      - {series: 'ruthven_source_last_fill_timestamp_seconds{source="1"}', values: 0+60x40}
      - {series: 'ruthven_source_last_fill_timestamp_seconds{source="2"}', values: 0x40}
      - {series: ruthven_last_cut_timestamp_seconds, values: 0x40}
      - {series: 'ruthven_disk_free_bytes{instance="host1"}', values: 1e11-1e9x40}
      - {series: 'ruthven_heap_used_bytes{instance="host1"}', values: 69x40}
      - {series: 'ruthven_heap_max_bytes{instance="host1"}', values: 100x40}
      - {series: 'ruthven_certificate_expiry_timestamp_seconds{instance="host1"}', values: 1e6x40}
    promql_expr_test:
      - expr: count by (alertname, instance, source) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {value: 1, labels: '{alertname="RuthvenNoLeader"}'}
          - {value: 1, labels: '{alertname="RuthvenReplicaUnavailable", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenReplicaUnavailable", instance="host3"}'}
          - {value: 1, labels: '{alertname="RuthvenReplicaDamaged", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenFileCorrupt", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenFileRepaired", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenFilesMissing", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenScrubOverdue", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenReplicaLagging", instance="host2"}'}
          - {value: 1, labels: '{alertname="RuthvenFrequentElections"}'}
          - {value: 1, labels: '{alertname="RuthvenSlowAcknowledgements"}'}
          - {value: 1, labels: '{alertname="RuthvenFillsNotBooked"}'}
          - {value: 1, labels: '{alertname="RuthvenNoRecentCut"}'}
          - {value: 1, labels: '{alertname="RuthvenSourceSilent", source="2"}'}
          - {value: 1, labels: '{alertname="RuthvenDiskFilling", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenHeapNearLimit", instance="host1"}'}
          - {value: 1, labels: '{alertname="RuthvenCertificateExpiring", instance="host1"}'}

  - name: Wrong clocks and a client's expiring certificate raise their alerts
    interval: 1m
    input_series:
      - {series: 'ruthven_leader{instance="host1"}', values: 1x5}
      - {series: 'ruthven_clock_skew_seconds{instance="host1"}', values: -3x5}
      - {series: 'ruthven_clock_skew_seconds{instance="host2"}', values: 0.01x5}
      - {series: 'ruthven_log_time_ahead_seconds{instance="host1"}', values: 3600x5}
      - {series: 'ruthven_client_certificate_expiry_timestamp_seconds{principal="cme"}', values: 86400x5}
      - {series: 'ruthven_client_certificate_expiry_timestamp_seconds{principal="ice"}', values: 1e8x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="RuthvenClientCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RuthvenClockSkew"}', value: 1}
          - {labels: '{alertname="RuthvenLogTimeAhead"}', value: 1}

  - name: A refusing leader and a slow replica raise their alerts
    interval: 1m
    input_series:
      - {series: 'ruthven_leader{instance="host1"}', values: 1x5}
      - {series: 'ruthven_accepts_fills{instance="host1"}', values: 0x5}
      - {series: 'ruthven_condition{instance="host1", condition="healthy"}', values: 1x5}
      - {series: 'ruthven_condition{instance="host2", condition="slow_disk"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="RuthvenFillsRefused", instance="host1"}', value: 1}
          - {labels: '{alertname="RuthvenReplicaDegraded", instance="host2"}', value: 1}
