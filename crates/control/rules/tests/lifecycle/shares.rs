//! What holds a rule outlives everything that the rule outlives.

use floodwall_model::Class;
use floodwall_rules::Held;

use crate::quiet::{assert_goes_on_time, assert_held};
use crate::rig::*;

fn dropped(edges: [Option<u64>; 2]) -> Second {
    Second::quiet().dropped(edges)
}

/// For the ten minutes of the doubt, and no longer than the count after them.
#[track_caller]
fn assert_held_in_doubt_by(edge: &str, rig: &mut Rig, second: &Second) {
    rig.pass(590, second);
    assert_eq!(rig.views()[0].held, Some(Held::SilentEdges(vec![edge.into()])));
    assert!(matches!(rig.lasts(second), Some(..=75)));
}

#[test]
fn an_edges_share_outlives_a_restart_in_a_lull() {
    let mut rig = Rig::flooded();
    rig.pass(10, &dropped([Some(4 * LIMIT), Some(0)]));
    rig.pass(4, &Second::quiet());
    rig.restart();
    rig.pass(7, &Second::quiet());
    assert_held_in_doubt_by("edge-0", &mut rig, &dropped([None, Some(0)]));
}

#[test]
fn an_edges_share_of_a_pending_rule_outlives_a_restart() {
    let mut rig = Rig::new();
    rig.pass(4, &dropped([Some(0), None]));
    rig.flood(VICTIM, Class::Udp);
    rig.pass(15, &dropped([Some(4 * LIMIT), None]));
    rig.restart();
    assert!(
        matches!(assert_held(&mut rig, &dropped([None, None])), Held::SilentEdges(edges) if &*edges[0] == "edge-0")
    );
}

#[test]
fn only_a_controller_that_saw_the_flood_knows_which_dead_edges_carried_none_of_it() {
    for (has_had_the_filter, is_restarted) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut rig, second_edge) = (Rig::new(), has_had_the_filter.then_some(0));
        rig.pass(4, &dropped([Some(0), second_edge]));
        rig.flood(VICTIM, Class::Udp);
        rig.pass(10, &dropped([Some(4 * LIMIT), second_edge]));
        if is_restarted {
            rig.restart();
            assert_held_in_doubt_by("edge-1", &mut rig, &dropped([Some(0), None]));
        } else {
            assert_goes_on_time(&mut rig, &dropped([Some(0), None]));
        }
    }
}

#[test]
fn a_cover_is_held_by_the_silent_edge_that_held_a_rule_which_it_replaced() {
    for (heard_for, has_dropped) in [(10, true), (1, false)] {
        let (mut rig, without) = (Rig::new(), dropped([None, Some(0)]));
        rig.replan(|plan| plan.policy.budget = 1);
        rig.flood("10.0.0.6/32", Class::Udp);
        rig.pass(heard_for, &dropped([Some(u64::from(has_dropped) * 5 * LIMIT), Some(0)]));
        rig.pass(6, &without);
        rig.flood(VICTIM, Class::Udp);
        assert_eq!(rig.targets(), ["10.0.0.6/31"]);
        assert_eq!(assert_held(&mut rig, &without), Held::SilentEdges(vec!["edge-0".into()]));
        assert!(matches!(rig.lasts(&without), Some(..=65)), "ten minutes and the count");
    }
}

#[test]
fn a_cover_values_a_dead_collector_by_the_peak_of_a_rule_which_it_replaced() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.budget = 1);
    rig.flood("10.0.0.6/32", Class::Udp);
    rig.pass(10, &dropped([Some(10 * LIMIT), Some(0)]));
    rig.flood(VICTIM, Class::Udp);
    let told = Some(Told { missing_part: 0.2, ..Told::default() });
    assert_held(&mut rig, &Second { replicas: [told, None, None], ..Second::quiet() });
}

#[test]
fn an_edge_that_dies_as_a_rule_widens_has_not_shown_its_share_of_the_new_flood() {
    let mut rig = Rig::flooded();
    rig.pass(10, &dropped([Some(2 * LIMIT), Some(0)]));
    rig.flood(VICTIM, Class::Icmp);
    assert_held_in_doubt_by("edge-1", &mut rig, &dropped([Some(0), None]));
}

#[test]
fn an_edge_that_returns_and_dies_before_its_first_drops_may_have_the_filter() {
    for is_restarted in [false, true] {
        let (mut rig, without) = (Rig::new(), dropped([Some(0), None]));
        rig.pass(4, &without);
        rig.flood(VICTIM, Class::Udp);
        rig.pass(20, &Second::seen(&[(Class::Udp, 4 * LIMIT)]).dropped([Some(0), None]));
        rig.greet("edge-1");
        rig.pass(5, &without);
        if is_restarted {
            rig.restart();
        }
        assert_held_in_doubt_by("edge-1", &mut rig, &without);
    }
}

