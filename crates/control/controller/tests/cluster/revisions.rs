//! Every change to the files is a revision, dated by true time, whether or not it changes the plan.

use std::time::Duration;

use floodwall_controller::{Base, Error, Files, Handle, PackedTexts, Rejection, Reloaded, Route};
use floodwall_model::{ClassSet, Plan};
use floodwall_rules::{Block, Command};
use tokio::time::sleep;

use crate::harness::{CONTROLLERS, Cluster, EDGE, host, plan};
use crate::plans::{deed, force};

const HOUR_MS: i64 = 3_600_000;

fn noted(note: &str, base: Base) -> Files {
    Files { plan: plan("acme"), base, texts: Some(PackedTexts::new("", note)) }
}

async fn note(controller: &Handle, note: &str, based_on: u64) -> Result<Reloaded, Error> {
    controller.reload(deed("reload"), noted(note, Base::Version(based_on)), Route::Checked).await
}

fn note_in_force(controller: &Handle) -> String {
    let [_, note] = controller.registry(|it| it.revision().unwrap().texts.as_ref().unwrap().unpack());
    note
}

#[tokio::test(start_paused = true)]
async fn a_note_has_its_own_number_and_audit_line_and_no_older_files_undo_it() {
    let cluster = Cluster::running(1).await;
    let controller = &cluster.controllers["c0"];
    let first = controller.registry(|registry| registry.digest());
    let noted_first = note(controller, "call first", 1).await.unwrap();
    assert_eq!((noted_first.version, noted_first.changed), (2, true));
    controller.catch_up().await.unwrap();
    assert_eq!(controller.access(|access| access.log().next().unwrap().subject.clone()), "plan 2");
    assert!(!note(controller, "call first", 1).await.unwrap().changed, "a retry succeeds");

    assert_eq!(note(controller, "mail first", 1).await, Err(Rejection::Stale(2).into()));
    let older = Files { base: Base::Digest(first), ..plan("bolt").into() };
    assert_eq!(
        controller.reload(deed("reload"), older, Route::Checked).await,
        Err(Rejection::Stale(2).into())
    );
    assert_eq!(note_in_force(controller), "call first");
}

#[tokio::test(start_paused = true)]
async fn notes_make_no_plan_for_the_nodes_and_use_up_no_room() {
    let cluster = Cluster::running(1).await;
    let controller = &cluster.controllers["c0"];
    for version in 1..400 {
        note(controller, &version.to_string(), version).await.unwrap();
    }
    assert_eq!(controller.plans().unwrap().iter().count(), 1);
    assert_eq!(force(controller, plan("bolt")).await.unwrap().version, 401);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(controller.roster().get(EDGE).unwrap().plan, Some(401));
}

#[tokio::test(start_paused = true)]
async fn a_note_counts_after_a_restart_only_if_it_is_based_on_the_files_in_force() {
    let mut cluster = Cluster::running(1).await;
    let second = note(&cluster.controllers["c0"], "second", 1).await.unwrap().digest;
    for (text, in_force) in [("third", "third"), ("beside the third", "third")] {
        cluster.files.values_mut().for_each(|files| *files = noted(text, Base::Digest(second)));
        cluster.restart_controllers().await;
        assert_eq!(note_in_force(&cluster.controllers["c1"]), in_force);
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_has_just_started_does_not_date_a_plan_by_its_own_clock() {
    let mut cluster = Cluster::running(1).await;
    CONTROLLERS.into_iter().for_each(|name| cluster.kill(name));
    cluster.start("c0").await;
    cluster.start("c1").await;
    sleep(Duration::from_secs(8)).await;
    // Neither has heard the third's clock, so the follower waits for it after a start, and could commit meanwhile.
    let follower = if cluster.roles()[0] == "c0" { "c1" } else { "c0" };
    cluster.kill(follower);
    cluster.world.step_clock(follower, HOUR_MS);
    cluster.start(follower).await;
    let controller = &cluster.controllers[follower];
    while controller.catch_up().await.is_err() {}
    assert!(!controller.has_true_time());
    let reloaded = force(controller, plan("bolt")).await.unwrap();
    assert!(reloaded.from - cluster.world.now().epoch() < 10, "it is dated by the wrong clock");
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_wrong_clocks_dated_holds_up_no_later_one() {
    let cluster = Cluster::running(1).await;
    for (step_ms, customer) in [(HOUR_MS, "bolt"), (-HOUR_MS, "cirrus")] {
        CONTROLLERS.into_iter().for_each(|name| cluster.world.step_clock(name, step_ms));
        sleep(Duration::from_secs(20)).await;
        let controller = &cluster.controllers["c0"];
        let reloaded = force(controller, plan(customer)).await.unwrap();
        assert!(reloaded.from - controller.now().epoch() < 10);
    }
}

#[tokio::test(start_paused = true)]
async fn the_budget_cannot_fall_below_the_operators_rules() {
    let mut cluster = Cluster::running(1).await;
    let with_budget = |budget| {
        let mut plan: Plan = plan("acme");
        plan.policy.budget = budget;
        plan
    };
    let controller = cluster.controllers["c0"].clone();
    for last in 1..=3 {
        let block = Block::new(host(last), ClassSet::ALL, None, "operator");
        controller.command(Command::Block(block)).await.unwrap();
    }
    assert_eq!(force(&controller, with_budget(2)).await, Err(Rejection::BudgetTooLow(3).into()));
    drop(controller);
    cluster.files.values_mut().for_each(|files| *files = with_budget(2).into());
    cluster.restart_controllers().await;
    let controller = &cluster.controllers["c0"];
    assert_eq!(controller.registry(|registry| (registry.version(), registry.ignored().count())), (1, 3));
    force(controller, with_budget(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_budget_cannot_fall_below_the_rules_in_force_during_a_pause() {
    let (cluster, mut lower) = (Cluster::running(1).await, plan("acme"));
    lower.policy.budget = 1;
    for last in [4, 5] {
        cluster.flood(host(last));
    }
    sleep(Duration::from_secs(3)).await;
    let controller = &cluster.controllers["c0"];
    controller.command(Command::Pause(true)).await.unwrap();
    assert_eq!(force(controller, lower.clone()).await, Err(Rejection::BudgetTooLowInPause(2).into()));
    controller.command(Command::Pause(false)).await.unwrap();
    force(controller, lower).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_number_of_an_abandoned_plan_is_no_base_though_the_restored_plan_only_moved_rows() {
    let mut cluster = Cluster::running(1).await;
    cluster.controllers["c0"].move_rows(1, Vec::new()).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let backup = cluster.world.disk_image("c0");
    force(&cluster.controllers["c0"], plan("bolt")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster.restore(backup).await;
    sleep(Duration::from_secs(5)).await;
    let controller = &cluster.controllers["c0"];
    assert_eq!(
        note(controller, "abandoned", 3).await,
        Err(Rejection::Stale(controller.registry(|it| it.version())).into())
    );
    assert!(note(controller, "restored", 1).await.is_ok(), "the files of the first plan are in force");
}
