//! One shard's part of a window or a minute.
//!
//! A window takes two steps. All replicas say how it [stands](super::standing), which is cheap. Then its summary comes from the
//! best of them, unless the one already held has the same total and so holds the same records.

use std::time::Duration;

use floodwall_model::{Epoch, Missing, ShardId};
use floodwall_wire::query::{Part, Reply, Request, Status, Subject};

use super::{Aggregators, Approach, Merit, Period, Traffic, View};
use crate::Error;

/// How long the replica that has just answered gets to send a window or a saved minute.
const PATIENCE: Duration = Duration::from_millis(400);
/// An unsaved minute is sixty windows to add up.
const DRAFT_PATIENCE: Duration = Duration::from_secs(3);
const REDRAFT_AFTER: Duration = Duration::from_secs(2);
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
            Period::Minute(epoch) => self.minute_part(shard, epoch, held).await,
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
        let Some((standing, replica)) = self.standing(shard, epoch).await? else { return Ok(None) };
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
            // It has become complete meanwhile, but only a standing can show that this is final.
            Reply::Part(part) if part.status == Status::Complete => Some((
                Merit::Enough,
                Part { status: standing.status, missing: standing.missing.clone(), ..part },
            )),
            Reply::Part(part) if standing.status != Status::Complete => {
                Some((Merit::Fair(rank(part.status, &part.missing)), part))
            }
            _ => None,
        };
        let approach = Approach::OneFirst { patience: PATIENCE, replica: Some(replica) };
        Ok(self.replicas.ask(shard, &Request::Window(epoch), approach, judge).await?.map(|(part, _)| part))
    }

    /// A saved minute has a point in a series, so a series of one says cheaply who has it saved.
    async fn minute_part(
        &self,
        shard: ShardId,
        epoch: Epoch,
        held: Option<&View>,
    ) -> Result<Option<Part>, Error> {
        let probe = Request::Series { subject: Subject::Carrier, from: epoch, to: epoch.saturating_add(60) };
        let lesser = lesser_merit(Period::Minute(epoch).is_too_young_to_be_final(self.now()));
        let judge = |reply| match reply {
            Reply::Series(points) if points.is_empty() => Some((lesser(0), false)),
            Reply::Series(_) => Some((Merit::Enough, true)),
            _ => None,
        };
        let (saved, replica) =
            self.replicas.ask(shard, &probe, Approach::AllAtOnce, judge).await.unwrap_or(None).unzip();
        if let Some((view, part)) = held.and_then(|view| Some((view, view.part(shard)?)))
            && saved == Some(false)
            && view.counted_ago() < REDRAFT_AFTER
            && (part.status == Status::Complete || view.period.is_too_young_to_be_final(self.now()))
        {
            return Ok(Some(part.clone()));
        }
        let judge = |reply| match reply {
            Reply::Part(part) if part.saved || saved == Some(false) => Some((Merit::Enough, part)),
            Reply::Part(part) if saved.is_none() => Some((lesser(0), part)),
            _ => None,
        };
        let patience = if saved == Some(false) { DRAFT_PATIENCE } else { PATIENCE };
        let approach = Approach::OneFirst { patience, replica };
        Ok(self.replicas.ask(shard, &Request::Minute(epoch), approach, judge).await?.map(|(part, _)| part))
    }
}

/// What an answer that is not final is worth, for a period that is too young to be final or is not.
pub(super) fn lesser_merit(is_young: bool) -> fn(i64) -> Merit {
    if is_young { Merit::Fair } else { Merit::Unconfirmed }
}

/// Open beats partial: a replica that calls a window partial while another still waits has lost something.
pub(super) fn rank(status: Status, missing: &[Missing]) -> i64 {
    if status == Status::Open { 1 } else { -(missing.len() as i64) }
}
