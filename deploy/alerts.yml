# Prometheus alert rules for one network. They expect the scrape jobs
# assay-keeper, assay-relay and assay-host, as docs/monitoring.md sets them up.
# increase() misses what a process counts before its first scrape. So a rule on
# a rare event also fires if a process that is younger than its range has any.
groups:
  - name: assay-keeper
    rules:
      # What a keeper says of the record counts only while it is ready: one that is cut off repeats an old state.
      - alert: AssayNoQuorum
        expr: count(up{job="assay-keeper"}) unless max(assay_keeper_ready) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No keeper is ready. Run assay status."}
      - alert: AssayEpochStuck
        # Signing, in phases 2 and 4, takes no time on a sound network.
        expr: >-
          max((assay_keeper_phase == 2 or assay_keeper_phase == 4)
          and assay_keeper_ready == 1 and changes(assay_keeper_phase[2m]) == 0)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Too few keepers sign the challenge or the seed."}
      - alert: AssayEpochNotBegun
        # In phase 1 an epoch waits for its due time, for a draw, or for the end of a hold.
        expr: >-
          max((assay_keeper_record_time_seconds - assay_keeper_due_seconds > 60)
          and assay_keeper_phase == 1 and assay_keeper_held == 0 and assay_keeper_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The open epoch is due and not held, but has not begun."}
      - alert: AssayEpochOverdue
        # It goes by the keeper that is furthest on, since keepers that hold an epoch up are often not ready.
        expr: max(assay_keeper_overdue_seconds and assay_keeper_applied_index == on() group_left() max(assay_keeper_applied_index)) > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The open epoch is over a minute behind its timetable."}
      # These four keep their last value while no keeper is ready, so that a change of leader ends no alert.
      - record: assay:unbacked_weight_ratio
        expr: >-
          max(assay_keeper_unbacked_weight_ratio and assay_keeper_ready == 1)
          or (assay:unbacked_weight_ratio and on() up{job="assay-keeper"})
      - record: assay:module_fails
        expr: max(assay_keeper_module_fails and assay_keeper_ready == 1) or (assay:module_fails and on() up{job="assay-keeper"})
      - record: assay:work_rate
        expr: >-
          max by (puzzle) (assay_keeper_work_rate and ignoring(puzzle) assay_keeper_ready == 1)
          or on() (assay:work_rate and on() up{job="assay-keeper"})
      - record: assay:weighted_work_rate
        expr: max by (puzzle) (assay_keeper_weighted_work_rate and ignoring(puzzle) assay_keeper_ready == 1)
      - record: assay:upheld_ratio
        # An upheld claim is a sound one that was undecided. Fakes, unopened claims and small classes play no part.
        expr: >-
          max((assay_keeper_settled_counts{of="upheld"} - ignoring(of) assay_keeper_settled_counts{of="accepted_small"}
          or ignoring(of) assay_keeper_settled_counts{of="upheld"}) / ignoring(of) assay_keeper_settled_counts{of="accepted"}
          and assay_keeper_ready == 1) or (assay:upheld_ratio and on() up{job="assay-keeper"})
      - alert: AssayWeightUnbacked
        expr: assay:unbacked_weight_ratio > 0.05
        labels: {severity: page}
        annotations: {summary: "Over 5% of a class's weight had no accepted work behind it at the last settlement."}
      - alert: AssayModuleFails
        expr: assay:module_fails == 1
        labels: {severity: page}
        annotations: {summary: "The open epoch's module fails on some units. Order another puzzle or cost."}
      - alert: AssayWorkFell
        # A flood that grows slowly enough never leaves 5% unbacked, because weight follows the scores down.
        # The peak leaves out work that had no weight yet, since a lease does not excuse that.
        expr: assay:work_rate < 0.9 * max_over_time(assay:weighted_work_rate[1w])
        labels: {severity: page}
        annotations: {summary: "Accepted work is over 10% under its peak of the last week."}
      - alert: AssayMuchExcused
        expr: max(assay_keeper_excused_work_ratio and assay_keeper_ready == 1) > 1 / 3
        labels: {severity: ticket}
        annotations: {summary: "Over a third of the work is leased or paused, so the other hosts gain votes."}
      - alert: AssayPoolUnderpays
        expr: max(assay_keeper_pool_used_ratio and assay_keeper_ready == 1) < 0.8
        labels: {severity: page}
        annotations: {summary: "A past peak of work holds pay over a fifth under what the pool allows. assay status names the class. Run assay params --reset-pool, or assay class set NAME --reset-pool."}
      - alert: AssayWeightBelowPeak
        expr: max(assay_keeper_idle_slots_ratio and assay_keeper_ready == 1) > 0.2
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "A class has had over a fifth less weight than at its peak for 6 hours, so keepers run more samples. If those hosts have left for good, run assay reset-peak."}
      - record: assay:rewards
        expr: max(assay_keeper_settled_rewards and assay_keeper_ready == 1) or (assay:rewards and on() up{job="assay-keeper"})
      - alert: AssayRewardsJumped
        expr: assay:rewards > 1.5 * (max_over_time(assay:rewards[1w] offset 1h) > 0)
        labels: {severity: page}
        annotations: {summary: "The last epoch's rewards are over 1.5 times the most of the week before."}
      - record: assay:funds
        expr: >-
          max by (total) (assay_keeper_funds and ignoring(total) assay_keeper_ready == 1)
          or on() (assay:funds and on() up{job="assay-keeper"})
      - record: assay:funds_moved_1h
        expr: assay:funds{total=~"credited|debited|burnt"} - assay:funds offset 1h
      - alert: AssayFundsJumped
        # Eight days hold the last weekly payout.
        expr: >-
          assay:funds_moved_1h > 0.1 * scalar(assay:funds{total="held"} offset 1h)
          unless assay:funds_moved_1h <= 2 * max_over_time(assay:funds_moved_1h[8d] offset 1h)
        labels: {severity: page}
        annotations: {summary: "Over a tenth of all funds was {{ $labels.total }} in an hour, and over twice as much as in any hour of the last 8 days."}
      - alert: AssayNothingPaid
        expr: >-
          assay:funds{total="debited"} == assay:funds offset 8d
          and on() assay:funds{total="rewarded"} > assay:funds offset 8d
        labels: {severity: ticket}
        annotations: {summary: "Hosts have earned, and nothing has been debited for 8 days. Is assay payouts run set up?"}
      - record: assay:listed
        expr: max by (keeper) (assay_keeper_listed and ignoring(keeper) assay_keeper_ready == 1)
      - record: assay:removed
        # A keeper that was down at its removal is never told of it, so the others' word counts too.
        expr: >-
          max by (job, instance) (assay_keeper_removed == 1
          or (count_values by (job, instance) ("keeper", last_over_time(assay_keeper_id[1w])) unless on(keeper) assay:listed)
          and on() assay:listed)
          or (assay:removed unless on() assay:listed)
      - alert: AssayKeeperDown
        expr: (up{job="assay-keeper"} == 0 or assay_keeper_ready == 0) unless on(job, instance) assay:removed
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} is down or not ready."}
      - alert: AssayDebitsStopped
        # With fewer than five keepers, a debit needs no more than a quorum.
        expr: count(assay_keeper_ready == 1) < floor(((max(assay_keeper_roster_keepers and assay_keeper_ready == 1) > 4) + 1) / 2) + 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Too few keepers are ready to confirm a debit, so no host is paid. Run assay status."}
      - alert: AssayKeeperRemoved
        expr: up{job="assay-keeper"} and on(job, instance) assay:removed unless assay_keeper_ready == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} is not in the roster. Stop it, and stop scraping it."}
      - alert: AssayKeeperRestarting
        expr: changes(process_start_time_seconds{job="assay-keeper"}[1h]) > 3
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} keeps restarting. Its log says why."}
      - alert: AssayKeeperSignedTwoHistories
        expr: assay_keeper_forking_keeper > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has seen keeper {{ $value }} sign two histories."}
      - alert: AssayLeaderDeposed
        expr: assay_keeper_deposed_keeper > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has deposed keeper {{ $value }} as leader."}
      - alert: AssayKeeperDamagedShare
        expr: >-
          increase(assay_keeper_damaged_shares_total[1h]) > 0
          or assay_keeper_damaged_shares_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} made a bad partial signature. Test its memory."}
      - alert: AssayKeeperFaulty
        expr: >-
          count by (faulty_keeper) (
            assay_keeper_skipped_entries_total
            unless assay_keeper_skipped_entries_total{faulty_keeper="unknown"}
            unless assay_keeper_skipped_entries_total == assay_keeper_skipped_entries_total offset 1h
          ) >= 2
        labels: {severity: page}
        annotations: {summary: "Keeper {{ $labels.faulty_keeper }} signed a false batch. Replace it."}
      - alert: AssayKeeperHasNoShare
        expr: assay_keeper_holds_share == 0 and assay_keeper_ready == 1 unless assay_keeper_removed == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has no seed share."}
      - alert: AssayTooFewCheckers
        expr: assay_keeper_sample_cores < assay_keeper_sample_cores_needed
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has too few cores to settle in time if half the weight falls silent. Run assay status."}
      - alert: AssayCheckerWrong
        expr: assay_keeper_wrong_checkers > 0
        labels: {severity: ticket}
        annotations: {summary: "A checker of keeper {{ $labels.instance }} has given a wrong output. Its log says which."}
      - alert: AssayArchiveBehind
        expr: assay_keeper_epoch - assay_keeper_archived_epoch > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} is slow to archive. Check its disk."}
      - alert: AssayBucketFailing
        expr: assay_keeper_bucket_failing == 1 or assay_keeper_bucket_lacks_epochs > 2 or assay_keeper_bucket_read_seconds > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The bucket of keeper {{ $labels.instance }} is down, slow or full. Run assay status."}
      - alert: AssayBucketDamaged
        expr: >-
          increase(assay_keeper_bucket_bad_copies_total[1h]) > 0
          or assay_keeper_bucket_bad_copies_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: page}
        annotations: {summary: "The bucket of keeper {{ $labels.instance }} has lost or changed a file. Find out why."}
      - alert: AssayKeeperOverloaded
        expr: rate(assay_keeper_crowded_out_total[5m]) > 10
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has no room for its hosts' calls."}
      - alert: AssayManyUndecided
        expr: assay:upheld_ratio > 0.1
        labels: {severity: ticket}
        annotations: {summary: "Over a tenth of the last epoch's accepted claims were undecided: much weight is silent, or openings come late."}
      - alert: AssayProofsLost
        expr: assay_keeper_unfound_proofs > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} lacks proofs that no keeper within reach has."}
      - alert: AssayCertificateExpiring
        expr: assay_keeper_certificate_expiry_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has under 60 days left. Run assay keepers renew."}
  - name: assay-relay
    rules:
      - alert: AssayNoRelay
        expr: count(up{job="assay-relay"}) unless max(assay_relay_ready) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No relay is ready."}
      - alert: AssayRelayDown
        expr: up{job="assay-relay"} == 0 or assay_relay_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Relay {{ $labels.instance }} is down, or no keeper feeds it."}
      - alert: AssayRelayOverloaded
        expr: rate(assay_relay_crowded_out_total[5m]) > 10
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Relay {{ $labels.instance }} has no room for its hosts' calls."}
      - alert: AssayRelayCertificateExpiring
        expr: assay_relay_certificate_expiry_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Relay {{ $labels.instance }} has under 60 days left. Run assay keepers renew."}
  - name: assay-host
    rules:
      - alert: AssayHostCutOff
        expr: up{job="assay-host"} == 0 or (assay_host_contact_age_seconds > 120 unless assay_host_outdated == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Host {{ $labels.instance }} is down or reaches no keeper."}
      - alert: AssayHostKeyElsewhere
        expr: assay_host_key_elsewhere == 1
        labels: {severity: page}
        annotations: {summary: "Another process uses the key of host {{ $labels.instance }}."}
      - alert: AssayHostAddressChanging
        expr: assay_host_address_changing == 1
        labels: {severity: page}
        annotations: {summary: "A new payout address waits for host {{ $labels.instance }}. If it is not yours, run assay host close."}
      - alert: AssayHostOwnerChanging
        expr: assay_host_owner_changing == 1
        labels: {severity: page}
        annotations: {summary: "A key of the owner of host {{ $labels.instance }} is about to be replaced. Run assay owner show."}
      - alert: AssayHostJobStuck
        expr: assay_host_job_stuck == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Host {{ $labels.instance }} cannot resume its customer's job. Its log says why."}
      - alert: AssayHostBehind
        expr: assay_host_behind == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Host {{ $labels.instance }} will not finish its checks in time."}
      - alert: AssayHostOutdated
        expr: assay_host_outdated == 1
        labels: {severity: page}
        annotations: {summary: "Host {{ $labels.instance }} does not know the network's rules. Upgrade it."}
      - alert: AssayHostMiscomputes
        expr: >-
          increase(assay_host_faults_total[1h]) > 0
          or assay_host_faults_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: page}
        annotations: {summary: "Host {{ $labels.instance }} got two results for one computation. Test its hardware."}
      - alert: AssayHostBondBurnt
        expr: >-
          increase(assay_host_burnt_total[1h]) > 0
          or assay_host_burnt_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: page}
        annotations: {summary: "The bond of host {{ $labels.instance }} is burnt. Stop it, and run assay explain."}
      - alert: AssayHostLowFunds
        expr: assay_host_short_of_funds == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Host {{ $labels.instance }} lacks the funds for its full score. Run assay host test."}
      - alert: AssayHostNoClaim
        expr: assay_host_epochs_without_claim >= 3
        labels: {severity: ticket}
        annotations: {summary: "Host {{ $labels.instance }} runs, but makes no claim and so earns nothing. Its log says why."}
  - name: assay-node
    rules:
      - alert: AssayNodeRestarting
        expr: changes(process_start_time_seconds{job=~"assay-host|assay-relay"}[1h]) > 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps restarting. Its log says why."}
      - record: assay:log_dropped_lines_total
        expr: assay_keeper_log_dropped_lines_total or assay_relay_log_dropped_lines_total or assay_host_log_dropped_lines_total
      - alert: AssayLogDropped
        expr: >-
          increase(assay:log_dropped_lines_total[15m]) > 0
          or assay:log_dropped_lines_total > 0 and time() - process_start_time_seconds < 900
        labels: {severity: ticket}
        annotations: {summary: "Nothing reads the log of {{ $labels.instance }}, so it drops lines."}
  - name: assay-record
    rules:
      - alert: AssayNoBackup
        expr: max(assay_keeper_backups and assay_keeper_ready == 1) == 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "The record lists no backup. Give the keepers --backup, and run assay backups add."}
      - alert: AssayKeeperOutdated
        expr: assay_keeper_upgrade_epoch > 0 and assay_keeper_newest_rules == assay_keeper_rules
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not know the rules that are ordered. Upgrade it, or run assay upgrade cancel."}
      - alert: AssayBackupBehind
        expr: max((assay_keeper_backup_age_seconds > 60 or assay_keeper_backup_lacks_epochs > 2 or assay_keeper_backup_failing == 1) and assay_keeper_ready == 1)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A backup is not up to date, or a keeper cannot write it. Run assay status."}
      - alert: AssayKeysChanged
        expr: changes(max(assay_keeper_keys_checksum and assay_keeper_ready == 1)[1h:1m]) > 0
        labels: {severity: page}
        annotations: {summary: "A key, a grant or the keepers have changed. If that was not you, run assay keys recover."}
      - alert: AssayRecoveryWaits
        expr: max(assay_keeper_recovery_due_seconds and assay_keeper_ready == 1) > 0
        labels: {severity: page}
        annotations: {summary: "The recovery key is about to take over, or to be replaced. Run assay keys list."}
      - alert: AssayGrantNearLimit
        expr: max(assay_keeper_grant_used_ratio and assay_keeper_ready == 1) > 0.8
        labels: {severity: page}
        annotations: {summary: "A key has moved most of its daily limit, and may be stolen. Run assay keys list."}
      - alert: AssayGrantEnding
        expr: min((assay_keeper_grant_expiry_seconds > 0) - assay_keeper_record_time_seconds and assay_keeper_ready == 1) < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A grant ends within a week, or has ended. Grant it again, or revoke it."}
      - alert: AssayAddressesRefused
        expr: max(assay_keeper_former_address_readers and assay_keeper_ready == 1) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A reader of payout addresses has lost its right, so hosts can give none. Run assay payouts rekey."}
      - alert: AssayCreditUnmatched
        expr: assay_auditor_unmatched_credits > 0
        labels: {severity: page}
        annotations: {summary: "The bank has not confirmed a credit. Read the log of {{ $labels.instance }}, and freeze that account."}
      - alert: AssayPayoutsOverdue
        # Four days allow for a daily timer and a long weekend. The file stays when runs stop, so that alerts too.
        expr: time() - assay_payouts_due_since_seconds > 4 * 86400
        labels: {severity: page}
        annotations: {summary: "Money has been due to hosts for over 4 days. Read the log of assay payouts run on {{ $labels.instance }}."}
      - alert: AssayPayoutsFailing
        expr: assay_payouts_problems > 0 or assay_payouts_unit_failed > 0 or assay_payouts_returned_ratio > 0.5
        labels: {severity: ticket}
        annotations: {summary: "The last payout on {{ $labels.instance }} failed, mostly came back, or came back again for some account. Read its log."}
      - alert: AssayAuditFailed
        expr: assay_auditor_failed_epochs > 0
        labels: {severity: page}
        annotations: {summary: "An epoch fails the audit. Stop paying, and read the log of {{ $labels.instance }}."}
      - alert: AssayAuditBehind
        # Keepers hold an epoch's proofs for 48 epochs.
        expr: up{job="assay-auditor"} == 0 or assay_auditor_stalled == 1 or assay_auditor_settled_epoch - assay_auditor_audited_epoch > 4
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Auditor {{ $labels.instance }} is down or behind. Mend it before the proofs are pruned."}
      - alert: AssayAuditWithoutProofs
        expr: assay_auditor_epochs_without_proofs_total > 0
        labels: {severity: ticket}
        annotations: {summary: "Auditor {{ $labels.instance }} got no proofs for an epoch, and could only recount it."}
      - alert: AssayRecordTimeWrong
        # If all keepers' clocks are wrong alike, only the auditor's shows it.
        expr: >-
          (abs(assay_keeper_record_time_offset_seconds) > 60 and assay_keeper_ready == 1)
          or abs(assay_auditor_record_time_offset_seconds) > 60
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Record time is over a minute from the clock of {{ $labels.instance }}."}
