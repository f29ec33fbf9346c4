//! Whether routers have filled GoBGP's tables.
//!
//! A soft reset and a listing of what a session is sent each go through the whole of those, and GoBGP takes no route meanwhile.
//! With the Internet's table that is seconds, so neither is asked of a crowded GoBGP.

use std::time::Duration;

use tokio::time::Instant;
use tonic::Status;

use super::gobgp::Gobgp;

/// With so many prefixes, either call takes about half a second.
const MOST_PREFIXES: u64 = 100_000;
/// A count takes a tenth as long as those calls.
const COUNT_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Crowd {
    /// The routes that neighbours have sent. An import policy may keep them out of the tables.
    pub(super) received: u64,
    counted: Option<(Instant, u64)>,
}

impl Crowd {
    pub(super) async fn is_large(&mut self, gobgp: &mut Gobgp) -> Result<bool, Status> {
        self.counted.take_if(|(at, _)| at.elapsed() > COUNT_EVERY || self.received <= MOST_PREFIXES);
        if self.received > MOST_PREFIXES && self.counted.is_none() {
            self.counted = Some((Instant::now(), gobgp.unicast_size().await?));
        }
        Ok(self.counted.is_some_and(|(_, prefixes)| prefixes > MOST_PREFIXES))
    }
}
