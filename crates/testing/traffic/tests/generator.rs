//! Plays scenarios in simulated time, decodes every datagram, and compares the records with the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use floodwall_flow::{Datagram, Decoder, FlowTimes, Record};
use floodwall_model::{Count, Customers, Level, Time, Volume};
use floodwall_traffic::{Block, Generator, Leak, Matches, Scenario, Shape, Truth, World};
use ipnet::IpNet;

/// The start of an audited window.
const START: Time = Time(1_800_000_000_000);
const TICK_MS: i64 = 4;

fn world(text: &str) -> Arc<World> {
    Arc::new(World::new(Scenario::parse(text).unwrap()).unwrap())
}

fn matches(text: &str) -> Matches {
    text.split(';').map(|it| it.parse().unwrap()).collect()
}

struct Received {
    at: Time,
    record: Record,
    count: Count,
}

#[derive(Default)]
struct Played {
    datagrams: Vec<(u32, Time, Vec<u8>)>,
    truth: Truth,
    drops: BTreeMap<IpNet, Volume>,
}

fn play(world: &Arc<World>, routers: impl IntoIterator<Item = u32>, blocks: Vec<Block>) -> Played {
    let mut generator = Generator::new(world.clone(), START, routers);
    generator.set_blocks(Arc::new(blocks.into_iter().collect()));
    let (mut datagrams, mut now) = (Vec::new(), START);
    while !generator.is_finished() {
        generator.tick(now, |datagram| datagrams.push((datagram.router, now, datagram.bytes.to_vec())));
        now = now.plus_ms(TICK_MS);
    }
    Played { datagrams, truth: generator.take_truth(), drops: generator.take_drops() }
}

fn play_all(world: &Arc<World>) -> Played {
    play(world, 0..world.scenario().routers.count, Vec::new())
}

/// Decodes datagrams, which must be whole, in sequence and fit an ordinary packet.
fn receive(world: &World, played: &Played) -> Vec<Received> {
    let (mut decoder, mut datagram, mut received) = (Decoder::default(), Datagram::default(), Vec::new());
    let mut expected_sequence = BTreeMap::new();
    for (router, at, bytes) in &played.datagrams {
        assert!(bytes.len() <= 1472);
        decoder.decode(SocketAddr::from((world.router_address(*router), 1)), bytes, &mut datagram).unwrap();
        assert!(datagram.skips.iter().all(|(_, count)| count == 0), "{:?}", datagram.skips);
        let sequence = datagram.header.sequence;
        let expected = expected_sequence.insert(router, sequence + datagram.sequence_step().unwrap());
        assert!(expected.is_none_or(|expected| expected == sequence));
        received.extend(datagram.records.iter().map(|record| {
            let rate = u64::from(record.sampling_rate.unwrap().get());
            let count = Count { records: 1, packets: record.packets * rate, bytes: record.bytes * rate };
            Received { at: *at, record: *record, count }
        }));
    }
    received
}

fn to(received: &[Received], target: IpNet) -> impl Iterator<Item = &Received> {
    received.iter().filter(move |received| target.contains(&received.record.dst))
}

fn flow_end(received: &Received) -> Time {
    match received.record.times {
        FlowTimes::Unix { end_ms, .. } => Time(end_ms),
        _ => received.at,
    }
}

/// The highest load that any target of any row has in a whole second.
fn highest_load(customers: &Customers, received: &[Received]) -> f64 {
    let mut seconds = BTreeMap::<_, Volume>::new();
    for received in received {
        let (dst, epoch) = (received.record.dst, flow_end(received).epoch());
        let row = customers.owner(dst).expect("all traffic is a customer's");
        for level in [Level::Host, Level::Subnet, Level::Prefix] {
            *seconds.entry((epoch, row, level, customers.row(row).target(level, dst))).or_default() +=
                received.count.volume();
        }
    }
    let loads = seconds
        .into_iter()
        .map(|((_, row, _, target), volume)| customers.row(row).limit(target).load(volume));
    loads.fold(0.0, f64::max)
}

