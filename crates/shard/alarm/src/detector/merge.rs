//! Takes in an alarm: signs make targets warm, and exact sums go to the logs.

use std::net::IpAddr;

use floodwall_model::chance::Samples;
use floodwall_model::{FURTHEST_AHEAD_MS, Level, Plan, Time};
use floodwall_wire::alarm::{Alarm, OF_CUSTOMER, Run, SLICE_MS, Signs, Sum, Tag, Total};

use super::feeds::FeedId;
use super::filing::{Arrival, Terms};
use super::log::HORIZON;
use super::marks::for_each_batch;
use super::series::{Age, Amount, Grade, Piece, Share, Slice};
use super::thin::Thin;
use super::warmth::Warm;
use super::{CollectorId, Detector, Feed};
use crate::{BACKFILL_MS, QUARTER, backfill_ms, bits_of, likely_place, slice_of};

/// How far ahead of the present traffic is believed.
const AHEAD: Slice = (FURTHEST_AHEAD_MS / SLICE_MS) as Slice;
/// A replica that is behind by more than this spends its time on new floods. Those that it has proved need none to stay
/// blocked, and their rules are held for as long as their readings lack anything.
const STALE_MS: i64 = 250;
/// The alarms between two polls are filed at once, up to about so many sums, since they are for the same nodes.
const FILED_TOGETHER: usize = 330_000;

