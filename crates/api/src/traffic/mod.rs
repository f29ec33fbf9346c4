//! The controller's side of windows and minutes: fetches the shards' parts, adds them up, and caches.
//!
//! A period is answered only with word from every shard. If a whole shard is silent the answer is
//! "unavailable" and not "partial": the window may already have been shown as complete, and that shard's
//! customers would read as zero.

mod history;
mod replicas;
mod series;
#[cfg(test)]
mod tests;
mod view;

use std::sync::Arc;

use floodwall_model::{Epoch, ShardId, Time};
use floodwall_wire::query::{Part, Reply, Request, Status};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::Semaphore;

pub use self::history::Peak;
pub use self::replicas::Aggregators;
use self::replicas::{Merit, Replicas};
pub use self::series::{Point, Series};
pub(crate) use self::view::offload;
pub use self::view::{Breakdown, Period, Report, Row, Rows, View};
use crate::Error;
use crate::cache::{Cache, Life};

/// Whole windows and minutes held at once. At a carrier's size each takes tens of megabytes.
const VIEWS: usize = 8;
/// Periods being fetched and added up at once.
const LOADS: usize = 4;
/// Even a complete window is fetched again, as it may have been revised.
const VIEW_LIFE: Life = Life::millis(400, 700);
const LATEST_LIFE: Life = Life::millis(50, 300);
/// A failure is remembered only long enough to spare the replicas a stampede.
const FAILURE_LIFE: Life = Life::millis(50, 50);
/// No window closes sooner than this after its end, so until then one replica's "open" is everyone's.
const SOONEST_CLOSE_MS: i64 = 1000;

type Loaded = Result<Arc<View>, Error>;

/// Answers every question about traffic.
pub struct Traffic<A> {
    replicas: Replicas<A>,
    views: Cache<Period, Loaded>,
    latest: Cache<(), Loaded>,
    points: Cache<(Breakdown, Epoch), Arc<Point>>,
    loads: Semaphore,
}

impl<A: Aggregators> Traffic<A> {
    pub fn new(aggregators: A) -> Arc<Self> {
        Arc::new(Self {
            replicas: Replicas::new(aggregators),
            views: Cache::new(VIEWS),
            latest: Cache::new(1),
            points: Cache::new(series::POINTS),
            loads: Semaphore::new(LOADS),
        })
    }

    pub fn now(&self) -> Time {
        self.replicas.aggregators.now()
    }

    /// The newest ended second for which every shard has heard from a collector.
    pub async fn latest(self: &Arc<Self>) -> Loaded {
        let load = |previous: Option<Loaded>| {
            let traffic = self.clone();
            async move {
                let view = async { traffic.view(Period::Window(traffic.latest_epoch().await?)).await }.await;
                if let (Ok(view), Some(Ok(previous))) = (&view, previous) {
                    view.prepare_like(&previous).await;
                }
                let view = view.map_err(|error| Error::Unavailable(error.to_string()));
                let life = if view.is_ok() { LATEST_LIFE } else { FAILURE_LIFE };
                (view, life)
            }
        };
        self.latest.get(&(), load).await
    }

    pub async fn view(self: &Arc<Self>, period: Period) -> Loaded {
        if period.epoch() > self.now().epoch() {
            return Err(Error::NotFound(format!("{period} has not begun")));
        }
        let load = |previous: Option<Loaded>| {
            let traffic = self.clone();
            async move {
                let view = traffic.load(period, previous.and_then(Result::ok)).await;
                let life = if view.is_ok() { VIEW_LIFE } else { FAILURE_LIFE };
                (view, life)
            }
        };
        self.views.get(&period, load).await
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
        let epochs =
            try_join_all(shards.map(|shard| self.replicas.ask(shard, &Request::Latest, judge))).await?;
        let oldest = epochs.into_iter().min().flatten();
        oldest.ok_or_else(|| Error::Unavailable("a shard has not yet heard from any collector".into()))
    }

    async fn load(&self, period: Period, previous: Option<Arc<View>>) -> Loaded {
        let _turn = self.loads.acquire().await;
        let last_second = period.end().epoch() - 1;
        let held = |shard: ShardId| previous.as_ref()?.parts.get(usize::from(shard))?.as_ref();
        let shards = 0..self.replicas.plans()?.at(last_second).shards;
        let mut parts = join_all(shards.map(|shard| self.part(shard, period, held(shard)))).await;
        // Shards added since then have no part in it, whatever they say.
        if let Some(shards) = parts.iter().flatten().flatten().map(|part| part.shards).max() {
            parts.resize(shards.into(), Ok(None));
        }
        let parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
        // Replicas hold windows only in memory, so one that a shard has lost no longer exists.
        let exists = match period {
            Period::Window(_) => parts.iter().all(Option::is_some),
            Period::Minute(_) => parts.iter().any(Option::is_some),
        };
        if !exists {
            return Err(Error::NotFound(format!("{period} no longer exists, or never did")));
        }
        View::new(period, parts, previous.as_deref()).await.map(Arc::new)
    }

    /// A part that was final stays, unless a replica has news of it.
    async fn part(&self, shard: ShardId, period: Period, held: Option<&Part>) -> Result<Option<Part>, Error> {
        let is_final = |part: &Part| match period {
            Period::Window(_) => part.status == Status::Complete,
            Period::Minute(_) => part.saved,
        };
        let too_soon = self.now().ms_since(period.end()) < SOONEST_CLOSE_MS;
        let judge = |reply| {
            let Reply::Part(part) = reply else { return None };
            let merit = match part.status {
                _ if is_final(&part) => Merit::Enough,
                Status::Open if too_soon => Merit::Enough,
                Status::Complete => Merit::Fair(2),
                Status::Open => Merit::Fair(1),
                Status::Partial => Merit::Fair(-(part.missing.len() as i64)),
            };
            Some((merit, part))
        };
        let fetched = self.replicas.ask(shard, &period.request(), judge).await;
        let news = |part: &Part| (is_final(part), part.revised, part.superseded);
        match (held.filter(|held| is_final(held)), fetched) {
            (Some(held), Ok(Some(part))) if news(&part) < news(held) => Ok(Some(held.clone())),
            (Some(held), Err(_)) => Ok(Some(held.clone())),
            (_, fetched) => fetched,
        }
    }
}
