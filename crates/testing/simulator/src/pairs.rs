//! Plays the pairs of services and floods in `scenarios/pairs` at a cluster with no fault, and scores each filter.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use floodwall_fakes::{Conditions, member};
use floodwall_model::{Plan, Policy, Role, Time};
use floodwall_traffic::{Flood, Scenario, Score, World};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::routers::{Routers, text_of};
use crate::script::{Climate, Script, replicas};
use crate::{STEP_MS, runtime};

const COLLECTORS: u32 = 3;
/// This pair's answer leaves 0.93 times the limit, whose samples are often those of a leak that must be stopped.
const AT_THE_LIMIT: &str = "busy web: a mimic behind resets";

pub(crate) struct Played {
    pub(crate) flood: Flood,
    pub(crate) score: Score,
    /// The flood's age at its first filter.
    first_ms: i64,
    /// Its filters, for people.
    story: String,
}

impl Played {
    fn misses(&self) -> Vec<String> {
        let mut misses = self.flood.misses(&self.score);
        misses.extend(self.score.leaks.iter().filter(|leak| leak.is_relapse).map(|leak| format!("{leak:?}")));
        misses.extend((self.score.matches > 8).then(|| "had too many matches".to_owned()));
        misses
    }

    fn is_at_the_limit(&self) -> bool {
        self.flood.name.as_deref() == Some(AT_THE_LIMIT)
    }

    /// Whether it was over its limit for about a second more than its first filter took.
    fn is_late(&self) -> bool {
        self.score.leaks.iter().any(|leak| leak.to_ms - leak.from_ms > self.first_ms + 950)
    }

    fn excess(&self) -> f64 {
        (self.score.collateral - self.flood.best().expect("a pair has an answer").collateral).max(0.0)
    }
}

fn scenarios() -> Vec<PathBuf> {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios/pairs")).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

fn script(path: &PathBuf, seed: u64) -> Script {
    script_of(&std::fs::read_to_string(path).unwrap(), seed)
}

pub(crate) fn script_of(text: &str, seed: u64) -> Script {
    let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
    let named = |role, count| (0..count).map(move |n| member(&format!("{role}-{n}"), role, None));
    let members = named(Role::Controller, 3).chain(replicas(0)).chain(named(Role::Collector, COLLECTORS));
    let members = members.chain(named(Role::Enforcer, 1)).collect();
    let mut policy = Policy::default();
    policy.budget = scenario.cluster.budget.unwrap_or(policy.budget);
    let routers_start = floodwall_fakes::World::START.plus_ms(2000);
    let calm = routers_start.plus_ms(i64::from(scenario.seconds) * 1000);
    let traffic = Arc::new(World::new(scenario).unwrap());
    Script {
        plan: Plan {
            version: 0,
            from: 0,
            customers: traffic.customers().clone(),
            shards: 1,
            members,
            policy,
        },
        network: Conditions::default(),
        datagram_loss: 0.0,
        traffic,
        boot: floodwall_fakes::World::START,
        routers_start,
        calm,
        climate: Climate::Services,
    }
}

fn play(script: &Script) -> Vec<Played> {
    play_with(script, |_, _| {})
}

pub(crate) fn play_with(script: &Script, mut disturb: impl FnMut(&mut Cluster, Time)) -> Vec<Played> {
    let seed = script.traffic.scenario().seed;
    let record = runtime(seed).block_on(async {
        let world = floodwall_fakes::World::new(seed, script.plan.members.to_vec());
        let mut cluster = Cluster::new(world.clone(), &script.plan);
        script.plan.members.iter().for_each(|member| cluster.set_running(&member.name, true));
        let mut routers = Routers::new(script, StdRng::seed_from_u64(seed));
        while world.now() < script.calm {
            disturb(&mut cluster, world.now());
            routers.step(&cluster, Default::default());
            sleep(Duration::from_millis(STEP_MS as u64)).await;
        }
        std::mem::take(&mut *cluster.log.lock())
    });
    assert!(record.matches.iter().all(|it| script.flood_on(it.target).is_some()), "{:?}", record.matches);
    let played = script.traffic.floods().iter().map(|flood| {
        let (span, own) =
            (script.span_of(flood), || record.matches.iter().filter(|it| it.target == flood.target));
        let history = Vec::from_iter(own().map(|it| (it.at.ms_since(span.from), &*it.now.matches)));
        assert!(
            history.iter().all(|(age_ms, _)| *age_ms > 0),
            "{} was blocked before its flood",
            flood.target
        );
        let story =
            own().map(|it| format!("\n  {:6} ms: {}", it.at.ms_since(span.from), text_of(&it.now.matches)));
        Played {
            flood: flood.clone(),
            score: flood.score(&history, flood.duration_ms),
            first_ms: history.first().map_or(0, |(age_ms, _)| *age_ms),
            story: story.collect(),
        }
    });
    played.collect()
}

/// Each scenario has a thread.
fn play_all(seeds: std::ops::Range<u64>) -> Vec<(u64, Played)> {
    let play_one = |path: PathBuf, seeds: std::ops::Range<u64>| {
        Vec::from_iter(
            seeds.flat_map(|seed| play(&script(&path, seed)).into_iter().map(move |it| (seed, it))),
        )
    };
    let spawn = |path| {
        let seeds = seeds.clone();
        std::thread::spawn(move || play_one(path, seeds))
    };
    Vec::from_iter(scenarios().into_iter().map(spawn)).into_iter().flat_map(|it| it.join().unwrap()).collect()
}

fn complaints(all: &[(u64, Played)]) -> String {
    let missing = all.iter().filter(|(_, it)| !it.misses().is_empty());
    let lines = missing
        .map(|(seed, it)| format!("seed {seed}, {:?}: {:?}{}\n", it.flood.name, it.misses(), it.story));
    lines.collect()
}

fn mean<'a>(all: impl Iterator<Item = &'a (u64, Played)> + Clone, of: impl Fn(&Played) -> f64) -> f64 {
    all.clone().map(|(_, it)| of(it)).sum::<f64>() / all.count() as f64
}