#[test]
fn every_format_decodes_to_exactly_what_the_truth_holds() {
    let world = world(
        "seconds = 3\n[routers]\nsampling = [100, 1000, 4096]\n[[flood]]\nstart = 1\ncount = 9\npacing = 'even'",
    );
    let played = play_all(&world);
    let received = receive(&world, &played);
    assert_eq!(received.iter().map(|received| received.count).sum::<Count>(), played.truth.exported());
    let ipv6_share =
        received.iter().filter(|got| got.record.dst.is_ipv6()).count() as f64 / received.len() as f64;
    assert!((0.09..0.11).contains(&ipv6_share), "{ipv6_share}");
    assert!(received.len().abs_diff(300_000 + 9 * 400) < 300, "{}", received.len());
}

#[test]
fn an_audited_windows_truth_is_exact_for_every_host() {
    let world = world("seconds = 7\n[routers]\nformats = ['ipfix', 'sflow']\nrecords_per_second = 20_000");
    let (played, epoch) = (play_all(&world), START.epoch() + 5);
    let mut hosts = BTreeMap::<IpAddr, Count>::new();
    for received in receive(&world, &played).iter().filter(|received| flow_end(received).epoch() == epoch) {
        *hosts.entry(received.record.dst).or_default() += received.count;
    }
    let tally = played.truth.tally(&world, epoch, None);
    assert!(tally.hosts.values().all(|truth| truth.low == truth.high));
    assert_eq!(tally.hosts.iter().map(|(host, truth)| (*host, truth.low)).collect::<BTreeMap<_, _>>(), hosts);
    assert_eq!(played.truth.totals(&world)[&epoch].low, hosts.values().copied().sum());
}

#[test]
fn the_background_stays_under_every_limit_whatever_its_skew() {
    for zipf in [0.0, 1.0, 1.4] {
        let world =
            world(&format!("seconds = 3\n[network]\nzipf = {zipf:?}\n[routers]\nformats = ['ipfix']"));
        let load = highest_load(world.customers(), &receive(&world, &play_all(&world)));
        assert!((0.1..0.9).contains(&load), "zipf {zipf}: {load}");
    }
}

#[test]
fn over_given_customers_the_background_is_lowered_until_it_is_innocent() {
    let customers = world("[routers]\nrecords_per_second = 0").customers().clone();
    let scenario = Scenario::parse("seconds = 3\n[routers]\nformats = ['ipfix']").unwrap();
    let world = Arc::new(World::with_customers(scenario, customers).unwrap());
    let load = highest_load(world.customers(), &receive(&world, &play_all(&world)));
    assert!((0.1..0.9).contains(&load), "{load}");
}

#[test]
fn a_flood_at_twice_the_limit_crosses_it_half_a_second_after_onset() {
    let world = world("seconds = 4\n[[flood]]\nstart = 1\nstart_within = 1\ncount = 20\npacing = 'even'");
    let played = play_all(&world);
    let received = receive(&world, &played);
    for (number, flood) in world.floods().iter().enumerate() {
        let course = played.truth.course(number).unwrap();
        let onset = course.onset();
        assert_eq!(to(&received, flood.target).next().unwrap().at, onset);
        let crossed = course.exceeded(flood.limit_pps).unwrap();
        assert_eq!(to(&received, flood.target).nth(100).unwrap().at, crossed);
        assert!((crossed.ms_since(onset) - 500).abs() <= TICK_MS);
        assert_eq!(course.exceeded(flood.limit_pps * 21 / 10), None);
    }
}

#[test]
fn routers_played_apart_send_the_same_datagrams_and_their_truths_add_up() {
    let world = world("seconds = 2\n[[flood]]\nstart = 0.5\npacing = 'random'\nshape = 'spray'");
    let mut whole = play_all(&world);
    let (mut parts, rest) = (play(&world, 0..5, Vec::new()), play(&world, 5..16, Vec::new()));
    parts.datagrams.extend(rest.datagrams);
    parts.truth.join(rest.truth);
    parts.datagrams.sort();
    whole.datagrams.sort();
    assert!(parts.datagrams == whole.datagrams);
    assert_eq!(parts.truth.totals(&world), whole.truth.totals(&world));
    let limit = world.floods()[0].limit_pps;
    let proved = |played: &Played| played.truth.course(0).unwrap().proved(limit).unwrap();
    assert_eq!(proved(&parts), proved(&whole));
}

