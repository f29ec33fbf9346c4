//! The path of a delta: through the backlog and the arbiter into the windows.

use floodwall_model::NodeName;
use floodwall_sketch::Block;
use floodwall_wire::delta::Delta;

use super::Replica;
use crate::dual::{Delivery, Ruling};
use crate::streams::SILENCE;
use crate::windows::{Merged, Origin};
use crate::{Now, minute_of};

impl Replica {
    /// Merges a fresh delta. A stale one waits for [`Self::merge_stale`].
    pub fn handle_delta(&mut self, from: &NodeName, delta: Delta, now: Now) {
        if self.backlog.must_wait(&delta, now) {
            self.backlog.push(from.clone(), delta, now);
            // Once nothing more has to wait, the shortage is over, and what waits will have its turn.
            self.metrics.shed_deltas.inc_by(self.backlog.shed(now));
        } else {
            self.merge(from, delta, now);
        }
    }

    pub fn has_stale(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Merges the most pressing of the stale deltas.
    pub fn merge_stale(&mut self, now: Now) {
        if let Some((from, delta)) = self.backlog.pop() {
            self.merge(&from, delta, now);
        }
    }

    /// Whether it gets less processor time than its deltas need.
    pub fn is_behind(&self, now: Now) -> bool {
        self.backlog.is_behind(now.instant)
    }

    fn merge(&mut self, from: &NodeName, mut delta: Delta, now: Now) {
        let collector = self.streams.id(from);
        if !self.streams.admit(collector, &delta, now) {
            self.metrics.duplicate_deltas.inc();
            return;
        }
        self.metrics.deltas.inc();
        self.heard_epoch = self.heard_epoch.max(Some(delta.read_at.min(now.time).epoch()));
        let (folded, parcels) = (delta.exports.folded.as_ref(), std::mem::take(&mut delta.exports.parcels));
        if folded.is_some_and(|folded| !self.arbiter.handle_folded(collector, from, folded, now.instant)) {
            self.metrics.blocks_refused.inc_by(delta.blocks.len() as u64);
            delta.blocks.clear();
        }
        for block in &delta.blocks {
            self.merge_block(Origin::of(collector, &delta), block, now);
        }
        let blocks = parcels.iter().flat_map(|parcel| &parcel.blocks).filter(|block| !block.is_echo());
        let blocks = blocks.map(|block| (block.epoch, block.plan));
        let closes = delta.closes.iter().map(|close| (close.epoch, close.plan));
        if let Some((epoch, plan)) = blocks.chain(closes).max() {
            self.arbiter.handle_routing(collector, epoch, self.windows.is_stray(epoch, plan));
        }
        for parcel in parcels {
            let delivery =
                Delivery { stream: (collector, delta.incarnation), read_at: delta.read_at, parcel };
            self.arbiter.handle_parcel(from, delivery, now.instant);
        }
        if self.streams.has_all_up_to((collector, delta.incarnation), delta.sequence, now.instant) {
            self.arbiter.handle_progress((collector, delta.incarnation), delta.read_at);
        }
        self.apply_rulings(now);
        for close in std::mem::take(&mut delta.closes) {
            self.windows.close((collector, delta.incarnation), delta.sequence, close, now);
        }
        for sighting in std::mem::take(&mut delta.sightings) {
            let is_copy = |exporter| self.arbiter.leaves_out(collector, exporter);
            self.readings.handle_sighting(collector, sighting, is_copy);
        }
        if self.siblings.is_copying() {
            self.replay.push_back((now.instant, collector, delta));
        }
    }

    fn merge_block(&mut self, origin: Origin, block: &Block, now: Now) {
        if block.is_echo() {
            return self.windows.show_echo(origin, block, now);
        }
        match self.windows.merge(origin, block, now) {
            Merged::Counted { entries, revises } => {
                self.metrics.entries.inc_by(entries as u64);
                self.metrics.windows_revised.inc_by(revises.into());
                self.metrics.delta_bytes.inc_by(block.entries.len() as u64);
                self.metrics.records.inc_by(block.total.records);
            }
            Merged::Needless => {}
            Merged::TooOld => {
                self.metrics.blocks_too_old.inc();
                let resent = now.instant - now.instant_of(origin.read_at) > SILENCE;
                self.late.insert((minute_of(block.epoch), origin.stream.0, resent));
            }
            Merged::Refused => {
                self.metrics.blocks_refused.inc();
            }
        }
    }

    fn apply_rulings(&mut self, now: Now) {
        while let Some(ruling) = self.arbiter.poll_ruling() {
            match ruling {
                Ruling::Count(Delivery { stream, read_at, parcel }) => {
                    for block in &parcel.blocks {
                        self.merge_block(
                            Origin { stream, sequence: None, read_at, folded: None },
                            block,
                            now,
                        );
                    }
                }
                Ruling::LeaveOut(Delivery { stream, parcel, .. }) => {
                    for block in parcel.blocks.iter().filter(|block| !block.is_echo()) {
                        self.metrics.copied_records.inc_by(block.total.records);
                        if let Some(contribution) = self.windows.contribution(stream, block.epoch, now) {
                            contribution.left_out += block.total;
                        }
                    }
                }
                Ruling::Show(salvaged) => self.windows.show(&salvaged, now),
                Ruling::Doubt { stream, exporter, epoch } => {
                    if let Some(contribution) = self.windows.contribution(stream, epoch, now) {
                        contribution.doubted.insert(exporter);
                    }
                }
            }
        }
    }

    /// Counts or leaves out the parcels that have waited long enough.
    pub(super) fn review_parcels(&mut self, now: Now) {
        self.arbiter.handle_time(now.instant);
        self.apply_rulings(now);
    }
}
