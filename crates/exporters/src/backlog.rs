//! Spreads a backlog of samples that carry no time of their own over the stall that made it.
//!
//! An sFlow agent that stalls and then catches up stamps its backlog with the time of catching up. Its sequence
//! numbers and sample pool rise just as they would in a real burst. What gives it away is the silence before:
//! a router that has been sampling steadily does not fall wholly silent because its traffic did.
//!
//! So a silence is taken to *owe* the samples that it would usually have held. Afterwards, datagrams that fit the
//! usual pace stay where they are stamped, and those beyond it are spread over the silence until the debt is
//! paid or the rush is over. A stream that has not been silent is never touched.
//!
//! The pace is that of all destinations together, so whatever is left in place or moved by mistake may all be one
//! destination's. The first few milliseconds after a silence are therefore held and judged together: a backlog
//! that comes at once is then moved whole.
//!
//! A real flood can also end a silence. It is told by one destination having most of the samples, and either
//! being new or going on at a rate that no block may wait for.

use std::net::IpAddr;

use floodwall_flow::{Datagram, Record};

use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A shorter stall cannot lift traffic at 0.9 times a limit over it.
const SHORTEST_STALL: Ms = 80;
/// How long the datagrams that end a silence are held.
pub(crate) const FIRST_LOOK: Ms = 20;
/// A stream that pauses for longer sends in turns, and one turn's samples belong at its stamp.
const SMOOTH: Ms = 40;
/// The pace of catching up is measured over this much more than the usual pause.
const STRETCH: Ms = 80;
/// This much of what was due is taken for all of it.
const MOSTLY: f32 = 0.8;
/// So is a backlog that came at once and is short by no more than this: traffic may have dipped during the stall.
const DIP: Ms = 150;
const LONGEST_STALL: Ms = 120 * SECOND;
/// A silence that owes fewer samples may be chance, and could not prove a crossing.
const LEAST_DEBT: f32 = 10.0;
/// The usual rate is only an estimate, and any of a backlog that is left over would be a burst.
const GENEROSITY: f32 = 1.5;
/// The usual rate is an average over about this long, and unknown before a quarter of it.
const MEMORY: f32 = 2_000.0;
/// How far a stream may run ahead of its usual pace by chance.
const LEEWAY: Ms = 60;
/// A stream has caught up once it has kept to its pace for this long, or for twice as long as it stalled.
const CAUGHT_UP: Ms = 600;
/// Catching up takes at most this many times as long as the stall. An excess that needs longer is a new usual pace,
/// and too small to lift 0.9 times a limit over it.
const SLOWEST_CATCH_UP: Ms = 10;
/// A datagram whose number is further behind than this comes from a restarted agent.
const OVERTAKEN: i32 = 1_000;
/// Traffic that was under 0.9 times a limit needs this many times its rate to be over twice the limit.
const FLOOD_PACE: f32 = 2.2;
/// Such a flood must be blocked if it lasts two seconds, and takes the rest of them to prove itself.
const FLOOD_PATIENCE: Ms = 1_400;
/// Stalls that keep coming for this long are the stream's way of sending. A calm of `SETTLED` ends a run of them.
const HABIT: Ms = 60 * SECOND;
const SETTLED: Ms = 5 * SECOND;
/// Destinations remembered, one from each datagram.
const REMEMBERED: usize = 32;
/// By how many samples a destination must outnumber all the others to lead.
const LEAD: u32 = 8;

struct Stall {
    silence: Span,
    owed: f32,
    /// Samples since the silence: all of them, those that fitted the usual pace, and those judged so far.
    samples: f32,
    paced: f32,
    placed: f32,
    /// More has come than chance allows, so none of it is given the benefit of the doubt.
    is_proved: bool,
    /// That was so within the first look.
    came_at_once: bool,
    spread_at: Option<Ms>,
    /// When the present stretch began, and `samples` then.
    stretch: (Ms, f32),
    /// The majority vote of Boyer and Moore.
    leader: Option<(IpAddr, u32)>,
}

pub(crate) struct Backlog {
    sent: Option<Ms>,
    /// The newest datagram's number.
    sequence: u32,
    /// As it was before the present run of stalls, and how long that has lasted.
    usual_pause: Ms,
    stalling: Span,
    /// Decaying sums. A stall is added once it is over.
    samples: f32,
    elapsed: f32,
    /// A moving average of the samples in a datagram.
    datagram_samples: f32,
    /// The same for the pause in which a random moment falls. On a timer, that is the usual pause.
    mean_pause: f32,
    destinations: [Option<IpAddr>; REMEMBERED],
    datagrams: usize,
    stall: Option<Stall>,
}

