//! One replica's core, which is told when it is short of time.

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_model::{Class, Count, Epoch, Instant, Plans, Slack, Time};
use floodwall_sketch::{Sample, Sketch, Sketcher, Treatment};
use floodwall_wire::delta::{Ack, Close, Delta};
use floodwall_wire::query::{Reply, Standing, Status};
use floodwall_wire::replica::{self, Beat, Exchange, WindowCopy};

use crate::harness::{plan, victim};

const START: Epoch = 1_800_000_000;
const PERIOD_MS: i64 = 100;
/// What each second holds.
const SECOND: Count = Count { records: 10, packets: 10, bytes: 1000 };

struct Rig {
    replica: Replica,
    sibling: &'static str,
    sketcher: Sketcher,
    /// Milliseconds since the start.
    ms: i64,
    sent: u64,
    /// How many more records the first second has.
    surge: u64,
    /// The deltas that do not arrive.
    cut: std::ops::Range<u64>,
    lost: Vec<Delta>,
    ack: Option<Ack>,
    /// A window of which the sibling claims to have more.
    better_elsewhere: Option<Epoch>,
    fetches: u32,
    summaries: usize,
    drafts: u32,
    /// The most windows of a minute that were offered to be added ahead.
    rested: usize,
}

fn at(ms: i64) -> Now {
    Now { instant: Instant((100_000 + ms) * 1000), time: Time::start_of(START).plus_ms(ms) }
}

impl Rig {
    fn new() -> Self {
        Self::of("a", "b")
    }

    fn of(me: &str, sibling: &'static str) -> Self {
        let mut plan = plan();
        plan.members.retain(|member| ["a", "b", "x"].contains(&&*member.name));
        let plans = Plans::new(plan.into());
        Self {
            replica: Replica::new(me.into(), 0, plans.clone(), Metrics::default(), at(0)),
            sibling,
            sketcher: Sketcher::new(plans),
            ms: 0,
            sent: 0,
            surge: 0,
            cut: 0..0,
            lost: Vec::new(),
            ack: None,
            better_elsewhere: None,
            fetches: 0,
            summaries: 0,
            drafts: 0,
            rested: 0,
        }
    }

    /// With a window that is dear to add up.
    fn heavy(self) -> Self {
        Self { surge: 100_000, ..self }
    }

    fn delta(&mut self, time: Time) -> Delta {
        let sample = Sample {
            dst: victim().addr(),
            class: Class::Udp,
            treatment: Treatment::Evidence,
            shape: floodwall_model::Shape::UNKNOWN,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            slack: Slack::NONE,
            start: time,
            end: time,
            packets: 1,
            bytes: 100,
            rate: 1,
        };
        (0..=if self.sent == 0 { self.surge } else { 0 }).for_each(|_| self.sketcher.add(&sample));
        let records = SECOND.records + if time.epoch() - 2 == START { self.surge } else { 0 };
        let close = Close {
            epoch: time.epoch() - 2,
            plan: 1,
            total: Count { records, packets: records, bytes: 100 * records },
            gaps: Vec::new(),
            is_never_whole: false,
            precision_ms: 0,
        };
        self.sent += 1;
        Delta {
            incarnation: 0,
            sequence: self.sent - 1,
            kept: Default::default(),
            read_at: time,
            first_window: START,
            seen_through: time,
            sketched_through: time.epoch() - 1,
            closed_through: time.epoch() - 2,
            sketches: self.sketcher.take_all().into_iter().map(|(_, sketch)| sketch).collect(),
            exports: Default::default(),
            outlook: Vec::new(),
            closes: Vec::from_iter((time.0 % 1000 < 50 && close.epoch >= START).then_some(close)),
            attributions: Vec::new(),
            groups: Vec::new(),
        }
    }

    fn beat(&self) -> Beat {
        let standing =
            replica::CopyStanding { accounted: 1, packets: 1000, settled: true, ..Default::default() };
        Beat {
            remembers_from: 0,
            caught_up: self.ms > 0,
            silent: Vec::new(),
            windows: self.better_elsewhere.iter().map(|epoch| (*epoch, Some(standing))).collect(),
            complete: Default::default(),
            replicated: Default::default(),
            ..Beat::default()
        }
    }

