//! An edge whose routers install only so many routes a second.

use floodwall_model::{Action, Class, ClassSet, Filter, Manual, ManualMatch};

use crate::rig::*;

/// It installs one every 20 ms.
async fn paced() -> Rig {
    let rig = Rig::start("kind = 'simulated'\nroutes_per_second = 50").await;
    rig.install(1, &[]).await;
    rig
}

fn subnets(thirds: std::ops::Range<u8>) -> Vec<Filter> {
    thirds.map(|third| filter(&format!("10.0.{third}.0/24"), &[Class::Udp])).collect()
}

fn hosts(thirds: std::ops::Range<u8>) -> Vec<Filter> {
    thirds.map(|third| filter(&format!("10.0.{third}.7/32"), &[Class::Udp])).collect()
}

#[tokio::test(start_paused = true)]
async fn filters_come_at_the_pace_and_their_version_is_reported_only_with_the_last() {
    let rig = paced().await;
    rig.commit(2, &subnets(100..200));
    wait_ms(1510).await;
    assert!((75..=77).contains(&rig.targets().len()) && rig.reported().0 == Some(1));
    wait_ms(1000).await;
    assert_eq!((rig.targets().len(), rig.reported().0), (100, Some(2)));
    assert_eq!(rig.reports.lock().unwrap().last().unwrap().routes_per_second, Some(50));
}

#[tokio::test(start_paused = true)]
async fn a_new_flood_passes_those_that_wait_and_all_of_them_pass_the_ends() {
    let rig = paced().await;
    rig.install(2, &subnets(10..60)).await;
    rig.commit(3, &subnets(100..150));
    wait_ms(200).await;
    rig.push(3, 0, filter("10.0.250.1/32", &[Class::Udp]));
    wait_ms(25).await;
    assert!(rig.targets().contains(&"10.0.250.1/32".into()));
    wait_ms(780).await;
    assert_eq!(rig.targets().len(), 101);
    until(51, || rig.targets().len()).await;
}

#[tokio::test(start_paused = true)]
async fn hosts_that_a_cover_replaces_while_they_wait_take_none_of_the_routers_time() {
    let rig = paced().await;
    rig.commit(2, &hosts(100..150));
    wait_ms(50).await;
    rig.commit(3, &[filter("10.0.0.0/16", &[Class::Udp])]);
    wait_ms(100).await;
    assert_eq!(rig.targets(), ["10.0.0.0/16"]);
}

#[tokio::test(start_paused = true)]
async fn a_full_edge_keeps_its_budget_and_lets_no_flood_through_as_covers_replace_rules() {
    let mut rig = paced().await;
    rig.replan(|policy| policy.budget = 9);
    rig.install(2, &hosts(100..109)).await;
    rig.commit(3, &[subnets(100..105), hosts(20..24)].concat());
    for _ in 0..100 {
        wait_ms(5).await;
        let held = rig.handle.filters();
        let is_stopped = |host: &Filter| held.iter().any(|it| it.filter.target.contains(&host.target));
        assert!(held.len() <= 9 && hosts(100..105).iter().all(is_stopped), "{:?}", rig.targets());
    }
    until((Some(3), None), || rig.reported()).await;
}

#[tokio::test(start_paused = true)]
async fn a_drop_inside_a_wider_rate_limit_passes_a_storm() {
    let rig = paced().await;
    let limit = Filter { action: Action::RateLimit { bps: 1_000_000 }, ..subnets(10..11).remove(0) };
    rig.install(2, std::slice::from_ref(&limit)).await;
    rig.commit(3, &[vec![limit], subnets(100..200)].concat());
    wait_ms(200).await;
    rig.push(3, 0, filter("10.0.10.7/32", &[Class::Udp]));
    wait_ms(25).await;
    assert!(rig.targets().contains(&"10.0.10.7/32".into()));
}

