//! The busiest seconds of some minutes.
//!
//! A row that is cut into pieces has its traffic on several shards at once, and a shard knows only its own part. Those
//! parts are kept second by second, for each minute and plan, so that the controller adds up only those of one second.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Plan};
use floodwall_wire::query::{HeldPeaks, Peak, Peaks, Piece, SubjectPeaks};
use ipnet::IpNet;

use crate::minute::Minute;

/// The order in which peaks are taken in makes no difference.
#[derive(Default)]
pub(crate) struct Highest {
    rows: BTreeMap<(IpNet, String), Peak>,
    pieces: Vec<Piece>,
    by_subject: SubjectPeaks,
    held: HeldPeaks,
}

impl Highest {
    pub(crate) fn raise(&mut self, peak: Peak) {
        self.rows
            .entry((peak.row, peak.customer.clone()))
            .and_modify(|held| held.raise(&peak))
            .or_insert(peak);
    }

    pub(crate) fn extend(&mut self, Peaks { rows, pieces, by_subject, held }: Peaks) {
        held.0.into_iter().for_each(|(row, levels)| self.held.raise(row, levels));
        self.by_subject.raise(&by_subject);
        rows.into_iter().for_each(|peak| self.raise(peak));
        self.pieces.extend(pieces);
    }

    /// For a minute with no notes, the `plan` says which rows were cut.
    pub(crate) fn add_minute(&mut self, start: Epoch, minute: Minute, plan: &Plan) {
        let pieces = minute.notes.map(|notes| notes.pieces).unwrap_or_else(|| {
            let cut = minute.peaks.iter().filter(|peak| plan.is_cut(peak.row));
            cut.map(|peak| Piece::of(peak, start, 0)).collect()
        });
        self.extend(Peaks { rows: minute.peaks, pieces, by_subject: minute.by_subject, held: minute.held });
    }

    /// In order of row.
    pub(crate) fn into_peaks(self) -> Peaks {
        Peaks {
            rows: self.rows.into_values().collect(),
            pieces: self.pieces,
            by_subject: self.by_subject,
            held: self.held,
        }
    }
}
