//! Every version must open, whole, the data folders that earlier ones wrote.
//!
//! `tests/folders/VERSION/NODE/` holds each node's redb files, compressed, as [`write`] left them. They are
//! opened on simulated machines, so neither today's date nor a port matters. A release adds its own with
//!
//! ```sh
//! FLOODWALL_KEEP_FOLDERS=VERSION cargo test -p floodwall-simulator --lib this_version
//! ```
//!
//! If a kept folder fails, a stored format has changed, and its step in the converter must change too.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use floodwall_api::traffic::Period;
use floodwall_fakes::{DiskImage, World, member};
use floodwall_model::{
    Action, ClassSet, Count, Epoch, Filter, Limit, Limits, NodeName, Plan, Policy, Role, Row, Time,
};
use floodwall_node::Uplink;
use floodwall_rules::{Block, Command, Withdrawal};
use floodwall_wire::query::{Status, Subject};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use crate::cluster::{Api, Cluster};
use crate::script::{Climate, Script, replicas};

const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders");
const START: Epoch = World::START.epoch();
/// A second whose deltas reached no aggregator.
const SPOOLED: Epoch = 127;
/// What the router sends to [`QUIET_HOST`] in a second.
const SECOND: Count = Count { records: 40, packets: 4000, bytes: 400_000 };
pub(crate) const QUIET_HOST: [u8; 4] = [10, 0, 0, 1];
const FLOODED_HOST: [u8; 4] = [10, 0, 0, 7];
const IN_FORCE: [&str; 2] = ["10.0.0.7/32", "2001:db8::/48"];

type Folders = BTreeMap<NodeName, DiskImage>;

pub(crate) fn plan() -> Plan {
    let limit = |pps| Limit { pps, bps: u64::MAX };
    let limits =
        Limits { host: limit(100_000), subnet: limit(1 << 30), prefix: limit(1 << 30), ..Limits::NONE };
    let rows = ["10.0.0.0/16", "2001:db8::/32"].map(|prefix| Row {
        customer: "acme".into(),
        prefix: prefix.parse().unwrap(),
        limits: limits.clone(),
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    });
    let members = (0..3)
        .map(|n| member(&format!("controller-{n}"), Role::Controller, None))
        .chain(replicas(0))
        .chain([member("collector-0", Role::Collector, None), member("enforcer-0", Role::Enforcer, None)]);
    let (customers, policy) = (rows.to_vec().into(), Policy::default());
    Plan { version: 0, from: 0, customers, shards: 1, members: members.collect(), policy }
}

pub(crate) fn stopped_cluster() -> Cluster {
    let script = Script {
        plan: plan(),
        boot: World::START,
        ..Script::draw(Climate::Mixed, &mut StdRng::seed_from_u64(0))
    };
    Cluster::new(World::new(0, Vec::new()), &script.plan)
}

pub(crate) fn set_running(cluster: &mut Cluster, roles: &[Role], running: bool) {
    for name in cluster.names(|member| roles.contains(&member.role)) {
        cluster.set_running(&name, running);
    }
}

pub(crate) fn api(cluster: &Cluster) -> &Api {
    cluster.api("controller-0").unwrap()
}

pub(crate) async fn sleep_until(cluster: &Cluster, at: Time) {
    sleep(Duration::from_millis(at.ms_since(cluster.world.now()).max(0) as u64)).await;
}

/// Plays a NetFlow v9 router for some seconds. It sends its templates and its rate of 1:100 only before second 10.
pub(crate) async fn export(cluster: &Cluster, seconds: std::ops::Range<Epoch>, host: [u8; 4], packets: u32) {
    const TEMPLATE: [u16; 16] = [0, 32, 256, 6, 12, 4, 4, 4, 2, 4, 1, 4, 22, 4, 21, 4];
    const OPTIONS: [u16; 16] = [1, 20, 257, 4, 4, 1, 4, 34, 4, 0, 257, 12, 0, 0, 0, 100];
    for ms in (seconds.start * 1000..seconds.end * 1000).step_by(20) {
        sleep_until(cluster, World::START.plus_ms(ms)).await;
        let (uptime, unix, sequence) = (3_600_000 + ms as u32, (START + ms / 1000) as u32, ms as u32 / 20);
        let mut payload = [9 << 16, uptime, unix, sequence, 0].map(u32::to_be_bytes).concat();
        if ms < 10_000 {
            payload.extend(TEMPLATE.into_iter().chain(OPTIONS).flat_map(u16::to_be_bytes));
        }
        // Records near a boundary may land on either side, so those go to nobody's address.
        let dst = if (100..900).contains(&(ms % 1000)) { u32::from_be_bytes(host) } else { 1 };
        let set = [256 << 16 | 28, dst, 17, packets, packets * 100, uptime, uptime];
        payload.extend(set.into_iter().flat_map(u32::to_be_bytes));
        assert!(cluster.socket("collector-0").unwrap().deliver(([127, 0, 0, 1], 2055).into(), &payload));
    }
}

