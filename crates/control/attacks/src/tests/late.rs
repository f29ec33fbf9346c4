//! Records behind routers that export late, and of targets that overlap or change hands.

use std::ops::Range;

use super::*;

/// Packets a second to a target in some seconds.
type Flood = (IpNet, Range<Epoch>, u64);

impl Controller {
    /// Runs for some seconds behind routers whose records of a second all come `lag` seconds after it. Aggregators send
    /// readings of the target from `START` on, and the only edge drops nothing.
    fn run(&mut self, seconds: Range<Epoch>, lag: i64, floods: &[Flood]) {
        for now in seconds {
            let seen = |target: IpNet, epoch: Epoch| {
                let inside =
                    floods.iter().filter(|(to, when, _)| target.contains(to) && when.contains(&epoch));
                let sum = inside.map(|(_, _, rate)| rate).sum();
                vec![(Class::Udp, packets(if epoch + lag <= now { sum } else { 0 }))]
            };
            for epoch in [now - 1, now - lag].into_iter().filter(|epoch| self.has_readings && *epoch >= START)
            {
                self.recorder.handle_reading(target(), epoch, &seen(target(), epoch), true);
            }
            self.recorder.handle_drops(&"edge".into(), &drops(now - 1, 0));
            while let Some((epoch, targets)) = self.recorder.poll_window(now) {
                let targets = targets.into_iter().map(|target| (target, seen(target, epoch))).collect();
                let window =
                    WindowCounts { is_complete: epoch + lag < now, targets, ..WindowCounts::default() };
                self.recorder.handle_window(epoch, Some(window), now);
            }
            self.recorder.handle_tick(now, 1);
            self.save(now);
        }
    }

    fn tell(&mut self, attack: &Attack, now: Epoch) {
        self.recorder.handle_attack(attack, Time::start_of(now));
    }

    /// Each record's customer, seconds of flood, packets and completeness, the newest first.
    fn totals(&self) -> Vec<(String, Option<u64>, u64, bool)> {
        let found = store::search(&self.database, &Search { limit: 10, ..Search::default() }).unwrap();
        let heads = found.into_iter().map(|record| record.head);
        heads
            .map(|it| {
                (it.customer.clone(), it.totals.flood_seconds(), it.totals.volume().packets, it.is_complete())
            })
            .collect()
    }
}

fn ended(attack: &Attack, at: Epoch) -> Attack {
    Attack { ended_at: Some(Time::start_of(at)), ..attack.clone() }
}

#[test]
fn a_record_has_all_of_a_flood_that_is_exported_late_and_is_complete_only_then() {
    for (has_filter, lag) in [(false, 2), (false, 10), (false, 60), (true, 2), (true, 15), (true, 60)] {
        let (mut controller, onset) = (Controller::new(), START - lag);
        let floods = [(target(), onset..onset + 90, 5000)];
        let attack = Attack { has_filter, proved_at: Time::start_of(onset), ..attack("r1", START, None) };
        controller.tell(&attack, START);
        controller.run(START..START + 40, lag, &floods);
        assert!(lag < 10 || !controller.totals()[0].3, "complete too soon, {lag} s late");
        controller.run(START + 40..START + 150, lag, &floods);
        controller.tell(&ended(&attack, START + 150), START + 150);
        controller.run(START + 150..START + 280, lag, &floods);
        assert_eq!(controller.totals(), [("Acme".into(), Some(90), 450_000, true)], "{has_filter}, {lag} s");
        assert!(controller.recorder.unsaved(&["r1"].into_iter().collect(), Time(0)).is_empty());
    }
}

#[test]
fn a_flood_is_followed_back_from_the_second_that_proved_it_to_its_onset_if_that_is_in_sight() {
    for (onset, expected) in [(START - 30, (Some(40), 200_000, true)), (0, (Some(10), 50_000, false))] {
        let (mut controller, floods) = (Controller::new(), [(target(), onset..START + 10, 5000)]);
        let attack = attack("r1", START, None);
        controller.tell(&attack, START);
        controller.run(START..START + 70, 1, &floods);
        controller.tell(&ended(&attack, START + 70), START + 70);
        controller.run(START + 70..START + 90, 1, &floods);
        let (_, seconds, packets, is_complete) = controller.totals().remove(0);
        assert_eq!((seconds, packets, is_complete), expected);
    }
}

