//! Feeds the lanes for what customers send, and for what goes to no customer.

use std::net::IpAddr;

use floodwall_alarm::{Forwarder, Lookouts};
use floodwall_model::{Instant, Lookout, Plans, ShardId, Time};
use floodwall_sketch::Sample;
use floodwall_wire::alarm::Alarm;

use crate::samples::DatagramRun;

#[derive(Default)]
pub(crate) struct LookoutLanes {
    pub(crate) forwarders: Lookouts<Forwarder>,
    /// The cluster's.
    plans: Option<Plans>,
    /// Each waits for its shard's next ordinary alarm, whose clues tell a new source from a copy.
    waiting: Vec<(ShardId, Lookout, Alarm)>,
    due: Vec<(ShardId, Lookout, Alarm)>,
}

impl LookoutLanes {
    pub(crate) fn set_plans(&mut self, plans: Plans, seed: u64, now: Time) {
        let start = |plans| Forwarder::new(plans, seed ^ now.0 as u64, now);
        self.forwarders.set_plans(&plans, start, Forwarder::set_plans);
        self.plans = Some(plans);
    }

    /// Takes some samples of one datagram, each with its source address.
    #[inline(never)]
    pub(crate) fn add<'a>(
        &mut self,
        run: &DatagramRun,
        samples: impl Iterator<Item = (&'a Sample, IpAddr)> + Clone,
    ) {
        let Some(plans) = &self.plans else { return };
        let customers = &plans.at(run.arrived.epoch()).customers;
        for (lookout, forwarder) in self.forwarders.iter_mut() {
            let watched = samples.clone().filter_map(|(sample, source)| match lookout {
                Lookout::Outbound => {
                    let limit = customers.row(customers.owner(source)?).limits.outbound();
                    limit.map(|_| Sample { dst: source, ..*sample })
                }
                Lookout::Unlisted => (source != floodwall_flow::Record::UNROUTED
                    && customers.owner(sample.dst).is_none())
                .then_some(*sample),
            });
            for (nth, sample) in watched.enumerate() {
                if nth == 0 {
                    forwarder.begin(run.source, run.sent, run.arrived);
                }
                forwarder.add(&sample);
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, now: Instant, read_at: Time) {
        for (lookout, forwarder) in self.forwarders.iter_mut() {
            forwarder.poll_alarms(now, read_at, |shard, alarm| self.waiting.push((shard, lookout, alarm)));
        }
    }

    /// An ordinary alarm is on its way to a shard.
    pub(crate) fn release(&mut self, shard: ShardId) {
        self.due.extend(self.waiting.extract_if(.., |(its, ..)| *its == shard));
    }

    pub(crate) fn take_alarms(&mut self) -> Vec<(ShardId, Lookout, Alarm)> {
        std::mem::take(&mut self.due)
    }
}
