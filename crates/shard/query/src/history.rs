//! Questions over many saved minutes, which the replicas answer without sending the minutes.
//!
//! They take two steps, as a minute does. The replicas say which minutes are saved, until each one is accounted for.
//! Then a replica that has all of those is asked the question. So an answer has every saved minute, or there is none.

mod customers;
mod peaks;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_model::{Count, CustomerId, Epoch, RowsPrint, ShardId};
use floodwall_wire::query::{Holdings, Point, Precision, Reply, Request, Status, Subject, minutes_in};
use futures_util::future::try_join_all;

pub use self::customers::CustomersMinute;
use crate::standing::{BETWEEN_LOOKS, SAVING_LOOKS};
use crate::{Aggregators, Approach, Error, Merit, Period, Reader, Replicas};

const PATIENCE: Duration = Duration::from_millis(300);

/// A subject's traffic in one saved minute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedMinute {
    pub status: Status,
    /// In the order of `Protocol::ALL`.
    pub by_protocol: [Count; 6],
    pub precision: Precision,
    /// The rows that the customer file had in it, as far as its shards have noted that.
    pub rows: BTreeSet<RowsPrint>,
    /// Whose the traffic is, if the subject has a customer's name.
    pub owners: BTreeSet<CustomerId>,
    /// Data or a plan that it lacks came after it was saved.
    pub is_superseded: bool,
}

/// What some of a shard's replicas have said of their minutes.
#[derive(Default)]
pub(crate) struct Account(Vec<Holdings>);

impl Account {
    fn is_saved(&self, start: Epoch) -> bool {
        self.0.iter().any(|word| word.saved.contains(&start))
    }

    pub(crate) fn is_never_saved(&self, start: Epoch) -> bool {
        !self.is_saved(start) && self.0.iter().any(|word| word.never.contains(&start))
    }

    fn is_superseded(&self, start: Epoch) -> bool {
        self.0.iter().any(|word| word.superseded.contains(&start))
    }

    fn is_being_saved(&self, start: Epoch) -> bool {
        self.0.iter().any(|word| word.voted.contains(&start))
    }

    /// Unsaved takes the word of two replicas that have not voted, or of all three.
    fn is_known(&self, start: Epoch) -> bool {
        let count = |has: fn(&Holdings, Epoch) -> bool| self.0.iter().filter(|word| has(word, start)).count();
        let not_begun = count(|word, start| word.not_begun.contains(&start));
        let voted = count(|word, start| word.voted.contains(&start));
        self.is_saved(start) || self.is_never_saved(start) || not_begun >= 2 || not_begun + voted >= 3
    }
}

impl<A: Aggregators> Replicas<A> {
    /// An account of every minute that starts in `epochs` and that a controller may have called saved.
    pub(crate) async fn account(&self, shard: ShardId, epochs: &Range<Epoch>) -> Result<Account, Error> {
        let (now, has_true_time) = (self.aggregators.now(), self.aggregators.has_true_time());
        let is_too_new =
            |start| has_true_time && (start > now.epoch() || Period::Minute(start).is_young_everywhere(now));
        let doubtful = |account: &Account| {
            minutes_in(epochs.clone()).find(|start| !is_too_new(*start) && !account.is_known(*start))
        };
        let (request, mut looks) = (Request::Holdings { from: epochs.start, to: epochs.end }, 0);
        loop {
            let account = Mutex::new(Account::default());
            let judge = |reply| {
                let (Reply::Holdings(word), mut account) = (reply, account.lock().unwrap()) else {
                    return None;
                };
                account.0.push(word);
                // Any of the others may know that a minute is superseded.
                Some((if doubtful(&account).is_none() { Merit::Fair(0) } else { Merit::Doubtful }, ()))
            };
            _ = self.ask(shard, &request, Approach::AllAtOnce, judge).await;
            let account = account.into_inner().unwrap();
            looks += 1;
            match doubtful(&account) {
                None => return Ok(account),
                Some(start) if account.is_being_saved(start) && looks < SAVING_LOOKS => {
                    tokio::time::sleep(BETWEEN_LOOKS).await;
                }
                Some(start) => {
                    let why = format!(
                        "a replica that is out of reach may have saved minute {start}; start it, on an empty disk if its own is lost"
                    );
                    return Err(Error::Unavailable(format!("shard {shard} cannot answer ({why})")));
                }
            }
        }
    }

