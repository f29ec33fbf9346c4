//! Who posts counters to an edge, and whether all of them still do.
//!
//! Each may speak for one router, so one's post says nothing of another's drops. Those that give no name and share an address
//! cannot be told apart. That one of them has stopped shows only in how many posts come. But one program may make a request
//! for each router that has drops, so posts that end together with all drops need not have been other pollers'.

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

#[derive(Clone, Copy, Debug, Default)]
struct Stretch {
    empty: u32,
    with_drops: u32,
    /// A bit for each of its seconds in which drops were posted.
    dropping_seconds: u8,
}

impl Stretch {
    fn posts(&self) -> u32 {
        self.empty + self.with_drops
    }

    fn is_idle(&self) -> bool {
        self.with_drops == 0
    }

    /// The same if each second's drops had come in one request.
    fn merged(&self) -> Self {
        Self { with_drops: self.dropping_seconds.count_ones(), ..*self }
    }
}

/// The most posts in two stretches, at a pace that both kept up.
fn usual(posts: impl Iterator<Item = u32>) -> u32 {
    posts.tuple_windows().map(|(one, next)| 2 * one.min(next)).max().unwrap_or(0)
}

/// Whether two stretches lack half a poller's posts, and a twentieth of all, by which their pace may drift.
fn falls_short(posts: u32, usual: u32) -> bool {
    posts + (usual / 20).max(STRETCH.as_secs() as u32) <= usual
}

#[derive(Debug)]
struct Heard {
    source: Source,
    last_at: Instant,
    /// The present stretch, and when it began.
    open: Stretch,
    stretch_at: Instant,
    /// The newest is first.
    past: VecDeque<Stretch>,
}

impl Heard {
    fn handle_post(&mut self, has_drops: bool, now: Instant) {
        while now - self.stretch_at >= STRETCH {
            self.stretch_at = self.stretch_at + STRETCH;
            self.past.push_front(std::mem::take(&mut self.open));
            self.past.truncate((DOUBTED.as_secs() / STRETCH.as_secs()) as usize - 1);
            if self.have_only_drops_ended() {
                self.past.iter_mut().for_each(|it| *it = it.merged());
            }
        }
        if has_drops {
            self.open.with_drops += 1;
            self.open.dropping_seconds |= 1 << (now - self.stretch_at).as_secs();
        } else {
            self.open.empty += 1;
        }
        self.last_at = now;
    }

    fn posts(&self) -> impl Iterator<Item = u32> {
        self.past.iter().map(Stretch::posts)
    }

    /// Whether all drops ended two stretches ago, with no sign that a poller has stopped. Empty lists come from as many as there
    /// surely were. And either they had been counted by such lists before, or no post was lacking until the drops ended.
    fn have_only_drops_ended(&self) -> bool {
        if self.past.iter().position(|it| !it.is_idle()) != Some(2) {
            return false;
        }
        let most = usual(self.posts());
        let mut pairs = self.past.iter().rev().tuple_windows();
        let counted_at =
            pairs.position(|(one, next)| [one, next].iter().all(|it| it.is_idle() && it.empty > 0));
        let uncounted =
            usual(self.past.iter().rev().take(counted_at.unwrap_or(usize::MAX)).map(Stretch::posts));
        let (now, at_the_end) = (self.posts().take(2).sum(), self.posts().skip(2).take(3).max().unwrap_or(0));
        let are_too_few = falls_short(now, usual(self.past.iter().map(|it| it.merged().posts())));
        let thinned_earlier = falls_short(now, uncounted) && falls_short(2 * at_the_end, most);
        !are_too_few && !thinned_earlier
    }

