//! What a replica remembers of one flood that it reads: its seconds, and who carried it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_account::DUE_SECONDS;
use floodwall_model::{ByClass, ClassSet, Epoch, Volume};
use floodwall_wire::delta::{ATTRIBUTION_STANDS, Attribution};
use floodwall_wire::reading::{Carrier, CarrierNews, Carriers, Sender, collector_mark, exporter_mark};
use ipnet::IpNet;
use rangemap::RangeSet;

use super::Sources;
use super::absences::{Absence, Kind};
use super::doubt::{Doubt, has_carried, overlap, weigh};
use crate::streams::CollectorId;

/// Traffic up to this load in the second before a flood is the target's usual traffic.
const USUAL_LOAD: f64 = 0.75;
/// A router carries the flood once it brings this many times its usual traffic. Those that do not stay under the limit together.
const RISE: f64 = 1.25;
/// A target with so many logs takes too long to read for each attribution.
const TOO_BROAD: usize = 1000;
/// The carriers are told again this often, for controllers that have restarted.
const RETOLD_SECONDS: Epoch = 16;

#[derive(Default)]
pub(super) struct Flood {
    /// The first second that is read, and the first of which the detector has all that the collectors had.
    pub(super) from: Epoch,
    pub(super) whole_from: Epoch,
    /// The number of a watch that has asked for it, and the first second that every collector is known to have sent.
    pub(super) watch: u32,
    backfilled_from: Option<Epoch>,
    /// The last second that is read, once its rule has ended or its target has left this shard.
    pub(super) until: Option<Epoch>,
    /// Those that have been proved, or that its rule has matched.
    pub(super) classes: ClassSet,
    /// What its rule matches, or last matched.
    pub(super) matched: ClassSet,
    /// The wider rule whose finer matches stopped it when it was last proved, and their classes.
    pub(super) stopped_by: Option<(IpNet, ClassSet)>,
    /// The first second that was over a limit, and the last in which it was proved.
    pub(super) onset: Option<Epoch>,
    pub(super) proved_in: Option<Epoch>,
    /// `None` until this replica has seen the flood, or been told of it.
    pub(super) carriers: Option<Carriers>,
    /// Who was heard in its earlier seconds says nothing of what has been proved since.
    pub(super) has_widened: bool,
    /// When the controllers were last told of the carriers, unless those have changed since.
    told_in: Option<Epoch>,
    /// The peak that they were told then.
    told_peak: u64,
    /// What each sender brought in a second before the flood, in order.
    usual: Vec<(Sender, Volume)>,
    /// What collectors have attributed to the second after the flood's last. They are carriers if that is flooded too.
    next: Vec<(Epoch, Vec<(Sender, Volume)>)>,
    /// The seconds whose last reading left the whole flood in doubt.
    pub(super) doubted: RangeSet<Epoch>,
    /// What collectors have attributed to seconds whose alarms were lost.
    unheard: BTreeMap<(Epoch, CollectorId), Volume>,
    /// What was read of its flooded seconds before their windows were complete, and beside how many narrower attacks.
    early: BTreeMap<Epoch, (usize, ByClass)>,
}

/// Returns whether it is new, or has so much more than before that the controllers should be told.
fn raise(known: &mut Vec<Carrier>, new: Carrier) -> bool {
    match known.binary_search_by_key(&new.mark, |it| it.mark) {
        Ok(place) => known[place].raise(new),
        Err(place) => {
            known.insert(place, new);
            true
        }
    }
}

impl Flood {
    pub(super) fn new(whole_from: Epoch) -> Self {
        Self { from: whole_from, whole_from, ..Self::default() }
    }

    /// Whether every collector's sums of it reach back to a second.
    pub(super) fn has_backfill(&mut self, (target, epoch): (IpNet, Epoch), sources: &Sources) -> bool {
        let is_sent = |id: &CollectorId| sources.detector.has_backfill(*id, (target, self.watch), epoch);
        if self.backfilled_from.is_none_or(|from| epoch < from) && sources.collectors.iter().all(is_sent) {
            self.backfilled_from = Some(epoch);
        }
        self.backfilled_from.is_some_and(|from| from <= epoch)
    }

