//! Questions over many saved minutes, which the replicas answer without sending the minutes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Count, Epoch, Protocol, ShardId};
use floodwall_query::{Approach, Merit};
pub use floodwall_wire::query::Peak;
use floodwall_wire::query::{self, Reply, Request, Status, Subject};
use futures_util::future::try_join_all;

use super::{Point, Row, Series, Traffic};
use crate::Error;

const PATIENCE: Duration = Duration::from_millis(300);

impl Traffic {
    /// A point for each minute that starts in `epochs`, with a row for each protocol.
    pub async fn minutes(
        &self,
        subject: Subject,
        protocol: Option<Protocol>,
        epochs: Range<Epoch>,
    ) -> Result<Series, Error> {
        let request = Request::Series { subject, from: epochs.start, to: epochs.end };
        let judge = |reply| match reply {
            Reply::Series(points) => Some((Merit::Fair(points.len() as i64), points)),
            _ => None,
        };
        let mut parts = BTreeMap::<Epoch, Vec<query::Point>>::new();
        for part in self.ask_every_shard(&request, judge).await? {
            parts.entry(part.epoch).or_default().push(part);
        }
        let point = |epoch| match parts.get(&epoch) {
            Some(parts) if parts.iter().all(|part| usize::from(part.shards) <= parts.len()) => {
                sum(epoch, parts, protocol)
            }
            _ => Point::gap(epoch),
        };
        Ok(Series {
            step: 60,
            points: epochs.filter(|epoch| epoch % 60 == 0).map(point).map(Arc::new).collect(),
        })
    }

    /// Each row's busiest seconds in the saved minutes that start in `epochs`. A row that moved from one
    /// shard to another is there twice.
    pub async fn peaks(&self, epochs: Range<Epoch>) -> Result<Vec<Peak>, Error> {
        let judge = |reply| match reply {
            Reply::Peaks(peaks) => Some((Merit::Enough, peaks)),
            _ => None,
        };
        self.ask_every_shard(&Request::Peaks { from: epochs.start, to: epochs.end }, judge).await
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

fn sum(epoch: Epoch, parts: &[query::Point], only: Option<Protocol>) -> Point {
    let is_current =
        |part: &&query::Point| !part.routing.is_outdated_among(parts.iter().map(|part| &part.routing));
    let counted: Vec<_> = parts.iter().filter(is_current).collect();
    let left_out = (counted.len() < parts.len()).then_some(Status::Partial);
    let count =
        |protocol: Protocol| counted.iter().map(|part| part.by_protocol[protocol as usize]).sum::<Count>();
    let wanted = Protocol::ALL.into_iter().filter(|protocol| only.is_none_or(|only| only == *protocol));
    let rows = wanted.clone().map(|protocol| (protocol.to_string(), count(protocol)));
    Point {
        epoch,
        status: Some(Status::of_whole(counted.iter().map(|part| part.status).chain(left_out))),
        missing: Vec::new(),
        count: Some(wanted.map(count).sum()),
        exact: true,
        rows: Some(rows.filter(|(_, count)| *count != Count::ZERO).map(Row::from).collect()),
    }
}
