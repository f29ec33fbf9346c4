use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Action, Class, Limit, Limits, Plan, Policy, Row, Slack, Time};
use floodwall_sketch::{Sample, Treatment};

/// Each prefix is a customer of that name.
pub(crate) fn plan(prefixes: impl IntoIterator<Item = impl ToString>, shards: u16) -> Arc<Plan> {
    let limit = Limit { pps: u64::MAX, bps: u64::MAX };
    let row = |prefix: String| Row {
        prefix: prefix.parse().unwrap(),
        customer: prefix,
        limits: Limits { host: limit, subnet: limit, prefix: limit, by_class: vec![], ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let customers = prefixes.into_iter().map(|prefix| row(prefix.to_string())).collect::<Vec<_>>().into();
    Plan { version: 1, from: 0, customers, shards, members: Default::default(), policy: Policy::default() }
        .into()
}

pub(crate) fn sample(dst: IpAddr, start: Time, end: Time, packets: u64, bytes: u64) -> Sample {
    let (class, treatment) = (Class::Udp, Treatment::Evidence);
    Sample {
        dst,
        class,
        treatment,
        shape: floodwall_model::Shape::UNKNOWN,
        protocol_unknown: false,
        is_rest: false,
        print: Default::default(),
        slack: Slack::NONE,
        start,
        end,
        packets,
        bytes,
        rate: 1,
    }
}
