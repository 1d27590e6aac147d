# Run with: promtool test rules deploy/prometheus-alerts.test.yaml
rule_files: [prometheus-alerts.yaml]
evaluation_interval: 1m
tests:
  - name: One minute of timeouts pages at once, and the page ends five minutes later
    interval: 1m
    input_series:
      - {series: 'shunt_queries_total{type="screen",outcome="ANSWERED"}', values: 0+60000x10 600000+60000x20}
      - {series: 'shunt_queries_total{type="screen",outcome="DEADLINE_EXCEEDED"}', values: 0x10 60000x20}
      - {series: 'shunt_queries_missed_total{type="screen"}', values: 0x10 60000x20}
    promql_expr_test:
      - {eval_time: 10m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'}
      - {eval_time: 11m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntMissBurst"}', value: 1}]}
      - {eval_time: 17m, expr: *firing}

  - name: A lasting miss rate of 0.05% pages
    interval: 1m
    input_series:
      - {series: 'shunt_queries_total{type="screen",outcome="ANSWERED"}', values: 0+60000x20}
      - {series: 'shunt_queries_missed_total{type="screen"}', values: 0+30x20}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - {eval_time: 12m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntMissRateHigh"}', value: 1}]}

  - name: One missed sweep among a few raises nothing
    interval: 1m
    input_series:
      - {series: 'shunt_queries_total{type="sweep",outcome="ANSWERED"}', values: 0+2x30}
      - {series: 'shunt_queries_missed_total{type="sweep"}', values: 0x10 1x20}
    promql_expr_test:
      - {eval_time: 11m, expr: *firing}
      - {eval_time: 22m, expr: *firing}

  - name: Screens with a revoked token page, although they are not misses
    interval: 1m
    input_series:
      - {series: 'shunt_queries_total{type="screen",outcome="UNAUTHENTICATED"}', values: 0+600x10}
      - {series: 'shunt_queries_missed_total{type="screen"}', values: 0x10 0}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntScreensRejected"}', value: 1}]}

  - name: Screens that a gateway rejects page
    interval: 1m
    input_series:
      - {series: 'shunt_gateway_queries_total{type="screen",outcome="INVALID_ARGUMENT"}', values: 0+600x10}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntGatewayScreensRejected"}', value: 1}]}

  - name: Screens that stop arriving raise an alert
    interval: 1m
    input_series:
      - {series: 'shunt_queries_total{type="screen",outcome="ANSWERED"}', values: 0+600x30 18000x20}
    promql_expr_test:
      - {eval_time: 32m, expr: *firing}
      - {eval_time: 36m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntScreensStopped"}', value: 1}]}

  - name: A catalog of three pages when its leader is down
    interval: 1m
    input_series:
      - {series: 'shunt_node_up{node="catalog-0",role="catalog"}', values: 0+0x5}
      - {series: 'shunt_node_up{node="catalog-1",role="catalog"}', values: 1+0x5}
      - {series: 'shunt_node_up{node="catalog-2",role="catalog"}', values: 1+0x5}
      - {series: 'shunt_ready{node="catalog-1",role="catalog"}', values: 1+0x5}
      - {series: 'shunt_ready{node="catalog-2",role="catalog"}', values: 1+0x5}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShuntCatalogHasNoLeader"}', value: 1}
          - {labels: '{alertname="ShuntCatalogMajorityAtRisk"}', value: 1}

  - name: An under-replicated group raises an alert only without a repair
    interval: 1m
    input_series:
      - {series: shunt_under_replicated_groups, values: 1x80}
      - {series: shunt_changing_groups, values: 1x40 0x40}
    promql_expr_test:
      - {eval_time: 39m, expr: *firing}
      - {eval_time: 75m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntGroupsUnderReplicated"}', value: 1}]}

  - name: A copy raises an alert once its progress stops
    interval: 1m
    input_series:
      - {series: 'shunt_storage_copying_groups{node="intake-0"}', values: 1x60}
      - {series: 'shunt_storage_copy_remaining_rows{node="intake-0"}', values: 1000-10x30 700x30}
    promql_expr_test:
      - {eval_time: 30m, expr: *firing}
      - {eval_time: 59m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntCopyStalled"}', value: 1}]}

  - name: Groups that depend on one zone raise an alert after an hour
    interval: 1m
    input_series:
      - {series: shunt_rack_dependent_groups, values: 0x70}
      - {series: shunt_zone_dependent_groups, values: 2x70}
    promql_expr_test:
      - {eval_time: 50m, expr: *firing}
      - {eval_time: 65m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntGroupsNotSpread"}', value: 1}]}

  - name: A conflicted proposal pages until it is rejected, and an overdue one only if that lasts
    interval: 1m
    input_series:
      - {series: 'shunt_proposals_conflicted{node="catalog-0"}', values: 0x4 1x4 0x20}
      - {series: 'shunt_proposals_overdue{node="catalog-0"}', values: 0x11 1 0x4 1x10}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing}
      - {eval_time: 5m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntProposalConflicted"}', value: 1}]}
      - {eval_time: 12m, expr: *firing}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntProposalOverdue"}', value: 1}]}

  - name: A revoked token's proposal pages until it is approved or rejected
    interval: 1m
    input_series:
      - {series: 'shunt_proposals_held{node="catalog-0"}', values: 0x4 1x4 0x4}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntProposalHeld"}', value: 1}]}
      - {eval_time: 12m, expr: *firing}

  - name: An expiring token raises an alert, and so does the end of approval, for a day
    interval: 1m
    input_series:
      - {series: 'shunt_tokens_expiring{node="catalog-0"}', values: 0x1449 1x10 0x1500}
      - {series: 'shunt_approval_last_disabled_timestamp_seconds{node="catalog-0"}', values: 0x1499 90000x1500}
    promql_expr_test:
      - {eval_time: 1445m, expr: *firing}
      - {eval_time: 1455m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntTokenExpiring"}', value: 1}]}
      - {eval_time: 1501m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntApprovalTurnedOff"}', value: 1}]}
      - {eval_time: 2945m, expr: *firing}

  - name: A decision backlog raises a ticket only once it has lasted five minutes
    interval: 1m
    input_series:
      - {series: 'shunt_decision_log_backlog_bytes{node="coordinator-0"}', values: 0x5 900x2 0x5 900x10 0x5}
    promql_expr_test:
      - {eval_time: 8m, expr: *firing}
      - {eval_time: 21m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntDecisionLogBehind"}', value: 1}]}
      - {eval_time: 27m, expr: *firing}

  - name: The gap of each crash raises a ticket for ten minutes
    interval: 1m
    input_series:
      - {series: 'shunt_decision_log_last_gap_seconds{node="coordinator-0"}', values: _x5 290x24 1790x20}
      - {series: 'shunt_decision_log_last_gap_seconds{node="coordinator-1"}', values: 0x50}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing}
      - {eval_time: 6m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntDecisionsNotLogged"}', value: 1}]}
      - {eval_time: 20m, expr: *firing}
      - {eval_time: 32m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntDecisionsNotLogged"}', value: 1}]}
      - {eval_time: 45m, expr: *firing}

  - name: Reads of records that keep failing open a ticket, and one failure does not
    interval: 1m
    input_series:
      - {series: 'shunt_decision_feed_failures_total{node="coordinator-0"}', values: 0 1x40}
      - {series: 'shunt_storage_refused_history_reads_total{node="intake-0"}', values: 0x15 1+1x25}
    promql_expr_test:
      - {eval_time: 14m, expr: *firing}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntDecisionReadsFailing"}', value: 1}]}

  - name: A consumer pages a quarter of the retention after it has stopped, although its coordinator has restarted
    interval: 1m
    input_series:
      - {series: shunt_retention_seconds, values: 3600x40}
      - {series: 'shunt_decision_feed_position_seconds{consumer="archive",partition="0/1",node="coordinator-0"}', values: 0+60x10 stale}
      - {series: 'shunt_decision_feed_position_seconds{consumer="archive",partition="0/1",node="coordinator-1"}', values: _x30 1800+60x10}
    promql_expr_test:
      - {eval_time: 24m, expr: *firing}
      - {eval_time: 27m, expr: *firing, exp_samples: [{labels: '{alertname="ShuntDecisionFeedBehind"}', value: 1}]}
      - {eval_time: 32m, expr: *firing}
