//! One replica's core on a processor for which a merge takes time.

use std::collections::{BTreeSet, VecDeque};

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_alarm::Forwarder;
use floodwall_model::{Class, Count, Epoch, Instant, Plans, Time};
use floodwall_sketch::{Sample, Sketcher};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Ack, Close, Delta};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::query::{Reply, Standing, Status};
use floodwall_wire::replica::{self, Beat, Exchange};
use rangemap::RangeSet;

use crate::harness::{HOST_PPS, plan, victim};

const START: Epoch = 1_800_000_000;
const PERIOD_MS: i64 = 50;

struct Rig {
    replica: Replica,
    metrics: Metrics,
    sketcher: Sketcher,
    forwarder: Forwarder,
    alarms: Vec<Alarm>,
    /// Milliseconds since the start.
    ms: i64,
    merge_ms: i64,
    /// How long after its records a delta arrives.
    delay_ms: i64,
    /// Packets to the victim in each delta.
    packets: u64,
    /// When the victim gets another number of packets in each delta, and that number.
    flood: Option<(std::ops::Range<i64>, u64)>,
    sent: Vec<Delta>,
    inbox: VecDeque<Delta>,
    ack: Option<Ack>,
    acknowledged: RangeSet<u64>,
    crossed_at: Option<i64>,
    /// A window of which the sibling has more.
    better_elsewhere: Option<Epoch>,
    complete_elsewhere: bool,
    fetched_at: Option<i64>,
    drafts: u32,
    /// The most windows of a minute that were offered to be added ahead.
    rested: usize,
    /// Each window that was offered so, with its version.
    offered: BTreeSet<(Epoch, u64)>,
}

fn at(ms: i64) -> Now {
    Now { instant: Instant((100_000 + ms) * 1000), time: Time::start_of(START).plus_ms(ms) }
}

impl Rig {
    fn new(merge_ms: i64, delay_ms: i64) -> Self {
        Self::of_replica("a", &["a", "b", "x"], merge_ms, delay_ms)
    }

    fn of_replica(me: &str, members: &[&str], merge_ms: i64, delay_ms: i64) -> Self {
        let mut plan = plan();
        plan.members.retain(|member| members.contains(&&*member.name));
        let (plans, metrics) = (Plans::new(plan.into()), Metrics::default());
        Self {
            replica: Replica::new(me.into(), 0, plans.clone(), metrics.clone(), at(0)),
            metrics,
            forwarder: Forwarder::new(plans.clone(), 1, at(0).time),
            alarms: Vec::new(),
            sketcher: Sketcher::new(plans),
            ms: 0,
            merge_ms,
            delay_ms,
            packets: 1,
            flood: None,
            sent: Vec::new(),
            inbox: VecDeque::new(),
            ack: None,
            acknowledged: RangeSet::new(),
            crossed_at: None,
            better_elsewhere: None,
            complete_elsewhere: false,
            fetched_at: None,
            drafts: 0,
            rested: 0,
            offered: BTreeSet::new(),
        }
    }

    fn total_sent(&self, epoch: Epoch) -> Count {
        let blocks = self.sent.iter().flat_map(|delta| &delta.blocks);
        blocks.filter(|block| block.epoch == epoch).map(|block| block.total).sum()
    }

    fn send(&mut self, time: Time) {
        let flood = self.flood.as_ref().filter(|(during, _)| during.contains(&time.ms_since(at(0).time)));
        let (dst, class, packets) =
            (victim().addr(), Class::Udp, flood.map_or(self.packets, |flood| flood.1));
        let (start, end, bytes) = (time, time, 100 * packets);
        let sample = Sample {
            dst,
            class,
            treatment: floodwall_sketch::Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            start,
            end,
            packets,
            bytes,
            rate: 1,
        };
        self.sketcher.add(&sample);
        self.forwarder.begin(1, time, time);
        self.forwarder.add(&sample);
        self.forwarder.poll_alarms(Instant(time.0 * 1000), time, |_, alarm| self.alarms.push(alarm));
        let epoch = time.epoch() - 2;
        let close = Close { epoch, plan: 1, total: self.total_sent(epoch), gaps: Vec::new() };
        let delta = Delta {
            incarnation: 0,
            sequence: self.sent.len() as u64,
            read_at: time,
            first_window: START,
            seen_through: time,
            blocks: self.sketcher.take(time.epoch()).into_iter().map(|(_, block)| block).collect(),
            exports: Default::default(),
            closes: Vec::from_iter((time.slice() == 0 && epoch >= START).then_some(close)),
            sightings: Vec::new(),
        };
        self.sent.push(delta.clone());
        self.inbox.push_back(delta);
    }

