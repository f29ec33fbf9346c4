//! When a hook may next be called.

use std::time::Duration;

use floodwall_config::HookFormat;
use tokio::time::Instant;

const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// The longest wait that a receiver can ask for.
pub(crate) const LONGEST_DEFERRAL: Duration = Duration::from_secs(3600);

pub(crate) struct Pace {
    gap: Duration,
    /// How far calls may run ahead of one in each gap.
    burst: Duration,
    /// When the calls so far would have been made by, at one in each gap.
    level_at: Instant,
    next_at: Instant,
    failures: u32,
}

impl Pace {
    /// Slack takes one message a second, and may drop a burst without a word. PagerDuty takes about 120 events a minute.
    pub(crate) fn of(format: HookFormat, now: Instant) -> Self {
        let (gap, burst) = match format {
            HookFormat::Slack => (Duration::from_secs(1), Duration::ZERO),
            HookFormat::Pagerduty => (Duration::from_millis(600), Duration::from_secs(10)),
            _ => Default::default(),
        };
        Self { gap, burst, level_at: now, next_at: now, failures: 0 }
    }

    pub(crate) fn allows(&self, now: Instant) -> bool {
        now >= self.next_at && now + self.burst >= self.level_at
    }

    /// What is left of the wait after a failure.
    pub(crate) fn wait(&self, now: Instant) -> Duration {
        self.next_at - now
    }

    /// A call counts from its end, since it may have waited for the edges before it was sent.
    pub(crate) fn handle_answer(&mut self, now: Instant) {
        (self.level_at, self.failures) = (self.level_at.max(now) + self.gap, 0);
    }

    /// Returns the wait, which is longer with each failure in a row, and no shorter than the receiver `asked`.
    pub(crate) fn handle_failure(&mut self, asked: Duration, now: Instant) -> Duration {
        let wait = LONGEST_RETRY.min(FIRST_RETRY * 2u32.pow(self.failures.min(16)));
        let wait = wait.max(self.gap).max(asked.min(LONGEST_DEFERRAL));
        (self.next_at, self.failures) = (now + wait, self.failures.saturating_add(1));
        wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storms_first_minute_stays_within_what_each_service_takes() {
        for (format, calls) in
            [(HookFormat::Slack, 60), (HookFormat::Pagerduty, 117), (HookFormat::Json, 6000)]
        {
            let start = Instant::now();
            let mut pace = Pace::of(format, start);
            let moments =
                (0..6000).map(|step| start + Duration::from_secs(3600) + Duration::from_millis(10 * step));
            let mut made = 0;
            for now in moments {
                if pace.allows(now) {
                    pace.handle_answer(now);
                    made += 1;
                }
            }
            assert_eq!(made, calls);
        }
    }
}
