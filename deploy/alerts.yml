# Sample Prometheus alert rules for one cluster that is scraped as the job "ruthven".
groups:
  - name: ruthven-fix-gateway
    rules:
      - alert: RuthvenFixReportsUnbooked
        expr: ruthven_fix_unbooked_reports > 0
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} has reports that are not in the positions. See `ruthven fix-gateway --list-unbooked`."
      - alert: RuthvenFixReportsMissed
        expr: ruthven_fix_gaps > 0
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} may have missed reports. Reconcile with the venue's file, then dismiss the gap."
      - alert: RuthvenFixAmendmentsPending
        expr: ruthven_fix_pending_amendments > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} has cancels or corrections whose original has not arrived."
      - alert: RuthvenFixBacklog
        expr: ruthven_fix_backlog_reports > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} has reports on its gateway's disk that wait for the cluster."
      - alert: RuthvenFixCancelledFillReported
        expr: increase(ruthven_fix_cancelled_fill_reports_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} resent or corrected a cancelled fill, which changed no position."
  - name: ruthven
    rules:
      - alert: RuthvenNoLeader
        expr: absent(ruthven_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses fills. `ruthven status` says what it waits for.
      - alert: RuthvenFillsRefused
        expr: ruthven_accepts_fills == 0 and ruthven_leader == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The leader refuses fills. `ruthven status` gives the reason and the action.
      - alert: RuthvenReplicaDegraded
        expr: ruthven_condition{condition=~"slow_.*|lagging|.*_full"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.condition }}. `ruthven status` gives the action."
      - alert: RuthvenReplicaUnavailable
        expr: up{job="ruthven"} == 0 or ruthven_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or recovering. Restart no other replica."
      - alert: RuthvenReplicaDamaged
        expr: ruthven_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found an empty or corrupt disk and is repairing it from its peers."
      - alert: RuthvenFileCorrupt
        expr: ruthven_corrupt_files > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds no intact copy of a block. Link a backup as its repair-source."
      - alert: RuthvenFileRepaired
        expr: delta(ruthven_repaired_files[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repaired a file. Check its disk."
      - alert: RuthvenFilesMissing
        expr: ruthven_missing_files > 0 and delta(ruthven_missing_files[15m]) >= 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot obtain files. Check its peers and the archive."
      - alert: RuthvenScrubOverdue
        expr: ruthven_scrub_age_seconds > 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read all its files for 30 days. Raise server.scrub_percent."
      - alert: RuthvenReplicaLagging
        expr: ruthven_applied_position < scalar(max(ruthven_applied_position offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind."
      - alert: RuthvenFrequentElections
        expr: max(changes(ruthven_term[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing. The replicas' logs give the cause of each election.
      - alert: RuthvenSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (le) (rate(ruthven_ack_latency_seconds_bucket[1m]))) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The p99 acknowledgement latency exceeds 10 ms.
      - alert: RuthvenFillsNotBooked
        expr: sum by (status) (increase(ruthven_results_total{status=~"conflict|rejected"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Commands ended as {{ $labels.status }}, so positions may lack real fills."
      - alert: RuthvenNoRecentCut
        expr: max(ruthven_source_last_fill_timestamp_seconds) - max(ruthven_last_cut_timestamp_seconds) > 180
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Fills arrive, but the risk job takes no cuts.
      - alert: RuthvenSourceSilent
        expr: >-
          scalar(max(ruthven_source_last_fill_timestamp_seconds))
          - max by (source) (ruthven_source_last_fill_timestamp_seconds{source!="0"}) > 900
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} has sent nothing for 15 minutes while others have."
      - alert: RuthvenDiskFilling
        expr: predict_linear(ruthven_disk_free_bytes[30m], 4 * 3600) < 10e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will have less than 10 GB free within 4 hours."
      - alert: RuthvenHeapNearLimit
        expr: min_over_time(ruthven_heap_used_bytes[10m]) / ruthven_heap_max_bytes > 0.65
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near its heap limit. Run `ruthven eod` or raise the limit."
      - alert: RuthvenCertificateExpiring
        expr: ruthven_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: RuthvenClientCertificateExpiring
        expr: max by (principal) (ruthven_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.principal }} expires within 30 days."
      - alert: RuthvenClockSkew
        expr: abs(ruthven_clock_skew_seconds) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the other voters'."
      - alert: RuthvenLogTimeAhead
        expr: ruthven_log_time_ahead_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: Log time is in the future. Correct the clocks, then run `ruthven reset-log-time`.
