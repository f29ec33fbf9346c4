//! The part of a window that is still kept entry by entry.

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Level, Limit, Plan, Row, RowId, Time, Volume, subnet_key};
use floodwall_sketch::Entry;
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::log::{Log, Origin, bucket_of};
use crate::room::{HostRooms, Room, Scale};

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

/// An entry of a block with its cell, for which its row's number stands in at first.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    entry: u32,
    cell: u32,
    bucket: u8,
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
    pub(crate) entries: usize,
}

impl Watch {
    fn new(scale: Scale) -> Self {
        Self { scale, room: Room::default(), alarmed: false, changed: false }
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
            entries: 0,
        }
    }

    /// Makes this ready for a later second. Traffic changes little between seconds, so the cells and their
    /// memory are worth keeping, unless most went unused.
    pub(crate) fn recycled(mut self) -> Option<Self> {
        let used = self.cells.iter().filter(|cell| cell.log.len() > 0).count();
        if used * 2 < self.cells.len() {
            return None;
        }
        for cell in &mut self.cells {
            cell.log.clear();
            cell.hosts.empty();
            cell.watch = Watch::new(cell.watch.scale);
        }
        for row in &mut self.rows {
            (row.watch, row.total) = (Watch::new(row.watch.scale), Volume::ZERO);
        }
        self.alarms.clear();
        self.doubted_since.clear();
        self.entries = 0;
        Some(self)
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

    /// Appends entries. Those for addresses that this plan gives to no customer are left out.
    pub(crate) fn append(&mut self, entries: &[Entry], origin: Origin, places: &mut Vec<Place>) {
        self.locate(entries, places);
        for Place { entry, cell, bucket } in places.iter().copied() {
            let entry = &entries[entry as usize];
            self.cells[cell as usize].log.push(entry, bucket, origin);
            self.take_room(cell, entry, bucket, entry.tally.count.volume());
        }
        self.entries += entries.len();
    }

    /// Takes off the room for entries of the second before, since the spans that end in this one cover it.
    pub(crate) fn note_earlier(&mut self, entries: &[Entry], places: &mut Vec<Place>) {
        self.locate(entries, places);
        for Place { entry, cell, bucket } in places.iter().copied() {
            self.take_room(cell, &entries[entry as usize], bucket, Volume::ZERO);
        }
    }

    /// Finds each entry's cell, and brings what merging will touch into the cache.
    ///
    /// Nearly every entry misses the cache several times, each miss waiting for the last. Short loops over the
    /// whole block, a step at a time, let the processor wait for dozens of misses at once.
    fn locate(&mut self, entries: &[Entry], places: &mut Vec<Place>) {
        places.clear();
        for (index, entry) in (0..).zip(entries) {
            let row = self.plan.customers.owner(entry.address);
            places.extend(row.map(|row| Place { entry: index, cell: row, bucket: bucket_of(entry.address) }));
        }
        for place in places.iter_mut() {
            let (row, address) = (place.cell, entries[place.entry as usize].address);
            place.cell = match self.cell_places.get(&(row, subnet_key(address))) {
                Some(cell) => *cell,
                None => self.add_cell(row, address),
            };
        }
        let cells = || places.iter().map(|place| (&self.cells[place.cell as usize], place.bucket));
        black_box(cells().fold(0, |sum, (cell, _)| sum ^ cell.wide));
        black_box(cells().fold(0, |sum, (cell, _)| sum ^ cell.log.touch()));
        black_box(cells().fold(0, |sum, (cell, bucket)| sum ^ cell.hosts.touch(bucket)));
    }

    #[inline]
    fn take_room(&mut self, place: u32, entry: &Entry, bucket: u8, counted: Volume) {
        if entry.kind.trusted() {
            return;
        }
        let (cell, volume) = (&mut self.cells[place as usize], entry.tally.count.volume());
        let by_class =
            if self.has_class_limits { &self.plan.customers.row(cell.row).limits.by_class[..] } else { &[] };
        let host_load = cell.host_scale.host_load(by_class, entry.kind.class(), volume);
        let host_had_room = !entry.listed || cell.hosts.take(bucket, host_load);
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

    #[cold]
    fn add_cell(&mut self, id: RowId, address: IpAddr) -> u32 {
        let row: &Row = self.plan.customers.row(id);
        let (target, place) = (row.target(Level::Subnet, address), self.cells.len() as u32);
        let wide = (target != row.prefix).then(|| {
            let wide = *self.row_places.entry(id).or_insert_with(|| {
                let watch = Watch::new(Scale::of(row.limits.prefix));
                self.rows.push(WideRow { watch, total: Volume::ZERO, row: id, cells: Vec::new() });
                self.rows.len() as u32 - 1
            });
            self.rows[wide as usize].cells.push(place);
            wide
        });
        self.has_class_limits |= !row.limits.by_class.is_empty();
        self.cells.push(Cell {
            log: Log::default(),
            hosts: HostRooms::default(),
            watch: Watch::new(Scale::of(row.limit(target))),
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