#[test]
fn a_block_drops_only_what_it_matches_and_the_truth_leaves_that_out() {
    let world = world(
        "seconds = 6\n[[flood]]\nshape = 'subnet'\nstart = 1\nseconds = 4\npacing = 'even'\nvectors = ['ntp', 'syn']",
    );
    let target = world.floods()[0].target;
    let spared = target.subnets(25).unwrap().next().unwrap();
    let block = Block {
        target,
        except: vec![spared],
        matched: vec![(START.plus_ms(2000), matches("udp src-port 123"))],
    };
    let played = play(&world, 0..16, vec![block]);
    let received = receive(&world, &played);
    // The flood is 1,000 records a second. Half of its second second is matched and not spared.
    let (passed, dropped) = (to(&received, target).count() as u64, played.drops[&target].packets / 1000);
    assert_eq!(passed + dropped, 4000);
    assert!(dropped.abs_diff(500) < 10, "{dropped}");
    assert_eq!(received.iter().map(|received| received.count).sum::<Count>(), played.truth.exported());
    let tally = played.truth.tally(&world, START.epoch() + 2, None);
    let surely: u64 = tally
        .hosts
        .iter()
        .filter(|(host, _)| spared.contains(*host))
        .map(|(_, truth)| truth.low.records)
        .sum();
    assert!(surely.abs_diff(450) < 10, "{surely}");
}

#[test]
fn in_every_format_a_match_drops_the_share_that_its_score_says_and_only_from_its_own_time() {
    for format in ["v5", "v9", "ipfix", "sflow"] {
        let world = world(&format!(
            "seconds = 8
            network = {{ ipv6_share = 0, limit_records = 2000 }}
            routers = {{ count = 2, records_per_second = 0, formats = ['{format}'], export_lag_ms = 2000 }}
            flood = [{{ start = 0, seconds = 8, own_least = 1, own_most = 1, services = ['game'], vectors = ['any_port'] }}]"
        ));
        let (flood, narrow) = (&world.floods()[0], matches("udp length 200-1500; udp dst-port 0-7776"));
        let matched = vec![(START, matches("gre")), (START.plus_ms(4000), narrow.clone())];
        let played = play(&world, 0..2, vec![Block { target: flood.target, except: vec![], matched }]);
        let score = flood.score(&[(0, &narrow)], 8000);
        let due = 4.0 * 2_000_000.0 * (2.0 * score.dropped.unwrap() + score.collateral);
        assert!((played.drops[&flood.target].packets as f64 / due - 1.0).abs() < 0.03, "{format}: {score:?}");
        let received = receive(&world, &played);
        let players = received.iter().filter(|it| it.record.dst_port == 7777).count();
        assert!(players.abs_diff(14_000) < 700, "{format}: {players}");
    }
}

#[test]
fn a_score_tells_a_leak_that_the_flood_began_from_one_that_the_filter_did() {
    let world = world(
        "[[flood]]
        seconds = 10
        own_least = 0.5
        own_most = 0.5
        services = ['3 udp length 100-199; tcp flags syn']
        vectors = ['udp length 100', 'icmp']",
    );
    let filters = ["udp length 100-109", "udp length 100-109; icmp", "tcp"].map(matches);
    let score =
        world.floods()[0].score(&[(500, &filters[0]), (5400, &filters[1]), (9000, &filters[2])], 60_000);
    let leak = |from_ms, to_ms, is_relapse| Leak { from_ms, to_ms, is_relapse };
    assert_eq!(score.leaks, [leak(0, 500, false), leak(5000, 5400, false), leak(9000, 10_000, true)]);
    let shares = [score.collateral, score.openings, score.dropped.unwrap()];
    let due = [(8.5 * 0.075 + 0.25) / 9.5, 1.0 / 9.5, 5.0 / 6.0];
    assert!(shares.iter().zip(due).all(|(share, due)| (share - due).abs() < 1e-9), "{score:?}");
    assert_eq!((score.matches, score.entries, score.changes), (2, 4, 3));
}

