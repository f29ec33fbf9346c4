//! Which shards count a row.
//!
//! A row has a home shard, which judges the row's own limit. A row that is too much for one shard is cut into equal
//! pieces, and each piece's hosts and subnets are counted and judged on that piece's shard.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::v060::model::{ShardId, subnet_of};

/// A row has at most two to this power of pieces.
const MOST_BITS: u8 = 12;
/// An IPv4 row this wide is cut from the start, by the next, since it can overload a shard before it is measured.
const WIDE_LEN: u8 = 13;
const WIDE_BITS: u8 = 8;

/// The shards of one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    row: IpNet,
    /// The shard that judges every target which is wider than a piece.
    pub(crate) home: ShardId,
    /// Each piece's shard, in order of address. A row that is not cut is one piece, on its home.
    pieces: Option<Arc<[ShardId]>>,
}

impl Place {
    pub(crate) fn whole(row: IpNet, home: ShardId) -> Self {
        Self { row, home, pieces: None }
    }

    /// The place of a row whose load is not known.
    pub(crate) fn by_hash(row: IpNet, shards: ShardId) -> Self {
        let whole = Self::whole(row, home_by_hash(&row.to_string(), shards));
        if Self::is_cut_by_default(row, shards) { whole.dealt(WIDE_BITS, shards) } else { whole }
    }

    pub(crate) fn is_cut_by_default(row: IpNet, shards: ShardId) -> bool {
        shards > 1 && row.addr().is_ipv4() && row.prefix_len() <= WIDE_LEN
    }

    /// The most bits by which a row can be cut, since no piece is narrower than a subnet.
    pub(crate) fn most_bits(row: IpNet) -> u8 {
        subnet_of(row.addr()).prefix_len().saturating_sub(row.prefix_len()).min(MOST_BITS)
    }

    /// Cuts the row by up to `bits`, and asks for the shard of each piece by its number.
    pub(crate) fn cut(&self, bits: u8, shard_of: impl FnMut(usize) -> ShardId) -> Self {
        let bits = bits.min(Self::most_bits(self.row));
        Self { pieces: (bits > 0).then(|| (0..1 << bits).map(shard_of).collect()), ..*self }
    }

    /// Cuts the row and deals its pieces out. Each round starts one shard further on, so that pools of addresses
    /// which begin at regular steps do not begin on one shard.
    pub(crate) fn dealt(&self, bits: u8, shards: ShardId) -> Self {
        let (home, shards) = (usize::from(self.home), usize::from(shards.max(1)));
        self.cut(bits, |piece| ((home + piece + piece / shards) % shards) as ShardId)
    }

    pub(crate) fn row(&self) -> IpNet {
        self.row
    }

    pub(crate) fn is_cut(&self) -> bool {
        self.pieces.is_some()
    }

    /// How many bits longer a piece's prefix is than the row's.
    pub(crate) fn bits(&self) -> u8 {
        self.pieces.as_ref().map_or(0, |pieces| pieces.len().trailing_zeros() as u8)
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
