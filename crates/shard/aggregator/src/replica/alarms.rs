//! The alarm lane at a replica: alarms go to the detector, and its crossings and watches go out.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassSet, Crossing, NodeName, Time};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::evidence::Evidence;
use floodwall_wire::gap::Awaited;
use ipnet::IpNet;

use super::{Output, Replica};
use crate::Now;
use crate::watch::RuledFlood;

/// A repeated crossing has newer traffic behind it if that arrived this lately.
const RENEWED_MS: i64 = 2500;

impl Replica {
    pub fn handle_alarm(&mut self, from: &NodeName, alarm: &Alarm, now: Now) {
        let answered =
            alarm.answered.iter().find(|(replica, _)| *replica == self.me).map(|(_, number)| *number);
        self.detector.handle_time(now.time);
        self.detector.set_behind(self.is_behind());
        if self.arbiter.handle_clues(self.streams.id(from), from, &alarm.clues, now.instant) {
            self.detector.set_dual_export(self.arbiter.has_shared(), self.arbiter.relations());
        }
        let collector = self.streams.id(from);
        self.streams.name_sources(collector, &alarm.clues);
        self.detector.handle_alarm(collector, alarm, answered);
        self.metrics.alarm_bytes.inc_by(alarm.size() as u64);
        self.metrics.signs.inc_by(alarm.sign_count() as u64);
        self.metrics.sums.inc_by(alarm.sum_count() as u64);
    }

    pub fn handle_awaited(&mut self, from: &NodeName, awaited: Vec<Awaited>) {
        let collector = self.streams.id(from);
        self.streams.set_awaited(collector, awaited);
    }

    /// A collector has connected, and knows nothing of what this replica wants watched.
    pub fn handle_collector_up(&mut self, collector: NodeName) {
        let place = self.plans.newest().replicas(self.shard).position(|replica| replica.name == self.me);
        self.detector.set_place(self.shard, place.unwrap_or(0));
        self.outputs.push_back(Output::Watch(Some(collector), self.detector.whole_watch()));
    }

    /// Looks for crossings. Returns when to call it again, if that is before the next alarm.
    pub fn detect(&mut self, now: Now) -> Option<Time> {
        self.review_parcels(now);
        if let Some(remaining) = self.readings.take_remaining(now.time.epoch()) {
            self.set_read(remaining, true);
        }
        self.detector.handle_time(now.time);
        let crossings = self.detector.poll_crossings();
        if !crossings.is_empty() {
            let is_new = |crossing: &&Crossing| crossing.detected_at >= now.time;
            self.metrics.crossings.inc_by(self.detector.take_new_proofs());
            let is_renewed = |crossing: &&Crossing| now.time.ms_since(crossing.arrived_at) < RENEWED_MS;
            self.readings.handle_proofs(crossings.iter().filter(|it| is_new(it) || is_renewed(it)));
            self.outputs.push_front(Output::Evidence(Evidence::Crossings {
                rules_version: self.rules_version,
                crossings,
            }));
        }
        self.outputs.extend(self.detector.poll_watch().map(|watch| Output::Watch(None, watch)));
        self.detector.due()
    }

    /// Takes the whole committed rule set: each target, and what its rule matches.
    pub fn handle_rules(&mut self, version: u64, rules: BTreeMap<IpNet, ClassSet>) {
        self.rules_version = version;
        let before = std::mem::replace(&mut self.rules, rules);
        let mine = self.rules.keys().copied().filter(|target| {
            if before.contains_key(target) { self.readings.watches(target) } else { self.reads(*target) }
        });
        self.set_read(mine.collect(), true);
        self.detector.set_rules(&self.rules);
    }

    /// Sets the ruled targets that this shard reads. Unless they are `newly_ruled`, a plan has moved them, and it has not seen
    /// their floods start.
    pub(super) fn set_read(&mut self, mut targets: BTreeSet<IpNet>, newly_ruled: bool) {
        if !newly_ruled {
            self.readings.handle_move(&targets, self.reading_plan.from);
            targets.extend(self.readings.targets());
        }
        let begin = |target| {
            let mut watch = RuledFlood::new(newly_ruled && self.detector.has_proved_inside(target));
            watch.is_spread = self.reading_plan.is_spread(target);
            watch
        };
        self.readings.set_targets(targets.iter().copied().collect(), begin);
        self.detector.set_read(targets);
    }

    /// Whether this shard reads a ruled target. The first shard reads one whose row has been removed, so
    /// that its rule can still go quiet.
    pub(super) fn reads(&self, target: IpNet) -> bool {
        self.shard == self.reading_plan.shard_for(target).unwrap_or(0)
    }
}
