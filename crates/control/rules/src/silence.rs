//! What an edge that does not report may have been dropping.
//!
//! A silent edge counts for the most that it has dropped for the rule. That needs a report from a whole second
//! in which it had the filter, and a flood that lasted until then. Otherwise it counts for the whole flood, unless what
//! passed it was exported: because it cannot have had the filter, or because the flood
//! [stayed in sight](crate::exposure) once it had.
//! The ledger [keeps](crate::survey) what the leader knows of all that, for controllers that restart and for covers.
//!
//! To a controller that is behind with their reports, all edges are silent, each from another second. Counting must
//! stay cheap even then, or it would keep the controller behind. So each silence is valued once, and not second by
//! second.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Crossing, Epoch, NodeName, Time, Volume};

use crate::Rule;
use crate::account::Openings;
use crate::edges::Silence;
use crate::ledger::{Notes, Unshown};
use crate::quiet::Tally;

/// The seconds that news of a rule may take to reach an edge or a controller, and an edge to measure its share.
pub(crate) const SLACK: Epoch = 2;
/// The seconds after its last report by which an edge that no controller hears has the filter, if it ever gets it.
const LAST_ORDER: Epoch = SLACK + 1;
/// For how long a silent edge whose share is unknown is taken to carry the whole flood.
pub(crate) const BENEFIT_OF_DOUBT: Epoch = 600;
/// What such an edge is worth. A quick block hides how large its flood is, so only a limit that is off has room for it.
const ANY_FLOOD: Volume = Volume { packets: 1 << 48, bytes: 1 << 48 };
/// An edge may have had a wider filter this many seconds before its commit.
const WIDENED_AHEAD: Epoch = 5;
/// How many silent edges are named as the reason why a rule is held.
const EDGES_NAMED: usize = 4;

