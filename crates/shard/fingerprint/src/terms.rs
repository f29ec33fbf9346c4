//! The conditions on one field that a match may be made of.
//!
//! A choice has about a hundred samples, and could fit their accidents. So a single value needs several samples, and ranges
//! end only at round numbers. Those also take few entries in a router's TCAM.

use std::cmp::Reverse;
use std::net::{Ipv4Addr, Ipv6Addr};

use floodwall_model::{Selector, TcpFlags};
use ipnet::IpNet;
use itertools::Itertools;

use crate::SUPPORT;
use crate::cells::{Bits, Cells, Field};

pub(crate) const LENGTHS: [u64; 18] =
    [0, 48, 64, 96, 128, 192, 256, 384, 512, 640, 768, 1024, 1152, 1280, 1408, 1536, 2048, 16384];
const PORTS: [u64; 7] = [0, 1024, 8192, 16384, 32768, 49152, 65536];
/// The fields in which a gap is looked for, each with the size of the block that a usual value keeps free, and its end.
const GAPS: [(Field, (u64, u64)); 2] = [(Field::Length, (32, 16384)), (Field::DstPort, (1024, 65536))];
/// Scattered lengths leave gaps by chance. A wide one counts only if as wide a range on each side has so many usual samples.
const BESIDE_GAP: usize = 8;
/// Masks with the values that they must give: SYN alone, SYN with ACK, RST, and ACK with neither.
const FLAGS: [(u8, u8); 4] = [(0x12, 0x02), (0x12, 0x12), (0x04, 0x04), (0x16, 0x10)];
/// The same for anything without ACK, which a union of flags can still show.
const NO_ACK: (u8, u8) = (0x10, 0);

/// The breadth of later fragments, which few services have.
const FRAGMENTS: f32 = 0.02;

/// A match or one of its conditions, with what it hits.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    pub(crate) selector: Selector,
    pub(crate) now: Bits,
    pub(crate) usual: Bits,
    /// Roughly the share that it would hit of any traffic that no sample has shown.
    pub(crate) breadth: f32,
    pub(crate) entries: u32,
}

/// A coarse selector, and the terms by which it can be narrowed. A match takes at most one from each group.
pub(crate) struct Base {
    pub(crate) whole: Term,
    pub(crate) groups: Vec<Vec<Term>>,
    /// The widest ranges of one field in it that no usual sample is in.
    pub(crate) gaps: Vec<Selector>,
}

/// How many entries a selector takes in a TCAM, which holds a range as aligned blocks.
pub(crate) fn entries(selector: &Selector) -> u32 {
    let blocks = |(first, last): (u16, u16)| {
        let next = |at: &u32| {
            let next = at + (1 << at.trailing_zeros().min((u32::from(last) + 1 - at).ilog2()));
            (next <= last.into()).then_some(next)
        };
        std::iter::successors((first <= last).then_some(u32::from(first)), next).count() as u32
    };
    let ranges = [selector.src_port, selector.dst_port, selector.length].into_iter().flatten();
    ranges.map(blocks).product::<u32>() * (1 + u32::from(selector.fragment))
}

impl Base {
    pub(crate) fn new(selector: Selector, now: &Cells, usual: &Cells, is_large: bool) -> Self {
        let (breadth, entries) = (if selector.fragment { FRAGMENTS } else { 1.0 }, entries(&selector));
        let whole =
            Term { selector, now: now.hit_by(&selector), usual: usual.hit_by(&selector), breadth, entries };
        let maker = Maker { whole, now, usual, is_large };
        let is_open = |field: &Field| match field {
            Field::SrcPort => selector.src_port.is_none(),
            Field::Fragment => !selector.fragment,
            _ => true,
        };
        let groups = Field::ALL.into_iter().filter(is_open).map(|field| maker.group(field));
        let gaps = GAPS.into_iter().flat_map(|(field, blocks)| maker.gaps(field, blocks)).collect();
        Self { whole, groups: groups.filter(|group| !group.is_empty()).collect(), gaps }
    }
}

struct Maker<'a> {
    whole: Term,
    now: &'a Cells,
    usual: &'a Cells,
    is_large: bool,
}

