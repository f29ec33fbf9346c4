//! How far a long step has come, on standard error. A step that ends within seconds says nothing.

use std::fmt::Display;
use std::io::{self, IsTerminal, Read, Write};
use std::time::{Duration, Instant};

/// On a terminal, and in a log.
const BETWEEN_LINES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];

pub(crate) struct Progress {
    step: String,
    done: u64,
    total: u64,
    began: Instant,
    shown_at: Instant,
    between_lines: Duration,
}

impl Progress {
    pub(crate) fn new(step: impl Display, total: u64) -> Self {
        let (now, between_lines) = (Instant::now(), BETWEEN_LINES[usize::from(!io::stderr().is_terminal())]);
        Self { step: step.to_string(), done: 0, total, began: now, shown_at: now, between_lines }
    }

    pub(crate) fn advance(&mut self, by: u64) {
        self.done += by;
        if self.shown_at.elapsed() >= self.between_lines && (1..self.total).contains(&self.done) {
            self.shown_at = Instant::now();
            let part = self.done as f64 / self.total as f64;
            let left = self.began.elapsed().as_secs_f64() * (1.0 - part) / part;
            _ = writeln!(io::stderr(), "{}: {:.0}%, about {left:.0} s left", self.step, 100.0 * part);
        }
    }

    /// Counts the bytes that are read.
    pub(crate) fn watch(self, inner: impl Read) -> impl Read {
        Watched(inner, self)
    }
}

struct Watched<R>(R, Progress);

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.read(out).inspect(|length| self.1.advance(*length as u64))
    }
}
