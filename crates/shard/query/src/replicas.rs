//! Gets each shard's best answer from its replicas.
//!
//! A cheap question goes to all three at once. A costly one goes to one, and to the others only if that one is
//! slow or its answer might be bettered: the three must not all spend their time on it. Every controller
//! prefers the same replica, which then has the window at hand.
//!
//! Once there is some answer, the rest get a short grace. A replica that lets that pass is not waited for
//! again for a while, so a paused process costs one query some time and the next ones none.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_model::{NodeName, Plans, ShardId, Time};
use floodwall_wire::query::{Reply, Request};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// Enough for a round trip between sites.
const GRACE: Duration = Duration::from_millis(200);
const SLOW_FOR: Duration = Duration::from_secs(3);
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
const GIVE_UP_ON_MINUTES_AFTER: Duration = Duration::from_secs(6);

/// A controller's view of the aggregators.
pub trait Aggregators: Send + Sync + 'static {
    fn now(&self) -> Time;
    /// Until this is so, `now` is only this machine's clock.
    fn has_true_time(&self) -> bool;
    /// `None` until the controller has caught up.
    fn plans(&self) -> Option<Plans>;
    /// How many shards the cluster has, if a leader confirms that now.
    fn committed_shards(&self) -> impl Future<Output = Option<usize>> + Send {
        async { None }
    }
    /// Answers `Unavailable` at once if the replica is not connected, and otherwise within `timeout`.
    fn ask(&self, replica: &str, request: Request, timeout: Duration) -> impl Future<Output = Reply> + Send;
}

/// How good an answer is. The better of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Merit {
    /// Either of the other two replicas may know better, so this stands only once all have answered.
    Doubtful,
    /// The other two replicas may know better, so this stands only once a majority has answered.
    Unconfirmed(i64),
    /// Another replica may do better.
    Fair(i64),
    /// There is no need to hear another.
    Enough,
}

/// Whom to ask first, and how long to wait before asking the rest.
#[derive(Clone, Debug)]
pub enum Approach {
    AllAtOnce,
    OneFirst { patience: Duration, replica: Option<NodeName> },
}

/// Where an answer came from.
#[derive(Clone, Debug)]
pub struct AnswerOrigin {
    pub replica: NodeName,
    /// A majority had replied when the answer was chosen.
    pub has_majority: bool,
}

pub struct Replicas<A> {
    pub aggregators: A,
    slow_until: Mutex<BTreeMap<NodeName, Instant>>,
}

impl<A: Aggregators> Replicas<A> {
    pub fn new(aggregators: A) -> Self {
        Self { aggregators, slow_until: Mutex::default() }
    }

    pub fn plans(&self) -> Result<Plans, Error> {
        self.aggregators.plans().ok_or_else(Error::catching_up)
    }

    /// The best answer of a shard's replicas, and whose it is. `judge` picks the answer out of a reply.
    ///
    /// `None` means that a majority has no such thing: a lone replica may lack what the other two hold. An
    /// expired window is gone on the word of one of a majority, unless it can still be answered rightly.
    pub async fn ask<T>(
        &self,
        shard: ShardId,
        request: &Request,
        approach: Approach,
        judge: impl Fn(Reply) -> Option<(Merit, T)>,
    ) -> Result<Option<(T, AnswerOrigin)>, Error> {
        let heard = self.hear(shard, request, approach, judge).await?;
        heard.conclude().map_err(|why| Error::Unavailable(format!("shard {shard} cannot answer ({why})")))
    }

    async fn hear<T>(
        &self,
        shard: ShardId,
        request: &Request,
        approach: Approach,
        judge: impl Fn(Reply) -> Option<(Merit, T)>,
    ) -> Result<Heard<T>, Error> {
        let mut silent: Vec<_> =
            self.plans()?.newest().replicas(shard).map(|member| member.name.clone()).collect();
        let mut heard = Heard {
            best: None,
            answers: 0,
            doubtful: 0,
            lacking: 0,
            expired: false,
            replicas: silent.len(),
            excuses: Vec::new(),
        };
        let ask = |name: NodeName| async { (self.ask_one(&name, request).await, name) };
        let (mut asked, mut unasked) = (FuturesUnordered::new(), silent.clone());
        let (mut next, mut deadline, mut patience) = (None, None, None);
        if let Approach::OneFirst { patience: span, replica } = approach {
            patience = Some(span);
            unasked.sort_by_key(|name| {
                (replica.as_ref() == Some(name), !self.is_slow(name), Reverse(name.clone()))
            });
        }
        loop {
            if let Some((reply, name)) = next {
                silent.retain(|other| *other != name);
                heard.handle(name, reply, &judge);
            }
            if heard.is_enough()
                || silent.iter().all(|name| heard.is_answered() && heard.has_majority() && self.is_slow(name))
            {
                break;
            }
            if let Some(patience) = patience.filter(|_| heard.answers + heard.lacking == 0)
                && let Some(name) = unasked.pop()
            {
                asked.push(ask(name.clone()));
                next = self.next_by(Instant::now() + patience, &mut asked, &[name]).await;
                continue;
            }
            asked.extend(unasked.drain(..).map(ask));
            next = match heard.is_answered().then(|| *deadline.get_or_insert_with(|| Instant::now() + GRACE))
            {
                Some(deadline) => self.next_by(deadline, &mut asked, &silent).await,
                None => asked.next().await,
            };
            if next.is_none() {
                break;
            }
        }
        Ok(heard)
    }

