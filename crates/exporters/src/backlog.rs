//! Spreads a backlog of samples that carry no time of their own over the stall that made it.
//!
//! An sFlow agent that stalls and then catches up stamps its backlog with the time of catching up. Its sequence
//! numbers and sample pool rise just as they would in a real burst. What gives it away is the silence before:
//! a router that has been sampling steadily does not fall wholly silent because its traffic did.
//!
//! So a silence is taken to *owe* the samples that it would usually have held. Afterwards, datagrams that fit the
//! usual pace stay where they are stamped, and those beyond it are spread over the silence until the debt is
//! paid. Nothing is held back, and a stream that has not been silent is never touched.
//!
//! A real flood can also end a silence. It is told by one destination having most of the samples, and either
//! being new or going on at a rate that no block may wait for.

use std::net::IpAddr;

use floodwall_flow::{Datagram, Record};

use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A shorter stall cannot lift traffic at 0.8 times a limit over it.
const SHORTEST_STALL: Ms = 200;
const LONGEST_STALL: Ms = 120 * SECOND;
/// A silence that owes fewer samples may be chance, and could not prove a crossing.
const LEAST_DEBT: f32 = 10.0;
/// The usual rate is only an estimate, and any of a backlog that is left over would be a burst.
const GENEROSITY: f32 = 1.5;
/// The usual rate is an average over about this long, and unknown before a quarter of it.
const MEMORY: f32 = 2_000.0;
/// How far a stream may run ahead of its usual pace by chance.
const LEEWAY: Ms = 60;
/// A stream has caught up once it has kept to its pace for this long.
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
    /// Samples since the silence: all of them, and those that fitted the usual pace.
    samples: f32,
    paced: f32,
    spread_at: Option<Ms>,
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
            destinations: [None; REMEMBERED],
            datagrams: 0,
            stall: None,
        }
    }

    /// The start of a silence into which samples may still be spread.
    pub(crate) fn open_since(&self) -> Option<Ms> {
        self.stall.as_ref().map(|stall| stall.silence.from)
    }

    /// Takes a datagram's samples. If they are part of a backlog, returns the silence in which they were taken.
    pub(crate) fn observe(&mut self, datagram: &Datagram, sent: Span, usual_pause: Ms) -> Option<Span> {
        let records = &datagram.records[..];
        let lost = self.lost_before(datagram);
        let last = self.sent.unwrap_or(sent.to);
        let now = last.max(sent.to);
        self.sent = Some(now);
        if now - self.stalling.to > SETTLED || now - self.stalling.from > HABIT {
            self.usual_pause = usual_pause;
        }
        let is_loss = self.watch_silence(last, sent.from, lost);
        let (rate, usual_pause) = (self.rate(), self.usual_pause);
        let Some(stall) = &mut self.stall else {
            self.learn(records.len() as f32, if is_loss { 0 } else { now - last });
            self.remember_destination(records);
            return None;
        };

        let (count, elapsed) = (records.len() as f32, now - stall.silence.to);
        stall.samples += count;
        if let Some(leader) = stall.vote(records) {
            let is_new = !self.destinations.contains(&Some(leader));
            let is_urgent = elapsed > FLOOD_PATIENCE && stall.samples > FLOOD_PACE * rate * elapsed as f32;
            if is_new || is_urgent {
                return None;
            }
        }
        if stall.paced + count / 2.0 <= rate * (elapsed + usual_pause + LEEWAY) as f32 || records.is_empty() {
            stall.paced += count;
            return None;
        }
        (stall.owed, stall.spread_at) = (stall.owed - count, Some(now));
        let from = if now - self.stalling.to > SETTLED { now } else { self.stalling.from };
        self.stalling = Span { from, to: now };
        Some(stall.silence)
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
        let is_long = now - last > SHORTEST_STALL + self.usual_pause * 3 / 2 && expected >= LEAST_DEBT;
        let is_stall = is_long && lost < expected / 3.0;
        let mut owed = expected * GENEROSITY + LEAST_DEBT;
        let patience = CAUGHT_UP + self.usual_pause;
        let is_over = |stall: &mut Stall| {
            let longest = SLOWEST_CATCH_UP * (stall.silence.to - stall.silence.from) + patience;
            is_long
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
            self.stall =
                Some(Stall { silence, owed, samples: 0.0, paced: 0.0, spread_at: None, leader: None });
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
    /// The destination that has had most samples since the silence, and has most of these.
    fn vote(&mut self, records: &[Record]) -> Option<IpAddr> {
        for record in records {
            self.leader = match self.leader {
                Some((leader, lead)) if leader == record.dst => Some((leader, lead + 1)),
                Some((leader, lead)) => (lead > 1).then(|| (leader, lead - 1)),
                None => Some((record.dst, 1)),
            };
        }
        let (leader, _) = self.leader.filter(|(_, lead)| *lead >= LEAD)?;
        (2 * records.iter().filter(|record| record.dst == leader).count() > records.len()).then_some(leader)
    }
}
