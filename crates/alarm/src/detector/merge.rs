//! Takes in an alarm: signs make targets warm, and exact sums go to the logs.

use std::net::IpAddr;

use floodwall_model::chance::Samples;
use floodwall_model::{Level, NO_ROW, Plan, Row, RowId};
use floodwall_wire::alarm::{Alarm, Run, Sign, Sum, Tag, Total};
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use super::log::{HORIZON, Piece};
use super::series::{Age, Amount, Share, Slice};
use super::track::Test;
use super::warmth::Place;
use super::{CollectorId, Detector};

const AHEAD: Slice = (floodwall_model::FURTHEST_AHEAD_MS / floodwall_wire::alarm::SLICE_MS) as Slice;
use crate::{half_of, slice_of};

/// An alarm that is older than this when it is handled is a backlog.
const LATE_MS: i64 = 300;
/// Signs and sums are taken this many at a time, so that their cache misses overlap.
const BATCH: usize = 64;

impl Detector {
    /// `answered` is the number of this replica's watch that the alarm answers, if it does.
    pub fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, answered: Option<u32>) {
        let plan = self.plan.clone();
        self.collectors.handle(collector, alarm, answered, self.now);
        self.warmth.prepare(alarm, self.now);
        let late = (self.now.ms_since(alarm.read_at) > LATE_MS).then(|| half_of(slice_of(alarm.read_at)));
        let old = alarm.old_signs.iter().map(|(half, signs)| (Some(*half), signs));
        // A flood has signs to spare, so a replica that is short of time catches up by skipping them.
        for (half, signs) in old
            .chain([(late, &alarm.signs)])
            .filter(|_| late.is_none() || !self.is_behind)
            .collect::<Vec<_>>()
        {
            self.add_signs(&plan, half, &signs.v4);
            self.add_signs(&plan, half, &signs.v6);
        }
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

    fn add_signs<A: Copy + Into<IpAddr>>(&mut self, plan: &Plan, half: Option<i64>, signs: &[Sign<A>]) {
        let (mut owners, mut places) = (Vec::with_capacity(BATCH), [Place::default(); BATCH]);
        for signs in signs.chunks(BATCH) {
            plan.customers.owners().find(signs, |sign| sign.host.into(), &mut owners);
            for ((sign, (row, _)), place) in signs.iter().zip(&owners).zip(&mut places) {
                *place = self.warmth.find(*row, sign.host.into());
            }
            for (sign, place) in signs.iter().zip(places).filter(|(_, place)| place.row != NO_ROW) {
                let amounts = sign.weights.map(|weight| weight.amount());
                for level in Level::ALL {
                    if self.pour(level, place, half, sign.tag, amounts) {
                        self.watch_around(
                            sign.host.into(),
                            level,
                            (place.row, plan.customers.row(place.row)),
                        );
                    }
                }
            }
        }
    }

    /// Says whether some traffic makes its target warm. `half` is when it was sent, if that was not just now.
    #[inline(always)]
    fn pour(&mut self, level: Level, place: Place, half: Option<i64>, tag: Tag, amounts: [f32; 2]) -> bool {
        match half {
            None => self.warmth.pour(level, place, tag.class(), amounts, self.now),
            Some(half) => self.warmth.pour_old(level, (place, half), tag.class(), amounts, self.now),
        }
    }

    /// Watches the target at `level` that holds a host, unless it is a row that only a blocked subnet has warmed.
    #[cold]
    fn watch_around(&mut self, host: IpAddr, level: Level, (id, row): (RowId, &Row)) {
        let subnet = self.tree.track(row.target(Level::Subnet, host));
        if level != Level::Prefix || subnet.is_none_or(|subnet| subnet.matched.is_empty()) {
            self.watch(row.target(level, host), id);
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
        for Sum { host, tag, lag, length, packets, bytes } in sums.iter().copied() {
            let amount = Amount([
                Samples::of_packets(packets as f64, rate),
                Samples::of_bytes(bytes as f64, packets as f64, rate),
            ]);
            let share = self.share(present, (arrived - Slice::from(lag), length), tag, amount);
            pieces.extend(share.map(|share| {
                (Piece { share, host: host.into(), collector, source, lag, delay }, run.is_backfill)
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
        let (target, mut host_is_tracked) = (IpNet::from(piece.host), false);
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
                host_is_tracked = true;
            }
        }
        let Some(id) = plan.customers.owner(piece.host) else { return };
        let row = plan.customers.row(id);
        let place = self.warmth.find(id, piece.host);
        if !is_stored {
            self.tree.store(piece, row);
        }
        if !host_is_tracked {
            self.warm(Level::Host, (place, row), &piece, is_backfill);
        }
        let mut narrower = target;
        for level in [Level::Subnet, Level::Prefix] {
            let target = row.target(level, piece.host);
            if std::mem::replace(&mut narrower, target) == target {
                continue;
            }
            let Some(track) = self.tree.track(target) else {
                self.warm(level, (place, row), &piece, is_backfill);
                continue;
            };
            if let Some(due) = track.add(&piece.share, is_backfill, self.now) {
                self.agenda.add(target, track, due);
            }
            if track.explains(Test::Chosen) {
                return;
            }
        }
    }

    /// Lets a piece warm a target that is not watched itself, as its signs would have.
    #[inline(always)]
    fn warm(&mut self, level: Level, (place, row): (Place, &Row), piece: &Piece, is_backfill: bool) {
        let Share { tag, sums, .. } = piece.share;
        let is_old = piece.delay > 0 || self.now.ms_since(self.time(piece.arrived())) > LATE_MS;
        let half = is_old.then(|| half_of(slice_of(self.time(piece.sent()))));
        if !is_backfill && self.pour(level, place, half, tag, sums) {
            self.watch(row.target(level, piece.host), place.row);
        }
    }
}
