//! An amount of traffic, class by class.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Class, ClassSet, Volume};

/// The classes that have any traffic, in order. Most floods have one or two, which take no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ByClass(SmallVec<[(Class, Volume); 2]>);

impl ByClass {
    pub fn iter(&self) -> impl Iterator<Item = (Class, Volume)> {
        self.0.iter().copied()
    }

    pub fn sum(&self, classes: ClassSet) -> Volume {
        self.iter().filter(|(class, _)| classes.contains(*class)).map(|(_, volume)| volume).sum()
    }

    pub fn add(&mut self, class: Class, volume: Volume) {
        match self.0.binary_search_by_key(&class, |(class, _)| *class) {
            Ok(place) => self.0[place].1 += volume,
            Err(_) if volume == Volume::ZERO => {}
            Err(place) => self.0.insert(place, (class, volume)),
        }
    }

    pub fn less(&self, part: &Self) -> Self {
        self.iter().map(|(class, volume)| (class, volume.less(part.sum(class.into())))).collect()
    }

    /// Takes the larger amount in each class, for two views of the same traffic.
    pub fn raise(&mut self, other: &Self) {
        other.iter().for_each(|(class, volume)| self.add(class, volume.less(self.sum(class.into()))));
    }
}

impl FromIterator<(Class, Volume)> for ByClass {
    fn from_iter<I: IntoIterator<Item = (Class, Volume)>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|(class, volume)| sum.add(class, volume));
        sum
    }
}
