//! The hosts that are on course to be floods, by which the controllers see a storm coming.

use std::net::IpAddr;

use floodwall_model::Time;

/// Fewer in a second are no sign of a storm, and are not worth a message.
const LEAST: usize = 16;
const KEPT_MS: i64 = 1000;

/// Those that have become warm steeply, each with when, and have not been named yet.
#[derive(Default)]
pub(super) struct Rising(Vec<(IpAddr, Time)>);

impl Rising {
    pub(super) fn add(&mut self, host: IpAddr, now: Time) {
        self.0.push((host, now));
    }

    pub(super) fn poll(&mut self, now: Time) -> Option<Vec<IpAddr>> {
        self.0.retain(|(_, at)| now.ms_since(*at) < KEPT_MS);
        (self.0.len() >= LEAST)
            .then(|| std::mem::take(&mut self.0).into_iter().map(|(host, _)| host).collect())
    }
}
