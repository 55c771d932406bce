# Alerts for learners scraped under the job name "meshwell". See docs/monitoring.md.
#
# There is no alert on meshwell_epsilon_spent: it approaches the cap by design. Reaching the cap
# is MeshwellBudgetExhausted.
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
          summary: Disk writes fail, which stops ingest or releases. Check the data directory's disk.

      - alert: MeshwellBudgetExhausted
        expr: meshwell_state{state="exhausted"} == 1
        labels: {severity: warning}
        annotations:
          summary: The learner reached its privacy cap and sends no parameters. Run meshwell audit.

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
        expr: rate(meshwell_rounds_total[5m]) == 0
        for: 2m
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

      # A member that is always idle, or idle every night or weekend, does not trigger this.
      - alert: MeshwellIngestStopped
        expr: increase(meshwell_transactions_total[1h]) == 0
          and increase(meshwell_transactions_total[1h] offset 1w) > 100
        labels: {severity: warning}
        annotations:
          summary: No transaction arrived for an hour that had traffic last week. Check the producers.

      - alert: MeshwellProducersFenced
        expr: meshwell_rollback_unresolved == 1 or meshwell_fenced_producers > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Since a restore or wipe, rows train only the local model. See meshwell unfence.

      - alert: MeshwellNeighborLimited
        expr: avg_over_time(meshwell_neighbor_limited[15m]) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A neighbor's releases are persistently abnormal. Contact it, or see meshwell block.

      # A change in the fraud rate moves both losses, so the rule compares them with each other.
      - alert: MeshwellSnapshotInaccurate
        expr: avg_over_time(meshwell_log_loss{model="snapshot"}[1h])
          > ignoring (model) (1.25 * avg_over_time(meshwell_log_loss{model="local"}[1h]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The snapshot's loss is 25% above the local model's. Score with the local model.

      - alert: MeshwellClockWrong
        expr: abs(meshwell_wall_clock_error_seconds) > 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The wall clock differs from the alliance's by over 5 s. Check time synchronization.

      - alert: MeshwellConfigurationRefused
        expr: increase(meshwell_reload_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: An edited member or alliance file was refused, and the old values apply. Read the log.