#[test]
fn a_search_goes_by_the_floods_onset() {
    let (mut controller, onset) = (Controller::new(), START - 30);
    controller.tell(&Attack { proved_at: Time::start_of(onset), ..attack("r1", START, None) }, START);
    controller.run(START..START + 60, 30, &[(target(), onset..onset + 10, 5000)]);
    let found = |to| controller.ids(Search { to: Some(to), ..Search::default() }).len();
    assert_eq!([Epoch::MIN, onset, onset + 1, Epoch::MAX].map(found), [0, 0, 1, 1]);
}

#[test]
fn a_subnets_alert_leaves_out_the_flood_on_one_of_its_hosts() {
    let (mut controller, subnet) = (Controller::new(), "198.18.0.0/24".parse().unwrap());
    let floods = [(target(), START..START + 50, 90_000), (subnet, START..START + 10, 2000)];
    controller.tell(&attack("r1", START, None), START);
    controller.tell(&Attack { target: subnet, has_filter: false, ..attack("r2", START, None) }, START);
    controller.run(START..START + 60, 1, &floods);
    assert_eq!(controller.totals()[0], ("Acme".into(), Some(10), 20_000, true));
}

#[test]
fn each_owner_of_a_target_keeps_what_it_got_through_a_restart() {
    for has_filter in [false, true] {
        let mut controller = Controller::new();
        let floods = [(target(), START..START + 10, 8000), (target(), START + 40..START + 70, 2000)];
        let acme = Attack { has_filter, ..attack("r1", START, None) };
        let bolt = Attack { later_owners: vec![owner("Bolt", START + 30)], ..acme.clone() };
        controller.tell(&acme, START);
        controller.run(START..START + 29, 1, &floods);
        controller.tell(&bolt, START + 29);
        controller.run(START + 29..START + 100, 1, &floods);
        // After a restart the ledger's history is told again, with the last owner's name.
        for now in [START + 100, START + 120] {
            controller.recorder = Recorder::default();
            controller.recorder.resume(store::open(&controller.database).unwrap());
            let told = Attack { owner: owner("Bolt", START + 30), later_owners: Vec::new(), ..bolt.clone() };
            controller.tell(&ended(&told, START + 100), now);
            controller.run(now..now + 20, 1, &floods);
        }
        let totals =
            controller.totals().into_iter().map(|(name, seconds, packets, _)| (name, seconds, packets));
        assert_eq!(
            Vec::from_iter(totals),
            [("Bolt".into(), Some(30), 60_000), ("Acme".into(), Some(10), 80_000)]
        );
    }
}

#[test]
fn a_rules_record_does_not_begin_with_a_trusted_transfer_of_any_kind() {
    for (kind, backup, is_complete) in
        [(Class::Tcp, 8000, false), (Class::Ntp, 8000, false), (Class::Ntp, 0, true)]
    {
        let mut controller = Controller::new();
        controller.tell(&Attack { has_exempt_traffic: true, ..attack("r1", START, None) }, START);
        let flood = |epoch| (START - 3..=START).contains(&epoch).then_some((Class::Ntp, packets(3000)));
        for now in START..START + 20 {
            for epoch in START - 3..now {
                controller.recorder.handle_reading(target(), epoch, &Vec::from_iter(flood(epoch)), true);
            }
            controller.recorder.handle_drops(&"edge".into(), &drops(now - 1, 0));
            while let Some((epoch, _)) = controller.recorder.poll_window(now) {
                let backup = (epoch >= START - 20).then_some((kind, packets(backup)));
                let targets = [(target(), backup.into_iter().chain(flood(epoch)).collect())].into();
                let window = WindowCounts { is_complete: true, targets, ..WindowCounts::default() };
                controller.recorder.handle_window(epoch, Some(window), now);
            }
            controller.recorder.handle_tick(now, 1);
            controller.save(now);
        }
        assert_eq!(controller.totals(), [("Acme".into(), Some(4), 12_000, is_complete)], "{kind}");
    }
}

