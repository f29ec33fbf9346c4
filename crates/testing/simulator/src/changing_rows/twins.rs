//! Each seed is played twice under the same faults, once while other customers' rows change. Acme's must not notice.
//!
//! `FLOODWALL_TWINS=1000..2000` plays other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_api::traffic::Period;
use floodwall_controller::{Base, Files, PackedTexts, Route};
use floodwall_fakes::World;
use floodwall_model::{Epoch, NodeName, Plan, Plans, Role};
use floodwall_sketch::{Breakdown, By, Key, Question, Scope};
use floodwall_wire::query::Status;
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{FILE, START, amend, deed};
use crate::cluster::Cluster;
use crate::old_folders::{api, plan, simulate, sleep_until};
use crate::script::{pick, replicas};

/// The first has a long outage, and in the last a shard saves a minute while it hears no controller.
const SEEDS: [u64; 3] = [0, 1, 101];
const TICK_MS: i64 = 50;
/// Each host gets a record in each of these ticks of a second, since one near a boundary may land on either side.
const BUSY_TICKS: Range<i64> = 2..18;
const ACME: [u8; 4] = [10, 0, 0, 1];
/// These hosts' rows, which lie on both shards, come, go and change hands. So do some idle ones.
const OTHERS: [[u8; 4]; 4] = [[100, 64, 0, 1], [100, 64, 1, 1], [100, 64, 2, 1], [100, 64, 3, 1]];
/// A fault leaves no trace this long after its end.
const SETTLES_IN: Epoch = 45;

#[derive(Clone, Debug)]
enum Fault {
    Crash(Vec<NodeName>),
    Pause(NodeName),
    /// These nodes hear no controller.
    Unled(Vec<NodeName>),
    Isolation(NodeName),
}

/// Faults that follow one another, and a flood that begins in each and after each.
struct Story {
    plan: Plan,
    faults: Vec<(Range<Epoch>, Fault)>,
    floods: Vec<Epoch>,
    end: Epoch,
}

impl Story {
    fn draw(seed: u64) -> Self {
        let (mut rng, mut plan) = (StdRng::seed_from_u64(seed), plan());
        plan.shards = 2;
        plan.members = plan.members.iter().cloned().chain(replicas(1)).collect();
        let names = |role| Vec::from_iter(plan.with_role(role).map(|it| it.name.clone()));
        let shard = |number| Vec::from_iter(plan.replicas(number).map(|it| it.name.clone()));
        let (controllers, collector) = (names(Role::Controller), NodeName::from("collector-0"));
        let (mut faults, mut floods, mut next) = (Vec::new(), Vec::new(), rng.random_range(30..60));
        for turn in 0..2 {
            let own = shard(plan.shard_of(&plan.customers.rows()[0]));
            let kinds = [
                (Fault::Pause(collector.clone()), 8..15),
                (Fault::Isolation(collector.clone()), 8..25),
                (Fault::Unled([own.clone(), vec![collector.clone()]].concat()), 8..25),
                (Fault::Crash(controllers[rng.random_range(0..2)..][..2].to_vec()), 8..40),
                (Fault::Crash(vec![pick(&mut rng, &own)]), 2..20),
                (Fault::Crash(shard(rng.random_range(0..2))), 8..40),
            ];
            let is_long = turn == 0 && seed.is_multiple_of(4);
            let (fault, lasts) = if is_long { (Fault::Crash(own), 310..400) } else { pick(&mut rng, &kinds) };
            let seconds = next..next + rng.random_range(lasts);
            floods.extend([rng.random_range(seconds.clone()), seconds.end + 25]);
            next = seconds.end + SETTLES_IN + rng.random_range(0..15);
            faults.push((seconds, fault));
        }
        Self { plan, faults, floods, end: next + 30 }
    }

    fn impose(&self, cluster: &mut Cluster, second: Epoch) {
        let fault = self.faults.iter().find(|(seconds, _)| seconds.contains(&second)).map(|it| &it.1);
        let (world, controllers) = (cluster.world.clone(), cluster.names(|it| it.role == Role::Controller));
        world.heal();
        for name in cluster.names(|_| true) {
            cluster.set_running(&name, !matches!(fault, Some(Fault::Crash(all)) if all.contains(&name)));
            world.processor(&name).set_paused(matches!(fault, Some(Fault::Pause(it)) if *it == name));
            match fault {
                Some(Fault::Isolation(it)) if *it == name => world.isolate(&name),
                Some(Fault::Unled(all)) if all.contains(&name) => {
                    controllers.iter().for_each(|it| (world.cut(it, &name), world.cut(&name, it)).0);
                }
                _ => {}
            }
        }
    }

