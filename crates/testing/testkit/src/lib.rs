//! Real clusters and edges for tests. Anything that goes wrong here panics.

mod cluster;
mod netflow;
mod network;
mod speakers;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, Node, Spec};
pub use floodwall_ports::Ports;
pub use netflow::{unix_ms, v5_datagram};
pub use network::{Daemon, Network, shell};
pub use speakers::{GOBGP, Speakers};

/// Long enough for a starved machine. Tests wait for conditions and assert nothing about speed.
const PATIENCE: Duration = Duration::from_secs(90);

/// Polls until `probe` gives a value.
#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