#[test]
#[should_panic(expected = "trusted")]
fn known_issue_an_alerts_record_leaves_out_trusted_traffic() {
    let mut controller = Controller::new();
    let alert = Attack { has_filter: false, has_exempt_traffic: true, ..attack("r1", START, None) };
    let (flood, trusted) = ((target(), START..START + 10, 3000), (target(), START..START + 30, 8000));
    controller.tell(&alert, START);
    controller.run(START..START + 60, 1, &[flood, trusted]);
    assert_eq!(controller.totals()[0].2, 30_000, "the record has trusted traffic");
}

#[test]
fn an_alerts_record_takes_in_export_that_revises_complete_windows() {
    let (mut controller, alert) =
        (Controller::new(), Attack { has_filter: false, ..attack("r1", START, None) });
    let (prompt, late) = ((target(), START..START + 20, 3000), (target(), START + 5..START + 15, 20_000));
    controller.tell(&alert, START);
    controller.run(START..START + 23, 1, std::slice::from_ref(&prompt));
    controller.run(START + 23..START + 90, 1, &[prompt, late]);
    assert_eq!(controller.totals(), [("Acme".into(), Some(20), 260_000, true)]);
}

#[test]
fn a_flood_that_is_exported_after_its_target_has_changed_hands_is_the_earlier_owners() {
    for has_filter in [false, true] {
        let (mut controller, floods) = (Controller::new(), [(target(), START - 25..START - 20, 5000)]);
        let (proved_at, later_owners) = (Time::start_of(START - 24), vec![owner("Bolt", START - 12)]);
        let attack = Attack { has_filter, proved_at, later_owners, ..attack("r1", START, None) };
        controller.tell(&attack, START);
        controller.run(START..START + 60, 20, &floods);
        let totals = controller.totals();
        assert_eq!(totals[0], ("Acme".into(), Some(5), 25_000, true));
        assert_eq!((&*totals[1].0, totals[1].1, totals[1].2, totals.len()), ("Bolt", None, 0, 2));
    }
}

#[test]
fn a_controller_that_hears_of_a_rule_after_its_target_has_changed_hands_keeps_the_owners_apart() {
    let floods = [(target(), START..START + 10, 2000), (target(), START + 400..START + 420, 8000)];
    let acme = attack("r1", START, None);
    let bolt = Attack { later_owners: vec![owner("Bolt", START + 30)], ..acme.clone() };
    let forgotten = Attack { owner: owner("Bolt", START + 90), are_owners_known: false, ..acme.clone() };
    for told in [&bolt, &forgotten] {
        let (mut peer, mut late) = (Controller::new(), Controller::new());
        peer.tell(&acme, START);
        peer.run(START..START + 30, 1, &floods);
        peer.tell(&bolt, START + 30);
        peer.run(START + 30..START + 405, 1, &floods);
        late.tell(told, START + 395);
        late.run(START + 395..START + 405, 1, &floods);
        let theirs = store::search(&peer.database, &Search { limit: 10, ..Search::default() }).unwrap();
        let steps = Steps { epochs: START..START + 405, step: 1 };
        let whole = |it: &Record| store::get(&peer.database, &it.head.id, &steps, None).unwrap().unwrap();
        let theirs = Vec::from_iter(theirs.iter().map(whole));
        if late.recorder.take_needs_peers() {
            late.recorder.raise_drops(&theirs[0]);
            late.recorder.handle_caught_up();
        }
        store::merge(&late.database, theirs).unwrap();
        late.run(START + 405..START + 440, 1, &floods);
        let totals = late.totals().into_iter().map(|(name, _, packets, _)| (name, packets));
        assert_eq!(Vec::from_iter(totals), [("Bolt".into(), 160_000), ("Acme".into(), 20_000)]);
    }
}

