//! One second's readings, as they are made.

use std::sync::Arc;

use floodwall_account::cells::Cells;
use floodwall_alarm::{Sampled, Seen, TARGETS, spread};
use floodwall_model::{ByClass, Class, Epoch, Plan, Volume};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::gap::Reason;
use floodwall_wire::query::Status;
use floodwall_wire::reading::{CustomerExport, Export, Reading, Readings};
use ipnet::IpNet;

use super::absences::{Absence, Kind};
use super::doubt::Doubt;
use super::flood::Flood;
use super::floods::Floods;
use super::mending::{Lacking, Mending};
use super::{Read, Sources};
use crate::window::Window;

/// So many floods and their readings fit the processor's cache.
const BATCH: usize = 1024;

pub(super) struct Sheet<'a> {
    epoch: Epoch,
    window: &'a Window,
    absences: Vec<Absence>,
    /// The window may hold records that belong in other seconds.
    is_disturbed: bool,
    sources: &'a Sources<'a>,
    plan: &'a Arc<Plan>,
    readings: Vec<Reading>,
    /// The absences that the readings name, by their places.
    named: Vec<usize>,
    to_mend: Vec<Lacking>,
    customers: Vec<(String, CustomerExport)>,
}

/// One target's reading, before it is put on the sheet.
struct Entry {
    reading: Reading,
    /// The absences that it names, by their places.
    causes: Vec<usize>,
    to_mend: Option<Lacking>,
    is_flooded: bool,
}

impl<'a> Sheet<'a> {
    pub(super) fn new(
        epoch: Epoch,
        window: &'a Window,
        absences: Vec<Absence>,
        sources: &'a Sources<'a>,
    ) -> Self {
        let (readings, named, to_mend, customers) = Default::default();
        Self {
            epoch,
            window,
            is_disturbed: absences.iter().filter_map(Absence::reason).any(Reason::may_misplace),
            absences,
            sources,
            plan: sources.plans.at(epoch),
            readings,
            named,
            to_mend,
            customers,
        }
    }

    /// Reads the totals that this shard judges.
    pub(super) fn add_customers(&mut self) {
        self.customers = self.sources.detector.customer_readings(self.epoch);
        self.customers.retain(|(name, _)| self.plan.home_of(name) == self.sources.shard);
    }

    pub(super) fn add(&mut self, targets: &[IpNet], floods: &mut Floods) {
        self.readings.reserve(targets.len());
        targets.chunks(BATCH).for_each(|batch| self.add_batch(batch, floods));
    }

    /// Reads some targets side by side, each with its flood taken out of the others.
    fn add_batch(&mut self, targets: &[IpNet], floods: &mut Floods) {
        let mut cells = Vec::from_iter(targets.iter().map(|target| (*target, None)));
        spread(&mut cells, 4 * TARGETS, |(target, cells)| *cells = self.cells(*target, floods));
        let lend = |(target, cells): (IpNet, Option<Cells>)| {
            Some((target, cells?, std::mem::take(floods.by_target.get_mut(&target)?), None))
        };
        let mut lent = Vec::from_iter(cells.into_iter().filter_map(lend));
        spread(&mut lent, TARGETS, |(target, cells, flood, entry)| {
            *entry = Some(self.read(*target, cells, flood))
        });
        for (target, _, flood, entry) in lent {
            floods.by_target.insert(target, flood);
            let Entry { reading, causes, to_mend, is_flooded } = entry.expect("each has been read");
            let missing = causes.into_iter().filter_map(|place| self.name(place)).collect();
            self.readings.push(Reading { missing, ..reading });
            self.to_mend.extend(to_mend);
            if is_flooded {
                floods.pass_to_cover(target);
            }
        }
    }

    /// Those of a target that is read in this second.
    fn cells(&self, target: IpNet, floods: &Floods) -> Option<Cells> {
        let flood = floods.by_target.get(&target)?;
        let is_read = (flood.from..=flood.until.unwrap_or(Epoch::MAX)).contains(&self.epoch)
            && super::reads(self.sources.shard, self.plan, target);
        is_read.then(|| floods.cells(target, self.epoch, self.plan))
    }