#[test]
fn every_pairs_own_answer_stops_its_flood() {
    for path in scenarios() {
        for flood in script(&path, 1).traffic.floods() {
            let best = flood.best().unwrap();
            assert!(best.leaks.is_empty() && flood.misses(&best).is_empty(), "{:?}: {best:?}", flood.name);
        }
    }
}

#[test]
fn every_filter_stops_its_flood_and_spares_its_service() {
    let mut all = play_all(1..3);
    for (_, it) in all.extract_if(.., |(_, it)| it.is_at_the_limit()) {
        assert!(
            it.misses().iter().all(|miss| miss.contains("of the service")),
            "{:?}{}",
            it.misses(),
            it.story
        );
    }
    assert!(complaints(&all).is_empty(), "{}", complaints(&all));
    let (excess, openings) = (mean(all.iter(), Played::excess), mean(all.iter(), |it| it.score.openings));
    let dropped = mean(all.iter(), |it| it.score.dropped.unwrap_or(1.0));
    assert!(excess <= 0.04 && openings <= 0.05 && dropped >= 0.97, "{excess}, {openings}, {dropped}");
    let mut blocks_ms = Vec::from_iter(all.iter().map(|(_, it)| it.score.leaks[0].to_ms));
    blocks_ms.sort_unstable();
    assert!(blocks_ms[blocks_ms.len() / 2] <= 600, "{blocks_ms:?}");
}

#[test]
fn a_mimic_that_leaves_its_target_at_three_quarters_of_the_limit_costs_the_service_nothing() {
    let busy = scenarios().into_iter().find(|it| it.ends_with("busy.toml")).unwrap();
    let text = std::fs::read_to_string(busy).unwrap().replace("12 tcp flags rst", "59 tcp flags rst");
    for seed in 1..6 {
        let played = play(&script_of(&text, seed)).into_iter().find(Played::is_at_the_limit).unwrap();
        assert!(played.misses().is_empty() && played.excess() < 0.01, "seed {seed}: {}", played.story);
    }
}

