//! What a run will send, and what must come of it.
//!
//! Traffic is a pure function of the plan. Time moves in ticks of 10 ms, a stream says how many of its records
//! exist before each tick, and record `i` is entry `i` of the stream's table, taken round and round. The
//! routers and the truth both read that function, so the truth is exact at any load without a log of records.
//! Times are seconds from the start of the run, which is a whole Unix second.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::sync::Arc;

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::customers::{Customers, HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};

pub(crate) const TICKS: i64 = 100;
/// The packets on the wire that a record of weight 1 stands for, unless its stream has a `scale` of its own.
pub(crate) const SCALE: u64 = 1000;
/// The ticks of a second that are over 50 ms from both its ends.
const INNER: Range<i64> = 6..95;
pub(crate) const PROTOCOLS: [&str; 6] = ["tcp", "udp", "icmp", "gre", "esp", "other"];
pub(crate) const ICMP: u8 = 1;
pub(crate) const TCP: u8 = 6;
pub(crate) const UDP: u8 = 17;
/// How many /24s, each its own customer's, `Plan::victim` draws from.
pub(crate) const VICTIM_ROWS: usize = 2048;
/// The seconds after which random traffic repeats itself.
const LONGEST_DRAW: f64 = 660.0;

pub(crate) fn tick(seconds: f64) -> i64 {
    (seconds * TICKS as f64).round() as i64
}

pub(crate) fn protocol_name(number: u8) -> &'static str {
    match number {
        TCP => "tcp",
        UDP => "udp",
        ICMP | 58 => "icmp",
        47 => "gre",
        50 => "esp",
        _ => "other",
    }
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) enum Format {
    Ipfix,
    V9,
    V5,
    Sflow,
}

#[derive(Clone)]
pub(crate) struct Router {
    pub format: Format,
    /// The router whose address it has, and its observation domain. A line card shares another's address.
    pub chassis: usize,
    pub domain: u32,
    /// Each gets every datagram.
    pub collectors: Vec<usize>,
    /// When it turns to another collector, and which.
    pub moves: Option<(f64, usize)>,
    /// Divides its streams' `scale`. A flow record's counters are multiplied to match. An sFlow sample states its own weight.
    pub sampling: u32,
    pub new_sampling: Option<NewSampling>,
    pub clock_error_ms: i64,
    /// When its wall clock steps, and by how many milliseconds.
    pub clock_step: Option<(f64, i64)>,
    /// How fast its clocks run, in parts per million.
    pub drift_ppm: i64,
    pub uptime_ms: u32,
    pub sequence: u32,
    /// How long it holds each record.
    pub lag: f64,
    /// It exports at every so many ticks.
    pub every: i64,
    /// It sends nothing in this time, and catches up afterwards.
    pub stall: Range<f64>,
    /// Whether what it held in a stall is stamped with the time of sending.
    pub restamps: bool,
    /// The most records that it sends in one turn, which bounds how fast a backlog drains.
    pub most_at_once: usize,
    /// When a queue on its path delays it, and by how much. The queue builds and drains over twice that time.
    pub queued: Range<f64>,
    pub delay: f64,
    /// How far that delay rises and falls, every six seconds or so.
    pub wander: f64,
    /// The active timeout that it announces, in seconds.
    pub timeout: Option<u16>,
    /// Whether its v9 or IPFIX templates have TCP's flags.
    pub tcp_flags: bool,
    /// When it sends templates and options, once a second.
    pub announcing: Range<f64>,
    /// The shares of its datagrams that arrive twice, and that arrive after the next one.
    pub duplicate: f64,
    pub reorder: f64,
    /// The share of its datagrams that is lost during `lossy`.
    pub loss: f64,
    pub lossy: Range<f64>,
    /// Whether only the copies for its first collector are lost.
    pub loses_one_copy: bool,
}

/// A change of a router's sampling rate.
#[derive(Clone, Copy)]
pub(crate) struct NewSampling {
    pub rate: u32,
    /// Flows that end from then on have it.
    pub from: f64,
    /// When its options first say so.
    pub announced: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub to: IpAddr,
    pub protocol: u8,
    pub size: u16,
    /// The row that it counts for, if any.
    pub row: Option<u32>,
    pub egress: bool,
    pub look: Look,
}

impl Sample {
    /// A UDP packet that counts for no row.
    pub(crate) fn plain(to: IpAddr) -> Self {
        Self { to, protocol: UDP, size: 400, row: None, egress: false, look: Look::Plain }
    }
}

