//! Loads the next window for a client that asks for each one in turn.
//!
//! A script that exports every second asks once a second, some seconds behind. Half a second after it has asked for
//! one window the next has most likely settled too, and loading that then costs no more than loading it on request.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::Epoch;
use floodwall_wire::query::Status;
use tokio::time::{Instant, sleep_until};

use super::{Aggregators, Loaded, Period, Traffic};

const AHEAD_AFTER: Duration = Duration::from_millis(500);
const REMEMBERED: usize = 32;

/// The settled windows that were most recently asked for by number.
#[derive(Default)]
pub(super) struct Asked(Mutex<VecDeque<Epoch>>);

impl Asked {
    /// Returns whether it is new.
    fn insert(&self, epoch: Epoch) -> bool {
        let mut asked = self.0.lock().unwrap();
        let is_new = !asked.contains(&epoch);
        if is_new {
            asked.truncate(REMEMBERED - 1);
            asked.push_front(epoch);
        }
        is_new
    }

    fn contains(&self, epoch: Epoch) -> bool {
        self.0.lock().unwrap().contains(&epoch)
    }
}

impl<A: Aggregators> Traffic<A> {
    /// A window that a client has asked for by number.
    pub async fn window(self: &Arc<Self>, epoch: Epoch) -> Loaded {
        let asked_at = Instant::now();
        let view = self.view(Period::Window(epoch)).await?;
        if view.status(self.now()) != Status::Open
            && self.asked.insert(epoch)
            && self.asked.contains(epoch - 1)
        {
            let (traffic, view) = (self.clone(), view.clone());
            tokio::spawn(async move {
                sleep_until(asked_at + AHEAD_AFTER).await;
                // A client that is working through the past has gone by already.
                if !traffic.asked.contains(epoch + 1)
                    && let Ok(next) = traffic.view(Period::Window(epoch + 1)).await
                {
                    next.prepare_like(&view).await;
                }
            });
        }
        Ok(view)
    }
}
