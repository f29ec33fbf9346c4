//! When a rule goes, and what holds it.

use floodwall_model::{Action, Class, ClassLimit, ClassSet, Crossing, Level, Member, Role};
use floodwall_rules::{EndedBy, Held, State};

use crate::rig::*;

#[track_caller]
pub(crate) fn assert_goes_on_time(rig: &mut Rig, second: &Second) {
    let lasted = rig.lasts(second);
    assert!(matches!(lasted, Some(60..=64)), "lasted {lasted:?} s");
}

#[track_caller]
pub(crate) fn assert_held(rig: &mut Rig, second: &Second) -> Held {
    let mut held = None;
    for _ in 0..600 {
        rig.pass(1, second);
        assert_ne!(rig.ledger.rules().len(), 0, "the rule has ended");
        held = rig.views()[0].held.clone().or(held);
    }
    held.unwrap()
}

#[test]
fn a_rule_goes_after_sixty_quiet_seconds() {
    assert_goes_on_time(&mut Rig::flooded(), &Second::seen(&[(Class::Udp, 500), (Class::Tcp, 499)]));
}

#[test]
fn a_pulse_restarts_the_count_even_in_the_last_second() {
    for pulse in [Second::seen(&[(Class::Udp, 1500)]), Second::quiet().dropped([Some(1500), Some(0)])] {
        let mut rig = Rig::flooded();
        rig.pass(60, &Second::quiet());
        rig.pass(1, &pulse);
        assert_goes_on_time(&mut rig, &Second::quiet());
    }
}

