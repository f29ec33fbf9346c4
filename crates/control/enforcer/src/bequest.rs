//! The provisional filters that an enforcer leaves for its next life.
//!
//! If the controllers restart too, those filters are committed nowhere, and their warrants are all that is left of them. An edge
//! that drops a flood may hide it, so it cannot be proved again. An upgrade hands them over in a note. They are also saved when
//! the enforcer stops, and while it runs once their commit is overdue.

use std::convert::Infallible;
use std::sync::Arc;

use floodwall_model::{Filter, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::installed::Installed;
use crate::provisional::{Awaiting, ByTarget};
use crate::store::Store;

/// The name of its note. The next release reads it as JSON, so a change to these types must go on reading this form.
pub(crate) const NOTE: &str = "provisional";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bequest {
    pub(crate) awaiting: Vec<Awaiting>,
    /// What the edge holds for their targets, and since when.
    pub(crate) installed: Vec<(Arc<Filter>, Time)>,
}

impl Bequest {
    pub(crate) fn new(awaiting: Vec<Awaiting>, edge: &Installed) -> Self {
        let entries = awaiting.iter().filter_map(|it| edge.entries.get(&it.filter.target));
        Self {
            installed: entries.map(|entry| (entry.filter.clone(), entry.installed_at)).collect(),
            awaiting,
        }
    }

    /// Whether it has just these filters. Their warrants may have been renewed since, which the drops make up for.
    pub(crate) fn is_of<'a>(&self, awaiting: impl Iterator<Item = &'a Awaiting>) -> bool {
        let mut own = ByTarget::from_iter(self.awaiting.iter().map(|it| (it.filter.target, &it.filter)));
        awaiting.into_iter().all(|it| own.remove(&it.filter.target) == Some(&it.filter)) && own.is_empty()
    }
}

/// Saves the newest, one write at a time. A failing disk must not keep an edge from blocking.
pub(crate) async fn keep_saved(store: Store, mut newest: watch::Receiver<Arc<Bequest>>) -> Infallible {
    while newest.changed().await.is_ok() {
        let bequest = newest.borrow_and_update().clone();
        _ = store.save_bequest(bequest).await;
    }
    std::future::pending().await
}
