//! sFlow agents with large turns, whose traffic swings.
//!
//! Captures of pmacct's sfprobe show a turn on a one-second timer, up to 7 ms late, and another whenever about 1,200
//! samples have piled up. The early turns do not move the timer, and the uptime has whole seconds.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Rig, noise};

const END: i64 = 40_000;
/// The samples a second of a steady host.
const VICTIM: i64 = 200;

#[derive(Debug)]
struct Agent {
    timer: i64,
    phase: i64,
    grain: i64,
    buffer: usize,
    /// The others' samples a second go through these levels, again and again, and stay on each for its time.
    levels: Vec<(i64, i64)>,
    is_smooth: bool,
    /// It sends nothing in these, and then catches up at this percentage of its traffic.
    stalls: Vec<Range<i64>>,
    speed: i64,
}

impl Agent {
    fn pmacct(dice: &mut Dice, levels: Vec<(i64, i64)>) -> Self {
        let (phase, buffer) = (dice.roll(0..1_000), dice.roll(1_200..1_330) as usize);
        Self {
            timer: 1_000,
            phase,
            grain: 1_000,
            buffer,
            levels,
            is_smooth: false,
            stalls: Vec::new(),
            speed: 0,
        }
    }

    fn draw(dice: &mut Dice) -> Self {
        let (most, longest) =
            (dice.pick(&[2_000, 2_000, 3_500, 3_500, 6_000, 12_000]), dice.pick(&[1_500, 3_000, 7_000]));
        let levels = (0..dice.roll(2..7)).map(|_| (dice.roll(300..most), dice.roll(500..longest))).collect();
        Self {
            is_smooth: dice.pick(&[false, true]),
            grain: dice.pick(&[1, 1_000, 1_000]),
            ..Self::pmacct(dice, levels)
        }
    }

    /// Half of these have only a timer.
    fn draw_stalling(dice: &mut Dice) -> Self {
        let mut agent =
            Self { speed: dice.pick(&[125, 150, 200, 400, 100_000, 100_000]), ..Self::draw(dice) };
        if dice.pick(&[false, true]) {
            (agent.timer, agent.buffer) = (dice.pick(&[100, 250, 500, 1_000]), usize::MAX);
        }
        for _ in 0..dice.roll(1..4) {
            let from = dice.roll(12_000..20_000);
            agent.stalls.push(from..from + dice.pick(&[300, 1_000, 3_000]) * dice.roll(50..100) / 100);
        }
        agent
    }

    fn others(&self, now: i64) -> i64 {
        let (mut into, mut nth) = (now % self.levels.iter().map(|(_, time)| time).sum::<i64>(), 0);
        while into >= self.levels[nth].1 {
            (into, nth) = (into - self.levels[nth].1, nth + 1);
        }
        let ((level, time), (next, _)) = (self.levels[nth], self.levels[(nth + 1) % self.levels.len()]);
        level + if self.is_smooth { (next - level) * into / time } else { 0 }
    }

    fn play(&self, victim: impl Fn(i64) -> i64) -> Rig {
        let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.grain) = (1, self.grain));
        // While it catches up, the allowance is the hundred thousandths of a sample that it may send.
        let (mut timer, mut due, mut allowance) = (rig.now + self.phase % self.timer, 0, None);
        for now in rig.now..END {
            let waiting = rig.truth.len() - rig.router().exported.len();
            let (router, others) = (rig.router(), self.others(now));
            due += others;
            if now % 5 == 0 {
                (router.others, due) = (due as usize / 1_000, due % 1_000);
            }
            let is_stalled = self.stalls.iter().any(|stall| stall.contains(&now));
            allowance = if is_stalled {
                Some(0)
            } else {
                allowance.map(|it| it + (others + victim(now)) * self.speed)
            };
            let most = allowance.map_or(usize::MAX, |it| it as usize / 100_000);
            let is_due = now >= timer + noise(timer, 8);
            timer += if is_due { self.timer } else { 0 };
            (router.per_second, router.most_at_once) = (Some(victim(now)), most);
            router.sending = !is_stalled && (is_due || waiting.min(most) >= self.buffer);
            if router.sending {
                allowance = (waiting > most).then_some(0);
            }
            rig.run_to(now + 1);
        }
        rig
    }

    /// Plays five floods of two seconds, and returns the starts of those that are not blocked.
    fn missed(&self, dice: &mut Dice, worth: i64) -> Vec<i64> {
        let starts: Vec<_> = (0..5).map(|nth| 8_000 + nth * 6_000 + dice.roll(0..1_000)).collect();
        let is_flooded = |now| starts.iter().any(|from| (*from..from + 2_000).contains(&now));
        let all = evidence(&self.play(|now| if is_flooded(now) { 2 * worth } else { 0 }));
        let own =
            |from: i64| all.iter().filter(|it| (from..from + 5_000).contains(&it.at)).copied().collect();
        starts.iter().copied().filter(|from| blocked_at(own(*from), worth as f64).is_none()).collect()
    }
}