/// A filter on the flows that have been reported stops none of those that follow.
#[test]
fn a_flood_of_new_long_flows_is_stopped_within_3_s_of_its_first_record_and_stays_so() {
    let mut late = Vec::new();
    for (seed, (flow_seconds, routers, own)) in
        (1..).zip([(10, 1, 0.0), (10, 2, 0.3), (3, 1, 0.3), (3, 2, 0.0), (10, 1, 0.3), (3, 1, 0.0)])
    {
        let text = format!(
            "seconds = 46
            network = {{ customers = 12, addresses = 600, ipv6_share = 0.5 }}
            routers = {{ count = 2, records_per_second = 300, formats = ['v9', 'ipfix'] }}
            [[flood]]
            start = 14
            seconds = 30
            new_flows = true
            flow_seconds = {flow_seconds}
            routers = {routers}
            own_least = {own:?}
            own_most = {own:?}
            services = ['quic']"
        );
        let Played { score, story, .. } = play(&script_of(&text, seed)).remove(0);
        if score.leaks.iter().any(|leak| leak.to_ms > 1000 * flow_seconds + 3000) {
            late.push(format!("seed {seed}: {:?}{story}", score.leaks));
        }
    }
    assert!(late.is_empty(), "{}", late.join("\n"));
}

/// Since the restart, this is the same traffic as a flood of UDP on a server of TCP.
#[test]
fn a_weak_flood_of_tcp_that_begins_as_all_collectors_restart_costs_a_server_none_of_its_udp() {
    let text = "seconds = 30
        network = { customers = 12, addresses = 600 }
        routers = { count = 2, records_per_second = 300, formats = ['v5'] }
        [[flood]]
        start = 20
        seconds = 10
        times_limit = 0.75
        own_least = 0.6
        own_most = 0.6
        services = ['quic']
        vectors = ['tcp flags rst length 40']";
    for seed in 1..4 {
        let script = script_of(text, seed);
        let (onset, mut were_up) = (script.span_of(&script.traffic.floods()[0]).from, true);
        let played = play_with(&script, |cluster, now| {
            let are_up = !(onset.plus_ms(-1500)..onset).contains(&now);
            if std::mem::replace(&mut were_up, are_up) != are_up {
                for name in cluster.names(|it| it.role == Role::Collector) {
                    cluster.set_running(&name, are_up);
                }
            }
        });
        let story = &played[0].story;
        assert!(story.contains("tcp") && !story.contains("udp"), "seed {seed}: {story}");
    }
}

#[test]
#[ignore = "a measurement"]
fn table() {
    let all = play_all(1..11);
    let mut names = Vec::from_iter(all.iter().map(|(_, it)| it.flood.name.as_deref().unwrap()));
    names.sort_unstable();
    names.dedup();
    println!(
        "{}\n| pair | collateral | the answer's | openings | dropped | longest leak, ms | changes | misses |",
        complaints(&all)
    );
    for name in names {
        let own = || all.iter().filter(|(_, it)| it.flood.name.as_deref() == Some(name));
        let percent = |of: fn(&Played) -> f64| format!("{:.1}", 100.0 * mean(own(), of));
        let shares = [
            percent(|it| it.score.collateral),
            percent(|it| it.flood.best().unwrap().collateral),
            percent(|it| it.score.openings),
            percent(|it| it.score.dropped.unwrap_or(1.0)),
        ];
        let leaks = own().flat_map(|(_, it)| &it.score.leaks).map(|leak| leak.to_ms - leak.from_ms);
        let (leak_ms, changes) = (leaks.max().unwrap(), mean(own(), |it| it.score.changes as f64));
        let missed = own().filter(|(_, it)| !it.misses().is_empty()).count();
        println!(
            "| {name} | {} | {leak_ms} | {changes:.1} | {missed} of {} |",
            shares.join(" | "),
            own().count()
        );
    }
    println!("mean excess {:.3}", mean(all.iter(), Played::excess));
}

/// Sixty floods on services, of one vector, of two in turn and of three together.
fn drawn_pairs(worth: u32, export_dropped: bool, seed: u64) -> Script {
    use rand::seq::SliceRandom;
    let mut rng = StdRng::seed_from_u64(seed);
    let mut text = format!(
        "seconds = 27
        network = {{ customers = 80, addresses = 4000, host_pps = [{worth}000] }}
        routers = {{ count = 3, records_per_second = 300, formats = ['ipfix'], sampling = [1000], export_dropped = {export_dropped} }}"
    );
    for nth in 0..60 {
        let mut vectors = ["one_length", "any_length", "any_port", "botnet", "mimic", "ntp", "syn"];
        vectors.shuffle(&mut rng);
        text += &format!(
            "
            [[flood]]
            start = 13
            start_within = 8
            seconds = {}
            times_limit = {}
            own_least = 0.1
            own_most = 0.4
            services = ['web', 'quic', 'game', 'dns', 'voip', 'broadband']
            vectors = {:?}
            vector_use = '{}'",
            3 + nth % 4,
            [2, 6][nth / 30],
            &vectors[..=nth % 3],
            if nth % 3 == 2 { "together" } else { "in_turn" },
        );
    }
    script_of(&text, seed)
}

