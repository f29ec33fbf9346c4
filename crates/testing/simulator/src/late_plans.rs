//! A reload whose commits are held up, while collectors and replicas go on.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_api::traffic::Period;
use floodwall_controller::{Actor, Base, Deed, Files, Route};
use floodwall_fakes::World;
use floodwall_model::{Epoch, Plan, Role, Row};
use floodwall_sketch::{Breakdown, By, Key, Question, Scope};
use floodwall_wire::query::Status;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::old_folders::{
    QUIET_HOST, api, export, plan, set_running, simulate, sleep_until, stopped_cluster,
};

const RELOAD_MS: i64 = 20_000;
const STALL: Duration = Duration::from_secs(24);
const END: Epoch = 70;

/// Gives every row to another customer. The controllers' disks stall a while after that is asked for.
async fn hand_over(cluster: &Cluster, stall_after: Duration) {
    let controllers = cluster.names(|it| it.role == Role::Controller);
    let set_latency = |latency| controllers.iter().for_each(|it| cluster.world.set_disk_latency(it, latency));
    set_latency(Duration::from_millis(5));
    sleep_until(cluster, World::START.plus_ms(RELOAD_MS)).await;
    let rows = plan()
        .customers
        .rows()
        .iter()
        .map(|it| Row { customer: "bolt".into(), ..it.clone() })
        .collect::<Vec<_>>();
    let files = Files { base: Base::Any, ..Plan { customers: rows.into(), ..plan() }.into() };
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "reload", "");
    let stall = async {
        sleep(stall_after).await;
        set_latency(STALL);
        sleep(STALL / 2).await;
        set_latency(Duration::ZERO);
    };
    _ = tokio::join!(api(cluster).controller.reload(deed, files, Route::Forced), stall);
}

/// Each window as it is shown 4 s after its end: its status, and whose its traffic is.
async fn watch(cluster: &Cluster) -> BTreeMap<Epoch, (Status, Vec<Key>)> {
    let question =
        Question::rows(Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit: 9 });
    let mut shown = BTreeMap::new();
    for second in 16..END - 6 {
        sleep_until(cluster, World::START.plus_ms(1000 * second + 5000)).await;
        let epoch = World::START.epoch() + second;
        let view = api(cluster).traffic.ask(Period::Window(epoch), &question).await.unwrap();
        shown.insert(epoch, (view.status, view.answer.rows.into_iter().map(|(key, _)| key).collect()));
    }
    shown
}

/// Returns how many windows were partial, and whether the plan took effect only after the stall.
async fn assert_no_window_is_wrong(stall_after: Duration) -> (usize, bool) {
    let mut cluster = stopped_cluster();
    set_running(&mut cluster, &[Role::Controller, Role::Aggregator, Role::Collector], true);
    sleep_until(&cluster, World::START.plus_ms(4000)).await;
    let (shown, ..) = tokio::join!(
        watch(&cluster),
        export(&cluster, 8..END, QUIET_HOST, 1),
        hand_over(&cluster, stall_after)
    );
    let plans = api(&cluster).controller.plans().unwrap();
    for (epoch, (_, owners)) in shown.iter().filter(|(_, (status, _))| *status == Status::Complete) {
        let owner = Key::Customer(plans.at(*epoch).customers.rows()[0].customer.as_str().into());
        assert_eq!(*owners, [owner], "second {}, after {stall_after:?}", epoch - World::START.epoch());
    }
    assert_eq!(shown.values().last().unwrap().0, Status::Complete);
    let partial = shown.values().filter(|(status, _)| *status != Status::Complete).count();
    (partial, plans.newest().from > World::START.epoch() + RELOAD_MS / 1000 + STALL.as_secs() as Epoch)
}

#[test]
fn a_late_commit_costs_partial_windows_and_never_wrong_ones() {
    let outcomes = [0, 4, 8, 12, 16, 20, 25, 30, 40, 60, 500]
        .map(|ms| simulate(assert_no_window_is_wrong(Duration::from_millis(ms))));
    println!("{outcomes:?}");
    assert!(outcomes.iter().any(|(_, is_postponed)| *is_postponed), "the change itself was never late");
    assert!(
        outcomes.iter().any(|&(partial, is_postponed)| partial > 10 && !is_postponed),
        "its date never was"
    );
    assert_eq!(outcomes.last(), Some(&(0, false)), "a plan that comes in time costs nothing");
}
