//! A siege's routers, which filter, export and count each packet, and note what became of it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Class, Epoch, Filter, Time, Volume};
use floodwall_wire::drops::Scope;
use ipnet::IpNet;

use super::STEP_MS;
use super::script::{EdgeKind, ROUTERS, Script, Trouble, collector_of, enforcer_of};
use crate::cluster::Cluster;

/// Packets come in lots of this many, of which the routers sample exactly one.
pub(crate) const LOT: Volume = Volume { packets: 1000, bytes: 100_000 };
const RECORDS_A_DATAGRAM: usize = 30;

/// What became of some packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Passage {
    pub(crate) epoch: Epoch,
    pub(crate) host: IpAddr,
    pub(crate) class: Class,
    pub(crate) router: usize,
    /// The target of the filter that dropped them.
    pub(crate) dropped_by: Option<IpNet>,
    pub(crate) is_exported: bool,
    /// Their drop was given to a running enforcer.
    pub(crate) is_counted: bool,
}

/// The traffic that really reached each edge in each second.
#[derive(Default)]
pub(crate) struct Truth(BTreeMap<Epoch, BTreeMap<Passage, Lots>>);

/// The millisecond of its second in which each came.
type Lots = Vec<u16>;

impl Truth {
    /// The most in any one-second span that ends in a second.
    pub(crate) fn busiest_span(&self, epoch: Epoch, is_meant: impl Fn(&Passage) -> bool) -> Volume {
        let both = self.0.range(epoch - 1..=epoch).flat_map(|(_, second)| second);
        let times = both
            .filter(|(it, _)| is_meant(it))
            .flat_map(|(it, lots)| lots.iter().map(move |ms| 1000 * (it.epoch - epoch) + i64::from(*ms)));
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        let before = |end: i64| times.partition_point(|ms| *ms < end);
        let most = (1..=1000).step_by(10).map(|end| before(end) - before(end - 1000)).max();
        LOT.times(most.unwrap_or(0) as f64)
    }

    pub(crate) fn sum(&self, epoch: Epoch, is_meant: impl Fn(&Passage) -> bool) -> Volume {
        self.0
            .get(&epoch)
            .into_iter()
            .flatten()
            .filter(|(it, _)| is_meant(it))
            .map(|(_, lots)| LOT.times(lots.len() as f64))
            .sum()
    }
}

#[derive(Default)]
struct Router {
    /// It keeps them while its enforcer is down.
    filters: Vec<Arc<Filter>>,
    sequence: u32,
    /// The lots of this step.
    passages: Vec<Passage>,
    /// The drops that it has yet to post.
    counted: Vec<(IpNet, Scope, Volume)>,
}

pub(crate) struct Routers {
    routers: [Router; ROUTERS],
    /// How many lots each stream has sent.
    sent: Vec<usize>,
    pub(crate) truth: Truth,
}

impl Routers {
    pub(crate) fn new(script: &Script) -> Self {
        Self { routers: Default::default(), sent: vec![0; script.streams.len()], truth: Truth::default() }
    }

