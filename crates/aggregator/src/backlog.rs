//! Deltas that came too late to be urgent, and wait for spare time.
//!
//! A replica that merges in order of arrival and is short of processor time falls behind without limit, and
//! judges floods that are long over. So a stale delta gives way to fresh ones. It waits here, which costs almost
//! nothing, and that lets the connections drain down to the present. If no spare time comes it is dropped.
//! It was never acknowledged, so its windows stay partial and its collector sends it again when there is room.
//!
//! A part of every second proves only the large floods. So while a replica is dropping deltas, it merges all those
//! of one short stretch in every few seconds, and all others wait for those. The three take turns at this, so
//! that the other two stay with the present.
//!
//! Age alone drops nothing: an idle replica merges the deltas of a distant or late collector at once.
//!
//! Resends must not be an overload of their own. Only the replica knows how many collectors have some, so it
//! shares out the free room in this queue among them, like a receive window. What it has asked for it does not
//! drop, so a delta is resent once. Resends go last, so that mending old windows spoils no new one, and in order
//! of their time, so that few windows are being mended at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use floodwall_model::{Instant, NodeName, Time};
use floodwall_wire::delta::{DELTA_OVERHEAD_BYTES, Delta};

use crate::Now;

/// A delta is stale this long after its records reached the collector. It is what overload adds to a block's time.
const STALE_MS: i64 = 300;
/// The stretch that is merged whole holds any one-second span and a tick at each end.
const STRETCH_MS: i64 = 1200;
/// The time from one replica's stretch to the next replica's. Any two seconds then have 600 ms in one stretch, which
/// proves a flood at twice the limit.
const TURN_MS: i64 = 2000;
const ROUND_MS: i64 = 3 * TURN_MS;
/// A late delta is dropped when it has waited this long. One that is older than this on arrival is a resend.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const MAX_BYTES: usize = 64 << 20;
/// Resends are asked for while less waits than was merged from here in two beats, because reading more would only
/// hold up fresh deltas. The upper end is a small part of `MAX_BYTES`: several helpings may be on their way.
const ROOM_BYTES: RangeInclusive<usize> = 1 << 20..=8 << 20;
/// The replica is behind while a late delta has waited this long, and for `CALM` after it has dropped one.
const PROMPT: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(1);
/// A collector is taken to have more to resend for this long after a stale delta came from it.
const RESENDING: Duration = Duration::from_secs(1);
/// More resends are expected until no delta has been dropped or resent for this long.
const RESEND_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Backlog {
    /// Those of a stretch that is to be merged whole.
    stretch: VecDeque<(NodeName, Delta)>,
    /// With when each came.
    late: VecDeque<(Instant, NodeName, Delta)>,
    /// By their time, and then by `arrivals`.
    resent: BTreeMap<(Time, u64), (NodeName, Delta)>,
    arrivals: u64,
    bytes: usize,
    /// The bytes that have left since the last helpings.
    drained: usize,
    resending: BTreeMap<NodeName, Instant>,
    /// Which of its shard's replicas this is.
    turn: i64,
    dropped_at: Option<Instant>,
    resends_until: Option<Instant>,
}

fn cost(delta: &Delta) -> usize {
    DELTA_OVERHEAD_BYTES + delta.all_blocks().map(|block| block.entries.len()).sum::<usize>()
}

impl Backlog {
    pub(crate) fn set_replica(&mut self, replica: usize) {
        self.turn = replica as i64;
    }

    /// Whether a delta gives way to fresher ones, or to a stretch.
    pub(crate) fn must_wait(&self, delta: &Delta, now: Now) -> bool {
        now.time.ms_since(delta.read_at) > STALE_MS || !self.stretch.is_empty()
    }

    /// A stretch is given up when the next one begins.
    fn is_in_stretch(&self, delta: &Delta, now: Now) -> bool {
        self.dropped_at.is_some_and(|at| (now.instant - at).as_millis() < ROUND_MS as u128)
            && delta.read_at.plus_ms(-self.turn * TURN_MS).0.rem_euclid(ROUND_MS) < STRETCH_MS
            && now.time.ms_since(delta.read_at) < ROUND_MS - STRETCH_MS
    }

