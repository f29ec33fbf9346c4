//! What the examples that time the lane have in common. Everything is sampled at one in a thousand.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::*;
use floodwall_sketch::{Sample, Treatment};
use ipnet::IpNet;

pub(crate) const START: Time = Time(1_800_000_000_000);
pub(crate) const TICK_MS: i64 = 50;
const RATE: u32 = 1000;

/// The limits on a host, a subnet and the row are in samples a second.
pub(crate) fn row(prefix: IpNet, limits: [u64; 3]) -> Row {
    let [host, subnet, whole] = limits.map(|samples| Limit { pps: samples * u64::from(RATE), bps: u64::MAX });
    let (customer, limits) = (prefix.to_string(), Limits { host, subnet, prefix: whole, ..Limits::NONE });
    Row {
        customer,
        prefix,
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

/// Each shard has one replica, whose name is the shard's number.
pub(crate) fn plans(rows: Vec<Row>, shards: ShardId) -> Plans {
    let member = |shard: ShardId| {
        let (name, peer, http) = (shard.to_string().into(), String::new(), String::new());
        Member { name, role: Role::Aggregator, peer, http, shard: Some(shard), key_generation: 0, edge: None }
    };
    let (customers, members) = (rows.into(), (0..shards).map(member).collect());
    Plans::new(Arc::new(Plan { version: 1, from: 0, customers, shards, members, policy: Policy::default() }))
}

pub(crate) fn sample(dst: IpAddr, class: Class, at: Time) -> Sample {
    let (treatment, protocol_unknown, is_rest) = (Treatment::Evidence, false, false);
    Sample {
        dst,
        class,
        treatment,
        shape: floodwall_model::Shape::UNKNOWN,
        protocol_unknown,
        is_rest,
        print: Default::default(),
        slack: Slack::NONE,
        start: at,
        end: at,
        packets: 1,
        bytes: 500,
        rate: RATE,
    }
}

/// Adds the time that some work takes to `spent`.
pub(crate) fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = std::time::Instant::now();
    let result = work();
    *spent += began.elapsed();
    result
}
