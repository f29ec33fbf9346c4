//! What each exporter has already brought of an open second.
//!
//! An exporter's peak holds all of its traffic to a target, the innocent part too. If it sends that part promptly, the
//! second has it already, and waits only for the rest. Collectors name all exporters in every eighth second, which stands
//! for the others as far as their own traffic bears it out.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{Epoch, Volume};

use crate::streams::CollectorId;

/// The next described second has arrived this long after one.
const STANDS_FOR: Epoch = 12;

#[derive(Default)]
pub(crate) struct Brought {
    described: BTreeMap<CollectorId, (Epoch, BTreeMap<IpAddr, Volume>)>,
    /// All that has come of the second that is being read.
    seen: Volume,
}

impl Brought {
    pub(crate) fn handle_description(
        &mut self,
        collector: CollectorId,
        epoch: Epoch,
        exporters: &[(IpAddr, Volume)],
    ) {
        // A second's late records are described again, by themselves.
        if self.described.get(&collector).is_none_or(|(newest, _)| *newest < epoch) {
            self.described.insert(collector, (epoch, exporters.iter().copied().collect()));
        }
    }

    pub(crate) fn handle_reading(&mut self, seen: Volume, now: Epoch) {
        self.described.retain(|_, (epoch, _)| (now - *epoch).abs() <= STANDS_FOR);
        self.seen = seen;
    }

    /// How much of an exporter's peak may be yet to come. Something always may, unless it has carried nothing.
    pub(crate) fn rest(&self, collector: CollectorId, exporter: Option<IpAddr>, peak: Volume) -> Volume {
        let described = self.described.get(&collector).and_then(|(_, exporters)| exporters.get(&exporter?));
        let brought = described.map_or(Volume::ZERO, |volume| volume.zip(self.seen, u64::min));
        peak.zip(brought, |peak, brought| peak.saturating_sub(brought).max(peak.min(1)))
    }
}
