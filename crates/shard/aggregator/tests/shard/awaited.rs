//! Seconds that wait for an exporter are worth that exporter's share of the flood, and no other's.

use std::net::IpAddr;

use floodwall_model::{Epoch, Place};
use floodwall_wire::gap::{Gap, Reason};

use crate::harness::{HOST_PPS, OTHER_ROUTER, REPLICAS, ROUTER, Shard};

const FLOOD: u64 = 2 * HOST_PPS;

/// `ROUTER` brings a flood for so many seconds before its rule and two after, at a collector whose windows wait 20 s.
async fn after_flood(seconds: f64, set_up: impl FnOnce(&mut crate::harness::Collector)) -> Shard {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 20;
    set_up(&mut shard.collectors[0]);
    shard.run(25.0).await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(seconds).await;
    shard.block_victim();
    shard.run(2.0).await;
    shard.collectors[0].flood = 0;
    shard
}

#[tokio::test(start_paused = true)]
async fn a_flow_cache_that_brought_a_short_burst_may_be_holding_as_much_again() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.run(40.0).await;
    assert_eq!((shard.allowance(4), shard.allowance(25)), (Some(FLOOD), Some(0)));
    assert_eq!(shard.readings[&("a".to_owned(), shard.epoch() - 4)].missing_part, 1.0);
}

#[tokio::test(start_paused = true)]
async fn another_routers_flow_cache_is_worth_nothing_however_slowly_the_flood_was_proved() {
    let mut shard = Shard::start().await;
    (shard.collectors[0].wait, shard.collectors[0].slow) = (20, OTHER_ROUTER);
    shard.run(25.0).await;
    for (pps, seconds) in [(HOST_PPS * 95 / 100, 6.0), (HOST_PPS * 12 / 10, 1.5)] {
        shard.collectors[0].flood = pps / 20;
        shard.run(seconds).await;
    }
    shard.block_victim();
    shard.run(2.0).await;
    shard.collectors[0].flood = 0;
    shard.run(40.0).await;
    assert_eq!(shard.allowance(4), Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_second_waits_for_the_floods_own_router_and_not_for_a_slower_one() {
    let mut shard = after_flood(1.0, |it| (it.slow, it.lags) = (OTHER_ROUTER, vec![(ROUTER, 8)])).await;
    shard.run(40.0).await;
    assert_eq!((shard.allowance(6), shard.allowance(11)), (Some(FLOOD), Some(0)));
}

#[tokio::test(start_paused = true)]
async fn a_timeout_beyond_the_windows_wait_holds_a_rule_for_that_timeout_and_no_longer() {
    let too_slow = Gap { exporter: Some(ROUTER), reason: Reason::TooSlow, part: 0.0 };
    let set_up = |it: &mut crate::harness::Collector| {
        (it.slow, it.lags, it.gaps) = (OTHER_ROUTER, vec![(ROUTER, 50)], vec![too_slow]);
    };
    let mut shard = after_flood(1.0, set_up).await;
    shard.run(45.0).await;
    assert_eq!(shard.allowance(24), Some(FLOOD));
    shard.run(15.0).await;
    assert_eq!(shard.allowance(24), Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_knows_that_a_lost_datagram_may_hold_the_floods_next_record() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.001 }];
    shard.run(4.0).await;
    shard.restart("a");
    shard.run(34.0).await;
    assert_eq!(shard.allowance(24), Some(FLOOD));
}

#[tokio::test(start_paused = true)]
async fn a_flood_without_a_rule_is_unseen_until_its_next_record_is_due_and_while_its_collector_is_missing() {
    for (wait, dead, unseen_for) in
        [(1, None, None), (1, Some(1), None), (40, None, Some(40)), (1, Some(0), Some(70))]
    {
        let mut shard = Shard::start().await;
        (shard.collectors[0].wait, shard.collectors[0].flood) = (wait, FLOOD / 20);
        shard.run(3.0).await;
        shard.collectors[0].flood = 0;
        dead.into_iter().for_each(|dead: usize| shard.collectors[dead].running = false);
        let ended = shard.epoch();
        shard.run(70.0).await;
        let lasted = shard.unseen_in.map(|last| (last - ended + 2) / 5 * 5);
        assert_eq!(lasted, unseen_for, "with a wait of {wait} s and {dead:?} dead");
    }
}

#[tokio::test(start_paused = true)]
async fn an_awaited_routers_share_that_nobody_remembers_is_not_zero() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.run(15.0).await;
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(40.0).await;
    assert_eq!((shard.allowance(4), shard.allowance(25)), (None, Some(0)));
}