    fn run_to(&mut self, end_ms: i64) {
        while self.ms < end_ms {
            let now = at(self.ms);
            match self.delta(now.time) {
                delta if self.cut.contains(&delta.sequence) => self.lost.push(delta),
                delta => self.replica.handle_delta(&"x".into(), delta, now),
            }
            self.replica.handle_sibling(&self.sibling.into(), Exchange::Beat(self.beat().into()), now);
            self.replica.handle_tick(now);
            for snapshot in self.replica.poll_summaries(now) {
                snapshot.sum();
                self.summaries += 1;
            }
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Ack(_, ack) => self.ack = Some(ack),
                    Output::Sibling(sibling, Exchange::FetchWindow(epoch)) => {
                        self.fetches += 1;
                        let copy = WindowCopy {
                            edition: 0,
                            complete: false,
                            settled: true,
                            revised: false,
                            streams: vec![],
                            sources: vec![],
                        };
                        let empty = Sketch::default();
                        self.replica.handle_sibling(
                            &sibling,
                            Exchange::Window(epoch, Some((copy, empty).into())),
                            now,
                        );
                    }
                    Output::Rested(minutes) => {
                        self.rested =
                            minutes.iter().map(|(_, seconds)| seconds.len()).fold(self.rested, usize::max);
                    }
                    Output::Minute(_) => self.drafts += 1,
                    _ => {}
                }
            }
            self.ms += PERIOD_MS;
        }
    }

    fn resend(&mut self, most: usize) {
        for delta in self.lost.drain(..most.min(self.lost.len())) {
            self.replica.handle_delta(&"x".into(), delta, at(self.ms));
        }
    }

    fn standing(&mut self, epoch: Epoch) -> Standing {
        match self.replica.standing(epoch, at(self.ms)) {
            Reply::Standing(standing) => standing,
            other => panic!("{other:?}"),
        }
    }

    /// The sum of a window's rows, unless it is refused.
    fn counted(&mut self, epoch: Epoch) -> Option<Count> {
        self.replica.window(epoch, at(self.ms)).ok().map(|(_, counts)| counts.sum().total)
    }
}

#[test]
fn a_replica_that_is_behind_adds_nothing_up_unasked_and_asks_for_no_resend_and_loses_nothing() {
    let mut rig = Rig::new();
    rig.run_to(10_000);
    let (summaries, rested) = (rig.summaries, rig.rested);
    rig.replica.set_behind(true);
    rig.run_to(50_000);
    assert_eq!((rig.summaries, rig.rested), (summaries, rested));
    assert!(
        rig.ack.as_ref().is_some_and(|ack| ack.credit_bytes == 0 && ack.merged.gaps(&(0..490)).count() == 0)
    );
    let Reply::Latest(latest) = rig.replica.latest(at(rig.ms)) else { panic!() };
    assert_eq!(rig.counted(latest), Some(SECOND));

    rig.replica.set_behind(false);
    rig.run_to(54_000);
    assert!(rig.summaries >= summaries + 40 && rig.ack.as_ref().is_some_and(|ack| ack.credit_bytes > 0));
    assert!((START..START + 50).all(|epoch| rig.counted(epoch) == Some(SECOND)));
}

#[test]
fn a_replica_that_is_behind_leaves_counts_to_its_siblings_if_it_is_the_last_and_still_says_how_windows_stand()
{
    let mut rig = Rig::of("b", "a").heavy();
    rig.run_to(10_000);
    assert_eq!(rig.counted(START + 9), Some(SECOND));
    rig.replica.set_behind(true);
    assert_eq!((rig.counted(START + 9), rig.standing(START + 9).total), (None, SECOND));
}

#[test]
fn a_replica_that_keeps_falling_behind_adds_up_two_windows_a_second_and_puts_off_a_minute_but_not_for_ever() {
    let mut rig = Rig::new().heavy();
    rig.run_to(30_000);
    rig.replica.set_behind(true);
    rig.run_to(50_000);
    let summaries = rig.summaries;
    for second in 51..=125 {
        rig.replica.set_behind(true);
        rig.replica.set_behind(false);
        rig.run_to(second * 1000);
        assert_eq!(rig.drafts, u32::from(second > 120), "after {second} s");
        assert!(second > 65 || rig.summaries - summaries == 2 * (second as usize - 50));
    }
}

#[test]
fn a_rationed_replica_with_light_traffic_answers_and_drafts_its_minute_in_time() {
    let mut rig = Rig::of("b", "a");
    rig.run_to(59_000);
    rig.replica.set_behind(true);
    rig.replica.set_rationed(true);
    rig.run_to(66_000);
    assert_eq!((rig.drafts, rig.counted(START + 62)), (1, Some(SECOND)));
}

#[test]
#[should_panic = "the minute is late"]
fn known_issue_a_rationed_replica_drafts_a_minute_within_fifteen_seconds_of_its_last_window() {
    let mut rig = Rig::new().heavy();
    rig.run_to(59_000);
    rig.replica.set_rationed(true);
    rig.run_to(79_000);
    assert_eq!(rig.drafts, 1, "the minute is late");
}

#[test]
fn a_rationed_replica_says_at_once_which_rows_it_leaves_and_takes_them_back_from_a_sibling_that_is_down() {
    let mut rig = Rig::new();
    rig.run_to(5_000);
    rig.cut = 0..u64::MAX;
    rig.run_to(5_500);
    rig.replica.set_rationed(true);
    rig.run_to(5_600);
    assert_eq!(rig.ack.take().map(|ack| (ack.is_late, ack.leaves)), Some((true, [false, true, false])));

    rig.replica.handle_down(&"b".into());
    rig.resend(1);
    rig.replica.handle_tick(at(5_800));
    let mut outputs = std::iter::from_fn(|| rig.replica.poll_output());
    assert!(outputs.any(|it| matches!(it, Output::Ack(_, ack) if ack.leaves == [false; 3])));
}

