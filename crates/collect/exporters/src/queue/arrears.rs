//! What an agent owes that used to send at once, and is now paused again and again.
//!
//! Between its pauses it sends faster than usual, and yet it falls further behind. Traffic that has begun to pulse looks the
//! same, so the debt must cost a flood as little as it can. It rests on what any queue does:
//!
//! - It is sent as fast as the agent can. So it is empty once the agent runs far slower than that, or has only counters.
//! - It holds no more than is owed, and for the destinations that the agent has been sending.
//! - It speeds them all up. One that is faster by itself may as well be flooded, so its doubt ends in time for a block.
//!
//! Samples beyond the usual pace that fit all of this are counted, and are no evidence. Windows are partial meanwhile.

use std::net::IpAddr;

use floodwall_flow::Record;

use super::crowd::{ALONE, Crowd, GROUPS, JUDGED, LONGEST, Verdict, group_of};
use super::stall::{DATAGRAM, SLOWED, Tally};
use super::{MISSED, USUAL};
use crate::clock::{EXACT, STEADY};
use crate::span::{Ms, SECOND, Span};

/// An agent has a usual pace if it has not paused for this long.
const EVEN: Ms = 2 * SECOND;

#[derive(Default)]
pub(crate) struct Arrears {
    /// The time since its last pause.
    ran: Ms,
    last_samples: f32,
    debt: Option<Box<Debt>>,
    crowd: Crowd,
    /// What that says of the last datagram.
    pub(super) verdict: Verdict,
}

struct Debt {
    /// The agent's samples in a millisecond, the gap between its turns, and the samples of a full datagram, before the pauses.
    pace: f32,
    usual_gap: Ms,
    datagram: f32,
    /// The time since they began, and since it last owed nothing.
    age: Ms,
    behind_for: Ms,
    /// The samples that it owes, and the most that it may have owed when a pause interrupted it.
    short: f32,
    most: f32,
    /// The samples that its usual pace gives in the last pause.
    paused: f32,
    /// Each group's samples since, and those of them that have been believed.
    sent: [f32; GROUPS],
    believed: [f32; GROUPS],
    /// The most that it has sent between two pauses without gaining.
    fullest: f32,
    /// What it has sent between earlier pauses, since the last, and since its speed was last judged.
    runs: Tally,
    run: Tally,
    latest: Tally,
    /// Each group's samples that were believed before the last pause, and those that have been taken for its backlog.
    seen: [f32; GROUPS],
    repaid: [f32; GROUPS],
}

impl Arrears {
    /// Takes a datagram's samples and the `gap` before them, from an agent with this `pace` and `usual_gap` of late.
    #[inline]
    pub(super) fn observe(&mut self, records: &[Record], gap: Ms, pace: f32, usual_gap: Ms) {
        let before = self.debt.as_ref().map(|it| (it.usual_gap, it.pace)).or(self.crowd.usual());
        let (samples, (usual_gap, pace)) = (records.len() as f32, before.unwrap_or((usual_gap, pace)));
        let is_pause = gap > usual_gap + EXACT && pace * gap as f32 > MISSED;
        if is_pause && self.ran >= EVEN && (1..=EXACT).contains(&usual_gap) {
            self.debt.get_or_insert_with(|| Box::new(Debt::new(pace, usual_gap, self.last_samples)));
            self.crowd.begin(usual_gap);
        }
        self.verdict = self.crowd.observe(records, gap, is_pause);
        self.last_samples = samples;
        self.ran = if is_pause { 0 } else { self.ran + gap };
        self.debt.take_if(|debt| !debt.goes_on(samples, gap, is_pause));
    }

    /// The time whose samples may be late, up to a datagram that was `sent` then.
    pub(crate) fn misplaced(&self, sent: Ms) -> Option<Span> {
        let debt = self.debt.as_ref().filter(|debt| debt.most > 0.0).map(|debt| debt.behind_for);
        let owed =
            self.crowds_lag().filter(|_| matches!(self.verdict, Verdict::Backlog { is_owed: true, .. }));
        Some(Span { from: sent - debt.max(owed).max(self.crowd.held_for())?, to: sent })
    }

