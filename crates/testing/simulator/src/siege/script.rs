//! Draws a siege: its rows, its edges, its traffic and its troubles.

mod pulsed;

use std::net::Ipv4Addr;
use std::ops::Range;

use floodwall_fakes::{World, member};
use floodwall_model::{
    Action, Class, ClassLimit, ClassSet, Limit, Limits, Member, NodeName, Plan, Policy, Protocol, Role, Row,
    Time,
};
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;

use crate::script::{pick, replicas};

/// Each has an enforcer of its own, and they export to the collectors in turn.
pub(crate) const ROUTERS: usize = 4;
const COLLECTORS: usize = 2;
const HOST_PPS: f64 = 100_000.0;
const SUBNET_PPS: f64 = 400_000.0;
const SYN_PPS: f64 = 25_000.0;
/// Each is played in a /24 of its own.
const SCENES: u8 = 6;

/// What an edge tells of the packets that it drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EdgeKind {
    Exports,
    /// It says that it does, as a BGP edge with `exports_discarded`, and so can stand beside any other.
    DeclaresExport,
    ExportsAndPosts,
    /// One counter for each filter's whole target.
    Posts,
    /// One counter for each class and cell, as nftables has.
    Counts,
    Hides,
}

impl EdgeKind {
    pub(crate) fn exports_drops(self) -> bool {
        matches!(self, Self::Exports | Self::DeclaresExport | Self::ExportsAndPosts)
    }
}

/// Packets of one class at an even pace, which go to some hosts and through some routers in turn.
#[derive(Clone, Debug)]
pub(crate) struct Stream {
    pub(crate) hosts: Vec<Ipv4Addr>,
    pub(crate) class: Class,
    pub(crate) routers: Vec<usize>,
    pub(crate) pps: f64,
    pub(crate) times: Range<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    CutOff(NodeName),
    Down(NodeName),
    /// It forwards and filters, but exports nothing.
    SilentRouter(usize),
}

/// What an operator does.
#[derive(Clone)]
pub(crate) enum Order {
    Block(IpNet, ClassSet),
    Reload(Box<Plan>),
}

pub(crate) struct Script {
    pub(crate) plan: Plan,
    /// By router.
    pub(crate) edges: [EdgeKind; ROUTERS],
    /// The millisecond of each second in which counters are posted, unless they are at every step.
    pub(crate) posted_at_ms: Option<i64>,
    pub(crate) streams: Vec<Stream>,
    pub(crate) troubles: Vec<(Range<Time>, Trouble)>,
    pub(crate) orders: Vec<(Time, Order)>,
    pub(crate) end: Time,
}

pub(crate) fn collector_of(router: usize) -> NodeName {
    format!("collector-{}", router % COLLECTORS).into()
}

pub(crate) fn enforcer_of(router: usize) -> NodeName {
    format!("enforcer-{router}").into()
}

pub(super) fn at(second: f64) -> Time {
    World::START.plus_ms((1000.0 * second) as i64)
}