    /// A NetFlow v9 datagram, sampled at 1:100. Each flood has a host of its own, at twice the limit for four seconds.
    fn datagram(&self, ms: i64) -> Vec<u8> {
        const TEMPLATE: [u16; 16] = [0, 32, 256, 6, 12, 4, 4, 4, 2, 4, 1, 4, 22, 4, 21, 4];
        const OPTIONS: [u16; 16] = [1, 20, 257, 4, 4, 1, 4, 34, 4, 0, 257, 12, 0, 0, 0, 100];
        let (uptime, unix) = (3_600_000 + ms as u32, (START + ms / 1000) as u32);
        let mut payload = [9 << 16, uptime, unix, (ms / TICK_MS) as u32, 0].map(u32::to_be_bytes).concat();
        if ms < 10_000 {
            payload.extend(TEMPLATE.into_iter().chain(OPTIONS).flat_map(u16::to_be_bytes));
        }
        let mut records = vec![([0, 0, 0, 1], 1)];
        if BUSY_TICKS.contains(&(ms % 1000 / TICK_MS)) {
            let floods =
                (0..).zip(&self.floods).filter(|(_, from)| (**from..*from + 4).contains(&(ms / 1000)));
            records.extend(floods.map(|(number, _)| ([10, 0, 9, number], 125)));
            records.extend([ACME].into_iter().chain(OTHERS).map(|host| (host, 1)));
        }
        for (host, packets) in records {
            let set = [256 << 16 | 28, u32::from_be_bytes(host), 17, packets, packets * 100, uptime, uptime];
            payload.extend(set.into_iter().flat_map(u32::to_be_bytes));
        }
        payload
    }

    fn is_calm(&self, seconds: Range<Epoch>) -> bool {
        self.faults.iter().all(|(fault, _)| seconds.end + 5 <= fault.start || fault.end + 10 <= seconds.start)
    }
}

/// What a run has shown.
#[derive(Default)]
struct Seen {
    /// Each settled window and saved minute, by its seconds: its status, and its records by customer.
    counts: BTreeMap<(Epoch, Epoch), (Status, BTreeMap<Key, u64>)>,
    /// The minutes that are marked as lacking something that came later.
    superseded: BTreeSet<(Epoch, Epoch)>,
    /// When each target was first filtered.
    blocks: BTreeMap<IpNet, i64>,
    plans: Option<Plans>,
}

impl Seen {
    async fn ask(&mut self, cluster: &Cluster, seconds: Range<Epoch>) {
        let first = START + seconds.start;
        let period =
            if seconds.end - seconds.start == 1 { Period::Window(first) } else { Period::Minute(first) };
        let question =
            Question::rows(Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit: 9 });
        if let Ok(view) = api(cluster).traffic.ask(period, &question).await {
            self.superseded.extend(view.superseded.then_some((seconds.start, seconds.end)));
            let rows = view.answer.rows.into_iter().map(|(key, it)| (key, it.upper.records));
            self.counts.insert((seconds.start, seconds.end), (view.status, rows.collect()));
        }
    }
}

fn change_a_row(cluster: &mut Cluster, rng: &mut StdRng) {
    let prefix = format!("100.64.{}.0/24", rng.random_range(0..20));
    let newcomer = pick(rng, &["bolt", "cole"]);
    cluster.request(&format!("controller-{}", rng.random_range(0..3)), |api| async move {
        let owner = api.controller.registry(|it| {
            Some(it.newest()?.customers.rows().get(prefix.parse().unwrap())?.customer().to_owned())
        });
        drop(amend(&api.controller, owner.as_deref().unwrap_or(newcomer), &prefix, owner.is_none()).await);
    });
}

