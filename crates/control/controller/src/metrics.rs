//! What a controller reports about itself.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;

use floodwall_model::{NodeName, Plan, Time};
use floodwall_node::Monitor;
use floodwall_rules::Ledger;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Metric;
use serde::Serialize;

use crate::Drains;

pub(crate) struct Metrics {
    pub(crate) leads: Gauge,
    pub(crate) has_leader: Gauge,
    pub(crate) elections_won: Counter,
    pub(crate) plan_version: Gauge,
    pub(crate) log_bytes: Gauge,
    pub(crate) stalled_edges: Gauge,
    pub(crate) lacking_rules: Gauge,
    pub(crate) unstopped_floods: Gauge,
    pub(crate) provisional_filters: Counter,
    pub(crate) failed_commits: Counter,
    pub(crate) shed_lines: Counter,
    pub(crate) commit_seconds: Histogram,
    pub(crate) backup_age: Gauge<f64, AtomicU64>,
    rules: Gauge,
    pending_rules: Gauge,
    rule_budget: Gauge,
    alerts: Gauge,
    paused: Gauge,
    drained: Family<[(&'static str, String); 2], Gauge>,
    /// The nodes that `drained` has.
    drained_nodes: BTreeSet<NodeName>,
    install_seconds: Histogram,
}

impl Metrics {
    pub(crate) fn new(monitor: &Monitor) -> Self {
        fn add<M: Metric + Clone + Default>(monitor: &Monitor, name: &str, help: &str) -> M {
            let metric = M::default();
            monitor.register(&format!("controller_{name}"), help, metric.clone());
            metric
        }
        let commit_seconds = Histogram::new(exponential_buckets(0.001, 2.0, 13));
        let help = "From the leader's decision until it is committed";
        monitor.register("controller_commit_seconds", help, commit_seconds.clone());
        let install_seconds = Histogram::new(exponential_buckets(0.001, 2.0, 15));
        let help = "From a flood's detection until every enforcer has its rule";
        monitor.register("controller_install_seconds", help, install_seconds.clone());
        let backup_age: Gauge<f64, AtomicU64> = add(
            monitor,
            "backup_age_seconds",
            "Since the last sound backup began, or infinite if none is known",
        );
        backup_age.set(f64::INFINITY);
        Self {
            leads: add(monitor, "leads", "Whether this controller is the leader"),
            has_leader: add(monitor, "has_leader", "Whether this controller is in touch with a leader"),
            elections_won: add(monitor, "elections_won", "Times that this controller has become the leader"),
            rules: add(monitor, "rules", "Rules in force"),
            alerts: add(monitor, "alerts", "Floods that are going on and not blocked"),
            plan_version: add(monitor, "plan_version", "The version of the newest plan"),
            log_bytes: add(monitor, "log_bytes", "The part of the Raft log that no snapshot has replaced"),
            provisional_filters: add(monitor, "provisional_filters", "Filters sent ahead of their commit"),
            failed_commits: add(monitor, "failed_commits", "Decisions of this leader that found no majority"),
            shed_lines: add(
                monitor,
                "shed_lines",
                "Lines of evidence and of edges' reports that it had no time for",
            ),
            pending_rules: add(monitor, "pending_rules", "Rules that are not yet at every enforcer"),
            stalled_edges: add(monitor, "stalled_edges", "Undrained edges that new rules are not reaching"),
            lacking_rules: add(
                monitor,
                "lacking_rules",
                "The most rules that an undrained edge says it lacks",
            ),
            unstopped_floods: add(
                monitor,
                "unstopped_floods",
                "Floods that get past their rules, by the edges' counters",
            ),
            rule_budget: add(monitor, "rule_budget", "The most rules that may be in force"),
            paused: add(monitor, "paused", "Whether an operator has paused blocking"),
            drained: add(monitor, "drained", "The nodes that are drained for planned work"),
            backup_age,
            drained_nodes: BTreeSet::new(),
            commit_seconds,
            install_seconds,
        }
    }

    pub(crate) fn observe(&self, ledger: &Ledger, plan: &Plan) {
        self.rules.set(ledger.rules().len() as i64);
        self.rule_budget.set(plan.policy.budget.into());
        self.alerts.set(ledger.unanswered() as i64);
        self.paused.set(ledger.is_paused().into());
    }

    /// With no plan, it shows none. The label is not `role`, which Prometheus gives the controller's own.
    pub(crate) fn observe_drains(&mut self, drains: &Drains, plan: Option<&Plan>, now: Time) {
        let shown = drains.in_force(now).filter(|_| plan.is_some());
        let nodes = BTreeSet::from_iter(shown.flat_map(|drain| drain.nodes.iter().cloned()));
        if nodes != self.drained_nodes {
            self.drained.clear();
            for it in plan.iter().flat_map(|plan| &plan.members).filter(|it| nodes.contains(&it.name)) {
                self.drained
                    .get_or_create(&[("node", it.name.to_string()), ("kind", it.role.to_string())])
                    .set(1);
            }
            self.drained_nodes = nodes;
        }
    }

    pub(crate) fn observe_installations(&self, (pending, took_ms): (usize, Vec<i64>)) {
        self.pending_rules.set(pending as i64);
        took_ms.into_iter().for_each(|ms| self.install_seconds.observe(ms as f64 / 1000.0));
    }
}

/// A controller's part of its health report.
#[derive(Serialize)]
pub(crate) struct Detail {
    pub(crate) leader: Option<NodeName>,
    pub(crate) caught_up: bool,
    /// Why it takes no part in commits, or that it is overloaded.
    pub(crate) trouble: Option<String>,
}
