//! Random mixes of faults. Steady traffic must never look like a flood, and a flood must show, and soon.
//!
//! `MIXES=FIRST..END` runs other seeds than the usual ones.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::blocked_at;
use crate::doubts::{check_all_count, check_doubts_are_partial};
use crate::rig::{FORMATS, Rig, noise};

/// Faults begin in here, and every one is over by `END`.
const FAULTS: Range<i64> = 8_000..20_000;
const END: i64 = 50_000;
/// In packets sampled every 5 ms.
const LIMIT: usize = 4;

struct Dice(i64);

impl Dice {
    fn roll(&mut self, range: Range<i64>) -> i64 {
        self.0 += 1;
        range.start + noise(self.0, range.end - range.start)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.roll(0..choices.len() as i64) as usize]
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Its time of day steps, or its uptime if that is the only clock.
    Step { by: i64 },
    /// The path holds its datagrams, and then sends them on at `speed` percent.
    Queue { length: i64, speed: i64 },
    /// The path has been slow by this much since the first datagram, and drains at `speed` percent.
    DelayEnds { delay: i64, speed: i64 },
    /// It sends nothing, and then catches up under fresh headers at `speed` percent, in bursts `every` ms.
    Stall { length: i64, speed: i64, every: i64 },
}

#[derive(Clone, Debug)]
struct Mix {
    format: Format,
    skew: i64,
    drift_ppm: i64,
    /// The pauses between its bursts are drawn from here.
    pauses: Range<i64>,
    lag: i64,
    disorder: i64,
    flow_ms: i64,
    stamps_at_export: bool,
    jitter: i64,
    /// sFlow: samples for other destinations, and for how long in each second they pause.
    others: usize,
    others_pause: i64,
    faults: Vec<(i64, Fault)>,
}

impl Mix {
    fn draw(dice: &mut Dice) -> Self {
        let format =
            dice.pick(&[FORMATS[0], FORMATS[1], Format::Ipfix, Format::Ipfix, Format::Sflow, Format::Sflow]);
        let is_sflow = format == Format::Sflow;
        // An sFlow sample's time is its datagram's, so rarer datagrams would not be steady traffic.
        let timers: &[_] = if is_sflow { &[5, 10, 20, 50] } else { &[5, 20, 20, 100, 250, 340, 1_000, 0] };
        let pauses =
            Some(dice.pick(timers)).filter(|timer| *timer > 0).map_or(100..340, |timer| timer..timer + 1);
        let mut cache = |choices: &[i64]| if is_sflow { 0 } else { dice.pick(choices) };
        let (lag, disorder, flow_ms) =
            (cache(&[0, 0, 700]), cache(&[0, 0, 300, 1_000]), cache(&[0, 0, 1_000]));
        let others = if is_sflow { dice.pick(&[0, 3, 13]) } else { 0 };
        Self {
            format,
            skew: dice.roll(-2_000..2_000),
            drift_ppm: dice.pick(&[0, -200, 200]),
            pauses,
            lag,
            disorder,
            flow_ms,
            stamps_at_export: format == Format::Ipfix && dice.pick(&[false, true]),
            jitter: dice.pick(&[1, 1, 15]),
            others,
            others_pause: if others > 0 { dice.pick(&[0, 110, 300]) } else { 0 },
            faults: Vec::new(),
        }
    }

    /// Its faults keep the times of a one-second burst.
    fn draw_delayed(dice: &mut Dice) -> Self {
        let mut mix = Self::draw(dice);
        // One-second flows would spread the burst over two seconds.
        mix.flow_ms = 0;
        let faults = (0..dice.roll(0..4)).map(|_| (dice.roll(FAULTS), mix.draw_fault(dice)));
        let keeps_times = |(_, fault): &(i64, Fault)| match fault {
            Fault::Queue { .. } => true,
            Fault::Stall { .. } => mix.format != Format::Sflow,
            Fault::Step { .. } | Fault::DelayEnds { .. } => false,
        };
        mix.faults = faults.filter(keeps_times).collect();
        mix
    }

