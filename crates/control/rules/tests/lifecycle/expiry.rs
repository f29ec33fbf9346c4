//! An order that runs out in mid-flood leaves no gap, and no more of itself than the flood needs.

use floodwall_model::{Class, ClassSet};
use floodwall_rules::{Block, Command, Measure, Origin};

use crate::quiet::assert_goes_on_time;
use crate::rig::*;

fn ordered_for_twenty_seconds(texts: &[&str]) -> Rig {
    let (mut rig, block) = (Rig::new(), Block::new(net(VICTIM), ClassSet::NONE, None, "bob"));
    let measures =
        texts.iter().map(|it| Measure::Match { selector: it.parse().unwrap(), action: None }).collect();
    rig.apply(Command::Block(Block { measures, lasts_seconds: Some(20), ..block })).unwrap();
    rig
}

#[test]
fn a_flood_that_only_the_drops_show_keeps_the_match_that_stopped_it() {
    let mut rig = ordered_for_twenty_seconds(&["udp src-port 123 length 468"]);
    let id = rig.rule(VICTIM).id().clone();
    rig.pass(30, &Second::quiet().dropped([Some(2 * LIMIT), Some(0)]));
    assert_eq!((rig.rule(VICTIM).id(), &rig.rule(VICTIM).origin), (&id, &Origin::Automatic));
    assert_eq!(rig.matches(VICTIM), ["udp src-port 123 length 468"]);
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_proved_flood_keeps_only_its_own_kind_of_traffic_and_nothing_in_a_pause() {
    for is_paused in [false, true] {
        let mut rig = ordered_for_twenty_seconds(&["icmp", "tcp"]);
        rig.pass(18, &Second::quiet());
        rig.apply(Command::Pause(is_paused)).unwrap();
        let mut crossing = rig.crossing(VICTIM, Class::Icmp);
        crossing.traffic.push((Class::Tcp, packets(LIMIT / 2)));
        rig.hear(crossing);
        rig.pass(4, &Second::quiet());
        let left = rig.ledger.filters().map(|it| texts(&it)).next();
        assert_eq!(left, (!is_paused).then(|| vec!["icmp".to_owned()]));
    }
}

#[test]
fn drops_under_the_limit_and_samples_over_it_by_chance_keep_nothing() {
    for second in
        [Second::quiet().dropped([Some(LIMIT - 1), Some(0)]), Second::seen(&[(Class::Udp, LIMIT + 1)])]
    {
        assert_eq!(ordered_for_twenty_seconds(&["udp"]).lasts(&second), Some(20));
    }
}

#[test]
fn alert_only_ends_a_floods_matches_beside_an_order() {
    let mut rig = Rig::flooded();
    let order = Block::new(net(VICTIM), Class::Gre.into(), None, "operator");
    rig.apply(Command::Block(order)).unwrap();
    rig.replan(|plan| plan.policy.alert_only = true);
    assert_eq!(rig.matches(VICTIM), ["gre"]);
}
