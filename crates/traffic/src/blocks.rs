//! The filters that the simulated routers obey.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;

use floodwall_model::{ClassSet, Time};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::packet::Packet;

/// A filter at the edge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub target: IpNet,
    pub classes: ClassSet,
    pub except: Vec<IpNet>,
    /// Packets from before this passed, however late their records are exported.
    pub installed_at: Time,
}

/// Blocks, indexed so that a packet costs one lookup for each prefix length in use.
#[derive(Debug, Default)]
pub struct Blocks {
    by_network: HashMap<(u128, u8), Block, FixedState>,
    /// The numbers of host bits in use, ascending.
    host_bits: Vec<u8>,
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
    /// The target of the narrowest block that drops this packet.
    #[inline]
    pub(crate) fn dropping(&self, packet: &Packet, at: Time) -> Option<IpNet> {
        self.host_bits.iter().find_map(|host_bits| {
            let block = self.by_network.get(&key(packet.dst, *host_bits))?;
            let drops = block.installed_at <= at
                && block.classes.contains(packet.class)
                && !block.except.iter().any(|spared| spared.contains(&packet.dst));
            drops.then_some(block.target)
        })
    }
}

impl FromIterator<Block> for Blocks {
    fn from_iter<I: IntoIterator<Item = Block>>(blocks: I) -> Self {
        let keyed = |block: Block| {
            (key(block.target.addr(), block.target.max_prefix_len() - block.target.prefix_len()), block)
        };
        let by_network: HashMap<_, _, _> = blocks.into_iter().map(keyed).collect();
        let host_bits: BTreeSet<u8> = by_network.keys().map(|(_, host_bits)| *host_bits).collect();
        Self { by_network, host_bits: host_bits.into_iter().collect() }
    }
}