#[test]
fn a_record_leaves_the_seconds_of_its_targets_previous_record_alone() {
    // After the longer pause the first record has been closed.
    for pause in [0, 1, 30] {
        let (mut controller, floods) = (Controller::new(), [(target(), START..START + 60, 5000)]);
        let (rule, next) = (attack("r1", START, None), START + 15 + pause);
        controller.tell(&rule, START);
        controller.run(START..START + 15, 1, &floods);
        controller.tell(&ended(&rule, START + 15), START + 15);
        controller.run(START + 15..next, 1, &floods);
        controller.tell(&Attack { has_filter: false, ..attack("r2", next, None) }, next);
        controller.run(next..START + 90, 1, &floods);
        let totals = controller.totals().into_iter().map(|(_, seconds, packets, _)| (seconds, packets));
        assert_eq!(Vec::from_iter(totals), [(Some(44), 220_000), (Some(16), 80_000)], "{pause} s");
    }
}

#[test]
fn a_rule_that_is_withdrawn_in_mid_flood_has_its_last_seconds_though_no_reading_comes_of_them() {
    let (mut controller, floods) = (Controller::new(), [(target(), START..START + 60, 5000)]);
    let rule = attack("r1", START, None);
    controller.tell(&rule, START);
    controller.run(START..START + 15, 10, &floods);
    controller.tell(&ended(&rule, START + 15), START + 15);
    controller.has_readings = false;
    controller.run(START + 15..START + 60, 10, &floods);
    assert_eq!(controller.totals(), [("Acme".into(), Some(16), 80_000, false)]);
}

#[test]
fn a_second_whose_reading_is_short_of_its_window_is_filled_in_or_marked() {
    for (is_exact, expected) in [(true, (30_000, true)), (false, (3000, false))] {
        let mut controller = Controller::new();
        controller.restart(START);
        for epoch in START..START + 20 {
            let counted = vec![(Class::Udp, packets(if epoch == START + 5 { 30_000 } else { 3000 }))];
            let (targets, inexact) =
                ([(target(), counted)].into(), (!is_exact).then(target).into_iter().collect());
            controller.recorder.handle_reading(target(), epoch, &[(Class::Udp, packets(3000))], true);
            let window = WindowCounts { is_complete: true, targets, inexact, ..WindowCounts::default() };
            controller.recorder.handle_window(epoch, Some(window), epoch + 3);
        }
        controller.end(START + 20);
        let Figure { volume, is_complete } = controller.get(1).curve.0[&(START + 5)].seen;
        assert_eq!((volume.unwrap().packets, is_complete), expected);
    }
}

#[test]
fn a_controller_that_hears_late_of_an_end_keeps_nothing_of_the_targets_next_flood() {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.hear(START..START + 70);
    // It is cut off from the leader, and so saves nothing.
    for epoch in START + 70..START + 110 {
        let flood = if epoch < START + 90 { 0 } else { 90_000 };
        controller.recorder.handle_reading(target(), epoch, &[(Class::Tcp, packets(flood))], true);
        controller.recorder.handle_drops(&"edge-0".into(), &drops(epoch, flood));
        controller.recorder.handle_tick(epoch + 2, 1);
    }
    controller.tell(&attack("r1", START, Some(START + 80)), START + 110);
    controller.save(START + 110);
    let Record { head, details, .. } = controller.get(1).merge(throughout().get(1));
    assert_eq!((head.totals, details), (throughout().get(1).head.totals, throughout().get(1).details));
}

#[test]
fn a_controller_that_missed_reports_asks_for_the_others_sums_once_it_hears_again() {
    let [mut first, mut second] = [Controller::new(), Controller::new()];
    for (controller, missed) in [(&mut first, START + 3..START + 6), (&mut second, START..START)] {
        controller.restart(START);
        controller.hear(START..missed.start);
        assert!(!controller.recorder.take_missed_reports());
        controller.hear(missed.end..START + 10);
        assert_eq!(controller.recorder.take_missed_reports(), !missed.is_empty());
    }
    first.recorder.raise_drops(
        &second.recorder.unsaved(&["r1"].into_iter().collect(), Time::start_of(START + 10))["r1"],
    );
    first.hear(START + 10..START + 80);
    first.end(START + 80);
    assert_eq!(first.get(1).head.totals.dropped, packets(100_000));
}

