//! How one shard's part of a window stands, such that "complete" is final and any two replicas can tell.
//!
//! A window is *seconded* once two replicas have had all of it. A replica can know that, and say so, without having
//! all of it itself. One rule makes the rest follow:
//!
//! > A window is called complete only once two replicas know that it is seconded.
//!
//! So of any two replicas that answer later, one knows, and one has the counts. If neither knows, nobody has called
//! it complete, and their lesser answer stands whatever the third holds. If one knows and cannot say that another
//! does, the controller tells them all, as a reader of a replicated register writes back what it has read. That
//! moves no counts, so it waits for no replica to catch up.

use floodwall_model::{Epoch, NodeName, ShardId};
use floodwall_wire::query::{Backing, Reply, Request, Standing, Status};

use super::parts::{lesser_merit, rank};
use super::{Aggregators, Approach, Merit, Period, Traffic};
use crate::Error;

/// What one replica says. It has no standing for a window that it has yet to copy.
struct Word {
    backing: Backing,
    standing: Option<Standing>,
}

impl Word {
    fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Standing(standing) => Some(Self { backing: standing.backing, standing: Some(standing) }),
            Reply::Elsewhere(backing) => Some(Self { backing, standing: None }),
            _ => None,
        }
    }

    fn is_complete(&self) -> bool {
        self.standing.as_ref().is_some_and(|standing| standing.status == Status::Complete)
    }

    fn is_final(&self) -> bool {
        self.is_complete() && self.backing == Backing::Confirmed
    }
}

impl<A: Aggregators> Traffic<A> {
    /// The standing, and a replica that has the counts for it. `None` if the shard has no such window.
    pub(super) async fn standing(
        &self,
        shard: ShardId,
        epoch: Epoch,
    ) -> Result<Option<(Standing, NodeName)>, Error> {
        let lesser = lesser_merit(Period::Window(epoch).is_too_young_to_be_final(self.now()));
        let judge = |reply| {
            let word = Word::of(reply)?;
            let merit = match &word.standing {
                _ if word.backing >= Backing::Seconded => Merit::Enough,
                Some(standing) => lesser(rank(standing.status, &standing.missing)),
                None => Merit::Unconfirmed(i64::MIN),
            };
            Some((merit, word))
        };
        let mut best =
            self.replicas.ask(shard, &Request::Standing(epoch), Approach::AllAtOnce, judge).await?;
        if best.as_ref().is_some_and(|(word, _)| word.backing >= Backing::Seconded && !word.is_final()) {
            best = self.write_back(shard, epoch).await?;
        }
        let Some((word, replica)) = best else { return Ok(None) };
        let is_right = word.backing == Backing::Unknown || word.is_complete();
        match word.standing.filter(|_| is_right) {
            Some(standing) => Ok(Some((standing, replica))),
            None => Err(Error::Unavailable(format!(
                "shard {shard} cannot answer (no replica in reach has all of it)"
            ))),
        }
    }

    /// Tells the replicas that a window is seconded, and returns once two know.
    async fn write_back(&self, shard: ShardId, epoch: Epoch) -> Result<Option<(Word, NodeName)>, Error> {
        let judge = |reply| {
            let word = Word::of(reply).filter(|word| word.backing >= Backing::Seconded)?;
            Some((
                if word.is_final() { Merit::Enough } else { Merit::Unconfirmed(word.is_complete().into()) },
                word,
            ))
        };
        self.replicas.ask(shard, &Request::Second(epoch), Approach::AllAtOnce, judge).await
    }
}
