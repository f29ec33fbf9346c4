//! Traffic as the API shows it. The shards answer, and `floodwall_query` reads from them.

mod history;
mod report;
mod series;

use std::sync::Arc;
use std::time::Duration;

use floodwall_controller::{Handle, Shards};
use floodwall_model::{Epoch, Time};
use floodwall_query::{Approach, Merit, Reader};
pub use floodwall_query::{Period, View};
pub use floodwall_sketch::Breakdown;
use floodwall_sketch::Question;
use floodwall_wire::query::{Reply, Request, Shapes};
use tokio::time::{Instant, sleep};

pub use self::history::Peak;
pub use self::report::{Report, Row};
pub use self::series::{Point, Series};
use crate::Error;
use crate::cache::{Cache, Life};

/// How many different breakdowns of the latest second are shared, and for how long.
const SHARED: usize = 16;
const SHARED_FOR: Life = Life::millis(100, 100);
const EPOCH_SHARED_FOR: Life = Life::millis(20, 20);
/// How long the shards get to begin reporting a second that has ended.
const SECOND_WITHIN: Duration = Duration::from_millis(800);

const SHAPES_WITHIN: Duration = Duration::from_secs(4);
const SHAPES_EVERY: Duration = Duration::from_millis(100);

/// Answers every question about traffic.
pub struct Traffic {
    reader: Reader<Shards>,
    /// Many clients poll the latest second for the same rows.
    latest: Cache<Breakdown, Result<View, Error>>,
    latest_epoch: Cache<(), Result<Epoch, Error>>,
    /// Every feed of the dashboard waits for the next second.
    awaited: Cache<Epoch, Result<Epoch, Error>>,
}

impl Traffic {
    pub fn new(controller: Handle) -> Arc<Self> {
        Arc::new(Self {
            reader: Reader::new(Shards(controller)),
            latest: Cache::new(SHARED, SHARED),
            latest_epoch: Cache::new(1, 1),
            awaited: Cache::new(2, 2),
        })
    }

    pub fn now(&self) -> Time {
        self.reader.now()
    }

    pub async fn ask(&self, period: Period, question: &Question) -> Result<View, Error> {
        Ok(self.reader.ask(period, question).await?)
    }

    /// The newest ended second for which every shard has heard from a collector.
    pub async fn latest_epoch(self: &Arc<Self>) -> Result<Epoch, Error> {
        let load = |_| {
            let traffic = self.clone();
            async move { (traffic.reader.latest_epoch().await.map_err(Error::from), EPOCH_SHARED_FOR) }
        };
        self.latest_epoch.get(&(), load).await
    }

    /// The same, once that is `epoch` or the shards have had their time.
    pub(crate) async fn await_second(self: &Arc<Self>, epoch: Epoch) -> Result<Epoch, Error> {
        let load = |_| {
            let traffic = self.clone();
            async move {
                (
                    traffic.reader.await_second(epoch, SECOND_WITHIN).await.map_err(Error::from),
                    EPOCH_SHARED_FOR,
                )
            }
        };
        self.awaited.get(&epoch, load).await
    }

    /// What a target's traffic looks like. The replicas ask their collectors first, which takes a moment.
    pub(crate) async fn shapes(&self, target: ipnet::IpNet) -> Result<Shapes, Error> {
        let replicas = &self.reader.replicas;
        let shard = replicas.plans()?.newest().shard_for(target).ok_or_else(Error::catching_up)?;
        let judge = |reply| match reply {
            Reply::Shapes(Some(shapes)) => Some((Merit::Enough, Some(shapes))),
            Reply::Shapes(None) => Some((Merit::Fair(0), None)),
            _ => None,
        };
        let give_up_at = Instant::now() + SHAPES_WITHIN;
        while Instant::now() < give_up_at {
            let answer = replicas.ask(shard, &Request::Shapes(target), Approach::AllAtOnce, judge).await?;
            match answer.and_then(|(shapes, _)| shapes) {
                Some(shapes) => return Ok(shapes),
                None => sleep(SHAPES_EVERY).await,
            }
        }
        Err(Error::Unavailable("the collectors have not described its traffic".into()))
    }

    pub async fn latest(&self, question: &Question) -> Result<View, Error> {
        Ok(self.reader.latest(question).await?)
    }

    /// Shares one answer among those who ask at about the same time, if no controller can have a more final one.
    pub async fn latest_rows(self: &Arc<Self>, breakdown: Breakdown) -> Result<View, Error> {
        let load = |_| {
            let (traffic, question) = (self.clone(), Question::rows(breakdown.clone()));
            async move { (traffic.latest(&question).await, SHARED_FOR) }
        };
        let may_share = |view: &Result<View, Error>| {
            view.as_ref().ok().is_none_or(|view| view.period.is_young_everywhere(self.now()))
        };
        self.latest.get_checked(&breakdown, may_share, load).await
    }
}
