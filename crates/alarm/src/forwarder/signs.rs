//! Draws the signs of some traffic, for the targets that hold its host.

use std::ops::RangeInclusive;

use floodwall_model::{Class, ClassSet, Level, Limit, Row, subnet_of};
use floodwall_wire::alarm::WHOLE_LOAD;

use crate::{HORIZON, QUARTER};

/// The least weight of a sign is between these. Under a high limit a sign stands for many records even at the lowest,
/// and finer signs spare a busy target the watches that their noise would start.
const LEAST_WEIGHT: [f32; 2] = [1.0, 5.0];
/// Between those, it is that of so many packets: in most rows, and in the row of one address, which is likely to be busy.
/// For a limit in bits, packets are taken to have a thousand bytes.
const PACKETS_PER_SIGN: [f32; 2] = [8000.0, 2000.0];

/// The chance of a sign that a packet gives, and that a byte does. A chance over one is a heavier sign. Each is the upper
/// half of a float, rounded up, so that a row's route takes a quarter of a cache line.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Chance([u16; 2]);

impl Chance {
    fn new(limit: Limit, least_weight: u8) -> Self {
        let signs = f32::from(WHOLE_LOAD) / f32::from(least_weight);
        Self(
            [signs / limit.pps as f32, signs * 8.0 / limit.bps as f32]
                .map(|it| it.to_bits().div_ceil(1 << 16) as u16),
        )
    }

    fn max(self, other: Self) -> Self {
        Self([0, 1].map(|unit| self.0[unit].max(other.0[unit])))
    }

    /// In whichever unit is nearer to the limit.
    #[inline(always)]
    fn of(self, amounts: [f32; 2]) -> f32 {
        let part = |unit: usize| amounts[unit] * f32::from_bits(u32::from(self.0[unit]) << 16);
        if part(0) > part(1) { part(0) } else { part(1) }
    }
}

/// A row's chances for a host, a subnet and the row. A host's is the highest of any class, and a level that the row does
/// not have has none.
#[derive(Clone, Copy, Default)]
pub(super) struct Chances([Chance; 3]);

impl Chances {
    /// Whether so many packets and bytes may give any sign. `draw` is random, from 0 to 1.
    #[inline(always)]
    pub(super) fn may_sign(&self, amounts: [f32; 2], draw: f32) -> bool {
        (draw < self.0[0].of(amounts)) | (draw < self.0[1].of(amounts)) | (draw < self.0[2].of(amounts))
    }

    /// For traffic that is no part of any wider target's.
    #[inline]
    pub(super) fn of_host_alone(self) -> Self {
        Self([self.0[0], Chance::default(), Chance::default()])
    }
}

/// The rest of what a row's signs depend on. Most rows have the same.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Weighing {
    least_weights: [u8; 3],
    /// A host's chance under each of its limits, if it has several.
    by_class: Box<[(ClassSet, Chance)]>,
}

/// Some traffic to one host, spread evenly over its slices.
pub(super) struct Traffic {
    pub(super) class: Class,
    /// Scaled.
    pub(super) amounts: [f32; 2],
    pub(super) slices: RangeInclusive<i64>,
    /// The slice in which it arrived.
    pub(super) arrived: i64,
}

impl Weighing {
    pub(super) fn of(row: &Row) -> (Self, Chances) {
        let (address, length) = (row.prefix.addr(), row.prefix.prefix_len());
        let is_host = length == row.prefix.max_prefix_len();
        let limits = Level::ALL.map(|level| row.limit(row.target(level, address)));
        let tightest = [limits[0].tighter(row.limits.tightest_for_host()), limits[1], limits[2]];
        let least_weights = tightest.map(|Limit { pps, bps }| {
            let packets = PACKETS_PER_SIGN[usize::from(is_host)];
            let weight = f32::from(WHOLE_LOAD) * packets / pps.min(bps / 8000) as f32;
            weight.round().clamp(LEAST_WEIGHT[0], LEAST_WEIGHT[1]) as u8
        });
        let exists = [true, length < subnet_of(address).prefix_len(), !is_host];
        let chance = |level: usize| Chance::new(limits[level], least_weights[level]);
        let mut chances =
            [0, 1, 2].map(|level| if exists[level] { chance(level) } else { Chance::default() });
        let by_class =
            row.limits.by_class.iter().map(|it| (it.classes, Chance::new(it.limit, least_weights[0])));
        let all = (!row.limits.by_class.is_empty()).then_some((ClassSet::ALL, chances[0]));
        let by_class: Box<[_]> = by_class.chain(all).collect();
        chances[0] = by_class.iter().fold(chances[0], |highest, (_, chance)| highest.max(*chance));
        (Self { least_weights, by_class }, Chances(chances))
    }

    /// Calls `sign` with the quarter and the weights of each sign. The weights in each quarter are right on average.
    #[inline(always)]
    pub(super) fn draw(
        &self,
        (traffic, Chances(mut chances)): (&Traffic, Chances),
        draw: f32,
        random: &mut fastrand::Rng,
        mut sign: impl FnMut(i64, [u8; 3]),
    ) {
        if !self.by_class.is_empty() {
            let applying = self.by_class.iter().filter(|(classes, _)| classes.contains(traffic.class));
            chances[0] = applying.fold(Chance::default(), |highest, (_, chance)| highest.max(*chance));
        }
        // In multiples of each level's least weight.
        let multiple = |level: usize| {
            let chance = chances[level].of(traffic.amounts);
            if chance > 1.0 { chance } else { f32::from(u8::from(draw < chance)) }
        };
        let (multiples, rounding) = ([multiple(0), multiple(1), multiple(2)], random.f32());
        let weights = |part: f32| {
            let weight = |level: usize| {
                (multiples[level] * part * f32::from(self.least_weights[level]) + rounding) as u8
            };
            [weight(0), weight(1), weight(2)]
        };
        let (first, last) = (*traffic.slices.start(), *traffic.slices.end());
        let start = first.max(traffic.arrived - i64::from(HORIZON));
        if start > last {
            return;
        } else if first / QUARTER == last / QUARTER {
            return sign(last / QUARTER, weights(1.0));
        }
        // Evenly spaced over the part of the flow that counts, and no more than about one in a quarter.
        let (slices, phase) = ((last + 1 - start) as f32, random.f32());
        let part = slices / (last + 1 - first) as f32;
        let most = multiples[0].max(multiples[1]).max(multiples[2]) * part;
        let count = most.min(slices / QUARTER as f32 + 1.0).max(1.0) as u32;
        for nth in 0..count {
            let slice = start + ((nth as f32 + phase) * slices / count as f32) as i64;
            sign(slice.min(last) / QUARTER, weights(part / count as f32));
        }
    }
}
