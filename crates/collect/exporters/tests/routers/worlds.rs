//! Holds every kind of [`World`] in every kind of trouble to the promises about blocks and windows.
//!
//! `MIXES=FIRST..END` runs other seeds than the usual ones, and `ONLY=Turns` or `ONLY=TurnsDrain` some rows of the table.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::{Evidence, blocked_at, crossed_at, evidence};
use crate::hidden::Twin;
use crate::mix::{Dice, END, STEADY};
use crate::mixes::{for_each_seed, play_all, seeds};
use crate::rig::Rig;
use crate::twin::is_owed;
use crate::world::{FIRST_FAULT, Kind, Trouble, Truth, World};

const KINDS: [Kind; 5] = [Kind::V9, Kind::Ipfix, Kind::SeldomIpfix, Kind::Sflow, Kind::Turns];
const TROUBLES: [Trouble; 7] = [
    Trouble::None,
    Trouble::Delay,
    Trouble::Step,
    Trouble::Stall,
    Trouble::Drain,
    Trouble::Mixed,
    Trouble::Starve,
];
const WINDOWS: Range<i64> = 7..37;

/// What can go wrong in a trial. Not all of it breaks a promise in every world.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wrong {
    ThreeQuartersCross,
    NineTenthsCross,
    RandomBlocked,
    MissedAt20,
    MissedFrom100,
    BurstMissed,
    Window,
    /// Three quarters of a limit are blocked, as the flood that sends the same must be.
    TwinBlocked,
}

const WRONGS: [Wrong; 8] = [
    Wrong::ThreeQuartersCross,
    Wrong::NineTenthsCross,
    Wrong::RandomBlocked,
    Wrong::MissedAt20,
    Wrong::MissedFrom100,
    Wrong::BurstMissed,
    Wrong::Window,
    Wrong::TwinBlocked,
];

struct Trial {
    world: World,
    trouble: Trouble,
    /// Each with the moment that it concerns.
    wrongs: Vec<(Wrong, i64)>,
    complete_windows: usize,
    /// From the onset of a flood at a worth of 100 or more.
    blocked_in: Option<i64>,
}

impl Trial {
    fn new(world: World, trouble: Trouble) -> Self {
        Self { world, trouble, wrongs: Vec::new(), complete_windows: 0, blocked_in: None }
    }

    fn run(dice: &mut Dice, kind: Kind, trouble: Trouble) -> Self {
        let mut trial = Self::new(World::draw(dice, kind, trouble), trouble);
        trial.play_innocents(dice);
        trial.play_flood(dice, Wrong::MissedAt20, 20, 4, 2_000);
        let worth = dice.pick(&[100, 100, 150, 250]);
        trial.blocked_in = trial.play_flood(dice, Wrong::MissedFrom100, worth, 4, 2_000);
        trial.play_flood(dice, Wrong::BurstMissed, worth, 3, 1_000);
        trial
    }

    fn near_a_fault(&self, dice: &mut Dice) -> i64 {
        self.world.faults.first().map_or(15_000, |fault| fault.at) + dice.roll(-3_000..4_000)
    }

    fn play_innocents(&mut self, dice: &mut Dice) {
        let begins = dice.roll(0..2) * self.near_a_fault(dice);
        let (rig, truth, twin) = self.play(dice, false, move |now| if now < begins { 0 } else { 200 });
        self.judge(Wrong::ThreeQuartersCross, &rig, &twin, 200.0 / 0.75, crossed_at);
        self.wrongs.extend(crossed_at(evidence(&rig), 200.0 / 0.899).map(|at| (Wrong::NineTenthsCross, at)));
        self.judge_windows(&rig, &truth);

        let worth = dice.pick(&[20, 48, 100]);
        let (rig, _, twin) = self.play(dice, true, move |_| worth * 3 / 4);
        self.judge(Wrong::RandomBlocked, &rig, &twin, worth as f64, blocked_at);
    }

    /// Also returns a way to the run's twin. Only an sFlow agent that stalls is granted one.
    fn play<V: Fn(i64) -> i64>(
        &self,
        dice: &mut Dice,
        is_random: bool,
        victim: V,
    ) -> (Rig, Vec<Truth>, impl Fn(&Rig) -> Option<Twin> + use<V>) {
        let (world, before) = (self.world.clone(), dice.clone());
        let stalls = world.only_stalls() && world.format() == Format::Sflow;
        let (rig, truth) = world.run(dice, is_random, &victim);
        (rig, truth, move |rig: &Rig| {
            stalls.then(|| world.twin(&mut before.clone(), is_random, &victim, rig))?
        })
    }

