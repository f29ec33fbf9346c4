//! Turns traffic into load: the part that it is of one second at a limit.

use floodwall_model::{Class, ClassLimit, ClassSet, Limit};

/// The load of one packet and of one byte.
#[derive(Clone, Copy, Debug, Default)]
struct UnitLoads([f32; 2]);

impl UnitLoads {
    fn of(limit: Limit) -> Self {
        Self([1.0 / limit.pps as f32, 8.0 / limit.bps as f32])
    }

    /// In whichever unit is nearer to the limit.
    #[inline]
    fn load(self, [packets, bytes]: [f32; 2]) -> f32 {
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

    #[inline]
    pub(crate) fn load(&self, class: Class, amounts: [f32; 2]) -> f32 {
        let applying = self.by_class.iter().filter(|(classes, _)| classes.contains(class));
        applying.fold(self.all.load(amounts), |load, (_, units)| load.max(units.load(amounts)))
    }
}
