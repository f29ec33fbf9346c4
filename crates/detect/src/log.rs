//! Every entry of one window, in a form that is cheap to add to and can still be read by cell.
//!
//! Each block sweeps the whole of a shard's address space. Appending each entry to a list of its cell's would miss
//! the cache every time, and nearly all those lists would be read only once. So 256 neighbouring cells share a
//! *shelf*, which gets a block's entries many at a time, each with a byte for its cell. When it has a few for every
//! cell, they are sorted by cell into a *run*, which never changes again and can be shared with another thread. Only
//! the newest entries of a shelf have to be searched.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Deref;
use std::sync::Arc;

use floodwall_model::Volume;
use floodwall_sketch::{Line, Tally};
use ipnet::IpNet;
use memchr::memchr_iter;
use prefetch_index::prefetch_index;

use crate::packed::{Head, Notes, Origin, Packed, Tables};

const SHELF_CELLS: usize = 256;
/// A run and the entries that it is made of fit in the second cache together.
const RUN_SLOTS: usize = 4096;
/// The most slots that one entry takes.
const ENTRY_SLOTS: usize = 4;
/// The most runs kept for later windows, which is 32 MiB.
const SPARE_RUNS: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct Log {
    shelves: Vec<Shelf>,
    pub(crate) tables: Tables,
}

#[derive(Clone, Default)]
struct Shelf {
    runs: Vec<Arc<Run>>,
    /// What is in no run yet, and the cell of each slot, counted from the shelf's first.
    slots: Vec<u64>,
    cells: Vec<u8>,
}

struct Run {
    /// Where each cell's slots start, and where the last one's end.
    starts: [u16; SHELF_CELLS + 1],
    slots: Vec<u64>,
}

impl Run {
    #[inline]
    fn of(&self, cell: u8) -> &[u64] {
        &self.slots[self.starts[usize::from(cell)].into()..self.starts[usize::from(cell) + 1].into()]
    }
}

/// The memory of full runs, on its way from one window to another. Left to the allocator, thousands of these among
/// the deltas' buffers make every large allocation slow.
#[derive(Default)]
pub(crate) struct Spare(Vec<Vec<u64>>);

impl Spare {
    /// Keeps those of a log's runs that no snapshot still reads.
    pub(crate) fn salvage(&mut self, log: Log) {
        let runs = log.shelves.into_iter().flat_map(|shelf| shelf.runs).filter_map(Arc::into_inner);
        let full = runs.map(|run| run.slots).filter(|slots| slots.capacity() == RUN_SLOTS);
        self.0.extend(full.take(SPARE_RUNS - self.0.len()));
    }
}

impl Shelf {
    /// Sorts the newest entries into a run. `slots` is only memory.
    #[inline(never)]
    fn seal(&mut self, mut slots: Vec<u64>) {
        slots.clear();
        slots.resize(self.slots.len(), 0);
        // Until the slots have been dealt, each cell's start is kept in the next one's place.
        let mut starts = [0; SHELF_CELLS + 1];
        self.cells.iter().for_each(|cell| starts[usize::from(*cell) + 1] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for (cell, slot) in self.cells.drain(..).zip(self.slots.drain(..)) {
            let next: &mut u16 = &mut starts[usize::from(cell) + 1];
            slots[usize::from(*next)] = slot;
            *next += 1;
        }
        self.runs.push(Arc::new(Run { starts, slots }));
    }
}

impl Log {
    /// Gives a new cell its place.
    pub(crate) fn admit(&mut self, cell: u32) {
        self.shelves.resize_with(self.shelves.len().max(cell as usize / SHELF_CELLS + 1), Shelf::default);
    }

    /// How many slots it has. An entry takes one or two, and two more for an IPv6 address.
    pub(crate) fn len(&self) -> usize {
        let sorted = self.shelves.iter().flat_map(|shelf| &shelf.runs).map(|run| run.slots.len());
        sorted.chain(self.shelves.iter().map(|shelf| shelf.slots.len())).sum()
    }

