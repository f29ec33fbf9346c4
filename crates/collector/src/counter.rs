//! The sketchers of one thread: samples in, blocks out.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Plans, ShardId};
use floodwall_sketch::{Block, Sample, Sketcher};

use crate::apart::Place;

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
}

impl Counter {
    pub(crate) fn new(plans: Plans, unheld_through: Epoch) -> Self {
        let (mut common, exact) = (Sketcher::new(plans.clone()), Sketcher::exact(plans));
        common.take(unheld_through);
        Self { common, unheld_through, apart: Vec::new(), exact }
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.common.set_plans(plans.clone());
        self.exact.set_plans(plans);
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, place: Option<Place>, sample: &Sample) {
        match place {
            None => self.common.add(sample),
            Some(place) => self.keep_apart(place as usize, *sample),
        }
    }

    #[inline(never)]
    fn keep_apart(&mut self, place: usize, sample: Sample) {
        if self.apart.len() <= place {
            self.apart.resize_with(place + 1, Vec::new);
        }
        self.apart[place].push(sample);
    }

    /// From here on, nothing is held back from windows up to `release_through`.
    pub(crate) fn take(&mut self, release_through: Epoch) -> Harvest {
        let mut apart = BTreeMap::new();
        for (place, samples) in (0..).zip(&mut self.apart) {
            // Room is kept for about another tick like this one.
            samples.shrink_to(4 * samples.len());
            if !samples.is_empty() {
                samples.drain(..).for_each(|sample| self.exact.add(&sample));
                apart.insert(place, self.exact.take(Epoch::MAX));
            }
        }
        Harvest { common: self.common.take(release_through.max(self.unheld_through)), apart }
    }
}
