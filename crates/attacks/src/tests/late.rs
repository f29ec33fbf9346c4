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
            for epoch in [now - 1, now - lag].into_iter().filter(|epoch| *epoch >= START) {
                self.recorder.handle_reading(target(), epoch, &seen(target(), epoch), true);
            }
            self.recorder.handle_drops(&"edge".into(), &drops(now - 1, 0));
            while let Some((epoch, targets)) = self.recorder.poll_window(now) {
                let targets = targets.into_iter().map(|target| (target, seen(target, epoch))).collect();
                let window = WindowCounts { is_complete: epoch + lag < now, is_lacking: false, targets };
                self.recorder.handle_window(epoch, Some(window), now);
            }
            self.recorder.handle_tick(now, 1);
            self.save(now);
        }
    }

    fn tell(&mut self, attack: &Attack, now: Epoch) {
        self.recorder.handle_attack(attack.clone(), Time::start_of(now));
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
        let proof = Some((Time::start_of(onset + 1), vec![(Class::Udp, packets(1001))]));
        let attack = Attack { has_filter, proof, ..attack("r1", START, None) };
        controller.tell(&attack, START);
        controller.run(START..START + 40, lag, &floods);
        assert!(lag < 10 || !controller.totals()[0].3, "complete too soon, {lag} s late");
        controller.run(START + 40..START + 150, lag, &floods);
        controller.tell(&ended(&attack, START + 150), START + 150);
        controller.run(START + 150..START + 280, lag, &floods);
        assert_eq!(controller.totals(), [("Acme".into(), Some(90), 450_000, true)], "{has_filter}, {lag} s");
        assert!(controller.recorder.unsaved("r1", Time(0)).is_none());
    }
}

#[test]
fn a_flood_is_followed_back_from_the_second_that_proved_it_to_its_onset_if_that_is_in_sight() {
    for (onset, expected) in [(START - 30, (Some(40), 200_000, true)), (0, (Some(10), 50_000, false))] {
        let (mut controller, floods) = (Controller::new(), [(target(), onset..START + 10, 5000)]);
        let proof = Some((Time::start_of(START).plus_ms(400), vec![(Class::Udp, packets(1001))]));
        let attack = Attack { proof, ..attack("r1", START, None) };
        controller.tell(&attack, START);
        controller.run(START..START + 70, 1, &floods);
        controller.tell(&ended(&attack, START + 70), START + 70);
        controller.run(START + 70..START + 90, 1, &floods);
        let (_, seconds, packets, is_complete) = controller.totals().remove(0);
        assert_eq!((seconds, packets, is_complete), expected);
    }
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
        let row = acme.row.map(|(row, _)| (row, Time::start_of(START + 30)));
        let bolt = Attack { customer: "Bolt".into(), row, ..acme.clone() };
        controller.tell(&acme, START);
        controller.run(START..START + 29, 1, &floods);
        controller.tell(&bolt, START + 29);
        controller.run(START + 29..START + 100, 1, &floods);
        // After a restart the ledger's history is told again, with the last owner's name.
        for now in [START + 100, START + 120] {
            controller.recorder = Recorder::default();
            controller.recorder.resume(store::open(&controller.database).unwrap());
            controller.tell(&ended(&bolt, START + 100), now);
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
fn a_rules_record_does_not_begin_with_a_trusted_transfer_of_another_kind() {
    let mut controller = Controller::new();
    controller.tell(&attack("r1", START, None), START);
    for now in START..START + 20 {
        while let Some((epoch, _)) = controller.recorder.poll_window(now) {
            let backup = (epoch >= START - 20).then_some((Class::Tcp, packets(8000)));
            let flood = (epoch >= START - 3).then_some((Class::Ntp, packets(3000)));
            let targets = [(target(), backup.into_iter().chain(flood).collect())].into();
            let window = WindowCounts { is_complete: true, is_lacking: false, targets };
            controller.recorder.handle_window(epoch, Some(window), now);
        }
        controller.save(now);
    }
    assert_eq!(controller.totals(), [("Acme".into(), Some(4), 12_000, false)]);
}

#[test]
fn a_record_leaves_the_seconds_of_its_targets_previous_record_alone() {
    // After the longer pause the first record has been closed.
    for pause in [1, 30] {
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