#[test]
fn drops_that_are_not_exported_hold_the_rule_and_edges_add_up() {
    let mut rig = Rig::flooded();
    assert_eq!(assert_held(&mut rig, &Second::quiet().dropped([Some(600), Some(600)])), Held::Flood);
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn the_last_two_minutes_of_drops_are_kept_second_by_second() {
    let mut rig = Rig::flooded();
    rig.pass(200, &Second::quiet().dropped([Some(600), Some(700)]));
    let drops = rig.drops(&rig.rule(VICTIM));
    let seconds: Vec<_> =
        drops.iter().map(|(epoch, volume)| (rig.now.epoch() - epoch, volume.packets)).collect();
    assert_eq!(seconds, (2..=120).rev().map(|age| (age, 1300)).collect::<Vec<_>>());
}

#[test]
fn traffic_both_exported_and_dropped_counts_once_and_unmatched_traffic_adds() {
    let drops = [Some(800), Some(0)];
    assert_goes_on_time(&mut Rig::flooded(), &Second::seen(&[(Class::Udp, 800)]).dropped(drops));
    assert_held(&mut Rig::flooded(), &Second::seen(&[(Class::Tcp, 300)]).dropped(drops));
}

#[test]
fn what_a_rate_limit_lets_through_adds_to_what_it_drops() {
    let mut rig = Rig::flooded();
    let row =
        floodwall_model::Row { action: Action::RateLimit { bps: 600_000 }, ..row("acme", "10.0.0.0/16") };
    rig.replan(|plan| plan.customers = vec![row].into());
    assert_held(&mut rig, &Second::seen(&[(Class::Udp, 750)]).dropped([Some(750), Some(0)]));
}

#[test]
fn a_limit_on_one_class_holds_its_rule_below_the_hosts_limit() {
    let mut rig = Rig::new();
    let mut row = row("acme", "10.0.0.0/16");
    row.limits.by_class = vec![ClassLimit { classes: Class::Syn.into(), limit: limit(100) }];
    rig.replan(|plan| plan.customers = vec![row].into());
    rig.flood(VICTIM, Class::Syn);
    assert_held(&mut rig, &Second::quiet().dropped([Some(200), Some(0)]));
    assert_goes_on_time(&mut rig, &Second::seen(&[(Class::Tcp, 800)]).dropped([Some(50), Some(0)]));
}

#[test]
fn what_is_missing_holds_a_rule_only_if_it_could_hide_the_flood() {
    assert_goes_on_time(&mut Rig::flooded(), &Second::seen(&[(Class::Tcp, 300)]).missing(50));
    let held = assert_held(&mut Rig::flooded(), &Second::quiet().missing(2000));
    assert_eq!(held.to_string(), "what is missing could hide the flood: collector-3 (down)");
}

#[test]
fn a_shard_that_says_nothing_holds_the_rule() {
    let silent = Second { replicas: [None, None, None], ..Second::quiet() };
    assert_eq!(assert_held(&mut Rig::flooded(), &silent), Held::NoReading);
}

#[test]
fn one_well_informed_replica_is_enough_but_none_can_talk_a_flood_away() {
    let (blind, loud) = (
        Told { allowance: 5000, ..Told::default() },
        Told { seen: vec![(Class::Udp, 2000)], ..Told::default() },
    );
    let with =
        |other: Told| Second { replicas: [Some(Told::default()), Some(other), None], ..Second::quiet() };
    assert_goes_on_time(&mut Rig::flooded(), &with(blind));
    assert_held(&mut Rig::flooded(), &with(loud));
}

#[test]
fn a_blind_second_breaks_the_run_unless_its_records_arrive_after_all() {
    for (arrives, left) in [(false, 30..=34), (true, 0..=4)] {
        let mut rig = Rig::flooded();
        rig.pass(29, &Second::quiet());
        let blind = rig.now.epoch();
        rig.pass(1, &Second::quiet().missing(2000));
        rig.pass(30, &Second::quiet());
        if arrives {
            rig.send_readings(blind, &Second::quiet());
        }
        assert!(left.contains(&rig.lasts(&Second::quiet()).unwrap()), "arrives: {arrives}");
    }
}

#[test]
fn a_late_record_that_makes_an_old_second_loud_restarts_the_count_from_there() {
    let mut rig = Rig::flooded();
    rig.pass(50, &Second::quiet());
    rig.send_readings(rig.now.epoch() - 21, &Second::seen(&[(Class::Udp, 2000)]));
    assert_eq!(rig.lasts(&Second::quiet()), Some(42));
}

#[test]
fn a_silent_edge_holds_the_rule_only_if_it_carried_the_flood() {
    let flooded = || {
        let mut rig = Rig::flooded();
        rig.pass(5, &Second::quiet().dropped([Some(2000), Some(0)]));
        rig
    };
    assert_goes_on_time(&mut flooded(), &Second::quiet().dropped([Some(0), None]));

    let (mut rig, without_carrier) = (flooded(), Second::quiet().dropped([None, Some(0)]));
    assert_eq!(assert_held(&mut rig, &without_carrier), Held::SilentEdges(vec!["edge-0".into()]));
    let mut rig = flooded();
    rig.pass(100, &without_carrier);
    rig.replan(|plan| {
        plan.members.retain(|member| member.role != Role::Enforcer || &*member.name != "edge-0")
    });
    assert!(matches!(rig.lasts(&without_carrier), Some(..=64)), "retiring the edge releases the rule");
}

#[test]
fn an_edge_that_is_back_after_a_short_gap_stands_for_its_peak_share() {
    for (its_drops, gap, is_held) in [(200, 10, false), (1200, 10, true), (200, 15, true)] {
        let mut rig = Rig::flooded();
        rig.pass(5, &Second::quiet().dropped([Some(2000 - its_drops), Some(its_drops)]));
        rig.pass(20, &Second::quiet());
        rig.pass(gap, &Second::quiet().dropped([Some(0), None]));
        rig.pass(39 - gap, &Second::quiet());
        assert_eq!(rig.targets(), [VICTIM]);
        rig.pass(6, &Second::quiet());
        assert_eq!(rig.targets().len(), usize::from(is_held), "{its_drops} for {gap} s");
    }
}

#[test]
fn an_edge_that_was_down_before_the_flood_holds_nothing() {
    let (mut rig, without) = (Rig::new(), Second::quiet().dropped([Some(0), None]));
    rig.pass(4, &without);
    rig.flood(VICTIM, Class::Udp);
    assert_goes_on_time(&mut rig, &without);
}

#[test]
fn an_edge_that_died_between_a_provisional_filter_and_its_late_commit_holds_the_rule() {
    let without = Second::quiet().dropped([Some(0), None]);
    for is_dated_by_first_proof in [true, false] {
        let mut rig = Rig::new();
        let first_proof = rig.now;
        if !is_dated_by_first_proof {
            rig.report_provisional_drops("edge-1", VICTIM);
        }
        rig.pass(5, &without);
        let detected_at = if is_dated_by_first_proof { first_proof } else { rig.now };
        rig.hear(Crossing { detected_at, ..rig.crossing(VICTIM, Class::Udp) });
        rig.lead();
        assert_eq!(assert_held(&mut rig, &without), Held::SilentEdges(vec!["edge-1".into()]));
    }
}

#[test]
fn a_silent_edge_holds_a_rule_that_a_controller_now_out_of_touch_could_have_given_it() {
    let without = Second::quiet().dropped([Some(0), None]);
    let mut rig = Rig::new();
    rig.pass(4, &without);
    rig.lose_a_controller();
    rig.pass(3, &without);
    rig.flood(VICTIM, Class::Udp);
    rig.pass(20, &without);
    assert_eq!(rig.views()[0].held, None);
    rig.lose_a_controller();
    rig.pass(100, &without);
    assert_eq!(rig.views()[0].held, Some(Held::SilentEdges(vec!["edge-1".into()])));
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn what_passes_an_edge_that_is_down_adds_to_what_the_others_drop() {
    let mut rig = Rig::new();
    rig.pass(4, &Second::quiet().dropped([Some(0), None]));
    rig.flood(VICTIM, Class::Udp);
    let split = Second::seen(&[(Class::Udp, 700)]).dropped([Some(700), None]);
    assert_eq!(assert_held(&mut rig, &split), Held::Together(Some("edge-1".into())));
}

#[test]
fn what_passes_an_edge_that_is_down_adds_to_what_another_silent_edge_was_dropping() {
    let mut rig = Rig::new();
    rig.pass(4, &Second::quiet().dropped([Some(0), None]));
    rig.flood(VICTIM, Class::Udp);
    let passing = Second::seen(&[(Class::Udp, 400)]);
    rig.pass(5, &passing.clone().dropped([Some(800), None]));
    assert_eq!(
        assert_held(&mut rig, &passing.dropped([None, None])),
        Held::SilentEdges(vec!["edge-0".into()])
    );
}

#[test]
fn an_edge_that_was_unheard_while_controllers_were_apart_is_not_taken_to_have_been_down() {
    let without = Second::quiet().dropped([Some(0), None]);
    for (seconds_together, is_held) in [(0, true), (4, false)] {
        let mut rig = Rig::new();
        rig.lose_a_controller();
        rig.pass(4, &without);
        rig.regain_a_controller(Some(0));
        rig.pass(seconds_together, &without);
        rig.flood(VICTIM, Class::Udp);
        assert_eq!(rig.lasts(&without).is_none(), is_held, "{seconds_together}");
    }
}

#[test]
fn a_restarted_controller_gives_an_edge_that_it_never_heard_ten_minutes() {
    let mut rig = Rig::flooded();
    rig.pass(1, &Second::quiet());
    rig.restart();
    let without = Second::quiet().dropped([None, Some(0)]);
    assert_eq!(assert_held(&mut rig, &without), Held::SilentEdges(vec!["edge-0".into()]));
    assert!(rig.lasts(&without).is_some());
}

#[test]
fn an_edge_that_was_heard_for_only_part_of_a_second_has_not_shown_its_share() {
    let (mut rig, without) = (Rig::flooded(), Second::quiet().dropped([None, Some(0)]));
    rig.pass(1, &Second::quiet());
    rig.restart();
    rig.pass(3, &without);
    rig.pass(1, &Second::quiet().dropped([Some(400), Some(0)]));
    let lasted = rig.lasts(&without);
    assert!(
        matches!(lasted, None | Some(590..)),
        "lasted {lasted:?} s, and not the ten minutes of an unknown edge"
    );
}

#[test]
fn the_seconds_that_an_unknown_edge_missed_do_not_turn_quiet_when_it_returns() {
    let mut rig = Rig::flooded();
    rig.pass(5, &Second::quiet().dropped([Some(2000), Some(0)]));
    rig.restart();
    rig.pass(30, &Second::quiet().dropped([None, Some(0)]));
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn the_seconds_that_a_controller_missed_as_a_rule_began_are_not_quiet() {
    let (mut rig, cut_off) = (Rig::new(), Second::quiet().dropped([None, None]));
    rig.pass(7, &cut_off);
    rig.flood(VICTIM, Class::Udp);
    let rules = vec![(net(VICTIM), rig.now)];
    rig.apply(floodwall_rules::Command::Installed { version: rig.ledger.version(), rules }).unwrap();
    rig.pass(30, &cut_off);
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_restarted_controller_counts_from_its_own_start() {
    let mut rig = Rig::flooded();
    rig.pass(50, &Second::quiet());
    rig.restart();
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_step_in_true_time_does_not_shorten_the_hold() {
    for step in [-3600, -30, 45, 3600] {
        let mut rig = Rig::flooded();
        rig.pass(20, &Second::quiet());
        let before = rig.now.epoch();
        rig.now = rig.now.plus_ms(step * 1000);
        // Replicas may well call the seconds that were skipped empty.
        (before - 2..rig.now.epoch()).for_each(|epoch| rig.send_readings(epoch, &Second::quiet()));
        assert_goes_on_time(&mut rig, &Second::quiet());
    }
}

#[test]
fn a_flood_that_keeps_returning_is_held_longer_until_it_stays_away() {
    let mut rig = Rig::new();
    let mut holds = Vec::new();
    for pause in [1, 1, 1, 1, 1, 301] {
        rig.pass(pause, &Second::quiet());
        rig.flood(VICTIM, Class::Udp);
        holds.push(rig.lasts(&Second::quiet()).unwrap() / 10 * 10);
    }
    assert_eq!(holds, [60, 120, 240, 480, 480, 60]);
}

fn uncounted() -> Second {
    Second { uncounted: true, ..Second::quiet() }
}

/// A rig whose rule has just been lifted.
fn lifted() -> Rig {
    let mut rig = Rig::flooded();
    rig.pass(1790, &uncounted());
    rig.turns(VICTIM, &uncounted()).expect("the long hold runs out");
    rig
}

#[test]
fn a_flood_behind_an_edge_that_cannot_count_keeps_one_rule_and_is_looked_at_ever_more_rarely() {
    let mut rig = Rig::flooded();
    let filter = rig.rule(VICTIM).filter.clone();
    for minutes in [30, 60, 120, 240, 240] {
        rig.pass((minutes - 5) * 60 + 30, &uncounted());
        let view = rig.views().pop().expect("the rule is held");
        let why = "edge-0 cannot count what it drops, so the flood may go on unseen; lifted to look in 5 min";
        assert_eq!((view.quiet_seconds, view.held.unwrap().to_string()), (0, why.into()));
        assert!(matches!(rig.turns(VICTIM, &uncounted()), Some(270..=274)));
        assert_eq!(rig.ledger.filters().map(|filter| filter.classes).collect::<Vec<_>>(), [ClassSet::NONE]);
        assert_eq!(rig.views()[0].state, State::Pending);

        rig.hear(rig.crossing(VICTIM, Class::Udp));
        assert_eq!(rig.provisional(), std::slice::from_ref(&filter));
        rig.lead();
        assert!(rig.ledger.filters().eq([filter.clone()]));
    }
    assert_eq!(rig.ledger.history().count(), 0);
}

/// Such an edge gives the same reports for a flood that lasts and for one that is over, so only a look tells them apart.
#[test]
fn a_lasting_flood_behind_an_edge_that_hides_its_drops_keeps_its_rule_and_is_blocked_again_by_its_first_proof()
 {
    let mut rig = Rig::flooded();
    let id = rig.rule(VICTIM).id().clone();
    rig.pass(1790, &uncounted());
    assert!(matches!(rig.turns(VICTIM, &uncounted()), Some(10..=15)));
    rig.hear(rig.crossing(VICTIM, Class::Udp));
    assert_eq!(Vec::from_iter(rig.provisional().into_iter().map(|filter| filter.rule_id)), [id]);
}

#[test]
fn a_lifted_rule_ends_after_sixty_seconds_that_are_seen_to_be_quiet() {
    let mut rig = lifted();
    assert_goes_on_time(&mut rig, &uncounted());
    assert_eq!(rig.ledger.history().next().unwrap().ending.as_ref().unwrap().by, EndedBy::Quiet);
}

#[test]
fn a_lifted_filter_is_put_back_when_its_flood_could_be_getting_through_unseen() {
    let no_replica = Second { replicas: [None, None, None], ..uncounted() };
    assert!(matches!(lifted().turns(VICTIM, &no_replica), Some(..=6)));
    assert!(matches!(lifted().turns(VICTIM, &uncounted().missing(2 * LIMIT)), Some(..=201)));
}

#[test]
fn no_filter_is_lifted_during_a_pause_since_it_could_not_come_back() {
    let mut rig = Rig::flooded();
    rig.apply(floodwall_rules::Command::Pause(true)).unwrap();
    rig.pass(1700, &uncounted());
    assert_eq!(rig.turns(VICTIM, &uncounted()), None);
}

#[test]
fn an_operator_who_takes_over_a_lifted_rule_gets_its_filter_back() {
    let mut rig = lifted();
    rig.apply(block(VICTIM)).unwrap();
    assert_eq!(rig.ledger.filters().next().unwrap().whole(), ClassSet::ALL);
}

#[test]
fn sixty_counted_seconds_end_a_rule_that_was_held_for_want_of_counters() {
    let mut rig = Rig::flooded();
    assert_held(&mut rig, &uncounted());
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_flood_that_shows_restarts_the_long_hold() {
    let mut rig = Rig::flooded();
    rig.pass(1700, &uncounted());
    rig.pass(1, &Second { uncounted: true, ..Second::seen(&[(Class::Udp, 1500)]) });
    assert_held(&mut rig, &uncounted());
}

#[test]
fn a_silent_edge_that_could_not_count_is_taken_to_carry_the_flood() {
    let mut rig = Rig::flooded();
    rig.pass(10, &uncounted());
    let held = assert_held(&mut rig, &Second::quiet().dropped([None, Some(0)]));
    assert_eq!(held, Held::SilentEdges(vec!["edge-0".into()]));
}

#[test]
fn an_edge_that_was_slow_to_install_and_then_unheard_is_not_taken_to_have_dropped_nothing() {
    let mut rig = Rig::new();
    let installing = Second { stuck_at: Some(rig.ledger.version()), ..Second::seen(&[(Class::Udp, 2000)]) };
    rig.flood(VICTIM, Class::Udp);
    rig.pass(5, &installing);
    rig.pass(30, &Second::quiet().dropped([None, None]));
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_controller_that_was_cut_off_from_edges_that_were_slow_to_install_does_not_count_what_it_missed() {
    let (mut rig, cut_off) = (Rig::new(), Second::quiet().dropped([None, None]));
    rig.pass(7, &cut_off);
    rig.flood(VICTIM, Class::Udp);
    rig.pass(5, &cut_off);
    let rules = vec![(net(VICTIM), rig.now)];
    rig.apply(floodwall_rules::Command::Installed { version: rig.ledger.version(), rules }).unwrap();
    rig.pass(30, &cut_off);
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_controller_that_hears_of_a_rule_late_does_not_know_which_silent_edges_have_it() {
    let (mut rig, cut_off) = (Rig::new(), Second::quiet().dropped([None, None]));
    rig.pass(7, &cut_off);
    let mut elsewhere = rig.ledger.clone();
    let answer = rig.decided_elsewhere(vec![rig.crossing(VICTIM, Class::Udp)]).unwrap();
    elsewhere.apply(&answer, rig.now, &rig.plan).unwrap();
    rig.pass(30, &cut_off);
    rig.ledger = elsewhere;
    let held = assert_held(&mut rig, &Second::quiet().dropped([None, Some(0)]));
    assert_eq!(held, Held::SilentEdges(vec!["edge-0".into()]));
}

#[test]
fn an_edge_that_returns_and_only_then_installs_the_filter_does_not_restart_the_count() {
    let (mut rig, without) = (Rig::new(), Second::quiet().dropped([Some(0), None]));
    rig.pass(4, &without);
    rig.flood(VICTIM, Class::Udp);
    rig.pass(30, &without);
    assert!(matches!(rig.lasts(&Second::quiet()), Some(30..=34)));
}

#[test]
fn a_flood_that_has_no_rule_of_its_own_holds_its_subnets_rule_while_that_is_over_its_limit() {
    for (count, is_held) in [(100_000_000, true), (1000, false)] {
        let mut rig = Rig::new();
        rig.flood(&floodwall_model::subnet_of(net(VICTIM).addr()).to_string(), Class::Udp);
        let second = Second { with_unruled: vec![(Class::Udp, packets(count))], ..Second::quiet() };
        assert_eq!(rig.lasts(&second).is_none(), is_held, "{count}");
    }
}

#[test]
fn a_controller_that_has_heard_of_no_drops_values_a_dead_collector_by_the_proof_of_the_flood() {
    for (missing_part, is_held) in [(1.0, true), (0.1, false)] {
        let told = Some(Told { seen: vec![], allowance: 100, missing_part });
        let without = Second { replicas: [told, None, None], ..Second::quiet() };
        assert_eq!(Rig::flooded().lasts(&without).is_none(), is_held, "{missing_part}");
    }
}

#[test]
fn a_dead_collector_is_worth_its_part_of_what_the_edges_dropped_if_the_replicas_saw_less() {
    for (missing_part, is_held) in [(0.5, true), (0.1, false)] {
        let mut rig = Rig::flooded();
        rig.pass(5, &Second::quiet().dropped([Some(3000), Some(3000)]));
        let told = Some(Told { seen: vec![], allowance: 100, missing_part });
        let without = Second { replicas: [told, None, None], ..Second::quiet() };
        assert_eq!(rig.lasts(&without).is_none(), is_held, "{missing_part}");
    }
}

#[test]
fn drops_that_piled_up_in_a_stall_do_not_make_the_flood_look_larger() {
    for (backlog, is_held) in [(12_000, false), (0, true)] {
        let mut rig = Rig::flooded();
        rig.pass(1, &Second { backlog, ..Second::quiet().dropped([Some(15_000), Some(0)]) });
        let told = Some(Told { seen: vec![], allowance: 100, missing_part: 0.2 });
        let without = Second { replicas: [told, None, None], ..Second::quiet() };
        assert_eq!(rig.lasts(&without).is_none(), is_held, "{backlog}");
    }
}

#[test]
fn a_controller_that_restarts_after_the_drops_have_stopped_still_knows_how_large_the_flood_was() {
    let mut rig = Rig::flooded();
    rig.pass(5, &Second::quiet().dropped([Some(3000), Some(3000)]));
    rig.restart();
    let told = Some(Told { seen: vec![], allowance: 100, missing_part: 0.3 });
    assert_held(&mut rig, &Second { replicas: [told, None, None], ..Second::quiet() });
}

/// A controller that is behind with the edges' reports stays behind if that makes counting dear.
#[test]
fn counting_costs_no_more_when_edges_fell_silent_in_many_different_seconds() {
    let rig = |different_seconds: usize| {
        let mut rig = Rig::new();
        let edges: Vec<_> = (2..400).map(|index| format!("edge-{index}")).collect();
        rig.replan(|plan| {
            let like = plan.members[0].clone();
            plan.members
                .extend(edges.iter().map(|name| Member { name: name.as_str().into(), ..like.clone() }));
        });
        (0..20).for_each(|host| rig.flood(&format!("10.0.0.{host}/32"), Class::Udp));
        for second in 0..100 {
            rig.pass(1, &Second::quiet());
            let heard = edges.iter().enumerate().filter(|(index, _)| second <= index % different_seconds);
            heard.for_each(|(_, edge)| rig.report_provisional_drops(edge, VICTIM));
        }
        rig
    };
    // The two take turns, so that whatever else the machine does slows both alike.
    let (mut rigs, mut least) = ([rig(1), rig(50)], [std::time::Duration::MAX; 2]);
    for _ in 0..20 {
        for (rig, least) in rigs.iter_mut().zip(&mut least) {
            let began = std::time::Instant::now();
            rig.pass(1, &Second::quiet());
            *least = began.elapsed().min(*least);
        }
    }
    let [together, apart] = least;
    assert!(apart < 2 * together, "{apart:?} against {together:?}");
}

/// A flood that is exported so, second by second from its proof on, beside an edge that dies after `heard` of them.
fn lasts_beside_an_early_death(exported: &[u64], heard: usize) -> u32 {
    let mut rig = Rig::new();
    rig.now = rig.now.plus_ms(100);
    rig.flood(VICTIM, Class::Udp);
    for (index, packets) in exported.iter().enumerate() {
        let edges = [Some(0), (index < heard).then_some(0)];
        rig.pass(1, &Second::seen(&[(Class::Udp, *packets)]).dropped(edges));
    }
    rig.lasts(&Second::quiet().dropped([Some(0), None])).unwrap_or(600)
}

#[test]
fn a_dead_edge_holds_a_flood_that_fell_with_its_filter_or_before_it_surely_had_one() {
    assert!(lasts_beside_an_early_death(&[1500, 3000, 2000, 2000, 2000, 2000, 2000], 1) > 500);
    assert!(lasts_beside_an_early_death(&[1500, 2000, 2000], 1) > 500);
    assert!(lasts_beside_an_early_death(&[1500, 2000, 2000, 2000], 0) > 500);
}

#[test]
fn a_dead_edge_holds_a_flood_whose_long_record_is_spread_over_the_seconds_after_its_filter() {
    let (mut rig, flood) = (Rig::new(), Second::seen(&[(Class::Udp, 2000)]));
    rig.now = rig.now.plus_ms(100);
    let proof = rig.now.epoch();
    rig.flood(VICTIM, Class::Udp);
    rig.pass(1, &flood.clone().dropped([Some(0), Some(0)]));
    rig.pass(1, &flood.clone().dropped([Some(0), None]));
    let unseen = Second::quiet().dropped([Some(0), None]);
    rig.pass(10, &unseen);
    (proof + 2..proof + 10).for_each(|epoch| rig.send_readings(epoch, &flood));
    assert_held(&mut rig, &unseen);
}

#[test]
fn an_edge_that_returns_stops_no_count_between_its_installation_and_its_first_drops() {
    let (mut rig, without) = (Rig::new(), Second::quiet().dropped([Some(0), None]));
    rig.pass(4, &without);
    rig.flood(VICTIM, Class::Udp);
    rig.pass(30, &without);
    rig.report_installation("edge-1");
    rig.pass(1, &without);
    assert_eq!(rig.views()[0].held, None);
}

#[test]
fn what_an_edge_cannot_count_is_not_shown_as_zero() {
    let mut rig = Rig::flooded();
    rig.pass(5, &uncounted());
    let dropped: Vec<_> = rig.edge_views(&rig.rule(VICTIM)).iter().map(|edge| edge.dropped).collect();
    assert_eq!(dropped, [None, Some(packets(0))]);
}

#[test]
fn a_reload_gives_a_rule_in_force_its_rows_hold_and_takes_that_away_again() {
    for (holds, seconds) in [(&[Some(200)][..], 200..=205), (&[Some(200), None], 60..=65)] {
        let mut rig = Rig::flooded();
        rig.pass(30, &Second::quiet());
        for hold in holds {
            rig.replan(|plan| {
                let mut rows = plan.customers.rows().to_vec();
                rows.iter_mut().for_each(|row| row.limits.change_extras(|extras| extras.hold_s = *hold));
                plan.customers = rows.into();
            });
        }
        assert!(seconds.contains(&(30 + rig.lasts(&Second::quiet()).unwrap())));
    }
}

#[test]
fn seconds_before_a_raised_limit_takes_effect_are_judged_by_the_old_one() {
    let (mut rig, flood) = (Rig::flooded(), Second::seen(&[(Class::Udp, 2 * LIMIT)]));
    rig.pass(10, &flood);
    let (mut rows, from) = (rows(), rig.now.epoch() + 6);
    rows[0].limits.host = limit(5 * LIMIT);
    rig.replan(|plan| (plan.customers, plan.from) = (rows.into(), from));
    rig.pass(6, &flood);
    assert_goes_on_time(&mut rig, &flood);
}

/// A carpet that has fallen to half of the subnet's limit posts the same count, and its rule must go.
#[test]
fn a_wide_rule_ends_though_its_hidden_drops_may_be_a_flood_on_one_host() {
    let (mut rig, on) = (Rig::new(), ClassLimit { classes: ClassSet::ALL, limit: limit(10 * LIMIT) });
    let traffic = vec![(Class::Udp, packets(20 * LIMIT))];
    rig.hear(Crossing {
        level: Level::Subnet,
        limit: on,
        traffic,
        ..rig.crossing("10.0.5.0/24", Class::Udp)
    });
    rig.lead();
    rig.pass(10, &Second::quiet().dropped([Some(20 * LIMIT), Some(0)]));
    assert_goes_on_time(&mut rig, &Second::quiet().dropped([Some(5 * LIMIT), Some(0)]));
    rig.flood("10.0.5.7/32", Class::Udp);
    assert_eq!(rig.targets(), ["10.0.5.7/32"]);
}
