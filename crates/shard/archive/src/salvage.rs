//! Finds what is still sound in a file that has been set aside, since the siblings' files may have bad pages too.
//!
//! Each minute proves itself by its checksum, and never changes, so a copy on a page that was no longer in use is as good
//! as any.

use floodwall_model::{Epoch, Time};
use floodwall_node::{Leaf, Pages};
use floodwall_wire::minutes::Retention;
use redb::StorageBackend;

use crate::minute::Minute;

/// A step reads at most so many pages, or so many that hold something.
const MOST_PAGES: usize = 8192;
const MOST_FINDS: usize = 8;

pub(crate) enum Find {
    Minute(Epoch, Vec<u8>),
    Superseded(Vec<Epoch>),
    Retention(Retention),
}

pub(crate) struct Salvage {
    pages: Pages,
    /// The file has no minute from after this.
    pub(crate) began_at: Time,
}

impl Salvage {
    pub(crate) fn new(file: Box<dyn StorageBackend>, now: Time) -> Self {
        Self { pages: Pages::new(file), began_at: now }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.pages.is_done()
    }

    /// What the next pages hold.
    pub(crate) fn step(&mut self, is_wanted: impl Fn(Epoch) -> bool) -> Vec<Find> {
        let pages = (0..MOST_PAGES).map(|_| self.read_page(&is_wanted));
        pages.filter(|finds| !finds.is_empty()).take(MOST_FINDS).flatten().collect()
    }

    /// One that cannot be read holds nothing.
    fn read_page(&mut self, is_wanted: impl Fn(Epoch) -> bool) -> Vec<Find> {
        let Some(leaf) = self.pages.read_page() else { return Vec::new() };
        if let Some(starts) = starts_in(&leaf) {
            return vec![Find::Superseded(starts)];
        }
        let minute = |(key, place): (&[u8], _)| {
            let start = Some(Epoch::from_le_bytes(key.try_into().ok()?)).filter(|start| is_wanted(*start))?;
            let value = self.pages.read(place)?;
            // Other tables have such keys too.
            Minute::decode(start, &value).and_then(|minute| minute.summary()).ok()?;
            Some(Find::Minute(start, value))
        };
        leaf.entries(Some(size_of::<Epoch>())).into_iter().filter_map(minute).collect()
    }
}

/// The keys of a leaf of minutes with no values. In any other leaf, the ends of values read as far greater numbers.
fn starts_in(leaf: &Leaf) -> Option<Vec<Epoch>> {
    let starts: Vec<_> = leaf.bare_keys()?.iter().map(|key| Epoch::from_le_bytes(*key)).collect();
    starts.iter().all(|start| start % 60 == 0 && (1..1 << 32).contains(start)).then_some(starts)
}