    fn read(&self, target: IpNet, cells: &Cells, flood: &mut Flood) -> Entry {
        let Self { epoch, window, sources, .. } = *self;
        let seen = sources.detector.reading(target, epoch);
        let Traffic { own, sampled, judged } = Traffic::of((target, epoch), &seen, cells, sources);
        let is_flooded = flood.handle_second((target, epoch), seen.load, &self.absences, sources);

        let absences = || self.absences.iter().enumerate();
        let Doubt { lacking, causes } = flood.doubt(absences(), [epoch, sources.epoch]);
        let is_watched = epoch >= flood.whole_from && !sources.detector.is_muted(target, epoch);
        match lacking {
            None => flood.doubted.insert(epoch..epoch + 1),
            Some(_) if flood.doubted.contains(&epoch) => flood.doubted.remove(epoch..epoch + 1),
            Some(_) => {}
        }
        let is_short = window.status == Status::Complete
            && (!flood.has_backfill((target, epoch), sources) || sources.detector.lacks_copy(target, epoch));
        let has_all_alarms = is_watched
            && seen.is_steady
            && !is_short
            && !sources.detector.has_forgotten(target, epoch)
            && !self.absences.iter().any(|it| it.is_counted);
        // A complete window vouches for all of its records.
        let doubted = sampled.doubted.iter().filter(|_| window.status != Status::Complete);
        let loose = sampled.loose.iter().filter(|_| self.is_disturbed || !seen.is_steady);
        let unsure = ByClass::from_iter(doubted.chain(loose));
        if is_flooded && window.status != Status::Complete {
            flood.keep_early(epoch, cells.inner_attacks(), &own.less(&unsure));
        }
        let mut to_mend = None;
        if !has_all_alarms && !window.is_pending() && !sources.is_behind && !self.plan.is_spread(target) {
            let lacking =
                flood.doubt(absences().filter(|(_, it)| !it.is_counted), [epoch, sources.epoch]).lacking;
            let own = flood.with_early(epoch, cells.inner_attacks(), &own.less(&unsure));
            to_mend = Some(Lacking { target, cells: cells.clone(), own, lacking });
        }
        let unheard = flood.matched.iter().next().map(|class| (class, flood.unheard_in(epoch, sources)));
        let has_sizes =
            self.plan.customers.row_around(target).is_some_and(|it| it.escalation.sizes().next().is_some());
        let export = Export {
            hit: seen
                .hit
                .iter()
                .map(|(class, hit)| (*class, hit.zip(own.sum((*class).into()), u64::min)))
                .collect(),
            // A flood's own seconds need none.
            judged_hit: seen.hit_in_span.iter().copied().filter(|_| seen.load < 1.0).collect(),
            unsure,
            evidence: if has_sizes { sampled.evidence } else { Vec::new() },
            own,
            more: (has_all_alarms && window.status == Status::Complete).then_some(Volume::ZERO),
            inner_attacks: cells.inner_attacks() as u32,
            judged: ByClass::from_iter(judged.into_iter().chain(unheard)),
            lacking: lacking.filter(|_| is_watched),
            lacks_senders: !is_watched
                || self.absences.iter().any(|it| it.is_whole() && it.kind != Kind::Awaited),
            busiest: seen.busiest.into_iter().map(|(level, it)| (level, it.into_iter().collect())).collect(),
        };
        let carriers = flood.poll_news(sources.epoch);
        let reading = Reading { target, export, missing: Vec::new(), carriers };
        Entry { reading, causes, to_mend, is_flooded }
    }

    /// The place of an absence among those that are named.
    fn name(&mut self, place: usize) -> Option<u16> {
        let is_same = |named: &usize| self.absences[*named].lack == self.absences[place].lack;
        let index = self.named.iter().position(is_same).unwrap_or_else(|| {
            self.named.push(place);
            self.named.len() - 1
        });
        index.try_into().ok()
    }

    pub(super) fn finish(self, read: &mut Read) {
        let Self {
            epoch,
            window,
            absences,
            sources,
            plan,
            mut readings,
            named,
            to_mend,
            customers,
            is_disturbed,
        } = self;
        readings.iter_mut().for_each(|reading| reading.missing.dedup());
        let missing = named
            .into_iter()
            .map(|place| absences[place].lack.describe(sources.streams, sources.shard))
            .collect();
        let is_all_heard = !absences.iter().any(Absence::is_whole);
        read.evidence.push(Evidence::Readings(Readings {
            epoch,
            is_all_heard,
            missing,
            readings,
            customers,
            inner_rows: Vec::new(),
        }));
        if !to_mend.is_empty() {
            let is_complete = window.status == Status::Complete;
            let is_believed =
                !is_disturbed && absences.iter().all(|it| it.reason() != Some(Reason::Impossible));
            read.mendings.push(Mending {
                epoch,
                plan: plan.clone(),
                is_complete,
                is_believed,
                targets: to_mend,
            });
        }
    }
}

/// What this shard's rows got inside the wide rules, whichever shard reads those. `None` if they got nothing.
pub(super) fn inner_rows(epoch: Epoch, floods: &Floods, sources: &Sources) -> Option<Evidence> {
    let plan = sources.plans.at(epoch);
    let each = floods.over_rows(plan).filter_map(|target| {
        let except = floodwall_policy::permit(plan, target).ok()?.except;
        let (traffic, load) =
            sources.detector.inner_rows(target, epoch, &except, |row| plan.shard_of(row) == sources.shard);
        (traffic != ByClass::default()).then_some((target, traffic, load))
    });
    let inner_rows = Some(Vec::from_iter(each)).filter(|all| !all.is_empty())?;
    Some(Evidence::Readings(Readings { epoch, inner_rows, ..Readings::default() }))
}

/// The fields of an [`Export`] that have these names, and the samples of `own`.
struct Traffic {
    own: ByClass,
    sampled: Sampled,
    judged: Vec<(Class, Volume)>,
}

impl Traffic {
    fn of(
        (target, epoch): (IpNet, Epoch),
        seen: &Seen,
        cells: &Cells,
        &Sources { detector, .. }: &Sources,
    ) -> Self {
        if target.prefix_len() == target.max_prefix_len() {
            let classes = cells.classes_at(target);
            let own = seen.in_second.iter().copied().filter(|(class, _)| classes.contains(*class)).collect();
            return Self { own, sampled: seen.sampled.only(classes), judged: seen.classes.clone() };
        }
        let with_unruled = detector.with_unruled(target, epoch);
        let (own, sampled) =
            detector.traffic(target, epoch, |part| cells.classes_at(part), |part| cells.is_cut(part));
        Self {
            own,
            sampled,
            judged: if with_unruled.is_empty() { seen.classes.clone() } else { with_unruled },
        }
    }
}