    fn judge_windows(&mut self, rig: &Rig, truth: &[Truth]) {
        let is_complete = |window: &i64| WINDOWS.contains(window) && rig.reasons(*window).is_empty();
        self.complete_windows = WINDOWS.filter(is_complete).count();
        let allowed = 150 + if self.world.format() == Format::NetflowV9 { 0 } else { self.world.timer };
        let places =
            rig.counted.iter().filter(|it| !it.is_rest).map(|it| (&truth[it.number], it.end / 1_000, it.at));
        // A thin stream sends more seldom than its timer allows.
        let mut sends = Vec::from_iter(truth.iter().map(|it| it.sent).filter(|sent| *sent < FIRST_FAULT));
        sends.sort_unstable();
        let pause = sends.windows(2).map(|pair| pair[1] - pair[0]).fold(self.world.timer, i64::max);
        for (&Truth { end: time, unshown, .. }, window, at) in places {
            let stated = rig.stated_precision(at, self.world.format(), pause);
            let exact = (allowed - STEADY + unshown).max(50 + stated);
            let off_from = |window: i64| (window * 1_000 - time).max(time - window * 1_000 - 999);
            let (off, own) = (off_from(window), time / 1_000);
            let is_wrong = |it: i64| {
                off > allowed.max(exact)
                    && is_complete(&it)
                    && off > (50 + rig.precisions[&it]).min(self.world.timer + 550)
            };
            // Its own window is right without it if it might have counted next door.
            let depth = off_from(own + (window - own).signum());
            let lacks = is_wrong(own) && depth > stated.max(50);
            if is_wrong(window) || lacks {
                return self.wrongs.push((Wrong::Window, time));
            }
        }
    }

    /// A block is the twin's only if the samples that have come by then prove that one's flood, against chance too.
    fn judge(
        &mut self,
        wrong: Wrong,
        rig: &Rig,
        twin: impl Fn(&Rig) -> Option<Twin>,
        worth: f64,
        found_at: fn(Vec<Evidence>, f64) -> Option<i64>,
    ) {
        let Some(at) = found_at(evidence(rig), worth) else { return };
        let owed =
            if self.trouble == Trouble::Starve { Twin::evidence } else { Twin::evidence_after_counters };
        let owed_at = twin(rig).and_then(|twin| blocked_at(owed(&twin), worth));
        let is_twins = owed_at
            .is_some_and(|owed| owed <= blocked_at(evidence(rig), worth).unwrap_or(at + 1_000))
            || is_owed(&rig.routers[0].sent, self.world.timer, at, worth);
        self.wrongs.push((if is_twins { Wrong::TwinBlocked } else { wrong }, at));
    }

    /// Plays so many `halves` of a limit. It must be blocked within three seconds of its records arriving.
    fn play_flood(
        &mut self,
        dice: &mut Dice,
        wrong: Wrong,
        worth: i64,
        halves: i64,
        length: i64,
    ) -> Option<i64> {
        let (from, usual) = (self.near_a_fault(dice), dice.pick(&[0, 0, 3]) * worth / 4);
        let flood = from..from + length + self.world.flow_ms;
        let victim = |now| if flood.contains(&now) { worth * halves / 2 } else { usual };
        let is_floods = |record: &&Truth| record.is_victims && flood.contains(&record.end);
        let again = &mut dice.clone();
        let (mut rig, mut truth) = self.world.run(dice, false, victim);
        // A starved router may need minutes to send them.
        if truth.iter().filter(is_floods).any(|record| record.sent == END) {
            let mut world = self.world.clone();
            world.until = 4 * END;
            (rig, truth) = world.run(again, false, victim);
        }
        let records = || truth.iter().filter(is_floods);
        let due = records().map(|record| record.arrived).max()? + 3_000;
        let at = blocked_at(evidence(&rig), worth as f64).filter(|at| *at <= due);
        self.wrongs.extend(at.is_none().then_some((wrong, from)));
        Some(at? - records().map(|record| record.sent).min()?)
    }

