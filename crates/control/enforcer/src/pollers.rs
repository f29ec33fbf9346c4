//! Who posts counters to an edge, and whether all of them still do.
//!
//! Each may speak for one router, so one's post says nothing of another's drops. Those that give no name and share an address
//! cannot be told apart. That one of them has stopped shows only in how many posts come.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::Instant;
use itertools::Itertools;

/// A poller has covered a second if it posted within this long of its end.
pub(crate) const POSTED_WITHIN: Duration = Duration::from_secs(3);
/// One that has been missing for this long no longer holds any rule.
const DOUBTED: Duration = Duration::from_secs(600);
pub(crate) const MOST_POLLERS: usize = 4096;
/// Posts are counted in stretches of this length.
const STRETCH: Duration = Duration::from_secs(5);
/// A poller has stopped if posts have been lacking in so many. That is half of a rule's hold.
const LACKING_STRETCHES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Of {
    Routers,
    Scrubber,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Poller {
    /// A simulated edge reports for itself.
    Edge,
    Named(String),
    /// Any number of them, at this address.
    Unnamed(Option<IpAddr>),
}

/// Where a counter's reading comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    number: u64,
    pub(crate) may_be_several: bool,
}

#[derive(Debug)]
struct Heard {
    source: Source,
    last_at: Instant,
    /// How many posts came in each stretch, the newest first, and when the newest began.
    posts: VecDeque<u32>,
    stretch_at: Instant,
}

impl Heard {
    /// Whether half a poller's posts are lacking, and more than a twentieth of all, by which their pace may drift.
    fn has_thinned(&self) -> bool {
        let pairs = || self.posts.iter().skip(1).tuple_windows();
        let usual = pairs().map(|(one, next): (_, _)| 2 * one.min(next)).max().unwrap_or(0);
        let lately = pairs().take(LACKING_STRETCHES - 1).map(|(one, next)| one + next).max().unwrap_or(0);
        self.source.may_be_several && lately + (usual / 20).max(STRETCH.as_secs() as u32) <= usual
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pollers {
    heard: BTreeMap<(Of, Poller), Heard>,
    numbered: u64,
}

impl Pollers {
    /// `None` if there are too many.
    pub(crate) fn handle_post(&mut self, poller: (Of, Poller), now: Instant) -> Option<Source> {
        if !self.heard.contains_key(&poller) && self.heard.len() >= MOST_POLLERS {
            return None;
        }
        let heard = self.heard.entry(poller).or_insert_with_key(|(_, poller)| {
            self.numbered += 1;
            let source =
                Source { number: self.numbered, may_be_several: matches!(poller, Poller::Unnamed(_)) };
            Heard { source, last_at: now, posts: [0].into(), stretch_at: now }
        });
        while now - heard.stretch_at >= STRETCH {
            heard.stretch_at = heard.stretch_at + STRETCH;
            heard.posts.push_front(0);
        }
        heard.posts.truncate((DOUBTED.as_secs() / STRETCH.as_secs()) as usize);
        heard.posts[0] += 1;
        heard.last_at = now;
        Some(heard.source)
    }

    pub(crate) fn handle_time(&mut self, now: Instant) {
        self.heard.retain(|_, heard| now - heard.last_at < DOUBTED);
    }

    fn of(&self, of: Of) -> impl Iterator<Item = &Heard> {
        self.heard.iter().filter(move |((kind, _), _)| *kind == of).map(|(_, heard)| heard)
    }

    pub(crate) fn is_any_heard(&self, of: Of, now: Instant) -> bool {
        self.of(of).any(|heard| now - heard.last_at <= POSTED_WITHIN)
    }

    /// Those that are missing, each with for how long, if that is known.
    pub(crate) fn missing(&self, of: Of, now: Instant) -> Vec<(Source, Option<Duration>)> {
        let each = self.of(of).filter_map(|heard| match now - heard.last_at {
            silence if silence > POSTED_WITHIN => Some((heard.source, Some(silence))),
            _ => heard.has_thinned().then_some((heard.source, None)),
        });
        each.collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// The millisecond and the poller of each post, if each posts once a second and up to `jitter_ms` late.
    pub(crate) fn turns(pollers: i64, seconds: i64, jitter_ms: u64) -> impl Iterator<Item = (i64, i64)> {
        let late = move |turn: i64| (xxh3_64(&turn.to_le_bytes()) % (jitter_ms + 1)) as i64;
        (0..pollers * seconds).map(|turn| (turn * 1000 / pollers + late(turn), turn % pollers)).sorted()
    }

    #[test]
    fn one_of_up_to_twelve_unnamed_pollers_is_missed_within_a_hold_and_for_ten_minutes() {
        for (count, jitter_ms) in (2..=12).cartesian_product([0, 150, 300]) {
            let mut pollers = Pollers::default();
            for (ms, _) in turns(count, 800, jitter_ms).filter(|(ms, poller)| *ms < 100_000 || *poller != 0) {
                pollers.handle_post((Of::Routers, Poller::Unnamed(None)), Instant(ms * 1000));
                let missing = pollers.missing(Of::Routers, Instant(ms * 1000)).len();
                match ms / 1000 {
                    ..100 | 705.. => assert_eq!(missing, 0, "{count} pollers at {ms} ms"),
                    140..685 => assert_eq!(missing, 1, "{count} pollers at {ms} ms"),
                    _ => {}
                }
            }
        }
    }
}
