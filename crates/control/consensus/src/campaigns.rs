//! Giving a slow election the time that it needs.
//!
//! A vote is synced and witnessed by the candidate, sent, synced and witnessed by the voter, and sent back. Between distant
//! sites or on a slow disk that outlasts Raft's election timeout, and each campaign would be cut short by the next. A longer
//! timeout would slow every failover. So a member that sees one term after another bring no leader waits twice as long
//! each time before it campaigns. To Raft that is only a slow timer, on which no safety rests.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, timeout_at};

use crate::Machine;
use crate::driver::Seat;
use crate::rejoin::CAMPAIGN;

const FIRST_WAIT: Duration = Duration::from_secs(1);
/// This many terms in a row may fail at full speed, since a split vote is no sign of slowness.
const PROMPT_TERMS: u32 = 2;

/// Lets the member campaign from now on. `place` is its place among the voters.
pub(crate) async fn allow<M: Machine>(seat: &Seat<M>, place: u32) -> Infallible {
    let (mut metrics, switch) = (seat.raft.metrics(), seat.raft.runtime_config());
    let (mut term, mut fruitless, mut held_until) = (metrics.borrow_watched().current_term, 0_u32, None);
    switch.elect(true);
    loop {
        let (newest, has_leader) = {
            let now = metrics.borrow_watched();
            (now.current_term, now.last_applied.is_some_and(|id| id.leader_id.term == now.current_term))
        };
        if std::mem::replace(&mut term, newest) != newest {
            fruitless = fruitless.saturating_add(1);
            if let Some(doublings) = fruitless.checked_sub(PROMPT_TERMS + 1) {
                // Members wait unlike times, so that one has won before the next begins.
                let wait = (FIRST_WAIT * (1 << doublings.min(8))).min(2 * CAMPAIGN) * (place + 2) / 2;
                held_until = Some(Instant::now() + wait);
                switch.elect(false);
            }
        }
        if has_leader {
            fruitless = 0;
        }
        if held_until.take_if(|until| has_leader || *until <= Instant::now()).is_some() {
            switch.elect(true);
        }
        let has_stopped = match held_until {
            Some(until) => matches!(timeout_at(until, metrics.changed()).await, Ok(Err(_))),
            None => metrics.changed().await.is_err(),
        };
        if has_stopped {
            return std::future::pending().await;
        }
    }
}
