//! A window or a minute, and how old it is.

use std::fmt;

use floodwall_model::{Epoch, Time};

/// No period is shown as complete or saved sooner than this after its end.
const FINAL_FROM_MS: i64 = 2000;
/// How far two controllers' true times may differ.
const CLOCK_DOUBT_MS: i64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Period {
    Window(Epoch),
    Minute(Epoch),
}

impl Period {
    pub fn epoch(self) -> Epoch {
        let (Self::Window(epoch) | Self::Minute(epoch)) = self;
        epoch
    }

    pub fn end(self) -> Time {
        Time::start_of(self.epoch().saturating_add(if matches!(self, Self::Window(_)) { 1 } else { 60 }))
    }

    /// Whether no controller would call it complete or saved yet, so that any one replica may answer for it.
    pub fn is_young_everywhere(self, now: Time) -> bool {
        self.is_younger_than(FINAL_FROM_MS - CLOCK_DOUBT_MS, now)
    }

    /// Whether this controller must not call it complete or saved yet.
    pub(crate) fn is_young(self, now: Time) -> bool {
        self.is_younger_than(FINAL_FROM_MS, now)
    }

    /// A period that exists, and has not begun by this clock, may be of any age.
    fn is_younger_than(self, ms: i64, now: Time) -> bool {
        self.epoch() <= now.epoch() && now.ms_since(self.end()) < ms
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Window(epoch) => write!(f, "window {epoch}"),
            Self::Minute(epoch) => write!(f, "minute {epoch}"),
        }
    }
}