async fn play(story: &Story, mut changes: Option<StdRng>) -> Seen {
    let (mut cluster, mut seen) = (Cluster::new(World::new(0, Vec::new()), &story.plan), Seen::default());
    cluster.machines.socket_bytes = 1 << 20;
    story.impose(&mut cluster, 0);
    sleep_until(&cluster, World::START.plus_ms(4000)).await;
    let files = Files { plan: story.plan.clone(), base: Base::Any, texts: Some(PackedTexts::new("", FILE)) };
    api(&cluster).controller.reload(deed(), files, Route::Forced).await.unwrap();
    let mut unasked = 20;
    for ms in (8000..1000 * story.end).step_by(TICK_MS as usize) {
        let (second, is_new_second) = (ms / 1000, ms % 1000 == 0);
        sleep_until(&cluster, World::START.plus_ms(ms)).await;
        if is_new_second && story.faults.iter().any(|(it, _)| second == it.start || second == it.end) {
            story.impose(&mut cluster, second);
        }
        assert!(
            cluster
                .socket("collector-0")
                .unwrap()
                .deliver(([127, 0, 0, 1], 2055).into(), &story.datagram(ms))
        );
        if let Some(rng) = changes.as_mut().filter(|_| ms % 200 == 0 && second >= 15) {
            change_a_row(&mut cluster, rng);
        }
        cluster.observe();
        for held in cluster.edge("enforcer-0").unwrap().filters() {
            seen.blocks.entry(held.filter.target).or_insert(ms);
        }
        // With no delay on the network, a question takes no time.
        if is_new_second && story.faults.iter().all(|(it, _)| !(it.start..it.end + 20).contains(&second)) {
            for second in std::mem::replace(&mut unasked, second - 10).max(second - 100).max(20)..second - 10
            {
                seen.ask(&cluster, second..second + 1).await;
            }
        }
    }
    for start in (60..story.end - 75).step_by(60) {
        seen.ask(&cluster, start..start + 60).await;
    }
    seen.plans = Plans::of(cluster.log.lock().plans.iter().map(|(_, plan)| plan.clone()));
    seen
}

fn compare(seed: u64) {
    let story = Story::draw(seed);
    let [calm, changed] = [None, Some(StdRng::seed_from_u64(seed))].map(|it| simulate(play(&story, it)));
    let (plans, faults) = (changed.plans.unwrap(), &story.faults);
    assert!(plans.iter().count() > 60 && calm.counts.len() > 100, "seed {seed} shows little");
    for (&(start, end), (status, rows)) in &calm.counts {
        let (acme, name) = (Key::Customer("acme".into()), format!("seed {seed}, {start}..{end}, {faults:?}"));
        let (other_status, other_rows) =
            changed.counts.get(&(start, end)).unwrap_or_else(|| panic!("{name}"));
        assert_eq!(other_rows.get(&acme), rows.get(&acme), "{name}");
        // A node that has missed a new row has not counted it, so the window that all rows share is partial.
        let keeps_plans_away = |(seconds, fault): &(Range<Epoch>, Fault)| {
            let is_of_replicas = matches!(fault, Fault::Crash(all) if !all[0].starts_with("controller"));
            !is_of_replicas && seconds.start < end && start < seconds.end + 5
        };
        assert!(other_status == status || faults.iter().any(keeps_plans_away), "{name}: {other_status:?}");
        // A shard that hears no controller cannot tell that from their outage, and must save its minutes all the same.
        let is_unled = |(seconds, fault): &(Range<Epoch>, Fault)| {
            matches!(fault, Fault::Unled(_)) && seconds.start < end && end < seconds.end
        };
        if changed.superseded.contains(&(start, end)) && faults.iter().any(is_unled) {
            continue;
        }
        for (key, records) in other_rows.iter().filter(|(key, _)| **key != acme) {
            let owners = |second| {
                let customers = &plans.at(START + second).customers;
                OTHERS.into_iter().filter_map(|host| customers.row_around(IpNet::new_assert(host.into(), 32)))
            };
            let held =
                (start..end).flat_map(owners).filter(|it| Key::Customer((*it.customer).into()) == *key);
            let due = (held.count() * BUSY_TICKS.count()) as u64;
            assert!(
                *records == due || *records < due && *other_status != Status::Complete,
                "{name}: {key:?}"
            );
        }
    }
    let hosts = (0..)
        .zip(&story.floods)
        .map(|(number, from)| (IpNet::new_assert([10, 0, 9, number].into(), 32), from));
    assert!(changed.blocks.keys().all(|it| BTreeSet::from_iter(hosts.clone().map(|it| it.0)).contains(it)));
    for (host, from) in hosts {
        let [was, is] = [&calm.blocks, &changed.blocks]
            .map(|it| it.get(&host).is_some_and(|ms| *ms <= 1000 * from + 3000));
        assert!(
            is || !(was || story.is_calm(*from..from + 4)),
            "seed {seed}: {host} from {from}, {faults:?}"
        );
    }
}

#[test]
fn rows_that_no_change_touches_get_the_same_counts_statuses_and_blocks() {
    let range = |text: String| {
        let (first, end) = text.split_once("..").expect("it is a range");
        Vec::from_iter(first.parse().unwrap()..end.parse().unwrap())
    };
    let seeds = std::env::var("FLOODWALL_TWINS").map_or(SEEDS.into(), range).into_iter();
    let failed = Vec::from_iter(seeds.filter(|seed| std::panic::catch_unwind(|| compare(*seed)).is_err()));
    assert_eq!(failed, [0; 0]);
}
