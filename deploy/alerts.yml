# Prometheus alert rules for one network. They expect the scrape jobs
# assay-keeper and assay-host, as docs/operations.md sets them up.
groups:
  - name: assay-keeper
    rules:
      - alert: AssayNoQuorum
        expr: max(assay_keeper_ready) == 0 or absent(assay_keeper_ready)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No keeper is ready. Run assay status."}
      - alert: AssayEpochStuck
        # Phase 1 is a hold. Signing, in phases 2 and 4, takes no time on a sound network.
        expr: max(assay_keeper_phase == 2 or assay_keeper_phase == 4) unless max(changes(assay_keeper_phase[2m])) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Too few keepers sign the challenge or the seed."}
      - alert: AssayEpochOverdue
        expr: >-
          max((assay_keeper_record_time_seconds - assay_keeper_deadline_seconds > assay_keeper_epoch_length_seconds)
          and assay_keeper_deadline_seconds > 0 and assay_keeper_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The open epoch is long past its deadline."}
      - alert: AssayKeeperDown
        expr: up{job="assay-keeper"} == 0 or assay_keeper_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} is down or not ready."}
      - alert: AssayKeeperHasNoShare
        expr: assay_keeper_holds_share == 0 and assay_keeper_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has no seed share."}
      - alert: AssayArchiveBehind
        expr: assay_keeper_epoch - assay_keeper_archived_epoch > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} is slow to archive. Check its disk."}
      - alert: AssayKeeperOverloaded
        expr: sum by (instance) (rate(assay_keeper_turned_away_total[5m])) > 10
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} keeps turning requests away."}
      - alert: AssayManyUndecided
        expr: max(assay_keeper_epoch_counts{of="undecided"}) / max(assay_keeper_epoch_counts{of="claims"}) > 0.1
        labels: {severity: ticket}
        annotations: {summary: "Over a tenth of claims are undecided: much weight is silent."}
      - alert: AssayCertificateExpiring
        expr: assay_keeper_certificate_expiry_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Keeper {{ $labels.instance }} has under 60 days left. Run assay keepers renew."}
  - name: assay-host
    rules:
      - alert: AssayHostCutOff
        expr: up{job="assay-host"} == 0 or assay_host_contact_age_seconds > 120
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Host {{ $labels.instance }} is down or reaches no keeper."}
      - alert: AssayHostKeyElsewhere
        expr: assay_host_key_elsewhere == 1
        labels: {severity: page}
        annotations: {summary: "Another process uses the key of host {{ $labels.instance }}."}
      - alert: AssayHostBehind
        expr: assay_host_behind == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Host {{ $labels.instance }} will not finish its checks in time."}