    fn draw_fault(&self, dice: &mut Dice) -> Fault {
        let speed = dice.pick(&[125, 200, 400, 100_000]);
        let length = dice.pick(&[150, 300, 1_000, 3_000]) * dice.roll(60..100) / 100;
        match dice.roll(0..4) {
            0 => Fault::Step { by: dice.pick(&[-1, 1]) * dice.pick(&[length, length, 3_600_000]) },
            1 => Fault::Queue { length, speed },
            2 => Fault::DelayEnds { delay: length, speed },
            _ => {
                // An agent with one destination that drains for long at over 2.2 times its rate is a flood to anybody.
                let is_flood = self.format == Format::Sflow && self.others == 0 && speed == 400;
                let every = dice.pick(&[0, 0, 200, 500]);
                Fault::Stall { length, speed: if is_flood { 200 } else { speed }, every }
            }
        }
    }

    /// `packets` says how many the victim has sampled every 5 ms.
    fn run(&self, dice: &mut Dice, packets: impl Fn(i64) -> usize) -> Rig {
        let mut rig = Rig::with(self.format, |router| {
            (router.period, router.wall, router.drift_ppm) = (1, router.wall + self.skew, self.drift_ppm);
            (router.lag, router.disorder, router.flow_ms) = (self.lag, self.disorder, self.flow_ms);
            router.stamps_at_export = self.stamps_at_export;
        });
        let mix = self.clone();
        rig.network(move |sent| vec![mix.arrival(sent) - sent]);
        // While it catches up: its speed, how often it sends, and the five hundredths of a record that it may.
        let (mut throttle, mut allowance) = (None, 0);
        let (mut next, mut last) = (rig.now, rig.now);
        for now in rig.now..END {
            let router = rig.router();
            router.packets = packets(now);
            router.others = if now % 1_000 < self.others_pause { 0 } else { self.others };
            (router.sending, router.most_at_once) = (now >= next, usize::MAX);
            for (at, fault) in &self.faults {
                match *fault {
                    Fault::Step { by } if now == *at && self.format == Format::Sflow => router.uptime += by,
                    Fault::Step { by } if now == *at => router.wall += by,
                    Fault::Stall { length, speed, every } if (*at..at + length).contains(&now) => {
                        (router.sending, throttle, allowance) = (false, Some((speed, every)), 0);
                    }
                    _ => {}
                }
            }
            if let Some((speed, every)) = throttle {
                allowance += (router.packets + self.others).max(1) as i64 * speed;
                router.sending &= now - last >= every && allowance >= 500;
                router.most_at_once = allowance as usize / 500;
            }
            let (is_sending, most, before) = (router.sending, router.most_at_once, router.exported.len());
            let sent = rig.run_to(now + 1).router().exported.len() - before;
            if is_sending {
                (next, last, allowance) = (now + dice.roll(self.pauses.clone()), now, allowance % 500);
                throttle = throttle.filter(|_| sent == most);
            }
        }
        rig
    }

    fn arrival(&self, sent: i64) -> i64 {
        let passed = self.faults.iter().fold(sent, |time, (at, fault)| fault.passes(*at, time));
        passed + 1 + noise(sent, self.jitter)
    }

    /// How long after the records of `flood` had arrived some span held evidence of over [`LIMIT`].
    fn time_to_prove(&self, rig: &mut Rig, flood: Range<i64>) -> Option<i64> {
        let exported = rig.routers[0].exported.iter();
        let of_flood = exported.filter(|(number, _)| flood.contains(&rig.truth[*number as usize]));
        let arrived = of_flood.map(|(_, sent)| self.arrival(*sent)).max()?;
        rig.counted.retain(|flow| flow.is_for_victim);
        let mut proved = None;
        for wait in [3_000, 2_500, 1_000, 100] {
            rig.counted.retain(|flow| flow.at <= arrived + wait);
            if !rig.counted.is_empty() && rig.fullest_span().0 > LIMIT as f64 {
                proved = Some(wait);
            }
        }
        proved
    }
}

