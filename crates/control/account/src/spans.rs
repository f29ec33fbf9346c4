//! Adding up figures whose spans differ.
//!
//! A counter's rate is that of its own busiest span which ends in the second, and the export is of the second itself. Traffic
//! that moves to another edge or class is in two of those, so their sum is only an upper bound. A lower bound must be of one
//! span. It rests on each amount changing only one way between two readings, so that every span between those has at least
//! the smaller.

use floodwall_model::Volume;

use crate::entry::Counted;

/// A second's ends are only this sharp, so a sum that is within it of what is sure stands as it is.
const NEXT_DOOR: f64 = 1.05;

/// What some counters have dropped together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Together {
    /// The sum of their rates.
    pub(crate) sum: Volume,
    /// The least in the second itself.
    pub(crate) in_second: Volume,
    /// The least in some one span that ends in it.
    pub(crate) in_span: Volume,
}

impl Together {
    /// `beside` gives the part of a counter that is other traffic.
    pub(crate) fn of<'a>(
        counters: impl Iterator<Item = &'a Counted>,
        beside: impl Fn(&Counted) -> Volume,
    ) -> Self {
        let (mut all, mut busiest) = (Self::default(), Volume::ZERO);
        for it in counters {
            let beside = beside(it);
            let rate = it.sure_rate().less(beside);
            all.sum += rate;
            all.in_second += it.surely_within().less(beside);
            all.in_span += rate.less(it.risen);
            busiest = busiest.larger(rate.times(1.0 / f64::from(it.counters.max(1))));
        }
        Self { in_span: all.in_span.larger(all.in_second).larger(busiest), ..all }
    }
}

/// A lower bound that is `sure`, or else a `sum` over different spans that is hardly more.
pub(crate) fn least(sure: Volume, sum: Volume) -> Volume {
    if sum.within(sure.times(NEXT_DOOR)) { sum } else { sure }
}
