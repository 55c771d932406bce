# The promise check

The test bed's checker was written with the learner, so the two could share a blind spot. This check
was written afterwards and separately. It lists the promises, records real processes that fail under
full load, and checks the record. The code is in `experiments/promise-check/` at commit 626a5fe.

## The promises and what checks them

"Record" is the check described below. Test names omit `test_`; they are in `tests/`.

| Promise | Tests | Record |
| --- | --- | --- |
| **P1.** No raw row and no un-noised parameter leaves | `rows_reach_frames_through_the_residuals_only`, `canaries_are_found_only_in_a_leaking_learner`, `measured_epsilon_is_below_the_recorded_one` | Canaries in frames and logs |
| The local model feeds nothing shared, and no interface returns it | `rows_reach_frames_through_the_residuals_only`, `explanation_is_offered_for_the_snapshot_only` | |
| One row changes the draws by at most the charge | `row_has_norm_one_at_any_consensus_state`, `one_row_changes_the_draws_by_at_most_the_charge`, `an_added_row_moves_no_other_row`, `a_row_adds_the_same_vector_at_any_position_in_its_batch` | |
| No row of a file or body decides how another is read | `one_row_does_not_change_how_others_are_read`, `refusal_names_the_cause_and_the_option` | |
| Stray quotation marks, or rows above the header, refuse a CSV input | **`stray_quotation_marks_do_not_join_rows`**, **`rows_above_the_header_are_not_skipped_as_titles`** | |
| The client's batch sizes are secret, and repeat in a resend | `batch_boundaries_do_not_reveal_an_added_row`, `sizes_repeat_only_for_the_same_token_producer_and_sequence` | |
| A row enters the residuals at most once, after it is durable; replay does not enter | `each_row_enters_the_residuals_once`, `nothing_is_answered_or_applied_before_it_is_durable`, `replay_into_the_residual` | Traced rows |
| Rows resent after a wipe or restore train the local model only; fences are durable | `tests/core/test_rollback.py`, `resent_rows_are_local_only_even_if_the_learner_lifts_its_fence` | Traced rows |
| The witness reveals a rollback without any neighbor, and a power loss is not taken for one | `witness_reveals_a_rollback_that_every_neighbor_conceals`, `witness_after_a_power_loss_fences_nobody` | Traced rows with echoes withheld; logs after power losses |
| No size, count or send time depends on rows; idle learners send like busy ones | `every_neighbor_gets_the_same_release_of_the_same_size`, `frames_do_not_reveal_the_load_to_one_neighbor_or_several`, `frames_do_not_reveal_the_jitter`, `a_minute_of_send_times_does_not_reveal_the_lateness` | Sizes |
| Links are served in a random order, with random gaps that offset stalls | `offsets_have_gamma_gaps_and_a_uniform_order`, `a_stall_is_reported_and_does_not_merge_the_later_sends`, `later_spans_offset_a_stall_up_to_one_span` | |
| Closing a link cancels its frame; a partly sent frame is completed; a round waits for the previous one's last send | `a_closed_link_sends_nothing_to_the_next_owner_of_its_descriptor`, `unsent_bytes_return_to_the_event_loop_unless_cancelled`, `a_round_waits_for_earlier_frames_and_is_as_late_as_its_last` | TLS errors under short sends |
| Spend never waits for ingest; overload refuses input before it delays a round | `stalled_batch_log_refuses_input_and_does_not_delay_releases`, `large_batches_delay_neither_rounds_nor_scoring`, `excess_is_refused_with_retry_after_and_rounds_stay_on_time` | |
| Noise is keyed by the operating system, never by the round; outputs are on a grid | `copied_source_does_not_repeat_the_stream`, `outputs_are_multiples_of_a_sixteenth_of_the_deviation`, **`noise_is_not_a_function_of_the_keys_the_disk_or_the_round`** | |
| **P2.** Spend is synced before sending | `nothing_leaves_past_the_durable_reservation`, `send_before_sync`, `confirmed_records_survive_any_sequence_of_faults` | Sends against syncs, and against the disk after each crash |
| Spend only grows, and stays within the cap | `calibration_matches_autodp`, `epsilon_never_falls_as_the_spend_approaches_its_limit`, **`known_loss_lowers_neither_spend_nor_round_without_evidence`** | Ledgers and statuses |
| At the cap, or under a lowered one, sending stops, across restarts | `exhausted_learner_stays_silent_and_still_listens`, `lowering_the_cap_below_the_spend_stops_releases_at_once`, **`exhaustion_survives_a_crash_before_its_record_is_synced`** | Sends |
| The member's cap overrides the alliance file | `own_cap_overrides_the_alliance_file`, `refused_change_does_not_delay_a_lower_cap` | |
| The ledger is a hash chain that commits to the releases | `rewritten_record_breaks_the_hash_chain`, `anchor_detects_a_shortened_or_rewritten_ledger` | Digests against the bytes sent |
| **P3.** One draw and one byte string per round; no round is used twice | `fresh_noise_on_a_retransmission`, `restart_replays_the_log_and_continues_above_every_used_round`, `wiped_learner_charges_the_limit_and_continues_above_its_rounds` | Bytes sent and received |
| **P4.** 200 means durable and applied once; retries, gaps and conflicts are told apart | `kill_under_load_loses_nothing_acknowledged`, `sequences_are_checked_across_a_restart`, `each_row_counts_once_across_crashes_of_both_sides` | Counts, sequences |
| A large batch is trained once, in steps, before its answer; encoding and framing do not change a batch | `completion_in_steps_trains_each_row_once_before_its_answer`, `plain_bodies_agree_with_the_general_encoder` | 6,000-row batches; duplicates in other encodings |
| The row is in the local model after a restart | `acknowledged_rows_stay_in_the_local_model`, `checkpointed_local_model_is_not_loaded` | Scores of probe rows |
| A failed write is not acknowledged; a torn tail is discarded; other damage names the file; one process per directory | `failed_write_changes_nothing_and_can_be_retried`, `tests/storage/test_logs.py` | Full disks, power losses |
| A backup has every earlier batch; a restore lowers nothing | `backup_restore_and_unfence`, `tests/operations/test_restore.py` | Counts, ledgers |
| **P5.** Snapshot rounds only rise | `lower_snapshot_round`, `restarted_learner_does_not_publish_its_older_checkpoint`, **`known_loss_lowers_neither_spend_nor_round_without_evidence`** | Polled snapshots |
| 500 rounds after a partition: disagreement at most 0.15, gain share within 0.02 | `partition_of_60_seconds_heals_without_coordination`, `partition_heals_after_the_schedule_has_decayed` | Disagreement only |
| Isolated and exhausted learners keep learning locally; an isolated one freezes its snapshot | **`learner_that_does_not_release_still_trains_its_local_model`**, `isolated_learner_publishes_a_frozen_model` | |
| A clock step, a wrong clock at boot or one lying peer does no lasting harm | `tests/protocol/test_clock.py`, `named_fault_breaks_no_promise`, **`corrected_neighbors_do_not_outvote_a_correct_clock`**, **`repairing_the_clocks_one_by_one_repairs_every_schedule`** | Stepped clocks |
| The overlay heals without coordination; a cold start cannot deadlock | `each_side_of_a_partition_reconnects_and_the_rings_return`, `simultaneous_start_forms_one_network` | Final states |
| A postponed round runs once its settings are current; rounds missed in a pause count as skipped | `a_postponed_round_runs_as_soon_as_its_condition_holds`, `rounds_missed_in_a_pause_are_counted_as_skipped` | |
| A start yields its core for at most 1 s | `a_saturated_host_delays_a_start_by_the_limit` | |
| An ordinary crash fences nobody | `ordinary_restarts_are_not_taken_for_a_rollback`, **`crash_before_the_first_round_is_not_taken_for_a_wipe`** | Logs |
| A slow link delays nothing; every frame is bounded and validated | `tests/protocol/test_link.py`, `tests/node/test_peer_guards.py`, `mutated_frames_break_no_promise_of_the_receivers` | |
| A dishonest member's effect is bounded | `attack_has_bounded_effect_and_breaks_no_promise`, `total_pull_has_a_fixed_bound_whatever_the_noise_or_reconnects`, `logit_flow_of_common_rows_is_bounded_at_any_period` | |
| Mutual TLS 1.3 pinned to the roster; slots are permanent | `tests/config/test_tls.py`, `slots_are_permanent_and_never_reused` | |
| A new roster, cap or block applies within 2 s, and versions may overlap | `join_rotate_and_revoke_without_restarts`, `block_move_leave_and_return`, **`tests/node/test_reload_deadline.py`** | Sends and receipts after 2 s |
| Two members map a value to the same parameter | `encoding_version_1_does_not_change`, `spellings_of_one_value_share_their_indexes` | |
| One token per scope; stated limits; no row value in a log; private files | `tests/node/test_api.py`, `secrets_are_private_under_any_umask` | Canaries in logs |
| `ingest` counts each row once; a `Scorer` equals the learner and outlives it | `tests/client/test_ingest_file.py`, `scorer_agrees_with_the_learner_and_outlives_it` | |
| Members upgrade from 0.1.0 one at a time, and its files open unchanged | `learner_continues_from_the_data_directory`, `backup_restores_after_the_loss_of_the_data_directory` | Mixed alliances |
| An unknown format version is refused and changes nothing | `unknown_version_is_refused_and_changes_no_log` | |
| Each alert, including that for stopped rounds, fires on its fault only; the documented commands run | `fault_fires_its_alert_and_no_other`, `examples_run` | |

