//! The alarm lane at a replica: alarms go to the detector, and its crossings and watches go out.

use floodwall_model::{NodeName, Time};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::evidence::Evidence;
use floodwall_wire::gap::Awaited;

use super::{Output, Replica};
use crate::Now;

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
        self.metrics.too_late_records.inc_by(alarm.too_late.into());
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
        self.detector.handle_time(now.time);
        let crossings = self.detector.poll_crossings();
        if !crossings.is_empty() {
            self.metrics.crossings.inc_by(self.detector.take_new_proofs());
            crossings.iter().for_each(|crossing| self.readings.floods.handle_proof(crossing));
            self.outputs.push_front(Output::Evidence(Evidence::Crossings {
                rules_version: self.rules_version,
                crossings,
            }));
        }
        self.outputs.extend(self.detector.poll_watch().map(|watch| Output::Watch(None, watch)));
        self.detector.due()
    }
}