#[test]
fn a_flood_in_long_records_is_one_lasting_flow_at_each_router_and_their_matches_stop_it() {
    let world = world(
        "seconds = 7
        routers = { count = 2, records_per_second = 0, formats = ['v9'], sampling = [4000, 500] }
        flood = [{ start = 0, seconds = 6, flow_seconds = 2 }]",
    );
    let received = receive(&world, &play_all(&world));
    let flow = |it: &Received| {
        (it.count.packets, format!("udp src {} src-port {}", it.record.src, it.record.src_port))
    };
    let flows: BTreeSet<_> = received.iter().map(flow).collect();
    let stops = flows.iter().map(|(_, text)| world.floods()[0].is_stopped_by(&matches(text), 0));
    assert_eq!((received.len(), Vec::from_iter(stops)), (6, vec![false, true]));
}

#[test]
fn under_a_limit_in_bits_only_the_bits_that_pass_count() {
    let world =
        world("network.limits_in_bits = true\n[[flood]]\nvectors = ['9 udp length 100; udp length 1500']");
    let stops = |text| world.floods()[0].is_stopped_by(&matches(text), 0);
    assert_eq!([stops("udp length 100"), stops("udp length 1500")], [false, true]);
}

#[test]
fn a_carpet_visits_every_address_of_its_prefix() {
    let world = world(
        "seconds = 7\n[routers]\nrecords_per_second = 0\n[[flood]]\nshape = 'carpet'\nstart = 0\nseconds = 7\npacing = 'even'",
    );
    let received = receive(&world, &play_all(&world));
    assert_eq!(received.iter().map(|received| received.record.dst).collect::<BTreeSet<_>>().len(), 65_536);
}

#[test]
fn late_and_stalled_routers_with_wrong_clocks_lose_nothing() {
    let routers = "[routers]\nformats = ['ipfix']\nrecords_per_second = 16_000\nclock_error_ms = 300\nexport_lag_ms = 700";
    let world = world(&format!(
        "seconds = 5\naudit_every = 1000000007\n{routers}\n[[stall]]\nstart = 1\nseconds = 3\nrouters = 16"
    ));
    let received = receive(&world, &play_all(&world));
    assert!(received.len().abs_diff(80_000) <= 16);
    assert!(received.iter().all(|received| !(1000..4000).contains(&received.at.ms_since(START))));
    let lags: BTreeSet<i64> =
        received.iter().map(|received| received.at.ms_since(flow_end(received))).collect();
    assert!(
        (400..420).contains(lags.first().unwrap()) && (4000..4020).contains(lags.last().unwrap()),
        "{lags:?}"
    );
}

#[test]
fn lost_and_repeated_datagrams_come_in_their_shares_and_leave_the_truth_alone() {
    let rough = play_all(&world("seconds = 2\n[routers]\nloss_share = 0.1\nduplicate_share = 0.5"));
    let world = world("seconds = 2");
    let clean = play_all(&world);
    let share = |datagrams: usize| datagrams as f64 / clean.datagrams.len() as f64;
    assert!((share(rough.datagrams.iter().collect::<BTreeSet<_>>().len()) - 0.9).abs() < 0.02);
    assert!((share(rough.datagrams.len()) - 1.35).abs() < 0.03);
    assert_eq!(rough.truth.totals(&world), clean.truth.totals(&world));
}

