use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_fakes::{DiskImage, member};
use floodwall_model::{Action, Limit, Limits, Member, Plan, Plans, Role, Row};

use crate::{CONTROLLERS, Cluster, members, plan, wait_ms};

fn row(number: u32) -> Row {
    let limit = Limit { pps: 200_000, bps: 2_000_000_000 };
    Row {
        customer: format!("customer-{}", number / 10),
        prefix: IpAddr::from(Ipv4Addr::from_bits(0x0a00_0000 + number * 7)).into(),
        limits: Limits { host: limit, subnet: limit, prefix: limit, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

impl Cluster {
    fn received(&self, name: &str) -> u64 {
        let metrics = self.nodes[name].monitor.metrics();
        let line = metrics.lines().find_map(|line| line.strip_prefix("floodwall_peer_received_bytes_total "));
        line.unwrap().parse().unwrap()
    }

    /// Has a controller publish plan 1 and another, which takes effect in two seconds.
    fn publish_second(&self, controller: &str, version: u64, new_members: Vec<Member>) {
        let mut plans = Plans::new(plan(1, 0, members()));
        plans.push(plan(version, self.world.now().epoch() + 2, new_members));
        self.order(controller, |downlink| downlink.publish_plans(plans));
    }

    fn plan_versions(&self, name: &str) -> Vec<u64> {
        self.seen(name).plans.iter().flat_map(Plans::iter).map(|plan| plan.version).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn the_newest_plan_wins_whichever_controller_has_it_and_outlasts_that_controller() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    cluster.publish_second("ctl-b", 2, members());
    wait_ms(1000).await;
    assert_eq!(cluster.plan_versions("edge-1"), [1, 2]);
    assert_eq!(cluster.roster("ctl-a").get("edge-1").unwrap().plan, Some(2));
    cluster.start(&["ctl-b"]);
    wait_ms(1000).await;
    assert_eq!(cluster.plan_versions("edge-1"), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn with_no_controller_a_node_starts_on_its_cached_plans_and_a_wiped_one_waits() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    cluster.publish_second("ctl-a", 2, members());
    wait_ms(1000).await;
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.world.restore_disk("edge-2", DiskImage::default());
    cluster.start(&["edge-1", "edge-2"]);
    wait_ms(3000).await;
    assert_eq!(cluster.plan_versions("edge-1"), [1, 2]);
    assert!(cluster.plan_versions("edge-2").is_empty());
    cluster.start(&CONTROLLERS);
    wait_ms(1000).await;
    assert_eq!(cluster.plan_versions("edge-1"), [1], "a controller's word outranks the cache");
    assert_eq!(cluster.plan_versions("edge-2"), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_does_not_start_a_node_on_outdated_plans_while_controllers_are_in_reach() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    wait_ms(1000).await;
    cluster.crash("edge-1");
    CONTROLLERS.iter().for_each(|name| cluster.publish_second(name, 2, members()));
    cluster.world.set_disk_latency("edge-1", std::time::Duration::from_millis(1300));
    cluster.start(&["edge-1"]);
    while cluster.plan_versions("edge-1").is_empty() {
        wait_ms(10).await;
    }
    assert_eq!(cluster.plan_versions("edge-1"), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_large_plan_costs_a_controller_a_few_bytes_a_row_for_each_node() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    let customers = (0..10_000).map(row).collect::<Vec<_>>().into();
    let large = Plans::new(Plan { customers, ..Plan::clone(&plan(2, 0, members())) }.into());
    cluster.order("ctl-a", |downlink| downlink.publish_plans(large));
    wait_ms(1000).await;
    assert_eq!(cluster.seen("edge-1").plans.unwrap().newest().customers.rows().len(), 10_000);
    assert!(cluster.received("edge-1") < 8 * 10_000);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_full_disk_still_gets_its_plans() {
    let mut cluster = Cluster::new(1);
    cluster.world.set_disk_full("edge-1", true);
    cluster.start_all();
    wait_ms(500).await;
    assert_eq!(cluster.plan_versions("edge-1"), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_refused_until_a_plan_adds_it_and_again_once_a_plan_retires_it() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    let newcomer = member("edge-4", Role::Enforcer, None);
    cluster.world.add(newcomer.clone());
    cluster.start(&["edge-4"]);
    wait_ms(3000).await;
    assert_eq!(cluster.roster("ctl-a").get("edge-4"), None);

    let kept = members().into_iter().filter(|member| &*member.name != "edge-1");
    cluster.publish_second("ctl-a", 2, kept.chain([newcomer]).collect());
    wait_ms(3000).await;
    assert_eq!(cluster.plan_versions("edge-4"), [1, 2]);
    assert!(cluster.roster("ctl-a").get("edge-1").unwrap().up, "it has windows to finish");
    wait_ms(12_000).await;
    cluster.start(&["edge-1"]);
    wait_ms(3000).await;
    assert!(!cluster.roster("ctl-a").get("edge-1").unwrap().up);
}

#[tokio::test(start_paused = true)]
async fn every_controller_learns_a_node_s_readiness_and_detail_and_that_it_has_gone() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    cluster.nodes["edge-1"].monitor.set_ready(true);
    cluster.nodes["edge-1"].monitor.set_detail(&[1, 2]);
    wait_ms(600).await;
    for controller in CONTROLLERS {
        let health = cluster.roster(controller).get("edge-1").unwrap();
        assert_eq!((health.up, health.ready, &*health.detail), (true, true, "[1,2]"));
        assert_eq!(cluster.roster(controller).nodes().len(), 6);
    }
    cluster.crash("edge-1");
    wait_ms(10).await;
    let health = cluster.roster("ctl-c").get("edge-1").unwrap();
    assert_eq!((health.up, health.ready), (false, false));
}

#[tokio::test(start_paused = true)]
async fn a_hung_disk_holds_up_no_plan() {
    let mut cluster = Cluster::new(1);
    cluster.start_all();
    wait_ms(1000).await;
    cluster.world.set_disk_latency("edge-1", std::time::Duration::from_secs(3600));
    for version in 2..30 {
        cluster.publish_second("ctl-a", version, members());
        wait_ms(1000).await;
        assert_eq!(cluster.plan_versions("edge-1"), [1, version]);
    }
    wait_ms(3_700_000).await;
    cluster.world.set_disk_latency("edge-1", std::time::Duration::ZERO);
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.start(&["edge-1"]);
    wait_ms(3000).await;
    assert_eq!(cluster.plan_versions("edge-1").last(), Some(&29));
}

/// Plan 2 with so many rows, and then plans that each add one.
fn growing(rows: u32, last: u64) -> Vec<Arc<Plan>> {
    let first =
        Plan { customers: Vec::from_iter((0..rows).map(row)).into(), ..Plan::clone(&plan(2, 0, members())) };
    let next = |last: &Arc<Plan>| {
        let (mut next, added) =
            (Plan { version: last.version + 1, ..Plan::clone(last) }, row(rows + last.version as u32));
        next.change_rows([(added.prefix, Some(added))].into_iter().collect());
        Some(next.into())
    };
    std::iter::successors(Some(first.into()), next).take(last as usize - 1).collect()
}

#[tokio::test(start_paused = true)]
async fn a_node_gets_differences_also_after_a_restart_and_a_whole_plan_only_after_a_gap() {
    let (mut cluster, all) = (Cluster::new(1), growing(50_000, 400));
    cluster.start_all();
    let publish = async |cluster: &Cluster, kept: std::ops::Range<usize>| {
        let (before, plans) = (cluster.received("edge-1"), Plans::of(all[kept].to_vec()).unwrap());
        let copy = plans.clone();
        cluster.order("ctl-a", |downlink| downlink.publish_plans(copy));
        wait_ms(300).await;
        assert_eq!(cluster.seen("edge-1").plans.unwrap(), plans);
        cluster.received("edge-1") - before
    };
    let whole = publish(&cluster, 0..1).await;
    for end in 2..300_usize {
        assert!(publish(&cluster, end.saturating_sub(10) / 5 * 5..end).await < whole / 20);
    }
    cluster.start(&["edge-1"]);
    wait_ms(1000).await;
    publish(&cluster, 285..300).await;
    assert!(cluster.received("edge-1") < whole / 4, "the cache had them");
    assert!(publish(&cluster, 390..399).await > whole / 2);
}
