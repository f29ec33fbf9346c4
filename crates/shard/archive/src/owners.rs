//! Whose traffic a minute holds under each name.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::{CustomerId, CustomerIds, Plan};
use floodwall_sketch::Summary;
use serde::{Deserialize, Serialize};

/// The ids of the customers that had traffic. A minute of an earlier release has none, so all of its are inherited.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Owners(CustomerIds);

impl Owners {
    /// A name is nobody's unless those of the minute's plans that have it agree on its id.
    pub(crate) fn of(summary: &Summary, plans: &[Arc<Plan>]) -> Self {
        let plans = plans.chunk_by(|one, next| one.version == next.version).map(|run| &run[0].customers);
        let id_of = |name| {
            let mut ids = plans.clone().filter(|it| it.has_customer(name)).map(|it| it.id_of(name));
            ids.next().filter(|first| ids.all(|id| id == *first)).unwrap_or(CustomerId::NOBODY)
        };
        let ids = BTreeSet::from_iter(summary.rows().map(|(name, ..)| name))
            .into_iter()
            .map(|name| (name, id_of(name)));
        Self(ids.filter(|(_, id)| *id != CustomerId::INHERITED).map(|(name, id)| (name.into(), id)).collect())
    }

    /// For a name that has traffic.
    pub(crate) fn id_of(&self, name: &str) -> CustomerId {
        self.0.get(name).copied().unwrap_or(CustomerId::INHERITED)
    }

    /// `None` if the name has none.
    pub(crate) fn find(&self, name: &str, summary: &Summary) -> Option<CustomerId> {
        summary.rows().any(|(customer, ..)| customer == name).then(|| self.id_of(name))
    }
}
