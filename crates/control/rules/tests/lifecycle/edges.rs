//! What the controllers make of edges that lack filters, or are short of routes.

use floodwall_model::{Class, Member};
use floodwall_rules::*;
use floodwall_wire::edge::{EdgeReport, Lacks};

use crate::rig::*;

const OTHER: &str = "10.0.9.1/32";

fn lacking(targets: &[&str]) -> EdgeReport {
    EdgeReport {
        lacks: Lacks::Only(targets.iter().map(|target| net(target)).collect()),
        ..EdgeReport::default()
    }
}

fn states(rig: &Rig) -> Vec<State> {
    rig.views().iter().map(|view| view.state).collect()
}

#[test]
fn a_rule_is_installed_only_while_every_edge_has_it_whatever_becomes_of_other_rules() {
    let mut rig = Rig::flooded();
    rig.flood(OTHER, Class::Udp);
    rig.report_installation("edge-0");
    rig.report("edge-1", lacking(&[VICTIM]));
    rig.commit_news();
    assert_eq!(states(&rig), [State::Pending, State::Installed]);
    rig.pass(2, &Second::quiet());
    assert_eq!(states(&rig), [State::Installed; 2]);

    rig.report("edge-1", lacking(&[OTHER]));
    assert_eq!(states(&rig), [State::Installed, State::Pending]);
    let at_edges: Vec<_> = rig.edge_views(&rig.rule(OTHER)).iter().map(|edge| edge.state).collect();
    assert_eq!(at_edges, [EdgeState::Installed, EdgeState::Pending]);
    rig.report("edge-1", EdgeReport { lacks: Lacks::All, ..EdgeReport::default() });
    assert_eq!(states(&rig), [State::Pending; 2]);
}

#[test]
fn a_rule_is_pending_again_until_an_added_edge_has_it() {
    let mut rig = Rig::flooded();
    rig.pass(2, &Second::quiet());
    rig.replan(|plan| {
        let added = Member { name: "edge-2".into(), ..plan.members[0].clone() };
        plan.members.push(added);
    });
    rig.pass(2, &Second::quiet());
    assert_eq!(states(&rig), [State::Pending]);
    rig.report_installation("edge-2");
    assert_eq!(states(&rig), [State::Installed]);
}

#[test]
fn a_flood_waits_with_an_alert_if_the_only_cover_spares_more_than_an_edge_has_routes_for() {
    for (free_routes, targets) in
        [(0, ["10.0.1.1/32", "10.0.3.1/32"]), (1, ["10.0.0.0/22", "2001:db8::7/128"])]
    {
        let mut rig = Rig::new();
        rig.replan(|plan| plan.policy.budget = 2);
        rig.flood("10.0.1.1/32", Class::Ntp);
        rig.flood("10.0.3.1/32", Class::Ntp);
        rig.report("edge-0", EdgeReport { free_routes: Some(free_routes), ..EdgeReport::default() });
        rig.flood("2001:db8::7/128", Class::Ntp);
        assert_eq!(rig.targets(), targets);
        assert_eq!(
            rig.unblocked("2001:db8::7/128"),
            (free_routes == 0).then_some(Origin::Alert(Unblocked::Budget))
        );
    }
}

#[test]
fn edges_are_told_of_operators_rules_and_of_floods_that_have_grown_large() {
    let mut rig = Rig::flooded();
    rig.apply(block(OTHER)).unwrap();
    assert_eq!(rig.large(), [net(OTHER)]);
    rig.pass(4, &Second { free_routes: Some(9), ..Second::seen(&[(Class::Udp, 10 * LIMIT)]) });
    assert_eq!(rig.large(), [net(VICTIM), net(OTHER)]);
}

#[test]
fn with_no_edge_no_rule_is_installed() {
    let mut rig = Rig::flooded();
    rig.pass(2, &Second::quiet());
    rig.replan(|plan| plan.members.clear());
    rig.flood(OTHER, Class::Udp);
    rig.pass(2, &Second::quiet());
    assert_eq!(states(&rig), [State::Pending; 2]);
    assert_eq!(rig.rule(OTHER).installed_at, None);
}

#[test]
fn a_dead_edge_that_was_full_keeps_no_flood_from_a_rule() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.budget = 2);
    rig.flood("10.0.1.1/32", Class::Ntp);
    rig.flood("10.0.3.1/32", Class::Ntp);
    rig.report("edge-0", EdgeReport { free_routes: Some(0), ..EdgeReport::default() });
    rig.pass(20, &Second::quiet().dropped([None, Some(0)]));
    rig.flood("2001:db8::7/128", Class::Ntp);
    assert_eq!(rig.targets(), ["10.0.0.0/22", "2001:db8::7/128"]);
}

