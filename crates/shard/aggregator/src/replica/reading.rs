//! A replica's part in the account: it reads the targets of rules and of its own proofs.

use std::collections::BTreeMap;

use floodwall_model::{ClassSet, Filter};
use floodwall_node::RuleChanges;
use floodwall_wire::delta::Attribution;
use floodwall_wire::evidence::Evidence;
use floodwall_wire::reading::Carriers;
use ipnet::IpNet;

use super::{Output, Replica};
use crate::Now;
use crate::dual::Arbiter;
use crate::readings::{Readings, Sources, reads};
use crate::streams::CollectorId;
use crate::windows::Windows;

/// How often the targets that the detector does not judge are looked at for a flood that is back.
const LOOK_OUT_MS: i64 = 200;
/// A delta's attributions wait if they are so many, since all collectors send theirs together and would hold up detection.
const MANY_ATTRIBUTIONS: usize = 2048;
/// At most so many wait, in about 300 MiB.
const MOST_ATTRIBUTIONS: usize = 1 << 20;
/// A tick takes in those of one waiting delta in so many.
const ATTRIBUTING_TICKS: usize = 8;

impl Replica {
    /// Takes the whole committed rule set.
    pub fn handle_rules<'a>(&mut self, version: u64, filters: impl Iterator<Item = &'a Filter>) {
        let mut all =
            RuleChanges::from_iter(self.readings.floods.rules().keys().map(|target| (*target, None)));
        all.extend(filters.map(|filter| (filter.target, Some(filter.clone()))));
        self.handle_rule_changes(version, &all);
    }

    /// Takes all that differs in the next version of that set.
    pub fn handle_rule_changes(&mut self, version: u64, filters: &RuleChanges) {
        self.rules_version = version;
        let before = self.readings.floods.rules();
        let changes = filters.iter().map(|(target, filter)| (*target, filter.as_ref().map(Filter::answered)));
        let changes = Vec::from_iter(changes);
        let is_new = |(target, classes): &(IpNet, Option<ClassSet>)| {
            before.get(target).copied() != classes.map(ClassSet::as_matched)
        };
        let new = Vec::from_iter(changes.iter().copied().filter(is_new));
        let here = (&*self.reading_plan, |target| reads(self.shard, &self.reading_plan, target));
        self.readings.floods.handle_rules(&new, here, &mut self.detector, self.ticked.time.epoch());
        self.detector.change_rules(&changes);
        self.detector.change_filters(version, filters.iter().map(|(target, it)| (*target, it.as_ref())));
    }

    /// Takes what a controller knows of who carried some floods.
    pub fn handle_carriers(&mut self, carriers: Vec<(IpNet, Carriers)>) {
        for (target, carriers) in carriers {
            self.readings.floods.handle_carriers(
                target,
                carriers,
                &mut self.detector,
                self.ticked.time.epoch(),
            );
        }
    }

    pub fn handle_ruled_for_totals(&mut self, targets: &[(IpNet, bool)]) {
        self.detector.handle_ruled_for_totals(targets);
    }

    /// Takes those of the deltas that have just been counted.
    pub(super) fn take_attributions(&mut self, now: Now) {
        for (collector, attributions) in std::mem::take(&mut self.intake.attributions) {
            self.handle_attributions(collector, attributions, now);
        }
    }

    fn handle_attributions(&mut self, collector: CollectorId, attributions: Vec<Attribution>, now: Now) {
        if attributions.len() < MANY_ATTRIBUTIONS {
            return self.attribute(collector, attributions, now);
        }
        self.attributions.push_back((collector, attributions));
        while self.attributions.iter().map(|(_, all)| all.len()).sum::<usize>() > MOST_ATTRIBUTIONS {
            self.attribute_waiting(1, now);
        }
    }

    fn attribute_waiting(&mut self, deltas: usize, now: Now) {
        for (collector, attributions) in Vec::from_iter(self.attributions.drain(..deltas)) {
            self.attribute(collector, attributions, now);
        }
    }

    fn attribute(&mut self, collector: CollectorId, attributions: Vec<Attribution>, now: Now) {
        let (readings, sources, _, arbiter) = self.for_reading(now);
        let exporters = attributions.iter().flat_map(|it| &it.exporters).map(|(address, _)| *address);
        let mut parts = BTreeMap::new();
        exporters.for_each(|it| _ = parts.entry(it).or_insert_with(|| arbiter.counted_part(collector, it)));
        readings.handle_attributions(collector, attributions, |exporter| parts[&exporter], &sources);
    }

    /// Reads the seconds that are due.
    pub(super) fn read(&mut self, now: Now) {
        self.readings.floods.take_in_proofs(&mut self.detector, now.time.epoch());
        if !self.detector.is_taking_in_storm() {
            self.attribute_waiting(self.attributions.len().div_ceil(ATTRIBUTING_TICKS), now);
        }
        if now.time.0 / LOOK_OUT_MS != self.ticked.time.0 / LOOK_OUT_MS && !self.is_behind {
            let crossings = self.readings.floods.returned(&self.detector, now.time.epoch());
            let evidence = (!crossings.is_empty()).then_some(Evidence::Crossings {
                rules_version: self.rules_version,
                crossings,
                calm_ms: 0,
            });
            self.outputs.extend(evidence.map(Output::Evidence));
        }
        if self.is_late() || self.detector.is_taking_in_storm() {
            return;
        }
        let (readings, sources, windows, _) = self.for_reading(now);
        let read = readings.poll(windows, &sources);
        self.outputs.extend(read.evidence.into_iter().map(Output::Evidence));
        for mending in read.mendings {
            let counts = self.windows.snapshot(mending.epoch);
            self.outputs.push_back(Output::Mend(mending, counts));
        }
    }

    /// Follows the plan, and lets go of the floods that are over.
    pub(super) fn tidy_readings(&mut self, now: Now) {
        let (epoch, floods) = (now.time.epoch(), &mut self.readings.floods);
        let plan = self.plans.at(epoch - 2);
        if plan.version != self.reading_plan.version {
            self.reading_plan = plan.clone();
            floods.handle_move(
                plan.from,
                |target| reads(self.shard, plan, target),
                &mut self.detector,
                epoch,
            );
        }
        floods.tidy(&self.windows, &mut self.detector, epoch);
    }

    fn for_reading(&mut self, now: Now) -> (&mut Readings, Sources<'_>, &Windows, &Arbiter) {
        let is_behind = self.is_short_of_time(now);
        let sources = Sources {
            shard: self.shard,
            plans: &self.plans,
            detector: &self.detector,
            collectors: &self.collectors[&self.plans.at(now.time.epoch() - 2).version],
            streams: &self.streams,
            siblings: &self.siblings,
            now: now.instant,
            epoch: now.time.epoch(),
            is_behind,
        };
        (&mut self.readings, sources, &self.windows, &self.arbiter)
    }
}
