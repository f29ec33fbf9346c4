//! Random matches and packets for the tests of every back end, and what the one should do to the other.

use std::net::IpAddr;

use floodwall_model::{
    Abilities, Action, ClassSet, Escalation, Filter, Fingerprint, Limits, Manual, ManualMatch, Match,
    Mitigation, Plan, Protocol, Row, Selector, TcpFlags, Threshold,
};
use floodwall_policy::{self as policy, Fate, Term};
use ipnet::IpNet;
use xxhash_rust::xxh3::xxh3_64;

pub(super) fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Packet {
    pub(super) src: IpAddr,
    pub(super) dst: IpAddr,
    pub(super) protocol: Protocol,
    pub(super) src_port: u16,
    pub(super) dst_port: u16,
    pub(super) length: u16,
    pub(super) flags: u8,
    pub(super) is_later_fragment: bool,
}

impl Packet {
    pub(super) fn to(dst: &str) -> Self {
        let (src, dst, protocol) = ([192, 0, 2, 1].into(), dst.parse().unwrap(), Protocol::Udp);
        Self {
            src,
            dst,
            protocol,
            src_port: 40_000,
            dst_port: 443,
            length: 100,
            flags: 0x10,
            is_later_fragment: false,
        }
    }

    pub(super) fn meets(self, it: Selector) -> bool {
        let within = |value, (first, last): (u16, u16)| (first..=last).contains(&value);
        let has_header = !self.is_later_fragment;
        it.protocol == self.protocol
            && it.src.is_none_or(|src| src.contains(&self.src))
            && it.src_port.is_none_or(|range| has_header && within(self.src_port, range))
            && it.dst_port.is_none_or(|range| has_header && within(self.dst_port, range))
            && it.length.is_none_or(|range| within(self.length, range))
            && it.tcp_flags.is_none_or(|it| has_header && self.flags & (it.set | it.clear) == it.set)
            && (self.is_later_fragment || !it.fragment)
    }

    /// The strictest that some terms ask for it.
    pub(super) fn fate(self, terms: &[Term], trusted: &[IpNet]) -> Fate {
        let Self {
            protocol,
            src,
            src_port,
            dst_port,
            length,
            flags: tcp_flags,
            is_later_fragment: is_fragment,
            ..
        } = self;
        let packet =
            floodwall_model::Packet { protocol, src, src_port, dst_port, length, tcp_flags, is_fragment };
        terms.iter().map(|term| term.fate(&packet, self.dst, trusted)).min().unwrap_or(Fate::Pass)
    }

    /// What the strictest match that hits it lets through.
    pub(super) fn allowance(self, matches: &[Match]) -> Option<u64> {
        matches.iter().filter(|it| self.meets(it.selector)).map(|it| it.action.allowed_bps()).min()
    }
}

/// A row that accepts every step, around a never-block address, a row of its customer's that accepts none, one that is only never
/// diverted, and another customer's.
pub(super) fn mixed_plan() -> Plan {
    let both = Escalation { divert: Threshold::Always, ..Escalation::BLACKHOLE };
    let rows = [
        ("acme", "10.0.0.0/8", both),
        ("acme", "10.0.0.8/30", Escalation::NONE),
        ("acme", "10.0.0.16/30", Escalation::BLACKHOLE),
        ("bolt", "10.0.0.24/30", both),
    ];
    let rows = rows.map(|(customer, prefix, escalation)| Row {
        customer: customer.into(),
        prefix: net(prefix),
        limits: Limits::NONE,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation,
    });
    let policy =
        floodwall_model::Policy { never_block: vec![net("10.0.0.5/32")].into(), ..Default::default() };
    Plan {
        version: 1,
        from: 0,
        customers: rows.to_vec().into(),
        shards: 1,
        members: Default::default(),
        policy,
    }
}

pub(super) struct Dice(pub(super) u64);

impl Dice {
    pub(super) fn below(&mut self, end: usize) -> usize {
        self.0 = xxh3_64(&self.0.to_le_bytes());
        self.0 as usize % end
    }

