//! All the windows of one shard: merging into them, when they are judged, and when they are compacted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use floodwall_model::{ClassSet, Count, Crossing, Epoch, Plan, Plans, RowId, Time};
use floodwall_sketch::{Block, Frozen, MalformedBlock, MalformedSummary, Summary};
use ipnet::IpNet;

use crate::compact::summarise;
use crate::judge::{Findings, Hosts, Judge, Rules};
use crate::live::{Earlier, Live, Unit};
use crate::log::Origin;
use crate::profile::JUDGED;
use crate::reading::{Seen, read};
use crate::room::{BUCKETS, Room};
use crate::view::{Second, View};

/// A window is compacted no sooner than this after its start, when no new span looks back at it.
const LIVE_MS: i64 = 3100;
/// How long a settled window waits for late blocks: after one has come, and before that if memory allows.
const LATE_MS: i64 = 15_000;
/// A compacted window that has grown again is compacted when no block has come for this long. Resends come to
/// it from many collectors in turn, and each compaction costs about as much as the first.
const MENDED_MS: i64 = 1000;
/// Up to this many entries, memory allows it.
const LINGER_BUDGET: usize = 4 << 20;
/// Past this many entries (of 16 bytes), windows that may still grow are compacted too, the largest first.
const ENTRY_BUDGET: usize = 16 << 20;
/// The most entries that wait to be appended together.
const STAGE: usize = 1 << 17;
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
    frozen: Option<Frozen>,
    live: Option<Box<Live>>,
    total: Count,
    floor: Count,
    settled: bool,
    /// When the newest block's records reached their collector.
    newest: Time,
    /// When the last block was merged.
    merged_at: Time,
    /// The summary of both parts, until the next block.
    summary: Option<Frozen>,
}

