//! The part of a window that is still kept entry by entry.

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Level, Limit, Plan, Row, RowId, Time, Volume, subnet_key};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::log::{Log, Packed};
use crate::room::{HostRooms, Room, Scale};
use crate::stage::{Stage, Staged};

/// What is judged as a whole, by its place in a [`Live`]. Cells sort first, so they are judged first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unit {
    /// A subnet and its hosts.
    Cell(u32),
    /// A row of several subnets.
    Row(u32),
}

/// What cells and rows both keep between judgements. Rooms are for the spans that end in this second.
#[derive(Debug)]
pub(crate) struct Watch {
    scale: Scale,
    pub(crate) room: Room,
    /// Some room has run out, and it is on the list to be judged.
    pub(crate) alarmed: bool,
    /// Entries came since it was last judged.
    pub(crate) changed: bool,
}

/// One row's part of one subnet. What merging an IPv4 entry needs is in the first cache line.
#[derive(Debug)]
#[repr(C, align(64))]
pub(crate) struct Cell {
    pub(crate) watch: Watch,
    host_scale: Scale,
    /// The place of its row in `Live::rows`, or `NARROW`.
    wide: u32,
    pub(crate) hosts: HostRooms,
    pub(crate) log: Log,
    pub(crate) row: RowId,
    pub(crate) target: IpNet,
}

/// The cell is its row's only one.
const NARROW: u32 = u32::MAX;

/// A row of several subnets.
#[derive(Debug)]
pub(crate) struct WideRow {
    pub(crate) watch: Watch,
    pub(crate) total: Volume,
    pub(crate) row: RowId,
    pub(crate) cells: Vec<u32>,
}

/// No customer owns the entry's address under this window's plan.
const NOWHERE: u32 = u32::MAX;

/// What is known of the second before a new one.
#[derive(Clone, Copy)]
pub(crate) enum Earlier<'a> {
    Empty,
    Live(&'a Live),
    /// It, or the new second itself, has a compacted part.
    Unknown,
}

pub(crate) struct Live {
    pub(crate) plan: Arc<Plan>,
    pub(crate) cells: Vec<Cell>,
    pub(crate) rows: Vec<WideRow>,
    cell_places: HashMap<(RowId, u64), u32, FixedState>,
    row_places: HashMap<RowId, u32, FixedState>,
    pub(crate) alarms: Vec<Unit>,
    /// When each unit was first over its limit while narrower targets might still explain that.
    pub(crate) doubted_since: BTreeMap<Unit, Time>,
    has_class_limits: bool,
    /// The room of a target that has had no traffic yet.
    fresh_room: Room,
    pub(crate) stage: Stage,
    /// The cell of each entry of the run being appended.
    places: Vec<u32>,
    entries: usize,
}

impl Watch {
    fn new(scale: Scale, room: Room) -> Self {
        Self { scale, room, alarmed: false, changed: false }
    }

    /// Takes traffic off the room. True if that raises the alarm, as it also does if a host had no room.
    #[inline]
    fn take(&mut self, volume: Volume, host_had_room: bool) -> bool {
        let raised = !(self.room.take(self.scale.load(volume)) & host_had_room) && !self.alarmed;
        self.alarmed |= raised;
        self.changed = true;
        raised
    }
}

