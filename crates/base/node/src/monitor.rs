//! What a node says about itself: readiness, metrics and the detail in its health report.

use std::fmt;
use std::sync::{Arc, Mutex};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};
use serde::Serialize;

use crate::Clock;

/// A handle on a node's health and metrics.
#[derive(Clone)]
pub struct Monitor(Arc<Shared>);

type Trouble = Box<dyn Fn() -> Option<&'static str> + Send>;

struct Shared {
    ready: Gauge,
    conditions: Mutex<Vec<Box<dyn Fn() -> bool + Send>>>,
    troubles: Mutex<Vec<Trouble>>,
    registry: Mutex<Registry>,
    detail: Mutex<Arc<str>>,
}

impl Default for Monitor {
    fn default() -> Self {
        let ready = Gauge::default();
        let mut registry = Registry::with_prefix("floodwall");
        registry.register("ready", "Whether the node has caught up and serves", ready.clone());
        let (conditions, detail) = (Mutex::default(), Mutex::new("{}".into()));
        Self(Arc::new(Shared {
            ready,
            conditions,
            troubles: Mutex::default(),
            registry: registry.into(),
            detail,
        }))
    }
}

impl Monitor {
    /// A monitor that also shows the state of the node's clock.
    pub fn new(clock: &Clock) -> Self {
        let monitor = Self::default();
        monitor.register_collector(Box::new(ClockMetrics(clock.clone())));
        monitor
    }

    /// Says whether the node has caught up and serves. `/healthz` answers 200 only while it does.
    pub fn set_ready(&self, ready: bool) {
        let ready = ready && self.0.conditions.lock().unwrap().iter().all(|holds| holds());
        self.0.ready.set(ready.into());
    }

    /// Lets a part that runs beside the role's own loop have a say in each later [`Self::set_ready`].
    pub fn require(&self, condition: impl Fn() -> bool + Send + 'static) {
        self.0.conditions.lock().unwrap().push(Box::new(condition));
    }

    /// Lets such a part say what is wrong with it.
    pub fn add_trouble(&self, trouble: impl Fn() -> Option<&'static str> + Send + 'static) {
        self.0.troubles.lock().unwrap().push(Box::new(trouble));
    }

    pub fn trouble(&self) -> Option<&'static str> {
        self.0.troubles.lock().unwrap().iter().find_map(|trouble| trouble())
    }

    pub fn is_ready(&self) -> bool {
        self.0.ready.get() == 1
    }

    /// Adds a metric. Its name gains `floodwall_` in front and, if it is a counter, `_total` behind.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.0.registry.lock().unwrap().register(name, help, metric);
    }

    /// Adds metrics that are worked out at each scrape.
    pub fn register_collector(&self, collector: Box<dyn Collector>) {
        self.0.registry.lock().unwrap().register_collector(collector);
    }

    /// Every metric, as OpenMetrics text.
    pub fn metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.registry.lock().unwrap())
            .expect("writing to a string cannot fail");
        text
    }

    /// Sets the role's own part of the health report that goes to the controllers.
    ///
    /// # Panics
    /// If `detail` has no JSON form, as with a map whose keys are not text.
    pub fn set_detail(&self, detail: &impl Serialize) {
        let json = serde_json::to_string(detail).expect("health detail has a JSON form");
        *self.0.detail.lock().unwrap() = json.into();
    }

    /// The JSON that was last given to [`Self::set_detail`].
    pub fn detail(&self) -> Arc<str> {
        self.0.detail.lock().unwrap().clone()
    }
}

struct ClockMetrics(Clock);

impl fmt::Debug for ClockMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClockMetrics")
    }
}

impl Collector for ClockMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let error = self.0.wall_offset_us().saturating_sub(self.0.offset_us()) as f64 / 1e6;
        for (name, help, value) in [
            (
                "clock_synced",
                "Whether true time has been set from the controllers.",
                self.0.is_synced().into(),
            ),
            ("clock_error_seconds", "How far the machine's clock is ahead of true time.", error),
        ] {
            ConstGauge::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        Ok(())
    }
}
