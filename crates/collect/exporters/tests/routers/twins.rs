//! Faults that send the same bytes as a router that must be believed. Each test builds both, and holds the answer to the bound
//! that the mixes allow.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::{blocked_at, evidence};
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item, encode};

const END: i64 = 40_000;

/// What a router does in each millisecond. Packets pass as `passed` grows, and leave as `sent` does.
struct Plan<'a> {
    format: Format,
    timer: i64,
    /// How far its clock is ahead.
    stepped: &'a dyn Fn(i64) -> i64,
    /// `None` while it sends nothing.
    delay: &'a dyn Fn(i64) -> Option<i64>,
    passed: &'a dyn Fn(i64) -> i64,
    sent: &'a dyn Fn(i64) -> i64,
}

const STEADY: Plan = Plan {
    format: Format::Ipfix,
    timer: 20,
    stepped: &|_| 0,
    delay: &|_| Some(0),
    passed: &|now| now / 5,
    sent: &|_| i64::MAX,
};

/// Each datagram with its arrival, and when each packet passed.
struct Export {
    datagrams: Vec<(i64, Vec<u8>)>,
    truth: Vec<i64>,
}

impl Plan<'_> {
    fn export(&self) -> Export {
        let (mut router, mut items) = (Router::new(self.format), Vec::new());
        let (mut datagrams, mut truth) = (Vec::new(), Vec::new());
        for now in 0..END {
            let clock = now + (self.stepped)(now);
            for number in truth.len() as u32..(self.passed)(now) as u32 {
                let end = START + clock;
                items.push(Item { number, start: end, end, input: 1, egress: false, host: 0, packets: 1 });
                truth.push(now);
            }
            let due = (self.sent)(now).min(truth.len() as i64) as usize - (truth.len() - items.len());
            let Some(delay) = (self.delay)(now).filter(|_| now >= 1_000 && now % self.timer == 0) else {
                continue;
            };
            for batch in Vec::from_iter(items.drain(..due)).chunks(25) {
                let head =
                    Head { unix_ms: START + clock, uptime_ms: (router.uptime + clock) as u32, ..router.head };
                datagrams.push((now + delay, encode(self.format, &head, batch)));
                router.count_sent(batch.len() as u32);
            }
        }
        datagrams.retain(|(arrived, _)| *arrived < END - 1_000);
        Export { datagrams, truth }
    }
}

impl Export {
    fn play(self) -> Rig {
        let (mut rig, source) = (Rig::new([]), Router::new(Format::Ipfix).source);
        self.datagrams.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
        rig.run_to(END).truth = self.truth;
        rig
    }
}

#[track_caller]
fn play_both(fault: &Plan, twin: &Plan) -> [Rig; 2] {
    let both = [fault.export(), twin.export()];
    assert!(both[0].datagrams == both[1].datagrams, "they differ");
    both.map(Export::play)
}

/// The furthest from its true time that a record of these windows was placed.
fn misplaced_by(rig: &Rig, windows: Range<i64>) -> i64 {
    let inside = rig.counted.iter().filter(|it| windows.contains(&(it.end / 1_000)));
    inside.map(|it| (it.end - rig.truth[it.number]).abs()).max().unwrap()
}

/// The part of a stretch that lies before `now`.
fn part_of(stretch: Range<i64>, now: i64) -> i64 {
    now.clamp(stretch.start, stretch.end) - stretch.start
}

#[test]
fn a_step_ahead_that_cancels_a_delay_sends_the_delays_end_and_misplaces_records_by_its_size() {
    let step = Plan {
        stepped: &|now| if now > 12_000 { 300 } else { 0 },
        delay: &|now| Some(if now > 10_000 { 300 } else { 0 }),
        ..STEADY
    };
    let pause = Plan {
        delay: &|now| Some(if (10_001..=12_000).contains(&now) { 300 } else { 0 }),
        passed: &|now| (now - part_of(12_000..12_300, now)) / 5,
        ..STEADY
    };
    let [step, pause] = play_both(&step, &pause);
    pause.assert_undisturbed(13..35);
    pause.assert_complete_windows_keep_the_bound();
    assert!((250..=350).contains(&misplaced_by(&step, 13..35)));
}