impl Maker<'_> {
    fn group(&self, field: Field) -> Vec<Term> {
        let (values, any) =
            (self.now.values(field, self.whole.now), Selector::whole(self.whole.selector.protocol));
        if values.len() < SUPPORT as usize {
            return Vec::new();
        }
        let mut terms = match field {
            Field::Fragment => {
                vec![self.term(Selector { fragment: true, ..any }, FRAGMENTS, field, |_| true)]
            }
            Field::Flags => {
                let exact = common(&values, 0, 8).map(|flags| ((0x3f, flags as u8), 0.3));
                let each = exact.chain(FLAGS.map(|it| (it, 0.4))).chain([(NO_ACK, 0.5)]).map(
                    |((mask, set), breadth)| {
                        let selector =
                            Selector { tcp_flags: Some(TcpFlags { set, clear: mask & !set }), ..any };
                        let term = self.term(selector, breadth, field, |flags| flags as u8 & mask == set);
                        Term { now: term.now & self.now.hit_by(&selector), ..term }
                    },
                );
                each.collect()
            }
            Field::Network => self.networks(&values),
            Field::SrcPort | Field::DstPort | Field::Length => self.ranges(field, &values),
        };
        terms.retain(|term| term.now.count() >= SUPPORT && self.whole.selector.and(term.selector).is_some());
        terms
    }

    fn term(&self, selector: Selector, breadth: f32, field: Field, is_in: impl Fn(u64) -> bool) -> Term {
        let (now, usual) = (self.now.with(field, &is_in) & self.whole.now, self.usual.with(field, &is_in));
        Term { selector, now, usual, breadth, entries: entries(&selector) }
    }

    fn networks(&self, values: &[u64]) -> Vec<Term> {
        let shifts = if values[0] >= Field::V6 { [0, 8, 16] } else { [0, 4, 8] };
        let each =
            shifts.into_iter().flat_map(|shift| common(values, shift, 12).map(move |number| (number, shift)));
        let terms = each.map(|(number, shift)| {
            let src = match (number << shift).checked_sub(Field::V6) {
                Some(first) => {
                    IpNet::new_assert(Ipv6Addr::from_bits(u128::from(first) << 80).into(), 48 - shift)
                }
                None => {
                    IpNet::new_assert(Ipv4Addr::from_bits((number << shift << 8) as u32).into(), 24 - shift)
                }
            };
            let selector = Selector { src: Some(src), ..Selector::whole(self.whole.selector.protocol) };
            self.term(selector, 0.01 * f32::from(1 + shift), Field::Network, |value| value >> shift == number)
        });
        terms.collect()
    }

    fn within(&self, field: Field, first: u64, last: u64) -> Selector {
        let (any, range) = (Selector::whole(self.whole.selector.protocol), Some((first as u16, last as u16)));
        match field {
            Field::SrcPort => Selector { src_port: range, ..any },
            Field::DstPort => Selector { dst_port: range, ..any },
            _ => Selector { length: range, ..any },
        }
    }

    fn gaps(&self, field: Field, (block, end): (u64, u64)) -> Vec<Selector> {
        let used = self.usual.values(field, self.whole.usual);
        let around = used.iter().map(|it| it / block * block).dedup().flat_map(|it| [it, it + block]);
        let edges = around.chain(self.edges(field)).filter(|it| *it <= end).sorted_unstable().dedup();
        let under = |edge: &u64| used.partition_point(|it| it < edge);
        let each = edges.chunk_by(under);
        let each = each.into_iter().filter_map(|(_, edges)| edges.minmax().into_option());
        let is_plain = |(first, next): &(u64, u64)| {
            let (place, width) = (under(first), next - first + block);
            let sides = [place - under(&first.saturating_sub(width)), under(&(next + width)) - place];
            let is_open = [place == 0, place == used.len()];
            field != Field::Length
                || next - first < block
                || sides.into_iter().zip(is_open).all(|(count, is_open)| is_open || count >= BESIDE_GAP)
        };
        each.filter(|it| it.0 < it.1 && !used.is_empty() && is_plain(it))
            .filter_map(|(first, next)| self.whole.selector.and(self.within(field, first, next - 1)))
            .filter(|it| self.usual.hit_by(it).count() == 0)
            .collect()
    }

    fn ranges(&self, field: Field, values: &[u64]) -> Vec<Term> {
        let within = |first, last| self.within(field, first, last);
        // A flood on one port is likely to aim at a service there, and clients have more ports than lengths.
        let breadth = match field {
            Field::DstPort => 0.5,
            Field::SrcPort => 0.03,
            _ => 0.05,
        };
        let exact = common(values, 0, 8).map(|value| {
            let least = if field == Field::Length { self.now.least_for(value) } else { value };
            let term = self.term(within(least, value), breadth, field, |it| (least..=value).contains(&it));
            Term { now: term.now & self.now.at_least(field, least), ..term }
        });
        let (mut terms, edges) = (exact.collect_vec(), self.edges(field));
        let under = |edge: &u64| [self.now, self.usual].map(|cells| cells.with(field, |value| value < *edge));
        let under = edges.iter().map(under).map(|[now, usual]| (now & self.whole.now, usual)).collect_vec();
        let over = edges.iter().map(|edge| self.now.at_least(field, *edge)).collect_vec();
        for (low, high) in (0..edges.len()).tuple_combinations() {
            let (now, usual) = (under[high].0 & over[low], under[high].1.without(under[low].1));
            let (selector, breadth) =
                (within(edges[low], edges[high] - 1), ((high - low + 1) as f32 / edges.len() as f32).sqrt());
            terms.push(Term { selector, now, usual, breadth, entries: entries(&selector) });
        }
        // Of those that hit the same samples, a wider one is of use only if it takes fewer entries.
        terms.sort_by_key(|it| {
            [it.selector.src_port, it.selector.dst_port, it.selector.length]
                .map(|it| it.map(|(first, last)| last - first))
        });
        let mut kept = Vec::<Term>::new();
        for term in terms {
            if !kept.iter().any(|it| {
                it.now == term.now && it.entries <= term.entries && it.usual.without(term.usual).count() == 0
            }) {
                kept.push(term);
            }
        }
        kept
    }

    /// Ranges of ports may also stop short of the blocks that hold the service's, and ranges of lengths short of its SYNs.
    fn edges(&self, field: Field) -> Vec<u64> {
        if field == Field::Length {
            let of_syns = |cells: &Cells, all: Bits| {
                let syns = all & cells.with(Field::Flags, |flags| flags as u8 & TcpFlags::SYN.set != 0);
                cells.values(field, syns).into_iter().dedup().collect_vec()
            };
            let is_varied = of_syns(self.now, self.whole.now).len() > SUPPORT as usize;
            let spared =
                of_syns(self.usual, self.whole.usual).into_iter().take(if is_varied { 4 } else { 0 });
            return spared.flat_map(|it| [it, it + 1]).chain(LENGTHS).sorted_unstable().dedup().collect();
        }
        let used = self.usual.values(field, self.whole.usual);
        let counts = used.iter().copied().dedup_with_count();
        let busy =
            counts.filter(|(count, _)| 10 * *count as u32 > self.usual.all.count()).map(|(_, port)| port);
        let sizes = if self.is_large { &[1024, 64, 1][..] } else { &[1024] };
        let blocks = busy.cartesian_product(sizes).chain(used.last().map(|port| (*port, &1024)));
        let blocks = blocks.flat_map(|(port, size)| [port / size * size, port / size * size + size]);
        blocks.chain(PORTS).sorted_unstable().dedup().collect()
    }
}

/// The commonest of some values in order, less their low bits, that have enough samples.
fn common(values: &[u64], shift: u8, most: usize) -> impl Iterator<Item = u64> + use<> {
    let counts = values.iter().map(|value| value >> shift).dedup_with_count();
    let supported = counts.filter(|(count, _)| *count >= SUPPORT as usize);
    supported.sorted_by_key(|(count, _)| Reverse(*count)).take(most).map(|(_, value)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_takes_an_entry_for_each_aligned_block_and_fields_multiply() {
        let texts =
            ["udp", "udp length 256-65535", "udp length 257-65535", "udp dst-port 0-65535", "udp fragment"];
        assert_eq!(texts.map(|text| entries(&text.parse().unwrap())), [1, 8, 15, 1, 2]);
        assert_eq!(entries(&"udp src-port 1024-65535 length 64-191".parse().unwrap()), 12);
    }
}
