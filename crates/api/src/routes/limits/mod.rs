//! Learning limits from saved traffic, and trying a proposed file against it.

mod learning;
pub mod preview;
pub mod suggest;

use std::ops::Range;

use floodwall_model::{Customers, Epoch, RowId, Volume};

use crate::offload::offload;
use crate::{Api, Error};

const DAY: i64 = 86_400;
const USUAL_PERIOD: i64 = 7 * DAY;
const LONGEST_PERIOD: i64 = 92 * DAY;
/// A period is cut into at most this many slices, so that the work does not grow with its length.
const MOST_SLICES: i64 = 170;
/// The lengths that a slice may have, in minutes. The replicas keep the peaks of whole hours ready.
const SLICE_MINUTES: [i64; 12] = [1, 2, 5, 10, 20, 30, 60, 120, 240, 360, 720, 1440];

/// A stretch of saved minutes, cut into slices.
#[derive(Clone, Debug)]
struct Period {
    epochs: Range<Epoch>,
    slice_seconds: i64,
}

/// A row's busiest second in one slice: for any one host, for any one subnet, and for the whole row.
type Peaks = [Volume; 3];

impl Period {
    fn new(api: &Api, from: Option<Epoch>, to: Option<Epoch>) -> Result<Self, Error> {
        let to = to.unwrap_or(Epoch::MAX).min(api.controller.now().epoch());
        let from = from.unwrap_or(to.saturating_sub(USUAL_PERIOD));
        if from < 0 || !(1..=LONGEST_PERIOD).contains(&to.saturating_sub(from)) {
            return Err(Error::Invalid(
                "`from` must be in the past, and before `to` by up to 92 days".into(),
            ));
        }
        let mut lengths = SLICE_MINUTES.into_iter().map(|minutes| minutes * 60);
        let slice_seconds = lengths.find(|length| (to - from) / length < MOST_SLICES).unwrap_or(DAY);
        Ok(Self { epochs: from - from % 60..to, slice_seconds })
    }

    fn slices(&self) -> impl Iterator<Item = Range<Epoch>> + use<> {
        let (Range { start, end }, length) = (self.epochs.clone(), self.slice_seconds);
        (start - start % length..end)
            .step_by(length as usize)
            .map(move |at| at.max(start)..end.min(at + length))
    }

    /// Shows `reader` every slice that has saved traffic, oldest first. Returns it, and the starts of those slices.
    async fn read<R: Reader>(&self, api: &Api, mut reader: R) -> Result<(R, Vec<Epoch>), Error> {
        let mut saved = Vec::new();
        for slice in self.slices() {
            let peaks = api.traffic.peaks(slice.clone()).await?;
            if peaks.is_empty() {
                continue;
            }
            saved.push(slice.start);
            let visit = move || {
                for peak in peaks {
                    let customers = reader.customers();
                    let row = customers.covering(peak.row).filter(|id| customers.row(*id).prefix == peak.row);
                    if let Some(row) = row {
                        reader.handle_peaks(row, &slice, [peak.host, peak.subnet, peak.prefix]);
                    }
                }
                reader
            };
            reader = offload(visit).await;
        }
        Ok((reader, saved))
    }
}

/// Takes in the saved peaks of the rows that still have their prefix.
trait Reader: Send + 'static {
    fn customers(&self) -> &Customers;
    fn handle_peaks(&mut self, row: RowId, slice: &Range<Epoch>, peaks: Peaks);
}
