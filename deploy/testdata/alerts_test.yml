# Cases that turn on long times or exact limits. The tests with real nodes raise each alert.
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
      - {series: 'assay_keeper_unbacked_weight_ratio{instance="b"}', values: "0.05x40"}
      - {series: 'assay_keeper_work_rate{instance="b",puzzle="p"}', values: "100x14 91x30"}
      - {series: 'assay_keeper_weighted_work_rate{instance="b",puzzle="p"}', values: "100x14 91x30"}
      - {series: 'assay_keeper_overdue_seconds{instance="b"}', values: "60x40"}
      - {series: 'process_start_time_seconds{job="assay-keeper",instance="a"}', values: "1x7 480x30"}
      - {series: 'assay_keeper_record_time_seconds{instance="b"}', values: "9000+60x40"}
      - {series: 'assay_keeper_overdue_seconds{instance="a"}', values: "0+60x40"}
      - {series: 'assay_keeper_applied_index{instance="a"}', values: "1x40"}
      - {series: 'assay_keeper_applied_index{instance="b"}', values: "2+1x40"}
      - {series: 'assay_keeper_epoch{instance="b"}', values: "7x14 8x30"}
      - {series: 'assay_keeper_archived_epoch{instance="b"}', values: "6x15 7x30"}
      - {series: 'assay_keeper_settled_counts{instance="b",of="accepted"}', values: "100x40"}
      - {series: 'assay_keeper_settled_counts{instance="b",of="upheld"}', values: "10x40"}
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
      - {series: 'assay_keeper_unbacked_weight_ratio{instance="b"}', values: "0.5x30"}
      - {series: 'assay_keeper_work_rate{instance="a",puzzle="p"}', values: "100x30"}
      - {series: 'assay_keeper_weighted_work_rate{instance="a",puzzle="p"}', values: "100x30"}
      - {series: 'assay_keeper_work_rate{instance="b",puzzle="p"}', values: "200x9 50x20"}
      - {series: 'assay_keeper_weighted_work_rate{instance="b",puzzle="p"}', values: "200x9 50x20"}
      - {series: 'assay_keeper_settled_counts{instance="b",of="accepted"}', values: "100x30"}
      - {series: 'assay_keeper_settled_counts{instance="b",of="upheld"}', values: "30x30"}
      - {series: 'up{job="assay-keeper",instance="c"}', values: "1x30"}
      - {series: 'assay_keeper_ready{job="assay-keeper",instance="c"}', values: "1x7 0x22"}
      - {series: 'assay_keeper_removed{job="assay-keeper",instance="c"}', values: "1x30"}
      - {series: 'assay_keeper_holds_share{job="assay-keeper",instance="c"}', values: "0x30"}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="AssayKeeperDown",instance="b"}', value: 1}
          - {labels: '{alertname="AssayKeeperRemoved",instance="c"}', value: 1}
  - name: alerts about the record last through an outage, and a removed keeper's successor is not taken for it
    interval: 1m
    input_series:
      - {series: 'up{job="assay-keeper",instance="a"}', values: "1x60"}
      - {series: 'assay_keeper_ready{job="assay-keeper",instance="a"}', values: "1x19 0x9 1x30"}
      - {series: 'assay_keeper_listed{job="assay-keeper",instance="a",keeper="1"}', values: "1x60"}
      - {series: 'assay_keeper_listed{job="assay-keeper",instance="a",keeper="3"}', values: "1x60"}
      - {series: 'assay_keeper_module_fails{job="assay-keeper",instance="a"}', values: "1x34 0x25"}
      - {series: 'assay_keeper_work_rate{job="assay-keeper",instance="a",puzzle="p"}', values: "100 50x33 stale"}
      - {series: 'assay_keeper_weighted_work_rate{job="assay-keeper",instance="a",puzzle="p"}', values: "100 50x33 stale"}
      - {series: 'assay_keeper_work_rate{job="assay-keeper",instance="a",puzzle="q"}', values: "_x35 10x25"}
      - {series: 'assay_keeper_weighted_work_rate{job="assay-keeper",instance="a",puzzle="q"}', values: "_x35 10x25"}
      - {series: 'assay_keeper_settled_counts{job="assay-keeper",instance="a",of="accepted"}', values: "100x60"}
      - {series: 'assay_keeper_settled_counts{job="assay-keeper",instance="a",of="upheld"}', values: "30x34 0x25"}
      - {series: 'up{job="assay-keeper",instance="b"}', values: "1 0x38 1 0x20"}
      - {series: 'assay_keeper_id{job="assay-keeper",instance="b"}', values: "2 stale _x38 3 stale"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",instance!="a"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="AssayNoQuorum"}', value: 1}
          - {labels: '{alertname="AssayModuleFails"}', value: 1}
          - {labels: '{alertname="AssayWorkFell"}', value: 1}
          - {labels: '{alertname="AssayManyUndecided"}', value: 1}
          - {labels: '{alertname="AssayKeeperRemoved"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="AssayKeeperDown",instance="b"}', value: 1}
  - name: rare events in processes that have run for long fire for a while
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="a"}', values: "-9000x90"}
      - {series: 'process_start_time_seconds{instance="h"}', values: "-9000x90"}
      - {series: 'assay_keeper_damaged_shares_total{instance="a"}', values: "1x4 2x85"}
      - {series: 'assay_keeper_log_dropped_lines_total{instance="a"}', values: "1x4 2x85"}
      - {series: 'assay_host_faults_total{instance="h"}', values: "1x4 2x85"}
      - {series: 'assay_host_log_dropped_lines_total{instance="h"}', values: "1x4 2x85"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AssayKeeperDamagedShare"}', value: 1}
          - {labels: '{alertname="AssayHostMiscomputes"}', value: 1}
          - {labels: '{alertname="AssayLogDropped"}', value: 2}
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}
