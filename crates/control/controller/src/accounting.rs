//! The controller's account of every attack's traffic.

use std::sync::{MutexGuard, PoisonError};

use floodwall_account::Account;

use crate::Handle;

impl Handle {
    /// What this controller knows of each attack's recent seconds. Counting waits while it is held, and blocking does not.
    pub fn account(&self) -> MutexGuard<'_, Account> {
        self.0.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
