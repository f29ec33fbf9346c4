use floodwall_model::{Class, ClassLimit, ClassSet, Epoch, Limit, Time, Volume};
use floodwall_wire::edge::{Dropped, Drops};
use ipnet::IpNet;
use redb::Database;

use crate::recorder::Recorder;
use crate::{Attack, Figure, Owner, Record, Search, Steps, TargetLimits, WindowCounts, store};

mod copying;
mod damage;
mod late;
mod restoring;

/// Not on a minute's boundary, so that the curves span two.
const START: Epoch = 1_800_000_050;

fn target() -> IpNet {
    "198.18.0.7/32".parse().unwrap()
}

fn packets(packets: u64) -> Volume {
    Volume { packets, bytes: 100 * packets }
}

fn owner(customer: &str, since: Epoch) -> Owner {
    Owner { customer: customer.into(), since: Time::start_of(since) }
}

/// Limits in packets a second, on a target whose filter stops everything.
fn limits(each: &[(ClassSet, u64)]) -> TargetLimits {
    let all = each.iter().map(|&(classes, pps)| ClassLimit { classes, limit: Limit { pps, bps: u64::MAX } });
    TargetLimits { all: all.collect(), stopped: ClassSet::ALL, overall: None }
}

fn attack(id: &str, began: Epoch, ended: Option<Epoch>) -> Attack {
    Attack {
        id: id.into(),
        target: target(),
        owner: owner("Acme", 0),
        later_owners: Vec::new(),
        are_owners_known: true,
        row: Some("198.18.0.0/16".parse().unwrap()),
        has_exempt_traffic: false,
        began_at: Time::start_of(began).plus_ms(400),
        ended_at: ended.map(Time::start_of),
        has_filter: true,
        limits: [(0, limits(&[(ClassSet::ALL, 1000)]))].into(),
        proved_at: Time::start_of(began).plus_ms(399),
        proof: Some(vec![(Class::Ntp, packets(1001))]),
        story: format!("{ended:?}"),
    }
}

fn drops(epoch: Epoch, count: u64) -> Drops {
    let dropped =
        Dropped { target: target(), rate: packets(count), backlog: packets(0), added: packets(count) };
    Drops { epoch, filters: vec![dropped], uncounted: Vec::new() }
}

/// A complete window, in which the routers saw nothing of the target.
fn whole() -> Option<WindowCounts> {
    Some(WindowCounts {
        is_complete: true,
        targets: [(target(), Vec::new())].into(),
        ..WindowCounts::default()
    })
}

struct Controller {
    recorder: Recorder,
    database: Database,
    /// The aggregators read the target.
    has_readings: bool,
    /// Its ledger is, so that it may save.
    is_current: bool,
    _folder: tempfile::TempDir,
}

impl Controller {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::create(folder.path().join("attacks")).unwrap();
        store::open(&database).unwrap();
        Self {
            recorder: Recorder::default(),
            database,
            has_readings: true,
            is_current: true,
            _folder: folder,
        }
    }

    fn restart(&mut self, now: Epoch) {
        self.recorder = Recorder::default();
        self.recorder.resume(store::open(&self.database).unwrap());
        self.recorder.handle_attack(&attack("r1", START, None), Time::start_of(now));
        (START - 2..START).for_each(|epoch| self.recorder.handle_window(epoch, whole(), now));
    }

    /// A flood of 5,000 packets a second for twenty seconds. Two edges drop it, and do not export what they drop.
    fn hear(&mut self, seconds: std::ops::Range<Epoch>) {
        for epoch in seconds {
            let flood = if epoch < START + 20 { 2500 } else { 0 };
            for _copy in 0..3 {
                let seen = [(Class::Udp, packets(10))];
                self.recorder.handle_reading(target(), epoch, &seen, true);
                self.recorder.handle_drops(&"edge-0".into(), &drops(epoch, flood));
                self.recorder.handle_drops(&"edge-1".into(), &drops(epoch, flood));
            }
            self.recorder.handle_window(epoch, whole(), START);
            self.recorder.handle_tick(epoch + 2, 2);
            self.save(epoch + 2);
        }
    }

    fn save(&mut self, now: Epoch) {
        if self.is_current {
            store::merge(&self.database, self.recorder.poll_records(Time::start_of(now))).unwrap();
        }
    }

    fn end(&mut self, at: Epoch) {
        self.recorder.handle_attack(&attack("r1", START, Some(at)), Time::start_of(at));
        self.save(at + 10);
    }

    fn get(&self, step: i64) -> Record {
        store::get(&self.database, "r1", &Steps { epochs: START..START + 80, step }, None).unwrap().unwrap()
    }

    fn ids(&self, search: Search) -> Vec<String> {
        let found = store::search(&self.database, &Search { limit: 10, ..search }).unwrap();
        found.iter().map(|record| record.head.id.to_string()).collect()
    }
}

