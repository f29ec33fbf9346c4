//! When each row was in the customer file.
//!
//! A saved minute holds nothing both of an idle row and of one that did not exist, and only the first is a zero. Earlier
//! plans' files are too large to keep for as long as minutes are, so the rows that each plan added and removed are noted.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v070::model::{Epoch, Plan, newcomers};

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

impl Change {
    fn between(before: &Plan, after: &Plan) -> Self {
        Self { from: after.from, added: only_in(after, before), removed: only_in(before, after) }
    }
}

impl Tenure {
    pub(crate) fn begin(&mut self, at: Epoch) {
        self.began = at - at.rem_euclid(60);
    }

    pub(crate) fn note(&mut self, before: &Plan, after: &Plan) {
        if rows_of(before).eq(rows_of(after)) {
            return;
        }
        self.changes.push_back(Change::between(before, after).into());
        let size = |change: &Arc<Change>| change.added.len() + change.removed.len();
        let mut rows: usize = self.changes.iter().map(size).sum();
        while let Some(oldest) = self.changes.pop_front_if(|_| rows > MOST_ROWS) {
            (rows, self.known_from) = (rows - size(&oldest), self.known_from.max(oldest.from));
        }
    }

    /// The names that a plan, which has been noted, gives to new customers. Each has the second from which it is known to
    /// have been nobody else's.
    pub(crate) fn newcomers(&self, before: &Plan, after: &Plan) -> BTreeMap<String, Epoch> {
        if rows_of(before).eq(rows_of(after)) {
            return BTreeMap::new();
        }
        // Its change is the last, unless that was too large to keep.
        let change = self.changes.back().cloned().unwrap_or_else(|| Change::between(before, after).into());
        let mut rows = HashMap::<_, usize>::from_iter(change.added.iter().map(|(name, _)| (&**name, 0)));
        rows_of(after).for_each(|(name, _)| rows.get_mut(name).into_iter().for_each(|count| *count += 1));
        let names = newcomers(&change.added, &change.removed, |name| rows[name]).into_iter();
        let mut found = BTreeMap::from_iter(names.map(|name| (name.to_owned(), self.known_from)));
        for change in &self.changes {
            for (name, _) in &change.removed {
                found.get_mut(name).into_iter().for_each(|since| *since = change.from.max(*since));
            }
        }
        found
    }

    /// The same for the latest holder of each name in all noted changes, by the second in which its plan took effect.
    pub(crate) fn past_newcomers(&self, newest: &Plan) -> BTreeMap<Epoch, BTreeMap<String, Epoch>> {
        let mut rows = HashMap::<&str, usize>::new();
        rows_of(newest).for_each(|(name, _)| *rows.entry(name).or_default() += 1);
        let mut found = HashMap::new();
        for change in self.changes.iter().rev() {
            for name in newcomers(&change.added, &change.removed, |name| rows.get(name).copied().unwrap_or(0))
            {
                found.entry(name).or_insert((change.from, self.known_from));
            }
            for (name, _) in &change.removed {
                found.entry(name).and_modify(|(_, since)| *since = change.from.max(*since));
                *rows.entry(name).or_default() += 1;
            }
            for (name, _) in &change.added {
                rows.entry(name).and_modify(|count| *count = count.saturating_sub(1));
            }
        }
        let mut by_plan = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (name, (from, since)) in found {
            by_plan.entry(from).or_default().insert(name.into(), since);
        }
        by_plan
    }
}
