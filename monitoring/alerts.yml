# Alerts for a floodwall cluster, scraped as docs/monitoring.md describes. Each has a runbook entry there.
groups:
  - name: floodwall-nodes
    rules:
      # The nodes that `floodwall drain` has said may be away.
      - record: floodwall:drained
        expr: label_replace(max by (node, kind) (floodwall_controller_drained), "instance", "$1", "node", "(.+)")
      - alert: FloodwallNodeDown
        expr: up{job="floodwall"} == 0 unless on (instance) floodwall:drained
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#floodwallnodedown
      - alert: FloodwallNodeNotReady
        expr: floodwall_ready == 0 unless on (instance) floodwall:drained
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but has not caught up"
          runbook: docs/monitoring.md#floodwallnodenotready
      - alert: FloodwallNodeClockWrong
        expr: abs(floodwall_clock_error_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a second off"
          runbook: docs/monitoring.md#floodwallnodeclockwrong
      - alert: FloodwallBackupOld
        expr: min(floodwall_controller_backup_age_seconds) > 2 * 86400 < +Inf
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last backup is over two days old"
          runbook: docs/monitoring.md#floodwallbackupold
  - name: floodwall-collecting
    rules:
      - alert: FloodwallNoFlows
        expr: >-
          sum(rate(floodwall_collector_datagrams_total[1m])) == 0
          or max(up{job="floodwall", role="collector"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No collector receives any flow export"
          runbook: docs/monitoring.md#floodwallnoflows
      - alert: FloodwallCollectorDropping
        expr: rate(floodwall_collector_socket_drops_total[1m]) > 0 or max_over_time(floodwall_collector_behind[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep up with its routers"
          runbook: docs/monitoring.md#floodwallcollectordropping
      - alert: FloodwallDatagramsRefused
        expr: rate(floodwall_collector_refused_datagrams_total[5m]) > 0
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses datagrams: {{ $labels.reason }}"
          runbook: docs/monitoring.md#floodwalldatagramsrefused
      - alert: FloodwallCollectorLosingDeltas
        expr: >-
          (increase(floodwall_collector_abandoned_deltas_total[5m]) > 0
          or increase(floodwall_collector_disk_errors_total[5m]) > 0)
          unless on (instance) floodwall:drained
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver or spool what it counted"
          runbook: docs/monitoring.md#floodwallcollectorlosingdeltas
      - alert: FloodwallExporterSilent
        expr: max by (exporter) (floodwall_exporter_live) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.exporter }} has stopped exporting"
          runbook: docs/monitoring.md#floodwallexportersilent
      - alert: FloodwallExporterLosing
        expr: >-
          rate(floodwall_exporter_lost_total[5m]) > 0
          or rate(floodwall_exporter_agent_drops_total[5m]) > 0
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "Export from {{ $labels.exporter }} is being lost"
          runbook: docs/monitoring.md#floodwallexporterlosing
      - alert: FloodwallExporterUnusable
        expr: >-
          rate(floodwall_exporter_unknown_templates_total[5m]) > 0
          or rate(floodwall_exporter_unknown_rate_records_total[5m]) > 0
          or floodwall_exporter_faults > 0
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "Records from {{ $labels.exporter }} cannot be counted rightly"
          runbook: docs/monitoring.md#floodwallexporterunusable
      - alert: FloodwallExporterSlow
        expr: floodwall_exporter_fast_enough == 0 and floodwall_exporter_live == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.exporter }} exports too late for a block within three seconds"
          runbook: docs/monitoring.md#floodwallexporterslow
  - name: floodwall-aggregating
    rules:
      - alert: FloodwallShardWithoutMajority
        expr: >-
          count by (shard) (up{job="floodwall", role="aggregator"})
          unless sum by (shard) (floodwall_ready{role="aggregator"}) >= 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has fewer than two replicas serving"
          runbook: docs/monitoring.md#floodwallshardwithoutmajority
      - alert: FloodwallReplicaBehind
        expr: avg_over_time(floodwall_aggregator_behind[2m]) > 0.25 unless on (instance) floodwall:drained
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time"
          runbook: docs/monitoring.md#floodwallreplicabehind
      - alert: FloodwallStormTooLarge
        expr: max by (shard) (rate(floodwall_aggregator_overdue_hosts_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has had more new floods at once than it can block in time"
          runbook: docs/monitoring.md#floodwallstormtoolarge
      - alert: FloodwallRecordsTooLate
        expr: max(rate(floodwall_aggregator_too_late_records_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Some records arrive too late for detection"
          runbook: docs/monitoring.md#floodwallrecordstoolate
      - alert: FloodwallRouterMayCountTwice
        expr: max(floodwall_aggregator_suspected_copies) > 0
        labels: {severity: warning}
        annotations:
          summary: "Two exports add up, and may be the same traffic"
          runbook: docs/monitoring.md#floodwallroutermaycounttwice
      - alert: FloodwallWindowsStalled
        expr: >-
          max by (shard) (rate(floodwall_aggregator_windows_complete_total[1m])
          + rate(floodwall_aggregator_windows_partial_total[1m])) == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No window of shard {{ $labels.shard }} settles"
          runbook: docs/monitoring.md#floodwallwindowsstalled
      - alert: FloodwallWindowsPartial
        expr: >-
          max by (shard) (rate(floodwall_aggregator_windows_complete_total[5m])) < 0.9
          unless (
            min by (shard) (sum by (shard, instance) (
              rate(floodwall_aggregator_windows_lacking_total[5m]) unless on (node) floodwall:drained
            )) <= 0.1
            and on () floodwall:drained{kind="collector"}
          )
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of shard {{ $labels.shard }}'s windows are not complete"
          runbook: docs/monitoring.md#floodwallwindowspartial
      - alert: FloodwallMinutesNotSaved
        expr: >-
          (floodwall_archive_failing == 1 or floodwall_archive_unsaved_minutes > 2)
          unless on (instance) floodwall:drained
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save minutes"
          runbook: docs/monitoring.md#floodwallminutesnotsaved
      - alert: FloodwallMinutesDamaged
        expr: delta(floodwall_archive_damaged_minutes[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged minutes on its disk"
          runbook: docs/monitoring.md#floodwallminutesdamaged
      - alert: FloodwallAttacksNotRecorded
        expr: floodwall_attack_records_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room to record attacks"
          runbook: docs/monitoring.md#floodwallattacksnotrecorded
  - name: floodwall-blocking
    rules:
      - alert: FloodwallNoLeader
        expr: count(up{job="floodwall", role="controller"}) unless max(floodwall_controller_has_leader) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The controllers have no leader"
          runbook: docs/monitoring.md#floodwallnoleader
      - alert: FloodwallLeaderUnsteady
        expr: sum(increase(floodwall_controller_elections_won_total[10m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "The controllers keep changing their leader"
          runbook: docs/monitoring.md#floodwallleaderunsteady
      - alert: FloodwallRulesNotInstalled
        expr: >-
          max(floodwall_controller_pending_rules) > 0
          unless max(increase(floodwall_controller_install_seconds_count[1m])) > 0
          unless on () (
            floodwall:drained{kind="enforcer"}
            and on () (floodwall_ready{role="enforcer"} == 1 unless on (instance) floodwall:drained)
            and on () (floodwall_controller_stalled_edges == 0 and floodwall_controller_leads == 1)
          )
          or max(floodwall_controller_lacking_rules) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Rules are not reaching every edge"
          runbook: docs/monitoring.md#floodwallrulesnotinstalled
      - alert: FloodwallEdgeFailing
        expr: >-
          (floodwall_edge_failing == 1 or floodwall_edge_refused_filters > 0)
          unless on (instance) floodwall:drained
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot install its filters"
          runbook: docs/monitoring.md#floodwalledgefailing
      # Ordinary floods stop at nine tenths of the budget.
      - alert: FloodwallRuleBudgetLow
        expr: >-
          max(floodwall_controller_rules / floodwall_controller_rule_budget) > 0.8
          or max(floodwall_edge_routes) / max(floodwall_controller_rule_budget) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The rule budget is nearly spent"
          runbook: docs/monitoring.md#floodwallrulebudgetlow
      - alert: FloodwallControllerOverloaded
        expr: sum(increase(floodwall_controller_shed_lines_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A controller sheds evidence"
          runbook: docs/monitoring.md#floodwallcontrolleroverloaded
      - alert: FloodwallBlockingPaused
        expr: max(floodwall_controller_paused) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Blocking is still paused"
          runbook: docs/monitoring.md#floodwallblockingpaused
      - alert: FloodwallFloodNotStopped
        expr: max(floodwall_controller_unstopped_floods) > 0
        labels: {severity: critical}
        annotations:
          summary: "A flood is getting past its rule"
          runbook: docs/monitoring.md#floodwallfloodnotstopped
      - alert: FloodwallFloodNotBlocked
        expr: max(floodwall_controller_alerts) > 0
        labels: {severity: info}
        annotations:
          summary: "A flood is being reported and not blocked"
          runbook: docs/monitoring.md#floodwallfloodnotblocked
      - alert: FloodwallHookFailing
        expr: >-
          max by (hook) (floodwall_hook_backlog) > 0
          unless sum by (hook) (increase(floodwall_hook_attempts_total{outcome!="failed"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Hook {{ $labels.hook }} takes no events"
          runbook: docs/monitoring.md#floodwallhookfailing
      - alert: FloodwallHookMissedEvents
        expr: >-
          increase(floodwall_hook_lost_events_total[5m]) > 0
          or sum without (outcome) (increase(floodwall_hook_attempts_total{outcome="rejected"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Hook {{ $labels.hook }} rejected or missed events"
          runbook: docs/monitoring.md#floodwallhookmissedevents
