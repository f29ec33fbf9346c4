//! One ruled target's second: its heaviest ports and source networks.

use floodwall_model::{Volume, subnet_of};
use floodwall_wire::delta::Detail;

/// How many of the heaviest ports or networks are sent.
const SENT: usize = 4;
/// Ports and networks are taken from at most this many records, evenly spread over the second's.
const KEPT: usize = 2048;

/// What is kept of a record.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    /// The first three bytes of an IPv4 source, or six of an IPv6 one.
    pub(crate) subnet: u64,
    /// Both zero for a protocol without ports.
    pub(crate) ports: [u16; 2],
    pub(crate) packets: f32,
    pub(crate) bytes: f32,
}

/// Packets and bytes, summed as floats because converting each record's would cost more than adding it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sum([f64; 2]);

impl Sum {
    #[inline]
    pub(crate) fn add(&mut self, record: &Seen) {
        self.0 = [self.0[0] + f64::from(record.packets), self.0[1] + f64::from(record.bytes)];
    }

    pub(crate) fn volume(self, weight: f64) -> Volume {
        let [packets, bytes] = self.0.map(|amount| (amount * weight + 0.5) as u64);
        Volume { packets, bytes }
    }
}

#[derive(Default)]
pub(crate) struct Description {
    /// The last record's lot. Multiples of the golden ratio fall in step with no period of the traffic.
    lot: u32,
    /// A record is kept if this many of its lot's top bits are zero.
    halvings: u32,
    kept: Vec<(u32, Seen)>,
}

impl Description {
    #[inline(always)]
    pub(crate) fn add(&mut self, record: Seen) {
        self.lot = self.lot.wrapping_add(0x9e37_79b9);
        if self.lot.leading_zeros() >= self.halvings {
            self.kept.push((self.lot, record));
            if self.kept.len() > KEPT {
                self.halvings += 1;
                self.kept.retain(|(lot, _)| lot.leading_zeros() >= self.halvings);
            }
        }
    }

    /// Sums it up, with no exporters. `scratch` is only a buffer.
    pub(crate) fn into_detail(self, is_ipv6: bool, scratch: &mut Vec<(u64, u32)>) -> Detail {
        let port =
            |which: usize| move |seen: &Seen| (seen.ports != [0, 0]).then_some(u64::from(seen.ports[which]));
        let network = |number: u64| match is_ipv6 {
            true => subnet_of((u128::from(number) << 80).to_be_bytes().into()),
            false => subnet_of(((number << 8) as u32).to_be_bytes().into()),
        };
        Detail {
            exporters: Vec::new(),
            source_ports: self.heaviest(port(0), |port| port as u16, scratch),
            destination_ports: self.heaviest(port(1), |port| port as u16, scratch),
            source_networks: self.heaviest(|seen| Some(seen.subnet), network, scratch),
        }
    }

    fn heaviest<K>(
        &self,
        number: impl Fn(&Seen) -> Option<u64>,
        key: impl Fn(u64) -> K,
        scratch: &mut Vec<(u64, u32)>,
    ) -> Vec<(K, Volume)> {
        scratch.clear();
        scratch
            .extend(self.kept.iter().zip(0..).filter_map(|((_, seen), place)| Some((number(seen)?, place))));
        scratch.sort_unstable_by_key(|(number, _)| *number);
        let (weight, mut top) = ((1u64 << self.halvings) as f64, Vec::<(K, Volume)>::with_capacity(SENT + 1));
        for same in scratch.chunk_by(|one, other| one.0 == other.0) {
            let mut sum = Sum::default();
            same.iter().for_each(|(_, place)| sum.add(&self.kept[*place as usize].1));
            let volume = sum.volume(weight);
            if top.get(SENT - 1).is_none_or(|(_, lightest)| lightest.packets < volume.packets) {
                top.insert(
                    top.partition_point(|(_, other)| other.packets >= volume.packets),
                    (key(same[0].0), volume),
                );
                top.truncate(SENT);
            }
        }
        top
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detail(ports: impl Iterator<Item = u16>) -> Detail {
        let mut description = Description::default();
        for port in ports {
            description.add(Seen { subnet: 0xcb_00_71, ports: [port, 80], packets: 1.0, bytes: 9.0 });
        }
        description.into_detail(false, &mut Vec::new())
    }

    #[test]
    fn a_large_flood_keeps_the_shares_of_ports_that_take_turns() {
        let detail = detail([53, 123, 389, 1900].into_iter().cycle().take(100_000));
        assert_eq!(detail.source_ports.len(), 4);
        assert!(detail.source_ports.iter().all(|(_, volume)| volume.packets.abs_diff(25_000) < 250));
        assert_eq!(detail.source_networks[0].0.to_string(), "203.0.113.0/24");
    }

    #[test]
    fn a_heavy_port_that_comes_late_survives_a_spray_of_light_ones() {
        let spray = |lights: std::ops::Range<u16>, from| {
            lights.flat_map(move |light| {
                [light].into_iter().chain((light > from && light % 4 == 0).then_some(123))
            })
        };
        assert_eq!(
            detail(spray(1000..1800, 1400)).source_ports[0],
            (123, Volume { packets: 99, bytes: 891 })
        );
        let (port, volume) = detail(spray(1000..9000, 5000)).source_ports[0];
        assert!(port == 123 && volume.packets.abs_diff(999) < 50, "{port} {volume:?}");
    }
}
