//! Adds sketches up, into a summary or another sketch.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use floodwall_model::{Count, Level, Plan, Row};
use foldhash::fast::FixedState;

use super::{Cell, Line, Summary};
use crate::encoder::ByClass;
use crate::sketch::Writer;
use crate::{Entry, Sketch, WINDOW_BOUND};

/// A listed host with over one part in this many of its limit stays listed.
const LIMIT_SHARE: u64 = 4;

/// An address that is quick to hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Packed(u128, bool);

impl From<IpAddr> for Packed {
    #[inline(always)]
    fn from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(address) => Self(address.to_bits().into(), false),
            IpAddr::V6(address) => Self(address.to_bits(), true),
        }
    }
}

impl Packed {
    fn address(self) -> IpAddr {
        if self.1 { Ipv6Addr::from_bits(self.0).into() } else { Ipv4Addr::from_bits(self.0 as u32).into() }
    }
}

/// The sums of the sketches' entries.
#[derive(Default)]
struct Sums {
    /// The place of each counter in `counters`.
    places: HashMap<Packed, u32, FixedState>,
    counters: Vec<(Count, ByClass)>,
    listed: Vec<Line>,
}

impl Sums {
    /// The listed lines end up in order of host.
    fn of<'a>(sketches: impl IntoIterator<Item = &'a Sketch>) -> Self {
        let mut sums = Self::default();
        sketches.into_iter().for_each(|sketch| sketch.for_each(|entry| sums.add(entry)));
        sums.listed.sort_unstable_by_key(|line| line.host);
        sums
    }

    /// Each counter's address and place, in order.
    fn take_places(&mut self) -> Vec<(IpAddr, u32)> {
        let mut places: Vec<_> =
            self.places.drain().map(|(packed, place)| (packed.address(), place)).collect();
        places.sort_unstable();
        places
    }

    #[inline(always)]
    fn add(&mut self, Entry { address, floor, lines }: Entry<'_>) {
        let Some(floor) = floor else {
            return self.listed.extend(lines.iter().map(|&(class, count)| Line {
                host: Some(address),
                class,
                count,
            }));
        };
        let place = *self.places.entry(Packed::from(address)).or_insert_with(|| {
            self.counters.push(Default::default());
            self.counters.len() as u32 - 1
        });
        let (floors, by_class) = &mut self.counters[place as usize];
        *floors += floor;
        lines.iter().for_each(|(class, count)| by_class.add(*class as usize, *count));
    }
}

/// Makes a cell for each run of addresses that have one row and one subnet.
struct Cells<'a> {
    plan: &'a Plan,
    names: HashMap<&'a str, Arc<str>, FixedState>,
    cells: Vec<Cell>,
}

impl Cells<'_> {
    /// `None` for an address that no row has. Only a sketch that was counted under another plan names one.
    fn of(&mut self, address: IpAddr) -> Option<&mut Cell> {
        let row = self.plan.customers.row(self.plan.customers.owner(address)?);
        let subnet = row.target(Level::Subnet, address);
        if self
            .cells
            .last()
            .is_none_or(|last| (last.subnet, last.prefix_len) != (subnet, row.prefix.prefix_len()))
        {
            let name = self.names.entry(&row.customer).or_insert_with(|| row.customer.as_str().into());
            self.cells.push(Cell::new(name.clone(), row.prefix, subnet));
        }
        self.cells.last_mut()
    }
}

impl Sketch {
    /// One sketch for some that have the same windows and plan. `None` if there are none.
    pub fn sum<'a>(sketches: impl IntoIterator<Item = &'a Self> + Clone) -> Option<Self> {
        let (mut sums, mut writer, mut lines) = (Sums::of(sketches.clone()), Writer::default(), Vec::new());
        for (address, place) in sums.take_places() {
            let (floor, by_class) = &mut sums.counters[place as usize];
            lines.splice(.., by_class.drain());
            writer.push_any(address, Some(*floor), &lines);
        }
        let mut by_class = ByClass::default();
        for host in sums.listed.chunk_by(|a, b| a.host == b.host) {
            host.iter().for_each(|line| by_class.add(line.class as usize, line.count));
            lines.splice(.., by_class.drain());
            writer.push_any(host[0].host?, None, &lines);
        }
        sketches.into_iter().next().map(|first| writer.finish(first.epochs.clone(), first.plan))
    }
}

impl Summary {
    /// One second of some sketches of one shard. Hosts that were heavy only for their own sketches are unlisted.
    pub fn of_sketches<'a>(plan: &Plan, sketches: impl IntoIterator<Item = &'a Sketch>) -> Self {
        let mut sums = Sums::of(sketches);
        let places = sums.take_places();
        let mut cells = Cells { plan, names: HashMap::default(), cells: Vec::with_capacity(places.len()) };
        let mut hosts = sums.listed.chunk_by(|a, b| a.host == b.host).peekable();
        for counter in places.into_iter().map(Some).chain([None]) {
            while let Some(lines) =
                hosts.next_if(|lines| counter.is_none_or(|(next, _)| lines[0].host < Some(next)))
            {
                if let Some(cell) = lines[0].host.and_then(|host| cells.of(host)) {
                    cell.lines.extend(lines);
                }
            }
            if let Some((address, place)) = counter
                && let Some(cell) = cells.of(address)
            {
                let (floor, by_class) = &mut sums.counters[place as usize];
                cell.lines.extend(by_class.drain().map(|(class, count)| Line { host: None, class, count }));
                (cell.floor, cell.listed_whole) = (cell.floor + *floor, false);
            }
        }
        cells.cells.iter_mut().for_each(Cell::sum_equal_lines);
        let mut summary = Self::new(plan.version, cells.cells);
        let allowed = summary.total.map(|amount| amount / WINDOW_BOUND);
        for cell in summary.cells.iter_mut().filter(|cell| cell.hosts().next().is_some()) {
            let row = plan.customers.covering(cell.prefix()).map(|row| plan.customers.row(row));
            cell.unlist_within(row.map_or(allowed, |row| allowed.zip(far_from_limit(row), u64::min)));
        }
        summary.with_sprays_folded(allowed)
    }
}

fn far_from_limit(row: &Row) -> Count {
    let limit = row.limits.tightest_for_host();
    Count { records: u64::MAX, packets: limit.pps / LIMIT_SHARE, bytes: limit.bps / 8 / LIMIT_SHARE }
}