#[test]
fn what_the_edges_drop_ahead_of_a_slow_commit_is_in_the_record() {
    for heard_in in [START + 1, START + 3] {
        let mut controller = Controller::new();
        controller.hear(START..heard_in);
        controller.tell(&attack("r1", START, None), heard_in);
        controller.hear(heard_in..START + 80);
        controller.end(START + 80);
        let Record { head, curve, .. } = controller.get(1);
        assert_eq!(head.totals.dropped, packets(100_000));
        assert_eq!(curve.0[&START].dropped, Figure { volume: Some(packets(5000)), is_complete: true });
    }
}

#[test]
fn a_controller_that_hears_of_a_new_owner_before_an_earlier_end_leaves_that_owner_no_record() {
    let (mut controller, acme) = (Controller::new(), attack("r1", START, None));
    controller.tell(&acme, START);
    controller.run(START..START + 20, 1, &[]);
    controller.tell(&Attack { later_owners: vec![owner("Bolt", START + 22)], ..acme.clone() }, START + 24);
    controller.tell(&ended(&acme, START + 20), START + 24);
    controller.run(START + 24..START + 40, 1, &[]);
    assert_eq!(controller.ids(Search::default()), ["r1"]);
    assert_eq!(controller.get(1).head.ended_at, Some(Time::start_of(START + 20)));
}

#[test]
fn a_subnets_record_leaves_out_a_hosts_flood_that_its_controller_hears_of_late() {
    let subnet = "198.18.0.0/24".parse().unwrap();
    for has_filter in [false, true] {
        let mut controller = Controller::new();
        let floods = [(subnet, START..START + 30, 2000), (target(), START + 10..START + 18, 90_000)];
        controller.tell(&Attack { target: subnet, has_filter, ..attack("r1", START, None) }, START);
        controller.run(START..START + 8, 1, &floods);
        // It is cut off from the leader, and so saves nothing.
        controller.is_current = false;
        controller.run(START + 8..START + 22, 1, &floods);
        controller.is_current = true;
        controller.tell(&attack("r2", START + 10, None), START + 22);
        controller.run(START + 22..START + 40, 1, &floods);
        assert!(controller.get(1).head.totals.peak.packets <= 2000, "{has_filter}");
    }
}

#[test]
fn a_subnets_alert_leaves_out_a_hosts_flood_that_ended_before_a_restart() {
    let (mut controller, subnet) = (Controller::new(), "198.18.0.0/24".parse().unwrap());
    let floods = [(subnet, START..START + 200, 2000), (target(), START + 10..START + 18, 90_000)];
    let host = Attack { has_filter: false, ..attack("r2", START + 10, Some(START + 78)) };
    controller.tell(&host, START + 86);
    controller.tell(&Attack { target: subnet, has_filter: false, ..attack("r1", START, None) }, START + 86);
    controller.run(START + 86..START + 130, 1, &floods);
    assert_eq!(controller.get(1).head.totals.peak, packets(2000));
}

#[test]
fn a_controller_that_takes_up_the_next_owners_record_leaves_the_earlier_owners_drops_behind() {
    let (mut peer, mut behind, acme) = (Controller::new(), Controller::new(), attack("r1", START, None));
    for controller in [&mut peer, &mut behind] {
        controller.tell(&acme, START);
        controller.hear(START..START + 25);
    }
    peer.tell(&Attack { later_owners: vec![owner("Bolt", START + 30)], ..acme }, START + 30);
    let (id, now) = (format!("r1.{}", START + 30), Time::start_of(START + 35));
    let ids = [&*id].into_iter().collect();
    behind.recorder.raise_drops(&peer.recorder.unsaved(&ids, now)[&*id]);
    assert_eq!(behind.recorder.unsaved(&ids, now)[&*id].head.totals.dropped, packets(0));
}

