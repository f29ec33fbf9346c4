//! The machine's clocks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use floodwall_node::seam::Oscillator;

/// For tests: names a folder in which a file called after a node holds the milliseconds by which that node's
/// wall clock is to be wrong.
const SKEW_VARIABLE: &str = "FLOODWALL_CLOCK_SKEW_DIR";
const SKEW_POLL: Duration = Duration::from_millis(100);

pub(crate) struct Machine {
    origin: Instant,
    skew_us: AtomicI64,
}

impl Machine {
    /// Its monotonic time counts from the moment at which [`system_us`] gave `origin_us`.
    pub(crate) fn start(node: &str, origin_us: i64) -> Arc<Self> {
        let origin = Instant::now() - Duration::from_micros((system_us() - origin_us).unsigned_abs());
        let machine = Arc::new(Self { origin, skew_us: AtomicI64::new(0) });
        if let Some(folder) = std::env::var_os(SKEW_VARIABLE) {
            let file = PathBuf::from(folder).join(node);
            machine.read_skew(&file);
            let machine = machine.clone();
            tokio::spawn(async move {
                loop {
                    tokio::time::sleep(SKEW_POLL).await;
                    machine.read_skew(&file);
                }
            });
        }
        machine
    }

    /// No file means no skew. A file that is half written changes nothing.
    fn read_skew(&self, file: &Path) {
        if let Ok(ms) = std::fs::read_to_string(file).map_or(Ok(0), |text| text.trim().parse::<i64>()) {
            self.skew_us.store(ms.saturating_mul(1000), Relaxed);
        }
    }
}

impl Oscillator for Machine {
    fn monotonic(&self) -> i64 {
        self.origin.elapsed().as_micros() as i64
    }

    fn wall(&self) -> i64 {
        let unix = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (unix.as_micros() as i64).saturating_add(self.skew_us.load(Relaxed))
    }

    /// rustix asks the kernel without the C library, so this matches the kernel's stamps even where something
    /// such as libfaketime has changed what the process is told.
    fn kernel_wall(&self) -> i64 {
        read_us(ClockId::Realtime)
    }

    fn worked(&self) -> i64 {
        read_us(ClockId::ThreadCPUTime)
    }
}

pub(crate) fn system_us() -> i64 {
    read_us(ClockId::Monotonic)
}

fn read_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}
