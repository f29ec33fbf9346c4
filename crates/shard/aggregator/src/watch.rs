//! What a replica knows of the flood behind one rule, and so what missing records could have carried.
//!
//! With 400 routers some datagram is lost every second, so a rule cannot be held for every partial window.
//! Nor may it go while the only collector that saw its flood is dead. The allowance settles both: each thing
//! that a window lacks is worth the most that its exporter or collector has carried of this flood in a second,
//! times the part of that second which is lacking.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_alarm::Seen;
use floodwall_model::{Class, Epoch, Volume};
use floodwall_wire::delta::Detail;
use floodwall_wire::gap::{Awaited, Gap, Reason};
use floodwall_wire::replica::{CollectorShare, FloodShares};
use ipnet::IpNet;

use crate::absence::Absences;
use crate::brought::Brought;
use crate::lateness::Lateness;
use crate::readings::Sources;
use crate::streams::{CollectorId, Streams, Unclosed};
use crate::window::Lack;

/// How many seconds around its first reading a new rule's flood is looked for.
pub(crate) const LOOK_BACK: Epoch = 4;
/// The longest that each list in a reading's detail gets.
const DETAIL_ENTRIES: usize = 8;
/// How many seconds' attributions wait for their reading.
const DETAIL_SECONDS: usize = 4;
/// How often a replica that did not see a flood start asks for a sibling that did.
const ASKS: u8 = 3;
/// The most exporters that are named for a flood without a rule, of which a storm can bring a hundred thousand.
const UNRULED_EXPORTERS: usize = 32;

pub(crate) struct RuledFlood {
    /// False if neither this replica nor any that it has learned from saw the flood start.
    witnessed: bool,
    /// The collectors whose deltas this replica lacked as the flood began, and the last second of that loss.
    missed_until: BTreeMap<CollectorId, Epoch>,
    /// No sibling has sent its shares since the last of those seconds was read.
    awaits_shares: bool,
    shares: BTreeMap<CollectorId, CollectorShare>,
    /// The most that one attribution from each collector has named.
    attributed_peaks: BTreeMap<CollectorId, Volume>,
    /// It has no rule and too many exporters, so none is named and any may have carried it.
    is_diffuse: bool,
    pub(crate) absences: Absences,
    /// Other shards judge some of the target's addresses, so the floods that are proved here need not be all of a cover's.
    pub(crate) is_spread: bool,
    /// The exporters that were silent in every second of its proofs, once there has been one.
    idle: Option<BTreeSet<(CollectorId, IpAddr)>>,
    /// The target's traffic in a second before the flood.
    pub(crate) usual: Vec<(Class, Volume)>,
    pub(crate) brought: Brought,
    pub(crate) late: Lateness,
    /// The seconds in which the target left this shard and came to it, in turn.
    moves: Vec<Epoch>,
    details: BTreeMap<Epoch, Detail>,
    /// How many more times to ask the siblings for their shares.
    pub(crate) asks_left: u8,
    /// The first second that was read for this rule.
    pub(crate) first_read: Option<Epoch>,
}

fn max(a: Volume, b: Volume) -> Volume {
    a.zip(b, u64::max)
}

fn attributed(share: &CollectorShare) -> Volume {
    share.exporters.iter().map(|(_, volume)| *volume).sum()
}

fn unexplained(share: &CollectorShare) -> Volume {
    share.peak.zip(attributed(share), u64::saturating_sub)
}

fn named(share: &CollectorShare, exporter: IpAddr) -> Volume {
    share.exporters.iter().find(|(other, _)| *other == exporter).map_or(Volume::ZERO, |(_, volume)| *volume)
}

fn raise(exporters: &mut Vec<(IpAddr, Volume)>, address: IpAddr, volume: Volume) {
    match exporters.binary_search_by_key(&address, |(address, _)| *address) {
        Ok(index) => exporters[index].1 = max(exporters[index].1, volume),
        Err(index) => exporters.insert(index, (address, volume)),
    }
}

/// Adds up equal keys and keeps the heaviest.
fn heaviest<K: Ord>(entries: Vec<(K, Volume)>) -> Vec<(K, Volume)> {
    let mut sums = BTreeMap::<K, Volume>::new();
    for (key, volume) in entries {
        *sums.entry(key).or_default() += volume;
    }
    let mut entries: Vec<_> = sums.into_iter().collect();
    entries.sort_by_key(|(_, volume)| std::cmp::Reverse(volume.packets));
    entries.truncate(DETAIL_ENTRIES);
    entries
}

