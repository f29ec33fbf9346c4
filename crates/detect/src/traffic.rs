//! All the windows of one shard: merging into them, when they are judged, and when they are compacted.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassSet, Count, Crossing, Epoch, Plan, Plans, RowId, Time};
use floodwall_sketch::{Block, Entry, Frozen, MalformedBlock, Snapshot};
use ipnet::IpNet;

use crate::batch::Batch;
use crate::compact::summarise;
use crate::judge::{Findings, Judge, Rules};
use crate::live::{Earlier, Live, Unit, Workspace};
use crate::packed::Origin;
use crate::profile::JUDGED;
use crate::reading::{Seen, read};
use crate::view::{Second, View};

/// A window is compacted no sooner than this after its start, when no new span looks back at it.
const LIVE_MS: i64 = 3100;
/// How long a settled window waits for late blocks: after one has come, and before that if memory allows.
const LATE_MS: i64 = 15_000;
/// A settled window is summarised when no block has come for this long, or for longer if it was compacted before.
/// Resends come to that from many collectors in turn, and each compaction costs about as much as the first.
const REST_MS: i64 = 300;
const MENDED_MS: i64 = 1000;
/// Up to this many bytes in live windows, memory allows it.
const LINGER_BYTES: usize = 64 << 20;
/// Past this many, windows that may still grow are compacted too, the largest first.
const MAX_BYTES: usize = 256 << 20;
/// Evidence older than this starts no rule.
const EVIDENCE_MS: i64 = 10_000;
/// How soon a unit is judged again: while it waits for suspects, and while it is over a limit.
const DOUBTED_MS: i64 = 10;
const MUTED_MS: i64 = 150;
/// A judgement puts off the next by a millisecond for this many pieces, so that no target can take more than
/// about a tenth of a core.
const PIECES_PER_MS: usize = 2000;

#[derive(Default)]
struct Window {
    /// Its summary is ready.
    frozen: Option<Snapshot>,
    live: Option<Box<Live>>,
    total: Count,
    floor: Count,
    settled: bool,
    /// When the newest block's records reached their collector.
    newest: Time,
    /// When the last block was merged, which for a resent one is much later.
    merged_at: Time,
    /// The summary of both parts, until the next block.
    summary: Option<Snapshot>,
    /// The summary is being made, or has been.
    handed_out: bool,
}

impl Window {
    fn is_at_rest(&self, now: Time) -> bool {
        let rested = |ms| self.settled && !(0..ms).contains(&now.ms_since(self.merged_at));
        match self.frozen {
            None => rested(REST_MS),
            Some(_) => rested(MENDED_MS) && now.ms_since(self.newest) >= LATE_MS,
        }
    }

    /// `None` if it has no live part. See [`summarise`] for `thrift`.
    fn snapshot(&mut self, thrift: u64) -> Option<Snapshot> {
        let (live, frozen, total, floor) =
            (self.live.as_mut()?.contents(), self.frozen.clone(), self.total, self.floor);
        Some(Snapshot::new(move || {
            Frozen::new(&summarise(&live, frozen.as_ref().map(Snapshot::frozen), total, floor, thrift))
        }))
    }
}

/// The merged view of one shard.
pub struct Traffic {
    plans: Plans,
    rules: Rules,
    windows: BTreeMap<Epoch, Window>,
    /// The windows that may have alarms.
    touched: BTreeSet<Epoch>,
    batch: Batch,
    work: Workspace,
    /// What to judge again and when, and whether it waits for suspects.
    agenda: BTreeMap<(Epoch, Unit), (Time, bool)>,
    seen_through: Time,
    now: Time,
}

impl Traffic {
    pub fn new(plans: Plans) -> Self {
        Self {
            plans,
            rules: Rules::default(),
            windows: BTreeMap::new(),
            touched: BTreeSet::new(),
            batch: Batch::default(),
            work: Workspace::default(),
            agenda: BTreeMap::new(),
            seen_through: Time::default(),
            now: Time::default(),
        }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.plans = plans;
    }

