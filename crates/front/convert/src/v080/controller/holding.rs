use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{CustomerId, Epoch, Paged, Plan, Time};
use serde::{Deserialize, Serialize};
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holder {
    id: CustomerId,
    inherits_before: Epoch,
}

impl Default for Holder {
    fn default() -> Self {
        Self { id: CustomerId::INHERITED, inherits_before: Epoch::MAX }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holders {
    #[serde(default)]
    by_name: Paged<String, Holder>,
    reused_from: Paged<String, Epoch>,
    #[serde(default)]
    resting: BTreeSet<String>,
    forgotten: Vec<(Epoch, Epoch)>,
    pub(crate) unconfirmed_from: Option<Epoch>,
}

impl Holders {
    pub(crate) fn rest(&mut self, mut rowless: BTreeSet<String>, before: Option<&Plan>) -> BTreeSet<String> {
        rowless.retain(|name| {
            before.is_some_and(|it| it.customers.has_customer(name)) || self.resting.contains(name)
        });
        std::mem::replace(&mut self.resting, rowless)
    }

    pub(crate) fn rest_one(&mut self, name: &str, is_rowless: bool, before: &Plan) -> bool {
        let rested = self.resting.remove(name);
        if is_rowless && (rested || before.customers.has_customer(name)) {
            self.resting.insert(name.into());
        }
        rested
    }

    pub(crate) fn give(
        &mut self,
        names: &BTreeMap<String, Epoch>,
        plan: &mut Plan,
        before: Option<&Plan>,
        at: Time,
    ) {
        for (name, since) in names {
            let holder = Holder { id: CustomerId::new(name, plan.version, at), inherits_before: Epoch::MIN };
            self.by_name.insert(name.clone(), holder);
            if *since > 0 {
                self.reused_from.insert(name.clone(), *since);
            }
        }
        let (earlier, rows) =
            (before.map(|it| it.customers.clone()).unwrap_or_default(), plan.customers.rows().clone());
        plan.customers.take_ids(&earlier);
        let owners =
            rows.differing(earlier.rows()).flat_map(|(_, both)| both).flatten().map(|row| row.customer());
        for name in BTreeSet::from_iter(owners.chain(names.keys().map(String::as_str))) {
            let id = self.by_name.get(name).filter(|_| rows.count_of(name) > 0).map(|it| it.id);
            if id.unwrap_or_default() != plan.customers.id_of(name) {
                plan.customers.set_id(name, id);
            }
        }
    }

    pub(crate) fn restore(&mut self, plan: &mut Plan, at: Time) {
        if let Some(inherits_before) = self.unconfirmed_from.take() {
            self.forgotten.push((inherits_before, at.epoch()));
            for name in plan.customers.names() {
                let holder = Holder { id: CustomerId::new(name, plan.version, at), inherits_before };
                self.by_name.insert(name.into(), self.by_name.get(name).copied().unwrap_or(holder));
            }
        }
        self.give(&BTreeMap::new(), plan, None, at);
    }
}
