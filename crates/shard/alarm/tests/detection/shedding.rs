//! What a replica or a collector sheds never narrows or widens a filter. Limits are worth 100.

use floodwall_model::Class::{Esp, Gre, Icmp, Tcp, Udp};
use ipnet::IpNet;

use crate::rig::*;
use crate::services::*;

/// What collectors read of each period at half speed.
const STRETCH_MS: i64 = 760;

fn host() -> IpNet {
    victim()[0].into()
}

fn one_length(length: u16) -> Vec<Kind> {
    vec![udp(1.0, HIGH, 9987, length..=length)]
}

/// How far collectors at half speed have read by some time.
fn read_by(ms: i64) -> i64 {
    ms - ms % PERIOD_MS / 2
}

fn ration(shard: &mut Shard, is_on: bool) {
    shard.detector.set_behind(is_on);
    shard.detector.set_rationed(is_on);
}

#[test]
fn between_holes_every_vector_of_a_mix_is_stopped_in_time_and_the_usual_protocol_is_spared() {
    for onset in (6000..6000 + PERIOD_MS).step_by(50) {
        let mut shard = shard().seeded(onset as u64);
        shard.stretch_ms = STRETCH_MS;
        let mut play = |class, pps, from| {
            shard.sample_at_random(&victim(), sample(victim()[0], class, START), pps, from..onset + 6000)
        };
        play(Tcp, 40e3, -3000);
        [Udp, Icmp, Gre, Esp].into_iter().for_each(|class| play(class, 50e3, onset));
        shard.play_until(read_by(onset + 2800));
        let ruled = shard.rules.get(&host()).copied().unwrap_or_default();
        assert!(
            [Udp, Icmp, Gre, Esp].iter().filter(|it| ruled.contains(**it)).count() >= 3,
            "from {onset}: {ruled:?}"
        );
        shard.play();
        assert!(shard.rules.len() == 1 && !shard.rules[&host()].contains(Tcp), "from {onset}");
    }
}

#[test]
fn between_holes_a_flood_that_changes_is_followed_in_time_and_never_let_through_again() {
    let shapes = [one_length(1200), vec![tcp(1.0, 10011, 0x02, 44..=44)], one_length(36)];
    for onset in (6000..6000 + PERIOD_MS).step_by(100) {
        let mut shard = shard().seeded(onset as u64);
        shard.stretch_ms = STRETCH_MS;
        let start = |nth: usize| onset + 5000 * nth as i64;
        shard.carry(&victim(), &voice(), 40.0, -2500..start(3));
        (0..3).for_each(|nth| shard.carry(&victim(), &shapes[nth], 200.0, start(nth)..start(nth + 1)));
        shard.play();
        for (nth, shape) in shapes.iter().enumerate() {
            let mut times = (read_by(start(nth) + 2800)..start(nth + 1)).step_by(200);
            assert!(
                times.all(|ms| shard.dropped(host(), shape, ms) >= 0.9),
                "{nth} from {onset}{}",
                shard.story()
            );
        }
        assert!(shard.dropped(host(), &voice(), start(3)) <= 0.06, "from {onset}{}", shard.story());
    }
}

#[test]
fn between_holes_floods_on_a_few_hosts_get_no_rule_for_their_subnet_and_a_subnets_own_does() {
    for onset in (4500..4500 + PERIOD_MS).step_by(100) {
        let mut shard = shard().seeded(onset as u64);
        shard.stretch_ms = STRETCH_MS;
        shard.send(&hosts("10.1.2.0/28"), Udp, 14 * 200, onset..onset + 5000);
        shard.send(&hosts("10.1.3.0/24"), Udp, 2000, onset..onset + 5000);
        shard.play_until(read_by(onset + 2800));
        assert_eq!(shard.rules.len(), 15, "from {onset}{}", shard.story());
        shard.play();
        assert!(shard.rules.len() == 15 && shard.rules.contains_key(&"10.1.3.0/24".parse().unwrap()));
    }
}

#[test]
fn no_second_with_a_hole_counts_as_heard() {
    let mut shard = shard();
    shard.stretch_ms = STRETCH_MS;
    shard.send(&victim(), Udp, 200, 0..9000);
    shard.play();
    assert!((0..6).all(|second| shard.detector.has_heard(0, START.epoch() + second) == Some(false)));
}

