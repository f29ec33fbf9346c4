//! The back ends, and the loop that keeps one in line with its orders.

use std::convert::Infallible;
use std::sync::Arc;

use floodwall_model::Filter;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Handle;
use crate::wanted::Order;

/// An enforcer's `edge` in `floodwall.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum Settings {
    /// Holds filters in memory, and is told its drops over HTTP.
    Simulated {},
}

impl Default for Settings {
    fn default() -> Self {
        Self::Simulated {}
    }
}

impl Settings {
    pub(crate) fn has_counters(&self) -> bool {
        false
    }

    pub(crate) fn as_held(&self, filter: &Arc<Filter>) -> Option<Arc<Filter>> {
        Some(filter.clone())
    }

    pub(crate) async fn keep(
        self,
        mut orders: watch::Receiver<Option<Order>>,
        handle: Handle,
        done: watch::Sender<()>,
    ) -> Infallible {
        while orders.changed().await.is_ok() {
            if let Some(order) = &*orders.borrow_and_update() {
                handle.installed().handle_installed(&order.filters, order.version, handle.clock.now());
            }
            done.send_replace(());
        }
        std::future::pending().await
    }
}
