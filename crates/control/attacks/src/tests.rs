use floodwall_model::{Bounds, Epoch, Time};
use redb::Database;

use self::rig::*;
use crate::recorder::Sources;
use crate::{Record, Search, Steps, store};

mod copying;
mod damage;
mod recording;
mod restoring;
mod rig;
mod wide;

#[test]
fn a_search_for_a_names_holder_finds_nothing_that_only_a_lost_history_knew() {
    let mut controller = throughout();
    controller.add("r2", START + 100..START + 150);
    controller.add("r3", START + 200..START + 300);
    let found = |from, to| {
        let (holder, forgotten) = (Some(Default::default()), vec![(START + from, START + to)]);
        let held = floodwall_controller::Holding { holder, forgotten, ..Default::default() };
        controller.ids(Search { held, ..Search::default() })
    };
    assert_eq!(found(90, 210), ["r3", "r1"], "one that outlasts the restore is shown");
    assert_eq!(found(110, 400), ["r2", "r1"], "and so is one that the backup had");
}

#[test]
fn a_search_finds_what_overlaps_its_time_network_name_or_id_newest_first() {
    let mut controller = throughout();
    controller.add("r2", START + 100..START + 150);
    controller.replan(START + 190, "Other", 1000);
    controller.add("r3", START + 200..START + 300);
    let any = Search::default;
    assert_eq!(controller.ids(any()), ["r3", "r2", "r1"]);
    assert_eq!(controller.ids(Search { from: Some(Time::start_of(START + 90)), ..any() }), ["r3", "r2"]);
    let before = Some((Time::start_of(START + 100), "".into()));
    assert_eq!(controller.ids(Search { before, ..any() }), ["r1"]);
    assert_eq!(controller.ids(Search { within: "198.18.0.0/24".parse().ok(), ..any() }).len(), 3);
    assert_eq!(controller.ids(Search { within: "198.18.1.0/24".parse().ok(), ..any() }).len(), 0);
    assert_eq!(controller.ids(Search { customer: Some("Acme".into()), ..any() }), ["r2", "r1"]);
    assert_eq!(controller.ids(Search { text: "oth".into(), ..any() }), ["r3"]);
    assert_eq!(controller.ids(Search { text: "r2".into(), ..any() }), ["r2"]);
}

#[test]
fn a_record_goes_by_the_age_of_its_end_alone() {
    let mut controller = throughout();
    let at = |offset| Time::start_of(START + offset);
    controller.add("r2", START + 5000..START + 5100);
    store::expire(&controller.database, at(79)).unwrap();
    assert_eq!(controller.ids(Search::default()), ["r2", "r1"]);
    store::expire(&controller.database, at(81)).unwrap();
    assert_eq!(controller.ids(Search::default()), ["r2"]);
    assert_eq!(store::expire(&controller.database, at(5110)).unwrap().1, 0);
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
    let controller = Controller::new();
    for is_new in [true, false] {
        assert_eq!(store::mending(&controller.database, store::is_new).unwrap(), Some(is_new));
        store::set_new(&controller.database, false).unwrap();
    }
}
