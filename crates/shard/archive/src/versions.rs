//! How replicas find that they hold two versions of a saved minute, and which of those stands.
//!
//! Agreement gives a minute one version while some disk remembers it. Replicas that have all lost theirs may save it again,
//! from what the collectors still have, and a backup then brings the first version back. The first stands.
//!
//! Each inventory has a digest of its minutes. A replica whose own digest of them differs sends those of their two halves, and so
//! on in turn, down to single minutes.

use std::collections::BTreeMap;

use floodwall_model::Epoch;
use floodwall_wire::minutes::Merit;
use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::minute::Minute;
use crate::sealed::seal;

/// A hash of each saved minute's merit, which its head has in every format.
#[derive(Default)]
pub(crate) struct Versions(BTreeMap<Epoch, u64>);

fn print(start: Epoch, merit: Merit) -> u64 {
    xxh3_64(&seal(&(start, merit)))
}

impl Versions {
    pub(crate) fn insert(&mut self, start: Epoch, merit: Merit) {
        self.0.insert(start, print(start, merit));
    }

    pub(crate) fn has(&self, start: Epoch, merit: Merit) -> bool {
        self.0.get(&start) == Some(&print(start, merit))
    }

    pub(crate) fn agrees_with(&self, other: &Self, start: Epoch) -> bool {
        self.0.get(&start) == other.0.get(&start)
    }

    pub(crate) fn forget_before(&mut self, end: Epoch) {
        self.0 = self.0.split_off(&end);
    }

    fn of(&self, minutes: &RangeSet<Epoch>) -> impl Iterator<Item = (&Epoch, &u64)> {
        minutes.iter().flat_map(|range| self.0.range(range.clone()))
    }

    pub(crate) fn digest(&self, minutes: &RangeSet<Epoch>) -> u64 {
        self.of(minutes).fold(0, |digest, (_, print)| digest ^ print)
    }

    /// `None` for fewer than two minutes.
    pub(crate) fn halves(&self, minutes: &RangeSet<Epoch>) -> Option<[RangeSet<Epoch>; 2]> {
        let half = self.of(minutes).count() / 2;
        let (&middle, _) = self.of(minutes).nth(half).filter(|_| half > 0)?;
        Some([middle..Epoch::MAX, Epoch::MIN..middle].map(|other| {
            let mut half = minutes.clone();
            half.remove(other);
            half
        }))
    }
}

/// Whether a version was made before another. Only an earlier release's has no date.
pub(crate) fn is_earlier(one: &Minute, other: &Minute) -> bool {
    let age = |it: &Minute| (it.notes.as_ref().map(|notes| notes.made_at), std::cmp::Reverse(it.merit));
    age(one) < age(other)
}
