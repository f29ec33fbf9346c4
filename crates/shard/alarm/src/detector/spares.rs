//! Keeps the second copy of an export out of the signs and the totals, neither of which names a router.
//!
//! Counted twice, signs would have every target watched that is at half of its limit, and totals would be too high. So
//! collectors are told which of their sources are *spare*. For a moment after any change, a router may be in two collectors'
//! totals or in none. The caller knows when, and the floods that went as totals are muted for that time.
//!
//! A spare copy may have records that the other lacks, so the spare signs are also added up by themselves. Of a flood at twice
//! its limit, one of the two sums has enough to have it watched.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_model::{Epoch, Time};
use floodwall_wire::alarm::{Alarm, SLICE_MS, Signs, TOTAL_SLICES};
use ipnet::IpNet;
use rangemap::RangeSet;

use super::series::{Piece, Slice};
use super::tree::wider;
use super::warmth::Warmth;
use super::{CollectorId, Detector};
use crate::HORIZON;

/// Spare signs are kept for longer than it takes to learn that the other copy has stopped.
const KEPT_MS: i64 = 3000;
/// Once they are needed, they count for this long, by when their collector has been told or they are needed again.
const NEEDED_MS: i64 = 1000;
/// Totals are refused for less than this when a collector starts or takes over.
const HANDOVER_MS: i64 = 5000;
/// A record's total leaves its collector within this time.
const TOTAL_MS: i64 = 3 * TOTAL_SLICES * SLICE_MS;

#[derive(Default)]
struct Held {
    signs: VecDeque<(Time, Box<(Signs<4>, Signs<16>)>)>,
    needed_until: Time,
    /// What it reads before this may be in another collector's totals too.
    doubled_until: Time,
    /// Its totals until then may hold records from before this replica had a say in them. `None` until its next alarm.
    unasked_until: Option<Time>,
}

#[derive(Default)]
pub(super) struct Spares {
    by_collector: Vec<Held>,
    pub(super) warmth: Warmth,
    /// The slices of which some spare source has had the only copy.
    pub(super) lacking: RangeSet<Slice>,
    /// The latest stretch of time in which some collector's totals are refused.
    doubled: Range<Time>,
}

impl Spares {
    fn of(&mut self, collector: CollectorId) -> &mut Held {
        if self.by_collector.len() <= collector.into() {
            self.by_collector.resize_with(usize::from(collector) + 1, Held::default);
        }
        &mut self.by_collector[usize::from(collector)]
    }

    /// No totals begin while some are refused. Those that have begun outlast a handover, whose sums could overload the shard.
    pub(super) fn allow_totals(&self, have_begun: bool, now: Time) -> bool {
        !self.doubled.contains(&now) || (have_begun && now.ms_since(self.doubled.start) < HANDOVER_MS)
    }

    /// Whether no record since some time can be in two collectors' totals.
    pub(super) fn have_held_since(&self, since: Time) -> bool {
        self.doubled.end <= since
    }

    pub(super) fn is_doubled(&mut self, collector: CollectorId, read_at: Time) -> bool {
        let held = self.of(collector);
        read_at < held.doubled_until.max(*held.unasked_until.get_or_insert(read_at.plus_ms(TOTAL_MS)))
    }
}

impl Detector {
    /// A collector has read some records for its totals that another may have in its own. Say so before that alarm is handled.
    pub fn handle_doubled(&mut self, collector: CollectorId, read_at: Time) {
        self.spares.of(collector).doubled_until = read_at.plus_ms(TOTAL_MS);
        let since =
            if self.spares.doubled.contains(&self.now) { self.spares.doubled.start } else { self.now };
        self.spares.doubled = since..self.now.plus_ms(TOTAL_MS);
    }

    /// A collector has connected. Its first totals began without this replica's asking, so another's sums may have their records too.
    /// If it has been heard before, the replica knows whether there are copies.
    pub fn handle_connected(&mut self, collector: CollectorId) {
        if self.tree.copies.has_any_at(collector) {
            self.spares.of(collector).unasked_until = None;
        }
    }

    /// A spare source may have had records of these seconds that the other copy lacks.
    pub fn handle_lacking_totals(&mut self, epochs: Range<Epoch>) {
        let oldest = self.slice(self.now) - HORIZON;
        let [start, end] = [epochs.start, epochs.end].map(|epoch| self.slice(Time::start_of(epoch)));
        self.spares.lacking.extend(Some(start..end).filter(|slices| !slices.is_empty()));
        self.spares.lacking.remove(Slice::MIN..oldest);
    }

    /// Counts the signs that a collector's spare sources have lately given, and those of the next second.
    pub fn count_spare_signs(&mut self, collector: CollectorId) {
        let held = self.spares.of(collector);
        held.needed_until = self.now.plus_ms(NEEDED_MS);
        for (_, signs) in std::mem::take(&mut held.signs) {
            self.add_signs(collector, &signs);
        }
    }

    pub(super) fn add_spare_signs(&mut self, collector: CollectorId, alarm: &Alarm) {
        let (held, now) = (self.spares.of(collector), self.now);
        while held.signs.pop_front_if(|(came, _)| now.ms_since(*came) > KEPT_MS).is_some() {}
        if now < held.needed_until {
            self.add_signs(collector, &alarm.spare_signs);
        } else if !alarm.spare.is_empty() {
            held.signs.push_back((now, alarm.spare_signs.clone()));
        }
        self.add_signs_apart(&alarm.spare_signs);
    }

    /// The place of the target whose totals may hold a copy of a piece, which is for the log at `place`. A blocked carpet
    /// has no totals, but it needs no spare copy either. All collectors have `answered` a watch of that number.
    pub(super) fn totalled_copy(
        &self,
        piece: &Piece,
        place: usize,
        is_spare: bool,
        answered: u32,
    ) -> Option<usize> {
        let (prefix, node) = self.tree.nodes.get_index(place)?;
        let places = wider(*prefix, node.row).filter_map(|it: IpNet| self.tree.find(it));
        for place in [place].into_iter().chain(places) {
            let node = &self.tree.nodes[place];
            let (classes, until) = node.totalled;
            if (is_spare || !node.is_carpet)
                && piece.share.tag.is_answered_by(classes)
                && piece.sent() - self.tree.copies.longest_guard(piece) < until
            {
                return Some(place);
            }
            // A target that is watched is no part of a wider one's totals.
            if node.track.as_ref().is_some_and(|it| it.asked.0 <= answered) {
                break;
            }
        }
        None
    }
}
