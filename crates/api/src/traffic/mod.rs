//! The controller's side of windows and minutes: fetches the shards' parts, adds them up, and caches.
//!
//! A period is answered only with word from every shard. If a whole shard is silent the answer is
//! "unavailable" and not "partial": the window may already have been shown as complete, and that shard's
//! customers would read as zero.
//!
//! "Complete" and "saved" are final on every controller once one has said so. A lesser answer is therefore
//! never served from the cache without asking the replicas again, unless the period ended so recently that
//! no controller would call it complete yet. That exception is what makes `latest` quick.

mod ahead;
mod history;
mod latest;
mod parts;
mod replicas;
mod series;
mod standing;
#[cfg(test)]
mod tests;
mod view;

use std::sync::Arc;

use floodwall_model::{Epoch, Time};
use futures_util::future::join_all;

pub use self::history::Peak;
pub use self::replicas::Aggregators;
use self::replicas::{Approach, Merit, Replicas};
pub use self::series::{Point, Series};
pub(crate) use self::view::offload;
pub use self::view::{Breakdown, Period, Report, Row, Rows, View};
use crate::Error;
use crate::cache::{Cache, Life};

/// Whole windows and minutes held at once. At a carrier's size each takes tens of megabytes.
const VIEWS: usize = 8;
/// Periods being fetched and added up at once.
const LOADS: usize = 6;
/// Even a complete window is asked about again, as it may have been revised. Asking costs next to nothing.
const WINDOW_LIFE: Life = Life::millis(100, 250);
/// A minute comes whole each time, and an unsaved one is added up for the occasion.
const MINUTE_LIFE: Life = Life::millis(700, 1000);
/// A failure is remembered only long enough to spare the replicas a stampede.
const FAILURE_LIFE: Life = Life::millis(50, 50);
/// The end of the year 9999. A later minute is not worth asking about, and its milliseconds may overflow.
const LAST_EPOCH: Epoch = 253_402_300_799;

type Loaded = Result<Arc<View>, Error>;

/// Answers every question about traffic.
pub struct Traffic<A> {
    replicas: Replicas<A>,
    views: Cache<Period, Loaded>,
    latest: latest::Latest,
    asked: ahead::Asked,
    points: Cache<(Breakdown, Epoch), Arc<Point>>,
}

impl<A: Aggregators> Traffic<A> {
    pub fn new(aggregators: A) -> Arc<Self> {
        Arc::new(Self {
            replicas: Replicas::new(aggregators),
            views: Cache::new(VIEWS, LOADS),
            latest: latest::Latest::default(),
            asked: ahead::Asked::default(),
            points: Cache::new(series::POINTS, series::POINT_LOADS),
        })
    }

    pub fn now(&self) -> Time {
        self.replicas.aggregators.now()
    }

    pub async fn view(self: &Arc<Self>, period: Period) -> Loaded {
        if period.epoch() <= self.now().epoch() {
            return self.cached(period).await;
        }
        // The time may be hours behind here, and a saved minute must never be denied. So the replicas decide.
        if matches!(period, Period::Minute(_)) && period.epoch() <= LAST_EPOCH {
            match self.cached(period).await {
                Err(Error::NotFound(_)) => {}
                Ok(view) if !view.is_saved(self.now()) => {
                    return Err(Error::Unavailable(format!("this controller's time is behind {period}")));
                }
                answer => return answer,
            }
        }
        if !self.replicas.aggregators.has_true_time() {
            return Err(Error::catching_up());
        }
        Err(Error::NotFound(format!("{period} has not begun")))
    }

    async fn cached(self: &Arc<Self>, period: Period) -> Loaded {
        let load = |previous: Option<Loaded>| {
            let traffic = self.clone();
            async move {
                let view = traffic.load(period, previous.and_then(Result::ok)).await;
                let life = match (&view, period) {
                    (Err(_), _) => FAILURE_LIFE,
                    (Ok(_), Period::Window(_)) => WINDOW_LIFE,
                    (Ok(_), Period::Minute(_)) => MINUTE_LIFE,
                };
                (view, life)
            }
        };
        self.views.get_checked(&period, |view| self.may_reuse(view), load).await
    }

    fn may_reuse(&self, view: &Loaded) -> bool {
        view.as_ref().ok().is_none_or(|view| view.cannot_be_outdone(self.now()))
    }

    async fn load(&self, period: Period, previous: Option<Arc<View>>) -> Loaded {
        let plan = self.replicas.plans()?.at(period.end().epoch() - 1).clone();
        let shards = 0..plan.shards;
        let mut parts = join_all(shards.map(|shard| self.part(shard, period, previous.as_deref()))).await;
        // Shards added since then have no part in it, whatever they say. A plan that is committed late can add
        // one to a minute that has been shown as saved, so what the first shard saved has the last word.
        let said = || parts.iter().flatten().flatten().map(|part| part.shards);
        let is_settled = matches!(parts.first(), Some(Ok(Some(first))) if first.saved);
        if let Some(shards) = if is_settled { said().next() } else { said().max() } {
            if usize::from(shards) > parts.len() {
                return Err(Error::Unavailable(format!(
                    "this controller has yet to learn of shard {}",
                    parts.len()
                )));
            }
            parts.truncate(shards.into());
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
        View::new(period, plan, parts, previous.as_deref()).await.map(Arc::new)
    }
}