    fn breaks_a_promise(&self, wrong: Wrong) -> bool {
        let (is_steady, is_sflow) = (self.trouble == Trouble::None, self.world.format() == Format::Sflow);
        let keeps_its_times = match self.trouble {
            Trouble::None => true,
            Trouble::Delay => self.world.grain == 1,
            Trouble::Stall | Trouble::Drain | Trouble::Starve => !is_sflow,
            Trouble::Step | Trouble::Mixed => false,
        };
        let slack = if is_sflow { self.world.timer } else { 0 };
        match wrong {
            Wrong::ThreeQuartersCross | Wrong::RandomBlocked | Wrong::Window => true,
            Wrong::TwinBlocked => false,
            Wrong::NineTenthsCross => is_steady,
            Wrong::MissedAt20 => keeps_its_times && slack <= 300,
            Wrong::MissedFrom100 => keeps_its_times && slack <= 1_300,
            Wrong::BurstMissed => is_steady && slack <= 50,
        }
    }

    fn verdict(&self) -> Result<(), String> {
        let broken: Vec<_> = self.wrongs.iter().filter(|(wrong, _)| self.breaks_a_promise(*wrong)).collect();
        if broken.is_empty() { Ok(()) } else { Err(format!("{broken:?}: {:?}", self.world)) }
    }
}

#[test]
fn every_kind_of_exporter_keeps_the_promises_when_steady_and_in_stalls() {
    for_each_seed(0..200, |dice| {
        let (kind, trouble) =
            (dice.pick(&KINDS), dice.pick(&[Trouble::None, Trouble::Stall, Trouble::Drain]));
        Trial::run(dice, kind, trouble).verdict()
    });
}

pub(crate) fn check_in_any_trouble(dice: &mut Dice) -> Result<(), String> {
    let kinds =
        Vec::from_iter(KINDS.into_iter().filter(|kind| dice.format.is_none_or(|it| it == kind.format())));
    let (kind, mut trouble) = (dice.pick(&kinds), dice.pick(&TROUBLES));
    if dice.single.is_some() && matches!(trouble, Trouble::None | Trouble::Starve) {
        trouble = Trouble::Drain;
    }
    Trial::run(dice, kind, trouble).verdict()
}

#[test]
fn every_kind_of_exporter_keeps_the_promises_in_any_trouble() {
    for_each_seed(0..200, check_in_any_trouble);
}

pub(crate) fn check_agent(dice: &mut Dice) -> Result<(), String> {
    let (kind, trouble) = (dice.pick(&[Kind::Sflow, Kind::Turns]), dice.pick(&TROUBLES));
    Trial::run(dice, kind, trouble).verdict()
}

pub(crate) fn check_quiet_agents_delay(dice: &mut Dice) -> Result<(), String> {
    let mut trial = Trial::new(World::draw_quiet(dice), Trouble::Delay);
    trial.play_innocents(dice);
    trial.verdict()
}

pub(crate) fn check_starved(dice: &mut Dice) -> Result<(), String> {
    let kind = dice.pick(&[Kind::Sflow, Kind::Turns]);
    Trial::run(dice, kind, Trouble::Starve).verdict()
}

/// A twin excuses a block, but the tracker must still avoid nearly all of them.
#[test]
fn a_starved_agent_sends_the_same_as_its_twin_and_seldom_gets_that_ones_block() {
    let blocks = play_all(&Vec::from_iter(0..100), |seed| {
        let dice = &mut Dice::new(seed);
        let kind = dice.pick(&[Kind::Sflow, Kind::Turns]);
        let world = World::draw(dice, kind, Trouble::Starve);
        let (rig, _) = world.run(&mut dice.clone(), false, |_| 200);
        assert!(world.twin(dice, false, |_| 200, &rig).is_some(), "seed {seed}: {world:?}");
        crossed_at(evidence(&rig), 200.0 / 0.75).map(|_| seed)
    });
    assert!(blocks.iter().flatten().count() <= 3, "{:?}", Vec::from_iter(blocks.iter().flatten()));
}

