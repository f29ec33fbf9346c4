//! Tells the controllers how every ruled target of the shard fared in each second.
//!
//! A second is read about two seconds after its end, whether or not its window has settled, and again each
//! time that the settled window changes or the siblings confirm a collector's silence.
//!
//! A flood's shares are noted from its proof on, and not from its rule. By the time that the rule is here, the
//! seconds of the proof may be long past, and the collector that brought them dead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::successors;
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_alarm::{Detector, Seen};
use floodwall_model::{Class, Crossing, Epoch, Instant, ShardId, Volume};
use floodwall_wire::delta::Attribution;
use floodwall_wire::evidence::{Evidence, Reading};
use floodwall_wire::replica::FloodShares;
use ipnet::IpNet;

use crate::siblings::Siblings;
use crate::streams::{CollectorId, Streams, Unclosed};
use crate::unruled::Unruled;
use crate::watch::{LOOK_BACK, RuledFlood};
use crate::window::{Lack, Window};
use crate::windows::Windows;

/// A settled window is read this long after its end, which gives its attributions time to arrive.
const READ_SETTLED: Duration = Duration::from_millis(1500);
/// An open one waits a little longer, since most settle by then and need only one reading.
const READ_OPEN: Duration = Duration::from_millis(2400);
/// The least time between two readings of one second.
const READ_AGAIN: Duration = Duration::from_secs(1);
/// The most seconds read in one poll, so that a backlog of them does not hold up detection.
const SECONDS_PER_POLL: usize = 2;
/// The readings that are due are spread over this many polls, as making all at once would hold up detection and answers.
const POLLS: usize = 5;
/// A replica that is behind makes no more than this.
const FEWEST_PER_POLL: usize = 16;
/// For how long a shard still reads the earlier seconds of a target that has left it, once they have settled.
const HAND_OVER: Epoch = 10;
/// The most reasons that one reading gives for its allowance.
const MAX_MISSING: usize = 8;

/// What a reading is made from, beside the window itself.
pub(crate) struct Sources<'a> {
    pub(crate) shard: ShardId,
    pub(crate) detector: &'a Detector,
    /// Those of the plan.
    pub(crate) collectors: &'a [CollectorId],
    pub(crate) streams: &'a Streams,
    pub(crate) siblings: &'a Siblings,
    pub(crate) now: Instant,
    pub(crate) epoch: Epoch,
    /// The replica has no time to spare.
    pub(crate) is_behind: bool,
}

impl Sources<'_> {
    /// If only this replica is cut off from a collector, it may never have seen its share of a flood.
    fn is_unconfirmed(&self, lack: &Lack) -> bool {
        matches!(lack, Lack::Unclosed(collector, Unclosed::Silent)
            if !self.siblings.confirm_silence(self.streams.name(*collector), self.now))
    }

    fn awaits_siblings(&self, window: &Window) -> bool {
        window.lacks.iter().any(|lack| self.is_unconfirmed(lack))
    }

    /// The collectors that may have sent what this replica lacks of a second.
    fn losses(&self, lacks: &[Lack]) -> Vec<CollectorId> {
        let lost = |lack: &Lack| match lack {
            Lack::Unclosed(collector, _) if self.is_unconfirmed(lack) => Some(*collector),
            _ => lost_from(lack),
        };
        lacks.iter().filter_map(lost).collect()
    }

    /// What a second's reading lacks: all that its window does, and the collectors whose alarms were lost. A window is
    /// mended by resends and copies, but detection sees neither.
    fn lacks(&self, epoch: Epoch, window: &Window) -> Vec<Lack> {
        let is_away = |collector| {
            window.lacks.iter().any(|lack| match lack {
                Lack::Unclosed(named, why) => *named == collector && *why != Unclosed::Waiting,
                other => lost_from(other) == Some(collector),
            })
        };
        let unheard = self.collectors.iter().filter_map(|id| match self.detector.has_heard(*id, epoch) {
            Some(true) => None,
            _ if is_away(*id) => None,
            _ if self.streams.is_silent(*id, self.now) => Some(Lack::Unclosed(*id, Unclosed::Silent)),
            Some(false) => Some(Lack::Short(*id)),
            None => Some(Lack::Unclosed(*id, Unclosed::Behind)),
        });
        window.lacks.iter().cloned().chain(unheard).collect()
    }
}

/// The collector, if the lack is of deltas that it has sent.
fn lost_from(lack: &Lack) -> Option<CollectorId> {
    match lack {
        Lack::Unclosed(collector, Unclosed::Lost) | Lack::Short(collector) => Some(*collector),
        _ => None,
    }
}

