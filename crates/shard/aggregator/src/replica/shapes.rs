//! Answers the controllers' questions about what a target's traffic looks like.

use std::net::IpAddr;

use floodwall_model::{Epoch, Portion, Time, Volume};
use floodwall_wire::dual::Source;
use floodwall_wire::query::{Glimpse, Reply, ShapeRate, Shapes, Status};
use ipnet::IpNet;

use super::Replica;
use crate::Now;
use crate::streams::{CollectorId, Unclosed};
use crate::window::Lack;

/// A router that holds its flows for longer than this may have exported nothing of a flood that has just begun.
const PROMPT_SECONDS: Epoch = 2;

fn rate(portion: Portion, exporter: Option<IpAddr>) -> ShapeRate {
    let [packets, bytes] = portion.amounts.map(|amount| amount.round() as u64);
    ShapeRate { shape: portion.shape, exporter, volume: Volume { packets, bytes } }
}

impl Replica {
    /// What the traffic to a prefix looks like. The first question about one that is not watched only asks the collectors.
    pub fn shapes(&mut self, target: IpNet, now: Now) -> Reply {
        if self.plans.at(now.time.epoch()).shard_for(target) != Some(self.shard) {
            return Reply::NotFound;
        }
        self.detector.handle_time(now.time);
        let shapes = self.detector.shapes(target.trunc());
        self.outputs.extend(self.detector.poll_watch().map(|watch| super::Output::Watch(None, watch)));
        Reply::Shapes(shapes.map(|shapes| Shapes {
            now: self.with_exporters(shapes.now),
            usual: shapes.usual.map(|usual| usual.into_iter().map(|it| rate(it, None)).collect()),
        }))
    }

    /// The same for a flood. Blocks come first, so a replica that is short of time declines.
    pub fn glimpse(&mut self, target: IpNet, proved: Option<Time>, now: Now) -> Reply {
        if self.is_short_of_time(now) {
            return Reply::Unavailable("the replica is short of time".into());
        }
        self.detector.handle_time(now.time);
        let portions = self.detector.glimpse(target.trunc(), proved);
        self.outputs.extend(self.detector.poll_watch().map(|watch| super::Output::Watch(None, watch)));
        let epoch = proved.unwrap_or(now.time.plus_ms(-2000)).epoch();
        Reply::Glimpse(
            portions
                .map(|it| Glimpse { rates: self.with_exporters(it), is_whole: self.saw_all(target, epoch) }),
        )
    }

    fn with_exporters(&self, portions: Vec<(Portion, CollectorId, Source)>) -> Vec<ShapeRate> {
        portions.into_iter().map(|(it, id, source)| rate(it, self.streams.exporter_of(id, source))).collect()
    }

    /// Whether the specimens of a target's second are from every router. Its window need not have settled.
    fn saw_all(&self, target: IpNet, epoch: Epoch) -> bool {
        let plan = self.plans.at(epoch);
        let has_told = |id: &CollectorId| {
            self.detector.has_heard(*id, epoch) == Some(true) && self.detector.is_described_by(target, *id)
        };
        let is_harmless = |lack: Lack| match lack {
            Lack::Alone => true,
            Lack::Unclosed(id, Unclosed::Waiting) => {
                self.streams.awaited(id).iter().all(|it| it.from > epoch || it.lag <= PROMPT_SECONDS)
            }
            _ => false,
        };
        !plan.is_spread(target)
            && self.collectors.get(&plan.version).is_some_and(|all| all.iter().all(has_told))
            && self
                .windows
                .ledgers
                .get(&epoch)
                .is_some_and(|it| it.shown_lacks(Status::Partial).into_iter().all(is_harmless))
    }
}