    /// Who carried it, and the last second in which it may have been seen.
    pub(super) fn known(&self) -> (Option<&Carriers>, Epoch) {
        (
            self.carriers.as_ref(),
            self.carriers.as_ref().map_or(self.whole_from, |known| known.flooded_through),
        )
    }

    /// What the absences of a second could hide of it.
    ///
    /// A router that is too slow to be waited for may show a part of the flood at any time in its timeout. A rule stays
    /// for that. An alert stops nothing meanwhile, and that part would raise a new one.
    pub(super) fn doubt<'a>(
        &self,
        absences: impl Iterator<Item = (usize, &'a Absence)> + Clone,
        [epoch, now]: [Epoch; 2],
    ) -> Doubt {
        let ended_alert =
            self.carriers.as_ref().filter(|it| self.matched.is_empty() && epoch > it.flooded_through);
        let too_slow = Vec::from_iter(ended_alert.into_iter().flat_map(|known| {
            let gaps =
                absences.clone().filter(|(_, it)| matches!(it.kind, Kind::Gap { is_too_slow: true, .. }));
            gaps.map(|(_, it)| it.sender).filter(|sender| !has_carried(known, *sender))
        }));
        weigh(absences.filter(|(_, it)| !too_slow.contains(&it.sender)), self.known(), [epoch, now])
    }

    /// Takes a second that is being read, and the target's load in it. Returns whether it was flooded.
    pub(super) fn handle_second(
        &mut self,
        (target, epoch): (IpNet, Epoch),
        load: f64,
        absences: &[Absence],
        sources: &Sources,
    ) -> bool {
        let classes = if self.classes.is_empty() { ClassSet::ALL } else { self.classes };
        let brought = |epochs| {
            let each = sources.detector.sources(target, epochs, classes).into_iter();
            let mut sums = Vec::from_iter(each.map(|((collector, source), volume)| {
                let exporter = source.and_then(|source| sources.streams.exporter_of(collector, source));
                let sender = (collector_mark(sources.streams.name(collector)), exporter.map(exporter_mark));
                (sender, volume)
            }));
            sums.sort_unstable_by_key(|((collector, exporter), _)| {
                u64::from(*collector) << 32 | exporter.map_or(0, |it| u64::from(it) + 1)
            });
            let alike = sums.chunk_by(|one, next| one.0 == next.0);
            Vec::from_iter(alike.map(|all| (all[0].0, all.iter().map(|(_, it)| *it).sum::<Volume>())))
        };
        if self.onset == Some(epoch + 2) && load <= USUAL_LOAD && self.carriers.is_none() {
            self.usual = brought(epoch..epoch + 1);
        }
        let is_flooded = load >= 1.0 || self.proved_in == Some(epoch);
        if is_flooded {
            // The busiest span reaches into the second before.
            let is_onset = self.carriers.as_ref().is_none_or(|known| known.flooded_through < epoch - 1);
            self.note_absences(epoch, absences);
            (epoch - Epoch::from(is_onset)..=epoch)
                .for_each(|second| self.note_carriers(&brought(second..second + 1)));
        }
        if let Some(known) = self.carriers.as_mut().filter(|_| is_flooded)
            && (known.framing.is_none() || self.proved_in >= Some(epoch))
            && let Some(framing) = sources.detector.framing(target, classes)
            && known.framing.replace(framing) != Some(framing)
        {
            self.told_in = None;
        }
        for (_, attributed) in Vec::from_iter(self.next.extract_if(.., |(second, _)| *second <= epoch)) {
            self.note_carriers(if is_flooded { &attributed } else { &[] });
        }
        // A flow cache's records of the flood come at any time, and their source is soon forgotten.
        if let Some((known, onset)) = self.carriers.as_ref().zip(self.onset)
            && !known.unshown.is_empty()
            && epoch > sources.epoch - DUE_SECONDS
        {
            let mut late = brought(onset..known.flooded_through + 1);
            late.retain(|(sender, _)| known.unshown.iter().any(|it| overlap(*it, *sender)));
            let seconds = (known.flooded_through + 1 - onset).max(1) as u64;
            for (_, Volume { packets, bytes }) in &mut late {
                (*packets, *bytes) = (packets.div_ceil(seconds), bytes.div_ceil(seconds));
            }
            self.note_carriers(&late);
        }
        is_flooded
    }

