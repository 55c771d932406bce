# Alerts for learners scraped under the job name "meshwell". See docs/operating/monitoring.md.
#
# There is no alert on meshwell_epsilon_spent: it is the cost of one transaction, and equals the
# cap in normal operation.
groups:
  - name: meshwell
    rules:
      - alert: MeshwellLearnerDown
        expr: up{job="meshwell"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The learner does not answer. Check its service, its log and the monitor token.

      - alert: MeshwellLearnerRestarting
        expr: changes(process_start_time_seconds{job="meshwell"}[30m]) >= 4
        labels: {severity: warning}
        annotations:
          summary: The learner restarted 4 or more times in 30 minutes. Read its log.

      - alert: MeshwellStorageFailing
        expr: avg_over_time(meshwell_ledger_failing[5m]) > 0.25
          or avg_over_time(meshwell_batch_log_failing[5m]) > 0.25
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Disk writes or refits fail, which stops ingest, releases or scores. Check the disk, and write_failed in the log.

      - alert: MeshwellBudgetExhausted
        expr: meshwell_state{state="exhausted"} == 1
        labels: {severity: warning}
        annotations:
          summary: The privacy cap is below the cost of a transaction, so nothing is shared. Run meshwell doctor.

      - alert: MeshwellLearnerSuperseded
        expr: meshwell_state{state="superseded"} == 1
        labels: {severity: critical}
        annotations:
          summary: Another copy of this member ran, so this one stopped sharing. Run meshwell audit.

      - alert: MeshwellLearnerIsolated
        expr: sum without (state) (meshwell_state{state=~"isolated|joining"}) == 1
          and meshwell_members > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The learner hears no neighbor, so its snapshot is frozen. Run meshwell doctor.

      - alert: MeshwellAlliancePartitioned
        expr: meshwell_reachable_members / meshwell_members <= 0.5 and meshwell_neighbors > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At most half of the members are reachable. Run meshwell doctor.

      - alert: MeshwellRoundsLate
        expr: rate(meshwell_on_time_rounds_total[5m])
          / (rate(meshwell_rounds_total[5m]) + rate(meshwell_skipped_rounds_total[5m])) < 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of rounds are late or skipped. The learner lacks CPU time.

      - alert: MeshwellRoundsStopped
        expr: meshwell_rounds_total == meshwell_rounds_total offset 2m
          unless changes(meshwell_rounds_total[2m]) > 0
        labels: {severity: critical}
        annotations:
          summary: No round runs, because a read of the settings is blocked. Check their file system.

      - alert: MeshwellBatchesRefused
        expr: sum without (status) (rate(meshwell_requests_total{route="put_batch",status!="200"}[5m]))
          / sum without (status) (rate(meshwell_requests_total{route="put_batch"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of batches are refused. The status label of meshwell_requests_total says why.

      # Both cases allow 3 hours for a change of opening hours, export times or daylight saving. A
      # live feed is silent for an hour that, last week, was amid 7 busy ones. A daily export is
      # silent for 30 hours whose middle 24, last week, had rows.
      - alert: MeshwellIngestStopped
        expr: (increase(meshwell_transactions_total[1h]) == 0
          and min_over_time(increase(meshwell_transactions_total[1h])[6h:10m] offset 165h) > 100)
          or (increase(meshwell_transactions_total[30h]) == 0
          and increase(meshwell_transactions_total[24h] offset 171h) > 100)
        labels: {severity: warning}
        annotations:
          summary: No transaction arrived in a period that had traffic last week. Check the producers.

      # The result has the most frequent cause as a label. Local-only rows are no fault.
      - alert: MeshwellRowsNotShared
        expr: topk without (cause) (1, increase(meshwell_unshared_rows_total{cause!~"local_only|duplicate"}[15m]))
          and ignoring (cause)
          sum without (cause) (increase(meshwell_unshared_rows_total{cause!~"local_only|duplicate"}[1h])) > 10
          and ignoring (cause)
          sum without (cause) (increase(meshwell_unshared_rows_total{cause!~"local_only|duplicate"}[15m]))
          > max without (outcome) (increase(meshwell_rows_total{outcome="shared"}[15m])
          or increase(meshwell_rows_total{outcome="scheduled"}[15m])
          - ignoring (outcome) increase(meshwell_rows_total{outcome="skipped"}[15m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            Most recent {{ $labels.kind }} rows train only the local model.
            {{ if eq $labels.cause "late" }}They were late. If meshwell_max_lateness_seconds is above 0,
            raise share_delay_s.{{ $labels.kind }} in the member file by more than that, or send them sooner.
            {{ else if eq $labels.cause "no_id" }}They have no id: send transaction_id.
            {{ else if eq $labels.cause "no_time" }}They have no time: send event_time.
            {{ else if eq $labels.cause "before_fence" }}They are older than the first start or the
            last restore: send history with --local-only, or see meshwell unfence.
            {{ else if eq $labels.cause "skipped" }}They fell due while sharing was paused:
            meshwell_sharing_paused has the reason.
            {{ else }}The cause is {{ $labels.cause }}: run meshwell doctor.{{ end }}

      # The recent rows of an idle feed stay the same, so rows must still arrive.
      - alert: MeshwellFeedLagging
        expr: meshwell_max_lateness_seconds > 0 and meshwell_delayed_row_share > 0.5
          and ignoring (outcome) increase(meshwell_rows_total{outcome="scheduled"}[1h]) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            Most recent {{ $labels.kind }} rows miss their share delay, by up to
            {{ $value | humanizeDuration }}. They get a later instant, which the feed's backlog
            loses in a crash. Send them sooner, or raise share_delay_s.{{ $labels.kind }}.

      # One resent file leaves the range before the alert fires.
      - alert: MeshwellRowsDuplicated
        expr: sum without (cause) (increase(meshwell_unshared_rows_total{cause="duplicate"}[1h]))
          > 9 * (sum without (outcome) (increase(meshwell_rows_total{outcome="scheduled"}[1h]))
          + sum without (cause) (increase(meshwell_unshared_rows_total{cause!~"local_only|duplicate|skipped"}[1h])))
        for: 90m
        labels: {severity: warning}
        annotations:
          summary: >-
            Over 90% of {{ $labels.kind }} rows are duplicates. Check that the export advances and
            that transaction_id is unique.

      - alert: MeshwellFraudReportsStopped
        expr: meshwell_report_silence_seconds > 5 * 86400
          > ignoring (kind) meshwell_share_delay_seconds{kind="fraud_reports"}
          and ignoring (kind, outcome)
          increase(meshwell_rows_total{kind="transactions",outcome="scheduled"}[1d]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Transactions arrive without fraud reports. Check the job that loads the reports.

      # Reports may be loaded shortly before their transactions.
      - alert: MeshwellReportsUnmatched
        expr: meshwell_unmatched_reports
          > 0.1 * (meshwell_unmatched_reports + meshwell_fraud_reports_total)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: >-
            Over 10% of the fraud reports have no transaction, so scores may be too low. Ingest those
            transactions, under a producer id that starts with resend- if the learner has had them,
            and check that both feeds have the same transaction_id.

      - alert: MeshwellStateLost
        expr: meshwell_rollback_unresolved == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Since a restore or wipe, the learner has no model to serve. Run meshwell doctor.

      - alert: MeshwellNeighborDown
        expr: meshwell_neighbor_down == 1 and ignoring (neighbor) meshwell_neighbors > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Neighbor {{ $labels.neighbor }} is unreachable or shares nothing. Run meshwell doctor.

      - alert: MeshwellCertificateExpiring
        expr: meshwell_api_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The API certificate expires within 30 days. Renew it, and restart the learner.

      - alert: MeshwellNeighborLimited
        expr: avg_over_time(meshwell_neighbor_limited[15m]) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A neighbor's releases are persistently abnormal. Contact it, or see meshwell block.

      # A change in the fraud rate moves both losses, so the rule compares them with each other.
      - alert: MeshwellSnapshotInaccurate
        expr: avg_over_time(meshwell_log_loss{model="snapshot"}[1h])
          > ignoring (model) (1.1 * avg_over_time(meshwell_log_loss{model="base_rate"}[1h]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The snapshot's loss is 10% above the base rate's. Score with the local model.

      - alert: MeshwellClockWrong
        expr: abs(meshwell_wall_clock_error_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The wall clock differs from the alliance's by over 2 s, which can skip rows. Fix it.

      - alert: MeshwellConfigurationRefused
        expr: meshwell_settings_refused == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The member or alliance file is unreadable or refused, which may stop sharing. Read the log.
