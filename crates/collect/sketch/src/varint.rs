//! Integers of one to nine bytes whose first byte tells the length, in unary in its low bits.
//!
//! Lengths in a block vary at random, so a decoder that branches on each byte, as LEB128's does, mostly
//! waits on mispredictions. This one has no branch that depends on the length.

use std::hint::select_unpredictable;

#[inline]
pub(crate) fn put(out: &mut Vec<u8>, value: u64) {
    if value >> 56 != 0 {
        out.push(0);
        return out.extend_from_slice(&value.to_le_bytes());
    }
    put_word(out, spell(value));
}

/// The counterpart of [`take_or`].
#[inline]
pub(crate) fn put_if(out: &mut Vec<u8>, is_wanted: bool, value: u64) {
    let before = out.len();
    put(out, value);
    out.truncate(select_unpredictable(is_wanted, usize::MAX, before));
}

/// A value under 2^56 as a little-endian word, and how many of that word's bytes it takes.
#[inline]
pub(crate) fn spell(value: u64) -> (u64, u32) {
    // For a length of up to 63 bits this divides by seven.
    let extra = (value | 1).ilog2() * 37 / 256;
    ((value << 1 | 1) << extra, extra + 1)
}

#[inline]
pub(crate) fn put_word(out: &mut Vec<u8>, (word, length): (u64, u32)) {
    let end = out.len() + length as usize;
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(end);
}

/// Makes odd the integer under 2^56 with which `spelled` starts.
#[inline]
pub(crate) fn set_lowest_bit(spelled: &mut [u8]) {
    let bit = spelled[0].trailing_zeros() + 1;
    spelled[bit as usize / 8] |= 1 << (bit % 8);
}

#[inline(always)]
pub(crate) fn take(input: &mut &[u8]) -> Option<u64> {
    let word = u64::from_le_bytes(match input.first_chunk() {
        Some(word) => *word,
        None => padded(input),
    });
    if word as u8 == 0 {
        let (value, rest) = input.get(1..)?.split_first_chunk()?;
        *input = rest;
        return Some(u64::from_le_bytes(*value));
    }
    let length = word.trailing_zeros() + 1;
    *input = input.get(length as usize..)?;
    Some(word >> length & ((1 << (7 * length)) - 1))
}

#[cold]
fn padded(input: &[u8]) -> [u8; 8] {
    std::array::from_fn(|at| input.get(at).copied().unwrap_or(0))
}

/// The next integer if it `is_there`, and else `default`. Which of the two may vary at random too.
#[inline(always)]
pub(crate) fn take_or(input: &mut &[u8], is_there: bool, default: u64) -> Option<u64> {
    let mut rest = *input;
    match take(&mut rest) {
        Some(value) => {
            *input = &input[select_unpredictable(is_there, input.len() - rest.len(), 0)..];
            Some(select_unpredictable(is_there, value, default))
        }
        None => (!is_there).then_some(default),
    }
}

/// The greatest common divisor. That of zero and another number is the other.
pub(crate) fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_length_comes_back_and_a_cut_one_does_not() {
        for value in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            super::put(&mut bytes, value);
            let mut input = &bytes[..];
            assert_eq!((super::take(&mut input), input.len()), (Some(value), 0));
            assert_eq!(super::take(&mut &bytes[..bytes.len() - 1]), None);
        }
    }
}
