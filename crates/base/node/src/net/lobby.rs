//! A bound on accepted connections that strangers cannot use up.
//!
//! If new connections only waited for a place, anyone could keep operators and peers out with idle ones. So the oldest
//! connection that has not proved itself makes room.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

/// Each connection has this long to prove itself, so that a crowd of real clients gets through in turn.
const GRACE: Duration = Duration::from_millis(500);

pub struct Lobby {
    places: usize,
    /// The oldest first.
    guests: VecDeque<(Instant, Proof, AbortHandle)>,
}

/// Lets a connection's task say that its client is no stranger.
#[derive(Clone, Default)]
pub struct Proof(Arc<AtomicBool>);

impl Proof {
    pub fn give(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        Self { places, guests: VecDeque::new() }
    }

    /// Starts a connection's task, once there is a place for it.
    pub async fn admit<F: Future<Output = ()> + Send + 'static>(&mut self, serve: impl FnOnce(Proof) -> F) {
        while self.guests.len() >= self.places {
            self.guests.retain(|(.., task)| !task.is_finished());
            if self.guests.len() >= self.places {
                let stranger = self.guests.iter().position(|(_, proof, _)| !proof.0.load(Ordering::Relaxed));
                let oldest = stranger.unwrap_or(0);
                let due = self.guests[oldest].0 + GRACE;
                if Instant::now() < due {
                    sleep_until(due).await;
                } else if let Some((.., task)) = self.guests.remove(oldest) {
                    task.abort();
                }
            }
        }
        let proof = Proof::default();
        self.guests.push_back((Instant::now(), proof.clone(), tokio::spawn(serve(proof)).abort_handle()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn idle_strangers_make_room_and_a_client_that_proved_itself_stays() {
        let (mut lobby, mut open) = (Lobby::new(3), Vec::new());
        for guest in 0..6 {
            let (connection, other_end) = oneshot::channel::<()>();
            open.push(connection);
            let serve = async move |proof: Proof| {
                if guest == 0 {
                    proof.give();
                }
                _ = other_end.await;
            };
            lobby.admit(serve).await;
        }
        tokio::time::sleep(GRACE).await;
        assert_eq!(
            open.iter().map(|it| !it.is_closed()).collect::<Vec<_>>(),
            [true, false, false, false, true, true]
        );
    }
}