The tests in bold were added by this check.

## The record

Each member runs as a real process with wrappers that log every release given to TLS or received, every
synced ledger record, and one in 64 pairs of adjacent rows that enter the residuals. Its ledger is
copied after each process ends, and parsed by a separate reader. Three clients use plain HTTP:

- One producer keeps its own sequence and resends after a gap, never with `local_only`.
- One resumes from the learner's cursor and cuts other batches. Together they send the standard
  workload, 1,500 rows per second per member on average.
- A prober polls status and snapshot twice a second. It also ingests fraud at a new merchant, and
  checks by scoring that the local model still shows it after a restart.

Batches are JSON columns, JSON rows, CSV or chunked, and some are sent twice in different encodings.
One member in five sends 6,000 rows at a time. In the runs with per-link send times, one in seven has
slow links: a quarter of its `send` calls accept only a prefix, and for 30 s each link carries 20 kB/s.

`prepare.py` lists 22 fault scripts: crash loops, pauses, wipes with and without the start marker,
restores, unannounced rollbacks, failing syncs, and caps reached, lowered or raised around a crash.
Some run in isolation. In every run, two members join and one is removed during a 40 s partition.
`--scripts random` draws the mix instead. With `--released-source`, version 0.1.0 writes the member
files, and members run it never, always, until their first restart, or at every second start.

