//! One router sends a record every millisecond, numbered by its time. Collectors pack what reaches them into
//! parcels, whose sketches list a host for each number.

use std::hash::BuildHasher;
use std::net::Ipv6Addr;
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{Action, Class, Limit, Limits, Plan, Plans, Policy, Row, Slack};
use floodwall_sketch::{Sample, Sketch, Sketcher, Treatment};
use floodwall_wire::dual::{Machine, PRINTS, Stamp};
use proptest::prelude::*;

use super::*;

/// What one collector hears, and when a replica hears of it.
#[derive(Clone, Debug)]
struct Path {
    hears: Range<i64>,
    /// It hears one record in this many.
    one_in: i64,
    /// How many records the router sends in each millisecond besides, which only the fingerprints show.
    besides: i64,
    /// Added to each record's number, so that a path can carry other records.
    others: i64,
    /// By how much it misjudges the router's clock.
    error: i64,
    tick: i64,
    delay: i64,
    /// What is sent during this time arrives at its end.
    cut: Range<i64>,
    folded: Range<i64>,
}

fn path(hears: Range<i64>) -> Path {
    Path { hears, one_in: 1, besides: 0, others: 0, error: 0, tick: 20, delay: 1, cut: 0..0, folded: 0..0 }
}

#[derive(Default)]
struct Outcome {
    /// Each record's number, with when and from whom it was counted.
    counted: BTreeMap<i64, (i64, CollectorId)>,
    doubted: BTreeSet<Epoch>,
    refused: usize,
}

impl Outcome {
    fn count(&mut self, sketches: &[Sketch], from: CollectorId, now: i64) {
        for sketch in sketches {
            sketch.for_each(|entry| {
                let IpAddr::V6(host) = entry.target.addr() else { unreachable!() };
                let number = host.to_bits() as i64;
                assert!(self.counted.insert(number, (now, from)).is_none(), "record {number} counted twice");
            });
        }
    }

    fn missing(&self, numbers: Range<i64>) -> Vec<i64> {
        numbers.filter(|number| !self.counted.contains_key(number)).collect()
    }

    fn longest_delay(&self, numbers: Range<i64>, others: i64) -> i64 {
        self.counted
            .range(numbers.start + others..numbers.end + others)
            .map(|(n, (at, _))| at - (n - others))
            .max()
            .unwrap()
    }
}

