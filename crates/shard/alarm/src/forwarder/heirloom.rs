//! The records that a forwarder passes to the program which takes its place, so that a burst's early parts still meet its late ones.
//!
//! An upgrade restarts the replicas too, so those that have been sent are passed on as well. A replica that did not restart has
//! had them, and [leaves them out](floodwall_wire::alarm::Run::heir).

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::Time;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::blocks::{Block, Tick};
use super::recent;
use super::record::DatagramOrigin;

/// Its blocks are as they lie in memory, which takes no time. Only a program with the same [`Self::layout`] can read them.
#[derive(Serialize, Deserialize)]
pub struct Heirloom {
    pub(super) running: Duration,
    pub(super) exporters: Vec<IpAddr>,
    /// Those of IPv4 and of IPv6, each oldest first.
    pub(super) families: [Vec<Saved>; 2],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Saved {
    pub(super) running: Duration,
    read_at: Time,
    origins: Vec<DatagramOrigin>,
    pub(super) groups: usize,
    pub(super) body: Bytes,
}

impl Heirloom {
    /// Changes with the way in which records are packed, and with the fields of their origins.
    pub fn layout() -> u64 {
        let bodies = (
            recent::sample_body(Ipv4Addr::from_bits),
            recent::sample_body(|it| Ipv6Addr::from_bits(u128::from(it) << 80)),
        );
        FixedState::with_seed(0).hash_one((bodies, format!("{:?}", DatagramOrigin::default())))
    }
}

impl Saved {
    pub(super) fn of(block: &Block) -> Self {
        let Tick { running, read_at, origins, .. } = &block.tick;
        let (origins, body) = (origins.to_vec(), block.body.clone());
        Self { running: *running, read_at: *read_at, origins, groups: block.groups, body }
    }

    pub(super) fn tick(&self) -> Tick {
        let origins = self.origins.iter().map(|it| DatagramOrigin { is_inherited: true, ..*it }).collect();
        Tick { running: self.running, read_at: self.read_at, late: Duration::ZERO, origins }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodwall_model::*;
    use floodwall_sketch::{Sample, Treatment};
    use floodwall_wire::alarm::{Alarm, Watch};

    use super::*;
    use crate::Forwarder;

    const START: Time = Time(1_800_000_000_000);
    const HOST: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 7);

    fn forwarder(seed: u64) -> Forwarder {
        let (customer, action, escalation) = Default::default();
        let (prefix, limits) = ("10.0.0.0/16".parse().unwrap(), Limits::NONE);
        let row = Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation };
        let (customers, members, policy) = (vec![row].into(), Default::default(), Policy::default());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members, policy };
        Forwarder::new(Plans::new(Arc::new(plan)), seed, START)
    }

    /// Has a flow of twenty seconds arrive, if it has any packets, and returns that second's alarms.
    fn tick(forwarder: &mut Forwarder, second: i64, packets: u64) -> Vec<Alarm> {
        let (now, mut alarms) = (START.plus_ms(1000 * second), Vec::new());
        let flow = Sample {
            dst: HOST.into(),
            class: Class::Udp,
            shape: Shape::UNKNOWN,
            treatment: Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            start: now.plus_ms(-20_000),
            end: now,
            slack: Slack::NONE,
            packets,
            bytes: 100 * packets,
            rate: 1,
            print: Print::default(),
        };
        forwarder.begin(1, now, now);
        (packets > 0).then(|| forwarder.add(&flow));
        forwarder.poll_alarms(Instant(1_000_000 * second), now, |_, alarm| alarms.push(alarm));
        alarms
    }

    fn watch(forwarder: &mut Forwarder) {
        let start = vec![(IpAddr::from(HOST).into(), START)];
        forwarder.handle_watch(&"a".into(), &Watch { start, ..Watch::default() });
    }

    fn packets(alarms: &[Alarm]) -> u64 {
        alarms.iter().flat_map(|it| &it.runs).flat_map(|run| &run.sums.v4).map(|sum| sum.packets).sum()
    }

    #[test]
    fn a_new_replica_gets_all_that_the_last_program_read_and_an_old_one_gets_nothing_twice() {
        let mut old = forwarder(1 << 20);
        let mut sent = tick(&mut old, 1, 100);
        watch(&mut old);
        sent.extend(tick(&mut old, 2, 0));
        sent.extend(tick(&mut old, 3, 200));
        assert_eq!(packets(&sent), 300);

        let mut new = forwarder(5 << 20);
        new.inherit(postcard::from_bytes(&postcard::to_stdvec(&old.bequeath()).unwrap()).unwrap());
        let first = tick(&mut new, 4, 400)[0].sequence;
        watch(&mut new);
        let alarms = tick(&mut new, 5, 0);
        let taken = [first, sent[0].sequence].map(|first| {
            let mut alarms = alarms.clone();
            alarms.iter_mut().for_each(|it| it.drop_repeats(first));
            packets(&alarms)
        });
        assert_eq!(taken, [700, 400]);
    }
}
