//! The enforcer's metrics.

use floodwall_model::Volume;
use floodwall_node::Monitor;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Clone, Default)]
pub(crate) struct Metrics {
    pub(crate) filters: Gauge,
    pub(crate) provisional: Gauge,
    pub(crate) refused: Gauge,
    pub(crate) failing: Gauge,
    pub(crate) routes: Gauge,
    pub(crate) save_failures: Counter,
    dropped_packets: Counter,
    dropped_bytes: Counter,
}

impl Metrics {
    pub(crate) fn register(monitor: &Monitor) -> Self {
        let metrics = Self::default();
        for (name, help, gauge) in [
            ("edge_filters", "Filters that the edge holds", &metrics.filters),
            ("edge_provisional_filters", "Filters installed ahead of their commit", &metrics.provisional),
            ("edge_refused_filters", "Filters that the enforcer's own check forbids", &metrics.refused),
            ("edge_failing", "Whether the edge cannot be set or read", &metrics.failing),
            ("edge_routes", "FlowSpec routes that the filters need of the budget", &metrics.routes),
        ] {
            monitor.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("edge_save_failures", "Times that the rule set could not be saved", &metrics.save_failures),
            ("edge_dropped_packets", "Packets that the edge's filters dropped", &metrics.dropped_packets),
            ("edge_dropped_bytes", "Bytes that the edge's filters dropped", &metrics.dropped_bytes),
        ] {
            monitor.register(name, help, counter.clone());
        }
        metrics
    }

    pub(crate) fn count_drops(&self, dropped: Volume) {
        self.dropped_packets.inc_by(dropped.packets);
        self.dropped_bytes.inc_by(dropped.bytes);
    }
}