/// What sets a packet apart from others of its protocol.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Look {
    Plain,
    Syn,
    /// A fragment after the first.
    Fragment,
    FromPort(u16),
    /// It comes from `TRUSTED_V4` or `TRUSTED_V6`.
    Trusted,
    /// It has these fields. Each 256 senders share a /24 or a /48.
    Header {
        sender: u16,
        src_port: u16,
        dst_port: u16,
        flags: u8,
    },
}

#[derive(Clone)]
pub(crate) struct Stream {
    pub table: Vec<Sample>,
    /// Records a second.
    pub rate: f64,
    pub during: Range<f64>,
    /// The routers that take its records in turn.
    pub routers: Vec<usize>,
    /// Whether it keeps 50 ms clear of each boundary, so that every record has one right window.
    pub inner: bool,
    /// Each record's packets, in units of `scale`, and the ticks that its flow lasted.
    pub weight: u64,
    pub scale: u64,
    pub span: i64,
    /// The ticks for which its records are held, while the router's others are not.
    pub held: i64,
    /// For traffic that is sampled at random, how many records come before each tick. The draw repeats after its end.
    pub drawn: Option<Arc<[u32]>>,
}

impl Stream {
    pub(crate) fn looks(&mut self, look: Look) -> &mut Self {
        self.table.iter_mut().for_each(|sample| sample.look = look);
        self
    }

    /// The packets on the wire that each record stands for.
    pub(crate) fn packets(&self) -> u64 {
        self.weight * self.scale
    }

    /// How many of its records end before tick `at`.
    pub(crate) fn before(&self, at: i64) -> u64 {
        let (from, until) = (tick(self.during.start), tick(self.during.end));
        let (ticks, pace) = if self.inner {
            let pace = INNER.end - INNER.start;
            let inner = |at: i64| at / TICKS * pace + (at % TICKS).clamp(INNER.start, INNER.end);
            (inner(at.clamp(from, until)) - inner(from), pace)
        } else {
            (at.clamp(from, until) - from, TICKS)
        };
        let Some(drawn) = &self.drawn else { return (ticks as f64 * self.rate / pace as f64).ceil() as u64 };
        let (ticks, period) = (ticks as usize, drawn.len() - 1);
        (ticks / period) as u64 * u64::from(drawn[period]) + u64::from(drawn[ticks % period])
    }

    /// Makes it a Poisson process, as random sampling of steady traffic is.
    pub(crate) fn sample_at_random(&mut self, random: &mut StdRng) {
        let pace = if self.inner { INNER.end - INNER.start } else { TICKS };
        let mut gap = || -(1.0 - random.random::<f64>()).ln() * pace as f64 / self.rate;
        let (mut next, mut count) = (gap(), 0);
        let before = |at: i64| {
            while next < at as f64 {
                (next, count) = (next + gap(), count + 1);
            }
            count
        };
        let ticks = tick((self.during.end - self.during.start).min(LONGEST_DRAW)).max(1);
        self.drawn = Some((0..=ticks).map(before).collect());
    }
}

/// A rule that the traffic or the operator calls for. Any other is a false block.
pub(crate) struct Block {
    pub target: IpNet,
    /// From the first record to the last second that is not quiet.
    pub during: Range<f64>,
    /// The earliest that it may be seen.
    pub not_before: f64,
    /// When every reachable edge must have it, or `None` if the traffic allows a rule and demands none.
    pub due: Option<f64>,
    /// Whether it is twice the limit and promptly exported, so that detection is due within a second.
    pub prompt: bool,
    /// What it must match and spare in the end.
    pub protocols: Vec<&'static str>,
    pub except: Vec<IpNet>,
    /// For a flood of several protocols at once, how many of them a filter must match to stop it.
    pub enough: Option<usize>,
    /// Whether chance decides when its seconds are quiet, so that no time is set for its end.
    pub lingers: bool,
    /// How much later than `during` its last second that is not quiet may be.
    pub leeway: f64,
    /// The quiet seconds that its row asks for beyond sixty.
    pub longer_hold: f64,
    /// The streams of usual traffic that its matches can spare.
    pub service: Range<usize>,
    /// Whether it passes no router of the site that a run on several machines spares.
    pub avoids_site: bool,
    /// When an operator ends it.
    pub ended: Option<f64>,
}