#[test]
fn rationed_replicas_divide_the_rows_and_each_takes_all_once_its_siblings_are_gone() {
    let victims = Vec::from_iter((0..30).flat_map(|nth| hosts(&format!("10.{nth}.2.3/32"))));
    let mut proved = Vec::new();
    for place in 0..3 {
        let mut shard =
            Shard::new((0..30).map(|nth| row(&format!("10.{nth}.0.0/16"), [100, 1000, 20_000])).collect());
        shard.detector.set_siblings([0, 1, 2].map(|other| other != place));
        shard.divides = place > 0;
        ration(&mut shard, true);
        shard.send(&victims, Tcp, 30 * 40, -3000..8000);
        shard.send(&victims, Udp, 30 * 200, 2000..8000);
        let own = targets(&shard.play_until(3000));
        assert!((6..=14).contains(&own.len()) && shard.play_until(5000).is_empty(), "{own:?}");
        assert_eq!(shard.detector.has_heard(0, START.epoch() + 2), Some(false));
        proved.extend(own);
        shard.detector.set_siblings([false; 3]);
        shard.play_until(8000);
        assert!(shard.rules.len() == 30 && shard.rules.values().all(|it| !it.contains(Tcp)));
    }
    proved.sort();
    proved.dedup();
    assert_eq!(proved.len(), 30);
}

#[test]
fn a_rationed_replica_takes_totals_of_a_siblings_flood_for_as_long_as_it_leaves_that() {
    let mut shard = shard();
    shard.detector.set_siblings([true; 3]);
    ration(&mut shard, true);
    shard.send(&hosts("10.1.3.0/24"), Udp, 2000, 0..15_000);
    assert_eq!(shard.play_until(1000), []);
    shard.set_rule("10.1.3.0/24".parse().unwrap(), Some(Udp.into()));
    shard.play_until(2500);
    let sums = shard.sums;
    shard.play_until(15_000);
    assert!(sums > 0 && shard.sums == sums, "{sums} sums, and then {}", shard.sums);
}

#[test]
fn a_flood_that_changed_under_a_wide_match_during_a_shortage_is_not_let_through_when_that_is_narrowed() {
    for (seed, is_replica) in (0..24).zip([false, true].into_iter().cycle()) {
        let mut shard = shard().seeded(seed);
        let (alike, apart) = (&voice()[..1], one_length(150));
        shard.carry(&victim(), &voice(), 40.0, -2500..20_000);
        shard.carry(&victim(), alike, 200.0, 6000..9000);
        shard.carry(&victim(), &apart, 200.0, 9000..20_000);
        ration(&mut shard, is_replica);
        shard.stretch_ms = if is_replica { PERIOD_MS } else { STRETCH_MS };
        shard.play_until(12_000);
        ration(&mut shard, false);
        shard.stretch_ms = PERIOD_MS;
        shard.play();
        let mut times = (read_by(11_800)..20_000).step_by(100);
        // No filter stops less of it than the wide one did, which must leave less than the limit.
        let least = shard.dropped(host(), &apart, 9000).min(0.85);
        assert!(240.0 * (1.0 - least) < 100.0, "{seed}{}", shard.story());
        assert!(times.all(|ms| shard.dropped(host(), &apart, ms) >= least), "{seed}{}", shard.story());
        assert!(shard.dropped(host(), &voice(), 20_000) <= 0.06, "{seed}{}", shard.story());
    }
}

#[test]
fn a_rationed_replica_gives_up_no_match_for_a_shape_that_its_flood_has_left_behind() {
    for seed in 0..5 {
        let mut shard = shard().seeded(seed);
        shard.carry(&victim(), &voice(), 40.0, -2500..16_000);
        shard.carry(&victim(), &one_length(1200), 200.0, 6000..8000);
        shard.carry(&victim(), &one_length(36), 200.0, 8000..16_000);
        shard.stale_ms = 200;
        ration(&mut shard, true);
        shard.play_until(11_000);
        ration(&mut shard, false);
        shard.play();
        let mut times = (9000..16_000).step_by(20);
        assert!(times.all(|ms| shard.dropped(host(), &one_length(36), ms) >= 0.9), "{}", shard.story());
    }
}

