//! What a replica knows of one feed by itself.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::dual::{Clues, Kinship, Machine, Source, Stamp, Stretch};

use super::GUARD_MS;
use super::audit::Surplus;
use super::likeness::{Prints, Votes};
use super::maps::Few;
use super::newcomers::Mark;
use super::order::Runs;
use super::spans::Spans;
use crate::streams::StreamId;

/// A preferred copy is waited for this long after it was last heard.
pub(super) const PRESENCE: Duration = Duration::from_secs(10);
/// Feeds are compared across a lag of up to this much.
pub(super) const LONGEST_LAG_MS: i64 = 300_000;
/// The same for those whose boot times differ. They are two machines, unless a clock has just stepped.
const LONGEST_LAG_OF_STRANGERS_MS: i64 = 60_000;
/// One machine's boot time wanders by no more.
const SAME_BOOT_MS: u32 = 3_000;
/// A feed has been outlasted by one that is heard this much later.
pub(super) const OUTLASTED: Duration = Duration::from_secs(2);
/// How long a router's old export may go on beside its new one.
const OVERLAP: Duration = Duration::from_secs(10);
/// Parcels are compared up to this long after their clues have come.
const SETTLING: Duration = Duration::from_secs(1);
/// No delta is of a later time.
pub(super) const LATEST: Time = Time(i64::MAX);

/// What is known of one feed.
pub(super) struct Receiver {
    /// The least is preferred.
    pub(super) rank: (Time, NodeName),
    pub(super) heard_at: Instant,
    /// When its first and its latest clues came.
    pub(super) clued_at: Option<[Instant; 2]>,
    /// Where those clues began and ended.
    pub(super) marks: Option<[Mark; 2]>,
    pub(super) exporter: Option<IpAddr>,
    pub(super) machine: Machine,
    /// See [`Stamp::Agent`].
    agent: Option<u32>,
    /// See [`Clues::clock_offset`].
    clock_offset: Option<u32>,
    /// Its newest header's clock less this replica's when that came, in milliseconds that wrap.
    pub(super) lead: Option<u32>,
    /// See [`Clues::is_new`].
    pub(super) is_new: bool,
    /// Whether its first clues called it new, and the group that they named.
    pub(super) began_here: bool,
    pub(super) group: Option<Source>,
    /// From when its deltas have said that it had left its group, or that it had one.
    pub(super) has_left_group: BTreeMap<Time, bool>,
    pub(super) runs: Runs,
    /// Whether its clues have had many senders, and since when.
    pub(super) variety: Option<(bool, Instant)>,
    /// What it is known to be beside other feeds.
    pub(super) kinships: Few<Kinship>,
    /// When the records of its first and of its latest clues were sent.
    pub(super) clued_from: Time,
    pub(super) clued_through: Time,
    /// How many sequence numbers it has skipped, and when the latest of those were sent.
    skipped: u32,
    pub(super) losses: Spans,
    /// The sending times counted from it, each widened by half a guard.
    pub(super) counted: Spans,
    pub(super) prints: Prints,
    /// How its parcels have fared among each other feed's.
    pub(super) votes: Few<Votes>,
    /// What it has had beyond each other feed.
    pub(super) surpluses: Few<Surplus>,
    /// Its last parcel was left out.
    pub(super) stands_by: bool,
    /// What was last left out, in case this feed is about to take over.
    pub(super) left_out: VecDeque<(Stretch, StreamId, Range<Epoch>)>,
}

impl Receiver {
    pub(super) fn new(name: &NodeName, now: Instant) -> Self {
        Self {
            // One that sends no parcel is folded, and has had the source for some time.
            rank: (Time(i64::MIN), name.clone()),
            heard_at: now,
            clued_at: None,
            marks: None,
            exporter: None,
            machine: Machine::Unknown,
            agent: None,
            clock_offset: None,
            lead: None,
            is_new: false,
            began_here: false,
            group: None,
            has_left_group: BTreeMap::new(),
            runs: Runs::default(),
            variety: None,
            kinships: Few::default(),
            clued_from: LATEST,
            clued_through: Time::default(),
            skipped: 0,
            losses: Spans::default(),
            counted: Spans::default(),
            prints: Prints::default(),
            votes: Few::default(),
            surpluses: Few::default(),
            stands_by: false,
            left_out: VecDeque::new(),
        }
    }

