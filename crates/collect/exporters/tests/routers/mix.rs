//! A router of a random kind, with random faults.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::Evidence;
use crate::rig::{FORMATS, Rig, noise};
use crate::unshown::{Allowance, DRIFT, Sent, steady_twin, unshown_steps};

/// Faults begin in here, and every one is over by `END`.
pub(crate) const FAULTS: Range<i64> = 8_000..20_000;
pub(crate) const END: i64 = 50_000;
/// How long a slower path stays so.
const SLOWER_FOR: i64 = 6_000;
/// A step is followed within this long.
pub(crate) const FOLLOWED_IN: i64 = 5_000;
/// An exporter is steady while its clock and its arrivals keep their distance to within this.
pub(crate) const STEADY: i64 = 100;

/// Whole seconds may hide a step back of under two. Nothing is promised if that is over 0.6 s, so such a step is shortened.
pub(crate) fn shown_or_short(step: i64) -> i64 {
    if (-2_000..-600).contains(&step) { step * 3 / 10 } else { step }
}

#[derive(Clone)]
pub(crate) struct Dice {
    rolls: i64,
    /// Every mix is of this format, whichever was drawn.
    pub(crate) format: Option<Format>,
    /// Every disturbed mix has one fault more, and each begins soon after the one before, or after its slower path ends.
    pub(crate) is_close: bool,
    /// An sFlow agent's uptime stands still in each of its stalls.
    pub(crate) is_frozen: bool,
    /// Every disturbed mix has one stall, and no other fault.
    pub(crate) only_stalls: bool,
    /// Only the fault in this place is kept, and it is one in which nothing may ever be blocked falsely.
    pub(crate) single: Option<usize>,
}

impl Dice {
    pub(crate) fn new(seed: i64) -> Self {
        Self {
            rolls: seed << 32,
            format: None,
            is_close: false,
            is_frozen: false,
            only_stalls: false,
            single: None,
        }
    }

    /// See [`Self::single`].
    pub(crate) fn with_only(&self, place: usize) -> Self {
        Self { single: Some(place), ..self.clone() }
    }

    pub(crate) fn roll(&mut self, range: Range<i64>) -> i64 {
        self.rolls += 1;
        range.start + noise(self.rolls, range.end - range.start)
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.roll(0..choices.len() as i64) as usize]
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    /// The clock in its headers steps: the time of day for IPFIX, and the uptime for the others.
    Step { by: i64 },
    /// The time of day steps in a NetFlow router, whose flows are stamped by its uptime.
    DayStep { by: i64 },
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
    pub(crate) stamps_at_export: bool,
    pub(crate) jitter: i64,
    /// Samples for other destinations every 5 ms, and for how long in each second they pause.
    pub(crate) others: usize,
    pub(crate) others_pause: i64,
    /// From then on, a flood on the other destinations adds this many.
    pub(crate) others_flood: Option<(i64, usize)>,
    pub(crate) faults: Vec<(i64, Fault)>,
    /// Its faults are too small to be disturbances.
    pub(crate) is_steady: bool,
}

