//! The rows as an edge holds them.
//!
//! There are thousands of edges, and each asks only about its filters' targets. So theirs have no index by address, which
//! makes them a third as large, and a question ten times as slow. Where limits are learned, nearly every row has its own, and an
//! edge reads only a flooded row's. So those stay encoded.

use std::sync::Arc;

use foldhash::HashSet;
use ipnet::IpNet;

use crate::rows::Cells;
use crate::{Limits, Paged, Row, RowChanges, Rows};

/// Copies share all that neither has changed.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    rows: Paged<IpNet, Arc<Cells<Packed>>>,
    /// Every length that a row has had, in IPv4 and in IPv6. The longest come first.
    lengths: [Vec<u8>; 2],
    /// The same as [`Rows::print`].
    pub(crate) print: u64,
}

/// A row's settings.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Packed {
    /// Of the limits, it has only the communities. So there are few of these, and rows share them.
    terms: Arc<Row>,
    limits: Box<[u8]>,
}

impl Packed {
    fn new(mut row: Row, known: &mut HashSet<Arc<Row>>) -> Self {
        let limits = std::mem::replace(&mut row.limits, Limits::NONE);
        if let Some(communities) = limits.communities() {
            row.limits.change_extras(|extras| extras.communities = communities.clone());
        }
        let terms = known.get(&row).cloned().unwrap_or_else(|| Arc::new(row));
        known.insert(terms.clone());
        Self { terms, limits: postcard::to_stdvec(&limits).expect("limits have a postcard form")[..].into() }
    }

    fn to_row(&self) -> Row {
        Row {
            limits: postcard::from_bytes(&self.limits).expect("it has encoded them"),
            ..Row::clone(&self.terms)
        }
    }
}

/// One of its rows.
#[derive(Clone, Copy)]
pub struct Outlined<'a> {
    pub prefix: IpNet,
    cells: &'a Cells<Packed>,
}

impl<'a> Outlined<'a> {
    pub fn customer(self) -> &'a str {
        &self.cells.customer
    }

    /// The row with no customer and no true prefix.
    pub fn to_cells(self) -> Row {
        self.cells.settings.to_row()
    }

    /// The same at no cost, but of its limits this has only the communities.
    pub fn without_limits(self) -> &'a Row {
        &self.cells.settings.terms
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
        let (mut added, mut known) = (0_u64, HashSet::default());
        let changes = changes.into_rows(|row| Packed::new(row, &mut known)).inspect(|(prefix, cells)| {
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
        RowChanges::of(changed.map(|(prefix, [_, is])| (*prefix, is)), Packed::to_row)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Class, ClassLimit, Customers, Limit};

    #[test]
    fn rows_with_limits_of_their_own_share_the_rest_and_come_back_whole() {
        let row = |nth: u8| {
            let (limit, (action, escalation)) = (Limit { pps: 1 << nth, bps: u64::MAX }, Default::default());
            let by_class = vec![ClassLimit { classes: Class::Syn.into(), limit }];
            let mut limits = Limits { host: limit, by_class, ..Limits::NONE };
            limits.change_extras(|extras| extras.hold_s = Some(nth.into()));
            let (customer, prefix) = (nth.to_string(), IpNet::new_assert([10, 0, nth, 0].into(), 24));
            Row { customer, prefix, limits, action, alert_only: nth < 5, by_protocol: false, escalation }
        };
        let rows = Vec::from_iter((0..60).map(row));
        let (outline, mut terms) = (Customers::from(rows.clone()).outline(), HashSet::default());
        for row in rows {
            let held = outline.around(row.prefix).unwrap();
            assert_eq!(held.without_limits().alert_only, row.alert_only);
            assert_eq!(Row { customer: held.customer().into(), prefix: held.prefix, ..held.to_cells() }, row);
            terms.insert(std::ptr::from_ref(held.without_limits()));
        }
        assert_eq!(terms.len(), 2);
    }
}