/// Ports and sources are not listed by exporter, so they shrink by the copies' share of the packets.
fn without_copies(mut detail: Detail, counted_part: impl Fn(IpAddr) -> f64) -> Detail {
    fn shrink<K>(entries: &mut Vec<(K, Volume)>, kept: impl Fn(&K) -> f64) {
        entries.retain_mut(|(key, volume)| {
            let kept = kept(key);
            let part = |amount: u64| (amount as f64 * kept).round() as u64;
            *volume = Volume { packets: part(volume.packets), bytes: part(volume.bytes) };
            volume.packets > 0
        });
    }
    let packets =
        |detail: &Detail| detail.exporters.iter().map(|(_, volume)| volume.packets as f64).sum::<f64>();
    let all = packets(&detail);
    shrink(&mut detail.exporters, |exporter| counted_part(*exporter));
    let kept = packets(&detail) / all;
    if kept < 1.0 {
        shrink(&mut detail.source_ports, |_| kept);
        shrink(&mut detail.destination_ports, |_| kept);
        shrink(&mut detail.source_networks, |_| kept);
    }
    detail
}

impl RuledFlood {
    pub(crate) fn new(witnessed: bool) -> Self {
        Self {
            witnessed,
            missed_until: BTreeMap::new(),
            awaits_shares: false,
            shares: BTreeMap::new(),
            attributed_peaks: BTreeMap::new(),
            is_diffuse: false,
            absences: Absences::default(),
            is_spread: false,
            idle: None,
            usual: Vec::new(),
            brought: Brought::default(),
            late: Lateness::default(),
            moves: Vec::new(),
            details: BTreeMap::new(),
            asks_left: if witnessed { 0 } else { ASKS },
            first_read: None,
        }
    }

    pub(crate) fn arriving_in(self, epoch: Epoch) -> Self {
        Self { moves: vec![Epoch::MIN, epoch], ..self }
    }

    /// Says whether the target is this shard's from `epoch` on.
    pub(crate) fn handle_move(&mut self, is_here: bool, epoch: Epoch) {
        if is_here != self.is_here_in(Epoch::MAX) {
            self.moves.push(epoch);
        }
    }

    pub(crate) fn is_here_in(&self, epoch: Epoch) -> bool {
        self.moves.partition_point(|moved| *moved <= epoch).is_multiple_of(2)
    }

    /// `counted_part` tells how much of each exporter's records are no copies.
    pub(crate) fn handle_attribution(
        &mut self,
        collector: CollectorId,
        epoch: Epoch,
        attributed: Detail,
        counted_part: impl Fn(IpAddr) -> f64,
    ) {
        let share = self.shares.entry(collector).or_default();
        for (address, volume) in &attributed.exporters {
            raise(&mut share.exporters, *address, *volume);
        }
        let peak = self.attributed_peaks.entry(collector).or_default();
        *peak = max(*peak, attributed.exporters.iter().map(|(_, volume)| *volume).sum());
        // Most seconds are not described, and name only the exporters that have passed their peaks.
        if attributed.source_networks.is_empty() {
            return;
        }
        self.brought.handle_description(collector, epoch, &attributed.exporters);
        let attributed = without_copies(attributed, counted_part);
        let detail = self.details.entry(epoch).or_default();
        detail.exporters.extend(attributed.exporters);
        detail.source_ports.extend(attributed.source_ports);
        detail.destination_ports.extend(attributed.destination_ports);
        detail.source_networks.extend(attributed.source_networks);
        if self.details.len() > DETAIL_SECONDS {
            self.details.pop_first();
        }
    }

    /// Takes the newest detail up to `epoch`, and drops any older.
    pub(crate) fn take_detail(&mut self, epoch: Epoch) -> Detail {
        if self.details.first_key_value().is_none_or(|(first, _)| *first > epoch) {
            return Detail::default();
        }
        let later = self.details.split_off(&(epoch + 1));
        let (_, detail) = std::mem::replace(&mut self.details, later).pop_last().unwrap_or_default();
        Detail {
            exporters: heaviest(detail.exporters),
            source_ports: heaviest(detail.source_ports),
            destination_ports: heaviest(detail.destination_ports),
            source_networks: heaviest(detail.source_networks),
        }
    }

