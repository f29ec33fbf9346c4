//! Automatic matches that are finer than classes.

use floodwall_model::*;
use floodwall_rules::*;
use floodwall_wire::edge::Counting;

use crate::rig::*;

fn fingerprint(generation: u32, texts: &[&str]) -> Fingerprint {
    let selectors = texts.iter().map(|text| text.parse().unwrap()).collect();
    Fingerprint { generation, selectors, collateral: Some(100), is_separable: true, only_adds: false }
}

/// A proof of UDP at twice the limit.
pub(crate) fn proof(rig: &Rig, generation: u32, text: &str) -> Crossing {
    Crossing {
        fingerprint: Some(fingerprint(generation, &[text]).into()),
        ..rig.crossing(VICTIM, Class::Udp)
    }
}

/// A new fingerprint that proves nothing.
fn refit(rig: &Rig, generation: u32, text: &str) -> Crossing {
    let udp = Protocol::Udp.classes();
    Crossing { traffic: Vec::new(), matched: udp, classes: udp, ..proof(rig, generation, text) }
}

pub(crate) fn fingerprinted() -> Rig {
    let mut rig = Rig::new();
    rig.hear(proof(&rig, 1, "udp length 90"));
    rig.lead();
    rig
}

fn sent(rig: &mut Rig) -> Vec<Vec<String>> {
    rig.provisional().iter().map(texts).collect()
}

#[test]
fn three_replicas_that_differ_a_little_cause_one_filter_for_each_shape_of_the_flood() {
    let mut rig = Rig::new();
    for (generation, shapes) in [(1, ["90", "64-127", "88-95"]), (2, ["1400", "1024-1535", "1280-1407"])] {
        let crossings = shapes.map(|length| proof(&rig, generation, &format!("udp length {length}")));
        let mut filters = Vec::new();
        for is_committed in [false, true] {
            for crossing in crossings.clone() {
                rig.hear(crossing);
                filters.extend(sent(&mut rig));
            }
            let version = rig.ledger.version();
            rig.lead();
            assert_eq!(rig.ledger.version() == version, is_committed);
        }
        assert_eq!(filters, [[format!("udp length {}", shapes[0])]]);
        assert_eq!(rig.matches(VICTIM), filters[0]);
    }
}

#[test]
fn a_filter_follows_its_flood_while_nothing_can_be_committed() {
    let mut rig = Rig::new();
    rig.hear(proof(&rig, 1, "udp length 90"));
    assert_eq!(sent(&mut rig), [["udp length 90"]]);
    for (generation, text) in [(2, "udp length 1400"), (3, "udp dst-port 9")] {
        rig.stall(300);
        rig.hear(refit(&rig, generation, text));
        assert_eq!(sent(&mut rig), [[text]]);
    }
    rig.lead();
    assert_eq!(rig.matches(VICTIM), ["udp dst-port 9"]);
}

#[test]
fn a_new_leader_commits_the_fingerprint_that_the_old_one_sent() {
    let mut old = Rig::new();
    old.hear(proof(&old, 1, "udp length 90"));
    let at_edges = old.provisional().remove(0);
    for is_told_first in [false, true] {
        let mut new = Rig::new();
        new.provisional();
        is_told_first.then(|| new.hear_leader(&at_edges));
        new.hear(proof(&new, 1, "udp length 64-127"));
        (!is_told_first).then(|| new.hear_leader(&at_edges));
        new.lead();
        assert_eq!(new.matches(VICTIM), ["udp length 90"]);
    }
}

#[test]
fn a_replacement_that_only_an_edge_remembers_is_committed() {
    let mut rig = fingerprinted();
    rig.hear(proof(&rig, 2, "udp length 1400"));
    let orphan = rig.orphan();
    rig.restart();
    rig.stall(100_000);
    assert!(!rig.present("edge-0", &orphan, 0));
    rig.stall(500);
    rig.lead();
    assert_eq!(rig.matches(VICTIM), ["udp length 1400"]);
}

#[test]
fn a_rivals_choice_that_an_edge_has_in_force_is_added_to_the_rule_unless_that_has_narrowed_since() {
    for (generation, expected) in [(1, &["udp length 90", "udp length 1400"][..]), (2, &["udp length 90"])] {
        let mut rig = Rig::new();
        rig.hear(proof(&rig, 1, "udp length 1400"));
        let orphan = rig.orphan();
        rig.restart();
        rig.hear(proof(&rig, generation, "udp length 90"));
        rig.lead();
        rig.present("edge-0", &orphan, 0);
        rig.stall(500);
        rig.lead();
        assert_eq!(rig.matches(VICTIM), expected);
    }
}

#[test]
fn a_refit_starts_no_rule_holds_none_and_raises_no_alert_in_a_pause() {
    let mut rig = Rig::new();
    rig.hear(refit(&rig, 2, "udp length 90"));
    rig.lead();
    assert_eq!((rig.targets().len(), sent(&mut rig).len()), (0, 0));

    let mut rig = fingerprinted();
    rig.pass(30, &Second::quiet());
    rig.hear(refit(&rig, 2, "udp length 91"));
    rig.lead();
    rig.apply(Command::Pause(true)).unwrap();
    rig.hear(refit(&rig, 3, "udp length 92"));
    rig.lead();
    assert_eq!((rig.matches(VICTIM), rig.unblocked(VICTIM)), (vec!["udp length 91".into()], None));
    assert!((30..=35).contains(&rig.lasts(&Second::quiet()).unwrap()));
}

