//! When plans changed what is counted.
//!
//! Replicas and collectors that are cut off from the controllers go on counting by a plan that has been replaced. By the
//! time that they return, the plans which they missed may be forgotten. So every plan carries this short history.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v060::model::{Epoch, Plan};

/// That is a week if every minute has a change, in about 200 kB.
const MOST_MINUTES: usize = 7 * 1440;

/// The plans that began in one minute, and counted otherwise than those before them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recount {
    pub(crate) minute: Epoch,
    /// A bit for each second in which one began.
    seconds: u64,
    /// That of the last of them.
    pub(crate) version: u64,
}

impl Plan {
    /// Takes over the history of the plan that it replaces. Its own version and first second must be set.
    pub(crate) fn following(mut self, earlier: &Self) -> Self {
        self.follow_eras(earlier);
        self.customers.recounts = earlier.customers.recounts.clone();
        if self.counting() != earlier.counting() {
            let (all, second) = (Arc::make_mut(&mut self.customers.recounts), self.from.rem_euclid(60));
            let minute = self.from - second;
            let before = all.pop_if(|last| last.minute == minute && last.seconds < 2 << second);
            let seconds = before.map_or(0, |last| last.seconds) | 1 << second;
            all.push(Recount { minute, seconds, version: self.version });
            all.drain(..all.len().saturating_sub(MOST_MINUTES));
        }
        self
    }
}