    /// Notes what each collector carried in one second, and each exporter as far as the alarms say. Attributions begin only
    /// with the committed rule, by when an edge may be hiding the flood.
    pub(crate) fn raise_peaks(&mut self, seen: &Seen, streams: &Streams) {
        for (collector, volume) in &seen.collectors {
            let share = self.shares.entry(*collector).or_default();
            share.peak = max(share.peak, *volume);
        }
        let mut exporters = BTreeMap::<_, Volume>::new();
        for &((collector, source), volume) in seen.sources.iter().filter(|_| !self.is_diffuse) {
            if let Some(address) = streams.exporter_of(collector, source) {
                *exporters.entry((collector, address)).or_default() += volume;
            }
        }
        for ((collector, address), volume) in exporters {
            raise(&mut self.shares.entry(collector).or_default().exporters, address, volume);
        }
    }

    /// Keeps a flood that has no rule small.
    pub(crate) fn forget_many_exporters(&mut self) {
        if self.shares.values().map(|share| share.exporters.len()).sum::<usize>() > UNRULED_EXPORTERS {
            self.shares.values_mut().for_each(|share| share.exporters = Vec::new());
            self.is_diffuse = true;
        }
    }

    /// Notes what each collector carried in a second before the flood.
    pub(crate) fn note_usual(&mut self, collectors: &[(CollectorId, Volume)]) {
        for (collector, volume) in collectors {
            self.shares.entry(*collector).or_default().usual = *volume;
        }
    }

    /// Notes what a second of the flood's proof lacks.
    pub(crate) fn note_idle(&mut self, lacks: &[Lack]) {
        let idle = lacks.iter().filter_map(|lack| match lack {
            Lack::Gap(collector, Gap { exporter, reason: Reason::Silent | Reason::Absent, part })
                if *part >= 1.0 =>
            {
                Some((*collector, (*exporter)?))
            }
            _ => None,
        });
        self.keep_idle(idle.collect());
    }

    fn keep_idle(&mut self, mut idle: BTreeSet<(CollectorId, IpAddr)>) {
        idle.retain(|exporter| self.idle.as_ref().is_none_or(|before| before.contains(exporter)));
        self.idle = Some(idle);
    }

    /// Whether a second is from before this shard read the target, which another shard may have had then.
    pub(crate) fn was_elsewhere_in(&self, epoch: Epoch) -> bool {
        !self.witnessed && self.first_read.is_none_or(|first| epoch < first)
    }

    /// Notes that a second lacks some of a collector's deltas. If that loss reaches back to the flood's start, it may
    /// hold the collector's peak, which the siblings may have seen.
    pub(crate) fn note_loss(&mut self, collector: CollectorId, epoch: Epoch) {
        let until = self.missed_until.get(&collector).copied();
        let is_near = |second: Epoch| (epoch - second).abs() <= LOOK_BACK;
        if self.first_read.into_iter().chain(until).any(is_near) {
            self.missed_until.insert(collector, until.map_or(epoch, |until| until.max(epoch)));
            (self.awaits_shares, self.asks_left) = (true, ASKS);
        }
    }

    /// Notes for how long exporters whose shares may be unknown have been missing.
    pub(crate) fn note_gaps(&mut self, epoch: Epoch, lacks: &[Lack]) {
        if !self.witnessed {
            self.absences.handle_gaps(epoch, lacks);
        }
    }

    /// Whether deltas that a second lacks can be valued by their collector's peak.
    pub(crate) fn has_seen_peak(&self, collector: CollectorId, epoch: Epoch) -> bool {
        let is_past = |until: &Epoch| *until < epoch && !self.awaits_shares;
        self.witnessed && self.missed_until.get(&collector).is_none_or(is_past)
    }

    /// Whether a collector's peak share is known, and is not zero merely because nobody was watching it.
    fn knows_peak(&self, collector: CollectorId, epoch: Epoch, streams: &Streams) -> bool {
        !self.absences.doubts(collector, epoch) && (self.witnessed || streams.heard_at(collector).is_some())
    }

