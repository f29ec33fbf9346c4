//! A sample's share of one second, in 32 bits.
//!
//! Nearly every record is a few packets at one of a few sampling rates. Such a record fits beside its address in a
//! sort key, so a tick of IPv4 traffic takes eight bytes a record.

use floodwall_model::Count;

use crate::{Kind, Sample, Tally};

/// From the top: 5 bits of kind, and one that marks a large piece. The other 26 are then the index of its
/// tally. In a small piece they are a rate's slot, and one record's packets and bytes before scaling.
#[derive(Clone, Copy)]
pub(crate) struct Piece(pub(crate) u32);

pub(crate) const KIND_SHIFT: u32 = 27;
const LARGE: u32 = 1 << 26;
pub(crate) const RATE_SLOTS: usize = 16;
pub(crate) const PACKET_BITS: u32 = 6;
pub(crate) const BYTE_BITS: u32 = 16;

impl Piece {
    #[inline]
    pub(crate) fn kind(self) -> Kind {
        Kind::from_index((self.0 >> KIND_SHIFT) as usize)
    }
}

/// What pieces refer to. Small ones stay good until the rates are forgotten, and large ones for one batch.
#[derive(Default)]
pub(crate) struct Amounts {
    /// Zero marks a free slot.
    rates: [u32; RATE_SLOTS],
    /// The slot of the last piece, which is nearly always that of the next.
    slot: usize,
    large: Vec<Tally>,
}

impl Amounts {
    #[inline(always)]
    pub(crate) fn small(&mut self, kind: Kind, sample: &Sample) -> Option<Piece> {
        if sample.packets >> PACKET_BITS | sample.bytes >> BYTE_BITS != 0 || sample.rate == 0 {
            return None;
        }
        if self.rates[self.slot % RATE_SLOTS] != sample.rate {
            self.slot = self.rates.iter().position(|rate| *rate == sample.rate || *rate == 0)?;
            self.rates[self.slot] = sample.rate;
        }
        let amounts =
            ((self.slot as u32) << PACKET_BITS | sample.packets as u32) << BYTE_BITS | sample.bytes as u32;
        Some(Piece((kind.index() as u32) << KIND_SHIFT | amounts))
    }

    pub(crate) fn large(&mut self, kind: Kind, tally: Tally) -> Piece {
        self.large.push(tally);
        Piece((kind.index() as u32) << KIND_SHIFT | LARGE | (self.large.len() as u32 - 1))
    }

    #[inline]
    pub(crate) fn tally(&self, Piece(bits): Piece) -> Tally {
        if bits & LARGE != 0 {
            return self.large[(bits % LARGE) as usize];
        }
        let rate = u64::from(self.rates[(bits >> (PACKET_BITS + BYTE_BITS)) as usize % RATE_SLOTS]);
        let (samples, bytes) = ((bits >> BYTE_BITS) % (1 << PACKET_BITS), bits % (1 << BYTE_BITS));
        let (samples, bytes) = (u64::from(samples), u64::from(bytes));
        Tally { count: Count { records: 1, packets: samples * rate, bytes: bytes * rate }, samples }
    }

    /// The packets and bytes of a small piece.
    #[inline]
    pub(crate) fn small_volume(&self, piece: Piece) -> Option<[f32; 2]> {
        let count = (piece.0 & LARGE == 0).then(|| self.tally(piece).count)?;
        Some([count.packets, count.bytes].map(|amount| amount as i64 as f32))
    }

    /// The packets in the lightest sample that a small piece can have.
    pub(crate) fn lowest_rate(&self) -> Option<u32> {
        self.rates.into_iter().filter(|rate| *rate != 0).min()
    }

    pub(crate) fn has_free_slot(&self) -> bool {
        self.rates.contains(&0)
    }

    pub(crate) fn forget_large(&mut self) {
        self.large.clear();
    }
}