#[test]
fn a_next_owners_record_is_not_complete_if_its_first_drops_went_to_the_earlier_owner() {
    for late in 0..8 {
        let (mut controller, acme) = (Controller::new(), attack("r1", START, None));
        let (since, now) = (START + 10, START + 10 + late);
        let bolt = Attack { later_owners: vec![owner("Bolt", since)], ..acme.clone() };
        controller.tell(&acme, START);
        controller.hear(START..now);
        controller.tell(&bolt, now);
        (since..now).for_each(|epoch| controller.recorder.handle_window(epoch, whole(), now));
        controller.hear(now..START + 80);
        controller.tell(&Attack { ended_at: Some(Time::start_of(START + 80)), ..bolt }, START + 80);
        controller.save(START + 90);
        let steps = Steps { epochs: since..START + 80, step: 1 };
        let head =
            store::get(&controller.database, &format!("r1.{since}"), &steps, None).unwrap().unwrap().head;
        let is_whole = head.totals.dropped == packets(50_000);
        assert_eq!((is_whole, head.is_complete()), (late == 0, late == 0), "heard of {late} s late");
    }
}

#[test]
fn a_controller_that_was_down_across_a_forgotten_change_of_hands_takes_up_the_others_record() {
    let (mut peer, mut returning, acme) = (Controller::new(), Controller::new(), attack("r1", START, None));
    for controller in [&mut peer, &mut returning] {
        controller.tell(&acme, START);
        controller.run(START..START + 20, 1, &[]);
    }
    peer.tell(&Attack { later_owners: vec![owner("Bolt", START + 30)], ..acme.clone() }, START + 30);
    let id = format!("r1.{}", START + 30);
    returning.recorder = Recorder::default();
    returning.recorder.resume(store::open(&returning.database).unwrap());
    returning
        .tell(&Attack { owner: owner("Bolt", START + 90), are_owners_known: false, ..acme }, START + 400);
    returning.recorder.raise_drops(
        &peer.recorder.unsaved(&[&*id].into_iter().collect(), Time::start_of(START + 400))[&*id],
    );
    returning.recorder.handle_caught_up();
    returning.save(START + 401);
    assert_eq!(returning.ids(Search::default()), [&id, "r1"]);
}

/// An attack that has ended, as it is told once the plans in which Acme had its target are forgotten.
fn ended_and_forgotten() -> Attack {
    let ended = attack("r1", START, Some(START + 80));
    Attack { owner: owner("Bolt", START + 50), are_owners_known: false, ..ended }
}

#[test]
fn a_guessed_owner_yields_to_a_saved_one_in_either_order() {
    let (mut restarted, mut empty) = (throughout(), Controller::new());
    let saved = restarted.get(1);
    for controller in [&mut restarted, &mut empty] {
        controller.recorder = Recorder::default();
        controller.tell(&ended_and_forgotten(), START + 900);
        controller.save(START + 900);
    }
    store::merge(&empty.database, vec![saved.clone()]).unwrap();
    assert_eq!([&restarted.get(1).head, &empty.get(1).head], [&saved.head; 2]);
}

#[test]
fn a_controller_that_was_down_until_after_the_end_invents_no_change_of_hands() {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.hear(START..START + 20);
    controller.recorder = Recorder::default();
    controller.recorder.resume(store::open(&controller.database).unwrap());
    controller.tell(&ended_and_forgotten(), START + 900);
    controller.save(START + 900);
    assert_eq!(controller.ids(Search::default()), ["r1"]);
    assert_eq!(controller.get(1).head.customer, "Acme");
}

#[test]
fn drops_from_before_a_late_commit_go_to_the_owner_of_their_second() {
    let mut controller = Controller::new();
    for epoch in START..START + 5 {
        controller.recorder.handle_drops(&"edge".into(), &drops(epoch, 5000));
    }
    let attack = Attack { later_owners: vec![owner("Bolt", START + 2)], ..attack("r1", START, None) };
    controller.tell(&attack, START + 5);
    controller.run(START + 5..START + 60, 1, &[]);
    let totals = controller.totals().into_iter().map(|(customer, _, packets, _)| (customer, packets));
    assert_eq!(Vec::from_iter(totals), [("Bolt".into(), 15_000), ("Acme".into(), 10_000)]);
}

