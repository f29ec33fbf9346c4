//! What the enforcer decides to hold, whatever its edge.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use floodwall_fakes::{Conditions, DiskImage, member};
use floodwall_model::{Class, Filter, Role, Row, Time, Volume};
use floodwall_wire::rules::RuleUpdate;
use floodwall_wire::veto::Vetoes;
use serde_json::Value;
use tower::ServiceExt;

use crate::rig::*;

const A: &str = "10.0.0.7/32";
const B: &str = "10.0.0.8/32";

async fn holding(version: u64, targets: &[&str]) -> Rig {
    let rig = Rig::start("kind = 'simulated'").await;
    rig.install(version, &targets.iter().map(|target| filter(target, &[Class::Udp])).collect::<Vec<_>>())
        .await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_widened_filter_keeps_its_time_of_installation_and_a_withdrawn_one_goes() {
    let rig = holding(1, &[A, B]).await;
    let before = rig.handle.filters()[0].installed_at;
    rig.install(2, &[filter(A, &[])]).await;
    let held: Vec<_> =
        rig.handle.filters().into_iter().map(|held| ((*held.filter).clone(), held.installed_at)).collect();
    assert_eq!(held, [(filter(A, &[]), before)]);
}

#[tokio::test(start_paused = true)]
async fn with_every_controller_down_the_edge_keeps_its_rules_through_a_restart() {
    let mut rig = holding(1, &[A]).await;
    wait_ms(1500).await;
    let before = rig.handle.filters();
    rig.restart(|world| CONTROLLERS.iter().for_each(|name| world.crash(name))).await;
    assert_eq!(rig.handle.filters(), before);
    wait_ms(600_000).await;
    assert_eq!(rig.handle.filters(), before);
}

#[tokio::test(start_paused = true)]
async fn a_set_that_was_saved_change_by_change_comes_back_whole() {
    let host = |number: u64| format!("10.0.9.{number}/32");
    for changes in [1, 3, 30] {
        let mut rig = Rig::start("kind = 'simulated'").await;
        rig.install(1, &Vec::from_iter((0..40).map(|it| filter(&host(it), &[Class::Udp])))).await;
        for version in 1..=changes {
            wait_ms(1100).await;
            let put = [filter(&host(100 + version), &[]), filter(&host(version + 1), &[])];
            rig.change(version..version + 1, &put, &[&host(version)], Time::default());
        }
        wait_ms(1500).await;
        let before = rig.handle.filters();
        assert_eq!(before.len(), 40);
        rig.restart(|world| world.isolate(ENFORCER)).await;
        assert_eq!(rig.handle.filters(), before, "after {changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn among_thousands_of_edges_totals_take_turns_and_each_ends_exact() {
    let mut rig = Rig::start("kind = 'simulated'").await;
    let others = (1..2000).map(|it| member(&format!("enforcer-{it}"), Role::Enforcer, None));
    rig.plan.members = rig.plan.members.iter().cloned().chain(others).collect();
    rig.replan(|_| {});
    let filters = Vec::from_iter((0..250).map(|it| filter(&format!("10.0.9.{it}/32"), &[])));
    rig.install(1, &filters).await;
    for _ in 0..13 {
        rig.handle.add_drops(filters.iter().map(|it| (it.target, Volume { packets: 5, bytes: 0 })));
        wait_ms(1000).await;
    }
    // Half of them end in mid-flood, and cannot wait for a turn.
    rig.install(2, &filters[..125]).await;
    wait_ms(33_000).await;
    let reports = rig.reports.lock().unwrap();
    let lines = Vec::from_iter(reports.iter().flat_map(|it| &it.drops).flat_map(|it| &it.filters));
    assert!(lines.iter().filter(|it| it.total.volume != Volume::ZERO).count() < lines.len() / 4);
    for Filter { target, .. } in &filters {
        let own = lines.iter().filter(|it| it.target == *target);
        let added: u64 = own.clone().flat_map(|it| &it.counters).map(|it| it.added.packets).sum();
        let last = own.map(|it| (it.total.volume.packets, it.total.peak.packets)).max();
        assert_eq!((added, last), (65, Some((65, 5))), "{target}");
    }
}

#[tokio::test(start_paused = true)]
async fn among_thousands_of_edges_one_lists_a_sample_of_its_orphans_until_it_is_asked_for_all() {
    let mut rig = Rig::start("kind = 'simulated'").await;
    let others = (1..2000).map(|it| member(&format!("enforcer-{it}"), Role::Enforcer, None));
    rig.plan.members = rig.plan.members.iter().cloned().chain(others).collect();
    rig.replan(|_| {});
    rig.install(1, &[]).await;
    (0..50).for_each(|it| rig.push(1, 0, filter(&format!("10.0.9.{it}/32"), &[])));
    wait_ms(1500).await;
    rig.handle.add_drops([(net("10.0.9.7/32"), Volume { packets: 5, bytes: 0 })].into_iter());
    rig.change(1..2, &[], &[], rig.world.now());
    wait_ms(2500).await;
    let sample = rig.orphans();
    assert_eq!((sample.len(), sample[0].target), (8, net("10.0.9.7/32")));
    rig.tell(floodwall_wire::Message::WantOrphans);
    wait_ms(4500).await;
    assert_eq!(rig.orphans().len(), 50);
    wait_ms(3000).await;
    assert!(rig.orphans().len() == 8 && rig.orphans() != sample);
}

/// The targets that the API lists.
async fn listed(rig: &Rig) -> Vec<String> {
    let request = Request::get("/api/v1/filters").body(Body::empty()).unwrap();
    let body = rig.handle.routes().oneshot(request).await.unwrap().into_body();
    let answer: Value = serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
    answer["filters"].as_array().unwrap().iter().map(|it| it["target"].as_str().unwrap().into()).collect()
}

async fn a_new_filter_is_listed_through_a_kill(with: &[&str]) {
    let mut rig = holding(1, &[A]).await;
    wait_ms(1500).await;
    rig.commit(2, &[filter(A, &[Class::Udp]), filter(B, &[])]);
    wait_ms(100).await;
    assert_eq!(listed(&rig).await, [A, B]);
    rig.restart(|world| with.iter().for_each(|name| world.crash(name))).await;
    assert_eq!(listed(&rig).await, [A, B], "after the restart");
}

#[tokio::test(start_paused = true)]
async fn a_killed_enforcer_catches_up_before_it_lists_its_filters() {
    a_new_filter_is_listed_through_a_kill(&[]).await;
    a_new_filter_is_listed_through_a_kill(&CONTROLLERS[..1]).await;
    a_new_filter_is_listed_through_a_kill(&CONTROLLERS[..2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_simulated_edge_that_is_killed_with_every_controller_keeps_its_newest_filters() {
    a_new_filter_is_listed_through_a_kill(&CONTROLLERS).await;
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_that_was_listed_outlasts_a_kill_until_the_controllers_are_heard() {
    let mut rig = holding(1, &[A]).await;
    wait_ms(1500).await;
    rig.push(1, 0, filter(B, &[]));
    wait_ms(100).await;
    assert_eq!(listed(&rig).await, [A, B]);
    for _ in 0..2 {
        rig.restart(|world| world.isolate(ENFORCER)).await;
        assert_eq!(listed(&rig).await, [A, B]);
    }
    rig.world.heal();
    until(vec![A.to_owned()], || rig.targets()).await;
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_keeps_its_warrant_through_a_stop_and_once_it_is_overdue_through_a_kill() {
    for is_killed in [false, true] {
        let mut rig = holding(1, &[A]).await;
        wait_ms(1500).await;
        rig.push(1, 0, filter(B, &[]));
        wait_ms(if is_killed { 2500 } else { 100 }).await;
        assert_eq!(listed(&rig).await, [A, B]);
        if is_killed {
            rig.restart(|_| {}).await;
        } else {
            rig.stop().await;
            rig.start_again().await;
        }
        wait_ms(3000).await;
        rig.change(1..2, &[], &[], rig.world.now());
        wait_ms(1500).await;
        assert_eq!(rig.targets(), [A, B]);
        let orphans = rig.orphans();
        assert_eq!(Vec::from_iter(orphans.iter().map(|it| it.target)), [net(B)]);
        rig.dismiss(3, &orphans);
        wait_ms(2500).await;
        rig.restart(|world| world.isolate(ENFORCER)).await;
        assert_eq!(listed(&rig).await, [A]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_from_before_a_retirement_brings_no_filter_back() {
    let mut rig = holding(1, &[A]).await;
    assert_eq!(listed(&rig).await, [A]);
    rig.tell(floodwall_wire::Message::FromController(floodwall_wire::link::FromController::Farewell(99)));
    until(0, || rig.targets().len()).await;
    rig.world.isolate(ENFORCER);
    wait_ms(2500).await;
    rig.restart(|_| {}).await;
    assert!(listed(&rig).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_is_older_than_the_saved_set_brings_no_filter_back() {
    let mut rig = holding(1, &[A, B]).await;
    assert_eq!(listed(&rig).await, [A, B]);
    rig.install(2, &[filter(A, &[Class::Udp])]).await;
    wait_ms(2500).await;
    rig.restart(|world| world.isolate(ENFORCER)).await;
    assert_eq!(listed(&rig).await, [A]);
}

#[tokio::test(start_paused = true)]
async fn with_every_controller_down_the_saved_filters_are_listed_within_a_second() {
    let mut rig = holding(1, &[A]).await;
    wait_ms(1500).await;
    rig.restart(|world| CONTROLLERS.iter().for_each(|name| world.crash(name))).await;
    assert_eq!(tokio::time::timeout(Duration::from_millis(1010), listed(&rig)).await.unwrap(), [A]);
}

#[tokio::test(start_paused = true)]
async fn a_lagging_controller_cannot_roll_back_a_restarted_enforcer() {
    let mut rig = holding(1, &[A]).await;
    (0..2).for_each(|controller| rig.publish(controller, 2, &[filter(B, &[])]));
    wait_ms(2000).await;
    rig.restart(|world| CONTROLLERS[..2].iter().for_each(|name| world.crash(name))).await;
    wait_ms(10_000).await;
    assert_eq!(rig.targets(), [B]);
}

#[tokio::test(start_paused = true)]
async fn an_old_or_empty_disk_is_reconciled_within_ten_seconds() {
    for is_wiped in [false, true] {
        let mut rig = holding(1, &[A]).await;
        wait_ms(2000).await;
        let image = if is_wiped { DiskImage::default() } else { rig.world.disk_image(ENFORCER) };
        rig.install(2, &[filter(B, &[])]).await;
        rig.restart(|world| world.restore_disk(ENFORCER, image)).await;
        wait_ms(10_000).await;
        assert_eq!(rig.targets(), [B]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_does_not_stop_a_block() {
    let rig = holding(1, &[]).await;
    rig.world.set_disk_full(ENFORCER, true);
    for (version, target) in [(2, A), (3, B)] {
        rig.install(version, &[filter(target, &[])]).await;
        wait_ms(3000).await;
        assert_eq!(rig.targets(), [target]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_was_full_saves_the_rules_and_the_plan_once_there_is_room() {
    for is_full_from_the_start in [false, true] {
        let mut rig = holding(1, &[]).await;
        if is_full_from_the_start {
            rig.restart(|world| {
                world.restore_disk(ENFORCER, DiskImage::default());
                world.set_disk_full(ENFORCER, true);
            })
            .await;
        }
        rig.world.set_disk_full(ENFORCER, true);
        rig.replan(|policy| policy.widest_v4 = 32);
        rig.install(2, &[filter(A, &[])]).await;
        wait_ms(3000).await;

        rig.world.set_disk_full(ENFORCER, false);
        rig.replan(|policy| policy.widest_v4 = 24);
        rig.install(3, &[filter(A, &[]), filter("10.0.2.0/24", &[])]).await;
        wait_ms(3000).await;
        rig.restart(|world| CONTROLLERS.iter().for_each(|name| world.crash(name))).await;
        wait_ms(10_000).await;
        assert_eq!(rig.targets(), [A, "10.0.2.0/24"], "full from the start: {is_full_from_the_start}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_enforcer_checks_the_policy_itself_and_says_what_it_refused() {
    let mut rig = holding(1, &[]).await;
    rig.replan(|policy| (*policy.never_block, policy.widest_v4) = (vec![net(A)], 24));
    rig.commit(2, &["0.0.0.0/0", "10.0.0.0/16", A, "10.0.1.0/24"].map(|target| filter(target, &[])));
    wait_ms(3000).await;
    assert_eq!(rig.targets(), ["10.0.1.0/24"]);
    assert_eq!(rig.handle.filters()[0].filter.except, [net("10.0.1.128/25")]);
    assert_eq!(rig.reported().1.unwrap(), "refused 0.0.0.0/0: it is not inside one row of the customer file");
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_outlasts_any_wait_and_goes_only_when_its_proof_is_dismissed() {
    let rig = holding(1, &[]).await;
    let is_overdue = || rig.reports.lock().unwrap().last().unwrap().has_overdue_filters;
    [A, B].into_iter().for_each(|target| rig.push(1, 0, filter(target, &[])));
    wait_ms(900).await;
    let ahead = rig.handle.filters();
    assert!(ahead.len() == 2 && !is_overdue());
    wait_ms(120_000).await;
    assert!(rig.handle.filters() == ahead && is_overdue() && rig.orphans().is_empty());

    rig.change(1..3, &[filter(A, &[])], &[], rig.world.now());
    wait_ms(1500).await;
    let orphans = rig.orphans();
    assert_eq!(Vec::from_iter(orphans.iter().map(|orphan| orphan.target)), [net(B)]);
    rig.push(3, 0, filter(B, &[]));
    rig.dismiss(4, &orphans);
    wait_ms(1500).await;
    assert_eq!(rig.handle.filters(), ahead, "a late dismissal knows nothing of the newer proof");
    rig.dismiss(5, &rig.orphans());
    wait_ms(100).await;
    assert!(rig.handle.filters() == ahead[..1] && !is_overdue());
    rig.push(3, 0, filter(B, &[]));
    wait_ms(10).await;
    assert_eq!(rig.targets(), [A, B]);
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_is_refused_if_stale_forbidden_or_overtaken() {
    let rig = holding(5, &[A]).await;
    let before = rig.handle.filters();
    rig.push(5, 11_000, filter(B, &[]));
    rig.push(5, 0, filter("192.0.2.1/32", &[]));
    rig.push(5, 0, filter(A, &[Class::Ntp]));
    wait_ms(500).await;
    assert_eq!(rig.handle.filters(), before);

    rig.push(1, 0, filter(B, &[]));
    wait_ms(500).await;
    assert_eq!(rig.targets(), [A, B], "other rules having started since forbids nothing");
}

#[tokio::test(start_paused = true)]
async fn a_pause_forbids_the_filters_of_a_controller_that_missed_it_until_it_ends_and_through_a_restart() {
    let mut rig = holding(1, &[]).await;
    for (version, paused_in, installed) in [(2, Some(2), &[][..]), (3, None, &[A])] {
        let vetoes = Vetoes { paused_in, ..Vetoes::default() };
        rig.update(RuleUpdate { version, since: Some(version - 1), vetoes, ..RuleUpdate::default() });
        wait_ms(2000).await;
        rig.restart(|_| {}).await;
        wait_ms(2000).await;
        rig.push(1, 0, filter(A, &[]));
        wait_ms(100).await;
        assert_eq!(rig.targets(), installed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_plan_that_a_controller_missed_forbids_only_the_filters_that_it_bears_on() {
    type Edit = fn(&mut floodwall_model::Policy);
    let edits: [(Edit, &[&str]); 3] = [
        (|policy| policy.budget += 1, &[A]),
        (|policy| policy.alert_only = true, &[]),
        (|policy| policy.trusted.push(net("203.0.113.0/25")), &[]),
    ];
    for (edit, installed) in edits {
        let mut rig = holding(1, &[]).await;
        let missed = rig.plan.clone();
        rig.replan(edit);
        wait_ms(500).await;
        rig.tell(provisional(&missed, 1, rig.world.now(), filter(A, &[]), false));
        wait_ms(100).await;
        assert_eq!(rig.targets(), installed);
    }
}

/// As when a leader dies between a commit and telling the other controllers.
#[tokio::test(start_paused = true)]
async fn a_provisional_filter_from_before_a_withdrawal_is_refused_only_for_that_target() {
    for is_whole in [false, true] {
        let rig = holding(1, &[A]).await;
        if is_whole {
            let vetoes = vetoes(2, [(net(A), rig.world.now())]);
            rig.update(RuleUpdate { version: 2, vetoes, ..RuleUpdate::default() });
        } else {
            rig.change(1..2, &[], &[A], Time::default());
        }
        wait_ms(100).await;
        rig.push(1, 100, filter(A, &[]));
        rig.push(1, 100, filter(B, &[]));
        wait_ms(500).await;
        assert_eq!(rig.targets(), [B]);
    }
}

#[tokio::test(start_paused = true)]
async fn every_second_is_reported_once_with_its_drops() {
    let rig = holding(1, &[A]).await;
    wait_ms(5000).await;
    rig.reports.lock().unwrap().clear();
    let dropped = Volume { packets: 5000, bytes: 500_000 };
    assert_eq!(rig.handle.add_drops([(net(A), dropped), (net(B), dropped)]), 1);
    wait_ms(10_000).await;

    let seconds: Vec<_> =
        rig.reports.lock().unwrap().iter().filter_map(|report| report.drops.clone()).collect();
    assert!(
        seconds.len() == 10 && seconds.windows(2).all(|pair| pair[1].epoch == pair[0].epoch + 1),
        "{seconds:?}"
    );
    let drops: Vec<_> = seconds
        .iter()
        .flat_map(|second| &second.filters)
        .map(|it| (it.target, it.rate(), it.counters[0].added))
        .collect();
    assert_eq!(drops, [(net(A), dropped, dropped)]);
}

#[tokio::test(start_paused = true)]
async fn a_second_in_which_the_enforcer_restarted_is_not_reported_as_whole() {
    let mut rig = holding(1, &[A]).await;
    let second = rig.world.now().epoch() + 5;
    wait_ms(Time::start_of(second).ms_since(rig.world.now()) as u64 + 250).await;
    rig.restart(|_| {}).await;
    wait_ms(3000).await;
    let reports = rig.reports.lock().unwrap();
    let is_reported =
        |epoch| reports.iter().flat_map(|it| &it.drops).any(|drops| drops.epoch == epoch && drops.is_whole);
    assert_eq!([second - 1, second, second + 1].map(is_reported), [true, false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_is_not_lifted_for_a_slow_commit_or_one_that_waits_unread_after_a_pause() {
    for (commit_after_ms, pause_ms) in [(100, 20_000), (8800, 0)] {
        let rig = holding(1, &[]).await;
        rig.world.set_conditions(Conditions { delay: Duration::from_millis(20), ..Conditions::default() });
        rig.push(1, 0, filter(A, &[]));
        wait_ms(50).await;
        let ahead = rig.handle.filters();
        wait_ms(commit_after_ms).await;
        rig.commit(2, &[filter(A, &[])]);
        tokio::time::advance(Duration::from_millis(pause_ms)).await;
        wait_ms(2000).await;
        assert_eq!((ahead.len(), rig.handle.filters()), (1, ahead), "paused for {pause_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_filter_for_a_flood_that_is_back_takes_over_from_the_rule_that_ends_with_no_gap() {
    let rig = holding(1, &[A]).await;
    let next = Filter { rule_id: "next".into(), ..filter(A, &[Class::Udp]) };
    rig.push(2, 0, next.clone());
    wait_ms(10).await;
    rig.change(1..2, &[], &[A], Time::default());
    wait_ms(100).await;
    assert_eq!(*rig.handle.filters()[0].filter, next);
}

#[tokio::test(start_paused = true)]
async fn committed_and_provisional_filters_together_keep_to_the_budget_and_its_last_tenth() {
    let mut rig = holding(1, &[]).await;
    rig.replan(|policy| policy.budget = 10);
    wait_ms(500).await;
    let hosts =
        |subnet: u8, count: u8| (0..count).map(move |n| filter(&format!("10.0.{subnet}.{n}/32"), &[]));
    hosts(2, 12).for_each(|filter| rig.push(1, 0, filter));
    wait_ms(100).await;
    assert_eq!(rig.targets().len(), 9);
    hosts(3, 2).for_each(|filter| rig.push_large(1, filter));
    wait_ms(100).await;
    assert_eq!(
        (rig.targets().len(), &rig.targets()[8..]),
        (10, &["10.0.3.0/32".into(), "10.0.3.1/32".into()][..])
    );

    // The leader chose other floods, and a cover for some of these.
    let committed: Vec<_> = hosts(4, 5).chain([filter("10.0.2.0/29", &[])]).collect();
    rig.change(1..7, &committed, &[], Time::default());
    wait_ms(100).await;
    let held = rig.targets();
    assert_eq!(held[..4], ["10.0.2.0/29", "10.0.2.8/32", "10.0.3.0/32", "10.0.3.1/32"]);
    assert_eq!(held.len(), 9);
    rig.change(7..10, &hosts(5, 3).collect::<Vec<_>>(), &[], Time::default());
    wait_ms(100).await;
    assert_eq!((rig.targets().len(), &*rig.targets()[1]), (10, "10.0.3.1/32"));
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_was_away_is_told_when_the_versions_that_it_missed_were_installed() {
    let rig = holding(1, &[]).await;
    rig.world.cut(ENFORCER, CONTROLLERS[0]);
    wait_ms(3000).await;
    for (version, target) in [(2, A), (3, B)] {
        rig.commit(version, &[filter(target, &[])]);
        wait_ms(3000).await;
    }
    rig.reports.lock().unwrap().clear();
    rig.world.heal();
    wait_ms(3000).await;
    let versions: Vec<_> =
        rig.reports.lock().unwrap()[0].installed.iter().map(|(version, _)| *version).collect();
    assert_eq!(versions, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_provisional_widening_outlasts_a_narrower_commit_and_goes_with_its_rule_or_a_dismissal() {
    let rig = holding(1, &[A, B]).await;
    let held = || rig.handle.filters().iter().map(|held| (*held.filter).clone()).collect::<Vec<_>>();
    for (target, class) in [(A, Class::Syn), (A, Class::Icmp), (B, Class::Syn)] {
        rig.push(1, 0, filter(target, &[class]));
    }
    wait_ms(100).await;
    let widest = filter(A, &[Class::Udp, Class::Syn, Class::Icmp]);
    assert_eq!(held(), [widest.clone(), filter(B, &[Class::Udp, Class::Syn])]);
    let narrower = [filter(A, &[Class::Udp, Class::Syn])];
    rig.change(1..2, &narrower, &[B], Time::default());
    wait_ms(30_000).await;
    assert_eq!(held(), [widest]);
    rig.change(2..3, &[], &[], rig.world.now());
    wait_ms(1500).await;
    rig.dismiss(4, &rig.orphans());
    wait_ms(100).await;
    assert_eq!(held(), narrower);
}

#[tokio::test(start_paused = true)]
async fn a_lifted_filter_leaves_the_edge_and_comes_back_ahead_of_its_commit() {
    let rig = Rig::start("kind = 'simulated'").await;
    let whole = filter("10.0.0.7/32", &[Class::Udp]);
    rig.install(1, std::slice::from_ref(&whole)).await;
    rig.install(2, &[Filter { classes: Default::default(), ..whole.clone() }]).await;
    assert_eq!(rig.handle.filters(), []);
    rig.push(2, 0, whole.clone());
    wait_ms(10).await;
    assert_eq!(*rig.handle.filters()[0].filter, whole);
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_stands_for_a_script_does_not_claim_to_have_dropped_nothing() {
    let rig = Rig::start("kind = 'simulated'\nhides_drops = true").await;
    rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
    let uncounted = || Some(rig.reports.lock().unwrap().last()?.drops.clone()?.uncounted);
    until(Some(vec![net("10.0.0.7/32")]), uncounted).await;
}

#[tokio::test(start_paused = true)]
async fn provisional_filters_that_the_leader_had_no_place_for_leave_the_last_tenth_free() {
    let mut rig = holding(1, &[]).await;
    rig.replan(|policy| policy.budget = 10);
    wait_ms(500).await;
    let hosts =
        |subnet: u8, count: u8| (0..count).map(move |n| filter(&format!("10.0.{subnet}.{n}/32"), &[]));
    hosts(2, 9).for_each(|filter| rig.push(1, 0, filter));
    wait_ms(100).await;
    rig.change(1..2, &hosts(3, 1).collect::<Vec<_>>(), &[], Time::default());
    wait_ms(100).await;
    assert_eq!((rig.targets().len(), &*rig.targets()[8]), (9, "10.0.3.0/32"));
}

#[tokio::test(start_paused = true)]
async fn an_enforcer_that_was_away_while_it_was_retired_clears_its_edge_for_good() {
    let mut rig = holding(1, &[A]).await;
    wait_ms(2000).await;
    rig.world.isolate(ENFORCER);
    rig.retire();
    wait_ms(60_000).await;
    assert_eq!(rig.targets(), [A]);
    rig.world.heal();
    wait_ms(10_000).await;
    assert_eq!(rig.targets(), [""; 0]);
    rig.restart(|world| world.isolate(ENFORCER)).await;
    wait_ms(10_000).await;
    assert_eq!(rig.targets(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_enforcer_that_is_stopped_comes_back_with_the_set_that_it_had_a_moment_before() {
    let mut rig = holding(1, &[A]).await;
    wait_ms(2000).await;
    rig.commit(2, &[filter(B, &[])]);
    wait_ms(10).await;
    rig.stop().await;
    rig.restart(|world| world.isolate(ENFORCER)).await;
    assert_eq!(rig.targets(), [B]);
}

#[tokio::test(start_paused = true)]
async fn a_provisional_filter_that_a_committed_cover_stops_goes_at_the_settlement_and_is_no_orphan() {
    let rig = Rig::start("kind = 'simulated'").await;
    rig.install(1, &[]).await;
    ["10.0.0.7/32", "10.0.9.7/32"].iter().for_each(|host| rig.push(1, 0, filter(host, &[Class::Udp])));
    wait_ms(1500).await;
    rig.change(1..2, &[filter("10.0.0.0/24", &[Class::Udp])], &[], rig.world.now());
    wait_ms(1500).await;
    assert_eq!(rig.targets(), ["10.0.0.0/24", "10.0.9.7/32"]);
    assert_eq!(Vec::from_iter(rig.orphans().iter().map(|it| it.target)), [net("10.0.9.7/32")]);
}

#[tokio::test(start_paused = true)]
async fn a_committed_filter_lets_go_of_a_new_row_just_before_the_second_of_its_plan() {
    let mut rig = holding(1, &["10.0.5.0/24"]).await;
    let row =
        Row { customer: "cole".into(), prefix: net("10.0.5.0/26"), ..rig.plan.customers.rows()[0].clone() };
    rig.plan.change_rows([(row.prefix, Some(row))].into_iter().collect());
    rig.plan.from = rig.world.now().epoch() + 6;
    rig.publish_plan();
    for (before_ms, spared) in [(400, 0), (100, 1)] {
        wait_ms((Time::start_of(rig.plan.from).ms_since(rig.world.now()) - before_ms) as u64).await;
        assert_eq!(rig.handle.filters()[0].filter.except.len(), spared);
    }
}