    /// `address` may be left out if the cell has only one.
    #[inline(always)]
    pub(crate) fn push(
        &mut self,
        cell: u32,
        entry: Packed,
        notes: &Notes,
        address: Option<Ipv6Addr>,
        spare: &mut Spare,
    ) {
        let (head, amounts) = self.tables.take_in(entry, notes);
        let shelf = &mut self.shelves[cell as usize / SHELF_CELLS];
        if shelf.slots.len() + ENTRY_SLOTS > RUN_SLOTS {
            shelf.seal(spare.0.pop().unwrap_or_else(|| Vec::with_capacity(RUN_SLOTS)));
        }
        let Shelf { cells, slots, .. } = shelf;
        slots.push(if address.is_some() { head.addressed() } else { head }.0);
        cells.push(cell as u8);
        if let Some(amounts) = amounts {
            slots.push(amounts);
            cells.push(cell as u8);
        }
        if let Some(address) = address {
            slots.extend([(address.to_bits() >> 64) as u64, address.to_bits() as u64]);
            cells.extend([cell as u8; 2]);
        }
        prefetch_index(&*slots, slots.len() + 32);
    }

    /// The same entries, all in runs.
    pub(crate) fn share(&mut self) -> Self {
        self.shelves
            .iter_mut()
            .filter(|shelf| !shelf.slots.is_empty())
            .for_each(|shelf| shelf.seal(Vec::new()));
        self.clone()
    }

    /// Calls `each` with every cell that has entries in runs, in order.
    #[inline]
    pub(crate) fn for_each_cell(&self, mut each: impl FnMut(u32, Slots<'_>)) {
        let mut slots = Vec::new();
        for (first, shelf) in (0..).step_by(SHELF_CELLS).zip(&self.shelves) {
            for cell in 0..=u8::MAX {
                slots.clear();
                shelf.runs.iter().for_each(|run| slots.extend_from_slice(run.of(cell)));
                if !slots.is_empty() {
                    each(first + u32::from(cell), Slots { slots: &slots, tables: &self.tables });
                }
            }
        }
    }
}

/// One cell's entries, side by side.
#[derive(Clone, Copy)]
pub(crate) struct Slots<'a> {
    slots: &'a [u64],
    tables: &'a Tables,
}

impl<'a> Slots<'a> {
    /// `target` is the cell's.
    #[inline]
    pub(crate) fn entries(self, target: IpNet) -> impl Iterator<Item = Logged<'a>> + Clone {
        let (Self { mut slots, tables }, neighbour) = (self, target.addr());
        std::iter::from_fn(move || {
            let entry = Logged { head: Head(*slots.first()?), slots, tables, neighbour };
            slots = &slots[entry.words()..];
            Some(entry)
        })
    }
}

/// One cell's entries, where they lie.
#[derive(Clone, Copy)]
pub(crate) struct Trail<'a> {
    pub(crate) log: &'a Log,
    pub(crate) cell: u32,
    pub(crate) target: IpNet,
}

impl<'a> Trail<'a> {
    /// At least how many entries there are, and at most four times that.
    pub(crate) fn len(&self) -> usize {
        let (shelf, cell) = self.place();
        shelf.runs.iter().map(|run| run.of(cell).len()).sum::<usize>()
            + memchr_iter(cell, &shelf.cells).count()
    }

    #[inline]
    pub(crate) fn for_each(&self, mut each: impl FnMut(Logged<'a>)) {
        let ((shelf, cell), tables) = (self.place(), &self.log.tables);
        shelf.runs.iter().for_each(|run| prefetch_index(run.of(cell), 0));
        for run in &shelf.runs {
            Slots { slots: run.of(cell), tables }.entries(self.target).for_each(&mut each);
        }
        let mut places = memchr_iter(cell, &shelf.cells);
        while let Some(at) = places.next() {
            let head = Head(shelf.slots[at]);
            (1..head.words()).for_each(|_| _ = places.next());
            each(Logged { head, slots: &shelf.slots[at..], tables, neighbour: self.target.addr() });
        }
    }

    fn place(&self) -> (&'a Shelf, u8) {
        (&self.log.shelves[self.cell as usize / SHELF_CELLS], self.cell as u8)
    }
}

/// An entry in a log. Each field is unpacked when it is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Logged<'a> {
    head: Head,
    /// From its own slot on.
    slots: &'a [u64],
    tables: &'a Tables,
    /// The first address of its cell.
    neighbour: IpAddr,
}

impl Deref for Logged<'_> {
    type Target = Head;

    #[inline]
    fn deref(&self) -> &Head {
        &self.head
    }
}

