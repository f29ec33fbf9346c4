//! When each row was in the customer file.
//!
//! A saved minute holds nothing both of an idle row and of one that did not exist, and only the first is a zero. Earlier
//! plans' files are too large to keep for as long as minutes are, so the rows that each plan added and removed are noted.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use crate::v060::model::{Epoch, Plan};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Beyond this many added and removed rows, the oldest changes are forgotten.
const MOST_ROWS: usize = 200_000;

type Rows = Vec<(String, IpNet)>;

#[derive(Debug, Serialize, Deserialize)]
struct Change {
    from: Epoch,
    added: Rows,
    removed: Rows,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The minute of the log's first plan. Any earlier saved minute is from controllers that have lost every disk.
    began: Epoch,
    /// Every change after this second is noted.
    known_from: Epoch,
    /// Oldest first.
    changes: VecDeque<Arc<Change>>,
}

fn rows_of(plan: &Plan) -> impl Iterator<Item = (&str, IpNet)> {
    plan.customers.rows().iter().map(|row| (&*row.customer, row.prefix))
}

fn only_in(one: &Plan, other: &Plan) -> Rows {
    let others: HashSet<_> = rows_of(other).collect();
    rows_of(one)
        .filter(|row| !others.contains(row))
        .map(|(customer, prefix)| (customer.into(), prefix))
        .collect()
}

impl Tenure {
    pub(crate) fn begin(&mut self, at: Epoch) {
        self.began = at - at.rem_euclid(60);
    }

    pub(crate) fn note(&mut self, before: &Plan, after: &Plan) {
        if rows_of(before).eq(rows_of(after)) {
            return;
        }
        let (added, removed) = (only_in(after, before), only_in(before, after));
        self.changes.push_back(Arc::new(Change { from: after.from, added, removed }));
        let size = |change: &Arc<Change>| change.added.len() + change.removed.len();
        let mut rows: usize = self.changes.iter().map(size).sum();
        while let Some(oldest) = self.changes.pop_front_if(|_| rows > MOST_ROWS) {
            (rows, self.known_from) = (rows - size(&oldest), self.known_from.max(oldest.from));
        }
    }
}
