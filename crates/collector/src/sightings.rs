//! Where the traffic to each ruled target comes from: routers, ports and source networks.
//!
//! Sketches do not hold this, and by the time a rule exists the records that caused it have passed. If the
//! edge stops exporting what it drops, no more will come. So every record waits in a queue for a second, and
//! is checked against the rules as it leaves. With no rules, the queue is dropped unread.
//!
//! That is 200,000 records, so each is cut down to 21 bytes (IPv6: 36), of which only the destination is read
//! again unless a rule holds it.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::hash::Hash;
use std::net::IpAddr;
use std::ops::BitAnd;
use std::time::Duration;

use floodwall_flow::Record;
use floodwall_model::{Epoch, Instant, Plan, ShardId, Time, Volume, subnet_of};
use floodwall_wire::delta::{Detail, Sighting};
use foldhash::fast::FixedState;
use ipnet::IpNet;

const DELAY: Duration = Duration::from_secs(1);
/// Under 6 MiB of IPv4, and 9 MiB of IPv6. Above this many records a second, they wait less than `DELAY`.
const MAX_WAITING: usize = 1 << 18;
/// A datagram has under 64 kB, and a record at least an address.
const LONGEST_RUN: usize = 1 << 14;
/// 2.5 MiB.
const MAX_RUNS: usize = 1 << 16;
/// The most pairs of second and target being summed. Past it, all are sent early.
const MAX_TALLIES: usize = 16_384;
/// How many ports or networks are followed for a target, and how many of those are sent.
const FOLLOWED: usize = 16;
const SENT: usize = 4;
/// Past this many records in a target's second, ports and networks are taken from one record in so many.
/// Exporters' volumes never are: a rule's withdrawal rests on them.
const THINNED: (u32, u32) = (1024, 8);

#[derive(Default)]
pub(crate) struct Sightings {
    v4: Queue<u32, 3>,
    v6: Queue<u128, 6>,
    runs: VecDeque<Run>,
    targets: Targets,
    /// How many seconds all the targets have between them.
    tallies: usize,
    sent_through: Epoch,
}

/// The waiting records of one family, whose subnets have `N` bytes.
#[derive(Default)]
struct Queue<A, const N: usize> {
    destinations: VecDeque<A>,
    /// Each source's subnet, and the rest.
    rests: VecDeque<([u8; N], Rest)>,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
struct Rest {
    /// Both zero for a protocol without ports.
    ports: [u16; 2],
    /// Seconds from the run's epoch to the flow's last.
    epoch_offset: i16,
    /// Scaled, and for a long flow one second's share.
    packets: f32,
    bytes: f32,
}

/// The records of one datagram.
struct Run {
    exporter: IpAddr,
    arrived: Instant,
    epoch: Epoch,
    /// For IPv4 and IPv6.
    lens: [u16; 2],
}

impl Sightings {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) {
        self.targets = std::mem::take(&mut self.targets).renew(targets, plan);
        self.tallies = self.targets.all.iter().map(|target| target.seconds.len()).sum();
    }

    /// Notes where the records that follow come from, and makes room for them. They end within hours of `epoch`.
    #[inline(never)]
    pub(crate) fn begin(&mut self, exporter: IpAddr, arrived: Instant, epoch: Epoch) {
        let room = MAX_WAITING - LONGEST_RUN;
        while self.v4.rests.len() + self.v6.rests.len() > room || self.runs.len() == MAX_RUNS {
            self.examine_oldest_run();
        }
        self.runs.push_back(Run { exporter, arrived, epoch, lens: [0; 2] });
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, record: &Record, start: Time, end: Time, rate: u32) {
        let Some(run) = self.runs.back_mut() else { return };
        let span_ms = end.ms_since(start);
        let scale = if span_ms > 1000 { rate as f32 * 1000.0 / span_ms as f32 } else { rate as f32 };
        let has_ports = (record.protocol == 6) | (record.protocol == 17) | (record.protocol == 132);
        let rest = Rest {
            ports: [record.src_port, record.dst_port].map(|port| port * u16::from(has_ports)),
            epoch_offset: (end.epoch() - run.epoch) as i16,
            packets: record.packets as f32 * scale,
            bytes: record.bytes as f32 * scale,
        };
        let family = match (record.dst, record.src) {
            (IpAddr::V4(dst), IpAddr::V4(src)) => {
                self.v4.push(dst.to_bits(), &src.octets(), rest);
                0
            }
            (IpAddr::V6(dst), IpAddr::V6(src)) => {
                self.v6.push(dst.to_bits(), &src.octets(), rest);
                1
            }
            // No format pairs addresses of different families.
            _ => return,
        };
        run.lens[family] += 1;
    }

