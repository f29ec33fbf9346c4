//! Where the traffic to each ruled target comes from: routers, ports and source networks.
//!
//! Sketches do not hold this, and by the time a rule exists the records that caused it have passed. If the
//! edge stops exporting what it drops, no more will come. So every record waits in a queue for a second, and
//! is checked against the rules as it leaves. With no rules, the queue is dropped unread.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use floodwall_flow::Record;
use floodwall_model::{Epoch, Instant, Plan, ShardId, Time, Volume, subnet_of};
use floodwall_wire::delta::{Detail, Sighting};
use foldhash::fast::FixedState;
use ipnet::IpNet;

const DELAY: Duration = Duration::from_secs(1);
/// 12 MiB. Above this many records a second, they wait less than `DELAY`.
const MAX_WAITING: usize = 1 << 18;
/// The most pairs of second and target being summed. Past it, all are sent early.
const MAX_TALLIES: usize = 16_384;
/// How many ports or networks are followed for a target, and how many of those are sent.
const FOLLOWED: usize = 16;
const SENT: usize = 4;

#[derive(Default)]
pub(crate) struct Sightings {
    waiting: VecDeque<Waiting>,
    /// The waiting records, in runs that arrived together.
    runs: VecDeque<Run>,
    targets: Targets,
    tallies: BTreeMap<(Epoch, IpNet), Tally>,
    sent_through: Epoch,
}

struct Waiting {
    dst: IpAddr,
    src: IpAddr,
    /// Both zero for a protocol without ports.
    ports: [u16; 2],
    /// Seconds from the run's epoch to the flow's last.
    epoch_offset: i16,
    /// Scaled, and for a long flow one second's share.
    packets: f32,
    bytes: f32,
}

struct Run {
    exporter: IpAddr,
    arrived: Instant,
    epoch: Epoch,
    len: usize,
}

/// A record, and what the collector has worked out about it.
pub(crate) struct Observation<'a> {
    pub(crate) record: &'a Record,
    pub(crate) exporter: IpAddr,
    pub(crate) arrived: Instant,
    pub(crate) start: Time,
    pub(crate) end: Time,
    pub(crate) rate: u32,
}

impl Sightings {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) {
        self.targets = self.targets.renew(targets, plan);
    }

    #[inline]
    pub(crate) fn add(&mut self, Observation { record, exporter, arrived, start, end, rate }: Observation) {
        if self.waiting.len() == MAX_WAITING {
            self.examine_oldest_run();
        }
        let run = match self.runs.back_mut() {
            Some(run) if run.arrived == arrived && run.exporter == exporter => run,
            _ => self.runs.push_back_mut(Run { exporter, arrived, epoch: end.epoch(), len: 0 }),
        };
        run.len += 1;
        let span_ms = end.ms_since(start);
        let scale = if span_ms > 1000 { rate as f32 * 1000.0 / span_ms as f32 } else { rate as f32 };
        let has_ports = matches!(record.protocol, 6 | 17 | 132);
        self.waiting.push_back(Waiting {
            dst: record.dst,
            src: record.src,
            ports: if has_ports { [record.src_port, record.dst_port] } else { [0, 0] },
            epoch_offset: (end.epoch() - run.epoch) as i16,
            packets: record.packets as f32 * scale,
            bytes: record.bytes as f32 * scale,
        });
    }

    /// Examines the records that have waited long enough, and gives out the seconds that are finished.
    pub(crate) fn poll(&mut self, now: Instant, time: Time, mut send: impl FnMut(ShardId, Sighting)) {
        while self.runs.front().is_some_and(|run| now - run.arrived >= DELAY) {
            self.examine_oldest_run();
        }
        // A second for the exporter, and one in the queue.
        let through = if self.tallies.len() > MAX_TALLIES { Epoch::MAX } else { time.epoch() - 3 };
        if through == std::mem::replace(&mut self.sent_through, through) && through != Epoch::MAX {
            return;
        }
        while let Some(oldest) = self.tallies.first_entry().filter(|oldest| oldest.key().0 <= through) {
            let ((epoch, target), tally) = oldest.remove_entry();
            if let Some(shard) = self.targets.shards.get(&target) {
                send(*shard, Sighting { target, epoch, detail: tally.into_detail() });
            }
        }
    }

    fn examine_oldest_run(&mut self) {
        let Some(run) = self.runs.pop_front() else { return };
        let records = self.waiting.drain(..run.len);
        if self.targets.shards.is_empty() {
            return;
        }
        for record in records {
            for target in self.targets.holding(record.dst) {
                let epoch = run.epoch + Epoch::from(record.epoch_offset);
                self.tallies.entry((epoch, target)).or_default().add(run.exporter, &record);
            }
        }
    }
}

