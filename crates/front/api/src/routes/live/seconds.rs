//! The feed of one breakdown: an event for each of the last two minutes' seconds.
//!
//! The newest few seconds are followed on every tick, and so is the next to settle, however late its routers export.
//! A new chart wants 120 more, which are filled in one at a time
//! across all feeds, with a rest after each. A second is looked at again whenever its age has doubled: even a
//! complete one may be revised.

use std::collections::BTreeMap;
use std::sync::Mutex;

use floodwall_model::{Epoch, Time};
use floodwall_sketch::Question;
use floodwall_wire::query::Status;
use tokio::time::{Instant, sleep};

use super::feed::{Feed, event};
use super::next_tick;
use crate::traffic::{Breakdown, Period, View};
use crate::{Api, Error};

/// Windows are kept for two minutes.
const KEPT_SECONDS: i64 = 120;
/// An undisturbed window settles within this many seconds.
const FOLLOWED: i64 = 4;

pub(super) struct Seconds {
    api: Api,
    name: &'static str,
    breakdown: Breakdown,
    feed: Feed,
    /// When each second that has been sent is next worth a look, and what was sent of it.
    due: Mutex<BTreeMap<Epoch, (Epoch, Option<View>)>>,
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
                        if has_time && !self.is_complete(epoch) {
                            self.look_at(epoch).await;
                        }
                    }
                    self.follow_settling(newest - FOLLOWED, now.epoch()).await;
                    if newest < now.epoch() - FOLLOWED {
                        self.fail(
                            now,
                            Error::Unavailable("a shard is not hearing from any collector".into()),
                        );
                    }
                }
                Err(error) => self.fail(now, error),
            }
            next_tick(&self.api, now).await;
        }
    }

    /// Says why the second that has just ended has no point.
    fn fail(&self, now: Time, error: Error) {
        self.feed.put(now.epoch() - 1, event(self.name, now, Err::<(), _>(error)));
    }

    /// Looks at the open seconds after the newest settled one, up to `last`, until one is still open or `tick` is over.
    async fn follow_settling(&self, last: Epoch, tick: Epoch) {
        let mut looked_at = None;
        while self.api.traffic.now().epoch() == tick
            && let Some(epoch) = self.next_to_settle().filter(|epoch| *epoch <= last)
            && looked_at.replace(epoch) != Some(epoch)
        {
            self.look_at(epoch).await;
        }
    }

    fn next_to_settle(&self) -> Option<Epoch> {
        let due = self.due.lock().unwrap();
        let sent = due.iter().filter_map(|(epoch, (_, sent))| Some((*epoch, sent.as_ref()?.status)));
        sent.rev().take_while(|(_, status)| *status == Status::Open).last().map(|(epoch, _)| epoch)
    }

    async fn newest(&self) -> Result<Epoch, Error> {
        self.api.plan()?;
        self.api.traffic.await_second(self.api.traffic.now().epoch() - 1).await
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

    fn is_complete(&self, epoch: Epoch) -> bool {
        let due = self.due.lock().unwrap();
        due.get(&epoch)
            .and_then(|(_, sent)| sent.as_ref())
            .is_some_and(|sent| sent.status == Status::Complete)
    }

    /// The rows are asked for only if the total has changed.
    async fn look_at(&self, epoch: Epoch) {
        let (traffic, period) = (&self.api.traffic, Period::Window(epoch));
        let earlier = self.due.lock().unwrap().get(&epoch).map(|(_, sent)| sent.clone());
        let (is_first_look, sent) = (earlier.is_none(), earlier.flatten());
        let unchanged = match &sent {
            Some(sent) => traffic.ask(period, &Question::default()).await.ok().and_then(|now| {
                (now.answer.total == sent.answer.total).then(|| View { answer: sent.answer.clone(), ..now })
            }),
            None => None,
        };
        let view = match unchanged {
            None => traffic.ask(period, &Question::rows(self.breakdown.clone())).await.ok(),
            view => view,
        };
        // What was once known of a second is better than a gap.
        let view = view.or(sent.clone());
        if is_first_look || view != sent {
            let point = traffic.point(&self.breakdown.scope, epoch, view.clone());
            self.feed.put(epoch, event(self.name, traffic.now(), Ok(point)));
        }
        self.due.lock().unwrap().insert(epoch, (epoch + 2 * (traffic.now().epoch() - epoch) + 1, view));
    }
}
