//! The enforcer's metrics.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use floodwall_model::Volume;
use floodwall_node::Monitor;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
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
    drops: Drops,
}

/// An edge that has no counters does not know what it drops, so it has no such series.
#[derive(Clone, Debug, Default)]
struct Drops {
    packets: Counter,
    bytes: Counter,
    are_counted: Arc<AtomicBool>,
}

impl Collector for Drops {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let all = [
            ("edge_dropped_packets", "Packets that the edge's filters dropped", &self.packets),
            ("edge_dropped_bytes", "Bytes that the edge's filters dropped", &self.bytes),
        ];
        all.into_iter().filter(|_| self.are_counted.load(Relaxed)).try_for_each(|(name, help, counter)| {
            counter.encode(encoder.encode_descriptor(name, help, None, counter.metric_type())?)
        })
    }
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
        let help = "Times that the rule set could not be saved";
        monitor.register("edge_save_failures", help, metrics.save_failures.clone());
        monitor.register_collector(Box::new(metrics.drops.clone()));
        metrics
    }

    pub(crate) fn set_counting(&self, is_counting: bool) {
        self.drops.are_counted.store(is_counting, Relaxed);
    }

    /// Returns how many amounts there were.
    pub(crate) fn count_drops(&self, each: impl Iterator<Item = Volume>) -> usize {
        let (count, dropped) = each.fold((0, Volume::ZERO), |(count, sum), it| (count + 1, sum + it));
        self.drops.packets.inc_by(dropped.packets);
        self.drops.bytes.inc_by(dropped.bytes);
        count
    }
}