    pub(crate) fn push(&mut self, from: NodeName, delta: Delta, now: Now) {
        self.bytes += cost(&delta);
        self.resending.insert(from.clone(), now.instant);
        if self.is_in_stretch(&delta, now) {
            self.stretch.push_back((from, delta));
        } else if now.instant - now.instant_of(delta.read_at) > LONGEST_WAIT {
            self.resends_until = Some(now.instant + RESEND_PAUSE);
            self.arrivals += 1;
            self.resent.insert((delta.read_at, self.arrivals), (from, delta));
        } else {
            self.late.push_back((now.instant, from, delta));
        }
    }

    /// The next delta of a stretch, or else the late one that has waited longest, or else the oldest resend.
    pub(crate) fn pop(&mut self) -> Option<(NodeName, Delta)> {
        let (from, delta) = self.stretch.pop_front().or_else(|| self.pop_other())?;
        self.note_gone(&delta);
        Some((from, delta))
    }

    fn pop_other(&mut self) -> Option<(NodeName, Delta)> {
        let late = self.late.pop_front().map(|(_, from, delta)| (from, delta));
        late.or_else(|| Some(self.resent.pop_first()?.1))
    }

    fn note_gone(&mut self, delta: &Delta) {
        self.bytes -= cost(delta);
        self.drained += cost(delta);
    }

    /// Drops deltas until the bounds hold, and returns how many those were.
    pub(crate) fn shed(&mut self, now: Now) -> u64 {
        let mut dropped = 0;
        loop {
            let is_given_up = self.stretch.front().is_some_and(|(_, delta)| !self.is_in_stretch(delta, now));
            let is_over = self.bytes > MAX_BYTES || self.longest_wait(now.instant) > LONGEST_WAIT;
            if !is_given_up && !is_over {
                return dropped;
            }
            self.dropped_at = Some(now.instant);
            self.resends_until = Some(now.instant + RESEND_PAUSE);
            match if is_given_up { None } else { self.pop_other() } {
                // It came before the overload was known.
                Some((from, delta)) if self.is_in_stretch(&delta, now) => {
                    self.stretch.push_back((from, delta));
                    continue;
                }
                Some((_, delta)) => self.note_gone(&delta),
                None => drop(self.pop()),
            }
            dropped += 1;
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.stretch.is_empty() && self.late.is_empty() && self.resent.is_empty()
    }

    /// Whether deltas are being dropped, so that floods are proved late.
    pub(crate) fn is_shedding(&self, now: Instant) -> bool {
        self.dropped_at.is_some_and(|at| now - at < LONGEST_WAIT)
    }

    /// Whether work that can wait should.
    pub(crate) fn is_behind(&self, now: Instant) -> bool {
        !self.stretch.is_empty()
            || self.longest_wait(now) > PROMPT
            || self.dropped_at.is_some_and(|at| now - at < CALM)
    }

    /// Whether deltas that this replica lacks may still come, or wait here.
    pub(crate) fn expects_resends(&self, now: Instant) -> bool {
        !self.resent.is_empty() || self.resends_until.is_some_and(|until| now < until)
    }

    /// Whether some collector is waiting for its next helping.
    pub(crate) fn has_resenders(&self) -> bool {
        !self.resending.is_empty()
    }

    /// How many bytes each of `collectors` may resend in this beat. Those that are resending share the room, and the
    /// others get enough to show that they want to. Together that is at most twice the room.
    pub(crate) fn helpings(&mut self, collectors: usize, now: Instant) -> impl Fn(&NodeName) -> usize {
        self.resending.retain(|_, at| now - *at < RESENDING);
        let room = (2 * std::mem::take(&mut self.drained)).clamp(*ROOM_BYTES.start(), *ROOM_BYTES.end());
        let room = if self.is_behind(now) { 0 } else { room.saturating_sub(self.bytes) };
        let resending = &self.resending;
        move |name| room / if resending.contains_key(name) { resending.len() } else { collectors.max(1) }
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        self.late.front().map_or(Duration::ZERO, |(since, ..)| now - *since)
    }
}
