//! Gives matches a margin where a few samples' worth of their flood would put the target over its limit.
//!
//! A search fits a hundred samples, and so leaves about a twentieth of a flood unseen. Beside a busy service that is too much. But
//! the usual traffic has more samples, and shows where a wider match costs nothing.

use std::cmp::Reverse;

use floodwall_model::Selector;
use itertools::Itertools;

use super::{MOST_ENTRIES, Search, range_ends};
use crate::burden::CHEAP;
use crate::is_held;
use crate::terms::{LENGTHS, entries};

/// There is little room if so many more samples than usual would be over the limit.
const FEW: f32 = 18.0;
/// The gaps between fewer usual samples may be chance.
pub(super) const FEWEST_USUAL: u32 = 64;
/// A range need not go on if less than this load would be left otherwise. That lacks what is past its other end.
const NEAR: f32 = 0.65;
/// A range goes on at even odds if that costs this share of the usual traffic. The log-likelihood ratio that it needs rises with
/// the share at this slope.
const ODDS: (f32, f32) = (0.11, 40.0);

fn has_entries(matches: &[Selector]) -> bool {
    matches.iter().map(entries).sum::<u32>() <= MOST_ENTRIES
}

impl Search {
    pub(super) fn with_margin(&self, matches: Vec<Selector>, most: usize) -> Vec<Selector> {
        let (_, expected) = self.loads(self.left_by(&matches));
        if matches.is_empty() || self.usual.all.count() < FEWEST_USUAL || expected + FEW * self.means[0] < 1.0
        {
            return matches;
        }
        let matches = self.with_gaps(matches, most);
        let ends = matches.clone().into_iter().cartesian_product([false, true]);
        ends.fold(matches, |matches, end| self.continued(&matches, end).unwrap_or(matches))
    }

    /// Takes the whole of each gap in the usual traffic that holds a fitted range, or a sample that is left.
    pub(super) fn with_gaps(&self, mut matches: Vec<Selector>, most: usize) -> Vec<Selector> {
        let gaps = self.bases.iter().flat_map(|it| &it.gaps).map(|it| (*it, self.now.hit_by(it)));
        let mut left = self.now.left_by(&matches);
        for (gap, hit) in gaps.sorted_by_key(|(_, hit)| Reverse(hit.count())) {
            let (inside, mut wider): (Vec<_>, Vec<_>) = matches.iter().partition(|it| gap.holds(**it));
            wider.push(gap);
            let is_reached = range_ends(&inside) > 0.0 || (hit & left).count() > 0;
            if is_reached && !is_held(gap, &matches) && wider.len() <= most && has_entries(&wider) {
                (matches, left) = (wider, left.without(hit));
            }
        }
        matches
    }

    /// Takes one end of a range of lengths to the next round number, if its flood would need that and likely goes on.
    fn continued(&self, matches: &[Selector], (own, is_upper): (Selector, bool)) -> Option<Vec<Selector>> {
        let (first, last) = own.length.filter(|(first, last)| first < last && matches.contains(&own))?;
        let mut edges = LENGTHS.into_iter().map(|it| it as u16);
        let (from, to) = match is_upper {
            true => (first, edges.find(|it| it.saturating_sub(1) > last)? - 1),
            false => (edges.rfind(|it| *it < first)?, last),
        };
        let longer = Selector { length: Some((from, to)), ..own };
        let [now, usual] = [&self.now, &self.usual].map(|it| it.hit_by(&longer).without(it.hit_by(&own)));
        let density = self.now.loads.sum(self.now.hit_by(&own)) / (f32::from(last - first) + 1.0);
        let flood = density * f32::from((to - from) - (last - first));
        let evidence = (self.now.loads.sum(now) * (1.0 + flood / self.usual_at_most(usual)).ln() - flood)
            / self.means[0];
        let left = self.outside + self.usual_at_most(self.usual.left_by(matches)) + flood;
        let wider = matches.iter().copied().filter(|it| !longer.holds(*it)).chain([longer]).collect_vec();
        let harm = self.harm(&wider);
        let is_worth_it = left >= NEAR && harm <= CHEAP && evidence >= ODDS.1 * (harm - ODDS.0).max(-0.04);
        (is_worth_it && has_entries(&wider)).then_some(wider)
    }
}
