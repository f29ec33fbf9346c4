//! One shard's part of a window or a minute.
//!
//! A window takes two steps. All replicas say how it stands, which is cheap. Then its summary comes from the
//! best of them, unless the one already held has the same total and so holds the same records.

use std::time::Duration;

use floodwall_model::{Epoch, ShardId};
use floodwall_wire::query::{Part, Reply, Request, Status};

use super::{Aggregators, Approach, Merit, Period, Traffic, View};
use crate::Error;

/// How long the replica that has just answered gets to summarise a window.
const WINDOW_PATIENCE: Duration = Duration::from_millis(400);
const MINUTE_PATIENCE: Duration = Duration::from_millis(200);
/// A window that is still filling is summarised no more often than this.
const REFILL_AFTER: Duration = Duration::from_millis(400);

impl<A: Aggregators> Traffic<A> {
    /// `None` if the shard has no such period. A part that was final stays, unless a replica has news of it.
    pub(super) async fn part(
        &self,
        shard: ShardId,
        period: Period,
        held: Option<&View>,
    ) -> Result<Option<Part>, Error> {
        let fetched = match period {
            Period::Window(epoch) => self.window_part(shard, epoch, held).await,
            Period::Minute(epoch) => self.minute_part(shard, epoch).await,
        };
        let is_final = |part: &Part| match period {
            Period::Window(_) => part.status == Status::Complete,
            Period::Minute(_) => part.saved,
        };
        let news = |part: &Part| (is_final(part), part.revised, part.superseded);
        match (held.and_then(|view| view.part(shard)).filter(|held| is_final(held)), fetched) {
            (Some(held), Ok(Some(part))) if news(&part) < news(held) => Ok(Some(held.clone())),
            (Some(held), Err(_)) => Ok(Some(held.clone())),
            (_, fetched) => fetched,
        }
    }

    async fn window_part(
        &self,
        shard: ShardId,
        epoch: Epoch,
        held: Option<&View>,
    ) -> Result<Option<Part>, Error> {
        let judge = |reply| match reply {
            Reply::Standing(standing) => Some((merit(standing.status, standing.missing.len()), standing)),
            _ => None,
        };
        let standing =
            self.replicas.ask(shard, &Request::Standing(epoch), Approach::AllAtOnce, judge).await?;
        let Some((standing, replica)) = standing else { return Ok(None) };
        if let Some((view, part)) = held.and_then(|view| Some((view, view.part(shard)?))) {
            if view.total_of(shard) == Some(standing.total) {
                return Ok(Some(standing.into_part(part.summary.clone())));
            }
            if (part.status, standing.status) == (Status::Open, Status::Open)
                && view.counted_ago() < REFILL_AFTER
            {
                return Ok(Some(part.clone()));
            }
        }
        let judge = |reply| match reply {
            Reply::Part(part) if part.status == standing.status => Some((Merit::Enough, part)),
            Reply::Part(part) => Some((merit(part.status, part.missing.len()), part)),
            _ => None,
        };
        let approach = Approach::OneFirst { patience: WINDOW_PATIENCE, replica: Some(replica) };
        Ok(self.replicas.ask(shard, &Request::Window(epoch), approach, judge).await?.map(|(part, _)| part))
    }

    async fn minute_part(&self, shard: ShardId, epoch: Epoch) -> Result<Option<Part>, Error> {
        let running = self.now() < Period::Minute(epoch).end();
        let judge = |reply| match reply {
            Reply::Part(part) if part.saved || running => Some((Merit::Enough, part)),
            // Until it is saved even a complete minute may be bettered.
            Reply::Part(part) => Some((merit(part.status, part.missing.len()).min(Merit::Fair(2)), part)),
            _ => None,
        };
        let approach = Approach::OneFirst { patience: MINUTE_PATIENCE, replica: None };
        Ok(self.replicas.ask(shard, &Request::Minute(epoch), approach, judge).await?.map(|(part, _)| part))
    }
}

/// Open beats partial: a replica that calls a window partial while another still waits has lost something.
fn merit(status: Status, missing: usize) -> Merit {
    match status {
        Status::Complete => Merit::Enough,
        Status::Open => Merit::Fair(1),
        Status::Partial => Merit::Fair(-(missing as i64)),
    }
}
