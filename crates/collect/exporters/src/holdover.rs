//! Notices when an agent that sends on a slow timer may have held samples over to a later turn.
//!
//! Its turn is then on time but thin, so no pause shows the stall, and a later turn has the rest. A dip in the traffic
//! with a flood after it sends the same bytes. So until the shortfall has been made up, a turn is evidence only for as
//! many samples as the turns before the thin one had. Hosts and subnets that have not fallen short are exempt.
//!
//! Large turns of uneven lengths hold traffic over as well, from one window to the next, unless each second has the same two.

use std::net::IpAddr;

use floodwall_flow::Record;
use floodwall_model::subnet_key;

use crate::clock::EXACT;
use crate::ration::{GROUPS, group_of, host_key};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::stall::LEAST;
use crate::turns::{BURST, LONGEST_TURN, SHORT};

/// A shorter turn that is held over cannot lift three quarters of a limit over it, and nor can a smaller part of one.
const SLOW: Ms = 300;
pub(crate) const THIN: f32 = 0.75;
/// Traffic often dips to this part of itself and comes back, so only a thinner turn makes windows partial.
const DISTURBED: f32 = 0.5;
/// Leaves room for chance.
const PACE: f32 = 1.15;
/// No agent that keeps its timer holds samples for longer.
const LONGEST: Ms = 2_500;
/// A group's backlog is taken to be at most so many times its shortfall, and so many samples more.
const BACKLOG: (f32, f32) = (2.0, 4.0);

/// The samples of a group of hosts, or of subnets.
#[derive(Clone, Copy, Default)]
struct Group {
    /// In the present turn, and in a millisecond of the one before.
    samples: f32,
    rate: f32,
    /// Its part of the debt's rate and samples.
    usual: f32,
    owed: f32,
    /// How many have been no evidence in the present turn.
    doubted: f32,
}

/// The places of a destination's host and subnet among the groups.
fn groups_of(destination: IpAddr) -> [usize; 2] {
    let subnet = subnet_key(destination);
    [group_of(host_key(destination)), GROUPS + group_of((subnet ^ subnet >> 32) as u32)]
}

#[derive(Clone, Copy)]
struct Debt {
    /// When the thin turn was sent, and the samples a millisecond of the turn before it.
    since: Ms,
    rate: f32,
    samples: f32,
    is_disturbance: bool,
}

pub(crate) struct Holdover {
    /// From the end of the turn before to the present one's last datagram, its first datagram, and its samples.
    turn: Span,
    began: Ms,
    samples: f32,
    /// The samples a millisecond of the turn before, if that was a large burst.
    rate: f32,
    /// The last large burst, from the turn before it, and the length of the one before that.
    large: Span,
    former_length: Ms,
    debt: Option<Debt>,
    /// Empty until the first sample.
    groups: Vec<Group>,
}

/// Samples that may have been held over.
pub(crate) struct HeldOver {
    /// Since when windows are partial for it.
    pub(crate) since: Option<Ms>,
    /// The places of the datagram's samples that are no evidence.
    pub(crate) doubted: Vec<usize>,
}

impl Holdover {
    pub(crate) const NONE: Self = Self {
        turn: Span::at(LONG_AGO),
        began: LONG_AGO,
        samples: 0.0,
        rate: 0.0,
        large: Span::at(LONG_AGO),
        former_length: 0,
        debt: None,
        groups: Vec::new(),
    };

    /// Whether the turn after one with samples is not due yet. Counters keep a timer of their own, so a datagram with
    /// nothing else says nothing then about what the agent holds.
    pub(crate) fn is_between_turns(&self, at: Ms) -> bool {
        self.samples > 0.0 && at - self.turn.to < (self.began - self.turn.from).min(LONGEST_TURN) - EXACT
    }

    /// Takes a datagram's place and samples.
    pub(crate) fn observe(&mut self, at: Ms, samples: &[Record]) -> Option<HeldOver> {
        // Counters may leave just ahead of a turn's samples.
        if at - self.turn.to >= BURST && (self.samples > 0.0 || at - self.began > EXACT) {
            self.end_turn();
            self.began = at;
        }
        (self.turn.to, self.samples) = (self.turn.to.max(at), self.samples + samples.len() as f32);
        if self.turn.to - self.began < SHORT {
            self.groups.resize(2 * GROUPS, Group::default());
            let places = samples.iter().flat_map(|sample| groups_of(sample.dst));
            places.for_each(|place| self.groups[place].samples += 1.0);
        }
        self.debt.take_if(|debt| at - debt.since > LONGEST);
        let allowed =
            |debt: &Debt| PACE * debt.rate * (self.turn.to - self.turn.from).min(LONGEST_TURN) as f32;
        let debt = self.debt.filter(|debt| self.samples > allowed(debt));
        debt.map(|debt| HeldOver {
            since: debt.is_disturbance.then_some(debt.since),
            doubted: self.doubt(samples),
        })
        .or_else(|| self.is_uneven().then_some(HeldOver { since: Some(self.large.to), doubted: Vec::new() }))
    }

    /// Picks the samples that may be the backlog of both their host and their subnet.
    fn doubt(&mut self, samples: &[Record]) -> Vec<usize> {
        let has_room = |group: &Group| group.doubted < BACKLOG.0 * group.owed.max(0.0) + BACKLOG.1;
        let is_doubted = |nth: &usize| {
            let places = groups_of(samples[*nth].dst);
            let is_doubted = places.iter().all(|place| has_room(&self.groups[*place]));
            places.iter().for_each(|place| self.groups[*place].doubted += f32::from(is_doubted));
            is_doubted
        };
        (0..samples.len()).filter(is_doubted).collect()
    }

    fn is_uneven(&self) -> bool {
        let (length, before) = (self.began - self.turn.from, self.large.to - self.large.from);
        let recurs = (length - self.former_length).abs() < SHORT && (length + before - SECOND).abs() < SHORT;
        !recurs
            && self.turn.from - self.large.to < SLOW
            && self.samples >= LEAST
            && self.turn.to - self.began < SHORT
            && (length - before).abs() > SLOW
            && length.max(before) <= LONGEST_TURN + SHORT
    }

    fn end_turn(&mut self) {
        let (length, samples) = (self.turn.to - self.turn.from, std::mem::take(&mut self.samples));
        if let Some(debt) = &mut self.debt {
            debt.samples += debt.rate * length as f32 - samples;
        }
        self.debt.take_if(|debt| debt.samples < LEAST);
        let is_burst = self.turn.to - self.began < SHORT;
        // A longer pause shows by itself.
        let is_slow = is_burst && (SLOW..=LONGEST_TURN + SHORT).contains(&length);
        let due = self.rate * length as f32;
        let is_thin = is_slow && samples < THIN * due && due - samples >= LEAST;
        for group in &mut self.groups {
            let (usual, owed) = if is_thin { (group.rate, 0.0) } else { (group.usual, group.owed) };
            let (rate, owed) =
                (group.samples / length.max(1) as f32, owed + usual * length as f32 - group.samples);
            *group = Group { rate, usual, owed, ..Group::default() };
        }
        if is_thin {
            let is_disturbance = samples < DISTURBED * due;
            self.debt =
                Some(Debt { since: self.turn.to, rate: self.rate, samples: due - samples, is_disturbance });
        }
        self.rate = if is_burst && samples >= LEAST { samples / length.max(1) as f32 } else { 0.0 };
        if self.rate > 0.0 {
            (self.former_length, self.large) = (self.large.to - self.large.from, self.turn);
        }
        self.turn.from = self.turn.to;
    }
}
