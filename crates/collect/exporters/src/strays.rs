//! Flows whose ends lie too far behind their headers to be believed, or ahead of them.
//!
//! The clock that stamps them is wrong, or they have waited that long in a cache, or a stored file is being replayed. In
//! each case the distances between their ends give the true rate. So they keep those, and the promptest ends at its arrival.
//! Nothing shows when their traffic passed, so the windows that they count in are partial.

use crate::boot::Boot;
use crate::clock::{STEADY, Scale, Stamp};
use crate::span::Ms;

pub(crate) struct Strays {
    boot: Boot,
    /// The latest end in the first datagram of such flows, and in any.
    first: Stamp,
    newest: Stamp,
    /// When they last came, and for how long they have been coming, less the pauses between bursts.
    arrived: Ms,
    watched: Ms,
}

impl Strays {
    pub(crate) fn new(end: Stamp, arrived: Ms) -> Self {
        Self { boot: Boot::UNKNOWN, first: end, newest: end, arrived, watched: 0 }
    }

    /// Records have been placed before this moment or at it. In a dense burst they reach a millisecond further.
    pub(crate) fn fill(&mut self, moment: Ms) {
        self.boot.filled = moment + 1;
    }

    /// Takes the `latest` such end in a datagram, relative to its header. Ends that do not keep up with time are no
    /// clock's, and would pile up, so they get no scale.
    #[cold]
    pub(crate) fn scale(&mut self, header: Stamp, latest: Ms, arrived: Ms) -> Option<Scale> {
        let end = header + latest;
        self.watched += (arrived - self.arrived).clamp(0, STEADY);
        (self.newest, self.arrived) = (self.newest.max(end), arrived);
        if 2 * (self.newest - self.first) < self.watched {
            self.boot = Boot::UNKNOWN;
            self.boot.fence.through = arrived;
            return None;
        }
        let (reading, _) = self.boot.observe(end.0 as u32, arrived);
        let age = Ms::from(reading.wrapping_sub(end.0 as u32).cast_signed());
        Some(Scale { header: arrived - age - latest, ..Scale::fenced(arrived, self.boot.fence) })
    }
}