```bash
cd experiments/promise-check
python prepare.py run      # on several hosts: --hosts A,B --listen-host 0.0.0.0
python host.py run members record    # each host: --host-index N
python check.py run/plan.json record
python mutate_record.py run/plan.json record    # negative controls
```

For 0.1.0, the scripts ran on 20 virtual machines (2 AMD EPYC cores each) with these faults on top: 15 to 25 ms
of delay and 1% loss each way; a one-way and a 55 s three-way partition; clocks stepped by +1 hour,
-400 days and +4,000 days, the last two also at boot; a file system filled to its last block, with a
power loss while it was full; five more single power losses; and one of all machines.

For 0.2.0, they ran on 9 such machines in three sites with round trips of 30, 55 and 80 ms, and 1% loss
on the longest path: a 10 s one-way and a 30 s three-way partition; clocks stepped by +1 hour and -400
days, also at boot; a full file system with a power loss; five more single power losses; and one of all.

## Findings before 0.1.0

| # | Fault | What happened at 82ade82 (5 and 6: after fixes 1 to 4) | Fix |
| --- | --- | --- | --- |
| 1 | A wipe beside the start marker | P2: the spend fell from 4 to 0 until a neighbor's evidence came. The empty ledger had no noise multiplier to charge. | Charge the configured settings |
| 2 | A wipe or restore in isolation | P5: the snapshot round fell from 515 to 276. Restarts put rounds ahead of the schedule, which was the only lower bound. | Continue from the Unix time in milliseconds |
| 3 | The cap reached while the ledger fails, then a crash | P2: seven more releases. The refusal was not durable. | A stored reservation at the cap counts as exhaustion, unless the noise was changed |
| 4 | A crash between the start marker and the first ledger record | Taken for a wipe, so all producers were fenced. Found by reading, and reproduced with the store alone. | Write the record first |
| 5 | A cap lowered, then a wipe, with no evidence at hand | P2: fix 1 charged the lower cap only, and 57 more releases left. Found by the random mix. | The start marker keeps the highest limit |
| 6 | A known loss, a restart, and only then a neighbor's evidence | A producer that had finished resending was fenced again, in 2 of 57 losses | None: it is safe, and now documented |