    async fn ask_one(&self, name: &NodeName, request: &Request) -> Reply {
        let is_long = matches!(
            request,
            Request::Minute(..) | Request::Series { .. } | Request::Customers { .. } | Request::Peaks { .. }
        );
        let give_up_after = if is_long { GIVE_UP_ON_MINUTES_AFTER } else { GIVE_UP_AFTER };
        self.aggregators.ask(name, request.clone(), give_up_after).await
    }

    /// The next reply, unless the deadline comes first. Then the replicas that were `awaited` are slow.
    async fn next_by<F: Future>(
        &self,
        deadline: Instant,
        asked: &mut FuturesUnordered<F>,
        awaited: &[NodeName],
    ) -> Option<F::Output> {
        timeout_at(deadline, asked.next()).await.unwrap_or_else(|_| {
            let until = Instant::now() + SLOW_FOR;
            self.slow_until.lock().unwrap().extend(awaited.iter().map(|name| (name.clone(), until)));
            None
        })
    }

    fn is_slow(&self, name: &NodeName) -> bool {
        self.slow_until.lock().unwrap().get(name).is_some_and(|until| Instant::now() < *until)
    }
}

/// The replies so far.
struct Heard<T> {
    /// Of equal answers, that of the first replica by name.
    best: Option<(Merit, Reverse<NodeName>, T)>,
    answers: usize,
    doubtful: usize,
    lacking: usize,
    expired: bool,
    replicas: usize,
    excuses: Vec<String>,
}

impl<T> Heard<T> {
    fn handle(&mut self, from: NodeName, reply: Reply, judge: impl Fn(Reply) -> Option<(Merit, T)>) {
        match reply {
            Reply::NotFound | Reply::Expired => {
                self.expired |= reply == Reply::Expired;
                self.lacking += 1;
                self.excuses.push(format!("{from}: does not have it"));
            }
            Reply::Unavailable(why) => self.excuses.push(format!("{from}: {why}")),
            reply => match judge(reply) {
                Some((merit, answer)) => {
                    self.answers += 1;
                    self.doubtful += usize::from(merit == Merit::Doubtful);
                    let from = Reverse(from);
                    if self.best.as_ref().is_none_or(|(best, by, _)| (merit, &from) > (*best, by)) {
                        self.best = Some((merit, from, answer));
                    }
                }
                None => self.excuses.push(format!("{from}: has only a part of it")),
            },
        }
    }

    fn is_most(&self, count: usize) -> bool {
        count > self.replicas / 2
    }

    fn has_majority(&self) -> bool {
        self.is_most(self.answers + self.lacking)
    }

    fn has_backed_answer(&self) -> bool {
        self.best.as_ref().is_some_and(|(merit, ..)| match merit {
            Merit::Doubtful | Merit::Unconfirmed(_) => {
                self.is_most(self.answers - self.doubtful) || self.answers == self.replicas
            }
            Merit::Fair(_) | Merit::Enough => true,
        })
    }

    fn is_gone(&self) -> bool {
        self.is_most(self.lacking + if self.expired { self.answers } else { 0 })
    }

    fn is_answered(&self) -> bool {
        self.has_backed_answer() || self.is_gone()
    }

    fn conclude(self) -> Result<Option<(T, AnswerOrigin)>, String> {
        let has_majority = self.has_majority();
        if self.has_backed_answer() {
            Ok(self
                .best
                .map(|(_, Reverse(replica), answer)| (answer, AnswerOrigin { replica, has_majority })))
        } else if self.is_gone() {
            Ok(None)
        } else {
            Err(self.excuses.join("; "))
        }
    }

    fn is_enough(&self) -> bool {
        matches!(self.best, Some((Merit::Enough, ..)))
    }
}
