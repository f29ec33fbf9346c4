//! The lookouts' lanes at a replica, whose crossings only raise alerts.

use floodwall_alarm::Detector;
use floodwall_model::{Crossing, Lookout, NodeName, Time};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::evidence::Evidence;

use super::errands::errands;
use super::{Output, Replica};
use crate::Now;

impl Replica {
    pub(super) fn plan_lookouts(&mut self) {
        let place = self.plans.newest().replicas(self.shard).position(|replica| replica.name == self.me);
        let start = |plans| {
            let mut detector = Detector::new(plans, self.ticked.time);
            detector.set_place(self.shard, place.unwrap_or(0));
            detector.set_relations(self.arbiter.relations());
            detector
        };
        self.lookouts.set_plans(&self.plans, start, Detector::set_plans);
    }

    /// Tells every lane which sources are copies.
    pub(super) fn share_relations(&mut self) {
        self.intake.has_new_relations = false;
        let lookouts = self.lookouts.iter_mut().map(|(_, detector)| detector);
        lookouts.chain([&mut self.detector]).for_each(|it| it.set_relations(self.arbiter.relations()));
    }

    pub fn handle_lookout_alarm(&mut self, from: &NodeName, lookout: Lookout, alarm: &Alarm, now: Now) {
        let (collector, is_behind) = (self.streams.id(from), self.is_short_of_time(now));
        if let Some(detector) = self.lookouts.get_mut(lookout) {
            detector.handle_time(now.time);
            detector.set_behind(is_behind);
            detector.handle_alarm(collector, alarm, alarm.answer_to(&self.me));
        }
    }

    pub(super) fn tell_lookouts_watches(&mut self, collector: &NodeName) {
        for (lookout, detector) in self.lookouts.iter_mut() {
            self.outputs.push_back(Output::LookoutWatch(
                Some(collector.clone()),
                lookout,
                detector.whole_watch(),
            ));
        }
    }

    /// Returns when to call it again.
    pub(super) fn look_out(&mut self, now: Now) -> Option<Time> {
        let each = self.lookouts.iter_mut().filter_map(|(lookout, detector)| {
            detector.handle_time(now.time);
            let (crossings, dossiers) = detector.poll_judgements();
            self.outputs.extend(sightings(lookout, self.rules_version, crossings));
            self.outputs.extend(errands(Some(lookout), self.rules_version, dossiers));
            self.outputs
                .extend(detector.poll_watch().map(|watch| Output::LookoutWatch(None, lookout, watch)));
            detector.due()
        });
        each.min()
    }
}

pub(super) fn sightings(lookout: Lookout, rules_version: u64, crossings: Vec<Crossing>) -> Option<Output> {
    let crossings = Vec::from_iter(crossings.into_iter().map(|it| Crossing { level: lookout.level(), ..it }));
    (!crossings.is_empty()).then_some(Output::Evidence(Evidence::Crossings {
        rules_version,
        crossings,
        calm_ms: 0,
    }))
}
