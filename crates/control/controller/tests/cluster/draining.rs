use std::time::Duration;

use floodwall_controller::{Actor, Deed, Drain, Route};
use floodwall_fakes::Conditions;
use floodwall_model::Class;
use floodwall_rules::{Block, Command};
use tokio::time::sleep;

use crate::harness::{Cluster, EDGE, host};

#[tokio::test(start_paused = true)]
async fn floods_are_blocked_while_a_drained_leader_hands_over_even_if_its_heir_dies_meanwhile() {
    for dies_at in 0..8 {
        let mut cluster = Cluster::running(1).await;
        let (delay, jitter) = (Duration::from_millis(40), Duration::from_millis(10));
        cluster.world.set_conditions(Conditions { delay, jitter, loss: 0.0 });
        let [drained, heir, third] = cluster.roles();
        let (nodes, until) = ([drained.into()].into(), cluster.world.now().plus_ms(3_600_000));
        let drain =
            Drain { target: drained.into(), nodes, until, by: "operator".into(), comment: String::new() };
        let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "drain", drained);
        let leader = &cluster.controllers[drained];
        leader.begin_drain(deed, drain, &leader.drains()).await.unwrap();
        for last in 0..20 {
            if last == dies_at {
                cluster.kill(heir);
            }
            cluster.flood(host(last));
            let took = cluster.time_to_filter(host(last)).await;
            assert!(
                took <= Duration::from_millis(400),
                "{took:?} for flood {last}, with a death at {dies_at}"
            );
        }
        cluster.assert_filters_stay(12).await;
        assert_eq!(cluster.rules(third).await.unwrap(), cluster.filters());

        cluster.start(heir).await;
        sleep(Duration::from_secs(15)).await;
        assert_ne!(cluster.roles()[0], drained);
    }
}

#[tokio::test(start_paused = true)]
async fn orders_end_on_time_across_a_handover() {
    for drained_after_ms in (6_000..7_000).step_by(110) {
        let cluster = Cluster::running(1).await;
        let delay = Duration::from_millis(20);
        cluster.world.set_conditions(Conditions { delay, ..Conditions::default() });
        let [drained, _, third] = cluster.roles();
        let leader = &cluster.controllers[drained];
        for last in 0..16 {
            let block = Block::new(host(last), Class::Udp.into(), None, "operator");
            leader.command(Command::Block(Block { lasts_seconds: Some(10), ..block })).await.unwrap();
            sleep(Duration::from_millis(250)).await;
        }
        sleep(Duration::from_millis(drained_after_ms - 3_000)).await;
        let (nodes, until) = ([drained.into()].into(), cluster.world.now().plus_ms(3_600_000));
        let drain =
            Drain { target: drained.into(), nodes, until, by: "operator".into(), comment: String::new() };
        leader.begin_drain(crate::plans::deed("drain"), drain, &leader.drains()).await.unwrap();
        for _ in 0..120 {
            sleep(Duration::from_millis(100)).await;
            let first_end = cluster.controllers[third]
                .peek(|it| it.rules().filter_map(|rule| rule.orders[0].until).min());
            let late_ms = first_end.map_or(0, |end| cluster.world.now().ms_since(end));
            assert!(late_ms < 1500, "{late_ms} ms late, with a drain after {drained_after_ms}");
        }
        assert_ne!(cluster.roles()[0], drained);
        assert!(cluster.filters().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_outlasts_a_new_authority_and_a_restore_from_a_backup_ends_it_in_the_audit_log() {
    for from in [None, Some("c0")] {
        let mut cluster = Cluster::running(1).await;
        let (nodes, until) = ([EDGE.into()].into(), cluster.world.now().plus_ms(3_600_000));
        let drain =
            Drain { target: EDGE.into(), nodes, until, by: "operator".into(), comment: String::new() };
        let controller = &cluster.controllers["c0"];
        controller.begin_drain(crate::plans::deed("drain"), drain, &controller.drains()).await.unwrap();
        controller.catch_up().await.unwrap();
        cluster.world.declare_restore(from);
        cluster.restart_controllers().await;

        let controller = &cluster.controllers["c1"];
        controller.catch_up().await.unwrap();
        assert!(controller.restored_at().is_some());
        assert_eq!(controller.drains().until(EDGE, controller.now()), from.is_none().then_some(until));
        assert_eq!(controller.access(|it| it.log().any(|entry| entry.action == "end-drain")), from.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_moves_a_node_ends_its_drain_and_a_new_key_or_port_does_not() {
    for (http, is_drained) in [("https://edge:3", true), ("http://elsewhere:2", false)] {
        let cluster = Cluster::running(1).await;
        let (nodes, until) = ([EDGE.into()].into(), cluster.world.now().plus_ms(3_600_000));
        let drain =
            Drain { target: EDGE.into(), nodes, until, by: "operator".into(), comment: String::new() };
        let controller = &cluster.controllers["c0"];
        controller.begin_drain(crate::plans::deed("drain"), drain, &controller.drains()).await.unwrap();
        let mut plan = crate::harness::plan("acme");
        let edge = plan.members.last_mut().unwrap();
        (edge.http, edge.key_generation) = (http.into(), 1);
        controller.reload(crate::plans::deed("reload"), plan.into(), Route::Checked).await.unwrap();
        controller.catch_up().await.unwrap();
        assert_eq!(controller.drains().in_force(controller.now()).count(), usize::from(is_drained));
        assert_eq!(controller.access(|it| it.log().any(|entry| entry.action == "end-drain")), !is_drained);
    }
}
