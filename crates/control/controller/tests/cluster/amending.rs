//! Changes of single customers, which enter the log as differences.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_config::{LimitTable, RowKey, Scope, Sheet, SourceFile, parse_customers};
use floodwall_controller::{Amendment, Base, Error, Files, Handle, PackedTexts, Rejection, Reloaded, Route};
use floodwall_model::{Class, Plan, Plans, Time};
use floodwall_rules::{Block, Command};
use ipnet::IpNet;
use tokio::time::sleep;

use crate::harness::{Cluster, REPLICAS, host, plan};
use crate::plans::deed;

fn source(text: String) -> SourceFile {
    SourceFile { path: "customers.csv".into(), text }
}

fn files(text: &str, base: Base) -> Files {
    let customers = parse_customers(&source(text.into()), &LimitTable::default()).unwrap();
    let mut read = Plan { customers, ..plan("acme") };
    // The harness proves floods by its own limits.
    read.change_rows(
        plan("acme").customers.rows().iter().map(|row| (row.prefix, Some(row.clone()))).collect(),
    );
    Files { plan: read, base, texts: Some(PackedTexts::new("", text)) }
}

const FIRST: &str = "customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n";

async fn cluster(seed: u64) -> Cluster {
    let cluster = Cluster::running(seed).await;
    cluster.controllers["c0"]
        .reload(deed("reload"), files(FIRST, Base::Version(1)), Route::Checked)
        .await
        .unwrap();
    cluster
}

/// Puts a row with this limit, or removes it.
async fn prepare(
    controller: &Handle,
    name: &str,
    prefix: IpNet,
    pps: Option<u32>,
) -> Result<Amendment, Error> {
    controller.catch_up().await?;
    let (seen, texts) =
        controller.registry(|it| (it.version(), it.revision().unwrap().texts.clone().unwrap()));
    let [_, loaded] = texts.as_loaded().unpack();
    let excerpt = Sheet::new(source(loaded)).unwrap().excerpt(&texts.revisions, name, Scope::Row(prefix));
    let cells =
        pps.map(|pps| [("customer".into(), name.into()), ("host_pps".into(), pps.to_string())].into());
    let (edited, lines) = excerpt.edit([(RowKey::Prefix(prefix), cells)].into()).unwrap();
    let row = pps.map(|_| {
        parse_customers(&edited, &LimitTable::default()).unwrap().row_around(prefix).unwrap().clone()
    });
    let rows = [(prefix, row)].into_iter().collect();
    Ok(Amendment {
        customer: name.into(),
        seen,
        based_on: None,
        lines,
        is_wide: false,
        rows,
        has_defaults: false,
    })
}

async fn amend(controller: &Handle, name: &str, prefix: IpNet, pps: Option<u32>) -> Result<Reloaded, Error> {
    controller.amend(deed("set-row"), prepare(controller, name, prefix, pps).await?).await
}

