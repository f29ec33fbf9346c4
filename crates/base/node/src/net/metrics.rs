//! What the network counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

use crate::Monitor;

#[derive(Default)]
pub(super) struct Metrics {
    pub(super) peers: Gauge,
    pub(super) sent_messages: Counter,
    pub(super) sent_bytes: Counter,
    pub(super) received_messages: Counter,
    pub(super) received_bytes: Counter,
    pub(super) refused: Counter,
    pub(super) disconnects: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub(super) fn register(monitor: &Monitor) -> Self {
        let metrics = Self::default();
        monitor.register("peers_connected", "Nodes that this one is connected to", metrics.peers.clone());
        monitor.register("peer_disconnects", "Connections that ended, by cause", metrics.disconnects.clone());
        for (name, help, counter) in [
            ("peer_sent_messages", "Messages queued for other nodes", &metrics.sent_messages),
            ("peer_sent_bytes", "Bytes of the messages queued for other nodes", &metrics.sent_bytes),
            ("peer_received_messages", "Messages from other nodes", &metrics.received_messages),
            ("peer_received_bytes", "Bytes of the messages from other nodes", &metrics.received_bytes),
            ("peer_refused_connections", "Connections from nodes that are not members", &metrics.refused),
        ] {
            monitor.register(name, help, counter.clone());
        }
        metrics
    }
}