impl Live {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        let (cell_places, row_places) = Default::default();
        Self {
            plan,
            cells: Vec::new(),
            rows: Vec::new(),
            cell_places,
            row_places,
            alarms: Vec::new(),
            doubted_since: BTreeMap::new(),
            has_class_limits: false,
            fresh_room: Room::default(),
            stage: Stage::default(),
            places: Vec::new(),
            entries: 0,
        }
    }

    /// Makes this ready for a later second. Traffic changes little between seconds, so the cells and their
    /// memory are worth keeping, unless most went unused.
    pub(crate) fn recycled(mut self: Box<Self>) -> Option<Box<Self>> {
        let used = self.cells.iter().filter(|cell| cell.log.len() > 0).count();
        if used * 2 < self.cells.len() {
            return None;
        }
        self.cells.iter_mut().for_each(|cell| cell.log.clear());
        self.alarms.clear();
        self.doubted_since.clear();
        self.entries = 0;
        Some(self)
    }

    /// Sets the rooms for a second that has had no entry yet.
    ///
    /// Every span that ends in it has so far only traffic of the second before, so the rooms that that one ended
    /// with still hold. Without them, every cell would have to be judged at the top of every second. If the
    /// second before is `Unknown`, there is no room and they are.
    pub(crate) fn begin(&mut self, earlier: Earlier<'_>) {
        let earlier = match earlier {
            Earlier::Live(live) if live.plan.version != self.plan.version => Earlier::Unknown,
            earlier => earlier,
        };
        self.fresh_room = if matches!(earlier, Earlier::Unknown) { Room::default() } else { Room::FULL };
        for row in &mut self.rows {
            (row.watch, row.total) = (Watch::new(row.watch.scale, self.fresh_room), Volume::ZERO);
        }
        let mut inherited = vec![false; self.cells.len()];
        if let Earlier::Live(earlier) = earlier {
            for from in earlier.cells.iter().filter(|cell| cell.log.len() > 0) {
                let place = self.place_of(from.row, from.target.addr()) as usize;
                let cell = &mut self.cells[place];
                cell.watch = Watch::new(cell.watch.scale, from.watch.room.carried_over());
                cell.hosts.inherit(&from.hosts);
                if let Some(row) = self.rows.get_mut(cell.wide as usize) {
                    row.watch.room = earlier.rows[from.wide as usize].watch.room.carried_over();
                }
                inherited.get_mut(place).into_iter().for_each(|inherited| *inherited = true);
            }
        }
        for (cell, _) in self.cells.iter_mut().zip(inherited).filter(|(_, inherited)| !inherited) {
            cell.watch = Watch::new(cell.watch.scale, self.fresh_room);
            cell.hosts.share(self.fresh_room);
        }
    }

    /// Its memory, in entries. A cell with its rooms takes as much as about thirty.
    pub(crate) fn size(&self) -> usize {
        self.entries + 30 * self.cells.len()
    }

    pub(crate) fn cell(&self, row: RowId, address: IpAddr) -> Option<&Cell> {
        self.cell_places.get(&(row, subnet_key(address))).map(|place| &self.cells[*place as usize])
    }

    pub(crate) fn wide_row(&self, row: RowId) -> Option<&WideRow> {
        self.row_places.get(&row).map(|place| &self.rows[*place as usize])
    }

    pub(crate) fn watch_mut(&mut self, unit: Unit) -> &mut Watch {
        match unit {
            Unit::Cell(place) => &mut self.cells[place as usize].watch,
            Unit::Row(place) => &mut self.rows[place as usize].watch,
        }
    }

    /// Appends the staged entries. The spans that end in the `next` second cover them too, so they also come off
    /// its rooms.
    pub(crate) fn flush(&mut self, mut next: Option<&mut Self>) {
        let mut stage = std::mem::take(&mut self.stage);
        for run in stage.runs() {
            self.for_each_located(run, &stage, |live, place, staged| {
                let volume = staged.packed.tally(&stage.large).count.volume();
                live.cells[place as usize].log.push(staged, &stage);
                live.take_room(place, staged.packed, volume, volume);
            });
            if let Some(next) = &mut next {
                next.for_each_located(run, &stage, |next, place, staged| {
                    next.take_room(
                        place,
                        staged.packed,
                        staged.packed.tally(&stage.large).count.volume(),
                        Volume::ZERO,
                    );
                });
            }
        }
        self.entries += stage.len();
        stage.clear();
        self.stage = stage;
    }

    /// Calls `each` with every entry that a customer owns, and its cell.
    ///
    /// Each step towards a cell's log can miss the cache. Short loops over the whole run, a step at a time, let the
    /// processor wait for dozens of misses at once.
    #[inline]
    fn for_each_located(
        &mut self,
        run: &[Staged],
        stage: &Stage,
        mut each: impl FnMut(&mut Self, u32, &Staged),
    ) {
        let mut places = std::mem::take(&mut self.places);
        places.clear();
        places.extend(
            run.iter().map(|staged| self.plan.customers.owner(stage.address(staged)).unwrap_or(NOWHERE)),
        );
        for (place, staged) in places.iter_mut().zip(run).filter(|(row, _)| **row != NOWHERE) {
            *place = self.place_of(*place, stage.address(staged));
        }
        let cells = || {
            places
                .iter()
                .zip(run)
                .filter_map(|(place, staged)| Some((self.cells.get(*place as usize)?, staged)))
        };
        black_box(cells().fold(0, |sum, (cell, _)| sum ^ cell.wide));
        black_box(cells().fold(0, |sum, (cell, staged)| {
            sum ^ u16::from(cell.log.touch()) ^ cell.hosts.touch(staged.packed.bucket())
        }));
        for (place, staged) in places.iter().zip(run).filter(|(place, _)| **place != NOWHERE) {
            each(self, *place, staged);
        }
        self.places = places;
    }

    #[inline(always)]
    fn take_room(&mut self, place: u32, entry: Packed, volume: Volume, counted: Volume) {
        if entry.kind().trusted() {
            return;
        }
        let cell = &mut self.cells[place as usize];
        let by_class =
            if self.has_class_limits { &self.plan.customers.row(cell.row).limits.by_class[..] } else { &[] };
        let host_load = cell.host_scale.host_load(by_class, entry.kind().class(), volume);
        let host_had_room = !entry.listed() || cell.hosts.take(entry.bucket(), host_load);
        if cell.watch.take(volume, host_had_room) {
            self.alarms.push(Unit::Cell(place));
        }
        let place = cell.wide;
        if let Some(row) = self.rows.get_mut(place as usize) {
            row.total += counted;
            if row.watch.take(volume, true) {
                self.alarms.push(Unit::Row(place));
            }
        }
    }

    #[inline]
    fn place_of(&mut self, row: RowId, address: IpAddr) -> u32 {
        match self.cell_places.get(&(row, subnet_key(address))) {
            Some(cell) => *cell,
            None => self.add_cell(row, address),
        }
    }

    #[cold]
    fn add_cell(&mut self, id: RowId, address: IpAddr) -> u32 {
        let row: &Row = self.plan.customers.row(id);
        let (target, place) = (row.target(Level::Subnet, address), self.cells.len() as u32);
        let wide = (target != row.prefix).then(|| {
            let wide = *self.row_places.entry(id).or_insert_with(|| {
                let watch = Watch::new(Scale::of(row.limits.prefix), self.fresh_room);
                self.rows.push(WideRow { watch, total: Volume::ZERO, row: id, cells: Vec::new() });
                self.rows.len() as u32 - 1
            });
            self.rows[wide as usize].cells.push(place);
            wide
        });
        // A subnet of one address is judged as a host.
        let single = target.prefix_len() == target.max_prefix_len();
        let limit = if single { Limit { pps: u64::MAX, bps: u64::MAX } } else { row.limit(target) };
        let mut hosts = HostRooms::default();
        hosts.share(self.fresh_room);
        self.has_class_limits |= !row.limits.by_class.is_empty();
        self.cells.push(Cell {
            log: Log::default(),
            hosts,
            watch: Watch::new(Scale::of(limit), self.fresh_room),
            host_scale: Scale::of(host_limit(row)),
            wide: wide.unwrap_or(NARROW),
            row: id,
            target,
        });
        self.cell_places.insert((id, subnet_key(address)), place);
        place
    }
}

/// The limit on all the traffic of any one of a row's hosts.
pub(crate) fn host_limit(row: &Row) -> Limit {
    row.limit(row.prefix.addr().into())
}
