//! Tells a filtered copy from a second router when both have the same few senders.
//!
//! Such a copy shares no series with the whole export, and every single record is at both anyway. But whatever a filter leaves out,
//! it keeps the order of the rest. So any short *passage* of the lesser export is in the fuller one, in order, among about as many
//! records as that has in the same time. Two routers have that only if one has so few records that it adds little to the other.

use std::collections::VecDeque;

use floodwall_alarm::Feed;
use floodwall_model::Time;
use floodwall_wire::dual::{Clues, IS_IPV6, Run};
use foldhash::HashMap;

use super::holders::SAME_TURN_MS;
use super::receiver::LONGEST_LAG_MS;

/// The records in a passage.
const PASSAGE: usize = 24;
/// So many passages in a row must be missing that no loss explains.
const MISSING: f64 = 8.0;
/// A passage is looked for this far from its place.
const REACH_MS: i64 = SAME_TURN_MS as i64;
/// The most records that are kept of a feed, and the most passages that one set of clues has tried.
const KEPT: usize = 1 << 17;
const AT_ONCE: usize = 2;

/// The end of one set of clues.
#[derive(Clone, Copy)]
struct Post {
    sent: Time,
    /// How many records its trail has had by then.
    records: usize,
    run: Option<Run>,
}

/// A byte for each of a feed's recent records, with no break.
#[derive(Default)]
struct Trail {
    /// They begin at the first post.
    bytes: VecDeque<u8>,
    posts: VecDeque<Post>,
}

impl Trail {
    /// The last post up to a time.
    fn post_at(&self, time: Time) -> Option<Post> {
        self.posts.get(self.posts.partition_point(|it| it.sent <= time).checked_sub(1)?).copied()
    }

    fn between(&self, from: usize, to: usize) -> impl Iterator<Item = u8> {
        let first = self.posts[0].records;
        self.bytes.range(from - first..to - first).copied()
    }
}

/// How one feed's passages have fared in another.
#[derive(Default)]
pub(super) struct Trial {
    tried_through: usize,
    /// Those since the last that was found, each by the chance that the other's losses would have spared it.
    missed: f64,
}

impl Trial {
    pub(super) fn has_failed(&self) -> bool {
        self.missed >= MISSING
    }
}

#[derive(Default)]
pub(super) struct Trails(HashMap<Feed, Trail>);

impl Trails {
    pub(super) fn add(&mut self, feed: Feed, clues: &Clues) {
        if clues.trail.is_empty() && !self.0.contains_key(&feed) {
            return;
        }
        let trail = self.0.entry(feed).or_default();
        let last = trail.posts.back();
        let records = last.map_or(0, |it| it.records) + clues.trail.len();
        if clues.trail.is_empty() || last.is_none_or(|it| it.sent > clues.sent.to) {
            *trail = Trail::default();
        } else {
            trail.bytes.extend(&clues.trail);
        }
        trail.posts.push_back(Post { sent: clues.sent.to, records, run: clues.run });
        while trail.bytes.len() > KEPT || clues.sent.to.ms_since(trail.posts[0].sent) > 2 * LONGEST_LAG_MS {
            trail.bytes.drain(..trail.posts[1].records - trail.posts[0].records);
            trail.posts.pop_front();
        }
    }

    /// Looks for a feed's newest passages in another, which has its records `lag_ms` earlier if that is known.
    pub(super) fn compare(&self, (feed, other): (Feed, Feed), lag_ms: Option<i64>, trial: &mut Trial) {
        let Some((ours, theirs)) = self.0.get(&feed).zip(self.0.get(&other)) else { return };
        let ([first, newest], lag) =
            ([0, theirs.posts.len() - 1].map(|it| theirs.posts[it]), lag_ms.unwrap_or(0));
        let Some(end) = ours.post_at(newest.sent.plus_ms(lag - REACH_MS)) else { return };
        let Some(begin) = ours.post_at(end.sent.plus_ms(-REACH_MS)) else { return };
        let [Some(from), Some(since), Some(until), Some(to)] =
            [begin.sent.plus_ms(-REACH_MS), begin.sent, end.sent, end.sent.plus_ms(REACH_MS)]
                .map(|it| theirs.post_at(it.plus_ms(-lag)))
        else {
            return;
        };
        let searched = if lag_ms.is_some() { [from, to] } else { [first, newest] };
        let ratio = (until.records - since.records) as f64 / (end.records - begin.records).max(1) as f64;
        let room = (PASSAGE as f64 * (0.75 + 1.2 * ratio.max(1.0))) as usize;
        let earliest = end.records.saturating_sub((AT_ONCE + 1) * PASSAGE).max(ours.posts[0].records);
        trial.tried_through = trial.tried_through.clamp(earliest, end.records);
        while trial.tried_through + 2 * PASSAGE <= end.records {
            let next = || ours.between(trial.tried_through, trial.tried_through + 2 * PASSAGE);
            let family = IS_IPV6 * u8::from(next().filter(|it| it & IS_IPV6 != 0).count() > PASSAGE);
            let is_of_family = |byte: &u8| byte & IS_IPV6 == family;
            let passage = Vec::from_iter(next().filter(is_of_family).take(PASSAGE));
            let among = theirs.between(searched[0].records, searched[1].records).filter(is_of_family);
            trial.missed = match is_within(&passage, &Vec::from_iter(among), room) {
                true => 0.0,
                false => trial.missed + arrived(from, to).powi(PASSAGE as i32),
            };
            trial.tried_through += PASSAGE;
        }
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed) -> bool) {
        self.0.retain(|feed, _| keep(*feed));
    }
}

/// The share of a feed's sequence numbers between two posts that have arrived. It is none if that is not known.
fn arrived(from: Post, to: Post) -> f64 {
    from.run.zip(to.run).map_or(0.0, |(from, to)| {
        let numbers = to.number.wrapping_sub(from.number).max(1);
        (1.0 - f64::from(to.skipped.wrapping_sub(from.skipped)) / f64::from(numbers)).max(0.0)
    })
}

/// Whether some stretch of `room` bytes has all those of a passage, in their order.
fn is_within(passage: &[u8], bytes: &[u8], room: usize) -> bool {
    (0..bytes.len()).filter(|at| bytes[*at] == passage[0]).any(|at| {
        let mut stretch = bytes[at..].iter().take(room);
        passage.iter().all(|wanted| stretch.any(|it| it == wanted))
    })
}
