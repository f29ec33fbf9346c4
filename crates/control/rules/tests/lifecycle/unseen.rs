//! Floods without a rule, of which no proof can come for now.

use floodwall_model::{Class, Member, Role};
use floodwall_rules::Command;

use crate::rig::*;

#[test]
fn an_alert_counts_its_quiet_seconds_only_once_its_flood_could_be_seen() {
    let mut rig = Rig::new();
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood(VICTIM, Class::Udp);
    for _ in 0..90 {
        rig.pass(1, &Second::quiet());
        rig.hear_unseen(VICTIM);
    }
    rig.pass(59, &Second::quiet());
    assert!(rig.unblocked(VICTIM).is_some());
    rig.pass(2, &Second::quiet());
    assert_eq!(rig.unblocked(VICTIM), None);
}

#[test]
fn an_uncommitted_filter_that_has_dropped_nothing_gets_its_rule_if_its_flood_may_go_on_unseen() {
    for is_unseen in [false, true] {
        let mut rig = Rig::new();
        rig.hear(rig.crossing(VICTIM, Class::Udp));
        let orphan = floodwall_wire::edge::Orphan { has_dropped: false, ..rig.orphan() };
        rig.restart();
        rig.pass(20, &Second::quiet());
        let mut is_dismissed = false;
        for _ in 0..3 {
            is_dismissed |= rig.targets().is_empty() && rig.present("edge-0", &orphan, 0);
            if is_unseen {
                rig.hear_unseen(VICTIM);
            }
            rig.pass(1, &Second::quiet());
        }
        assert_eq!((is_dismissed, rig.targets().len()), (!is_unseen, usize::from(is_unseen)));
    }
}

#[test]
fn an_alert_stays_while_no_replica_of_its_shard_is_heard() {
    let mut rig = Rig::new();
    rig.replan(|plan| {
        let (name, role, shard) = ("replica-0".into(), Role::Aggregator, Some(0));
        plan.members.push(Member { name, role, shard, ..plan.members[0].clone() });
    });
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood(VICTIM, Class::Udp);
    rig.pass(100, &Second::quiet());
    let lasted = (0..100).find(|_| {
        rig.hear_unseen("10.0.0.8/32");
        rig.pass(1, &Second::quiet());
        rig.unblocked(VICTIM).is_none()
    });
    assert!(matches!(lasted, Some(59..=61)), "the alert lasted {lasted:?} s more");
}
