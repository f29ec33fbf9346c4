//! Takes in an alarm: signs make targets warm, and exact sums go to the logs.

use std::net::IpAddr;

use floodwall_model::chance::Samples;
use floodwall_model::{ClassSet, FURTHEST_AHEAD_MS, Level, Plan, Time};
use floodwall_wire::alarm::{Alarm, Run, SLICE_MS, Signs, Sum, Tag, Total};
use ipnet::IpNet;

use super::log::HORIZON;
use super::series::{Age, Amount, Grade, Piece, Share, Slice};
use super::track::{TRIAL_MS, Test, Track};
use super::tree::{Tree, wider};
use super::warmth::Warm;
use super::{CollectorId, Detector};
use crate::{BACKFILL_MS, QUARTER, backfill_ms, is_wide, likely_place, slice_of};

/// How far ahead of the present traffic is believed.
const AHEAD: Slice = (FURTHEST_AHEAD_MS / SLICE_MS) as Slice;
/// A replica that is behind by more than this spends its time on new floods. Those that it has proved need none to stay
/// blocked, and their rules are held for as long as their readings lack anything.
const STALE_MS: i64 = 250;
/// Sums are taken this many at a time, so that their cache misses overlap.
const BATCH: usize = 64;

impl Detector {
    /// `answered` is the number of this replica's watch that the alarm answers, if it does.
    pub fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, answered: Option<u32>) {
        let plan = self.plan.clone();
        self.marked_by = alarm.looks.as_ref().map_or(0, |looks| looks.rules_version);
        self.is_skipping = self.is_behind && self.now.ms_since(alarm.read_at) > STALE_MS;
        self.collectors.handle(collector, alarm, answered, self.is_skipping, self.now);
        if self.is_skipping && self.collectors.gives_up(collector, self.now) {
            return;
        }
        self.add_signs(&plan, collector, &alarm.signs.0);
        self.add_signs(&plan, collector, &alarm.signs.1);
        let (read, mut pieces) = (self.slice(alarm.read_at), std::mem::take(&mut self.pieces));
        for run in &alarm.runs {
            let ages = run.sums.v4.iter().map(|sum| sum.age).chain(run.sums.v6.iter().map(|sum| sum.age));
            let arrived = read - Slice::from(ages.min().unwrap_or(i16::MAX));
            let sent = arrived - Slice::from(run.delay);
            if run.sieve.plan <= self.plans.newest().version {
                self.sifted_at = self.sifted_at.max(self.time(arrived).min(self.now));
            }
            let (had, first) = (self.tree.copies.note(run.source, collector, sent), pieces.len());
            self.add_sums((collector, run, read), &run.sums.v4, &mut pieces);
            self.add_sums((collector, run, read), &run.sums.v6, &mut pieces);
            if let Some(had) = had {
                let is_new = |piece: &Piece| {
                    let row = plan.customers.owner(piece.host).map(|id| plan.customers.row(id));
                    run.is_backfill && row.is_some_and(|row| !self.tree.has_folded(piece, row))
                };
                pieces.extract_if(first.., |(piece, _)| piece.sent() <= had && !is_new(piece)).for_each(drop);
            }
        }
        let mut places = [None; BATCH];
        for pieces in pieces.chunks(BATCH) {
            pieces
                .iter()
                .zip(&mut places)
                .for_each(|((piece, _), place)| *place = self.tree.find(piece.host.into()));
            for ((piece, is_backfill), place) in pieces.iter().zip(places) {
                self.add_piece(&plan, piece, place, *is_backfill);
            }
        }
        pieces.clear();
        self.pieces = pieces;
        alarm.looks.iter().for_each(|looks| self.add_descriptions(collector, read, &looks.descriptions));
        if self.has_dual_export && self.mutes_until.is_none() {
            self.refuse_totals(collector, alarm);
        }
        for totals in alarm.totals.chunks(BATCH) {
            totals.iter().zip(&mut places).for_each(|(total, place)| *place = self.tree.find(total.target));
            for (total, place) in totals.iter().zip(places) {
                place.into_iter().for_each(|place| self.add_total((collector, read), total, place));
            }
        }
    }

    /// A total names no router, so one that was on its way as a second export began may hold a copy of another's packets.
    /// Its time counts as unheard, and is then read from the windows, which count each router once.
    fn refuse_totals(&mut self, collector: CollectorId, alarm: &Alarm) {
        let ages = alarm.totals.iter().map(|total| i64::from(total.lag) + i64::from(total.length) + 1);
        if let Some(oldest) = ages.max() {
            self.is_skipping = true;
            self.collectors.skip(
                collector,
                alarm.read_at.plus_ms(-oldest * SLICE_MS)..alarm.read_at,
                self.now,
            );
            alarm.totals.iter().for_each(|total| self.watchlist.total(total.target, ClassSet::NONE));
        }
    }

    fn add_signs<const N: usize>(&mut self, plan: &Plan, collector: CollectorId, signs: &Signs<N>)
    where
        IpAddr: From<[u8; N]>,
    {
        let mut warm = std::mem::take(&mut self.warm);
        let newest = (slice_of(self.now) + i64::from(AHEAD)).div_euclid(QUARTER);
        self.warmth.count(signs, (newest, self.now), &mut warm);
        self.carriers.count(collector, signs, self.now);
        warm.drain(..).for_each(|warm| self.watch_warm(plan, warm));
        self.warm = warm;
    }

    /// Sees to it that a target is watched from before it was warm, for long enough to show what was usual.
    fn watch_warm(&mut self, plan: &Plan, Warm { host, length, quarter }: Warm) {
        let Some(id) = plan.customers.owner(host) else { return };
        // The collector's plan may be another.
        let targets = Level::ALL.map(|level| plan.customers.row(id).target(level, host));
        let target = targets.into_iter().find(|target| target.prefix_len() <= length).unwrap_or(targets[2]);
        if self.tree.track(target).is_none() {
            self.watch(target, id);
        }
        let Some(track) = self.tree.track(target) else { return };
        track.warm_until = track.warm_until.max(self.now.plus_ms(TRIAL_MS));
        let since = Time(quarter * QUARTER * SLICE_MS - (backfill_ms(target) - 1000).max(1000));
        if since < track.since {
            track.since = since.min(self.now.plus_ms(-backfill_ms(target)));
            self.watchlist.ask(target, since);
            track.asked = (self.watchlist.number(), self.now);
        }
    }

    /// What lies within the horizon of an amount that is spread up to `last`.
    #[inline]
    fn share(
        &self,
        present: Slice,
        (last, length): (Slice, u16),
        kind: (Tag, Grade),
        mut amount: Amount,
    ) -> Option<Share> {
        let (start, end, oldest) = (last - Slice::from(length), last + 1, present - HORIZON);
        if start < oldest {
            amount = amount * (f64::from(end - oldest) / f64::from(end - start));
        }
        (oldest < end && end <= present + AHEAD)
            .then(|| Share::new(start.max(oldest)..end, kind, Age::Recent, amount))
    }

    fn add_sums<A: Copy + Into<IpAddr>>(
        &self,
        (collector, run, read): (CollectorId, &Run, Slice),
        sums: &[Sum<A>],
        pieces: &mut Vec<(Piece, bool)>,
    ) {
        let (present, rate, source, delay) =
            (self.slice(self.now), f64::from(run.rate), run.source, run.delay);
        let slack = run.slack.map(|slices| slices.min(HORIZON as u16));
        for Sum { host, tag, age, lag, length, packets, bytes } in sums.iter().copied() {
            // A collector that has missed a plan may count a trusted source, or scale by a rate that has been corrected.
            let is_outdated = run.sieve.is_outdated_by(self.sieves.at(self.time(read - Slice::from(age))));
            let tag = if is_outdated { tag.doubted() } else { tag };
            // A watch that is only asked to reach further back is no less whole for that.
            let is_backfill = run.is_backfill && i64::from(age) * SLICE_MS <= BACKFILL_MS[0];
            let amount = Amount([
                Samples::of_packets(packets as f64, rate),
                Samples::of_bytes(bytes as f64, packets as f64, rate),
            ]);
            let (last, kind) =
                (read - Slice::from(age) - Slice::from(lag), (tag, Grade::of(run.rate, packets, bytes)));
            let Some(mut share) = self.share(present, (last, length), kind, amount) else { continue };
            let (later, length) = likely_place(share.length, slack);
            (share.slack, share.margin) = (slack[0] + slack[1], share.length.min(slack[0] + slack[1]));
            (share.last, share.length) = (last + later, length);
            let lag = lag.saturating_sub(later as i16);
            pieces.push((Piece { share, host: host.into(), collector, source, lag, delay }, is_backfill));
        }
    }

    fn add_total(&mut self, (collector, read): (CollectorId, Slice), total: &Total, place: usize) {
        let Total { target, tag, lag, length, packets, bytes } = *total;
        let amount =
            Amount([Samples::of_packets(packets as f64, 1.0), Samples::of_packets(bytes as f64, 1.0)]);
        let last = read - Slice::from(lag);
        if let Some(share) =
            self.share(self.slice(self.now), (last, length), (tag.doubted(), Grade::default()), amount)
        {
            let node = &mut self.tree.nodes[place];
            node.track.as_mut().and_then(|track| track.add(&share, false, self.now));
            if self.has_dual_export || is_wide(target) {
                node.muted = node.muted.start.min(share.first())..node.muted.end.max(share.last + 1);
                self.tree.muted_until = self.tree.muted_until.max(node.muted.end);
            }
            if self.is_skipping || self.has_dual_export {
                return;
            }
            self.totalled_through = self.totalled_through.max(Some(share.last));
            node.log.push(Piece {
                share,
                host: target.addr(),
                collector,
                source: Piece::TOTAL,
                lag,
                delay: 0,
            });
        }
    }

    /// `place` is that of the host's own node, if it has one.
    #[inline]
    fn add_piece(&mut self, plan: &Plan, piece: &Piece, place: Option<usize>, is_backfill: bool) {
        let around = |tree: &mut Tree| {
            Some(tree.place_around(piece.host, plan.customers.row(plan.customers.owner(piece.host)?)))
        };
        let Some(place) = place.or_else(|| around(&mut self.tree)) else { return };
        // What has got past a rule's earlier matches need not get past its present ones.
        let (mut piece, is_outdated) = (*piece, self.marked_by < self.tree.nodes[place].marked_from);
        piece.share.tag =
            piece.share.tag.marked(piece.share.tag.passes() && !is_outdated, piece.share.tag.is_hit());
        // A second export's first records can be old enough for their copies to be in a total.
        let may_be_totalled = self.has_dual_export && Some(piece.share.first()) <= self.totalled_through;
        let is_skipped =
            (self.is_skipping || may_be_totalled) && self.tree.is_covered(place, piece.share.tag);
        if is_skipped && may_be_totalled {
            self.collectors.skip(piece.collector, self.time(piece.share.first())..self.now, self.now);
        }
        let Some((prefix, node)) = self.tree.nodes.get_index_mut(place) else { return };
        if !is_skipped {
            node.log.push(piece);
        }
        // Returns whether the piece is no part of any wider target's traffic.
        let mut note = |target: IpNet, track: &mut Track| {
            if let Some(due) = track.add(&piece.share, is_backfill, self.now) {
                self.agenda.add(target, track, due);
            }
            piece.share.tag.is_answered_by(track.covered(Test::Chosen))
        };
        if node.track.as_mut().is_some_and(|track| note(*prefix, track)) || !node.has_wider {
            return;
        }
        _ = wider(*prefix, node.row)
            .any(|target| self.tree.track(target).is_some_and(|track| note(target, track)));
    }
}