fn check_innocent(agent: &Agent, load: f64) -> Result<(), String> {
    let at = crossed_at(evidence(&agent.play(|_| VICTIM)), VICTIM as f64 / load);
    at.map_or(Ok(()), |at| Err(format!("blocked at {at}: {agent:?}")))
}

fn check_floods(agent: &Agent, dice: &mut Dice) -> Result<(), String> {
    let missed = agent.missed(dice, 100);
    if missed.is_empty() { Ok(()) } else { Err(format!("missed the floods from {missed:?}: {agent:?}")) }
}

#[test]
fn traffic_that_swings_across_a_full_buffer_blocks_no_steady_host() {
    let levels = [900, 1_200, 1_500, 1_900, 1_900, 1_500].map(|level| (level, 1_030));
    for_each_seed(0..20, |dice| check_innocent(&Agent::pmacct(dice, levels.into()), 0.75));
}

#[test]
fn random_swings_block_no_steady_host() {
    for_each_seed(0..100, |dice| check_innocent(&Agent::draw(dice), 0.75));
}

#[test]
fn pauses_that_grow_as_traffic_falls_hide_no_flood() {
    for_each_seed(0..40, |dice| {
        check_floods(&Agent::pmacct(dice, vec![(1_300, 5_000), (3_100, 4_300)]), dice)
    });
}

#[test]
fn a_short_stall_that_drains_in_full_buffers_blocks_no_steady_host() {
    for_each_seed(0..40, |dice| {
        let (level, from) = (dice.roll(3_000..12_000), dice.roll(12_000..13_000));
        let mut agent = Agent { speed: dice.pick(&[150, 200]), ..Agent::pmacct(dice, vec![(level, END)]) };
        agent.stalls.push(from..from + dice.roll(700..950));
        check_innocent(&agent, 0.75)
    });
}

fn check_repeated_stalls(level: i64) {
    for_each_seed(0..20, |dice| {
        let stalls = [12_000, 18_000, 19_000].map(|from| from..from + dice.roll(600..800)).into();
        let agent = Agent { buffer: 600, speed: 150, stalls, ..Agent::pmacct(dice, vec![(level, END)]) };
        check_innocent(&agent, 0.75)
    });
}

#[test]
fn repeated_stalls_that_drain_in_quick_turns_block_no_steady_host() {
    check_repeated_stalls(5_800);
    check_repeated_stalls(9_000);
}

#[test]
fn repeated_stalls_block_nobody_with_slower_turns() {
    check_repeated_stalls(4_000);
}

#[test]
fn swings_block_nobody_in_an_agents_first_turns() {
    for_each_seed(0..40, |dice| check_innocent(&Agent::pmacct(dice, vec![(600, 1_100), (5_000, END)]), 0.75));
}

#[test]
fn swings_block_nobody_at_nine_tenths_of_a_limit() {
    for_each_seed(0..40, |dice| check_innocent(&Agent::draw(dice), 0.899));
}

#[test]
fn swings_block_nobody_while_a_backlog_drains() {
    for_each_seed(0..30, |dice| check_innocent(&Agent::draw_stalling(dice), 0.75));
}

#[test]
fn swings_hide_no_flood_when_traffic_falls_and_then_leaps() {
    let levels = [(2_500, 12_000), (500, 2_000), (6_000, 700), (500, END)];
    for_each_seed(0..20, |dice| check_floods(&Agent::pmacct(dice, levels.into()), dice));
}

#[test]
fn swings_leave_no_backlog_in_a_complete_window() {
    for_each_seed(0..10, |dice| {
        let agent = Agent::draw_stalling(dice);
        let rig = agent.play(|_| VICTIM);
        let late = rig.counted.iter().find(|it| {
            let window = it.end.div_euclid(1_000);
            rig.truth[it.number] < window * 1_000 - (agent.timer + 300)
                && rig
                    .verdicts
                    .get(&window)
                    .and_then(|all| all.last())
                    .is_some_and(|(_, gaps)| gaps.is_empty())
        });
        late.map_or(Ok(()), |it| {
            Err(format!("{} is in a complete window at {}: {agent:?}", rig.truth[it.number], it.end))
        })
    });
}
