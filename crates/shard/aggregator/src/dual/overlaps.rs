//! Finds the feeds that share too few records to be taken for copies. Both count, so their windows are partial.
//!
//! Each pair has a score, which no record costs anything that is in only one of them. So any share lifts it in the end. What counts
//! against it is what chance would give too. For records with times, that is the same record at another time. For others, it is a
//! record that one feed has twice, and they are compared only between the exports of one machine.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_alarm::Feed;
use floodwall_model::{Epoch, Time};
use floodwall_wire::dual::Stamp;

use super::holders::{Holder, SAME_TURN_MS, Traces};

/// The points of a match with times, and of one with none.
const MATCH: [u64; 2] = [10, 3];
/// What chance gives costs so many times as much as a match.
const AGAINST: u64 = 4;
const ENOUGH: u64 = 60;
/// Windows are partial for the first time after a match, and a score is forgotten after the second.
const LASTS_MS: [i64; 2] = [5_000, 60_000];

struct Score {
    points: u64,
    /// How many records the two feeds had repeated by the last match.
    repeats: u64,
    /// The low bits of when the first match and the last were sent.
    matched: [u32; 2],
    /// The windows before this have been made partial.
    marked_until: Epoch,
}

#[derive(Default)]
pub(super) struct Overlaps(BTreeMap<(Feed, Feed), Score>);

impl Overlaps {
    /// Takes a record that two feeds have each had once, and whether that `may_be_one` packet or flow.
    pub(super) fn add(&mut self, (own, other): (&Holder, &Holder), may_be_one: bool, traces: &Traces) {
        let pair = (own.feed.min(other.feed), own.feed.max(other.feed));
        let has_times =
            [own, other].iter().all(|it| matches!(it.stamp, Some(Stamp::Uptime(..) | Stamp::Unix(_))));
        if !may_be_one {
            if has_times && let Some(score) = self.0.get_mut(&pair) {
                score.points = score.points.saturating_sub(AGAINST * MATCH[0]);
            }
            return;
        }
        if !has_times && !own.is_beside(other) {
            return;
        }
        let repeats = [pair.0, pair.1].into_iter().filter_map(|it| traces.get(it)).map(|it| it.repeats).sum();
        let new = Score { points: 0, repeats, matched: [own.sent; 2], marked_until: 0 };
        let (score, points) = (self.0.entry(pair).or_insert(new), MATCH[usize::from(!has_times)]);
        let cost = if has_times { 0 } else { AGAINST * points * repeats.saturating_sub(score.repeats) };
        let left = score.points.saturating_sub(cost);
        score.matched = [if left > 0 { score.matched[0] } else { own.sent }, own.sent];
        (score.points, score.repeats) = ((left + points).min(2 * ENOUGH), repeats);
    }

    /// Returns the windows that are newly in doubt, each with a feed. `sent_through` gives a pair's latest sending, unless only one
    /// of the two counts.
    pub(super) fn review(
        &mut self,
        sent_through: impl Fn((Feed, Feed)) -> Option<Time>,
    ) -> Vec<(Feed, Range<Epoch>)> {
        let mut doubts = Vec::new();
        self.0.retain(|pair, score| {
            let Some(now) = sent_through(*pair) else { return false };
            let [first, last] =
                score.matched.map(|sent| i64::from((now.0 as u32).wrapping_sub(sent).cast_signed()));
            if score.points >= ENOUGH && last < LASTS_MS[0] && score.marked_until <= now.epoch() {
                let since = now.plus_ms(-first.min(LASTS_MS[0]) - i64::from(SAME_TURN_MS)).epoch();
                doubts.push((pair.0, since.max(score.marked_until)..now.epoch() + 1));
                score.marked_until = now.epoch() + 1;
            }
            score.points > 0 && last < LASTS_MS[1]
        });
        doubts
    }
}
