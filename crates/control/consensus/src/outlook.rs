//! What a member can tell while nothing can be committed.
//!
//! Blocking must not wait for a vote. Every committed entry is in the logs of a majority, so among any majority that
//! is in touch, the longest log has them all, unless a disk has forgotten. Its holder may therefore act ahead of the log,
//! in ways that the log can later undo. Nothing here is ever a reason to vote or to acknowledge.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use crate::link::{Request, Response};
use crate::{Consensus, Machine};

/// A member that starts beside a leader has normally caught up by then.
const FIRST_SURVEY: Duration = Duration::from_secs(1);
const SURVEY_EVERY: Duration = Duration::from_millis(250);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(700);
/// For how long after it began a survey's result holds.
const SURVEY_HOLDS: Duration = Duration::from_secs(2);
/// Commits have stopped if an entry has waited this long with none applied.
const STALLED_AFTER: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outlook {
    /// When the last survey began, if it found a majority and no longer log in it.
    best_informed_at: Option<Instant>,
    /// The last applied index, and since when later entries have waited behind it.
    waiting: Option<(Option<u64>, Instant)>,
}

/// Why a member that runs takes no part in commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("its disk is full or failing, so it cannot write its log")]
    Disk,
    #[error("changes are not being committed; check the other controllers and their disks")]
    Stalled,
    #[error(
        "the controllers have lost changes that were committed, as when their data comes from a backup; to go on from what \
         they have, stop them and run `floodwall restore DIR`"
    )]
    Undeclared,
    #[error(
        "the controller that `floodwall restore` named has no backup in its data folder; if that restore is still under \
         way, put it there and restart that controller, and otherwise stop the controllers and begin a new one with \
         `floodwall restore DIR`, leaving out `--from` if you have no backup"
    )]
    NoBackup,
    #[error(
        "the controllers' data comes from different restores; run `floodwall restore DIR --from NAME` to choose one's"
    )]
    RivalBackups,
}

impl<M: Machine> Consensus<M> {
    /// Whether this member, which has no leader or has not caught up, is in touch with a majority and has the longest
    /// log in it.
    pub fn is_best_informed(&self) -> bool {
        self.0.outlook.borrow().best_informed_at.is_some_and(|at| at.elapsed() < SURVEY_HOLDS)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let is_stalled =
            self.0.outlook.borrow().waiting.is_some_and(|(_, since)| since.elapsed() >= STALLED_AFTER);
        let running =
            self.0.store.is_failing().then_some(Trouble::Disk).or(is_stalled.then_some(Trouble::Stalled));
        self.0.obstacle.borrow().or(running)
    }

    /// The state after every entry that this member's disk holds, committed or not. `None` if that cannot be read.
    pub async fn tentative_state(&self) -> Option<M> {
        let (contents, disk) = (self.0.store.contents().clone(), self.0.disk.clone());
        self.0.disk.offload(move || contents.last_state(&disk).ok()).await
    }

    pub(crate) async fn keep_outlook(&self) -> Infallible {
        sleep(FIRST_SURVEY).await;
        loop {
            let (began, is_settled) =
                (Instant::now(), self.is_current() && self.0.standing.borrow().caught_up);
            let best_informed_at = (!is_settled && self.has_longest_log().await).then_some(began);
            let waiting = self.first_waiting_after();
            self.0.outlook.send_modify(|outlook| {
                let earlier = outlook.waiting.filter(|(applied, _)| Some(*applied) == waiting);
                let waiting = earlier.or(waiting.map(|applied| (applied, Instant::now())));
                *outlook = Outlook { best_informed_at, waiting };
            });
            sleep(SURVEY_EVERY).await;
        }
    }

    async fn has_longest_log(&self) -> bool {
        let own = self.account();
        let ask = |other| self.0.link.call(other, Request::Account, SURVEY_TIMEOUT);
        let answers = join_all(own.charter.others(&self.0.me).map(ask)).await;
        let logs = answers.into_iter().filter_map(|answer| match answer? {
            Response::Account(other) if !other.chartered || other.charter == own.charter => {
                Some(other.mark.log)
            }
            _ => None,
        });
        let (logs, own_log): (Vec<_>, _) = (logs.collect(), self.account().mark.log);
        own.chartered && logs.len() >= own.charter.voters.len() / 2 && logs.iter().all(|log| *log <= own_log)
    }

    /// The last applied index, if the log goes on beyond it.
    fn first_waiting_after(&self) -> Option<Option<u64>> {
        let applied = self.seat()?.raft.metrics().borrow_watched().last_applied.map(|id| id.index);
        (self.0.store.contents().last_log_id().map(|id| id.index) > applied).then_some(applied)
    }
}