/// Leaves a Raft snapshot and a log after it, an operator's rule, a flood's and an ended one, a saved minute,
/// templates, spooled deltas and filters. Then the power fails.
async fn write() -> Folders {
    let mut cluster = stopped_cluster();
    set_running(&mut cluster, &[Role::Controller, Role::Aggregator, Role::Collector, Role::Enforcer], true);
    sleep_until(&cluster, World::START.plus_ms(4000)).await;
    let controller = api(&cluster).controller.clone();
    let (by, comment) = ("operator".to_owned(), "kept".to_owned());
    let block = |target: &str| {
        let (target, by, comment) = (target.parse().unwrap(), by.clone(), comment.clone());
        controller.command(Command::Block(Block {
            comment,
            by,
            ..Block::new(target, ClassSet::ALL, None, "")
        }))
    };
    block(IN_FORCE[1]).await.unwrap();
    let id = block("10.0.9.0/24").await.unwrap().unwrap().id().clone();
    controller
        .command(Command::Withdraw(Withdrawal { id, suppress_seconds: 3600, revision: None, by, comment }))
        .await
        .unwrap();
    for _ in 0..500 {
        controller.command(Command::Pause(false)).await.unwrap();
    }

    export(&cluster, 8..122, QUIET_HOST, 1).await;
    export(&cluster, 122..124, FLOODED_HOST, 100).await;
    export(&cluster, 124..SPOOLED - 1, QUIET_HOST, 1).await;
    set_running(&mut cluster, &[Role::Aggregator], false);
    export(&cluster, SPOOLED - 1..SPOOLED + 8, QUIET_HOST, 1).await;
    power_cut(&cluster)
}

fn power_cut(cluster: &Cluster) -> Folders {
    cluster.names(|_| true).into_iter().map(|name| (name.clone(), cluster.world.disk_image(&name))).collect()
}

