//! Whatever operators order on nested targets, GoBGP and BIRD take every route, and another customer keeps its own.

use floodwall_model::{Action, ClassSet, Filter, Selector};
use floodwall_testkit::{Speakers, shell};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::matches::ordered;
use crate::rig::*;
use crate::vendors::RIB;

const NESTS: [[&str; 4]; 2] = [
    ["10.0.16.0/20", "10.0.16.0/24", "10.0.16.0/28", "10.0.16.7/32"],
    ["2001:db8::/33", "2001:db8::/48", "2001:db8::/121", "2001:db8::7/128"],
];
const SOURCES: [&[&str]; 2] = [
    &["0.0.0.0/0", "128.0.0.0/1", "192.0.2.0/25", "255.255.255.255/32"],
    &[
        "::/0",
        "8000::/1",
        "2001:db8:ffff::1/128",
        "::1/128",
        "::ffff:0:0/96",
        "::ffff:192.0.2.1/128",
        "::/96",
    ],
];

struct Dice(u64);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.0 = xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % end
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())]
    }

    fn selector(&mut self, sources: &[&str]) -> String {
        let ranges = ["0", "255", "256", "65535", "0-65535", "0-255", "1024-65535"];
        let fields = [
            ("src", sources),
            ("src-port", &ranges),
            ("dst-port", &ranges),
            ("length", &ranges),
            ("flags", &["syn,!ack", "!syn,!ack,!fin,!rst,!psh,!urg", "syn,ack,fin,rst,psh,urg"]),
            ("fragment", &[""]),
        ];
        let mut text = self.pick(&["udp", "udp", "tcp", "tcp", "icmp", "gre", "other"]).to_owned();
        for (name, values) in fields {
            if self.below(3) == 0 {
                text += &format!(" {name} {}", self.pick(values));
            }
        }
        if text.parse::<Selector>().is_ok() { text } else { self.selector(sources) }
    }

    /// Up to 32 orders, most of which name only a UDP source port.
    fn filter(&mut self, target: &str, sources: &[&str]) -> Filter {
        let limit = Action::RateLimit { bps: 8_000_000 };
        let ports =
            (0..self.pick(&[0, 20, 26, 29, 29])).map(|_| format!("udp src-port {}", self.below(1 << 16)));
        let mut orders = ports.map(|it| (it, Action::Drop)).collect_vec();
        orders.extend(
            (0..2).map(|_| (self.selector(sources), self.pick(&[Action::Drop, Action::Drop, limit]))),
        );
        orders.extend((self.below(2) == 0).then(|| ("udp".into(), limit)));
        let orders = orders.iter().map(|(text, action)| (text.as_str(), *action)).collect_vec();
        ordered(Filter { classes: ClassSet::NONE, ..filter(target, &[]) }, &orders)
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn every_route_for_random_nested_orders_reaches_the_router() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}").await;
    rig.replan(|policy| policy.budget = 100_000);
    let in_gobgp = |family| shell(&format!("{RIB} -a {family}-flowspec")).matches("[destination:").count();
    for seed in 1..=24 {
        let (mut dice, family) = (Dice(seed), seed as usize % 2);
        let mut filters = NESTS[family].map(|target| dice.filter(target, SOURCES[family])).to_vec();
        let other = format!("10.0.1.{}/32", 128 + seed);
        filters.push(filter(&other, &[]));
        rig.install(seed, &filters).await;
        let at_router = || {
            let routes = speakers.received();
            (routes.len(), routes.contains_key(&format!("flow4 {{ dst {other}; }}")), seed)
        };
        until((in_gobgp("ipv4") + in_gobgp("ipv6"), true, seed), at_router).await;
    }
    rig.install(25, &[]).await;
    until(0, || speakers.received().len()).await;
}
