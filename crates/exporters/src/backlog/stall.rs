//! What becomes of the samples that follow a silence.
//!
//! The traffic that the agent usually carries serves as its clock: so many samples stand for so much time, its
//! *progress*. While progress outruns real time there is a backlog. The datagrams of each [`LOOK`] are then divided,
//! every destination alike, into the part that fits the usual pace, which stays at its stamp, and the rest, which is
//! spread over the silence.
//!
//! That is a guess, and goes wrong whenever traffic is uneven. So it decides only where samples are *counted*. To be
//! *evidence* of a flood, they must also keep to the pace of their own group of destinations:
//!
//! - In the silence, that is the group's mean since the silence began, which no guess can raise.
//! - At the stamps it is the group's usual pace, until it has sent what it owed or is well ahead of all the others.

use floodwall_flow::Record;

use super::habits::{GROUPS, Habits, group_of};
use super::{LONGEST_STALL, SHORTEST_STALL};
use crate::span::{Ms, Span};

/// Datagrams are held for this long, and judged together.
pub(crate) const LOOK: Ms = 20;
/// A stream that pauses for longer sends in turns, and one turn's samples belong at its stamp.
const SMOOTH: Ms = 40;
/// How far a stream may run ahead of its usual pace by chance, and a group by how many samples.
const LEEWAY: f32 = 60.0;
const FEW: f32 = 8.0;
/// The usual rate is only an estimate, and any of a backlog that is left over would be a burst.
const GENEROSITY: f32 = 1.5;
/// The pace of catching up is measured over this much more than the usual pause.
const STRETCH: Ms = 80;
/// A backlog that came at once may be short by this much, or by a fifth: traffic may have dipped during the stall.
const DIP: f32 = 150.0;
/// A group that is further ahead of the rest has more traffic than it had. At twice a limit, that takes under a second.
const FURTHEST_AHEAD: f32 = 1_000.0;
/// A stream has caught up once it has not gained for this long, or for twice as long as it stalled.
const CAUGHT_UP: f32 = 600.0;
/// Catching up takes at most this many times as long as the stall. An excess that needs longer is a new usual pace,
/// and too small to lift 0.9 times a limit over it.
const SLOWEST_CATCH_UP: f32 = 10.0;
/// Traffic that was under 0.9 times a limit needs this many times its rate to be over twice the limit.
const FLOOD_PACE: f32 = 2.2;
/// Such a flood must be blocked if it lasts two seconds, and takes the rest of them to prove itself.
const FLOOD_PATIENCE: Ms = 1_400;
/// A stall up to this long may be no more than a busy agent's scheduling.
const HICCUP: Ms = 250;
/// A flood at 1.25 times a limit can lose this much of its evidence, and still be well over it.
const HARMLESS: Ms = 105;

/// Where a sample is counted, and whether it may prove a flood there.
pub(crate) struct Judged {
    /// `None` at its stamp.
    pub(crate) moved: Option<Span>,
    pub(crate) is_evidence: bool,
}

#[derive(Clone, Copy)]
struct Group {
    /// Its usual samples in a millisecond.
    rate: f32,
    /// Its samples since the first silence, since the last, and since `rush` began.
    come: f32,
    come_lately: f32,
    rushed: f32,
    /// A sample stays at its stamp whenever this passes one.
    staying: f32,
    /// Evidence that it has in the last silence, and that it has room for at the stamps.
    spread: f32,
    room: f32,
}

pub(crate) struct Stall {
    /// The first silence, and the last if it stalled again before it had caught up.
    first: Span,
    silence: Span,
    /// The backlog when the last silence ended. This and the other floats of time are in milliseconds.
    owed: f32,
    rate: f32,
    pause: Ms,
    groups: [Group; GROUPS],
    samples: f32,
    /// Sequence numbers used.
    numbers: f32,
    newest: Ms,
    look_began: Ms,
    /// The values of `newest` and `samples` when a look was last judged.
    judged: (Ms, f32),
    progress: f32,
    /// `progress` when the last silence ended, and the samples that have gone into it.
    resumed_at: f32,
    usual_samples: f32,
    /// By how much more has stayed at its stamps than fits there.
    excess: f32,
    /// The part of this look that stays, and where the rest goes.
    staying: f32,
    spread_over: Span,
    is_hiccup: bool,
    /// How much progress its first look must show.
    proof: f32,
    phase: Phase,
    /// When the present stretch began, and `progress` then.
    stretch: (Ms, f32),
    /// The least that the backlog has been, and when.
    gained: (Ms, f32),
    /// Since when samples have come at a flood's pace on average, and `samples` then.
    rush: (Ms, f32),
    moved_at: Option<Ms>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// No more has come than chance allows.
    Unproved,
    Draining {
        came_at_once: bool,
    },
    /// Any excess is now new traffic.
    Drained,
}

