//! Tells a customer file that was cut short from an ordinary edit.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use ipnet::{IpAdd, IpNet};

use crate::Customers;

const MOST_ROWS: usize = 100;
/// The same where those rows are most of the plan.
const MOST_ROWS_OF_A_SMALL_PLAN: usize = 10;

/// A change that leaves so many rows' addresses without an owner that an operator must confirm it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LargeRemoval {
    rows: usize,
    of: usize,
}

impl LargeRemoval {
    /// A row that is renamed, split or merged into a wider one still has an owner for every address.
    pub fn between(old: &Customers, new: &Customers) -> Option<Self> {
        // An owner changes only where some row begins or has just ended.
        let changed = crate::regions(new.rows().differing(old.rows()).map(|(prefix, _)| prefix));
        let rows =
            changed.iter().flat_map(|region| old.rows().inside(*region).chain(new.rows().inside(*region)));
        let borders = rows.flat_map(|row| [row.prefix.network(), after(row.prefix)]);
        let bereft: BTreeSet<_> =
            borders.filter(|at| new.owner(*at).is_none()).filter_map(|at| old.owner(at)).collect();
        let (rows, of) = (bereft.len(), old.rows().len());
        (rows > MOST_ROWS || rows > MOST_ROWS_OF_A_SMALL_PLAN && 2 * rows > of).then_some(Self { rows, of })
    }
}

fn after(prefix: IpNet) -> IpAddr {
    match prefix.broadcast() {
        IpAddr::V4(last) => last.saturating_add(1).into(),
        IpAddr::V6(last) => last.saturating_add(1).into(),
    }
}

impl fmt::Display for LargeRemoval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rows, of } = self;
        write!(
            f,
            "this customer file would leave the addresses of {rows} of the {of} rows without an owner, and so unprotected"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Row};

    fn file(prefixes: impl IntoIterator<Item = String>) -> Customers {
        let row = |prefix: String| Row {
            prefix: prefix.parse().unwrap(),
            customer: prefix,
            limits: Limits::NONE,
            action: Default::default(),
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        Vec::from_iter(prefixes.into_iter().map(row)).into()
    }

    fn rows(count: usize, tail: &str) -> impl Iterator<Item = String> {
        (0..count).map(move |n| format!("10.{}.{}.{tail}", n / 256, n % 256))
    }

    #[test]
    fn over_a_hundred_rows_or_over_ten_that_are_most_of_the_plan_need_confirming() {
        for (before, after, is_large) in [
            (1000, 900, false),
            (1000, 899, true),
            (10, 0, false),
            (11, 0, true),
            (22, 11, false),
            (21, 10, true),
        ] {
            let found = LargeRemoval::between(&file(rows(before, "0/24")), &file(rows(after, "0/24")));
            assert_eq!(found, is_large.then_some(LargeRemoval { rows: before - after, of: before }));
        }
    }

    #[test]
    fn only_addresses_that_lose_their_owner_count() {
        let is_large = |new| LargeRemoval::between(&file(rows(200, "0/24")), &new).is_some();
        assert!(!is_large(file(["10.0.0.0/16".into()])));
        assert!(!is_large(file(rows(200, "0/25").chain(rows(200, "128/25")))));
        assert!(is_large(file(rows(200, "0/25"))) && is_large(file(rows(200, "128/25"))));
    }
}
