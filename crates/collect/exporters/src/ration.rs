//! Limits the evidence in a backlog to rates that its destinations have really had.
//!
//! If no sample is later than some bound, then those sent since any moment were taken since that bound before it.
//! Their number over that time is a rate that the destination really had, whatever the agent did. Evidence is placed no
//! faster than [`PACE`] times the highest such rate, so traffic that stayed at 0.75 times a limit cannot cross it. A
//! flood proves its own rate in about the time of the bound. The other samples are counted, but are no evidence.

use std::net::IpAddr;

use crate::clock::STEADY;
use crate::span::{LONG_AGO, Ms, Span};

/// With the slew of an offset and a full allowance, a second then holds under 1.33 seconds of traffic.
const PACE: f32 = 1.2;
/// Destinations are judged in this many groups, and all together for the sake of wider targets.
pub(crate) const GROUPS: usize = 256;

pub(crate) fn host_key(destination: IpAddr) -> u32 {
    match destination {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => xxhash_rust::xxh3::xxh3_64(&address.octets()) as u32,
    }
}

pub(crate) fn group_of(key: u32) -> usize {
    (key.wrapping_mul(0x9e37_79b9) >> 24) as usize
}

/// A datagram's place in its stall. Lengths are milliseconds from the stall's start.
#[derive(Default)]
pub(crate) struct Moment {
    /// Where its samples are placed.
    pub(crate) now: Ms,
    /// The most time that can have passed, and the earliest that its samples can have been taken.
    pub(crate) elapsed: f32,
    pub(crate) earliest: f32,
    /// How much time there has been, outside silences, to place samples in.
    pub(crate) room: f32,
}

#[derive(Clone, Copy, Default)]
struct Group {
    /// The highest rate that it is known to have had, in samples a millisecond.
    rate: f32,
    total: f32,
    /// Its samples since it last kept to the pace, and the earliest that they can have been taken.
    samples: f32,
    since: f32,
    /// How many more may stay at their stamps, as of this much room.
    allowed: f32,
    room: f32,
    /// How many have been spread over the last silence.
    spread: f32,
}

impl Group {
    fn add(&mut self, moment: &Moment, pause: f32) {
        let (pace, room) = (PACE * self.rate, std::mem::replace(&mut self.room, moment.room));
        let full = 2.0 + pace * pause;
        self.allowed = (self.allowed + pace * (moment.room - room)).min(full);
        if self.allowed >= full || self.samples == 0.0 {
            (self.samples, self.since) = (0.0, moment.earliest);
        }
        let lately = self.samples / (moment.elapsed - self.since).max(1.0);
        self.rate = self.rate.max(lately).max(self.total / moment.elapsed.max(1.0));
        (self.samples, self.total) = (self.samples + 1.0, self.total + 1.0);
    }
}

pub(crate) struct Ration {
    all: Group,
    groups: [Group; GROUPS],
    /// The allowance that a group can save up, as a time.
    pause: f32,
    /// The longest time that a turn which was not rationed stands for, if that can crowd a span.
    margin: Ms,
    silence: Option<Span>,
    /// Where the last sample that was spread had been stamped.
    pub(crate) spread_until: Ms,
}

impl Ration {
    pub(crate) fn new(usual_pause: Ms) -> Self {
        let (all, pause) = (Group::default(), (usual_pause + STEADY / 4) as f32);
        let margin = if usual_pause > STEADY { usual_pause } else { 0 };
        Self { all, groups: [all; GROUPS], pause, margin, silence: None, spread_until: LONG_AGO }
    }

    /// Takes the length of a turn that is evidence in full.
    pub(crate) fn keep_clear_of(&mut self, turn: Ms) {
        self.margin = self.margin.max(turn);
    }

    pub(crate) fn spread_over(&mut self, silence: Span) {
        // The turn before stands for a usual pause, which a span would then hold twice.
        let silence = Span { from: silence.from + self.margin, ..silence };
        self.silence = (silence.from < silence.to).then_some(silence);
        // What a group has saved up would come on top of what is spread.
        for group in self.groups.iter_mut().chain([&mut self.all]) {
            (group.spread, group.allowed) = (0.0, 0.0);
        }
    }

    /// Where a sample is evidence, if anywhere: at its stamp, or else spread over the last silence.
    pub(crate) fn admit(&mut self, destination: IpAddr, moment: &Moment, may_spread: bool) -> Option<Span> {
        let mut both = [&mut self.groups[group_of(host_key(destination))], &mut self.all];
        both.iter_mut().for_each(|group| group.add(moment, self.pause));
        if both.iter().all(|group| group.allowed >= 1.0) {
            both.iter_mut().for_each(|group| group.allowed -= 1.0);
            return Some(Span::at(moment.now));
        }
        let silence = self.silence.filter(|_| may_spread)?;
        let length = (silence.to - silence.from) as f32;
        both.iter().all(|group| group.spread + 0.5 <= PACE * group.rate * length).then(|| {
            both.iter_mut().for_each(|group| group.spread += 1.0);
            self.spread_until = moment.now;
            silence
        })
    }
}
