//! Reads one row's traffic out of the four windows around the one being judged.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Count, Epoch, Level, Row, RowId, SLICE_MS, SLICES, Time, Volume};
use floodwall_sketch::{Frozen, Line, Slices};
use ipnet::IpNet;

use crate::live::Live;
use crate::log::Trail;
use crate::packed::bucket_of;
use crate::profile::{JUDGED, Piece, SECONDS};
use crate::room::Scale;

pub(crate) const ALL_SECONDS: Range<usize> = 0..SECONDS;
/// The seconds that the spans being judged cover.
pub(crate) const SPAN_SECONDS: Range<usize> = JUDGED - 1..JUDGED + 1;

/// One window's parts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Second<'a> {
    pub(crate) live: Option<&'a Live>,
    pub(crate) frozen: Option<&'a Frozen>,
    /// The sum of its blocks' floors.
    pub(crate) floor: Count,
}

/// A subnet's traffic in one second, or the part of it that came before or after the window was compacted.
pub(crate) enum Part<'a> {
    Logged(Trail<'a>),
    Compacted(floodwall_sketch::Cell),
}

impl Part<'_> {
    pub(crate) fn subnet(&self) -> IpNet {
        match self {
            Self::Logged(trail) => trail.target,
            Self::Compacted(cell) => cell.subnet,
        }
    }

    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Logged(trail) => trail.len(),
            Self::Compacted(cell) => cell.lines.len(),
        }
    }
}

pub(crate) struct View<'a> {
    pub(crate) row: &'a Row,
    id: RowId,
    pub(crate) plan: u64,
    first_epoch: Epoch,
    seconds: [Second<'a>; SECONDS],
}

impl<'a> View<'a> {
    pub(crate) fn new(
        row: &'a Row,
        id: RowId,
        plan: u64,
        epoch: Epoch,
        seconds: [Second<'a>; SECONDS],
    ) -> Self {
        Self { row, id, plan, first_epoch: epoch - JUDGED as Epoch, seconds }
    }

    /// The moment at which a slice starts.
    pub(crate) fn time_of(&self, slice: usize) -> Time {
        Time::start_of(self.first_epoch).plus_ms(slice as i64 * SLICE_MS)
    }

    /// A live window, with this row's number under its plan.
    fn live(&self, second: usize) -> Option<(&'a Live, RowId)> {
        let live = self.seconds[second].live?;
        if live.plan.version == self.plan {
            return Some((live, self.id));
        }
        let id = live.plan.customers.covering(self.row.prefix)?;
        (live.plan.customers.row(id).prefix == self.row.prefix).then_some((live, id))
    }

    pub(crate) fn trail(&self, second: usize, subnet: IpNet) -> Option<Trail<'a>> {
        let (live, id) = self.live(second)?;
        live.trail(id, subnet.addr())
    }

    pub(crate) fn frozen_cells(
        &self,
        second: usize,
        within: IpNet,
    ) -> impl Iterator<Item = floodwall_sketch::Cell> {
        self.seconds[second].frozen.into_iter().flat_map(move |frozen| frozen.cells(self.row.prefix, within))
    }

    /// No less than the row's load over the seconds that the spans cover.
    pub(crate) fn row_load(&self) -> f32 {
        let live = SPAN_SECONDS.filter_map(|second| self.live(second)).map(|(live, id)| {
            // Another plan's loads are parts of other limits.
            let load = live.row_quarters(id).unwrap_or_default().load();
            if live.plan.version == self.plan { load } else { f32::INFINITY }
        });
        let frozen = SPAN_SECONDS.flat_map(|second| self.frozen_cells(second, self.row.prefix));
        let lines = frozen.flat_map(|cell| cell.lines).map(|line| line.tally.count.volume());
        live.sum::<f32>() + Scale::of(self.row.limits.prefix).load(lines.sum::<Volume>())
    }

    /// What the row has in one second, subnet by subnet.
    pub(crate) fn row_parts(&self, second: usize) -> impl Iterator<Item = Part<'a>> {
        let logged =
            self.live(second).into_iter().flat_map(|(live, id)| live.row_trails(id)).map(Part::Logged);
        logged.chain(self.frozen_cells(second, self.row.prefix).map(Part::Compacted))
    }

    /// Calls `each` with a subnet's untrusted traffic in some seconds. `wanted` is given a listed host's
    /// bucket, or `None` for the unlisted hosts.
    #[inline]
    pub(crate) fn pieces(
        &self,
        subnet: IpNet,
        seconds: Range<usize>,
        wanted: impl Fn(Option<u8>) -> bool,
        mut each: impl FnMut(Piece),
    ) {
        for second in seconds {
            let logged = self.trail(second, subnet).map(Part::Logged);
            for part in logged.into_iter().chain(self.frozen_cells(second, subnet).map(Part::Compacted)) {
                self.read(&part, second, &wanted, &mut each);
            }
        }
    }

    /// The same for one part.
    #[inline]
    pub(crate) fn read(
        &self,
        part: &Part<'_>,
        second: usize,
        wanted: impl Fn(Option<u8>) -> bool,
        mut each: impl FnMut(Piece),
    ) {
        let place =
            |slices: Slices| ((second * SLICES) as u8 + slices.first, (second * SLICES) as u8 + slices.last);
        let piece = |Line { host, kind, tally }, (first, last), source| Piece {
            host,
            class: kind.class(),
            first,
            last,
            amount: tally.into(),
            source,
        };
        match part {
            Part::Logged(trail) => trail.for_each(|entry| {
                if wanted(entry.listed().then_some(entry.bucket())) && !entry.kind().trusted() {
                    let arrived_at = entry.origin().arrived_at(self.first_epoch + second as Epoch);
                    each(piece(
                        entry.line(),
                        place(entry.slices()),
                        Some((entry.origin().collector(), arrived_at)),
                    ));
                }
            }),
            Part::Compacted(cell) => {
                let lines =
                    cell.lines.iter().filter(|line| wanted(line.host.map(bucket_of)) && !line.kind.trusted());
                lines.for_each(|line| each(piece(*line, place(Slices::WHOLE), None)));
            }
        }
    }

    /// One host's traffic in some seconds.
    pub(crate) fn host_pieces(&self, host: IpAddr, seconds: Range<usize>) -> Vec<Piece> {
        let (bucket, mut pieces) = (Some(bucket_of(host)), Vec::new());
        self.pieces(
            self.row.target(Level::Subnet, host),
            seconds,
            |other| other == bucket,
            |piece| pieces.push(piece),
        );
        pieces.retain(|piece| piece.host == Some(host));
        pieces
    }

    /// The most that any one host has in a subnet's unlisted traffic, over the seconds that the spans cover.
    pub(crate) fn host_floor(&self, subnet: IpNet, leeway: Volume) -> Volume {
        let compacted =
            SPAN_SECONDS.flat_map(|second| self.frozen_cells(second, subnet)).map(|cell| cell.floor.volume());
        let gated = SPAN_SECONDS.map(|second| self.seconds[second].floor.volume().zip(leeway, u64::min));
        compacted.chain(gated).sum()
    }
}