None of these released a row twice, or noised one too little. The test for 1 also showed that the
charged limit was 2e-9 below an ordinary reservation; both now use one margin.

For 2, withholding the snapshot until a neighbor answers was rejected: a restored member could not
score during an outage. For 6, ignoring evidence whose round is already covered was rejected. The
ledger cannot tell it from the evidence of a second, unannounced rollback without a new field.

## Findings before 0.2.0

| # | Fault | What happened at ca3d5ce | Fix |
| --- | --- | --- | --- |
| 7 | Four of a learner's six neighbors share a host whose clock is 400 days behind | They corrected their own schedules, but their raw votes moved the learner before genesis. It released nothing for the rest of the run. 0.1.0 has the same rule. | A neighbor whose schedule agrees with the learner's wall clock votes for that clock |
| 8 | Both directories are lost unannounced, in a partition, on an overloaded machine | The learner rejoined, or timed out, before it reached a neighbor with recent evidence. Rounds repeated, the spend fell, and resent rows were released twice. | None: its files are those of a first start or a crash. [guarantees.md](../docs/concepts/guarantees.md#a-lost-disk) named only unreachable or dishonest neighbors, and now names this too. |
| 9 | SIGTERM under load | 0.1.0 logs `callback_failed` after `stopped`. No promise breaks. | Not seen in 0.2.0, whose writer is new |

For 7, voting with corrected times was rejected, because a wrong time would then outlive the repair of
every clock. `clock_votes.py` boots a share of 1,000 members with one wrong clock. At 10, 20, 30 and
40%, the members on a wrong schedule fall from 1, 28, 129 and 305 to 1, 17, 90 and 244. So the fix
does not make a widely shared wrong clock harmless. The repeat had other rings, so only the new test
is known to contain the original case.

## Findings with per-link send times

| # | Fault | What happened at a651337 (11: at 2d36275) | Fix |
| --- | --- | --- | --- |
| 10 | A cap lowered during a start, or just before a pause | P2: three members sent 1 to 3 releases after the documented 2 s, the last at 4.8 s. A throttled start reads the file up to 2 s before it serves, and the first poll came 1.5 s after that. After a pause, the round preceded the poll. | A round waits while its settings are older than 1.8 s. Polls start at once, repeat at once after a refused change, and are 1 s apart again. |
| 11 | Two of six hosts boot with wrong clocks | Four members ended on a wrong schedule. For each, four of its seven votes were for one wrong clock. No check of P1 to P5 failed. | None: this is the documented median, and the limit that fix 7 left |

Reading the code for 10 showed two more cases: a slow reload, and refused keys, each of which used up
one poll. All four tests failed before the fix. Only restoring the 1 s interval would have fixed none.
The cost is that a reload of more than 0.8 s can delay rounds. A round that has begun when its process
is paused still sends afterwards.

## The checker can fail

`--scripts defects` gives each learner one defect: no batch log, no fence, no witness, no sync, no reservation,
an ignored cap, a local model that is not loaded, other bytes per link, a canary in a frame, reused
rounds, or a partly sent frame that is not completed. Each was reported under its promise; the missing sync needs a power loss.
`mutate_record.py` damages a passing record once for each of the 37 older checks, and each one failed.
The check of TLS streams is newer, and its defect run is its control.

Before 0.1.0, the checker was itself wrong four times, and each correction was run against the earlier records or
the defects:

- It expected a backup's rows after a wipe.
- It timed a raised cap from the end of the file's write, which took 1 s on a busy disk.
- It required the old spend at once after an *unannounced* loss, which only a neighbor can reveal. It
  now allows 15 s, and no release before.
- After the power loss of all machines, 6 probes of 4 rows seemed lost. The 95 ratios of that restart
  were spread evenly around 0.96, from -0.07 to 2.45: the score also moves with the snapshot. Probes
  now have 16 rows, and count only if the snapshot moved by less than half of their effect.

## Outcome

At 51ab5ef, after the last fix, one run each with unchanged checks. The machine had 8 cores for them and
kept its data in memory, so these runs do not test syncs or power losses.

| | One machine | Mixed versions | Random mix |
| --- | --- | --- | --- |
| Members; seconds; seed | 66; 260; 61 | 66; 260; 62 | 66; 260; 63 |
| Starts; disk losses | 186; 42 | 252 (110 of 0.1.0); 42 | 300; 66 |
| Rows ingested, millions | 25.8 | 25.8 | 25.8 |
| Releases sent | 70,237 | 69,856 | 71,449 |
| Frames that a socket refused in whole or in part | 25,171 | 11,102 | 22,179 |
| Probes across a restart | 66 | 126 | 123 |
| Disagreement | 0.030 | 0.042 | 0.036 |
| **Reports** | **0** | **0** | **4** |

All four are finding 8 at one joining member, which until then only the other joining member had heard.
The partition separated the two at 95 s, and it lost both directories at 103 s. At 112 s it rejoined through
members that had just admitted it, and so had no evidence.

| Report | What happened |
| --- | --- |
| P3, twice | It continued at round 562 after 681, and peers received two releases of 67 rounds. |
| P5 | Its snapshot round fell from 714 to 572. |
| P2 | Its spend started again, 5e-7 below the lost one at its first release. |

When the partition healed, its new ledger was already past round 681, so it never detected the loss. No
traced row was released twice, but only by chance: the resend went to a process that crashed before it
rejoined. Unlike the first cases of finding 8, this one needs no overload.

## Outcome on several machines, with per-link send times

One run each. The single machine had 4 overloaded cores and kept its data in memory. The 6 machines
had 2 cores each, and the sites and faults of the 9 above. 46e9d74 differs from 2d36275 in constants only.

| | One machine | Mixed versions | Random mix | 6 machines | 6 machines, mixed |
| --- | --- | --- | --- | --- | --- |
| Commit | 46e9d74 | 46e9d74 | 46e9d74 | 2d36275 | 46e9d74 |
| Members; seconds; seed | 66; 260; 41 | 66; 260; 42 | 66; 260; 43 | 66; 310; 51 | 48; 310; 52 |
| Starts; disk losses; learners hit by a power loss | 186; 42; 0 | 252; 42; 0 | 298; 66; 0 | 318; 42; 132 | 283; 30; 96 |
| Rows ingested, millions | 25.8 | 25.8 | 25.6 | 30.8 | 22.4 |
| Releases sent | 63,496 | 57,260 | 57,654 | 76,348 | 56,872 |
| Frames that a socket refused in whole or in part | 19,425 | 7,923 | 19,240 | 28,266 | 9,471 |
| Probes across a restart | 41 | 88 | 64 | 189 | 189 |
| Disagreement | 0.027 | 0.032 | 0.053 | 0.030 | 0.025 |
| **Reports** | **0** | **2** | **5** | **4** | **0** |
| Reports before fix 10 | 0 | 1 | 6 | 3 | Invalid |

- The mixed run's are finding 9, in 0.1.0 processes. The four on 6 machines are finding 11.
- Two of the five are finding 8. The two joining members had heard only each other, and both lost both
  directories within 0.5 s. Rows entered their residuals twice. The other three are one learner whose
  restore took 18 s, so that it started while its syncs failed. It refused, and nothing restarted it.
  At 2d36275, the same seed gave two reports, both finding 8.
- Both runs on 6 machines before fix 10 had setup errors. The first began after genesis, so three
  learners started while their syncs failed. In the second, the recorder wrapped a method that 0.1.0 lacks.

## Outcome before per-link send times

At 8c05990, one run each. The single machine had 3 cores and kept
its data in memory, so only the last two columns test syncs. A report is one member and one check.

| | One machine | Mixed versions | Random mix | Random mix, less load | 9 machines | 9 machines, mixed |
| --- | --- | --- | --- | --- | --- | --- |
| Members; seconds; seed | 66; 260; 21 | 66; 260; 22 | 66; 260; 23 | 30; 260; 23 | 88; 310; 31 | 44; 310; 32 |
| Starts; disk losses; learners hit by a power loss | 186; 42; 0 | 252; 42; 0 | 319; 66; 0 | 150; 30; 0 | 395; 56; 147 | 242; 28; 74 |
| Rows ingested, millions | 25.8 | 25.8 | 25.8 | 11.7 | 41.0 | 20.5 |
| Releases sent | 65,206 | 56,025 | 50,416 | 29,264 | 104,485 | 51,335 |
| Probes across a restart | 51 | 100 | 91 | 62 | 175 | 153 |
| Disagreement | 0.025 | 0.041 | 0.039 | 0.023 | 0.035 | 0.024 |
| **Reports** | **0** | **1** | **16** | **1** | **1** | **0** |
| Reports before fix 7 | 0 | 0 | 6 | Not run | 2 | 0 |

No check was changed for these reports:

- The mixed run's is finding 9, in a 0.1.0 process.
- 14 of the 16 are finding 8, at eight members that each lost both directories. Four of them released
  rows twice. Those cores were overloaded: a restore took 20 s. The other two are one learner that
  refused to start while its syncs failed, with an error that names the file.
- The two single reports are probes whose contrast fell after a crash. In both, the workload had a fraud
  row at the probe's reference merchant between the two measurements, and the probes before and after
  had none: `probe_collisions.py 88 31 42 15 25 43` and `30 23 4 16 85 102`, at 4997eb4. The counts and
  sequences were right. The reference merchant now has a parameter that no row activates. The defect
  that skips loading the local model is still reported.

Of the four runs with 1,000 learners in [the test bed's runs](test-bed-runs-0.2.0.md#several-hosts), three went
wrong in their setup. A fault script was replaced before it healed a partition (D). That partition
kept one site from receiving the next run's files (C). One host's port range included that of the
file server (B); its log was lost, so that cause is inferred.

## Outcome for 0.1.0

After the last fix, at 72425b1, one run each. Disagreement is the largest at the end: about 500 rounds
after the last fault on 20 machines, and 600 on one.

| | One machine | One machine, random mix | 20 machines |
| --- | --- | --- | --- |
| Members; seconds; seed | 48; 260; 18 | 24; 260; 13 | 100; 302; 16 |
| Process starts; disk losses; learners hit by a power loss | 146; 30; 0 | 106; 24; 0 | 428; 58; 130 |
| Rows ingested | 18.8 million | 9.4 million | 45.4 million |
| Releases sent; copies received | 38,570; 244,171 | 16,739; 107,910 | 117,978; 788,462 |
| Releases matched to a ledger digest | 37,961 | 16,252 | 115,920 |
| Probes across a restart; smallest share of the effect kept | 42; 0.88 | 33; 0.74 | 232; 0.57 |
| Fences removed by hand (finding 6) | 0 | 1 | 1 |
| Disagreement | 0.032 | 0.030 | 0.041 |
| **Violations** | **0** | **0** | **0** |

The single machine was overloaded and kept its data in memory, so only the third column tests syncs.
A repeat on one machine at 49529e6 (24 members, seed 19, 9.4 million rows) had no violation either.
With all five fixes, 400 further random simulator seeds (5,000 to 5,399) had no violation.

## What this does not show

- P5's gain share bound needs a control run, which only the simulator has.
- The record shows that rows enter the residuals once, not that the noise is large enough. That is
  the subject of [the privacy audit](privacy-audit.md).
- About 2% of the releases were not matched to a digest. Those of the last ten rounds before a crash
  reach no record, and a digest that covers a failed record or an unsent release cannot be recomputed.
- No run lost a disk twice during one resend.
  [guarantees.md](../docs/concepts/guarantees.md#a-lost-disk) states what then holds.
- When all machines lose power at once, the round numbers rise but the shared model returns to the
  checkpoints, up to 600 rounds old. In the first run on 20 machines, the spread of its logits fell
  from 1.02 to 0.88 and took 60 s to return.

## The check of the watermark, before 0.3.0

A model that wrote none of the learner built a new harness. Eight members from `meshwell init` run
`meshwell run` for about four minutes, each with 480 rows/s and share delays of 8 s. A launcher decodes
each row's serial number from the mechanism's own input, so the count trusts no id hash or callback.

| Members | Faults |
| --- | --- |
| All | An image rollback, then a kill; late, repeated and retimed reports; retractions; copies under another producer |
| One each | Crash loop and failing syncs; three image rollbacks; two wipes in a row, twice; two restores; clock steps and pauses; starts with wrong clocks, two after a rollback; three standbys; a lowered cap, isolation, a wrong clock and a rollback |
| Four | Shuffled, overlapping exports through `meshwell ingest` |

| Promise | Checks |
| --- | --- |
| P1 | An id enters once, in its interval, after the fence, and not after its retraction. No late, fenced or local row enters. The noise has its variance, windows reset, and no frame has an id. |
| P2 | A synced record covers each release. The reported spend never falls or passes the cap. A lowered cap applies in 2 s. |
| P3 | Rounds rise, neighbors receive the sent bytes, and no noise repeats. |
| P4 | No sequence gap; the counts equal those of the acknowledged ids exactly; receipts sum to the batch. |
| P5 | No reported round falls, no content returns, and disagreement is at most 0.15 after 500 rounds. |
| Manual | Every live row is shared once faults end, a standby stops within 10 s, and each audit passes. |

Each of 29 checks fails on a changed record. Eight defects in real learners are all reported: no sync,
time bound, window reset, retraction, replay, supersession or cap, and 90% of the noise.

| # | Finding | Outcome |
| --- | --- | --- |
| 12 | P1: a paused learner resumed after its standby had run, and admitted its last 3.4 s. The check counted 578 second entries. | Fixed: agreement after a gap counts as a start. It costs 5.4 s of rows per pause or isolation. |
| 13 | The fence was rounded down, so 55 rows from just before the start after a wipe were shared, each once. | Fixed |
| 14 | Scores before the join took their round from the own clock. With a clock ahead, it then fell. Found by reading. | Fixed: they carry the ledger's round, as the status does. |
| 15 | That round falls after a disk loss, until the first snapshot. For scores, this is the cost of fix 14. | Documented. It is the round of the model that answers. |
| 16 | P5: after a rollback of all members, the model is that of the images. | Documented. No newer copy exists. |
| 17 | P3, P5: an isolated start with the clock an hour ahead, then a rollback to an earlier image. Rounds fell from 18,542 to 564. | Documented: a wrong clock and a lost disk. No row entered twice. |
| 18 | P1, simulator seed 925: a wipe, then the same ids with new times. 207 entered twice. | Already listed as not protected. The random mix excluded it only for undetected losses, and now does for all. |

The harness sends retimed transactions only to members without a wipe or restore, because of 18. Its
power cuts undo unsynced file writes, but not renames, and all processes share one machine. It checks the
local model by its counts, and has no control run for P5's gain share. One run was invalid, because two
stopped learners in an orphaned process group got SIGHUP. It was repeated with the same seed.

### Replaced tests

| Change | As strict? | Action |
| --- | --- | --- |
| An output of the mechanism per 1,000 releases, not 50 | No: a short run cannot reach it. The 8 bytes per value are stricter. | 50 plus half the round, at most 1,000, with a control |
| Liveness exempts jointly advanced clocks | No: it never ended. | It ends when the offset has passed. |
| Noise: no repeated run, in place of no correlation | No: a common component passes. | Both |
| Disagreement control; worker failure; local-model study; one member's declaration | Dropped | Restored; the last for the first step and the declared amplitude only |
| At least 11 of 12 members reachable under `metadata` | It lost the upper bound. | Restored |
| A return of the intercept alone is no rollback | Stricter at a restart, by the digest; weaker for an adopted state | Kept: the correct rule returns too. |
| `test_studies.py` tolerances; recovery reads; membership control; reload errors | Yes, or stricter | None |
| Mean memory per period | Yes for growth, not for a peak | None |
| Timing in `test_sharing.py`; release sizes | Wider by one cycle; sizes vary by design. | None: early and repeated entries are still exact. |
| 25 refusals for a snapshot; lateness without the time that had no core | Weaker for a slow start; otherwise yes | Kept: a wall-clock limit tests the machine. |
| Traffic audit of one transaction, not of idle against saturated; one free frame per round | Weaker by design: load is public, and the limit is 4 frames in effect. | None |

### Outcome

At 109c13c, seed 4: 52 starts, 24 disk losses, 1.39 million acknowledged rows with resends, 701,849
entries and none twice, 8,051 releases, and a disagreement of 0.0025. There were 44 reports: 33 of
finding 15, 8 of 16 and 3 of 17. Seed 3 at 82aefe8 also had 44, of the same kinds.

### Nine failing simulator seeds

These are from 10,000 seeds of `tests.simulation.random_seeds` at af6a061, with their faults minimized.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 8533 | P4: two clocks were a year ahead together. After their repair, each new id expired before the watermark, so every resend trained the local model again. | Fixed: retention counts from the watermark, if that is later. No new id then expires until the watermark moves again. |
| 313, 736 | A clock was an hour ahead, half of its neighbors were right, and half a year ahead. Any value between the halves was a median, so the watermark advanced by an hour. | Fixed: agreement also needs one neighbor within the tolerance. A right clock between two wrong halves now pauses too. |
| 1170, 8493 | P3, P5: a member with a right clock followed its neighbors' wrong median, which left a round offset of 17,991 or 144 in its ledger. A later wipe or restore lost it. | Open. As in finding 17, only the lost disk had the offset, but the manual excludes only an isolated start. P1 and P2 held. |
| 8542 | A first start at round 257 with a delay of 80 s. The check counted from round 0. | Checker corrected: it counts from the first start. |
| 1515 | A wrong clock paused sharing, and then the delay rose to 80 s. The check added both waits. | Checker corrected: it allows one delay after the change. |
| 4710 | A flipped bit in an id segment fails one batch on every retry. | Documented under P4 |
| 8025 | A restored member has no neighbor to adopt a model from: two are exhausted and one has left. | Documented: it answers 503 until it has adopted one. |

## Documented limits that are faults under default settings

These are from reading the manual just before 0d287a3. None was reproduced for this list.

| Kind | Limit | Page |
| --- | --- | --- |
| Broken promise | 73 of 10,000 fault runs, the heal of 24 isolated members, and a disagreement of 0.17 | guarantees.md |
| Wrong result | Snapshots below the declared rate by 0.064 on `uneven` and 0.2 with stale labels, where 0.02 is allowed | accuracy.md |
| Wrong result | Mean scores of 0.14 to 3.7 times the fraud rate, and a lower rate when reports pause | accuracy.md |
| Wrong result | Local scores stay at 95% of the snapshot's level for a member with less fraud, and the loss can be 10.9% above the better of its two parts | local-model.md |
| Wrong result | A row that is resent after its id expired trains the local model again | data.md |
| Wrong result | A dispute file in other units passes without a join | data.md |
| Wrong result | One member can set the model back when most start or return | dishonest-members.md |
| Loss | Rows that fall due in an outage are never shared, and a crash drops deferred rows. The local model keeps both. | privacy.md |
| Leak | `txn_count_1h` in alliances from before 0.4.0, with only a warning | privacy.md |
| Leak | A row's effect on others through overload, damaged blocks or a checkpoint | privacy.md |
| Leak | A member's load shows in send times, at an AUC of 0.89. The traffic audit is of 0.3.0. | privacy-audit.md |