impl Stall {
    pub(super) fn new(silence: Span, hidden: Ms, habits: &Habits) -> Self {
        let group = |index| Group {
            rate: habits.rate_of(index),
            come: 0.0,
            come_lately: 0.0,
            rushed: 0.0,
            staying: 0.0,
            spread: 0.0,
            room: 0.0,
        };
        let mut stall = Self {
            first: silence,
            silence,
            owed: 0.0,
            rate: habits.rate(),
            pause: habits.pause,
            groups: std::array::from_fn(group),
            samples: 0.0,
            numbers: 0.0,
            newest: silence.to,
            look_began: silence.to,
            judged: (silence.to, 0.0),
            progress: 0.0,
            resumed_at: 0.0,
            usual_samples: 0.0,
            excess: 0.0,
            staying: 1.0,
            spread_over: silence,
            is_hiccup: false,
            proof: 0.0,
            phase: Phase::Unproved,
            stretch: (silence.to, 0.0),
            gained: (silence.to, 0.0),
            rush: (silence.to, 0.0),
            moved_at: None,
        };
        stall.fall_silent_again(silence, hidden);
        stall
    }

    /// Only arrivals paused. That is a delay on the path, unless half of what the pause would owe comes at once.
    pub(super) fn suspected(silence: Span, hidden: Ms, habits: &Habits) -> Self {
        Self { proof: hidden as f32 / 2.0, ..Self::new(silence, hidden, habits) }
    }

    pub(super) fn is_disproved(&self) -> bool {
        self.progress < self.proof
    }

    /// `hidden` is how much longer the silence may have been. That is owed too, but nothing is spread over it.
    pub(super) fn fall_silent_again(&mut self, silence: Span, hidden: Ms) {
        let now = silence.to;
        (self.silence, self.newest, self.judged.0) = (silence, now, now);
        self.begin_look(now);
        // However far ahead it seemed to be, it owes this silence.
        self.progress = self.progress.min((silence.from - self.first.from) as f32);
        self.resumed_at = self.progress;
        (self.first.from, self.proof) = (self.first.from - hidden, 0.0);
        (self.owed, self.excess, self.phase) = (self.backlog(), 0.0, Phase::Unproved);
        (self.stretch, self.gained) = ((now, self.progress), (now, self.owed));
        for (index, group) in self.groups.iter_mut().enumerate() {
            // Groups round differently, so that a subnet's many small ones add up rightly.
            let rounding = (index as f32 + 0.5) / GROUPS as f32;
            group.come_lately = 0.0;
            (group.staying, group.spread, group.room) = (rounding, rounding, 2.0 + group.rate * LOOK as f32);
        }
    }

    /// Takes samples that were sent for this long, and lost, as having kept the usual pace.
    pub(super) fn excuse(&mut self, length: Ms) {
        self.progress += length as f32;
        self.gained.0 += length;
    }

    pub(super) fn silence(&self) -> Span {
        self.silence
    }

    pub(super) fn moved_at(&self) -> Option<Ms> {
        self.moved_at
    }

    /// The time in which counts are in doubt if samples are moved. There is none if they stay in their window.
    pub(crate) fn doubt(&self) -> Option<Span> {
        (!self.is_hiccup).then_some(Span { from: self.first.from, to: self.newest })
    }

    pub(super) fn is_looking(&self, sent: Ms) -> bool {
        sent - self.look_began < LOOK
    }

    /// The time since it first fell silent.
    fn age(&self) -> f32 {
        (self.newest - self.first.from) as f32
    }

    /// For how long samples are still owed.
    fn backlog(&self) -> f32 {
        self.age() - self.progress
    }

    /// Whether what follows another silence may still be part of this backlog.
    pub(super) fn may_go_on(&self, now: Ms) -> bool {
        (self.phase != Phase::Unproved || self.backlog() > SHORTEST_STALL as f32)
            && now - self.first.from < LONGEST_STALL
    }

    pub(super) fn is_over(&self, now: Ms) -> bool {
        let patience = CAUGHT_UP.min(2.0 * self.owed) + self.pause as f32;
        self.backlog() < (1.0 - GENEROSITY) * self.owed - FEW / self.rate
            || (now - self.gained.0) as f32 > patience
            || (now - self.silence.to) as f32 > SLOWEST_CATCH_UP * self.owed + patience
    }

    pub(super) fn teach(&self, habits: &mut Habits) {
        // A silence says nothing of the pace, except as far as it was made up.
        let made_up = if self.moved_at.is_some() { self.progress.min(self.age()) as Ms } else { 0 };
        let samples = self.groups.iter().map(|group| group.come).enumerate();
        habits.learn(samples, self.numbers, made_up.max(self.newest - self.first.to));
    }

    fn begin_look(&mut self, now: Ms) {
        self.look_began = now;
        if self.samples - self.rush.1 <= self.flood_through(now) {
            self.rush = (now, self.samples);
            self.groups.iter_mut().for_each(|group| group.rushed = 0.0);
        }
    }

    /// The fewest samples that a flood would have had since the rush began.
    fn flood_through(&self, now: Ms) -> f32 {
        FLOOD_PACE * self.rate * (now - self.rush.0) as f32
    }