    /// Returns whether they are its first.
    pub(super) fn add_clues(&mut self, clues: &Clues, now: Instant) -> bool {
        let before = self.clock_offset.replace(clues.clock_offset);
        let step =
            before.map_or(0, |before| before.wrapping_sub(clues.clock_offset).cast_signed().unsigned_abs());
        // A collector that has restarted can give an old name to another stream, which has met none of the old one's peers.
        if clues.is_new && !self.is_new && step > SAME_BOOT_MS {
            self.clued_at = None;
        }
        let is_first = before.is_none();
        if is_first {
            // Until now nothing said where in its parcels another feed's records would be.
            self.prints.may_lack_through(Some(clues.sent.from.plus_ms(-2 * GUARD_MS)));
            self.clued_from = clues.sent.from;
            (self.began_here, self.group) = (clues.is_new, clues.group.or(self.group));
        }
        self.clued_at.get_or_insert([now; 2])[1] = now;
        self.variety.take_if(|(was_varied, _)| *was_varied == clues.series.is_empty());
        self.variety.get_or_insert((!clues.series.is_empty(), now));
        let before = std::mem::replace(&mut self.clued_through, clues.sent.to);
        if let Some(run) = clues.run.filter(|run| run.skipped != self.skipped) {
            self.skipped = run.skipped;
            self.losses.insert(widen(Stretch { from: before.min(clues.sent.from), ..clues.sent }, 0));
        }
        let mark =
            |number, sent: Time| Mark { number, clock_ms: (sent.0 as u32).wrapping_sub(clues.clock_offset) };
        let marks = [mark(clues.numbers[0], clues.sent.from), mark(clues.numbers[1], clues.sent.to)];
        self.marks.get_or_insert(marks)[1] = marks[1];
        (self.exporter, self.machine) = (Some(clues.exporter), clues.machine);
        if let Some((_, Stamp::Agent(agent, _))) = clues.series.first() {
            self.agent = Some(*agent);
        }
        let lead = ((clues.sent.to.0 - now.0 / 1000) as u32).wrapping_sub(clues.clock_offset);
        (self.lead, self.is_new) = (Some(lead), clues.is_new);
        is_first
    }

    pub(super) fn has_counted_near(&self, sent: Stretch, ms: i64) -> bool {
        self.counted.overlaps(&widen(sent, ms - GUARD_MS / 2))
    }

    /// Whether its records have many senders, and so can show whether another feed has them too. `None` just after a change.
    pub(super) fn is_varied(&self) -> Option<bool> {
        let ((is_varied, since), [_, last]) = self.variety.zip(self.clued_at)?;
        (last - since >= SETTLING).then_some(is_varied)
    }

    pub(super) fn had_left_group(&self, at: Time) -> bool {
        self.has_left_group.range(..=at).next_back().is_some_and(|(_, has_left)| *has_left)
    }

    /// Its collector reports such a loss itself, and knows its size.
    pub(super) fn has_lost_near(&self, sent: Stretch) -> bool {
        self.losses.overlaps(&widen(sent, GUARD_MS))
    }

    /// Whether the two have sent at the same time. If not, one may be the other after a restart, with its clock and its
    /// numbers set back.
    pub(super) fn has_met(&self, other: &Self) -> bool {
        self.clued_at.zip(other.clued_at).is_some_and(|(own, other)| own[0] <= other[1] && other[0] <= own[1])
    }

    /// Whether it has gone on after the other stopped, and counts. A slower copy is left out for a while yet.
    pub(super) fn has_outlasted(&self, other: &Self) -> bool {
        !self.stands_by
            && self.clued_at.zip(other.clued_at).is_some_and(|(own, other)| own[1] >= other[1] + OUTLASTED)
    }

    /// Whether it began about when the other stopped, or later.
    pub(super) fn follows(&self, other: &Self) -> bool {
        let times = self.clued_at.zip(other.clued_at).filter(|_| self.began_here);
        times.is_some_and(|(own, other)| own[0] > other[0] && own[0] + OVERLAP >= other[1])
    }

    /// `None` if their headers do not say.
    pub(super) fn is_one_machine_with(&self, other: &Self) -> Option<bool> {
        match (self.machine, other.machine) {
            (Machine::Agent, Machine::Agent) => Some(true),
            (Machine::Booted(own), Machine::Booted(other)) => {
                Some(own.wrapping_sub(other).cast_signed().unsigned_abs() <= SAME_BOOT_MS)
            }
            _ => None,
        }
    }

    /// The clock that its headers share with any copy's, and how far behind that they come, in milliseconds that wrap. It is an
    /// sFlow agent's uptime, or for `None` the time of day.
    pub(super) fn shared_clock(&self) -> Option<(Option<u32>, u32)> {
        Some(match self.machine {
            Machine::Unknown => (None, self.clock_offset?),
            Machine::Booted(boot) => (None, self.clock_offset?.wrapping_sub(boot)),
            Machine::Agent => (Some(self.agent?), self.clock_offset?),
        })
    }

    /// How much later than another feed this one takes the same header to have been sent.
    fn offset_from(&self, other: &Self) -> i64 {
        let offsets = self.clock_offset.zip(other.clock_offset).filter(|_| self.has_met(other));
        offsets.map_or(0, |(own, other)| own.wrapping_sub(other).cast_signed().into())
    }

    /// Whether their clocks are further apart than any lag that they are compared across.
    pub(super) fn is_far_from(&self, other: &Self) -> bool {
        let are_strangers = self.is_one_machine_with(other) == Some(false);
        self.offset_from(other).abs()
            > if are_strangers { LONGEST_LAG_OF_STRANGERS_MS } else { LONGEST_LAG_MS }
    }

    /// Its offset from another feed, if that may be a delay which the guard does not cover.
    pub(super) fn lag_behind(&self, other: &Self) -> i64 {
        let lag = self.offset_from(other);
        if lag.abs() < GUARD_MS || self.is_far_from(other) { 0 } else { lag }
    }
}

pub(super) fn widen(sent: Stretch, ms: i64) -> Range<i64> {
    sent.from.plus_ms(-ms).0.min(i64::MAX - 1)..sent.to.max(sent.from).plus_ms(ms + 1).0
}
