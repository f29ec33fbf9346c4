//! Counts a rule's quiet seconds from what its tally holds, and finds what holds the rule.

use floodwall_model::{Epoch, Plan, Volume};

use super::{DUE_SECONDS, Held, Look, REVISABLE_SECONDS, TalliedSecond, Tally};
use crate::account::{Terms, is_under};
use crate::silence::Listener;
use crate::{Origin, Rule};

/// The long hold is this many times a rule's hold. It doubles with each look, up to the longest.
const LONG_HOLD_FACTOR: u32 = 30;
const LONGEST_HOLD_SECONDS: u32 = 4 * 3600;

/// A lifted filter whose flood cannot be seen is put back this long after its hold.
const LIFTED_BLIND_SECONDS: Epoch = 140;

impl Tally {
    pub(crate) fn recount(&mut self, listener: &Listener<'_>, terms: &Terms<'_>, plan: &Plan) {
        let &Listener { rule, now, hold, .. } = listener;
        if rule.is_lifted() != self.lifted_at.is_some() {
            self.lifted_at = rule.is_lifted().then_some(now);
            self.handle_proof(now);
        }
        for (edge, unshown) in listener.listed_as_unshown() {
            self.share_mut(edge).unshown_in = Some((now, unshown));
        }
        let loud_drops = terms.loud_drops();
        if let Some(loud) = self.seconds.iter().rposition(|second| second.is_loud(loud_drops)) {
            self.handle_loud(self.banked_until + loud as Epoch);
        }
        let oldest = now - REVISABLE_SECONDS;
        if self.banked_until < oldest - REVISABLE_SECONDS {
            self.restart_after(oldest);
        }

        let (hold, long_hold) = hold.map_or((u32::MAX, u32::MAX), |hold| (hold, long_hold(hold, rule)));
        let mut unsure_at = self.unsure_at;
        let counted_after = self.uncounted.as_ref().map_or(Epoch::MIN, |(epoch, _)| *epoch);
        // The seconds in a row without a sign of the flood, and how many of them are surely quiet.
        let mut run = (self.banked_until - self.floor) as u32;
        let counted = |run: u32, last: Epoch, unsure_at: Option<Epoch>| {
            last.saturating_sub(counted_after.max(unsure_at.unwrap_or(Epoch::MIN))).clamp(0, run.into())
                as u32
        };
        let mut quiet = counted(run, self.banked_until - 1, unsure_at);
        let read =
            self.seconds.iter().rposition(|second| second.loud_drops.is_some()).map_or(0, |last| last + 1);
        let mut unheard =
            listener.unheard(self.banked_until..self.banked_until + read as Epoch, self).into_iter();
        let mut last_blind = None;
        for epoch in self.banked_until..now {
            let unheard = unheard.next().flatten();
            let second = self.seconds.get((epoch - self.banked_until) as usize);
            let is_open = listener.open_edge(epoch).is_some();
            match second.map_or(Err(Held::NoReading), |second| second.verdict(unheard, is_open)) {
                Ok(is_sure) => {
                    (run, self.held) = (run + 1, None);
                    unsure_at = if is_sure { unsure_at } else { Some(epoch) };
                }
                Err(_) if quiet >= hold || run >= long_hold || epoch > now - DUE_SECONDS => break,
                Err(why) => (run, self.held, last_blind) = (0, Some(why), Some(epoch)),
            }
            quiet = counted(run, epoch, unsure_at);
            if epoch < oldest {
                self.unsure_at = unsure_at;
                self.floor = epoch + 1 - Epoch::from(run);
                self.forget_before(epoch + 1);
            }
        }
        match (&self.held, last_blind) {
            (Some(Held::Missing(_)), _) => {
                let (list, places) = &self.missing;
                let named = places.iter().filter_map(|place| list.get(usize::from(*place)));
                self.held = Some(Held::Missing(named.cloned().collect()));
            }
            (Some(Held::Together(None)), Some(epoch)) => {
                let open = listener.open_edge(epoch).or_else(|| listener.silent_edge(epoch));
                self.held = Some(Held::Together(open.cloned()));
            }
            (Some(Held::SilentEdges(_)), Some(epoch)) => {
                self.held = Some(Held::SilentEdges(listener.names(epoch, self)))
            }
            _ => {}
        }
        (self.quiet_seconds, self.look) = (quiet, (run >= long_hold).then_some(Look::Due));
        if let Some(since) = self.lifted_at {
            // Late records can hold the count up for so long, and anything longer is a fault.
            let is_overdue = now - since > Epoch::from(hold) + LIFTED_BLIND_SECONDS;
            self.look = (is_overdue || self.held == Some(Held::NoReading)).then_some(Look::Blind);
        } else if run > 0 && quiet == 0 {
            let seconds_left = long_hold.saturating_sub(run);
            self.held = Some(match self.uncounted.as_ref().filter(|(epoch, _)| Some(*epoch) >= unsure_at) {
                Some((_, edge)) => Held::Uncounted { edge: edge.clone(), seconds_left },
                None => Held::OtherClass { seconds_left },
            });
        }
        if rule.origin == Origin::Cover && self.lifted_at.is_none() {
            self.hold_cover(rule, plan, now, long_hold);
        }
    }

