//! Which of a target's seconds a reader has yet to look at.

use floodwall_model::Epoch;

/// More than are ever kept.
const RING: Epoch = 256;

/// A set of recent seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Changed([u128; 2]);

impl Changed {
    pub(crate) fn of(epochs: impl IntoIterator<Item = Epoch>) -> Self {
        let mut set = Self::default();
        for bit in epochs.into_iter().map(|epoch| epoch.rem_euclid(RING) as usize) {
            set.0[bit / 128] |= 1 << (bit % 128);
        }
        set
    }

    pub(crate) fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.0 = [self.0[0] | other.0[0], self.0[1] | other.0[1]];
    }

    /// In order, given a second that none is after.
    pub(crate) fn epochs(self, newest: Epoch) -> Vec<Epoch> {
        let mut epochs = Vec::new();
        for (mut word, first) in self.0.into_iter().zip([0, 128]) {
            while word != 0 {
                epochs.push(newest - (newest - first - Epoch::from(word.trailing_zeros())).rem_euclid(RING));
                word &= word - 1;
            }
        }
        epochs.sort_unstable();
        epochs
    }
}