pub(super) fn row(customer: &str, prefix: IpNet, [host, subnet, whole]: [f64; 3]) -> Row {
    let [host, subnet, whole] = [host, subnet, whole].map(|pps| Limit { pps: pps as u64, ..Limit::NONE });
    let limits = Limits { host, subnet, prefix: whole, ..Limits::NONE };
    Row {
        customer: customer.into(),
        prefix,
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

/// A script in the making.
struct Stage<'a> {
    rng: &'a mut StdRng,
    rows: Vec<Row>,
    /// Those that a reload removes.
    dissolved: Vec<IpNet>,
    streams: Vec<Stream>,
    orders: Vec<(Time, Order)>,
    scene: u8,
}

/// The reload gives this customer's rows to [`BUYER`].
const SELLER: &str = "seller";
const BUYER: &str = "buyer";

const END: f64 = 175.0;
/// The first floods are over by this second, and troubles come after it.
const LULL: f64 = 26.0;

impl Stage<'_> {
    fn prefix(&self, first: u8, length: u8) -> IpNet {
        IpNet::new_assert(Ipv4Addr::new(198, 18, self.scene, first).into(), length)
    }

    fn some_routers(&mut self) -> Vec<usize> {
        let (first, count) = (self.rng.random_range(0..ROUTERS), pick(self.rng, &[1, 1, 2, ROUTERS]));
        (0..count).map(|n| (first + n * if count == 2 { COLLECTORS } else { 1 }) % ROUTERS).collect()
    }

    fn send(&mut self, hosts: Range<u8>, class: Class, pps: f64, seconds: Range<f64>) {
        let hosts = hosts.map(|host| Ipv4Addr::new(198, 18, self.scene, host)).collect();
        let (routers, times) = (self.some_routers(), at(seconds.start)..at(seconds.end));
        self.streams.push(Stream { hosts, class, routers, pps, times });
    }

    /// A flood that begins in about this second, and is over by the lull. Returns its end.
    fn flood(&mut self, hosts: Range<u8>, class: Class, limit: f64, start: f64) -> f64 {
        let seconds = start + self.rng.random::<f64>()..LULL - self.rng.random_range(1.0..3.0);
        let times = self.rng.random_range(2.2..4.0);
        self.send(hosts, class, limit * times, seconds.clone());
        seconds.end
    }

    /// It may come through other routers than the flood did, and reaches them one after another.
    fn pulse(&mut self, host: u8, class: Class) {
        let (start, routers) = (self.rng.random_range(40.0..60.0), self.some_routers());
        for (router, delay) in routers.iter().zip(0..) {
            let seconds = start + f64::from(delay)..start + 2.0 + routers.len() as f64;
            self.send(host..host + 1, class, 1.7 * HOST_PPS / routers.len() as f64, seconds);
            self.streams.last_mut().expect("it was just sent").routers = vec![*router];
        }
    }

    fn lone_host(&mut self) {
        let mut own = row("lone", self.prefix(0, 24), [HOST_PPS, 1e8, 1e8]);
        own.alert_only = self.rng.random_bool(0.2);
        self.rows.push(own);
        let (usual, share) = (pick(self.rng, &[Class::Tcp, Class::Udp]), pick(self.rng, &[0.0, 0.3]));
        self.send(2..3, usual, share * HOST_PPS, 0.0..END);
        self.flood(2..3, Class::Udp, HOST_PPS, 14.0);
        if self.rng.random_bool(0.7) {
            self.pulse(2, Class::Udp);
        }
    }

    /// A host has a rule for UDP, inside a rule for TCP.
    fn nested_rules(&mut self) {
        let end = self.flood(2..3, Class::Udp, HOST_PPS, 12.0);
        if self.rng.random_bool(0.5) {
            self.flood(10..90, Class::Tcp, SUBNET_PPS, 16.0);
        } else {
            self.orders.push((at(17.0), Order::Block(self.prefix(0, 24), Protocol::Tcp.classes())));
        }
        match self.rng.random_range(0..3) {
            0 => self.send(100..103, Class::Tcp, 1.5 * HOST_PPS, LULL..END),
            1 => [Class::Tcp, Class::Udp]
                .into_iter()
                .for_each(|it| self.send(2..3, it, 0.7 * HOST_PPS, end..95.0)),
            _ => {
                self.send(100..103, Class::Tcp, 1.5 * HOST_PPS, LULL..END);
                self.send(2..3, Class::Udp, 0.2 * HOST_PPS, 0.0..END);
            }
        }
    }

    /// A busy server has a row of its own, inside a subnet that gets a carpet.
    fn nested_rows(&mut self) {
        self.rows.push(row(pick(self.rng, &["acme", "acme", "other"]), self.prefix(53, 32), [5e6; 3]));
        self.send(53..54, Class::Udp, 1.3 * SUBNET_PPS, 0.0..END);
        self.flood(100..180, Class::Udp, SUBNET_PPS, 14.0);
    }

    /// A host with a limit on SYNs has a rule for all of its TCP.
    fn class_limit(&mut self) {
        let mut own = row("strict", self.prefix(0, 24), [HOST_PPS, 1e8, 1e8]);
        let limit = Limit { pps: SYN_PPS as u64, ..Limit::NONE };
        own.limits.by_class.push(ClassLimit { classes: Class::Syn.into(), limit });
        self.rows.push(own);
        self.send(2..3, Class::Tcp, 1.6 * SYN_PPS, 0.0..LULL);
        self.flood(2..3, Class::Tcp, HOST_PPS, 14.0);
        let later = pick(self.rng, &[Class::Tcp, Class::Syn]);
        self.send(2..3, later, 1.6 * SYN_PPS, LULL..95.0);
    }

    /// A reload removes a ruled row, whose carpet returns just as the rule is due to end.
    fn dissolved_row(&mut self) {
        self.rows.extend([24, 26].map(|length| row("acme", self.prefix(0, length), [HOST_PPS; 3])));
        self.dissolved.push(self.prefix(0, 26));
        let back = self.flood(0..64, Class::Udp, HOST_PPS, 14.0) + self.rng.random_range(59.5..62.5);
        self.send(0..64, Class::Udp, 4.0 * HOST_PPS, back..back + 6.0);
    }

    /// A row changes hands in about second 33, before, during or after its flood.
    fn sold_row(&mut self) {
        let mut own = row(SELLER, self.prefix(0, 24), [HOST_PPS, 1e8, 1e8]);
        own.alert_only = self.rng.random_bool(0.2);
        self.rows.push(own);
        let start = pick(self.rng, &[14.0, 14.0, 30.0]) + self.rng.random_range(0.0..4.0);
        let (end, times) = (self.rng.random_range(start + 3.0..40.0), self.rng.random_range(2.2..4.0));
        self.send(2..3, Class::Udp, times * HOST_PPS, start..end);
        if self.rng.random_bool(0.5) {
            self.pulse(2, Class::Udp);
        }
    }
}

