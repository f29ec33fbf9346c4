//! A radix sort that looks only at the bits in which the keys differ.
//!
//! A network's addresses mostly share their first bits, so two or three passes are usual.

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;
/// Below this many items, counting the digits costs more than comparing the keys.
const RADIX_FROM: usize = 512;
const DIGIT_BITS: u32 = 11;

/// `buffer` only grows, so that sorts of all sizes can share it.
#[inline]
pub(crate) fn sort<T: Copy + Default>(items: &mut [T], buffer: &mut Vec<T>, key: impl Fn(&T) -> u64) {
    if items.len() < RADIX_FROM {
        return items.sort_unstable_by_key(key);
    }
    let first = key(&items[0]);
    let mut differing = items.iter().fold(0, |bits, item| bits | (key(item) ^ first));
    buffer.resize(buffer.len().max(items.len()), T::default());
    let (mut other, mut items, mut is_in_buffer) = (&mut buffer[..items.len()], items, false);
    while differing != 0 {
        let shift = differing.trailing_zeros();
        differing &= u64::MAX.unbounded_shl(shift + DIGIT_BITS);
        let digit = |item: &T| (key(item) >> shift) as usize % (1 << DIGIT_BITS);
        let mut starts = [0u32; 1 << DIGIT_BITS];
        items.iter().for_each(|item| starts[digit(item)] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for item in items.iter() {
            let start = &mut starts[digit(item)];
            // No processor follows so many streams by itself.
            prefetch_index(&*other, *start as usize + 1 + CACHE_LINE / size_of::<T>());
            other[*start as usize] = *item;
            *start += 1;
        }
        (items, other, is_in_buffer) = (other, items, !is_in_buffer);
    }
    if is_in_buffer {
        other.copy_from_slice(items);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_that_differ_in_any_bits_come_out_in_order(
            keys in prop::collection::vec(any::<u64>(), 0..3 * RADIX_FROM),
            mask in any::<[u64; 2]>(),
            shared_bits in 0..64u32,
        ) {
            let mut keys: Vec<_> = keys.iter().map(|key| key & (mask[0] & mask[1]) >> shared_bits).collect();
            let mut expected = keys.clone();
            expected.sort_unstable();
            sort(&mut keys, &mut vec![7; RADIX_FROM * 2], |key| *key);
            prop_assert_eq!(keys, expected);
        }
    }
}
