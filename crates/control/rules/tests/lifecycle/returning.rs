//! Proofs from a replica that was cut off, and missed a plan or some rules.

use floodwall_model::{Class, Crossing, Level, Plan};

use crate::rig::*;

const SUBNET: &str = "10.0.0.0/24";

/// A proof on the /24, of so many times the limit.
fn wide(rig: &Rig, load: u64) -> Crossing {
    let traffic = vec![(Class::Udp, packets(load * LIMIT))];
    Crossing { level: Level::Subnet, traffic, ..rig.crossing(SUBNET, Class::Udp) }
}

fn raise_limits(plan: &mut Plan) {
    let mut rows = rows();
    rows.iter_mut().for_each(|row| row.limits.host = limit(10 * LIMIT));
    plan.customers = rows.into();
}

#[test]
fn a_proof_that_waits_is_dropped_when_its_controller_learns_of_a_plan_that_was_in_force() {
    // The traffic began after that plan, or before it and has been proved again since.
    for first_heard_ms in [4000, 0] {
        let mut rig = Rig::new();
        let from = rig.now.epoch() + 2;
        rig.stall(first_heard_ms);
        for _ in 0..2 {
            rig.hear(rig.crossing(VICTIM, Class::Udp));
            rig.stall(3000);
        }
        rig.replan(|plan| {
            raise_limits(plan);
            plan.from = from;
        });
        assert_eq!(rig.provisional(), []);
        rig.lead();
        assert!(rig.targets().is_empty());
    }
}

#[test]
fn a_wide_proof_is_outdated_by_a_new_row_inside_its_target() {
    for (carved, rules) in [("10.0.0.64/26", 0), ("10.0.77.0/24", 1)] {
        let mut rig = Rig::new();
        let (crossing, from) = (wide(&rig, 2), rig.now.epoch() - 2);
        rig.replan(|plan| {
            plan.customers = Vec::from_iter(rows().into_iter().chain([row("new", carved)])).into();
            plan.from = from;
        });
        rig.hear(crossing);
        rig.lead();
        assert_eq!(rig.targets().len(), rules, "{carved}");
    }
}

#[test]
fn a_wide_proof_blocks_nothing_if_its_replica_has_missed_rules_inside_it() {
    let cases =
        [(false, 3000, 3, false), (true, 3000, 3, true), (false, 50, 3, true), (false, 3000, 8, false)];
    for (knows_rules, rules_age_ms, load, is_blocked) in cases {
        let mut rig = Rig::new();
        let before = rig.ledger.version();
        ["10.0.0.1/32", "10.0.0.2/32"].into_iter().for_each(|host| rig.flood(host, Class::Udp));
        rig.stall(rules_age_ms);
        rig.hear_from_version(if knows_rules { rig.ledger.version() } else { before }, wide(&rig, load));
        assert_eq!(rig.provisional().iter().any(|filter| filter.target == net(SUBNET)), is_blocked);
        rig.lead();
        assert_eq!(rig.ledger.rule(net(SUBNET)).is_some(), is_blocked);
        rig.hear(wide(&rig, load));
        rig.lead();
        assert!(rig.ledger.rule(net(SUBNET)).is_some());
    }
}

/// Its filter on the /24 was sent just before it learned of rules that explain the proof.
#[test]
fn a_controller_that_has_lost_touch_judges_anew_what_it_sent_into_the_cut() {
    let mut rig = Rig::new();
    let (before, hosts) = (rig.ledger.version(), ["10.0.0.1/32", "10.0.0.2/32"]);
    let missed = rig.decided_elsewhere(hosts.map(|host| rig.crossing(host, Class::Udp)).into()).unwrap();
    rig.hear_from_version(before, wide(&rig, 3));
    assert_eq!(rig.provisional().len(), 1);
    rig.lose_touch();
    rig.apply(missed).unwrap();
    rig.stall(1000);
    rig.lead();
    assert_eq!(rig.targets(), hosts);
}

#[test]
fn a_site_that_is_cut_off_as_host_floods_begin_blocks_only_those_hosts() {
    let mut rig = Rig::new();
    let (before, hosts) = (rig.ledger.version(), ["10.0.0.1/32", "10.0.0.2/32"]);
    // The last assent before the cut.
    rig.provisional();
    rig.stall(100);
    let missed = rig.decided_elsewhere(hosts.map(|host| rig.crossing(host, Class::Udp)).into()).unwrap();
    rig.hear_from_version(before, wide(&rig, 3));
    rig.hear_from_version(before, rig.crossing(hosts[0], Class::Udp));
    let sent = rig.provisional_without_a_new_assent(usize::MAX);
    assert_eq!(Vec::from_iter(sent.iter().map(|filter| filter.target)), [net(hosts[0])]);
    rig.stall(1000);
    rig.ledger.apply(&missed, rig.now.plus_ms(-1000), &rig.plan).unwrap();
    assert_eq!(rig.provisional(), []);
    rig.lead();
    assert_eq!(rig.targets(), hosts);
}