    /// Replaces the targets that have a rule, and what each rule matches.
    pub fn set_rules(&mut self, rules: impl IntoIterator<Item = (IpNet, ClassSet)>) {
        self.rules.clear();
        self.rules.extend(rules);
    }

    /// Adds a block, and returns how many entries it had. The caller sees to it that none is added twice.
    ///
    /// `arrived_at` is when its newest record reached the collector. A malformed block adds nothing.
    pub fn merge(
        &mut self,
        block: &Block,
        collector: u16,
        arrived_at: Time,
    ) -> Result<usize, MalformedBlock> {
        let may_shorten = self.live(block.epoch).is_none_or(Live::has_room_for_stamps);
        self.batch.decode(block, Origin::new(collector, block.epoch, arrived_at), may_shorten)?;
        self.add_batch(block.epoch, arrived_at);
        let window = self.windows.entry(block.epoch).or_default();
        window.total += block.total;
        window.floor += block.floor;
        Ok(self.batch.len())
    }

    /// Adds traffic that is judged like any other until its window is compacted, but is in no total or summary.
    pub fn add_uncounted(&mut self, epoch: Epoch, entries: &[Entry], collector: u16, arrived_at: Time) {
        self.batch.fill(entries, Origin::new(collector, epoch, arrived_at).uncounted());
        self.add_batch(epoch, arrived_at);
    }

    fn add_batch(&mut self, epoch: Epoch, arrived_at: Time) {
        let live = self.windows.get_mut(&epoch).and_then(|window| window.live.take());
        let live = live.unwrap_or_else(|| self.begin(epoch));
        let window = self.windows.entry(epoch).or_default();
        window.live.insert(live).add(&self.batch, &mut self.work);
        window.newest = window.newest.max(arrived_at);
        window.merged_at = self.now;
        (window.summary, window.handed_out) = (None, false);
        self.touched.insert(epoch);
        if let Some(next) = epoch.checked_add(1)
            && let Some(live) = self.windows.get_mut(&next).and_then(|window| window.live.as_mut())
        {
            live.add_earlier(&self.batch, &mut self.work);
            self.touched.insert(next);
        }
    }

    fn begin(&self, epoch: Epoch) -> Box<Live> {
        let plan = self.plans.at(epoch);
        Box::new(Live::new(plan.clone(), self.earlier(epoch, plan)))
    }