#[test]
fn a_long_flows_truth_is_spread_over_its_seconds() {
    let world = world(
        "seconds = 12\n[routers]\nrecords_per_second = 0\nformats = ['v9']\n[[flood]]\nstart = 0.5\nseconds = 10\nflow_seconds = 10",
    );
    let totals = play_all(&world).truth.totals(&world);
    let (middle, last) = (totals[&(START.epoch() + 4)], totals[&(START.epoch() + 10)]);
    assert!(middle.low.packets > 179_000 && middle.high.packets < 221_000 && middle.high.records == 0);
    assert_eq!(last.low.records, 16);
}

#[test]
fn a_randomly_sampled_flood_has_its_rate_on_the_wire_and_the_variance_of_chance() {
    let world = world(
        "seconds = 400
        routers = { count = 2, records_per_second = 0, formats = ['ipfix'], sampling = [500, 4000] }
        network.host_pps = [200_000]
        flood = [{ start = 0, seconds = 400, times_limit = 0.75 }]",
    );
    let mut seconds = [0.0; 400];
    for received in receive(&world, &play_all(&world)) {
        seconds[flow_end(&received).ms_since(START) as usize / 1000] += received.count.packets as f64;
    }
    let mean = seconds.iter().sum::<f64>() / 400.0;
    let variance = seconds.iter().map(|packets| (packets - mean).powi(2)).sum::<f64>() / 400.0;
    assert!((mean / 150_000.0 - 1.0).abs() < 0.02, "{mean}");
    assert!((variance / (75_000.0 * 4500.0) - 1.0).abs() < 0.2, "{variance}");
    assert_eq!(world.floods()[0].worth.round(), 89.0);
}

#[test]
fn a_flood_in_long_flows_has_its_full_rate_from_its_start_and_no_more() {
    let world = world(
        "seconds = 12
        routers = { records_per_second = 0, formats = ['ipfix'], flow_ms = 5000, long_share = 1 }
        flood = [{ start = 2, seconds = 10, times_limit = 200 }]",
    );
    let totals = play_all(&world).truth.totals(&world);
    let middle =
        |second| totals.get(&(START.epoch() + second)).map_or(0, |it| (it.low.packets + it.high.packets) / 2);
    assert_eq!(middle(0), 0);
    assert!((2..6).all(|second| middle(second).abs_diff(20_000_000) < 1_000_000), "{totals:?}");
}

#[test]
fn the_carrier_has_its_rate_its_hot_victim_and_its_broadband_share() {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/carrier.toml")).unwrap();
    scenario.scale(0.02);
    (scenario.seconds, scenario.network.broadband_share) = (12, 0.33);
    scenario
        .floods
        .iter_mut()
        .for_each(|flood| (flood.start, flood.start_within) = (flood.start.min(6.0), 0.0));
    scenario.floods.retain(|flood| flood.shape != Shape::DenseCarpet);
    let world = Arc::new(World::new(scenario).unwrap());
    let played = play_all(&world);
    let received = receive(&world, &played);
    assert_eq!(received.iter().map(|received| received.count).sum::<Count>(), played.truth.exported());

    let epoch = START.epoch() + 10;
    let (tally, total) = (played.truth.tally(&world, epoch, None), played.truth.totals(&world)[&epoch]);
    let share = |target: IpNet| {
        let inside = tally.hosts.iter().filter(|(host, _)| target.contains(*host));
        inside.map(|(_, truth)| truth.low.records + truth.high.records).sum::<u64>() as f64 / 480_000.0
    };
    let victim = world.floods().iter().find(|flood| flood.times_limit > 2.0).unwrap().target;
    let shares = [share(victim), share("80.0.0.0/11".parse().unwrap())];
    assert!((shares[0] - 0.4).abs() < 0.02 && (shares[1] - 0.33).abs() < 0.02, "{shares:?}");
    assert_eq!(tally.hosts.values().map(|truth| truth.low.records).sum::<u64>(), total.low.records);
    assert!((total.low.records + total.high.records).abs_diff(480_000) < 10_000, "{total:?}");
}

