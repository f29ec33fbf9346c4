//! Reads a damaged database page by page.
//!
//! One bad page can keep redb from opening a file, or from reaching most of it. What is found here may be damaged too, or
//! lie on a page that was no longer in use, so each value must prove itself.
//!
//! A leaf starts on a page, and may take several. It has a type, a spare byte and a count of entries, then the end of each
//! key and then of each value unless their length is fixed, then the keys, and then the values.

use std::ops::Range;

use redb::StorageBackend;

const PAGE: u64 = 4096;
const LEAF: u8 = 1;
const HEADER: usize = 4;
/// No value is this long, so a page that says so is no leaf.
const MOST_BYTES: u64 = 1 << 30;

pub struct Pages {
    file: Box<dyn StorageBackend>,
    length: u64,
    next: u64,
}

/// The first page of what may be a leaf, of any table.
pub struct Leaf {
    at: u64,
    count: usize,
    page: Vec<u8>,
}

impl Pages {
    pub fn new(file: Box<dyn StorageBackend>) -> Self {
        Self { length: file.len().unwrap_or(0), file, next: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.next >= self.length
    }

    pub fn rewind(&mut self) {
        self.next = 0;
    }

    /// The next page, unless it is no leaf or cannot be read.
    pub fn read_page(&mut self) -> Option<Leaf> {
        let at = self.next;
        self.next += PAGE;
        let page = self.read(at..self.next)?;
        let [LEAF, _, low, high, ..] = page[..] else { return None };
        Some(Leaf { at, count: u16::from_le_bytes([low, high]).into(), page })
    }

    pub fn read(&self, place: Range<u64>) -> Option<Vec<u8>> {
        let length = place.end.checked_sub(place.start).filter(|length| *length < MOST_BYTES)?;
        let mut bytes = (place.end <= self.length).then(|| vec![0; length as usize])?;
        self.file.read(place.start, &mut bytes).ok().map(|()| bytes)
    }
}

impl Leaf {
    /// Its keys, if they have this width and its table has no values.
    pub fn bare_keys<const WIDTH: usize>(&self) -> Option<&[[u8; WIDTH]]> {
        self.page[HEADER..].as_chunks().0.get(..self.count)
    }

    /// Each key with its value's place in the file, if its table's values vary in length, and its keys too or have
    /// `key_width`.
    pub fn entries(&self, key_width: Option<usize>) -> Vec<(&[u8], Range<u64>)> {
        let arrays = if key_width.is_some() { 1 } else { 2 };
        let Some(ends) = self.page[HEADER..].as_chunks().0.get(..arrays * self.count) else {
            return Vec::new();
        };
        let ends: Vec<_> = ends.iter().map(|end| u32::from_le_bytes(*end) as usize).collect();
        let first = HEADER + 4 * ends.len();
        // The values follow the keys, so each part begins where the one before it ends.
        let fixed = key_width.into_iter().flat_map(|width| (1..=self.count).map(move |n| first + n * width));
        let bounds: Vec<_> = [first].into_iter().chain(fixed).chain(ends).collect();
        let entry = |n: usize| {
            let value = self.at + bounds[self.count + n] as u64..self.at + bounds[self.count + n + 1] as u64;
            Some((self.page.get(bounds[n]..bounds[n + 1])?, value))
        };
        (0..self.count).filter_map(entry).collect()
    }
}