impl Detector {
    /// `answered` is the number of this replica's watch that the alarm answers, if it does.
    pub fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, answered: Option<u32>) {
        let plan = self.plan.clone();
        self.is_skipping = self.is_behind && self.now.ms_since(alarm.read_at) > STALE_MS;
        let is_divided = self.leave_rows(alarm.lacks.places);
        self.collectors.handle(collector, alarm, answered, self.is_skipping || is_divided, self.now);
        let unread_from = alarm.read_at.plus_ms(-i64::from(alarm.lacks.unread_ms));
        self.collectors.handle_unread(collector, self.slice(unread_from)..self.slice(alarm.read_at));
        self.watchlist.handle_lateness(alarm.late_seconds, self.now);
        if self.is_skipping && self.collectors.gives_up(collector, self.now) {
            return;
        }
        alarm.looks.iter().for_each(|looks| self.adopt_excerpts(&looks.excerpted));
        self.add_or_postpone_signs(collector, alarm);
        self.add_spare_signs(collector, alarm);
        let is_doubled = self.spares.is_doubled(collector, alarm.read_at);
        let (read, mut pieces) = (self.slice(alarm.read_at), std::mem::take(&mut self.pieces));
        let marked_by = alarm.looks.as_ref().map_or(0, |looks| looks.rules_version);
        let terms = Terms { marked_by, is_stale: self.is_skipping, is_spare: false, is_doubled };
        for run in &alarm.runs {
            let ages = run.sums.v4.iter().map(|sum| sum.age).chain(run.sums.v6.iter().map(|sum| sum.age));
            let arrived = read - Slice::from(ages.min().unwrap_or(i16::MAX));
            let sent = arrived - Slice::from(run.delay);
            if run.sieve.plan <= self.plans.newest().version {
                self.sifted_at = self.sifted_at.max(self.time(arrived).min(self.now));
            }
            let (feed, is_spare) = (Feed::new(run.source, collector), alarm.spare.contains(&run.source));
            let ((feed, had), first) = (self.tree.copies.note(feed, is_spare, sent), pieces.len());
            let terms = Terms { is_spare, ..terms };
            self.add_sums((collector, feed, run, read), terms, &run.sums.v4, &mut pieces);
            self.add_sums((collector, feed, run, read), terms, &run.sums.v6, &mut pieces);
            self.admission.backfilled += if run.is_backfill { pieces.len() - first } else { 0 };
            if let Some(had) = had {
                let is_new = |piece: &Piece| {
                    let row = plan.customers.owner(piece.host).map(|id| plan.customers.row(id));
                    run.is_backfill && row.is_some_and(|row| !self.tree.has_folded(piece, row))
                };
                pieces
                    .extract_if(first.., |Arrival { piece, .. }| piece.sent() <= had && !is_new(piece))
                    .for_each(drop);
            }
        }
        let totals = alarm.totals.iter().filter(|total| !self.leaves(total.target));
        pieces.extend(totals.filter_map(|total| self.total((collector, read), terms, total)));
        self.pieces = pieces;
        alarm.looks.iter().for_each(|looks| self.unfiled.add(collector, read, looks));
        if self.pieces.len() >= FILED_TOGETHER {
            self.file();
        }
    }

    pub(super) fn add_signs(&mut self, collector: CollectorId, (v4, v6): &(Signs<4>, Signs<16>)) {
        let plan = self.plan.clone();
        self.add_family_signs(&plan, collector, v4);
        self.add_family_signs(&plan, collector, v6);
    }

    /// Adds spare signs to each other.
    pub(super) fn add_signs_apart(&mut self, (v4, v6): &(Signs<4>, Signs<16>)) {
        let (plan, times, mut warm) = (self.plan.clone(), (self.newest_quarter(), self.now), Vec::new());
        for_each_batch(v4, self.admission.hushed(), |marks| {
            self.spares.warmth.count(marks, times, &mut warm)
        });
        for_each_batch(v6, self.admission.hushed(), |marks| {
            self.spares.warmth.count(marks, times, &mut warm)
        });
        warm.into_iter().for_each(|warm| self.watch_warm(&plan, warm));
    }

    fn newest_quarter(&self) -> i64 {
        (slice_of(self.now) + i64::from(AHEAD)).div_euclid(QUARTER)
    }

    fn add_family_signs<const N: usize>(&mut self, plan: &Plan, collector: CollectorId, signs: &Signs<N>)
    where
        IpAddr: From<[u8; N]>,
    {
        let (mut warm, times) = (std::mem::take(&mut self.warm), (self.newest_quarter(), self.now));
        for_each_batch(signs, self.admission.hushed(), |marks| {
            self.warmth.count(marks, times, &mut warm);
            self.carriers.count(collector, marks, self.now);
        });
        warm.drain(..).for_each(|warm| self.watch_warm(plan, warm));
        self.warm = warm;
    }

    /// Sees to it that a target is watched from before it was warm, for long enough to show what was usual.
    fn watch_warm(&mut self, plan: &Plan, Warm { host, length, quarter, is_steep }: Warm) {
        if length == OF_CUSTOMER {
            return self.watch_warm_customer(bits_of(host) as u32, Time(quarter * QUARTER * SLICE_MS));
        }
        let Some(id) = plan.customers.owner(host) else { return };
        // The collector's plan may be another.
        let targets = Level::ALL.map(|level| plan.customers.row(id).target(level, host));
        let target = targets.into_iter().find(|target| target.prefix_len() <= length).unwrap_or(targets[2]);
        let since = Time(quarter * QUARTER * SLICE_MS - (backfill_ms(target) - 1000).max(1000));
        if is_steep && crate::is_host(target) && self.tree.track(target).is_none() {
            self.rising.add(host, self.now);
        }
        if !self.puts_watch_off(target, since) {
            self.apply(target, targets[2], since);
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
        (collector, feed, run, read): (CollectorId, FeedId, &Run, Slice),
        terms: Terms,
        sums: &[Sum<A>],
        pieces: &mut Vec<Arrival>,
    ) {
        let (present, rate, delay) = (self.slice(self.now), f64::from(run.rate), run.delay);
        let slack = run.slack.map(|slices| slices.min(HORIZON as u16));
        let (is_in_haste, mut last_row) = (self.is_in_haste(), None);
        for Sum { host, tag, age, lag, length, packets, bytes, print } in sums.iter().copied() {
            if is_in_haste && self.passes_over(host.into(), tag, &mut last_row) {
                continue;
            }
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
            share.caution = [0, 1].map(|side| slack[side].min(run.caution[side].into()) as u8);
            share.thin = Thin::of_packets(run.thin);
            let lag = lag.saturating_sub(later as i16);
            let piece = Piece { share, host: host.into(), collector, feed, lag, delay, print };
            pieces.push(Arrival::new(piece, piece.host.into(), is_backfill, terms));
        }
    }

    fn total(&self, (collector, read): (CollectorId, Slice), terms: Terms, total: &Total) -> Option<Arrival> {
        let Total { target, tag, lag, length, packets, bytes, sampling } = *total;
        let amount = Amount(sampling.samples(packets, bytes));
        let grade = if tag.is_doubted() {
            Grade::default()
        } else {
            Grade::of_total(sampling.slack(), sampling.is_thin())
        };
        let (last, kind) = (read - Slice::from(lag), (tag.doubted(), grade));
        let share = self.share(self.slice(self.now), (last, length), kind, amount)?;
        let piece = Piece {
            share,
            host: target.addr(),
            collector,
            feed: Piece::TOTAL,
            lag,
            delay: 0,
            print: Default::default(),
        };
        Some(Arrival::new(piece, target, false, terms))
    }
}