impl Fault {
    /// When a datagram that reaches this fault at `time` has passed it.
    fn passes(self, at: i64, time: i64) -> i64 {
        let drained = |delay: i64, speed: i64| time.max(at + delay + (time - at) * 100 / speed);
        match self {
            Self::Queue { length, speed } if time >= at => drained(length, speed),
            Self::DelayEnds { delay, speed } if time >= at => drained(delay, speed),
            Self::DelayEnds { delay, .. } => time + delay,
            _ => time,
        }
    }
}

/// Checks every seed, and then names all that failed.
fn for_each_seed(usual: impl IntoIterator<Item = i64>, check: impl Fn(&mut Dice) -> Result<(), String>) {
    let asked: Option<Vec<_>> = std::env::var("MIXES").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("MIXES is FIRST..END");
        (first.parse::<i64>().unwrap()..end.parse().unwrap()).collect()
    });
    let failure = |seed| check(&mut Dice(seed << 32)).err().map(|why| format!("seed {seed}: {why}"));
    let failures: Vec<_> = asked.unwrap_or(Vec::from_iter(usual)).into_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn no_mix_of_faults_lifts_steady_traffic_from_nine_tenths_of_a_limit_over_it() {
    // A step back while the chart lags: flows that began before it, and flows that ended before it.
    // The last two are long steps that a silence hides from the header.
    for_each_seed((0..400).chain([400_144, 401_482, 408_606, 415_350, 408_827, 700_562]), |dice| {
        let mut mix = Mix::draw(dice);
        mix.faults = (0..dice.roll(1..4)).map(|_| (dice.roll(FAULTS), mix.draw_fault(dice))).collect();
        let mut rig = mix.run(dice, |_| 1);
        rig.counted.retain(|flow| flow.is_for_victim);
        let (fullest, at) = rig.fullest_span();
        if fullest * 0.9 > 1.0 { Err(format!("{fullest:.3} times at {at}: {mix:?}")) } else { Ok(()) }
    });
}

#[test]
fn a_burst_at_five_fourths_of_a_limit_shows_through_any_mix_of_delays() {
    // Two empty messages change places across a tick, in a delay. An idle router's first flows pin its clock.
    // A burst and a delay look like a step, but no flow recedes.
    for_each_seed((0..200).chain([404_036, 500_287, 604_149, 604_508]), |dice| {
        let mix = Mix::draw_delayed(dice);
        let (from, usual) = (dice.roll(2_000..FAULTS.end), dice.pick(&[0, 1, 3]));
        let burst = from..from + 1_000;
        let mut rig = mix.run(dice, |now| if burst.contains(&now) { LIMIT * 5 / 4 } else { usual });
        // Only a whole-second clock ever holds records.
        let most = if mix.format == Format::Ipfix { 2_500 } else { 100 };
        match mix.time_to_prove(&mut rig, burst) {
            Some(wait) if wait <= most => Ok(()),
            wait => Err(format!("{wait:?} ms for a burst at {from} over {usual}: {mix:?}")),
        }
    });
}

#[test]
fn a_flood_at_twice_a_limit_shows_in_time_through_any_mix_of_faults() {
    for_each_seed(0..200, |dice| {
        let mut mix = Mix::draw(dice);
        mix.faults = (0..dice.roll(1..4)).map(|_| (dice.roll(FAULTS), mix.draw_fault(dice))).collect();
        let (from, usual) = (mix.faults[0].0 + dice.roll(-1_000..4_000), dice.pick(&[0, 1, 3]));
        let mut rig = mix.run(dice, |now| if now >= from { 2 * LIMIT } else { usual });
        let failure = || format!("a flood from {from} over {usual}: {mix:?}");
        mix.time_to_prove(&mut rig, from..from + 1_000).map(drop).ok_or_else(failure)
    });
}