    /// The part of the flood that came through the collectors and the exporters which a window lacks.
    pub(crate) fn missing_part(&self, lacks: &[Lack], epoch: Epoch, streams: &Streams) -> f32 {
        let flood = |share: &CollectorShare| share.peak.packets.saturating_sub(share.usual.packets) as f32;
        let mut parts = BTreeMap::<CollectorId, f32>::new();
        for lack in lacks {
            let (collector, part) = match lack {
                Lack::OtherPlan(_) | Lack::Alone => continue,
                Lack::Unclosed(collector, Unclosed::Waiting) => {
                    (*collector, self.awaited_part(*collector, epoch, streams))
                }
                Lack::Unclosed(collector, _) | Lack::Short(collector) => (*collector, 1.0),
                Lack::Gap(collector, _) => {
                    let lacking = self.worth(lack, epoch, streams).unwrap_or_default().packets;
                    (*collector, lacking as f32 / self.most_through(*collector).packets.max(1) as f32)
                }
            };
            *parts.entry(collector).or_default() += part;
        }
        let missing = parts.iter().filter_map(|(id, part)| Some(flood(self.shares.get(id)?) * part.min(1.0)));
        missing.sum::<f32>() / self.shares.values().map(flood).sum::<f32>().max(1.0)
    }

    /// What a missing collector, or a gap at one, could have carried. `None` if this replica cannot tell.
    pub(crate) fn worth(&self, lack: &Lack, epoch: Epoch, streams: &Streams) -> Option<Volume> {
        match lack {
            Lack::Gap(collector, gap) => {
                let is_meant = |it: &&Awaited| it.exporter.zip(gap.exporter).is_none_or(|(a, b)| a == b);
                let lag = streams.awaited(*collector).iter().filter(is_meant).map(|it| it.lag).max();
                let is_whole = lag.is_some_and(|lag| self.late.may_hide_record(gap.reason, epoch, lag));
                let worth = self.worth_of_gap(
                    *collector,
                    &Gap { part: if is_whole { 1.0 } else { gap.part }, ..*gap },
                    epoch,
                )?;
                let is_awaited = is_whole && gap.reason == Reason::TooSlow;
                Some(if is_awaited { self.brought.rest(*collector, gap.exporter, worth) } else { worth })
            }
            Lack::Unclosed(collector, Unclosed::Waiting) => self.worth_of_wait(*collector, epoch, streams),
            Lack::Alone => Some(Volume::ZERO),
            Lack::Unclosed(collector, Unclosed::Behind) => self.worth_of_loss(*collector, epoch, streams),
            Lack::Unclosed(collector, Unclosed::Silent | Unclosed::NotListening) => {
                self.worth_of_collector(*collector, epoch, streams)
            }
            Lack::Unclosed(_, Unclosed::Lost) | Lack::Short(_) | Lack::OtherPlan(_) => None,
        }
    }

    /// What a running collector whose alarms have not come could have carried. Its resent attributions may tell of a pulse
    /// that no reading has seen.
    pub(crate) fn worth_of_loss(
        &self,
        collector: CollectorId,
        epoch: Epoch,
        streams: &Streams,
    ) -> Option<Volume> {
        Some(max(self.worth_of_collector(collector, epoch, streams)?, self.attributed_peak(collector)))
    }

    pub(crate) fn attributed_peak(&self, collector: CollectorId) -> Volume {
        self.attributed_peaks.get(&collector).copied().unwrap_or_default()
    }

    fn worth_of_collector(&self, collector: CollectorId, epoch: Epoch, streams: &Streams) -> Option<Volume> {
        self.knows_peak(collector, epoch, streams).then(|| self.collector_peak(collector))
    }

    /// The most that all of a collector's exporters together have carried.
    pub(crate) fn most_through(&self, collector: CollectorId) -> Volume {
        self.shares.get(&collector).map_or(Volume::ZERO, |share| max(share.peak, attributed(share)))
    }

    /// Whether these exporters together brought a tenth of the flood or more. `None` stands for any of a collector's.
    pub(crate) fn depends_on(&self, is_meant: impl Fn(CollectorId, Option<IpAddr>) -> bool) -> bool {
        let meant = self.shares.iter().filter(|(id, _)| is_meant(**id, None)).map(|(id, share)| {
            let named = share.exporters.iter().filter(|(address, _)| is_meant(*id, Some(*address)));
            let volume = named.map(|(_, volume)| *volume).sum::<Volume>() + unexplained(share);
            volume.packets.min(share.peak.packets)
        });
        meant.sum::<u64>() > self.shares.values().map(|share| share.peak.packets).sum::<u64>() / 10
    }