impl Backlog {
    pub(crate) fn new() -> Self {
        Self {
            sent: None,
            sequence: 0,
            usual_pause: 0,
            stalling: Span::at(LONG_AGO),
            samples: 0.0,
            elapsed: 0.0,
            datagram_samples: 0.0,
            mean_pause: 0.0,
            destinations: [None; REMEMBERED],
            datagrams: 0,
            stall: None,
        }
    }

    /// A silence into which samples may still be spread.
    pub(crate) fn silence(&self) -> Option<Span> {
        self.stall.as_ref().map(|stall| stall.silence)
    }

    /// Whether a datagram is one of the first after a silence, which must all be observed before any is placed.
    pub(crate) fn is_first_look(&self, sent: Span) -> bool {
        self.stall.as_ref().is_some_and(|stall| sent.to - stall.silence.to < FIRST_LOOK)
    }

    pub(crate) fn observe(&mut self, datagram: &Datagram, sent: Span, usual_pause: Ms) {
        let records = &datagram.records[..];
        let lost = self.lost_before(datagram);
        let last = self.sent.unwrap_or(sent.to);
        let now = last.max(sent.to);
        self.sent = Some(now);
        if now - self.stalling.to > SETTLED || now - self.stalling.from > HABIT {
            self.usual_pause = usual_pause;
        }
        let is_loss = self.watch_silence(last, sent.from, lost);
        if let Some(stall) = &mut self.stall {
            stall.samples += records.len() as f32;
            stall.vote(records);
        } else {
            self.learn(records.len() as f32, if is_loss { 0 } else { now - last });
            self.remember_destination(records);
            let pause = (now - last) as f32;
            self.mean_pause += (pause - self.mean_pause) * (pause / MEMORY * 4.0).min(1.0);
        }
    }

    /// If samples that have been observed are part of a backlog, returns when they were taken.
    pub(crate) fn place(&mut self, records: &[Record], sent: Span) -> Option<Span> {
        let (rate, usual_pause, newest) = (self.rate(), self.usual_pause, self.sent?);
        // A datagram that was overtaken keeps its stamp.
        let stall = self.stall.as_mut().filter(|stall| sent.to >= stall.silence.to)?;
        let (count, elapsed) = (records.len() as f32, newest - stall.silence.to);
        if let Some(leader) = stall.leader_in(records) {
            let is_new = !self.destinations.contains(&Some(leader));
            let is_urgent = elapsed > FLOOD_PATIENCE && stall.samples > FLOOD_PACE * rate * elapsed as f32;
            if is_new || is_urgent {
                return None;
            }
        }
        let by_chance = rate * (elapsed + usual_pause + LEEWAY) as f32;
        let come = if elapsed < FIRST_LOOK { stall.samples } else { stall.paced + count / 2.0 };
        stall.is_proved |= come > by_chance;
        stall.came_at_once |= stall.is_proved && elapsed < FIRST_LOOK;
        let is_on_a_timer = usual_pause > SMOOTH && self.mean_pause > MOSTLY * usual_pause as f32;
        let missed =
            stall.turn_of(count, rate, usual_pause).filter(|_| is_on_a_timer && elapsed < FIRST_LOOK);
        let turn = (usual_pause - SMOOTH).max(0);
        let due = rate * ((sent.to - stall.silence.to).max(0) + turn) as f32;
        let fits = missed.map_or(stall.paced + count / 2.0 <= due, |moment| moment == stall.silence.to);
        if !stall.is_proved || fits || stall.owed <= 0.0 || records.is_empty() {
            stall.paced += count;
            return None;
        }
        (stall.owed, stall.spread_at) = (stall.owed - count, Some(newest));
        let from = if newest - self.stalling.to > SETTLED { newest } else { self.stalling.from };
        self.stalling = Span { from, to: newest };
        let spread = Span { from: (stall.silence.from + turn).min(stall.silence.to), ..stall.silence };
        Some(missed.map_or(spread, Span::at))
    }

    /// Samples in a millisecond, or none while that is unknown.
    fn rate(&self) -> f32 {
        if self.elapsed >= MEMORY / 4.0 { self.samples / self.elapsed } else { 0.0 }
    }

    /// About how many samples were in the datagrams that this one's number has skipped.
    fn lost_before(&mut self, datagram: &Datagram) -> f32 {
        let ahead = datagram.header.sequence.wrapping_sub(self.sequence).cast_signed();
        if !(-OVERTAKEN..=0).contains(&ahead) {
            self.sequence = datagram.header.sequence;
        }
        self.datagram_samples += (datagram.records.len() as f32 - self.datagram_samples) / 16.0;
        (ahead.max(1) - 1) as f32 * self.datagram_samples
    }