    /// How old the last datagram's samples may be, if they are a [`Crowd`]'s backlog.
    pub(super) fn crowds_lag(&self) -> Option<Ms> {
        if let Verdict::Backlog { age, .. } = self.verdict { Some(age) } else { None }
    }

    /// Takes each sample of the last datagram, while some are [`misplaced`](Self::misplaced).
    pub(super) fn is_backlog(&mut self, dst: IpAddr) -> bool {
        self.debt.as_mut().is_some_and(|debt| debt.most > 0.0 && debt.is_backlog(group_of(dst)))
    }
}

impl Debt {
    fn new(pace: f32, usual_gap: Ms, last_samples: f32) -> Self {
        let (none, zeros) = (Tally::default(), [0.0; GROUPS]);
        Self {
            pace,
            usual_gap,
            datagram: last_samples.max(DATAGRAM),
            age: 0,
            behind_for: 0,
            short: 0.0,
            most: 0.0,
            paused: 0.0,
            sent: zeros,
            believed: zeros,
            fullest: 0.0,
            runs: none,
            run: none,
            latest: none,
            seen: zeros,
            repaid: zeros,
        }
    }

    /// Whether the agent may still have a queue.
    fn goes_on(&mut self, samples: f32, gap: Ms, is_pause: bool) -> bool {
        if is_pause && self.age > 0 {
            if self.run.samples == 0.0 || self.age > LONGEST {
                return false;
            }
            self.end_run();
        }
        let (due, ran) = (self.pace * gap as f32, if is_pause { self.usual_gap } else { gap });
        self.behind_for = gap + if self.short > 0.0 { self.behind_for } else { 0 };
        (self.age, self.short) = (self.age + gap, (self.short + due - samples).max(0.0));
        self.paused = if is_pause { due } else { self.paused };
        self.run.add(samples, ran);
        self.latest.add(samples, ran);
        if self.latest.time < JUDGED {
            return true;
        }
        let (latest, speed) =
            (std::mem::take(&mut self.latest), self.runs.samples / self.runs.time.max(1) as f32);
        latest.samples > latest.at((USUAL.0 * self.pace).max(SLOWED * speed))
            && (self.short > 0.0 || self.run.samples - self.run.at(self.pace) < 2.0 * self.most)
    }

    /// Traffic that has only thinned is no faster between its gaps, or sends one datagram at a time.
    fn end_run(&mut self) {
        self.runs.add(self.run.samples, self.run.time);
        if self.most == 0.0 && self.run.samples <= self.datagram {
            self.short = 0.0;
        }
        let due = self.pace * self.behind_for as f32;
        let is_behind = self.short > (self.pace * STEADY as f32).max(2.0 * due.sqrt());
        if is_behind && self.runs.fewest() > USUAL.1 * self.runs.at(self.pace) {
            // The usual pace is known only so well.
            self.most = self.most.max(self.short + (USUAL.0 - 1.0) * due + self.repaid.iter().sum::<f32>());
        }
        self.fullest = self.fullest.max(self.run.samples.min(self.paused + self.run.at(self.pace)));
        self.seen.iter_mut().zip(self.believed).for_each(|(seen, more)| *seen += more);
        (self.run, self.latest, self.sent, self.believed) = Default::default();
    }

    fn is_backlog(&mut self, group: usize) -> bool {
        self.sent[group] += 1.0;
        // A run that outlasts the others has no room for its pause too, or its first second would be too full.
        let due = self.run.at(self.pace);
        if self.believed.iter().sum::<f32>() < self.fullest.clamp(due, due + self.paused) {
            self.believed[group] += 1.0;
            return false;
        }
        let is_owed =
            self.repaid[group] * self.seen.iter().sum::<f32>() < USUAL.1 * self.most * self.seen[group];
        self.repaid[group] += f32::from(is_owed);
        is_owed && (self.run.time <= ALONE || self.are_others_faster(group))
    }

    /// Whether the other groups have outrun their usual pace since the last pause.
    fn are_others_faster(&self, group: usize) -> bool {
        let but_group = |samples: &[f32; GROUPS]| samples.iter().sum::<f32>() - samples[group];
        let pace = self.pace * but_group(&self.seen) / self.seen.iter().sum::<f32>();
        let mut others = Tally::default();
        others.add(but_group(&self.sent), self.run.time);
        others.fewest() > USUAL.0 * others.at(pace)
    }
}
