//! What each hook has been sent.

use floodwall_node::Monitor;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

type Label = (&'static str, String);

#[derive(Default)]
pub(crate) struct Families {
    attempts: Family<[Label; 2], Counter>,
    lost: Family<[Label; 1], Counter>,
    backlog: Family<[Label; 1], Gauge>,
}

pub(crate) struct Metrics {
    pub(crate) delivered: Counter,
    pub(crate) rejected: Counter,
    pub(crate) failed: Counter,
    pub(crate) lost: Counter,
    pub(crate) backlog: Gauge,
}

impl Families {
    pub(crate) fn register(monitor: &Monitor) -> Self {
        let all = Self::default();
        monitor.register("hook_attempts", "Calls of a hook, by outcome", all.attempts.clone());
        monitor.register("hook_lost_events", "Events dropped before a hook took them", all.lost.clone());
        monitor.register(
            "hook_backlog",
            "Events, pages or bans that a hook has yet to take",
            all.backlog.clone(),
        );
        all
    }

    pub(crate) fn of(&self, name: &str) -> Metrics {
        let hook = || ("hook", name.to_owned());
        let attempts =
            |outcome: &str| self.attempts.get_or_create_owned(&[hook(), ("outcome", outcome.into())]);
        Metrics {
            delivered: attempts("delivered"),
            rejected: attempts("rejected"),
            failed: attempts("failed"),
            lost: self.lost.get_or_create_owned(&[hook()]),
            backlog: self.backlog.get_or_create_owned(&[hook()]),
        }
    }
}
