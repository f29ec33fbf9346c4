//! An exporter of a chosen kind, with random faults of a chosen kind, among other traffic that swings.
//!
//! Unlike a [`Mix`](crate::mix::Mix), it has sFlow in slow turns, counters between them, and agents whose top speed is fixed.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_flow::Format;

use crate::hidden::Twin;
use crate::mix::{Dice, END, STEADY, shown_or_short};
use crate::rig::{Rig, Router};
use crate::unshown::{Sent, unshown_steps};
use crate::wire::{Head, Item};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    V9,
    Ipfix,
    /// It has a timer of 250 ms or more, and no flow that has only just ended.
    SeldomIpfix,
    Sflow,
    /// sFlow on a slow timer, and perhaps whenever a buffer is full, as pmacct sends it.
    Turns,
}

impl Kind {
    pub(crate) fn format(self) -> Format {
        match self {
            Self::V9 => Format::NetflowV9,
            Self::Ipfix | Self::SeldomIpfix => Format::Ipfix,
            Self::Sflow | Self::Turns => Format::Sflow,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Trouble {
    None,
    /// The path holds its datagrams or, if the length is odd, stays slower for six seconds. Then it drains.
    Delay,
    Step,
    /// It falls silent, and then sends its backlog at once.
    Stall,
    /// The backlog leaves at 1.25 to 4 times the traffic's highest pace.
    Drain,
    /// Any of those four.
    Mixed,
    /// The backlog leaves at a speed that rises and falls with the traffic, so it can grow with no silence.
    Starve,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fault {
    trouble: Trouble,
    pub(crate) at: i64,
    size: i64,
    /// In percent.
    speed: i64,
}

#[derive(Clone, Debug)]
pub(crate) struct World {
    kind: Kind,
    pub(crate) timer: i64,
    /// It also sends when so many records wait.
    buffer: Option<usize>,
    lag: i64,
    disorder: i64,
    pub(crate) flow_ms: i64,
    /// Its header is rounded down to this.
    pub(crate) grain: i64,
    jitter: i64,
    polls: bool,
    /// Other hosts' samples a second are drawn from here anew every few seconds.
    others: Range<i64>,
    pub(crate) faults: Vec<Fault>,
    /// It sends until then. Its traffic ceases at [`END`], so beyond that it sends only what has waited.
    pub(crate) until: i64,
}

/// A record, by its number.
pub(crate) struct Truth {
    pub(crate) end: i64,
    pub(crate) sent: i64,
    pub(crate) arrived: i64,
    pub(crate) is_victims: bool,
    /// How far faults that do not show may misplace it.
    pub(crate) unshown: i64,
}

impl World {
    pub(crate) fn draw(dice: &mut Dice, kind: Kind, trouble: Trouble) -> Self {
        let ((timer, lag), buffer) = match kind {
            Kind::V9 => ((dice.pick(&[10, 20, 100, 340, 970, 1_000]), dice.pick(&[0, 0, 700])), None),
            Kind::Ipfix => {
                (dice.pick(&[(10, 0), (20, 300), (50, 700), (100, 0), (340, 0), (970, 0), (1_000, 0)]), None)
            }
            Kind::SeldomIpfix => ((dice.pick(&[250, 340, 970, 1_000]), dice.pick(&[700, 1_500])), None),
            Kind::Sflow => ((dice.pick(&[5, 10, 20, 50]), 0), dice.pick(&[Some(8), None])),
            Kind::Turns => {
                ((dice.pick(&[200, 500, 750, 1_000, 1_000]), 0), dice.pick(&[Some(600), Some(1_200), None]))
            }
        };
        let is_sflow = matches!(kind, Kind::Sflow | Kind::Turns);
        let (disorder, flow_ms) =
            if is_sflow { (0, 0) } else { (dice.pick(&[0, 0, 300, 1_000]), dice.pick(&[0, 0, 1_000])) };
        let count = if trouble == Trouble::None { 0 } else { dice.roll(1..4) };
        let (fewest, most) =
            dice.pick(&[(20, 21), (300, 301), (50, 1_000), (300, 4_000)][..3 + usize::from(is_sflow)]);
        let mut world = Self {
            kind,
            timer,
            buffer,
            lag,
            disorder,
            flow_ms,
            grain: if is_sflow { dice.pick(&[1, 1, 1_000]) } else { 1 },
            jitter: dice.pick(&[1, 1, 15]),
            polls: is_sflow && dice.pick(&[false, true]),
            others: fewest..most,
            faults: (0..count).map(|_| Fault::draw(dice, trouble)).collect(),
            until: END,
        };
        if let Some(place) = dice.single {
            world.faults = vec![world.faults[place % world.faults.len()]];
            let steps = world.faults.iter_mut().filter(|it| it.trouble == Trouble::Step);
            steps.filter(|_| kind.format() == Format::Ipfix).for_each(|it| it.size = shown_or_short(it.size));
        }
        world
    }

    /// An agent with 20 samples a second and an uptime in whole seconds, whose path is slower once.
    pub(crate) fn draw_quiet(dice: &mut Dice) -> Self {
        let world = Self::draw(dice, Kind::Sflow, Trouble::Delay);
        Self { grain: 1_000, others: 20..21, faults: vec![world.faults[0]], ..world }
    }

    pub(crate) fn format(&self) -> Format {
        self.kind.format()
    }

    pub(crate) fn only_stalls(&self) -> bool {
        !self.faults.is_empty() && self.of(&[Trouble::Delay, Trouble::Step]).count() == 0
    }

    fn of(&self, troubles: &[Trouble]) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| troubles.contains(&fault.trouble))
    }

    /// How far its clock has come at a moment. A third are fast by 200 ppm, and a third as slow.
    fn clock(&self, time: i64, skew: i64) -> i64 {
        skew + time + time * (skew.rem_euclid(3) - 1) / 5_000 + self.stepped(time)
    }

    fn stepped(&self, time: i64) -> i64 {
        self.of(&[Trouble::Step]).filter(|step| step.at <= time).map(|step| step.size).sum()
    }

    fn arrival(&self, sent: i64) -> i64 {
        self.of(&[Trouble::Delay]).fold(sent, |time, &Fault { at, size, speed, .. }| {
            let end = at + size % 2 * 6_000;
            if time < at { time } else { (end + size + (time - end) * 100 / speed).clamp(time, time + size) }
        })
    }

    /// If an agent's uptime has whole seconds, a sample's time is its arrival. The headers then show no delay that is
    /// within two of their pauses, or that a step ahead cancels. An agent with slow turns may also read its clock a second late.
    fn unshown_delay(&self, sent: i64) -> i64 {
        let pause = self.timer.max(3_000 / self.others.start);
        let blur =
            if self.kind == Kind::Turns { self.grain + pause } else { STEADY + self.jitter + 2 * pause };
        let ahead =
            self.of(&[Trouble::Step]).filter(|step| step.at <= sent && (0..=3_000).contains(&step.size));
        let delay = self.arrival(sent) - sent;
        if self.grain > 1 && delay <= blur + ahead.map(|step| step.size).sum::<i64>() { delay } else { 0 }
    }

    /// Samples the traffic. Returns the records, and their numbers by when they are ready to leave.
    fn sample(
        &self,
        dice: &mut Dice,
        is_random: bool,
        victim: &impl Fn(i64) -> i64,
    ) -> (Vec<Truth>, Vec<Moment>) {
        let (mut truth, mut moments) = (Vec::new(), vec![Moment::default(); self.until as usize + 3_000]);
        let (mut due, mut others, mut redrawn_at) = (0, 0, 0);
        for now in FIRST..END {
            if now >= redrawn_at {
                (others, redrawn_at) = (dice.roll(self.others.clone()), now + dice.roll(500..4_000));
            }
            moments[now as usize].others = others;
            due += if is_random { 1_000 * i64::from(dice.roll(0..1_000) < victim(now)) } else { victim(now) };
            for nth in 0..due / 1_000 + (others + dice.roll(0..1_000)) / 1_000 {
                moments[(now + self.lag + dice.roll(0..self.disorder + 1)) as usize].ready.push(truth.len());
                truth.push(Truth {
                    end: now,
                    sent: self.until,
                    arrived: self.until,
                    is_victims: nth < due / 1_000,
                    unshown: 0,
                });
            }
            due %= 1_000;
        }
        moments[END as usize..].iter_mut().for_each(|moment| moment.others = others);
        (truth, moments)
    }

    /// When it sends, and which records.
    fn turns(
        &self,
        dice: &mut Dice,
        moments: &[Moment],
        victim: &impl Fn(i64) -> i64,
    ) -> Vec<(i64, Vec<usize>)> {
        let (mut turns, mut queue) = (Vec::new(), VecDeque::<usize>::new());
        let (mut timer, is_starved) =
            (FIRST + dice.roll(0..self.timer), self.of(&[Trouble::Starve]).count() > 0);
        // While it catches up: its speed, and the hundred thousandths of a record that it may send.
        let (mut throttle, mut top) = (None, 0);
        for now in FIRST..self.until {
            queue.extend(&moments[now as usize].ready);
            let is_due = now >= timer;
            timer += if is_due { self.timer } else { 0 };
            top = match is_starved {
                true => moments[now as usize].others + victim(now),
                false => top.max(self.others.end + victim(now)),
            };
            let mut stalls = self.of(&[Trouble::Stall, Trouble::Drain, Trouble::Starve]);
            if let Some(stall) = stalls.find(|stall| (stall.at..stall.at + stall.size).contains(&now)) {
                let earned = if is_starved { 0 } else { stall.speed * top * (self.timer - (timer - now)) };
                throttle = Some((stall.speed, earned));
                continue;
            }
            throttle = throttle.map(|(speed, allowed)| (speed, allowed + speed * top));
            let count =
                throttle.map_or(usize::MAX, |(_, allowed)| allowed as usize / 100_000).min(queue.len());
            let count = if is_due || self.buffer.is_some_and(|full| count >= full) { count } else { 0 };
            if count > 0 || (self.polls && dice.roll(0..400) == 0) {
                let is_behind = count < queue.len();
                throttle = throttle
                    .filter(|_| is_behind)
                    .map(|(speed, left)| (speed, left - count as i64 * 100_000));
                turns.push((now, queue.drain(..count).collect()));
            }
        }
        turns
    }

    /// Given what a starved agent's [`run`](Self::run) was, plays an agent that only stalls, and whose samples wait for
    /// one turn at most. Returns it if it has sent the same bytes as `starved`, at the same times.
    pub(crate) fn twin(
        &self,
        dice: &mut Dice,
        is_random: bool,
        victim: impl Fn(i64) -> i64,
        starved: &Rig,
    ) -> Option<Twin> {
        let (mut truth, mut moments) = self.sample(dice, is_random, &victim);
        // The export draws its clock's error before its turns.
        let mut timing = dice.clone();
        timing.roll(SKEWS);
        let turns = self.turns(&mut timing.clone(), &moments, &victim);
        moments.iter_mut().for_each(|moment| moment.ready.clear());
        let (mut last, first_due) = (FIRST, FIRST + timing.roll(0..self.timer));
        for (sent, numbers) in turns.iter().filter(|(_, numbers)| !numbers.is_empty()) {
            let waited = (sent - last).min((sent - 1 - first_due).rem_euclid(self.timer) + 1);
            let count = numbers.len().min(self.buffer.unwrap_or(usize::MAX)) as i64;
            for (nth, number) in (1..).zip(numbers) {
                truth[*number].end = sent - ((waited - 1) * (count - nth).max(0) + count - 1) / count;
                moments[truth[*number].end as usize].ready.push(*number);
            }
            last = *sent;
        }
        let stall = |fault: &Fault| Fault { trouble: Trouble::Stall, speed: 1_000_000_000, ..*fault };
        let twin = Self { faults: self.faults.iter().map(stall).collect(), ..self.clone() };
        let (rig, truth) = twin.export(dice, truth, &moments, victim);
        (rig.injected == starved.injected)
            .then(|| Twin::new(truth, turns.iter().map(|(sent, _)| *sent).collect(), self.timer))
    }

    /// `victim` gives its samples a second, which are evenly paced unless `is_random`.
    pub(crate) fn run(
        &self,
        dice: &mut Dice,
        is_random: bool,
        victim: impl Fn(i64) -> i64,
    ) -> (Rig, Vec<Truth>) {
        let (truth, moments) = self.sample(dice, is_random, &victim);
        self.export(dice, truth, &moments, victim)
    }

    fn export(
        &self,
        dice: &mut Dice,
        mut truth: Vec<Truth>,
        moments: &[Moment],
        victim: impl Fn(i64) -> i64,
    ) -> (Rig, Vec<Truth>) {
        let (mut rig, mut router, skew) = (Rig::new([]), Router::new(self.format()), dice.roll(SKEWS));
        let zero = if router.format == Format::Ipfix { router.wall } else { router.uptime };
        let (mut sends, is_ipfix) = (Vec::new(), router.format == Format::Ipfix);
        for (sent, numbers) in self.turns(dice, moments, &victim) {
            let arrived = (self.arrival(sent) + 1 + dice.roll(0..self.jitter)).max(rig.now);
            rig.run_to(arrived);
            let [unix_ms, uptime] = [router.wall, router.uptime].map(|zero| zero + self.clock(sent, skew));
            let ends = || numbers.iter().map(|number| truth[*number].end);
            let mut seen = Sent {
                at: sent,
                delay: arrived - sent,
                stepped: self.stepped(sent),
                unsaid: (0, 0),
                oldest: ends().min().unwrap_or(sent) - self.flow_ms,
            };
            if is_ipfix {
                seen.round_down(unix_ms, ends().max().map(|end| sent - end), &sends);
            }
            sends.push(seen);
            if is_ipfix {
                rig.ask_precision();
            }
            for batch in numbers.chunks(25).chain(numbers.is_empty().then_some(&[][..])) {
                let item = |&number: &usize| {
                    let record = &mut truth[number];
                    (record.sent, record.arrived, record.unshown) = (sent, arrived, self.unshown_delay(sent));
                    let [start, end] =
                        [record.end - self.flow_ms, record.end].map(|at| zero + self.clock(at, skew));
                    let host = if record.is_victims { 0 } else { 1 + number as u64 * 7_919 % 1_000 };
                    Item { number: number as u32, start, end, input: 1, egress: false, host, packets: 1 }
                };
                let head = Head { unix_ms, uptime_ms: (uptime - uptime % self.grain) as u32, ..router.head };
                rig.inject(
                    router.source,
                    router.write(head, &batch.iter().map(item).collect::<Vec<_>>(), arrived),
                );
                router.count_sent(batch.len() as u32);
            }
        }
        rig.run_to(self.until).routers.push(router);
        let steps = Vec::from_iter(self.of(&[Trouble::Step]).map(|step| (step.at, step.size)));
        for (time, size) in
            unshown_steps(&sends, &steps, STEADY + self.jitter + if is_ipfix { 2 * self.timer } else { 0 })
        {
            truth.iter_mut().filter(|it| time.contains(&it.end)).for_each(|it| it.unshown += size);
        }
        if self.format() == Format::Sflow {
            self.allow_for_small_backlogs(&mut truth);
        }
        (rig, truth)
    }

    /// A stall does not show if only a [`FEW`] samples were due in it, and nor do the last few of a drain.
    fn allow_for_small_backlogs(&self, truth: &mut [Truth]) {
        let ends = Vec::from_iter(truth.iter().map(|it| it.end));
        let until = |time: i64| ends.partition_point(|end| *end <= time) as f64;
        for &Fault { at, size, trouble, .. } in self.of(&[Trouble::Stall, Trouble::Drain]) {
            let is_small = (until(at) - until(at - 2_000)) * size as f64 <= FEW * 2_000.0;
            for it in truth.iter_mut().filter(|it| it.end >= at - self.timer) {
                let is_among_few = until(it.sent - self.timer) - until(it.end) <= FEW;
                if is_among_few && trouble == Trouble::Drain && (is_small || it.end > at + size) {
                    it.unshown = it.unshown.max(it.sent - it.end - self.timer);
                } else if is_small && it.end < at + 5 * size {
                    it.unshown += size;
                }
            }
        }
    }
}

/// The traffic begins then.
const FIRST: i64 = 430;
/// A thin stream falls short by so many samples by chance.
pub(crate) const FEW: f64 = 15.0;
const SKEWS: Range<i64> = -2_000..2_000;
pub(crate) const FIRST_FAULT: i64 = 10_000;

/// One millisecond: the other hosts' samples a second, and the records that become ready to leave.
#[derive(Clone, Default)]
struct Moment {
    others: i64,
    ready: Vec<usize>,
}

impl Fault {
    fn draw(dice: &mut Dice, trouble: Trouble) -> Self {
        let any = dice.pick(&[Trouble::Delay, Trouble::Step, Trouble::Stall, Trouble::Drain]);
        let trouble = if trouble == Trouble::Mixed { any } else { trouble };
        let (length, speed) =
            (dice.pick(&[300, 1_000, 3_000]) * dice.roll(40..100) / 100, dice.pick(&[125, 150, 200, 400]));
        let (size, speed) = match trouble {
            Trouble::Step => (dice.pick(&[-length, -length, length, -3_600_000, 3_600_000]), 0),
            Trouble::Stall => (length, 1_000_000),
            Trouble::Delay if dice.roll(0..5) == 0 => (length, 100_000),
            _ => (length, speed),
        };
        Self { trouble, at: dice.roll(FIRST_FAULT..20_000), size, speed }
    }
}