    pub(super) fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())]
    }

    fn maybe<T: Copy>(&mut self, from: &[T]) -> Option<T> {
        (self.below(3) == 0).then(|| self.pick(from))
    }

    pub(super) fn action(&mut self) -> Action {
        self.pick(&[None, Some(8 << 20), Some(8 << 24)]).map_or(Action::Drop, |bps| Action::RateLimit { bps })
    }

    pub(super) fn any_match(&mut self) -> Match {
        let ports = [(53, 53), (123, 123), (1024, 1024), (0, 123), (123, 1024), (1024, u16::MAX)];
        let selector = Selector {
            protocol: self.pick(&[Protocol::Udp, Protocol::Udp, Protocol::Tcp, Protocol::Tcp, Protocol::Gre]),
            src: self.maybe(&["192.0.2.0/24", "192.0.2.0/25", "192.0.2.128/26"]).map(net),
            src_port: self.maybe(&ports),
            dst_port: self.maybe(&ports),
            length: self.maybe(&[(0, 100), (100, 100), (101, 1200), (1200, u16::MAX)]),
            tcp_flags: self
                .maybe(&[(2, 0x10), (2, 0), (0x12, 0), (0, 0x14)])
                .map(|(set, clear)| TcpFlags { set, clear }),
            fragment: self.below(5) == 0,
        };
        if selector.is_empty() { self.any_match() } else { Match { selector, action: self.action() } }
    }

    /// Some filters inside [`mixed_plan`]'s outer row, as a controller would make them, with any orders and steps.
    pub(super) fn any_rules(&mut self, plan: &Plan) -> Vec<Filter> {
        let targets = ["0/27", "0/28", "8/29", "16/28", "8/30", "1/32", "9/32", "17/32", "25/32"];
        let targets = targets.map(|it| net(&format!("10.0.0.{it}")));
        let chosen = Vec::from_iter(targets.into_iter().filter(|_| self.below(3) == 0));
        let rule = |target| {
            let permit = policy::permit(plan, target).expect("it is in a row");
            let selectors = Vec::from_iter((0..self.below(3)).map(|_| self.any_match().selector));
            let classes = selectors.iter().fold(ClassSet::NONE, |all, it| all | it.classes()).as_matched();
            let fingerprint = Fingerprint {
                generation: 1,
                selectors,
                collateral: None,
                is_separable: true,
                only_adds: false,
            };
            let fingerprint = (!classes.is_empty() && self.below(2) == 0).then(|| fingerprint.into());
            let mut orders = Vec::new();
            for _ in 0..self.below(3) + usize::from(classes.is_empty()) {
                let Match { selector, action } = self.any_match();
                let order = ManualMatch::new(selector, (self.below(4) > 0).then_some(action), 0);
                orders.push(ManualMatch { ending_from: self.maybe(&[1]), ..order });
            }
            let chosen =
                orders.iter().filter_map(|it| Some(Match { selector: it.selector, action: it.action? }));
            let manual =
                Manual { reach: permit.reach(chosen.collect()), matches: orders, ..Manual::default() };
            let filter = Filter {
                classes,
                fingerprint,
                manual: (!manual.matches.is_empty()).then(|| manual.into()),
                mitigation: self.pick(&[
                    Mitigation::Filter,
                    Mitigation::Filter,
                    Mitigation::Divert,
                    Mitigation::Blackhole,
                ]),
                action: self.action(),
                ..permit.filter("r".into(), ClassSet::NONE.into(), Abilities::ALL)
            };
            policy::Guard::new(plan).correct(&filter).expect("it is permitted").unwrap_or(filter)
        };
        chosen.into_iter().map(rule).collect()
    }

    /// One to any address of [`mixed_plan`].
    pub(super) fn any_packet_in_plan(&mut self) -> Packet {
        Packet {
            dst: [10, 0, 0, self.pick(&[1, 2, 5, 8, 9, 12, 17, 20, 25, 30])].into(),
            ..self.any_packet()
        }
    }

    pub(super) fn any_packet(&mut self) -> Packet {
        let ports = [0, 53, 54, 122, 123, 124, 1024, 1025, u16::MAX];
        Packet {
            src: [192, 0, self.pick(&[2, 2, 2, 3]), self.pick(&[1, 129, 130, 200])].into(),
            protocol: self.pick(&[Protocol::Udp, Protocol::Udp, Protocol::Tcp, Protocol::Tcp, Protocol::Gre]),
            src_port: self.pick(&ports),
            dst_port: self.pick(&ports),
            length: self.pick(&[99, 100, 101, 1199, 1200, 1201]),
            flags: self.pick(&[0, 2, 4, 6, 0x10, 0x12]),
            is_later_fragment: self.below(5) == 0,
            ..Packet::to("10.0.0.7")
        }
    }
}