    fn collector_peak(&self, collector: CollectorId) -> Volume {
        self.shares.get(&collector).map_or(Volume::ZERO, |share| share.peak)
    }

    /// The most that one exporter may have carried, or else all of a collector's.
    fn exporter_peak(&self, collector: CollectorId, exporter: Option<IpAddr>) -> Volume {
        let (Some(address), Some(share)) = (exporter, self.shares.get(&collector)) else {
            return self.collector_peak(collector);
        };
        // What no exporter is named for could have come through any that was exporting.
        let was_idle = self.idle.as_ref().is_some_and(|idle| idle.contains(&(collector, address)));
        named(share, address) + if was_idle { Volume::ZERO } else { unexplained(share) }
    }

    /// What may be left of the peak shares of the exporters that a running collector awaits for a second.
    fn worth_of_wait(&self, collector: CollectorId, epoch: Epoch, streams: &Streams) -> Option<Volume> {
        let mut awaited = streams.awaited(collector).iter().filter(|it| it.from <= epoch).peekable();
        if awaited.peek().is_some() && (self.late.most.is_none() || !self.absences.is_informed()) {
            return None;
        }
        let rest = |it: &Awaited| {
            self.brought.rest(collector, it.exporter, self.exporter_peak(collector, it.exporter))
        };
        let all: Volume = awaited.map(rest).sum();
        Some(all.zip(self.most_through(collector), u64::min))
    }

    /// The part of a collector's named exporters' traffic that is awaited for a second. What the awaited ones have
    /// already brought is left out on both sides.
    fn awaited_part(&self, collector: CollectorId, epoch: Epoch, streams: &Streams) -> f32 {
        let Some(share) = self.shares.get(&collector) else { return 0.0 };
        let (mut awaited, mut others) = (0, attributed(share).packets);
        for it in streams.awaited(collector).iter().filter(|it| it.from <= epoch) {
            let Some(address) = it.exporter.filter(|_| awaited + others > 0) else { return 1.0 };
            let peak = named(share, address);
            awaited += self.brought.rest(collector, it.exporter, peak).packets;
            others = others.saturating_sub(peak.packets);
        }
        awaited as f32 / (awaited + others).max(1) as f32
    }

    /// The seconds that waited for exporters which may have carried some of the flood, and no longer do.
    pub(crate) fn take_second_looks(
        &mut self,
        &Sources { collectors, streams, now, .. }: &Sources,
    ) -> BTreeSet<Epoch> {
        if self.late.waiting.is_empty() {
            return BTreeSet::new();
        }
        let running = collectors.iter().filter(|id| !streams.is_silent(**id, now));
        let awaited = running.flat_map(|id| streams.awaited(*id).iter().map(|it| (*id, it)));
        let is_known = self.absences.is_informed();
        let own =
            awaited.filter(|(id, it)| !is_known || self.exporter_peak(*id, it.exporter) != Volume::ZERO);
        self.late.take_due(own.map(|(_, it)| it.from).min().unwrap_or(Epoch::MAX))
    }

    fn worth_of_gap(&self, collector: CollectorId, gap: &Gap, epoch: Epoch) -> Option<Volume> {
        let peak = self.exporter_peak(collector, gap.exporter);
        // An exporter may have been silent since before this replica started. And until the flood is proved here, the peaks
        // may be those of the target's usual traffic.
        let is_unknown = !self.witnessed && (peak == Volume::ZERO || !self.absences.is_informed());
        if is_unknown && gap.part >= 1.0 && !self.absences.has_outlasted_doubt(collector, gap, epoch) {
            return None;
        }
        let part = if gap.part.is_nan() { 1.0 } else { f64::from(gap.part.clamp(0.0, 1.0)) };
        let scale = |amount: u64| (amount as f64 * part).ceil() as u64;
        Some(Volume { packets: scale(peak.packets), bytes: scale(peak.bytes) })
    }

    pub(crate) fn export(&self, target: IpNet, streams: &Streams) -> FloodShares {
        let named = |(id, share): (&CollectorId, &CollectorShare)| (streams.name(*id).clone(), share.clone());
        FloodShares {
            target,
            witnessed: self.witnessed,
            late: self.late.most,
            flooded_through: self.late.flooded_through,
            collectors: self.shares.iter().map(named).collect(),
            absent: self.absences.export(streams),
            usual: self.usual.clone(),
        }
    }