pub(super) fn members(shards: u16) -> Vec<Member> {
    let named = |(role, count)| (0..count).map(move |n| member(&format!("{role}-{n}"), role, None));
    let roles = [(Role::Controller, 3), (Role::Collector, COLLECTORS), (Role::Enforcer, ROUTERS)];
    Vec::from_iter(roles.into_iter().flat_map(named).chain((0..shards).flat_map(replicas)))
}

fn troubles(rng: &mut StdRng, members: &[Member]) -> Vec<(Range<Time>, Trouble)> {
    let mut troubles = Vec::new();
    for _ in 0..pick(rng, &[0, 1, 1, 1, 2]) {
        let (start, router) = (rng.random_range(36.0..50.0), rng.random_range(0..ROUTERS));
        let times = at(start)..at(start + pick(rng, &[3.0, 12.0, 25.0]));
        let controller = format!("controller-{}", router % 3).into();
        let [collector, enforcer] = [collector_of(router), enforcer_of(router)];
        let node = pick(rng, &[collector.clone(), collector, enforcer.clone(), enforcer, controller]);
        let drawn = match rng.random_range(0..8) {
            0..4 => vec![Trouble::CutOff(node)],
            4..6 => vec![Trouble::Down(node)],
            6 => vec![Trouble::SilentRouter(router)],
            _ => {
                troubles.push((at(LULL + 4.0)..at(END), Trouble::SilentRouter(router)));
                let replicas = members.iter().filter(|member| member.role == Role::Aggregator);
                replicas.map(|replica| Trouble::Down(replica.name.clone())).collect()
            }
        };
        troubles.extend(drawn.into_iter().map(|trouble| (times.clone(), trouble)));
    }
    troubles
}

