//! One replica's core among hundreds of collectors that all have deltas to resend.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_model::{Instant, NodeName, Plans, Role, Time};
use floodwall_node::memory::member;
use floodwall_wire::delta::{Ack, DELTA_OVERHEAD_BYTES, Delta};
use rangemap::RangeSet;

use crate::harness::plan;

const COLLECTORS: usize = 200;
const START: Time = Time(1_800_000_000_000);
const SECOND_US: i64 = 1_000_000;
const PERIOD_US: i64 = 100_000;
/// Taking a message off the network, and merging it. The fresh deltas need 60% of the processor.
const READ_US: i64 = 100;
const MERGE_US: i64 = 200;

fn at(us: i64) -> Now {
    Now { instant: Instant(100 * SECOND_US + us), time: START.plus_ms(us / 1000) }
}

fn delta(sequence: u64) -> Delta {
    let read_at = at(sequence as i64 * PERIOD_US).time;
    Delta {
        incarnation: 0,
        sequence,
        read_at,
        first_window: START.epoch(),
        seen_through: read_at,
        blocks: Vec::new(),
        exports: Default::default(),
        closes: Vec::new(),
        sightings: Vec::new(),
    }
}

/// Resends what it is owed as a collector's outbox does: within the helping, and again after three seconds.
#[derive(Clone, Default)]
struct Collector {
    owed: RangeSet<u64>,
    to_resend: RangeSet<u64>,
    resent_at_us: i64,
}

impl Collector {
    fn handle_ack(&mut self, ack: &Ack, us: i64) -> Vec<u64> {
        for run in ack.merged.iter() {
            self.owed.remove(run.clone());
            self.to_resend.remove(run.clone());
        }
        if self.to_resend.is_empty() && us - self.resent_at_us >= 3 * SECOND_US {
            self.to_resend = self.owed.clone();
            self.to_resend.remove((us / PERIOD_US - 30).max(0) as u64..u64::MAX);
        }
        let helping = ack.helping_bytes.div_ceil(DELTA_OVERHEAD_BYTES);
        let resent: Vec<u64> = self.to_resend.iter().cloned().flatten().take(helping).collect();
        for sequence in &resent {
            self.to_resend.remove(*sequence..sequence + 1);
            self.resent_at_us = us;
        }
        resent
    }
}

struct Crowd {
    replica: Replica,
    metrics: Metrics,
    names: Vec<NodeName>,
    collectors: Vec<Collector>,
    inbox: VecDeque<(usize, u64)>,
    us: i64,
    sent: u64,
    /// The deltas that are lost on the way.
    cut: Range<u64>,
    /// The most runs in any acknowledgement of the last tick that had some.
    longest_ack: usize,
    acks: usize,
}

impl Crowd {
    fn new() -> Self {
        let names: Vec<NodeName> = (0..COLLECTORS).map(|n| format!("{n:03}").into()).collect();
        let mut plan = plan();
        plan.members.retain(|member| member.role != Role::Collector);
        plan.members.extend(names.iter().map(|name| member(name, Role::Collector, None)));
        let metrics = Metrics::default();
        Self {
            replica: Replica::new("a".into(), 0, Plans::new(plan.into()), metrics.clone(), at(0)),
            metrics,
            names,
            collectors: vec![Collector::default(); COLLECTORS],
            inbox: VecDeque::new(),
            us: 0,
            sent: 0,
            cut: 0..0,
            longest_ack: 0,
            acks: 0,
        }
    }

    fn tick(&mut self) {
        for (number, collector) in self.collectors.iter_mut().enumerate() {
            collector.owed.insert(self.sent..self.sent + 1);
            self.inbox.extend((!self.cut.contains(&self.sent)).then_some((number, self.sent)));
        }
        self.sent += 1;
        self.replica.handle_tick(at(self.us));
        let mut longest = None;
        while let Some(output) = self.replica.poll_output() {
            if let Output::Ack(name, ack) = output {
                let number: usize = name.parse().unwrap();
                self.acks += 1;
                longest = longest.max(Some(ack.merged.len()));
                let resent = self.collectors[number].handle_ack(&ack, self.us);
                self.inbox.extend(resent.into_iter().map(|sequence| (number, sequence)));
            }
        }
        self.longest_ack = longest.unwrap_or(self.longest_ack);
    }

    /// Runs on a processor that is `slowness` times slower than usual.
    fn run_to(&mut self, second: i64, slowness: i64) {
        while self.us < second * SECOND_US {
            while self.sent as i64 * PERIOD_US <= self.us {
                self.tick();
            }
            let merged = self.metrics.deltas.get();
            match self.inbox.pop_front() {
                Some((number, sequence)) => {
                    self.replica.handle_delta(&self.names[number], delta(sequence), at(self.us));
                    self.us += slowness * READ_US;
                }
                None if self.replica.has_stale() => self.replica.merge_stale(at(self.us)),
                None => self.us += 1000,
            }
            self.us += slowness * MERGE_US * (self.metrics.deltas.get() - merged) as i64;
        }
    }

    fn has_merged_all_before(&self, second: i64) -> bool {
        let before = 0..(second * SECOND_US / PERIOD_US) as u64;
        self.collectors.iter().all(|collector| !collector.owed.overlaps(&before))
    }
}

#[test]
fn after_an_overload_each_dropped_delta_is_resent_once_and_no_more_are_dropped() {
    let mut crowd = Crowd::new();
    crowd.run_to(30, 3);
    crowd.run_to(32, 1);
    let dropped = crowd.metrics.shed_deltas.get();
    assert!(dropped > 30_000, "{dropped}");
    crowd.run_to(80, 1);
    assert_eq!(crowd.metrics.shed_deltas.get(), dropped);
    assert!(crowd.has_merged_all_before(79) && crowd.metrics.duplicate_deltas.get() < dropped / 10);
}

#[test]
fn while_a_long_cut_is_mended_every_new_delta_is_merged_within_a_second() {
    let mut crowd = Crowd::new();
    crowd.cut = 50..350;
    crowd.run_to(36, 1);
    for second in 37..=85 {
        crowd.run_to(second, 1);
        let since_the_cut = 350..(second as u64 - 1) * 10;
        assert!(
            crowd.collectors.iter().all(|collector| !collector.owed.overlaps(&since_the_cut)),
            "{second}"
        );
    }
    assert!(crowd.has_merged_all_before(84) && crowd.metrics.shed_deltas.get() == 0);
}

#[test]
fn deltas_that_are_lost_for_good_do_not_lengthen_later_acknowledgements() {
    let mut crowd = Crowd::new();
    for second in 1..10 {
        crowd.cut = second as u64 * 10 - 5..second as u64 * 10 - 4;
        crowd.run_to(second, 1);
        crowd.collectors.iter_mut().for_each(|collector| collector.owed.clear());
    }
    crowd.run_to(12, 1);
    assert_eq!(crowd.longest_ack, 1);
}

#[test]
fn hundreds_of_collectors_with_nothing_to_resend_are_acknowledged_two_or_three_times_a_second() {
    let mut crowd = Crowd::new();
    crowd.run_to(10, 1);
    assert!((20..=30).contains(&(crowd.acks / COLLECTORS)), "{}", crowd.acks);
}
