//! Alarms for replicas that divide their rows.

use std::collections::BTreeSet;

use floodwall_alarm::Forwarder;
use floodwall_model::chance::Samples;
use floodwall_model::{Instant, Limit, Limits, Plan, Plans, Row, Time};
use floodwall_wire::alarm::{Alarm, Sampling, Tag, Total};
use ipnet::IpNet;

fn net(nth: u8, length: u8) -> IpNet {
    IpNet::new_assert([10, 0, nth, 0].into(), length)
}

fn row(nth: u8, total: Option<Limit>) -> (IpNet, Option<Row>) {
    let (mut limits, (action, escalation)) = (Limits::NONE, Default::default());
    limits.change_extras(|extras| extras.total = total);
    let (customer, prefix) = ("customer".into(), net(nth, 24));
    (
        prefix,
        Some(Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation }),
    )
}

/// The places of the replicas that get a target's total.
fn places(forwarder: &Forwarder, target: IpNet) -> Vec<usize> {
    let sampling = Sampling::new([Samples::of_packets(1.0, 1.0); 2], 0, false);
    let totals = vec![Total { target, tag: Tag(0), lag: 0, length: 0, packets: 1, bytes: 1, sampling }];
    let gets = |own: &usize| {
        let alarm = Alarm { totals: totals.clone(), ..Alarm::default() };
        !forwarder.without_rows(alarm, (false, [0, 1, 2].map(|it| it != *own))).totals.is_empty()
    };
    (0..3).filter(gets).collect()
}

#[test]
fn a_rows_hosts_go_to_the_one_replica_that_answers_for_it_under_each_plan() {
    let (customers, members, policy) = (Vec::new().into(), Default::default(), Default::default());
    let mut plan = Plan { version: 1, from: 0, customers, shards: 2, members, policy };
    let mut plans = Plans::new(plan.clone().into());
    let mut forwarder = Forwarder::new(plans.clone(), 1, Time(0));
    for (total, replicas) in [(None, 3), (Some(Limit { pps: 1000, bps: u64::MAX }), 1), (None, 3)] {
        plan.change_rows((0..30).map(|nth| row(nth, total)).collect());
        (plan.version, plan.from) = (plan.version + 1, plan.from + 1);
        plans.push(plan.clone().into());
        forwarder.set_plans(plans.clone());
        forwarder.poll_alarms(Instant(plan.from * 1_000_000), Time::start_of(plan.from), |_, _| {});
        let mut all = BTreeSet::new();
        for nth in 0..30 {
            let own = places(&forwarder, net(nth, 24));
            assert!(own.len() == 1 && own == places(&forwarder, net(nth, 32)), "row {nth}");
            all.extend(own);
        }
        assert_eq!(all.len(), replicas);
        assert!([24, 32].into_iter().all(|length| places(&forwarder, net(30, length)).is_empty()));
    }
}
