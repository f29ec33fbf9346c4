//! The highest few of some peaks.

use crate::Volume;

/// The `N` highest values of the packets and of the bytes of a row's busiest host, its busiest subnet, and all of it.
#[derive(Clone, Copy, Debug)]
pub struct Busiest<const N: usize>([[Volume; 3]; N]);

impl<const N: usize> Default for Busiest<N> {
    fn default() -> Self {
        Self([[Volume::ZERO; 3]; N])
    }
}

impl<const N: usize> Busiest<N> {
    pub fn add(&mut self, mut levels: [Volume; 3]) {
        for (held, level) in self.0.iter_mut().flat_map(|rank| rank.iter_mut().zip(0..)) {
            let value = levels[level];
            (*held, levels[level]) = (held.larger(value), held.zip(value, u64::min));
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.into_iter().for_each(|levels| self.add(levels));
    }

    /// What was reached so many times, which is taken to be from one to `N`.
    pub fn reached(&self, times: usize) -> [Volume; 3] {
        self.0[times.clamp(1, N) - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_unit_is_ranked_by_itself() {
        let (mut some, mut others) = (Busiest::<2>::default(), Busiest::default());
        some.add([Volume { packets: 5, bytes: 1 }; 3]);
        [(7, 2), (1, 9)].into_iter().for_each(|(packets, bytes)| others.add([Volume { packets, bytes }; 3]));
        some.add_all(&others);
        let expected = [Volume { packets: 7, bytes: 9 }, Volume { packets: 5, bytes: 2 }];
        assert_eq!([1, 2].map(|times| some.reached(times)[2]), expected);
    }
}
