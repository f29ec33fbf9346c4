//! How one shard's part of a period stands, such that "complete" and "saved" are final and any two replicas can tell.
//!
//! A window is *replicated* once two replicas have had all of it, in one [`Edition`]. A replica can know that, and say so, without having
//! all of it itself. One rule makes the rest follow:
//!
//! > A window is called complete only once two replicas know that it is replicated.
//!
//! So of any two replicas that answer later, one knows, and one has the counts. If neither knows, nobody has called
//! it complete, and their lesser answer stands whatever the third holds. If one knows and cannot say that another
//! does, the controller tells them all, as a reader of a quorum register writes back what it has read. That
//! moves no counts, so it waits for no replica to catch up.
//!
//! A minute is saved once two replicas have voted for the same bytes, and at first only one replica knows that. So
//! it is called unsaved only on the word of two replicas that have not voted, or of all three. It is superseded on the
//! word of any, since one that is on an old copy of its disk may have the minute without the mark.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use floodwall_model::{Epoch, Missing, NodeName, ShardId};
use floodwall_wire::query::{Backing, Edition, Reply, Request, Saving, Standing, Status};

use crate::{Aggregators, AnswerOrigin, Approach, Error, Merit, Period, Replicas};

/// With a replica away, a minute's standing is in doubt between the two votes and the word that it is saved. That is a sync or
/// two, so the question waits.
pub(crate) const SAVING_LOOKS: u32 = 50;
pub(crate) const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// What one replica says. It has no standing for a window that it has yet to copy.
struct Word {
    backing: Backing,
    edition: Edition,
    standing: Option<Standing>,
}

impl Word {
    fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Standing(standing) => {
                Some(Self { backing: standing.backing, edition: standing.edition, standing: Some(standing) })
            }
            Reply::Elsewhere(backing, edition) => Some(Self { backing, edition, standing: None }),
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

impl<A: Aggregators> Replicas<A> {
    /// The standing, and a replica that has the counts for it. `None` if the shard has no such window.
    pub(crate) async fn standing(
        &self,
        shard: ShardId,
        epoch: Epoch,
    ) -> Result<Option<(Standing, AnswerOrigin)>, Error> {
        let lesser = self.lesser_merit(Period::Window(epoch));
        let judge = |reply| {
            let word = Word::of(reply)?;
            let merit = match &word.standing {
                _ if word.backing >= Backing::Replicated => Merit::Enough,
                Some(standing) => lesser(rank(standing.status, &standing.missing)),
                None => Merit::Unconfirmed(i64::MIN),
            };
            Some((merit, word))
        };
        let mut best = self.ask(shard, &Request::Standing(epoch), Approach::AllAtOnce, judge).await?;
        if let Some((word, _)) = &best
            && word.backing >= Backing::Replicated
            && !word.is_final()
        {
            best = self.write_back(shard, epoch, word.edition).await?;
        }
        let Some((word, origin)) = best else { return Ok(None) };
        let is_right = word.backing == Backing::Unknown || word.is_complete();
        match word.standing.filter(|_| is_right) {
            Some(standing) => Ok(Some((standing, origin))),
            None => Err(Error::Unavailable(format!(
                "shard {shard} cannot answer (no replica in reach has all of it)"
            ))),
        }
    }

    /// A replica that has the minute saved, and whether it is superseded. `None` if no controller can have called it saved.
    pub(crate) async fn saved_on(
        &self,
        shard: ShardId,
        epoch: Epoch,
    ) -> Result<Option<(NodeName, bool)>, Error> {
        let mut looks = 0;
        loop {
            let (unsaved, is_in_progress) =
                (self.lesser_merit(Period::Minute(epoch))(0), AtomicBool::new(false));
            let judge = |reply| match reply {
                Reply::Saving(Saving::Superseded) => Some((Merit::Enough, Some(true))),
                Reply::Saving(Saving::Saved) => Some((Merit::Fair(1), Some(false))),
                Reply::Saving(Saving::Voted) if matches!(unsaved, Merit::Unconfirmed(_)) => {
                    is_in_progress.store(true, Relaxed);
                    Some((Merit::Doubtful, None))
                }
                Reply::Saving(_) => Some((unsaved, None)),
                _ => None,
            };
            looks += 1;
            match self.ask(shard, &Request::Saving(epoch), Approach::AllAtOnce, judge).await {
                Ok(best) => {
                    return Ok(best.and_then(|(superseded, origin)| Some((origin.replica, superseded?))));
                }
                Err(error) if !is_in_progress.into_inner() => return Err(error),
                Err(_) if looks < SAVING_LOOKS => tokio::time::sleep(BETWEEN_LOOKS).await,
                Err(_) => {
                    let why = "it is being saved, and a replica that may know the outcome is out of reach";
                    return Err(Error::Unavailable(format!("shard {shard} cannot answer ({why})")));
                }
            }
        }
    }

    /// What an answer that is not final is worth.
    fn lesser_merit(&self, period: Period) -> fn(i64) -> Merit {
        if period.is_young_everywhere(self.aggregators.now()) { Merit::Fair } else { Merit::Unconfirmed }
    }

    /// Tells the replicas that a window is replicated, and returns once two know.
    async fn write_back(
        &self,
        shard: ShardId,
        epoch: Epoch,
        edition: Edition,
    ) -> Result<Option<(Word, AnswerOrigin)>, Error> {
        let judge = |reply| {
            let word = Word::of(reply).filter(|word| word.backing >= Backing::Replicated)?;
            Some((
                if word.is_final() { Merit::Enough } else { Merit::Unconfirmed(word.is_complete().into()) },
                word,
            ))
        };
        self.ask(shard, &Request::MarkReplicated(epoch, edition), Approach::AllAtOnce, judge).await
    }
}

/// Open beats partial: a replica that calls a window partial while another still waits has lost something.
pub(crate) fn rank(status: Status, missing: &[Missing]) -> i64 {
    if status == Status::Open { 1 } else { -(missing.len() as i64) }
}