    fn beat(&self) -> Beat {
        let complete = self.complete_elsewhere;
        let standing = replica::Standing { complete, accounted: 1, packets: 1000, records: 1000 };
        let windows = self.better_elsewhere.iter().map(|epoch| (*epoch, Some(standing))).collect();
        Beat {
            remembers_from: 0,
            caught_up: self.ms > 0,
            silent: Vec::new(),
            windows,
            complete: Default::default(),
            seconded: Default::default(),
        }
    }

    /// A helping of resends in each of these seconds.
    fn resend_through(&mut self, seconds: std::ops::Range<i64>) {
        for second in seconds {
            let owed = self.sent.iter().filter(|delta| !self.acknowledged.contains(&delta.sequence));
            self.inbox.extend(owed.take(50).cloned());
            self.run_to((second + 1) * 1000);
        }
    }

    fn run_to(&mut self, end_ms: i64) {
        while self.ms < end_ms {
            while self.sent.len() as i64 * PERIOD_MS + self.delay_ms <= self.ms {
                self.send(at(self.sent.len() as i64 * PERIOD_MS).time);
            }
            let (now, merged) = (at(self.ms), self.metrics.deltas.get());
            self.alarms.drain(..).for_each(|alarm| self.replica.handle_alarm(&"x".into(), &alarm, now));
            match self.inbox.pop_front() {
                Some(delta) => self.replica.handle_delta(&"x".into(), delta, now),
                None => self.replica.merge_stale(now),
            }
            self.replica.handle_sibling(&"b".into(), Exchange::Beat(self.beat()), now);
            self.replica.detect(now);
            self.replica.handle_tick(now);
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Ack(_, ack) => {
                        self.acknowledged.extend(ack.merged.iter().cloned());
                        self.ack = Some(ack);
                    }
                    Output::Watch(_, watch) => self.forwarder.handle_watch(&"a".into(), &watch),
                    Output::Evidence(Evidence::Crossings(_)) => _ = self.crossed_at.get_or_insert(self.ms),
                    Output::Sibling(_, Exchange::FetchWindow(_)) => {
                        _ = self.fetched_at.get_or_insert(self.ms)
                    }
                    Output::Rested(minutes) => {
                        let seconds = minutes.iter().flat_map(|(_, seconds)| seconds);
                        self.offered.extend(seconds.map(|second| (second.epoch, second.version)));
                        self.rested =
                            minutes.iter().map(|(_, seconds)| seconds.len()).fold(self.rested, usize::max);
                    }
                    Output::Minute(_) => self.drafts += 1,
                    _ => {}
                }
            }
            self.ms += if self.metrics.deltas.get() > merged { self.merge_ms } else { 5 };
        }
    }

    fn standing(&mut self, epoch: Epoch) -> Standing {
        match self.replica.standing(epoch, at(self.ms)) {
            Reply::Standing(standing) => standing,
            other => panic!("{other:?}"),
        }
    }

    /// Whether a window has all that was sent, and names no collector as missing.
    fn is_whole(&mut self, epoch: Epoch) -> bool {
        let standing = self.standing(epoch);
        let whole = standing.total == self.total_sent(epoch);
        let blames_collector = standing.missing.iter().any(|missing| missing.name == "x");
        assert!(standing.status != Status::Open && whole != blames_collector, "{epoch}: {standing:?}");
        whole
    }
}

