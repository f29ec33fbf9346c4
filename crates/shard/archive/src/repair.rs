//! Which saved minutes to fetch from the siblings, and which to delete for their age.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::minutes::Inventory;
use rangemap::RangeSet;

/// A sibling sends its inventory every second. After this long without one, nothing is asked of it.
const SILENCE: Duration = Duration::from_secs(3);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The most minutes on their way at once.
const MAX_FETCHES: usize = 8;

/// The minutes of a range of whole minutes, newest first.
pub(crate) fn starts(range: Range<Epoch>) -> impl Iterator<Item = Epoch> {
    (range.start.div_euclid(60)..range.end.div_euclid(60)).rev().map(|minute| minute * 60)
}

/// The minutes that are in `theirs` and not in `ours`, from `floor` on, newest first.
pub(crate) fn lacking(
    ours: &RangeSet<Epoch>,
    theirs: &RangeSet<Epoch>,
    floor: Epoch,
) -> impl Iterator<Item = Epoch> {
    let gaps: Vec<_> = theirs.iter().flat_map(|range| ours.gaps(range)).collect();
    gaps.into_iter().rev().flat_map(starts).take_while(move |start| *start >= floor)
}

/// The epoch before which minutes are deleted.
///
/// A minute goes only when the clock says that it is too old and a whole retention's worth of newer minutes
/// has been saved. The second test needs no clock, so one that jumps years ahead deletes nothing early.
pub fn expiry(saved: &RangeSet<Epoch>, retention_days: u32, now: Time) -> Epoch {
    let retention = Epoch::from(retention_days.max(1)) * 86_400;
    let mut to_keep = retention;
    for range in saved.iter().rev() {
        if range.end - range.start >= to_keep {
            return (range.end - to_keep).min((now.epoch() - retention).div_euclid(60) * 60);
        }
        to_keep -= range.end - range.start;
    }
    Epoch::MIN
}

/// What the siblings have said that they hold.
#[derive(Default)]
pub(crate) struct Repair {
    inventories: BTreeMap<NodeName, (Inventory, Instant)>,
    fetching: BTreeMap<Epoch, Instant>,
    /// Changes whenever a fetch goes unanswered, since a sibling may be unable to read a minute that it lists.
    asks_last_first: bool,
}

impl Repair {
    pub(crate) fn handle_inventory(&mut self, from: NodeName, inventory: Inventory, now: Instant) {
        self.inventories.insert(from, (inventory, now));
    }

    pub(crate) fn retain_siblings(&mut self, replicas: &[NodeName]) {
        self.inventories.retain(|name, _| replicas.contains(name));
    }

    /// The last inventory of each sibling that has sent one.
    pub(crate) fn inventories(&self) -> impl Iterator<Item = &Inventory> {
        self.inventories.values().map(|(inventory, _)| inventory)
    }

    fn live(&self, now: Instant) -> impl Iterator<Item = (&NodeName, &Inventory)> {
        let live = self.inventories.iter().filter(move |(_, (_, heard_at))| now - *heard_at < SILENCE);
        live.map(|(name, (inventory, _))| (name, inventory))
    }

    /// The minutes to ask for now, and whom to ask.
    pub(crate) fn poll_fetches(
        &mut self,
        saved: &RangeSet<Epoch>,
        floor: Epoch,
        now: Instant,
    ) -> Vec<(NodeName, Epoch)> {
        self.fetching.retain(|start, _| !saved.contains(start));
        let overdue = self.fetching.extract_if(.., |_, asked_at| now - *asked_at >= FETCH_TIMEOUT).count();
        self.asks_last_first ^= overdue > 0;
        let mut siblings: Vec<_> = self.live(now).collect();
        if self.asks_last_first {
            siblings.reverse();
        }
        let mut fetches = Vec::new();
        let mut asked: BTreeSet<_> = self.fetching.keys().copied().collect();
        for (name, theirs) in siblings {
            let wanted = lacking(saved, &theirs.saved, floor).filter(|start| asked.insert(*start));
            let room = MAX_FETCHES - self.fetching.len() - fetches.len();
            fetches.extend(wanted.take(room).map(|start| (name.clone(), start)));
        }
        self.fetching.extend(fetches.iter().map(|(_, start)| (*start, now)));
        fetches
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Epoch = 86_400;

    fn only(range: Range<Epoch>) -> RangeSet<Epoch> {
        std::iter::once(range).collect()
    }

    #[test]
    fn minutes_past_the_retention_expire() {
        let saved = only(0..31 * DAY);
        assert_eq!(expiry(&saved, 30, Time::start_of(31 * DAY + 5)), DAY);
    }

    #[test]
    fn a_clock_that_jumps_years_ahead_deletes_a_minute_only_for_each_one_saved() {
        let wild = 4000 * DAY;
        let saved = RangeSet::from_iter([0..30 * DAY, wild..wild + 120]);
        assert_eq!(expiry(&saved, 30, Time::start_of(wild + 125)), 120);
        let young = RangeSet::from_iter([0..DAY, wild..wild + 120]);
        assert_eq!(expiry(&young, 30, Time::start_of(wild + 125)), Epoch::MIN);
    }

    #[test]
    fn a_clock_that_jumps_back_deletes_nothing() {
        let saved = only(100 * DAY..140 * DAY);
        assert!(expiry(&saved, 30, Time::start_of(50 * DAY)) < 100 * DAY);
    }

    #[test]
    fn a_minute_that_one_sibling_does_not_send_is_asked_of_the_other() {
        let mut repair = Repair::default();
        let asked = [Instant(0), Instant(0) + FETCH_TIMEOUT].map(|now| {
            for name in ["a", "b"] {
                repair.handle_inventory(
                    name.into(),
                    Inventory { saved: only(0..60), ..Inventory::default() },
                    now,
                );
            }
            repair.poll_fetches(&RangeSet::new(), 0, now)
        });
        assert_eq!(asked, [[("a".into(), 0)], [("b".into(), 0)]]);
    }

    #[test]
    fn what_has_expired_here_is_not_fetched_again() {
        let (ours, theirs) = (only(120..180), only(0..300));
        assert_eq!(lacking(&ours, &theirs, 60).collect::<Vec<_>>(), [240, 180, 60]);
    }
}
