//! Finds an IPv6 address's range by binary search, first among the pages and then in one.

use std::hint::select_unpredictable;
use std::sync::Arc;

use super::splice;

/// This many searches go in step, so that their cache misses overlap.
const LANES: usize = 8;
/// The ranges that a page can hold. A search in one always takes the same steps.
const PAGE: usize = if cfg!(test) { 4 } else { 256 };

#[derive(Clone, Debug)]
pub(super) struct Index<V> {
    /// Of each page. The first is zero.
    starts: Vec<u128>,
    pages: Vec<Arc<Page<V>>>,
}

/// Its last range is repeated until it is full.
#[derive(Debug)]
struct Page<V> {
    starts: [u128; PAGE],
    values: [V; PAGE],
}

/// In each lane's list, the last start that is not above its address. All lists are equally long.
#[inline(always)]
fn search<const N: usize>(lists: [&[u128]; N], addresses: [u128; N]) -> [usize; N] {
    let (mut places, mut left) = ([0; N], lists[0].len());
    while left > 1 {
        let half = left / 2;
        for ((place, address), list) in places.iter_mut().zip(addresses).zip(lists) {
            *place = select_unpredictable(list[*place + half] <= address, *place + half, *place);
        }
        left -= half;
    }
    places
}

impl<V: Copy + PartialEq> Index<V> {
    pub(super) fn new(value: V) -> Self {
        Self { starts: vec![0], pages: vec![Page::new(&[(0, value)])] }
    }

    #[inline(always)]
    pub(super) fn span(&self, address: u128) -> (V, u128) {
        let [at] = search([&self.starts], [address]);
        let page = &self.pages[at];
        let [range] = search([&page.starts], [address]);
        let next = page.starts.get(range + 1).or(self.starts.get(at + 1));
        (page.values[range], next.map_or(u128::MAX, |next| next - 1))
    }

    #[inline(always)]
    pub(super) fn find(&self, mut addresses: impl ExactSizeIterator<Item = u128>, found: &mut Vec<(V, u32)>) {
        while let count @ 1.. = addresses.len() {
            let lanes: [_; LANES] = std::array::from_fn(|_| addresses.next().unwrap_or(0));
            let pages = search([&self.starts; LANES], lanes).map(|at| &*self.pages[at]);
            let ranges = search(pages.map(|page| &page.starts[..]), lanes);
            found.extend(pages.iter().zip(ranges).take(count).map(|(page, at)| (page.values[at], at as u32)));
        }
    }

    /// Paints from the first run's start up to `last`.
    pub(super) fn paint(&mut self, runs: &[(u128, V)], last: u128) {
        // The neighbours' pages are taken too, so that ranges with one value are joined across a page's edge.
        let [from, mut to] = search([&self.starts; 2], [runs[0].0.saturating_sub(1), last.saturating_add(1)]);
        // A page that has shrunk is joined to the next.
        if self.pages[to].starts[PAGE / 4] == self.pages[to].starts[PAGE - 1] {
            to = (to + 1).min(self.pages.len() - 1);
        }
        let old = self.pages[from..=to].iter().flat_map(|page| page.starts.into_iter().zip(page.values));
        let end = self.starts.get(to + 1).map_or(u128::MAX, |next| next - 1);
        let runs = splice(&Vec::from_iter(old), end, runs, last);
        let pages = runs.chunks(runs.len().div_ceil(runs.len().div_ceil(PAGE)));
        self.starts.splice(from..=to, pages.clone().map(|runs| runs[0].0));
        self.pages.splice(from..=to, pages.map(Page::new));
    }
}

impl<V: Copy> Page<V> {
    fn new(runs: &[(u128, V)]) -> Arc<Self> {
        let run = |at: usize| runs[at.min(runs.len() - 1)];
        Arc::new(Self {
            starts: std::array::from_fn(|at| run(at).0),
            values: std::array::from_fn(|at| run(at).1),
        })
    }
}