#[test]
fn a_replica_with_half_the_time_it_needs_proves_a_flood_promptly_and_recovers() {
    let mut rig = Rig::new(2 * PERIOD_MS, 0);
    rig.run_to(30_000);
    rig.packets = 5 * HOST_PPS / 20;
    rig.run_to(31_500);
    assert!(rig.crossed_at.is_some_and(|ms| (30_000..31_000).contains(&ms)), "{:?}", rig.crossed_at);
    let (stretches, rest): (Vec<_>, Vec<_>) = (START + 5..START + 28).partition(|epoch| epoch % 6 == 0);
    assert!(stretches.into_iter().all(|epoch| rig.standing(epoch).total == rig.total_sent(epoch)));
    assert!(rest.into_iter().all(|epoch| !rig.is_whole(epoch)));
    assert!(
        rig.ack.as_ref().is_some_and(|ack| ack.helping_bytes == 0) && rig.metrics.shed_deltas.get() > 200
    );

    rig.merge_ms = 5;
    rig.run_to(34_000);
    assert!(rig.ack.as_ref().is_some_and(|ack| ack.helping_bytes > 0));
    rig.resend_through(34..45);
    assert!((START..START + 36).all(|epoch| rig.is_whole(epoch)));
}

#[test]
fn a_replica_that_stays_overloaded_still_proves_a_flood_that_is_little_over_its_limit() {
    for slowness in [2, 3, 5] {
        let mut rig = Rig::new(slowness * PERIOD_MS, 0);
        rig.run_to(20_000);
        rig.packets = 13 * HOST_PPS / 200;
        rig.run_to(36_000);
        assert!(rig.crossed_at.is_some(), "with a part in {slowness} of the time that it needs");
    }
}

#[test]
fn two_seconds_at_twice_the_limit_are_proved_by_one_of_three_starved_replicas_whenever_they_come() {
    // The first onsets come before anything has been dropped.
    for (slowness, onset) in
        [3, 4].into_iter().flat_map(|slowness| (0..16_000).step_by(350).map(move |onset| (slowness, onset)))
    {
        let proves = |me| {
            let mut rig = Rig::of_replica(me, &["a", "b", "c", "x"], slowness * PERIOD_MS, 0);
            rig.flood = Some((onset..onset + 2000, (2 * HOST_PPS * PERIOD_MS as u64).div_ceil(1000)));
            rig.run_to(onset + 10_000);
            rig.crossed_at.is_some()
        };
        assert!(
            ["a", "b", "c"].into_iter().any(proves),
            "from {onset} ms, with a part in {slowness} of the time"
        );
    }
}

#[test]
fn a_starved_replica_summarises_no_open_window_and_its_latest_is_still_fresh_enough() {
    for (merge_ms, is_starved) in [(2 * PERIOD_MS, true), (5, false)] {
        let mut rig = Rig::new(merge_ms, 0);
        rig.run_to(22_500);
        let now = at(rig.ms);
        assert_eq!(rig.replica.window(START + 21, now).is_err(), is_starved);
        let Reply::Latest(latest) = rig.replica.latest(now) else { panic!() };
        assert!(
            latest >= START + if is_starved { 18 } else { 21 } && rig.replica.window(latest, now).is_ok()
        );
    }
}

#[test]
fn a_replica_with_time_to_spare_drops_nothing_of_a_collector_that_is_always_late() {
    let mut rig = Rig::new(5, 900);
    rig.run_to(20_000);
    assert!((START..START + 16).all(|epoch| rig.is_whole(epoch)));
    assert!(rig.ack.is_some_and(|ack| ack.helping_bytes > 0) && rig.metrics.shed_deltas.get() == 0);
}

#[test]
fn a_siblings_partial_window_is_not_copied_until_the_dropped_deltas_have_been_resent() {
    let mut rig = Rig::new(2 * PERIOD_MS, 0);
    rig.run_to(25_000);
    rig.better_elsewhere = Some(START + 20);
    rig.run_to(30_000);
    rig.merge_ms = 5;
    rig.run_to(33_000);
    rig.resend_through(33..50);
    assert!(rig.fetched_at.is_none() && rig.is_whole(START + 20));
    rig.better_elsewhere = Some(START - 1);
    rig.run_to(50_100);
    assert!(rig.fetched_at.is_some());
}

