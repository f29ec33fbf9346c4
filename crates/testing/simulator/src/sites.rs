//! Times floods at a cluster whose nodes are all 150 ms apart, while the leader's site has a fault.

use std::time::Duration;

use floodwall_fakes::{Conditions, member};
use floodwall_model::{NodeName, Role};
use floodwall_traffic::Shape;

use crate::cluster::Cluster;
use crate::pairs::{play_with, script_of};

/// When the fault begins and ends, in milliseconds from the routers' start.
const FAULT_MS: [i64; 2] = [18_000, 28_000];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// It then returns on empty disks.
    Silent,
    /// What it sends is lost.
    Mute,
    Deaf,
    /// It is cut off from the collectors of three other sites.
    Apart,
    /// Every site's syncs take a second.
    SlowDisks,
}

fn set(fault: Fault, is_on: bool, site: &[NodeName], cluster: &mut Cluster) {
    let world = cluster.world.clone();
    let others = cluster.names(|it| !site.contains(&it.name));
    let far = |name: &str| name.strip_prefix("collector-").is_some_and(|number| number >= "3");
    world.heal();
    for (own, other) in site.iter().flat_map(|own| others.iter().map(move |it| (own, it))).filter(|_| is_on) {
        let is_apart = fault == Fault::Apart && far(other);
        if is_apart || matches!(fault, Fault::Silent | Fault::Mute) {
            world.cut(own, other);
        }
        if is_apart || matches!(fault, Fault::Silent | Fault::Deaf) {
            world.cut(other, own);
        }
    }
    for name in site.iter().filter(|_| fault == Fault::Silent && !is_on) {
        cluster.set_running(name, false);
        world.restore_disk(name, Default::default());
        cluster.set_running(name, true);
    }
    for name in site.iter().chain(&others).filter(|_| fault == Fault::SlowDisks) {
        world.set_disk_latency(name, Duration::from_secs(is_on.into()));
    }
}

/// Each flood's shape, onset and time to block. They are at twice their limit in five sites' export.
fn play(fault: Fault, seed: u64) -> Vec<(Shape, i64, i64)> {
    let each = "start = 12, start_within = 22, seconds = 5, times_limit = 2.4, own_most = 0.2, vector_use = 'one', \
                services = ['web', 'game'], vectors = ['one_length', 'any_port', 'udp', 'syn', 'ntp']";
    let text = format!(
        "seconds = 39
        network = {{ customers = 150, addresses = 6000, host_pps = [200_000, 300_000] }}
        flood = [{{ count = 80, {each} }}, {{ shape = 'subnet', count = 30, {each} }}]
        [routers]
        count = 30
        records_per_second = 3000
        formats = ['ipfix', 'v9', 'sflow']
        sampling = [500, 1000, 2000, 4096]
        clock_spread_ms = 300
        late_share = 0.1
        export_dropped = true"
    );
    let mut script = script_of(&text, seed);
    let more = (3..6).map(|n| member(&format!("collector-{n}"), Role::Collector, None));
    script.plan.members = script.plan.members.iter().cloned().chain(more).collect::<Vec<_>>().into();
    let (mut site, mut was_on) = (Vec::new(), false);
    let played = play_with(&script, |cluster, now| {
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(75), ..Conditions::default() });
        let is_on = (FAULT_MS[0]..FAULT_MS[1]).contains(&now.ms_since(script.routers_start));
        if std::mem::replace(&mut was_on, is_on) != is_on {
            if is_on {
                site = vec![cluster.leader().unwrap(), "aggregator-0-0".into(), "collector-0".into()];
            }
            set(fault, is_on, &site, cluster);
        }
    });
    let onset = |flood| script.span_of(flood).from.ms_since(script.routers_start);
    played.iter().map(|it| (it.flood.shape, onset(&it.flood), it.score.leaks[0].to_ms)).collect()
}

#[test]
fn hosts_and_subnets_are_blocked_within_900_ms_and_within_1200_ms_as_a_site_fails() {
    let threads = [Fault::Silent, Fault::Deaf].map(|fault| std::thread::spawn(move || play(fault, 1)));
    let all = threads.into_iter().flat_map(|it| it.join().unwrap());
    let (near, rest): (Vec<_>, Vec<_>) = all.partition(|(_, onset, _)| (onset - FAULT_MS[0]).abs() <= 2000);
    assert!(near.iter().all(|it| it.2 <= 1200), "{near:?}");
    let slow = Vec::from_iter(rest.iter().filter(|it| it.2 > 900));
    assert!(100 * slow.len() <= rest.len(), "over one in a hundred of {}: {slow:?}", rest.len());
}

/// `journal/wide-filters-at-a-distance.md` has its figures.
#[test]
#[ignore = "a measurement"]
fn table() {
    let faults = [Fault::None, Fault::Silent, Fault::Mute, Fault::Deaf, Fault::Apart, Fault::SlowDisks];
    let threads = faults
        .map(|fault| std::thread::spawn(move || Vec::from_iter((1..3).flat_map(|seed| play(fault, seed)))));
    for (fault, all) in faults.iter().zip(threads.map(|it| it.join().unwrap())) {
        print!("| {fault:?} |");
        let ends = [0, FAULT_MS[0] - 2000, FAULT_MS[0] + 2000, FAULT_MS[1], i64::MAX];
        for (shape, span) in [Shape::Host, Shape::Subnet]
            .into_iter()
            .flat_map(|it| ends.windows(2).map(move |span| (it, span)))
        {
            let some = all.iter().filter(|it| it.0 == shape && (span[0]..span[1]).contains(&it.1));
            let mut took_ms = Vec::from_iter(some.map(|it| it.2));
            took_ms.sort_unstable();
            print!(" {} / {} |", took_ms[took_ms.len() / 2], took_ms[took_ms.len() - 1]);
        }
        println!();
    }
}
