//! Shares each listing of the filters among all who wait for it, so that its cost does not grow with its readers.
//!
//! A listing is read under the lock that installing needs. So only one is made at a time, with a rest after it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

/// The listings that readers have yet to take hold at most so many bytes, or else they are two.
const BUDGET: usize = 16 << 20;
/// How long a new listing waits for room among those.
const PATIENCE: Duration = Duration::from_secs(1);
/// The rest after a listing is so many times as long as that took.
const REST: u32 = 3;

struct Charged {
    body: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[derive(Default)]
struct Last {
    number: u64,
    body: Option<Bytes>,
    rests_until: Option<Instant>,
}

pub(crate) struct Listings {
    begun: AtomicU64,
    last: Mutex<Last>,
    room: Arc<Semaphore>,
}

impl Default for Listings {
    fn default() -> Self {
        Self { begun: 0.into(), last: Mutex::default(), room: Semaphore::new(BUDGET).into() }
    }
}

impl Listings {
    /// One that was begun after this call. `None` if slow readers leave it no room.
    pub(crate) async fn get(&self, make: impl Future<Output = Vec<u8>>) -> Option<Bytes> {
        let known = self.begun.load(Ordering::SeqCst);
        let mut last = self.last.lock().await;
        if last.number > known {
            return last.body.clone();
        }
        if let Some(until) = last.rests_until.filter(|it| *it > Instant::now()) {
            sleep_until(until).await;
        }
        let (number, began) = (self.begun.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
        let body = make.await;
        last.rests_until = Some(Instant::now() + REST * began.elapsed());
        if last.body.as_ref().is_none_or(|it| *it != body) {
            last.body = None;
            let room = self.room.clone().acquire_many_owned(body.len().min(BUDGET / 2) as u32);
            let room = timeout(PATIENCE, room).await.ok().and_then(Result::ok);
            last.body = room.map(|room| Bytes::from_owner(Charged { body, _room: room }));
        }
        last.number = number;
        last.body.clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_thousand_readers_share_a_listing_and_none_gets_one_from_before_it_asked() {
        let (listings, made) = (Arc::new(Listings::default()), Arc::new(AtomicU64::new(0)));
        let read = || {
            let (listings, made) = (listings.clone(), made.clone());
            async move {
                let make = async {
                    let number = made.fetch_add(1, Ordering::SeqCst);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    vec![number as u8]
                };
                listings.get(make).await.unwrap()[0]
            }
        };
        let answers = JoinSet::from_iter((0..1000).map(|_| read())).join_all().await;
        assert_eq!((answers.iter().filter(|it| **it == 1).count(), read().await), (999, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn readers_that_take_nothing_hold_no_more_than_the_budget() {
        let (listings, mut held) = (Listings::default(), Vec::new());
        for number in 0..6 {
            held.extend(listings.get(async { vec![number; BUDGET / 4] }).await);
        }
        assert_eq!(held.len(), 4);
        held.pop();
        assert!(listings.get(async { vec![9; BUDGET / 4] }).await.is_some());
    }
}
