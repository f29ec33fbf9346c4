//! Takes in an alarm: signs make targets warm, and exact sums go to the logs.

use std::net::IpAddr;

use floodwall_model::chance::Samples;
use floodwall_model::{Level, Plan, Row, RowId};
use floodwall_wire::alarm::{Alarm, Run, Sign, Sum};
use ipnet::IpNet;

use super::log::{HORIZON, Piece};
use super::series::{Age, Amount, Share, Slice};
use super::track::Test;
use super::{CollectorId, Detector};

const AHEAD: Slice = (floodwall_model::FURTHEST_AHEAD_MS / floodwall_model::SLICE_MS) as Slice;

impl Detector {
    /// `answered` is the number of this replica's watch that the alarm answers, if it does.
    pub fn handle_alarm(&mut self, collector: CollectorId, alarm: &Alarm, answered: Option<u32>) {
        let plan = self.plan.clone();
        self.collectors.handle(collector, alarm, answered, self.now);
        self.add_signs(&plan, &alarm.signs.v4);
        self.add_signs(&plan, &alarm.signs.v6);
        for run in &alarm.runs {
            let arrived = self.slice(alarm.read_at) - Slice::from(run.age);
            if self.tree.copies.admit(run.source, collector, arrived - Slice::from(run.delay)) {
                self.add_sums(&plan, (collector, run, arrived), &run.sums.v4);
                self.add_sums(&plan, (collector, run, arrived), &run.sums.v6);
            }
        }
        self.warmth.resize(false);
    }

    fn add_signs<A: Copy + Into<IpAddr>>(&mut self, plan: &Plan, signs: &[Sign<A>]) {
        for sign in signs {
            let (host, amounts) = (sign.host.into(), sign.weights.map(|weight| weight.amount()));
            let Some(id) = plan.customers.owner(host) else { continue };
            for level in Level::ALL {
                if self.warmth.pour(level, (id, host), sign.tag.class(), amounts, self.now) {
                    self.watch(plan.customers.row(id).target(level, host), id);
                }
            }
        }
    }

    fn add_sums<A: Copy + Into<IpAddr>>(
        &mut self,
        plan: &Plan,
        (collector, run, arrived): (CollectorId, &Run, Slice),
        sums: &[Sum<A>],
    ) {
        let (present, rate) = (self.slice(self.now), f64::from(run.rate));
        for sum in sums {
            let (packets, end) = (sum.packets as f64, arrived - Slice::from(sum.lag) + 1);
            let (start, oldest) = (end - 1 - Slice::from(sum.length), present - HORIZON);
            if end <= oldest || end > present + AHEAD {
                continue;
            }
            let mut amount = Amount([
                Samples::of_packets(packets, rate),
                Samples::of_bytes(sum.bytes as f64, packets, rate),
            ]);
            if start < oldest {
                amount = amount * (f64::from(end - oldest) / f64::from(end - start));
            }
            let share = Share::new(start.max(oldest)..end, sum.tag, Age::Recent, amount);
            let (host, source, delay) = (sum.host.into(), run.source, run.delay);
            self.add_piece(
                plan,
                Piece { share, host, collector, source, lag: sum.lag, delay },
                run.is_backfill,
            );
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
                // Most exact sums are of floods that have their rule, and end here.
                if track.explains(Test::Chosen) {
                    return;
                }
                host_is_tracked = true;
            }
        }
        let Some(id) = plan.customers.owner(piece.host) else { return };
        let row = plan.customers.row(id);
        if !is_stored {
            self.tree.store(piece, row);
        }
        if !host_is_tracked {
            self.warm(Level::Host, (id, row), &piece, is_backfill);
        }
        let mut narrower = target;
        for level in [Level::Subnet, Level::Prefix] {
            let target = row.target(level, piece.host);
            if std::mem::replace(&mut narrower, target) == target {
                continue;
            }
            let Some(track) = self.tree.track(target) else {
                self.warm(level, (id, row), &piece, is_backfill);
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
    fn warm(&mut self, level: Level, (id, row): (RowId, &Row), piece: &Piece, is_backfill: bool) {
        let Share { tag, sums, .. } = piece.share;
        if !is_backfill && self.warmth.pour(level, (id, piece.host), tag.class(), sums, self.now) {
            self.watch(row.target(level, piece.host), id);
        }
    }
}
