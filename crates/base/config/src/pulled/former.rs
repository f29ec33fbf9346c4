//! The values that cells have had, as digests, so that those of a whole plan fit.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Beyond this many, the oldest are forgotten.
const MOST: usize = 1 << 20;
const DIGITS: usize = 8;

/// A row, one of its cells, and a value.
type Value<'a> = [&'a str; 3];

/// Where two digests collide, a new value is taken for a former one. That can refuse a file, but never pass one.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub(super) struct Former {
    oldest_first: Vec<u32>,
    all: HashSet<u32>,
}

impl Former {
    pub(super) fn has(&self, value: Value) -> bool {
        self.all.contains(&digest(value))
    }

    pub(super) fn extend<'a>(&mut self, values: impl IntoIterator<Item = Value<'a>>) {
        self.oldest_first.extend(values.into_iter().map(digest).filter(|it| self.all.insert(*it)));
        for forgotten in self.oldest_first.drain(..self.oldest_first.len().saturating_sub(MOST)) {
            self.all.remove(&forgotten);
        }
    }
}

fn digest(value: Value) -> u32 {
    value.iter().fold(0, |seed, text| xxh3_64_with_seed(text.as_bytes(), seed)) as u32
}

impl From<String> for Former {
    fn from(text: String) -> Self {
        let read = |at| u32::from_str_radix(text.get(at..at + DIGITS)?, 16).ok();
        let oldest_first = Vec::from_iter((0..text.len()).step_by(DIGITS).filter_map(read));
        Self { all: oldest_first.iter().copied().collect(), oldest_first }
    }
}

impl From<Former> for String {
    fn from(former: Former) -> Self {
        former.oldest_first.iter().map(|digest| format!("{digest:0DIGITS$x}")).collect()
    }
}
