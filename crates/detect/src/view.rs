//! Reads one row's traffic out of the four windows around the one being judged.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Count, Epoch, Level, Row, RowId, SLICE_MS, SLICES, Time, Volume};
use floodwall_sketch::{Frozen, Slices};
use ipnet::IpNet;

use crate::live::{Cell, Live};
use crate::log::bucket_of;
use crate::profile::{JUDGED, Piece, SECONDS};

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

pub(crate) struct View<'a> {
    pub(crate) row: &'a Row,
    id: RowId,
    plan: u64,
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

    pub(crate) fn cell(&self, second: usize, subnet: IpNet) -> Option<&'a Cell> {
        let (live, id) = self.live(second)?;
        live.cell(id, subnet.addr())
    }

    pub(crate) fn frozen_cells(
        &self,
        second: usize,
        within: IpNet,
    ) -> impl Iterator<Item = floodwall_sketch::Cell> {
        self.seconds[second].frozen.into_iter().flat_map(move |frozen| frozen.cells(self.row.prefix, within))
    }

    /// No less than the row's traffic in the seconds that the spans cover.
    pub(crate) fn row_total(&self) -> Volume {
        let live =
            SPAN_SECONDS.filter_map(|second| self.live(second)).filter_map(|(live, id)| live.wide_row(id));
        let frozen = SPAN_SECONDS.flat_map(|second| self.frozen_cells(second, self.row.prefix));
        let lines = frozen.flat_map(|cell| cell.lines).map(|line| line.tally.count.volume());
        live.map(|row| row.total).chain(lines).sum()
    }

    /// The row's subnets that have traffic in the seconds that the spans cover.
    pub(crate) fn subnets(&self) -> Vec<IpNet> {
        let mut subnets = Vec::new();
        for second in SPAN_SECONDS {
            if let Some((live, id)) = self.live(second) {
                let cells = live
                    .wide_row(id)
                    .into_iter()
                    .flat_map(|row| &row.cells)
                    .map(|place| &live.cells[*place as usize]);
                subnets.extend(cells.filter(|cell| cell.log.len() > 0).map(|cell| cell.target));
            }
            let frozen = self.frozen_cells(second, self.row.prefix);
            subnets.extend(frozen.map(|cell| self.row.target(Level::Subnet, cell.subnet.addr())));
        }
        subnets.sort_unstable();
        subnets.dedup();
        subnets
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
            let place = |slices: Slices| {
                ((second * SLICES) as u8 + slices.first, (second * SLICES) as u8 + slices.last)
            };
            let epoch = self.first_epoch + second as Epoch;
            for entry in self.cell(second, subnet).into_iter().flat_map(|cell| cell.log.iter()) {
                if wanted(entry.listed().then_some(entry.bucket())) && !entry.kind().trusted() {
                    let (first, last) = place(entry.slices());
                    let host = entry.listed().then(|| entry.address(subnet.addr()));
                    let source = Some((entry.origin().collector(), entry.origin().arrived_at(epoch)));
                    each(Piece {
                        host,
                        class: entry.kind().class(),
                        first,
                        last,
                        amount: entry.tally().into(),
                        source,
                    });
                }
            }
            let (first, last) = place(Slices::WHOLE);
            for line in self.frozen_cells(second, subnet).flat_map(|cell| cell.lines) {
                if wanted(line.host.map(bucket_of)) && !line.kind.trusted() {
                    each(Piece {
                        host: line.host,
                        class: line.kind.class(),
                        first,
                        last,
                        amount: line.tally.into(),
                        source: None,
                    });
                }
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
