//! An sFlow agent that is paused again and again, as by a quota of processor time, and falls further behind each time.

use floodwall_flow::Format;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::Rig;

const FROM: i64 = 10_000;

#[derive(Debug)]
struct Quota {
    timer: i64,
    grain: i64,
    pause: i64,
    runs: i64,
    until: i64,
    /// The samples a second that it usually takes, and the most that it can send while it runs.
    usual: i64,
    top: i64,
}

impl Quota {
    fn draw(dice: &mut Dice) -> Self {
        let (timer, pause, times) = (dice.pick(&[5, 10, 20]), dice.roll(150..1_000), dice.pick(&[2, 4, 10]));
        let usual = dice.pick(&[200, 600]);
        Self {
            timer,
            grain: dice.pick(&[1, 1, 1_000]),
            pause,
            runs: (pause * dice.roll(20..90) / 100 / (times - 1)).max(timer),
            until: FROM + dice.roll(2_000..20_000),
            usual,
            top: usual * times,
        }
    }

    fn run(&self, end: i64, traffic: impl Fn(i64) -> (i64, usize)) -> Rig {
        let mut rig = Rig::with(Format::Sflow, |router| {
            (router.period, router.grain) = (self.timer, self.grain);
            router.most_at_once = (self.top * self.timer / 1_000) as usize;
        });
        for now in rig.now..end {
            let (router, (victim, others)) = (rig.router(), traffic(now));
            (router.per_second, router.others) = (Some(victim), others);
            router.sending =
                !(FROM..self.until).contains(&now) || (now - FROM) % (self.pause + self.runs) >= self.pause;
            rig.run_to(now + 1);
        }
        rig
    }
}

pub(crate) fn check_innocent(dice: &mut Dice) -> Result<(), String> {
    let quota = Quota::draw(dice);
    let drained = 2 * quota.until - FROM;
    let rig = quota.run(drained + 10_000, |_| (quota.usual, 0));
    let crossed = crossed_at(evidence(&rig), quota.usual as f64 / 0.75);
    let is_wrong = |window: &i64| {
        let counted = rig.counted.iter().filter(|it| it.end / 1_000 == *window).count() as i64;
        // A steady agent's samples may be 150 ms late.
        rig.reasons(*window).is_empty() && (counted - quota.usual).abs() > quota.usual * 15 / 100
    };
    match (crossed, (7..drained / 1_000 + 5).find(is_wrong), &rig.reasons(drained / 1_000 + 5)[..]) {
        (None, None, []) => Ok(()),
        (at, wrong, lacks) => Err(format!("blocked {at:?}, wrong {wrong:?}, at last {lacks:?}: {quota:?}")),
    }
}

/// A flood takes the place of the other traffic. Even the part of it that is exported is twice its limit.
pub(crate) fn check_flood(dice: &mut Dice) -> Result<(), String> {
    let (quota, from) = (Quota { until: 40_000, ..Quota::draw(dice) }, FROM + dice.roll(0..10_000));
    let exported = quota.usual.min(quota.top * quota.runs / (quota.pause + quota.runs));
    let rig = quota
        .run(quota.until, |now| if now < from { (0, quota.usual as usize / 200) } else { (quota.usual, 0) });
    // The disturbance may add its own length so far.
    let due = rig
        .counted
        .iter()
        .find(|it| it.is_for_victim)
        .map_or(i64::MAX, |first| first.at + 4_000 + (first.at - FROM));
    match blocked_at(evidence(&rig), exported as f64 / 2.0) {
        at if at.unwrap_or(rig.now) <= due => Ok(()),
        at => Err(format!("blocked at {at:?}, due at {due}: {quota:?}")),
    }
}

#[test]
#[should_panic(expected = "27 failed")]
fn known_issue_a_backlog_from_many_short_pauses_blocks_nobody_and_is_in_no_complete_window() {
    for_each_seed(0..60, check_innocent);
}

#[test]
fn a_flood_is_blocked_while_the_pauses_go_on() {
    for_each_seed(0..30, check_flood);
}

/// The agent has no fault. Its traffic comes in dense pulses with a lower mean for a time, and is then even again.
#[test]
fn traffic_that_has_come_in_pulses_hides_no_later_flood() {
    let mut missed = Vec::new();
    for (gap, until) in [(200, 18_000), (500, 18_000), (300, 40_000)] {
        for after in [500, 1_500, 3_000, 4_500, 6_000, 9_000] {
            for (rate, length) in [(400, 2_000), (300, 1_000)] {
                let (mut rig, from) = (Rig::with(Format::Sflow, |router| router.period = 10), until + after);
                for now in rig.now..from + length + 3_000 {
                    let (router, is_pulse) = (rig.router(), (now - FROM) % (gap + 30) >= gap);
                    let usual = if (FROM..until).contains(&now) { 6 * usize::from(is_pulse) } else { 1 };
                    router.others = if now % 10 < 5 { usual } else { 0 };
                    router.per_second = Some(if (from..from + length).contains(&now) { rate } else { 0 });
                    rig.run_to(now + 1);
                }
                missed.extend(blocked_at(evidence(&rig), 200.0).is_none().then_some((gap, after, rate)));
            }
        }
    }
    assert_eq!(missed, []);
}

/// One sends a single datagram between its pauses. The other nearly keeps up, so its pauses become its rhythm.
#[test]
#[should_panic(expected = "2 failed")]
fn known_issue_three_quarters_in_an_agents_pauses_is_not_blocked() {
    for_each_seed([2_242, 2_174].into_iter(), check_innocent);
}
