//! sFlow agents that send their samples in large turns, and their interfaces' counters at other moments.

use crate::detector::{blocked_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::piles::replay;
use crate::rig::Rig;

#[derive(Debug)]
struct Agent {
    timer: i64,
    first_turn: i64,
    jitter: i64,
    /// The longest pause between two datagrams of counters.
    polls: i64,
    /// It sends nothing for this long, from the fifteenth second on.
    stall: i64,
}

impl Agent {
    fn draw(dice: &mut Dice) -> Self {
        Self {
            timer: dice.pick(&[250, 500, 1_000, 1_000]),
            first_turn: dice.roll(3_000..3_500),
            jitter: dice.pick(&[1, 10, 40]),
            polls: dice.pick(&[200, 500, 1_000, 2_000]),
            stall: 0,
        }
    }

    /// `victim` gives the victim's samples up to a moment, and `others` theirs in a second.
    fn run(&self, dice: &mut Dice, victim: impl Fn(i64) -> i64, others: i64) -> Rig {
        let is_sent = |at: &i64| !(15_000..15_000 + self.stall).contains(at);
        let (mut sent, mut last) = (Vec::new(), self.first_turn - self.timer);
        for due in (self.first_turn..25_000).step_by(self.timer as usize).filter(is_sent) {
            let at = due + dice.roll(0..self.jitter);
            sent.push((at, victim(at) - victim(last), others * (at - last) / 1_000));
            last = at;
        }
        let mut poll = 3_000 + dice.roll(0..self.polls);
        while poll < last {
            // The rig needs a few milliseconds to prepare a turn.
            if is_sent(&poll) && sent.iter().all(|(at, ..)| (at - poll).abs() > 6) {
                sent.push((poll, 0, 0));
            }
            poll += dice.roll(1..self.polls);
        }
        sent.sort_unstable();
        replay(1, sent)
    }

    fn check_innocent(&self, dice: &mut Dice, load: f64) -> Result<(), String> {
        let (rate, others) = (dice.pick(&[45, 120, 370, 1_000]), dice.pick(&[0, 300]));
        let rig = self.run(dice, |at| at * rate / 1_000, others);
        let at = blocked_at(evidence(&rig), rate as f64 / load);
        at.map_or(Ok(()), |at| Err(format!("blocked at {at}, {rate} among {others}: {self:?}")))
    }
}

fn check_steady(dice: &mut Dice) -> Result<(), String> {
    Agent::draw(dice).check_innocent(dice, 0.89)
}

#[test]
fn counters_between_a_steady_agents_turns_block_nobody() {
    for_each_seed(0..200, check_steady);
}

#[test]
fn counters_between_turns_hide_no_flood() {
    for_each_seed(0..200, |dice| {
        let agent = Agent::draw(dice);
        let (worth, others, from) =
            (dice.pick(&[20, 100, 370]), dice.pick(&[0, 300]), dice.roll(14_000..15_000));
        // A worth of 20 is owed its block up to a slack of 300 ms.
        let worth = if agent.timer + agent.jitter > 300 { worth.max(100) } else { worth };
        let rig = agent.run(dice, |at| (at - from).clamp(0, 2_000) * 2 * worth / 1_000, others);
        match blocked_at(evidence(&rig), worth as f64) {
            Some(at) if at <= from + agent.timer + agent.jitter + 3_000 => Ok(()),
            at => Err(format!("blocked at {at:?}, worth {worth}: {agent:?}")),
        }
    });
}

fn check_stall(dice: &mut Dice) -> Result<(), String> {
    Agent { stall: dice.roll(200..3_000), ..Agent::draw(dice) }.check_innocent(dice, 0.75)
}

#[test]
fn counters_between_turns_do_not_let_a_stall_block_anybody() {
    for_each_seed(0..200, check_stall);
}

/// When a host with `each` samples a turn, at `load` times its limit, is blocked. One turn may leave with the next.
fn blocked_with_no_counters(timer: i64, each: i64, load: f64, missed: Option<i64>) -> Option<i64> {
    let sent = (10..30).filter(|nth| Some(*nth) != missed);
    let turns = sent.map(|nth| (nth * timer, if Some(nth - 1) == missed { 2 * each } else { each }, 0));
    blocked_at(evidence(&replay(1, turns)), (each * 1_000) as f64 / timer as f64 / load)
}

#[test]
fn a_stall_between_turns_blocks_nobody_on_a_timer_that_does_not_divide_a_second() {
    assert_eq!(blocked_with_no_counters(750, 300, 0.75, None), None);
    assert_eq!(blocked_with_no_counters(750, 300, 0.75, Some(20)), None, "blocked after the stall");
}

#[test]
fn a_steady_timer_blocks_nobody_with_small_turns() {
    assert_eq!(blocked_with_no_counters(750, 300, 0.75, None), None);
    assert_eq!(blocked_with_no_counters(750, 45, 0.75, None), None, "small turns were blocked");
}

#[test]
fn a_steady_timer_blocks_nobody_with_counters_between_short_turns() {
    let agent = Agent { timer: 200, first_turn: 3_000, jitter: 40, polls: 300, stall: 0 };
    for_each_seed(0..40, |dice| {
        Agent { first_turn: dice.roll(3_000..3_500), ..agent }.check_innocent(dice, 0.85)
    });
}
