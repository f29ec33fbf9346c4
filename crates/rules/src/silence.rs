//! What an edge that does not report may have been dropping.
//!
//! A silent edge counts for the most that it has dropped for the rule. That needs a report from a whole second
//! in which it had the filter. Without one it counts for the whole flood, unless it cannot have had the filter:
//! then what passed it was exported.

use floodwall_model::{Epoch, NodeName, Time, Volume};

use crate::Rule;
use crate::edges::Edge;
use crate::quiet::Tally;

/// The seconds that news of a rule may take to reach an edge or a controller, and an edge to measure its share.
const SLACK: Epoch = 2;
/// For how long a silent edge whose share is unknown is taken to carry the whole flood.
const BENEFIT_OF_DOUBT: Epoch = 600;
/// How many silent edges are named as the reason why a rule is held.
const EDGES_NAMED: usize = 4;

/// Silent edges, and the most that they may have dropped in a second.
pub(crate) type Unheard = (Vec<NodeName>, Volume);

/// One rule, and how much of its life this controller has seen.
pub(crate) struct Listener<'a> {
    pub(crate) rule: &'a Rule,
    /// When the controller learned of the rule.
    pub(crate) known_since: Epoch,
    /// The rule is from before the controller started, or from before a step in true time.
    pub(crate) is_inherited: bool,
    /// When it first lost touch with another controller, since it learned of the rule.
    pub(crate) lost_touch: Option<Epoch>,
    pub(crate) now: Epoch,
}

impl Listener<'_> {
    /// Those of the `silent` edges that may have been dropping the flood in a second.
    pub(crate) fn unheard(&self, silent: &[(&NodeName, &Edge)], epoch: Epoch, tally: &Tally) -> Unheard {
        let (mut names, mut most) = Unheard::default();
        for (name, edge) in silent {
            let share = tally.share(edge.index);
            let mut peak = share.peak;
            if share.was_uncounted || self.is_share_unknown(edge, epoch) {
                peak = peak.zip(self.rule.measured(), u64::max);
            }
            names.extend((peak != Volume::ZERO && names.len() < EDGES_NAMED).then(|| NodeName::clone(name)));
            most += peak;
        }
        (names, most)
    }

    /// The answer is the same for every second of one silence.
    fn is_share_unknown(&self, edge: &Edge, epoch: Epoch) -> bool {
        let rule = self.rule;
        let (last_report, next_report) = edge.reports_around(epoch);
        if self.now - last_report.unwrap_or(Epoch::MIN).max(self.known_since) >= BENEFIT_OF_DOUBT {
            return false;
        }
        let installed = edge.installed_at(rule.first_version).into_iter().chain(rule.installed_at).min();
        let installed = installed.map(Time::epoch);
        // An edge that comes back and only then installs the filter did not have it meanwhile.
        let is_known_to_have_had_it =
            installed.is_some_and(|at| next_report.is_none_or(|back| at + 1 < back));
        let Some(last_report) = last_report else {
            return is_known_to_have_had_it || (self.is_inherited && rule.installed_at.is_some());
        };
        // An edge may have had the filter from the moment of detection, however late the commit. And a
        // controller that learned of the rule late was cut off itself, so the silence may have been its own.
        let was_gone_before = last_report < rule.detected_at.epoch() - SLACK
            && !edge.dropped_ahead.contains(&rule.target())
            && self.known_since <= rule.acknowledged_at.epoch() + SLACK;
        // Controllers pass on an edge's reports. One that is out of touch may have given it the filter unheard.
        let is_vouched_for =
            self.lost_touch.is_none_or(|at| next_report.is_some_and(|back| back < at - SLACK));
        let has_shown_share = installed.is_some_and(|at| edge.has_reported_whole(at + SLACK..=last_report));
        !has_shown_share && (is_known_to_have_had_it || !was_gone_before || !is_vouched_for)
    }
}
