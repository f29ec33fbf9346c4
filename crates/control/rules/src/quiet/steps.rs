//! Notices steps of true time. The seconds that a step skips were never quiet.

use std::time::Duration;

use floodwall_model::{Instant, Time};

/// True time has stepped if it gains or loses this much on the monotonic clock within `STEP_WITHIN`.
const STEP_MS: i64 = 500;
const STEP_WITHIN: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct TimeSteps {
    anchor: Option<(Instant, Time)>,
}

impl TimeSteps {
    /// The first call counts as a step.
    pub(crate) fn has_stepped(&mut self, now: Time, instant: Instant) -> bool {
        let steady = self.anchor.filter(|(then, time)| {
            (now.ms_since(*time) - (instant - *then).as_millis() as i64).abs() < STEP_MS
        });
        if steady.is_none_or(|(then, _)| instant - then > STEP_WITHIN) {
            self.anchor = Some((instant, now));
        }
        steady.is_none()
    }
}
