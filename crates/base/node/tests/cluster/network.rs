use std::time::Duration;

use floodwall_fakes::{Conditions, World, member};
use floodwall_model::Role;
use floodwall_node::{Env, Event, Frame};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, ToController};
use floodwall_wire::query::{Query, Request};
use tokio::time::{Instant, timeout};

/// A controller and an enforcer that are connected.
async fn pair() -> (World, Env, Env) {
    let world =
        World::new(1, vec![member("ctl", Role::Controller, None), member("edge", Role::Enforcer, None)]);
    world.set_conditions(Conditions { delay: Duration::from_millis(40), ..Conditions::default() });
    let (mut controller, mut edge) = (world.env("ctl"), world.env("edge"));
    assert!(matches!(controller.inbox.recv().await, Event::Up(_)));
    assert!(matches!(edge.inbox.recv().await, Event::Up(_)));
    (world, controller, edge)
}

fn payload(length: usize) -> Message {
    Message::FromController(FromController::Plan(vec![7; length].into()))
}

async fn next_length(env: &mut Env) -> usize {
    match env.inbox.recv().await {
        Event::Message(_, Message::FromController(FromController::Plan(bytes))) => bytes.len(),
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_stays_up() {
    let (_world, _controller, mut edge) = pair().await;
    assert!(timeout(Duration::from_secs(600), edge.inbox.recv()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_cut_in_one_direction_ends_the_connection_within_seconds_and_healing_restores_it() {
    let (world, mut controller, mut edge) = pair().await;
    world.cut("ctl", "edge");
    let cut = Instant::now();
    assert!(matches!(edge.inbox.recv().await, Event::Down(_)));
    assert!(matches!(controller.inbox.recv().await, Event::Down(_)));
    assert!(cut.elapsed() < Duration::from_millis(2200), "{:?}", cut.elapsed());
    assert!(!controller.net.send("edge", &payload(1)));
    assert_eq!(controller.net.backlog("edge"), None);
    world.heal();
    let up = timeout(Duration::from_millis(1500), edge.inbox.recv()).await;
    assert!(matches!(up, Ok(Event::Up(_))));
}

#[tokio::test(start_paused = true)]
async fn an_urgent_message_overtakes_a_bulk_one_that_takes_seconds_and_the_connection_lasts() {
    let (_world, controller, mut edge) = pair().await;
    let sent = Instant::now();
    assert!(controller.net.send_bulk("edge", &Frame::new(&payload(40 << 20))));
    crate::wait_ms(100).await;
    assert!(controller.net.backlog("edge").unwrap() > 30 << 20);
    controller.net.send("edge", &payload(1));
    assert_eq!(next_length(&mut edge).await, 1);
    assert!(sent.elapsed() <= Duration::from_millis(200), "{:?}", sent.elapsed());
    assert_eq!(next_length(&mut edge).await, 40 << 20);
    assert!(sent.elapsed() > Duration::from_secs(3), "the transfer must outlast the liveness limit");
}

#[tokio::test(start_paused = true)]
async fn a_role_that_stops_reading_for_a_while_loses_nothing() {
    let (_world, controller, mut edge) = pair().await;
    (1..=3000).for_each(|length| assert!(controller.net.send("edge", &payload(length))));
    crate::wait_ms(10_000).await;
    assert!(controller.net.backlog("edge").unwrap() > 0);
    for length in 1..=3000 {
        assert_eq!(next_length(&mut edge).await, length);
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_calls_while_the_inbox_is_full_stays_connected() {
    let (world, controller, edge) = pair().await;
    (0..1000).for_each(|_| {
        assert!(edge.net.send("ctl", &Message::ToController(ToController::WantPlanAfter(1, 1))))
    });
    crate::wait_ms(1000).await;
    world.add(member("late", Role::Enforcer, None));
    let members = [("ctl", Role::Controller), ("edge", Role::Enforcer), ("late", Role::Enforcer)];
    let downlink = floodwall_node::Downlink::new(controller);
    downlink.admit(&members.map(|(name, role)| member(name, role, None)));
    let mut late = world.env("late");
    assert!(matches!(late.inbox.recv().await, Event::Up(_)));
    assert!(timeout(Duration::from_secs(30), late.inbox.recv()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_ends_the_connection_rather_than_leave_a_gap() {
    let (_world, _controller, mut edge) = pair().await;
    let megabyte = Frame(vec![0; 1 << 20].into());
    assert_eq!((0..100).take_while(|_| edge.net.send_frame("ctl", &megabyte)).count(), 16);
    assert!(!edge.net.send("ctl", &Message::ToController(ToController::WantPlanAfter(1, 1))));
    assert!(matches!(edge.inbox.recv().await, Event::Down(_)));
    assert!(edge.monitor.metrics().contains("floodwall_peer_disconnects_total{cause=\"behind\"} 1"));
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_not_the_sender_s_to_send_or_is_garbage_is_not_delivered() {
    for (frame, cause) in [(Frame::new(&payload(1)), "forbidden"), (Frame(vec![0xff; 9].into()), "malformed")]
    {
        let (_world, mut controller, edge) = pair().await;
        edge.net.send_frame("ctl", &frame);
        assert!(matches!(controller.inbox.recv().await, Event::Down(_)));
        assert!(controller.monitor.metrics().contains(&format!("{{cause=\"{cause}\"}} 1")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_unheard_replaces_its_old_connection() {
    let (world, mut controller, _edge) = pair().await;
    world.set_conditions(Conditions { delay: Duration::from_secs(60), ..Conditions::default() });
    world.crash("edge");
    crate::wait_ms(1).await;
    world.set_conditions(Conditions::default());
    let _edge = world.env("edge");
    assert!(matches!(controller.inbox.recv().await, Event::Down(_)));
    assert!(matches!(controller.inbox.recv().await, Event::Up(_)));
    assert!(controller.monitor.metrics().contains("{cause=\"replaced\"} 1"));
}

#[tokio::test(start_paused = true)]
async fn a_query_overtakes_what_a_busy_replica_has_yet_to_read() {
    let controllers = ["chatty", "asking"].map(|name| member(name, Role::Controller, None));
    let world = World::new(1, [&controllers[..], &[member("replica", Role::Aggregator, Some(0))]].concat());
    let [chatty, asking, mut replica] = ["chatty", "asking", "replica"].map(|name| world.env(name));
    crate::wait_ms(1000).await;
    (0..3000).for_each(|_| assert!(chatty.net.send("replica", &payload(1))));
    crate::wait_ms(100).await;
    assert!(asking.net.send("replica", &Message::Query(Query { id: 1, request: Request::Latest })));
    crate::wait_ms(100).await;
    assert!(matches!(replica.inbox.recv().await, Event::Message(_, Message::Query(_))));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_been_calling_is_connected_as_soon_as_a_plan_lists_it() {
    for waited_ms in [2050, 2200, 2350] {
        let members = [member("ctl", Role::Controller, None), member("new", Role::Aggregator, Some(0))];
        let world = World::new(1, members[..1].to_vec());
        let mut controller = floodwall_node::Downlink::new(world.env("ctl"));
        world.add(members[1].clone());
        let _replica = world.env("new");
        assert!(timeout(Duration::from_millis(waited_ms), controller.next()).await.is_err());
        controller.publish_plans(floodwall_model::Plans::new(crate::plan(2, 0, members.to_vec())));
        assert!(matches!(timeout(Duration::from_millis(50), controller.next()).await, Ok(Event::Up(_))));
    }
}
