//! Ten changes of rows a second, for longer than plans are kept, beside a flood and restarts.

mod twins;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwall_api::traffic::Period;
use floodwall_config::{RowKey, Scope, Sheet, SourceFile};
use floodwall_controller::{Actor, Amendment, Base, Deed, Error, Files, Handle, PackedTexts, Route};
use floodwall_fakes::{DiskImage, World};
use floodwall_model::{Epoch, Role, Row};
use floodwall_sketch::{Breakdown, By, Key, Question};
use floodwall_wire::query::Status;
use tokio::time::sleep;

use crate::cluster::{Api, Cluster};
use crate::old_folders::{QUIET_HOST, export, plan, set_running, simulate, sleep_until, stopped_cluster};

const START: Epoch = World::START.epoch();
const FILE: &str = "customer,prefix\nacme,10.0.0.0/16\nacme,2001:db8::/32\n";
/// What [`export`] sends to its host in a second.
const RECORDS: u64 = 40;

fn deed() -> Deed {
    Deed::new(&Actor { name: "feed".into(), digest: None, key: None }, "set-row", "")
}

fn follower(cluster: &Cluster) -> &Api {
    let others =
        cluster.names(|it| it.role == Role::Controller && Some(&it.name) != cluster.leader().as_ref());
    others.iter().find_map(|name| cluster.api(name)).unwrap()
}

/// Gives a prefix to a customer, or takes it away. Returns the second from which that holds.
async fn amend(controller: &Handle, customer: &str, prefix: &str, is_put: bool) -> Result<Epoch, Error> {
    controller.catch_up().await?;
    let (seen, texts) =
        controller.registry(|it| (it.version(), it.revision().unwrap().texts.clone().unwrap()));
    let sheet = Sheet::new(SourceFile { path: Default::default(), text: FILE.into() }).unwrap();
    let (prefix, customer) = (prefix.parse().unwrap(), String::from(customer));
    let cells = is_put.then(|| [("customer".into(), customer.clone())].into());
    let excerpt = sheet.excerpt(&texts.revisions, &customer, Scope::Row(prefix));
    let (_, lines) = excerpt.edit([(RowKey::Prefix(prefix), cells)].into()).unwrap();
    let row =
        is_put.then(|| Row { customer: customer.clone(), prefix, ..plan().customers.rows()[0].clone() });
    let rows = [(prefix, row)].into_iter().collect();
    let amendment =
        Amendment { customer, seen, based_on: None, lines, is_wide: false, rows, has_defaults: false };
    Ok(controller.amend(deed(), amendment).await?.from)
}

/// Most of the rows have no traffic. Every seven seconds, one takes the quiet host from acme or gives it back.
async fn write(cluster: &Cluster, seconds: Range<Epoch>, owners: &mut BTreeMap<Epoch, &str>) {
    for tenth in 10 * seconds.start..10 * seconds.end {
        let due = World::START.plus_ms(100 * tenth);
        sleep_until(cluster, due).await;
        let (prefix, is_put) = match tenth % 70 {
            35 => ("10.0.0.0/25".into(), tenth / 70 % 2 == 0),
            _ => (format!("10.0.{}.0/24", 100 + tenth % 101), tenth / 101 % 2 == 0),
        };
        let from = loop {
            match amend(&follower(cluster).controller, "bolt", &prefix, is_put).await {
                Ok(from) => break from,
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        };
        assert!(from - due.epoch() <= 10, "a change of second {} took {} s", tenth / 10, from - due.epoch());
        owners.extend((tenth % 70 == 35).then_some((from, if is_put { "bolt" } else { "acme" })));
    }
}

async fn play(cluster: &Cluster, seconds: Range<Epoch>, owners: &mut BTreeMap<Epoch, &str>) {
    tokio::join!(export(cluster, seconds.clone(), QUIET_HOST, 1), write(cluster, seconds, owners));
}

async fn assert_counted(cluster: &Cluster, period: Period, owners: &BTreeMap<Epoch, &str>) {
    let (Period::Window(first) | Period::Minute(first)) = period;
    let mut due = BTreeMap::<_, u64>::new();
    for epoch in first..first + if matches!(period, Period::Minute(_)) { 60 } else { 1 } {
        let owner = owners.range(..=epoch).next_back().map_or("acme", |(_, name)| name);
        *due.entry(Key::Customer(owner.into())).or_default() += RECORDS;
    }
    let breakdown =
        Breakdown { by: By::Customer, protocol: None, scope: floodwall_sketch::Scope::All, limit: 9 };
    let view = follower(cluster).traffic.ask(period, &Question::rows(breakdown)).await.unwrap();
    let shown = BTreeMap::from_iter(view.answer.rows.into_iter().map(|(key, it)| (key, it.upper.records)));
    assert_eq!((view.status, shown), (Status::Complete, due), "{period:?} lacks {:?}", view.missing);
}

async fn change_rows() {
    let (mut cluster, mut owners) = (stopped_cluster(), BTreeMap::new());
    set_running(&mut cluster, &[Role::Controller, Role::Aggregator, Role::Collector, Role::Enforcer], true);
    sleep_until(&cluster, World::START.plus_ms(4000)).await;
    let files = Files { plan: plan(), base: Base::Any, texts: Some(PackedTexts::new("", FILE)) };
    follower(&cluster).controller.reload(deed(), files, Route::Forced).await.unwrap();

    play(&cluster, 8..90, &mut owners).await;
    let leader = cluster.leader().unwrap();
    cluster.set_running(&leader, false);
    play(&cluster, 90..130, &mut owners).await;
    cluster.set_running(&leader, true);
    for second in 20..124 {
        assert_counted(&cluster, Period::Window(START + second), &owners).await;
    }
    play(&cluster, 130..400, &mut owners).await;
    for minute in 1..6 {
        assert_counted(&cluster, Period::Minute(START + 60 * minute), &owners).await;
    }

    set_running(&mut cluster, &[Role::Enforcer], false);
    cluster.world.restore_disk("enforcer-0", DiskImage::default());
    set_running(&mut cluster, &[Role::Enforcer], true);
    play(&cluster, 400..404, &mut owners).await;
    let is_blocked = async {
        sleep_until(&cluster, World::START.plus_ms(404_900)).await;
        cluster
            .edge("enforcer-0")
            .unwrap()
            .filters()
            .iter()
            .map(|it| it.filter.target.to_string())
            .eq(["10.0.9.7/32"])
    };
    let flood = export(&cluster, 404..406, [10, 0, 9, 7], 100);
    assert!(tokio::join!(is_blocked, flood, write(&cluster, 404..406, &mut owners)).0);
    let plans = follower(&cluster).controller.plans().unwrap();
    assert!(plans.oldest().version > 100 && plans.iter().count() < 400, "{}", plans.iter().count());
}

#[test]
fn windows_and_minutes_stay_complete_and_go_to_the_owner_that_the_writer_was_told() {
    simulate(change_rows());
}
