//! Draws the signs of some traffic, for each of the targets that hold its host.

use std::ops::RangeInclusive;

use floodwall_model::{Class, Level, Limit, Row};
use floodwall_wire::alarm::WHOLE_LOAD;

use crate::scale::{Scale, UnitLoads};
use crate::{HORIZON, QUARTER};

/// The least weight of a sign is between these. Under a high limit a sign stands for many records even at the lowest,
/// and finer signs spare a busy target the watches that their noise would start.
const LEAST_WEIGHT: [f32; 2] = [1.0, 5.0];
/// Between those, it is that of so many packets: in most rows, and in the row of one address, which is likely to be busy.
/// For a limit in bits, packets are taken to have a thousand bytes.
const PACKETS_PER_SIGN: [f32; 2] = [8000.0, 2000.0];

/// How traffic to a row weighs on its targets.
pub(super) struct Weights {
    /// From the host outwards.
    targets: Box<[Target]>,
    /// No target has a higher chance of a sign.
    pub(super) highest_chance: UnitLoads,
}

struct Target {
    length: u8,
    least_weight: f32,
    /// Gives the weight, as a multiple of the least.
    chance: Scale,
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

impl Weights {
    pub(super) fn of(row: &Row) -> Self {
        let mut targets = Level::ALL.map(|level| row.target(level, row.prefix.addr())).to_vec();
        targets.dedup();
        let packets = PACKETS_PER_SIGN[usize::from(targets.len() == 1)];
        let targets = targets.into_iter().zip(Level::ALL).map(|(target, level)| {
            let by_class = if level == Level::Host { &row.limits.by_class[..] } else { &[] };
            let Limit { pps, bps } =
                by_class.iter().map(|it| it.limit).fold(row.limit(target), Limit::tighter);
            let least_weight = f32::from(WHOLE_LOAD) * packets / pps.min(bps / 8000) as f32;
            let least_weight = least_weight.round().clamp(LEAST_WEIGHT[0], LEAST_WEIGHT[1]);
            let chance = Scale::new(row.limit(target), by_class).times(f32::from(WHOLE_LOAD) / least_weight);
            Target { length: target.prefix_len(), least_weight, chance }
        });
        let targets: Box<[Target]> = targets.collect();
        let highest_chance =
            targets.iter().map(|it| it.chance.highest()).fold(UnitLoads::default(), UnitLoads::max);
        Self { targets, highest_chance }
    }

    /// Calls `sign` with the prefix length, the quarter and the weight of each sign for the narrowest so many targets.
    /// `draw` is random, from 0 to 1. The weights in each quarter are right on average.
    #[inline(always)]
    pub(super) fn draw(
        &self,
        (traffic, targets): (&Traffic, usize),
        draw: f32,
        random: &mut fastrand::Rng,
        mut sign: impl FnMut(u8, u16, u8),
    ) {
        let (first, last) = (*traffic.slices.start(), *traffic.slices.end());
        let start = first.max(traffic.arrived - i64::from(HORIZON));
        for target in self.targets.iter().take(targets) {
            let chance = target.chance.load(traffic.class, traffic.amounts);
            if draw >= chance || start > last {
                continue;
            }
            let (weight, [rounding, phase]) =
                (chance.max(1.0) * target.least_weight, [random.f32(), random.f32()]);
            if first == last {
                sign(target.length, (last / QUARTER) as u16, (weight + rounding) as u8);
                continue;
            }
            // Evenly spaced over the part of the flow that counts, and no more than one in a quarter.
            let slices = (last + 1 - start) as f32;
            let weight = weight * slices / (last + 1 - first) as f32;
            let count = (weight / target.least_weight).min(slices / QUARTER as f32 + 1.0).max(1.0) as u32;
            for nth in 0..count {
                let slice = start + ((nth as f32 + phase) * slices / count as f32) as i64;
                sign(
                    target.length,
                    (slice.min(last) / QUARTER) as u16,
                    (weight / count as f32 + rounding) as u8,
                );
            }
        }
    }
}
