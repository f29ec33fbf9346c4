//! A summary as sets of bits, so that a match is an AND and its traffic a few look-ups.

use std::net::IpAddr;
use std::ops::BitAnd;

use floodwall_model::{Headers, Portion, Selector};

pub(crate) const MOST_CELLS: usize = 256;

/// Some of a summary's portions, by their places.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Bits([u64; MOST_CELLS / 64]);

impl Bits {
    fn of<T>(items: &[T], is_in: impl Fn(&T) -> bool) -> Self {
        let mut words = Self::default().0;
        for (word, items) in words.iter_mut().zip(items.chunks(64)) {
            *word = items.iter().rev().fold(0, |word, item| word << 1 | u64::from(is_in(item)));
        }
        Self(words)
    }

    #[inline]
    pub(crate) fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }

    #[inline]
    pub(crate) fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    fn has(self, place: usize) -> bool {
        self.0[place / 64] >> (place % 64) & 1 != 0
    }
}

impl BitAnd for Bits {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

/// A weight for each portion, as the sums of all the subsets of each four.
pub(crate) struct Weights(Box<[[f32; 16]; MOST_CELLS / 4]>);

impl Weights {
    pub(crate) fn new(weights: impl Iterator<Item = f32>) -> Self {
        let mut sums = Box::new([[0.0; 16]; _]);
        for (place, weight) in weights.enumerate() {
            let (table, bit) = (&mut sums[place / 4], 1 << (place % 4));
            (0..bit).for_each(|subset| table[bit + subset] = table[subset] + weight);
        }
        Self(sums)
    }

    #[inline]
    pub(crate) fn sum(&self, bits: Bits) -> f32 {
        let mut sums = [0.0; 4];
        for (word, tables) in
            bits.0.into_iter().zip(self.0.as_chunks::<16>().0).filter(|(word, _)| *word != 0)
        {
            for (nth, table) in tables.iter().enumerate() {
                sums[nth % 4] += table[(word >> (4 * nth)) as usize % 16];
            }
        }
        (sums[0] + sums[1]) + (sums[2] + sums[3])
    }
}

/// A field of a match.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Field {
    SrcPort,
    DstPort,
    Length,
    Flags,
    Fragment,
    /// The number of a /24, or of a /48 plus [`Field::V6`].
    Network,
}

impl Field {
    pub(crate) const ALL: [Self; 6] =
        [Self::SrcPort, Self::DstPort, Self::Length, Self::Flags, Self::Fragment, Self::Network];
    pub(crate) const V6: u64 = 1 << 48;
    const UNKNOWN: u64 = u64::MAX;

    fn value(self, headers: &Headers) -> Option<u64> {
        match self {
            Self::SrcPort => headers.src_port.map(u64::from),
            Self::DstPort => headers.dst_port.map(u64::from),
            Self::Length => headers.length.map(u64::from),
            // Not every router can match the two flags of congestion.
            Self::Flags => headers.tcp_flags.map(|flags| u64::from(flags & 0x3f)),
            Self::Fragment => headers.is_fragment().then_some(1),
            Self::Network => headers.src.map(|src| match src {
                IpAddr::V4(src) => u64::from(src.to_bits() >> 8),
                IpAddr::V6(src) => (src.to_bits() >> 80) as u64 + Self::V6,
            }),
        }
    }
}

pub(crate) struct Cells {
    headers: Vec<Headers>,
    /// By [`Field`].
    values: [Vec<u64>; Field::ALL.len()],
    is_reported: bool,
    pub(crate) all: Bits,
    pub(crate) loads: Weights,
}

impl Cells {
    /// There may be [`MOST_CELLS`] portions.
    pub(crate) fn new(portions: &[Portion], load: impl Fn(&Portion) -> f32) -> Self {
        let headers: Vec<_> = portions.iter().map(|it| it.shape.headers()).collect();
        let values = Field::ALL
            .map(|field| headers.iter().map(|it| field.value(it).unwrap_or(Field::UNKNOWN)).collect());
        Self {
            all: Bits::of(portions, |_| true),
            loads: Weights::new(portions.iter().map(load)),
            headers,
            values,
            is_reported: false,
        }
    }

    pub(crate) fn hit_by(&self, selector: &Selector) -> Bits {
        Bits::of(&self.headers, |it| {
            if self.is_reported { it.seem_hit_by(selector) } else { it.seem_stopped_by(selector) }
        })
    }

    /// The same with every length and all flags taken as they are reported, which is the best guess at what a match costs.
    pub(crate) fn into_reported(self) -> Self {
        Self { is_reported: true, ..self }
    }

    /// The least that a reported length can be on the wire.
    pub(crate) fn least_for(&self, length: u64) -> u64 {
        let same = self.headers.iter().filter(|it| it.length.map(u64::from) == Some(length));
        same.filter_map(Headers::least_length).min().map_or(length, u64::from)
    }

    /// Those whose field is known, and surely no less than a value.
    pub(crate) fn at_least(&self, field: Field, least: u64) -> Bits {
        match field {
            Field::Length => Bits::of(&self.headers, |it| it.least_length().map(u64::from) >= Some(least)),
            _ => self.with(field, |value| value >= least),
        }
    }

    pub(crate) fn left_by(&self, selectors: &[Selector]) -> Bits {
        selectors.iter().fold(self.all, |left, selector| left.without(self.hit_by(selector)))
    }

    /// Those whose field is known, and passes a test.
    #[inline]
    pub(crate) fn with(&self, field: Field, is_in: impl Fn(u64) -> bool) -> Bits {
        Bits::of(&self.values[field as usize], |value| (*value != Field::UNKNOWN) & is_in(*value))
    }

    /// The known values of a field among some of them, in order.
    pub(crate) fn values(&self, field: Field, among: Bits) -> Vec<u64> {
        let all = self.values[field as usize].iter().enumerate();
        let mut values: Vec<_> =
            all.filter(|(at, it)| among.has(*at) && **it != Field::UNKNOWN).map(|it| *it.1).collect();
        values.sort_unstable();
        values
    }
}
