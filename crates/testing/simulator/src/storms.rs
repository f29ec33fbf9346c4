//! Plays storms at a cluster whose nodes are all 150 ms apart, and times every flood at the edge.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_fakes::{Conditions, World};
use floodwall_model::{Role, Time};
use floodwall_traffic::Shape;
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::cluster::{Cluster, Machines};
use crate::pairs::script_of;
use crate::routers::Routers;
use crate::{STEP_MS, runtime};

/// When the storm begins, in seconds.
const ONSET: i64 = 12;

#[derive(Clone, Copy, Debug)]
struct Storm {
    victims: u32,
    rows: u32,
    /// Its floods begin within this many seconds.
    rise: f64,
    budget: u32,
    routes_per_second: Option<NonZeroU32>,
    /// The leader falls silent this long after the onset.
    loss_ms: Option<i64>,
}

/// A tenth of a tier-1's.
const TENTH: Storm =
    Storm { victims: 1000, rows: 50, rise: 0.1, budget: 300, routes_per_second: None, loss_ms: None };

#[derive(Default)]
struct Played {
    /// The times to block in order: of the victims, of other customers' hosts, and of their subnets.
    took_ms: [Vec<i64>; 3],
    /// How often a filter in the storm's rows came or went.
    changes: usize,
    /// The addresses in those rows that were filtered at the end, less the victims.
    innocent: usize,
}

impl Played {
    fn slowest(&self) -> [i64; 3] {
        self.took_ms.each_ref().map(|all| all.last().copied().unwrap_or(0))
    }
}

impl fmt::Display for Played {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for all in &self.took_ms {
            write!(out, "{} / {} | ", all[all.len() / 2], all[all.len() - 1])?;
        }
        write!(out, "{} | {} |", self.changes, self.innocent)
    }
}

fn play(
    storm @ Storm { victims, rows, rise, budget, routes_per_second, loss_ms }: Storm,
    seed: u64,
) -> Played {
    // The simulated links carry only 3 MB a second at this distance.
    let packets = (victims / 1000).max(4);
    let text = format!(
        "seconds = 19
        cluster = {{ budget = {budget} }}
        network = {{ customers = 60, addresses = 3000, host_pps = [100_000] }}
        routers = {{ count = 30, records_per_second = 300, formats = ['ipfix'], sampling = [1000], export_dropped = true }}
        flood = [
            {{ count = 16, start = 11, start_within = 4, seconds = 4 }},
            {{ shape = 'subnet', count = 6, start = 11, start_within = 4, seconds = 4 }},
            {{ shape = 'storm', count = {victims}, rows = {rows}, start = {ONSET}, start_within = {rise:?}, seconds = 4, packets = {packets} }},
        ]"
    );
    let script = script_of(&text, seed);
    let floods = script.traffic.floods();
    let row_of = |target| script.plan.customers.covering(target);
    let stormy =
        BTreeSet::from_iter(floods.iter().filter(|it| it.shape == Shape::Storm).map(|it| row_of(it.target)));
    let (mut played, mut held, mut blocked) =
        (Played::default(), BTreeSet::new(), BTreeMap::<_, Time>::new());
    runtime(seed).block_on(async {
        let world = World::new(seed, script.plan.members.to_vec());
        world.set_conditions(Conditions { delay: Duration::from_millis(75), ..Conditions::default() });
        let mut cluster = Cluster::new(world.clone(), &script.plan);
        let edge = Settings::Simulated { hides_drops: false, routes_per_second };
        cluster.machines = Machines { edge, socket_bytes: 32 << 20 };
        script.plan.members.iter().for_each(|member| cluster.set_running(&member.name, true));
        let mut routers = Routers::new(&script, StdRng::seed_from_u64(seed));
        let edge = cluster.names(|it| it.role == Role::Enforcer).remove(0);
        let mut loss_at = loss_ms.map(|ms| script.routers_start.plus_ms(1000 * ONSET + ms));
        while world.now() < script.calm {
            if loss_at.take_if(|at| *at <= world.now()).is_some() {
                world.isolate(&cluster.leader().expect("there is a leader to lose"));
            }
            routers.step(&cluster, Default::default());
            sleep(Duration::from_millis(STEP_MS as u64)).await;
            let filters = cluster.edge(&edge).into_iter().flat_map(|it| it.filters());
            let now = BTreeSet::from_iter(filters.map(|it| it.filter.target));
            if now == held {
                continue;
            }
            assert!(now.len() <= budget as usize, "{storm:?} passes its budget");
            played.changes +=
                now.symmetric_difference(&held).filter(|it| stormy.contains(&row_of(**it))).count();
            held = now;
            for flood in floods {
                let mut around = std::iter::successors(Some(flood.target), IpNet::supernet);
                if around.any(|it| held.contains(&it)) {
                    blocked.entry(flood.target).or_insert(world.now());
                } else {
                    assert!(
                        !blocked.contains_key(&flood.target),
                        "{storm:?}: {} lost its filter",
                        flood.target
                    );
                }
            }
        }
    });
    for flood in floods {
        let at = blocked.get(&flood.target).unwrap_or_else(|| panic!("{storm:?}: {} passed", flood.target));
        let kind =
            [Shape::Storm, Shape::Host, Shape::Subnet].iter().position(|it| *it == flood.shape).unwrap();
        played.took_ms[kind].push(at.ms_since(script.span_of(flood).from).max(0));
    }
    played.took_ms.iter_mut().for_each(|all| all.sort_unstable());
    let (of_storm, others): (Vec<_>, Vec<_>) = held.into_iter().partition(|it| stormy.contains(&row_of(*it)));
    assert!(others.iter().all(|it| script.flood_on(*it).is_some()), "{storm:?} spreads to {others:?}");
    let covered = floodwall_model::outermost(of_storm).into_iter().map(|it| 1usize << (32 - it.prefix_len()));
    played.innocent = covered.sum::<usize>() - victims as usize;
    played
}

#[test]
fn a_storm_takes_about_one_filter_for_each_row_and_delays_no_other_flood() {
    for loss_ms in [None, Some(200)] {
        let played = play(Storm { loss_ms, ..TENTH }, 1);
        let [victim, host, subnet] = played.slowest();
        assert!(victim <= 1500 && host.max(subnet) <= 900 && played.changes <= 150, "{played}");
    }
}

#[test]
fn a_slow_edge_stops_a_storm_within_3_s_and_other_floods_first() {
    let played = play(Storm { rows: 100, budget: 3000, routes_per_second: NonZeroU32::new(50), ..TENTH }, 1);
    let [victim, host, subnet] = played.slowest();
    assert!(victim <= 3000 && host.max(subnet) <= 900 && played.changes <= 150, "{played}");
}

#[test]
fn the_same_floods_get_no_cover_where_the_budget_and_the_pace_suffice() {
    let played = play(Storm { budget: 1300, routes_per_second: NonZeroU32::new(600), ..TENTH }, 1);
    assert_eq!((played.innocent, played.changes), (0, 1000));
}

/// `journal/covers-ahead-of-need.md` has its figures.
#[test]
#[ignore = "a measurement"]
fn table() {
    let whole = Storm { victims: 10_000, rows: 500, budget: 3000, ..TENTH };
    println!("| storm | victims | hosts | subnets | changes | innocent addresses |");
    for rise in [0.1, 1.0] {
        for routes_per_second in [None, NonZeroU32::new(250)] {
            let storm = Storm { rise, routes_per_second, ..whole };
            println!("| {storm:?} | {}", play(storm, 1));
        }
    }
}
