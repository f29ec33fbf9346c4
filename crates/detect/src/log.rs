//! Every entry of one window, in a form that is cheap to add to and can still be read by cell.
//!
//! Each block sweeps the whole of a shard's address space. Appending each entry to a list of its cell's would miss
//! the cache every time, and nearly all those lists would be read only once. So entries go to the end of one
//! array, each with a link to its cell's previous one. When there are a few for every cell, that array is sorted
//! by cell into a *run*, which never changes again and can be shared with another thread.

use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::{Deref, Range};
use std::sync::Arc;

use floodwall_model::Volume;
use floodwall_sketch::{Line, Tally};
use ipnet::IpNet;

use crate::packed::Packed;

/// A run has at least this many slots, and this many for each cell, so that its index is a small part of it.
const SHORTEST_RUN: usize = 1 << 13;
const SLOTS_PER_CELL: usize = 8;

/// The place of a cell's newest entry, counted from one through the whole window. Zero if it has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Newest(u32);

impl Newest {
    pub(crate) fn exists(self) -> bool {
        self.0 != 0
    }
}

#[derive(Default)]
pub(crate) struct Log {
    runs: Vec<Arc<Run>>,
    /// How many slots the runs have.
    sorted: u32,
    slots: Vec<Packed>,
    /// For each of `slots`, its cell and that cell's entry before it.
    links: Vec<(u32, Newest)>,
    /// The tallies that do not fit in a slot.
    large: Vec<Tally>,
}

struct Run {
    /// Where each cell's slots start, and where the last one's end.
    starts: Vec<u32>,
    slots: Vec<Packed>,
}

impl Run {
    #[inline]
    fn range(&self, cell: u32) -> Range<usize> {
        let bounds = self.starts.get(cell as usize..).and_then(<[u32]>::first_chunk);
        bounds.map_or(0..0, |[start, end]| *start as usize..*end as usize)
    }

    #[inline]
    fn of(&self, cell: u32) -> &[Packed] {
        &self.slots[self.range(cell)]
    }

    /// Appends a cell's slots. They are few, so copying a fixed number and dropping the excess saves a branch
    /// that no processor could predict.
    #[inline]
    fn copy(&self, cell: u32, to: &mut Vec<Packed>) {
        let range = self.range(cell);
        let end = to.len() + range.len();
        match self.slots[range.start..].first_chunk::<{ 2 * SLOTS_PER_CELL }>() {
            Some(chunk) if range.len() <= chunk.len() => to.extend_from_slice(chunk),
            _ => to.extend_from_slice(&self.slots[range]),
        }
        to.truncate(end);
    }
}

impl Log {
    /// For a window that is expected to have this many cells.
    pub(crate) fn with_room_for(cells: usize) -> Self {
        let slots = (SLOTS_PER_CELL + 1) * cells;
        Self { slots: Vec::with_capacity(slots), links: Vec::with_capacity(slots), ..Self::default() }
    }

    /// How many slots it has. An entry takes one, and another for an IPv6 address.
    pub(crate) fn len(&self) -> usize {
        self.sorted as usize + self.slots.len()
    }

    /// `large` is the list that the entry refers to. `address` may be left out if the cell has only one.
    #[inline(always)]
    pub(crate) fn push(
        &mut self,
        cell: u32,
        newest: &mut Newest,
        entry: Packed,
        large: &[Tally],
        address: Option<Ipv6Addr>,
    ) {
        let link = (cell, std::mem::replace(newest, Newest(self.len() as u32 + 1)));
        let entry = entry.moved(large, &mut self.large);
        if let Some(address) = address {
            self.slots.extend(entry.with_address(address));
            self.links.extend([link; 2]);
        } else {
            self.slots.push(entry);
            self.links.push(link);
        }
    }

    /// Makes a run of the newest entries, if there are enough. The window has this many `cells`.
    pub(crate) fn sort_if_due(&mut self, cells: usize) {
        if self.slots.len() >= SHORTEST_RUN.max(SLOTS_PER_CELL * cells) {
            self.runs.push(self.newest_as_run(cells));
            self.sorted += self.slots.len() as u32;
            self.slots.clear();
            self.links.clear();
        }
    }

    /// The same entries, all in runs.
    pub(crate) fn sorted_copy(&self, cells: usize) -> Self {
        let runs = self.runs.iter().cloned().chain([self.newest_as_run(cells)]).collect();
        Self { runs, sorted: self.len() as u32, large: self.large.clone(), ..Self::default() }
    }

    fn newest_as_run(&self, cells: usize) -> Arc<Run> {
        // Until the slots have been dealt, each cell's start is kept in the next one's place.
        let mut starts = vec![0u32; cells + 1];
        self.links.iter().for_each(|(cell, _)| starts[*cell as usize + 1] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        let mut slots = vec![Packed::default(); self.slots.len()];
        for ((cell, _), slot) in self.links.iter().zip(&self.slots) {
            let next = &mut starts[*cell as usize + 1];
            slots[*next as usize] = *slot;
            *next += 1;
        }
        Arc::new(Run { starts, slots })
    }
}

/// One cell's entries, in no particular order.
#[derive(Clone, Copy)]
pub(crate) struct Trail<'a> {
    pub(crate) log: &'a Log,
    pub(crate) cell: u32,
    pub(crate) newest: Newest,
    pub(crate) target: IpNet,
}

