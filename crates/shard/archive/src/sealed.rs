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
/// The value is followed by an addition.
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

pub(crate) fn unseal_extended<T: DeserializeOwned, A: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, A), Error> {
    unseal(bytes)
}

/// Any addition after the value is left unread.
pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match bytes.split_last_chunk().filter(|(sealed, sum)| xxh3_64(sealed).to_le_bytes() == **sum) {
        Some(([PLAIN | EXTENDED, value @ ..], _)) => postcard::from_bytes(value).map_err(|_| Error::Damaged),
        _ => Err(Error::Damaged),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extended_record_opens_with_its_addition_or_without() {
        assert_eq!(unseal(&seal_extended(&7u8, &9u64)).ok(), Some(7u8));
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