    /// Whoever is heard in one of the flood's seconds has shown whether it carries any.
    fn note_absences(&mut self, epoch: Epoch, absences: &[Absence]) {
        let is_first = std::mem::take(&mut self.has_widened) || self.carriers.is_none();
        let known = self.carriers.get_or_insert_default();
        let unheard = absences.iter().filter(|it| !matches!(it.kind, Kind::Gap { .. })).map(|it| it.sender);
        let mut unshown: Vec<_> =
            unheard.filter(|it| is_first || known.unshown.iter().any(|was| overlap(*was, *it))).collect();
        unshown.sort_unstable();
        unshown.dedup();
        if is_first || unshown != known.unshown {
            self.told_in = None;
        }
        (known.unshown, known.flooded_through) = (unshown, known.flooded_through.max(epoch));
    }

    fn note_carriers(&mut self, brought: &[(Sender, Volume)]) {
        let Some(known) = &mut self.carriers else { return };
        for together in brought.chunk_by(|one, next| one.0.0 == next.0.0) {
            let (collector, mut has_carried) = (together[0].0.0, false);
            let usual = &self.usual[self.usual.partition_point(|(other, _)| other.0 < collector)..];
            for &(sender, volume) in together {
                let alike = usual
                    .iter()
                    .take_while(|(other, _)| other.0 == collector)
                    .filter(|it| overlap(it.0, sender));
                if volume.packets as f64 > RISE * alike.map(|(_, usual)| usual.packets as f64).sum::<f64>() {
                    let is_news =
                        sender.1.is_some_and(|it| raise(&mut known.exporters, Carrier::new(it, volume)));
                    self.told_in.take_if(|_| is_news);
                    known.peaks[0] = known.peaks[0].larger(sender.1.map_or(Volume::ZERO, |_| volume));
                    has_carried = true;
                }
            }
            let volume = together.iter().map(|(_, it)| *it).sum();
            if has_carried && raise(&mut known.collectors, Carrier::new(collector, volume)) {
                self.told_in = None;
            }
        }
        known.peaks[1] = known.peaks[1].larger(brought.iter().map(|(_, it)| *it).sum());
    }

    /// Takes what a collector has counted of the traffic that the rule matches. Its alarms name no routers for that.
    pub(super) fn handle_attribution(
        &mut self,
        collector: CollectorId,
        Attribution { target, epoch, exporters }: Attribution,
        counted_part: impl Fn(IpAddr) -> f64,
        sources: &Sources,
    ) {
        let is_unheard = |epoch| sources.detector.has_heard(collector, epoch) != Some(true);
        if is_unheard(epoch) {
            let counted = exporters.iter().map(|(address, volume)| volume.times(counted_part(*address)));
            *self.unheard.entry((epoch, collector)).or_default() += counted.sum();
        }
        // Nobody knows whether a second was flooded if its records have only now come. But what a cut has kept back can be weighed.
        let is_late = epoch < sources.epoch - DUE_SECONDS;
        let was_cut = || (epoch..=epoch + DUE_SECONDS).any(is_unheard);
        // To a rationed replica that lags, every second of every flood looks like that, and weighing them would take its whole ration.
        let is_weighed = || {
            !sources.detector.is_rationed()
                && was_cut()
                && sources.detector.breadth(target, TOO_BROAD) < TOO_BROAD
        };
        let may_be_flooded = epoch <= self.known().1
            || (is_late && (!is_weighed() || self.load_with_unheard((target, epoch), sources) > USUAL_LOAD));
        let is_next = epoch == self.known().1 + 1;
        if (may_be_flooded || is_next) && self.onset.is_none_or(|onset| onset <= epoch) {
            let mark = collector_mark(sources.streams.name(collector));
            let each =
                exporters.iter().map(|(address, volume)| ((mark, Some(exporter_mark(*address))), *volume));
            match Vec::from_iter(each) {
                each if may_be_flooded => self.note_carriers(&each),
                each => self.next.push((epoch, each)),
            }
        }
    }

