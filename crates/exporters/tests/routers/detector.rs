//! Puts what a rig has counted before the real detector.

use std::sync::Arc;

use floodwall_detect::Traffic;
use floodwall_model::{Action, Class, Limit, Limits, Plan, Plans, Policy, Row, Time};
use floodwall_sketch::{Sample, Sketcher};

use crate::rig::{Rig, START};
use crate::wire::VICTIM;

const RATE: u32 = 1_000;
const TICK_MS: usize = 20;

/// When the victim was first proved to be over a limit of so many sampled packets a second.
pub(crate) fn blocked_at(rig: &Rig, limit: f64) -> Option<i64> {
    let [host, wide] = [(limit * f64::from(RATE)) as u64, u64::MAX].map(|pps| Limit { pps, bps: u64::MAX });
    let row = Row {
        customer: "acme".into(),
        prefix: "198.18.0.0/16".parse().unwrap(),
        limits: Limits { host, subnet: wide, prefix: wide, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        escalation: Default::default(),
    };
    let (customers, policy) = (vec![row].into(), Policy::default());
    let plans =
        Plans::new(Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: vec![], policy }));
    let (mut sketcher, mut traffic) = (Sketcher::new(plans.clone()), Traffic::new(plans));
    let mut flows = rig.counted.iter().filter(|flow| flow.is_for_victim).peekable();
    (0..rig.now).step_by(TICK_MS).find(|at| {
        while let Some(flow) = flows.next_if(|flow| flow.at <= *at) {
            sketcher.add(&Sample {
                dst: (VICTIM as u32).to_be_bytes().into(),
                class: Class::Udp,
                treatment: if flow.is_evidence {
                    floodwall_sketch::Treatment::Evidence
                } else {
                    floodwall_sketch::Treatment::Doubted
                },
                protocol_unknown: false,
                is_rest: flow.is_rest,
                start: Time(START + flow.start),
                end: Time(START + flow.end),
                packets: flow.packets,
                bytes: 100,
                rate: RATE,
            });
        }
        let now = Time(START + at);
        for (_, block) in sketcher.take(now.plus_ms(-100).epoch() - 1) {
            traffic.merge(&block, 0, now).unwrap();
        }
        !traffic.poll_crossings(now, now).is_empty()
    })
}
