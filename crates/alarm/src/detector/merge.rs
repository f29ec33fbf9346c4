//! Takes in an alarm: signs make targets warm, and exact sums go to the logs.

use std::net::IpAddr;

use floodwall_model::chance::Samples;
use floodwall_model::{FURTHEST_AHEAD_MS, Level, Plan, Time, subnet_of};
use floodwall_wire::alarm::{Alarm, Run, SLICE_MS, Sign, Signs, Sum, Tag, Total};
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use super::log::{HORIZON, Piece};
use super::series::{Age, Amount, Share, Slice};
use super::track::{TRIAL_MS, Test};
use super::warmth::Warm;
use super::{CollectorId, Detector};
use crate::{BACKFILL_MS, QUARTER, backfill_ms, slice_of};

/// How far ahead of the present traffic is believed.
const AHEAD: Slice = (FURTHEST_AHEAD_MS / SLICE_MS) as Slice;
/// Sums are taken this many at a time, so that their cache misses overlap.
const BATCH: usize = 64;

impl Detector {
    /// `answered` is the number of this replica's watch that the alarm answers, if it does.
    pub fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, answered: Option<u32>) {
        let plan = self.plan.clone();
        self.collectors.handle(collector, alarm, answered, self.now);
        self.add_signs(&plan, &alarm.signs.0);
        self.add_signs(&plan, &alarm.signs.1);
        let (read, mut pieces) = (self.slice(alarm.read_at), std::mem::take(&mut self.pieces));
        for run in &alarm.runs {
            let arrived = read - Slice::from(run.age);
            if self.tree.copies.admit(run.source, collector, arrived - Slice::from(run.delay)) {
                self.add_sums((collector, run, arrived), &run.sums.v4, &mut pieces);
                self.add_sums((collector, run, arrived), &run.sums.v6, &mut pieces);
            }
        }
        for pieces in pieces.chunks(BATCH) {
            self.tree.prefetch(pieces.iter().map(|(piece, _)| piece.host));
            pieces.iter().for_each(|(piece, is_backfill)| self.add_piece(&plan, *piece, *is_backfill));
        }
        pieces.clear();
        self.pieces = pieces;
        alarm.totals.iter().for_each(|total| self.add_total(collector, read, *total));
    }

    fn add_signs<const N: usize>(&mut self, plan: &Plan, signs: &Signs<N>)
    where
        IpAddr: From<[u8; N]>,
    {
        let (mut warm, tree) = (std::mem::take(&mut self.warm), &self.tree);
        let newest = (slice_of(self.now) + i64::from(AHEAD)).div_euclid(QUARTER);
        // A flood that is proved is no part of the wider targets' traffic.
        let is_own = |sign: &Sign<N>| {
            let subnet = subnet_of(sign.host.into());
            !tree.explains(IpAddr::from(sign.host).into())
                && (sign.length >= subnet.prefix_len() || !tree.explains(subnet))
        };
        self.warmth.count(signs.of_hosts(), |_| true, (newest, self.now), &mut warm);
        self.warmth.count(signs.of_wide_targets(), is_own, (newest, self.now), &mut warm);
        warm.drain(..).for_each(|warm| self.watch_warm(plan, warm));
        self.warm = warm;
    }

    /// Sees to it that a target is watched from a second before it was warm.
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
        let since = Time(quarter * QUARTER * SLICE_MS - 1000);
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
        tag: Tag,
        mut amount: Amount,
    ) -> Option<Share> {
        let (start, end, oldest) = (last - Slice::from(length), last + 1, present - HORIZON);
        if start < oldest {
            amount = amount * (f64::from(end - oldest) / f64::from(end - start));
        }
        (oldest < end && end <= present + AHEAD)
            .then(|| Share::new(start.max(oldest)..end, tag, Age::Recent, amount))
    }

    fn add_sums<A: Copy + Into<IpAddr>>(
        &self,
        (collector, run, arrived): (CollectorId, &Run, Slice),
        sums: &[Sum<A>],
        pieces: &mut Vec<(Piece, bool)>,
    ) {
        let (present, rate, source, delay) =
            (self.slice(self.now), f64::from(run.rate), run.source, run.delay);
        // A watch that is only asked to reach further back is no less whole for that.
        let is_backfill = run.is_backfill && i64::from(run.age) * SLICE_MS <= BACKFILL_MS[0];
        for Sum { host, tag, lag, length, packets, bytes } in sums.iter().copied() {
            let amount = Amount([
                Samples::of_packets(packets as f64, rate),
                Samples::of_bytes(bytes as f64, packets as f64, rate),
            ]);
            let share = self.share(present, (arrived - Slice::from(lag), length), tag, amount);
            pieces.extend(share.map(|share| {
                (Piece { share, host: host.into(), collector, source, lag, delay }, is_backfill)
            }));
        }
    }

    fn add_total(
        &mut self,
        collector: CollectorId,
        read: Slice,
        Total { target, tag, lag, length, packets, bytes }: Total,
    ) {
        let amount = Amount([packets, bytes].map(|sum| Samples::of_packets(sum as f64, 1.0)));
        let share =
            self.share(self.slice(self.now), (read - Slice::from(lag), length), tag.doubted(), amount);
        if let Some((share, node)) = share.zip(self.tree.nodes.get_mut(&target)) {
            node.log.push(Piece {
                share,
                host: target.addr(),
                collector,
                source: Source::MAX,
                lag,
                delay: 0,
            });
            node.track.as_mut().and_then(|track| track.add(&share, false, self.now));
        }
    }

    #[inline]
    fn add_piece(&mut self, plan: &Plan, piece: Piece, is_backfill: bool) {
        let target = IpNet::from(piece.host);
        let node = self.tree.nodes.get_mut(&target);
        let is_stored = node.is_some();
        if let Some(node) = node {
            node.log.push(piece);
            if let Some(track) = &mut node.track {
                if let Some(due) = track.add(&piece.share, is_backfill, self.now) {
                    self.agenda.add(target, track, due);
                }
                if track.explains(Test::Chosen) {
                    return;
                }
            }
        }
        let Some(id) = plan.customers.owner(piece.host) else { return };
        let row = plan.customers.row(id);
        if !is_stored {
            self.tree.store(piece, row);
        }
        let mut narrower = target;
        for level in [Level::Subnet, Level::Prefix] {
            let target = row.target(level, piece.host);
            if std::mem::replace(&mut narrower, target) == target {
                continue;
            }
            let Some(track) = self.tree.track(target) else { continue };
            if let Some(due) = track.add(&piece.share, is_backfill, self.now) {
                self.agenda.add(target, track, due);
            }
            if track.explains(Test::Chosen) {
                return;
            }
        }
    }
}
