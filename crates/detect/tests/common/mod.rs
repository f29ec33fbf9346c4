//! Collectors' sketchers feeding one shard, a tick at a time.
#![allow(dead_code, unreachable_pub, reason = "each test program uses its own part of this")]

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_detect::Traffic;
use floodwall_model::*;
use floodwall_sketch::{Sample, Sketcher};

pub const START: Time = Time(1_800_000_000_000);
pub const RATE: u32 = 1000;
const TICK_MS: i64 = 20;

/// Limits are in samples a second.
pub fn row(prefix: &str, [host, subnet, whole]: [u64; 3]) -> Row {
    let limit = |samples| Limit { pps: samples * u64::from(RATE), bps: u64::MAX };
    let limits = Limits { host: limit(host), subnet: limit(subnet), prefix: limit(whole), ..Limits::NONE };
    let (customer, prefix) = (format!("owner of {prefix}"), prefix.parse().unwrap());
    Row { customer, prefix, limits, action: Action::Drop, alert_only: false, escalation: Default::default() }
}

pub fn plans(rows: Vec<Row>, collectors: usize, shards: ShardId) -> Plans {
    let member = |n| Member {
        name: format!("c{n}").into(),
        role: Role::Collector,
        peer: "".into(),
        http: "".into(),
        shard: None,
        key_generation: 0,
    };
    let members = (0..collectors).map(member).collect();
    Plans::new(Arc::new(Plan {
        version: 1,
        from: 0,
        customers: rows.into(),
        shards,
        members,
        policy: Policy::default(),
    }))
}

pub fn sample(dst: IpAddr, class: Class, at: Time) -> Sample {
    Sample {
        dst,
        class,
        treatment: floodwall_sketch::Treatment::Evidence,
        protocol_unknown: false,
        is_rest: false,
        start: at,
        end: at,
        packets: 1,
        bytes: 500,
        rate: RATE,
    }
}

/// Compacts what is due, making the summaries here.
pub fn tidy(traffic: &mut Traffic, now: Time) {
    while let Some(snapshot) = traffic.tidy(now) {
        snapshot.summary();
    }
}

pub struct Shard {
    pub traffic: Traffic,
    sketchers: Vec<Sketcher>,
    /// Each sample with the time at which it reaches its collector.
    pub samples: Vec<(Time, Sample)>,
    /// How far the slowest exporter is behind.
    pub lag_ms: i64,
}

impl Shard {
    pub fn new(rows: Vec<Row>) -> Self {
        Self::with_collectors(rows, 6)
    }

    pub fn with_collectors(rows: Vec<Row>, collectors: usize) -> Self {
        let plans = plans(rows, collectors, 1);
        let sketchers = (0..collectors).map(|_| Sketcher::new(plans.clone())).collect();
        Self { traffic: Traffic::new(plans), sketchers, samples: Vec::new(), lag_ms: 40 }
    }

    /// Evenly paced samples, dealt in turn to `hosts`, over some milliseconds after `START`.
    pub fn send(&mut self, hosts: &[IpAddr], class: Class, per_second: i64, during: std::ops::Range<i64>) {
        self.send_late(hosts, class, per_second, during, 0);
    }

    pub fn send_late(
        &mut self,
        hosts: &[IpAddr],
        class: Class,
        per_second: i64,
        during: std::ops::Range<i64>,
        late_ms: i64,
    ) {
        for n in 0..(during.end - during.start) * per_second / 1000 {
            let at = START.plus_ms(during.start + n * 1000 / per_second);
            self.samples.push((at.plus_ms(late_ms), sample(hosts[n as usize % hosts.len()], class, at)));
        }
    }

    /// Plays everything, making a rule of each crossing as a controller would. Returns the crossings that
    /// made or widened a rule.
    pub fn play(&mut self) -> Vec<Crossing> {
        self.samples.sort_by_key(|(arrival, _)| *arrival);
        let end = self.samples.last().unwrap().0.plus_ms(2500);
        let mut samples = self.samples.iter().enumerate().peekable();
        let mut answered: Vec<Crossing> = Vec::new();
        for now in (START.0..end.0).step_by(TICK_MS as usize).map(Time) {
            while let Some((n, (_, sample))) = samples.next_if(|(_, (arrival, _))| *arrival <= now) {
                let collector = n * 7 / 3 % self.sketchers.len();
                self.sketchers[collector].add(sample);
            }
            for (collector, sketcher) in (0..).zip(&mut self.sketchers) {
                for (_, block) in sketcher.take(now.epoch() - 2) {
                    self.traffic.merge(&block, collector, now).unwrap();
                }
            }
            for crossing in self.traffic.poll_crossings(now, now.plus_ms(-self.lag_ms)) {
                let rule = answered.iter().rfind(|rule| rule.target == crossing.target);
                if rule.map_or(ClassSet::NONE, |rule| rule.classes) == crossing.matched {
                    answered.push(crossing);
                    self.traffic.set_rules(answered.iter().map(|rule| (rule.target, rule.classes)));
                }
            }
            self.traffic.settle(now.plus_ms(-self.lag_ms).epoch() - 2);
            tidy(&mut self.traffic, now);
        }
        answered
    }
}
