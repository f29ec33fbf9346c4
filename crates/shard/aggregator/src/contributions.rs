//! What each stream has brought to one window, with each collector's in a place of its own.
//!
//! A long flow's sketch goes into dozens of windows, and every open window is judged at each tick. With hundreds of collectors, a
//! search through a tree missed the processor's caches several times for each of those.

use floodwall_wire::replica::Contribution;
use smallvec::SmallVec;

use crate::streams::{CollectorId, StreamId};

#[derive(Default)]
pub(crate) struct Contributions(Vec<SmallVec<[(StreamId, Contribution); 1]>>);

impl Contributions {
    /// Those of a collector's lives, in order.
    pub(crate) fn of(&self, id: CollectorId) -> &[(StreamId, Contribution)] {
        self.0.get(usize::from(id)).map_or(&[], |lives| lives)
    }

    pub(crate) fn get(&self, stream: &StreamId) -> Option<&Contribution> {
        self.of(stream.0).iter().find(|(it, _)| it == stream).map(|(_, held)| held)
    }

    /// It is made if the stream has none.
    pub(crate) fn open(&mut self, stream: StreamId) -> &mut Contribution {
        let id = usize::from(stream.0);
        if id >= self.0.len() {
            self.0.resize_with(id + 1, SmallVec::new);
        }
        let lives = &mut self.0[id];
        let place = lives.binary_search_by_key(&stream, |(it, _)| *it).unwrap_or_else(|place| {
            lives.insert(place, (stream, Contribution::default()));
            place
        });
        &mut lives[place].1
    }

    /// In order of stream.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&StreamId, &Contribution)> {
        self.0.iter().flatten().map(|(stream, held)| (stream, held))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Contribution> {
        self.iter().map(|(_, held)| held)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&StreamId, &mut Contribution)> {
        self.0.iter_mut().flatten().map(|(stream, held)| (&*stream, held))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_are_in_order_and_apart_whatever_the_order_of_their_coming() {
        let mut all = Contributions::default();
        [(7, 2), (3, 9), (7, 1), (7, 2)].into_iter().for_each(|stream| all.open(stream).merged.records += 1);
        let records = Vec::from_iter(all.iter().map(|(stream, held)| (*stream, held.merged.records)));
        assert_eq!(records, [((3, 9), 1), ((7, 1), 1), ((7, 2), 2)]);
        assert_eq!([0, 7, 8].map(|id| all.of(id).len()), [0, 2, 0]);
        assert!(all.get(&(7, 9)).is_none());
    }
}
