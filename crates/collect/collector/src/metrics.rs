//! What the collector tells its operator: metrics, its part of the health report, and a few log lines.

use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_exporters::{Exporters, Refusal};
use floodwall_flow::Skip;
use floodwall_model::Reception;
use floodwall_model::{ExporterCounters, ExporterHealth, ExporterState, Instant};
use floodwall_node::Monitor;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Metric;
use serde::Serialize;

use crate::Queue;
use crate::outbox::OutboxStats;

const BETWEEN_WARNINGS: Duration = Duration::from_secs(60);

type ByReason = Family<[(&'static str, &'static str); 1], Counter>;

pub(crate) struct Metrics {
    monitor: Monitor,
    pub(crate) datagrams: Counter,
    pub(crate) datagram_bytes: Counter,
    pub(crate) deltas: Counter,
    pub(crate) delta_bytes: Counter,
    pub(crate) disk_errors: Counter,
    refused: ByReason,
    skipped: ByReason,
    socket_drops: Counter,
    behind: Gauge,
    shed: Counter,
    socket_capacity: Gauge,
    templates: Gauge,
    unacknowledged: Gauge,
    spooled: Gauge,
    shelved: Gauge,
    resent: Counter,
    abandoned: Counter,
    exporters: ExporterMetrics,
    next_warning: Option<Instant>,
}

/// The collector's part of its health report.
#[derive(Serialize)]
struct Detail<'a> {
    exporters: &'a [ExporterHealth],
    receptions: std::collections::BTreeMap<std::net::IpAddr, Reception>,
    datagrams: u64,
    socket_drops: u64,
    behind: bool,
    unacknowledged_bytes: usize,
}

impl Metrics {
    pub(crate) fn register(monitor: Monitor) -> Self {
        fn add<M: Metric + Default + Clone>(monitor: &Monitor, name: &str, help: &str) -> M {
            let metric = M::default();
            monitor.register(&format!("collector_{name}"), help, metric.clone());
            metric
        }
        let exporters = ExporterMetrics::default();
        monitor.register_collector(Box::new(exporters.clone()));
        let on = &monitor;
        Self {
            datagrams: add(on, "datagrams", "Datagrams read from the socket"),
            datagram_bytes: add(on, "datagram_bytes", "Bytes read from the socket"),
            deltas: add(on, "deltas", "Deltas made, each for all replicas of one shard"),
            delta_bytes: add(on, "delta_bytes", "Bytes of deltas made, as one replica receives them"),
            disk_errors: add(on, "disk_errors", "Failed reads and writes of templates or deltas"),
            refused: add(on, "refused_datagrams", "Datagrams refused whole"),
            skipped: add(on, "skipped", "Sets, samples and records that the decoder could not use"),
            socket_drops: add(on, "socket_drops", "Datagrams that the kernel dropped at the socket"),
            behind: add(on, "behind", "1 while it is short of processor time, and counts nothing"),
            shed: add(on, "shed_datagrams", "Datagrams left undecoded for lack of processor time"),
            socket_capacity: add(on, "socket_capacity_bytes", "The size of the socket's receive queue"),
            templates: add(on, "templates", "NetFlow v9 and IPFIX templates held"),
            unacknowledged: add(on, "unacknowledged_bytes", "Bytes of deltas that some replica lacks"),
            spooled: add(on, "spooled_bytes", "Bytes of deltas on disk that a restart would resend"),
            shelved: add(
                on,
                "shelved_bytes",
                "Bytes of deltas in temporary files until their minute is saved",
            ),
            resent: add(on, "resent_deltas", "Deltas sent again to a replica"),
            abandoned: add(on, "abandoned_deltas", "Deltas given up before a majority of replicas had them"),
            exporters,
            next_warning: None,
            monitor,
        }
    }

    pub(crate) fn handle_queue(&self, queue: Queue) {
        self.socket_capacity.set(queue.capacity_bytes.into());
        self.socket_drops.inc_by(queue.drops.wrapping_sub(self.socket_drops.get() as u32).into());
    }