/// The merged view of one shard.
pub struct Traffic {
    plans: Plans,
    rules: Rules,
    windows: BTreeMap<Epoch, Window>,
    /// The windows that may have alarms.
    touched: BTreeSet<Epoch>,
    /// The windows that have staged entries.
    staged: BTreeSet<Epoch>,
    /// What to judge again and when, and whether it waits for suspects.
    agenda: BTreeMap<(Epoch, Unit), (Time, bool)>,
    spare: Option<Box<Live>>,
    /// The third of each second in which this replica compacts.
    turn: i64,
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
            staged: BTreeSet::new(),
            agenda: BTreeMap::new(),
            spare: None,
            turn: 0,
            seen_through: Time::default(),
            now: Time::default(),
        }
    }

    /// Says which of its shard's three replicas this is, so that they do not all pause to compact at once.
    pub fn set_replica(&mut self, replica: usize) {
        self.turn = (replica % 3) as i64;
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
        let mut live = self.windows.get_mut(&block.epoch).and_then(|window| window.live.take());
        let live_part = live.get_or_insert_with(|| self.begin(block.epoch));
        let added = live_part.stage.add(block, Origin::new(collector, block.epoch, arrived_at));
        let full = live_part.stage.len() >= STAGE;
        let window = self.windows.entry(block.epoch).or_default();
        window.live = live;
        let entries = added?;
        window.total += block.total;
        window.floor += block.floor;
        window.newest = window.newest.max(arrived_at);
        window.merged_at = self.now;
        window.summary = None;
        self.staged.insert(block.epoch);
        if full {
            self.flush();
        }
        Ok(entries)
    }

    fn begin(&mut self, epoch: Epoch) -> Box<Live> {
        let plan = self.plans.at(epoch);
        let spare = self.spare.take().filter(|spare| spare.plan.version == plan.version);
        let mut live = spare.unwrap_or_else(|| Box::new(Live::new(plan.clone())));
        let before = epoch.saturating_sub(1);
        let compacted = self.windows.range(before..=epoch).any(|(_, window)| window.frozen.is_some());
        let earlier = self.windows.get(&before).and_then(|window| window.live.as_deref());
        live.begin(if compacted { Earlier::Unknown } else { earlier.map_or(Earlier::Empty, Earlier::Live) });
        live
    }

    /// Appends the merged blocks to the logs, which is cheaper the more have gathered. Every method that needs
    /// it and can, calls it.
    pub fn flush(&mut self) {
        for epoch in std::mem::take(&mut self.staged) {
            let next = epoch.saturating_add(1);
            let mut lives = self
                .windows
                .range_mut(epoch..=next)
                .filter_map(|(at, window)| Some((*at, window.live.as_deref_mut()?)));
            if let Some((_, live)) = lives.next().filter(|(at, _)| *at == epoch) {
                live.flush(lives.next().map(|(_, next)| next));
                self.touched.extend([epoch, next]);
            }
        }
    }

    /// Judges whatever may have crossed a limit. Call it after each batch of merges, and every 25 ms or so.
    ///
    /// A crossing comes again, a few times a second, while its traffic goes on and no rule answers it.
    /// `seen_through` is the time up to which every collector has heard from every exporter.
    pub fn poll_crossings(&mut self, now: Time, seen_through: Time) -> Vec<Crossing> {
        (self.now, self.seen_through) = (now, seen_through);
        let mut due = Vec::new();
        self.flush();
        for epoch in std::mem::take(&mut self.touched) {
            let live = self.windows.get_mut(&epoch).and_then(|window| window.live.as_mut());
            due.extend(live.into_iter().flat_map(|live| live.alarms.drain(..)).map(|unit| (epoch, unit)));
        }
        // A time over a second ahead was set before a step of the clock.
        let is_due = |at: Time| !(1..=1000).contains(&at.ms_since(now));
        for ((epoch, unit), (_, doubted)) in self.agenda.extract_if(.., |_, (at, _)| is_due(*at)) {
            let Some(live) = self.windows.get_mut(&epoch).and_then(|window| window.live.as_mut()) else {
                continue;
            };
            if doubted || live.watch_mut(unit).changed {
                due.push((epoch, unit));
            } else {
                unmute(live, unit);
            }
        }
        due.sort_unstable();
        due.dedup();
        let mut crossings: Vec<_> =
            due.into_iter().flat_map(|(epoch, unit)| self.judge(epoch, unit)).collect();
        crossings.retain(|crossing| now.ms_since(crossing.arrived_at) <= EVIDENCE_MS);
        crossings
    }

    fn judge(&mut self, epoch: Epoch, unit: Unit) -> Vec<Crossing> {
        let Some(live) = self.windows.get(&epoch).and_then(|window| window.live.as_ref()) else {
            return Vec::new();
        };
        let doubted_since = live.doubted_since.get(&unit).copied();
        let mut rooms = [Room::default(); BUCKETS];
        let (room, hosts, found) = match unit {
            Unit::Cell(place) => {
                let cell = &live.cells[place as usize];
                let mut judge = self.judge_for(&live.plan, cell.row, epoch, doubted_since);
                let (room, hosts) = judge.cell(cell.target, &mut rooms);
                (room, Some((place, hosts)), judge.found)
            }
            Unit::Row(place) => {
                let row = &live.rows[place as usize];
                let mut judge = self.judge_for(&live.plan, row.row, epoch, doubted_since);
                (judge.row(), None, judge.found)
            }
        };
        let Some(window) = self.windows.get_mut(&epoch) else { return Vec::new() };
        let Some(live) = &mut window.live else { return Vec::new() };
        match hosts {
            Some((place, Hosts::Shared(room))) => live.cells[place as usize].hosts.share(room),
            Some((place, Hosts::Each)) => live.cells[place as usize].hosts.set_each(&rooms),
            None => {}
        }
        let watch = live.watch_mut(unit);
        (watch.room, watch.alarmed, watch.changed) = (room, false, false);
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
                frozen: window.frozen.as_ref(),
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

    /// How a target fared in one second, as of the last `flush`. Nothing is seen of one that no row covers.
    pub fn reading(&self, target: IpNet, epoch: Epoch) -> Seen {
        let plan = self.plans.at(epoch);
        let row = plan.customers.covering(target);
        row.map_or_else(Seen::default, |row| read(&mut self.judge_for(plan, row, epoch, None), target))
    }

    /// The total of a window's [`Summary`], without the work of making it.
    pub fn total(&self, epoch: Epoch) -> Count {
        self.windows.get(&epoch).map_or(Count::ZERO, |window| window.total)
    }

    /// Whether a window's [`Summary`] is at hand, so that asking for it costs nothing.
    pub fn has_summary(&self, epoch: Epoch) -> bool {
        self.windows.get(&epoch).is_none_or(|window| window.live.is_none() || window.summary.is_some())
    }

    /// A window's encoded [`Summary`], which is empty if nothing was merged.
    pub fn summary(&mut self, epoch: Epoch) -> Bytes {
        self.flush();
        match self.windows.get_mut(&epoch) {
            Some(Window { live: Some(live), frozen, total, floor, summary, .. }) => {
                let make = || Frozen::new(&summarise(live, frozen.as_ref(), *total, *floor, 1));
                summary.get_or_insert_with(make).bytes().clone()
            }
            Some(Window { frozen: Some(frozen), .. }) => frozen.bytes().clone(),
            _ => Summary::default().encode(),
        }
    }

    /// Says that nothing more is expected for a window, so it may be compacted. Late blocks still merge.
    pub fn settle(&mut self, epoch: Epoch) {
        self.windows.entry(epoch).or_default().settled = true;
    }

    /// Replaces a window with a summary from elsewhere.
    pub fn restore(&mut self, epoch: Epoch, summary: Bytes) -> Result<(), MalformedSummary> {
        let frozen = Frozen::new(&Summary::decode(&summary)?);
        let (total, floor) = (frozen.total(), frozen.floor());
        self.windows.insert(epoch, Window { frozen: Some(frozen), total, floor, ..Window::default() });
        self.agenda.retain(|(other, _), _| *other != epoch);
        Ok(())
    }

    /// Compacts a window if one is due. Call it every 100 ms or so: it does one at a time, to keep pauses short.
    pub fn tidy(&mut self, now: Time) {
        self.flush();
        let live = self
            .windows
            .iter()
            .filter_map(|(epoch, window)| Some((*epoch, window, window.live.as_ref()?.size())));
        let old = live.clone().filter(|(epoch, ..)| now.ms_since(Time::start_of(*epoch)) >= LIVE_MS);
        let size: usize = live.map(|(.., size)| size).sum();
        let lingers = |epoch| size <= LINGER_BUDGET && now.ms_since(Time::start_of(epoch)) < LATE_MS;
        let done =
            old.clone().filter(|(epoch, window, _)| !lingers(*epoch) && self.is_done(*epoch, window, now));
        let done: Vec<_> = done.take(2).collect();
        let my_turn = now.0.rem_euclid(1000) * 3 / 1000 == self.turn;
        if let Some((epoch, ..)) = done.first().filter(|_| my_turn || done.len() > 1) {
            self.compact(*epoch, 1);
        } else if size > ENTRY_BUDGET
            && let Some((epoch, ..)) = old.max_by_key(|(epoch, _, size)| (*size >> 20, -epoch))
        {
            self.compact(epoch, 4);
        }
    }

    /// Whether no span that covers a window is likely to be judged again.
    fn is_done(&self, epoch: Epoch, window: &Window, now: Time) -> bool {
        let next_settled = self.windows.get(&(epoch + 1)).is_none_or(|next| next.settled);
        let doubted =
            self.agenda.range((epoch, Unit::Cell(0))..(epoch + 2, Unit::Cell(0))).any(|(_, due)| due.1);
        let mended = !(0..MENDED_MS).contains(&now.ms_since(window.merged_at));
        let idle = window.frozen.is_none() || (mended && now.ms_since(window.newest) >= LATE_MS);
        window.settled && next_settled && idle && !doubted
    }

    fn compact(&mut self, epoch: Epoch, thrift: u64) {
        let Some(window) = self.windows.get_mut(&epoch) else { return };
        let Some(live) = window.live.take() else { return };
        let make =
            || Frozen::new(&summarise(&live, window.frozen.as_ref(), window.total, window.floor, thrift));
        window.frozen = Some(window.summary.take().filter(|_| thrift == 1).unwrap_or_else(make));
        self.agenda.retain(|(other, _), _| *other != epoch);
        if self.spare.is_none() && live.plan.version == self.plans.newest().version {
            self.spare = live.recycled();
        }
    }

    pub fn forget_before(&mut self, epoch: Epoch) {
        self.windows = self.windows.split_off(&epoch);
        self.touched = self.touched.split_off(&epoch);
    }
}

/// Leaves a unit no room, so that its next entry has it judged.
fn unmute(live: &mut Live, unit: Unit) {
    live.watch_mut(unit).room = Room::default();
    if let Unit::Cell(place) = unit {
        live.cells[place as usize].hosts.share(Room::default());
    }
}
