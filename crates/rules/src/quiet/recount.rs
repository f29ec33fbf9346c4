//! Counts a rule's quiet seconds from what its tally holds, and finds what holds the rule.

use floodwall_model::{Epoch, Plan, Volume};

use super::{DUE_SECONDS, Held, Look, REVISABLE_SECONDS, Tally, limits};
use crate::silence::Listener;
use crate::{Origin, Rule};

/// The long hold is this many times a rule's hold. It doubles with each look, up to the longest.
const LONG_HOLD_FACTOR: u32 = 30;
const LONGEST_HOLD_SECONDS: u32 = 4 * 3600;

impl Tally {
    pub(crate) fn recount(&mut self, listener: &Listener<'_>, plan: &Plan) {
        let &Listener { rule, now, .. } = listener;
        if rule.is_lifted() != self.lifted_at.is_some() {
            self.lifted_at = rule.is_lifted().then_some(now);
            self.handle_proof(now);
        }
        let limit = limits(rule, plan).first().map(|overall| overall.limit);
        if let Some(loud) = self.seconds.iter().rposition(|second| second.is_loud(limit)) {
            self.restart_after(self.banked_until + loud as Epoch);
        }
        let oldest = now - REVISABLE_SECONDS;
        if self.banked_until < oldest - REVISABLE_SECONDS {
            self.restart_after(oldest);
        }

        let hold = rule.hold_seconds.unwrap_or(u32::MAX);
        let long_hold = long_hold(rule);
        let counted_after = self.uncounted.as_ref().map_or(Epoch::MIN, |(epoch, _)| *epoch);
        // The seconds in a row without a sign of the flood, and how many of them are surely quiet.
        let mut run = (self.banked_until - self.floor) as u32;
        let counted = |run: u32, last: Epoch| last.saturating_sub(counted_after).clamp(0, run.into()) as u32;
        let mut quiet = counted(run, self.banked_until - 1);
        let read =
            self.seconds.iter().rposition(|second| second.bare_room.is_some()).map_or(0, |last| last + 1);
        let mut unheard =
            listener.unheard(self.banked_until..self.banked_until + read as Epoch, self).into_iter();
        let mut last_blind = None;
        for epoch in self.banked_until..now {
            let unheard = unheard.next().flatten();
            let second = self.seconds.get((epoch - self.banked_until) as usize);
            let verdict = match second.filter(|second| second.bare_room.is_some()) {
                None => Err(Held::NoReading),
                Some(second) if !second.has_room(Volume::ZERO) => Err(Held::Missing(Vec::new())),
                Some(second) => match unheard {
                    None => Ok(()),
                    Some(peak) if !second.has_room(peak) => Err(Held::SilentEdges(Vec::new())),
                    // A silent edge may lack the filter, so what was seen need not be what any edge dropped.
                    Some(peak) if !second.has_room(peak + second.matched) => Err(Held::Flood),
                    Some(_) => Ok(()),
                },
            };
            match verdict {
                Ok(()) => (run, self.held) = (run + 1, None),
                Err(_) if quiet >= hold || run >= long_hold || epoch > now - DUE_SECONDS => break,
                Err(why) => (run, self.held, last_blind) = (0, Some(why), Some(epoch)),
            }
            quiet = counted(run, epoch);
            if epoch < oldest {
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
            (Some(Held::SilentEdges(_)), Some(epoch)) => {
                self.held = Some(Held::SilentEdges(listener.names(epoch, self)))
            }
            _ => {}
        }
        (self.quiet_seconds, self.look) = (quiet, (run >= long_hold).then_some(Look::Due));
        if let Some(since) = self.lifted_at {
            // Late records can hold the count up for so long, and anything longer is a fault.
            let is_overdue = now - since > Epoch::from(hold) + REVISABLE_SECONDS;
            self.look = (is_overdue || self.held == Some(Held::NoReading)).then_some(Look::Blind);
        } else if let Some((_, edge)) = self.uncounted.as_ref().filter(|_| run > 0 && quiet == 0) {
            self.held =
                Some(Held::Uncounted { edge: edge.clone(), seconds_left: long_hold.saturating_sub(run) });
        }
        if rule.origin == Origin::Cover && self.lifted_at.is_none() {
            self.hold_cover(rule, plan, now, long_hold);
        }
    }

    /// Edges count a cover as a whole, so its innocent addresses can add up to one host's limit for ever. Unless
    /// they drop more than the limit for its own width, it gets the long hold from the last proof of a flood.
    fn hold_cover(&mut self, rule: &Rule, plan: &Plan, now: Epoch, long_hold: u32) {
        let row = plan.customers.covering(rule.target()).map(|id| plan.customers.row(id));
        if row.is_some_and(|row| row.limit(rule.target()).load(self.drop_rate(now)) >= 1.0) {
            self.proved_at = now;
        }
        let unproved = u32::try_from(now - self.proved_at).unwrap_or(0);
        if self.held == Some(Held::Flood) && unproved > DUE_SECONDS as u32 {
            self.held = Some(Held::Neighbours { seconds_left: long_hold });
        }
        if let Some(Held::Neighbours { seconds_left }) = &mut self.held {
            *seconds_left = long_hold.saturating_sub(unproved);
            self.look = (*seconds_left == 0).then_some(Look::Due);
        }
    }
}

fn long_hold(rule: &Rule) -> u32 {
    rule.hold_seconds.map_or(u32::MAX, |hold| {
        (0..rule.lifting.times)
            .fold(hold * LONG_HOLD_FACTOR, |seconds, _| LONGEST_HOLD_SECONDS.min(2 * seconds))
    })
}
