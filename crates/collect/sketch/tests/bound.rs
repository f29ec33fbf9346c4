//! Samples through collectors' sketchers into a shard's summaries, against exact sums.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Class, Count, Epoch, Place, Plan, Plans, Protocol, Time};
use floodwall_sketch::{
    Answer, Breakdown, By, Key, Peak, Peaks, Question, Sample, Scope, Sketch, Sketcher, Snapshot, Summary,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

mod common;
use common::{plan, sample};

const START: Epoch = 1_800_000_000;

/// Each shard adds up its sketches of a second in two batches, as a replica that is asked early does.
fn answer(plan: &Plan, sketches: &[(u16, Sketch)], epoch: Epoch, question: &Question) -> Answer {
    let of_shard = |shard| {
        let own = sketches.iter().filter(|(to, sketch)| *to == shard && sketch.epochs.contains(&epoch));
        let own: Vec<_> = own.map(|(_, sketch)| sketch).collect();
        let (early, late) = own.split_at(own.len() / 2);
        let early = Snapshot::default().under(plan.clone().into()).plus(&[&Sketch::sum(early)]);
        let window = Snapshot::ready(early).under(plan.clone().into()).plus(late);
        let window = Snapshot::ready(window).under(plan.clone().into());
        assert_eq!(window.find(question), Summary::of(plan, window.sum(), None).find(question, Some(plan)));
        let minute = Snapshot::minute(&[window]);
        Summary::decode(&minute.encode()).unwrap().find(question, Some(plan))
    };
    let parts: Vec<_> = (0..plan.shards).map(of_shard).collect();
    Answer::add_up(question, &[], &parts.iter().collect::<Vec<_>>())
}

fn rows(by: By) -> Question {
    Question::rows(Breakdown { by, protocol: None, scope: Scope::All, limit: usize::MAX })
}

fn nested_rows() -> Arc<Plan> {
    plan(["10.0.0.0/18", "10.0.0.64/28", "10.0.1.9/32", "10.0.8.0/22", "3fff::/40", "3fff::/56"], 3)
}

fn with_every_row_cut(plan: &Plan) -> Arc<Plan> {
    let mut cut = plan.clone();
    cut.move_rows(plan.customers.rows().iter().map(|row| plan.place(row).dealt(6, plan.shards)));
    Arc::new(cut)
}

#[test]
fn every_count_keeps_the_bound_with_nested_rows_late_records_and_long_flows() {
    assert_bound_is_kept(nested_rows());
}

#[test]
fn every_count_keeps_the_bound_when_rows_are_cut_into_pieces() {
    assert_bound_is_kept(with_every_row_cut(&nested_rows()));
}

#[test]
fn a_cut_row_is_spread_evenly_and_tops_a_short_list_although_it_tops_no_shards() {
    let mut plan =
        Plan::clone(&plan(["10.0.0.0/22", "10.1.0.0/24", "10.2.0.0/24", "10.3.0.0/24", "10.4.0.0/24"], 4));
    let rows_in_order = plan.customers.rows().iter().map(|row| row.prefix);
    let places: Vec<_> =
        rows_in_order.zip([0, 0, 1, 2, 3]).map(|(row, home)| Place::whole(row, home).dealt(2, 4)).collect();
    plan.move_rows(places);
    let (mut sketcher, at) = (Sketcher::new(Plans::new(Arc::new(plan.clone()))), Time::start_of(START));
    for nth in 0..4 {
        sketcher.add(&sample([10, 0, nth, 1].into(), at, at, 10, 1000));
        sketcher.add(&sample([10, 1 + nth, 0, 1].into(), at, at, 20, 2000));
    }
    let sketches = sketcher.take_all();
    assert_eq!(Vec::from_iter(sketches.iter().map(|(_, sketch)| sketch.total.packets)), [30; 4]);
    let top = Question::rows(Breakdown { by: By::Prefix, protocol: None, scope: Scope::All, limit: 1 });
    let [(key, bounds)] = &answer(&plan, &sketches, START, &top).rows[..] else { panic!("not one row") };
    assert_eq!((key.to_string().as_str(), bounds.upper.packets), ("10.0.0.0/22", 40));
}

fn assert_bound_is_kept(plan: Arc<Plan>) {
    let (mut rng, mut sketches) = (StdRng::seed_from_u64(1), Vec::new());
    let mut truth = BTreeMap::<(Epoch, IpAddr), Count>::new();
    for _ in 0..3 {
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        for second in 0..20 {
            for _ in 0..30_000 {
                // Low addresses are heavy, and some of the high ones are nobody's.
                let rank = 20_000f64.powf(rng.random()) as u16;
                let dst = match rng.random_range(0..5) {
                    0 => IpAddr::from([0x3fff, 0, rank / 64, rank % 4 * 0x80, 0, 0, 0, rank]),
                    _ => IpAddr::from([10, 0, (rank >> 8) as u8, rank as u8]),
                };
                // Whole seconds at whole rates, so that the truth needs no rounding.
                let (seconds, last) =
                    (rng.random_range(-20..=9i64).max(0), START + second - rng.random_range(0..2));
                let (packets, rate) = (rng.random_range(1..200), [1, 500, 4096][rng.random_range(0..3)]);
                let (bytes, times) = (packets * rng.random_range(40..1500), seconds.max(1) as u64);
                let (start, end) = (Time::start_of(last - seconds), Time::start_of(last));
                let class = Class::ALL[rng.random_range(0..16)];
                sketcher.add(&Sample {
                    class,
                    rate,
                    ..sample(dst, start, end, packets * times, bytes * times)
                });
                if plan.customers.owner(dst).is_some() {
                    truth.entry((last, dst)).or_default().records += 1;
                    for epoch in if seconds == 0 { last..last + 1 } else { last - seconds..last } {
                        let scaled =
                            Count { records: 0, packets, bytes }.map(|amount| amount * u64::from(rate));
                        *truth.entry((epoch, dst)).or_default() += scaled;
                    }
                }
            }
            sketches.extend(sketcher.take(START + second - 1, START + second - 8));
        }
        sketches.extend(sketcher.take_all());
        assert_eq!(sketcher.oldest_held(), None);
    }
    for epoch in [START - 9, START - 2, START + 5, START + 16, START + 19] {
        let hosts: BTreeMap<_, _> =
            truth.iter().filter(|(key, _)| key.0 == epoch).map(|(key, count)| (key.1, *count)).collect();
        let question = Question {
            breakdown: rows(By::Host).breakdown,
            ..Question::counts(hosts.keys().map(|host| (*host).into()), None)
        };
        let found = answer(&plan, &sketches, epoch, &question);
        let slack = found.total.map(|amount| amount / 1000);
        assert_eq!(found.total, hosts.values().copied().sum());
        for ((host, truth), bounds) in hosts.iter().zip(&found.counts) {
            let bounds = bounds.unwrap();
            assert!(
                truth.within(bounds.upper) && bounds.upper.within(*truth + slack),
                "{host}: {bounds:?} of {truth:?}"
            );
            assert!(bounds.upper.within(*truth + bounds.doubt));
            assert!(
                truth.packets <= slack.packets || found.rows.iter().any(|(key, _)| *key == Key::Host(*host))
            );
        }
        for by in [By::Customer, By::Prefix, By::Subnet, By::Protocol] {
            let rows = Breakdown { by, protocol: Some(Protocol::Udp), scope: Scope::All, limit: 2 };
            assert!(!answer(&plan, &sketches, epoch, &Question::rows(rows)).rows.is_empty());
        }
        let mut by_row = BTreeMap::<_, Count>::new();
        for (host, count) in &hosts {
            *by_row
                .entry(Key::Network(plan.customers.row(plan.customers.owner(*host).unwrap()).prefix))
                .or_default() += *count;
        }
        let found = answer(&plan, &sketches, epoch, &rows(By::Prefix)).rows;
        assert_eq!(
            found.into_iter().map(|(key, bounds)| (key, bounds.upper)).collect::<BTreeMap<_, _>>(),
            by_row
        );
    }
}

#[test]
fn a_flow_of_any_length_is_spread_evenly_with_nothing_lost_in_a_few_sketches() {
    let (plan, mut rng) = (plan(["10.0.0.0/24"], 1), StdRng::seed_from_u64(2));
    for _ in 0..2000 {
        let end = Time::start_of(START).plus_ms(rng.random_range(0..5_000_000));
        let ms = 1_800_000f64.powf(rng.random()) as i64;
        let [packets, bytes] = [(); 2].map(|()| 1e12f64.powf(rng.random()) as u64);
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        sketcher.add(&sample([10, 0, 0, 1].into(), end.plus_ms(-ms), end, packets, bytes));
        let (sketches, mut seconds) = (sketcher.take_all(), BTreeMap::<Epoch, Count>::new());
        assert!(sketches.len() <= 45, "{} sketches for {ms} ms", sketches.len());
        for (_, sketch) in sketches {
            sketch.epochs.for_each(|epoch| *seconds.entry(epoch).or_default() += sketch.total);
        }
        assert_eq!(seconds.values().copied().sum::<Count>(), Count { records: 1, packets, bytes });
        assert_eq!(seconds[&end.epoch()].records, 1);
        for epoch in end.plus_ms(-ms).epoch()..=end.epoch() {
            let inside =
                end.min(Time::start_of(epoch + 1)).ms_since(end.plus_ms(-ms).max(Time::start_of(epoch)));
            let Count { packets: got_packets, bytes: got_bytes, .. } =
                seconds.get(&epoch).copied().unwrap_or_default();
            for (got, all) in [(got_packets, packets), (got_bytes, bytes)] {
                assert!(
                    (got as f64 - all as f64 * inside as f64 / ms as f64).abs() < 2.0,
                    "{got} of {all} in {ms} ms"
                );
            }
        }
    }
}

#[test]
fn the_part_of_a_flow_before_any_window_is_left_out_and_not_squeezed_in() {
    let mut sketcher = Sketcher::new(Plans::new(plan(["10.0.0.0/24"], 1)));
    let (days, end) = (20 * 86_400, Time::start_of(START));
    sketcher.add(&sample([10, 0, 0, 1].into(), Time::start_of(START - days), end, 3 * days as u64, 0));
    let sketches = sketcher.take_all();
    let rates = sketches.iter().filter(|(_, sketch)| sketch.epochs.start < START);
    assert!(rates.clone().all(|(_, sketch)| sketch.total.packets == 3));
    assert_eq!(rates.map(|(_, sketch)| sketch.epochs.clone().count()).sum::<usize>(), 3600);
}

#[test]
fn a_rate_is_cut_where_a_plan_begins() {
    let mut plans = Plans::new(plan(["10.0.0.0/24"], 1));
    plans.push(Plan { version: 2, from: START + 21, ..Plan::clone(plans.newest()) }.into());
    let mut sketcher = Sketcher::new(plans.clone());
    sketcher.add(&sample([10, 0, 0, 1].into(), Time::start_of(START), Time::start_of(START + 64), 64, 6400));
    let sketches = sketcher.take_all();
    assert!(
        sketches
            .iter()
            .all(|(_, sketch)| sketch.epochs.clone().all(|epoch| plans.at(epoch).version == sketch.plan))
    );
    assert_eq!(
        sketches
            .iter()
            .map(|(_, sketch)| sketch.total.packets * sketch.epochs.clone().count() as u64)
            .sum::<u64>(),
        64
    );
}

#[test]
fn long_flows_keep_their_rows_shards_and_bounds_while_the_plan_changes_every_second() {
    let prefixes = [
        "10.0.0.0/18",
        "10.0.0.64/28",
        "10.0.1.9/32",
        "10.0.8.0/22",
        "10.0.9.0/24",
        "3fff::/40",
        "3fff::/56",
    ];
    let all = plan(prefixes, 3);
    for seed in 0..12 {
        let (mut rng, mut plans) = (StdRng::seed_from_u64(seed), Plans::new(all.clone()));
        for second in 1..16 {
            let mut next =
                Plan { version: 1 + second as u64, from: START + second, ..Plan::clone(plans.newest()) };
            let row =
                all.customers.rows().entries().nth(rng.random_range(0..prefixes.len())).unwrap().to_row();
            match rng.random_range(0..12) {
                0 => next.shards += 1,
                1 => next = Plan::clone(&with_every_row_cut(&next)),
                2..8 => {}
                _ => {
                    let is_new = next.customers.rows().get(row.prefix).is_none();
                    next.change_rows([(row.prefix, is_new.then_some(row))].into_iter().collect());
                }
            }
            plans.push(next.into());
        }
        let (mut sketcher, mut rates) = (Sketcher::new(plans.clone()), BTreeMap::<IpAddr, u64>::new());
        for _ in 0..3000 {
            let (subnet, last) = (rng.random_range(0..12), rng.random());
            let v6 = IpAddr::from([0x3fff, 0, u16::from(subnet / 6), u16::from(last) << 2, 0, 0, 0, 1]);
            let host = if rng.random_bool(0.8) { [10, 0, subnet, last].into() } else { v6 };
            let rate = if last == 70 && seed % 2 == 0 { 1 << 22 } else { rng.random_range(1..1000) };
            sketcher.add(&sample(host, Time::start_of(START), Time::start_of(START + 16), 16 * rate, 0));
            *rates.entry(host).or_default() += rate;
        }
        let sketches = sketcher.take_all();
        for epoch in START..START + 16 {
            let (plan, mut by_row, mut by_shard) = (plans.at(epoch), BTreeMap::new(), BTreeMap::new());
            for (host, rate) in &rates {
                let Some(row) = plan.customers.row_around((*host).into()) else { continue };
                *by_row.entry(Key::Network(row.prefix)).or_default() += rate;
                *by_shard.entry(plan.shard_for((*host).into()).unwrap()).or_insert(0) += rate;
            }
            let found = answer(plan, &sketches, epoch, &rows(By::Prefix)).rows.into_iter();
            let found = found.map(|(key, bounds)| (key, bounds.upper.packets));
            assert_eq!(found.collect::<BTreeMap<_, _>>(), by_row, "seed {seed}, window {epoch}");
            let hosts = BTreeMap::from_iter(answer(plan, &sketches, epoch, &rows(By::Host)).rows);
            let slack = by_row.values().sum::<u64>() / 1000;
            for (host, rate) in rates.iter().filter(|(host, _)| plan.customers.owner(**host).is_some()) {
                let upper = hosts.get(&Key::Host(*host)).map_or(slack, |it| it.upper.packets);
                assert!((*rate..=rate + slack).contains(&upper), "{host} in seed {seed}, window {epoch}");
            }
            for (shard, sketch) in sketches.iter().filter(|(_, it)| it.epochs.contains(&epoch)) {
                assert!(sketch.is_sound() && sketch.plan == plan.version);
                *by_shard.entry(*shard).or_default() -= sketch.total.packets;
            }
            assert!(by_shard.values().all(|left| *left == 0));
        }
    }
}

#[test]
fn a_spray_over_more_subnets_than_are_kept_apart_keeps_the_bound() {
    let plan = plan(["3fff::/24"], 1);
    let (mut sketcher, at) = (Sketcher::new(Plans::new(plan.clone())), Time::start_of(START));
    let host = |n: u32| IpAddr::from([0x3fff, (n >> 16) as u16, n as u16, 0, 0, 0, 0, 1]);
    (0..200_000).chain([7; 500]).for_each(|n| sketcher.add(&sample(host(n), at, at, 1, 100)));
    let question = Question {
        breakdown: rows(By::Subnet).breakdown,
        ..Question::counts([host(7).into(), host(8).into()], None)
    };
    let found = answer(&plan, &sketcher.take_all(), START, &question);
    let counts: Vec<_> = found.counts.iter().map(|bounds| bounds.unwrap().upper.packets).collect();
    assert!(
        found.rows.len() == 2 && (501..=701).contains(&counts[0]) && (1..=201).contains(&counts[1]),
        "{counts:?}"
    );
}

#[test]
fn a_subnet_that_two_shards_share_can_be_the_heaviest_though_it_is_on_neither() {
    let split =
        |plan: &Arc<Plan>| plan.shard_of(plan.customers.row(0)) != plan.shard_of(plan.customers.row(1));
    let plan = (2..).map(|shards| plan(["10.0.0.0/16", "10.0.0.0/28"], shards)).find(split).unwrap();
    let (mut sketcher, at) = (Sketcher::new(Plans::new(plan.clone())), Time::start_of(START));
    for (host, packets) in [([10, 0, 0, 1], 6), ([10, 0, 0, 99], 6), ([10, 0, 1, 1], 10), ([10, 0, 2, 1], 9)]
    {
        sketcher.add(&sample(host.into(), at, at, packets, 0));
    }
    let question = Question::rows(Breakdown { limit: 1, ..rows(By::Subnet).breakdown.unwrap() });
    let [(key, bounds)] = &answer(&plan, &sketcher.take_all(), START, &question).rows[..] else { panic!() };
    assert_eq!((key.to_string(), bounds.upper.packets), ("10.0.0.0/24".to_owned(), 12));
}

#[test]
fn light_hosts_of_many_small_collectors_leave_the_list_and_keep_the_bound() {
    let (plan, at) = (plan(["10.0.0.0/16", "10.0.3.0/28", "10.0.3.77/32"], 1), Time::start_of(START));
    let host = |n: u16| IpAddr::from([10, 0, (n >> 8) as u8, n as u8]);
    let of_collector = |collector: u16| {
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        for n in (0..1000).map(|n| n * 20 + collector).chain([0; 100]) {
            sketcher.add(&sample(host(n), at, at, 1, 100));
        }
        sketcher.take_all()
    };
    let sketches: Vec<_> = (0..20).flat_map(of_collector).collect();
    let question = Question {
        breakdown: rows(By::Host).breakdown,
        ..Question::counts((0..20_000).map(|n| host(n).into()), None)
    };
    let found = answer(&plan, &sketches, START, &question);
    assert_eq!((found.total.packets, found.rows.len(), &found.rows[0].0), (22_000, 1, &Key::Host(host(0))));
    for (n, bounds) in found.counts.iter().enumerate() {
        let truth = if n == 0 { 2001 } else { 1 };
        assert!((truth..=truth + 22).contains(&bounds.unwrap().upper.packets), "{n}: {bounds:?}");
    }
}

#[test]
fn amounts_too_large_to_add_saturate_alike_in_the_lines_and_the_total() {
    let (plan, at) = (plan(["10.0.0.0/24"], 1), Time::start_of(START));
    let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
    let huge = Sample { rate: 1000, ..sample([10, 0, 0, 1].into(), at, at, u64::MAX / 1500, 1 << 50) };
    (0..2).for_each(|_| sketcher.add(&huge));
    let found = answer(&plan, &sketcher.take_all(), START, &rows(By::Host));
    assert_eq!(
        [found.total, found.rows[0].1.upper],
        [Count { records: 2, packets: u64::MAX, bytes: 2000 << 50 }; 2]
    );
}

#[test]
fn a_rows_peaks_are_those_of_its_own_hosts_subnets_and_seconds() {
    let plan = plan(["10.0.0.0/22", "10.0.0.16/28"], 1);
    let mut peaks = Peaks::new(plan.clone());
    let first: &[_] = &[([10, 0, 0, 1], 5), ([10, 0, 0, 17], 50), ([10, 0, 0, 99], 6), ([10, 0, 1, 1], 7)];
    for second in [first, &[([10, 0, 1, 1], 9), ([10, 0, 0, 17], 20), ([10, 0, 0, 18], 40)]] {
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        second
            .iter()
            .for_each(|(host, packets)| sketcher.add(&sample((*host).into(), Time(0), Time(0), *packets, 0)));
        peaks.add(&Sketch::sum(&[&sketcher.take_all()[0].1]));
    }
    let packets = |Peak { host, subnet, prefix, .. }| [host.packets, subnet.packets, prefix.packets];
    let found: BTreeMap<_, _> = peaks.iter().map(|(row, peak)| (row.prefix, packets(peak))).collect();
    assert_eq!(Vec::from_iter(found.into_values()), [[9, 11, 18], [50, 60, 60]]);
}

#[test]
fn a_rows_peak_in_a_protocol_is_that_of_its_busiest_host_in_that_protocol() {
    let plan = plan(["10.0.0.0/22"], 1);
    let (mut peaks, mut sketcher) = (Peaks::new(plan.clone()), Sketcher::new(Plans::new(plan)));
    let light = (10..20).map(|host| (host, Class::Icmp, 3));
    let heavy = [
        (1, Class::Udp, 40_000),
        (1, Class::Ntp, 20_000),
        (2, Class::Udp, 50_000),
        (2, Class::Syn, 700),
        (2, Class::Tcp, 200),
    ];
    for (host, class, packets) in light.chain(heavy) {
        sketcher.add(&Sample {
            class,
            ..sample([10, 0, u8::from(host > 2), host].into(), Time(0), Time(0), packets, 0)
        });
    }
    peaks.add(&Sketch::sum(&[&sketcher.take_all()[0].1]));
    let found = peaks.iter().next().unwrap().1.host_by_subject;
    let subjects = [Class::Udp, Class::Tcp, Class::Icmp].map(|class| class.protocol().classes());
    assert_eq!(subjects.map(|classes| found.of(classes).unwrap().packets), [60_000, 900, 3]);
    assert_eq!(found.of(Class::Syn.into()).unwrap().packets, 700);
}
