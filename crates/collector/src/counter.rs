//! The sketchers of one thread: samples in, blocks out.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Plans, ShardId};
use floodwall_sketch::{Block, Sample, Sketcher};

use crate::apart::Place;

/// A source that is kept apart has this many samples sketched at a time, which is 448 KiB of them.
const WAITING: usize = 8192;

pub(crate) type Blocks = Vec<(ShardId, Block)>;

/// What has been counted since the last tick.
#[derive(Default)]
pub(crate) struct Harvest {
    pub(crate) common: Blocks,
    pub(crate) apart: BTreeMap<Place, Blocks>,
}

impl Harvest {
    pub(crate) fn merge(&mut self, other: Self) {
        self.common.extend(other.common);
        for (place, blocks) in other.apart {
            self.apart.entry(place).or_default().extend(blocks);
        }
    }
}

pub(crate) struct Counter {
    common: Sketcher,
    /// Nothing is held back from windows up to this one.
    unheld_through: Epoch,
    /// This tick's samples of each source that is kept apart. One sketcher serves them all in turn.
    apart: Vec<Vec<Sample>>,
    exact: Sketcher,
    sketched: BTreeMap<Place, Blocks>,
}

impl Counter {
    pub(crate) fn new(plans: Plans) -> Self {
        Self::with(Sketcher::new(plans.clone()), plans, Epoch::MIN)
    }

    /// One that takes over some of this one's work, and holds nothing back from windows up to `unheld_through`.
    pub(crate) fn successor(&self, plans: Plans, unheld_through: Epoch) -> Self {
        Self::with(Sketcher::new(plans.clone()).beside(&self.common), plans, unheld_through)
    }

    fn with(mut common: Sketcher, plans: Plans, unheld_through: Epoch) -> Self {
        let exact = Sketcher::exact(plans).beside(&common);
        common.take(unheld_through);
        Self { common, unheld_through, apart: Vec::new(), exact, sketched: BTreeMap::new() }
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.common.set_plans(plans.clone());
        self.exact.set_plans(plans);
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, place: Option<Place>, samples: impl IntoIterator<Item = Sample>) {
        match place {
            None => samples.into_iter().for_each(
                #[inline(always)]
                |sample| self.common.add(&sample),
            ),
            Some(place) => samples.into_iter().for_each(|sample| self.keep_apart(place as usize, sample)),
        }
    }

    #[inline(never)]
    fn keep_apart(&mut self, place: usize, sample: Sample) {
        if self.apart.len() <= place {
            self.apart.resize_with(place + 1, Vec::new);
        }
        self.apart[place].push(sample);
        if self.apart[place].len() == WAITING {
            self.sketch_apart(place);
        }
    }

    fn sketch_apart(&mut self, place: usize) {
        self.apart[place].drain(..).for_each(|sample| self.exact.add(&sample));
        self.sketched.entry(place as Place).or_default().extend(self.exact.take(Epoch::MAX));
    }

    /// From here on, nothing is held back from windows up to `release_through`.
    pub(crate) fn take(&mut self, release_through: Epoch) -> Harvest {
        for place in 0..self.apart.len() {
            if self.apart[place].is_empty() {
                self.apart[place] = Vec::new();
            } else {
                self.sketch_apart(place);
            }
        }
        let apart = std::mem::take(&mut self.sketched);
        Harvest { common: self.common.take(release_through.max(self.unheld_through)), apart }
    }
}
