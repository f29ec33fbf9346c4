//! The filters that the simulated routers obey.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Selector, Time};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::packet::Packet;

/// All that a filter drops at one moment.
pub type Matches = Arc<[Selector]>;

/// A filter at the edge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub target: IpNet,
    pub except: Vec<IpNet>,
    /// What it has matched, each from its time on. A packet meets the matches of its own moment, however late it is exported.
    pub matched: Vec<(Time, Matches)>,
}

/// Most packets are let through by one bit, that of their subnet, in a table of two to the power of this many.
const SUBNET_BITS: u32 = 16;

/// Blocks, indexed so that a packet near one costs a lookup for each prefix length in use.
#[derive(Debug, Default)]
pub struct Blocks {
    pub(crate) all: Vec<Block>,
    /// Their places in `all`.
    by_network: HashMap<(u128, u8), u32, FixedState>,
    /// The numbers of host bits in use, ascending.
    host_bits: Vec<u8>,
    /// It may be empty if there is no block.
    subnets: Vec<u64>,
}

/// The number of an address's /24 or /48.
#[inline]
fn subnet(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => (address.to_bits() >> 8).into(),
        IpAddr::V6(address) => (address.to_bits() >> 80) as u64,
    }
}

/// A subnet's word in the table, and its bit there.
#[inline]
fn bit_of(subnet: u64) -> (usize, u64) {
    let hash = subnet.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SUBNET_BITS);
    (hash as usize / 64, 1 << (hash % 64))
}

#[inline]
fn key(address: IpAddr, host_bits: u8) -> (u128, u8) {
    let bits = match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
        IpAddr::V6(address) => address.to_bits(),
    };
    (bits.unbounded_shr(host_bits.into()), host_bits)
}

impl Blocks {
    /// The place of the narrowest block that drops this packet.
    #[inline]
    pub(crate) fn dropping(&self, packet: &Packet, at: Time) -> Option<usize> {
        let (word, bit) = bit_of(subnet(packet.dst));
        if self.subnets.get(word)? & bit == 0 {
            return None;
        }
        self.host_bits.iter().find_map(|host_bits| {
            let place = *self.by_network.get(&key(packet.dst, *host_bits))? as usize;
            let block = &self.all[place];
            let ((_, matches), headers) =
                (block.matched.iter().rfind(|(since, _)| *since <= at)?, packet.headers());
            let drops = matches.iter().any(|it| it.hits(&headers))
                && !block.except.iter().any(|spared| spared.contains(&packet.dst));
            drops.then_some(place)
        })
    }
}

impl FromIterator<Block> for Blocks {
    fn from_iter<I: IntoIterator<Item = Block>>(blocks: I) -> Self {
        let all: Vec<Block> = blocks.into_iter().collect();
        let keys =
            all.iter().map(|it| key(it.target.addr(), it.target.max_prefix_len() - it.target.prefix_len()));
        let by_network: HashMap<_, _, _> = keys.zip(0..).collect();
        let host_bits: BTreeSet<u8> = by_network.keys().map(|(_, host_bits)| *host_bits).collect();
        let mut subnets = vec![0; (1 << SUBNET_BITS) / 64];
        for Block { target, .. } in &all {
            let (first, last) = (subnet(target.network()), subnet(target.broadcast()));
            match last - first < 1 << (SUBNET_BITS - 2) {
                true => (first..=last).map(bit_of).for_each(|(word, bit)| subnets[word] |= bit),
                false => subnets.fill(u64::MAX),
            }
        }
        Self { all, by_network, host_bits: host_bits.into_iter().collect(), subnets }
    }
}
