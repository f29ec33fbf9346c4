//! How clues travel. Every router's go to every replica twenty times a second, so a hash takes eight plain bytes, and a stamp says
//! only how much later it is than the one before.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::dual::Stamp;

#[derive(Serialize, Deserialize)]
struct Hash(#[serde(with = "postcard::fixint::le")] u64);

#[derive(Serialize, Deserialize)]
enum Step {
    Later(i32),
    Whole(Stamp),
}

fn clock(stamp: Stamp) -> u32 {
    let (Stamp::Uptime(clock, _) | Stamp::Unix(clock) | Stamp::Agent(_, clock) | Stamp::Header(clock)) =
        stamp;
    clock
}

fn later(stamp: Stamp, by: i32) -> Stamp {
    let on = |clock: u32| clock.wrapping_add_signed(by);
    match stamp {
        Stamp::Uptime(ms, unix) => Stamp::Uptime(on(ms), unix.map(|(earliest, doubt)| (on(earliest), doubt))),
        Stamp::Unix(ms) => Stamp::Unix(on(ms)),
        Stamp::Agent(agent, ms) => Stamp::Agent(agent, on(ms)),
        Stamp::Header(second) => Stamp::Header(on(second)),
    }
}

pub(crate) mod hashes {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(hashes: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(hashes.iter().copied().map(Hash))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<SmallVec<[u64; 2]>, D::Error> {
        Ok(SmallVec::<[Hash; 2]>::deserialize(deserializer)?.iter().map(|it| it.0).collect())
    }
}

pub(crate) mod stamped {
    use super::*;

    const FIRST: Stamp = Stamp::Header(0);

    pub(crate) fn serialize<S: Serializer>(all: &[(u64, Stamp)], serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = FIRST;
        serializer.collect_seq(all.iter().map(|&(hash, stamp)| {
            let before = std::mem::replace(&mut last, stamp);
            let by = clock(stamp).wrapping_sub(clock(before)).cast_signed();
            (Hash(hash), if later(before, by) == stamp { Step::Later(by) } else { Step::Whole(stamp) })
        }))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, All: FromIterator<(u64, Stamp)>>(
        deserializer: D,
    ) -> Result<All, D::Error> {
        let mut last = FIRST;
        let unpack = |(Hash(hash), step): &(Hash, Step)| {
            last = match *step {
                Step::Later(by) => later(last, by),
                Step::Whole(stamp) => stamp,
            };
            (*hash, last)
        };
        Ok(SmallVec::<[(Hash, Step); 6]>::deserialize(deserializer)?.iter().map(unpack).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Singles(#[serde(with = "stamped")] Vec<(u64, Stamp)>);

    #[test]
    fn stamps_come_back_as_they_were_and_take_two_bytes_if_they_are_alike() {
        let uptime = |ms: u32, boot: u32| Stamp::Uptime(ms, Some((ms.wrapping_add(boot), 50)));
        let bytes = |stamps: &[Stamp]| {
            let singles = Singles(stamps.iter().map(|it| (u64::MAX, *it)).collect());
            let bytes = postcard::to_stdvec(&singles).unwrap();
            assert_eq!(postcard::from_bytes::<Singles>(&bytes).unwrap(), singles);
            bytes.len()
        };
        assert_eq!(
            bytes(&[uptime(u32::MAX, 9), uptime(20, 9), uptime(3, 9)]) - bytes(&[uptime(u32::MAX, 9)]),
            20
        );
        bytes(&[
            Stamp::Header(7),
            uptime(5, 9),
            uptime(5, 8),
            Stamp::Agent(1, 5),
            Stamp::Agent(2, 6),
            Stamp::Unix(5),
            Stamp::Uptime(5, None),
        ]);
    }
}
