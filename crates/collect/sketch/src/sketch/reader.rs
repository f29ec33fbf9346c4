//! Decodes one family of a sketch, an entry at a time.

use std::hint::select_unpredictable;
use std::marker::PhantomData;

use floodwall_model::Count;

use super::{
    ADDRESS, FLOOR_BITS, Key, LONE_SUBNET, MORE_LINES, MORE_RECORDS, OTHER, RECORDS_SHIFT, Sketch, floor_step,
};
use crate::address::Address;
use crate::units::Multiplier;
use crate::varint::{take, take_or};

/// For each entry, call `key`, `counts` and `advance`. Any of them gives `None` at the end, or at damage.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a, A> {
    input: &'a [u8],
    /// Of the present entry.
    pub(super) subnet: u64,
    form: u64,
    multiplier: Multiplier<'a>,
    sketch: &'a Sketch,
    family: PhantomData<A>,
}

impl<'a, A: Address> Reader<'a, A> {
    pub(super) fn new(sketch: &'a Sketch) -> Option<Self> {
        let (input, multiplier) = (&sketch.families[A::FAMILY][..], sketch.layout.units.multiplier());
        let mut reader = Self { input, subnet: 0, form: 0, multiplier, sketch, family: PhantomData };
        reader.advance().map(|()| reader)
    }

    #[inline(always)]
    pub(super) fn advance(&mut self) -> Option<()> {
        let step = take(&mut self.input)?;
        (self.subnet, self.form) = (self.subnet.wrapping_add(step >> 2) % (1 << A::SUBNET_BITS), step & 3);
        Some(())
    }

    #[inline(always)]
    pub(super) fn key(&mut self) -> Option<Key<A>> {
        if self.form < ADDRESS {
            return Some(Key { address: A::first_of(self.subnet), len: A::SUBNET_BITS });
        }
        let address = A::take_host(self.subnet, &mut self.input)?;
        Some(Key { address, len: if self.form == OTHER { *self.input.split_off_first()? } else { A::BITS } })
    }

    /// Hands over each class's number and count. Returns their sum, and the floor of a key with this `len`.
    #[inline(always)]
    pub(super) fn counts(&mut self, len: u8, mut each: impl FnMut(usize, Count)) -> Option<(Count, Count)> {
        let (input, mut sum) = (&mut self.input, Count::ZERO);
        loop {
            let head = *input.split_off_first()?;
            let few = u64::from(head >> RECORDS_SHIFT);
            let records = take_or(input, few == MORE_RECORDS, few)?;
            let count = self.multiplier.count(records, [take(input)?, take(input)?]);
            each(usize::from(head % MORE_LINES), count);
            sum += count;
            if head & MORE_LINES == 0 {
                break;
            }
        }
        let floor = if self.form == LONE_SUBNET || self.form == ADDRESS || len == Key::<A>::LISTED {
            sum
        } else if self.sketch.layout.has_exact_floors {
            Count { records: take(input)?, packets: take(input)?, bytes: take(input)? }
        } else {
            let code;
            (code, *input) = input.split_first_chunk()?;
            floor_of(u16::from_le_bytes(*code), sum).zip(self.sketch.floor, u64::min)
        };
        Some((sum, select_unpredictable(len == Key::<A>::LISTED, Count::ZERO, floor)))
    }
}

#[inline(always)]
fn floor_of(code: u16, sum: Count) -> Count {
    let steps = |unit: u32| u64::from(code >> (unit * FLOOR_BITS)) % (1 << FLOOR_BITS) + 1;
    let steps = Count { records: steps(0), packets: steps(1), bytes: steps(2) };
    steps.zip(sum, |steps, sum| steps.saturating_mul(floor_step(sum)).min(sum))
}