    /// Examines the records that have waited long enough, and gives out the seconds that are finished.
    pub(crate) fn poll(&mut self, now: Instant, time: Time, mut send: impl FnMut(ShardId, Sighting)) {
        while self.runs.front().is_some_and(|run| now - run.arrived >= DELAY) {
            self.examine_oldest_run();
        }
        // A second for the exporter, and one in the queue.
        let through = if self.tallies > MAX_TALLIES { Epoch::MAX } else { time.epoch() - 3 };
        if through == std::mem::replace(&mut self.sent_through, through) && through != Epoch::MAX {
            return;
        }
        for Target { net, shard, seconds } in &mut self.targets.all {
            for (epoch, tally) in seconds.extract_if(.., |(epoch, _)| *epoch <= through) {
                self.tallies -= 1;
                send(*shard, Sighting { target: *net, epoch, detail: tally.into_detail() });
            }
        }
    }

    fn examine_oldest_run(&mut self) {
        let Some(run) = self.runs.pop_front() else { return };
        let Targets { all, v4, v6, .. } = &mut self.targets;
        let mut tally = |target: u32, source, rest: Rest| {
            let (seconds, epoch) =
                (&mut all[target as usize].seconds, run.epoch + Epoch::from(rest.epoch_offset));
            let second = seconds.iter().rposition(|(other, _)| *other == epoch).unwrap_or_else(|| {
                self.tallies += 1;
                seconds.push((epoch, Tally::default()));
                seconds.len() - 1
            });
            seconds[second].1.add(run.exporter, source, rest);
        };
        self.v4.examine::<4>(run.lens[0].into(), v4, &mut tally);
        self.v6.examine::<16>(run.lens[1].into(), v6, &mut tally);
    }
}

impl<A: Bits, const N: usize> Queue<A, N> {
    #[inline(always)]
    fn push(&mut self, destination: A, source: &[u8], rest: Rest) {
        if self.rests.len() == self.rests.capacity() {
            self.grow();
        }
        self.destinations.push_back(destination);
        self.rests.push_back((std::array::from_fn(|at| source[at]), rest));
    }

    /// A queue goes round all its room, so all of it is resident. Doubling would waste up to half.
    #[cold]
    fn grow(&mut self) {
        let more = self.rests.len() / 8 + 1024;
        self.rests.reserve_exact(more);
        self.destinations.reserve_exact(more);
    }

    /// Takes out the oldest records, and tells of each target that holds one. Addresses have `LEN` bytes.
    fn examine<const LEN: usize>(
        &mut self,
        len: usize,
        tables: &Tables<A>,
        mut each: impl FnMut(u32, IpAddr, Rest),
    ) where
        IpAddr: From<[u8; LEN]>,
    {
        for (mask, table) in &tables.0 {
            for (index, destination) in self.destinations.range(..len).enumerate() {
                if let Some(target) = table.get(&(*destination & *mask)) {
                    let (subnet, rest) = self.rests[index];
                    let source = std::array::from_fn(|at| subnet.get(at).copied().unwrap_or(0));
                    each(*target, source.into(), rest);
                }
            }
        }
        self.destinations.drain(..len);
        self.rests.drain(..len);
    }
}

/// An address as a number.
trait Bits: Copy + Eq + Hash + BitAnd<Output = Self> {}
impl Bits for u32 {}
impl Bits for u128 {}

