//! Which names a change to the customer file gives to new customers.
//!
//! The file has nothing but a name to tell a customer by, and a name can be given out again. So a customer stays the same
//! only while it keeps some of its addresses from each plan to the next.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

type Rows = [(String, IpNet)];

/// The names that keep none of their rows, and have not merely split or joined one. `rows_after` counts a name's rows once
/// the change is made.
pub fn newcomers<'a>(added: &'a Rows, removed: &'a Rows, rows_after: impl Fn(&str) -> usize) -> Vec<&'a str> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_customer_stays_the_same_while_it_keeps_some_of_its_addresses() {
        let rows = |text: &str| -> BTreeSet<(String, IpNet)> {
            let row = |it: &str| (it[..1].into(), format!("10.0.{}", &it[1..]).parse().unwrap());
            text.split_whitespace().map(row).collect()
        };
        for (before, after, expected) in [
            ("a0.0/24", "a0.0/24 a1.0/24", ""),
            ("a0.0/24 a1.0/24 b2.0/24", "a0.0/24 b1.0/24 b2.0/24", ""),
            ("a0.0/23", "a0.0/24 b1.0/24", "b"),
            ("a0.0/24 a1.0/24", "a0.0/23", ""),
            ("", "a0.0/24", "a"),
            ("a0.0/24", "a1.0/24", "a"),
            ("a0.0/24 b1.0/24", "b0.0/24 a1.0/24", "ab"),
            ("a0.0/16 b1.0/24", "b0.0/16 a1.0/24", "ab"),
            ("a0.0/16", "b0.0/16 a1.0/24", "ab"),
        ] {
            let (old, new) = (rows(before), rows(after));
            let [added, removed] = [&new - &old, &old - &new].map(Vec::from_iter);
            let found = newcomers(&added, &removed, |name| new.iter().filter(|it| it.0 == name).count());
            assert_eq!(found.concat(), expected, "from {before} to {after}");
        }
    }
}
