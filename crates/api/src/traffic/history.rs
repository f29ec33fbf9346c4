//! Questions over many saved minutes, which the replicas answer without sending the minutes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Count, Epoch, Plan, ShardId};
use floodwall_query::{Approach, Merit};
pub use floodwall_wire::query::Peak;
use floodwall_wire::query::{self, MAX_MINUTES, Reply, Request, Status, Subject};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Traffic;
use crate::Error;

const PATIENCE: Duration = Duration::from_millis(300);
/// How many questions of one long series a shard has at once. A replica takes sixteen in all.
const AT_ONCE: usize = 4;

impl Traffic {
    /// The saved minutes that start in `epochs`: each one's status, and its count for each of `Protocol::ALL`.
    /// One question to a replica spans up to `at_a_time` minutes.
    pub async fn minutes(
        &self,
        subject: &Subject,
        epochs: Range<Epoch>,
        at_a_time: i64,
    ) -> Result<BTreeMap<Epoch, (Status, [Count; 6])>, Error> {
        let span = 60 * at_a_time.clamp(1, MAX_MINUTES);
        let starts = epochs.clone().step_by(span as usize);
        let pieces =
            starts.map(|from| self.minutes_at_once(subject, from..epochs.end.min(from.saturating_add(span))));
        let pieces: Vec<_> = stream::iter(pieces).buffered(AT_ONCE).try_collect().await?;
        Ok(pieces.into_iter().flatten().collect())
    }

    async fn minutes_at_once(
        &self,
        subject: &Subject,
        epochs: Range<Epoch>,
    ) -> Result<Vec<(Epoch, (Status, [Count; 6]))>, Error> {
        let request = Request::Series { subject: subject.clone(), from: epochs.start, to: epochs.end };
        let all = epochs.filter(|epoch| epoch % 60 == 0).count();
        let judge = |reply| match reply {
            Reply::Series(points) if points.len() == all => Some((Merit::Enough, points)),
            Reply::Series(points) => Some((Merit::Fair(points.len() as i64), points)),
            _ => None,
        };
        let mut minutes = BTreeMap::<Epoch, Vec<query::Point>>::new();
        for part in self.ask_every_shard(&request, judge).await? {
            minutes.entry(part.epoch).or_default().push(part);
        }
        minutes.retain(|_, parts| parts.iter().all(|part| usize::from(part.shards) <= parts.len()));
        Ok(minutes.into_iter().map(|(epoch, parts)| (epoch, sum(&parts))).collect())
    }

    /// Each row's busiest seconds in the saved minutes that start in `epochs`. A row that moved from one
    /// shard to another is there twice. A row that is cut gets the sum of its shards' peaks, which is an upper end.
    pub async fn peaks(&self, epochs: Range<Epoch>) -> Result<Vec<Peak>, Error> {
        let judge = |reply| match reply {
            Reply::Peaks(peaks) => Some((Merit::Enough, peaks)),
            _ => None,
        };
        let peaks =
            self.ask_every_shard(&Request::Peaks { from: epochs.start, to: epochs.end }, judge).await?;
        Ok(join_pieces(peaks, self.reader.replicas.plans()?.newest()))
    }

    async fn ask_every_shard<T>(
        &self,
        request: &Request,
        judge: impl Fn(Reply) -> Option<(Merit, Vec<T>)> + Copy,
    ) -> Result<Vec<T>, Error> {
        let shards: Range<ShardId> = 0..self.reader.replicas.plans()?.newest().shards;
        let approach = Approach::OneFirst { patience: PATIENCE, replica: None };
        let ask = |shard| self.reader.replicas.ask(shard, request, approach.clone(), judge);
        Ok(try_join_all(shards.map(ask)).await?.into_iter().flatten().flat_map(|(items, _)| items).collect())
    }
}

fn join_pieces(peaks: Vec<Peak>, plan: &Plan) -> Vec<Peak> {
    let (mut cut, mut peaks): (Vec<_>, Vec<_>) = peaks.into_iter().partition(|peak| plan.is_cut(peak.row));
    cut.sort_by_key(|peak| peak.row);
    cut.dedup_by(|part, sum| {
        let is_same = part.row == sum.row;
        if is_same {
            (sum.host, sum.subnet) =
                (sum.host.zip(part.host, u64::max), sum.subnet.zip(part.subnet, u64::max));
            sum.prefix += part.prefix;
        }
        is_same
    });
    peaks.extend(cut);
    peaks
}

fn sum(parts: &[query::Point]) -> (Status, [Count; 6]) {
    let is_current =
        |part: &&query::Point| !part.routing.is_outdated_among(parts.iter().map(|part| &part.routing));
    let counted: Vec<_> = parts.iter().filter(is_current).collect();
    let left_out = (counted.len() < parts.len()).then_some(Status::Partial);
    let counts = std::array::from_fn(|protocol| counted.iter().map(|part| part.by_protocol[protocol]).sum());
    (Status::of_whole(counted.iter().map(|part| part.status).chain(left_out)), counts)
}