/// The filters of each flood at a worth of 20 that was still over its limit about a second after its first.
fn slowly_widened(seeds: std::ops::Range<u64>) -> Vec<String> {
    let all = seeds.flat_map(|seed| play(&drawn_pairs(20, true, seed)));
    all.filter(|it| it.score.leaks[0].to_ms > it.first_ms + 950).map(|it| it.story).collect()
}

#[test]
fn first_matches_that_fit_a_few_samples_by_luck_are_widened_within_a_second() {
    assert_eq!(slowly_widened(1..3), [""; 0]);
}

/// One flood's matches leave the limit, and for two seconds its samples show 0.6 times that. So nothing proves the leak sooner.
#[test]
fn a_leak_whose_samples_understate_it_is_stopped_within_3_s() {
    for Played { score, story, .. } in play(&drawn_pairs(20, true, 3)) {
        assert!(score.leaks.iter().all(|it| it.to_ms - it.from_ms <= 3000), "{:?}{story}", score.leaks);
    }
}

/// The floods of `scenarios/carrier.toml` that change. An earlier match often hits a half of their last vector.
#[test]
fn a_flood_whose_new_vector_is_hit_in_part_is_stopped_within_3_s() {
    let text = "seconds = 36
        network = { customers = 40, addresses = 2000, host_pps = [200_000, 300_000] }
        routers = { count = 6, records_per_second = 300, formats = ['ipfix', 'v9', 'sflow'], sampling = [500, 1000, 2000, 4096], clock_spread_ms = 300, late_share = 0.1, export_dropped = true }
        [[flood]]
        count = 20
        start = 14
        start_within = 4
        seconds = 16
        own_most = 0.2
        services = ['quic', 'game']
        vectors = ['udp length 384-1151', 'any_port']";
    for Played { score, story, .. } in play(&script_of(text, 1)) {
        assert!(score.leaks.iter().all(|it| it.to_ms - it.from_ms <= 3000), "{:?}{story}", score.leaks);
    }
}

fn play_without_a_collector(script: &Script) -> Vec<Played> {
    let mut is_running = true;
    play_with(script, |cluster, now| {
        if now > script.routers_start.plus_ms(3000) && std::mem::take(&mut is_running) {
            cluster.set_running(&"collector-0".into(), false);
        }
    })
}

#[test]
fn a_flood_that_partly_imitates_its_service_is_stopped_while_a_collector_is_away() {
    let text = "seconds = 24
        network = { customers = 40, addresses = 2000, host_pps = [100000] }
        routers = { count = 3, records_per_second = 300, formats = ['ipfix'], sampling = [1000] }
        [[flood]]
        count = 30
        start = 14
        start_within = 4
        seconds = 5
        times_limit = 3
        own_least = 0.1
        own_most = 0.4
        services = ['web', 'quic', 'game', 'voip']
        vectors = ['one_length', 'mimic', 'ntp']
        vector_use = 'together'";
    for Played { score, story, .. } in play_without_a_collector(&script_of(text, 1)) {
        assert!(score.leaks.iter().all(|leak| leak.to_ms <= 3000), "{:?}{story}", score.leaks);
    }
}

/// `journal/matches-that-leak.md` has its figures.
#[test]
#[ignore = "a measurement"]
fn table_of_drawn_pairs() {
    let is_relapse = |it: &Played| it.score.leaks.iter().any(|it| it.is_relapse);
    for case @ (worth, exports_drops, is_away) in
        [(20, true, false), (100, true, false), (100, false, false), (100, true, true)]
    {
        let play = if is_away { play_without_a_collector } else { play };
        let each =
            |seed| play(&drawn_pairs(worth, exports_drops, seed)).into_iter().map(move |it| (seed, it));
        let all = Vec::from_iter((1..5).flat_map(each));
        let [late, relapses] =
            [Played::is_late, is_relapse].map(|is| all.iter().filter(|it| is(&it.1)).count());
        let collateral = 100.0 * mean(all.iter(), |it| it.score.collateral);
        println!("| {case:?} | {late} of {} | {relapses} | {collateral:.1} |", all.len());
    }
}