impl Script {
    pub(crate) fn draw(rng: &mut StdRng) -> Self {
        use EdgeKind::{Counts, Exports, ExportsAndPosts, Hides, Posts};
        // An edge that posts nothing has dropped nothing, so one that only exports cannot stand beside one that does not.
        let kinds: &[_] = pick(
            rng,
            &[&[Exports, ExportsAndPosts][..], &[Posts], &[Counts], &[Posts, ExportsAndPosts, Counts]],
        );
        let mut edges: [_; ROUTERS] = std::array::from_fn(|_| pick(rng, kinds));
        let rows =
            vec![row("acme", "198.18.0.0/16".parse().expect("it is a prefix"), [HOST_PPS, SUBNET_PPS, 1e9])];
        let mut stage =
            Stage { rng, rows, dissolved: Vec::new(), streams: Vec::new(), orders: Vec::new(), scene: 200 };
        stage.send(0..200, Class::Tcp, 0.25 * SUBNET_PPS, 0.0..END);
        stage.streams[0].routers = (0..ROUTERS).collect();
        for scene in 0..SCENES {
            stage.scene = scene;
            let scenes = [
                Stage::lone_host,
                Stage::lone_host,
                Stage::nested_rules,
                Stage::nested_rules,
                Stage::nested_rows,
                Stage::class_limit,
                Stage::dissolved_row,
            ];
            pick(stage.rng, &scenes)(&mut stage);
        }
        let shards = pick(stage.rng, &[1, 1, 2]);
        let members = members(shards);
        let troubles = troubles(stage.rng, &members);
        if stage.rng.random_bool(0.08) {
            edges[stage.rng.random_range(0..ROUTERS)] = Hides;
        }
        if stage.rng.random_bool(0.5) {
            stage.scene = SCENES;
            stage.sold_row();
        }
        let Stage { mut rows, dissolved, streams, mut orders, .. } = stage;
        let plan = Plan {
            version: 0,
            from: 0,
            customers: rows.clone().into(),
            shards,
            members: members.into(),
            policy: Policy::default(),
        };
        if !dissolved.is_empty() || rows.iter().any(|row| row.customer == SELLER) {
            rows.retain(|row| !dissolved.contains(&row.prefix));
            rows.iter_mut().filter(|row| row.customer == SELLER).for_each(|row| row.customer = BUYER.into());
            orders.push((
                at(LULL + 1.0),
                Order::Reload(Box::new(Plan { customers: rows.into(), ..plan.clone() })),
            ));
        }
        Self { troubles, plan, edges, posted_at_ms: None, streams, orders, end: at(END) }
    }

    /// Gives it edges like a carrier's: counters that come once a second, and some routers that only export.
    pub(crate) fn mix_edges(&mut self, rng: &mut StdRng) {
        self.posted_at_ms = rng.random_bool(0.5).then(|| rng.random_range(0..1000));
        if rng.random_bool(0.3) {
            self.edges[rng.random_range(0..ROUTERS)] = EdgeKind::DeclaresExport;
        }
        // A filter on all of TCP can hide a SYN flood, as a fingerprint of ACKs cannot.
        let by_protocol = rng.random_bool(0.7);
        let reloaded = self.orders.iter_mut().filter_map(|(_, order)| match order {
            Order::Reload(plan) => Some(&mut **plan),
            Order::Block(..) => None,
        });
        for plan in reloaded.chain([&mut self.plan]) {
            let mut rows = plan.customers.rows().to_vec();
            rows.iter_mut()
                .filter(|row| row.customer == "strict")
                .for_each(|row| row.by_protocol = by_protocol);
            plan.customers = rows.into();
        }
    }

    pub(crate) fn has(&self, trouble: &Trouble, now: Time) -> bool {
        self.troubles.iter().any(|(times, other)| other == trouble && times.contains(&now))
    }
}
