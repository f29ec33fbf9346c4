//! What it takes to drop a service for the sake of its target's limit.
//!
//! A flood may imitate the service, and lift it to a load that the test of chance protects. A few dozen samples of that are often
//! over the limit. So much of the service is dropped only once what cheaper matches leave is plainly over the protected load.
//! `journal/mimics-and-first-filters.md` has the rates of both mistakes.

use floodwall_model::chance;

use crate::measure::Load;
use crate::surprise;

/// The share of the usual traffic that matches may hit with no such proof.
pub(crate) const CHEAP: f32 = 0.15;
/// The log-likelihood ratio for a span that is one of many, and for one that is tested only once.
const NEEDED: [f32; 2] = [11.0, 6.0];
/// The same for a span that has one start, and is tested as it grows.
const IN_TRIAL: f32 = 8.0;
/// A limit that is worth less needs less in proportion, since its floods have the same deadline and fewer samples.
const FULL_WORTH: f32 = 100.0;

#[derive(Clone, Copy)]
pub(crate) struct Burden {
    /// That of the limit which was crossed.
    pub(crate) worth: f32,
    pub(crate) is_one_try: bool,
    /// It has been met for all that the rule's present matches leave.
    pub(crate) is_proved: bool,
}

impl Default for Burden {
    fn default() -> Self {
        Self { worth: FULL_WORTH, is_one_try: false, is_proved: false }
    }
}

impl Burden {
    /// Whether so many samples show that their load is too much for the part of a limit that is its `room`.
    pub(crate) fn is_met(self, samples: f32, load: f32, room: f32) -> bool {
        let innocent = (room - 1.0 + chance::protected_load(self.worth.into()) as f32).max(room / 2.0);
        let needed = NEEDED[usize::from(self.is_one_try)] * (self.worth / FULL_WORTH).min(1.0);
        load >= room && surprise(samples, load, innocent) >= needed
    }

    /// The same for all that has passed in a flood's `nth` trial. Each needs more, so that all their chances of error have a small sum.
    pub(crate) fn is_met_in_trial(self, load: Load, nth: u16) -> bool {
        let innocent = chance::protected_load(self.worth.into()) as f32;
        load.mean >= 1.0
            && surprise(load.samples(), load.mean, innocent) >= IN_TRIAL + 2.0 * f32::from(nth).ln()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_a_limit_is_worth_the_more_load_is_innocent() {
        let is_met = |worth| Burden { worth, ..Burden::default() }.is_met(300.0, 1.15, 1.0);
        assert_eq!([20.0, 100.0, 400.0].map(is_met), [true, true, false]);
    }

    #[test]
    fn no_number_of_samples_convicts_a_load_under_the_limit() {
        assert!(!Burden::default().is_met(1e6, 0.99, 1.0));
    }
}
