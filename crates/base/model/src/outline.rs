//! The rows as an edge holds them.
//!
//! There are thousands of edges, and each asks only about its filters' targets. So theirs have no index by address, which
//! makes them a third as large, and a question ten times as slow.

use std::sync::Arc;

use ipnet::IpNet;

use crate::rows::Cells;
use crate::{Paged, Row, RowChanges, Rows};

/// Copies share all that neither has changed.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    rows: Paged<IpNet, Arc<Cells>>,
    /// Every length that a row has had, in IPv4 and in IPv6. The longest come first.
    lengths: [Vec<u8>; 2],
    /// The same as [`Rows::print`].
    pub(crate) print: u64,
}

/// One of its rows.
#[derive(Clone, Copy)]
pub struct Outlined<'a> {
    pub prefix: IpNet,
    cells: &'a Cells,
}

impl<'a> Outlined<'a> {
    pub fn customer(self) -> &'a str {
        &self.cells.customer
    }

    /// The row with no customer and no true prefix.
    pub fn cells(self) -> &'a Row {
        &self.cells.settings
    }
}

impl Outline {
    /// It goes through all of them.
    pub(crate) fn of(rows: &Rows) -> Self {
        let mut outline = Self::default();
        outline.apply(rows.changes_since(&Rows::default()));
        outline
    }

    pub(crate) fn apply(&mut self, changes: RowChanges) {
        let Self { rows, lengths, print } = self;
        let mut added = 0_u64;
        let changes = changes.into_rows().inspect(|(prefix, cells)| {
            let lengths = &mut lengths[usize::from(prefix.addr().is_ipv6())];
            if let Err(at) = lengths.binary_search_by(|length| prefix.prefix_len().cmp(length)) {
                lengths.insert(at, prefix.prefix_len());
            }
            added = added.wrapping_add(cells.as_ref().map_or(0, |it| it.print_at(*prefix)));
        });
        if rows.is_empty() {
            *rows = Paged::from_sorted(changes.filter_map(|(prefix, cells)| Some((prefix, cells?))));
        } else {
            for (prefix, cells) in changes {
                let old = match cells {
                    Some(cells) => rows.insert(prefix, cells),
                    None => rows.remove(&prefix),
                };
                *print = print.wrapping_sub(old.map_or(0, |it| it.print_at(prefix)));
            }
        }
        *print = print.wrapping_add(added);
    }

    pub(crate) fn changes_since(&self, earlier: &Self) -> RowChanges {
        let changed = self.rows.unshared(&earlier.rows).filter(|(_, [was, is])| was != is);
        RowChanges::of(changed.map(|(prefix, [_, is])| (*prefix, is)))
    }

    /// The prefixes of the rows that another has otherwise.
    pub fn differing<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = IpNet> {
        self.rows.unshared(&other.rows).filter(|(_, [was, is])| was != is).map(|(prefix, _)| *prefix)
    }

    /// The narrowest row that holds the whole of a target.
    pub fn around(&self, target: IpNet) -> Option<Outlined<'_>> {
        let lengths = self.lengths[usize::from(target.addr().is_ipv6())].iter();
        lengths.filter(|length| **length <= target.prefix_len()).find_map(|length| {
            let prefix = IpNet::new_assert(target.addr(), *length).trunc();
            Some(Outlined { prefix, cells: self.rows.get(&prefix)? })
        })
    }

    /// The rows whose prefixes lie inside a target or equal it, each before those nested in it.
    pub fn inside(&self, target: IpNet) -> impl Iterator<Item = Outlined<'_>> {
        let target = target.trunc();
        let inside = self.rows.from_key(&target).take_while(move |(prefix, _)| target.contains(prefix));
        inside.map(|(prefix, cells)| Outlined { prefix: *prefix, cells })
    }
}
