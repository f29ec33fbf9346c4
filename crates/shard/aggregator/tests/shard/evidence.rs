use floodwall_model::{Bounds, ByClass, ClassSet, Volume};
use floodwall_wire::gap::{Gap, Reason};

use crate::harness::{HOST_PPS, OTHER_ROUTER, REPLICAS, ROUTER, Shard, VICTIM, victim};

/// Twice the limit.
const FLOOD: u64 = 2 * HOST_PPS;

fn packets(traffic: &ByClass) -> u64 {
    traffic.sum(ClassSet::ALL).packets
}

/// A shard whose first collector carried a flood that is now ruled, and no longer exported.
async fn after_flood() -> Shard {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(1.0).await;
    shard.block_victim();
    shard.run(4.0).await;
    shard.collectors[0].flood = 0;
    shard.run(5.0).await;
    shard
}

#[tokio::test(start_paused = true)]
async fn every_replica_proves_a_flood_at_once_and_repeats_it_until_it_is_ruled() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(0.6).await;
    shard.collectors[0].flood = 0;
    for replica in REPLICAS {
        assert!(
            shard.crossings.iter().any(|(from, crossing)| from == replica && crossing.target == victim())
        );
    }
    shard.run(3.0).await;
    shard.crossings.clear();
    shard.run(1.0).await;
    assert!(!shard.crossings.is_empty());
    shard.block_victim();
    shard.run(0.1).await;
    shard.crossings.clear();
    shard.run(2.0).await;
    assert_eq!(shard.crossings, []);
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_crossing_stops_after_ten_seconds() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(1.0).await;
    shard.collectors[0].flood = 0;
    shard.run(11.0).await;
    shard.crossings.clear();
    shard.run(2.0).await;
    assert_eq!(shard.crossings, []);
}

#[tokio::test(start_paused = true)]
async fn copies_and_resends_never_add_up_to_a_flood() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = HOST_PPS * 8 / 10 / 20;
    for replica in REPLICAS {
        shard.run(3.0).await;
        shard.restart(replica);
        shard.run(1.0).await;
        shard.collectors[0].resend_all();
    }
    shard.run(3.0).await;
    assert_eq!(shard.crossings, []);
}

#[tokio::test(start_paused = true)]
async fn a_dead_collector_stands_for_the_flood_only_if_it_carried_some() {
    for (dead, worth) in [(0, None), (1, Some(0.0))] {
        let mut shard = after_flood().await;
        assert_eq!(shard.lacking(3), Some(0.0));
        shard.collectors[dead].running = false;
        shard.run(10.0).await;
        assert_eq!(shard.lacking(4), worth);
    }
}