pub(crate) struct Plan {
    pub random: StdRng,
    pub seconds: f64,
    pub collectors: usize,
    pub shards: usize,
    pub enforcers: usize,
    pub controllers: usize,
    /// In place of those numbers, an inventory for `floodwall init`.
    pub inventory: Option<String>,
    pub customers: Customers,
    pub routers: Vec<Router>,
    pub streams: Vec<Stream>,
    pub blocks: Vec<Block>,
    /// A network whose rules the scenario judges by itself.
    pub exempt: Option<IpNet>,
    /// The most filters that an edge may hold. A scenario that changes it in `settings` says so here.
    pub budget: usize,
    /// Replacements in `floodwall.toml`.
    pub settings: Vec<(&'static str, &'static str)>,
    /// Nodes' clock errors at the start, in milliseconds.
    pub skews: Vec<(&'static str, i64)>,
    /// Nodes whose data folder is a small file system, which can be filled.
    pub small_disks: Vec<&'static str>,
    /// How far from a boundary, in ticks, a record may land next door.
    pub margin: i64,
    /// The first window for which every router's clock must be measured: usually that after its first five seconds.
    pub warm: i64,
    /// Whether some exporter is over a second late, which lets windows stay open or be revised.
    pub slow_exporters: bool,
    /// The greatest slack that a router has throughout.
    pub slack_ms: u64,
    victims: usize,
}

impl Plan {
    /// Eight routers of all four formats, on four collectors, with everyday traffic.
    pub(crate) fn usual(seed: u64, seconds: f64) -> Self {
        let mut plan = Self::silent(seed, seconds, 8, 4);
        plan.background(10_000.0, 40);
        plan
    }

    /// Routers that have nothing to send yet.
    pub(crate) fn silent(seed: u64, seconds: f64, routers: usize, collectors: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let routers =
            (0..routers).map(|index| router(index, index * collectors / routers, &mut random)).collect();
        let mut customers = Customers::default();
        for index in 0..VICTIM_ROWS {
            let prefix = format!("172.{}.{}.0/24", 16 + index / 256, index % 256);
            customers.add(&format!("victim-{index}"), net(&prefix), None);
        }
        Self {
            random,
            seconds,
            collectors,
            shards: 2,
            enforcers: 2,
            controllers: 3,
            inventory: None,
            customers,
            routers,
            streams: Vec::new(),
            blocks: Vec::new(),
            exempt: None,
            budget: 3000,
            settings: Vec::new(),
            skews: Vec::new(),
            small_disks: Vec::new(),
            margin: 5,
            warm: 6,
            slow_exporters: false,
            slack_ms: 0,
            victims: 0,
        }
    }

    /// Skewed traffic to `customers` customers of 400 addresses each, a tenth of it IPv6, under their limits.
    /// Each router also sends one record a tick to nobody's address, so that its datagrams come evenly.
    pub(crate) fn background(&mut self, rate: f64, customers: usize) {
        let first = self.customers.rows.len();
        let v4 = |customer: usize, host: usize| Ipv4Addr::from((10 << 24) + (customer * 512 + host) as u32);
        let v6 = |customer: usize, host: usize| {
            Ipv6Addr::new(0x2001, 0xdb8, customer as u16, host as u16 % 7, 0, 0, 0, host as u16)
        };
        for customer in 0..customers {
            let name = format!("customer-{customer}");
            self.customers.add(&name, net(&format!("{}/23", v4(customer, 0))), None);
            self.customers.add(&name, net(&format!("{}/48", v6(customer, 0))), None);
        }
        let mut rates = vec![0.0; self.customers.rows.len()];
        for (six, rate) in [(false, rate * 0.9), (true, rate * 0.1)] {
            let length = (rate as usize * 137 / 100).clamp(1000, (customers * 384).max(3_000_000) | 1);
            let mut table = Vec::with_capacity(length);
            for _ in 0..length {
                let mut skewed = |count: usize| (self.random.random::<f64>().powi(3) * count as f64) as usize;
                let (customer, host) = (skewed(customers), skewed(400));
                let to = if six { v6(customer, host).into() } else { v4(customer, host).into() };
                let protocols = [TCP, TCP, TCP, TCP, UDP, UDP, if six { 58 } else { ICMP }, 47, 50, 132];
                let protocol = protocols[self.random.random_range(0..protocols.len())];
                let row = first + customer * 2 + usize::from(six);
                rates[row] += rate / length as f64;
                table.push(Sample {
                    to,
                    protocol,
                    size: self.random.random_range(80..1500),
                    row: Some(row as u32),
                    egress: false,
                    look: Look::Plain,
                });
            }
            self.stream(table, rate, 0.0..self.seconds).inner = true;
        }
        for (row, rate) in self.customers.rows.iter_mut().zip(rates).skip(first) {
            row.limits = Some([HOST_LIMIT, SUBNET_LIMIT, PREFIX_LIMIT].map(|limit| limit.max(rate * 3.0)));
        }
        self.traffic(net("192.0.2.0/24"), UDP, (self.routers.len() as i64 * TICKS) as f64, 0.0..self.seconds);
    }

