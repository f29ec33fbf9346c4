//! Sieges: runs that test what becomes of attacks once they are blocked.
//!
//! The other seeds test detection and counting under every fault, with one flood on each target. Here floods nest, rows nest,
//! usual traffic goes on under the filters, and edges differ in what they tell of their drops. The routers note what became of
//! every packet, and each rule's end and record are judged by that [`Truth`].

mod ends;
mod incidents;
mod raid;
mod records;
mod routers;
mod script;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Route};
use floodwall_fakes::World;
use floodwall_model::{Plans, Role, RuleId, Time};
use floodwall_rules::{Block, Command, Rule};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use self::routers::{Routers, Truth};
use self::script::{Order, Script, Trouble};
use crate::Outcome;
use crate::cluster::Cluster;
use crate::record::seconds;

/// The seeds from this one on are sieges.
pub const FIRST_SIEGE: u64 = 4_000_000_000;
/// From this one on, their edges may also post only once a second, or declare that they export their drops.
pub const FIRST_MIXED_SIEGE: u64 = FIRST_SIEGE + 1_000_000;
/// Those from this one on are [raids](raid).
pub const FIRST_RAID: u64 = 4_900_000_000;
/// In these, rows have holds of their own, and floods come in pulses over a minute apart.
pub const PULSED_SIEGES: std::ops::Range<u64> = FIRST_SIEGE + 100_000_000..FIRST_SIEGE + 200_000_000;
const STEP_MS: i64 = 20;

/// What a siege's checks have to go by.
pub(crate) struct Siege {
    pub(crate) script: Script,
    pub(crate) truth: Truth,
    /// The script's plan and the one that it reloads, each from its first second.
    pub(crate) plans: Plans,
    /// Every rule and alert, as it last stood.
    pub(crate) rules: BTreeMap<RuleId, Arc<Rule>>,
    pub(crate) records: Vec<floodwall_attacks::Record>,
}

pub(crate) fn run(seed: u64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(seed);
    crate::runtime(seed).block_on(async {
        if seed >= FIRST_RAID {
            let (script, raid) = raid::draw(&mut rng);
            return raid.check(&play(script, rng.random()).await);
        }
        let draw = if PULSED_SIEGES.contains(&seed) { Script::draw_pulsed } else { Script::draw };
        let mut script = draw(&mut rng);
        if seed >= FIRST_MIXED_SIEGE {
            script.mix_edges(&mut rng);
        }
        let (siege, mut outcome) = (play(script, rng.random()).await, Outcome::default());
        ends::check(&siege, &mut outcome);
        records::check(&siege, &mut outcome);
        incidents::check(&siege, &mut outcome);
        outcome
    })
}

async fn play(script: Script, seed: u64) -> Siege {
    let world = World::new(seed, script.plan.members.to_vec());
    tracing::info!("{:?}, posted at {:?}, {:?}", script.edges, script.posted_at_ms, script.troubles);
    for it in script.streams.iter().filter(|it| it.pps > 0.0) {
        let (hosts, times) = (it.hosts[0]..=it.hosts[it.hosts.len() - 1], &it.times);
        let times = seconds(times.start)..seconds(times.end);
        tracing::info!(
            "{} pps of {} to {hosts:?} through {:?} in {times:?}",
            it.pps as u64,
            it.class,
            it.routers
        );
    }
    let (mut cluster, mut routers) = (Cluster::new(world.clone(), &script.plan), Routers::new(&script));
    cluster.keeps_records = true;
    let mut rules = BTreeMap::new();
    while world.now() < script.end {
        let now = world.now();
        impose(&script, &mut cluster, now);
        for (_, order) in script.orders.iter().filter(|(at, _)| (0..STEP_MS).contains(&now.ms_since(*at))) {
            give(order.clone(), &mut cluster);
        }
        routers.step(&script, &cluster);
        if now.0 % 1000 < STEP_MS {
            note_rules(&cluster, &mut rules);
        }
        sleep(Duration::from_millis(STEP_MS as u64)).await;
    }
    for rule in rules.values() {
        let life = (seconds(rule.detected_at), rule.ending.as_ref().map(|ending| seconds(ending.at)));
        tracing::info!("{} on {} for {:?} in {life:?}", rule.id(), rule.target(), rule.filter.matching());
    }
    let plans = cluster.leader().and_then(|leader| cluster.api(&leader)?.controller.plans());
    let plans = plans.expect("every trouble is over");
    Siege { script, truth: routers.truth, plans, rules, records: records::read(&cluster).await }
}

fn impose(script: &Script, cluster: &mut Cluster, now: Time) {
    cluster.world.heal();
    for name in cluster.names(|_| true) {
        cluster.set_running(&name, !script.has(&Trouble::Down(name.clone()), now));
        if script.has(&Trouble::CutOff(name.clone()), now) {
            cluster.world.isolate(&name);
        }
    }
}

fn give(order: Order, cluster: &mut Cluster) {
    let Some(leader) = cluster.leader() else { return };
    cluster.request(&leader, |api| async move {
        match order {
            Order::Block(target, classes) => {
                let block = Block::new(target, classes, None, "operator");
                drop(api.controller.command(Command::Block(block)).await);
            }
            Order::Reload(plan) => {
                let deed =
                    Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "reload", "");
                let files = Files { base: Base::Any, ..(*plan).into() };
                drop(api.controller.reload(deed, files, Route::Forced).await);
            }
        }
    });
}

fn note_rules(cluster: &Cluster, rules: &mut BTreeMap<RuleId, Arc<Rule>>) {
    for api in cluster.names(|member| member.role == Role::Controller).iter().filter_map(|it| cluster.api(it))
    {
        api.controller.peek(|ledger| {
            for rule in ledger.all_standing().chain(ledger.history()) {
                if rules.get(rule.id()).is_none_or(|known| known.ending.is_none()) {
                    rules.insert(rule.id().clone(), rule.clone());
                }
            }
        });
    }
}
