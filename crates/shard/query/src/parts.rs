//! One shard's part of a window or a minute.
//!
//! It takes two steps. All replicas say how the period [stands](crate::standing), which is cheap. Then the best
//! of them is asked the question.

use std::time::Duration;

use floodwall_model::{Epoch, Missing, ShardId};
use floodwall_sketch::{Findings, Question};
use floodwall_wire::query::{Part, Reply, Request, Status};

use crate::standing::rank;
use crate::{Aggregators, Approach, Error, Merit, Period, Replicas};

/// How long the replica that has just said how a period stands gets to answer the question.
const PATIENCE: Duration = Duration::from_millis(400);
/// An unsaved minute is up to sixty windows to add up.
const DRAFT_PATIENCE: Duration = Duration::from_secs(3);

impl<A: Aggregators> Replicas<A> {
    /// `None` if the shard has no such period.
    pub(crate) async fn part(
        &self,
        shard: ShardId,
        period: Period,
        question: &Question,
    ) -> Result<Option<Part>, Error> {
        match period {
            Period::Window(epoch) => self.window_part(shard, epoch, question).await,
            Period::Minute(epoch) => self.minute_part(shard, epoch, question).await,
        }
    }

    async fn window_part(
        &self,
        shard: ShardId,
        epoch: Epoch,
        question: &Question,
    ) -> Result<Option<Part>, Error> {
        let Some((standing, origin)) = self.standing(shard, epoch).await? else { return Ok(None) };
        let lacks_majority = standing.status != Status::Complete && !origin.has_majority;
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
        let mut part = if *question == Question::default() {
            Some(standing.clone().into_part(Findings { total: standing.total, ..Findings::default() }))
        } else {
            let approach = Approach::OneFirst { patience: PATIENCE, replica: Some(origin.replica) };
            let request = Request::Window(epoch, question.clone());
            self.ask(shard, &request, approach, judge).await?.map(|(part, _)| part)
        };
        if let Some(part) = part.as_mut().filter(|_| lacks_majority) {
            part.missing.push(Missing::majority_of(shard));
        }
        Ok(part)
    }

    async fn minute_part(
        &self,
        shard: ShardId,
        epoch: Epoch,
        question: &Question,
    ) -> Result<Option<Part>, Error> {
        let (saved_on, superseded) = self.saved_on(shard, epoch).await?.unzip();
        let is_saved = saved_on.is_some();
        let judge = |reply| match reply {
            Reply::Part(part) if part.saved || !is_saved => Some((
                Merit::Enough,
                Part { superseded: part.superseded || superseded == Some(true), ..part },
            )),
            _ => None,
        };
        let patience = if is_saved { PATIENCE } else { DRAFT_PATIENCE };
        let approach = Approach::OneFirst { patience, replica: saved_on };
        let request = Request::Minute(epoch, question.clone());
        Ok(self.ask(shard, &request, approach, judge).await?.map(|(part, _)| part))
    }
}
