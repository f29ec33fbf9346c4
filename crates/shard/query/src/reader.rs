//! Decides which shards a period needs, and asks them.

use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, ShardId, Time};
use floodwall_sketch::{Answer, Question};
use floodwall_wire::query::{Reply, Request};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::view::Parts;
use crate::{Aggregators, Approach, Error, Merit, Period, Replicas, View};

/// Questions about windows, and about minutes, that are put at once. The rest wait here and not at the replicas,
/// so those whose askers give up leave no backlog.
const WINDOWS_AT_ONCE: usize = 16;
const MINUTES_AT_ONCE: usize = 4;
/// The end of the year 9999. A later minute is not worth asking about, and its milliseconds may overflow.
const LAST_EPOCH: Epoch = 253_402_300_799;
/// A second's sketches reach the replicas within this long of its end.
const SKETCHES_WITHIN_MS: i64 = 600;

pub struct Reader<A> {
    pub replicas: Replicas<A>,
    windows: Semaphore,
    minutes: Semaphore,
}

impl<A: Aggregators> Reader<A> {
    pub fn new(aggregators: A) -> Self {
        Self {
            replicas: Replicas::new(aggregators),
            windows: Semaphore::new(WINDOWS_AT_ONCE),
            minutes: Semaphore::new(MINUTES_AT_ONCE),
        }
    }

    pub fn now(&self) -> Time {
        self.replicas.aggregators.now()
    }

    pub async fn ask(&self, period: Period, question: &Question) -> Result<View, Error> {
        if period.epoch() <= self.now().epoch() {
            return self.read(period, question).await;
        }
        // The time may be hours behind here, and a saved minute must never be denied. So the replicas decide.
        if matches!(period, Period::Minute(_)) && period.epoch() <= LAST_EPOCH {
            match self.read(period, question).await {
                Err(Error::NotFound(_)) => {}
                Ok(view) if !view.saved => {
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

    /// The newest ended second for which every shard has heard from a collector.
    pub async fn latest_epoch(&self) -> Result<Epoch, Error> {
        let now = self.now();
        let expected = now.plus_ms(-SKETCHES_WITHIN_MS).epoch() - 1;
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

    /// The same once that is `epoch` or later, or else when some patience is over. The replicas announce it, so nothing is polled.
    pub async fn await_second(&self, epoch: Epoch, patience: Duration) -> Result<Epoch, Error> {
        let judge = |reply| if let Reply::Latest(it) = reply { Some((Merit::Enough, it)) } else { None };
        let (shards, request) = (0..self.replicas.plans()?.at(epoch).shards, Request::Second(epoch));
        let ask = |shard| self.replicas.ask(shard, &request, Approach::AllAtOnce, judge);
        let answers = timeout(patience, try_join_all(shards.map(ask))).await.ok().and_then(Result::ok);
        match answers.and_then(|all| all.into_iter().map(|answer| Some(answer?.0)).min()?) {
            Some(latest) => Ok(latest),
            None => self.latest_epoch().await,
        }
    }

    /// The answer about that second. It exists, so a replica that denies it is out of step.
    pub async fn latest(&self, question: &Question) -> Result<View, Error> {
        let answer = self.ask(Period::Window(self.latest_epoch().await?), question).await;
        answer.map_err(|error| Error::Unavailable(error.to_string()))
    }

    async fn read(&self, period: Period, question: &Question) -> Result<View, Error> {
        let is_window = matches!(period, Period::Window(_));
        let _turn = if is_window { &self.windows } else { &self.minutes }.acquire().await;
        let mut for_shards = question.clone();
        // Within a minute any row may be on several shards, though each of them counted under one plan.
        if let Some(breakdown) = for_shards.breakdown.as_mut().filter(|_| !is_window) {
            breakdown.limit = usize::MAX;
        }
        let mut parts = self.parts(period, &for_shards).await?;
        let divided = Answer::divided(question, &parts.findings());
        if !divided.is_empty() {
            for_shards.targets.extend(&divided);
            parts = self.parts(period, &for_shards).await?;
        }
        let is_saved = self.is_saved(period, &parts).await?;
        let view = parts.add_up(period, question, &divided, is_saved, self.now());
        if !view.answer.rows.iter().all(|(_, bounds)| view.answer.keeps_bound(bounds)) {
            let why =
                "this part of a subnet cannot be counted within the bound; ask for its hosts or its subnet";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(view)
    }

    /// Whether each shard has saved its part, or has lost it for good.
    async fn is_saved(&self, period: Period, parts: &Parts) -> Result<bool, Error> {
        let (start, mut is_saved) = (period.epoch(), parts.0.iter().flatten().all(|part| part.saved));
        for (shard, _) in (0..).zip(&parts.0).filter(|(_, part)| part.is_none()) {
            is_saved = is_saved
                && !self.replicas.may_have_expired(start)?
                && self
                    .replicas
                    .account(shard, &(start..start + 60))
                    .await
                    .is_ok_and(|it| it.is_never_saved(start));
        }
        Ok(is_saved)
    }

    async fn parts(&self, period: Period, question: &Question) -> Result<Parts, Error> {
        let plans = self.replicas.plans()?;
        let ask = |shards: Range<ShardId>| {
            join_all(shards.map(|shard| self.replicas.part(shard, period, question)))
        };
        let mut parts = ask(0..plans.at(period.end().epoch() - 1).shards).await;
        // Shards added since then have no part in it, whatever they say. A plan that is committed late can add
        // one to a minute that has been shown as saved, so what the first shard saved has the last word.
        let said = || parts.iter().flatten().flatten().map(|part| part.shards);
        let is_settled = matches!(parts.first(), Some(Ok(Some(first))) if first.saved);
        if let Some(shards) = if is_settled { said().next() } else { said().max() } {
            if shards > plans.newest().shards {
                return Err(Error::unknown_shard(plans.newest().shards.into()));
            }
            // After a restore, the controllers' plan of that time may not be the one that was in force.
            parts.extend(ask(parts.len() as ShardId..shards).await);
            parts.truncate(shards.into());
        }
        let parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
        // Replicas hold windows only in memory, so one that a shard has lost no longer exists.
        let exists = match period {
            Period::Window(_) => parts.iter().all(Option::is_some),
            Period::Minute(_) => parts.iter().any(Option::is_some),
        };
        if exists {
            Ok(Parts(parts))
        } else {
            Err(Error::NotFound(format!("{period} no longer exists, or never did")))
        }
    }
}
