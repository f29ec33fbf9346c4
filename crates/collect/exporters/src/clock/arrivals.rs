//! When a stream's arrivals say more than its stamps.
//!
//! A step costs a fence and then a second of slack, which together leave too little of a short flood. But while datagrams keep
//! coming as they did, each holds what has passed within its router's lag, whatever its clock says.
//!
//! A delay that ends looks like a step ahead, and crowds the arrivals. Its flows go on gaining on them, though, while those after a
//! step keep their new distance.

use super::STEADY;
use super::scale::Offset;
use crate::span::Ms;

#[derive(Clone, Copy, Default)]
pub(super) enum Arrivals {
    /// The clock has not lately stepped.
    #[default]
    Needless,
    /// With the furthest that the newest flow has been from its arrival since the step, and the time that was filled before it.
    /// The datagram that shows the step may have only flows from before it, so it gives no distance.
    Even(Option<Offset>, Ms),
    Crowded,
}

impl Arrivals {
    /// Takes the newest flow's `distance`, if the clock has just stepped. Records have been placed up to `filled`.
    #[inline]
    pub(super) fn observe(&mut self, distance: Option<Offset>, filled: Ms) {
        *self = match (*self, distance) {
            (_, None) => Self::Needless,
            (Self::Needless, Some(_)) => Self::Even(None, filled),
            (Self::Even(furthest, filled), Some(distance))
                if furthest.is_none_or(|it| it - distance <= STEADY) =>
            {
                Self::Even(furthest.max(Some(distance)), filled)
            }
            _ => Self::Crowded,
        };
    }

    /// Whether the records that `arrived` then belong there. Flows that were stamped ahead may have filled that time.
    pub(super) fn are_believed(self, arrived: Ms) -> bool {
        matches!(self, Self::Even(_, filled) if filled - arrived <= STEADY)
    }
}
