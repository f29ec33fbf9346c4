//! Keeps one customer's requests from taking all of a controller.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const AT_ONCE: usize = 4;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// By the name of each customer that has requests under way.
#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<Mutex<HashMap<String, Arc<Semaphore>>>>);

impl Turns {
    /// `None` if the customer's other requests take too long.
    pub(super) async fn take(&self, customer: &str) -> Option<OwnedSemaphorePermit> {
        let turns = {
            let mut all = self.0.lock().unwrap();
            all.retain(|_, turns| Arc::strong_count(turns) > 1);
            all.entry(customer.into()).or_insert_with(|| Semaphore::new(AT_ONCE).into()).clone()
        };
        timeout(LONGEST_WAIT, turns.acquire_owned()).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_customers_requests_wait_only_for_its_own() {
        let turns = Turns::default();
        let mut held = futures_util::future::join_all([(); AT_ONCE].map(|()| turns.take("acme"))).await;
        assert!(turns.take("acme").await.is_none() && turns.take("bolt").await.is_some());
        held.pop();
        assert!(turns.take("acme").await.is_some());
    }
}
