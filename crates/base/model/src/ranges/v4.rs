//! Finds an IPv4 address's range with no search and no branch.
//!
//! Its first two octets lead to a page, and the third to its /24 there. The last octets of that subnet's ranges lie side by
//! side, and one vector comparison finds the first that is not below the address's. A stretch of addresses with one value
//! shares its pages, so the size follows the number of ranges.

use std::sync::Arc;

use prefetch_index::prefetch_index;
use wide::u8x16;

use super::{Runs, splice};

const VECTOR: usize = 16;
const PAGE: u128 = 1 << 16;
const BLOCK: u128 = 1 << 24;

#[derive(Clone, Debug)]
pub(super) struct Index<V>([Block<V>; 256]);

/// A /8.
type Block<V> = Arc<[Arc<Page<V>>; 256]>;

/// A /16. A range that crosses a subnet's edge can have several numbers.
#[derive(Debug)]
#[repr(C)]
struct Page<V> {
    /// Each range's last octet. A subnet's last is 255.
    ends: Box<[u8]>,
    values: Box<[V]>,
    /// The number of each subnet's first range. Neighbours that have one value throughout have the same.
    firsts: [u16; 256],
}

impl<V: Copy + PartialEq> Index<V> {
    pub(super) fn new(value: V) -> Self {
        let block = Self::even_block(value);
        Self(std::array::from_fn(|_| block.clone()))
    }

    fn even_block(value: V) -> Block<V> {
        let page = Arc::new(Page::new(&[(0, value)], 0));
        Arc::new(std::array::from_fn(|_| page.clone()))
    }

    #[inline(always)]
    fn page(&self, address: u32) -> &Page<V> {
        &self.0[(address >> 24) as usize][usize::from((address >> 16) as u8)]
    }

    #[inline(always)]
    pub(super) fn span(&self, address: u32) -> (V, u32) {
        let page = self.page(address);
        let range = page.range(page.first(address), address);
        let last = if page.values.len() == 1 { 0xffff } else { page.ends[range].into() };
        (page.values[range], address & !0xff | last)
    }

    #[inline(always)]
    pub(super) fn find(&self, addresses: impl Iterator<Item = u32> + Clone, found: &mut Vec<(V, u32)>) {
        let blank = self.page(0).values[0];
        found.extend(addresses.clone().map(|address| {
            let (page, first) = (self.page(address), self.page(address).first(address));
            prefetch_index(&page.ends, first);
            prefetch_index(&page.values, first);
            (blank, first as u32)
        }));
        for ((value, first), address) in found.iter_mut().zip(addresses) {
            let page = self.page(address);
            *value = page.values[page.range(*first as usize, address)];
        }
    }

    /// Paints from the first run's start up to `last`, which make a prefix.
    pub(super) fn paint(&mut self, runs: &[(u128, V)], last: u128) {
        let first = runs[0].0;
        if last - first < PAGE - 1 {
            let start = first - first % PAGE;
            let runs = splice(&self.page(first as u32).runs(start), start + PAGE - 1, runs, last);
            return self.set(start, Page::new(&runs, start).into());
        }
        if last - first < BLOCK - 1 {
            return self.paint_pages(runs, first, last);
        }
        let mut even: Option<Block<V>> = None;
        for start in (first..last).step_by(BLOCK as usize) {
            match within(runs, start, BLOCK) {
                &[(_, value)] => {
                    even.take_if(|block| *block[0].values != [value]);
                    self.0[(start >> 24) as usize] =
                        even.get_or_insert_with(|| Self::even_block(value)).clone();
                }
                own => self.paint_pages(own, start, start + BLOCK - 1),
            }
        }
    }

    fn paint_pages(&mut self, runs: &[(u128, V)], first: u128, last: u128) {
        let mut even: Option<Arc<Page<V>>> = None;
        for start in (first..last).step_by(PAGE as usize) {
            let own = within(runs, start, PAGE);
            let is_even = |page: &Arc<Page<V>>| own.len() == 1 && *page.values == [own[0].1];
            if is_even(&self.0[(start >> 24) as usize][usize::from((start >> 16) as u8)]) {
                continue;
            }
            let page = even.take().filter(is_even).unwrap_or_else(|| Page::new(own, start).into());
            even = Some(page.clone());
            self.set(start, page);
        }
    }

    fn set(&mut self, start: u128, page: Arc<Page<V>>) {
        Arc::make_mut(&mut self.0[(start >> 24) as usize])[usize::from((start >> 16) as u8)] = page;
    }
}

/// The runs that hold any of `count` addresses from `start` on.
fn within<V>(runs: &[(u128, V)], start: u128, count: u128) -> &[(u128, V)] {
    let runs = &runs[runs.partition_point(|(from, _)| *from <= start) - 1..];
    &runs[..runs.partition_point(|(from, _)| *from < start + count)]
}

impl<V: Copy + PartialEq> Page<V> {
    /// The first run holds the page's first address.
    fn new(mut runs: &[(u128, V)], start: u128) -> Self {
        let (mut ends, mut values, mut was_even) = (Vec::new(), Vec::new(), false);
        let firsts = std::array::from_fn(|subnet| {
            let from = start + 256 * subnet as u128;
            while runs.get(1).is_some_and(|(next, _)| *next <= from) {
                runs = &runs[1..];
            }
            let own = &runs[..runs.iter().take_while(|(next, _)| *next < from + 256).count()];
            if !(std::mem::replace(&mut was_even, own.len() == 1)
                && was_even
                && values.last() == Some(&own[0].1))
            {
                values.extend(own.iter().map(|(_, value)| *value));
                ends.extend(own[1..].iter().map(|(next, _)| (next - 1) as u8).chain([u8::MAX]));
            }
            (values.len() - own.len()) as u16
        });
        ends.extend([u8::MAX; VECTOR]);
        Self { ends: ends.into(), values: values.into(), firsts }
    }

    fn runs(&self, start: u128) -> Runs<V> {
        let mut runs = Vec::new();
        for (subnet, first) in (0..).zip(self.firsts.map(usize::from)) {
            let mut from = 0;
            for (end, value) in self.ends[first..].iter().zip(&self.values[first..]) {
                runs.push((start + 256 * subnet + from, *value));
                from = u128::from(*end) + 1;
                if *end == u8::MAX {
                    break;
                }
            }
        }
        runs
    }

    #[inline(always)]
    fn first(&self, address: u32) -> usize {
        self.firsts[usize::from((address >> 8) as u8)].into()
    }

    #[inline(always)]
    fn range(&self, mut first: usize, address: u32) -> usize {
        let octet = u8x16::splat(address as u8);
        loop {
            let ends = u8x16::from_array(*self.ends[first..].first_chunk().expect("the ends are padded"));
            match ends.max(octet).simd_eq(ends).to_bitmask() {
                0 => first += VECTOR,
                reached => return first + reached.trailing_zeros() as usize,
            }
        }
    }
}
