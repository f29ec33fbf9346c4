//! Which plans sent each address to the same shard.
//!
//! Counts can wait to be saved for longer than the plans under which they were made are kept, and a replica that has
//! restarted never knew those. So every plan carries this short history.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Plan, ShardId};

/// The longest that a collector keeps counts whose minute is not saved.
pub const UNSAVED_FOR: Duration = Duration::from_secs(3600);
/// Twice that time has room for an era in each second.
pub const MOST_ERAS: usize = 8192;

/// Plans in a row, from each of which to the next no address moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    pub versions: RangeInclusive<u64>,
    /// The first window of the first.
    pub from: Epoch,
    pub shards: ShardId,
}

impl Plan {
    /// Oldest first, and ending with its own.
    pub fn eras(&self) -> impl DoubleEndedIterator<Item = Era> {
        let told = self.customers.eras.values().filter(|era| *era.versions.end() <= self.version);
        // A first plan follows none, and a restored one has been given a new number.
        let is_told = told.clone().next_back().is_some_and(|era| *era.versions.end() == self.version);
        told.cloned().chain((!is_told).then(|| self.own_era()))
    }

    /// Itself as a restore numbers it. Counts that were made under its old number can still be saved.
    pub fn restored(&self, version: u64, from: Epoch) -> Self {
        let mut restored = Self { version, from, ..self.clone() };
        restored.customers.eras = self.eras().map(|era| (*era.versions.start(), era)).collect();
        restored
    }

    fn own_era(&self) -> Era {
        Era { versions: self.version..=self.version, from: self.from, shards: self.shards }
    }

    pub(crate) fn follow_eras(&mut self, earlier: &Self) {
        let (mut eras, last) =
            (earlier.customers.eras.clone(), earlier.eras().next_back().expect("it has its own"));
        let first = *last.versions.start();
        if self.keeps_routes_of(earlier) {
            eras.insert(first, Era { versions: first..=self.version, ..last });
        } else {
            eras.insert(first, last);
            eras.insert(self.version, self.own_era());
        }
        let needed_from = self.from - 2 * UNSAVED_FOR.as_secs() as Epoch;
        let over = eras.values().skip(1).take_while(|next| next.from < needed_from).count();
        let over = eras.iter().take(over.max(eras.len().saturating_sub(MOST_ERAS)));
        let over = over.map(|(first, _)| (*first, None)).collect();
        eras.apply(over);
        self.customers.eras = eras;
    }
}
