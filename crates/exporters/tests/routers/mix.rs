//! A router of a random kind, with random faults.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::Evidence;
use crate::rig::{FORMATS, Rig, noise};

/// Faults begin in here, and every one is over by `END`.
pub(crate) const FAULTS: Range<i64> = 8_000..20_000;
pub(crate) const END: i64 = 50_000;
/// How long a slower path stays so.
const SLOWER_FOR: i64 = 6_000;

pub(crate) struct Dice(pub(crate) i64);

impl Dice {
    pub(crate) fn roll(&mut self, range: Range<i64>) -> i64 {
        self.0 += 1;
        range.start + noise(self.0, range.end - range.start)
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.roll(0..choices.len() as i64) as usize]
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    /// The clock in its headers steps: the time of day for IPFIX, and the uptime for the others.
    Step { by: i64 },
    /// The path holds its datagrams, and then sends them on at `speed` percent.
    Queue { length: i64, speed: i64 },
    /// The path has been slow by this much since the first datagram, and drains at `speed` percent.
    DelayEnds { delay: i64, speed: i64 },
    /// It sends nothing, and then catches up under fresh headers at `speed` percent, in bursts `every` ms.
    Stall { length: i64, speed: i64, every: i64 },
    /// The path becomes slower, at once or by degrees, stays so, and drains at `speed` percent.
    Slower { delay: i64, is_gradual: bool, speed: i64 },
}

#[derive(Clone, Debug)]
pub(crate) struct Mix {
    pub(crate) format: Format,
    skew: i64,
    drift_ppm: i64,
    /// The pauses between its bursts are drawn from here.
    pub(crate) pauses: Range<i64>,
    pub(crate) lag: i64,
    pub(crate) disorder: i64,
    pub(crate) flow_ms: i64,
    stamps_at_export: bool,
    pub(crate) jitter: i64,
    /// Samples for other destinations every 5 ms, and for how long in each second they pause.
    others: usize,
    others_pause: i64,
    /// From then on, a flood on the other destinations adds this many.
    pub(crate) others_flood: Option<(i64, usize)>,
    pub(crate) faults: Vec<(i64, Fault)>,
}