#[test]
fn an_earlier_owners_record_has_none_of_the_next_owners_drops_however_late_the_change_is_heard_of() {
    for late in 0..10 {
        let (mut controller, acme) = (Controller::new(), attack("r1", START, None));
        let (since, now) = (START + 10, START + 10 + late);
        controller.tell(&acme, START);
        controller.hear(START..since);
        controller.is_current = false;
        controller.hear(since..now);
        controller.is_current = true;
        controller.tell(&Attack { later_owners: vec![owner("Bolt", since)], ..acme }, now);
        controller.hear(now..START + 40);
        let head = controller.get(1).head;
        let dropped = head.totals.dropped.packets;
        let is_lower_bound = late > 0 && dropped < 50_000 && !head.is_complete();
        assert!(dropped == 50_000 || is_lower_bound, "{dropped} drops, heard of {late} s late");
    }
}

#[test]
fn a_record_has_the_seconds_that_are_over_another_limit_than_the_first() {
    for has_filter in [false, true] {
        for second in [ClassSet::ALL, Class::Udp.into()] {
            let mut limits = limits(&[(Class::Ntp.into(), 1000), (second, 4000), (ClassSet::ALL, 9000)]);
            (limits.stopped, limits.overall) = (Class::Ntp.into(), Some(limits.all[2].limit));
            let mut controller = Controller::new();
            let attack = Attack { has_filter, limits: [(0, limits)].into(), ..attack("r1", START, None) };
            controller.tell(&attack, START);
            let floods = [(target(), START + 8..START + 23, 4900), (target(), START..START + 60, 100)];
            controller.run(START..START + 60, 1, &floods);
            assert_eq!(controller.totals(), [("Acme".into(), Some(23), 75_000, true)]);
        }
    }
}

#[test]
fn each_second_is_judged_by_the_limit_of_its_time_however_late_it_is_read() {
    for (has_filter, lag, pps) in [(false, 1, 500), (true, 30, 500), (false, 30, 9000), (true, 30, 9000)] {
        let mut controller = Controller::new();
        let mut attack = Attack { has_filter, ..attack("r1", START, None) };
        let floods = [(target(), START..START + 5, 2400), (target(), START - 4..START + 20, 600)];
        controller.tell(&attack, START);
        controller.run(START..START + 25, lag, &floods);
        attack.limits.insert(START + 25, limits(&[(ClassSet::ALL, pps)]));
        controller.tell(&attack, START + 25);
        controller.run(START + 25..START + 150, lag, &floods);
        let (_, seconds, packets, _) = controller.totals().remove(0);
        assert_eq!((seconds, packets), (Some(5), 15_000), "{has_filter}, {lag} s, {pps}");
    }
}

#[test]
fn a_pulse_that_is_exported_with_a_later_one_is_in_its_record_or_makes_it_a_lower_bound() {
    for (has_filter, has_exempt_traffic, lull) in
        [(true, false, 5), (false, false, 12), (true, true, 5), (false, true, 5)]
    {
        let (mut controller, later) = (Controller::new(), START - 10..START - 7);
        let earlier = later.start - lull - 6..later.start - lull;
        let proved_at = Time::start_of(later.start);
        let attack = Attack { has_filter, has_exempt_traffic, proved_at, ..attack("r1", START, None) };
        let flood = vec![(Class::Udp, packets(5000))];
        controller.tell(&attack, START);
        later.clone().for_each(|epoch| controller.recorder.handle_reading(target(), epoch, &flood, true));
        for now in START..START + 200 {
            if now == START + 70 {
                controller.tell(&ended(&attack, now), now);
            }
            controller.recorder.handle_drops(&"edge".into(), &drops(now - 1, 0));
            while let Some((epoch, _)) = controller.recorder.poll_window(now) {
                let is_flood = earlier.contains(&epoch) || later.contains(&epoch);
                let targets = [(target(), if is_flood { flood.clone() } else { Vec::new() })].into();
                let window =
                    WindowCounts { is_complete: epoch + 30 < now, targets, ..WindowCounts::default() };
                controller.recorder.handle_window(epoch, Some(window), now);
            }
            controller.recorder.handle_tick(now, 1);
            controller.save(now);
        }
        let (_, _, packets, is_complete) = controller.totals().remove(0);
        let expected = if has_exempt_traffic { (15_000, false) } else { (45_000, true) };
        assert_eq!((packets, is_complete), expected, "a lull of {lull} s");
    }
}