/// The ruled targets.
#[derive(Default)]
struct Targets {
    plan: u64,
    /// In order.
    all: Vec<Target>,
    v4: Tables<u32>,
    v6: Tables<u128>,
}

struct Target {
    net: IpNet,
    shard: ShardId,
    /// Those not yet sent, which are two or three unless an exporter lags.
    seconds: Vec<(Epoch, Tally)>,
}

/// A mask and a hash table of targets' numbers for each prefix length. There are few lengths, and a miss reads only a table's
/// control bytes, so the cost does not grow with the number of rules.
#[derive(Default)]
struct Tables<A>(Vec<(A, HashMap<A, u32, FixedState>)>);

impl Targets {
    fn renew(mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) -> Self {
        let mut new = Self { plan: plan.version, ..Self::default() };
        for net in BTreeSet::from_iter(targets) {
            let old = self.all.binary_search_by_key(&net, |old| old.net).ok().map(|at| &mut self.all[at]);
            let known = old.as_ref().map(|old| old.shard).filter(|_| self.plan == plan.version);
            let find = || Some(plan.shard_of(plan.customers.row(plan.customers.covering(net)?)));
            let Some(shard) = known.or_else(find) else { continue };
            let seconds = old.map(|old| std::mem::take(&mut old.seconds)).unwrap_or_default();
            let number = new.all.len() as u32;
            new.all.push(Target { net, shard, seconds });
            match net {
                IpNet::V4(net) => new.v4.insert(net.network().to_bits(), net.netmask().to_bits(), number),
                IpNet::V6(net) => new.v6.insert(net.network().to_bits(), net.netmask().to_bits(), number),
            }
        }
        new
    }
}

impl<A: Bits> Tables<A> {
    fn insert(&mut self, network: A, mask: A, target: u32) {
        let table = match self.0.iter().position(|(other, _)| *other == mask) {
            Some(index) => &mut self.0[index].1,
            None => &mut self.0.push_mut((mask, HashMap::default())).1,
        };
        table.insert(network, target);
    }
}

/// One target's second.
#[derive(Default)]
struct Tally {
    records: u32,
    exporters: BTreeMap<IpAddr, Volume>,
    source_ports: Heaviest<u16>,
    destination_ports: Heaviest<u16>,
    source_networks: Heaviest<IpNet>,
}

impl Tally {
    fn add(&mut self, exporter: IpAddr, source: IpAddr, record: Rest) {
        let weighed = |weight: f32| Volume {
            packets: (record.packets * weight + 0.5) as u64,
            bytes: (record.bytes * weight + 0.5) as u64,
        };
        *self.exporters.entry(exporter).or_default() += weighed(1.0);
        self.records = self.records.wrapping_add(1);
        // Multiples of the golden ratio fall in step with no period of the traffic.
        let one_in = if self.records > THINNED.0 { THINNED.1 } else { 1 };
        if self.records.wrapping_mul(0x9e37_79b9) > u32::MAX / one_in {
            return;
        }
        let volume = weighed(one_in as f32);
        self.source_networks.add(subnet_of(source), volume);
        if let ports @ [source, destination] = record.ports
            && ports != [0, 0]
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
    fn a_large_flood_keeps_its_exact_volume_and_the_shares_of_ports_that_take_turns() {
        let (mut tally, router) = (Tally::default(), IpAddr::from([192, 0, 2, 1]));
        for port in [53, 123, 389, 1900].into_iter().cycle().take(100_000) {
            tally.add(router, router, Rest { ports: [port, 80], epoch_offset: 0, packets: 1.0, bytes: 9.0 });
        }
        let detail = tally.into_detail();
        assert_eq!(detail.exporters, [(router, Volume { packets: 100_000, bytes: 900_000 })]);
        assert_eq!(detail.source_ports.len(), 4);
        assert!(detail.source_ports.iter().all(|(_, volume)| volume.packets.abs_diff(25_000) < 250));
    }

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
