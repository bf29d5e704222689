rule_files: [../alerts.yml]
evaluation_interval: 1m
tests:
  - name: a sound network raises nothing, even through a restart, a wait for the due time or a hold
    interval: 1m
    input_series:
      - {series: 'up{job="assay-keeper",instance="a"}', values: "1x5 0 0 1x30"}
      - {series: 'assay_keeper_ready{instance="a"}', values: "1x5 0 0 1x30"}
      - {series: 'assay_keeper_ready{instance="b"}', values: "1x40"}
      - {series: 'assay_keeper_holds_share{instance="b"}', values: "1x40"}
      - {series: 'assay_keeper_phase{instance="b"}', values: "2 3x8 4 5x3 1x30"}
      - {series: 'assay_keeper_held{instance="b"}', values: "0x24 1x15"}
      - {series: 'assay_keeper_due_seconds{instance="b"}', values: "9000x13 10440x26"}
      - {series: 'assay_keeper_carried_epochs{instance="b"}', values: "0x40"}
      - {series: 'process_start_time_seconds{job="assay-keeper",instance="a"}', values: "1x7 480x30"}
      - {series: 'assay_keeper_record_time_seconds{instance="b"}', values: "9000+60x40"}
      - {series: 'assay_keeper_deadline_seconds{instance="b"}', values: "0x10 10200x3 0x30"}
      - {series: 'assay_keeper_epoch_length_seconds{instance="b"}', values: "1800x40"}
      - {series: 'assay_keeper_epoch{instance="b"}', values: "7x14 8x30"}
      - {series: 'assay_keeper_archived_epoch{instance="b"}', values: "6x15 7x30"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="claims"}', values: "0 100x40"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="opened"}', values: "0 50x40"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="undecided"}', values: "0 53x40"}
      - {series: 'assay_keeper_certificate_expiry_seconds{instance="b"}', values: "70000000x40"}
      - {series: 'assay_host_contact_age_seconds{instance="h"}', values: "20x40"}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[40m])
        eval_time: 35m
        exp_samples: []
  - name: a lost quorum
    interval: 1m
    input_series:
      - {series: 'up{job="assay-keeper",instance="a"}', values: "0x10"}
      - {series: 'assay_keeper_ready{instance="b"}', values: "0x10"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="AssayNoQuorum"}', value: 1}
          - {labels: '{alertname="AssayKeeperDown"}', value: 2}
  - name: no keeper can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="assay-keeper",instance="a"}', values: "0x10"}
    alert_rule_test:
      - alertname: AssayNoQuorum
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No keeper is ready. Run assay status."}
  - name: only hosts are scraped
    interval: 1m
    input_series:
      - {series: 'up{job="assay-host",instance="h"}', values: "1x20"}
      - {series: 'assay_host_contact_age_seconds{instance="h"}', values: "20x20"}
    promql_expr_test:
      - expr: count_over_time(ALERTS[20m])
        eval_time: 20m
        exp_samples: []
  - name: one keeper is cut off while it signs, with old counts, and another has been removed
    interval: 1m
    input_series:
      - {series: 'up{job="assay-keeper",instance="a"}', values: "1x30"}
      - {series: 'assay_keeper_ready{instance="a"}', values: "1x30"}
      - {series: 'assay_keeper_phase{instance="a"}', values: "5x30"}
      - {series: 'assay_keeper_ready{instance="b"}', values: "0x30"}
      - {series: 'assay_keeper_phase{instance="b"}', values: "4x30"}
      - {series: 'assay_keeper_carried_epochs{instance="b"}', values: "1x30"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="claims"}', values: "100x30"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="opened"}', values: "100x30"}
      - {series: 'assay_keeper_epoch_counts{instance="b",of="undecided"}', values: "30x30"}
      - {series: 'assay_keeper_ready{instance="c"}', values: "1x7 0x22"}
      - {series: 'assay_keeper_removed{instance="c"}', values: "1x30"}
      - {series: 'assay_keeper_holds_share{instance="c"}', values: "0x30"}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="AssayKeeperDown",instance="b"}', value: 1}
          - {labels: '{alertname="AssayKeeperRemoved",instance="c"}', value: 1}
  - name: an epoch that is due does not begin
    interval: 1m
    input_series:
      - {series: 'assay_keeper_ready{instance="a"}', values: "1x10"}
      - {series: 'assay_keeper_phase{instance="a"}', values: "1x10"}
      - {series: 'assay_keeper_held{instance="a"}', values: "0x10"}
      - {series: 'assay_keeper_due_seconds{instance="a"}', values: "9000x10"}
      - {series: 'assay_keeper_record_time_seconds{instance="a"}', values: "9000+60x10"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AssayEpochNotBegun"}', value: 1}
  - name: every other alert
    interval: 1m
    input_series:
      - {series: 'assay_keeper_ready{instance="a"}', values: "1x30"}
      - {series: 'assay_keeper_holds_share{instance="a"}', values: "0x30"}
      - {series: 'assay_keeper_phase{instance="a"}', values: "3 4x30"}
      - {series: 'assay_keeper_record_time_seconds{instance="a"}', values: "9000+60x30"}
      - {series: 'assay_keeper_deadline_seconds{instance="a"}', values: "8000x30"}
      - {series: 'assay_keeper_epoch_length_seconds{instance="a"}', values: "1800x30"}
      - {series: 'assay_keeper_epoch{instance="a"}', values: "8x30"}
      - {series: 'assay_keeper_archived_epoch{instance="a"}', values: "6x30"}
      - {series: 'assay_keeper_turned_away_total{instance="a",lane="claims"}', values: "0+6000x30"}
      - {series: 'assay_keeper_epoch_counts{instance="a",of="claims"}', values: "100x30"}
      - {series: 'assay_keeper_epoch_counts{instance="a",of="opened"}', values: "100x30"}
      - {series: 'assay_keeper_epoch_counts{instance="a",of="undecided"}', values: "30x30"}
      - {series: 'assay_keeper_carried_epochs{instance="a"}', values: "0 1x30"}
      - {series: 'assay_keeper_damaged_shares_total{instance="a"}', values: "0 1x30"}
      - {series: 'assay_keeper_log_dropped_lines_total{instance="a"}', values: "0+5x30"}
      - {series: 'process_start_time_seconds{job="assay-keeper",instance="a"}', values: "0+60x30"}
      - {series: 'assay_keeper_certificate_expiry_seconds{instance="a"}', values: "86400x30"}
      - {series: 'assay_host_contact_age_seconds{instance="h"}', values: "0+60x30"}
      - {series: 'assay_host_key_elsewhere{instance="h"}', values: "1x30"}
      - {series: 'assay_host_outdated{instance="h"}', values: "1x30"}
      - {series: 'assay_host_faults_total{instance="h"}', values: "0 1x30"}
      - {series: 'assay_host_log_dropped_lines_total{instance="h"}', values: "0+5x30"}
      - {series: 'assay_host_behind{instance="h"}', values: "1x30"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="AssayEpochStuck"}', value: 1}
          - {labels: '{alertname="AssayEpochOverdue"}', value: 1}
          - {labels: '{alertname="AssayWeightsCarriedOver"}', value: 1}
          - {labels: '{alertname="AssayKeeperRestarting"}', value: 1}
          - {labels: '{alertname="AssayKeeperDamagedShare"}', value: 1}
          - {labels: '{alertname="AssayLogDropped"}', value: 2}
          - {labels: '{alertname="AssayKeeperHasNoShare"}', value: 1}
          - {labels: '{alertname="AssayArchiveBehind"}', value: 1}
          - {labels: '{alertname="AssayKeeperOverloaded"}', value: 1}
          - {labels: '{alertname="AssayManyUndecided"}', value: 1}
          - {labels: '{alertname="AssayCertificateExpiring"}', value: 1}
          - {labels: '{alertname="AssayHostCutOff"}', value: 1}
          - {labels: '{alertname="AssayHostKeyElsewhere"}', value: 1}
          - {labels: '{alertname="AssayHostBehind"}', value: 1}
          - {labels: '{alertname="AssayHostOutdated"}', value: 1}
          - {labels: '{alertname="AssayHostMiscomputes"}', value: 1}
