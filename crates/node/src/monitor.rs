//! What a node says about itself: readiness, metrics and the detail in its health report.

use std::sync::{Arc, Mutex};

use prometheus_client::collector::Collector;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};
use serde::Serialize;

/// A handle on a node's health and metrics.
#[derive(Clone)]
pub struct Monitor(Arc<Shared>);

struct Shared {
    ready: Gauge,
    registry: Mutex<Registry>,
    detail: Mutex<Arc<str>>,
}

impl Default for Monitor {
    fn default() -> Self {
        let ready = Gauge::default();
        let mut registry = Registry::with_prefix("floodwall");
        registry.register("ready", "Whether the node has caught up and serves", ready.clone());
        Self(Arc::new(Shared { ready, registry: registry.into(), detail: Mutex::new("{}".into()) }))
    }
}

impl Monitor {
    /// Says whether the node has caught up and serves. `/healthz` answers 200 only while it does.
    pub fn set_ready(&self, ready: bool) {
        self.0.ready.set(ready.into());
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

    pub(crate) fn detail(&self) -> Arc<str> {
        self.0.detail.lock().unwrap().clone()
    }
}
