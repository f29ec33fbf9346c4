//! The latest second, which a task keeps ready for as long as anyone is watching.
//!
//! A new second takes a fetch and a sum, and nobody should wait for those. So while requests keep coming, the
//! next second is loaded in the background, with the breakdowns that were asked of this one.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::Epoch;
use floodwall_wire::query::{Reply, Request};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{Aggregators, Approach, FAILURE_LIFE, Loaded, Merit, Period, Traffic};
use crate::Error;
use crate::cache::{Cache, Life};

/// A second may stand in for the next while that loads, however busy the replicas are. Its age says so.
const LIFE: Life = Life::millis(50, 4000);
/// How long after the last request the task goes on.
const WATCHED_FOR: Duration = Duration::from_secs(3);

pub(super) struct Latest {
    view: Cache<(), Loaded>,
    /// Set while the task runs.
    watched_until: Mutex<Option<Instant>>,
}

impl Default for Latest {
    fn default() -> Self {
        Self { view: Cache::new(1, 1), watched_until: Mutex::default() }
    }
}

impl Latest {
    /// A second that is no longer being replaced is forgotten, so that it cannot pass for the latest later.
    fn is_still_watched(&self) -> bool {
        let mut until = self.watched_until.lock().unwrap();
        if until.take_if(|until| *until <= Instant::now()).is_some() {
            self.view.clear();
        }
        until.is_some()
    }
}

impl<A: Aggregators> Traffic<A> {
    /// The newest ended second for which every shard has heard from a collector.
    pub async fn latest(self: &Arc<Self>) -> Loaded {
        if self.latest.watched_until.lock().unwrap().replace(Instant::now() + WATCHED_FOR).is_none() {
            let traffic = self.clone();
            tokio::spawn(async move {
                while traffic.latest.is_still_watched() {
                    _ = traffic.cached_latest().await;
                    sleep(LIFE.fresh / 2).await;
                }
            });
        }
        match self.cached_latest().await {
            Ok(view) if !view.cannot_be_outdone(self.now()) => {
                self.view(view.period).await.map_err(|error| Error::Unavailable(error.to_string()))
            }
            latest => latest,
        }
    }

    async fn cached_latest(self: &Arc<Self>) -> Loaded {
        let load = |previous: Option<Loaded>| {
            let traffic = self.clone();
            async move {
                let view =
                    match async { traffic.view(Period::Window(traffic.latest_epoch().await?)).await }.await {
                        Ok(view) => view,
                        Err(error) => return (Err(Error::Unavailable(error.to_string())), FAILURE_LIFE),
                    };
                if let Some(Ok(previous)) = previous {
                    view.prepare_like(&previous).await;
                }
                (Ok(view), LIFE)
            }
        };
        self.latest.view.get(&(), load).await
    }

    async fn latest_epoch(&self) -> Result<Epoch, Error> {
        let now = self.now();
        // A collector's heartbeat and its way here take well under half a second.
        let expected = now.plus_ms(-1500).epoch();
        let judge = |reply| match reply {
            Reply::Latest(epoch) if epoch >= expected => Some((Merit::Enough, epoch)),
            Reply::Latest(epoch) => Some((Merit::Fair(epoch), epoch)),
            _ => None,
        };
        let shards = 0..self.replicas.plans()?.at(now.epoch() - 1).shards;
        let ask = |shard| self.replicas.ask(shard, &Request::Latest, Approach::AllAtOnce, judge);
        let epochs = try_join_all(shards.map(ask)).await?.into_iter().map(|answer| Some(answer?.0));
        epochs
            .min()
            .flatten()
            .ok_or_else(|| Error::Unavailable("a shard has not yet heard from any collector".into()))
    }
}
