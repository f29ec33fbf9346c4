//! Adds up a tick's backfilled records that differ only in their amounts.

use floodwall_model::Print;
use floodwall_wire::alarm::{Sum, Tag};

use super::address::Address;
use super::outgoing::Outgoing;
use super::record::Record;
use super::routes::Route;
use crate::combiner::Combiner;

/// Routes are looked up this many at a time.
const BATCH: usize = 256;

/// A host, the number of a run, and a sum's tag, age, lag and length.
type Key<A> = (A, u32, u64);

pub(super) struct Sums<A>(Combiner<Key<A>, ([i64; 2], Print)>);

impl<A> Default for Sums<A> {
    fn default() -> Self {
        Self(Combiner::default())
    }
}

impl<A: Address> Sums<A> {
    #[inline(always)]
    pub(super) fn add(&mut self, record: &Record<A>, run: u32, age: i16) {
        let times = u32::from(age.cast_unsigned()) << 16 | u32::from(record.lag.cast_unsigned());
        let fields = (u64::from(record.tag.0) << 32 | u64::from(times)) << 16 | u64::from(record.length);
        let (sum, print) = self.0.entry((record.host, run, fields));
        *print = print.and(record.print);
        *sum = [sum[0].saturating_add(record.amounts[0]), sum[1].saturating_add(record.amounts[1])];
    }

    /// Gives out each sum, with its run and its route. `found` is only a buffer.
    #[inline]
    pub(super) fn write(
        &mut self,
        found: &mut Vec<(Route, u32)>,
        out: &mut Outgoing,
        mut each: impl FnMut(u32, Sum<A>, Route, &mut Outgoing),
    ) {
        for sums in self.0.entries().chunks(BATCH) {
            out.routes.all.find(sums, |((host, ..), _)| (*host).into(), found);
            for (((host, run, fields), ([packets, bytes], print)), (route, _)) in
                sums.iter().copied().zip(&*found)
            {
                let (tag, age, lag) =
                    (Tag((fields >> 48) as u8), (fields >> 32) as i16, (fields >> 16) as i16);
                let (length, packets, bytes) = (fields as u16, packets as u64, bytes as u64);
                each(run, Sum { host, tag, age, lag, length, packets, bytes, print }, *route, out);
            }
        }
        self.0.clear();
    }
}