    pub(crate) fn step(&mut self, script: &Script, cluster: &Cluster) {
        let now = cluster.world.now();
        let enforcers: [_; ROUTERS] = std::array::from_fn(|router| cluster.edge(&enforcer_of(router)));
        for (stream, sent) in
            script.streams.iter().zip(&mut self.sent).filter(|(it, _)| it.times.contains(&now))
        {
            let due = (stream.pps * now.ms_since(stream.times.start) as f64 / 1000.0) as usize
                / LOT.packets as usize;
            for lot in std::mem::replace(sent, due)..due {
                let (host, class) = (stream.hosts[lot % stream.hosts.len()].into(), stream.class);
                let router = stream.routers[lot % stream.routers.len()];
                let (kind, dropped_by) = (script.edges[router], self.routers[router].filter_for(host, class));
                let is_exported = dropped_by.is_none() || kind.exports_drops();
                let is_counted = dropped_by.is_some()
                    && !matches!(kind, EdgeKind::Exports | EdgeKind::DeclaresExport | EdgeKind::Hides)
                    && enforcers[router].is_some();
                let passage =
                    Passage { epoch: now.epoch(), host, class, router, dropped_by, is_exported, is_counted };
                let lots = self.truth.0.entry(now.epoch()).or_default().entry(passage).or_default();
                lots.push((now.0 % 1000) as u16);
                self.routers[router].passages.push(passage);
            }
        }
        for (number, router) in self.routers.iter_mut().enumerate() {
            let passages = std::mem::take(&mut router.passages);
            if let Some(enforcer) = enforcers[number] {
                if script.edges[number] == EdgeKind::Hides {
                    enforcer.hide_drops();
                }
                let counted = passages.iter().filter(|it| it.is_counted);
                let counted = Vec::from_iter(
                    counted.filter_map(|it| Some((it.dropped_by?, router.scope_of(it, script), LOT))),
                );
                router.counted.extend(counted);
                if script.edges[number] == EdgeKind::DeclaresExport {
                    enforcer.declare_export();
                } else if script.posted_at_ms.is_none_or(|ms| (now.0 - ms) % 1000 < STEP_MS) {
                    enforcer.count_drops(router.counted.drain(..));
                }
                router.filters = enforcer.filters().into_iter().map(|held| held.filter).collect();
            } else {
                router.counted.clear();
            }
            let exported: Vec<_> = passages.into_iter().filter(|it| it.is_exported).collect();
            let socket = cluster
                .socket(&collector_of(number))
                .filter(|_| !script.has(&Trouble::SilentRouter(number), now));
            for records in exported.chunks(RECORDS_A_DATAGRAM) {
                let (source, datagram) =
                    (Ipv4Addr::new(127, 0, 1, number as u8 + 1), router.datagram(records, now));
                socket.iter().for_each(|socket| _ = socket.deliver((source, 50_000).into(), &datagram));
            }
        }
    }
}

impl Router {
    /// The target of the narrowest filter that hits a packet.
    fn filter_for(&self, host: IpAddr, class: Class) -> Option<IpNet> {
        let hits = self.filters.iter().filter(|filter| {
            filter.target.contains(&host)
                && filter.stopped().contains(class)
                && !filter.except.iter().any(|it| it.contains(&host))
        });
        hits.map(|filter| filter.target).max_by_key(IpNet::prefix_len)
    }

    /// That of the counter which a dropped packet raises.
    fn scope_of(&self, &Passage { host, class, router, .. }: &Passage, script: &Script) -> Scope {
        let row = script.plan.customers.row_around(host.into()).map(|row| row.prefix);
        let around =
            self.filters.iter().map(|filter| filter.target).chain(row).filter(|it| it.contains(&host));
        match script.edges[router] {
            EdgeKind::Counts => {
                Scope { classes: class.into(), cell: around.max_by_key(IpNet::prefix_len), ..Scope::WHOLE }
            }
            _ => Scope::WHOLE,
        }
    }

    /// In NetFlow v5.
    fn datagram(&mut self, records: &[Passage], now: Time) -> Vec<u8> {
        let (count, uptime, nanos) =
            (records.len() as u32, now.0 as u32 & 0x3fff_ffff, (now.0 % 1000) as u32 * 1_000_000);
        let header = [5 << 16 | count, uptime, now.epoch() as u32, nanos, self.sequence, LOT.packets as u32];
        self.sequence += count;
        let records = records.iter().flat_map(|&Passage { host, class, .. }| {
            let host = if let IpAddr::V4(host) = host { host.to_bits() } else { 0 };
            let (flags, protocol) = match class {
                Class::Syn => (0x02, 6),
                Class::Tcp => (0x10, 6),
                _ => (0, 17),
            };
            let (bytes, ports) = ((LOT.bytes / LOT.packets) as u32, 4000 << 16 | 80);
            [
                super::raid::source_of(host),
                host,
                0,
                1 << 16 | 2,
                1,
                bytes,
                uptime,
                uptime,
                ports,
                flags << 16 | protocol << 8,
                0,
                0,
            ]
        });
        header.into_iter().chain(records).flat_map(u32::to_be_bytes).collect()
    }
}
