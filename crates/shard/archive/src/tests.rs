//! The store and its repair, on real files.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Count, Epoch, Instant, NodeName, Plan, Plans, Policy, Time, Volume};
use floodwall_sketch::Snapshot;
use floodwall_wire::minutes::{Ballot, Exchange, Inventory, Step};
use floodwall_wire::query::{Backing, Peak, Standing, Status, Subject, minutes_in};
use floodwall_wire::routing::{Routing, Versions};

use crate::keeper::{Input, Keeper};
use crate::minute::{Draft, Minute, span};
use crate::pledges::PLEDGED_FOR;
use crate::store::Store;
use crate::sums::{Sums, WindowCounts};

mod full;
mod retention;

const NAMES: [&str; 3] = ["a", "b", "c"];

pub(crate) fn plan(retention_days: u32) -> Arc<Plan> {
    let (customers, policy) = (Vec::new().into(), Policy { retention_days, ..Policy::default() });
    Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy }.into()
}

fn value(start: Epoch) -> bytes::Bytes {
    minute(start).into_candidate().value
}

fn minute(start: Epoch) -> Minute {
    let second = Standing {
        precision_ms: None,
        backing: Backing::Confirmed,
        edition: 0,
        status: Status::Complete,
        missing: Vec::new(),
        revised: false,
        shards: 1,
        routing: Routing::of_window(start, Versions { oldest: 1, newest: 2 }),
        total: Count::ZERO,
    };
    let counts = WindowCounts {
        epoch: start,
        version: 0,
        total: Count::ZERO,
        at_rest: true,
        counts: Snapshot::default(),
    };
    Minute::render(
        &Draft {
            start,
            made_at: Time(0),
            shards: 1,
            plans: Vec::new(),
            open: false,
            seconds: vec![(second, counts)],
            was_undone: false,
            absent: None,
            merged: Default::default(),
        },
        &Sums::default(),
    )
}

fn keeper(folder: &Path, name: &str, time: Time) -> Keeper {
    let mut keeper = undated_keeper(folder, name);
    keeper.date_start(time);
    keeper
}

fn undated_keeper(folder: &Path, name: &str) -> Keeper {
    let mut keeper = Keeper::new(name.into(), 0, plan(1), Instant(0));
    let (store, contents) =
        Store::open(Arc::new(redb::Database::create(folder.join(name)).unwrap())).unwrap();
    keeper.handle_opened(store, contents, true);
    tell_plans(&mut keeper, &[(0, 1)]);
    keeper
}

/// Each plan's first window and its days of retention, oldest first.
fn tell_plans(keeper: &mut Keeper, plans: &[(Epoch, u32)]) {
    let mut each = (1..)
        .zip(plans)
        .map(|(version, &(from, days))| Arc::new(Plan { version, from, ..Plan::clone(&plan(days)) }));
    let mut plans = Plans::new(each.next().unwrap());
    each.for_each(|plan| plans.push(plan));
    keeper.handle(Input::Plans { replicas: NAMES.map(NodeName::from).into(), plans }, Instant(0));
}

fn give(keeper: &mut Keeper, start: Epoch, value: bytes::Bytes) {
    keeper
        .handle(Input::Sibling("c".into(), Exchange::Saved { start, value, superseded: false }), Instant(0));
}

fn peaks(keeper: &Keeper, epochs: std::ops::Range<Epoch>) -> Vec<Peak> {
    let view = keeper.view(Time(0));
    let starts: Vec<_> = minutes_in(epochs).filter(|start| view.inventory.saved.contains(start)).collect();
    view.store.unwrap().peaks(&starts, &plan(1), &mut drop).unwrap().rows
}

/// Runs `a` and `b`, with `c` down.
fn run(keepers: &mut [Keeper; 2], seconds: u64, time: Time) {
    for second in 0..seconds {
        let now = Instant(0) + Duration::from_secs(second);
        for (from, to) in [(0, 1), (1, 0)] {
            keepers[from].handle_tick(now, time);
            while let Some((name, exchange)) = keepers[from].poll_send(now) {
                if *name == *NAMES[to] {
                    keepers[to].handle(Input::Sibling(NAMES[from].into(), exchange), now);
                }
            }
        }
    }
}

