//! What an edge that does not report may have been dropping.
//!
//! A silent edge counts for the most that it has dropped for the rule. That needs a report from a whole second
//! in which it had the filter. Without one it counts for the whole flood, unless what passed it was exported:
//! because it cannot have had the filter, or because the flood [stayed in sight](crate::exposure) once it had.
//!
//! To a controller that is behind with their reports, all edges are silent, each from another second. Counting must
//! stay cheap even then, or it would keep the controller behind. So each silence is valued once, and not second by
//! second.

use std::ops::Range;

use floodwall_model::{Epoch, NodeName, Time, Volume};

use crate::Rule;
use crate::edges::Silence;
use crate::quiet::Tally;

/// The seconds that news of a rule may take to reach an edge or a controller, and an edge to measure its share.
pub(crate) const SLACK: Epoch = 2;
/// The seconds after its last report by which an edge that no controller hears has the filter, if it ever gets it.
const LAST_ORDER: Epoch = SLACK + 1;
/// For how long a silent edge whose share is unknown is taken to carry the whole flood.
const BENEFIT_OF_DOUBT: Epoch = 600;
/// How many silent edges are named as the reason why a rule is held.
const EDGES_NAMED: usize = 4;

/// One rule, and how much of its life this controller has seen.
pub(crate) struct Listener<'a> {
    pub(crate) rule: &'a Rule,
    /// When the controller learned of the rule.
    pub(crate) known_since: Epoch,
    /// The rule is from before the controller started, or from before a step in true time.
    pub(crate) is_inherited: bool,
    /// When it was first out of touch with another controller, from just before the flood's detection on.
    pub(crate) lost_touch: Option<Epoch>,
    pub(crate) exposed_in: Option<Epoch>,
    pub(crate) now: Epoch,
    /// By their first seconds.
    pub(crate) silences: &'a [Silence<'a>],
}

impl Listener<'_> {
    /// For each of `epochs`, the most that silent edges may have dropped in it. `None` if no edge was silent.
    pub(crate) fn unheard(&self, epochs: Range<Epoch>, tally: &Tally) -> Vec<Option<Volume>> {
        let place = |epoch: Epoch| (epoch.clamp(epochs.start, epochs.end) - epochs.start) as usize;
        // By how much the silent edges, their packets and their bytes differ from those of the second before.
        let mut steps = vec![[0_i128; 3]; place(epochs.end) + 1];
        for silence in self.silences_in(epochs.clone()) {
            let Volume { packets, bytes } = self.worth(silence, tally);
            for (unit, amount) in [1, packets, bytes].map(i128::from).into_iter().enumerate() {
                steps[place(silence.seconds.start)][unit] += amount;
                steps[place(silence.seconds.end)][unit] -= amount;
            }
        }
        let mut sums = [0; 3];
        let second = |step: &[i128; 3]| {
            sums = std::array::from_fn(|unit| sums[unit] + step[unit]);
            let [edges, packets, bytes] = sums.map(|sum| u64::try_from(sum).unwrap_or(u64::MAX));
            (edges > 0).then_some(Volume { packets, bytes })
        };
        steps[..place(epochs.end)].iter().map(second).collect()
    }

    /// Some of the silent edges that may have been dropping the flood in a second.
    pub(crate) fn names(&self, epoch: Epoch, tally: &Tally) -> Vec<NodeName> {
        let suspects =
            self.silences_in(epoch..epoch + 1).filter(|silence| self.worth(silence, tally) != Volume::ZERO);
        suspects.take(EDGES_NAMED).map(|silence| silence.name.clone()).collect()
    }

    fn silences_in(&self, epochs: Range<Epoch>) -> impl Iterator<Item = &Silence<'_>> {
        let begun = self
            .silences
            .iter()
            .take_while(move |silence| epochs.start.max(silence.seconds.start) < epochs.end);
        begun.filter(move |silence| epochs.start < silence.seconds.end)
    }

    fn worth(&self, silence: &Silence<'_>, tally: &Tally) -> Volume {
        let share = tally.share(silence.edge.index);
        if share.was_uncounted || self.is_share_unknown(silence) {
            share.peak.zip(self.rule.measured(), u64::max)
        } else {
            share.peak
        }
    }

    fn is_share_unknown(
        &self,
        &Silence { edge, last_report, last_whole, next_report, .. }: &Silence<'_>,
    ) -> bool {
        let rule = self.rule;
        let shows_share =
            |installed: Time| last_whole.is_some_and(|whole| installed.epoch() + SLACK <= whole);
        if rule.installed_at.is_some_and(shows_share)
            || self.now - last_report.unwrap_or(Epoch::MIN).max(self.known_since) >= BENEFIT_OF_DOUBT
        {
            return false;
        }
        let installed = edge.installed_at(rule.first_version).into_iter().chain(rule.installed_at).min();
        if installed.is_some_and(shows_share) {
            return false;
        }
        let installed = installed.map(Time::epoch);
        // A reading takes in the second before its own.
        let is_exposed_after = |at: Epoch| self.exposed_in.is_some_and(|exposed| at + SLACK <= exposed);
        if installed.is_some_and(is_exposed_after) {
            return false;
        }
        // An edge that comes back and only then installs the filter did not have it meanwhile.
        let is_known_to_have_had_it = installed.is_some_and(|at| at + 1 < next_report.unwrap_or(self.now));
        let Some(last_report) = last_report else {
            return is_known_to_have_had_it || (self.is_inherited && rule.installed_at.is_some());
        };
        // An edge may have had the filter from the moment of detection, however late the commit.
        let was_gone_before = last_report < rule.detected_at.epoch() - SLACK
            && !edge.dropped_ahead.contains_key(&rule.target());
        // Controllers pass on an edge's reports. One that is out of touch may have given it the filter unheard. And
        // one that learned of the rule late was cut off itself, so the silence may have been its own.
        let is_vouched_for = self.known_since <= rule.acknowledged_at.epoch() + SLACK
            && self.lost_touch.is_none_or(|at| next_report.is_some_and(|back| back < at - SLACK));
        is_known_to_have_had_it
            || !is_vouched_for
            || !(was_gone_before || is_exposed_after(last_report + LAST_ORDER))
    }
}