async fn assert_opens_whole(folders: Folders) {
    let mut cluster = stopped_cluster();
    folders.into_iter().for_each(|(name, image)| cluster.world.restore_disk(&name, image));
    sleep_until(&cluster, World::START.plus_ms(140_000)).await;

    let alone = timeout(
        Duration::from_secs(5),
        Uplink::start(floodwall_convert::attach(cluster.world.env("enforcer-0"))),
    )
    .await;
    assert_eq!(alone.expect("the cached plan").plans().newest().customers.rows(), plan().customers.rows());
    set_running(&mut cluster, &[Role::Enforcer], true);
    sleep(Duration::from_secs(3)).await;
    let at_edge = |cluster: &Cluster| {
        Vec::from_iter(
            cluster.edge("enforcer-0").unwrap().filters().iter().map(|held| (*held.filter).clone()),
        )
    };
    let kept = at_edge(&cluster);
    assert_eq!(kept.iter().map(|filter| filter.target.to_string()).collect::<Vec<_>>(), IN_FORCE);

    set_running(&mut cluster, &[Role::Controller, Role::Aggregator, Role::Collector], true);
    sleep_until(&cluster, World::START.plus_ms(155_000)).await;
    export(&cluster, 155..170, QUIET_HOST, 1).await;
    let Api { controller, traffic, .. } = api(&cluster);
    let read = controller.read(|_, context| {
        let in_force: Vec<_> = context.ledger.rules().map(|rule| rule.filter.clone()).collect();
        let ended: Vec<_> = context.ledger.history().map(|rule| rule.target().to_string()).collect();
        (in_force, ended, context.ledger.suppressions(context.now).count())
    });
    // An edge's own disk may not say in which order its filters were committed, or who asked for them.
    let filters = at_edge(&cluster);
    let effect =
        |it: &Filter| (it.rule_id.clone(), it.target, it.except.clone(), it.step(), it.shown_matches());
    assert!(kept.iter().map(effect).eq(filters.iter().map(effect)));
    assert_eq!(read.await.unwrap(), (filters, vec!["10.0.9.0/24".to_owned()], 1));

    let minute: Count = [SECOND; 60].into_iter().sum();
    for (period, status, saved, count) in [
        (Period::Minute(START + 60), Status::Complete, true, minute),
        (Period::Window(START + SPOOLED), Status::Complete, false, SECOND),
        (Period::Window(START + 160), Status::Complete, false, SECOND),
    ] {
        let question = floodwall_sketch::Question::counts([std::net::IpAddr::from(QUIET_HOST).into()], None);
        let view = traffic.ask(period, &question).await.unwrap_or_else(|error| panic!("{period:?}: {error}"));
        let found = (view.status, view.saved, view.answer.total, view.answer.counts[0].unwrap().upper);
        assert_eq!(found, (status, saved, count, count), "{period:?} lacks {:?}", view.missing);
    }
    let (acme, epochs) = (Subject::Customer("acme".into()), START + 60..START + 120);
    let series = traffic.minutes(&acme, epochs.clone(), 1).await.unwrap();
    assert_eq!(series[&epochs.start].by_protocol.into_iter().sum::<Count>(), minute);
    let peaks = traffic.peaks(START - 3600..START + 120).await.unwrap();
    assert_eq!(peaks[0].prefix, SECOND.volume());
}

fn keep(folders: &Folders, version: &Path) {
    for (node, image) in folders {
        fs::create_dir_all(version.join(&**node)).unwrap();
        for (name, bytes) in image.files() {
            let path = version.join(format!("{node}/{name}.redb.zst"));
            fs::write(path, zstd::encode_all(&*bytes, 19).unwrap()).unwrap();
        }
    }
}

fn kept(version: &Path) -> Folders {
    let folder = |node: &NodeName| {
        let mut image = DiskImage::default();
        for file in fs::read_dir(version.join(&**node)).unwrap().map(Result::unwrap) {
            let bytes = zstd::decode_all(fs::File::open(file.path()).unwrap()).unwrap();
            image.insert(file.file_name().to_str().unwrap().trim_end_matches(".redb.zst"), &bytes);
        }
        image
    };
    plan().members.iter().map(|member| (member.name.clone(), folder(&member.name))).collect()
}

pub(crate) fn simulate<T>(future: impl Future<Output = T>) -> T {
    floodwall_fakes::seeded_runtime(0).start_paused(true).build().unwrap().block_on(future)
}

#[test]
fn the_folders_of_this_version_open_whole() {
    let folders = simulate(write());
    simulate(assert_opens_whole(folders.clone()));
    if let Some(version) = std::env::var_os("FLOODWALL_KEEP_FOLDERS") {
        keep(&folders, &Path::new(KEPT).join(version));
    }
}

#[test]
fn the_folders_of_every_release_open_whole() {
    let versions: Vec<_> = fs::read_dir(KEPT).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!versions.is_empty());
    for version in versions {
        println!("{}", version.display());
        simulate(assert_opens_whole(kept(&version)));
    }
}

#[test]
fn an_edge_keeps_its_filters_on_a_disk_too_full_to_convert_and_nothing_is_lost() {
    let folders = simulate(async {
        let mut cluster = stopped_cluster();
        for (name, image) in kept(&Path::new(KEPT).join("0.5.0")) {
            cluster.world.restore_disk(&name, image);
            cluster.world.set_disk_full(&name, true);
        }
        sleep_until(&cluster, World::START.plus_ms(136_000)).await;
        set_running(
            &mut cluster,
            &[Role::Controller, Role::Aggregator, Role::Collector, Role::Enforcer],
            true,
        );
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.edge("enforcer-0").unwrap().filters().len(), IN_FORCE.len());
        power_cut(&cluster)
    });
    simulate(assert_opens_whole(folders));
}
