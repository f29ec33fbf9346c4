use std::time::Duration;

use floodwall_controller::{
    Actor, Base, Deed, Denial, Error, Files, Handle, PackedTexts, Rejection, Reloaded, Route, Token,
    Unavailable,
};
use floodwall_fakes::{Conditions, DiskImage};
use floodwall_model::{Place, Plan, Privilege};
use floodwall_rules::Command;
use tokio::time::{sleep, timeout};

use crate::harness::{CONTROLLERS, Cluster, EDGE, plan};

pub(crate) fn deed(action: &str) -> Deed {
    Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, action, "")
}

pub(crate) async fn force(controller: &Handle, plan: Plan) -> Result<Reloaded, Error> {
    controller.reload(deed("reload"), Files { base: Base::Any, ..plan.into() }, Route::Forced).await
}

/// Writes files on a controller's machine, edited from those of the plan in force.
fn write(cluster: &mut Cluster, controller: &'static str, plan: Plan) {
    let base = Base::Digest(cluster.controllers["c0"].registry(|registry| registry.digest()));
    cluster.files.insert(controller, Files { base, ..plan.into() });
}

/// Checks the newest plan on every controller, and at the edge.
#[track_caller]
fn assert_plan(cluster: &Cluster, version: u64, customer: &str) {
    for handle in cluster.controllers.values() {
        let plans = handle.plans().unwrap();
        assert_eq!(
            (plans.newest().version, &*plans.newest().customers.rows()[0].customer),
            (version, customer)
        );
        assert_eq!(handle.roster().get(EDGE).unwrap().plan, Some(version));
    }
}

