//! Draws the signs of some traffic, for the targets that hold its host.

use floodwall_model::{Class, ClassSet, Level, Limit, Row, subnet_of};
use floodwall_wire::alarm::WHOLE_LOAD;
use wide::bytemuck::cast;
use wide::{f32x4, i32x4, u32x4};

use super::record::{DatagramOrigin, Record};
use crate::{HORIZON, QUARTER};

/// The least weight of a sign is between these. Under a high limit a sign stands for many records even at the lowest,
/// and finer signs spare a busy target the watches that their noise would start.
const LEAST_WEIGHT: [f32; 2] = [1.0, 5.0];
/// Between those, it is that of so many packets: in most rows, and in the row of one address, which is likely to be busy.
/// For a limit in bits, packets are taken to have a thousand bytes.
const PACKETS_PER_SIGN: [f32; 2] = [8000.0, 2000.0];
/// A row with no limits is drawn from as if its hosts had this one, so that its traffic can be described.
const DRAWN_AS_IF: Limit = Limit { pps: 2_000_000, bps: 20_000_000_000 };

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

    fn packed(self) -> u32 {
        u32::from(self.0[0]) << 16 | u32::from(self.0[1])
    }

    fn max(self, other: Self) -> Self {
        Self([0, 1].map(|unit| self.0[unit].max(other.0[unit])))
    }
}

/// A row's chances for a host, a subnet and the row. A host's is the highest of any class, and a level that the row does
/// not have has none. A packet's is in the upper half of each number, where it is read as a float as it stands.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Chances([u32; 3]);

impl Chances {
    pub(super) const NONE: Self = Self([0; 3]);

    /// Each level's, in whichever unit is nearer to its limit.
    #[inline(always)]
    fn of(self, [packets, bytes]: [f32; 2]) -> f32x4 {
        let both = u32x4::from_array([self.0[0], self.0[1], self.0[2], 0]);
        let (of_packet, of_byte): (f32x4, f32x4) = (cast(both & u32x4::splat(0xffff_0000)), cast(both << 16));
        (of_packet * packets).fast_max(of_byte * bytes)
    }

    /// Whether so many packets and bytes may give any sign. `draw` is random, from 0 to 1.
    #[inline(always)]
    pub(super) fn may_sign(self, amounts: [f32; 2], draw: f32) -> bool {
        f32x4::splat(draw).simd_lt(self.of(amounts)).any()
    }

    /// The chances that so many packets and bytes give a sign for their host, their subnet and their row.
    #[inline(always)]
    pub(super) fn by_level(self, amounts: [f32; 2]) -> [f32; 3] {
        let [host, subnet, row, _] = self.of(amounts).to_array();
        [host, subnet, row]
    }

    /// The highest of those.
    #[inline(always)]
    pub(super) fn highest(self, amounts: [f32; 2]) -> f32 {
        let higher = |one: f32, other: f32| if one > other { one } else { other };
        let [host, subnet, row] = self.by_level(amounts);
        higher(host, higher(subnet, row))
    }

    /// For traffic that is no part of any wider target's.
    #[inline]
    pub(super) fn of_host_alone(self) -> Self {
        Self([self.0[0], 0, 0])
    }
}

/// The rest of what a row's signs depend on. Most rows have the same.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Weighing {
    least_weights: [u8; 3],
    /// A host's chance under each of its limits, if it has several.
    by_class: Box<[(ClassSet, Chance)]>,
}

/// How traffic weighs on its customer's total.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct TotalWeighing(Chance);

impl TotalWeighing {
    const LEAST_WEIGHT: u8 = 3;

    pub(super) fn new(limit: Limit) -> Self {
        Self(Chance::new(limit, Self::LEAST_WEIGHT))
    }

    /// The weight is in the place of a row's. `draw` is random, from 0 to 1.
    #[inline]
    pub(super) fn weigh(self, amounts: [f32; 2], draw: f32) -> Option<Weights> {
        let [.., chance] = Chances([0, 0, self.0.packed()]).by_level(amounts);
        let weight = chance.max(1.0) * f32::from(Self::LEAST_WEIGHT);
        (draw < chance).then(|| Weights(f32x4::from_array([0.0, 0.0, weight, 0.0])))
    }
}