/// One rule, and how much of its life this controller has seen.
pub(crate) struct Listener<'a> {
    pub(crate) rule: &'a Rule,
    pub(crate) notes: &'a Notes,
    /// How many quiet seconds end the rule, or what floods have added to it.
    pub(crate) hold: Option<u32>,
    /// When the controller learned of the rule.
    pub(crate) known_since: Epoch,
    /// The rule is from before the controller started, or from before a step in true time.
    pub(crate) is_inherited: bool,
    /// When it began to listen.
    pub(crate) since: Epoch,
    /// Since when it has been out of touch with a controller that may know of the rule.
    pub(crate) lost_touch: Option<Epoch>,
    pub(crate) exposed_in: Option<Epoch>,
    pub(crate) now: Epoch,
    /// How many edges there are.
    pub(crate) edges: usize,
    pub(crate) openings: &'a Openings,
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

    /// The silent edges, by index, of which this controller knows from the ledger that they have shown no share.
    pub(crate) fn listed_as_unshown(&self) -> impl Iterator<Item = (usize, Unshown)> {
        let listed =
            self.notes.shares.unshown.iter().filter(|listed| self.is_inherited && !listed.is_empty());
        listed.flat_map(|listed| {
            self.silences.iter().filter_map(|it| Some((it.edge.index, *listed.get(it.name)?)))
        })
    }

    pub(crate) fn open_edge(&self, epoch: Epoch) -> Option<&NodeName> {
        self.openings.open_edge(epoch, self.rule)
    }

    pub(crate) fn silent_edge(&self, epoch: Epoch) -> Option<&NodeName> {
        self.silences_in(epoch..epoch + 1).next().map(|silence| silence.name)
    }

    fn silences_in(&self, epochs: Range<Epoch>) -> impl Iterator<Item = &Silence<'_>> {
        let begun = self
            .silences
            .iter()
            .take_while(move |silence| epochs.start.max(silence.seconds.start) < epochs.end);
        begun.filter(move |silence| epochs.start < silence.seconds.end)
    }

    fn worth(&self, silence: &Silence<'_>, tally: &Tally) -> Volume {
        let (shares, own) = (&self.notes.shares, tally.share(silence.edge.index));
        let has_heard_all = !self.is_inherited && self.notes.replaced.is_none();
        let kept = shares.named.get(silence.name).copied().or((!has_heard_all).then_some(shares.others));
        let peak = own.peak.zip(kept.unwrap_or_default(), u64::max);
        let is_in_doubt =
            self.now - silence.last_word.unwrap_or(Epoch::MIN).max(self.known_since) < BENEFIT_OF_DOUBT;
        if is_in_doubt && self.unshown(silence, tally) == Some(Unshown::Unknown) {
            ANY_FLOOD
        } else if own.was_uncounted {
            peak.zip(self.notes.peak(self.rule), u64::max)
        } else {
            peak
        }
    }

    /// `None` if the edge had shown its share when its silence began.
    pub(crate) fn unshown(&self, silence: &Silence<'_>, tally: &Tally) -> Option<Unshown> {
        let (&Silence { name, edge, last_word, last_whole, .. }, rule) = (silence, self.rule);
        let shows_share =
            |installed: Time| last_whole.is_some_and(|whole| installed.epoch() + SLACK <= whole);
        if let Some((at, version)) = self.notes.widened
            && last_word.is_some_and(|last| last >= at.epoch() - WIDENED_AHEAD)
            && !(shows_share(at) && edge.version() >= Some(version))
        {
            return Some(Unshown::Unknown);
        }
        let has_shown =
            self.installed_at(silence).is_some_and(|at| shows_share(at) && self.has_met_flood(at, tally));
        let has_shown =
            has_shown && last_whole.is_some_and(|whole| !edge.has_lacked_since(rule.target(), whole - 1));
        if !self.is_inherited {
            return (!has_shown).then(|| self.doubt(silence));
        }
        // A share that is shown later, when the flood may be over, says nothing of an earlier silence.
        let then = tally.share(edge.index).unshown_in.filter(|(at, _)| silence.seconds.start <= *at);
        let listed = |unshown: &BTreeMap<_, _>| unshown.get(name).copied().or(then.map(|(_, it)| it));
        match self.notes.shares.unshown.as_ref().map(listed) {
            Some(None) => None,
            // This controller may have heard nothing but a lull.
            None if has_shown && tally.was_loud => None,
            Some(Some(_)) if has_shown => None,
            Some(Some(Unshown::Absent)) if last_word.is_none() && self.lost_touch.is_none() => {
                Some(Unshown::Absent)
            }
            _ => Some(Unshown::Unknown),
        }
    }

    /// Whether the flood lasted until a filter that went in at this time could measure it. Shares that are together under
    /// the limit would otherwise let the flood's return pass for quiet.
    fn has_met_flood(&self, installed: Time, tally: &Tally) -> bool {
        let widened_at = self.notes.widened.map(|(at, _)| at);
        let is_measured = |proof: &Crossing| {
            let reach_limit = |shares| proof.limit.limit.load(shares) >= 1.0;
            reach_limit(tally.all_shares) || reach_limit(self.notes.shares.named.values().copied().sum())
        };
        tally.loud_in >= Some(installed.max(widened_at.unwrap_or(installed)).epoch() + SLACK)
            || widened_at.is_none() && self.rule.evidence.as_ref().is_none_or(is_measured)
    }

    fn installed_at(&self, silence: &Silence<'_>) -> Option<Time> {
        let at_all_edges = self.rule.installed_at.filter(|at| silence.edge.added_in <= Some(at.epoch()));
        silence.edge.installed_at(self.rule.first_version).into_iter().chain(at_all_edges).min()
    }

    /// How an edge stands that has not shown its share, by what this controller has heard since the rule began.
    fn doubt(&self, silence: &Silence<'_>) -> Unshown {
        let (&Silence { edge, last_word, next_report, .. }, rule) = (silence, self.rule);
        let (installed, began) =
            (self.installed_at(silence).map(Time::epoch), self.notes.began_at(rule).epoch());
        // A reading takes in the second before its own.
        let is_exposed_after = |at: Epoch| self.exposed_in.is_some_and(|exposed| at + SLACK <= exposed);
        if installed.is_some_and(is_exposed_after) {
            return Unshown::Absent;
        }
        // An edge that comes back and only then installs the filter did not have it meanwhile.
        let is_known_to_have_had_it = installed.is_some_and(|at| at + 1 < next_report.unwrap_or(self.now));
        // Controllers pass on an edge's reports. One that is out of touch may have given it the filter unheard. And
        // one that learned of the rule late was cut off itself, so the silence may have been its own.
        let is_vouched_for = self.known_since <= rule.acknowledged_at.epoch() + SLACK
            && self.lost_touch.is_none_or(|at| next_report.is_some_and(|back| back < at - SLACK));
        // An edge may have had the filter from the moment of detection, however late the commit.
        let hides_nothing = match last_word {
            None => self.since + SLACK <= began,
            Some(last) => {
                let was_gone_before =
                    last < began - SLACK && !edge.dropped_ahead.contains_key(&rule.target());
                is_vouched_for && (was_gone_before || is_exposed_after(last + LAST_ORDER))
            }
        };
        if hides_nothing && !is_known_to_have_had_it { Unshown::Absent } else { Unshown::Unknown }
    }
}
