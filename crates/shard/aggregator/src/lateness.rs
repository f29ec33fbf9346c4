//! How much of a flood comes late, in long flow records or from slow exporters.
//!
//! A second that waits for one of the flood's exporters may get that exporter's peak share. Long flows that end in
//! different seconds hide how large that is, so the second may also get the most that has ever come late for one. That
//! never falls: the seconds that have settled empty say nothing of those after them.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Epoch, Volume};
use floodwall_wire::gap::Reason;

use crate::window::Window;

#[derive(Default)]
pub(crate) struct Lateness {
    /// The first reading of each second since the rule.
    first_readings: BTreeMap<Epoch, Volume>,
    /// The most that has arrived for a second after its first reading. `None` until one has settled, and every exporter
    /// has so had its chance to show a share.
    pub(crate) most: Option<Volume>,
    /// Open seconds have been read with that.
    is_told: bool,
    /// The seconds whose last reading allowed for awaited exporters.
    pub(crate) waiting: BTreeSet<Epoch>,
    /// The last second in which the flood is known to have been exported.
    pub(crate) flooded_through: Option<Epoch>,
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
            self.raise(Some(seen.zip(first, u64::saturating_sub)), None);
        }
    }

    pub(crate) fn raise(&mut self, late: Option<Volume>, flooded_through: Option<Epoch>) {
        self.most = self.most.into_iter().chain(late).reduce(|a, b| a.zip(b, u64::max));
        self.flooded_through = self.flooded_through.max(flooded_through);
    }

    /// Whether a gap, however small, may hold the flood's next record from an exporter that holds flows for `lag`
    /// seconds, and so all of its share. Later seconds would have had a record of their own, or steady loss would hold a
    /// rule for ever. A record that is merely later than the windows wait is due one lag after the last.
    pub(crate) fn may_hide_record(&self, reason: Reason, epoch: Epoch, lag: Epoch) -> bool {
        let newest = self.first_readings.last_key_value().map_or(epoch, |(newest, _)| *newest);
        let at = if reason == Reason::TooSlow { newest } else { epoch };
        self.flooded_through.is_some_and(|last| at <= last + lag)
    }

    /// The open seconds that deserve another reading: those before the first for which an exporter of the flood is
    /// awaited, and all of them when `most` becomes known.
    pub(crate) fn take_due(&mut self, awaited_from: Epoch) -> BTreeSet<Epoch> {
        if self.most.is_none() {
            return BTreeSet::new();
        }
        let until = if std::mem::replace(&mut self.is_told, true) { awaited_from } else { Epoch::MAX };
        let later = self.waiting.split_off(&until);
        std::mem::replace(&mut self.waiting, later)
    }

    pub(crate) fn forget_before(&mut self, horizon: Epoch) {
        self.first_readings = self.first_readings.split_off(&horizon);
        self.waiting = self.waiting.split_off(&horizon);
    }
}
