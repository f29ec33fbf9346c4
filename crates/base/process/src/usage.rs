//! What the process is, and what it takes from its machine.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use rustix::time::{ClockId, clock_gettime};

use floodwall_node::Monitor;

pub(crate) fn register(monitor: &Monitor) {
    // Parsers of Prometheus's older text format refuse a whole page that has the type `info`.
    let build = Family::<_, Gauge>::default();
    build.get_or_create(&[("version", env!("CARGO_PKG_VERSION"))]).set(1);
    monitor.register("build_info", "The program's version", build);
    monitor.register_collector(Box::new(Usage));
}

#[derive(Debug)]
struct Usage;

impl Collector for Usage {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let (name, help) = ("process_cpu_seconds", "CPU time used, in the kernel too.");
        ConstCounter::new(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9)
            .encode(encoder.encode_descriptor(name, help, None, MetricType::Counter)?)?;
        let Some(resident) = resident_bytes() else { return Ok(()) };
        let (name, help) = ("process_resident_bytes", "Memory in use.");
        ConstGauge::new(resident).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
    }
}

fn resident_bytes() -> Option<i64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<i64>().ok()? * 1024)
}