fn throughout() -> Controller {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.hear(START..START + 80);
    controller.end(START + 80);
    controller
}

#[test]
fn an_ended_attack_keeps_its_true_peak_and_counts_each_copy_of_a_report_once() {
    let Record { head, details, curve } = throughout().get(1);
    assert_eq!((head.totals.peak, head.totals.volume()), (packets(5000), packets(100_000)));
    assert_eq!(head.totals.flood, Some((START, START + 19)));
    assert!(head.is_complete());
    assert_eq!(details.unwrap().edges["edge-1"].dropped, packets(50_000));
    assert_eq!(curve.0.len(), 80);
    assert_eq!(curve.0[&(START + 15)].dropped, Figure { volume: Some(packets(5000)), is_complete: true });
}

#[test]
fn drops_that_each_controller_missed_a_part_of_are_whole_or_marked_though_they_never_confer() {
    let [first, second] = [START + 5, START + 10].map(|missed| {
        let mut controller = Controller::new();
        controller.restart(START);
        controller.hear(START..missed);
        controller.hear(missed + 2..START + 80);
        controller.end(START + 80);
        controller.get(1)
    });
    let Record { head, .. } = first.merge(second);
    assert!(head.totals.dropped == packets(100_000) || !head.is_complete(), "short and complete");
}

/// Takes what another controller knows of the attack.
fn confer(controller: &mut Controller, peer: &Controller, now: Epoch) {
    let theirs = peer.recorder.unsaved(&["r1"].into_iter().collect(), Time::start_of(now));
    controller.recorder.raise_drops(&theirs["r1"]);
}

/// Three controllers, each of which misses two seconds. In the given seconds, one takes the sums of another.
fn missing_in_turn(missed: [Epoch; 3], conferences: &[(Epoch, usize, usize)]) -> Record {
    let mut all = [(); 3].map(|()| Controller::new());
    all.iter_mut().for_each(|controller| controller.restart(START));
    for second in 0..80 {
        for (controller, _) in all.iter_mut().zip(missed).filter(|(_, at)| !(*at..at + 2).contains(&second)) {
            controller.hear(START + second..START + second + 1);
        }
        for &(_, asker, peer) in conferences.iter().filter(|(at, ..)| *at == second) {
            let [asker, peer] = all.get_disjoint_mut([asker, peer]).unwrap();
            confer(asker, peer, START + second);
        }
    }
    all.iter_mut().for_each(|controller| controller.end(START + 80));
    all.iter().map(|controller| controller.get(1)).reduce(Record::merge).unwrap()
}

#[test]
fn drops_that_each_controller_missed_a_part_of_are_complete_only_if_they_conferred_in_between() {
    let Record { head, .. } = missing_in_turn([2, 9, 16], &[(4, 0, 1), (11, 1, 0), (18, 2, 0)]);
    assert_eq!((head.totals.dropped, head.is_complete()), (packets(100_000), true));
    let Record { head, curve, .. } = missing_in_turn([2, 9, 16], &[(18, 0, 1), (18, 1, 2), (18, 2, 0)]);
    assert_eq!((head.totals.dropped, head.is_complete()), (packets(90_000), false));
    assert!(curve.0[&(START + 25)].is_complete(), "the later seconds are known again");
}

#[test]
#[should_panic(expected = "short and complete")]
fn known_issue_drops_are_whole_or_marked_though_a_controller_reaches_only_one_that_missed_some_too() {
    let Record { head, .. } = missing_in_turn([2, 4, 16], &[(7, 0, 1)]);
    assert!(head.totals.dropped == packets(100_000) || !head.is_complete(), "short and complete");
}

#[test]
fn a_flood_of_four_seconds_is_recorded_as_four_seconds_of_traffic() {
    let mut controller = Controller::new();
    controller.restart(START);
    for epoch in START..START + 4 {
        controller.recorder.handle_reading(target(), epoch, &[(Class::Udp, packets(3000))], true);
    }
    controller.end(START + 80);
    let totals = controller.get(1).head.totals;
    assert_eq!((totals.flood_seconds(), totals.volume()), (Some(4), packets(12_000)));
}