    /// What is known of the second before `epoch`, which is kept under `plan`.
    fn earlier(&self, epoch: Epoch, plan: &Plan) -> Earlier<'_> {
        let before = epoch.saturating_sub(1);
        if self.windows.range(before..=epoch).any(|(_, window)| window.frozen.is_some()) {
            return Earlier::Unknown;
        }
        match self.live(before) {
            Some(live) if live.plan.version == plan.version => Earlier::Live(live),
            Some(_) => Earlier::Unknown,
            None => Earlier::Empty,
        }
    }

    fn live(&self, epoch: Epoch) -> Option<&Live> {
        self.windows.get(&epoch)?.live.as_deref()
    }

    /// Judges whatever may have crossed a limit. Call it after each batch of merges, and every 25 ms or so.
    ///
    /// A crossing comes again, a few times a second, while its traffic goes on and no rule answers it.
    /// `seen_through` is the time up to which every collector has heard from every exporter.
    pub fn poll_crossings(&mut self, now: Time, seen_through: Time) -> Vec<Crossing> {
        (self.now, self.seen_through) = (now, seen_through);
        let mut due = Vec::new();
        for epoch in std::mem::take(&mut self.touched) {
            // Old resends can start no rule. Their alarms stay on, in case newer records come to the same spans.
            let mut spanned = self.windows.range(epoch.saturating_sub(1)..=epoch);
            if spanned.any(|(_, window)| now.ms_since(window.newest) <= EVIDENCE_MS) {
                due.extend(self.take_alarms(epoch).into_iter().map(|unit| (epoch, unit)));
            }
        }
        // A time over a second ahead was set before a step of the clock.
        let is_due = |at: Time| !(1..=1000).contains(&at.ms_since(now));
        for ((epoch, unit), (_, doubted)) in self.agenda.extract_if(.., |_, (at, _)| is_due(*at)) {
            let Some(live) = self.windows.get_mut(&epoch).and_then(|window| window.live.as_mut()) else {
                continue;
            };
            if doubted || live.watch(unit).changed {
                due.push((epoch, unit));
            } else {
                live.unmute(unit);
            }
        }
        due.sort_unstable();
        due.dedup();
        let mut crossings: Vec<_> =
            due.into_iter().flat_map(|(epoch, unit)| self.judge(epoch, unit)).collect();
        crossings.retain(|crossing| now.ms_since(crossing.arrived_at) <= EVIDENCE_MS);
        crossings
    }

    /// The units of a window whose rooms have run out, less those that their quarters give a new one.
    fn take_alarms(&mut self, epoch: Epoch) -> Vec<Unit> {
        let Some(mut live) = self.windows.get_mut(&epoch).and_then(|window| window.live.take()) else {
            return Vec::new();
        };
        let (earlier, mut alarms) = (self.earlier(epoch, &live.plan), std::mem::take(&mut live.alarms));
        alarms.retain(|unit| {
            let Some(room) = live.room_by_quarters(*unit, earlier) else { return true };
            live.watch_mut(*unit).renew(room);
            false
        });
        self.windows.entry(epoch).or_default().live = Some(live);
        alarms
    }

    fn judge(&mut self, epoch: Epoch, unit: Unit) -> Vec<Crossing> {
        let Some(live) = self.live(epoch) else { return Vec::new() };
        let (row, subnet) = live.subject(unit);
        let mut judge = self.judge_for(&live.plan, row, epoch, live.doubted_since.get(&unit).copied());
        let (room, hosts) = match subnet {
            Some(subnet) => judge.cell(subnet),
            None => (judge.row(), None),
        };
        let found = judge.found;
        let Some(window) = self.windows.get_mut(&epoch) else { return Vec::new() };
        let Some(live) = &mut window.live else { return Vec::new() };
        if let Some(hosts) = &hosts {
            live.set_host_rooms(unit, hosts);
        }
        let watch = live.watch_mut(unit);
        watch.renew(room);
        watch.changed = false;
        if found.doubted {
            live.doubted_since.entry(unit).or_insert(self.now);
        }
        if found.muted {
            let doubted = found.doubted && self.now.ms_since(window.newest) < EVIDENCE_MS;
            let pause = if doubted { DOUBTED_MS } else { MUTED_MS }.max((found.work / PIECES_PER_MS) as i64);
            self.agenda.insert((epoch, unit), (self.now.plus_ms(pause.min(500)), doubted));
        }
        found.crossings
    }

    fn judge_for<'a>(
        &'a self,
        plan: &'a Plan,
        row: RowId,
        epoch: Epoch,
        doubted_since: Option<Time>,
    ) -> Judge<'a> {
        let seconds = std::array::from_fn(|place| {
            let window = self.windows.get(&epoch.saturating_add(place as Epoch - JUDGED as Epoch));
            window.map_or_else(Second::default, |window| Second {
                live: window.live.as_deref(),
                frozen: window.frozen.as_ref().map(Snapshot::frozen),
                floor: window.floor,
            })
        });
        let view = View::new(plan.customers.row(row), row, plan.version, epoch, seconds);
        Judge {
            view,
            rules: &self.rules,
            now: self.now,
            seen_through: self.seen_through,
            doubted_since,
            found: Findings::default(),
        }
    }

    /// How a target fared in one second. Nothing is seen of one that no row covers.
    pub fn reading(&self, target: IpNet, epoch: Epoch) -> Seen {
        let plan = self.plans.at(epoch);
        let row = plan.customers.covering(target);
        row.map_or_else(Seen::default, |row| read(&mut self.judge_for(plan, row, epoch, None), target))
    }

    /// The total of a window's [`Summary`], without the work of making it.
    pub fn total(&self, epoch: Epoch) -> Count {
        self.windows.get(&epoch).map_or(Count::ZERO, |window| window.total)
    }

    /// A window as it is now, which is empty if nothing was merged.
    pub fn snapshot(&mut self, epoch: Epoch) -> Snapshot {
        let snapshot = self.windows.get_mut(&epoch).and_then(|window| {
            window.summary = window.summary.take().or_else(|| window.snapshot(1));
            window.summary.clone().or_else(|| window.frozen.clone())
        });
        snapshot.unwrap_or_default()
    }

    /// Says that nothing more is expected for a window, so it may be compacted. Late blocks still merge.
    pub fn settle(&mut self, epoch: Epoch) {
        self.windows.entry(epoch).or_default().settled = true;
    }

    /// Replaces a window with a summary from elsewhere.
    pub fn restore(&mut self, epoch: Epoch, frozen: Frozen) {
        let (total, floor) = (frozen.total(), frozen.floor());
        self.windows.insert(
            epoch,
            Window { frozen: Some(Snapshot::ready(frozen)), total, floor, ..Window::default() },
        );
        self.agenda.retain(|(other, _), _| *other != epoch);
    }

    /// Compacts the windows that are due. Call it every 100 ms or so.
    ///
    /// A window waits for its summary. The caller has that made, on any thread, for the snapshot that is returned.
    #[must_use]
    pub fn tidy(&mut self, now: Time) -> Option<Snapshot> {
        self.now = now;
        let sizes =
            self.windows.iter().filter_map(|(epoch, window)| Some((*epoch, window.live.as_ref()?.size())));
        let sizes: Vec<_> = sizes.collect();
        let mut size: usize = sizes.iter().map(|(_, size)| size).sum();
        let age_ms = |epoch| now.ms_since(Time::start_of(epoch));
        let mut largest = None;
        for (epoch, own) in sizes.iter().copied().filter(|(epoch, _)| age_ms(*epoch) >= LIVE_MS) {
            let lingers = size <= LINGER_BYTES && age_ms(epoch) < LATE_MS;
            let window = &self.windows[&epoch];
            let summary = window.summary.clone().filter(Snapshot::is_ready);
            if let Some(summary) = summary.filter(|_| !lingers && self.is_done(epoch, window, now)) {
                self.compact(epoch, summary);
                size -= own;
            } else {
                largest = largest.max(Some((own >> 24, -epoch)));
            }
        }
        if let Some((_, epoch)) = largest.filter(|_| size > MAX_BYTES)
            && let Some(summary) = self.windows.get_mut(&-epoch).and_then(|window| window.snapshot(4))
        {
            self.compact(-epoch, summary);
        }

        let wants_summary =
            |window: &Window| window.live.is_some() && window.is_at_rest(now) && !window.handed_out;
        let (&epoch, window) = self.windows.iter_mut().find(|(_, window)| wants_summary(window))?;
        window.handed_out = true;
        Some(self.snapshot(epoch))
    }

    /// Whether no span that covers a window is likely to be judged again.
    fn is_done(&self, epoch: Epoch, window: &Window, now: Time) -> bool {
        let next_settled = self.windows.get(&(epoch + 1)).is_none_or(|next| next.settled);
        let doubted =
            self.agenda.range((epoch, Unit::Cell(0))..(epoch + 2, Unit::Cell(0))).any(|(_, due)| due.1);
        window.is_at_rest(now) && next_settled && !doubted
    }

    fn compact(&mut self, epoch: Epoch, summary: Snapshot) {
        let Some(window) = self.windows.get_mut(&epoch) else { return };
        summary.frozen();
        (window.frozen, window.summary) = (Some(summary), None);
        if let Some(live) = window.live.take() {
            live.retire(&mut self.work);
        }
        self.agenda.retain(|(other, _), _| *other != epoch);
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        self.windows = self.windows.split_off(&epoch);
        self.touched = self.touched.split_off(&epoch);
    }
}
