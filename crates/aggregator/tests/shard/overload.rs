//! One replica's core on a processor for which a merge takes time.

use std::collections::VecDeque;

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_model::{Class, Count, Epoch, Instant, Plans, Time};
use floodwall_sketch::{Sample, Sketcher};
use floodwall_wire::delta::{Ack, Close, Delta};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::query::{Reply, Standing, Status};

use crate::harness::{HOST_PPS, plan, victim};

const START: Epoch = 1_800_000_000;
const PERIOD_MS: i64 = 50;

struct Rig {
    replica: Replica,
    metrics: Metrics,
    sketcher: Sketcher,
    /// Milliseconds since the start.
    ms: i64,
    merge_ms: i64,
    /// How long after its records a delta arrives.
    delay_ms: i64,
    /// Packets to the victim in each delta.
    packets: u64,
    sent: Vec<Delta>,
    inbox: VecDeque<Delta>,
    ack: Option<Ack>,
    crossed_at: Option<i64>,
}

fn at(ms: i64) -> Now {
    Now { instant: Instant((100_000 + ms) * 1000), time: Time::start_of(START).plus_ms(ms) }
}

impl Rig {
    fn new(merge_ms: i64, delay_ms: i64) -> Self {
        let mut plan = plan();
        plan.members.retain(|member| ["a", "x"].contains(&&*member.name));
        let (plans, metrics) = (Plans::new(plan.into()), Metrics::default());
        Self {
            replica: Replica::new("a".into(), 0, plans.clone(), metrics.clone(), at(0)),
            metrics,
            sketcher: Sketcher::new(plans),
            ms: 0,
            merge_ms,
            delay_ms,
            packets: 1,
            sent: Vec::new(),
            inbox: VecDeque::new(),
            ack: None,
            crossed_at: None,
        }
    }

    fn total_sent(&self, epoch: Epoch) -> Count {
        let blocks = self.sent.iter().flat_map(|delta| &delta.blocks);
        blocks.filter(|block| block.epoch == epoch).map(|block| block.total).sum()
    }

    fn send(&mut self, time: Time) {
        let (dst, class, packets) = (victim().addr(), Class::Udp, self.packets);
        let (start, end, bytes) = (time, time, 100 * packets);
        self.sketcher.add(&Sample { dst, class, trusted: false, start, end, packets, bytes, rate: 1 });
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

    fn run_to(&mut self, end_ms: i64) {
        while self.ms < end_ms {
            while self.sent.len() as i64 * PERIOD_MS + self.delay_ms <= self.ms {
                self.send(at(self.sent.len() as i64 * PERIOD_MS).time);
            }
            let (now, merged) = (at(self.ms), self.metrics.deltas.get());
            match self.inbox.pop_front() {
                Some(delta) => self.replica.handle_delta(&"x".into(), delta, now),
                None => self.replica.merge_stale(now),
            }
            self.replica.detect(now);
            self.replica.handle_tick(now);
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Ack(_, ack) => self.ack = Some(ack),
                    Output::Evidence(Evidence::Crossings(_)) => _ = self.crossed_at.get_or_insert(self.ms),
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
    assert!((START + 5..START + 28).all(|epoch| !rig.is_whole(epoch)));
    assert!(rig.ack.as_ref().is_some_and(|ack| ack.behind) && rig.metrics.shed_deltas.get() > 200);

    rig.merge_ms = 5;
    rig.run_to(34_000);
    assert!(rig.ack.as_ref().is_some_and(|ack| !ack.behind));
    // A helping of resends each second.
    for second in 35..=45 {
        let ack = rig.ack.clone().unwrap();
        let owed = rig.sent.iter().filter(|delta| !ack.merged.contains(&delta.sequence));
        rig.inbox.extend(owed.take(50).cloned());
        rig.run_to(second * 1000);
    }
    assert!((START..START + 36).all(|epoch| rig.is_whole(epoch)));
}

#[test]
fn a_replica_with_time_to_spare_drops_nothing_of_a_collector_that_is_always_late() {
    let mut rig = Rig::new(5, 900);
    rig.run_to(20_000);
    assert!((START..START + 16).all(|epoch| rig.is_whole(epoch)));
    assert!(rig.ack.is_some_and(|ack| !ack.behind) && rig.metrics.shed_deltas.get() == 0);
}
