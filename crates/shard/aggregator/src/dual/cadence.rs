//! When a feed's records became ready to be sent.
//!
//! A router may keep a buffer for each destination, so its two copies of a record leave at different moments. But the record
//! became ready at one moment, which at each destination lies between its own sending and the one before. So a parcel stands for
//! all the time since its feed's last, and two parcels with the same record always overlap. Only its collector knows the last of a
//! parcel that is sent again, so that has already made it reach back.

use floodwall_model::Time;
use floodwall_wire::dual::{Parcel, Stretch};

use super::GUARD_MS;

/// A feed that has paused for longer was idle or out of reach.
const LONGEST_HOLD_MS: i64 = 10_000;
/// No feed's next sending is expected later than this.
const LONGEST_PAUSE_MS: i64 = 5_000;

#[derive(Default)]
pub(super) struct Cadence {
    last: Option<Time>,
    /// Its last two pauses that the guard does not cover, the newer first.
    pauses: [Option<Stretch>; 2],
}

impl Cadence {
    pub(super) fn add_folded(&mut self, sent: Stretch) {
        self.last = self.last.max(Some(sent.to));
    }

    /// Returns the time in which the next parcel's records became ready. Parcels from before its collector's `last_break` may
    /// be missing, so what seems a pause there need be none.
    pub(super) fn add(&mut self, &Parcel { sent, since, .. }: &Parcel, last_break: Option<Time>) -> Stretch {
        let held = sent.from.plus_ms(-LONGEST_HOLD_MS).max(since)..sent.to;
        let Some(from) =
            self.last.replace(sent.to).filter(|last| held.contains(last) && Some(*last) > last_break)
        else {
            return sent;
        };
        if sent.to.ms_since(from) > GUARD_MS {
            self.pauses = [Some(Stretch { from, ..sent }), self.pauses[0]];
        }
        Stretch { from: from.min(sent.from), ..sent }
    }

    /// How long it usually pauses. It is zero for a feed that sends all the time, whatever single outages it has.
    pub(super) fn pause_ms(&self) -> i64 {
        let ([Some(newer), Some(older)], Some(last)) = (self.pauses, self.last) else { return 0 };
        let pause = newer.to.ms_since(newer.from).max(older.to.ms_since(older.from));
        let busy = last.ms_since(newer.to).max(newer.from.ms_since(older.to));
        if busy <= 5 * GUARD_MS { pause.min(LONGEST_PAUSE_MS) } else { 0 }
    }
}
