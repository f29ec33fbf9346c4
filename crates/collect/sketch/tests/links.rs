//! A link's counts are exact, and lie in the same seconds as its hosts'.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::routers::Router;
use floodwall_model::{Count, Epoch, Headers, Interface, Plan, Plans, Time};
use floodwall_sketch::{
    Bounds, Breakdown, By, Findings, Question, Sample, Scope, Sketch, Sketchers, Snapshot, Summary,
};
use rand::prelude::*;

mod common;
use common::{plan, sample};

const ROUTER: [u8; 4] = [192, 0, 2, 1];
const ITS_OTHER_ADDRESS: [u8; 4] = [192, 0, 2, 9];

fn with_links(indexes: &[u32], version: u64, from: Epoch) -> Arc<Plan> {
    let mut plan = Plan { version, from, ..Plan::clone(&plan(["10.0.0.0/8"], 1)) };
    let link = |index: &u32| (*index, Interface { name: "x".into(), speed: Some(1 << 30) });
    let (interfaces, other_addresses) = (indexes.iter().map(link).collect(), vec![ITS_OTHER_ADDRESS.into()]);
    plan.policy.exporters.routers =
        vec![Router { interfaces, other_addresses, ..Router::new(ROUTER.into()) }].into();
    plan.into()
}

fn by(interface: u32, dst: [u8; 4], [start, end]: [i64; 2], packets: u64) -> Sample {
    let shape = Headers { interface: Some(interface), ..Headers::default() }.into();
    Sample { shape, ..sample(dst.into(), Time(start), Time(end), packets, 700 * packets) }
}

fn windows(plans: &Plans, samples: &[(IpAddr, Sample)]) -> Vec<Snapshot> {
    let mut sketchers = Sketchers::new(plans.clone());
    samples.iter().for_each(|(router, sample)| sketchers.add(*router, &[*sample]));
    let sketches = Vec::from_iter(sketchers.take_all().map(|(_, sketch)| sketch));
    assert!(sketches.iter().all(Sketch::is_sound));
    let window = |epoch| {
        let own = Vec::from_iter(sketches.iter().filter(|it| it.epochs.contains(&epoch)));
        Snapshot::ready(Sketch::sum(&own)).under(plans.at(epoch).clone())
    };
    (0..60).map(window).collect()
}

fn by_link() -> Question {
    Question::rows(Breakdown { by: By::Interface, protocol: None, scope: Scope::All, limit: usize::MAX })
}

fn packets(findings: Findings) -> Vec<(String, [u64; 2])> {
    let row = |(key, Bounds { upper, doubt }): (floodwall_sketch::Key, _)| {
        (key.to_string(), [upper.packets, doubt.packets])
    };
    findings.rows.into_iter().map(row).collect()
}

fn saved(windows: &[Snapshot]) -> Summary {
    Summary::decode(&Snapshot::minute(windows).encode()).unwrap()
}

#[test]
fn links_that_carry_all_of_the_customers_traffic_add_up_to_its_total_in_every_second_and_in_the_minute() {
    let (plans, random) = (Plans::new(with_links(&[1, 2, 70_000], 1, 0)), &mut StdRng::seed_from_u64(1));
    let samples = Vec::from_iter((0..5000).map(|_| {
        let (end, length) = (random.random_range(0..60_000), [0, 900, 40_000][random.random_range(0..3)]);
        let (router, link) =
            (*[ROUTER, ITS_OTHER_ADDRESS].choose(random).unwrap(), *[1, 2, 70_000].choose(random).unwrap());
        (
            router.into(),
            by(link, [10, 0, random.random(), 1], [0.max(end - length), end], random.random_range(1..5000)),
        )
    }));
    let windows = windows(&plans, &samples);
    for Findings { total, covered, .. } in windows.iter().map(|it| it.find(&by_link())) {
        assert_eq!((covered.upper, covered.doubt), (total, Count::ZERO));
    }
    let of_link = |index| {
        samples.iter().filter(|it| it.1.shape.headers().interface == Some(index)).map(|it| it.1.packets).sum()
    };
    let mut rows = packets(saved(&windows).find(&by_link(), None));
    rows.sort();
    assert_eq!(rows, [1, 2, 70_000].map(|index| (format!("192.0.2.1#{index}"), [of_link(index), 0])));
}

#[test]
fn a_link_has_what_goes_to_nobody_and_may_have_what_names_no_interface() {
    let samples = [
        (ROUTER, by(1, [8, 8, 8, 8], [0, 0], 100)),
        (ROUTER, by(3, [10, 0, 0, 1], [0, 0], 20)),
        ([192, 0, 2, 2], by(1, [10, 0, 0, 1], [0, 0], 20)),
        (ROUTER, by(1, [8, 8, 8, 8], [1000, 1000], 100)),
        (ROUTER, by(0, [10, 0, 0, 1], [1000, 1000], 7)),
    ];
    let windows =
        windows(&Plans::new(with_links(&[1, 2], 1, 0)), &samples.map(|(router, it)| (router.into(), it)));
    let [first, second] = [0, 1].map(|epoch| windows[epoch].find(&by_link()));
    assert_eq!((first.total.packets, packets(first)), (40, vec![("192.0.2.1#1".into(), [100, 0])]));
    assert_eq!(packets(second), [("192.0.2.1#1".into(), [107, 7]), ("192.0.2.1#2".into(), [7, 7])]);
}

#[test]
fn a_link_counts_from_its_plans_first_second_and_is_in_no_minute_that_it_has_only_a_part_of() {
    let mut plans = Plans::new(with_links(&[1], 1, 0));
    plans.push(with_links(&[1, 2], 2, 30));
    let windows =
        windows(&plans, &[1, 2].map(|link| (ROUTER.into(), by(link, [10, 0, 0, 1], [0, 59_000], 590))));
    assert_eq!([29, 30].map(|epoch| windows[epoch].find(&by_link()).covered.upper.packets), [10, 20]);
    assert_eq!(packets(saved(&windows).find(&by_link(), None)), [("192.0.2.1#1".into(), [590, 0])]);
}

#[test]
fn only_links_that_may_be_over_a_share_of_their_speed_are_busy_but_others_can_be_named() {
    let plans = Plans::new(with_links(&[1, 2, 3, 4], 1, 0));
    // Each has 2^30 bits a second, and these are 95%, 49% and 0.5% of that.
    let records =
        [(1, 1770), (2, 910), (3, 10)].into_iter().flat_map(|(index, count)| (0..count).map(move |_| index));
    let samples =
        Vec::from_iter(records.map(|index| (ROUTER.into(), by(index, [10, 0, 0, 1], [5000; 2], 100))));
    let window = &windows(&plans, &samples)[5];
    let busy = |thousandths, named: &[u32]| {
        let named =
            named.iter().map(|index| floodwall_model::LinkId { router: ROUTER.into(), index: *index });
        let scope = Scope::BusyLinks(thousandths, named.collect());
        let question =
            Question::rows(Breakdown { by: By::Interface, protocol: None, scope, limit: usize::MAX });
        packets(window.find(&question))
    };
    let all = packets(window.find(&by_link()));
    assert_eq!([busy(900, &[]), busy(500, &[])], [&all[..1], &all[..2]]);
    assert_eq!(busy(1000, &[2, 3, 4]), all);
}
