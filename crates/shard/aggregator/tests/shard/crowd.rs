//! One replica's core among hundreds of collectors that all have deltas to resend.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_fakes::member;
use floodwall_model::{Instant, NodeName, Plans, Role, Time};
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
/// As the driver has it.
const BEHIND_US: i64 = 500_000;

fn at(us: i64) -> Now {
    Now { instant: Instant(100 * SECOND_US + us), time: START.plus_ms(us / 1000) }
}

fn delta(sequence: u64) -> Delta {
    let read_at = at(sequence as i64 * PERIOD_US).time;
    Delta {
        incarnation: 0,
        sequence,
        kept: Default::default(),
        read_at,
        first_window: START.epoch(),
        seen_through: read_at,
        sketched_through: read_at.epoch() - 1,
        closed_through: read_at.epoch() - 2,
        sketches: Vec::new(),
        outlook: Vec::new(),
        exports: Default::default(),
        closes: Vec::new(),
        attributions: Vec::new(),
        groups: Vec::new(),
    }
}

/// Resends what it is owed as a collector's outbox does: within the credit, and again after three seconds.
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
        let credit = ack.credit_bytes.div_ceil(DELTA_OVERHEAD_BYTES);
        let resent: Vec<u64> = self.to_resend.iter().cloned().flatten().take(credit).collect();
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
    /// When its inbox was last empty.
    idle_at_us: i64,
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
            idle_at_us: 0,
        }
    }

    fn tick(&mut self) {
        for (number, collector) in self.collectors.iter_mut().enumerate() {
            collector.owed.insert(self.sent..self.sent + 1);
            self.inbox.extend((!self.cut.contains(&self.sent)).then_some((number, self.sent)));
        }
        self.sent += 1;
        self.replica.set_behind(self.us - self.idle_at_us >= BEHIND_US);
        self.replica.handle_tick(at(self.us));
        while let Some(output) = self.replica.poll_output() {
            if let Output::Ack(name, ack) = output {
                let number: usize = name.parse().unwrap();
                let resent = self.collectors[number].handle_ack(&ack, self.us);
                self.inbox.extend(resent.into_iter().map(|sequence| (number, sequence)));
            }
        }
    }

    fn run_to(&mut self, second: i64) {
        while self.us < second * SECOND_US {
            while self.sent as i64 * PERIOD_US <= self.us {
                self.tick();
            }
            let merged = self.metrics.deltas.get();
            match self.inbox.pop_front() {
                Some((number, sequence)) => {
                    self.replica.handle_delta(&self.names[number], delta(sequence), at(self.us));
                    self.us += READ_US;
                }
                None => (self.idle_at_us, self.us) = (self.us, self.us + 1000),
            }
            self.us += MERGE_US * (self.metrics.deltas.get() - merged) as i64;
        }
    }

    fn has_merged_all_before(&self, second: i64) -> bool {
        let before = 0..(second * SECOND_US / PERIOD_US) as u64;
        self.collectors.iter().all(|collector| !collector.owed.overlaps(&before))
    }
}

#[test]
fn while_a_long_cut_is_mended_every_new_delta_is_merged_within_a_second() {
    let mut crowd = Crowd::new();
    crowd.cut = 50..350;
    crowd.run_to(36);
    for second in 37..=85 {
        crowd.run_to(second);
        let since_the_cut = 350..(second as u64 - 1) * 10;
        assert!(
            crowd.collectors.iter().all(|collector| !collector.owed.overlaps(&since_the_cut)),
            "{second}"
        );
    }
    assert!(crowd.has_merged_all_before(84));
}
