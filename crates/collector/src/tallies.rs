//! Sums, for each ruled target and second, the records that `sightings` kept.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::net::IpAddr;
use std::ops::{BitAnd, Range};

use floodwall_model::{Epoch, Plan, ShardId, Volume, subnet_of};
use floodwall_wire::delta::{Detail, Sighting};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::sightings::{Family, Page, Rest};

/// The most pairs of second and target being summed. Past it, all are sent early.
const MAX_TALLIES: usize = 16_384;
/// How many ports or networks are followed for a target, and how many of those are sent.
const FOLLOWED: usize = 16;
const SENT: usize = 4;
/// Past this many records in a target's second, ports and networks are taken from one record in so many.
/// Exporters' volumes never are: a rule's withdrawal rests on them.
const THINNED: (u32, u32) = (1024, 8);

#[derive(Default)]
pub(crate) struct Tallies {
    targets: Targets,
    /// How many seconds all the targets have between them.
    len: usize,
    sent_through: Epoch,
}

impl Tallies {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) {
        self.targets = std::mem::take(&mut self.targets).renew(targets, plan);
        self.len = self.targets.all.iter().map(|target| target.seconds.len()).sum();
    }

    pub(crate) fn has_targets(&self) -> bool {
        !self.targets.all.is_empty()
    }

    pub(crate) fn add(&mut self, page: &Page) {
        let (Targets { all, v4, v6, .. }, mut starts) = (&mut self.targets, [0; 2]);
        for run in &page.runs {
            let mut tally = |target: u32, source, rest: Rest| {
                let (seconds, epoch) =
                    (&mut all[target as usize].seconds, run.epoch + Epoch::from(rest.epoch_offset));
                let second = seconds.iter().rposition(|(other, _)| *other == epoch).unwrap_or_else(|| {
                    self.len += 1;
                    seconds.push((epoch, Tally::default()));
                    seconds.len() - 1
                });
                seconds[second].1.add(run.exporter, source, rest);
            };
            let ends = [0, 1].map(|family| starts[family] + usize::from(run.lens[family]));
            v4.find::<3, 4>(&page.v4, starts[0]..ends[0], &mut tally);
            v6.find::<6, 16>(&page.v6, starts[1]..ends[1], &mut tally);
            starts = ends;
        }
    }

    /// Gives out the seconds up to `through`.
    pub(crate) fn poll(&mut self, through: Epoch, mut send: impl FnMut(ShardId, Sighting)) {
        let through = if self.len > MAX_TALLIES { Epoch::MAX } else { through };
        if through == std::mem::replace(&mut self.sent_through, through) && through != Epoch::MAX {
            return;
        }
        for Target { net, shard, seconds } in &mut self.targets.all {
            for (epoch, tally) in seconds.extract_if(.., |(epoch, _)| *epoch <= through) {
                self.len -= 1;
                send(*shard, Sighting { target: *net, epoch, detail: tally.into_detail() });
            }
        }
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
    /// Tells of each target that holds one of some records. Addresses have `LEN` bytes.
    fn find<const N: usize, const LEN: usize>(
        &self,
        family: &Family<A, N>,
        records: Range<usize>,
        mut each: impl FnMut(u32, IpAddr, Rest),
    ) where
        IpAddr: From<[u8; LEN]>,
    {
        for (mask, table) in &self.0 {
            for (destination, rest) in
                family.destinations[records.clone()].iter().zip(&family.rests[records.clone()])
            {
                if let Some(target) = table.get(&(*destination & *mask)) {
                    let source = std::array::from_fn(|at| rest.0.get(at).copied().unwrap_or(0));
                    each(*target, source.into(), rest.1);
                }
            }
        }
    }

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