    /// An address that no flood of this plan has had.
    pub(crate) fn victim(&mut self) -> IpNet {
        self.victims += 1;
        let (row, host) = (self.victims * 37 % VICTIM_ROWS, 1 + self.victims / VICTIM_ROWS);
        net(&format!("172.{}.{}.{host}", 16 + row / 256, row % 256))
    }

    /// Traffic spread evenly over `to`, or over 65,536 scattered addresses of it.
    pub(crate) fn traffic(&mut self, to: IpNet, protocol: u8, rate: f64, during: Range<f64>) -> &mut Stream {
        let bits = u32::from(to.max_prefix_len() - to.prefix_len());
        let count = 1u128 << bits.min(16);
        let table = (0..count)
            .map(|index| {
                // An odd multiplier visits every address once, in a scattered order.
                let offset =
                    index.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) & ((1 << bits) - 1);
                let to = match to.network() {
                    IpAddr::V4(base) => Ipv4Addr::from(u32::from(base) + offset as u32).into(),
                    IpAddr::V6(base) => Ipv6Addr::from(u128::from(base) + offset).into(),
                };
                Sample { protocol, row: self.customers.owner(to).map(|row| row as u32), ..Sample::plain(to) }
            })
            .collect();
        self.stream(table, rate, during)
    }

    pub(crate) fn stream(&mut self, table: Vec<Sample>, rate: f64, during: Range<f64>) -> &mut Stream {
        let carries = |&index: &usize| table[0].to.is_ipv4() || self.routers[index].format != Format::V5;
        let routers = (0..self.routers.len()).filter(carries).collect();
        let (inner, weight, scale, drawn) = (false, 1, SCALE, None);
        self.streams.push(Stream {
            table,
            rate,
            during,
            routers,
            inner,
            weight,
            scale,
            span: 0,
            held: 0,
            drawn,
        });
        self.last_stream()
    }

    pub(crate) fn last_stream(&mut self) -> &mut Stream {
        self.streams.last_mut().expect("a stream was added")
    }

    /// Calls for a UDP rule on `target`, within 3 s of the start of `during`.
    pub(crate) fn block(&mut self, target: IpNet, during: Range<f64>) -> &mut Block {
        let due = Some(during.start + 3.0);
        let (protocols, except) = (vec!["udp"], Vec::new());
        self.blocks.push(Block {
            target,
            not_before: during.start,
            during,
            due,
            prompt: false,
            protocols,
            except,
            enough: None,
            lingers: false,
            leeway: 0.0,
            longer_hold: 0.0,
            service: 0..0,
            avoids_site: false,
            ended: None,
        });
        self.blocks.last_mut().expect("just added")
    }

    /// UDP traffic to `target`, and the rule that it calls for.
    pub(crate) fn flood(&mut self, target: IpNet, rate: f64, during: Range<f64>) -> &mut Block {
        self.traffic(target, UDP, rate, during.clone());
        self.block(target, during)
    }

    /// A flood on a new victim at just over twice the limit, from a random moment in the second after `from`.
    pub(crate) fn host_flood(&mut self, from: f64, until: f64) -> IpNet {
        let (victim, from) = (self.victim(), self.phase(from));
        self.flood(victim, HOST_LIMIT * 2.05, from..until).prompt = true;
        victim
    }

    /// A random tick in the second after `from`.
    pub(crate) fn phase(&mut self, from: f64) -> f64 {
        from + self.random.random_range(0..TICKS) as f64 / TICKS as f64
    }
}

fn router(index: usize, collector: usize, random: &mut StdRng) -> Router {
    let format = [Format::Ipfix, Format::V9, Format::V5, Format::Sflow][index % 4];
    Router {
        format,
        chassis: index,
        domain: 1,
        collectors: vec![collector],
        sampling: if format == Format::Sflow || index % 8 < 4 { 1000 } else { 500 },
        new_sampling: None,
        moves: None,
        clock_error_ms: 0,
        clock_step: None,
        drift_ppm: 0,
        every: 1,
        reorder: 0.0,
        uptime_ms: random.random_range(1_000_000..2_000_000_000),
        sequence: random.random_range(0..1_000_000),
        lag: 0.0,
        stall: 0.0..0.0,
        restamps: false,
        most_at_once: usize::MAX,
        queued: 0.0..0.0,
        delay: 0.35,
        wander: 0.0,
        timeout: None,
        tcp_flags: false,
        announcing: 0.0..f64::INFINITY,
        duplicate: 0.0,
        loss: 0.0,
        lossy: 0.0..f64::INFINITY,
        loses_one_copy: false,
    }
}
