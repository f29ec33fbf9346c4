//! Rows move between shards while a collector, or the replicas, still have the old plan.

use std::sync::Arc;

use floodwall_model::{Place, Plan, Plans, Row, RowsPrint, ShardId, Time};
use floodwall_sketch::{Breakdown, By, Key, Question, Scope};
use floodwall_wire::query::{Backing, Reply, Request, Status, Subject};

use crate::harness::{BACKGROUND, HOST_PPS, REPLICAS, Shard, minute_of, packets, plan, victim, window_of};

fn add_shard(plan: &mut Plan) {
    plan.shards += 1;
}

pub(crate) fn add_row(plan: &mut Plan, prefix: &str) {
    let row = Row { prefix: prefix.parse().unwrap(), ..plan.customers.rows()[0].clone() };
    plan.change_rows([(row.prefix, Some(row))].into_iter().collect());
}

/// Gives the bystander's subnet a row of its own, on the other shard.
fn move_bystander(plan: &mut Plan) {
    let shard_of_bystander = |plan: &Plan| {
        plan.shard_of(plan.customers.row(plan.customers.owner([198, 18, 9, 9].into()).unwrap()))
    };
    let before = shard_of_bystander(plan);
    let edits = (17..=32).map(|length| {
        let mut edited = plan.clone();
        add_row(
            &mut edited,
            &format!("{}", ipnet::IpNet::new([198, 18, 9, 9].into(), length).unwrap().trunc()),
        );
        edited
    });
    *plan = edits.into_iter().find(|edited| shard_of_bystander(edited) != before).unwrap();
}

/// Adds a shard, and gives the only row this home.
fn add_shard_with_home(plan: &mut Plan, home: ShardId) {
    add_shard(plan);
    plan.move_rows([Place::whole(plan.customers.rows()[0].prefix, home)]);
}