#[test]
fn a_flood_that_slips_past_its_fingerprint_in_a_pause_has_an_alert_until_that_is_replaced() {
    let mut rig = fingerprinted();
    rig.apply(Command::Pause(true)).unwrap();
    rig.hear(proof(&rig, 2, "udp length 1400"));
    rig.pass(2, &Second::quiet());
    assert_eq!((rig.unblocked(VICTIM), rig.ledger.unanswered()), (Some(Origin::Alert(Unblocked::Paused)), 1));
    rig.apply(Command::Pause(false)).unwrap();
    rig.hear(proof(&rig, 2, "udp length 1400"));
    rig.lead();
    assert_eq!((rig.matches(VICTIM), rig.unblocked(VICTIM)), (vec!["udp length 1400".into()], None));
}

#[test]
fn covers_and_rows_that_ask_for_it_match_whole_protocols() {
    let mut rig = fingerprinted();
    rig.replan(|plan| plan.policy.budget = 1);
    rig.hear(Crossing {
        target: net("10.0.0.6/32"),
        matched: ClassSet::NONE,
        ..proof(&rig, 1, "udp length 91")
    });
    rig.lead();
    rig.hear(refit(&rig, 2, "udp length 92"));
    rig.lead();
    assert_eq!(rig.matches("10.0.0.6/31"), ["udp"]);

    let mut rig = fingerprinted();
    rig.replan(|plan| plan.customers = vec![Row { by_protocol: true, ..row("acme", "10.0.0.0/16") }].into());
    rig.hear(Crossing {
        target: net("10.0.0.6/32"),
        matched: ClassSet::NONE,
        ..proof(&rig, 1, "udp length 91")
    });
    assert_eq!(sent(&mut rig), [["udp"]]);
    rig.lead();
    assert_eq!([VICTIM, "10.0.0.6/32"].map(|target| rig.matches(target)), [["udp"], ["udp"]]);
}

#[test]
fn a_flood_that_imitates_the_service_is_diverted_at_any_size_if_its_row_accepts_diversions() {
    let mimic =
        |generation| Some(Fingerprint { is_separable: false, ..fingerprint(generation, &["udp"]) }.into());
    for (divert, step) in
        [(Threshold::Above(limit(100 * LIMIT)), Mitigation::Divert), (Threshold::Never, Mitigation::Filter)]
    {
        for is_first in [true, false] {
            let mut rig = if is_first { Rig::new() } else { fingerprinted() };
            let escalation = Escalation { divert, ..Escalation::NONE };
            rig.replan(|plan| plan.customers = vec![Row { escalation, ..row("acme", "10.0.0.0/16") }].into());
            rig.hear(Crossing { fingerprint: mimic(2), ..rig.crossing(VICTIM, Class::Udp) });
            rig.lead();
            assert!(!is_first || rig.rule(VICTIM).filter.step() == step);
            for seconds in [2, 50] {
                rig.pass(seconds, &Second::seen(&[(Class::Udp, 2 * LIMIT)]));
                assert_eq!(rig.rule(VICTIM).filter.step(), step);
            }
        }
    }
}

#[test]
fn what_a_fingerprint_spares_is_added_to_the_drops_that_the_export_lacks() {
    let hidden = |dropped| Second::seen(&[(Class::Udp, LIMIT * 6 / 10)]).dropped([Some(dropped), Some(0)]);
    assert_eq!(fingerprinted().lasts(&hidden(LIMIT * 6 / 10)), None);
    assert!((60..=65).contains(&fingerprinted().lasts(&hidden(LIMIT * 3 / 10)).unwrap()));
}

#[test]
fn usual_traffic_that_a_fingerprint_drops_and_the_routers_export_counts_once() {
    let both = Second::seen(&[(Class::Udp, LIMIT * 7 / 10)]).dropped([Some(LIMIT / 2), Some(0)]);
    let told = Second { hit: vec![(Class::Udp, packets(LIMIT / 2))], ..both.clone() };
    for second in [told, Second { counting: [Counting::Exported; 2], ..both.clone() }] {
        assert!((60..=65).contains(&fingerprinted().lasts(&second).unwrap()));
    }

    // With no word on what the selectors hit, only a look can tell.
    let mut rig = fingerprinted();
    rig.pass(1700, &both);
    assert!(matches!(rig.views()[0].held, Some(Held::InPart { .. })));
    assert!(rig.turns(VICTIM, &both).is_some());
    assert!(rig.ledger.filters().all(|filter| filter.is_empty() && filter.fingerprint.is_none()));
    rig.hear(proof(&rig, 1, "udp length 1400"));
    assert_eq!(sent(&mut rig), [["udp length 1400"]]);
}

/// The second replica judges leaks against its own choice, which holds a length that the edges' does not.
#[test]
fn a_surviving_replicas_fingerprint_reaches_the_edges_while_nothing_can_be_committed() {
    let mut rig = Rig::new();
    rig.hear(proof(&rig, 1, "udp length 90"));
    let mut at_edges = rig.provisional().remove(0);
    for _ in 0..8 {
        rig.stall(1000);
        rig.hear(proof(&rig, 1, "udp length 64-127"));
        at_edges = rig.provisional().pop().unwrap_or(at_edges);
    }
    let moved = "udp length 100".parse().unwrap();
    assert!(
        at_edges.matches().any(|it| it.selector.holds(moved)),
        "the edges lack the only choice that is checked"
    );
}

#[test]
fn a_rules_collateral_is_unknown_once_an_operator_has_added_matches() {
    let mut rig = fingerprinted();
    assert_eq!(rig.rule(VICTIM).collateral(), Some(0.01));
    rig.apply(block(VICTIM)).unwrap();
    assert_eq!(rig.rule(VICTIM).collateral(), None);
}
