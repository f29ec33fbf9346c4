//! Who posts counters to an edge, and whether all of them still do.
//!
//! Each may speak for one router, so one's post says nothing of another's drops. The edge's count is complete only while every
//! poller that it knows of is posting. An incomplete count proves no miss. It proves no quiet either, for a filter whose drops
//! the missing poller may have had, until that poller is given up.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::Instant;
use floodwall_wire::drops::Headcount;
use serde::{Deserialize, Serialize};

use crate::census::{Census, Expected, STRETCH};

/// A poller has covered a second if it posted within this long of its end.
pub(crate) const POSTED_WITHIN: Duration = Duration::from_secs(3);
/// One that has been missing for this long no longer holds any rule.
pub(crate) const DOUBTED: Duration = Duration::from_secs(600);
pub(crate) const MOST_POLLERS: usize = 4096;
/// One of several unnamed pollers holds rules once it has been missing for half of a hold. If it is back sooner, it posts what it
/// has dropped meanwhile before any rule can have ended for lack of that.
const NOTICED_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Of {
    Routers,
    Scrubber,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
struct Known {
    source: Source,
    /// When it last posted, leaving out any time for which the enforcer was down.
    last_at: Instant,
    /// When it first posted to this life of the enforcer.
    first_at: Option<Instant>,
    /// Set if it may be several.
    census: Option<Census>,
}

impl Known {
    fn is_heard(&self, now: Instant) -> bool {
        self.first_at.is_some() && now - self.last_at <= POSTED_WITHIN
    }

    fn is_given_up(&self, now: Instant) -> bool {
        now - self.last_at >= DOUBTED
    }
}

/// The pollers that an enforcer waits for, as it saves them, each with how long it has been silent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster(BTreeMap<(Of, Poller), (Duration, Option<Expected>)>);

impl Roster {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.0.keys().eq(other.0.keys())
            && std::iter::zip(self.0.values(), other.0.values()).all(|(own, theirs)| {
                own.0.abs_diff(theirs.0) < STRETCH
                    && own.1.zip(theirs.1).is_none_or(|(own, theirs)| own.is_like(&theirs))
            })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pollers {
    known: BTreeMap<(Of, Poller), Known>,
    numbered: u64,
}

impl Pollers {
    pub(crate) fn resume(roster: Roster, now: Instant) -> Self {
        let mut pollers = Self::default();
        for (poller, (silence, expected)) in roster.0 {
            let known = pollers.enrol(poller, now);
            known.last_at = Instant(now.0 - silence.as_micros() as i64);
            known.census = expected.map(|it| Census::resume(it, now));
        }
        pollers
    }

    fn enrol(&mut self, poller: (Of, Poller), now: Instant) -> &mut Known {
        self.known.entry(poller).or_insert_with_key(|(_, poller)| {
            self.numbered += 1;
            let census = matches!(poller, Poller::Unnamed(_)).then(|| Census::new(now));
            let source = Source { number: self.numbered, may_be_several: census.is_some() };
            Known { source, last_at: now, first_at: None, census }
        })
    }

    /// `None` if there are too many.
    pub(crate) fn handle_post(
        &mut self,
        poller: (Of, Poller),
        has_drops: bool,
        now: Instant,
    ) -> Option<Source> {
        if !self.known.contains_key(&poller) && self.known.len() >= MOST_POLLERS {
            self.known.extract_if(.., |_, it| it.is_given_up(now)).next()?;
        }
        let known = self.enrol(poller, now);
        (known.last_at, known.first_at) = (now, known.first_at.or(Some(now)));
        known.census.iter_mut().for_each(|it| it.handle_post(has_drops, now));
        Some(known.source)
    }

    pub(crate) fn handle_time(&mut self, now: Instant) {
        self.known.values_mut().flat_map(|it| &mut it.census).for_each(|it| it.handle_time(now));
    }

    fn awaited(&self, now: Instant) -> impl Iterator<Item = (&(Of, Poller), Option<Expected>)> {
        let all = self
            .known
            .iter()
            .filter(move |((_, poller), it)| *poller != Poller::Edge && !it.is_given_up(now));
        all.map(|(poller, it)| (poller, it.census.as_ref().map(Census::expected)))
    }

    pub(crate) fn roster(&self, now: Instant) -> Roster {
        Roster(
            self.awaited(now)
                .map(|(poller, expected)| (poller.clone(), (now - self.known[poller].last_at, expected)))
                .collect(),
        )
    }

    /// How many it waits for.
    pub(crate) fn headcount(&self, now: Instant) -> Headcount {
        Headcount::of(self.awaited(now).map(|(_, it)| it.map_or(1.0, |it| it.most.pollers().max(1.0))).sum())
    }

    fn of(&self, of: Of) -> impl Iterator<Item = &Known> {
        self.known.iter().filter(move |((kind, _), _)| *kind == of).map(|(_, known)| known)
    }

    pub(crate) fn is_any_heard(&self, of: Of, now: Instant) -> bool {
        self.of(of).any(|it| it.is_heard(now))
    }

    /// Whether all are posting. The drops of one that has been given up are as unknown as before.
    pub(crate) fn are_all_heard(&self, of: Of, now: Instant) -> bool {
        self.is_any_heard(of, now)
            && self.of(of).all(|it| it.is_heard(now) && it.census.as_ref().is_none_or(Census::is_full))
    }

    /// Those whose absence holds rules, each with the longest that it can have lasted, if it began in this life of the enforcer.
    pub(crate) fn missing(&self, of: Of, now: Instant) -> Vec<(Source, Option<Duration>)> {
        let each = self.of(of).filter(|it| !it.is_given_up(now)).filter_map(|known| {
            let of_one =
                known.census.as_ref().map(Census::absence).filter(|[least, _]| *least >= NOTICED_AFTER);
            let of_all = (!known.is_heard(now)).then(|| now - known.last_at);
            let absence = of_one.map(|[_, most]| most).max(of_all)?;
            Some((known.source, known.first_at.filter(|first| absence <= now - *first).map(|_| absence)))
        });
        each.collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use itertools::Itertools;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// The millisecond and the poller of each post, if each posts once a second and up to `jitter_ms` late.
    pub(crate) fn turns(pollers: i64, seconds: i64, jitter_ms: u64) -> impl Iterator<Item = (i64, i64)> {
        let late = move |turn: i64| (xxh3_64(&turn.to_le_bytes()) % (jitter_ms + 1)) as i64;
        (0..pollers * seconds).map(|turn| (turn * 1000 / pollers + late(turn), turn % pollers)).sorted()
    }

    #[test]
    fn one_of_many_unnamed_pollers_is_missed_within_a_hold_and_for_ten_minutes() {
        for (count, jitter_ms, carriers) in
            itertools::iproduct!((2..=12).chain([20, 30, 50]), [0, 150, 300], [0, 1, 2, 12])
        {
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

    fn is_missed_after(phases: &[(usize, usize, usize)]) -> bool {
        after_phases(phases) == (false, true)
    }

    /// Whether the count is complete, and whether rules are held, after some phases. Each has its seconds, and how many posts in
    /// each have drops and have none.
    fn after_phases(phases: &[(usize, usize, usize)]) -> (bool, bool) {
        let (mut pollers, mut now) = (Pollers::default(), Instant(0));
        let seconds = phases.iter().flat_map(|&(seconds, full, empty)| vec![(full, empty); seconds]);
        for ((full, empty), (ms, _)) in seconds.zip(turns(1, 2000, 30)) {
            now = Instant(ms * 1000);
            for post in 0..full + empty {
                pollers.handle_post((Of::Routers, Poller::Unnamed(None)), post < full, now);
            }
        }
        (pollers.are_all_heard(Of::Routers, now), !pollers.missing(Of::Routers, now).is_empty())
    }

    #[test]
    fn a_program_that_posts_for_each_router_with_drops_has_a_complete_count_when_they_end() {
        for (routers, seconds) in itertools::iproduct!([2, 3, 8, 30], (1..30).chain([700])) {
            let (idle, flood) = ((55, 0, 1), (seconds, routers, 0));
            assert!(after_phases(&[flood, idle]).0, "{flood:?}");
            assert!(after_phases(&[idle, flood, idle, (55, 1, 0)]).0, "{flood:?} and a smaller one");
        }
        assert!(after_phases(&[(20, 0, 1), (30, 3, 0), (30, 2, 0), (30, 1, 0), (55, 0, 1)]).0);
        assert!(after_phases(&[(20, 0, 1), (30, 3, 0), (700, 1, 0), (55, 0, 1)]).0);
    }

    /// One program that posts for each router with drops makes the very same posts.
    #[test]
    fn a_poller_that_dies_just_as_the_other_drops_end_holds_rules() {
        for seconds in 0..10 {
            assert!(after_phases(&[(30, 2, 0), (seconds, 1, 0), (45, 0, 1)]).1, "{seconds} s before");
            assert!(!after_phases(&[(30, 2, 0), (seconds, 1, 0), (605, 0, 1)]).1, "{seconds} s before");
        }
    }

    /// Without the name, these are the posts of the test above.
    #[test]
    fn a_named_program_that_posts_less_after_a_flood_holds_no_rule() {
        let (mut pollers, twice) = (Pollers::default(), ["a"; 2].map(|it| Poller::Named(it.into())));
        after(&mut pollers, &twice, 0..30);
        assert_eq!(after(&mut pollers, &twice[..1], 30..75), (true, false));
    }

    #[test]
    fn posts_that_a_pause_kept_back_are_no_further_pollers() {
        for resumed_ms in (20_000..45_000).step_by(100) {
            let mut pollers = Pollers::default();
            for turn in 0..120 {
                let ms = if turn < 15 { turn * 1000 } else { (turn * 1000).max(resumed_ms + 5 * turn) };
                pollers.handle_post((Of::Routers, Poller::Unnamed(None)), turn < 12, Instant(ms * 1000));
            }
            assert_eq!(
                after(&mut pollers, &[Poller::Unnamed(None)], 120..121),
                (true, false),
                "{resumed_ms}"
            );
        }
    }

    #[test]
    fn restarts_neither_renew_nor_shorten_a_dead_pollers_ten_minutes() {
        for both in pairs() {
            let mut pollers = Pollers::default();
            after(&mut pollers, &both, 0..20);
            for life in [20..220, 0..200] {
                let end = Instant(life.end * 1_000_000);
                after(&mut pollers, &both[..1], life);
                pollers = Pollers::resume(pollers.roster(end), Instant(0));
            }
            assert_eq!(after(&mut pollers, &both[..1], 0..185), (false, true), "{both:?}");
            assert_eq!(after(&mut pollers, &both[..1], 185..210), (false, false), "{both:?}");
        }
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
    fn one_of_hundreds_of_unnamed_pollers_that_post_together_is_missed() {
        for others in [29, 99, 399] {
            assert!(is_missed_after(&[(100, 1, others), (55, 0, others)]), "beside {others}");
        }
        assert!(!is_missed_after(&[(100, 1, 29), (55, 0, 30)]));
    }

    /// Two pollers of which one dies in mid-flood make the very same posts.
    #[test]
    fn a_program_that_posts_less_while_other_drops_go_on_is_taken_for_two_of_which_one_has_stopped() {
        assert!(is_missed_after(&[(20, 0, 1), (30, 2, 0), (55, 1, 0)]));
    }

    /// Two pollers with names, or two without.
    fn pairs() -> [[Poller; 2]; 2] {
        [["a", "b"].map(|it| Poller::Named(it.into())), [Poller::Unnamed(None), Poller::Unnamed(None)]]
    }

    /// Whether the count is complete, and whether rules are held, after some have posted drops in each of these seconds.
    fn after(pollers: &mut Pollers, posting: &[Poller], seconds: std::ops::Range<i64>) -> (bool, bool) {
        let mut now = Instant(0);
        for (second, poller) in seconds.cartesian_product(posting) {
            now = Instant(second * 1_000_000);
            pollers.handle_post((Of::Routers, poller.clone()), true, now);
        }
        (pollers.are_all_heard(Of::Routers, now), !pollers.missing(Of::Routers, now).is_empty())
    }

    #[test]
    fn a_count_is_incomplete_from_ten_seconds_after_a_poller_stops_until_it_returns() {
        for (both, stop) in pairs().into_iter().cartesian_product(12..17) {
            let mut pollers = Pollers::default();
            assert_eq!(after(&mut pollers, &both, 0..stop), (true, false));
            assert!(!after(&mut pollers, &both[..1], stop..stop + 10).0);
            assert_eq!(after(&mut pollers, &both[..1], stop + 10..2000), (false, false));
            assert_eq!(after(&mut pollers, &both, 2000..2010), (true, false));
        }
    }

    #[test]
    fn a_restart_forgets_only_the_pollers_that_were_given_up() {
        for (both, (restart, back, expected)) in pairs().into_iter().cartesian_product([
            (22, 1, (false, true)),
            (300, 1, (false, true)),
            (300, 2, (true, false)),
            (700, 1, (true, false)),
        ]) {
            let mut pollers = Pollers::default();
            after(&mut pollers, &both, 0..20);
            after(&mut pollers, &both[..1], 20..restart);
            let mut pollers = Pollers::resume(pollers.roster(Instant(restart * 1_000_000)), Instant(0));
            assert_eq!(after(&mut pollers, &both[..back], 0..30), expected, "{both:?} at {restart}");
        }
    }
}
