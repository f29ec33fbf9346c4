//! What the fuzz targets share.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Action, Class, Limit, Limits, Member, Plan, Plans, Policy, Protocol, Role, Row, Time};
use floodwall_sketch::{Breakdown, By, Question, Sample, Scope, Summary, Treatment};
use ipnet::IpNet;

/// When every run starts. It is near zero, so that short inputs can name the windows around it.
pub const START: Time = Time(60_000);

/// Cuts an input into steps. Each is a byte that the target interprets, a 16-bit length, and that many bytes.
pub fn steps(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[control, high, low], rest) = input.split_first_chunk()?;
        let payload;
        (payload, input) = rest.split_at(usize::from(u16::from_be_bytes([high, low])).min(rest.len()));
        Some((control, payload))
    })
}

pub fn prefixes() -> [IpNet; 4] {
    ["0.0.0.0/8", "0.0.1.0/25", "10.0.0.0/16", "::/32"].map(|prefix| prefix.parse().unwrap())
}

/// Collectors `x` and `y`, and replicas `a` and `b` of one shard.
pub fn plans() -> Plans {
    let limit = |pps| Limit { pps, bps: pps * 8_000 };
    let row = |prefix: IpNet| Row {
        customer: prefix.to_string(),
        prefix,
        limits: Limits { host: limit(100), subnet: limit(400), prefix: limit(1_000), ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let member = |name: &str, role, shard| Member {
        name: name.into(),
        role,
        peer: String::new(),
        http: String::new(),
        shard,
        key_generation: 0,
        edge: None,
    };
    let members = vec![
        member("x", Role::Collector, None),
        member("y", Role::Collector, None),
        member("a", Role::Aggregator, Some(0)),
        member("b", Role::Aggregator, Some(0)),
    ];
    let customers = Vec::from(prefixes().map(row)).into();
    Plans::new(Arc::new(Plan {
        version: 1,
        from: 0,
        customers,
        shards: 1,
        members: members.into(),
        policy: Policy::default(),
    }))
}

/// A record that is well over every limit by itself.
pub fn sample(dst: IpAddr) -> Sample {
    Sample {
        dst,
        class: Class::ALL[0],
        treatment: Treatment::Evidence,
        shape: floodwall_model::Shape::UNKNOWN,
        protocol_unknown: false,
        is_rest: false,
        print: Default::default(),
        start: START,
        end: START,
        slack: Default::default(),
        packets: 900,
        bytes: 90_000,
        rate: 10,
    }
}

/// Does to a summary all that a controller and an archive do. It must survive its own encoding.
pub fn question(summary: &Summary) {
    assert_eq!(Summary::decode(&summary.encode()).as_ref(), Ok(summary));
    let [wide, narrow, ..] = prefixes();
    for by in [By::Customer, By::Prefix, By::Subnet, By::Host, By::Protocol] {
        for (protocol, scope) in [(None, Scope::All), (Some(Protocol::Udp), Scope::Network(narrow))] {
            summary.answer(&Question::rows(Breakdown { by, protocol, scope, limit: 10 }));
        }
    }
    let targets = vec![wide, narrow, narrow.network().into()];
    summary.answer(&Question { classes: targets.clone(), ..Question::counts(targets, None) });
    summary.rows().count();
}