#[test]
fn records_that_a_filter_drops_at_random_are_left_out_of_the_replay() {
    let world = world("seconds = 4\n[[flood]]\nstart = 1\nown_most = 0.5");
    let (target, matched) = (world.floods()[0].target, vec![(START, matches("udp"))]);
    let played = play(&world, 0..16, vec![Block { target, except: vec![], matched }]);
    let tally = played.truth.tally(&world, START.epoch() + 2, None);
    assert!(played.drops[&target].packets > 500_000 && tally.hosts[&target.addr()].high.records < 60);
    assert!(played.truth.course(0).is_none());
}

#[test]
fn a_bad_scenario_is_refused_with_its_cause() {
    for (text, cause) in [
        ("secnds = 3", "unknown field `secnds`"),
        ("[routers]\nloss_share = nan", "loss_share"),
        ("[routers]\nsources = '127.0.0.0/30'", "fewer addresses"),
        ("[[flood]]\nvectors = ['udp lenght 9']", "lenght"),
        ("[[flood]]\nservices = ['0 udp']", "weight"),
        ("[[flood]]\ncount = 201", "more host floods"),
        ("[[flood]]\ntarget = '192.0.2.0/24'", "no customer's"),
        ("[routers]\nformats = ['v5']\n[[flood]]\nshape = 'spray'", "v5 cannot carry IPv6"),
    ] {
        let error = Scenario::parse(text).and_then(World::new).err().expect(text).to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn every_shipped_scenario_makes_a_world() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios")).unwrap();
    let scenarios =
        files.map(|file| file.unwrap().path()).filter(|path| path.is_file() && !path.ends_with("README.md"));
    let floods = scenarios.map(|path| world(&std::fs::read_to_string(path).unwrap()).floods().len());
    assert!(floods.min().unwrap() > 0);
}

#[test]
fn routers_that_change_their_rate_state_it_and_the_truth_follows() {
    let world = world(
        "seconds = 3
         resampling = { start = 1, seconds = 1, routers = 4, sampling = 4000 }
         routers = { count = 8, records_per_second = 8000, cache_share = 0.25 }
         flood = [{ start = 0, times_limit = 50 }]",
    );
    let played = play_all(&world);
    let received = receive(&world, &played);
    assert_eq!(received.iter().map(|received| received.count).sum::<Count>(), played.truth.exported());
    let flood_in = |second| {
        let its =
            to(&received, world.floods()[0].target).filter(|it| it.at.epoch() == START.epoch() + second);
        its.map(|it| it.count).sum::<Count>()
    };
    let ratio = |unit: fn(Count) -> u64| unit(flood_in(1)) as f64 / unit(flood_in(2)) as f64;
    assert!((0.9..1.1).contains(&ratio(|it| it.packets)) && (0.55..0.7).contains(&ratio(|it| it.records)));
}

#[test]
fn the_tier_1_has_deep_rows_pulses_that_move_and_a_surge_through_few_routers() {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/tier-1.toml")).unwrap();
    scenario.scale(0.01);
    let world = World::new(scenario).unwrap();
    let customers = world.customers();
    assert!((5000..5300).contains(&customers.rows().len()), "{}", customers.rows().len());
    assert_eq!(customers.rows().iter().filter(|row| row.customer == "largest").count(), 500);
    let depth = |inner: IpNet| customers.rows().iter().filter(|row| row.prefix.contains(&inner)).count();
    assert_eq!(depth("10.0.4.64/26".parse().unwrap()), 4);

    let pulses = Vec::from_iter(world.floods().iter().filter(|flood| flood.is_pulse));
    let victims = BTreeSet::from_iter(pulses.iter().map(|flood| flood.target));
    assert!(pulses.len() >= 200 && victims.len() == pulses.len());
    assert_eq!(BTreeSet::from_iter(victims.iter().map(|it| customers.covering(*it))).len(), 5);
    assert!(world.floods().iter().filter(|flood| flood.on_top).all(|flood| flood.routers() == [0, 1]));
    assert!((600_000..750_000).contains(&world.peak_rate()), "{}", world.peak_rate());
    assert_eq!(World::new(world.scenario().clone()).unwrap().scenario(), world.scenario());
}