#[test]
fn seconds_that_a_controller_missed_are_a_gap_until_a_peers_record_is_merged() {
    let mut restarted = Controller::new();
    restarted.restart(START);
    restarted.hear(START..START + 5);
    restarted.restart(START + 15);
    restarted.hear(START + 15..START + 80);
    restarted.end(START + 80);
    let (own, peer) = (restarted.get(1), throughout().get(1));
    assert!(!own.head.is_complete() && !own.curve.0.contains_key(&(START + 10)));
    assert!(own.head.totals.dropped.packets < 100_000);

    store::set_new(&restarted.database, false).unwrap();
    let news = |controller: &Controller| {
        store::news_among(&controller.database, vec![peer.head.clone()], |_| true).unwrap()
    };
    assert_eq!(news(&restarted).len(), 1);
    store::merge(&restarted.database, vec![peer.clone(), peer.clone()]).unwrap();
    assert_eq!(restarted.get(1), peer);
    assert_eq!(news(&restarted), []);
}

#[test]
fn drops_are_unknown_with_no_edge_counting_and_a_lower_bound_with_some() {
    let mut recorder = Recorder::default();
    recorder.handle_attack(&attack("r1", START, None), Time::start_of(START));
    let mut dropping = |epoch, reports: &[(&str, Drops)]| {
        reports.iter().for_each(|(edge, drops)| recorder.handle_drops(&(*edge).into(), drops));
        recorder.handle_tick(epoch + 2, 2);
        let Figure { volume, is_complete } = recorder.present(target(), "r1", epoch + 2).dropping;
        (volume.map(|volume| volume.packets), is_complete)
    };
    let blind = |epoch| Drops { epoch, filters: Vec::new(), uncounted: vec![target()] };
    let idle = |epoch| Drops { uncounted: Vec::new(), ..blind(epoch) };
    assert_eq!(dropping(START, &[("a", idle(START)), ("b", idle(START))]), (Some(0), true));
    assert_eq!(dropping(START + 1, &[("a", drops(START + 1, 7)), ("b", blind(START + 1))]), (Some(7), false));
    assert_eq!(dropping(START + 2, &[("a", blind(START + 2))]), (None, false));
    assert_eq!(dropping(START + 3, &[]), (None, false));
}

#[test]
fn the_present_is_measured_against_the_limit_that_was_crossed_and_then_grows_old() {
    let mut recorder = Recorder::default();
    let limits = [(0, limits(&[(Class::Syn.into(), 100)]))].into();
    let alert = Attack { has_filter: false, limits, ..attack("a1", START, None) };
    recorder.handle_attack(&alert, Time::start_of(START));
    assert_eq!(recorder.poll_window(START + 3), Some((START, vec![target()])));
    let targets = [(target(), vec![(Class::Syn, packets(320)), (Class::Udp, packets(900))])].into();
    recorder.handle_window(START, whole().map(|window| WindowCounts { targets, ..window }), START + 3);
    assert_eq!(recorder.present(target(), "a1", START + 3).load, Some(3.2));
    assert_eq!(recorder.present(target(), "a1", START + 10), Default::default());
}

#[test]
#[should_panic(expected = "a flood is shown as under its limit")]
fn known_issue_the_live_load_shows_a_second_vector() {
    let mut recorder = Recorder::default();
    let limits = [(0, limits(&[(Class::Ntp.into(), 100), (ClassSet::ALL, 1000)]))].into();
    recorder.handle_attack(&Attack { limits, ..attack("r1", START, None) }, Time::start_of(START));
    recorder.handle_reading(target(), START + 9, &[(Class::Syn, packets(4000))], true);
    let load = recorder.present(target(), "r1", START + 10).load.unwrap();
    assert!(load >= 1.0, "a flood is shown as under its limit");
}

#[test]
fn a_record_without_a_report_of_its_first_second_is_incomplete_but_its_later_seconds_are_complete() {
    let Record { head, curve, .. } = missing_in_turn([-1; 3], &[(3, 0, 1)]);
    assert_eq!((head.totals.dropped, head.is_complete()), (packets(95_000), false));
    assert!(curve.0[&(START + 10)].is_complete());
}

