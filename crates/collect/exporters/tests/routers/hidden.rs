//! Backlogs that an sFlow agent's export hides.
//!
//! Any export of a starved agent is also that of its *twin*: an agent with the same silences and no other fault, whose
//! traffic passed just before it was sent. Where the twin has plainly been steady again, its floods are owed their blocks.
//! Only there are a starved agent's blocks held to the twin's truth in place of its own.

use std::ops::Range;

use floodwall_model::Slack;

use crate::detector::Evidence;
use crate::mix::{END, STEADY};
use crate::world::Truth;

/// sFlow lets an agent that runs hold its samples for a second, so only a longer silence is surely a stop.
const STOP: i64 = 1_000 + STEADY;

/// What the times and sizes of an agent's turns show.
pub(crate) struct Looks {
    /// For each millisecond.
    is_steady: Vec<bool>,
    turns: Vec<i64>,
}

impl Looks {
    /// An agent is silent if over ten samples were due in a stop, or in any pause where its `timer` is a quick one. It is
    /// steady again once it has
    ///
    /// - run for four times as long as it was silent, or for a second after a silence that was no stop; or
    /// - kept within a quarter of its old pace for as long as its missing samples would fill, from one to three seconds.
    ///   That is the pace of its last second, its last two or its last twenty.
    pub(crate) fn of(truth: &[Truth], timer: i64) -> Self {
        let count = |time: Range<i64>| {
            let before = |at| truth.partition_point(|it| it.sent <= at) as f64;
            before(time.end) - before(time.start)
        };
        let mut turns: Vec<_> = truth.iter().map(|it| it.sent).collect();
        turns.dedup();
        // The samples a millisecond of the turns in about so much time, and when they begin.
        let pace_up_to = |end: i64, time: i64| {
            let start = turns[turns.partition_point(|at| *at <= end - time + STEADY).max(1) - 1];
            (count(start..end) / (end - start).max(1) as f64, start)
        };
        let (mut is_steady, mut doubted_until) = (vec![true; END as usize + 1], 0);
        let (mut silences, mut paces) = (0..0, [0.0; 3]);
        for (&last, &now) in turns.iter().zip(&turns[1..]) {
            let gap = now - last;
            if gap > if timer <= STEADY { timer + STEADY } else { STOP }
                && pace_up_to(last, 2_000).0 * (gap - timer) as f64 > 10.0
            {
                if doubted_until <= last {
                    (silences.start, paces) =
                        (last, [1_000, 2_000, 20_000].map(|time| pace_up_to(last, time).0));
                }
                let until =
                    if gap > STOP { doubted_until.max(last) + 5 * gap } else { now + (4 * gap).min(1_000) };
                (silences.end, doubted_until) = (now, doubted_until.max(until));
            }
            is_steady[last as usize + 1..=now as usize].fill(doubted_until <= last);
            let missing =
                now - silences.start - (count(silences.start..now) / paces[1]).min(END as f64) as i64;
            let kept_since = (0..((missing + 500) / 1_000).clamp(1, 3)).try_fold(now, |end, _| {
                let (own, start) = pace_up_to(end, 1_000);
                paces.iter().any(|pace| (own - pace).abs() <= pace / 4.0).then_some(start)
            });
            if doubted_until > 0 && kept_since >= Some(silences.end) {
                doubted_until = 0;
            }
        }
        Self { is_steady, turns }
    }

    /// The victim's samples that were sent while the agent looked steady, with the times of the twin's.
    pub(crate) fn evidence(&self, truth: &[Truth]) -> Vec<Evidence> {
        let sent =
            truth.iter().filter(|it| it.is_victims && it.sent < END && self.is_steady[it.sent as usize]);
        let read = |it: &Truth| {
            let last = self.turns[self.turns.partition_point(|at| *at < it.sent).max(1) - 1];
            let slack = Slack { early_ms: (it.sent - last - 25).max(0) as u16, ..Slack::NONE };
            Evidence { slack, ..Evidence::exact(it.sent, it.sent, it.arrived, 1) }
        };
        sent.map(read).collect()
    }
}