#[test]
fn a_delay_that_stays_level_sends_a_step_back_and_misplaces_records_by_its_size() {
    let delay = Plan { delay: &|now| Some(if now > 8_000 { 400 } else { 0 }), ..STEADY };
    let step = Plan {
        stepped: &|now| if now > 8_000 { -400 } else { 0 },
        passed: &|now| (now - part_of(8_000..8_400, now)) / 5,
        ..STEADY
    };
    let [delay, step] = play_both(&delay, &step);
    step.assert_complete(30..35);
    step.assert_complete_windows_keep_the_bound();
    delay.assert_partial(8..25, "clock");
    assert!((350..=450).contains(&misplaced_by(&delay, 30..35)));
}

#[test]
fn a_step_ahead_that_shows_is_in_no_complete_window_however_small() {
    for by in 110..=130 {
        let step = Plan { timer: 5, stepped: &|now| if now > 12_300 { by } else { 0 }, ..STEADY };
        let slower = Plan { timer: 20, stepped: &|now| (step.stepped)(now) * (by + 20) / by, ..STEADY };
        for rig in [&step, &slower].map(|plan| plan.export().play()) {
            rig.assert_complete_windows_keep_the_bound();
            rig.assert_complete(18..35);
        }
    }
}

#[test]
fn a_backlog_behind_slower_turns_sends_what_a_steady_agent_does_and_its_windows_state_its_slack() {
    let sent = |now: i64| (now - part_of(10_000..10_100, now) + part_of(12_000..12_400, now) / 4) / 5;
    let delay = |now| (!(10_000..14_000).contains(&now) || now % 200 == 0).then_some(0);
    let behind = Plan { format: Format::Sflow, delay: &delay, sent: &sent, ..STEADY };
    let [behind, _] = play_both(&behind, &Plan { passed: &sent, sent: STEADY.sent, ..behind });
    assert!(misplaced_by(&behind, 11..12) > 250);
    for window in 9..16 {
        let precision = behind.precisions[&window];
        assert!(misplaced_by(&behind, window..window + 1) <= precision + 100, "window {window}");
    }
}

/// The packets so far of a burst at 1.5 times a limit, which has `run` for so long.
fn burst(worth: i64, run: i64) -> i64 {
    worth * 3 * run / 2_000
}

#[test]
fn a_burst_that_a_hidden_step_stretches_sends_what_chance_gives_over_once_a_year() {
    let step = Plan {
        timer: 500,
        stepped: &|now| if now > 10_200 { 99 } else { 0 },
        passed: &|now| now / 500 + burst(150, part_of(10_001..11_001, now)) - part_of(20..22, now / 500),
        ..STEADY
    };
    // Each packet passes as it is stamped, and leaves with the same datagram.
    let step = Plan { sent: &|now| (step.passed)((now - 100).max(0)), ..step };
    let as_stamped = |now| (step.passed)(now - part_of(10_200..10_299, now));
    let [step, _] = play_both(&step, &Plan { stepped: STEADY.stepped, passed: &as_stamped, ..step });
    assert_eq!(blocked_at(evidence(&step), 150.0), None);

    // How often the count of a sliding span of 1.099 s climbs to the burst's, at 0.9 times the limit.
    let (count, rate, mean) = (225, 135.0, 135.0 * 1.099_f64);
    let one_short = (1..count).fold((-mean).exp(), |odds, nth| odds * mean / f64::from(nth));
    assert!(365.0 * 86_400.0 * rate * one_short * (1.0 - mean / f64::from(count)) > 1.0);
}

#[test]
fn a_hidden_step_costs_a_burst_its_block_only_under_a_worth_of_185() {
    for (by, worth) in [(25, 100), (25, 110), (99, 185), (99, 800), (25, 145), (25, 150)] {
        for from in 10_000..10_025 {
            let plan = Plan {
                timer: 250,
                stepped: &|now| if now > 10_500 { by } else { 0 },
                passed: &|now| {
                    (now - part_of(9_900..11_100, now)) / 100 + burst(worth, part_of(from..from + 1_000, now))
                },
                ..STEADY
            };
            let at = blocked_at(evidence(&plan.export().play()), worth as f64);
            assert!(at.is_some_and(|at| at < 14_000), "{by} ms at a worth of {worth}, from {from}");
        }
    }
}