#[test]
fn a_flood_that_meets_a_standing_rule_is_blocked_when_the_last_edge_has_its_matches() {
    for fails_over in [false, true] {
        let mut rig = Rig::new();
        rig.apply(Command::Block(Block::new(net(VICTIM), Class::Syn.into(), None, "ana"))).unwrap();
        rig.pass(30, &Second::quiet());
        rig.flood(VICTIM, Class::Udp);
        if fails_over {
            rig.restart();
        }
        let flood = |rig: &Rig| rig.ledger.attacks().of(&rig.rule(VICTIM)).unwrap().later_flood.unwrap();
        assert_eq!(flood(&rig).detected_at, rig.now);
        rig.report_installation("edge-0");
        rig.report("edge-1", lacking(&[VICTIM]));
        rig.commit_news();
        assert_eq!(flood(&rig).installed_at, None);
        let at = rig.now;
        rig.report_installation("edge-1");
        rig.commit_news();
        assert_eq!(flood(&rig).installed_at, Some(at));
    }
}

#[test]
fn a_late_end_is_dated_by_what_the_edges_say_afterwards_if_none_was_heard_at_its_commit() {
    // When an edge had the end, in seconds from the request, and whether it remembers the version before.
    for (heard_after, remembers, ended_after) in [(27, true, 25), (20, true, 0), (0, true, 0), (27, false, 0)]
    {
        for restarts in [false, true] {
            let mut rig = Rig::flooded();
            rig.pass(3, &Second::quiet());
            let (withdrawal, asked_at, version) =
                (withdraw(&rig.rule(VICTIM), 300), rig.now, rig.ledger.version());
            let silence = Second::quiet().dropped([None; 2]);
            rig.pass(25, &silence);
            rig.ledger.apply(&withdrawal, asked_at, &rig.plan).unwrap();
            if restarts {
                rig.restart();
            }
            rig.stall(0);
            rig.apply(Command::HandOver).unwrap();
            rig.pass(2, &silence);
            for (edge, seconds) in [("edge-0", 27), ("edge-1", heard_after)] {
                let past =
                    [(version, asked_at.plus_ms(-3000)), (version + 1, asked_at.plus_ms(1000 * seconds))];
                rig.recount(edge, &past[usize::from(!remembers)..]);
                rig.commit_news();
            }
            let told = rig.ledger.events_after(0).last().unwrap().rule;
            let ends = [rig.ledger.history().next().unwrap(), &told].map(|it| it.ending.as_ref().unwrap().at);
            assert_eq!(
                ends,
                [asked_at.plus_ms(1000 * ended_after); 2],
                "{heard_after} s, {remembers}, {restarts}"
            );
        }
    }
}

#[test]
fn a_leader_that_hears_no_edge_dates_only_its_own_late_commit_and_hooks_wait_briefly_for_that() {
    for was_deposed in [false, true] {
        let mut rig = Rig::flooded();
        rig.win_election();
        let (withdrawal, asked_at) = (withdraw(&rig.rule(VICTIM), 300), rig.now);
        let silence = Second::quiet().dropped([None; 2]);
        rig.pass(25, &silence);
        rig.ledger.apply(&withdrawal, asked_at, &rig.plan).unwrap();
        let expected = if was_deposed { asked_at } else { rig.now };
        let told = |rig: &Rig| {
            let rule = rig.ledger.events_after(0).last().unwrap().rule;
            rule.ending.as_ref().filter(|it| it.version < rig.decider.undated_from(rig.now)).map(|it| it.at)
        };
        assert_eq!(told(&rig), None);
        rig.pass(1, &silence);
        assert_eq!(told(&rig), None);
        if was_deposed {
            rig.win_election();
        }
        rig.pass(4, &silence);
        assert!((0..500).contains(&told(&rig).unwrap().ms_since(expected)));
    }
}

#[test]
fn an_end_is_dated_by_its_late_commit_unless_an_edge_had_already_heard_of_it() {
    for (waits, has_heard, is_moved) in [(25, false, true), (25, true, false), (1, false, false)] {
        let mut rig = Rig::flooded();
        rig.pass(3, &Second::quiet());
        let (withdrawal, asked_at) = (withdraw(&rig.rule(VICTIM), 300), rig.now);
        let stuck_at = has_heard.then(|| rig.ledger.version() + 1);
        rig.pass(waits, &Second { stuck_at, ..Second::quiet() });
        rig.ledger.apply(&withdrawal, asked_at, &rig.plan).unwrap();
        let committed_at = rig.now;
        rig.pass(5, &Second::quiet());
        let ended_at = rig.ledger.history().next().unwrap().ending.as_ref().unwrap().at;
        let expected = if is_moved { committed_at..=committed_at.plus_ms(1000) } else { asked_at..=asked_at };
        assert!(expected.contains(&ended_at), "{waits} s, {has_heard}: {ended_at:?} for {expected:?}");
    }
}