#[test]
fn a_minute_that_rots_on_disk_is_found_and_fetched_again_unasked() {
    let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(600));
    for name in ["a", "b"] {
        give(&mut keeper(folder.path(), name, time), 60, value(60));
    }
    rot(folder.path(), &value(60), 3);

    let mut keepers = ["a", "b"].map(|name| keeper(folder.path(), name, time));
    assert!(keepers[0].view(time).store.unwrap().read(60).is_err());
    run(&mut keepers, 15, time);
    let view = keepers[0].view(time);
    assert_eq!((view.damaged, view.store.unwrap().read(60).unwrap().0), (1, value(60)));
}

#[test]
fn bytes_that_are_damaged_or_of_another_minute_are_not_saved() {
    let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(600));
    let mut keeper = keeper(folder.path(), "a", time);
    give(&mut keeper, 60, value(120));
    give(&mut keeper, 60, value(60).slice(1..));
    let view = keeper.view(time);
    assert!(view.inventory.saved.is_empty() && view.failure.is_none());
}

#[test]
fn peaks_cover_exactly_the_minutes_asked_for_whether_or_not_they_fill_an_hour() {
    let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(9000));
    let mut keeper = keeper(folder.path(), "a", time);
    for (start, packets) in [(3540, 9), (3600, 2), (5400, 5), (7140, 3), (7200, 7)] {
        let (mut minute, most) = (minute(start), Volume { packets, bytes: 0 });
        let row = "10.0.0.0/8".parse().unwrap();
        minute.peaks.push(Peak { customer: "acme".into(), row, host: most, subnet: most, prefix: most });
        give(&mut keeper, start, minute.into_candidate().value);
    }
    for (starts, most) in [(3600..7200, 5), (3600..5400, 2), (5460..7200, 3), (3600..7260, 7), (1..9000, 9)] {
        assert_eq!(peaks(&keeper, starts)[0].host.packets, most);
    }
}

#[test]
fn a_replica_vouches_for_a_minute_only_once_it_knows_that_it_started_before_its_end() {
    let folder = tempfile::tempdir().unwrap();
    let mut keeper = undated_keeper(folder.path(), "a");
    let vouches = |keeper: &mut Keeper, round| {
        let prepare = Exchange::Agree(600, Step::Prepare(Ballot { round, proposer: 1 }));
        keeper.handle(Input::Sibling("b".into(), prepare), Instant(0) + PLEDGED_FOR);
        match keeper.poll_send(Instant(0)) {
            Some((_, Exchange::Agree(_, Step::Promise(promise)))) => promise.remembers,
            other => panic!("{other:?}"),
        }
    };
    assert!(!vouches(&mut keeper, 1));
    keeper.date_start(Time::start_of(659));
    assert!(vouches(&mut keeper, 2));
    keeper.date_start(Time::start_of(7200));
    assert!(!vouches(&mut keeper, 3));
}

#[test]
fn a_saved_minute_and_its_point_say_how_it_was_routed() {
    let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(600));
    let mut keeper = keeper(folder.path(), "a", time);
    give(&mut keeper, 60, value(60));
    let store = keeper.view(time).store.unwrap();
    assert_ne!(minute(60).routing, Routing::default());
    assert_eq!(store.read(60).unwrap().1.routing, minute(60).routing);
    assert_eq!(store.series(&Subject::Carrier, &[60], &mut drop).unwrap()[0].routing, minute(60).routing);
}

/// Flips a bit `offset` bytes into each place in `a`'s file that holds `bytes`.
fn rot(folder: &Path, bytes: &[u8], offset: usize) {
    let mut file = std::fs::read(folder.join("a")).unwrap();
    let places: Vec<_> = (0..file.len()).filter(|at| file[*at..].starts_with(bytes)).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file[at + offset] ^= 1);
    std::fs::write(folder.join("a"), file).unwrap();
}

#[test]
fn a_minute_under_a_damaged_key_is_fetched_again_and_not_listed_twice() {
    let (folder, start) = (tempfile::tempdir().unwrap(), 1_800_000_000);
    let time = Time::start_of(start + 600);
    for name in ["a", "b"] {
        give(&mut keeper(folder.path(), name, time), start, value(start));
    }
    rot(folder.path(), &start.to_le_bytes(), 0);
    let mut keepers = ["a", "b"].map(|name| keeper(folder.path(), name, time));
    run(&mut keepers, 5, time);
    let view = keepers[0].view(time);
    assert_eq!(Vec::from_iter(view.inventory.saved), [span(start)]);
    assert_eq!(view.store.unwrap().series(&Subject::Carrier, &[start], &mut drop).unwrap().len(), 1);
}

