//! Tells the controllers' accounts how every attack of the shard fared in each second.
//!
//! A second is read about two seconds after its end, whether or not its window has settled, and again each time that the
//! settled window changes. A target whose flood it left in doubt is read again as soon as that doubt is gone.

mod absences;
mod doubt;
mod flood;
mod floods;
mod mending;
mod returns;
mod sheet;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Bound::{self, Excluded, Unbounded};
use std::time::Duration;

use floodwall_alarm::{Detector, TARGETS, spread};
use floodwall_model::{Epoch, Instant, Plan, Plans, ShardId};
use floodwall_wire::delta::{ATTRIBUTION_STANDS, Attribution};
use floodwall_wire::evidence::Evidence;
use ipnet::IpNet;

use self::absences::Absences;
use self::flood::Flood;
use self::floods::Floods;
pub use self::mending::Mending;
use self::sheet::Sheet;
use crate::siblings::Siblings;
use crate::streams::{CollectorId, Streams};
use crate::window::Window;
use crate::windows::Windows;

/// A settled window is read this long after its end, which gives its totals time to arrive.
const READ_SETTLED: Duration = Duration::from_millis(1500);
/// An open one waits a little longer, since most settle by then and need only one reading.
const READ_OPEN: Duration = Duration::from_millis(2400);
/// The least time between two readings of one second.
const READ_AGAIN: Duration = Duration::from_secs(1);
/// The least time between two reviews of the doubts, for each flood.
const REVIEW: Duration = Duration::from_micros(30);
/// The most seconds read in one poll, so that a backlog of them does not hold up detection.
const SECONDS_PER_POLL: usize = 2;
/// The readings that are due are spread over this many polls, as making all at once would hold up detection and answers.
const POLLS: usize = 5;
/// Past so many in a poll, seconds take turns for only one flood in the first number, and looks are for one in the second.
/// That is half as fast again as they fall due. Faster, a backlog would make the replica behind, and stop them altogether.
const MANY_PER_POLL: (usize, [usize; 2]) = (1024, [7, 20]);
/// A replica that is behind makes no more than this.
const FEWEST_PER_POLL: usize = 16;
/// Looks at wide targets go through no more logs than this in a poll, on average.
const LOGS_PER_POLL: usize = 2048;

/// Whether a shard reads a target. The first reads one whose row has been removed, so that its rule can still go quiet.
pub(crate) fn reads(shard: ShardId, plan: &Plan, target: IpNet) -> bool {
    shard == plan.shard_for(target).unwrap_or(0)
}

/// What a reading is made from, beside the window itself.
pub(crate) struct Sources<'a> {
    pub(crate) shard: ShardId,
    pub(crate) plans: &'a Plans,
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

/// What one poll has read.
#[derive(Default)]
pub(crate) struct Read {
    pub(crate) evidence: Vec<Evidence>,
    pub(crate) mendings: Vec<Mending>,
}

pub(crate) struct Readings {
    pub(crate) floods: Floods,
    absences: Absences,
    started_at: Instant,
    /// When each second last had its turn, and the version of its window then.
    read: BTreeMap<Epoch, (Instant, u64)>,
    /// The seconds that are being read, each with the last target that has been.
    turns: VecDeque<(Epoch, Bound<IpNet>)>,
    per_poll: usize,
    /// The logs that looks have gone through, and that polls have yet to make up for.
    logs_owed: usize,
    reviewed_at: Instant,
}

impl Readings {
    pub(crate) fn new(now: Instant) -> Self {
        let (floods, absences, read, turns, logs_owed) = Default::default();
        Self {
            floods,
            absences,
            started_at: now,
            read,
            turns,
            per_poll: FEWEST_PER_POLL,
            logs_owed,
            reviewed_at: now,
        }
    }

    /// `counted_part` tells how much of each exporter's records are no copies.
    pub(crate) fn handle_attributions(
        &mut self,
        collector: CollectorId,
        mut attributions: Vec<Attribution>,
        counted_part: impl Fn(IpAddr) -> f64 + Sync,
        sources: &Sources,
    ) {
        attributions.sort_by_cached_key(|attribution| attribution.target);
        let mut lent = lend(&mut self.floods.by_target, &mut attributions);
        // The windows of a cut may have been mended and read before this was resent.
        // A second that has yet to have its turn, or is to have another, needs no look.
        let is_done = |epoch: &Epoch| {
            self.read.get(epoch).is_some_and(|(_, version)| *version > 0 || !sources.is_behind)
        };
        for (flood, attributions) in &lent {
            for &Attribution { target, epoch, .. } in attributions.iter() {
                if sources.detector.has_heard(collector, epoch) != Some(true) && flood.from <= epoch {
                    let stands = (epoch..epoch + ATTRIBUTION_STANDS).filter(is_done);
                    self.floods.looks.extend(stands.map(|epoch| (epoch, target)));
                }
            }
        }
        spread(&mut lent, 4 * TARGETS, |(flood, attributions)| {
            for attribution in attributions.iter_mut() {
                if flood.from <= attribution.epoch {
                    let taken =
                        Attribution { exporters: std::mem::take(&mut attribution.exporters), ..*attribution };
                    flood.handle_attribution(collector, taken, &counted_part, sources);
                }
            }
        });
    }

