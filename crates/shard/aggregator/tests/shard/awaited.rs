//! Seconds that wait for an exporter are in doubt only if that exporter may carry the flood.

use std::net::IpAddr;

use floodwall_model::{Epoch, Place};
use floodwall_wire::gap::{Gap, Reason};

use crate::harness::{HOST_PPS, OTHER_ROUTER, ROUTER, Shard};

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
    assert_eq!((shard.lacking(4), shard.lacking(25)), (None, Some(0.0)));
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
    assert_eq!(shard.lacking(4), Some(0.0));
}

#[tokio::test(start_paused = true)]
async fn a_second_waits_for_the_floods_own_router_and_not_for_a_slower_one() {
    let mut shard = after_flood(1.0, |it| (it.slow, it.lags) = (OTHER_ROUTER, vec![(ROUTER, 8)])).await;
    shard.run(40.0).await;
    assert_eq!((shard.lacking(6), shard.lacking(11)), (None, Some(0.0)));
}

#[tokio::test(start_paused = true)]
async fn a_timeout_beyond_the_windows_wait_holds_a_rule_for_that_timeout_and_no_longer() {
    let too_slow = Gap { exporter: Some(ROUTER), reason: Reason::TooSlow, part: 0.0 };
    let set_up = |it: &mut crate::harness::Collector| {
        (it.slow, it.lags, it.gaps) = (OTHER_ROUTER, vec![(ROUTER, 50)], vec![too_slow]);
    };
    let mut shard = after_flood(1.0, set_up).await;
    shard.run(45.0).await;
    assert_eq!(shard.lacking(24), None);
    shard.run(15.0).await;
    assert_eq!(shard.lacking(24), Some(0.0));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_knows_that_a_lost_datagram_may_hold_the_floods_next_record() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.001 }];
    shard.run(4.0).await;
    shard.restart("a");
    shard.run(34.0).await;
    assert_eq!(shard.lacking(24), None);
}

#[tokio::test(start_paused = true)]
async fn a_flood_without_a_rule_is_in_doubt_until_its_next_record_is_due_and_while_its_collector_is_missing()
{
    for (wait, dead, is_doubted) in
        [(1, None, [false; 2]), (1, Some(1), [false; 2]), (40, None, [false, true]), (1, Some(0), [true; 2])]
    {
        let mut shard = Shard::start().await;
        (shard.collectors[0].wait, shard.collectors[0].flood) = (wait, FLOOD / 20);
        shard.run(3.0).await;
        shard.collectors[0].flood = 0;
        dead.into_iter().for_each(|dead: usize| shard.collectors[dead].running = false);
        shard.run(70.0).await;
        assert_eq!(
            [45, 35].map(|ago| shard.lacking(ago).is_none()),
            is_doubted,
            "a wait of {wait} s, {dead:?} dead"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_awaited_routers_share_that_nobody_remembers_is_not_zero() {
    let mut shard = after_flood(1.0, |_| {}).await;
    shard.run(15.0).await;
    crate::evidence::forget_the_flood(&mut shard);
    shard.run(40.0).await;
    assert_eq!((shard.lacking(4), shard.lacking(25)), (None, Some(0.0)));
}

#[tokio::test(start_paused = true)]
async fn a_dead_collector_may_have_carried_the_floods_that_a_cover_has_on_another_shard() {
    for (other_shard, worth) in [(0, Some(0.0)), (1, None)] {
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
        assert_eq!(shard.lacking(4), worth);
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
    assert_eq!(shard.lacking(shard.epoch() - (from - 1)), Some(0.0));
}

/// A shard whose first collector waits for one of its routers.
async fn waiting_for(slow: IpAddr, wait: Epoch, beside: u64) -> Shard {
    let mut shard = Shard::start().await;
    let collector = &mut shard.collectors[0];
    (collector.slow, collector.wait, collector.beside) = (slow, wait, beside / 20);
    shard.run(25.0).await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(3.0).await;
    shard
}

#[tokio::test(start_paused = true)]
async fn a_flow_cache_that_brings_only_the_usual_traffic_is_not_awaited() {
    for (slow, lacking) in [(OTHER_ROUTER, Some(0.0)), (ROUTER, None)] {
        let mut shard = waiting_for(slow, 20, HOST_PPS * 65 / 100).await;
        shard.block_victim();
        shard.run(2.0).await;
        shard.collectors[0].flood = 0;
        shard.run(40.0).await;
        assert_eq!(shard.lacking(4), lacking, "{slow}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_is_hidden_before_its_rule_is_committed_waits_only_for_its_own_router() {
    for (slow, lacking) in [(OTHER_ROUTER, Some(0.0)), (ROUTER, None)] {
        let mut shard = waiting_for(slow, 20, 0).await;
        shard.collectors[0].flood = 0;
        shard.run(5.0).await;
        shard.block_victim();
        shard.run(40.0).await;
        assert_eq!(shard.lacking(4), lacking, "{slow}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_without_a_rule_is_unseen_only_behind_its_own_routers() {
    for (slow, is_unseen) in [(OTHER_ROUTER, false), (ROUTER, true)] {
        let mut shard = waiting_for(slow, 40, 0).await;
        shard.collectors[0].flood = 0;
        shard.run(50.0).await;
        assert_eq!(shard.lacking(4).is_none(), is_unseen, "{slow}");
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
async fn an_alert_waits_for_a_caches_first_record_of_its_flood() {
    let mut shard = waiting_for(OTHER_ROUTER, 90, 0).await;
    shard.collectors[0].flood = 0;
    shard.run(65.0).await;
    assert!((4..64).all(|ago| shard.lacking(ago).is_none()), "nothing holds its alert");
}

#[tokio::test(start_paused = true)]
async fn an_alerts_second_is_whole_though_a_part_of_it_comes_after_its_proof_is_forgotten() {
    let mut shard = waiting_for(ROUTER, 40, 0).await;
    shard.collectors[0].flood = 0;
    let at = shard.world.now().plus_ms(-1500);
    shard.run(30.0).await;
    shard.collectors[0].add(crate::harness::victim().addr(), at, 100);
    shard.run(20.0).await;
    let seen =
        shard.account.second(crate::harness::victim(), at.epoch()).seen(floodwall_model::ClassSet::ALL);
    assert_eq!((seen.least.packets, seen.is_exact()), (FLOOD + 100, true));
}