    fn has_thinned(&self) -> bool {
        let lately = self.posts().take(LACKING_STRETCHES).tuple_windows().map(|(one, next)| one + next).max();
        self.source.may_be_several && falls_short(lately.unwrap_or(0), usual(self.posts()))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pollers {
    heard: BTreeMap<(Of, Poller), Heard>,
    numbered: u64,
}

impl Pollers {
    /// `None` if there are too many.
    pub(crate) fn handle_post(
        &mut self,
        poller: (Of, Poller),
        has_drops: bool,
        now: Instant,
    ) -> Option<Source> {
        if !self.heard.contains_key(&poller) && self.heard.len() >= MOST_POLLERS {
            return None;
        }
        let heard = self.heard.entry(poller).or_insert_with_key(|(_, poller)| {
            self.numbered += 1;
            let source =
                Source { number: self.numbered, may_be_several: matches!(poller, Poller::Unnamed(_)) };
            Heard { source, last_at: now, open: Stretch::default(), stretch_at: now, past: VecDeque::new() }
        });
        heard.handle_post(has_drops, now);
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
        for (count, jitter_ms, carriers) in itertools::iproduct!(2..=12, [0, 150, 300], [0, 1, 2, 12]) {
            let mut pollers = Pollers::default();
            for (ms, poller) in
                turns(count, 800, jitter_ms).filter(|(ms, poller)| *ms < 100_000 || *poller != 0)
            {
                pollers.handle_post(
                    (Of::Routers, Poller::Unnamed(None)),
                    poller < carriers,
                    Instant(ms * 1000),
                );
                let missing = pollers.missing(Of::Routers, Instant(ms * 1000)).len();
                match ms / 1000 {
                    ..100 | 705.. => assert_eq!(missing, 0, "{count} pollers at {ms} ms"),
                    140..685 => assert_eq!(missing, 1, "{count} pollers at {ms} ms"),
                    _ => {}
                }
            }
        }
    }

    /// Whether a poller is missed after some phases. Each has its seconds, and how many posts in each have drops and have none.
    fn is_missed_after(phases: &[(usize, usize, usize)]) -> bool {
        let (mut pollers, mut now) = (Pollers::default(), Instant(0));
        let seconds = phases.iter().flat_map(|&(seconds, full, empty)| vec![(full, empty); seconds]);
        for ((full, empty), (ms, _)) in seconds.zip(turns(1, 2000, 30)) {
            now = Instant(ms * 1000);
            for post in 0..full + empty {
                pollers.handle_post((Of::Routers, Poller::Unnamed(None)), post < full, now);
            }
        }
        !pollers.missing(Of::Routers, now).is_empty()
    }

    #[test]
    fn a_program_that_posts_for_each_router_with_drops_is_not_missed_when_they_end() {
        for (routers, seconds) in itertools::iproduct!([2, 3, 8, 30], (1..30).chain([700])) {
            let (idle, flood) = ((55, 0, 1), (seconds, routers, 0));
            assert!(!is_missed_after(&[flood, idle]), "{flood:?}");
            assert!(!is_missed_after(&[idle, flood, idle, (55, 1, 0)]), "{flood:?} and a smaller one");
        }
        assert!(!is_missed_after(&[(20, 0, 1), (30, 3, 0), (30, 2, 0), (30, 1, 0), (55, 0, 1)]));
    }

    #[test]
    fn the_end_of_the_others_drops_does_not_excuse_a_poller_that_has_stopped() {
        for phases in [
            &[(30, 1, 1), (55, 0, 1)][..],
            &[(30, 2, 1), (55, 0, 1)],
            &[(30, 2, 0), (15, 1, 0), (55, 0, 1)],
            &[(30, 2, 0), (15, 1, 0), (20, 0, 1), (20, 1, 0), (55, 0, 1)],
            &[(20, 0, 2), (30, 2, 0), (55, 0, 1)],
            &[(20, 0, 1), (30, 1, 1), (55, 0, 1)],
        ] {
            assert!(is_missed_after(phases), "{phases:?}");
        }
    }

    #[test]
    #[should_panic(expected = "its flood counts as quiet")]
    fn known_issue_one_of_thirty_unnamed_pollers_is_missed() {
        assert!(is_missed_after(&[(100, 1, 29), (55, 0, 29)]), "its flood counts as quiet");
    }

    #[test]
    #[should_panic(expected = "its rules are held")]
    fn known_issue_a_program_that_posts_less_while_other_drops_go_on_is_not_missed() {
        assert!(!is_missed_after(&[(20, 0, 1), (30, 2, 0), (55, 1, 0)]), "its rules are held");
    }
}
