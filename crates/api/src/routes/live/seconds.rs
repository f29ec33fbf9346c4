//! The feed of one breakdown: an event for each of the last two minutes' seconds.
//!
//! The newest few seconds are followed on every tick. A new chart wants 120 more, which are filled in one at a time
//! across all feeds, with a rest after each. A second is looked at again whenever its age has doubled: even a
//! complete one may be revised.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_model::{Count, Epoch};
use floodwall_sketch::Question;
use floodwall_wire::query::Status;
use tokio::time::{Instant, sleep};

use super::feed::{Feed, event};
use super::next_tick;
use crate::traffic::{Breakdown, Period, Point};
use crate::{Api, Error};

/// Windows are kept for two minutes.
const KEPT_SECONDS: i64 = 120;
/// An undisturbed window settles within this many seconds.
const FOLLOWED: i64 = 4;
/// How often, and how far apart, a tick asks again for a second that the shards have not yet begun to report.
const RETRIES: u32 = 32;
const RETRY_AFTER: Duration = Duration::from_millis(25);

pub(super) struct Seconds {
    api: Api,
    name: &'static str,
    breakdown: Breakdown,
    feed: Feed,
    /// When each second that has been sent is next worth a look, and its total if it was complete.
    due: Mutex<BTreeMap<Epoch, (Epoch, Option<Count>)>>,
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
                        if has_time && self.complete_total(epoch).is_none() {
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
            let epoch = self.api.traffic.latest_epoch().await?;
            if epoch >= ended {
                return Ok(epoch);
            }
            sleep(RETRY_AFTER).await;
        }
        self.api.traffic.latest_epoch().await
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
        (now - KEPT_SECONDS..now - FOLLOWED)
            .rev()
            .find(|epoch| due.get(epoch).is_none_or(|(due, _)| *due <= now))
    }

    fn complete_total(&self, epoch: Epoch) -> Option<Count> {
        self.due.lock().unwrap().get(&epoch).and_then(|(_, total)| *total)
    }

    async fn look_at(&self, epoch: Epoch) {
        let (traffic, period, mut total) =
            (&self.api.traffic, Period::Window(epoch), self.complete_total(epoch));
        let is_unchanged = total.is_some()
            && traffic
                .ask(period, &Question::default())
                .await
                .ok()
                .is_none_or(|view| Some(view.answer.total) == total);
        if !is_unchanged {
            let view = traffic.ask(period, &Question::rows(self.breakdown.clone())).await.ok();
            total =
                view.as_ref().filter(|view| view.status == Status::Complete).map(|view| view.answer.total);
            // What was once known of a second is better than a gap.
            if view.is_some() || !self.due.lock().unwrap().contains_key(&epoch) {
                let point = view.map_or(Point::gap(epoch), Point::of);
                self.feed.put(epoch, event(self.name, traffic.now(), Ok(point)));
            }
        }
        self.due.lock().unwrap().insert(epoch, (epoch + 2 * (traffic.now().epoch() - epoch) + 1, total));
    }
}
