//! Gets each shard's best answer from its replicas.
//!
//! The replica that last gave a good answer is asked alone, because answers are large and the quickest
//! replica is usually the nearest. The other two are asked as soon as it is slow or its answer might be
//! bettered. Once there is some answer, the rest get a short grace; a replica that lets that pass is not
//! waited for again for a while, so a paused process costs one query some time and the next ones none.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_model::{NodeName, Plans, ShardId, Time};
use floodwall_wire::query::{Reply, Request};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Error;

const HEDGE_AFTER: Duration = Duration::from_millis(30);
/// Enough for a round trip between sites.
const GRACE: Duration = Duration::from_millis(200);
const SLOW_FOR: Duration = Duration::from_secs(3);
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

/// A controller's view of the aggregators.
pub trait Aggregators: Send + Sync + 'static {
    fn now(&self) -> Time;
    /// `None` until the controller has caught up.
    fn plans(&self) -> Option<Plans>;
    /// Answers `Unavailable` at once if the replica is not connected, and otherwise within `timeout`.
    fn ask(&self, replica: &str, request: Request, timeout: Duration) -> impl Future<Output = Reply> + Send;
}

/// How good an answer is. The better of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Merit {
    /// Another replica may do better.
    Fair(i64),
    /// There is no need to hear another.
    Enough,
}

pub(super) struct Replicas<A> {
    pub(super) aggregators: A,
    favourites: Mutex<BTreeMap<ShardId, NodeName>>,
    slow_until: Mutex<BTreeMap<NodeName, Instant>>,
}

impl<A: Aggregators> Replicas<A> {
    pub(super) fn new(aggregators: A) -> Self {
        Self { aggregators, favourites: Mutex::default(), slow_until: Mutex::default() }
    }

    pub(super) fn plans(&self) -> Result<Plans, Error> {
        self.aggregators.plans().ok_or_else(Error::catching_up)
    }

    /// The best answer of a shard's replicas. `judge` picks the answer out of a reply, with its merit.
    ///
    /// `None` means that a majority has no such thing: a lone replica may lack what the other two hold.
    pub(super) async fn ask<T>(
        &self,
        shard: ShardId,
        request: &Request,
        judge: impl Fn(Reply) -> Option<(Merit, T)>,
    ) -> Result<Option<T>, Error> {
        let mut unasked = self.in_order(shard)?;
        let majority = unasked.len() / 2 + 1;
        let mut silent = unasked.clone();
        let ask = |name: NodeName| async {
            (self.aggregators.ask(&name, request.clone(), GIVE_UP_AFTER).await, name)
        };
        let mut asked: FuturesUnordered<_> = unasked.pop().map(ask).into_iter().collect();
        let mut next = timeout(HEDGE_AFTER, asked.next()).await.ok().flatten();
        let (mut best, mut lacking, mut excuses) = (None::<(Merit, T, NodeName)>, 0, Vec::new());
        let mut deadline = None;
        loop {
            if let Some((reply, name)) = next {
                silent.retain(|other| *other != name);
                match reply {
                    Reply::NotFound => lacking += 1,
                    Reply::Unavailable(why) => excuses.push(format!("{name}: {why}")),
                    reply => {
                        let better = judge(reply).filter(|new| best.as_ref().is_none_or(|old| new.0 > old.0));
                        best = better.map(|(merit, answer)| (merit, answer, name)).or(best);
                    }
                }
            }
            let answered = best.is_some() || lacking >= majority;
            if matches!(best, Some((Merit::Enough, ..)))
                || silent.iter().all(|name| answered && self.is_slow(name))
            {
                break;
            }
            asked.extend(unasked.drain(..).map(ask));
            next = if answered {
                let deadline = *deadline.get_or_insert_with(|| Instant::now() + GRACE);
                let Ok(next) = timeout_at(deadline, asked.next()).await else {
                    self.mark_slow(silent);
                    break;
                };
                next
            } else {
                asked.next().await
            };
        }
        match best {
            Some((_, answer, name)) => {
                self.favourites.lock().unwrap().insert(shard, name);
                Ok(Some(answer))
            }
            None if lacking >= majority => Ok(None),
            None => Err(Error::Unavailable(format!("shard {shard} cannot answer ({})", excuses.join("; ")))),
        }
    }

    /// A shard's replicas, with the one to ask first at the end.
    fn in_order(&self, shard: ShardId) -> Result<Vec<NodeName>, Error> {
        let mut names: Vec<_> =
            self.plans()?.newest().replicas(shard).map(|member| member.name.clone()).collect();
        let favourite = self.favourites.lock().unwrap().get(&shard).cloned();
        names.sort_by_key(|name| favourite.as_ref() == Some(name));
        Ok(names)
    }

    fn is_slow(&self, name: &NodeName) -> bool {
        self.slow_until.lock().unwrap().get(name).is_some_and(|until| Instant::now() < *until)
    }

    fn mark_slow(&self, names: Vec<NodeName>) {
        let until = Instant::now() + SLOW_FOR;
        self.slow_until.lock().unwrap().extend(names.into_iter().map(|name| (name, until)));
    }
}