#[tokio::test(start_paused = true)]
async fn a_new_never_block_range_is_spared_ahead_of_a_storm() {
    let mut rig = paced().await;
    // Each range takes all of a filter or a part, with a wider filter around it or without.
    let before = [subnets(10..13), hosts(20..21), vec![filter("10.0.8.0/22", &[Class::Udp])]].concat();
    let spared =
        ["10.0.10.0/24", "10.0.11.7/32", "10.0.12.7/32", "10.0.20.7/32"].map(|it| it.parse().unwrap());
    rig.install(2, &before).await;
    rig.commit(3, &[before, subnets(100..200)].concat());
    wait_ms(200).await;
    rig.replan(|policy| policy.never_block = spared.into_iter().collect());
    wait_ms(200).await;
    let is_dropped = |range: &ipnet::IpNet| {
        let drops = |it: &Filter| it.target.contains(range) && !it.except.iter().any(|it| it.contains(range));
        rig.handle.filters().iter().any(|it| drops(&it.filter))
    };
    assert!(!spared.iter().any(is_dropped) && rig.targets().len() < 50, "{:?}", rig.targets());
}

#[tokio::test(start_paused = true)]
async fn no_single_flood_waits_for_the_many_ends_that_a_never_block_range_demands() {
    let mut rig = paced().await;
    rig.install(2, &subnets(2..127)).await;
    hosts(200..205).into_iter().for_each(|host| rig.push(2, 0, host));
    wait_ms(10).await;
    rig.replan(|policy| policy.never_block = [net("10.0.0.0/17")].into_iter().collect());
    wait_ms(150).await;
    assert!(hosts(200..205).iter().all(|it| rig.targets().contains(&it.target.to_string())));
    until(5, || rig.targets().len()).await;
}

#[tokio::test(start_paused = true)]
async fn a_storm_that_returns_loses_only_the_covers_that_went_before_its_first_proof() {
    let rig = paced().await;
    rig.install(2, &subnets(100..200)).await;
    rig.commit(3, &[]);
    wait_ms(600).await;
    let left = rig.targets().len();
    assert!((68..=71).contains(&left));
    rig.commit(4, &subnets(100..200));
    for _ in 0..130 {
        wait_ms(5).await;
        assert!(rig.targets().len() >= left - 1);
    }
    assert_eq!(rig.targets().len(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_make_the_filters_wait_again() {
    let mut rig = paced().await;
    rig.install(2, &subnets(100..200)).await;
    wait_ms(2500).await;
    rig.restart(|world| world.restore_disk(ENFORCER, Default::default())).await;
    until(true, || !rig.targets().is_empty()).await;
    assert_eq!(rig.targets().len(), 100);
}

fn ordered(filters: Vec<Filter>) -> Vec<Filter> {
    let matches = vec![ManualMatch::new("tcp dst-port 23".parse().unwrap(), None, 2)];
    let manual = Some(Manual { matches, ..Manual::default() }.into());
    filters.into_iter().map(|it| Filter { classes: ClassSet::NONE, manual: manual.clone(), ..it }).collect()
}

#[tokio::test(start_paused = true)]
async fn a_new_flood_passes_later_orders_and_is_reported_while_they_wait() {
    let rig = paced().await;
    let flood = filter("10.0.250.1/32", &[Class::Udp]);
    rig.commit(2, &ordered(hosts(10..20)));
    wait_ms(5).await;
    rig.push(2, 0, flood.clone());
    wait_ms(5).await;
    rig.commit(3, &[ordered(hosts(10..200)), vec![flood.clone()]].concat());
    wait_ms(20).await;
    assert!(rig.targets().contains(&flood.target.to_string()));
    wait_ms(1000).await;
    let queued = rig.reports.lock().unwrap().last().unwrap().queued.clone().unwrap();
    assert!(queued.version == 3 && queued.waiting.len() > 100 && !queued.waiting.contains(&flood.target));
    assert_eq!(rig.reported().0, Some(1));
}