#[test]
fn an_edge_whose_share_is_unknown_may_carry_a_flood_of_any_size() {
    let mut rig = Rig::flooded();
    rig.pass(10, &dropped([Some(0), None]));
    let mut raised = row("acme", "10.0.0.0/16");
    raised.limits.host = limit(5 * LIMIT);
    rig.replan(|plan| plan.customers = vec![raised].into());
    rig.pass(300, &dropped([Some(0), None]));
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn an_uncommitted_filter_is_not_dismissed_while_an_edge_that_may_be_dropping_its_flood_is_unheard() {
    let mut rig = Rig::new();
    rig.hear(rig.crossing(VICTIM, Class::Udp));
    let orphan = floodwall_wire::edge::Orphan { has_dropped: false, ..rig.orphan() };
    rig.restart();
    rig.stall(16_000);
    for _ in 0..3 {
        assert!(!rig.present("edge-1", &orphan, 0));
        rig.lead();
        rig.stall(1000);
    }
    rig.pass(100, &dropped([None, Some(0)]));
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn a_controller_that_comes_back_says_whether_it_can_have_given_a_dead_edge_the_filter() {
    for (met_ago, is_held) in [(None, false), (Some(60), false), (Some(5), true)] {
        let (mut rig, without) = (Rig::new(), dropped([Some(0), None]));
        rig.pass(15, &without);
        rig.flood(VICTIM, Class::Udp);
        rig.pass(30, &without);
        rig.lose_a_controller();
        rig.pass(10, &without);
        rig.regain_a_controller(met_ago);
        rig.pass(25, &without);
        assert_eq!(rig.ledger.rules().len(), usize::from(is_held), "{met_ago:?}");
    }
}

#[test]
fn an_enforcer_that_is_added_restarts_no_count() {
    let (mut rig, without) = (Rig::new(), dropped([Some(0), None]));
    let (both, from) = (rig.plan.members.clone(), rig.now.epoch() + 48);
    rig.replan(|plan| plan.members.truncate(1));
    rig.flood(VICTIM, Class::Udp);
    rig.pass(45, &without);
    rig.replan(|plan| (plan.members, plan.from) = (both, from));
    rig.pass(2, &without);
    assert!(matches!(rig.lasts(&Second::quiet()), Some(13..=17)));
}

#[test]
fn an_edge_that_returns_after_the_flood_shows_nothing_of_what_it_dropped_while_unheard() {
    for is_restarted in [false, true] {
        let mut rig = Rig::flooded();
        rig.pass(10, &dropped([Some(2 * LIMIT), None]));
        if is_restarted {
            rig.restart();
        }
        rig.pass(30, &dropped([Some(0), None]));
        let lasted = rig.lasts(&Second::quiet());
        assert!(matches!(lasted, Some(59..=65)), "{lasted:?} s after its return, restarted: {is_restarted}");
    }
}

#[test]
fn an_edge_shows_no_share_of_a_flood_that_ended_as_its_filter_went_in() {
    for (tail, is_restarted) in [(0, false), (LIMIT / 2, false), (0, true), (LIMIT / 2, true)] {
        let mut rig = Rig::flooded();
        rig.pass(1, &Second::seen(&[(Class::Udp, 3 * LIMIT)]).dropped([Some(tail), Some(0)]));
        rig.pass(1, &Second::seen(&[(Class::Udp, 2 * LIMIT)]));
        rig.pass(45, &Second::quiet());
        if is_restarted {
            rig.restart();
        }
        rig.pass(5, &Second::quiet());
        rig.pass(12, &dropped([None, Some(0)]));
        let lasted = rig.lasts(&Second::quiet());
        assert!(matches!(lasted, Some(59..=65)), "{lasted:?} s after its return, {tail} {is_restarted}");
    }
}

#[test]
fn a_flood_that_stays_in_sight_under_its_filter_shows_that_the_edges_hide_none_of_it() {
    let mut rig = Rig::flooded();
    rig.pass(5, &Second::seen(&[(Class::Udp, 3 * LIMIT)]));
    rig.pass(5, &Second::quiet());
    assert!(matches!(rig.lasts(&dropped([None, Some(0)])), Some(55..=59)));
}

#[test]
fn an_edge_shows_its_share_of_a_flood_that_widened_its_rule_only_if_that_flood_lasted() {
    for (seconds, is_held) in [(0, true), (4, false)] {
        let mut rig = Rig::flooded();
        rig.pass(10, &dropped([Some(2 * LIMIT), Some(0)]));
        rig.flood(VICTIM, Class::Icmp);
        rig.pass(seconds, &dropped([Some(2 * LIMIT), Some(0)]));
        rig.pass(10, &Second::quiet());
        rig.pass(60, &dropped([Some(0), None]));
        assert_eq!(rig.ledger.rules().len(), usize::from(is_held), "{seconds}");
    }
}
