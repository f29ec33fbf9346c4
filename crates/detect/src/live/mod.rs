//! The part of a window that is still kept entry by entry.

mod merge;

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Level, Plan, RowId, Time, subnet_key};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use ipnet::IpNet;

pub(crate) use self::merge::Workspace;
use crate::compact::Contents;
use crate::hosts::{Berth, HostRooms, Judged};
use crate::log::{Log, Trail};
use crate::room::{Room, Scale, host_limit, is_host};
use crate::watch::{Alarm, Quarters, Watch};

/// In place of a cell or a row that there is none of.
const NOWHERE: u32 = u32::MAX;

/// What is judged as a whole, by its place in a [`Live`]. Cells sort first, so they are judged first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unit {
    /// A subnet and its hosts.
    Cell(u32),
    /// A row of several subnets.
    Row(u32),
}

/// One row's part of one subnet. It is all that merging an entry needs, in one cache line.
#[derive(Debug)]
#[repr(align(64))]
struct Cell {
    subnet: u64,
    row: RowId,
    watch: Watch,
    host_scale: Scale,
    hosts: Berth,
    /// The place of its row in `Live::rows`, unless it is the row's only cell.
    wide: u32,
    /// It has entries of this second.
    is_used: bool,
}

/// A row of several subnets.
#[derive(Debug)]
#[repr(align(64))]
struct WideRow {
    watch: Watch,
    row: RowId,
    cells: Vec<u32>,
}

/// What is known of the second before another.
#[derive(Clone, Copy)]
pub(crate) enum Earlier<'a> {
    Empty,
    /// It is live, under the same plan.
    Live(&'a Live),
    /// It has another plan, or one of the two seconds has a compacted part.
    Unknown,
}

pub(crate) struct Live {
    pub(crate) plan: Arc<Plan>,
    cells: Vec<Cell>,
    /// Each cell's subnet, or its row's prefix if that is narrower.
    targets: Vec<IpNet>,
    rows: Vec<WideRow>,
    cell_places: HashTable<u32>,
    row_places: HashMap<RowId, u32, FixedState>,
    hosts: HostRooms,
    log: Log,
    pub(crate) alarms: Vec<Unit>,
    /// When each unit was first over its limit while narrower targets might still explain that.
    pub(crate) doubted_since: BTreeMap<Unit, Time>,
    has_class_limits: bool,
    /// The room of a target that has had no traffic yet.
    fresh_room: Room,
}

#[inline]
fn hash(row: RowId, subnet: u64) -> u64 {
    FixedState::default().hash_one((row, subnet))
}

impl Live {
    /// A second that has had no entry yet.
    ///
    /// Every span that ends in it has so far only traffic of the second before, so each room is what that second
    /// left of the limit. If that is `Unknown`, there is no room, and every cell is judged at its first entry.
    pub(crate) fn new(plan: Arc<Plan>, earlier: Earlier<'_>) -> Self {
        let mut live = Self {
            plan,
            cells: Vec::new(),
            targets: Vec::new(),
            rows: Vec::new(),
            cell_places: HashTable::new(),
            row_places: HashMap::default(),
            hosts: HostRooms::default(),
            log: Log::default(),
            alarms: Vec::new(),
            doubted_since: BTreeMap::new(),
            has_class_limits: false,
            fresh_room: if matches!(earlier, Earlier::Unknown) { Room::default() } else { Room::FULL },
        };
        if let Earlier::Live(earlier) = earlier {
            live.inherit(earlier);
        }
        live
    }

    /// Takes over the cells that had traffic, in order of address, so that a block walks through them in order.
    fn inherit(&mut self, earlier: &Self) {
        let used = earlier.used_cells();
        let expected = used.len() + used.len() / 16;
        self.cells.reserve(expected);
        self.targets.reserve(expected);
        self.cell_places = HashTable::with_capacity(expected);
        self.has_class_limits = earlier.has_class_limits;
        let after = |watch: &Watch| Watch::new(watch.scale, Room::above(watch.quarters.load()));
        for (target, place) in used {
            let from = &earlier.cells[place as usize];
            let hosts = match from.hosts {
                Berth::NONE => Berth::NONE,
                _ if from.watch.alarm == Alarm::Host => self.hosts.add_shared(Room::default()),
                berth => self.hosts.inherit(&earlier.hosts, berth),
            };
            let row = earlier.rows.get(from.wide as usize).map(|row| after(&row.watch));
            let cell = Cell { watch: after(&from.watch), hosts, is_used: false, ..*from };
            self.insert(cell, target, row);
        }
    }

    /// The target and the place of each cell that has entries, in order.
    fn used_cells(&self) -> Vec<(IpNet, u32)> {
        let cells = self.targets.iter().copied().zip(0..).zip(&self.cells);
        let mut used: Vec<_> = cells.filter(|(_, cell)| cell.is_used).map(|(used, _)| used).collect();
        // All but the newest are in order already, which this sort makes use of.
        used.sort();
        used
    }

    /// Roughly its memory, in bytes.
    pub(crate) fn size(&self) -> usize {
        8 * self.log.len() + 128 * self.cells.len() + self.hosts.size()
    }

    pub(crate) fn has_room_for_stamps(&self) -> bool {
        self.log.tables.has_room()
    }

    fn find(&self, row: RowId, subnet: u64) -> Option<u32> {
        let is_it = |place: &u32| {
            self.cells.get(*place as usize).is_some_and(|cell| (cell.row, cell.subnet) == (row, subnet))
        };
        self.cell_places.find(hash(row, subnet), is_it).copied()
    }