    /// Begins a stall if the pause between two datagrams was one, and ends one that is over. Returns whether the
    /// pause was as long as a stall, but its samples were sent and lost.
    fn watch_silence(&mut self, last: Ms, now: Ms, lost: f32) -> bool {
        let mut silence = Span { from: last.max(now - LONGEST_STALL), to: now };
        let expected = self.rate() * (now - silence.from) as f32;
        let is_long = now - last > SHORTEST_STALL + self.usual_pause * 9 / 8 && expected >= LEAST_DEBT;
        let is_stall = is_long && lost < expected / 3.0;
        let mut owed = expected * GENEROSITY + LEAST_DEBT;
        let (rate, usual_pause) = (self.rate(), self.usual_pause);
        let is_over = |stall: &mut Stall| {
            let length = stall.silence.to - stall.silence.from;
            let patience = CAUGHT_UP.min(2 * length) + usual_pause;
            let longest = SLOWEST_CATCH_UP * length + patience;
            is_long
                || stall.has_slackened(now, rate, usual_pause)
                || stall.owed <= 0.0
                || now - stall.spread_at.unwrap_or(stall.silence.to) > patience
                || now - stall.silence.to > longest
        };
        if let Some(over) = self.stall.take_if(is_over) {
            let unsent = self.rate() * (last - over.silence.from) as f32 - over.samples;
            if is_stall && over.spread_at.is_some() && unsent > expected / 2.0 + LEAST_DEBT {
                // It stalled again while it was catching up.
                (silence.from, owed) = (over.silence.from.max(now - LONGEST_STALL), owed + over.owed);
            } else {
                // A silence that nothing made up for says nothing of the pace.
                let since = if over.spread_at.is_some() { over.silence.from } else { over.silence.to };
                self.learn(over.samples, last - since);
            }
        }
        if is_stall {
            self.stall = Some(Stall::new(silence, owed));
        }
        is_long && !is_stall
    }

    fn learn(&mut self, samples: f32, elapsed: Ms) {
        let kept = MEMORY / (MEMORY + elapsed as f32);
        self.samples = self.samples * kept + samples;
        self.elapsed = self.elapsed * kept + elapsed as f32;
    }

    fn remember_destination(&mut self, records: &[Record]) {
        if !records.is_empty() {
            self.datagrams += 1;
            self.destinations[self.datagrams % REMEMBERED] =
                Some(records[self.datagrams % records.len()].dst);
        }
    }
}

impl Stall {
    fn new(silence: Span, owed: f32) -> Self {
        let stretch = (silence.to, 0.0);
        Self {
            silence,
            owed,
            samples: 0.0,
            paced: 0.0,
            placed: 0.0,
            is_proved: false,
            came_at_once: false,
            spread_at: None,
            stretch,
            leader: None,
        }
    }

    /// Whether the backlog has been sent, and the stream has fallen back towards its usual pace. Any excess after
    /// that is new traffic, which would overfill the silence.
    fn has_slackened(&mut self, now: Ms, rate: f32, usual_pause: Ms) -> bool {
        let (began, before) = self.stretch;
        if now - began < usual_pause + if self.came_at_once { FIRST_LOOK } else { STRETCH } {
            return false;
        }
        self.stretch = (now, self.samples);
        let elapsed = (now - self.silence.to) as f32;
        let (lately, overall) = ((self.samples - before) / (now - began) as f32, self.samples / elapsed);
        let made_up = self.samples - rate * elapsed;
        let length = (self.silence.to - self.silence.from) as f32;
        let enough =
            if self.came_at_once { (MOSTLY * length).min(length - DIP as f32) } else { MOSTLY * length };
        made_up >= rate * enough && lately < (rate + overall) / 2.0
    }

    /// Takes the next samples of a backlog from an agent on a timer, and returns the turn at which they were due.
    /// Spread evenly, they would share a span with a whole second's turns. `None` unless the backlog has come
    /// whole, and in datagrams small enough to deal out.
    fn turn_of(&mut self, count: f32, rate: f32, period: Ms) -> Option<Ms> {
        let length = self.silence.to - self.silence.from;
        let turns = ((length + period / 2) / period.max(1)).max(1);
        let turn = ((self.placed + count / 2.0) / self.samples * turns as f32) as Ms + 1;
        self.placed += count;
        let is_whole = self.samples >= MOSTLY * rate * length as f32;
        (is_whole && 4.0 * count <= self.samples / turns as f32)
            .then_some(self.silence.from + length * turn.min(turns) / turns)
    }

    fn vote(&mut self, records: &[Record]) {
        for record in records {
            self.leader = match self.leader {
                Some((leader, lead)) if leader == record.dst => Some((leader, lead + 1)),
                Some((leader, lead)) => (lead > 1).then(|| (leader, lead - 1)),
                None => Some((record.dst, 1)),
            };
        }
    }

    /// The destination that has had most samples since the silence, if it has most of these.
    fn leader_in(&self, records: &[Record]) -> Option<IpAddr> {
        let (leader, _) = self.leader.filter(|(_, lead)| *lead >= LEAD)?;
        (2 * records.iter().filter(|record| record.dst == leader).count() > records.len()).then_some(leader)
    }
}
