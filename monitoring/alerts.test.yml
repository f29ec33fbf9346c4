# For `promtool test rules`. Each fault begins after ten healthy minutes.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'up{job="floodwall",instance="collector-0"}', values: 1x59 0x70}
    alert_rule_test:
      - {alertname: FloodwallNodeDown, eval_time: 9m50s}
      - alertname: FloodwallNodeDown
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", job: "floodwall", instance: "collector-0"}
            exp_annotations:
              summary: "collector-0 does not answer"
              runbook: docs/monitoring.md#floodwallnodedown
  - interval: 10s
    input_series:
      - {series: 'floodwall_ready{instance="controller-1"}', values: 1x59 0x70}
    alert_rule_test:
      - {alertname: FloodwallNodeNotReady, eval_time: 9m50s}
      - alertname: FloodwallNodeNotReady
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "controller-1"}
            exp_annotations:
              summary: "controller-1 runs but has not caught up"
              runbook: docs/monitoring.md#floodwallnodenotready
  - interval: 10s
    input_series:
      - {series: 'floodwall_clock_error_seconds{instance="controller-1"}', values: 0.2x59 -5x70}
    alert_rule_test:
      - {alertname: FloodwallNodeClockWrong, eval_time: 9m50s}
      - alertname: FloodwallNodeClockWrong
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "controller-1"}
            exp_annotations:
              summary: "The clock of controller-1 is over a second off"
              runbook: docs/monitoring.md#floodwallnodeclockwrong
  - interval: 10s
    input_series:
      - {series: 'floodwall_collector_datagrams_total{instance="collector-0"}', values: 0+100x59 5900x70}
    alert_rule_test:
      - {alertname: FloodwallNoFlows, eval_time: 9m50s}
      - alertname: FloodwallNoFlows
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "No collector receives any flow export"
              runbook: docs/monitoring.md#floodwallnoflows
  - interval: 10s
    input_series:
      - {series: 'floodwall_collector_socket_drops_total{instance="collector-0"}', values: 7x59 7+50x70}
    alert_rule_test:
      - {alertname: FloodwallCollectorDropping, eval_time: 9m50s}
      - alertname: FloodwallCollectorDropping
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "collector-0"}
            exp_annotations:
              summary: "collector-0 cannot keep up with its routers"
              runbook: docs/monitoring.md#floodwallcollectordropping
  - interval: 10s
    input_series:
      - {series: 'floodwall_collector_refused_datagrams_total{instance="collector-0",reason="not_allowed"}', values: 7x59 7+50x70}
    alert_rule_test:
      - {alertname: FloodwallDatagramsRefused, eval_time: 9m50s}
      - alertname: FloodwallDatagramsRefused
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "collector-0", reason: "not_allowed"}
            exp_annotations:
              summary: "collector-0 refuses datagrams: not_allowed"
              runbook: docs/monitoring.md#floodwalldatagramsrefused
  - interval: 10s
    input_series:
      - {series: 'floodwall_collector_abandoned_deltas_total{instance="collector-0"}', values: 0x59 0+5x70}
    alert_rule_test:
      - {alertname: FloodwallCollectorLosingDeltas, eval_time: 9m50s}
      - alertname: FloodwallCollectorLosingDeltas
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "collector-0"}
            exp_annotations:
              summary: "collector-0 cannot deliver or spool what it counted"
              runbook: docs/monitoring.md#floodwallcollectorlosingdeltas
  - interval: 10s
    input_series:
      - {series: 'floodwall_exporter_live{instance="collector-0",exporter="192.0.2.1"}', values: 0x130}
      - {series: 'floodwall_exporter_live{instance="collector-1",exporter="192.0.2.1"}', values: 1x59 0x70}
    alert_rule_test:
      - {alertname: FloodwallExporterSilent, eval_time: 9m50s}
      - alertname: FloodwallExporterSilent
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", exporter: "192.0.2.1"}
            exp_annotations:
              summary: "Router 192.0.2.1 has stopped exporting"
              runbook: docs/monitoring.md#floodwallexportersilent
  - interval: 10s
    input_series:
      - {series: 'floodwall_exporter_lost_total{exporter="192.0.2.1"}', values: 3x59 3+9x70}
    alert_rule_test:
      - {alertname: FloodwallExporterLosing, eval_time: 9m50s}
      - alertname: FloodwallExporterLosing
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", exporter: "192.0.2.1"}
            exp_annotations:
              summary: "Export from 192.0.2.1 is being lost"
              runbook: docs/monitoring.md#floodwallexporterlosing
  - interval: 10s
    input_series:
      - {series: 'floodwall_exporter_unknown_rate_records_total{exporter="192.0.2.1"}', values: 3x59 3+9x70}
    alert_rule_test:
      - {alertname: FloodwallExporterUnusable, eval_time: 9m50s}
      - alertname: FloodwallExporterUnusable
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", exporter: "192.0.2.1"}
            exp_annotations:
              summary: "Records from 192.0.2.1 cannot be counted rightly"
              runbook: docs/monitoring.md#floodwallexporterunusable
  - interval: 10s
    input_series:
      - {series: 'floodwall_exporter_fast_enough{exporter="192.0.2.1"}', values: 1x59 0x70}
      - {series: 'floodwall_exporter_live{exporter="192.0.2.1"}', values: 1x130}
    alert_rule_test:
      - {alertname: FloodwallExporterSlow, eval_time: 9m50s}
      - alertname: FloodwallExporterSlow
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", exporter: "192.0.2.1"}
            exp_annotations:
              summary: "Router 192.0.2.1 exports too late for a block within three seconds"
              runbook: docs/monitoring.md#floodwallexporterslow
  - interval: 10s
    input_series:
      - {series: 'up{job="floodwall",role="aggregator",shard="0",instance="a"}', values: 1x130}
      - {series: 'floodwall_ready{role="aggregator",shard="0",instance="a"}', values: 1x130}
      - {series: 'floodwall_ready{role="aggregator",shard="0",instance="b"}', values: 1x59 stale}
    alert_rule_test:
      - {alertname: FloodwallShardWithoutMajority, eval_time: 9m50s}
      - alertname: FloodwallShardWithoutMajority
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical", shard: "0"}
            exp_annotations:
              summary: "Shard 0 has fewer than two replicas serving"
              runbook: docs/monitoring.md#floodwallshardwithoutmajority
  - interval: 10s
    input_series:
      - {series: 'floodwall_aggregator_windows_complete_total{shard="0"}', values: 0+10x59 590x70}
      - {series: 'floodwall_aggregator_windows_partial_total{shard="0"}', values: 0x130}
    alert_rule_test:
      - {alertname: FloodwallWindowsStalled, eval_time: 9m50s}
      - alertname: FloodwallWindowsStalled
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical", shard: "0"}
            exp_annotations:
              summary: "No window of shard 0 settles"
              runbook: docs/monitoring.md#floodwallwindowsstalled
  - interval: 10s
    input_series:
      - {series: 'floodwall_aggregator_windows_complete_total{shard="0"}', values: 0+10x59 590+2x70}
    alert_rule_test:
      - {alertname: FloodwallWindowsPartial, eval_time: 9m50s}
      - alertname: FloodwallWindowsPartial
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", shard: "0"}
            exp_annotations:
              summary: "Over a tenth of shard 0's windows are not complete"
              runbook: docs/monitoring.md#floodwallwindowspartial
  - interval: 10s
    input_series:
      - {series: 'floodwall_archive_failing{instance="aggregator-0-1"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallMinutesNotSaved, eval_time: 9m50s}
      - alertname: FloodwallMinutesNotSaved
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical", instance: "aggregator-0-1"}
            exp_annotations:
              summary: "aggregator-0-1 cannot save minutes"
              runbook: docs/monitoring.md#floodwallminutesnotsaved
  - interval: 10s
    input_series:
      - {series: 'floodwall_attack_records_full{instance="controller-0"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallAttacksNotRecorded, eval_time: 9m50s}
      - alertname: FloodwallAttacksNotRecorded
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical", instance: "controller-0"}
            exp_annotations:
              summary: "controller-0 has no room to record attacks"
              runbook: docs/monitoring.md#floodwallattacksnotrecorded
  - interval: 10s
    input_series:
      - {series: 'floodwall_archive_damaged_minutes{instance="aggregator-0-1"}', values: 0x119 1x10}
    alert_rule_test:
      - {alertname: FloodwallMinutesDamaged, eval_time: 9m50s}
      - alertname: FloodwallMinutesDamaged
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "aggregator-0-1"}
            exp_annotations:
              summary: "aggregator-0-1 found damaged minutes on its disk"
              runbook: docs/monitoring.md#floodwallminutesdamaged
  - interval: 10s
    input_series:
      - {series: 'up{job="floodwall",role="controller",instance="c"}', values: 1x130}
      - {series: 'floodwall_controller_has_leader{instance="c"}', values: 1x59 stale}
    alert_rule_test:
      - {alertname: FloodwallNoLeader, eval_time: 9m50s}
      - alertname: FloodwallNoLeader
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "The controllers have no leader"
              runbook: docs/monitoring.md#floodwallnoleader
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_elections_won_total{instance="c"}', values: 1x59 1+1x70}
    alert_rule_test:
      - {alertname: FloodwallLeaderUnsteady, eval_time: 9m50s}
      - alertname: FloodwallLeaderUnsteady
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The controllers keep changing their leader"
              runbook: docs/monitoring.md#floodwallleaderunsteady
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_pending_rules{instance="c"}', values: 2x130}
      - {series: 'floodwall_controller_install_seconds_count{instance="c"}', values: 0+5x59 295x70}
    alert_rule_test:
      - {alertname: FloodwallRulesNotInstalled, eval_time: 9m50s}
      - alertname: FloodwallRulesNotInstalled
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Rules are not reaching every edge"
              runbook: docs/monitoring.md#floodwallrulesnotinstalled
  - interval: 10s
    input_series:
      - {series: 'floodwall_edge_failing{instance="enforcer-0"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallEdgeFailing, eval_time: 9m50s}
      - alertname: FloodwallEdgeFailing
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "critical", instance: "enforcer-0"}
            exp_annotations:
              summary: "enforcer-0 cannot install its filters"
              runbook: docs/monitoring.md#floodwalledgefailing
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_rules{instance="c"}', values: 2300x59 2700x70}
      - {series: 'floodwall_controller_rule_budget{instance="c"}', values: 3000x130}
    alert_rule_test:
      - {alertname: FloodwallRuleBudgetLow, eval_time: 9m50s}
      - alertname: FloodwallRuleBudgetLow
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The rule budget is nearly spent"
              runbook: docs/monitoring.md#floodwallrulebudgetlow
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_paused{instance="c"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallBlockingPaused, eval_time: 9m50s}
      - alertname: FloodwallBlockingPaused
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "Blocking is still paused"
              runbook: docs/monitoring.md#floodwallblockingpaused
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_unstopped_floods{instance="c"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallFloodNotStopped, eval_time: 9m50s}
      - alertname: FloodwallFloodNotStopped
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "A flood is getting past its rule"
              runbook: docs/monitoring.md#floodwallfloodnotstopped
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_alerts{instance="c"}', values: 0x59 1x70}
    alert_rule_test:
      - {alertname: FloodwallFloodNotBlocked, eval_time: 9m50s}
      - alertname: FloodwallFloodNotBlocked
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "info"}
            exp_annotations:
              summary: "A flood is being reported and not blocked"
              runbook: docs/monitoring.md#floodwallfloodnotblocked
  - interval: 10s
    input_series:
      - {series: 'floodwall_hook_backlog{hook="noc"}', values: 4x130}
      - {series: 'floodwall_hook_attempts_total{hook="noc",outcome="delivered"}', values: 0+5x59 295x70}
      - {series: 'floodwall_hook_attempts_total{hook="noc",outcome="failed"}', values: 0+1x130}
    alert_rule_test:
      - {alertname: FloodwallHookFailing, eval_time: 9m50s}
      - alertname: FloodwallHookFailing
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", hook: "noc"}
            exp_annotations:
              summary: "Hook noc takes no events"
              runbook: docs/monitoring.md#floodwallhookfailing
  - interval: 10s
    input_series:
      - {series: 'floodwall_hook_attempts_total{hook="noc",outcome="rejected"}', values: 0x59 0+1x70}
    alert_rule_test:
      - {alertname: FloodwallHookMissedEvents, eval_time: 9m50s}
      - alertname: FloodwallHookMissedEvents
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", hook: "noc"}
            exp_annotations:
              summary: "Hook noc rejected or missed events"
              runbook: docs/monitoring.md#floodwallhookmissedevents
  - interval: 1m
    input_series:
      - {series: floodwall_controller_shed_lines_total, values: "0 0 0 900x10"}
    alert_rule_test:
      - {alertname: FloodwallControllerOverloaded, eval_time: 2m}
      - alertname: FloodwallControllerOverloaded
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "A controller sheds evidence"
              runbook: docs/monitoring.md#floodwallcontrolleroverloaded
      - {alertname: FloodwallControllerOverloaded, eval_time: 10m}
  - interval: 10s
    input_series:
      - {series: 'floodwall_aggregator_behind{instance="aggregator-0-1"}', values: 0x59 1x70}
      - {series: 'floodwall_aggregator_suspected_copies{instance="aggregator-0-1"}', values: 0x59 1x70}
      - {series: 'floodwall_aggregator_too_late_records_total{instance="aggregator-0-1"}', values: 0x59 5+5x70}
      - {series: 'floodwall_aggregator_overdue_hosts_total{instance="aggregator-0-1", shard="0"}', values: 0x59 900x70}
    alert_rule_test:
      - {alertname: FloodwallStormTooLarge, eval_time: 9m50s}
      - alertname: FloodwallStormTooLarge
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: "warning", shard: "0"}
            exp_annotations:
              summary: "Shard 0 has had more new floods at once than it can block in time"
              runbook: docs/monitoring.md#floodwallstormtoolarge
      - {alertname: FloodwallStormTooLarge, eval_time: 16m}
      - {alertname: FloodwallReplicaBehind, eval_time: 9m50s}
      - {alertname: FloodwallRecordsTooLate, eval_time: 9m50s}
      - alertname: FloodwallReplicaBehind
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "aggregator-0-1"}
            exp_annotations:
              summary: "aggregator-0-1 is short of processor time"
              runbook: docs/monitoring.md#floodwallreplicabehind
      - {alertname: FloodwallRouterMayCountTwice, eval_time: 9m50s}
      - alertname: FloodwallRouterMayCountTwice
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "Two exports add up, and may be the same traffic"
              runbook: docs/monitoring.md#floodwallroutermaycounttwice
      - alertname: FloodwallRecordsTooLate
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "Some records arrive too late for detection"
              runbook: docs/monitoring.md#floodwallrecordstoolate
  - name: a drain hides no partial windows or missing rules that have another cause
    interval: 10s
    input_series:
      - {series: 'floodwall_controller_drained{node="collector-0",kind="collector"}', values: 1x150}
      - {series: 'floodwall_controller_drained{node="enforcer-0",kind="enforcer"}', values: 1x150}
      - {series: 'floodwall_ready{instance="enforcer-1",role="enforcer"}', values: 1x150}
      - {series: 'floodwall_controller_pending_rules{instance="controller-1"}', values: 1x150}
      - {series: 'floodwall_controller_leads{instance="controller-1"}', values: 1x150}
      - {series: 'floodwall_controller_stalled_edges{instance="controller-1"}', values: 1x150}
      - {series: 'floodwall_controller_stalled_edges{instance="controller-2"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_complete_total{shard="0"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0",node="collector-0"}', values: 0+10x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0",node="collector-1"}', values: 0+2x150}
    alert_rule_test:
      - alertname: FloodwallWindowsPartial
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: "warning", shard: "0"}
            exp_annotations:
              summary: "Over a tenth of shard 0's windows are not complete"
              runbook: docs/monitoring.md#floodwallwindowspartial
      - alertname: FloodwallRulesNotInstalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Rules are not reaching every edge"
              runbook: docs/monitoring.md#floodwallrulesnotinstalled
  - name: a drain quiets its own nodes' alarms while it lasts, but not that no edge is left
    interval: 10s
    input_series:
      - {series: 'floodwall_controller_drained{instance="controller-1",node="collector-0",kind="collector"}', values: 1x120 stale}
      - {series: 'floodwall_controller_drained{instance="controller-2",node="collector-0",kind="collector"}', values: 1x120 stale}
      - {series: 'floodwall_controller_drained{instance="controller-1",node="enforcer-0",kind="enforcer"}', values: 1x150}
      - {series: 'up{job="floodwall",instance="collector-0"}', values: 0x150}
      - {series: 'floodwall_ready{instance="enforcer-0",role="enforcer"}', values: 0x150}
      - {series: 'floodwall_ready{instance="enforcer-1",role="enforcer"}', values: 1x120 stale}
      - {series: 'floodwall_edge_failing{instance="enforcer-0"}', values: 1x150}
      - {series: 'floodwall_controller_pending_rules{instance="controller-1"}', values: 1x150}
      - {series: 'floodwall_controller_leads{instance="controller-1"}', values: 1x150}
      - {series: 'floodwall_controller_stalled_edges{instance="controller-1"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_complete_total{shard="0"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0",instance="a"}', values: 0x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0",instance="a",node="collector-0"}', values: 0+10x150}
      - {series: 'floodwall_aggregator_windows_lacking_total{shard="0",instance="cut-off"}', values: 0+10x150}
    alert_rule_test:
      - {alertname: FloodwallNodeDown, eval_time: 19m}
      - {alertname: FloodwallNodeNotReady, eval_time: 19m}
      - {alertname: FloodwallEdgeFailing, eval_time: 19m}
      - {alertname: FloodwallWindowsPartial, eval_time: 19m}
      - {alertname: FloodwallRulesNotInstalled, eval_time: 19m}
      - alertname: FloodwallNodeDown
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: "warning", job: "floodwall", instance: "collector-0"}
            exp_annotations:
              summary: "collector-0 does not answer"
              runbook: docs/monitoring.md#floodwallnodedown
      - alertname: FloodwallRulesNotInstalled
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Rules are not reaching every edge"
              runbook: docs/monitoring.md#floodwallrulesnotinstalled
  - name: a lacking rule, a lack of routes and dead collectors alert while other floods are being blocked
    interval: 10s
    input_series:
      - {series: 'floodwall_controller_lacking_rules{instance="c"}', values: 1x40}
      - {series: 'floodwall_controller_install_seconds_count{instance="c"}', values: 0+5x40}
      - {series: 'floodwall_controller_rules{instance="c"}', values: 18x40}
      - {series: 'floodwall_controller_rule_budget{instance="c"}', values: 100x40}
      - {series: 'floodwall_edge_routes{instance="enforcer-0"}', values: 90x40}
      - {series: 'up{job="floodwall",role="collector",instance="collector-0"}', values: 0x40}
    alert_rule_test:
      - alertname: FloodwallRulesNotInstalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Rules are not reaching every edge"
              runbook: docs/monitoring.md#floodwallrulesnotinstalled
      - alertname: FloodwallRuleBudgetLow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The rule budget is nearly spent"
              runbook: docs/monitoring.md#floodwallrulebudgetlow
      - alertname: FloodwallNoFlows
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "No collector receives any flow export"
              runbook: docs/monitoring.md#floodwallnoflows
  - interval: 10s
    input_series:
      - {series: 'floodwall_controller_backup_age_seconds{instance="controller-0"}', values: 172200+10x130}
    alert_rule_test:
      - {alertname: FloodwallBackupOld, eval_time: 9m50s}
      - alertname: FloodwallBackupOld
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The last backup is over two days old"
              runbook: docs/monitoring.md#floodwallbackupold
