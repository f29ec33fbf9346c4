//! Which names a change to the customer file gives to new customers.
//!
//! The file has nothing but a name to tell a customer by, and a name can be given out again. So a customer stays the same
//! only while it keeps some of its addresses from each plan to the next.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

type Rows = [(String, IpNet)];

/// The names that keep none of their rows, and have not merely split or joined one. `rows_after` counts a name's rows once
/// the change is made.
pub(crate) fn newcomers<'a>(
    added: &'a Rows,
    removed: &'a Rows,
    rows_after: impl Fn(&str) -> usize,
) -> Vec<&'a str> {
    let mut new_rows = BTreeMap::<&str, usize>::new();
    added.iter().for_each(|(name, _)| *new_rows.entry(name).or_default() += 1);
    let (fresh, gone) = (unless_handed(added, removed), unless_handed(removed, added));
    for (narrower, wider) in [(&fresh, &gone), (&gone, &fresh)] {
        for (name, prefix) in narrower {
            if std::iter::successors(prefix.supernet(), IpNet::supernet).any(|it| wider.contains(&(name, it)))
            {
                new_rows.remove(name);
            }
        }
    }
    new_rows.into_iter().filter(|(name, rows)| rows_after(name) == *rows).map(|(name, _)| name).collect()
}

/// Leaves out the rows that go from one name to another.
fn unless_handed<'a>(rows: &'a Rows, others: &Rows) -> BTreeSet<(&'a str, IpNet)> {
    let handed = BTreeSet::from_iter(others.iter().map(|(_, prefix)| prefix));
    rows.iter()
        .filter(|(_, prefix)| !handed.contains(prefix))
        .map(|(name, prefix)| (&**name, *prefix))
        .collect()
}
