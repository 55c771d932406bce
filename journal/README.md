# Journal

Each file records a problem, the options that were tried with their numbers, and the choice. A file describes the code of its day, so a later one may replace it:
[the manual](../README.md#documentation) describes today's. This index leads to the design decisions. The other files each trace one bug, and are named after it.

| Subject | Decisions |
| --- | --- |
| Where it began | [The starting design](starting-design.md), [the baseline](baseline.md), [what the gain share compares](evaluation.md), [the backtest](backtest-peers.md) |
| The update rule | [Its form](update-rule.md), [the filter](information-filter.md), [priors](field-priors.md), [windows](campaign-windows.md), [alarms](group-alarms.md), [which terms matter](constant-ablation.md), [where the gain share goes](retained-sums.md), [the floor](floor-limits.md) |
| Late reports | [Stale labels](stale-labels.md), [quick reports](quick-reports.md), [lasting weights](lasting-weights.md), [pulses](report-pulses.md), [the join with transactions](report-join.md), [the default settings over 90 days](production-settings.md) |
| Agreement | [Certified versions](certified-versions.md), [information of a state](state-information.md), [the served model](served-model.md), [a minority pauses](minority-pause.md), [after a heal](learning-after-heals.md) |
| Dishonest members | [Limits](dishonest-members.md), [declarations](declarations.md), [muted links](muted-links.md), [plausible lies](plausible-lies.md) |
| Privacy | [The watermark](watermark.md), [later instants](later-instants.md), [the gate](release-gate-and-stored-windows.md), [pauses](pause-as-image.md), [stalls](stalls.md), [waiting rows](deferred-watermarks.md), [skipped ranges](skipped-ranges.md), [columns computed from other rows](velocity-names.md), [send times](send-timing.md), [audits](privacy-audit.md), [a cap per card](card-cap.md), [checks of the proof](proof-check-2.md) |
| Lost disks | [Detection](rollback-detection.md), [neighbors' summaries](ledger-summaries.md), [what is impossible](limits-after-a-lost-disk.md), [two copies](two-copies.md), [backups](backup-and-restore.md) |
| The local model | [Its purpose](local-model.md), [refits](local-refit.md), [replay](local-replay.md), [card history](card-history.md), [its index](card-index.md), [its cost on arrival](arrival-path.md), [the cost of its fits](fit-costs.md), [trees and timing](trees-and-timing.md), [the oracle](score-oracle.md) |
| Storage | [Logs](log-format.md), [ids](id-store.md), [parity](id-parity.md), [migrations](migrations.md), [bytes written](disk-writes.md), [erasure](erasure.md), [what grows](stored-sizes.md) |
| The network | [The overlay's collapse](overlay-collapse.md), [large rosters](large-rosters.md), [outbound-only members](outbound-only.md), [roster and TLS](roster-and-pinned-tls.md), [signed versions](signed-versions.md), [transport](peer-transport.md), [round clock](round-clock-and-links.md), [clock ballots](clock-ballots.md), [slow links](link-latency.md), [handshake storms](handshake-storm.md) |
| Input | [Encoding](feature-encoding.md), [one rule per column](strict-encoder.md), [files](importer.md), [counting a row once](file-ingest.md), [their speed](file-speed.md), [declared codes](default-collisions.md), [a model that changes](model-changes.md) |
| Serving | [Model ids and replicas](model-history.md), [OpenAPI, ONNX, secrets and hosting](serving-interfaces.md), [quality on matured labels](score-quality.md), [the client](client.md), [alerts](alerts.md) |
| Speed | [Where the time goes](time-profile.md), [CPU per round](cpu-per-round.md), [the cycle's kernels](cycle-kernels.md), [a round without rows](idle-round.md), [the first 300 rounds](young-rounds.md), [requests](request-path.md), [links](link-cpu.md), [overload](overload-priority.md), [lagging rounds](lagging-rounds.md), [weighted pacing](weighted-pacing.md), [its recovery](pacing-recovery.md), [the cost of skipping](skipping-costs.md), [an agreed stride](round-stride.md), [tail latency](tail-latency.md), [the disk in an overload](disk-tail.md) |
| Testing | [The simulator](simulator.md), [real processes](test-bed.md), [the checker](strict-checker.md), [workloads](workload-generator.md), [sanitizers and fuzzing](sanitizers.md) |
