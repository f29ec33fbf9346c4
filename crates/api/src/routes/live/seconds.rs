//! The feed of one breakdown: an event for each of the last two minutes' seconds.
//!
//! Loading a window is costly at a carrier's size, and a new chart wants 120 of them. So the newest few
//! seconds are followed on every tick, while older ones are filled in one at a time across all feeds, with a
//! rest after each. A second that is not complete is looked at again whenever its age has doubled.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_model::Epoch;
use floodwall_wire::query::Status;
use tokio::time::{Instant, sleep};

use super::feed::{Feed, event};
use super::next_tick;
use crate::traffic::Breakdown;
use crate::{Api, Error};

/// Windows are kept for two minutes.
const KEPT_SECONDS: i64 = 120;
/// An undisturbed window settles within this many seconds.
const FOLLOWED: i64 = 4;
/// How often, and how far apart, a tick asks again for a second that the shards have not yet begun to report.
const RETRIES: u32 = 16;
const RETRY_AFTER: Duration = Duration::from_millis(40);

pub(super) struct Seconds {
    api: Api,
    name: &'static str,
    breakdown: Breakdown,
    feed: Feed,
    /// When each second that has been sent is next worth a look. A complete one never is.
    due: Mutex<BTreeMap<Epoch, Epoch>>,
}

impl Seconds {
    pub(super) async fn produce(api: Api, name: &'static str, breakdown: Breakdown, feed: Feed) {
        let seconds = Self { api, name, breakdown, feed, due: Mutex::default() };
        tokio::join!(seconds.follow(), seconds.fill_in());
    }

    async fn follow(&self) {
        loop {
            let outcome = self.newest().await;
            let now = self.api.traffic.now();
            let oldest = now.epoch() - KEPT_SECONDS;
            self.feed.forget_before(oldest);
            self.due.lock().unwrap().retain(|epoch, _| *epoch >= oldest);
            match outcome {
                Ok(newest) => {
                    for epoch in (newest - FOLLOWED + 1..=newest).rev() {
                        // The past must not make the next second late.
                        let has_time = epoch == newest || self.api.traffic.now().epoch() == now.epoch();
                        if has_time && self.due.lock().unwrap().get(&epoch) != Some(&Epoch::MAX) {
                            self.look_at(epoch).await;
                        }
                    }
                }
                Err(error) => self.feed.put(now.epoch() - 1, event(self.name, now, Err::<(), _>(error))),
            }
            next_tick(&self.api, now).await;
        }
    }

    async fn newest(&self) -> Result<Epoch, Error> {
        self.api.plan()?;
        let ended = self.api.traffic.now().epoch() - 1;
        for _ in 0..RETRIES {
            let epoch = self.api.traffic.latest().await?.period.epoch();
            if epoch >= ended {
                return Ok(epoch);
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(self.api.traffic.latest().await?.period.epoch())
    }

    async fn fill_in(&self) {
        loop {
            let now = self.api.traffic.now();
            let Some(epoch) = self.api.plan().ok().and_then(|_| self.next_due(now.epoch())) else {
                next_tick(&self.api, now).await;
                continue;
            };
            let _turn = self.api.live.filling.lock().await;
            let began = Instant::now();
            self.look_at(epoch).await;
            sleep(began.elapsed()).await;
        }
    }

    fn next_due(&self, now: Epoch) -> Option<Epoch> {
        let due = self.due.lock().unwrap();
        (now - KEPT_SECONDS..now - FOLLOWED).rev().find(|epoch| due.get(epoch).is_none_or(|due| *due <= now))
    }

    async fn look_at(&self, epoch: Epoch) {
        let point = self.api.traffic.point_once(&self.breakdown, epoch).await;
        let now = self.api.traffic.now();
        let is_final = point.status == Some(Status::Complete);
        let due = if is_final { Epoch::MAX } else { epoch + 2 * (now.epoch() - epoch) + 1 };
        let is_first_look = self.due.lock().unwrap().insert(epoch, due).is_none();
        // What was once known of a second is better than a gap.
        if is_first_look || point.status.is_some() {
            self.feed.put(epoch, event(self.name, now, Ok(point)));
        }
    }
}
