//! Deletion by age, through edits and restores of the plan.

use redb::Database;
use redb::backends::InMemoryBackend;

use super::*;

const END: Epoch = 86_400 + 180;
const TIME: Time = Time((END + 5) * 1000);
const ALL: [Epoch; 5] = [0, 60, 120, 180, 240];
const YOUNG: [Epoch; 2] = [180, 240];

fn start(name: &str, database: &Arc<Database>, is_writable: bool, plans: &[(Epoch, u32)]) -> Keeper {
    let mut keeper = Keeper::new(name.into(), 0, plan(1), Instant(0));
    let (store, contents) = Store::open(database.clone()).unwrap();
    keeper.handle_opened(store, contents, is_writable);
    keeper.date_start(TIME);
    tell_plans(&mut keeper, plans);
    keeper
}

/// A day of minutes would take a day's worth of syncs on a real file.
fn empty_disk() -> Arc<Database> {
    Database::builder().create_with_backend(InMemoryBackend::new()).unwrap().into()
}

fn disk_of_over_a_day() -> Arc<Database> {
    let database = empty_disk();
    let (store, _) = Store::open(database.clone()).unwrap();
    minutes_in(0..END).for_each(|start| store.save(start, &value(start), &plan(1)).unwrap());
    store.mark_filled().unwrap();
    database
}

fn oldest_on_disk(keeper: &Keeper) -> Vec<Epoch> {
    let store = keeper.view(TIME).store.unwrap();
    ALL.into_iter().filter(|start| store.read(*start).is_ok() || store.verify_index(*start).is_ok()).collect()
}

#[test]
fn expired_minutes_are_deleted_from_disk_and_not_fetched_back() {
    let mut keepers = [("a", true), ("b", false)]
        .map(|(name, is_writable)| start(name, &disk_of_over_a_day(), is_writable, &[(0, 1)]));
    run(&mut keepers, 5, TIME);
    assert_eq!(oldest_on_disk(&keepers[0]), YOUNG);
    assert_eq!(oldest_on_disk(&keepers[1]), ALL);
    assert!(!keepers[0].view(TIME).saved_elsewhere.overlaps(&span(0)));
}

#[test]
fn a_restored_plan_deletes_no_minute_and_an_operators_change_does() {
    let disks = [("a", disk_of_over_a_day()), ("b", empty_disk())];
    start("a", &disks[0].1, true, &[(10, 30), (20, 1), (30, 400)]).handle_tick(Instant(0), TIME);
    // A backup's plans, those with a later change of something else, and files that have become the first plan.
    for restored in [&[(10, 30), (20, 1)][..], &[(20, 1), (END, 1)], &[(END, 1)]] {
        let mut keepers = disks.each_ref().map(|(name, disk)| start(name, disk, true, restored));
        run(&mut keepers, 190, TIME);
        assert_eq!(keepers.each_ref().map(oldest_on_disk), [ALL; 2], "{restored:?}");
    }
    // `a` was away for the change, and still has the plan from before it.
    let mut keepers =
        [start("a", &disks[0].1, true, &[(30, 400)]), start("b", &disks[1].1, true, &[(30, 400), (40, 1)])];
    run(&mut keepers, 3, TIME);
    assert_eq!(oldest_on_disk(&keepers[0]), ALL);
    let mut keepers = disks.each_ref().map(|(name, disk)| start(name, disk, true, &[(50, 1)]));
    run(&mut keepers, 3, TIME);
    assert_eq!(oldest_on_disk(&keepers[0]), YOUNG);
}