/// The ruled targets, in a hash table for each family and prefix length. There are few lengths, and a miss
/// reads only a table's control bytes, so the cost does not grow with the number of rules.
#[derive(Default)]
struct Targets {
    plan: u64,
    shards: BTreeMap<IpNet, ShardId>,
    /// IPv4, then IPv6: each length's mask and table.
    tables: [Vec<(u128, Table)>; 2],
}

type Table = HashMap<u128, IpNet, FixedState>;

impl Targets {
    fn renew(&self, targets: impl Iterator<Item = IpNet>, plan: &Plan) -> Self {
        let mut new = Self { plan: plan.version, ..Self::default() };
        for target in targets {
            let known = self.shards.get(&target).copied().filter(|_| self.plan == plan.version);
            let find = || Some(plan.shard_of(plan.customers.row(plan.customers.covering(target)?)));
            let Some(shard) = known.or_else(find) else { continue };
            new.shards.insert(target, shard);

            let ((family, network), (_, mask)) = (bits(target.network()), bits(target.netmask()));
            let tables = &mut new.tables[family];
            let index = tables.iter().position(|(other, _)| *other == mask).unwrap_or_else(|| {
                tables.push((mask, Table::default()));
                tables.len() - 1
            });
            tables[index].1.insert(network, target);
        }
        new
    }

    #[inline]
    fn holding(&self, address: IpAddr) -> impl Iterator<Item = IpNet> {
        let (family, address) = bits(address);
        self.tables[family].iter().filter_map(move |(mask, table)| table.get(&(address & mask)).copied())
    }
}

#[inline]
fn bits(address: IpAddr) -> (usize, u128) {
    match address {
        IpAddr::V4(address) => (0, address.to_bits().into()),
        IpAddr::V6(address) => (1, address.to_bits()),
    }
}

/// One target's second.
#[derive(Default)]
struct Tally {
    exporters: BTreeMap<IpAddr, Volume>,
    source_ports: Heaviest<u16>,
    destination_ports: Heaviest<u16>,
    source_networks: Heaviest<IpNet>,
}

impl Tally {
    fn add(&mut self, exporter: IpAddr, record: &Waiting) {
        let volume = Volume { packets: record.packets.round() as u64, bytes: record.bytes.round() as u64 };
        *self.exporters.entry(exporter).or_default() += volume;
        self.source_networks.add(subnet_of(record.src), volume);
        if let [source, destination] = record.ports
            && record.ports != [0, 0]
        {
            self.source_ports.add(source, volume);
            self.destination_ports.add(destination, volume);
        }
    }

    fn into_detail(self) -> Detail {
        Detail {
            exporters: self.exporters.into_iter().collect(),
            source_ports: self.source_ports.into_top(),
            destination_ports: self.destination_ports.into_top(),
            source_networks: self.source_networks.into_top(),
        }
    }
}

/// The Space-Saving algorithm. A new key takes the lightest one's place and inherits its rank, so any key
/// with more than one part in `FOLLOWED` of the packets stays. Only a key's own traffic is reported.
#[derive(Default)]
struct Heaviest<K>(Vec<Followed<K>>);

struct Followed<K> {
    key: K,
    own: Volume,
    inherited_packets: u64,
}

impl<K: PartialEq> Heaviest<K> {
    fn add(&mut self, key: K, volume: Volume) {
        let rank = |followed: &Followed<K>| followed.own.packets.saturating_add(followed.inherited_packets);
        if let Some(followed) = self.0.iter_mut().find(|followed| followed.key == key) {
            followed.own += volume;
        } else if self.0.len() < FOLLOWED {
            self.0.push(Followed { key, own: volume, inherited_packets: 0 });
        } else if let Some(lightest) = self.0.iter_mut().min_by_key(|followed| rank(followed)) {
            *lightest = Followed { key, own: volume, inherited_packets: rank(lightest) };
        }
    }

    fn into_top(mut self) -> Vec<(K, Volume)> {
        self.0.sort_by_key(|followed| std::cmp::Reverse(followed.own.packets));
        self.0.into_iter().take(SENT).map(|followed| (followed.key, followed.own)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_port_that_comes_late_survives_a_spray_of_light_ones() {
        let (mut ports, one) = (Heaviest::default(), Volume { packets: 1, bytes: 1 });
        for light in 1000..9000u16 {
            ports.add(light, one);
            if light > 5000 && light % 4 == 0 {
                ports.add(123, one);
            }
        }
        assert_eq!(ports.into_top()[0], (123, Volume { packets: 999, bytes: 999 }));
    }
}