#[test]
fn a_reading_that_names_nothing_missing_is_complete_only_once_its_window_is() {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.recorder.handle_window(START, whole(), START);
    for epoch in START..START + 3 {
        controller.recorder.handle_reading(target(), epoch, &[], true);
    }
    controller.recorder.handle_window(START + 1, whole(), START);
    controller.recorder.is_lacking = true;
    assert!(!controller.recorder.present(target(), "r1", START + 4).seen.is_complete);
    controller.end(START + 3);
    let seconds = controller.get(1).curve.0.into_values();
    assert_eq!(seconds.map(|second| second.seen.is_complete).collect::<Vec<_>>(), [true, true, false]);
}

#[test]
fn a_long_step_shows_its_busiest_second_and_is_incomplete_if_any_is() {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.hear(START..START + 25);
    controller.hear(START + 26..START + 28);
    controller.recorder.handle_no_peers();
    controller.hear(START + 28..START + 80);
    controller.end(START + 80);
    let steps: Vec<_> = controller.get(16).curve.0.into_values().collect();
    assert_eq!(steps[1].offered(), Some(packets(5000)));
    assert_eq!(
        steps.iter().map(|step| step.is_complete()).collect::<Vec<_>>(),
        [true, false, true, true, true]
    );
}

#[test]
fn a_search_finds_what_overlaps_its_time_network_or_name_newest_first() {
    let mut controller = Controller::new();
    let elsewhere = Attack {
        target: "2001:db8::/48".parse().unwrap(),
        owner: owner("Other", 0),
        ..attack("r3", START + 200, Some(START + 300))
    };
    for attack in [attack("r1", START, None), attack("r2", START + 100, Some(START + 150)), elsewhere] {
        controller.recorder.handle_attack(&attack, Time::start_of(START + 400));
    }
    controller.save(START + 400);
    let any = Search::default;
    assert_eq!(controller.ids(any()), ["r3", "r2", "r1"]);
    assert_eq!(controller.ids(Search { from: Some(Time::start_of(START + 160)), ..any() }), ["r3", "r1"]);
    assert_eq!(
        controller.ids(Search { before: Some((Time::start_of(START + 100), "".into())), ..any() }),
        ["r1"]
    );
    assert_eq!(controller.ids(Search { within: "2001:db8::9/128".parse().ok(), ..any() }), ["r3"]);
    assert_eq!(controller.ids(Search { customer: Some("Acme".into()), ..any() }), ["r2", "r1"]);
    assert_eq!(controller.ids(Search { text: "oth".into(), ..any() }), ["r3"]);
}

#[test]
fn a_record_goes_by_the_age_of_its_end_alone() {
    let mut controller = throughout();
    let at = |offset| Time::start_of(START + offset);
    controller.recorder.handle_attack(&attack("r2", START + 5000, Some(START + 5100)), at(5200));
    controller.save(START + 5200);
    store::expire(&controller.database, at(79)).unwrap();
    assert_eq!(controller.ids(Search::default()), ["r2", "r1"]);
    store::expire(&controller.database, at(81)).unwrap();
    assert_eq!(controller.ids(Search::default()), ["r2"]);
    assert_eq!(store::expire(&controller.database, at(5101)).unwrap(), 0);
    assert_eq!(store::get(&controller.database, "r2", &Steps::default(), None).unwrap(), None);
}

#[test]
fn records_age_only_as_the_controller_runs_whatever_the_clock_says() {
    const DAY: Epoch = 86_400;
    let memory = redb::backends::InMemoryBackend::new();
    let (database, start) = (Database::builder().create_with_backend(memory).unwrap(), 20_000 * DAY);
    let age_to = |epoch| store::age_to(&database, Time::start_of(epoch), 1).unwrap();
    assert_eq!([age_to(start), age_to(start + 31 * DAY)], [None, None]);
    let last = (start..=start + DAY + 120).step_by(60).map(age_to).collect::<Vec<_>>().pop();
    assert_eq!(last, Some(Some(Time::start_of(start + 120))));
}

#[test]
fn a_database_is_new_through_restarts_until_it_has_been_filled() {
    let mut controller = Controller::new();
    for is_new in [true, false] {
        controller.restart(START);
        assert_eq!(store::is_new(&controller.database).unwrap(), is_new);
        store::set_new(&controller.database, false).unwrap();
    }
}

#[test]
fn records_stop_growing_only_when_they_are_large_and_their_disk_is_nearly_full() {
    const GIB: u64 = 1 << 30;
    let cases = [(GIB, 0), (500 * GIB, 3 * GIB), (3 * GIB, GIB)];
    assert_eq!(cases.map(|(held, free)| crate::upkeep::has_room(held, free)), [true, true, false]);
}
