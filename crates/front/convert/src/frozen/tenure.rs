//! When each row was in the customer file.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::*;

const MOST_ROWS: usize = 200_000;

type Rows = Vec<(String, IpNet)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct RowsChange {
    pub(crate) from: Epoch,
    pub(crate) added: Rows,
    pub(crate) removed: Rows,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub(crate) began: Epoch,
    pub(crate) known_from: Epoch,
    pub(crate) changes: VecDeque<Arc<RowsChange>>,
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
    pub(crate) fn since(newest: Option<&Arc<Plan>>) -> Self {
        Self { known_from: newest.map_or(0, |plan| plan.from), ..Self::default() }
    }

    pub(crate) fn over(plans: &Plans) -> Self {
        let mut tenure = Self::since(plans.iter().next());
        plans.iter().zip(plans.iter().skip(1)).for_each(|(before, after)| tenure.note(before, after));
        tenure
    }

    pub(crate) fn begin(&mut self, at: Epoch) {
        self.began = at - at.rem_euclid(60);
    }

    pub(crate) fn note(&mut self, before: &Plan, after: &Plan) {
        if rows_of(before).eq(rows_of(after)) {
            return;
        }
        let (added, removed) = (only_in(after, before), only_in(before, after));
        self.changes.push_back(Arc::new(RowsChange { from: after.from, added, removed }));
        let size = |change: &Arc<RowsChange>| change.added.len() + change.removed.len();
        let mut rows: usize = self.changes.iter().map(size).sum();
        while let Some(oldest) = self.changes.pop_front_if(|_| rows > MOST_ROWS) {
            (rows, self.known_from) = (rows - size(&oldest), self.known_from.max(oldest.from));
        }
    }
}