/// A flood that moves to that router, and is hidden there from then on, sends the same records.
#[tokio::test(start_paused = true)]
async fn a_router_whose_traffic_begins_in_a_floods_last_second_may_be_carrying_it() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(1.0).await;
    shard.block_victim();
    shard.run(3.0).await;
    shard.collectors[1].flood = FLOOD / 200;
    shard.run(1.0).await;
    shard.collectors.iter_mut().for_each(|it| it.flood = 0);
    shard.run(5.0).await;
    assert_eq!(shard.lacking(3), Some(0.0));
    shard.collectors[1].running = false;
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_floods_carriers_wait_for_its_rule_while_its_collector_is_dead() {
    for late_by in [8.0, 20.0] {
        let mut shard = Shard::start().await;
        shard.collectors[0].flood = FLOOD / 20;
        shard.run(2.0).await;
        shard.collectors[0].running = false;
        shard.run(late_by).await;
        shard.block_victim();
        shard.run(8.0).await;
        assert_eq!(shard.lacking(4), None, "{late_by} s later");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_stands_for_its_part_of_the_flood_if_its_router_carried_some() {
    let other = [192, 0, 2, 2].into();
    for (exporter, part, worth) in
        [(ROUTER, 0.001, Some(0.001)), (ROUTER, 1.0, None), (other, 1.0, Some(0.0))]
    {
        let mut shard = after_flood().await;
        shard.collectors[0].gaps = vec![Gap { exporter: Some(exporter), reason: Reason::SequenceGap, part }];
        shard.run(6.0).await;
        assert_eq!(shard.lacking(3), worth);
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_replicas_learn_the_carriers_from_a_controller_and_doubt_all_if_nobody_knows_them() {
    for (dead, lacking) in [(0, None), (1, Some(0.0))] {
        let mut shard = after_flood().await;
        shard.collectors[dead].running = false;
        REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
        shard.run(10.0).await;
        assert_eq!(shard.lacking(4), lacking);
        forget_the_flood(&mut shard);
        shard.run(10.0).await;
        assert_eq!(shard.lacking(4), None);
    }
}

/// Every replica and the controller restart.
pub(crate) fn forget_the_flood(shard: &mut Shard) {
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.account = Default::default();
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_alone_is_cut_off_from_a_carrier_never_gives_it_up() {
    let mut shard = after_flood().await;
    (shard.collectors[0].reaches, shard.collectors[0].flood) = (vec!["b", "c"], FLOOD / 20);
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), None);
    shard.run(610.0).await;
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_slow_exporter_that_carries_none_of_the_flood_delays_no_reading() {
    let mut shard = after_flood().await;
    (shard.collectors[0].wait, shard.collectors[0].slow) = (60, OTHER_ROUTER);
    shard.run(30.0).await;
    assert_eq!(shard.lacking(4), Some(0.0));
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_comes_late_is_allowed_for_in_open_seconds() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 11;
    shard.block_victim();
    for second in 0..30 {
        let at = shard.world.now().plus_ms(-10_000);
        shard.collectors[0].add(victim().addr(), at, FLOOD);
        shard.run(1.0).await;
        assert!(second <= 5 || shard.lacking(4).is_none(), "second {second}");
    }
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn the_seconds_after_a_flood_of_long_records_are_quiet_only_once_their_records_are_in() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 36;
    shard.block_victim();
    for _ in 0..100 {
        let at = shard.world.now().plus_ms(-35_000);
        shard.collectors[0].add(victim().addr(), at, FLOOD);
        shard.run(1.0).await;
    }
    assert_eq!(shard.lacking(4), None);
    // The flood ended 35 s before its last record, so this is 55 s after it.
    shard.run(20.0).await;
    for seconds_ago in (4..36).chain(40..54) {
        assert_eq!(shard.lacking(seconds_ago), (seconds_ago >= 36).then_some(0.0), "{seconds_ago} s ago");
    }
}

#[tokio::test(start_paused = true)]
async fn seconds_lived_twice_after_a_step_back_are_no_flood_and_a_real_one_is_still_proved() {
    for step_ms in [300, 5000, 3_600_000] {
        let mut shard = Shard::start().await;
        shard.collectors[0].flood = HOST_PPS * 85 / 100 / 20;
        shard.run(8.0).await;
        shard.world.step_clock("controller", -step_ms);
        shard.run(3.0).await;
        assert_eq!(shard.crossings, [], "a step of {step_ms} ms");
        shard.collectors[0].flood = FLOOD / 20;
        shard.run(0.6).await;
        assert!(!shard.crossings.is_empty(), "a step of {step_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_that_was_read_before_the_siblings_had_noticed_a_death_is_read_again() {
    for phase in [0.1, 0.6] {
        let mut shard = after_flood().await;
        shard.collectors[1].wait = 2;
        shard.run(3.0 + phase).await;
        shard.collectors[1].running = false;
        shard.run(8.0).await;
        for seconds_ago in 5..=12 {
            assert_eq!(shard.lacking(seconds_ago), Some(0.0), "{seconds_ago} s ago, at phase {phase}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_back_among_deltas_that_are_resent_later_is_no_flood() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = HOST_PPS * 85 / 100 / 20;
    shard.run(3.0).await;
    let reaches = std::mem::take(&mut shard.collectors[0].reaches);
    shard.run(1.0).await;
    shard.world.step_clock("controller", -300);
    shard.run(3.0).await;
    shard.collectors[0].reaches = reaches;
    shard.run(0.2).await;
    shard.collectors[0].resend_all();
    shard.run(2.0).await;
    assert_eq!(shard.crossings, []);
}

#[tokio::test(start_paused = true)]
async fn a_dead_collector_that_brought_the_proof_stands_for_the_flood_however_late_the_rule() {
    let mut shard = Shard::start().await;
    (shard.collectors[0].flood, shard.collectors[1].flood) = (FLOOD / 20, FLOOD / 200);
    shard.run(2.0).await;
    shard.collectors[0].running = false;
    shard.run(8.0).await;
    shard.block_victim();
    shard.run(8.0).await;
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_cover_takes_over_the_carriers_of_the_floods_that_it_replaces() {
    let mut shard = after_flood().await;
    shard.run(10.0).await;
    shard.block("198.18.0.0/29".parse().unwrap(), 3);
    shard.run(5.0).await;
    shard.collectors[0].running = false;
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_second_keeps_its_bound_when_a_collector_comes_back_without_some_of_its_deltas() {
    let mut shard = after_flood().await;
    let reaches = std::mem::take(&mut shard.collectors[1].reaches);
    shard.run(10.0).await;
    shard.collectors[1].reaches = reaches;
    shard.run(15.0).await;
    for seconds_ago in 19..=27 {
        assert_eq!(shard.lacking(seconds_ago), Some(0.0), "{seconds_ago} s ago");
    }
}

#[tokio::test(start_paused = true)]
async fn a_collectors_death_leaves_no_second_blind_for_more_than_a_beat() {
    for tenths in 0..10 {
        let mut shard = after_flood().await;
        (shard.collectors[1].wait, shard.collectors[1].slow) = (2, OTHER_ROUTER);
        shard.run(3.0 + f64::from(tenths) / 10.0).await;
        shard.collectors[1].running = false;
        let mut blind_tenths = 0;
        for _ in 0..60 {
            shard.run(0.1).await;
            let mut own = shard.readings.iter().filter(|((replica, _), _)| replica == "a").rev().take(6);
            blind_tenths += u32::from(own.any(|(_, reading)| reading.export.lacking.is_none()));
        }
        assert!(blind_tenths <= 4, "{blind_tenths} tenths of a second, at phase {tenths}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_deltas_hide_nothing_if_their_collector_was_heard_to_carry_none() {
    for (lost_after, worth) in [(10.0, Some(0.0)), (0.0, None)] {
        let mut shard = Shard::start().await;
        shard.collectors[0].flood = FLOOD / 20;
        // The first loss must begin inside the flood's first second, and each is long enough to hold a heartbeat.
        shard.run(0.8).await;
        shard.block_victim();
        shard.run(lost_after).await;
        for _ in 0..12 {
            let reaches = std::mem::take(&mut shard.collectors[1].reaches);
            shard.run(0.25).await;
            shard.collectors[1].reaches = reaches;
            shard.run(0.75).await;
        }
        assert_eq!(shard.lacking(6), worth, "from {lost_after} s into the rule");
    }
}

#[tokio::test(start_paused = true)]
async fn one_collectors_time_falling_costs_no_other_collectors_evidence() {
    for skew_ms in [-90, -5_000] {
        let mut shard = Shard::start().await;
        shard.collectors[0].flood = HOST_PPS * 3 / 2 / 20;
        shard.run(0.5).await;
        shard.collectors[1].skew_ms = skew_ms;
        shard.run(0.5).await;
        shard.collectors[0].flood = 0;
        shard.run(2.0).await;
        assert_ne!(shard.crossings, [], "{skew_ms}");
    }
}

/// A flood begins on the first collector while `at_start` loses some deltas. Long afterwards `later` loses some.
async fn lacking_after_two_losses(at_start: usize, reaching: &[&'static str], later: usize) -> Option<f32> {
    let mut shard = Shard::start().await;
    shard.collectors[at_start].reaches = reaching.into();
    shard.collectors[0].flood = FLOOD / 20;
    shard.collectors[1].flood = FLOOD / 10;
    shard.run(1.3).await;
    shard.block_victim();
    shard.collectors.iter_mut().for_each(|collector| collector.flood = 0);
    shard.run(0.2).await;
    shard.collectors[at_start].reaches = REPLICAS.into();
    shard.run(20.0).await;
    for _ in 0..12 {
        shard.collectors[later].reaches.clear();
        shard.run(0.1).await;
        shard.collectors[later].reaches = REPLICAS.into();
        shard.run(0.9).await;
    }
    shard.lacking(6)
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_collectors_part_of_a_flood_does_not_take_it_for_none() {
    for (reaching, later) in [(&[][..], 0), (&[], 1), (&["b", "c"], 1)] {
        assert_eq!(lacking_after_two_losses(1, reaching, later).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_seconds_of_a_ruled_flood_add_up_to_the_flood() {
    let shard = after_flood().await;
    let own = shard.readings.iter().filter(|((replica, _), _)| replica == "a");
    let packets = own.flat_map(|(_, reading)| reading.export.own.iter()).map(|(_, volume)| volume.packets);
    assert_eq!(packets.sum::<u64>(), 5 * FLOOD);
}

#[tokio::test(start_paused = true)]
async fn many_rules_are_all_read_in_time_and_a_few_at_once() {
    let (mut shard, subnet) = (Shard::start().await, floodwall_model::subnet_of(victim().addr()));
    shard.block_all(subnet.hosts().map(Into::into), 2);
    shard.run(10.0).await;
    let messages = &shard.read_together[&("a".to_owned(), shard.epoch() - 4)];
    assert!(messages.iter().all(|targets| targets.len() <= 60));
    assert!(subnet.hosts().all(|host| messages.concat().contains(&host.into())));
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_is_missing_since_before_the_flood_may_carry_all_of_it_for_ten_minutes() {
    for dead_for in [0.2, 10.0, 560.0] {
        let mut shard = Shard::start().await;
        shard.collectors[1].running = false;
        shard.run(dead_for).await;
        shard.collectors[0].flood = FLOOD / 20;
        shard.run(1.0).await;
        shard.block_victim();
        shard.collectors[0].flood = 0;
        shard.run(10.0).await;
        assert_eq!(shard.lacking(4), None, "dead for {dead_for} s");
        shard.restart("a");
        shard.run(20.0).await;
        assert_eq!(shard.lacking(4), None, "dead for {dead_for} s, at a replica that restarted");
        shard.run(30.0).await;
        let allowance = shard.readings[&("b".to_owned(), shard.epoch() - 4)].export.lacking;
        assert_eq!(allowance.is_some(), dead_for > 540.0, "dead for {dead_for} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_has_returned_and_carried_nothing_holds_nothing_when_it_dies_again() {
    let mut shard = Shard::start().await;
    shard.collectors[1].running = false;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(3.0).await;
    shard.block_victim();
    shard.run(10.0).await;
    shard.restart_collector(1);
    shard.run(10.0).await;
    shard.collectors[1].running = false;
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), Some(0.0));
}

#[tokio::test(start_paused = true)]
async fn a_share_that_nobody_remembers_is_not_zero() {
    let mut shard = after_flood().await;
    shard.run(10.0).await;
    forget_the_flood(&mut shard);
    shard.run(10.0).await;
    shard.collectors[0].running = false;
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_cover_learns_the_carriers_of_a_flood_that_it_was_made_for_or_that_begins_inside_it() {
    for flooded_first in [0.7, 0.0] {
        let mut shard = Shard::start().await;
        shard.collectors[1].flood = FLOOD / 20 * u64::from(flooded_first > 0.0);
        shard.run(flooded_first).await;
        shard.block("198.18.0.0/29".parse().unwrap(), 2);
        shard.collectors[1].flood = FLOOD / 20;
        shard.run(12.0).await;
        shard.collectors[1].running = false;
        shard.run(10.0).await;
        assert_eq!(shard.lacking(4), None, "{flooded_first} s before the cover");
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_that_was_silent_throughout_the_proof_did_not_carry_what_no_router_is_named_for() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 2;
    shard.collectors[0].gaps =
        vec![Gap { exporter: Some([192, 0, 2, 2].into()), reason: Reason::Silent, part: 1.0 }];
    shard.run(5.0).await;
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(2.0).await;
    shard.collectors[0].flood = 0;
    shard.run(3.0).await;
    shard.block_victim();
    shard.run(10.0).await;
    assert_eq!(shard.lacking(5), Some(0.0));
}

/// A shard whose first collector has just brought a flood's first record, of 20 s.
async fn after_a_long_record(rule: &str) -> Shard {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 21;
    shard.run(25.0).await;
    let now = shard.world.now();
    shard.collectors[0].add_flow(now.plus_ms(-20_000), now, 20 * FLOOD);
    shard.run(0.5).await;
    shard.block(rule.parse().unwrap(), 2);
    shard
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_came_in_a_long_record_is_allowed_for_after_its_collector_restarts_and_under_a_cover() {
    for rule in [VICTIM, "198.18.0.0/29"] {
        let mut shard = after_a_long_record(rule).await;
        shard.run(5.0).await;
        shard.restart_collector(0);
        shard.collectors[0].wait = 21;
        shard.run(12.0).await;
        assert_eq!(shard.lacking(4), None, "{rule}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_lost_datagram_may_have_held_the_next_long_record_of_a_flood_but_steady_loss_holds_no_rule() {
    let mut shard = after_a_long_record(VICTIM).await;
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.001 }];
    shard.run(40.0).await;
    assert_eq!(shard.lacking(25), None);
    shard.run(30.0).await;
    assert!(shard.lacking(25).is_some_and(|part| part < 0.002));
}

#[tokio::test(start_paused = true)]
async fn a_shard_reads_every_second_until_a_targets_row_leaves_it_and_every_one_from_its_return() {
    for wait in [1, 3] {
        let mut shard = after_flood().await;
        shard.collectors[0].wait = wait;
        let mut froms = Vec::new();
        for to in [1, 0] {
            froms.push(shard.change_plan(|plan| {
                plan.shards = 2;
                plan.move_rows(vec![floodwall_model::Place::whole(plan.customers.rows()[0].prefix, to)]);
            }));
            (0..2).for_each(|collector| shard.tell_plans(collector));
            shard.run(20.0).await;
        }
        for epoch in froms[0] - 3..froms[1] + 3 {
            let is_read = shard.readings.contains_key(&("a".to_owned(), epoch));
            assert_eq!(is_read, !(froms[0]..froms[1]).contains(&epoch), "{epoch} of {froms:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_covers_reading_gives_its_busiest_host_beside_the_sum() {
    let mut shard = Shard::start().await;
    shard.block("198.18.0.0/24".parse().unwrap(), 2);
    for _ in 0..10 {
        let now = shard.world.now();
        (1..=3)
            .for_each(|host| shard.collectors[0].add([198, 18, 0, host].into(), now, 300 * u64::from(host)));
        shard.run(1.0).await;
    }
    let reading = &shard.readings[&("a".to_owned(), shard.epoch() - 4)];
    let hosts: Vec<_> = reading.export.busiest.iter().map(|(level, seen)| (*level, packets(seen))).collect();
    assert_eq!((packets(&reading.export.own), hosts), (1800, vec![(floodwall_model::Level::Host, 900)]));
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_has_no_rule_is_read_with_the_wider_rule_that_matches_it() {
    let (mut shard, subnet) = (Shard::start().await, floodwall_model::subnet_of(victim().addr()));
    shard.block(subnet, 2);
    shard.collectors[0].flood = FLOOD / 20;
    shard.run(10.0).await;
    let reading = &shard.readings[&("a".to_owned(), shard.epoch() - 4)];
    assert_eq!((packets(&reading.export.own), packets(&reading.export.judged)), (FLOOD, FLOOD));
    assert_eq!(
        shard.account.second(victim(), shard.epoch() - 4).seen(ClassSet::ALL).most,
        Some(Volume::ZERO)
    );
}

/// A shard that has forgotten the flood and seen only usual traffic since, when a router begins to lack whole seconds.
async fn forgetful_with_gap(exporter: std::net::IpAddr, reason: Reason) -> Shard {
    let mut shard = after_flood().await;
    shard.run(10.0).await;
    forget_the_flood(&mut shard);
    shard.collectors[0].flood = 1;
    shard.run(10.0).await;
    assert_eq!(shard.lacking(4), Some(0.0));
    shard.collectors[0].flood = 0;
    shard.collectors[0].gaps = vec![Gap { exporter: Some(exporter), reason, part: 1.0 }];
    shard.run(10.0).await;
    shard
}

#[tokio::test(start_paused = true)]
async fn usual_traffic_is_not_taken_for_a_routers_share_of_a_flood_that_nobody_remembers() {
    assert_eq!(forgetful_with_gap(ROUTER, Reason::Silent).await.lacking(4), None);
}

#[tokio::test(start_paused = true)]
async fn a_router_whose_share_nobody_remembers_holds_a_rule_for_ten_minutes() {
    let mut shard = forgetful_with_gap(OTHER_ROUTER, Reason::UnknownRate).await;
    shard.run(585.0).await;
    assert_eq!(shard.lacking(4), None);
    shard.run(15.0).await;
    assert_eq!(shard.lacking(4), Some(0.0));
}

#[tokio::test(start_paused = true)]
async fn a_pulse_that_a_collector_reports_after_a_cut_is_counted_whole() {
    for (pulse, is_attributed_last) in [(FLOOD, false), (FLOOD, true), (0, false)] {
        let mut shard = after_flood().await;
        shard.collectors[1].reaches.clear();
        shard.run(4.0).await;
        shard.collectors[1].flood = pulse / 20;
        shard.run(4.0).await;
        shard.collectors[1].flood = 0;
        shard.run(8.0).await;
        assert_eq!(shard.lacking(9), Some(0.0));
        let collector = &mut shard.collectors[1];
        collector.reaches = REPLICAS.into();
        let first =
            collector.sent.iter().filter(|delta| !is_attributed_last || delta.attributions.is_empty());
        collector.send_spool(&Vec::from_iter(first.cloned()));
        shard.run(10.0).await;
        shard.collectors[1].resend_all();
        shard.run(10.0).await;
        let seen =
            |seconds_ago| shard.account.second(victim(), shard.epoch() - seconds_ago).seen(ClassSet::ALL);
        let whole = Volume { packets: 4 * pulse, bytes: 400 * pulse };
        assert_eq!((18..=38).map(seen).sum::<Bounds>(), Bounds::exactly(whole), "{is_attributed_last}");
        assert_eq!(shard.lacking(3), Some(0.0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_that_brought_only_usual_traffic_holds_no_rule_for_over_ten_minutes() {
    let mut shard = forgetful_with_gap(ROUTER, Reason::UnknownRate).await;
    shard.run(600.0).await;
    assert_eq!(shard.lacking(4), Some(0.0), "it stands for the flood");
}

#[tokio::test(start_paused = true)]
async fn a_carrier_that_is_back_after_a_short_gap_stands_for_its_own_peak_share() {
    for (away_seconds, is_allowed_for) in [(9, true), (20, false)] {
        let mut shard = Shard::start().await;
        (shard.collectors[0].flood, shard.collectors[1].flood) = (FLOOD / 20, FLOOD / 200);
        shard.run(1.0).await;
        shard.block_victim();
        shard.run(4.0).await;
        shard.collectors.iter_mut().for_each(|it| it.flood = 0);
        shard.run(10.0).await;
        shard.collectors[1].running = false;
        shard.run(away_seconds as f64).await;
        assert_eq!(shard.lacking(4), None);
        shard.restart_collector(1);
        shard.run(7.0).await;
        for seconds_ago in 8..=7 + away_seconds {
            let is_share = shard.lacking(seconds_ago).map(|it| (1.0 / 11.0..0.11).contains(&it));
            assert_eq!(is_share, is_allowed_for.then_some(true), "{seconds_ago} s ago");
        }
    }
}