impl<'a> Trail<'a> {
    /// At least how many entries there are, and at most twice that.
    pub(crate) fn len(&self) -> usize {
        self.log.runs.iter().map(|run| run.of(self.cell).len()).sum::<usize>() + self.unsorted().count()
    }

    #[inline]
    pub(crate) fn for_each(&self, mut each: impl FnMut(Logged<'a>)) {
        let runs = || self.log.runs.iter().map(|run| run.of(self.cell));
        // Reading a byte of each run first lets the cache misses overlap.
        black_box(runs().fold(0, |sum, slots| sum ^ slots.first().map_or(0, |slot| slot.bucket())));
        runs().for_each(|slots| self.entries(slots).for_each(&mut each));
        self.unsorted().filter_map(|at| self.entries(&self.log.slots[at..]).next()).for_each(each);
    }

    /// The entries side by side in `buffer`, to be read more than once.
    #[inline]
    pub(crate) fn gather<'b>(
        &self,
        buffer: &'b mut Vec<Packed>,
    ) -> impl Iterator<Item = Logged<'b>> + Clone + use<'b, 'a>
    where
        'a: 'b,
    {
        buffer.clear();
        self.log.runs.iter().for_each(|run| run.copy(self.cell, buffer));
        for slots in self.unsorted().map(|at| &self.log.slots[at..]) {
            buffer.extend_from_slice(&slots[..=usize::from(slots[0].has_address())]);
        }
        self.entries(buffer)
    }

    #[inline]
    fn entries<'b>(&self, mut slots: &'b [Packed]) -> impl Iterator<Item = Logged<'b>> + Clone + use<'b, 'a>
    where
        'a: 'b,
    {
        let (large, neighbour) = (&self.log.large[..], self.target.addr());
        std::iter::from_fn(move || {
            let entry = Logged { slots, large, neighbour };
            slots = slots.get(1 + usize::from(slots.first()?.has_address())..)?;
            Some(entry)
        })
    }

    fn unsorted(&self) -> impl Iterator<Item = usize> {
        let index = |newest: Newest| newest.0.checked_sub(self.log.sorted + 1).map(|index| index as usize);
        std::iter::successors(index(self.newest), move |at| index(self.log.links[*at].1))
    }
}

/// An entry in a log. Each field is unpacked when it is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Logged<'a> {
    /// From its own slot on.
    slots: &'a [Packed],
    large: &'a [Tally],
    /// The first address of its cell.
    neighbour: IpAddr,
}

impl Deref for Logged<'_> {
    type Target = Packed;

    #[inline]
    fn deref(&self) -> &Packed {
        &self.slots[0]
    }
}

impl Logged<'_> {
    #[inline]
    pub(crate) fn address(self) -> IpAddr {
        match self.neighbour {
            IpAddr::V4(neighbour) => {
                Ipv4Addr::from_bits(neighbour.to_bits() & !0xff | u32::from(self.bucket())).into()
            }
            IpAddr::V6(_) if self.has_address() => self.slots[1].as_address().into(),
            only => only,
        }
    }

    #[inline]
    pub(crate) fn tally(self) -> Tally {
        self.slots[0].tally(self.large)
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
    use floodwall_sketch::{Entry, Kind, Slices};
    use rand::prelude::*;

    use super::*;
    use crate::packed::Origin;

    #[test]
    fn each_cell_gets_back_its_own_entries_whether_they_are_in_runs_or_not() {
        let targets: [IpNet; 4] = ["10.0.0.0/24", "2001:db8::/48", "2001:db8:1::1/128", "10.0.1.0/24"]
            .map(|net| net.parse().unwrap());
        let (mut log, mut newest, mut rng) =
            (Log::default(), [Newest::default(); 4], SmallRng::seed_from_u64(1));
        let mut expected: [Vec<Line>; 4] = Default::default();
        for packets in 0..5 * SHORTEST_RUN as u64 {
            // The last cell is rare, and does not exist while the first run is made.
            let cells = if log.runs.is_empty() { 3 } else { 4 };
            let cell = if cells == 4 && rng.random_ratio(1, 1000) { 3 } else { rng.random_range(0..3) };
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
            let count = Count { records: 1, packets, bytes: 1 << rng.random_range(0..35) };
            let (kind, tally) = (Kind::from_index(rng.random_range(0..32)), Tally { count, samples: 1 });
            let (entry, mut large) =
                (Entry { address, listed: true, kind, slices: Slices::WHOLE, tally }, Vec::new());
            let packed = Packed::new(&entry, Origin::new(0, 0, Time(0)), &mut large);
            log.push(cell as u32, &mut newest[cell], packed, &large, stored);
            log.sort_if_due(cells);
            expected[cell].push(Line { host: Some(address), kind, tally });
        }
        assert!(log.runs.len() > 4 && !log.slots.is_empty());
        for log in [&log, &log.sorted_copy(4)] {
            for (cell, expected) in expected.iter().enumerate() {
                let trail = Trail { log, cell: cell as u32, newest: newest[cell], target: targets[cell] };
                let (mut read, mut buffer) = (Vec::new(), Vec::new());
                trail.for_each(|entry| read.push(entry.line()));
                for mut lines in [read, trail.gather(&mut buffer).map(Logged::line).collect()] {
                    lines.sort_by_key(|line| line.tally.count.packets);
                    assert!(lines == *expected, "cell {cell}");
                }
            }
        }
    }
}