impl Logged<'_> {
    #[inline]
    pub(crate) fn address(self) -> IpAddr {
        match self.neighbour {
            IpAddr::V4(neighbour) => {
                Ipv4Addr::from_bits(neighbour.to_bits() & !0xff | u32::from(self.bucket())).into()
            }
            IpAddr::V6(_) if self.has_address() => {
                let end = self.words();
                Ipv6Addr::from_bits(u128::from(self.slots[end - 2]) << 64 | u128::from(self.slots[end - 1]))
                    .into()
            }
            only => only,
        }
    }

    #[inline]
    pub(crate) fn tally(self) -> Tally {
        self.tables.tally(self.slots)
    }

    #[inline]
    pub(crate) fn origin(self) -> Origin {
        self.tables.origin(self.head)
    }

    #[inline]
    pub(crate) fn line(self) -> Line {
        Line { host: self.listed().then(|| self.address()), kind: self.kind(), tally: self.tally() }
    }

    #[inline]
    pub(crate) fn volume(self) -> Volume {
        self.tally().count.volume()
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Count, Time};
    use floodwall_sketch::{Entry, Kind, Slices, Unscaled};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn each_cell_gets_back_its_own_entries_whether_or_not_they_have_been_shared() {
        let targets: [IpNet; 4] = ["10.0.0.0/24", "2001:db8::/48", "2001:db8:1::1/128", "10.0.1.0/24"]
            .map(|net| net.parse().unwrap());
        // The last cell is rare, and has the first one's byte on another shelf.
        let (places, mut log, mut rng) = ([0, 1, 255, 512], Log::default(), SmallRng::seed_from_u64(1));
        places.into_iter().for_each(|place| log.admit(place));
        let (mut expected, mut spare): ([Vec<(Line, Origin)>; 4], Spare) = Default::default();
        // Runs that have held other entries must come back empty.
        let mut earlier = log.clone();
        (0..3 * RUN_SLOTS / 2)
            .for_each(|_| earlier.push(0, Packed::default(), &Notes::default(), None, &mut spare));
        spare.salvage(earlier);
        assert_eq!(spare.0.len(), 3);
        for turn in 0..60_000 {
            let cell = if rng.random_ratio(1, 1000) { 3 } else { rng.random_range(0..3) };
            let host = rng.random::<u8>();
            let (address, stored) = match (cell, targets[cell].addr()) {
                (1, IpAddr::V6(first)) => {
                    let address = Ipv6Addr::from_bits(first.to_bits() + u128::from(host));
                    (address.into(), Some(address))
                }
                (_, IpAddr::V4(first)) => {
                    (Ipv4Addr::from_bits(first.to_bits() + u32::from(host)).into(), None)
                }
                (_, only) => (only, None),
            };
            let mut amount = |bits| rng.random_range(0..2u64 << rng.clone().random_range(0..bits));
            let (records, samples, unscaled, rate) = (amount(9), amount(9), amount(17), amount(20));
            let count = Count { records, packets: samples * rate, bytes: unscaled * rate };
            let (kind, tally) = (Kind::from_index(rng.random_range(0..32)), Tally { count, samples });
            let entry = Entry { address, listed: true, kind, slices: Slices::WHOLE, tally };
            let unscaled = Some(Unscaled { slot: turn % 4, rate, bytes: unscaled }).filter(|_| turn % 5 != 0);
            let origin = Origin::new(rng.random_range(0..2048), 0, Time(rng.random_range(0..300_000)));
            let mut notes = Notes { origin, may_shorten: log.tables.has_room(), ..Notes::default() };
            let packed = Packed::new(&entry, unscaled, &mut notes);
            log.tables.begin(&notes);
            log.push(places[cell], packed, &notes, stored, &mut spare);
            if turn % 7000 == 6999 {
                log.share();
            }
            expected[cell].push((Line { host: Some(address), kind, tally }, origin));
        }
        assert!(!log.tables.has_room(), "the stamps are to run out on the way");
        let mut searched: [Vec<(Line, Origin)>; 4] = Default::default();
        for ((lines, cell), target) in searched.iter_mut().zip(places).zip(targets) {
            Trail { log: &log, cell, target }.for_each(|entry| lines.push((entry.line(), entry.origin())));
        }
        let mut sorted: [Vec<(Line, Origin)>; 4] = Default::default();
        log.share().for_each_cell(|place, slots| {
            let cell = places.binary_search(&place).unwrap();
            sorted[cell].extend(slots.entries(targets[cell]).map(|entry| (entry.line(), entry.origin())));
        });
        assert!(searched == expected && sorted == expected && !expected[3].is_empty());
    }
}
