//! Floods without a rule, of which no proof can come for now.

use floodwall_model::Class;
use floodwall_rules::Command;

use crate::rig::*;

#[test]
fn an_alert_counts_its_quiet_seconds_only_once_its_flood_could_be_seen() {
    let mut rig = Rig::new();
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood(VICTIM, Class::Udp);
    rig.pass(90, &Second::quiet().missing(2 * LIMIT));
    rig.pass(60, &Second::quiet());
    assert!(rig.unblocked(VICTIM).is_some());
    rig.pass(4, &Second::quiet());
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
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood(VICTIM, Class::Udp);
    rig.pass(700, &Second { replicas: Default::default(), ..Second::quiet() });
    let lasted = (0..100).find(|_| {
        rig.pass(1, &Second::quiet());
        rig.unblocked(VICTIM).is_none()
    });
    assert!(matches!(lasted, Some(60..=64)), "the alert lasted {lasted:?} s more");
}