/// What a record's signs go by, beside the record itself.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    /// Its packets and bytes, scaled.
    pub(super) amounts: [f32; 2],
    /// Its last slice.
    pub(super) last: u64,
    pub(super) is_spare: bool,
}

impl Traffic {
    #[inline(always)]
    pub(super) fn of<A>(
        record: &Record<A>,
        DatagramOrigin { rate, arrived, is_spare, .. }: &DatagramOrigin,
    ) -> Self {
        let amounts = [record.amounts[0] as f32 * *rate as f32, record.amounts[1] as f32 * *rate as f32];
        Self { amounts, last: (arrived - i64::from(record.lag)) as u64, is_spare: *is_spare }
    }
}

/// The weight of some traffic on its host, subnet and row. It is zero or at least the least, and right on average.
#[derive(Clone, Copy)]
pub(super) struct Weights(f32x4);

impl Weights {
    /// Rounds a part of each up or down by a random number from 0 to 1.
    #[inline(always)]
    pub(super) fn round(self, part: f32, random: f32) -> [u8; 3] {
        let [host, subnet, row, _] =
            (self.0 * part + random).fast_min(f32x4::splat(255.0)).fast_trunc_int().to_array();
        [host as u8, subnet as u8, row as u8]
    }

    /// Calls `sign` with the slice and the weights of signs that are evenly spaced over the part of a record's flow that
    /// counts. There is no more than about one in a quarter second.
    pub(super) fn spread<A>(
        self,
        (record, last): (&Record<A>, u64),
        random: &mut fastrand::Rng,
        mut sign: impl FnMut(u64, [u8; 3]),
    ) {
        let slices = (i32::from(record.length) + 1).min(HORIZON + 1 - i32::from(record.lag));
        let (part, phase) = (slices as f32 / (f32::from(record.length) + 1.0), random.f32());
        let most = self.0.to_array().into_iter().fold(0.0, f32::max) * part / LEAST_WEIGHT[1];
        let count = if slices > 0 { (most as i32).min(slices / QUARTER as i32 + 1).max(1) } else { 0 };
        for nth in 0..count {
            let before = ((nth as f32 + phase) * slices as f32 / count as f32) as i32;
            sign(
                last.wrapping_sub(before.min(slices - 1) as u64),
                self.round(part / count as f32, random.f32()),
            );
        }
    }
}

impl Weighing {
    pub(super) fn of(row: &Row) -> (Self, Chances) {
        let (address, length) = (row.prefix.addr(), row.prefix.prefix_len());
        let is_host = length == row.prefix.max_prefix_len();
        let limits = Level::ALL.map(|level| row.limit(row.target(level, address)));
        if limits == [Limit::NONE; 3] && row.limits.by_class.is_empty() {
            // Its signs weigh nothing, so it has only specimens.
            let chances = Chances([Chance::new(DRAWN_AS_IF, 1).packed(), 0, 0]);
            return (Self { least_weights: [0; 3], by_class: Box::default() }, chances);
        }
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
        (Self { least_weights, by_class }, Chances(chances.map(Chance::packed)))
    }

    /// `draw` is random, from 0 to 1.
    #[inline(always)]
    pub(super) fn weigh(&self, mut chances: Chances, class: Class, amounts: [f32; 2], draw: f32) -> Weights {
        if !self.by_class.is_empty() {
            chances.0[0] = self.host_chance(class);
        }
        let (chances, [host, subnet, row]) = (chances.of(amounts), self.least_weights);
        let least = i32x4::from_array([host.into(), subnet.into(), row.into(), 0]).round_float();
        Weights((chances.fast_max(f32x4::ONE) * least) & f32x4::splat(draw).simd_lt(chances))
    }

    #[inline(never)]
    fn host_chance(&self, class: Class) -> u32 {
        let applying = self.by_class.iter().filter(|(classes, _)| classes.contains(class));
        applying.fold(Chance::default(), |highest, (_, chance)| highest.max(*chance)).packed()
    }
}