#[tokio::test(start_paused = true)]
async fn a_dead_collector_may_have_carried_the_floods_that_a_cover_has_on_another_shard() {
    for (other_shard, worth) in [(0, Some(0)), (1, None)] {
        let mut shard = Shard::start().await;
        shard.change_plan(|plan| {
            let place = Place::whole(plan.customers.rows()[0].prefix, 0);
            plan.shards = 2;
            plan.move_rows([place.cut(8, |piece| if piece == 1 { other_shard } else { 0 })]);
        });
        (0..2).for_each(|collector| shard.tell_plans(collector));
        shard.run(10.0).await;
        shard.collectors[0].flood = FLOOD / 20;
        shard.run(1.0).await;
        shard.block("198.18.0.0/23".parse().unwrap(), 2);
        shard.run(10.0).await;
        shard.collectors[1].running = false;
        shard.run(10.0).await;
        assert_eq!(shard.allowance(4), worth);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_reads_a_target_that_has_left_until_its_last_seconds_there_have_settled() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.run(30.0).await;
    let from = shard.change_plan(|plan| {
        plan.shards = 2;
        plan.move_rows([Place::whole(plan.customers.rows()[0].prefix, 1)]);
    });
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(40.0).await;
    assert_eq!(shard.allowance(shard.epoch() - (from - 1)), Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_reading_says_what_its_target_got_before_the_flood() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = HOST_PPS / 4 / 20;
    shard.run(10.0).await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(1.0).await;
    shard.block_victim();
    shard.run(10.0).await;
    shard.restart("a");
    shard.run(10.0).await;
    let usual = &shard.readings[&("a".to_owned(), shard.epoch() - 4)].usual;
    assert_eq!(usual.iter().map(|(_, volume)| volume.packets).collect::<Vec<_>>(), [HOST_PPS / 4]);
}

/// A shard whose first collector names its routers, and waits for one of them.
async fn waiting_for(slow: IpAddr, wait: Epoch, beside: u64) -> Shard {
    let mut shard = Shard::start().await;
    let collector = &mut shard.collectors[0];
    (collector.names_routers, collector.slow, collector.wait, collector.beside) =
        (true, slow, wait, beside / 20);
    shard.run(25.0).await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(3.0).await;
    shard
}

#[tokio::test(start_paused = true)]
async fn what_a_flow_cache_has_already_brought_of_a_second_is_not_awaited_too() {
    let usual = HOST_PPS * 65 / 100;
    for (slow, worth, part) in [(OTHER_ROUTER, 1, 0.0), (ROUTER, FLOOD, 0.75)] {
        let mut shard = waiting_for(slow, 20, usual).await;
        shard.block_victim();
        shard.run(2.0).await;
        shard.collectors[0].flood = 0;
        shard.run(40.0).await;
        let missing_part = shard.readings[&("a".to_owned(), shard.epoch() - 4)].missing_part;
        assert_eq!(shard.allowance(4), Some(worth), "{slow}");
        assert!((missing_part - part).abs() < 0.01, "{slow}: {missing_part}");

        // It may now be holding that traffic as long flows.
        shard.collectors[0].beside = 0;
        shard.run(6.0).await;
        assert_eq!(shard.allowance(4), Some(worth.max(usual)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_is_hidden_before_its_rule_is_committed_waits_only_for_its_own_router() {
    for (slow, worth, part) in [(OTHER_ROUTER, 0, 0.0), (ROUTER, FLOOD, 1.0)] {
        let mut shard = waiting_for(slow, 20, 0).await;
        shard.collectors[0].flood = 0;
        shard.run(5.0).await;
        shard.block_victim();
        shard.run(40.0).await;
        let missing_part = shard.readings[&("a".to_owned(), shard.epoch() - 4)].missing_part;
        assert_eq!((shard.allowance(4), missing_part), (Some(worth), part), "{slow}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_without_a_rule_is_unseen_only_behind_its_own_routers() {
    for (slow, is_unseen) in [(OTHER_ROUTER, false), (ROUTER, true)] {
        let mut shard = waiting_for(slow, 40, 0).await;
        shard.collectors[0].flood = 0;
        shard.run(20.0).await;
        assert_eq!(shard.unseen_in.is_some(), is_unseen, "{slow}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_reads_no_second_that_a_target_spent_elsewhere_however_often_it_moves() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.run(30.0).await;
    let mut moves = Vec::new();
    for to in [1, 0, 1] {
        moves.push(shard.change_plan(|plan| {
            plan.shards = 2;
            plan.move_rows([Place::whole(plan.customers.rows()[0].prefix, to)]);
        }));
        (0..2).for_each(|collector| shard.tell_plans(collector));
        shard.run(6.0).await;
    }
    shard.run(40.0).await;
    for epoch in moves[0] - 3..moves[2] + 3 {
        let is_own = epoch < moves[0] || (moves[1]..moves[2]).contains(&epoch);
        assert_eq!(shard.readings.contains_key(&("a".to_owned(), epoch)), is_own, "{epoch} {moves:?}");
    }
}

/// The other router's cache holds a part of the flood, and has exported none. So far it looks like one that has no part.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "nothing holds its alert")]
async fn known_issue_an_alert_waits_for_a_caches_first_record_of_its_flood() {
    let mut shard = waiting_for(OTHER_ROUTER, 90, 0).await;
    shard.collectors[0].flood = 0;
    shard.run(65.0).await;
    assert!(shard.unseen_in.is_some(), "nothing holds its alert");
}