    /// The most that a second's load was, with what has been attributed in place of lost alarms.
    fn load_with_unheard(&self, (target, epoch): (IpNet, Epoch), sources: &Sources) -> f64 {
        sources.plans.at(epoch).customers.row_around(target).map_or(f64::MAX, |row| {
            let tightest =
                row.limits.by_class.iter().fold(row.limit(target), |all, it| all.tighter(it.limit));
            let limit =
                if target.prefix_len() == target.max_prefix_len() { tightest } else { row.limit(target) };
            sources.detector.reading(target, epoch).load + limit.load(self.unheard_in(epoch, sources))
        })
    }

    /// Keeps a flooded second's own traffic. The detector may forget it while the window waits for a flow cache.
    pub(super) fn keep_early(&mut self, epoch: Epoch, inner_attacks: usize, own: &ByClass) {
        let own = self.with_early(epoch, inner_attacks, own);
        self.early.insert(epoch, (inner_attacks, own));
    }

    /// The most that any reading of a second has shown.
    pub(super) fn with_early(&self, epoch: Epoch, inner_attacks: usize, own: &ByClass) -> ByClass {
        let mut own = own.clone();
        self.early.get(&epoch).filter(|(then, _)| *then == inner_attacks).inspect(|(_, it)| own.raise(it));
        own
    }

    /// About how much the rule matched at the collectors whose alarms of a second were lost.
    pub(super) fn unheard_in(&self, epoch: Epoch, sources: &Sources) -> Volume {
        let standing = self.unheard.range((epoch + 1 - ATTRIBUTION_STANDS, 0)..(epoch + 1, 0));
        let latest: BTreeMap<_, _> = standing.map(|((_, collector), volume)| (*collector, *volume)).collect();
        let lost = latest
            .into_iter()
            .filter(|(collector, _)| sources.detector.has_heard(*collector, epoch) != Some(true));
        lost.map(|(_, volume)| volume).sum()
    }

    pub(super) fn poll_news(&mut self, now: Epoch) -> CarrierNews {
        match &self.carriers {
            None => CarrierNews::Wanted,
            Some(known)
                if self.told_in.is_some_and(|told| (0..RETOLD_SECONDS).contains(&(now - told)))
                    && known.peaks[1].packets as f64 <= RISE * self.told_peak as f64 =>
            {
                CarrierNews::Unchanged
            }
            Some(known) => {
                (self.told_in, self.told_peak) = (Some(now), known.peaks[1].packets);
                CarrierNews::Known(Box::new(known.clone()))
            }
        }
    }

    /// Makes a cover stand for another flood too.
    pub(super) fn inherit(&mut self, theirs: Option<Carriers>) {
        self.told_in = None;
        self.carriers = self.carriers.take().zip(theirs).map(|(mut own, theirs)| {
            let mut unshown = [&own.unshown[..], &theirs.unshown].concat();
            unshown.sort();
            unshown.dedup();
            own.join(theirs);
            Carriers { unshown, ..own }
        });
    }

    pub(super) fn forget_before(&mut self, horizon: Epoch) {
        while self
            .unheard
            .first_entry()
            .filter(|first| first.key().0 < horizon)
            .map(|first| first.remove())
            .is_some()
        {}
        while self.early.first_entry().filter(|first| *first.key() < horizon).map(|it| it.remove()).is_some()
        {
        }
        if self.doubted.first().is_some_and(|first| first.end <= horizon) {
            self.doubted.remove(Epoch::MIN..horizon);
        }
    }
}
