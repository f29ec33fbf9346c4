//! Every customer's traffic in some saved minutes, from the replicas' indexes.

use std::ops::Range;

use floodwall_model::{Count, Epoch, Volume};
use floodwall_wire::query::{Reply, Request, Status, Subject};

use crate::view::may_overlap;
use crate::{Aggregators, Error, Reader};

#[derive(Clone, Debug)]
pub struct CustomersMinute {
    pub start: Epoch,
    /// Otherwise its counts are lower bounds.
    pub is_complete: bool,
    /// Any customer had some.
    pub has_traffic: bool,
    /// A customer has as many parts as it takes, in no order.
    pub customers: Vec<(String, Volume)>,
}

impl<A: Aggregators> Reader<A> {
    /// The saved minutes that start in `epochs`. Ask for only a few at a time.
    pub async fn customers(&self, epochs: Range<Epoch>) -> Result<Vec<CustomersMinute>, Error> {
        let saved = self.series(&Subject::Carrier, epochs.clone()).await?;
        if saved.is_empty() {
            return Ok(Vec::new());
        }
        let request = Request::Customers { from: epochs.start, to: epochs.end };
        let answer = |reply| match reply {
            Reply::Customers(minutes) => Some((minutes.iter().map(|it| it.0.epoch).collect(), minutes)),
            _ => None,
        };
        let shards = self.replicas.over_minutes(&epochs, &request, answer).await?;
        let mut parts = Vec::from_iter(shards.into_iter().filter_map(|(_, answer)| answer).flatten());
        let minute = |(start, saved): (Epoch, super::SavedMinute)| {
            let (points, lists): (Vec<_>, Vec<_>) = parts.extract_if(.., |it| it.0.epoch == start).unzip();
            let counted = (points.iter().zip(lists))
                .filter(|(it, _)| !may_overlap(&it.routing, points.iter().map(|it| &it.routing)));
            CustomersMinute {
                start,
                is_complete: saved.status == Status::Complete,
                has_traffic: saved.by_protocol != [Count::ZERO; 6],
                customers: counted.flat_map(|(_, list)| list).collect(),
            }
        };
        Ok(saved.into_iter().map(minute).collect())
    }
}