/// Whether a rationed replica leaves rows to its sibling, so long after a beat in which that had no connection to some nodes.
fn leaves_rows(unreached: &[&str], is_connected_itself: bool, after_ms: i64) -> bool {
    let mut rig = Rig::new();
    rig.run_to(5_000);
    let unreached = unreached.iter().map(|name| (*name).into()).collect();
    let beat = Beat { is_late: true, unreached, ..rig.beat() };
    rig.replica.handle_sibling(&"b".into(), Exchange::Beat(beat.into()), at(5_000));
    rig.replica.set_connected(|_| Vec::from_iter(is_connected_itself.then(|| "x".into())));
    rig.replica.set_rationed(true);
    let now = at(5_000 + after_ms);
    let delta = rig.delta(now.time);
    rig.replica.handle_delta(&"x".into(), delta, now);
    rig.replica.handle_tick(now);
    let leaves = |output| if let Output::Ack(_, ack) = output { Some(ack.leaves[1]) } else { None };
    std::iter::from_fn(|| rig.replica.poll_output()).find_map(leaves).unwrap()
}

#[test]
fn no_rows_are_left_to_a_sibling_that_lacks_a_controller_or_a_collector_which_this_replica_has() {
    assert!(leaves_rows(&[], true, 100) && leaves_rows(&["x"], false, 100));
    assert!(!leaves_rows(&["x"], true, 100) && !leaves_rows(&["controller"], true, 100));
}

#[test]
fn no_rows_are_left_to_a_sibling_that_has_been_frozen_for_a_second() {
    assert_eq!([900, 1100].map(|ms| leaves_rows(&[], true, ms)), [true, false]);
}

#[test]
fn a_siblings_partial_window_does_not_take_the_place_of_deltas_that_have_been_acknowledged() {
    let mut rig = Rig::new();
    rig.cut = 202..205;
    rig.run_to(25_000);
    rig.better_elsewhere = Some(START + 20);
    rig.run_to(30_000);
    rig.resend(3);
    assert_eq!((rig.fetches, rig.counted(START + 20)), (1, Some(SECOND)));
}

#[test]
fn deltas_that_are_lost_for_good_do_not_lengthen_later_acknowledgements() {
    let mut rig = Rig::new();
    for second in 1..10 {
        rig.cut = second * 10 - 5..second * 10 - 4;
        rig.run_to(second as i64 * 1000);
    }
    rig.run_to(12_000);
    assert_eq!(rig.ack.unwrap().merged.len(), 1);
}

#[test]
fn a_window_is_donated_without_being_summarised_on_the_thread_that_detects() {
    let mut rig = Rig::new();
    rig.run_to(2_500);
    rig.replica.handle_sibling(&"b".into(), Exchange::FetchWindow(START + 2), at(rig.ms));
    assert!(matches!(rig.replica.poll_output(), Some(Output::Donate { counts, .. }) if !counts.is_ready()));
}

#[test]
fn nearly_all_of_a_minute_is_offered_to_be_added_up_before_it_ends() {
    let mut rig = Rig::new();
    rig.run_to(60_100);
    assert!(rig.rested >= 57 && rig.drafts == 0, "{} windows", rig.rested);
}

#[test]
fn a_minute_that_is_being_mended_is_drafted_again_only_when_that_is_done() {
    let mut rig = Rig::new();
    rig.cut = 100..500;
    rig.run_to(80_000);
    let before = rig.drafts;
    for second in 81..105 {
        rig.resend(50);
        rig.run_to(second * 1000);
    }
    assert!(before > 0 && (START..START + 60).all(|epoch| rig.counted(epoch) == Some(SECOND)));
    assert_eq!(rig.drafts, before + 1);
}

#[test]
fn a_window_that_is_better_only_on_a_sibling_that_is_catching_up_is_not_fetched_over_and_over() {
    let mut replica = Replica::new("a".into(), 0, Plans::new(plan().into()), Metrics::default(), at(0));
    let beat = |caught_up, packets: Option<u64>| {
        let standing = |packets| replica::CopyStanding {
            agreed: false,
            edition: 0,
            complete: false,
            accounted: 1,
            packets,
            records: 1,
            settled: true,
            revised: false,
        };
        let windows = packets.map(|packets| (START - 1, Some(standing(packets)))).into_iter().collect();
        Exchange::Beat(Box::new(Beat {
            remembers_from: 0,
            caught_up,
            silent: Vec::new(),
            windows,
            complete: Default::default(),
            replicated: Default::default(),
            ..Beat::default()
        }))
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
    let mut rig = Rig::new();
    rig.run_to(5_000);
    rig.ms = 12_000;
    assert_eq!(rig.standing(START + 6).status, Status::Partial);
}

#[test]
fn a_replica_that_is_behind_still_fetches_a_window_that_a_sibling_has_more_of() {
    let mut rig = Rig::new();
    rig.cut = 202..205;
    rig.replica.set_behind(true);
    rig.run_to(25_000);
    rig.better_elsewhere = Some(START + 20);
    rig.run_to(25_500);
    assert_eq!(rig.fetches, 1);
}