impl Mix {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let format =
            dice.pick(&[FORMATS[0], FORMATS[1], Format::Ipfix, Format::Ipfix, Format::Sflow, Format::Sflow]);
        let is_sflow = format == Format::Sflow;
        // An sFlow sample's time is its datagram's, so rarer datagrams would not be evenly paced export.
        let timers: &[_] =
            if is_sflow { &[5, 10, 20, 50] } else { &[5, 20, 20, 100, 250, 340, 970, 1_000, 0] };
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
            others_flood: None,
            faults: Vec::new(),
        }
    }

    /// A steady exporter. In half of them the clock or the path moves, by so little that it stays steady.
    pub(crate) fn draw_steady(dice: &mut Dice) -> Self {
        let mut mix = Self::draw(dice);
        let (by, speed) = (dice.roll(10..100 - mix.jitter), dice.pick(&[125, 100_000]));
        let moves = [
            Fault::Step { by: dice.pick(&[-by, by]) },
            Fault::Queue { length: by, speed },
            Fault::DelayEnds { delay: by, speed },
            Fault::Slower { delay: by, is_gradual: false, speed },
        ];
        mix.faults.extend(dice.pick(&[true, false]).then(|| (dice.roll(FAULTS), dice.pick(&moves))));
        mix
    }

    /// One to three steps, queues, delays that end and stalls. A quarter have a slower path besides.
    pub(crate) fn draw_disturbed(dice: &mut Dice) -> Self {
        let mut mix = Self::draw(dice);
        let mut kinds: Vec<_> = (0..dice.roll(1..4)).map(|_| dice.roll(0..4)).collect();
        kinds.extend((dice.roll(0..4) == 0).then_some(4));
        for kind in kinds {
            let speed = dice.pick(&[125, 200, 400, 100_000]);
            let length = dice.pick(&[150, 300, 1_000, 3_000]) * dice.roll(60..100) / 100;
            let fault = match kind {
                0 => Fault::Step { by: dice.pick(&[-1, 1]) * dice.pick(&[length, length, 3_600_000]) },
                1 => Fault::Queue { length, speed },
                2 => Fault::DelayEnds { delay: length, speed },
                3 => Fault::Stall { length, speed, every: dice.pick(&[0, 0, 200, 500]) },
                _ => Fault::Slower { delay: length, is_gradual: dice.pick(&[false, true]), speed },
            };
            mix.faults.push((dice.roll(FAULTS), fault));
        }
        mix
    }

    /// Its faults delay its records and keep their times.
    pub(crate) fn draw_delayed(dice: &mut Dice) -> Self {
        let mut mix = Self::draw_disturbed(dice);
        let format = mix.format;
        mix.faults.retain(|(_, fault)| match fault {
            Fault::Queue { .. } | Fault::Slower { .. } => true,
            Fault::Stall { .. } => format != Format::Sflow,
            // A delay that was there from the first datagram is part of the clock, and its end is a step ahead.
            Fault::Step { .. } | Fault::DelayEnds { .. } => false,
        });
        mix
    }

    /// `rate` says how many of the victim's packets are sampled in a second.
    pub(crate) fn run(&self, dice: &mut Dice, rate: impl Fn(i64) -> i64) -> Run {
        let mut rig = Rig::with(self.format, |router| {
            (router.period, router.wall, router.drift_ppm) = (1, router.wall + self.skew, self.drift_ppm);
            (router.lag, router.disorder, router.flow_ms) = (self.lag, self.disorder, self.flow_ms);
            router.stamps_at_export = self.stamps_at_export;
        });
        let mix = self.clone();
        rig.network(move |sent| vec![mix.arrival(sent) - sent]);
        // While it catches up: its speed, how often it sends, and the hundred thousandths of a record that it may.
        let (mut throttle, mut allowance, mut caught_up) = (None, 0, Vec::new());
        let (mut next, mut last) = (rig.now, rig.now);
        for now in rig.now..END {
            let router = rig.router();
            router.per_second = Some(rate(now));
            router.others = if now % 1_000 < self.others_pause { 0 } else { self.others };
            router.others += self.others_flood.map_or(0, |(from, more)| if now < from { 0 } else { more });
            (router.sending, router.most_at_once) = (now >= next, usize::MAX);
            for (at, fault) in &self.faults {
                match *fault {
                    Fault::Step { by } if now == *at && self.format == Format::Ipfix => router.wall += by,
                    Fault::Step { by } if now == *at => router.uptime += by,
                    Fault::Stall { length, speed, every } if (*at..at + length).contains(&now) => {
                        (router.sending, throttle, allowance) = (false, Some((speed, every)), 0);
                    }
                    _ => {}
                }
            }
            if let Some((speed, every)) = throttle {
                allowance +=
                    Some(rate(now) + 200 * router.others as i64).filter(|all| *all > 0).unwrap_or(200)
                        * speed;
                router.sending &= now - last >= every && allowance >= 100_000;
                router.most_at_once = allowance as usize / 100_000;
            }
            let (is_sending, most, before) = (router.sending, router.most_at_once, router.exported.len());
            let sent = rig.run_to(now + 1).router().exported.len() - before;
            if is_sending {
                (next, last, allowance) = (now + dice.roll(self.pauses.clone()), now, allowance % 100_000);
                caught_up.extend(throttle.take_if(|_| sent < most).map(|_| next));
            }
        }
        let lasts = |&(at, fault): &(i64, Fault)| {
            let drained = |delay: i64, speed: i64| delay * speed / (speed - 100);
            let end = match fault {
                Fault::Step { .. } => at + 5_000,
                Fault::Queue { length, speed } => at + drained(length, speed),
                // The delay was part of the clock, and its end is a step ahead.
                Fault::DelayEnds { delay, speed } => at + drained(delay, speed) + 5_000,
                Fault::Slower { delay, speed, .. } => at + SLOWER_FOR + drained(delay, speed),
                // Where samples have no times, only the pace of the next second shows that a backlog has ended.
                Fault::Stall { .. } => {
                    caught_up.iter().copied().find(|end| *end > at).unwrap_or(END)
                        + if self.format == Format::Sflow { 1_000 } else { 0 }
                }
            };
            at..self.arrival(end)
        };
        Run { disturbances: self.faults.iter().map(lasts).collect(), rig, mix: self.clone() }
    }

    /// Whether a flood then sends the same bytes as an innocent backlog. An sFlow agent that stalls, while its uptime stands
    /// still, pauses and then sends more than usual. So does one whose path becomes slower just as a flood begins.
    pub(crate) fn hides_a_backlog(&self, flood: Range<i64>) -> bool {
        let is_near = |at: &i64| (flood.start - 1_000..flood.end).contains(at);
        self.format == Format::Sflow
            && self.faults.iter().any(|(at, fault)| {
                matches!(fault, Fault::Slower { delay: 101.., is_gradual: false, .. }) && is_near(at)
            })
    }

    pub(crate) fn arrival(&self, sent: i64) -> i64 {
        let passed = self.faults.iter().fold(sent, |time, (at, fault)| fault.passes(*at, time));
        passed + 1 + noise(sent, self.jitter)
    }
}

