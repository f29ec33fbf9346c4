//! Records of unknown length that keep coming, as a flood's do.
//!
//! One such record may hold minutes of traffic, and so may all that a cache's scan flushes at one moment. But records of
//! like size whose ends are spread evenly carry their traffic at the rate at which it passes, however long each lasted.
//! So a record is believed once its destination has had a run of them. The heavier they are, the longer the run must be.

use std::hash::BuildHasher;

use floodwall_flow::{Record, StreamId};
use foldhash::quality::FixedState;

use crate::latest::Latest;
use crate::placer::GRAIN;
use crate::span::{Ms, SECOND};

/// A run ends with a pause of this length.
const PAUSE: Ms = SECOND / 2;
/// It must have had records in this many slices of time, and in two more for each doubling of packets beyond this many.
const SHORTEST: (u32, u64) = (3, 64);
/// A record is like the others if it has up to this many times their packets.
const ALIKE: f32 = 4.0;
/// Records of so few packets cannot beat chance alone. They are one run whatever their destinations, as in a carpet.
const LIGHT: u64 = 4;

#[derive(Clone, Copy, Default)]
struct Run {
    /// The last slice that had a record, and how many slices have had one before it.
    slice: Ms,
    earlier: u32,
    /// The mean of its last records.
    packets: f32,
}

/// A run that is forgotten begins again, which blocks nobody.
#[derive(Default)]
pub(crate) struct Runs(Latest<Run>);

impl Runs {
    /// Takes a record and its end, on any one clock. Returns whether it is believed to have been brief.
    pub(crate) fn admit(&mut self, stream: &StreamId, record: &Record, end: Ms) -> bool {
        let key = FixedState::default().hash_one((stream, (record.packets > LIGHT).then_some(record.dst)));
        let (slice, packets) = (end / GRAIN, record.packets as f32);
        let new = Run { slice, earlier: 0, packets };
        let run = self.0.get_or(key, new);
        if (slice - run.slice).abs() > PAUSE / GRAIN {
            *run = new;
        }
        run.earlier = run.earlier.saturating_add(u32::from(slice > run.slice));
        run.slice = run.slice.max(slice);
        let most = ALIKE * run.packets;
        run.packets += (packets.min(most) - run.packets) / 4.0;
        let doublings = (record.packets / SHORTEST.1).checked_ilog2().unwrap_or(0);
        packets <= most && run.earlier >= SHORTEST.0 + 2 * doublings
    }
}
