//! Each row's busiest seconds, from its shards' parts.
//!
//! The pieces of a row that is cut add up second by second. A day of those is too much for one answer, so a long one has only
//! each minute's peaks. Their sum is an upper end, and shows which hours must be asked for one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{Epoch, Volume};
use floodwall_wire::query::{Peak, Peaks, Piece, Reply, Request, Subject};
use ipnet::IpNet;

use crate::{Aggregators, Error, Reader};

const MINUTES_ASKED: usize = 1440;

type Name = (IpNet, String);

impl<A: Aggregators> Reader<A> {
    /// Each row's busiest seconds under each of its names, in the saved minutes that start in `epochs`.
    pub async fn peaks(&self, epochs: Range<Epoch>) -> Result<Vec<Peak>, Error> {
        Ok(self.all_peaks(epochs).await?.rows)
    }

    /// The same, with each row's busiest host in the classes that can have limits, and what it has held. No pieces are left.
    pub async fn all_peaks(&self, epochs: Range<Epoch>) -> Result<Peaks, Error> {
        let Peaks { rows: parts, pieces, by_subject, held } = self.peaks_of_shards(&epochs).await?;
        let mut rows = BTreeMap::<Name, Peak>::new();
        for peak in parts {
            rows.entry((peak.row, peak.customer.clone()))
                .and_modify(|held| held.raise(&peak))
                .or_insert(peak);
        }
        for (hour, mut sums) in add_up(pieces) {
            let may_raise = |(name, sum): (&Name, &Volume)| {
                rows.get(name).is_some_and(|peak| peak.prefix.zip(*sum, u64::max) != peak.prefix)
            };
            if epochs.end - epochs.start > Piece::DETAILED_WITHIN && sums.iter().any(may_raise) {
                let within = hour.max(epochs.start)..epochs.end.min(hour + Piece::DETAILED_WITHIN);
                sums = add_up(self.peaks_of_shards(&within).await?.pieces).remove(&hour).unwrap_or(sums);
            }
            for (name, sum) in sums {
                rows.entry(name).and_modify(|peak| peak.prefix = peak.prefix.zip(sum, u64::max));
            }
        }
        Ok(Peaks { rows: rows.into_values().collect(), pieces: Vec::new(), by_subject, held })
    }

    /// A shard's part of a minute that is not saved as a whole would pass for all of it, so it is left out.
    async fn peaks_of_shards(&self, epochs: &Range<Epoch>) -> Result<Peaks, Error> {
        let mut all = Peaks::default();
        let (held, mut saved) = (self.add_parts(epochs, &mut all).await?, Vec::new());
        for day in Vec::from_iter(held.iter().copied()).chunks(MINUTES_ASKED) {
            let series = self.series(&Subject::Carrier, day[0]..day[day.len() - 1] + 1).await?;
            saved.extend(series.into_iter().map(|(start, _)| start));
        }
        if held.iter().any(|start| saved.binary_search(start).is_err()) {
            all = Peaks::default();
            for run in saved.chunk_by(|a, b| a + 60 == *b) {
                self.add_parts(&(run[0]..run[run.len() - 1] + 1), &mut all).await?;
            }
        }
        Ok(all)
    }

    /// Adds every shard's peaks, and returns the minutes that any of them are of.
    async fn add_parts(&self, epochs: &Range<Epoch>, all: &mut Peaks) -> Result<BTreeSet<Epoch>, Error> {
        let request = Request::Peaks { from: epochs.start, to: epochs.end };
        let answer = |reply| match reply {
            Reply::Peaks(minutes, peaks) => Some((minutes.clone(), (minutes, peaks))),
            _ => None,
        };
        let (shards, mut held) =
            (self.replicas.over_minutes(epochs, &request, answer).await?, BTreeSet::new());
        for (minutes, shard) in shards.into_iter().filter_map(|(_, answer)| answer) {
            held.extend(minutes);
            all.by_subject.raise(&shard.by_subject);
            all.held.add_shard(shard.held);
            all.rows.extend(shard.rows);
            all.pieces.extend(shard.pieces);
        }
        Ok(held)
    }
}

/// By hour, the most that each row's pieces had together under one plan. One with no seconds may have peaked in any.
fn add_up(mut pieces: Vec<Piece>) -> BTreeMap<Epoch, BTreeMap<Name, Volume>> {
    fn key(piece: &Piece) -> (Epoch, u64, IpNet, &str) {
        (piece.minute, piece.plan, piece.row, &piece.customer)
    }
    pieces.sort_by(|a, b| key(a).cmp(&key(b)));
    let mut hours = BTreeMap::<_, BTreeMap<_, Volume>>::new();
    for together in pieces.chunk_by(|a, b| key(a) == key(b)) {
        let Piece { minute, row, customer, .. } = &together[0];
        let hour = hours.entry(minute - minute.rem_euclid(Piece::DETAILED_WITHIN)).or_default();
        let most = hour.entry((*row, customer.clone())).or_default();
        for second in 0..60 {
            let sum = together.iter().map(|piece| *piece.seconds.get(second).unwrap_or(&piece.peak)).sum();
            *most = most.zip(sum, u64::max);
        }
    }
    hours
}