    /// Learns from a sibling. Peaks only rise, so learning twice or in any order is harmless.
    pub(crate) fn absorb(&mut self, theirs: FloodShares, streams: &mut Streams) {
        if theirs.witnessed {
            (self.witnessed, self.awaits_shares, self.asks_left) = (true, false, 0);
        }
        self.late.raise(theirs.late, theirs.flooded_through);
        if self.usual.is_empty() {
            self.usual = theirs.usual;
        }
        self.absences.absorb(theirs.absent, streams);
        for (name, theirs) in theirs.collectors {
            self.raise_share(streams.id(&name), &theirs);
        }
    }

    /// Takes over the shares of a flood that this watch's rule now stands for.
    pub(crate) fn inherit(&mut self, earlier: &Self) {
        earlier.shares.iter().for_each(|(collector, share)| self.raise_share(*collector, share));
        self.late.raise(earlier.late.most, earlier.late.flooded_through);
        if !self.is_spread {
            self.absences.inherit(&earlier.absences);
        }
        self.keep_idle(earlier.idle.clone().unwrap_or_default());
    }

    fn raise_share(&mut self, collector: CollectorId, to: &CollectorShare) {
        let share = self.shares.entry(collector).or_default();
        (share.peak, share.usual) = (max(share.peak, to.peak), max(share.usual, to.usual));
        for (address, volume) in &to.exporters {
            raise(&mut share.exporters, *address, *volume);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_without_a_rule_may_depend_on_any_exporter_once_it_has_too_many_to_name() {
        let (mut flood, each) = (RuledFlood::new(true), Volume { packets: 10, bytes: 0 });
        for count in 1..=40 {
            let share = flood.shares.entry(0).or_default();
            share.peak += each;
            raise(&mut share.exporters, [192, 0, 2, count].into(), each);
            flood.forget_many_exporters();
            assert_eq!(flood.depends_on(|_, exporter| exporter.is_none()), count > 32, "{count}");
        }
    }

    #[test]
    #[should_panic(expected = "it waits")]
    fn known_issue_an_alert_whose_flood_has_many_routers_waits_for_no_other() {
        let (mut flood, each) = (RuledFlood::new(true), Volume { packets: 10, bytes: 0 });
        let share = flood.shares.entry(0).or_default();
        for router in 1..=40 {
            share.peak += each;
            raise(&mut share.exporters, [192, 0, 2, router].into(), each);
        }
        flood.forget_many_exporters();
        let unrelated = IpAddr::from([192, 0, 2, 99]);
        assert!(!flood.depends_on(|_, exporter| exporter.is_none_or(|it| it == unrelated)), "it waits");
    }

    #[test]
    fn a_router_seen_by_two_collectors_is_in_the_evidence_once() {
        let (shared, own) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        let volume = |packets| Volume { packets, bytes: packets * 100 };
        let detail = |exporters: &[(IpAddr, Volume)], total| Detail {
            exporters: exporters.into(),
            source_ports: vec![(123, volume(total))],
            source_networks: vec![("203.0.113.0/24".parse().unwrap(), volume(total))],
            ..Detail::default()
        };
        let both = detail(&[(shared, volume(300)), (own, volume(100))], 400);
        let mut watch = RuledFlood::new(true);
        watch.handle_attribution(0, 5, detail(&[(shared, volume(300))], 300), |_| 1.0);
        watch.handle_attribution(1, 5, both.clone(), |exporter| f64::from(exporter != shared));
        assert_eq!(watch.take_detail(5), both);
    }

    #[test]
    fn an_exporter_that_sends_two_copies_here_is_described_once() {
        let [twice, once, elsewhere] = [1, 2, 3].map(|host| IpAddr::from([192, 0, 2, host]));
        let packets = |packets| Volume { packets, bytes: 0 };
        let exporters = vec![(twice, packets(200)), (once, packets(100)), (elsewhere, packets(100))];
        let detail = Detail { exporters, source_ports: vec![(53, packets(400))], ..Detail::default() };
        let parts = BTreeMap::from([(twice, 0.5), (once, 1.0), (elsewhere, 0.0)]);
        let detail = without_copies(detail, |exporter| parts[&exporter]);
        assert_eq!(detail.exporters, [(twice, packets(100)), (once, packets(100))]);
        assert_eq!(detail.source_ports, [(53, packets(200))]);
    }
}