const ROW: &str = "10.1.0.0/16";

fn rationed_under_a_carpet(until_ms: i64) -> Shard {
    let mut shard = Shard::new(vec![row(ROW, [100, 1000, 50_000])]);
    shard.poll_ms = Some(20);
    ration(&mut shard, true);
    shard.send(&hosts(ROW), Udp, 100_000, 0..until_ms);
    shard
}

#[test]
fn a_rationed_replica_that_lags_judges_a_row_once_its_sums_are_in_or_a_collector_has_had_its_time() {
    for answer_ms in [1500, 60_000] {
        let mut shard = rationed_under_a_carpet(3000);
        (shard.stale_ms, shard.watch_ms[0]) = (1000, answer_ms);
        shard.play_until(1500);
        assert!(shard.detector.work() < 10_000, "{} shares", shard.detector.work());
        assert_eq!(targets(&shard.play_until(5000)), [ROW]);
    }
}

#[test]
fn a_rationed_replica_reads_the_alarms_of_a_dear_judgements_time_before_it_makes_another() {
    let mut shard = rationed_under_a_carpet(2000);
    let proved = (0..2000).step_by(20).find(|ms| !shard.play_until(*ms).is_empty()).unwrap();
    shard.paused = proved..proved + 9000;
    let before = shard.detector.work();
    shard.play_until(proved + 4000);
    assert_eq!(shard.detector.work(), before);
    shard.play_until(proved + 8000);
    assert!(shard.detector.work() > before, "it waits for ever");
}

#[test]
fn a_rationed_replica_gives_up_a_floods_totals_when_its_alarms_show_quiet_and_not_while_they_wait() {
    let mut shard = rationed_under_a_carpet(2000);
    shard.paused = 2000..13_000;
    shard.play_until(12_900);
    assert_eq!(shard.detector.whole_watch().totalled.len(), 1);
    shard.play_until(23_000);
    assert_eq!(shard.detector.whole_watch().totalled, []);
}

#[test]
fn a_rationed_replica_takes_over_the_carpet_of_a_sibling_that_is_gone_and_not_of_one_that_is_judging_it() {
    let watches_row =
        |shard: &Shard| shard.detector.whole_watch().start.iter().any(|(it, _)| it.to_string() == ROW);
    for is_gone in [false, true] {
        let mut shard = rationed_under_a_carpet(2500);
        shard.detector.set_siblings([true; 3]);
        shard.play_until(1000);
        shard.detector.set_siblings([false; 3]);
        shard.play_until(2500);
        assert!(!watches_row(&shard));
        shard.detector.set_siblings([!is_gone; 3]);
        assert_eq!(targets(&shard.play_until(6000)), Vec::from_iter(is_gone.then_some(ROW)));
        assert_eq!(watches_row(&shard), is_gone);
    }
}

#[test]
#[should_panic = "shares in one poll"]
fn known_issue_a_rationed_replica_judges_a_carpet_in_steps_that_hold_up_no_other_flood() {
    let mut shard = rationed_under_a_carpet(1000);
    for ms in (0..1000).step_by(20) {
        let before = shard.detector.work();
        shard.play_until(ms);
        // That is about a third of a second on a tenth of a core.
        assert!(
            shard.detector.work() - before <= 100_000,
            "{} shares in one poll",
            shard.detector.work() - before
        );
    }
}

#[test]
#[should_panic = "gets through"]
fn known_issue_between_holes_a_flood_is_stopped_in_time_even_if_its_first_stretch_falls_short() {
    for onset in (6000..6000 + PERIOD_MS).step_by(10) {
        let mut shard = shard().seeded(onset as u64);
        // The collectors read at four tenths of real time.
        shard.stretch_ms = 600;
        shard.carry(&victim(), &one_length(1200), 200.0, onset..onset + 3000);
        let read = onset + 3000 - (onset + 3000) % PERIOD_MS * 6 / 10;
        shard.play_until(read);
        assert!(shard.dropped(host(), &one_length(1200), read) >= 0.5, "the flood from {onset} gets through");
    }
}
