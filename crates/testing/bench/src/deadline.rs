//! Sleeping and joining, for the threads that watch a run.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use floodwall_model::Time;
use floodwall_traffic::wall_clock;

/// Lets watchers sleep, yet stop soon after the run is given up.
pub(crate) struct Deadline<'a> {
    interrupted: &'a AtomicBool,
    failed: AtomicBool,
}

impl<'a> Deadline<'a> {
    pub(crate) fn new(interrupted: &'a AtomicBool) -> Self {
        Self { interrupted, failed: AtomicBool::new(false) }
    }

    pub(crate) fn give_up(&self) {
        self.failed.store(true, Ordering::Relaxed);
    }

    /// False if the run has been given up.
    pub(crate) fn sleep_until(&self, moment: Time) -> bool {
        while !self.interrupted.load(Ordering::Relaxed) && !self.failed.load(Ordering::Relaxed) {
            match moment.ms_since(wall_clock()) {
                ..=0 => return true,
                ms => thread::sleep(Duration::from_millis(ms.min(250) as u64)),
            }
        }
        false
    }
}

pub(crate) fn joined<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