impl Fault {
    /// When a datagram that reaches this fault at `time` has passed it.
    fn passes(self, at: i64, time: i64) -> i64 {
        let drained = |at: i64, delay: i64, speed: i64| time.max(at + delay + (time - at) * 100 / speed);
        match self {
            Self::Queue { length, speed } if time >= at => drained(at, length, speed),
            Self::DelayEnds { delay, speed } if time >= at => drained(at, delay, speed),
            Self::DelayEnds { delay, .. } => time + delay,
            Self::Slower { delay, speed, .. } if time >= at + SLOWER_FOR => {
                drained(at + SLOWER_FOR, delay, speed)
            }
            Self::Slower { delay, is_gradual: true, .. } if time >= at => time + delay.min((time - at) / 2),
            Self::Slower { delay, .. } if time >= at => time + delay,
            _ => time,
        }
    }
}

pub(crate) struct Run {
    pub(crate) mix: Mix,
    pub(crate) rig: Rig,
    /// For each fault: from its start until its backlog has arrived, or until five seconds after a step.
    pub(crate) disturbances: Vec<Range<i64>>,
}

impl Run {
    /// A step beside another fault sends the same bytes as a delay that stays, and may be taken for one for this long.
    pub(crate) fn hidden_for(&self, fault: usize) -> i64 {
        let (at, Fault::Step { .. } | Fault::DelayEnds { .. }) = self.mix.faults[fault] else { return 0 };
        let mut others = self.disturbances.iter().enumerate().filter(|(other, _)| *other != fault);
        if others.any(|(_, other)| other.start < self.disturbances[fault].end && at < other.end + 2_000) {
            25_000
        } else {
            0
        }
    }
    /// The victim's samples in true time, as they arrived.
    pub(crate) fn truth(&self) -> Vec<Evidence> {
        let mut is_for_victim = vec![false; self.rig.truth.len()];
        self.rig.counted.iter().for_each(|flow| is_for_victim[flow.number] = flow.is_for_victim);
        let exported =
            self.rig.routers[0].exported.iter().filter(|(number, _)| is_for_victim[*number as usize]);
        let sample = |&(number, sent): &(u32, i64)| {
            let end = self.rig.truth[number as usize];
            Evidence { start: end - self.mix.flow_ms, end, at: self.mix.arrival(sent), packets: 1 }
        };
        exported.map(sample).collect()
    }
}