fn subnet(number: u32) -> IpNet {
    format!("10.{}.{}.0/24", number / 256, number % 256).parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn ten_changes_a_second_make_one_plan_a_second_and_each_holds_from_the_second_that_its_writer_is_told()
{
    let mut cluster = cluster(1).await;
    let [leader, writer, _] = cluster.roles();
    let (controller, mut told) = (cluster.controllers[writer].clone(), Vec::new());
    for number in 0..1200 {
        match number {
            505 => cluster.kill(leader),
            700 => cluster.start(leader).await,
            300 | 900 => {
                let target = host((number / 100) as u8);
                cluster.flood(target);
                assert!(cluster.time_to_filter(target).await < Duration::from_millis(100));
            }
            _ => {}
        }
        let (asked, name) = (controller.now(), format!("c{}", number % 7));
        let (prefix, pps) =
            (subnet(number / 3), Some(1000 + number).filter(|_| number % 3 < 2 || number % 2 == 0));
        let name = if number % 3 == 0 { name } else { format!("c{}", number / 3 * 3 % 7) };
        let from = loop {
            match amend(&controller, &name, prefix, pps).await {
                Ok(done) => break done.from,
                Err(error) => assert!(number >= 505 && matches!(error, Error::Unavailable(_)), "{error}"),
            }
            sleep(Duration::from_millis(50)).await;
        };
        assert!(number == 505 || (from - asked.epoch() <= 8 && controller.now().ms_since(asked) < 100));
        assert!(from > controller.now().epoch() + 3);
        told.push((from, prefix, pps));
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(2)).await;

    let plans: Plans = controller.plans().unwrap();
    assert!(plans.iter().count() < 180, "{}", plans.iter().count());
    for second in told[0].0..=told[told.len() - 1].0 {
        let due = BTreeMap::from_iter(told.iter().filter(|it| it.0 <= second).map(|it| (it.1, it.2)));
        let limit =
            |prefix| plans.at(second).customers.row_around(prefix).map(|row| row.limits.host.pps as u32);
        assert!(due.into_iter().all(|(prefix, pps)| limit(prefix) == pps), "{second}");
    }
    cluster.restart_controllers().await;
    for restarted in cluster.controllers.values() {
        assert_eq!(restarted.plans().unwrap().newest().digest(), plans.newest().digest());
        let [_, text] = restarted.registry(|it| it.revision().unwrap().texts.clone().unwrap()).unpack();
        assert_eq!(files(&text, Base::Any).plan.customers, plans.newest().customers);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_change_of_the_same_row_or_prefix_overtakes_one_and_only_its_customers_makes_it_stale() {
    let cluster = cluster(2).await;
    let controller = &cluster.controllers["c1"];
    let mut waiting = Vec::new();
    for (name, number) in [("bolt", 1), ("cole", 1), ("bolt", 2), ("cole", 3)] {
        waiting.push(prepare(controller, name, subnet(number), Some(7)).await.unwrap());
    }
    amend(controller, "bolt", subnet(1), Some(5)).await.unwrap();
    let outcome = async |it: &Amendment, based_on| {
        controller.amend(deed("set-row"), Amendment { based_on, ..it.clone() }).await.map(|done| done.version)
    };
    assert_eq!(outcome(&waiting[0], None).await, Err(Rejection::Overtaken.into()));
    assert_eq!(outcome(&waiting[1], None).await, Err(Rejection::Overtaken.into()));
    assert_eq!(outcome(&waiting[2], Some(2)).await, Err(Rejection::Stale(3).into()));
    assert_eq!(outcome(&waiting[2], None).await, Ok(4));
    assert_eq!(outcome(&waiting[3], Some(2)).await, Ok(5));
    let whole = controller.reload(deed("reload"), files(FIRST, Base::Version(4)), Route::Checked).await;
    assert_eq!(whole, Err(Rejection::Stale(5).into()));

    let lines = |version| {
        controller.registry(|it| it.record_of_revisions().texts_of(version)).unwrap().unpack()[1]
            .lines()
            .count()
    };
    assert_eq!([2, 3, 4, 5].map(lines), [2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn amendments_wait_for_whole_files_and_not_for_ever() {
    let cluster = cluster(3).await;
    let controller = &cluster.controllers["c1"];
    amend(controller, "bolt", subnet(1), Some(5)).await.unwrap();
    let held = async {
        let first = amend(controller, "bolt", subnet(2), Some(5)).await.is_ok();
        sleep(Duration::from_secs(16)).await;
        [first, amend(controller, "bolt", subnet(2), Some(5)).await.is_ok()]
    };
    assert_eq!(controller.with_amendments_held(held).await, [false, true]);
    controller.with_amendments_held(async {}).await;
    assert!(amend(controller, "bolt", subnet(3), Some(5)).await.is_ok());
}

/// Raises or lowers the flooded row's limit as the last of many changes, so that it is gathered. Then only the survivor runs.
async fn amend_before_an_outage(cluster: &mut Cluster, pps: u32) -> Reloaded {
    let [leader, survivor, other] = cluster.roles();
    let controller = cluster.controllers[leader].clone();
    for number in 0..30 {
        amend(&controller, "bolt", subnet(number), Some(5)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    let mut row = plan("acme").customers.rows()[0].clone();
    let amendment = prepare(&controller, "acme", row.prefix, Some(pps)).await.unwrap();
    row.limits.host.pps = pps.into();
    let rows = [(row.prefix, Some(row))].into_iter().collect();
    let done = controller.amend(deed("set-row"), Amendment { rows, ..amendment }).await.unwrap();
    [leader, other].into_iter().for_each(|name| cluster.kill(name));
    assert!(cluster.controllers[survivor].registry(|it| it.gathered().is_some()));
    done
}

#[tokio::test(start_paused = true)]
async fn an_acknowledged_change_reaches_the_nodes_in_time_though_the_controllers_then_lose_their_majority() {
    let mut cluster = cluster(7).await;
    let done = amend_before_an_outage(&mut cluster, 1_000_000).await;
    sleep(Duration::from_millis(Time::start_of(done.from - 1).ms_since(cluster.world.now()) as u64)).await;
    for (name, (plan, _)) in cluster.held.lock().unwrap().iter() {
        assert_eq!((plan.version, plan.from), (done.version, done.from), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn controllers_that_may_not_vote_yet_refuse_just_the_filters_that_an_acknowledged_change_forbids() {
    for (pps, is_blocked) in [(1_000_000, false), (500, true)] {
        let mut cluster = cluster(8).await;
        let [_, survivor, other] = cluster.roles();
        amend_before_an_outage(&mut cluster, pps).await;
        [survivor].into_iter().chain(REPLICAS).for_each(|name| cluster.kill(name));
        sleep(Duration::from_secs(10)).await;
        for name in REPLICAS.into_iter().chain([survivor, other]) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(5)).await;
        assert!(cluster.controllers[survivor].leader().is_none());
        cluster.flood(host(7));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.filters().contains_key(&host(7)), is_blocked);
    }
}

#[tokio::test(start_paused = true)]
async fn the_audit_log_has_each_order_that_a_change_hands_over_or_ends() {
    let cluster = cluster(9).await;
    let controller = &cluster.controllers["c0"];
    let wide = "10.0.0.0/16".parse().unwrap();
    amend(controller, "bolt", wide, Some(5)).await.unwrap();
    controller.command(Command::Block(Block::new(subnet(1), Class::Udp.into(), None, "ana"))).await.unwrap();
    for (name, prefix, pps) in [("cole", subnet(1), Some(5)), ("bolt", wide, None), ("cole", subnet(1), None)]
    {
        amend(controller, name, prefix, pps).await.unwrap();
    }
    let told = controller.access(|it| {
        Vec::from_iter(it.log().filter(|it| it.action.ends_with("-order")).map(|it| it.subject.clone()))
    });
    assert_eq!(told.len(), 2, "{told:?}");
    for fate in ["by ana passes from bolt to cole", "by ana ends"] {
        assert!(told.iter().any(|it| it.starts_with("10.0.1.0/24") && it.contains(fate)), "{told:?}");
    }
}
