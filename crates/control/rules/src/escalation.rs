//! Stepping a rule between filter, diversion and blackhole as its flood grows and shrinks.
//!
//! A step up needs traffic that was really seen or dropped, for several seconds in a row. A step down needs an upper
//! bound, since a stronger step often hides its own flood: what is missing counts as it does for a
//! [quiet second](crate::quiet). Nothing here is on the way to a rule's first filter.

use std::collections::BTreeMap;

use floodwall_model::{Abilities, Action, Epoch, Escalation, Mitigation, Row, Threshold, Volume};
use floodwall_wire::evidence::Reading;

use crate::account::sum;
use crate::quiet::{DUE_SECONDS, Tally};
use crate::silence::Listener;
use crate::{Origin, Rule};

/// A flood must be over a size for this many seconds in a row. A backlog or a late report swells only one or two.
const UP_SECONDS: usize = 3;
/// Those seconds must be among this many latest ones.
const RECENT_SECONDS: Epoch = 10;
/// It must be under the size for this many seconds in a row, and by a fifth, or routes would flap.
const DOWN_SECONDS: Epoch = 30;

/// The steps that a rule of this origin may take in a row.
pub(crate) fn steps(row: &Row, origin: &Origin, abilities: Abilities) -> Escalation {
    let mut steps = row.escalation.for_action(origin.action().unwrap_or(row.action)).within(abilities);
    // A cover's size adds up several floods and the innocent addresses between them.
    if *origin == Origin::Cover && steps.blackhole.size().is_some() {
        steps.blackhole = Threshold::Never;
    }
    if matches!(origin.action(), Some(Action::RateLimit { .. })) { Escalation::NONE } else { steps }
}

/// The step nearest to `step` that is allowed: no stronger, unless every rule starts stronger.
pub(crate) fn nearest(steps: Escalation, step: Mitigation) -> Mitigation {
    let is_open = |other: &Mitigation| match steps.threshold(*other) {
        Threshold::Never => false,
        Threshold::Always => true,
        Threshold::Above(_) => other.strength() <= step.strength(),
    };
    Mitigation::STEPS.into_iter().rfind(is_open).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, Default)]
struct SizedSecond {
    /// The most traffic that a replica saw and the rule matches.
    seen: Volume,
    /// The least that a replica allows for its missing records.
    allowance: Option<Volume>,
}

/// What the replicas have read of one rule's flood lately.
#[derive(Debug, Default)]
pub(crate) struct Sizes(BTreeMap<Epoch, SizedSecond>);

impl Sizes {
    pub(crate) fn handle_reading(&mut self, epoch: Epoch, reading: &Reading, rule: &Rule) {
        let second = self.0.entry(epoch).or_default();
        second.seen = second.seen.zip(sum(&reading.seen, rule.filter.classes), u64::max);
        let allowances = second.allowance.into_iter().chain(reading.allowance_for(rule.peak));
        second.allowance = allowances.min_by_key(|allowance| (allowance.packets, allowance.bytes));
        if self.0.len() > 2 * DOWN_SECONDS as usize {
            self.0.pop_first();
        }
    }

    /// The step that the rule should change to, if any, and the size of its flood.
    pub(crate) fn due_step(
        &self,
        steps: Escalation,
        listener: &Listener<'_>,
        tally: &Tally,
    ) -> Option<(Mitigation, Volume)> {
        let (&Listener { rule, now, .. }, step) = (listener, listener.rule.filter.step());
        if nearest(steps, step) != step {
            return Some((nearest(steps, step), Volume::ZERO));
        }
        steps.divert.size().or(steps.blackhole.size())?;
        let size = |epoch: Epoch| {
            let seen = self.0.get(&epoch).map_or(Volume::ZERO, |second| second.seen);
            tally.drops_in(epoch).least(seen, rule)
        };
        let recent: Vec<_> = (now - RECENT_SECONDS..now).map(size).collect();
        let lasting =
            recent.windows(UP_SECONDS).map(|run| run.iter().fold(run[0], |a, b| a.zip(*b, u64::min)));
        let up = lasting.map(|size| (steps.step_for(size), size)).max_by_key(|(step, _)| step.strength());
        if let Some(up) = up.filter(|(up, _)| up.strength() > step.strength()) {
            return Some(up);
        }
        steps.threshold(step).size()?;

        let due = now - DUE_SECONDS - DOWN_SECONDS..now - DUE_SECONDS;
        if rule.acknowledged_at.epoch() > due.start || tally.was_uncounted_since(due.start) {
            return None;
        }
        let mut most = (due.end..now).map(size).fold(Volume::ZERO, |a, b| a.zip(b, u64::max));
        for (epoch, unheard) in due.clone().zip(listener.unheard(due, tally)) {
            let SizedSecond { seen, allowance } = *self.0.get(&epoch)?;
            let is_open = unheard.is_some() || listener.open_edge(epoch).is_some();
            let (drops, unheard) = (tally.drops_in(epoch), unheard.unwrap_or_default());
            most = most.zip(drops.most(seen + allowance?, unheard, is_open, rule, listener.edges), u64::max);
        }
        let down = steps.step_for(most.zip(most, |amount, _| amount.saturating_add(amount / 4)));
        (down.strength() < step.strength()).then_some((down, most))
    }
}
