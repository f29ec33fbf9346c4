//! Finds the selectors that were chosen for a pulse, which until its end looked like a vector.
//!
//! Edges may hide what they drop, so that traffic has left the export does not show that it has ended. It shows that only at a
//! router which went on exporting the rule's other traffic, and only for as long as it did.

use std::collections::HashMap;

use floodwall_model::{Portion, Selector};
use itertools::Itertools;

use crate::Timed;
use crate::choice::{Scope, is_for, is_hit};
use crate::measure::Measure;

/// The log-likelihood ratio at which traffic has fallen.
const FALLEN: f32 = 12.0;
/// It has ended if it is then at most so many times the usual, and this load more.
const USUAL: (f32, f32) = (1.5, 0.1);
/// An end is looked for at so many times, this many seconds apart. Older specimens are too few.
const ENDS: (u8, f32) = (40, 0.05);
/// An edge may have only some of a filter's matches for so many seconds after a change.
const INSTALLING: f32 = 0.5;

/// What has become of a young flood's traffic. Times are in seconds ago.
pub(crate) struct Course<'a> {
    pub(crate) traffic: &'a [Timed],
    pub(crate) began: f32,
    /// The selectors that any edge which stops the flood has.
    pub(crate) first: &'a [Selector],
    /// When the rule's present selectors were committed.
    pub(crate) changed: f32,
    /// In amounts a second, the traffic before the flood and that of the last choice.
    pub(crate) usual: &'a [Portion],
    pub(crate) seen: &'a [Portion],
}

/// A sample, and until when its router would have shown more like it.
type Sighted<'a> = (&'a Timed, f32);

impl Course<'_> {
    /// The selectors less those whose traffic has ended. If all of that came again, it would not bring a second over a limit.
    pub(crate) fn without_pulses(&self, scope: Scope<'_>, selectors: &[Selector]) -> Vec<Selector> {
        let passing = self.seen.iter().filter(|it| !is_hit(it, selectors));
        let usual = self.usual.iter().filter(|it| !scope.holds(it));
        let (mut kept, mut left) = (selectors.to_vec(), passing.chain(usual).copied().collect_vec());
        for selector in selectors.iter().filter(|it| !scope.foreign.iter().any(|other| it.holds(*other))) {
            let others = kept.iter().copied().filter(|it| it != selector).collect_vec();
            let with_pulse = self.pulse(scope, *selector, &others).map(|pulse| [&left[..], &pulse].concat());
            if let Some(all) = with_pulse.filter(|all| Measure::all(scope.limits).all(|it| it.sum(all) < 1.0))
            {
                (kept, left) = (others, all);
            }
        }
        kept
    }

    /// If the traffic that only this selector hits has ended, the most that a second may hold of it.
    fn pulse(&self, scope: Scope<'_>, selector: Selector, others: &[Selector]) -> Option<Vec<Portion>> {
        let is_own = |it: &Portion| is_for(it, &selector) && !is_hit(it, others);
        let own =
            self.traffic.iter().filter(|it| it.ago[1] < self.began && is_own(&it.portion)).collect_vec();
        let (measure, volume) =
            Measure::highest(Measure::all(scope.limits), own.iter().map(|it| &it.portion))?;
        let usual = measure.sum(self.usual.iter().filter(|it| is_own(it)));
        if volume >= 1.0 + usual * self.began {
            return None;
        }
        let own = self.sighted(own, others);
        let ends = (1..=ENDS.0).map(|nth| f32::from(nth) * ENDS.1).filter(|end| *end < self.began);
        let falls = ends.filter_map(|end| Some((self.fall(&own, end, measure, usual)?, end)));
        let (_, end) = falls.max_by(|one, other| one.0.total_cmp(&other.0))?;
        let in_a_second = |(it, sight): &Sighted<'_>| match it.ago[1] >= end {
            // At a router that has shown nothing since, it may have gone on.
            true if *sight >= end => it.portion.times((self.began - end).recip().max(1.0)),
            true => it.portion,
            false => it.portion.times(end.recip().min(1.0)),
        };
        Some(own.iter().map(in_a_second).collect())
    }

    fn sighted<'a>(&self, own: Vec<&'a Timed>, others: &[Selector]) -> Vec<Sighted<'a>> {
        let is_dropped = |it: &&Timed| {
            let headers = it.portion.shape.headers();
            [self.first, others].iter().all(|all| all.iter().any(|it| headers.are_hit_by(it) == Some(true)))
        };
        let dropped = self.traffic.iter().filter(is_dropped).map(|it| (it.router, it.ago[0]));
        let shown = dropped.into_group_map().into_iter();
        let latest: HashMap<_, _> =
            shown.filter_map(|(router, ago)| Some((router, self.went_on_to(ago)?))).collect();
        let sight = |it: &Timed| {
            let shown = latest.get(&it.router).copied().filter(|ago| *ago <= self.changed - INSTALLING);
            // A cache may hold the rest of its flow.
            shown.unwrap_or(self.began).max(it.lag + 2.0 * (it.ago[0] - it.ago[1]))
        };
        own.into_iter().map(|it| (it, sight(it))).collect()
    }

    /// The last of a router's times, if they go on from the commit. An edge that loses its filter for a moment shows traffic that
    /// it had hidden for most of that while.
    fn went_on_to(&self, mut ago: Vec<f32>) -> Option<f32> {
        ago.retain(|it| *it < self.changed);
        ago.push(self.changed);
        ago.sort_by(f32::total_cmp);
        let longest_gap =
            ago.iter().tuple_windows().map(|(later, earlier)| earlier - later).fold(0.0, f32::max);
        (longest_gap <= INSTALLING.max((self.changed - ago[0]) / 2.0)).then_some(ago[0])
    }

    /// The evidence that some traffic fell to its usual load at a time, if that is enough.
    fn fall(&self, own: &[Sighted<'_>], end: f32, measure: Measure, usual: f32) -> Option<f32> {
        let ([mut before, mut after, mut squares, mut seen], mut longest) = ([0.0; 4], 0f32);
        for (it, sight) in own {
            let load = measure.load(&it.portion);
            (squares, longest) = (squares + load * load, longest.max(end - sight));
            match it.ago[1] >= end {
                true => (before, seen) = (before + load, seen + load * (end - sight).max(0.0)),
                false => after += load,
            }
        }
        let (all, seconds) = (before + after, [self.began - end, seen / before]);
        let term = |sum: f32, own: f32| {
            if sum > 0.0 { sum * (sum / own * (seconds[0] + seconds[1]) / all).ln() } else { 0.0 }
        };
        let evidence = (term(before, seconds[0]) + term(after, seconds[1])) * all / squares;
        let has_fallen = after / seconds[1] < before / seconds[0] && evidence >= FALLEN;
        (has_fallen && after <= USUAL.0 * usual * longest + USUAL.1 * seconds[1]).then_some(evidence)
    }
}
