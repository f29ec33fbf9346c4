//! What a controller reports about itself.

use floodwall_model::NodeName;
use floodwall_node::Monitor;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Metric;
use serde::Serialize;

pub(crate) struct Metrics {
    pub(crate) leads: Gauge,
    pub(crate) has_leader: Gauge,
    pub(crate) elections_won: Counter,
    pub(crate) rules: Gauge,
    pub(crate) alerts: Gauge,
    pub(crate) plan_version: Gauge,
    pub(crate) log_bytes: Gauge,
    pub(crate) provisional_filters: Counter,
    pub(crate) failed_commits: Counter,
    pub(crate) commit_seconds: Histogram,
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
            commit_seconds,
        }
    }
}

/// A controller's part of its health report.
#[derive(Serialize)]
pub(crate) struct Detail {
    pub(crate) leader: Option<NodeName>,
    pub(crate) caught_up: bool,
}