#[tokio::test(start_paused = true)]
async fn what_a_collector_counts_under_an_old_plan_is_left_out_only_where_rows_have_moved_since() {
    let add_customer: fn(&mut Plan) = |plan| add_row(plan, "203.0.113.0/24");
    for sources in [&[][..], &[1]] {
        for (change, counted) in [
            (add_customer, BACKGROUND),
            (|plan| add_shard_with_home(plan, 0), BACKGROUND),
            (|plan| add_shard_with_home(plan, 1), BACKGROUND / 2),
        ] {
            let mut shard = Shard::start().await;
            shard.collectors[1].sources = sources.to_vec();
            let from = shard.change_plan(change);
            shard.tell_plans(0);
            shard.run(9.0).await;
            assert_eq!(shard.part("a", window_of(from - 1)).await.status, Status::Complete);
            let part = shard.part("a", window_of(from)).await;
            assert_eq!((part.status, packets(&part)), (Status::Partial, counted));
            assert!(part.missing.iter().all(|missing| missing.name == "y"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_missed_plan_that_adds_no_row_costs_nothing_and_names_the_traffic_of_its_seconds() {
    let rename: fn(&mut Plan) = |plan| {
        let row = Row { customer: "bolt".into(), ..plan.customers.rows()[0].clone() };
        plan.change_rows([(row.prefix, Some(row))].into_iter().collect());
    };
    let remove: fn(&mut Plan) = |plan| plan.customers = plan.customers.rows().to_vec()[..1].to_vec().into();
    for (change, owner) in [(rename, "bolt"), (remove, "acme"), (|plan| plan.policy.budget += 1, "acme")] {
        let mut shard = Shard::start().await;
        shard.change_plan(|plan| add_row(plan, "203.0.113.0/24"));
        (0..2).for_each(|collector| shard.tell_plans(collector));
        shard.run(5.0).await;
        shard.change_plan(change);
        let start = shard.run_into_next_minute(80).await;
        let by_customer = Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit: 9 };
        let part = shard.part("a", Request::Minute(start, Question::rows(by_customer))).await;
        assert_eq!(
            (part.status, part.superseded, packets(&part)),
            (Status::Complete, false, 60 * BACKGROUND)
        );
        assert_eq!(Vec::from_iter(part.findings.rows.iter().map(|it| &it.0)), [&Key::Customer(owner.into())]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_comes_late_takes_only_a_removed_rows_counts_out_of_its_windows() {
    let mut shard = Shard::start().await;
    shard.change_plan(|plan| add_row(plan, "198.18.0.0/24"));
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.collectors[0].flood = 1;
    shard.run(12.0).await;
    let from = shard.epoch() - 5;
    shard.change_plan(|plan| {
        plan.customers = plan.customers.rows().to_vec()[1..].to_vec().into();
        plan.from = from;
    });
    shard.run(9.0).await;
    for epoch in [from + 1, from + 7] {
        let part = shard.part("a", window_of(epoch)).await;
        assert_eq!((part.status, packets(&part)), (Status::Partial, 20));
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_of_prefixes_that_moves_an_address_leaves_out_what_was_counted_under_the_old_ones() {
    let mut shard = Shard::start().await;
    shard.change_plan(|plan| add_shard_with_home(plan, 0));
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(5.0).await;
    shard.collectors[1].sources = vec![1];
    shard.collectors[0].running = false;
    let from = shard.change_plan(move_bystander);
    shard.run(9.0).await;
    assert_eq!(packets(&shard.part("a", window_of(from - 1)).await), BACKGROUND / 2);
    assert_eq!(packets(&shard.part("a", window_of(from)).await), 0);
}

#[tokio::test(start_paused = true)]
async fn counts_made_before_the_replica_heard_of_a_new_shard_are_taken_back_though_it_knew_of_no_copy() {
    let mut shard = Shard::start().await;
    shard.collectors[1].running = false;
    shard.run(5.0).await;
    let from = shard.epoch() - 2;
    assert_ne!(packets(&shard.part("a", window_of(from)).await), 0);
    shard.change_plan(|plan| {
        add_shard_with_home(plan, 1);
        plan.from = from;
    });
    shard.run(6.0).await;
    let part = shard.part("a", window_of(from)).await;
    assert_eq!((part.status, packets(&part)), (Status::Partial, 0));
}

#[tokio::test(start_paused = true)]
async fn a_flood_through_a_collector_on_an_old_plan_is_still_detected() {
    for sources in [&[][..], &[1]] {
        let mut shard = Shard::start().await;
        shard.collectors[1].sources = sources.to_vec();
        shard.change_plan(add_shard);
        shard.run(5.0).await;
        shard.collectors[1].flood = 2 * HOST_PPS / 20;
        shard.run(1.0).await;
        assert!(shard.crossings.iter().any(|(_, crossing)| crossing.target == victim()));
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_copies_the_one_under_the_new_plan_counts() {
    let mut shard = Shard::start().await;
    shard.collectors.iter_mut().for_each(|collector| collector.sources = vec![1]);
    let from = shard.change_plan(add_shard);
    shard.tell_plans(1);
    shard.run(12.0).await;
    assert_eq!(packets(&shard.part("a", window_of(from + 2)).await), BACKGROUND / 2);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_not_heard_of_a_new_shard_takes_no_complete_window_from_one_that_has() {
    let mut shard = Shard::start().await;
    shard.world.cut("controller", "a");
    let from = shard.change_plan(add_shard);
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(12.0).await;
    assert_eq!(shard.part("b", window_of(from + 1)).await.status, Status::Complete);
    shard.restart_controller_with(plan());
    shard.run(3.0).await;
    let part = shard.part("a", window_of(from + 1)).await;
    assert_eq!((part.status, part.shards), (Status::Partial, 1));
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_straddles_its_move_to_a_new_shard_is_judged_whole_and_counted_once() {
    let move_victim = |plan: &mut Plan| {
        while plan.shard_of(&plan.customers.rows()[0]) == 0 {
            add_shard(plan);
        }
    };
    for (percent, is_flood) in [(150, true), (80, false)] {
        for sources in [&[][..], &[1]] {
            let mut shard = Shard::start().await;
            shard.run(3.0).await;
            let from = shard.change_plan(move_victim);
            for index in 0..2 {
                shard.tell_plans(index);
                (shard.collectors[index].routes, shard.collectors[index].sources) = (true, sources.to_vec());
            }
            let flood = |shard: &mut Shard, pps: u64| {
                let each = pps / if sources.is_empty() { 40 } else { 20 };
                shard.collectors.iter_mut().for_each(|collector| collector.flood = each);
            };
            shard.run(Time::start_of(from).ms_since(shard.world.now()) as f64 / 1000.0 - 0.4).await;
            flood(&mut shard, HOST_PPS * percent / 100);
            shard.run(1.0).await;
            flood(&mut shard, 0);
            shard.run(5.0).await;
            assert_eq!(!shard.crossings.is_empty(), is_flood, "{percent}% from {sources:?}");
            let part = shard.part("a", window_of(from)).await;
            assert_eq!((part.status, packets(&part)), (Status::Complete, 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_calls_no_second_quiet_from_before_the_target_moved_to_it() {
    let mut shard = Shard::start().await;
    let move_victim = async |shard: &mut Shard, home| {
        let from = shard.change_plan(|plan| {
            plan.shards = 2;
            plan.move_rows([Place::whole(plan.customers.rows()[0].prefix, home)]);
        });
        (0..2).for_each(|collector| shard.tell_plans(collector));
        shard.run(10.0).await;
        from
    };
    move_victim(&mut shard, 1).await;
    shard.block_victim();
    shard.run(5.0).await;
    let from = move_victim(&mut shard, 0).await;
    shard.collectors[0].add([198, 18, 9, 9].into(), Time::start_of(from - 3), 1);
    shard.run(3.0).await;
    let first_read = shard.readings.keys().map(|(_, epoch)| *epoch).min().unwrap();
    assert!((from - 1..=from).contains(&first_read), "{} s before the move", from - first_read);
}

#[tokio::test(start_paused = true)]
async fn what_was_complete_under_a_plan_that_had_been_replaced_is_marked_if_the_new_one_counts_otherwise() {
    let add_customer: fn(&mut Plan) = |plan| add_row(plan, "203.0.113.0/24");
    for (change, is_marked) in [(add_customer, true), (|plan| plan.policy.budget += 1, false)] {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(60 + 200).await;
        let recent = shard.epoch() - 10;
        shard.change_plan(|plan| {
            change(plan);
            plan.from = start + 60;
        });
        shard.run(30.0).await;
        assert_eq!(shard.part("a", window_of(recent)).await.status == Status::Partial, is_marked);
        for (minute, superseded) in [(start, false), (start + 60, is_marked), (start + 180, is_marked)] {
            let part = shard.part("a", minute_of(minute)).await;
            assert_eq!((part.saved, part.superseded), (true, superseded), "{}", minute - start);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_is_committed_late_takes_back_no_window_that_was_shown_as_complete() {
    let mut shard = Shard::start().await;
    shard.run(20.0).await;
    let shown = shard.epoch() - 10;
    assert_eq!(shard.part("a", window_of(shown)).await.status, Status::Complete);
    shard.change_plan(|plan| {
        add_row(plan, "203.0.113.0/24");
        plan.from = shown - 2;
    });
    shard.run(5.0).await;
    for replica in ["a", "b", "c"] {
        let part = shard.part(replica, window_of(shown)).await;
        assert_eq!((part.status, part.revised), (Status::Complete, true), "{replica}");
        assert_eq!(shard.part(replica, window_of(shown + 1)).await.status, Status::Partial, "{replica}");
    }
}

#[tokio::test(start_paused = true)]
async fn minutes_under_a_replaced_plan_are_marked_though_their_replicas_have_restarted_since() {
    let add_customer: fn(&mut Plan) = |plan| add_row(plan, "203.0.113.0/24");
    for (change, is_marked) in [(add_customer, true), (|plan| plan.policy.budget += 1, false)] {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(3 * 60 + 15).await;
        REPLICAS.into_iter().for_each(|name| shard.kill(name));
        REPLICAS.into_iter().for_each(|name| shard.restart(name));
        shard.run(3.0).await;
        shard.change_plan(|plan| {
            change(plan);
            plan.from = start + 119;
        });
        (0..2).for_each(|collector| shard.tell_plans(collector));
        let later = shard.run_into_next_minute(75).await;
        shard.restart("a");
        shard.run(5.0).await;
        for (minute, superseded) in
            [(start, false), (start + 60, is_marked), (start + 120, is_marked), (later, false)]
        {
            let part = shard.part("a", minute_of(minute)).await;
            assert_eq!((part.saved, part.superseded), (true, superseded), "{}", minute - start);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_alone_missed_a_plan_marks_none_of_the_minutes_that_its_siblings_saved() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(20).await;
    shard.world.isolate("c");
    shard.change_plan(|plan| add_row(plan, "203.0.113.0/24"));
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(120.0).await;
    shard.world.heal();
    shard.run(30.0).await;
    for minute in [start, start + 60] {
        let part = shard.part("c", minute_of(minute)).await;
        assert_eq!((part.saved, part.status, part.superseded), (true, Status::Complete, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_was_taken_back_is_not_made_complete_again_by_a_sibling_that_gets_the_plan_later() {
    let mut shard = Shard::start().await;
    shard.run(20.0).await;
    let outdated = shard.epoch() - 10;
    shard.world.cut("controller", "c");
    shard.change_plan(|plan| {
        add_row(plan, "203.0.113.0/24");
        plan.from = outdated - 2;
    });
    shard.run(4.0).await;
    shard.world.heal();
    shard.run(15.0).await;
    for (replica, epoch) in REPLICAS.into_iter().flat_map(|name| [(name, outdated), (name, outdated + 1)]) {
        let Reply::Standing(standing) = shard.ask(replica, Request::Standing(epoch)).await else { panic!() };
        assert_eq!((standing.status, standing.backing), (Status::Partial, Backing::Unknown), "{replica}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_plan_under_a_new_number_marks_no_minute_from_before_the_restore() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(10).await;
    let restored = Plan { version: 4, from: shard.change_plan(|plan| plan.policy.budget += 1), ..plan() };
    shard.run(5.0).await;
    shard.change_plan(|plan| add_row(plan, "203.0.113.0/24"));
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(120.0).await;
    shard.restart_controller_with(restored);
    shard.run(15.0).await;
    for minute in [start, start + 60] {
        assert!(!shard.part("a", minute_of(minute)).await.superseded);
    }
    let series = Request::Series { subject: Subject::Carrier, from: start - 60, to: start + 120 };
    let Reply::Series(points) = shard.ask("a", series).await else { panic!() };
    assert_eq!(points[0].rows, [RowsPrint::of(&plan())]);
    assert_ne!(points[2].rows, points[0].rows);
}

#[tokio::test(start_paused = true)]
async fn a_window_still_says_how_many_shards_counted_it_after_a_restore_from_before_one_was_added() {
    let mut shard = Shard::start().await;
    let from = shard.change_plan(add_shard);
    (0..2).for_each(|collector| shard.tell_plans(collector));
    shard.run(10.0).await;
    shard.restart_controller_with(Plan { version: 3, ..plan() });
    shard.run(15.0).await;
    for (epoch, shards) in [(from - 1, plan().shards), (from, plan().shards + 1)] {
        assert_eq!(shard.part("a", window_of(epoch)).await.shards, shards);
    }
}

/// The restored plan began before the minute and has a higher number than the minute's, like one that was missed.
async fn is_a_minute_marked_by_a_newer_backups_plan_and_a_reload(restarts: bool) -> bool {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(80).await;
    let mut restored = Plan { version: 4, from: start - 5, ..plan() };
    add_row(&mut restored, "203.0.113.0/24");
    let reloaded = Plan { version: 5, from: shard.epoch() + 20, ..restored.clone() };
    let mut plans = Plans::new(Arc::new(restored.clone()));
    plans.push(Arc::new(reloaded));
    shard.restart_controller_with(restored);
    shard.run(15.0).await;
    shard.controller.publish_plans(plans);
    shard.run(15.0).await;
    if restarts {
        shard.restart("a");
        shard.run(15.0).await;
    }
    shard.part("a", minute_of(start)).await.superseded
}

#[tokio::test(start_paused = true)]
async fn a_newer_backups_plan_marks_no_minute_from_before_its_restore() {
    assert!(!is_a_minute_marked_by_a_newer_backups_plan_and_a_reload(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_newer_backups_plan_marks_no_minute_after_a_reload_and_a_restart() {
    assert!(!is_a_minute_marked_by_a_newer_backups_plan_and_a_reload(true).await, "marked for nothing");
}

#[tokio::test(start_paused = true)]
async fn minutes_under_a_missed_plan_are_marked_though_the_controllers_have_forgotten_it() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(60 + 200).await;
    for minute in 1..=3 {
        shard.change_plan(|plan| {
            add_row(plan, &format!("203.0.{minute}.0/24"));
            plan.from = start + 60 * minute;
        });
    }
    shard.forget_plans_before(start + 120);
    shard.run(30.0).await;
    assert!(shard.part("a", minute_of(start + 120)).await.superseded);
    assert!(shard.part("a", minute_of(start + 60)).await.superseded, "it passes for complete");
    assert!(!shard.part("a", minute_of(start)).await.superseded);
}