#[test]
fn a_file_that_has_lost_a_table_is_damaged_as_a_whole() {
    let folder = tempfile::tempdir().unwrap();
    give(&mut keeper(folder.path(), "a", Time(0)), 60, value(60));
    rot(folder.path(), b"hourly_peaks", 8);
    let database = redb::Database::create(folder.path().join("a")).unwrap();
    assert!(matches!(Store::open(Arc::new(database)), Err(redb::Error::Corrupted(_))));
}

#[test]
fn a_file_that_proves_corrupt_in_use_is_given_up_and_one_on_a_full_disk_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let full = redb::Error::Io(std::io::ErrorKind::StorageFull.into());
    for (error, given_up) in [(redb::Error::Corrupted("a system table".into()), true), (full, false)] {
        let mut keeper = keeper(folder.path(), "a", Time(0));
        keeper.fail(&error.into());
        assert_eq!((keeper.is_closed(), keeper.take_suspicion()), (true, given_up));
    }
}

#[test]
fn an_empty_replica_has_caught_up_only_once_it_has_all_that_either_sibling_has() {
    let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(600));
    let mut keeper = undated_keeper(folder.path(), "a");
    let is_caught_up = |keeper: &mut Keeper, ends: [Epoch; 2]| {
        for (name, end) in ["b", "c"].into_iter().zip(ends) {
            let inventory = Inventory { saved: std::iter::once(0..end).collect(), ..Inventory::default() };
            keeper.handle(Input::Sibling(name.into(), Exchange::Inventory(inventory)), Instant(0));
        }
        keeper.handle_tick(Instant(0), time);
        keeper.view(time).caught_up
    };
    assert!(!is_caught_up(&mut keeper, [60, 120]), "before it has true time");
    keeper.date_start(time);
    assert!(!is_caught_up(&mut keeper, [60, 120]));
    assert!(!is_caught_up(&mut keeper, [120, 120]));
    give(&mut keeper, 0, value(0));
    assert!(!is_caught_up(&mut keeper, [60, 120]));
    give(&mut keeper, 60, value(60));
    assert!(is_caught_up(&mut keeper, [60, 120]));
}

#[test]
fn an_hours_peaks_keep_each_name_of_a_row_in_whatever_order_its_minutes_came() {
    for order in [[0, 1], [1, 0]] {
        let folder = tempfile::tempdir().unwrap();
        let mut keeper = keeper(folder.path(), "a", Time::start_of(9000));
        for (start, customer, packets) in order.map(|at| [(3600, "acme", 1), (3660, "acme-corp", 50)][at]) {
            let (mut minute, most) = (minute(start), Volume { packets, bytes: 0 });
            let (customer, row) = (customer.into(), "10.0.0.0/8".parse().unwrap());
            minute.peaks.push(Peak { customer, row, host: most, subnet: most, prefix: most });
            give(&mut keeper, start, minute.into_candidate().value);
        }
        let found: Vec<_> = peaks(&keeper, 3600..7200).iter().map(|peak| peak.host.packets).collect();
        assert_eq!(found, [1, 50]);
    }
}

#[test]
fn the_first_version_of_a_minute_takes_the_place_of_one_that_empty_replicas_saved() {
    let version = |start, made_at, packets| {
        let (mut minute, most) = (minute(start), Volume { packets, bytes: 0 });
        let row = "10.0.0.0/8".parse().unwrap();
        minute.peaks.push(Peak { customer: "acme".into(), row, host: most, subnet: most, prefix: most });
        (minute.merit.packets, minute.notes.as_mut().unwrap().made_at) = (packets, Time(made_at));
        minute.into_candidate().value
    };
    for (restored, again) in [(0, 5), (1, 5), (0, 50)] {
        let (folder, time) = (tempfile::tempdir().unwrap(), Time::start_of(9000));
        for (place, name) in ["a", "b"].into_iter().enumerate() {
            let mut keeper = keeper(folder.path(), name, time);
            for start in (3600..4020).step_by(60) {
                let is_second = place != restored && [3720, 3960].contains(&start);
                let value = if is_second { version(start, 2, again) } else { version(start, 1, 30) };
                give(&mut keeper, start, value);
            }
        }
        let mut keepers = ["a", "b"].map(|name| keeper(folder.path(), name, time));
        run(&mut keepers, 5, time);
        for keeper in &keepers {
            for start in [3720, 3960] {
                let view = keeper.view(time);
                assert_eq!(view.store.unwrap().read(start).unwrap().0, version(start, 1, 30));
                assert_eq!(view.inventory.superseded.contains(&start), again > 30);
            }
            assert_eq!(peaks(keeper, 3600..7200)[0].host.packets, 30);
        }
    }
}
