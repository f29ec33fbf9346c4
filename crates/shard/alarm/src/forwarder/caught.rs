//! Adds up a tick's records that are inside targets, if they differ only in their amounts.
//!
//! A large flood's thousands of records so become a few, before they cost an attribution, a total or a sign.

use floodwall_model::Print;
use floodwall_model::chance::Samples;
use floodwall_wire::alarm::Tag;

use super::address::Address;
use super::record::Record;
use super::targets::Finding;
use crate::combiner::Combiner;

/// Some such records, added up.
#[derive(Clone, Copy)]
pub(super) struct Heap<A> {
    pub(super) record: Record<A>,
    /// That of their bytes as [`Samples`], before scaling.
    pub(super) squares: f64,
    pub(super) finding: Finding,
}

/// A heap's amounts, squares, finding and print.
type Sums = ([i64; 2], f64, Finding, Print);

/// Keyed by a host, and a record's origin, tag, lag and length.
pub(super) struct Caught<A>(Combiner<(A, u64), Sums>);

impl<A: Address> Caught<A> {
    pub(super) fn new() -> Self {
        Self(Combiner::default())
    }

    /// `finding` must be the same throughout a tick for one host and class.
    #[inline(always)]
    pub(super) fn add(&mut self, record: &Record<A>, tag: Tag, finding: Finding) {
        let times = u32::from(record.lag.cast_unsigned()) << 16 | u32::from(record.length);
        let fields = (u64::from(record.origin) << 8 | u64::from(tag.0)) << 32 | u64::from(times);
        let (sum, squares, found, print) = self.0.entry((record.host, fields));
        *sum = [sum[0].saturating_add(record.amounts[0]), sum[1].saturating_add(record.amounts[1])];
        (*squares, *found, *print) = (*squares + squares_of(record), finding, print.and(record.print));
    }

    /// In batches of so many.
    pub(super) fn batches(&self, len: usize) -> impl Iterator<Item = impl Iterator<Item = Heap<A>> + Clone> {
        self.0.entries().chunks(len).map(|entries| {
            entries.iter().map(|&((host, fields), (amounts, squares, finding, print))| {
                let (origin, tag) = ((fields >> 40) as u16, Tag((fields >> 32) as u8));
                let (lag, length) = ((fields >> 16) as i16, fields as u16);
                Heap { record: Record { host, origin, amounts, lag, length, tag, print }, squares, finding }
            })
        })
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

/// See [`Heap::squares`].
#[inline(always)]
pub(super) fn squares_of<A>(record: &Record<A>) -> f64 {
    Samples::of_bytes(record.amounts[1] as f64, record.amounts[0] as f64, 1.0).squares
}
