use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{Epoch, Paged, Plan, RowsPrint, newcomers};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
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
    began: Epoch,
    known_from: Epoch,
    changes: VecDeque<Arc<Change>>,
    #[serde(skip)]
    losses: Option<Paged<String, Epoch>>,
}

impl Change {
    fn note_losses(&self, losses: &mut Paged<String, Epoch>) {
        for (name, _) in &self.removed {
            if losses.get(name) < Some(&self.from) {
                losses.insert(name.clone(), self.from);
            }
        }
    }

    fn between(before: &Plan, after: &Plan) -> Self {
        let mut change = Self { from: after.from, added: Rows::new(), removed: Rows::new() };
        for (prefix, both) in after.customers.rows().differing(before.customers.rows()) {
            let [was, is] = both.map(|row| row.map(|it| it.customer()));
            if was != is {
                change.removed.extend(was.map(|name| (name.into(), prefix)));
                change.added.extend(is.map(|name| (name.into(), prefix)));
            }
        }
        change
    }
}

pub(crate) fn newcomers_between(before: &Plan, after: &Plan) -> BTreeSet<String> {
    let Change { added, removed, .. } = Change::between(before, after);
    newcomers(&added, &removed, |name| after.customers.rows().count_of(name))
        .into_iter()
        .map(String::from)
        .collect()
}

impl Tenure {
    pub(crate) fn begin(&mut self, at: Epoch) {
        self.began = at - at.rem_euclid(60);
    }

    pub(crate) fn note(&mut self, before: &Plan, after: &Plan) {
        if RowsPrint::of(before) == RowsPrint::of(after) {
            return;
        }
        let change = Change::between(before, after);
        self.losses.iter_mut().for_each(|losses| change.note_losses(losses));
        self.changes.push_back(change.into());
        let size = |change: &Arc<Change>| change.added.len() + change.removed.len();
        let mut rows: usize = self.changes.iter().map(size).sum();
        while let Some(oldest) = self.changes.pop_front_if(|_| rows > MOST_ROWS) {
            (rows, self.known_from) = (rows - size(&oldest), self.known_from.max(oldest.from));
            for (name, _) in &oldest.removed {
                if let Some(losses) = self.losses.as_mut().filter(|it| it.get(name) <= Some(&self.known_from))
                {
                    losses.remove(name);
                }
            }
        }
    }

    pub(crate) fn free_since(&mut self, names: impl Iterator<Item = String>) -> BTreeMap<String, Epoch> {
        let losses = self.losses.get_or_insert_with(|| {
            let mut losses = Paged::default();
            self.changes.iter().for_each(|change| change.note_losses(&mut losses));
            losses
        });
        let since = |name: &str| losses.get(name).map_or(self.known_from, |lost| self.known_from.max(*lost));
        names.map(|name| (since(&name), name)).map(|(since, name)| (name, since)).collect()
    }
}