struct Read {
    /// Of its window. `None` if what that lacks has since risen in worth.
    version: Option<u64>,
    /// Replicas notice a death at about the same moment, and hear each other say so only a beat later.
    awaited_siblings: bool,
    /// It has had a bound. A replica only ever gains records, so that is never taken back.
    was_bounded: bool,
    at: Instant,
}

/// A second that is being read, and the targets that have yet to be.
struct Turn {
    epoch: Epoch,
    first_time: bool,
    targets: Vec<IpNet>,
}

pub(crate) struct Readings {
    watches: BTreeMap<IpNet, RuledFlood>,
    unruled: Unruled,
    /// The seconds in which floods were proved, until their shares have been noted, and when each proof arrived.
    proofs: BTreeMap<(Epoch, IpNet), Epoch>,
    started_at: Instant,
    /// From when targets moved to other shards until it stops reading them.
    hand_over: Option<Range<Epoch>>,
    read: BTreeMap<Epoch, Read>,
    turns: VecDeque<Turn>,
    per_poll: usize,
    /// Open seconds that were read while more of a target's traffic was awaited.
    second_looks: BTreeMap<Epoch, BTreeSet<IpNet>>,
}

impl Readings {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            watches: BTreeMap::new(),
            unruled: Unruled::default(),
            proofs: BTreeMap::new(),
            started_at: now,
            hand_over: None,
            read: BTreeMap::new(),
            turns: VecDeque::new(),
            per_poll: FEWEST_PER_POLL,
            second_looks: BTreeMap::new(),
        }
    }

    pub(crate) fn watches(&self, target: &IpNet) -> bool {
        self.watches.contains_key(target)
    }

    /// Sets the targets that this shard reads. `begin` makes the watch of a new one.
    pub(crate) fn set_targets(&mut self, targets: Vec<IpNet>, begin: impl Fn(IpNet) -> RuledFlood) {
        let mut old = std::mem::take(&mut self.watches);
        let kept: Vec<_> = targets.into_iter().map(|target| (target, old.remove(&target))).collect();
        // A cover stands for the floods of the rules that it replaces, which the edges may have hidden for long.
        let new = |target: IpNet| {
            let replaced = old.range(target..).take_while(|(inner, _)| target.contains(*inner));
            let mut watch = begin(target);
            if let Some(own) = self.unruled.get(target) {
                watch.absences.inherit(&own.absences);
                watch.usual.clone_from(&own.usual);
            }
            replaced.for_each(|(_, earlier)| watch.inherit(earlier));
            self.unruled.inside(target).for_each(|earlier| watch.inherit(earlier));
            watch
        };
        self.watches =
            kept.into_iter().map(|(target, watch)| (target, watch.unwrap_or_else(|| new(target)))).collect();
    }

    /// From `epoch` on the shard has these targets. It goes on reading the others' earlier seconds for a while.
    pub(crate) fn handle_move(&mut self, targets: &BTreeSet<IpNet>, epoch: Epoch) {
        for (target, watch) in &mut self.watches {
            watch.handle_move(targets.contains(target), epoch);
        }
        for target in targets {
            self.watches.entry(*target).or_insert_with(|| RuledFlood::new(false).arriving_in(epoch));
        }
        self.hand_over = Some(epoch..epoch + HAND_OVER);
    }

    /// Once the targets that have left are read to their ends, returns the others.
    pub(crate) fn take_remaining(&mut self, now: Epoch) -> Option<BTreeSet<IpNet>> {
        self.hand_over.take_if(|seconds| seconds.end <= now)?;
        Some(self.targets().filter(|target| self.watches[target].is_here_in(Epoch::MAX)).collect())
    }

    pub(crate) fn targets(&self) -> impl Iterator<Item = IpNet> {
        self.watches.keys().copied()
    }

    pub(crate) fn handle_proofs<'a>(&mut self, crossings: impl Iterator<Item = &'a Crossing>) {
        for crossing in crossings {
            let (watch, arrived_in) = (self.watches.get_mut(&crossing.target), crossing.arrived_at.epoch());
            if crossing.matched.is_empty() || watch.as_ref().is_none_or(|it| !it.absences.is_informed()) {
                self.proofs.insert((crossing.span_end.plus_ms(-1).epoch(), crossing.target), arrived_in);
            }
            watch.into_iter().for_each(|it| it.late.raise(None, Some(arrived_in)));
        }
    }

    /// Notes who carried each proof, once its second has come in.
    fn note_proofs(&mut self, windows: &Windows, Sources { detector, streams, now, .. }: &Sources) {
        let now = *now;
        let is_in =
            |epoch| windows.ledgers.get(&epoch).is_none_or(|window| now - window.ends_at >= READ_SETTLED);
        while let Some(first) = self.proofs.first_entry().filter(|first| is_in(first.key().0)) {
            let ((epoch, target), arrived_in) = first.remove_entry();
            let is_ruled = self.watches.contains_key(&target);
            let watch = self.watches.get_mut(&target).unwrap_or_else(|| self.unruled.renew(target, now));
            if !watch.absences.is_informed() {
                watch.absences.handle_proof(windows.ledgers.get(&epoch).map_or(now, |window| window.ends_at));
                watch.usual = detector.reading(target, epoch - 2).in_second;
            }
            watch.late.raise(None, Some(arrived_in));
            for second in [epoch - 1, epoch] {
                watch.raise_peaks(&detector.reading(target, second), streams);
                let lacks = windows.ledgers.get(&second).map(|window| window.shown_lacks(window.status));
                watch.note_idle(&lacks.unwrap_or_default());
            }
            if is_ruled {
                continue;
            }
            watch.forget_many_exporters();
            // A flood that has no rule of its own may have a cover, whose readings leave proved floods out.
            if let Some(flood) = self.unruled.get(target)
                && let Some(around) =
                    successors(target.supernet(), IpNet::supernet).find(|it| self.watches.contains_key(it))
            {
                self.watches.entry(around).and_modify(|cover| cover.inherit(flood));
            }
        }
    }

    pub(crate) fn handle_attribution(
        &mut self,
        collector: CollectorId,
        attribution: Attribution,
        counted_part: impl Fn(IpAddr) -> f64,
        detector: &Detector,
    ) {
        let Attribution { target, epoch, detail } = attribution;
        let Some(watch) = self.watches.get_mut(&target) else { return };
        let before = watch.attributed_peak(collector);
        watch.handle_attribution(collector, epoch, detail, counted_part);
        // The windows of a cut may have been mended and read before this was resent.
        if watch.attributed_peak(collector) != before && detector.has_heard(collector, epoch) != Some(true) {
            self.read.range_mut(epoch..).for_each(|(_, read)| read.version = None);
        }
    }

    /// Has every target's shares asked for once more.
    pub(crate) fn doubt_shares(&mut self) {
        self.watches.values_mut().for_each(|watch| watch.asks_left = watch.asks_left.max(1));
    }

    /// The targets whose shares to ask the siblings for.
    pub(crate) fn take_share_requests(&mut self) -> Vec<IpNet> {
        let asking = self.watches.iter_mut().filter(|(_, watch)| watch.asks_left > 0);
        asking
            .map(|(target, watch)| {
                watch.asks_left -= 1;
                *target
            })
            .collect()
    }

    pub(crate) fn export_shares(&self, targets: &[IpNet], streams: &Streams) -> Vec<FloodShares> {
        targets.iter().filter_map(|target| Some(self.watches.get(target)?.export(*target, streams))).collect()
    }

    pub(crate) fn handle_shares(&mut self, shares: Vec<FloodShares>, streams: &mut Streams) {
        for theirs in shares {
            if let Some(watch) = self.watches.get_mut(&theirs.target) {
                watch.absorb(theirs, streams);
            }
        }
    }

    /// Forgets which of the windows that are gone have been read.
    pub(crate) fn forget_gone(&mut self, windows: &Windows) {
        self.read.retain(|epoch, _| windows.ledgers.contains_key(epoch));
        self.watches.values_mut().for_each(|watch| watch.late.forget_before(windows.horizon()));
    }

    fn is_due(&self, epoch: Epoch, window: &Window, sources: &Sources) -> bool {
        let now = sources.now;
        match self.read.get(&epoch) {
            None if window.is_pending() => now - window.ends_at >= READ_OPEN,
            None => now - window.ends_at >= READ_SETTLED,
            Some(read) if read.awaited_siblings && !sources.awaits_siblings(window) => true,
            // The first reading allowed for what was missing, and windows that are being mended change all the time.
            Some(_) if window.is_pending() || sources.is_behind => false,
            Some(read) => now - read.at >= READ_AGAIN && read.version != Some(window.version),
        }
    }

    /// Lines up the newest seconds that are due.
    fn begin_turns(&mut self, windows: &Windows, sources: &Sources) {
        // Earlier windows lack deltas that went to the replica's previous life.
        let whole_from = self.started_at + READ_SETTLED;
        let is_due = |(epoch, window): &(&Epoch, &Window)| {
            window.ends_at >= whole_from && self.is_due(**epoch, window, sources)
        };
        let due: Vec<_> = windows.ledgers.iter().rev().filter(is_due).collect();
        self.per_poll = (self.watches.len() * due.len()).div_ceil(POLLS).max(FEWEST_PER_POLL);
        for (epoch, window) in due.into_iter().take(SECONDS_PER_POLL).rev() {
            let was_bounded = self.read.get(epoch).is_some_and(|read| read.was_bounded);
            let awaited_siblings = sources.awaits_siblings(window);
            let read = Read { version: Some(window.version), awaited_siblings, was_bounded, at: sources.now };
            let (first_time, targets) =
                (self.read.insert(*epoch, read).is_none(), self.watches.keys().copied().collect());
            self.turns.push_back(Turn { epoch: *epoch, first_time, targets });
        }
    }

    pub(crate) fn poll(&mut self, windows: &Windows, sources: &Sources) -> Vec<Evidence> {
        self.note_proofs(windows, sources);
        let (ledgers, detector) = (&windows.ledgers, sources.detector);
        if let Some(seconds) = &mut self.hand_over
            && ledgers.range(..seconds.start).rev().any(|(_, window)| window.is_pending())
        {
            seconds.end = seconds.end.max(sources.epoch + HAND_OVER);
        }
        if self.turns.is_empty() {
            self.begin_turns(windows, sources);
        }
        let mut evidence = self.unruled.poll_unseen(&self.watches, sources);
        let mut left = if sources.is_behind { FEWEST_PER_POLL } else { self.per_poll };
        while left > 0
            && let Some(Turn { epoch, first_time, mut targets }) = self.turns.pop_front()
        {
            let Some(window) = ledgers.get(&epoch) else { continue };
            let mut sheet = self.sheet(epoch, window, sources);
            let rest = targets.split_off(left.min(targets.len()));
            left -= targets.len();
            if !rest.is_empty() {
                self.turns.push_front(Turn { epoch, first_time, targets: rest });
            } else if let Some(read) = self.read.get_mut(&epoch) {
                read.was_bounded = sheet.losses.is_empty();
            }
            for target in &targets {
                let Some(watch) = self.watches.get_mut(target).filter(|it| it.is_here_in(epoch)) else {
                    continue;
                };
                if watch.first_read.is_none() && first_time {
                    watch.first_read = Some(epoch);
                    watch.note_usual(&detector.reading(*target, epoch - LOOK_BACK - 1).collectors);
                    for earlier in epoch - LOOK_BACK..epoch {
                        watch.raise_peaks(&detector.reading(*target, earlier), sources.streams);
                    }
                }
                sheet.add(*target, watch);
                let due = watch.take_second_looks(sources).into_iter();
                for epoch in due.filter(|epoch| ledgers.get(epoch).is_some_and(Window::is_pending)) {
                    self.second_looks.entry(epoch).or_default().insert(*target);
                }
            }
            evidence.extend(sheet.finish());
        }
        for _ in 0..SECONDS_PER_POLL {
            let Some((epoch, targets)) = self.second_looks.pop_first() else { break };
            let Some(window) = ledgers.get(&epoch) else { continue };
            let mut sheet = self.sheet(epoch, window, sources);
            for target in targets {
                let watch = self.watches.get_mut(&target).filter(|it| it.is_here_in(epoch));
                watch.into_iter().for_each(|watch| sheet.add(target, watch));
            }
            evidence.extend(sheet.finish());
        }
        evidence
    }

    fn sheet<'a>(&self, epoch: Epoch, window: &'a Window, sources: &'a Sources) -> Sheet<'a> {
        let was_bounded = self.read.get(&epoch).is_some_and(|read| read.was_bounded);
        let lacks = sources.lacks(epoch, window);
        Sheet {
            epoch,
            window,
            sources,
            started_at: self.started_at,
            was_bounded,
            losses: if was_bounded { Vec::new() } else { sources.losses(&lacks) },
            lacks,
            readings: Vec::new(),
            named: Vec::new(),
        }
    }
}

