//! How much of a flood comes late, in long flow records or from slow exporters.
//!
//! A second that still waits for records may get the most that has ever come late for one. That never falls: the seconds
//! that have settled empty say nothing of those after them.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Volume};

use crate::window::Window;

#[derive(Default)]
pub(crate) struct Lateness {
    /// The first reading of each second since the rule.
    first_readings: BTreeMap<Epoch, Volume>,
    /// The most that has arrived for a second after its first reading. `None` until one has settled.
    pub(crate) most: Option<Volume>,
    /// Open seconds have been read with that.
    is_told: bool,
    /// The last second that is known to have had the flood.
    flooded_through: Option<Epoch>,
}

impl Lateness {
    /// Notes a reading. A second from before the rule tells something only if it is revised, as when an exporter has
    /// just turned slow.
    pub(crate) fn handle_reading(&mut self, epoch: Epoch, seen: Volume, is_ruled: bool, window: &Window) {
        let first = match is_ruled {
            true => *self.first_readings.entry(epoch).or_insert(seen),
            false if window.revised => Volume::ZERO,
            false => return,
        };
        if !window.is_pending() {
            self.raise(Some(seen.zip(first, u64::saturating_sub)));
        }
        if self.most.is_some_and(|most| 2 * seen.packets > most.packets) {
            self.handle_proof(epoch);
        }
    }

    pub(crate) fn handle_proof(&mut self, epoch: Epoch) {
        self.flooded_through = self.flooded_through.max(Some(epoch));
    }

    pub(crate) fn raise(&mut self, late: Option<Volume>) {
        self.most = self.most.into_iter().chain(late).reduce(|a, b| a.zip(b, u64::max));
    }

    pub(crate) fn inherit(&mut self, earlier: &Self) {
        self.raise(earlier.most);
        self.flooded_through = self.flooded_through.max(earlier.flooded_through);
    }

    /// What one lost datagram may have held of a second. A long record can hold all of the flood for as long as windows
    /// wait. Later seconds would have had a record of their own, or steady loss would hold a rule for ever.
    pub(crate) fn in_one_record(&self, epoch: Epoch) -> Volume {
        let waited = self.first_readings.last_key_value().map_or(0, |(newest, _)| newest - epoch);
        let follows_flood = self.flooded_through.is_some_and(|last| epoch <= last + waited);
        self.most.filter(|_| follows_flood).unwrap_or_default()
    }

    /// Whether it has become known since this last said so. The open seconds then deserve another reading.
    pub(crate) fn take_is_news(&mut self) -> bool {
        self.most.is_some() && !std::mem::replace(&mut self.is_told, true)
    }

    pub(crate) fn forget_before(&mut self, horizon: Epoch) {
        self.first_readings = self.first_readings.split_off(&horizon);
    }
}
