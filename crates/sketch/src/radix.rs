//! A radix sort that looks only at the bits in which the keys differ.
//!
//! A network's addresses mostly share their first bits, so three passes are usual and four are the most.

/// Below this many keys, counting the digits costs more than comparing the keys.
const RADIX_FROM: usize = 256;
const WIDEST_DIGIT: u32 = 10;

/// Sorts keys by all but their `lowest` bits. `other` is only a buffer.
pub(crate) fn sort_by_bits_from(lowest: u32, keys: &mut Vec<u64>, other: &mut Vec<u64>) {
    if keys.len() < RADIX_FROM {
        return keys.sort_unstable();
    }
    let differing = keys.iter().fold(0, |bits, key| bits | (key ^ keys[0])) >> lowest;
    let bits = u64::BITS - differing.leading_zeros();
    let passes = bits.div_ceil(WIDEST_DIGIT);
    other.resize(keys.len(), 0);
    for pass in 0..passes {
        let width = bits.div_ceil(passes);
        let digit = |key: u64| (key >> (lowest + pass * width)) as usize % (1 << width) % (1 << WIDEST_DIGIT);
        let mut starts = [0u32; 1 << WIDEST_DIGIT];
        keys.iter().for_each(|key| starts[digit(*key)] += 1);
        starts[..1 << width].iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for key in keys.iter() {
            let start = &mut starts[digit(*key)];
            other[*start as usize] = *key;
            *start += 1;
        }
        std::mem::swap(keys, other);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_that_differ_in_any_number_of_bits_come_out_in_order(
            keys in prop::collection::vec(any::<u64>(), 0..3 * RADIX_FROM),
            shared_bits in 0..=37u32,
        ) {
            let mut keys: Vec<_> = keys.iter().map(|key| key >> shared_bits | !(u64::MAX >> shared_bits)).collect();
            let mut expected = keys.clone();
            expected.sort_unstable();
            sort_by_bits_from(27, &mut keys, &mut vec![7; RADIX_FROM * 2]);
            prop_assert!(keys.is_sorted_by_key(|key| key >> 27));
            keys.sort_unstable();
            prop_assert_eq!(keys, expected);
        }
    }
}
