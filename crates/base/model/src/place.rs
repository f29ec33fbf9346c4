//! Which shards count a row.
//!
//! A row has a home shard, which judges the row's own limit. A row that is too much for one shard is cut into equal
//! pieces, and each piece's hosts and subnets are counted and judged on that piece's shard.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ranges::{address_in, number};
use crate::{ShardId, subnet_of};

/// A row has at most two to this power of pieces.
const MOST_BITS: u8 = 12;
/// An IPv4 row this wide is cut from the start, by the next, since it can overload a shard before it is measured.
const WIDE_LEN: u8 = 13;
const WIDE_BITS: u8 = 8;

/// The shards of one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    row: IpNet,
    /// The shard that judges every target which is wider than a piece.
    pub home: ShardId,
    /// Each piece's shard, in order of address. A row that is not cut is one piece, on its home.
    pieces: Option<Arc<[ShardId]>>,
}

impl Place {
    pub fn whole(row: IpNet, home: ShardId) -> Self {
        Self { row, home, pieces: None }
    }

    /// The place of a row whose load is not known.
    pub fn by_hash(row: IpNet, shards: ShardId) -> Self {
        let whole = Self::whole(row, home_by_hash(&row.to_string(), shards));
        if Self::is_cut_by_default(row, shards) { whole.dealt(WIDE_BITS, shards) } else { whole }
    }

    pub(crate) fn is_cut_by_default(row: IpNet, shards: ShardId) -> bool {
        shards > 1 && row.addr().is_ipv4() && row.prefix_len() <= WIDE_LEN
    }

    /// The most bits by which a row can be cut, since no piece is narrower than a subnet.
    pub fn most_bits(row: IpNet) -> u8 {
        subnet_of(row.addr()).prefix_len().saturating_sub(row.prefix_len()).min(MOST_BITS)
    }

    /// Cuts the row by up to `bits`, and asks for the shard of each piece by its number.
    pub fn cut(&self, bits: u8, shard_of: impl FnMut(usize) -> ShardId) -> Self {
        let bits = bits.min(Self::most_bits(self.row));
        Self { pieces: (bits > 0).then(|| (0..1 << bits).map(shard_of).collect()), ..*self }
    }

    /// Cuts the row and deals its pieces out. Each round starts one shard further on, so that pools of addresses
    /// which begin at regular steps do not begin on one shard.
    pub fn dealt(&self, bits: u8, shards: ShardId) -> Self {
        let (home, shards) = (usize::from(self.home), usize::from(shards.max(1)));
        self.cut(bits, |piece| ((home + piece + piece / shards) % shards) as ShardId)
    }

    pub fn row(&self) -> IpNet {
        self.row
    }

    pub fn is_cut(&self) -> bool {
        self.pieces.is_some()
    }

    /// How many bits longer a piece's prefix is than the row's.
    pub fn bits(&self) -> u8 {
        self.pieces.as_ref().map_or(0, |pieces| pieces.len().trailing_zeros() as u8)
    }

    pub fn piece_len(&self) -> u8 {
        self.row.prefix_len() + self.bits()
    }

    /// The shard that counts one of the row's addresses.
    #[inline]
    pub fn shard_at(&self, address: IpAddr) -> ShardId {
        self.pieces.as_ref().map_or(self.home, |pieces| pieces[self.piece_at(address)])
    }

    /// The number of the piece that holds one of the row's addresses.
    #[inline]
    pub fn piece_at(&self, address: IpAddr) -> usize {
        let shift = self.row.max_prefix_len() - self.piece_len();
        number(address).unbounded_shr(shift.into()) as usize & ((1 << self.bits()) - 1)
    }

    /// The shard that judges one of the row's targets.
    pub fn shard_of(&self, target: IpNet) -> ShardId {
        if target.prefix_len() < self.piece_len() { self.home } else { self.shard_at(target.addr()) }
    }

    /// Each piece and its shard, in order.
    pub fn pieces(&self) -> impl Iterator<Item = (IpNet, ShardId)> {
        let shift = u32::from(self.row.max_prefix_len() - self.piece_len());
        (0..1_u128 << self.bits()).map(move |piece| {
            let first = number(self.row.network()) | piece.unbounded_shl(shift);
            let first = address_in(self.row, first);
            (IpNet::new_assert(first, self.piece_len()), self.shard_at(first))
        })
    }

    /// The home, and every shard that has a piece.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.listed().collect()
    }

    /// Whether it is a place of this row among so many shards. One that was read from a damaged plan need not be.
    pub(crate) fn fits(&self, row: IpNet, shards: ShardId) -> bool {
        let is_cut_evenly = |pieces: &Arc<[ShardId]>| {
            pieces.len().is_power_of_two() && (1..=Self::most_bits(row)).contains(&self.bits())
        };
        self.row == row
            && self.pieces.as_ref().is_none_or(is_cut_evenly)
            && self.listed().all(|shard| shard < shards)
    }

    fn listed(&self) -> impl Iterator<Item = ShardId> {
        self.pieces.iter().flat_map(|pieces| pieces.iter().copied()).chain([self.home])
    }
}

/// The shard with the highest hash of a name, so that a new shard takes only its own share.
pub(crate) fn home_by_hash(name: &str, shards: ShardId) -> ShardId {
    (0..shards).max_by_key(|shard| xxh3_64_with_seed(name.as_bytes(), u64::from(*shard))).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn net(text: &str) -> IpNet {
        text.parse().unwrap()
    }

    #[test]
    fn pieces_cover_their_row_and_hold_whole_subnets() {
        for (row, count) in [("10.0.0.0/11", 256), ("10.1.0.0/22", 4), ("10.1.1.0/25", 1), ("::/0", 256)] {
            let place = Place::whole(net(row), 3).dealt(8, 5);
            let pieces: Vec<_> = place.pieces().map(|(piece, _)| piece).collect();
            assert_eq!((pieces.len(), IpNet::aggregate(&pieces)), (count, vec![net(row)]));
            assert!(place.pieces().all(|(piece, shard)| place.shard_at(piece.broadcast()) == shard));
        }
    }

    #[test]
    fn a_target_that_is_wider_than_a_piece_is_judged_at_home() {
        let place = Place::whole(net("10.0.0.0/16"), 9).cut(2, |piece| piece as ShardId);
        let targets = ["10.0.200.7/32", "10.0.64.0/18", "10.0.128.0/17", "10.0.0.0/16"];
        assert_eq!(targets.map(|target| place.shard_of(net(target))), [3, 1, 9, 9]);
    }

    #[test]
    fn dealing_is_even_also_when_only_every_eighth_piece_is_in_use() {
        let place = Place::whole(net("10.0.0.0/11"), 2).dealt(8, 8);
        for step in [1, 8] {
            let on = |shard| place.pieces().step_by(step).filter(|(_, its)| *its == shard).count();
            assert!((0..8).all(|shard| on(shard) == 32 / step));
        }
    }
}
