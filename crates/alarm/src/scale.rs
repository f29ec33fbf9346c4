//! Turns traffic into load: the part that it is of one second at a limit.

use floodwall_model::{Class, ClassLimit, ClassSet, Limit, Row};

/// The fewest and the most signs that stand for one second at a limit. With fewer, every target above a quarter or a half
/// of its limit must be watched, and that costs far more than the signs do.
const SIGNS_PER_LIMIT: [f32; 2] = [96.0, 2048.0];
/// Between those, a sign stands for this many packets, which is a few records. Busy targets have high limits, and the
/// finer signs spare them a watch. For a limit in bits, packets are taken to have a thousand bytes.
const PACKETS_PER_SIGN: f32 = 8000.0;

/// The lowest of a row's limits on all classes together.
pub(crate) fn lowest_limit(row: &Row) -> Limit {
    row.limits.host.tighter(row.limits.subnet).tighter(row.limits.prefix)
}

/// How many signs stand for one second at the lowest of a row's limits that applies to them.
pub(crate) fn signs_per_limit(row: &Row) -> f32 {
    let Limit { pps, bps } = lowest_limit(row);
    (pps.min(bps / 8000) as f32 / PACKETS_PER_SIGN).clamp(SIGNS_PER_LIMIT[0], SIGNS_PER_LIMIT[1])
}

/// The load of one packet and of one byte.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UnitLoads([f32; 2]);

impl UnitLoads {
    pub(crate) fn of(limit: Limit) -> Self {
        Self([1.0 / limit.pps as f32, 8.0 / limit.bps as f32])
    }

    pub(crate) fn times(self, factor: f32) -> Self {
        Self(self.0.map(|load| load * factor))
    }

    pub(crate) fn max(self, other: Self) -> Self {
        Self([0, 1].map(|unit| self.0[unit].max(other.0[unit])))
    }

    /// In whichever unit is nearer to the limit.
    #[inline]
    pub(crate) fn load(self, [packets, bytes]: [f32; 2]) -> f32 {
        let (of_packets, of_bytes) = (packets * self.0[0], bytes * self.0[1]);
        if of_packets > of_bytes { of_packets } else { of_bytes }
    }
}

/// Gives each class's traffic its load under the lowest limit that applies to it. So the loads of a target's traffic add
/// up to at least its load under any one limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Scale {
    all: UnitLoads,
    by_class: Box<[(ClassSet, UnitLoads)]>,
}

impl Scale {
    pub(crate) fn new(all: Limit, by_class: &[ClassLimit]) -> Self {
        let by_class = by_class.iter().map(|each| (each.classes, UnitLoads::of(each.limit))).collect();
        Self { all: UnitLoads::of(all), by_class }
    }

    pub(crate) fn times(mut self, factor: f32) -> Self {
        self.by_class.iter_mut().for_each(|(_, units)| *units = units.times(factor));
        Self { all: self.all.times(factor), ..self }
    }

    /// The highest loads that any class has.
    pub(crate) fn highest(&self) -> UnitLoads {
        self.by_class.iter().fold(self.all, |highest, (_, units)| highest.max(*units))
    }

    #[inline]
    pub(crate) fn load(&self, class: Class, amounts: [f32; 2]) -> f32 {
        let applying = self.by_class.iter().filter(|(classes, _)| classes.contains(class));
        applying.fold(self.all.load(amounts), |load, (_, units)| load.max(units.load(amounts)))
    }
}
