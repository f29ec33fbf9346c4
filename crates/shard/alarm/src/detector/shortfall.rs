//! Whether a log has all of a second's sums.
//!
//! Evidence need only be under the truth, but a record calls a second complete. Beside lost alarms, two things can leave it
//! short. A collector may have carried its watch out too late to reach back to it. Or the copy of an export that counts may
//! lack records which the other has, since it is chosen by all of a log's recent pieces.

use std::ops::Range;

use floodwall_model::{Epoch, Time};
use foldhash::HashMap;
use ipnet::IpNet;

use super::copies::Copies;
use super::feeds::FeedId;
use super::log::Log;
use super::series::{Piece, Slice};
use super::{CollectorId, Detector};
use crate::{SECOND, backfill_ms};

/// Two collectors place one record within so many slices of each other.
const APART: Slice = 2;
/// No piece stays recent for so long.
const RUNS_APART: Slice = 8 * SECOND;
/// A piece's packets are only this exact.
const ROUNDING: f64 = 1e-3;

/// The latest run of slices in which a log has been refused spare copies, because totals may hold their records.
#[derive(Clone, Default)]
pub(super) struct Refused(Option<Range<Slice>>);

impl Refused {
    pub(super) fn note(&mut self, piece: &Piece) {
        let new = piece.share.last - APART..piece.share.last + APART + 1;
        let run = self.0.take().filter(|run| new.start < run.end + RUNS_APART).unwrap_or(new.clone());
        self.0 = Some(run.start.min(new.start)..run.end.max(new.end));
    }
}

impl Copies {
    /// Whether a piece that lies in some slices is left out although no copy that counts has its packets.
    fn lacks(&self, log: &Log, slices: Range<Slice>) -> bool {
        let left_out = self.left_out(log);
        if left_out.is_empty() {
            return false;
        }
        let others = log.recent_in(slices.clone()).filter(|piece| left_out.contains(piece));
        let near = log.recent_in(slices.start.saturating_sub(APART)..slices.end.saturating_add(APART));
        !self.unmatched(log, others.collect(), near.filter(|piece| !left_out.contains(piece))).is_empty()
    }

    /// The slices of each of the `others`, which are left out, whose packets are not among those of the pieces that count.
    pub(super) fn unmatched<'a>(
        &self,
        log: &Log,
        mut others: Vec<&Piece>,
        counting: impl Iterator<Item = &'a Piece>,
    ) -> Vec<Range<Slice>> {
        others.sort_by_key(|piece| piece.share.last);
        let Some(latest) = others.last().map(|piece| piece.share.last + APART) else { return Vec::new() };
        let mut counted = HashMap::<(FeedId, Slice), f64>::default();
        counted.reserve(others.len());
        for piece in counting.filter(|piece| piece.share.last <= latest && self.is_shared(piece.feed)) {
            *counted.entry((piece.feed, piece.share.last)).or_default() += f64::from(piece.share.sums[0]);
        }
        // A spare copy that goes on counting after its own pieces are refused lacks too few to show by their times.
        let is_beyond_spare = |piece: &Piece| {
            log.refused.0.as_ref().is_some_and(|run| run.contains(&piece.share.last))
                && !self.is_spare(piece.feed)
        };
        others.retain(|piece| {
            let (last, packets) = (piece.share.last, f64::from(piece.share.sums[0]));
            let mut left = packets;
            for (rival, _) in self.rivals(piece.feed) {
                for slice in last - APART..=last + APART {
                    if left > 0.0
                        && let Some(there) = counted.get_mut(&(*rival, slice))
                    {
                        (left, *there) = ((left - *there).max(0.0), (*there - left).max(0.0));
                    }
                }
            }
            left > ROUNDING * packets || is_beyond_spare(piece)
        });
        others.into_iter().map(|piece| piece.share.first()..piece.share.last + 1).collect()
    }
}

impl Detector {
    /// Whether a copy that is left out has had some of a target's second that the counted one lacks.
    pub fn lacks_copy(&self, target: IpNet, epoch: Epoch) -> bool {
        let Some(row) = self.plan.customers.row_around(target) else { return false };
        let second = self.slices_of(epoch);
        self.tree.logs(target, row).any(|(prefix, node)| {
            // A new node has taken its recent pieces from the logs around it, but not their past.
            let is_its_own = target.contains(&prefix);
            (is_its_own || node.log.past_from(second.start).any(|(to, _)| target.contains(&to)))
                && node.log.short.overlaps(&second)
                || is_its_own && self.tree.copies.lacks(&node.log, second.clone())
        })
    }

    /// The number of the watch by which the collectors will have been asked for all that is read so far.
    pub fn watch_number(&self) -> u32 {
        self.watchlist.number()
    }

    /// Whether a collector has sent its sums of a target back to a second's start, in alarms that have all come. A target
    /// that is not tracked was asked for by this `watch`.
    pub fn has_backfill(&self, collector: CollectorId, (target, watch): (IpNet, u32), epoch: Epoch) -> bool {
        let track = self.tree.nodes.get(&target).and_then(|node| node.track.as_ref());
        let (watch, start) = (track.map_or(watch, |it| it.asked.0), Time::start_of(epoch));
        self.collectors.answered_at(collector, watch).is_some_and(|answered| {
            let reaches =
                answered.ms_since(start) <= backfill_ms(target) || track.is_some_and(|it| it.since <= start);
            answered <= start
                || (reaches && self.collectors.has_all(collector, start..answered) == Some(true))
        })
    }
}
