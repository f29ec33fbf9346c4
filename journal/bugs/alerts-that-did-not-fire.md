# Four alerts did not fire for their causes

An independent, model-run test of edges, hooks and alerts found this.

No alert fired for a filter that was lost in mid-flood, for a stuck rule while other floods were being blocked, for an edge that was short of routes, for a failing PagerDuty or Slack, or when every collector was dead.

Each expression read a stand-in: rules that had never been installed, rules and not routes, a hook's place among the events, and a rate that has no series once its collectors are gone.

`floodwall_controller_lacking_rules` now gives what the edges say that they lack, and `floodwall_edge_routes` the routes. A failing call counts in its hook's backlog, and `FloodwallNoFlows` also reads `up`.

The scripts are `edges/lost_filter_raises_no_alert`, `edges/other_floods_hide_a_stuck_rule`, `edges/full_edge_raises_no_budget_alert` and `edges/failing_pager_raises_no_alert`. `monitoring/alerts.test.yml` has the dead collectors.
