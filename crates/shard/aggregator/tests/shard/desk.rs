//! What a replica answers without its detecting thread, and what it announces.

use floodwall_model::Time;
use floodwall_wire::query::{Reply, Request, Status};

use crate::harness::{BACKGROUND, Shard, packets, victim, window_of};

#[tokio::test(start_paused = true)]
async fn a_complete_window_is_answered_for_while_detection_is_held_up_and_an_open_one_waits() {
    let mut shard = Shard::start().await;
    shard.run(5.0).await;
    let now = shard.epoch();
    shard.detection.set_paused(true);
    shard.post("a", Request::Standing(now));
    let Reply::Standing(standing) = shard.ask("a", Request::Standing(now - 4)).await else { panic!() };
    let part = shard.part("a", window_of(now - 4)).await;
    assert_eq!(
        (standing.status, part.status, packets(&part)),
        (Status::Complete, Status::Complete, BACKGROUND)
    );
    assert_eq!(shard.posted_answers, []);
    shard.detection.set_paused(false);
    shard.run(0.2).await;
    assert!(matches!(&shard.posted_answers[..], [Reply::Standing(it)] if it.status == Status::Open));
}

#[tokio::test(start_paused = true)]
async fn a_late_record_shows_in_a_complete_window_by_the_next_tick() {
    let mut shard = Shard::start().await;
    shard.run(5.0).await;
    let epoch = shard.epoch() - 4;
    assert!(!shard.part("a", window_of(epoch)).await.revised);
    shard.collectors[0].add(victim().addr(), Time::start_of(epoch), 3);
    shard.run(0.25).await;
    let part = shard.part("a", window_of(epoch)).await;
    assert_eq!((part.revised, packets(&part)), (true, BACKGROUND + 3));
}

#[tokio::test(start_paused = true)]
async fn a_second_is_announced_once_it_is_the_latest_and_no_sooner() {
    let mut shard = Shard::start().await;
    let next = shard.epoch() + 1;
    assert_eq!(shard.ask("a", Request::Second(next)).await, Reply::Latest(next));
    assert!((0..1000).contains(&shard.clock.now().ms_since(Time::start_of(next + 1))));
    assert_eq!(shard.ask("a", Request::Second(next - 3)).await, Reply::Latest(next));
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_witnessed_while_detection_is_held_up() {
    let mut shard = Shard::start().await;
    shard.detection.set_paused(true);
    let note = floodwall_wire::consensus::Note { id: 1, mark: Some(Default::default()) };
    shard.controller.env.net.send("a", &floodwall_wire::Message::Note(note));
    shard.run(0.2).await;
    assert_eq!(shard.testimonies, 1);
}
