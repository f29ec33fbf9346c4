//! Finds what is still sound in a file that has been set aside.
//!
//! One bad page can keep the database from opening the file, or from reaching most of it, and the siblings' files may have
//! bad pages too. So the file is read page by page, without the database. Each minute proves itself by its checksum, and
//! never changes, so a copy on a page that was no longer in use is as good as any.
//!
//! A leaf starts on a page, and may take several. It has a type, a spare byte and a count of entries, then the end of each
//! value unless their length is fixed, then the keys, and then the values.

use floodwall_model::{Epoch, Time};
use redb::StorageBackend;

use crate::minute::Minute;

const PAGE: usize = 4096;
const LEAF: u8 = 1;
/// No value is this long, so a page that says so is no leaf.
const MOST_BYTES: u32 = 1 << 30;

pub(crate) enum Find {
    Minute(Epoch, Vec<u8>),
    Superseded(Vec<Epoch>),
}

pub(crate) struct Salvage {
    file: Box<dyn StorageBackend>,
    length: u64,
    next_page: u64,
    /// The file has no minute from after this.
    pub(crate) began_at: Time,
}

impl Salvage {
    pub(crate) fn new(file: Box<dyn StorageBackend>, now: Time) -> Self {
        Self { length: file.len().unwrap_or(0), file, next_page: 0, began_at: now }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next_page >= self.length
    }

    /// What the next page holds. One that cannot be read holds nothing.
    pub(crate) fn read_page(&mut self, is_wanted: impl Fn(Epoch) -> bool) -> Vec<Find> {
        let at = self.next_page;
        self.next_page += PAGE as u64;
        let page = self.read(at, PAGE).unwrap_or_default();
        let [LEAF, _, low, high, rest @ ..] = &page[..] else { return Vec::new() };
        let count = usize::from(u16::from_le_bytes([*low, *high]));
        if let Some(starts) = starts_in(rest, count) {
            return vec![Find::Superseded(starts)];
        }
        let Some((ends, keys)) = rest.split_at_checked(4 * count) else { return Vec::new() };
        let ends = ends.as_chunks().0.iter().map(|end| u32::from_le_bytes(*end));
        let mut begin = 4 + 12 * count as u32;
        let minute = |(start, end): (Epoch, u32)| {
            let begin = std::mem::replace(&mut begin, end);
            let length = end.checked_sub(begin).filter(|length| *length < MOST_BYTES && is_wanted(start))?;
            let value = self.read(at + u64::from(begin), length as usize)?;
            // Other tables have such keys too.
            Minute::decode(start, &value).and_then(|minute| minute.summary()).ok()?;
            Some(Find::Minute(start, value))
        };
        keys_in(keys).zip(ends).filter(|_| keys.len() >= 8 * count).filter_map(minute).collect()
    }

    fn read(&self, at: u64, length: usize) -> Option<Vec<u8>> {
        let mut bytes = (at + length as u64 <= self.length).then(|| vec![0; length])?;
        self.file.read(at, &mut bytes).ok().map(|()| bytes)
    }
}

fn keys_in(bytes: &[u8]) -> impl Iterator<Item = Epoch> {
    bytes.as_chunks().0.iter().map(|key| Epoch::from_le_bytes(*key))
}

/// The keys of a leaf of minutes with no values. In any other leaf, the ends of values read as far greater numbers.
fn starts_in(leaf: &[u8], count: usize) -> Option<Vec<Epoch>> {
    let starts: Vec<_> = keys_in(leaf.get(..8 * count)?).collect();
    starts.iter().all(|start| start % 60 == 0 && (1..1 << 32).contains(start)).then_some(starts)
}