    pub(crate) fn poll(&mut self, windows: &Windows, sources: &Sources) -> Read {
        if self.turns.is_empty() {
            self.begin_turns(windows, sources);
        }
        if sources.now - self.reviewed_at >= REVIEW * self.floods.by_target.len() as u32 && !sources.is_behind
        {
            self.reviewed_at = sources.now;
            self.read.retain(|epoch, _| windows.ledgers.contains_key(epoch));
            self.review_doubts(windows, sources);
        }
        let mut read = Read::default();
        let most = |due: usize| if sources.is_behind { FEWEST_PER_POLL } else { due.max(FEWEST_PER_POLL) };
        let [turns, looks] =
            MANY_PER_POLL.1.map(|one_in| (self.floods.by_target.len() / one_in).max(MANY_PER_POLL.0));
        self.take_looks(
            most(self.floods.looks.len().div_ceil(POLLS).clamp(4 * FEWEST_PER_POLL, looks)),
            windows,
            sources,
            &mut read,
        );
        self.take_turns(most(self.per_poll.min(turns)), windows, sources, &mut read);
        read
    }

    fn is_due(&self, epoch: Epoch, window: &Window, sources: &Sources) -> bool {
        let now = sources.now;
        match self.read.get(&epoch) {
            None if window.is_pending() => now - window.ends_at >= READ_OPEN,
            None => now - window.ends_at >= READ_SETTLED,
            // Windows that are being mended change all the time.
            Some(_) if window.is_pending() || sources.is_behind => false,
            Some((at, version)) => now - *at >= READ_AGAIN && *version != window.version,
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
        self.per_poll = (self.floods.by_target.len() * due.len()).div_ceil(POLLS);
        for (epoch, window) in due.into_iter().take(SECONDS_PER_POLL).rev() {
            // A replica that is behind mends nothing, so it reads the second again later.
            self.read.insert(*epoch, (sources.now, if sources.is_behind { 0 } else { window.version }));
            self.turns.push_back((*epoch, Unbounded));
        }
    }

    fn take_turns(&mut self, mut left: usize, windows: &Windows, sources: &Sources, read: &mut Read) {
        while left > 0
            && let Some((epoch, after)) = self.turns.pop_front()
        {
            let mut rest = self.floods.by_target.range((after, Unbounded)).map(|(target, _)| *target);
            let targets = Vec::from_iter(rest.by_ref().take(left));
            left -= targets.len();
            if let Some(last) = targets.last().filter(|_| rest.next().is_some()) {
                self.turns.push_front((epoch, Excluded(*last)));
            }
            if after == Unbounded && !sources.is_behind {
                read.evidence.extend(sheet::inner_rows(epoch, &self.floods, sources));
            }
            self.read_second(epoch, (&targets, after == Unbounded), windows, sources, read);
        }
    }

    /// A second that has not had its turn needs no look.
    fn take_looks(&mut self, most: usize, windows: &Windows, sources: &Sources, read: &mut Read) {
        let mut looks = Vec::new();
        self.logs_owed = self.logs_owed.saturating_sub(LOGS_PER_POLL);
        while looks.len() < most
            && self.logs_owed < LOGS_PER_POLL
            && let Some((epoch, target)) = self.floods.looks.pop_first()
        {
            if self.read.contains_key(&epoch) {
                self.logs_owed += sources.detector.breadth(target, usize::MAX) - 1;
                looks.push((epoch, target));
            }
        }
        for of_second in looks.chunk_by(|one, other| one.0 == other.0) {
            let targets = Vec::from_iter(of_second.iter().map(|(_, target)| *target));
            self.read_second(of_second[0].0, (&targets, false), windows, sources, read);
        }
    }

    fn read_second(
        &mut self,
        epoch: Epoch,
        (targets, with_customers): (&[IpNet], bool),
        windows: &Windows,
        sources: &Sources,
        read: &mut Read,
    ) {
        let Some(window) = windows.ledgers.get(&epoch) else { return };
        let mut sheet = Sheet::new(epoch, window, self.absences.of(epoch, window, sources), sources);
        sheet.add(targets, &mut self.floods);
        if with_customers {
            sheet.add_customers();
        }
        sheet.finish(read);
    }

    /// Finds the doubts that are gone although their windows have not changed: a flow cache has reported, the siblings have
    /// confirmed a silence, or the carriers have become known. They go from the start of a run of seconds, or where a sender is back.
    fn review_doubts(&mut self, windows: &Windows, sources: &Sources) {
        let (mut absences, revised) = (BTreeMap::new(), self.absences.returns.take_revised());
        let Some(oldest) = self.read.keys().next().copied() else { return };
        for (target, flood) in &self.floods.by_target {
            let mut is_gone = |epoch: &Epoch| {
                windows.ledgers.get(epoch).is_some_and(|window| {
                    let absences =
                        absences.entry(*epoch).or_insert_with(|| self.absences.of(*epoch, window, sources));
                    flood.doubt(absences.iter().enumerate(), [*epoch, sources.epoch]).lacking.is_some()
                })
            };
            for run in flood.doubted.iter() {
                let gone = (run.start.max(oldest)..run.end).take_while(&mut is_gone);
                self.floods.looks.extend(gone.map(|epoch| (epoch, *target)));
                let gone = revised.range(run.clone()).copied().filter(&mut is_gone);
                self.floods.looks.extend(gone.map(|epoch| (epoch, *target)));
            }
        }
    }
}

/// Pairs each flood with its attributions, which are in order. A delta has them for a good part of all floods, or for none.
fn lend<'a>(
    floods: &'a mut BTreeMap<IpNet, Flood>,
    attributions: &'a mut [Attribution],
) -> Vec<(&'a mut Flood, &'a mut [Attribution])> {
    let Some(range) = attributions.first().zip(attributions.last()).map(|(a, b)| a.target..=b.target) else {
        return Vec::new();
    };
    let mut floods = floods.range_mut(range).peekable();
    let pair = |own: &'a mut [Attribution]| {
        while floods.next_if(|(target, _)| **target < own[0].target).is_some() {}
        Some((floods.next_if(|(target, _)| **target == own[0].target)?.1, own))
    };
    attributions.chunk_by_mut(|one, next| one.target == next.target).filter_map(pair).collect()
}
