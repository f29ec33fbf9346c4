use std::ops::Range;

use floodwall_model::routers::Router;
use floodwall_model::{Interface, Policy};
use floodwall_rules::{Command, EventKind, Ledger};
use rand::prelude::*;

use super::*;

const ROUTER: [u8; 4] = [10, 0, 0, 1];

struct Rig {
    plan: Plan,
    ledger: Ledger,
    links: FullLinks,
    random: StdRng,
    missing: Vec<Missing>,
    /// In bytes.
    packet: u64,
}

impl Rig {
    /// So many links of one speed, which alert at 90%, and are sampled at 1 in 1,000.
    fn new(links: u32, speed: u64) -> Self {
        let interfaces = (1..=links).map(|index| (index, Interface { name: "x".into(), speed: Some(speed) }));
        let mut policy = Policy { link_alert: "90%".parse().ok(), ..Policy::default() };
        policy.exporters.routers =
            vec![Router { interfaces: interfaces.collect(), ..Router::new(ROUTER.into()) }].into();
        let plan = Plan {
            version: 1,
            from: 0,
            customers: Vec::new().into(),
            shards: 1,
            members: Default::default(),
            policy,
        };
        let (ledger, links, missing) = Default::default();
        Self { plan, ledger, links, random: StdRng::seed_from_u64(1), missing, packet: 1000 }
    }

    /// Every link gets so many bits a second, as exported.
    fn play(&mut self, seconds: Range<Epoch>, bits: f64) {
        for epoch in seconds {
            let mean = bits / 8000.0 / self.packet as f64;
            let row = |link: Link<'_>| {
                let normal: f64 = (0..12).map(|_| self.random.random::<f64>() - 0.5).sum();
                let records = (mean + normal * mean.sqrt()).round() as u64;
                let upper = Count { records, packets: 1000 * records, bytes: 1000 * records * self.packet };
                (Key::Link(link.id), Bounds { upper, doubt: Count::ZERO })
            };
            let rows = Vec::from_iter(self.plan.policy.exporters.links().filter(|_| bits > 0.0).map(row));
            let second = Second { epoch, is_settled: true, missing: &self.missing, rows: &rows };
            self.links.handle_second(&second, &self.plan, self.ledger.warnings());
            let news = self.links.news(&self.plan, self.ledger.warnings());
            self.ledger.apply(&Command::Warn(news), Time::start_of(epoch + 1), &self.plan).unwrap();
            self.links.forget_before(epoch + 1, self.ledger.warnings());
        }
    }

    fn events(&self) -> Vec<(EventKind, Epoch)> {
        self.ledger.events_after(0).map(|it| (it.kind, it.at.epoch())).collect()
    }
}

#[test]
fn a_link_has_an_alert_after_five_full_seconds_and_until_five_calm_minutes() {
    let mut rig = Rig::new(1, 100_000_000_000);
    for (seconds, bits) in
        [(0..10, 30e9), (10..14, 500e9), (14..20, 30e9), (20..100, 120e9), (100..500, 30e9)]
    {
        rig.play(seconds, bits);
    }
    assert_eq!(rig.events(), [(EventKind::Start, 25), (EventKind::End, 400)]);
}

#[test]
fn small_packets_fill_a_link_with_fewer_bytes() {
    let mut rig = Rig { packet: 46, ..Rig::new(1, 10_000_000_000) };
    rig.play(0..5, 10e9 * 46.0 / 84.0);
    assert_eq!(rig.events(), [(EventKind::Start, 5)]);
}

#[test]
fn chance_raises_no_alert_just_under_the_share_and_a_thinly_sampled_link_that_is_full_gets_one() {
    let mut rig = Rig::new(200, 1_000_000_000);
    rig.play(0..600, 0.85e9);
    assert_eq!(rig.events(), []);
    rig.play(600..660, 0.98e9);
    assert_eq!(rig.ledger.warnings().all().len(), 200);
}

#[test]
fn a_silent_router_is_not_calm_and_a_new_leader_counts_the_calm_minutes_afresh() {
    for (kind, name) in [(MissingKind::Exporter, "10.0.0.1"), (MissingKind::Collector, "collector-0")] {
        let mut rig = Rig::new(1, 100_000_000_000);
        rig.play(0..10, 120e9);
        rig.missing = vec![Missing { kind, name: name.into(), reason: String::new() }];
        rig.play(10..400, 0.0);
        rig.missing[0] =
            Missing { kind: MissingKind::Exporter, name: "10.0.0.2".into(), reason: String::new() };
        rig.play(400..500, 0.0);
        rig.links = FullLinks::default();
        rig.play(500..900, 0.0);
        assert_eq!(rig.events(), [(EventKind::Start, 5), (EventKind::End, 800)]);
    }
}

#[test]
fn an_alert_ends_with_its_setting() {
    let mut rig = Rig::new(1, 100_000_000_000);
    rig.play(0..10, 120e9);
    rig.plan.policy.link_alert = None;
    rig.play(10..20, 120e9);
    assert_eq!(rig.events(), [(EventKind::Start, 5), (EventKind::End, 11)]);
}

#[test]
fn a_link_that_one_unsampled_flow_fills_is_sure_after_five_seconds() {
    let mut rig = Rig::new(1, 10_000_000_000);
    rig.links.rates.0.insert(ROUTER.into(), Some(1));
    let upper = Count { records: 1, packets: 940_000, bytes: 940_000 * 1230 };
    let rows =
        [(Key::Link(LinkId { router: ROUTER.into(), index: 1 }), Bounds { upper, doubt: Count::ZERO })];
    for epoch in 0..5 {
        let second = Second { epoch, is_settled: true, missing: &[], rows: &rows };
        rig.links.handle_second(&second, &rig.plan, rig.ledger.warnings());
    }
    assert_eq!(rig.links.news(&rig.plan, rig.ledger.warnings()).len(), 1);
}