    /// Each shard's account, and its answer unless it has no minute. `answer` also says which minutes a reply is of.
    async fn over_minutes<T>(
        &self,
        epochs: &Range<Epoch>,
        request: &Request,
        answer: impl Fn(Reply) -> Option<(Vec<Epoch>, T)> + Copy,
    ) -> Result<Vec<(Account, Option<T>)>, Error> {
        let of_shard = |shard| async move {
            let account = self.account(shard, epochs).await?;
            let saved: Vec<_> = minutes_in(epochs.clone()).filter(|start| account.is_saved(*start)).collect();
            if saved.is_empty() {
                return Ok((account, None));
            }
            let judge = |reply| {
                let (minutes, answer) = answer(reply)?;
                saved
                    .iter()
                    .all(|start| minutes.binary_search(start).is_ok())
                    .then_some((Merit::Enough, answer))
            };
            let best =
                self.ask(shard, request, Approach::OneFirst { patience: PATIENCE, replica: None }, judge);
            let lost =
                || Error::Unavailable(format!("shard {shard} cannot answer (it denies its saved minutes)"));
            let (answer, _) = best.await?.ok_or_else(lost)?;
            Ok((account, Some(answer)))
        };
        try_join_all((0..self.plans()?.newest().shards).map(of_shard)).await
    }

    /// Whether a shard that has no part in a minute may have deleted it for its age, a moment before the others.
    pub(crate) fn may_have_expired(&self, start: Epoch) -> Result<bool, Error> {
        let retention = 86_400 * Epoch::from(self.plans()?.newest().policy.retention_days);
        Ok(start < self.aggregators.now().epoch() - retention)
    }
}

impl<A: Aggregators> Reader<A> {
    /// The saved minutes that start in `epochs`.
    pub async fn series(
        &self,
        subject: &Subject,
        epochs: Range<Epoch>,
    ) -> Result<Vec<(Epoch, SavedMinute)>, Error> {
        let request = Request::Series { subject: subject.clone(), from: epochs.start, to: epochs.end };
        let answer = |reply| match reply {
            Reply::Series(points) => Some((points.iter().map(|point| point.epoch).collect(), points)),
            _ => None,
        };
        let shards = self.replicas.over_minutes(&epochs, &request, answer).await?;
        let (mut minutes, mut is_current) = (Vec::new(), false);
        for start in minutes_in(epochs) {
            let mut parts: Vec<_> =
                shards.iter().map(|(_, points)| point_at(points.as_deref()?, start)).collect();
            // As for a single minute, the first shard has the last word on how many there were.
            let said = parts.iter().flatten().map(|part| part.shards);
            let Some(then) = parts[0].map(|first| first.shards).or(said.max()).map(usize::from) else {
                continue;
            };
            if then > parts.len() {
                // Unless this controller is behind, a restore has undone a shard, and the minute went with it.
                is_current =
                    is_current || self.replicas.aggregators.committed_shards().await == Some(parts.len());
                if is_current {
                    continue;
                }
                return Err(Error::unknown_shard(parts.len()));
            }
            parts.truncate(then);
            let may_have_expired = self.replicas.may_have_expired(start)?;
            let is_final = |(part, (account, _)): (&Option<_>, &(Account, _))| {
                part.is_some() || (account.is_never_saved(start) && !may_have_expired)
            };
            if parts.iter().zip(&shards).all(is_final) {
                let is_superseded = shards[..then].iter().any(|(account, _)| account.is_superseded(start));
                let mut minute = sum(&parts, is_superseded);
                if matches!(subject, Subject::Link(_)) {
                    // Only its own shard knows of it.
                    minute.precision =
                        parts.iter().flatten().map(|it| it.precision).min().unwrap_or(Precision::Unknown);
                }
                minutes.push((start, minute));
            }
        }
        Ok(minutes)
    }
}

fn point_at(points: &[Point], start: Epoch) -> Option<&Point> {
    points.binary_search_by_key(&start, |point| point.epoch).ok().map(|at| &points[at])
}

fn sum(parts: &[Option<&Point>], is_superseded: bool) -> SavedMinute {
    let held = || parts.iter().flatten();
    let counted: Vec<_> = held()
        .filter(|part| !crate::view::may_overlap(&part.routing, held().map(|part| &part.routing)))
        .collect();
    let left_out = (is_superseded || counted.len() < parts.len()).then_some(Status::Partial);
    let by_protocol =
        std::array::from_fn(|protocol| counted.iter().map(|part| part.by_protocol[protocol]).sum());
    let status = Status::of_whole(counted.iter().map(|part| part.status).chain(left_out));
    let precision = counted.iter().map(|part| part.precision).max().unwrap_or_default();
    let rows = counted.iter().flat_map(|part| &part.rows).copied().collect();
    let owners = counted.iter().filter_map(|part| part.owner).collect();
    SavedMinute { status, by_protocol, precision, rows, owners, is_superseded }
}