/// One second's readings, as they are made.
struct Sheet<'a> {
    epoch: Epoch,
    window: &'a Window,
    lacks: Vec<Lack>,
    sources: &'a Sources<'a>,
    started_at: Instant,
    was_bounded: bool,
    /// Empty if the second has had a bound.
    losses: Vec<CollectorId>,
    readings: Vec<Reading>,
    /// The lacks that the readings name, by their places in `lacks`.
    named: Vec<usize>,
}

impl Sheet<'_> {
    fn add(&mut self, target: IpNet, watch: &mut RuledFlood) {
        let Self { epoch, window, .. } = *self;
        let seen = self.sources.detector.reading(target, epoch);
        watch.raise_peaks(&seen, self.sources.streams);
        watch.brought.handle_reading(total(&seen.in_second), self.sources.epoch);
        let is_ruled = watch.first_read.is_some_and(|first| first <= epoch);
        watch.late.handle_reading(epoch, total(&seen.classes), is_ruled, window);
        if watch.was_elsewhere_in(epoch) {
            return;
        }
        watch.absences.handle_lacks(
            epoch,
            &self.lacks,
            self.sources.streams,
            [self.started_at, self.sources.now],
        );
        watch.note_gaps(epoch, &self.lacks);
        self.losses.iter().for_each(|collector| watch.note_loss(*collector, epoch));
        let (allowance, missing) = self.allowance(watch);
        let (missing_part, detail) =
            (watch.missing_part(&self.lacks, epoch, self.sources.streams), watch.take_detail(epoch));
        let Seen { classes: seen, in_second, busiest, .. } = seen;
        self.readings.push(Reading {
            target,
            seen,
            in_second,
            busiest,
            with_unruled: self.sources.detector.with_unruled(target, epoch),
            usual: watch.usual.clone(),
            allowance,
            missing_part,
            missing,
            detail,
        });
    }

    /// What the records that the window lacks could have carried of one flood, and which lacks those are.
    fn allowance(&mut self, watch: &mut RuledFlood) -> (Option<Volume>, Vec<u16>) {
        let Self { epoch, sources, .. } = *self;
        let mut sum = Some(Volume::ZERO);
        let mut missing = Vec::new();
        // The awaited exporters' shares are together at least what has come late.
        let (mut late, mut is_waiting) = (watch.late.most.unwrap_or_default(), false);
        let is_valued = |collector: &CollectorId| self.was_bounded || watch.has_seen_peak(*collector, epoch);
        // A collector's gaps are listed together, and cannot be worth more than all of it.
        let mut left = (None, Volume::ZERO);
        for (place, lack) in self.lacks.iter().enumerate() {
            let worth = match (lack, lost_from(lack).filter(is_valued)) {
                (Lack::Unclosed(_, Unclosed::Waiting), _) => {
                    let worth = watch.worth(lack, epoch, sources.streams);
                    late = late.zip(worth.unwrap_or_default(), u64::saturating_sub);
                    is_waiting |= worth != Some(Volume::ZERO);
                    worth
                }
                (_, Some(collector)) => watch.worth_of_loss(collector, epoch, sources.streams),
                _ if sources.is_unconfirmed(lack) => None,
                (Lack::Gap(collector, _), _) => {
                    if left.0.replace(*collector) != Some(*collector) {
                        left.1 = watch.most_through(*collector);
                    }
                    let worth = watch.worth(lack, epoch, sources.streams).map(|it| it.zip(left.1, u64::min));
                    left.1 = left.1.zip(worth.unwrap_or_default(), u64::saturating_sub);
                    worth
                }
                _ => watch.worth(lack, epoch, sources.streams),
            };
            if worth != Some(Volume::ZERO) && missing.len() < MAX_MISSING {
                missing.extend(name(&mut self.named, place));
            }
            sum = sum.zip(worth).map(|(sum, worth)| sum + worth);
        }
        if is_waiting {
            watch.late.waiting.insert(epoch);
        }
        (sum.map(|sum| if is_waiting { sum + late } else { sum }), missing)
    }

    fn finish(self) -> Option<Evidence> {
        let Self { epoch, lacks, sources, readings, named, .. } = self;
        let missing = named.into_iter().map(|place| lacks[place].describe(sources.streams, sources.shard));
        (!readings.is_empty()).then(|| Evidence::Readings { epoch, missing: missing.collect(), readings })
    }
}

/// The place of a lack among those that are named.
fn name(named: &mut Vec<usize>, place: usize) -> Option<u16> {
    let index = named.iter().position(|named| *named == place).unwrap_or_else(|| {
        named.push(place);
        named.len() - 1
    });
    index.try_into().ok()
}

fn total(traffic: &[(Class, Volume)]) -> Volume {
    traffic.iter().map(|(_, volume)| *volume).sum()
}
