# Alert rules for the scrape job in prometheus.yaml.
groups:
  - name: shunt
    rules:
      - alert: ShuntScrapeFailing
        expr: max(up{job="shunt"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator answers the scrape, so the other alerts cannot fire. All are down, or the catalog has no majority.

      - alert: ShuntMissBurst
        expr: >
          sum by (type) (rate(shunt_queries_missed_total[5m])) / sum by (type) (rate(shunt_queries_total[5m])) > 0.01
          and sum by (type) (increase(shunt_queries_missed_total[5m])) >= 10
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.type }} queries were refused or timed out in 5 minutes."

      - alert: ShuntScreensRejected
        expr: >
          sum(rate(shunt_queries_total{type="screen",
            outcome=~"INVALID_ARGUMENT|OUTSIDE_RETENTION|UNAUTHENTICATED|PERMISSION_DENIED|LIMIT_EXCEEDED"}[2m]))
          / sum(rate(shunt_queries_total{type="screen"}[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of screens get no verdict, because their token or content is invalid."

      # Needs a scrape of each gateway's /metrics, from the gateway's machine.
      - alert: ShuntGatewayScreensRejected
        expr: >
          sum(rate(shunt_gateway_queries_total{type="screen",
            outcome=~"INVALID_ARGUMENT|OUTSIDE_RETENTION|UNAUTHENTICATED|PERMISSION_DENIED|LIMIT_EXCEEDED"}[2m]))
          / sum(rate(shunt_gateway_queries_total{type="screen"}[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the gateways' screens get no verdict, because their token or content is invalid."

      - alert: ShuntScreensStopped
        expr: >
          sum(rate(shunt_queries_total{type="screen"}[5m])) == 0
          and sum(rate(shunt_queries_total{type="screen"}[1h])) > 1
        labels: {severity: ticket}
        annotations:
          summary: No screen has arrived for 5 minutes. Unless the belts have stopped, their controllers cannot reach Shunt.

      - alert: ShuntMissRateHigh
        expr: >
          sum by (type) (rate(shunt_queries_missed_total[5m])) / sum by (type) (rate(shunt_queries_total[5m])) > 0.0001
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.type }} queries are refused or time out."

      - alert: ShuntCatalogHasNoLeader
        expr: (max(shunt_catalog_leader) or 0 * max(shunt_node_up)) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The catalog has no leader, so rules cannot change.

      - alert: ShuntCatalogMajorityAtRisk
        expr: >
          (sum(shunt_ready{role="catalog"}) or vector(0)) < count(shunt_node_up{role="catalog"})
          and (sum(shunt_ready{role="catalog"}) or vector(0)) - 1 <= count(shunt_node_up{role="catalog"}) / 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} catalog replicas are ready. Without a majority, every query is refused."

      - alert: ShuntNodeUnreachable
        expr: shunt_node_up == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} in rack {{ $labels.rack }} does not answer."

      - alert: ShuntNodeNotReady
        expr: shunt_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has not caught up. `shunt status` shows what it waits for."

      - alert: ShuntRuleVersionLag
        expr: scalar(max(shunt_rule_version{role="catalog"} offset 1m)) - shunt_rule_version > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} rule versions behind."

      - alert: ShuntMatcherUpgradeRefused
        expr: max(shunt_catalog_matcher_upgrade_refused) > 0
        labels: {severity: ticket}
        annotations:
          summary: The rules keep an earlier matcher, because they would not fit into a worker under the newest. See Matching versions in matching.md.

      - alert: ShuntCatalogHistoryLong
        expr: max(shunt_catalog_versions) > 100000
        labels: {severity: ticket}
        annotations:
          summary: "The catalog has {{ $value }} rule versions, and never truncates them. See Start a new history in recovery.md."

      - alert: ShuntJoinCapacityLow
        expr: avg(avg_over_time(shunt_worker_utilization{role=~"rule|mixed"}[5m])) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Join workers are {{ $value | humanizePercentage }} busy, which leaves little room for replans."

      - alert: ShuntDecisionLogBehind
        expr: min_over_time(shunt_decision_log_backlog_bytes[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "No replica group confirms the decision records of {{ $labels.node }}. Its queries fail once its spool is full."

      - alert: ShuntDecisionsNotLogged
        expr: >-
          shunt_decision_log_last_gap_seconds > 0
          unless shunt_decision_log_last_gap_seconds == shunt_decision_log_last_gap_seconds offset 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has reported a gap in its decision records, after a crash or the loss of files."

      # The range outlasts a coordinator's restart, after which a consumer that has stopped has no series.
      - alert: ShuntDecisionFeedBehind
        expr: >-
          time() - max by (consumer, partition) (max_over_time(shunt_decision_feed_position_seconds[7d]))
          > scalar(max(shunt_retention_seconds)) / 4
        labels: {severity: page}
        annotations:
          summary: "The feed consumer {{ $labels.consumer }} is {{ $value | humanizeDuration }} behind. Its backlog expires with the retention."

      # A consumer that has never got a page has no position.
      - alert: ShuntDecisionReadsFailing
        expr: >-
          increase(shunt_decision_feed_failures_total[5m]) > 0
          or increase(shunt_storage_refused_history_reads_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps failing reads of decision records, because replicas are down or overloaded."

      - alert: ShuntGroupsUnderReplicated
        expr: max(shunt_under_replicated_groups) > 0 and max(shunt_changing_groups) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replica groups lack a member, and none is being repaired. See placement.md."

      - alert: ShuntCopyStalled
        expr: shunt_storage_copying_groups > 0 and changes(shunt_storage_copy_remaining_rows[10m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The copy to {{ $labels.node }} makes no progress. Check its free space, and run shunt status."

      - alert: ShuntGroupsNotSpread
        expr: max(shunt_rack_dependent_groups) > 0 or max(shunt_zone_dependent_groups) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "One rack or zone could break the quorum of {{ $value }} replica groups. Add nodes, and run shunt cluster rebalance."

      - alert: ShuntScanDiskDamaged
        expr: shunt_storage_corruptions_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found damaged scan files since its start. Check its disk."

      - alert: ShuntCertificateExpiring
        expr: min by (certificate) (shunt_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}. See Renew certificates in security.md."

      - alert: ShuntTokenExpiring
        expr: max(shunt_tokens_expiring) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} tokens expire soon, or have expired. Find them with shunt token list, replace them, and revoke them."

      - alert: ShuntProposalConflicted
        expr: max(shunt_proposals_conflicted) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} approved rule changes will not be applied, because they conflict. Run shunt rules proposals."

      - alert: ShuntProposalHeld
        expr: max(shunt_proposals_held) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} rule changes wait for a new approval, because a token was revoked. Run shunt rules proposals."

      - alert: ShuntProposalOverdue
        expr: max(shunt_proposals_overdue) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} rule changes are past their activate_at, and are not applied. Run shunt rules proposals."

      - alert: ShuntApprovalTurnedOff
        expr: max(shunt_approval_last_disabled_timestamp_seconds) > time() - 86400
        labels: {severity: ticket}
        annotations:
          summary: "require_approval was turned off within the last day. shunt audit names the operator."

      - alert: ShuntWorkerNotScoring
        expr: shunt_scorers_missing == 1 or shunt_scorer_broken == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} lacks the active scorers, or they fail on it. Run shunt status."

      - alert: ShuntInternalErrors
        expr: >
          increase(shunt_event_loop_errors_total[10m]) > 0
          or increase(shunt_queries_total{outcome="INTERNAL"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} had an internal error. Its log has the cause."
