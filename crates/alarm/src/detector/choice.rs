//! Gives [`classes`] a target's traffic with what is known of its past, and keeps a flood's choice of classes open.

use floodwall_model::{ClassSet, Level, subnet_of};
use floodwall_wire::alarm::SLICE_MS;
use itertools::Itertools;

use super::Detector;
use super::classes::{self, Known, Suspects, Taken};
use super::proof::Verdict;
use super::series::{Condensed, Piece, Slice};
use super::track::{Case, Choice};
use crate::{SECOND, backfill_ms};

/// A crossing waits this long at most while its choice is in doubt.
const DOUBT_MS: i64 = 750;

impl Detector {
    /// What a rule must match on top of `matched`, if anything, given the verdict on what that leaves. `traffic` is
    /// [`Self::known_traffic`], if the verdict has needed that already.
    pub(super) fn choose(
        &self,
        case: Case<'_>,
        matched: ClassSet,
        left: &Verdict,
        traffic: Option<Vec<Known>>,
    ) -> Option<Choice> {
        let traffic = || traffic.unwrap_or_else(|| self.known_traffic(case));
        let (open, classes) = (case.track.choosing(case.test, self.now), matched.as_matched());
        let Some(proof) = &left.proof else {
            let is_due = |it: &&Choice| left.crossing.is_some() || it.is_unsettled(left, self.now);
            let choice = open.filter(|it| !it.waits && !matched.is_empty()).filter(is_due)?;
            let traffic = traffic();
            let end = traffic.iter().map(|it| it.share.last + 1).fold(choice.proof.flood.end, Slice::max);
            let suspects = Suspects::new(&traffic, &(choice.onset..end), &choice.proof.limit);
            let taken = suspects.take(Taken { classes, ..choice.taken }, false);
            return (taken.classes != classes).then(|| Choice { taken, ..choice.clone() });
        };
        let traffic = traffic();
        let flood = classes::flood_span(&traffic, matched, proof);
        let taken =
            Suspects::new(&traffic, &flood, &proof.limit).take(Taken { classes, ..Taken::default() }, true);
        let proved_at = open.filter(|it| it.waits).map_or(self.now, |it| it.proved_at);
        let waits = (taken.has_guess || taken.may_leave_flood) && self.now.ms_since(proved_at) < DOUBT_MS;
        Some(Choice { proof: proof.clone(), proved_at, onset: flood.start, taken, waits })
    }

    /// A target's own traffic. A collector's past is known as far back as the backfill reached, or to the last break in
    /// its alarms.
    pub(super) fn known_traffic(&self, case: Case<'_>) -> Vec<Known> {
        let (pieces, past) = self.cleared(case);
        let filled_from =
            self.slice(case.track.filled_at.plus_ms(-backfill_ms(case.target) - steady_lag_ms(&pieces)));
        // The past no longer names its collectors, so no comparison may start inside it ahead of any break.
        let past_end = past.iter().map(|share| share.last + 1).max().unwrap_or(Slice::MIN);
        let from = filled_from.max(case.floor).max(past_end.min(self.slice(self.collectors.whole_from)));
        // After a break, a router may be heard later than its collector, as when its templates have yet to come.
        let resumed: Vec<Slice> = self.collectors.each_whole_from().map(|time| self.slice(time)).collect();
        let resumed = |piece: &Piece| resumed[usize::from(piece.collector)];
        let since_break =
            pieces.iter().filter(|piece| resumed(piece) > from && piece.share.last >= resumed(piece));
        let heard =
            since_break.map(|it| ((it.collector, it.source), it.share.first())).into_grouping_map().min();
        // What a subnet's rule matches came as totals until the host was watched.
        let totalled =
            self.tree.rules.get(&subnet_of(case.target.addr())).filter(|_| case.track.level == Level::Host);
        let totalled = totalled.copied().unwrap_or_default().as_matched();
        let mut known = Condensed::default();
        for piece in &pieces {
            let heard = heard.get(&(piece.collector, piece.source)).copied();
            let from = if totalled.contains(piece.share.tag.class()) {
                self.slice(case.track.filled_at)
            } else {
                from
            };
            known.add(from.max(resumed(piece)).max(heard.unwrap_or(from)), &piece.share);
        }
        past.iter().for_each(|share| known.add(from.max(self.slice(self.collectors.whole_from)), share));
        known.into_shares().map(|(from, share)| Known { share, from }).collect()
    }
}

/// The export lag of a target's records, if they have all had the same for a while. A backfill goes by arrival, so it
/// reaches that much further back.
fn steady_lag_ms(pieces: &[&Piece]) -> i64 {
    let seen = pieces.iter().filter(|piece| !piece.share.tag.is_doubted());
    let lags =
        seen.clone().map(|piece| Slice::from(piece.lag) - Slice::from(piece.delay)).minmax().into_option();
    let arrivals = seen.map(|piece| piece.arrived()).minmax().into_option();
    let is_steady = |((least, most), (first, last)): &((Slice, Slice), (Slice, Slice))| {
        most - least <= SECOND / 5 && last - first >= SECOND / 2
    };
    lags.zip(arrivals)
        .filter(is_steady)
        .map_or(0, |((least, _), _)| i64::from(least.clamp(0, SECOND)) * SLICE_MS)
}
