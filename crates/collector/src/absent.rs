//! Exporters that the last incarnation was waiting for, and this one has yet to hear from.
//!
//! Without them, a restart would turn a silent router's partial windows into complete ones.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::routers::Settings;
use floodwall_model::{Epoch, Time};
use floodwall_wire::delta::Gap;

/// As long as any silent exporter is waited for.
const PATIENCE_MS: i64 = 600_000;

/// The moment from which each exporter is no longer missed.
pub(crate) struct Absent(BTreeMap<IpAddr, Time>);

impl Absent {
    pub(crate) fn new(roster: BTreeSet<IpAddr>, started: Time) -> Self {
        Self(roster.into_iter().map(|address| (address, started.plus_ms(PATIENCE_MS))).collect())
    }

    #[inline]
    pub(crate) fn handle_datagram(&mut self, source: IpAddr, arrived: Time) {
        if let Some(until) = self.0.get_mut(&source) {
            *until = arrived.min(*until);
        }
    }

    pub(crate) fn awaited(&self, now: Time) -> impl Iterator<Item = IpAddr> {
        self.0.iter().filter(move |(_, until)| **until > now).map(|(address, _)| *address)
    }

    /// A gap for each exporter that was missed when a window began, unless it has been retired.
    pub(crate) fn gaps(&self, epoch: Epoch, settings: &Settings) -> impl Iterator<Item = Gap> {
        let missed = self.awaited(Time::start_of(epoch)).filter(|address| settings.admit(*address).is_some());
        missed.map(|address| Gap {
            exporter: Some(address),
            reason: "silent since its collector restarted".into(),
            part: 1.0,
        })
    }
}