    pub(crate) fn handle_shortage(&self, is_short: bool, skipped: u64) {
        self.shed.inc_by(skipped);
        if self.behind.set(is_short.into()) == 0 && is_short {
            tracing::warn!("short of processor time; looking only for floods, so windows are partial");
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: Refusal, source: SocketAddr, now: Instant) {
        self.refused.get_or_create(&[("reason", refusal.name())]).inc();
        if self.next_warning.is_none_or(|next| now >= next) {
            self.next_warning = Some(now + BETWEEN_WARNINGS);
            tracing::warn!(%source, reason = refusal.name(), "refused a datagram; others in the next minute are only counted");
        }
    }

    pub(crate) fn report(&self, exporters: &Exporters, outbox: OutboxStats) {
        let raise_to = |counter: &Counter, total: u64| counter.inc_by(total.saturating_sub(counter.get()));
        let decoder = exporters.decoder();
        for reason in Skip::ALL {
            raise_to(&self.skipped.get_or_create(&[("reason", reason.name())]), decoder.skipped(reason));
        }
        raise_to(&self.resent, outbox.resent);
        raise_to(&self.abandoned, outbox.abandoned);
        self.templates.set(decoder.templates() as i64);
        self.unacknowledged.set(outbox.owed_bytes as i64);
        self.spooled.set(outbox.spooled_bytes as i64);
        self.shelved.set(outbox.shelved_bytes as i64);

        let health = exporters.health();
        let moved = exporters.moved().map(|address| (address, Reception::MOVED));
        self.monitor.set_detail(&Detail {
            exporters: &health,
            receptions: moved.chain(health.iter().map(|it| (it.address, it.into()))).collect(),
            datagrams: self.datagrams.get(),
            socket_drops: self.socket_drops.get(),
            behind: self.behind.get() > 0,
            unacknowledged_bytes: outbox.owed_bytes,
        });
        *self.exporters.0.lock().unwrap() = health;
    }
}

/// Each exporter's metrics, made at a scrape from the last report. An exporter that is forgotten leaves none.
#[derive(Clone, Debug, Default)]
struct ExporterMetrics(Arc<Mutex<Vec<ExporterHealth>>>);

type GaugeValue = fn(&ExporterHealth) -> Option<f64>;

const GAUGES: [(&str, &str, GaugeValue); 8] = [
    ("faults", "How many faults leave its traffic uncounted", |health| Some(health.faults.len() as f64)),
    ("live", "1 unless the exporter has gone silent", |health| {
        Some(matches!(health.state, ExporterState::WarmingUp | ExporterState::Live).into())
    }),
    ("sampling_rate", "The highest sampling rate being applied; 0 while unknown", |health| {
        Some(health.sampling_rates.iter().copied().max().unwrap_or(0).into())
    }),
    ("clock_error_seconds", "How far its clock is ahead of true time", |health| {
        health.clock_error_ms.map(seconds)
    }),
    ("lag_seconds", "The longest recent time from a flow's start to its export", |health| {
        Some(seconds(health.export_lag_ms))
    }),
    ("wait_seconds", "How long after its end a window waits for it", |health| Some(seconds(health.wait_ms))),
    ("fast_enough", "1 if it exports in time for a block within three seconds", |health| {
        Some(health.fast_enough.into())
    }),
    ("loss_known", "0 if its sequence numbers cannot show loss", |health| Some(health.loss_known.into())),
];

fn seconds(ms: i64) -> f64 {
    ms as f64 / 1000.0
}

impl Collector for ExporterMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let exporters = self.0.lock().unwrap();
        let label = |health: &ExporterHealth| [("exporter", health.address.to_string())];
        for (index, (name, _)) in ExporterCounters::default().named().into_iter().enumerate() {
            let (help, name) =
                (format!("The exporter's {}", name.replace('_', " ")), format!("exporter_{name}"));
            let mut family = encoder.encode_descriptor(&name, &help, None, MetricType::Counter)?;
            for health in exporters.iter() {
                let count = health.counters.named()[index].1;
                family.encode_family(&label(health))?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        for (name, help, reading) in GAUGES {
            let name = format!("exporter_{name}");
            let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            for (health, value) in exporters.iter().filter_map(|health| Some((health, reading(health)?))) {
                family.encode_family(&label(health))?.encode_gauge(&value)?;
            }
        }
        Ok(())
    }
}
