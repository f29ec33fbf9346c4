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

/// A portion of unsampled export can be under a packet a second, so what rounding takes from one goes to the next.
fn rates(portions: impl Iterator<Item = (Portion, Option<IpAddr>)>) -> Vec<ShapeRate> {
    let mut owed = [0.0_f64; 2];
    let rate = |(portion, exporter): (Portion, _)| {
        let [packets, bytes] = [0, 1].map(|unit| {
            owed[unit] += f64::from(portion.amounts[unit]);
            let whole = owed[unit].round() as u64;
            owed[unit] = (owed[unit] - whole as f64).min(0.5);
            whole
        });
        ShapeRate { shape: portion.shape, exporter, volume: Volume { packets, bytes } }
    };
    portions.map(rate).collect()
}

fn of_any_router(portions: Vec<Portion>) -> Vec<ShapeRate> {
    rates(portions.into_iter().map(|it| (it, None)))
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
        Reply::Shapes(
            shapes.map(|it| Shapes { now: self.with_exporters(it.now), usual: it.usual.map(of_any_router) }),
        )
    }

    /// The same for a flood. Blocks come first, so a replica that is short of time declines.
    pub fn glimpse(&mut self, target: IpNet, proved: Option<Time>, now: Now) -> Reply {
        if self.is_short_of_time(now) {
            return Reply::Unavailable("the replica is short of time".into());
        }
        self.detector.handle_time(now.time);
        let portions = self.detector.glimpse(target.trunc(), proved);
        let usual = proved
            .is_none()
            .then(|| self.detector.shapes(target.trunc())?.usual)
            .flatten()
            .map(of_any_router);
        self.outputs.extend(self.detector.poll_watch().map(|watch| super::Output::Watch(None, watch)));
        let epoch = proved.unwrap_or(now.time.plus_ms(-2000)).epoch();
        Reply::Glimpse(portions.map(|it| Glimpse {
            rates: self.with_exporters(it),
            is_whole: self.saw_all(target, epoch),
            usual,
        }))
    }

    fn with_exporters(&self, portions: Vec<(Portion, CollectorId, Source)>) -> Vec<ShapeRate> {
        rates(portions.into_iter().map(|(it, id, source)| (it, self.streams.exporter_of(id, source))))
    }

    /// Whether the specimens of a target's second are from every router. Its window need not have settled.
    fn saw_all(&self, target: IpNet, epoch: Epoch) -> bool {
        let plan = self.plans.at(epoch);
        let has_told = |id: &CollectorId| {
            self.detector.has_heard(*id, epoch) == Some(true) && self.detector.is_described_by(target, *id)
        };
        let is_harmless = |lack: Lack| match lack {
            Lack::Alone | Lack::UndatedPlan => true,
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

#[cfg(test)]
mod tests {
    use floodwall_model::{Class, Shape};

    use super::*;

    #[test]
    fn portions_of_under_a_packet_a_second_keep_their_sum() {
        for (each, packets) in [(0.7, 700), (0.3, 300)] {
            let portion =
                Portion { shape: Shape::UNKNOWN, class: Class::Udp, samples: 1, amounts: [each, 50.0] };
            let rates = rates(std::iter::repeat_n((portion, None), 1000));
            assert_eq!(rates.iter().map(|it| it.volume).sum::<Volume>(), Volume { packets, bytes: 50_000 });
        }
    }
}
