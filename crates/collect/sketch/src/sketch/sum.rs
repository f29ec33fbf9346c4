//! Adds sketches up.
//!
//! All of them are in order of subnet, so they are read side by side, one block of subnets at a time. A block's
//! counters stay in the processor's cache, are written out as it ends, and serve again for the next. So a sum needs
//! no plan, and little memory beside its result.

use std::collections::{BTreeMap, HashMap};

use floodwall_model::Count;
use foldhash::fast::RandomState;

use super::{Key, Layout, Reader, SEVERAL_PLANS, Sketch, Writer};
use crate::LinkCounts;
use crate::address::{Address, V6};
use crate::by_class::ByClass;
use crate::units::Units;

const BLOCK_SUBNETS: u64 = 512;

impl Sketch {
    /// The sum of sketches that have the same windows. It has one entry for each key, in order.
    pub fn sum(parts: &[&Self]) -> Self {
        let mut filled = parts.iter().filter(|part| part.size() > 0);
        let total: Count = parts.iter().map(|part| part.total).sum();
        let is_saturated = total.packets.max(total.bytes) == u64::MAX;
        let units = Units::common(
            filled
                .clone()
                .filter(|part| part.counters + part.hosts > 0)
                .map(|part| if is_saturated { Units::ONE } else { part.layout.units }),
        );
        let Some(first) = filled.next() else { return Self::default() };
        let plan = if filled.all(|part| part.plan == first.plan) { first.plan } else { SEVERAL_PLANS };
        let mut writer = Writer::new(Layout { units, has_exact_floors: true });
        add_up::<u32>(parts, &mut writer);
        add_up::<V6>(parts, &mut writer);
        let links = LinkCounts::sum(parts.iter().filter_map(|part| part.links()));
        writer.finish(first.epochs.clone(), plan).with_links(links.map(Box::new))
    }
}

fn add_up<A: Address>(parts: &[&Sketch], writer: &mut Writer) {
    let mut readers: Vec<_> = parts.iter().filter_map(|part| Reader::<A>::new(part)).collect();
    let mut queue = Queue { firsts: BTreeMap::new(), next: vec![None; readers.len()] };
    readers.iter().zip(0..).for_each(|(reader, at)| queue.push(reader.subnet, at));
    let mut block = Block::default();
    while let Some((number, mut due)) = queue.firsts.pop_first() {
        while let Some(at) = due {
            due = queue.next[at as usize];
            if let Some(rest) = block.read(readers[at as usize], (number + 1) * BLOCK_SUBNETS) {
                readers[at as usize] = rest;
                queue.push(rest.subnet, at);
            }
        }
        block.write(writer);
    }
}

/// The readers that wait for each block. A window can have tens of thousands with a few entries each, which a heap would sort one by one.
struct Queue {
    firsts: BTreeMap<u64, Option<u32>>,
    /// For each reader, the next that waits for its block.
    next: Vec<Option<u32>>,
}

impl Queue {
    fn push(&mut self, subnet: u64, reader: u32) {
        self.next[reader as usize] = self.firsts.entry(subnet / BLOCK_SUBNETS).or_default().replace(reader);
    }
}

#[derive(Default)]
struct Block<A> {
    /// Each key's place in `counters`.
    places: HashMap<Key<A>, u32, RandomState>,
    /// A floor and its sums. Those that no key has are zero.
    counters: Vec<(Count, ByClass)>,
    in_order: Vec<(Key<A>, u32)>,
}

impl<A: Address> Block<A> {
    /// Adds the entries before the subnet `end`. Returns the reader if it has more.
    fn read<'a>(&mut self, mut reader: Reader<'a, A>, end: u64) -> Option<Reader<'a, A>> {
        while reader.subnet < end {
            let key = reader.key()?;
            let place = match self.places.get(&key) {
                Some(place) => *place,
                None => self.open(key),
            };
            let (floors, by_class) = &mut self.counters[place as usize];
            *floors += reader.counts(key.len, |class, count| by_class.add(class, count))?.1;
            reader.advance()?;
        }
        Some(reader)
    }

    #[inline(never)]
    fn open(&mut self, key: Key<A>) -> u32 {
        let place = self.places.len();
        if place == self.counters.len() {
            self.counters.push(Default::default());
        }
        self.places.insert(key, place as u32);
        place as u32
    }

    fn write(&mut self, writer: &mut Writer) {
        self.in_order.extend(self.places.drain());
        self.in_order.sort_unstable_by_key(|(key, _)| *key);
        for (key, place) in self.in_order.drain(..) {
            let (floor, by_class) = &mut self.counters[place as usize];
            writer.push(key, std::mem::take(floor), by_class.drain());
        }
    }
}