async fn reloaded_to_bolt() -> Cluster {
    let cluster = Cluster::running(1).await;
    force(&cluster.controllers[cluster.roles()[1]], plan("bolt")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn reload_reaches_every_node_before_it_takes_effect_and_a_repeat_changes_nothing() {
    let cluster = Cluster::running(1).await;
    let follower = &cluster.controllers[cluster.roles()[1]];
    let reloaded = force(follower, plan("bolt")).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    assert!(reloaded.changed && reloaded.from > cluster.world.now().epoch());
    assert_plan(&cluster, 2, "bolt");
    let again = force(follower, plan("bolt")).await.unwrap();
    assert_eq!((again.version, again.changed), (2, false));
}

#[tokio::test(start_paused = true)]
async fn moved_rows_outlast_a_restart_and_a_reload_and_make_no_files_stale() {
    let mut cluster = Cluster::running(1).await;
    let row = plan("acme").customers.rows()[0].prefix;
    let cut = || vec![Place::whole(row, 0).dealt(2, 1)];
    for version in [1, 2] {
        let moved = cluster.controllers["c0"].move_rows(version, cut()).await.unwrap();
        assert!(moved.from > cluster.world.now().epoch());
    }
    assert_eq!(cluster.controllers["c0"].move_rows(2, cut()).await, Err(Rejection::Stale(3).into()));
    cluster.restart_controllers().await;
    sleep(Duration::from_secs(5)).await;
    assert_plan(&cluster, 3, "acme");
    cluster.controllers["c1"].reload(deed("reload"), plan("bolt").into(), Route::Checked).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_plan(&cluster, 4, "bolt");
    for handle in cluster.controllers.values() {
        assert!(handle.plans().unwrap().newest().is_cut(row));
        let routes: Vec<_> = handle.registry(|registry| registry.revisions().map(|it| it.route).collect());
        assert_eq!(routes, [Route::Start, Route::Balanced, Route::Checked]);
    }
}

#[tokio::test(start_paused = true)]
async fn reload_that_drops_a_controller_or_a_witness_is_refused() {
    let cluster = Cluster::running(1).await;
    for dropped in ["c2", "a1"] {
        let mut plan = plan("bolt");
        plan.members.retain(|member| &*member.name != dropped);
        let refusal = force(&cluster.controllers["c0"], plan).await;
        assert!(matches!(refusal, Err(Error::Plan(why)) if why.contains(dropped)));
    }
    assert_plan(&cluster, 1, "acme");
}

#[tokio::test(start_paused = true)]
async fn reload_from_before_a_shard_was_added_does_not_take_the_shard_away() {
    let cluster = Cluster::running(1).await;
    let controller = &cluster.controllers["c0"];
    force(controller, Plan { shards: 2, ..plan("bolt") }).await.unwrap();
    let refusal = force(controller, plan("acme")).await;
    assert!(matches!(refusal, Err(Error::Rejected(Rejection::ShardsMustStay(2)))));
    sleep(Duration::from_millis(1500)).await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn files_edited_while_stopped_take_effect_even_if_they_undo_a_reload() {
    let mut cluster = reloaded_to_bolt().await;
    for (version, customer) in [(3, "acme"), (4, "cirrus")] {
        CONTROLLERS.into_iter().for_each(|name| write(&mut cluster, name, plan(customer)));
        cluster.restart_controllers().await;
        assert_plan(&cluster, version, customer);
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_every_controller_with_its_old_files_keeps_the_reload() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.restart_controllers().await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn new_machine_with_a_fresh_copy_of_old_files_keeps_the_reload() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.world.restore_disk("c1", DiskImage::default());
    cluster.files.insert("c1", plan("acme").into());
    cluster.start("c1").await;
    sleep(Duration::from_secs(8)).await;
    assert_plan(&cluster, 2, "bolt");
    cluster.restart_controllers().await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn controllers_that_lost_every_disk_replace_the_plan_that_nodes_hold() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.restore(DiskImage::default()).await;
    let version = cluster.controllers["c0"].registry(|it| it.version());
    assert!(version > 2);
    assert_plan(&cluster, version, "acme");
}

#[tokio::test(start_paused = true)]
async fn large_reloads_do_not_pile_up_in_the_log() {
    let mut cluster = Cluster::running(1).await;
    let [leader, _, absent] = cluster.roles();
    cluster.kill(absent);
    let name = |letter: char| letter.to_string().repeat(1 << 20);
    for letter in 'a'..='t' {
        force(&cluster.controllers[leader], plan(&name(letter))).await.unwrap();
        sleep(Duration::from_secs(100)).await;
    }
    let metrics = cluster.monitors[leader].metrics();
    let bytes = metrics.lines().find_map(|line| line.strip_prefix("floodwall_controller_log_bytes "));
    assert!(bytes.unwrap().parse::<usize>().unwrap() < 5 << 20, "{bytes:?}");
    cluster.start(absent).await;
    sleep(Duration::from_secs(5)).await;
    assert_plan(&cluster, 21, &name('t'));
}

#[tokio::test(start_paused = true)]
async fn reloading_older_files_does_not_bring_a_revoked_key_back() {
    let (cluster, mut replaced) = (Cluster::running(1).await, plan("acme"));
    let controller = &cluster.controllers["c0"];
    replaced.members[4].key_generation = 2;
    force(controller, replaced.clone()).await.unwrap();
    force(controller, plan("acme")).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(controller.plans().unwrap().newest().members, replaced.members);
}

#[tokio::test(start_paused = true)]
async fn reload_reaches_every_node_in_time_whenever_the_leader_loses_power_during_it() {
    let mut interrupted = 0;
    for (seed, after_ms) in (0..400).step_by(20).enumerate() {
        let mut cluster = Cluster::running(seed as u64).await;
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(40), ..Conditions::default() });
        sleep(Duration::from_millis(1400)).await;
        let [leader, follower, _] = cluster.roles();
        let follower = cluster.controllers[follower].clone();
        let asked = follower.clone();
        let reload = tokio::spawn(async move { force(&asked, plan("bolt")).await });
        sleep(Duration::from_millis(after_ms)).await;
        cluster.world.isolate(leader);
        cluster.kill(leader);
        let edge_has_it = || follower.roster().get(EDGE).unwrap().plan == Some(2);
        let wait = async {
            while !edge_has_it() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        if timeout(Duration::from_secs(10), wait).await.is_ok() {
            let from = follower.plans().unwrap().newest().from;
            assert!(cluster.world.now().epoch() < from, "the leader died after {after_ms} ms");
            interrupted += u32::from(reload.await.unwrap().is_err());
        }
    }
    assert!(interrupted > 0);
}

#[tokio::test(start_paused = true)]
async fn controller_that_restarts_during_a_reload_does_not_wait_for_it_to_serve() {
    let mut cluster = Cluster::running(1).await;
    let [leader, _, restarted] = cluster.roles();
    force(&cluster.controllers[leader], plan("bolt")).await.unwrap();
    cluster.start(restarted).await;
    sleep(Duration::from_millis(1500)).await;
    assert!(cluster.monitors[restarted].is_ready());
}

#[tokio::test(start_paused = true)]
async fn controllers_that_start_with_edited_files_serve_once_those_are_in_effect() {
    let mut cluster = Cluster::running(1).await;
    CONTROLLERS.into_iter().for_each(|name| write(&mut cluster, name, plan("bolt")));
    for name in CONTROLLERS {
        cluster.start(name).await;
    }
    let first_ready = async {
        while !cluster.monitors.iter().any(|(name, monitor)| CONTROLLERS.contains(name) && monitor.is_ready())
        {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(8), first_ready).await.unwrap();
    assert_eq!(cluster.controllers["c0"].plans().unwrap().at(cluster.world.now().epoch()).version, 2);
}

#[tokio::test(start_paused = true)]
async fn stale_files_that_were_edited_do_not_replace_a_reload_when_every_controller_restarts() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.files.values_mut().for_each(|files| *files = plan("cirrus").into());
    cluster.restart_controllers().await;
    assert_plan(&cluster, 2, "bolt");
    assert_eq!(cluster.controllers["c0"].registry(|registry| registry.ignored().count()), 3);

    CONTROLLERS.into_iter().for_each(|name| write(&mut cluster, name, plan("bolt")));
    cluster.restart_controllers().await;
    assert_eq!(cluster.controllers["c0"].registry(|registry| registry.ignored().count()), 0);
}

#[tokio::test(start_paused = true)]
async fn of_two_reloads_from_one_plan_only_one_is_adopted_and_its_files_can_be_read_back() {
    let cluster = Cluster::running(1).await;
    let reload = |controller: &str, customer: &str| {
        let files = Files { texts: Some(PackedTexts::new("", customer)), ..plan(customer).into() };
        cluster.controllers[controller].reload(deed("reload"), files, Route::Checked)
    };
    let (bolt, cirrus) = tokio::join!(reload("c0", "bolt"), reload("c1", "cirrus"));
    let (winner, refusal) = if bolt.is_ok() { ("bolt", cirrus) } else { ("cirrus", bolt) };
    assert_eq!(refusal, Err(Rejection::Stale(2).into()));
    assert!(!reload("c2", winner).await.unwrap().changed, "a retry succeeds");
    sleep(Duration::from_secs(2)).await;
    assert_plan(&cluster, 2, winner);
    let texts = cluster.controllers["c2"].registry(|registry| registry.revision().unwrap().texts.clone());
    assert_eq!(texts.unwrap().unpack()[1], winner);
}

#[tokio::test(start_paused = true)]
async fn reloads_in_a_loop_are_refused_before_the_kept_plans_fill_the_memory() {
    let cluster = Cluster::running(1).await;
    let controller = &cluster.controllers["c0"];
    for number in 0..900 {
        force(controller, plan(&number.to_string())).await.unwrap();
    }
    assert_eq!(force(controller, plan("bolt")).await, Err(Rejection::TooFrequent.into()));
    sleep(Duration::from_secs(400)).await;
    force(controller, plan("bolt")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_revoked_token_changes_nothing_and_the_audit_log_outlives_every_controller() {
    let mut cluster = Cluster::running(1).await;
    let controller = cluster.controllers["c0"].clone();
    let token = Token {
        name: "ana".into(),
        privilege: Privilege::Responder,
        digest: "1".into(),
        created_at: controller.now(),
        created_by: "operator".into(),
        terms: Default::default(),
    };
    let pause = Deed::new(&Actor { name: "ana".into(), digest: Some("1".into()), key: None }, "pause", "");
    controller.add_token(deed("add-token"), token).await.unwrap();
    controller.command_as(pause.clone(), Command::Pause(true)).await.unwrap();
    controller.revoke_token(deed("revoke-token"), "ana".into()).await.unwrap();
    assert_eq!(controller.command_as(pause, Command::Pause(false)).await, Err(Denial::Revoked.into()));

    drop(controller);
    cluster.restart_controllers().await;
    let controller = &cluster.controllers["c1"];
    let log: Vec<_> = controller
        .access(|access| access.log().map(|entry| format!("{} {}", entry.by, entry.action)).collect());
    assert_eq!(log[..3], ["operator revoke-token", "ana pause", "operator add-token"]);
    assert!(controller.peek(|ledger| ledger.is_paused()));
}

#[tokio::test(start_paused = true)]
async fn a_large_reload_over_slow_links_succeeds_and_other_commits_pass_it() {
    for place in [0, 1] {
        let cluster = Cluster::running(1).await;
        // A connection then carries 10 Mbit/s, and these notes pack to over 8 MB.
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(200), ..Conditions::default() });
        sleep(Duration::from_secs(3)).await;
        let notes = (0..1_u64 << 20).map(|nth| format!("{:x}", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let texts = Some(PackedTexts::new("", &String::from_iter(notes)));
        let files = Files { base: Base::Any, texts, plan: plan("bolt") };
        let [leader, reloading] = [0, place].map(|place| &cluster.controllers[cluster.roles()[place]]);
        let others = async {
            loop {
                // A commit takes 1.3 s here by itself, a piece 0.8 s more, and all the pieces 7 s.
                let commit = timeout(Duration::from_secs(4), leader.command(Command::Pause(false)));
                commit.await.expect("it does not wait for the whole reload").unwrap();
                sleep(Duration::from_millis(700)).await;
            }
        };
        tokio::select! {
            biased;
            reloaded = reloading.reload(deed("reload"), files, Route::Forced) => assert!(reloaded.unwrap().changed),
            never = others => never,
        }
        sleep(Duration::from_secs(40)).await;
        assert_plan(&cluster, 2, "bolt");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_reload_whose_leader_dies_is_made_whole_or_not_at_all_and_can_be_repeated() {
    for dies_after_ms in (0..1500).step_by(125) {
        let mut cluster = Cluster::running(1).await;
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(40), ..Conditions::default() });
        let notes = (0..1_u64 << 18).map(|nth| format!("{:x}", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let texts = Some(PackedTexts::new("", &String::from_iter(notes)));
        let files = Files { base: Base::Any, texts, plan: plan("bolt") };
        let [leader, follower, _] = cluster.roles();
        let handle = cluster.controllers[follower].clone();
        let reload = || handle.reload(deed("reload"), files.clone(), Route::Forced);
        let (first, ()) = tokio::join!(biased; reload(), async {
            sleep(Duration::from_millis(dies_after_ms)).await;
            cluster.kill(leader);
        });
        cluster.start(leader).await;
        sleep(Duration::from_secs(10)).await;
        match first {
            Ok(_) => assert_plan(&cluster, 2, "bolt"),
            Err(Error::Unavailable(Unavailable::Interrupted)) => {}
            Err(_) => assert_plan(&cluster, 1, "acme"),
        }
        reload().await.unwrap();
        drop(handle);
        cluster.restart_controllers().await;
        sleep(Duration::from_secs(10)).await;
        assert_plan(&cluster, 2, "bolt");
    }
}