#[test]
fn a_replica_that_is_behind_still_copies_a_complete_window() {
    let mut rig = Rig::new(2 * PERIOD_MS, 0);
    rig.run_to(25_000);
    (rig.better_elsewhere, rig.complete_elsewhere) = (Some(START + 20), true);
    rig.run_to(25_500);
    assert!(rig.replica.is_behind(at(rig.ms)) && rig.fetched_at.is_some());
}

#[test]
fn a_window_is_donated_without_being_summarised_on_the_thread_that_detects() {
    let mut rig = Rig::new(1, 0);
    rig.run_to(2_500);
    rig.replica.handle_sibling(&"b".into(), Exchange::FetchWindow(START + 2), at(rig.ms));
    assert!(matches!(rig.replica.poll_output(), Some(Output::Donate { counts, .. }) if !counts.is_ready()));
}

#[test]
fn nearly_all_of_a_minute_is_offered_to_be_added_up_before_it_ends() {
    let mut rig = Rig::new(1, 0);
    rig.run_to(60_100);
    assert!(rig.rested >= 57 && rig.drafts == 0, "{} windows", rig.rested);
}

#[test]
fn a_window_that_waits_for_resends_is_not_added_to_its_minute_before_they_come() {
    let mut rig = Rig::new(2 * PERIOD_MS, 0);
    rig.run_to(25_000);
    rig.merge_ms = 5;
    rig.run_to(27_000);
    rig.resend_through(27..50);
    let epochs: BTreeSet<_> = rig.offered.iter().map(|(epoch, _)| *epoch).collect();
    assert!(epochs.len() > 35 && epochs.len() == rig.offered.len(), "{:?}", rig.offered);
}

#[test]
fn a_minute_that_is_being_mended_is_drafted_again_only_when_that_is_done() {
    let mut rig = Rig::new(2 * PERIOD_MS, 0);
    rig.run_to(60_000);
    rig.merge_ms = 5;
    rig.run_to(80_000);
    let before = rig.drafts;
    rig.resend_through(80..105);
    assert!(before > 0 && (START..START + 60).all(|epoch| rig.is_whole(epoch)));
    assert_eq!(rig.drafts, before + 1);
}

#[test]
fn a_window_that_is_better_only_on_a_sibling_that_is_catching_up_is_not_fetched_over_and_over() {
    let mut replica = Replica::new("a".into(), 0, Plans::new(plan().into()), Metrics::default(), at(0));
    let beat = |caught_up, packets: Option<u64>| {
        let standing = |packets| replica::Standing { complete: false, accounted: 1, packets, records: 1 };
        let windows = packets.map(|packets| (START - 1, Some(standing(packets)))).into_iter().collect();
        Exchange::Beat(Beat {
            remembers_from: 0,
            caught_up,
            silent: Vec::new(),
            windows,
            complete: Default::default(),
            seconded: Default::default(),
        })
    };
    for (name, beat) in [
        ("b", beat(false, None)),
        ("c", beat(false, None)),
        ("b", beat(true, Some(1))),
        ("c", beat(false, Some(2))),
    ] {
        replica.handle_sibling(&name.into(), beat, at(0));
    }
    let mut fetches = 0;
    while let Some(output) = replica.poll_output() {
        if let Output::Sibling(source, Exchange::FetchWindow(epoch)) = output {
            fetches += 1;
            assert_eq!(fetches, 1);
            replica.handle_sibling(&source, Exchange::Window(epoch, None), at(0));
        }
    }
    assert_eq!(fetches, 1);
}

#[test]
fn a_window_that_passed_during_a_stall_is_partial_and_not_absent_even_before_the_next_tick() {
    let mut rig = Rig::new(1, 0);
    rig.run_to(5_000);
    rig.ms = 12_000;
    assert_eq!(rig.standing(START + 6).status, Status::Partial);
}