    #[inline(never)]
    fn place_of(&mut self, row: RowId, address: IpAddr) -> u32 {
        self.find(row, subnet_key(address)).unwrap_or_else(|| self.add_cell(row, address))
    }

    fn add_cell(&mut self, id: RowId, address: IpAddr) -> u32 {
        let row = self.plan.customers.row(id);
        let target = row.target(Level::Subnet, address);
        let watch = |limit| Watch::new(Scale::of(limit), self.fresh_room);
        let (own, wide) =
            (watch(row.limit(target)), (target != row.prefix).then(|| watch(row.limits.prefix)));
        self.has_class_limits |= !row.limits.by_class.is_empty();
        let cell = Cell {
            subnet: subnet_key(address),
            row: id,
            watch: own,
            host_scale: Scale::of(host_limit(row)),
            hosts: if is_host(target) { Berth::NONE } else { self.hosts.add_shared(self.fresh_room) },
            wide: NOWHERE,
            is_used: false,
        };
        self.insert(cell, target, wide)
    }

    /// `wide` is how the cell's row starts out, if it has several subnets and this is the first.
    fn insert(&mut self, mut cell: Cell, target: IpNet, wide: Option<Watch>) -> u32 {
        let place = self.cells.len() as u32;
        if let Some(watch) = wide {
            cell.wide = *self.row_places.entry(cell.row).or_insert_with(|| {
                self.rows.push(WideRow { watch, row: cell.row, cells: Vec::new() });
                self.rows.len() as u32 - 1
            });
            self.rows[cell.wide as usize].cells.push(place);
        }
        self.log.admit(place);
        self.targets.push(target);
        self.cells.push(cell);
        let hash_of = |place: &u32| hash(self.cells[*place as usize].row, self.cells[*place as usize].subnet);
        self.cell_places.insert_unique(hash_of(&place), place, hash_of);
        place
    }

    /// A unit's row, and its subnet if it is a cell.
    pub(crate) fn subject(&self, unit: Unit) -> (RowId, Option<IpNet>) {
        match unit {
            Unit::Cell(place) => (self.cells[place as usize].row, Some(self.targets[place as usize])),
            Unit::Row(place) => (self.rows[place as usize].row, None),
        }
    }

    pub(crate) fn watch(&self, unit: Unit) -> &Watch {
        match unit {
            Unit::Cell(place) => &self.cells[place as usize].watch,
            Unit::Row(place) => &self.rows[place as usize].watch,
        }
    }

    pub(crate) fn watch_mut(&mut self, unit: Unit) -> &mut Watch {
        match unit {
            Unit::Cell(place) => &mut self.cells[place as usize].watch,
            Unit::Row(place) => &mut self.rows[place as usize].watch,
        }
    }

    /// The room that a unit's quarters vouch for, if only its own has run out and they vouch for any.
    pub(crate) fn room_by_quarters(&self, unit: Unit, earlier: Earlier<'_>) -> Option<Room> {
        let before = match (earlier, unit) {
            (Earlier::Unknown, _) => return None,
            (Earlier::Empty, _) => None,
            (Earlier::Live(earlier), Unit::Row(place)) => earlier.row_quarters(self.rows[place as usize].row),
            (Earlier::Live(earlier), Unit::Cell(place)) => {
                let Cell { row, subnet, .. } = self.cells[place as usize];
                earlier.find(row, subnet).map(|place| earlier.cells[place as usize].watch.quarters)
            }
        };
        let watch = self.watch(unit);
        let room = Room::above(watch.quarters.busiest_span(before.unwrap_or_default()));
        (watch.alarm == Alarm::Own && room != Room::default()).then_some(room)
    }

    pub(crate) fn row_quarters(&self, row: RowId) -> Option<Quarters> {
        self.row_places.get(&row).map(|place| self.rows[*place as usize].watch.quarters)
    }

    pub(crate) fn set_host_rooms(&mut self, unit: Unit, judged: &Judged) {
        if let Unit::Cell(place) = unit {
            self.hosts.set(&mut self.cells[place as usize].hosts, judged);
        }
    }

    /// Leaves no room to whatever is muted in a unit, so that its next entry has it judged.
    pub(crate) fn unmute(&mut self, unit: Unit) {
        self.watch_mut(unit).unmute();
        if let Unit::Cell(place) = unit {
            self.hosts.unmute(self.cells[place as usize].hosts);
        }
    }

    /// The entries of a row's part of the subnet that holds `address`.
    pub(crate) fn trail(&self, row: RowId, address: IpAddr) -> Option<Trail<'_>> {
        self.trail_at(self.find(row, subnet_key(address))?)
    }

    /// The entries of each subnet of a wide row.
    pub(crate) fn row_trails(&self, row: RowId) -> impl Iterator<Item = Trail<'_>> {
        let cells = self.row_places.get(&row).into_iter().flat_map(|place| &self.rows[*place as usize].cells);
        cells.filter_map(|place| self.trail_at(*place))
    }

    fn trail_at(&self, cell: u32) -> Option<Trail<'_>> {
        let target = self.targets[cell as usize];
        self.cells[cell as usize].is_used.then_some(Trail { log: &self.log, cell, target })
    }

    /// Its entries as they are now, apart from it.
    pub(crate) fn contents(&mut self) -> Contents {
        let cells = self.cells.iter().map(|cell| cell.row).zip(self.targets.iter().copied()).collect();
        Contents { plan: self.plan.clone(), log: self.log.share(), cells }
    }
}