    /// Edges count a cover as a whole, so if they hide its innocent addresses' traffic, that can add up to one host's limit
    /// for ever. Unless they drop more than the limit for its own width, it gets the long hold from the last proof of a flood.
    fn hold_cover(&mut self, rule: &Rule, plan: &Plan, now: Epoch, long_hold: u32) {
        let row = plan.customers.row_around(rule.target());
        if row.is_some_and(|row| row.limit(rule.target()).load(self.drop_rate(now)) >= 1.0) {
            self.proved_at = now;
        }
        let unproved = u32::try_from(now - self.proved_at).unwrap_or(0);
        if matches!(self.held, Some(Held::Flood | Held::Together(_))) && unproved > DUE_SECONDS as u32 {
            self.held = Some(Held::Neighbours { seconds_left: long_hold });
        }
        if let Some(Held::Neighbours { seconds_left }) = &mut self.held {
            *seconds_left = long_hold.saturating_sub(unproved);
            self.look = (*seconds_left == 0).then_some(Look::Due);
        }
    }
}

impl TalliedSecond {
    fn is_loud(&self, loud_drops: Volume) -> bool {
        !is_under(self.drops.all, self.loud_drops.map_or(loud_drops, |least| least.zip(loud_drops, u64::min)))
    }

    /// Why it is not quiet, or else whether the drops are surely under each class's limit too. `unheard` is what silent
    /// edges may have dropped, if there were any. The caller fills in the names.
    fn verdict(&self, unheard: Option<Volume>, is_open: bool) -> Result<bool, Held> {
        self.loud_drops.ok_or(Held::NoReading)?;
        let each = self.rooms.iter().filter_map(|(_, rooms)| rooms.as_ref());
        let best = each.max_by_key(|rooms| (rooms.whole.closed.packets, rooms.whole.closed.bytes));
        let rooms = best.ok_or(Held::Missing(Vec::new()))?;
        let (heard, all) = (self.drops.unexported, self.drops.unexported + unheard.unwrap_or_default());
        // A silent edge may lack the filter, so what was seen need not be what any edge dropped.
        let is_open = is_open || unheard.is_some();
        if !rooms.whole.holds(heard, false) {
            Err(if rooms.has_allowance { Held::Missing(Vec::new()) } else { Held::Together(None) })
        } else if !rooms.whole.holds(all, false) {
            Err(Held::SilentEdges(Vec::new()))
        } else if !rooms.whole.holds(all, is_open) {
            Err(Held::Together(None))
        } else {
            match rooms.by_class(self.drops.all).filter(|room| !room.holds(all, is_open)) {
                Some(room) if room.holds(heard, is_open) => Err(Held::SilentEdges(Vec::new())),
                exceeded => Ok(exceeded.is_none()),
            }
        }
    }
}

fn long_hold(hold: u32, rule: &Rule) -> u32 {
    (0..rule.lifting.times).fold(hold * LONG_HOLD_FACTOR, |seconds, _| LONGEST_HOLD_SECONDS.min(2 * seconds))
}