/// Most have a path's delay, counters between slow turns, or an uptime in whole seconds.
#[test]
fn agents_that_long_runs_have_found_keep_the_promises() {
    let seeds = [
        105, 133, 638, 1_404, 1_442, 1_495, 1_753, 2_890, 3_325, 3_394, 4_395, 4_629, 6_559, 7_715, 9_317,
        9_456, 9_804, 10_342, 11_803, 12_157, 14_720, 14_864, 14_883, 16_359, 16_703, 19_274, 20_123, 21_634,
    ];
    for_each_seed(seeds.into_iter(), check_agent);
    for_each_seed([90_001_675, 90_002_298, 90_010_606].into_iter(), check_in_any_trouble);
}

#[test]
fn an_even_drain_that_does_not_show_blocks_nobody() {
    for_each_seed([90_004_049, 90_007_256].into_iter(), |dice| {
        let (kind, trouble) = (dice.pick(&KINDS), dice.pick(&TROUBLES));
        let mut trial = Trial::run(dice, kind, trouble);
        assert!(trial.wrongs.iter().all(|(wrong, _)| *wrong != Wrong::TwinBlocked));
        trial.wrongs.retain(|(wrong, _)| *wrong != Wrong::Window);
        trial.verdict()
    });
}

/// No twin excuses these.
#[test]
fn a_starved_agent_blocks_nobody_though_its_stall_has_seemed_over() {
    let check = |dice: &mut Dice, kind| {
        let trial = Trial::run(dice, kind, Trouble::Starve);
        let is_blocked = trial.wrongs.iter().any(|(wrong, _)| *wrong == Wrong::TwinBlocked);
        if is_blocked { Err(format!("{:?}: {:?}", trial.wrongs, trial.world)) } else { trial.verdict() }
    };
    let seeds = [
        35 << 24 | 5_492,
        50_000_147,
        52_000_262,
        52_000_663,
        52_000_588,
        52_000_876,
        52_002_462,
        60_000_808,
        60_001_056,
    ];
    for_each_seed(seeds.into_iter(), |dice| check(dice, Kind::Turns));
    for_each_seed([50_000_156].into_iter(), |dice| check(dice, Kind::Sflow));
}

/// Prints all that goes wrong, promised or not. The seeds that break a promise go to standard error.
#[test]
#[ignore = "a measurement"]
fn table() {
    println!("kind, trouble, {WRONGS:?}, broken promises, complete windows in percent, median time to block");
    let only = std::env::var("ONLY").unwrap_or_default();
    for (row, (kind, trouble)) in (1..).zip(KINDS.into_iter().flat_map(|kind| TROUBLES.map(|it| (kind, it))))
    {
        if !only.split(',').any(|start| format!("{kind:?}{trouble:?}").starts_with(start)) {
            continue;
        }
        let trials = play_all(&seeds(0..100), |seed| {
            let trial = Trial::run(&mut Dice::new(row << 24 | seed), kind, trouble);
            trial.verdict().unwrap_or_else(|why| eprintln!("{kind:?}{trouble:?} {seed}: {why}"));
            trial
        });
        let counts = WRONGS
            .map(|wrong| trials.iter().filter(|it| it.wrongs.iter().any(|(own, _)| *own == wrong)).count());
        let broken = trials.iter().filter(|trial| trial.verdict().is_err()).count();
        let complete = 100 * trials.iter().map(|trial| trial.complete_windows).sum::<usize>()
            / trials.len()
            / WINDOWS.count();
        let mut times: Vec<_> = trials.iter().filter_map(|trial| trial.blocked_in).collect();
        times.sort_unstable();
        println!(
            "{kind:?}, {trouble:?}, {counts:?}, {broken}, {complete}, {}",
            times.get(times.len() / 2).unwrap_or(&0)
        );
    }
}

#[test]
#[should_panic(expected = "(Window,")]
fn known_issue_a_hidden_backlog_of_a_prompt_agent_is_in_no_complete_window() {
    Trial::run(&mut Dice::new(52_000_690), Kind::Sflow, Trouble::Starve).verdict().unwrap();
}

#[test]
#[should_panic(expected = "MissedFrom100")]
fn known_issue_two_seconds_near_an_agents_stall_are_blocked() {
    for_each_seed(0..20, |dice| {
        let wrongs = Trial::run(dice, Kind::Sflow, Trouble::Drain).wrongs;
        let missed = wrongs.iter().find(|(wrong, _)| *wrong == Wrong::MissedFrom100);
        missed.map_or(Ok(()), |it| Err(format!("{it:?}")))
    });
}