fn sketcher() -> Sketcher {
    let limit = Limit { pps: 1, bps: 1 };
    let row = Row {
        customer: "acme".into(),
        prefix: "::/48".parse().unwrap(),
        limits: Limits { host: limit, subnet: limit, prefix: limit, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let (customers, policy) = (vec![row].into(), Policy::default());
    let plan =
        Plan { version: 1, from: Epoch::MIN, customers, shards: 1, members: Default::default(), policy };
    Sketcher::new(Plans::new(Arc::new(plan)))
}

fn parcel(sketcher: &mut Sketcher, path: &Path, times: &[i64]) -> Parcel {
    let hash = |time: &i64| {
        ((time + path.others) as u64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(29)
            .wrapping_mul(0xbf58_476d_1ce4_e5b9)
            >> 32
    };
    let records = times.iter().flat_map(|time| (0..=path.besides).map(move |nth| time + (nth << 20)));
    let prints: BTreeSet<_> = records.map(|record| hash(&record) as u32).collect();
    for time in times {
        sketcher.add(&Sample {
            dst: Ipv6Addr::from_bits((time + path.others) as u128).into(),
            class: Class::Udp,
            treatment: Treatment::Evidence,
            shape: floodwall_model::Shape::UNKNOWN,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            slack: Slack::NONE,
            start: Time(*time),
            end: Time(*time),
            packets: 1,
            bytes: 100,
            rate: 1,
        });
    }
    Parcel {
        source: 7,
        exporter: [192, 0, 2, 1].into(),
        since: Time(path.hears.start + path.error),
        sent: Stretch { from: Time(times[0] + path.error), to: Time(times[times.len() - 1] + path.error) },
        prints: prints.into_iter().take(PRINTS).collect(),
        sketches: sketcher.take_all().into_iter().map(|(_, sketch)| sketch).collect(),
    }
}

fn play(paths: &[Path]) -> Outcome {
    play_to(Arbiter::default(), paths)
}

fn play_to(mut arbiter: Arbiter, paths: &[Path]) -> Outcome {
    let mut arrivals: BTreeMap<i64, Vec<_>> = BTreeMap::new();
    let sketcher = &mut sketcher();
    for (id, path) in (0..).zip(paths) {
        let heard: Vec<_> = path.hears.clone().filter(|time| time % path.one_in == 0).collect();
        for times in heard.chunk_by(|a, b| a / path.tick == b / path.tick) {
            let sent = (times[0] / path.tick + 1) * path.tick;
            let at = if path.cut.contains(&sent) { path.cut.end } else { sent } + path.delay;
            arrivals.entry(at).or_default().push((
                id,
                path.folded.contains(&sent),
                parcel(sketcher, path, times),
            ));
        }
    }
    let mut outcome = Outcome::default();
    for now in 0..arrivals.keys().last().unwrap() + 2_000 {
        let instant = Instant(now * 1000);
        for (id, folded, parcel) in arrivals.remove(&now).unwrap_or_default() {
            let name = NodeName::from(format!("collector-{id}"));
            if !folded {
                arbiter.handle_parcel(
                    &name,
                    Delivery { stream: (id, 0), sequence: 0, read_at: Time(now), parcel },
                    instant,
                );
            } else if arbiter.handle_folded(id, &name, &[Folded { source: 7, sent: parcel.sent }], instant) {
                outcome.count(&parcel.sketches, id, now);
            } else {
                outcome.refused += 1;
            }
        }
        for (id, path) in (0..).zip(paths).filter(|(_, path)| !path.cut.contains(&(now - path.delay))) {
            arbiter.handle_progress((id, 0), Time(now - path.delay - path.tick));
        }
        arbiter.handle_time(instant);
        if now % 1000 == 0 {
            arbiter.tidy(Time(now), Time(now).epoch(), instant);
        }
        while let Some(ruling) = arbiter.poll_ruling() {
            match ruling {
                Ruling::Count(delivery) => outcome.count(&delivery.parcel.sketches, delivery.stream.0, now),
                Ruling::LeaveOut(_) => {}
                Ruling::Doubt { epochs, .. } => outcome.doubted.extend(epochs),
            }
        }
    }
    outcome
}

#[test]
fn two_copies_count_once_and_at_once_and_every_replica_prefers_the_same() {
    for delay in [1, 150] {
        let outcome =
            play(&[Path { delay, ..path(0..8_000) }, Path { tick: 23, error: 15, ..path(0..8_000) }]);
        assert_eq!(outcome.missing(1_000..8_000), [0; 0]);
        assert!(outcome.counted.range(1_000..).all(|(_, (_, from))| *from == 0));
        assert!(outcome.longest_delay(2_000..8_000, 0) <= 20 + delay);
        assert!(outcome.doubted.iter().all(|epoch| *epoch == 0));
    }
}

#[test]
fn when_the_preferred_collector_dies_the_other_takes_over_and_only_the_guard_is_lost() {
    let outcome = play(&[path(0..4_500), Path { error: 15, ..path(0..9_000) }]);
    let missing = outcome.missing(0..9_000);
    assert!(missing.len() <= 220 && missing[0] == 4_500, "{missing:?}");
    assert_eq!(outcome.doubted, [4].into());
    assert!(outcome.longest_delay(4_500..9_000, 0) <= 550);
}

#[test]
fn the_death_of_the_other_collector_costs_nothing() {
    let outcome = play(&[path(0..9_000), Path { error: 15, ..path(0..4_500) }]);
    assert_eq!((outcome.missing(0..9_000), outcome.doubted.len()), (vec![], 0));
}

#[test]
fn the_backlog_of_a_collector_that_was_cut_off_is_not_counted_again() {
    let outcome =
        play(&[Path { cut: 3_500..20_500, ..path(0..25_000) }, Path { error: 15, ..path(0..25_000) }]);
    assert!(outcome.missing(0..25_000).iter().all(|number| outcome.doubted.contains(&(number / 1000))));
    assert!(outcome.doubted.iter().all(|epoch| [3, 19, 20].contains(epoch)), "{:?}", outcome.doubted);
}

#[test]
fn a_second_destination_added_later_changes_nothing() {
    let outcome = play(&[Path { folded: 1_500..4_300, ..path(0..9_000) }, path(4_000..9_000)]);
    assert_eq!((outcome.missing(0..9_000), outcome.doubted.len(), outcome.refused), (vec![], 0, 0));
}

#[test]
fn a_folded_backlog_is_refused_if_a_second_destination_was_counted_meanwhile() {
    let outcome =
        play(&[Path { folded: 1_500..9_001, cut: 3_000..12_000, ..path(0..9_000) }, path(5_000..9_000)]);
    assert_eq!(outcome.missing(5_000..9_000), [0; 0]);
    assert!(outcome.refused >= 200);
}

#[test]
fn different_records_from_one_address_all_count_and_soon() {
    // Alike in volume; one with a hundredth of the other's; and a single record each.
    for (end, one_in, delay) in [(6_000, 1, 350), (6_000, 100, 1_000), (1, 1, 1_000)] {
        let outcome = play(&[path(0..end), Path { others: 1 << 40, one_in, ..path(0..end) }]);
        assert_eq!(outcome.counted.len() as i64, end + (end + one_in - 1) / one_in);
        assert!(outcome.doubted.is_empty());
        assert!(
            outcome.longest_delay(0..end, 1 << 40) <= delay,
            "{}",
            outcome.longest_delay(0..end, 1 << 40)
        );
    }
}

#[test]
fn a_copy_that_has_lost_most_of_its_records_is_still_a_copy() {
    for lossy in [0, 1] {
        let mut paths = [path(0..8_000), Path { error: 15, ..path(0..8_000) }];
        paths[lossy].one_in = 10;
        assert!(play(&paths).counted.len() >= 800);
    }
}

#[test]
fn a_copy_that_has_lost_nearly_everything_is_left_out_and_the_fuller_one_counts() {
    for lossy in [0, 1] {
        for (one_in, besides) in [(10, 0), (100, 0), (100, 300), (250, 300)] {
            // Not from record 0, whose hash is the least of all and would always be matched.
            let mut paths = [path(1..9_000), Path { error: 15, ..path(1..9_000) }];
            (paths[lossy].one_in, paths[1 - lossy].besides) = (one_in, besides);
            assert_eq!(play(&paths).missing(7_000..9_000), [0; 0], "{lossy}, {one_in}, {besides}");
        }
    }
}

fn any_path() -> impl Strategy<Value = Path> {
    let stretch =
        |longest: i64| (0..6_000i64, 1..longest).prop_map(|(from, length): (i64, i64)| from..from + length);
    (stretch(6_000), -90..90i64, 10..40i64, 1..300i64, stretch(8_000), stretch(3_000)).prop_map(
        |(hears, error, tick, delay, cut, folded)| Path { error, tick, delay, cut, folded, ..path(hears) },
    )
}

proptest! {
    #[test]
    fn no_timing_of_copies_counts_a_record_twice(paths in prop::collection::vec(any_path(), 2..4)) {
        prop_assert!(!play(&paths).counted.is_empty());
    }
}

/// Ten seconds of a collector's folded deltas, a tick apart, but for a pause from second 4 to second 6.
fn steady_arbiter() -> Arbiter {
    let mut arbiter = Arbiter::default();
    for ms in (0..4_000).chain(6_000..10_000).step_by(100) {
        assert!(offer(&mut arbiter, 0, ms..ms + 99));
    }
    arbiter
}

fn offer(arbiter: &mut Arbiter, id: CollectorId, sent: Range<i64>) -> bool {
    let folded =
        [7, 8].map(|source| Folded { source, sent: Stretch { from: Time(sent.start), to: Time(sent.end) } });
    arbiter.handle_folded(id, &format!("collector-{id}").into(), &folded, Instant(sent.end * 1000))
}

#[test]
fn a_rival_is_refused_for_all_that_was_folded_and_not_for_its_pause() {
    assert!(!offer(&mut steady_arbiter(), 1, 9_900..9_999));
    let mut arbiter = steady_arbiter();
    assert!(offer(&mut arbiter, 1, 5_000..5_099));
    assert!(!offer(&mut arbiter, 0, 5_000..6_099));
}

#[test]
fn two_replays_at_different_paces_lose_nothing_to_a_handover() {
    let paths = [Path { cut: 1000..5000, ..path(0..8000) }, Path { cut: 1000..3000, ..path(100..8000) }];
    assert_ne!(play(&paths).missing(0..8000), [] as [i64; 0]);
    let outcome = play_to(Arbiter { replaying: [0, 1].into(), ..Arbiter::default() }, &paths);
    assert_eq!((outcome.missing(0..8000), outcome.doubted), Default::default());
}

/// Whether a replica links one of 400 busy routers to its copy from another address, which is `late` by so many seconds and
/// `lasts` so many. Each sends 100 series a second, of which only `one_in` are played.
fn finds_a_copy_among_400_routers(late: u64, lasts: u64, one_in: u64) -> bool {
    const ROUTERS: u64 = 400;
    let mut links = links::Links::default();
    for second in 0..late + lasts {
        let copy = second.checked_sub(late).map(|then| (ROUTERS, 1, then));
        for (source, router, then) in (0..ROUTERS).map(|router| (router, router, second)).chain(copy) {
            let (first, sent) = ((then * ROUTERS + router) * 100, Time(second as i64 * 1_000));
            let hashes = (first.next_multiple_of(one_in)..first + 100).step_by(one_in as usize);
            let clues = Clues {
                source,
                exporter: Ipv6Addr::from_bits(source.into()).into(),
                sent: Stretch { from: sent, to: sent },
                is_new: then == 0,
                group: None,
                clock_offset: 0,
                machine: Machine::Unknown,
                numbers: [0; 2],
                records: Default::default(),
                numbered: None,
                datagram: None,
                run: None,
                series: hashes.map(|hash| (hash, Stamp::Unix(then as u32 * 1_000))).collect(),
                singles: Default::default(),
                trail: Vec::new(),
            };
            links.add(
                Feed::new(source, 0),
                &clues,
                (|_| true, |_| None),
                Instant::default() + Duration::from_secs(second),
            );
        }
    }
    links.are_linked(Feed::new(1, 0), Feed::new(ROUTERS, 0))
}

#[test]
fn a_late_copy_among_400_routers_is_found_in_its_first_second() {
    assert!(finds_a_copy_among_400_routers(10, 1, 1));
    assert!(finds_a_copy_among_400_routers(25, 1, 1), "the first export is forgotten after 25 s");
}

/// Only a few series are played, which keeps it quick.
#[test]
fn a_late_copy_among_400_routers_is_found_in_the_end() {
    assert!(finds_a_copy_among_400_routers(600, 60, 256));
    assert!(finds_a_copy_among_400_routers(1_500, 60, 256), "the first export is forgotten after 25 minutes");
}

/// A tick's clues from a router, whose series are random. They are `late` by so many milliseconds.
fn tick_of(source: u64, router: u64, (ms, late): (i64, i64)) -> Clues {
    let hash = |nth: u8| foldhash::quality::FixedState::default().hash_one((router, ms - late, nth));
    Clues {
        source,
        exporter: Ipv6Addr::from_bits(source.into()).into(),
        sent: Stretch { from: Time(ms), to: Time(ms) },
        is_new: false,
        group: None,
        clock_offset: late as u32,
        machine: Machine::Unknown,
        numbers: [0; 2],
        records: Default::default(),
        numbered: None,
        datagram: None,
        run: None,
        series: [0, 1].map(|nth| (hash(nth), Stamp::Unix((ms - late) as u32))).into(),
        singles: Default::default(),
        trail: Vec::new(),
    }
}

/// A hundred routers fill all spare room in that time.
#[test]
fn copies_that_are_five_minutes_late_are_found_within_a_third_of_a_second() {
    let mut links = links::Links::default();
    for ms in (0..303_000).step_by(80) {
        for router in 0..100 {
            let copy_from = 300_000 + 80 * (router % 30) as i64;
            let copy = (copy_from..copy_from + 320).contains(&ms).then_some((100 + router, 300_000));
            for (source, late) in [(router, 0)].into_iter().chain(copy) {
                links.add(
                    Feed::new(source, 0),
                    &tick_of(source, router, (ms, late)),
                    (|_| true, |_| None),
                    Instant(ms * 1000),
                );
            }
        }
    }
    assert!((0..100).all(|router| links.are_linked(Feed::new(router, 0), Feed::new(100 + router, 0))));
}

#[test]
fn an_export_that_may_be_a_copy_over_five_minutes_late_is_reported_once() {
    // Three prompt routers and one that is late, with their machines and their agents' addresses.
    let grounds = |late: i64, machines: [Machine; 2], agents: [u32; 4]| {
        let mut receivers = receivers::Receivers::default();
        for (ms, source) in (0..12).flat_map(|second| (0..4).map(move |source| (1000 * second, source))) {
            let mut clues = tick_of(source, source, (ms, if source == 3 { late } else { 0 }));
            clues.machine = machines[usize::from(source == 3)];
            match clues.machine {
                Machine::Booted(boot) => clues.clock_offset += boot,
                Machine::Agent => clues.series[0].1 = Stamp::Agent(agents[source as usize], 0),
                Machine::Unknown => {}
            }
            receivers.add_clues(Feed::new(source, 0), &"collector-0".into(), &clues, Instant(ms * 1000));
        }
        Vec::from_iter(receivers.suspicions(Instant(12_000_000)).into_iter().map(|it| it.ground))
    };
    let (ipfix, sflow, v9) = (Machine::Unknown, Machine::Agent, Machine::Booted(9_000_000));
    for machines in [[ipfix; 2], [v9; 2], [ipfix, v9], [v9, ipfix], [sflow; 2]] {
        assert_eq!(grounds(299_000, machines, [0, 1, 2, 2]), []);
        assert_eq!(grounds(301_000, machines, [0, 1, 2, 2]), [floodwall_model::Ground::FarApart]);
    }
    assert_eq!(grounds(301_000, [v9, Machine::Booted(5_000_000)], [0; 4]), []);
    assert_eq!(grounds(301_000, [sflow; 2], [0, 1, 2, 3]), []);
}

#[test]
fn order_does_not_link_two_feeds_that_have_had_one_series_at_different_times() {
    let (mut links, feeds) = (links::Links::default(), [1, 2].map(|source| Feed::new(source, 0)));
    let mut hash = 0;
    let linked = [300, 5_000, 300].map(|apart_ms| {
        hash += 1;
        for (feed, stamp) in feeds.into_iter().zip([Stamp::Uptime(0, Some((0, 50))), Stamp::Unix(apart_ms)]) {
            let clues = Clues {
                source: feed.source(),
                exporter: [192, 0, 2, feed.kin as u8].into(),
                sent: Stretch { from: Time(0), to: Time(0) },
                is_new: false,
                group: None,
                clock_offset: 0,
                machine: Machine::Unknown,
                numbers: [0; 2],
                records: Default::default(),
                numbered: None,
                datagram: None,
                run: None,
                series: vec![(hash, stamp)].into(),
                singles: Default::default(),
                trail: Vec::new(),
            };
            links.add(feed, &clues, (|_| true, |_| None), Instant(0));
        }
        links.are_linked(feeds[0], feeds[1])
    });
    assert_eq!(linked, [true, false, false]);
}

#[test]
fn a_router_is_split_if_one_of_its_collectors_has_no_copy_of_one_of_its_feeds() {
    let is_split_after = |seconds: i64, feeds: &[(u64, CollectorId)]| {
        let mut receivers = receivers::Receivers::default();
        for (second, &(source, collector)) in
            (0..seconds).flat_map(|second| feeds.iter().map(move |it| (second, it)))
        {
            let clues =
                Clues { exporter: [192, 0, 2, 1].into(), ..tick_of(source, source, (1000 * second, 0)) };
            let (feed, name) = (Feed::new(source, collector), format!("collector-{collector}").into());
            receivers.add_clues(feed, &name, &clues, Instant(second * 1_000_000));
        }
        !receivers.comparison(|_| true).lesser.is_empty()
    };
    let is_split = |feeds: &[_]| is_split_after(12, feeds);
    assert!(!is_split(&[(1, 0), (2, 0)]) && !is_split(&[(1, 0), (1, 1)]));
    assert!(is_split(&[(1, 0), (2, 1)]) && is_split(&[(1, 0), (1, 1), (2, 1)]));
    assert!(is_split_after(3, &[(1, 0), (2, 1)]));
}
