//! Whose traffic speeds up when an agent that used to send at once has been paused again and again.
//!
//! A queue holds everybody's samples in their order. So the *crowd*, which is all destinations but the one that has risen most, falls behind in
//! the pauses and outruns its old pace in the drain. A flood on one host does neither to the others. While the crowd is making up
//! what it owes, any sample may be as old as the first pause, whoever it is for and however fast the queue leaves.
//!
//! An agent with only one host has no such witness, and that host's pulses and flood send the same bytes. The flood is owed its
//! block if it is twice a limit, so the host is believed once it has kept to over twice its old pace for two seconds. A weaker
//! flood waits, if it is just as fast as the pulses were.

use std::net::IpAddr;

use floodwall_flow::Record;

use super::trickle::is_trickle;
use super::{LULL, RECURRING, USUAL};
use crate::clock::{EXACT, STEADY};
use crate::span::{Ms, SECOND};

/// Destinations are told apart in so many groups.
pub(super) const GROUPS: usize = 32;
/// Pauses that have gone on for this long are an agent's rhythm.
pub(super) const LONGEST: Ms = 60 * SECOND;
/// For how long a group is doubted that is alone in outrunning its usual pace. That leaves a second to prove a flood.
pub(super) const ALONE: Ms = 2 * SECOND;
/// A pace is judged over this much time, or for longer until so many samples were due.
pub(super) const JUDGED: Ms = 200;
const ENOUGH: f32 = 60.0;
/// The usual shares are halved this often.
const ROUND: Ms = 2 * SECOND;
/// A group with this part of the samples has no crowd beside it.
const ALL: f32 = 0.98;
/// After so many pauses, a shortfall need not beat chance.
const MANY: u32 = 10;
/// Twice a limit is at least so many times the pace of a host that was not blocked.
const FLOOD: f32 = 2.2;

#[inline]
pub(super) fn group_of(dst: IpAddr) -> usize {
    let bits = match dst {
        IpAddr::V4(dst) => dst.to_bits().into(),
        IpAddr::V6(dst) => (dst.to_bits() >> 64 ^ dst.to_bits()) as u64,
    };
    (bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - GROUPS.ilog2())) as usize
}

/// Each group's samples in some time.
#[derive(Clone, Copy, Default)]
struct Shares {
    groups: [f32; GROUPS],
    time: Ms,
}

impl Shares {
    #[inline]
    fn add(&mut self, records: &[Record], time: Ms) {
        records.iter().for_each(|record| self.groups[group_of(record.dst)] += 1.0);
        self.time += time;
    }

    /// The group that is furthest over its `usual` share, unless one group has nearly all, then and now.
    fn risen(&self, usual: &Self) -> Option<usize> {
        let (all, all_usual) = (self.without(None), usual.without(None));
        let is_alone = |group| self.groups[group] >= ALL * all && usual.groups[group] >= ALL * all_usual;
        let excess = |group: &usize| self.groups[*group] * all_usual - usual.groups[*group] * all;
        (0..GROUPS).max_by(|a, b| excess(a).total_cmp(&excess(b))).filter(|_| !(0..GROUPS).any(is_alone))
    }

    /// The samples in a millisecond, of all but one group.
    fn pace(&self, without: Option<usize>) -> f32 {
        self.without(without) / self.time.max(1) as f32
    }

    fn without(&self, group: Option<usize>) -> f32 {
        self.groups.iter().sum::<f32>() - group.map_or(0.0, |group| self.groups[group])
    }
}

/// What the destinations say of the last datagram.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    #[default]
    None,
    /// Its samples may be so old. That is likely if the agent still owes some.
    Backlog { age: Ms, is_owed: bool },
    /// The agent's only host has come out of its pulses as a flood does.
    Believed,
}

#[derive(Default)]
pub(super) struct Crowd {
    usual: Shares,
    round: Ms,
    pauses: Option<Box<Pauses>>,
}

/// The time from a first pause until the crowd is back at its old pace.
struct Pauses {
    /// The gap between the agent's turns before it.
    usual_gap: Ms,
    count: u32,
    /// The samples since the first pause, since the last, and since their pace was last judged.
    all: Shares,
    run: Shares,
    latest: Shares,
    /// The time for which it has run since the first pause.
    ran: Ms,
    has_fallen_behind: bool,
    last_pause: Ms,
}

impl Crowd {
    /// The gap between the agent's turns before its present pauses, and its samples in a millisecond.
    pub(super) fn usual(&self) -> Option<(Ms, f32)> {
        Some((self.pauses.as_ref()?.usual_gap, self.usual.pace(None)))
    }