#[test]
fn with_no_fault_no_clock_is_taken_to_step_and_every_record_counts_where_it_is() {
    // The latest flow is behind by chance for over a second.
    for_each_seed((0..200).chain([400_104, 400_141, 401_850]), |dice| {
        let mix = Mix::draw(dice);
        let rig = mix.run(dice, |_| 1);
        let counters = rig.health().counters;
        let is_whole = rig.counted.iter().all(|flow| flow.is_evidence) && counters.unusable == 0;
        // A clock that its bursts do not pin has tests of its own.
        let is_partial =
            |window: &i64| rig.reasons(*window).iter().any(|why| !why.contains("not known closely"));
        let partial: Vec<_> = (7..END / 1_000 - 6).filter(is_partial).collect();
        if is_whole && counters.clock_steps == 0 && partial.is_empty() {
            Ok(())
        } else {
            Err(format!(
                "{} steps, {} left out, {partial:?} partial: {mix:?}",
                counters.clock_steps, counters.unusable
            ))
        }
    });
}

#[test]
fn faults_never_lose_a_flow_or_put_one_without_a_place_in_a_complete_window() {
    for_each_seed(0..400, |dice| {
        let mut mix = Mix::draw(dice);
        if mix.format == Format::Sflow {
            return Ok(());
        }
        mix.faults = (0..dice.roll(1..4)).map(|_| (dice.roll(FAULTS), mix.draw_fault(dice))).collect();
        let rig = mix.run(dice, |_| 1);
        let doubtful = rig.counted.iter().filter(|flow| !flow.is_evidence).count();
        if doubtful * 3 > rig.counted.len() {
            return Err(format!("{doubtful} flows are no evidence: {mix:?}"));
        }
        // IPFIX flows that recede may only be late, so they keep their places although they are no evidence.
        // Their windows can then be complete and wrong, which is a known gap in docs/guarantees.md.
        let steps = mix.faults.iter().any(|(_, fault)| matches!(fault, Fault::Step { .. }));
        let may_recede = mix.format == Format::Ipfix && (steps || mix.disorder > 0);
        let partial = if may_recede { Ok(()) } else { check_doubts_are_partial(&rig) };
        check_all_count(&rig).and(partial).map_err(|why| format!("{why}: {mix:?}"))
    });
}

#[test]
fn the_detector_blocks_no_steady_traffic_just_under_nine_tenths_of_a_limit() {
    // Three steps that nothing shows, two just after another, and one just before a burst.
    for_each_seed((0..100).chain([400_012, 407_735, 412_123, 416_639, 502_361, 600_783]), |dice| {
        let mut mix = Mix::draw(dice);
        mix.faults = (0..dice.roll(1..4)).map(|_| (dice.roll(FAULTS), mix.draw_fault(dice))).collect();
        let mut rig = mix.run(dice, |_| 1);
        rig.counted.retain(|flow| flow.is_for_victim);
        let failure = |at| format!("{:.3} times, blocked at {at}: {mix:?}", rig.fullest_span().0);
        blocked_at(&rig, 222.3).map_or(Ok(()), |at| Err(failure(at)))
    });
}

#[test]
fn the_detector_blocks_a_burst_at_five_fourths_over_traffic_that_was_near_the_limit() {
    for_each_seed(0..100, |dice| {
        let mix = Mix::draw_delayed(dice);
        let from = dice.roll(2_000..FAULTS.end);
        let rig = mix.run(dice, |now| if (from..from + 1_000).contains(&now) { 10 } else { 7 });
        match blocked_at(&rig, 1_600.0) {
            Some(at) if at > from => Ok(()),
            at => Err(format!("blocked at {at:?} for a burst at {from}: {mix:?}")),
        }
    });
}
