//! The envelope of everything that the archive stores: a format byte, the value, and a checksum of both.
//!
//! The database checks its own pages only when it recovers from a crash, and a minute's bytes also pass from
//! replica to replica, so each record carries its own proof.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

const PLAIN: u8 = 1;
/// The value is followed by an addition. Version 0.1.0 wrote the same values without one.
const EXTENDED: u8 = 2;

fn seal_as(format: u8, value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(value, vec![format]).expect("writing to memory cannot fail");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

pub(crate) fn seal(value: &impl Serialize) -> Bytes {
    seal_as(PLAIN, value)
}

pub(crate) fn seal_extended(value: &impl Serialize, addition: &impl Serialize) -> Bytes {
    seal_as(EXTENDED, &(value, addition))
}

/// A plain record has the default addition.
pub(crate) fn unseal_extended<T: DeserializeOwned, A: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Result<(T, A), Error> {
    let whole = bytes.split_last_chunk().filter(|(sealed, sum)| xxh3_64(sealed).to_le_bytes() == **sum);
    let decoded = match whole {
        Some(([PLAIN, value @ ..], _)) => postcard::from_bytes(value).map(|value| (value, A::default())).ok(),
        Some(([EXTENDED, both @ ..], _)) => postcard::from_bytes(both).ok(),
        _ => None,
    };
    decoded.ok_or(Error::Damaged)
}

pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    unseal_extended(bytes).map(|(value, ())| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_from_before_an_addition_opens_with_the_default_one() {
        assert_eq!(unseal_extended(&seal(&7u8)).ok(), Some((7u8, 0u64)));
        assert_eq!(unseal_extended(&seal_extended(&7u8, &9u64)).ok(), Some((7u8, 9u64)));
    }

    #[test]
    fn any_flipped_bit_or_cut_is_noticed() {
        let sealed = seal(&("acme", 7u64));
        assert_eq!(unseal::<(String, u64)>(&sealed).unwrap(), ("acme".to_owned(), 7));
        for index in 0..sealed.len() {
            assert!(unseal::<(String, u64)>(&sealed[..index]).is_err());
            for bit in 0..8 {
                let mut flipped = sealed.to_vec();
                flipped[index] ^= 1 << bit;
                assert!(unseal::<(String, u64)>(&flipped).is_err());
            }
        }
    }
}