    /// For how long its last samples may have waited, if it makes up for each long pause as it runs. Pulses seldom add up to
    /// just the old pace, and an agent that nearly keeps up shows no debt.
    pub(super) fn held_for(&self) -> Option<Ms> {
        let it = self.pauses.as_ref().filter(|it| it.count > 1 && it.last_pause > it.usual_gap + LULL)?;
        let part = it.all.pace(None) / self.usual.pace(None);
        let is_brief = it.run.time * Ms::from(it.count - 1) <= 2 * (it.ran - it.run.time);
        (is_brief && (1.0 / USUAL.1..USUAL.0).contains(&part)).then_some(it.last_pause + it.run.time)
    }

    /// The agent has paused for the first time in a while.
    pub(super) fn begin(&mut self, usual_gap: Ms) {
        let (all, run, latest) = Default::default();
        let pauses = || {
            Box::new(Pauses {
                usual_gap,
                count: 0,
                all,
                run,
                latest,
                ran: 0,
                has_fallen_behind: false,
                last_pause: 0,
            })
        };
        self.pauses.get_or_insert_with(pauses);
    }

    /// Takes a datagram, and the `gap` before it.
    #[inline]
    pub(super) fn observe(&mut self, records: &[Record], gap: Ms, is_pause: bool) -> Verdict {
        if let Some(pauses) = &mut self.pauses {
            let verdict = pauses.observe(records, gap, is_pause, &self.usual);
            self.pauses.take_if(|_| verdict.is_none_or(|it| it == Verdict::Believed));
            return verdict.unwrap_or_default();
        }
        self.usual.add(records, gap);
        self.round += gap;
        if self.round >= ROUND {
            (self.usual, self.round) =
                (Shares { groups: self.usual.groups.map(|it| it / 2.0), time: self.usual.time / 2 }, 0);
        }
        Verdict::None
    }
}

impl Pauses {
    /// Returns `None` once they are over.
    fn observe(&mut self, records: &[Record], gap: Ms, is_pause: bool, usual: &Shares) -> Option<Verdict> {
        if is_pause {
            let due = usual.pace(None) * self.all.time as f32;
            let is_idle = is_trickle(self.all.without(None), self.count, due);
            if is_idle || self.all.time > LONGEST || (self.count > 0 && self.run.without(None) == 0.0) {
                return None;
            }
            (self.count, self.run, self.latest) = (self.count + 1, Shares::default(), Shares::default());
            self.last_pause = gap;
        }
        let ran = if is_pause { self.usual_gap } else { gap };
        self.ran += ran;
        self.all.add(records, gap);
        self.run.add(records, ran);
        self.latest.add(records, ran);

        let risen = self.run.risen(usual);
        let pace = usual.pace(risen);
        let [(all, all_due), (run, run_due), (latest, latest_due)] =
            [&self.all, &self.run, &self.latest].map(|it| (it.without(risen), pace * it.time as f32));
        if self.latest.time >= JUDGED
            && (latest_due >= ENOUGH || self.latest.time >= ALONE || 2.0 * latest < latest_due)
        {
            self.latest = Shares::default();
            if latest <= USUAL.0 * latest_due {
                return None;
            }
        }
        let is_flood = risen.is_none() && run > FLOOD * run_due;
        if is_flood {
            let is_believed = self.run.time >= ALONE && self.count >= RECURRING;
            return is_believed
                .then_some(Verdict::Believed)
                .or((self.run.time < ALONE).then_some(Verdict::None));
        }
        let is_short_by = |least: Ms, chance: f32| {
            [risen, None].into_iter().any(|group| {
                let due = usual.pace(group) * (self.all.time - least) as f32;
                due - self.all.without(group) > chance * due.abs().sqrt()
            })
        };
        self.has_fallen_behind |=
            self.count > 1 && is_short_by(STEADY, if self.count < MANY { 2.0 } else { 0.0 });
        // A queue is sent as fast as the agent can, which is all that one host can show of it.
        let earlier = (all - run) / (self.ran - self.run.time).max(1) as f32 * self.run.time as f32;
        let is_level =
            risen.is_some() || (self.count >= RECURRING && (run / earlier - 1.0).abs() < USUAL.0 - 1.0);
        // Traffic that has only thinned comes one turn at a time.
        let is_faster = self.run.time > self.usual_gap + EXACT && run - 2.0 * run.sqrt() > USUAL.0 * run_due;
        let is_draining = self.has_fallen_behind && is_level && is_faster;
        // The usual pace is known only to within a tenth.
        let is_owed = self.count >= RECURRING && is_short_by(3 * STEADY - self.all.time / 10, 0.0);
        let verdict = Verdict::Backlog { age: self.all.time, is_owed };
        (all < USUAL.0 * all_due || self.run.time < JUDGED).then_some(if is_draining {
            verdict
        } else {
            Verdict::None
        })
    }
}