impl Mix {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let format =
            dice.pick(&[FORMATS[0], FORMATS[1], Format::Ipfix, Format::Ipfix, Format::Sflow, Format::Sflow]);
        let format = dice.format.unwrap_or(format);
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
            is_steady: false,
        }
    }

    /// A steady exporter. In half of them the clock or the path moves, by so little that it stays steady.
    pub(crate) fn draw_steady(dice: &mut Dice) -> Self {
        let mut mix = Self { is_steady: true, ..Self::draw(dice) };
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
        let mut kinds: Vec<_> =
            (0..dice.roll(1..4) + i64::from(dice.is_close)).map(|_| dice.roll(0..4)).collect();
        kinds.extend((dice.roll(0..4) == 0).then_some(4));
        kinds.extend(dice.only_stalls.then_some(3).filter(|stall| !kinds.contains(stall)));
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
        if dice.is_close {
            mix.bring_faults_together(dice);
        }
        if dice.only_stalls {
            mix.faults.retain(|(_, fault)| matches!(fault, Fault::Stall { .. }));
            mix.faults.truncate(1);
        }
        if dice.is_frozen && mix.format == Format::Sflow {
            let step = |&(at, fault): &(i64, Fault)| match fault {
                Fault::Stall { length, .. } => Some((at, Fault::Step { by: -length })),
                _ => None,
            };
            mix.faults.extend(Vec::from_iter(mix.faults.iter().filter_map(step)));
        }
        // Dice of its own leave the rest of each seed as the journal knows it.
        let mut dice = Dice { rolls: !dice.rolls, ..*dice };
        if matches!(mix.format, Format::NetflowV5 | Format::NetflowV9) && dice.roll(0..3) == 0 {
            let by = dice.pick(&[-1, 1]) * dice.pick(&[150, 300, 1_000, 3_000, 3_600_000]);
            mix.faults.push((dice.roll(FAULTS), Fault::DayStep { by }));
        }
        if let Some(place) = dice.single {
            mix.faults = vec![mix.faults[place % mix.faults.len()]];
            if let (Format::Ipfix, Fault::Step { by }) = (mix.format, &mut mix.faults[0].1) {
                *by = shown_or_short(*by);
            }
        }
        mix
    }

    fn bring_faults_together(&mut self, dice: &mut Dice) {
        let mut next = FAULTS.start + dice.roll(0..3_000);
        for (at, fault) in self.faults.iter_mut().rev() {
            let lasts = if matches!(fault, Fault::Slower { .. }) { dice.pick(&[0, SLOWER_FOR]) } else { 0 };
            let longest = dice.pick(&[300, 1_000, 3_000]);
            (*at, next) = (next, next + lasts + dice.roll(1..longest));
        }
    }

    /// Its faults delay its records and keep their times.
    pub(crate) fn draw_delayed(dice: &mut Dice) -> Self {
        let mut mix = Self::draw_disturbed(dice);
        let format = mix.format;
        mix.faults.retain(|(_, fault)| match fault {
            Fault::Queue { .. } | Fault::Slower { .. } => true,
            Fault::Stall { .. } => format != Format::Sflow,
            // A delay that was there from the first datagram is part of the clock, and its end is a step ahead.
            Fault::Step { .. } | Fault::DayStep { .. } | Fault::DelayEnds { .. } => false,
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
        let (mut next, mut last, mut sends) = (rig.now, rig.now, Vec::new());
        for now in rig.now..END {
            if now % 250 == 0 {
                rig.ask_precision();
            }
            let router = rig.router();
            router.per_second = Some(rate(now));
            router.others = if now % 1_000 < self.others_pause { 0 } else { self.others };
            router.others += self.others_flood.map_or(0, |(from, more)| if now < from { 0 } else { more });
            (router.sending, router.most_at_once) = (now >= next, usize::MAX);
            for (at, fault) in &self.faults {
                match *fault {
                    Fault::Step { by } if now == *at && self.format == Format::Ipfix => router.wall += by,
                    Fault::Step { by } if now == *at => router.uptime += by,
                    Fault::DayStep { by } if now == *at => router.wall += by,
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
                sends.push(self.describe(&rig, now, before, &sends));
                (next, last, allowance) = (now + dice.roll(self.pauses.clone()), now, allowance % 100_000);
                caught_up.extend(throttle.take_if(|_| sent < most).map(|_| next));
            }
        }
        rig.router().sent.iter_mut().for_each(|it| it.arrived = self.arrival(it.arrived));
        let lasts = |&(at, fault): &(i64, Fault)| {
            let drained = |delay: i64, speed: i64| delay * speed / (speed - 100);
            let end = match fault {
                Fault::Step { .. } | Fault::DayStep { .. } => at + FOLLOWED_IN,
                Fault::Queue { length, speed } => at + drained(length, speed),
                // The delay was part of the clock, and its end is a step ahead.
                Fault::DelayEnds { delay, speed } => at + drained(delay, speed) + FOLLOWED_IN,
                Fault::Slower { delay, speed, .. } => at + SLOWER_FOR + drained(delay, speed),
                Fault::Stall { length, .. } => {
                    caught_up.iter().copied().find(|end| *end > at + length).unwrap_or(END)
                }
            };
            at..self.arrival(end)
        };
        Run { disturbances: self.faults.iter().map(lasts).collect(), sends, rig, mix: self.clone() }
    }

    fn steps(&self) -> impl Iterator<Item = (i64, i64)> {
        self.faults
            .iter()
            .filter_map(|&(at, fault)| if let Fault::Step { by } = fault { Some((at, by)) } else { None })
    }

    /// What it has sent `now`, when it had exported so many records `before`.
    fn describe(&self, rig: &Rig, now: i64, before: usize, earlier: &[Sent]) -> Sent {
        let router = &rig.routers[0];
        let ends = || router.exported[before..].iter().map(|(number, _)| rig.truth[*number as usize]);
        let mut sent = Sent {
            at: now,
            delay: self.arrival(now) - now,
            stepped: self.steps().filter(|(at, _)| *at <= now).map(|(_, by)| by).sum(),
            unsaid: (0, 0),
            oldest: ends().min().unwrap_or(now) - self.flow_ms,
        };
        if self.format == Format::Ipfix {
            sent.round_down(router.clocks(now).0, ends().max().map(|end| now - end), earlier);
        }
        sent
    }

    /// How long a record may be on its way from its first packet to a datagram.
    pub(crate) fn reach(&self) -> i64 {
        self.lag + self.disorder + self.flow_ms + self.pauses.end
    }

    /// By how much the clock and the arrivals can part without that showing. Jitter blurs it, and whole seconds add a pause.
    pub(crate) fn unseen(&self) -> i64 {
        STEADY + self.jitter + DRIFT + if self.format == Format::Ipfix { self.pauses.end } else { 0 }
    }

    /// Whether its headers have whole seconds, and come too seldom to show the tick within 50 ms.
    pub(crate) fn is_coarse(&self) -> bool {
        self.format == Format::Ipfix && self.pauses.end > 51
    }

    /// Whether a path that becomes slower sends the same bytes as a step back, so that its end is a step ahead. Irregular
    /// pauses hide that it made a pause, and whole seconds that it grew by degrees.
    fn passes_for_a_step(&self, delay: i64, is_gradual: bool) -> bool {
        let growth =
            if is_gradual && self.format == Format::Ipfix { self.pauses.end + self.disorder } else { 0 };
        delay <= self.unseen() + growth + self.pauses.end - self.pauses.start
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
    sends: Vec<Sent>,
}

impl Run {
    /// The disturbance of a fault, as far as windows go. A step cannot be measured while a delay changes, so its five
    /// seconds run from the end of the faults that it meets.
    pub(crate) fn unsettled(&self, fault: usize) -> Range<i64> {
        let own = self.disturbances[fault].clone();
        if matches!(self.mix.faults[fault].1, Fault::Slower { delay, is_gradual, .. } if self.mix.passes_for_a_step(delay, is_gradual))
        {
            return own.start..own.end + FOLLOWED_IN;
        }
        if !matches!(self.mix.faults[fault].1, Fault::Step { .. } | Fault::DelayEnds { .. }) {
            return own;
        }
        let delays = self
            .disturbances
            .iter()
            .zip(&self.mix.faults)
            .enumerate()
            .filter(|(other, (span, _))| *other != fault && span.start < own.end && own.start < span.end);
        let end = delays.map(|(_, (span, (_, kind)))| match kind {
            Fault::Step { .. } | Fault::DayStep { .. } | Fault::DelayEnds { .. } => span.end,
            _ => span.end + FOLLOWED_IN,
        });
        own.start..end.fold(own.end, i64::max)
    }

    /// The longest pause between its datagrams while it runs.
    fn longest_pause(&self) -> i64 {
        let every =
            |(_, fault): &(i64, Fault)| if let Fault::Stall { every, .. } = fault { *every } else { 0 };
        self.mix.faults.iter().map(every).fold(self.mix.pauses.end, i64::max)
    }

    /// See [`unshown_steps`]. A router that sends often has made them up 15 s after its last disturbance.
    pub(crate) fn unshown_steps(&self) -> Vec<Allowance> {
        let ticks = if self.mix.format == Format::Ipfix { 2 * self.longest_pause() } else { 0 };
        let calm = self.disturbances.iter().map(|span| span.end).max().unwrap_or(0);
        let made_up = if self.mix.is_coarse() { END } else { calm + 3 * FOLLOWED_IN };
        let steps =
            unshown_steps(&self.sends, &Vec::from_iter(self.mix.steps()), STEADY + self.mix.jitter + ticks)
                .into_iter();
        steps
            .filter(|_| !self.mix.is_steady)
            .map(|(time, size)| (time.start..time.end.min(made_up), size))
            .collect()
    }

    /// Whether a [`steady_twin`]'s flow passed within `exact` of where the one from `time` was `placed`.
    pub(crate) fn is_twins_place(
        &self,
        time: i64,
        placed: i64,
        exact: i64,
        window: i64,
        settled: i64,
    ) -> bool {
        let stepped = self.mix.steps().filter(|(at, _)| *at <= time).map(|(_, by)| by).sum();
        self.mix.format != Format::Sflow
            && steady_twin(&self.sends, (time, stepped), window, settled)
                .is_some_and(|errors| (errors.start - exact..errors.end + exact).contains(&(placed - time)))
    }

    /// While an sFlow agent drains a stall, it may be behind by so much without that showing. It then sends the same as one
    /// that has caught up and takes slower turns, or whose other traffic has paused at another time.
    pub(crate) fn unshown_backlogs(&self) -> Vec<Allowance> {
        let turns = Some(self.longest_pause()).filter(|pause| *pause > self.mix.pauses.end).unwrap_or(0);
        let hidden = |(span, (_, fault)): (&Range<i64>, &(i64, Fault))| match fault {
            Fault::Stall { .. } if self.mix.format == Format::Sflow => {
                Some((span.start - self.mix.pauses.end..span.end, self.mix.others_pause.max(turns)))
            }
            _ => None,
        };
        self.disturbances.iter().zip(&self.mix.faults).filter_map(hidden).collect()
    }

    /// See [`Rig::stated_precision`].
    pub(crate) fn stated_precision(&self, at: i64) -> i64 {
        self.rig.stated_precision(at, self.mix.format, self.longest_pause())
    }

    /// Whether a step back that no header shows moves flows that are stamped as they leave. They then send the same bytes
    /// as records that are later than ever.
    pub(crate) fn passes_for_late_records(&self) -> bool {
        self.mix.stamps_at_export
            && self.mix.faults.iter().any(|&(at, fault)| {
                let (before, after) = self.sends_around(at);
                matches!(fault, Fault::Step { by: by @ ..0 } if -by < 1_000 + after - before)
            })
    }

    /// The datagrams on either side of a moment.
    fn sends_around(&self, at: i64) -> (i64, i64) {
        let next = self.sends.partition_point(|sent| sent.at < at);
        (self.sends[next - 1].at, self.sends.get(next).map_or(END, |sent| sent.at))
    }

    /// Whether a fault is a step back that sends the same bytes as a delay that stays: no header runs backwards, and
    /// another fault gives the pause in which the delay would have grown.
    pub(crate) fn passes_for_a_delay(&self, fault: usize) -> bool {
        let (at, Fault::Step { by: by @ ..0 }) = self.mix.faults[fault] else { return false };
        let (before, after) = self.sends_around(at);
        let blur = if self.mix.format == Format::Ipfix { self.mix.disorder } else { 0 };
        let meets_a_delay = self.disturbances.iter().zip(&self.mix.faults).any(|(span, (_, kind))| {
            !matches!(kind, Fault::Step { .. } | Fault::DayStep { .. })
                && span.start < at + FOLLOWED_IN
                && at < span.end
        });
        meets_a_delay && -by <= after - before + blur
    }

    /// Whether the datagrams on either side of a moment keep the distance between clock and arrival, as they do when
    /// faults cancel one another.
    pub(crate) fn keeps_distance_at(&self, at: i64) -> bool {
        let (before, after) = self.sends_around(at);
        let steps = self.mix.faults.iter().map(|(at, fault)| match fault {
            Fault::Step { by } if (before + 1..=after).contains(at) => *by,
            _ => 0,
        });
        let delay = |sent| self.mix.arrival(sent) - sent;
        (delay(after) - delay(before) - steps.sum::<i64>()).abs() <= self.mix.unseen()
    }

    /// An sFlow path that becomes slower near a flood's start sends the same bytes as an agent that stalls while its
    /// uptime stands still. These are the victim's samples read that way: spread evenly from the silence to `flood`'s end.
    pub(crate) fn read_as_a_backlog(&self, flood: Range<i64>) -> Option<Vec<Evidence>> {
        let is_near =
            |at: i64| self.mix.format == Format::Sflow && (flood.start - 1_000..flood.end).contains(&at);
        let (silence, delay) = self.mix.faults.iter().find_map(|&(at, fault)| match fault {
            Fault::Slower { delay, is_gradual: false, .. } if delay > STEADY && is_near(at) => {
                Some((at, delay))
            }
            _ => None,
        })?;
        let (mut samples, end) = (self.truth(), flood.end + delay);
        for sample in samples.iter_mut().filter(|sample| sample.end >= silence) {
            let stamp = sample.end + delay;
            (sample.start, sample.end, sample.at) =
                if sample.end < flood.end { (silence, end, end) } else { (stamp, stamp, stamp) };
        }
        Some(samples)
    }

    /// The victim's samples in true time, as they arrived.
    pub(crate) fn truth(&self) -> Vec<Evidence> {
        let mut is_for_victim = vec![false; self.rig.truth.len()];
        self.rig.counted.iter().for_each(|flow| is_for_victim[flow.number] = flow.is_for_victim);
        let exported =
            self.rig.routers[0].exported.iter().filter(|(number, _)| is_for_victim[*number as usize]);
        let sample = |&(number, sent): &(u32, i64)| {
            let end = self.rig.truth[number as usize];
            Evidence::exact(end - self.mix.flow_ms, end, self.mix.arrival(sent), 1)
        };
        exported.map(sample).collect()
    }
}