    pub(super) fn observe(&mut self, records: &[Record], numbers: u32, now: Ms) {
        if !self.is_looking(now) {
            self.begin_look(now);
        }
        (self.newest, self.numbers) = (now, self.numbers + numbers as f32);
        self.samples += records.len() as f32;
        for record in records {
            let group = &mut self.groups[group_of(record)];
            (group.come, group.come_lately) = (group.come + 1.0, group.come_lately + 1.0);
            group.rushed += 1.0;
        }
    }

    /// Divides what has been observed since the last call. `edge` is the start of its window.
    pub(super) fn prepare(&mut self, edge: Ms) {
        let Span { from, to } = self.silence;
        // Earlier silences matter only as far as they had not been made up.
        let owed_from = to - self.owed as Ms;
        self.is_hiccup = to - owed_from <= HICCUP && edge - owed_from <= HARMLESS;
        let from = (from + (self.pause - SMOOTH).max(0)).min(to);
        let earliest = if self.is_hiccup { edge } else { from };
        self.spread_over = Span { from: from.max(earliest), to: to.max(earliest) };

        let (then, samples) = self.judged;
        if samples == self.samples {
            return;
        }
        self.judged = (self.newest, self.samples);
        let (elapsed, leeway) = ((self.newest - then) as f32, LEEWAY + self.pause as f32);
        for group in &mut self.groups {
            group.room = (group.room + group.rate * elapsed).min(2.0 + group.rate * leeway);
        }
        let more = (self.count_usual_samples() - self.usual_samples).max(0.0);
        let advance = more / self.rate;
        (self.usual_samples, self.progress) = (self.usual_samples + more, self.progress + advance);
        self.excess = (self.excess - elapsed).max(-leeway);
        if self.phase == Phase::Unproved && self.excess + advance > leeway {
            self.phase = Phase::Draining { came_at_once: self.look_began == self.silence.to };
        }
        if self.backlog() < self.gained.1 - LOOK as f32 {
            self.gained = (self.newest, self.backlog());
        }
        // A look has few samples, so it is weighed as no less than the leeway.
        let fitting = (-self.excess / advance.max(LEEWAY)).clamp(0.0, 1.0);
        self.staying = if matches!(self.phase, Phase::Draining { .. }) { fitting } else { 1.0 };
        self.excess += self.staying * advance;
        self.watch_pace();
    }

    /// The samples so far, less those of a flood: more than their group can have had since the first silence.
    fn count_usual_samples(&self) -> f32 {
        let longest = GENEROSITY * self.age();
        let usual = |Group { rate, come, .. }: &Group| {
            if *come <= rate * longest + FEW { *come } else { rate * longest }
        };
        self.groups.iter().map(usual).sum()
    }

    /// The backlog has been sent once it is made up, and the stream has fallen back towards its usual pace.
    fn watch_pace(&mut self) {
        let Phase::Draining { came_at_once } = self.phase else { return };
        let (began, before) = self.stretch;
        if self.newest - began < self.pause + if came_at_once { LOOK } else { STRETCH } {
            return;
        }
        self.stretch = (self.newest, self.progress);
        let lately = (self.progress - before) / (self.newest - began) as f32;
        let overall = 1.0 + (self.owed - self.backlog()) / (self.newest - self.silence.to) as f32;
        let short = if came_at_once { DIP.max(self.owed / 5.0) } else { LOOK as f32 };
        if self.backlog() <= short && lately < (1.0 + overall) / 2.0 {
            self.phase = Phase::Drained;
        }
    }

    pub(crate) fn judge(&mut self, record: &Record) -> Judged {
        let age = self.age();
        let flood = self.flood_through(self.newest).max((self.samples - self.rush.1) / 2.0);
        let group = &mut self.groups[group_of(record)];
        // Nothing tells a backlog from a flood at the one destination of an agent, and no block may wait longer.
        if self.newest - self.rush.0 > FLOOD_PATIENCE && group.rushed > flood {
            let ends_a_silence = self.look_began == self.silence.to;
            return Judged { moved: ends_a_silence.then_some(self.spread_over), is_evidence: true };
        }
        let owes = group.come <= group.rate * age.min(self.progress + FURTHEST_AHEAD) + FEW;
        group.staying += self.staying;
        if group.staying < 1.0 {
            self.moved_at = Some(self.newest);
            let length = (self.spread_over.to - self.spread_over.from) as f32;
            // A flood that began long after the first silence would hardly raise its mean.
            let lately = (self.progress - self.resumed_at).max((self.newest - self.silence.from) as f32);
            let pace = if owes { group.come / age } else { group.come_lately / lately };
            let is_evidence = group.spread <= pace * length;
            group.spread += f32::from(is_evidence);
            return Judged { moved: Some(self.spread_over), is_evidence };
        }
        group.staying -= 1.0;
        let has_room = group.room >= 1.0;
        group.room -= f32::from(has_room);
        Judged { moved: None, is_evidence: has_room || !owes }
    }
}
