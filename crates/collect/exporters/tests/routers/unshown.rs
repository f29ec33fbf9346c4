//! Clock steps that do not show, which may misplace the records of complete windows by their own size.
//!
//! A step's *twin* is the same router with a clock that kept its time, and with pauses and delays in the step's place. The
//! twin can send the same until a header runs back, or a datagram comes sooner than a steady router's can. Whenever it has
//! been punctual for a second, its windows so far are owed as complete.

use std::ops::Range;

use crate::mix::{FAULTS, FOLLOWED_IN, STEADY};

/// A steady router's distance may also drift by this much while it is remembered.
pub(crate) const DRIFT: i64 = 4;

/// Datagrams that left together.
pub(crate) struct Sent {
    pub(crate) at: i64,
    pub(crate) delay: i64,
    /// The sum of the steps so far.
    pub(crate) stepped: i64,
    /// How much less the clock may have read, and how much more, as far as the datagrams say.
    pub(crate) unsaid: (i64, i64),
    /// When the oldest of their flows began.
    pub(crate) oldest: i64,
}

impl Sent {
    /// Gives it a whole-second header for its clock's `reading`. That was written after its youngest flow, which has this
    /// `age`. But a flow's end says nothing against the ticks that `earlier` datagrams have shown.
    pub(crate) fn round_down(&mut self, reading: i64, age: Option<i64>, earlier: &[Self]) {
        let fraction = reading.rem_euclid(1_000);
        self.unsaid.1 = 999 - fraction;
        let before_tick = earlier.iter().rfind(|it| (it.next_tick() - self.next_tick()).abs() > 500);
        let since_tick = before_tick.map_or(fraction, |it| self.at + self.delay - it.at - it.delay);
        self.unsaid.0 = age.unwrap_or(fraction).max(fraction - since_tick).min(fraction);
    }

    /// The latest reading that its header allows, but for drift.
    fn next_tick(&self) -> i64 {
        self.at + self.stepped + self.unsaid.1
    }

    /// The least and the most that the distance between clock and arrival can be.
    fn distance(&self) -> (i64, i64) {
        let distance = self.delay - self.stepped;
        (distance - self.unsaid.1, distance + self.unsaid.0)
    }
}

/// The errors of placement that are right for a steady twin, at a `time` when the router's own steps came to `stepped`.
///
/// The twin sends the same datagrams. They have kept one distance for five seconds before the `window`, and keep it until
/// that has `settled`, so it is owed as complete. Around `time` they arrive at once, and that says how its clock stands.
pub(crate) fn steady_twin(
    sent: &[Sent],
    (time, stepped): (i64, i64),
    window: i64,
    settled: i64,
) -> Option<Range<i64>> {
    let bounds = |from: i64, to: i64| {
        let all = sent.iter().filter(|it| from <= it.at + it.delay && it.at <= to).map(Sent::distance);
        all.reduce(|(least, most), (low, high)| (least.max(low), most.min(high)))
    };
    let (least, most) = bounds(window * 1_000 - FOLLOWED_IN, settled.max(window * 1_000 + 2_000))?;
    let (low, high) = bounds(time - 1_000, time + 1_000)?;
    (least - most <= STEADY + DRIFT).then_some(low.min(high) + stepped..high + stepped + 1)
}

/// One or more steps between two datagrams.
struct Step<'a> {
    /// The datagrams since the step before, up to the next one, and up to the end.
    before: &'a [Sent],
    own: &'a [Sent],
    after: &'a [Sent],
    /// The router's longest pause before any fault.
    pause: i64,
}

/// Some traffic, and how far it may be misplaced.
pub(crate) type Allowance = (Range<i64>, i64);

/// No more of a step can stay hidden than `blur` and the delay of the datagrams.
pub(crate) fn unshown_steps(sent: &[Sent], steps: &[(i64, i64)], blur: i64) -> Vec<Allowance> {
    let eras = Vec::from_iter(sent.chunk_by(|one, next| one.stepped == next.stepped));
    let pauses =
        sent.windows(2).take_while(|pair| pair[1].at < FAULTS.start).map(|pair| pair[1].at - pair[0].at);
    let pause = pauses.max().unwrap_or(0);
    let allowances = |pair: &[&[Sent]]| {
        let after = &sent[sent.partition_point(|it| it.at < pair[1][0].at)..];
        let step = Step { before: pair[0], own: pair[1], after, pause };
        [step.unshown(blur), Some(step.cancelled(steps)), step.absorbed()]
    };
    eras.windows(2).flat_map(allowances).flatten().filter(|(_, size)| *size > 0).collect()
}

impl Step<'_> {
    fn last(&self) -> &Sent {
        &self.before[self.before.len() - 1]
    }

    fn size(&self) -> i64 {
        (self.own[0].stepped - self.last().stepped).abs()
    }

    /// The bounds on the distance before it.
    fn usual(&self) -> (i64, i64) {
        let most = self.before.iter().map(|it| it.distance().1).min().unwrap();
        (self.before.iter().map(|it| it.distance().0).max().unwrap().min(most), most)
    }

    /// Up to its twin's last punctual second.
    fn unshown(&self, blur: i64) -> Option<Allowance> {
        let (least, most) = self.usual();
        let is_late = |it: &Sent| it.distance().0 > most + STEADY + DRIFT;
        let shows = |(earlier, it): (&Sent, &Sent)| {
            let runs_back = it.stepped < earlier.stepped && it.next_tick() < earlier.next_tick() - 1;
            // A fine header that skips a delay's length at once is more than a delay's end.
            let (pause, step) = (it.at - earlier.at, it.stepped - earlier.stepped);
            let skips = it.unsaid == (0, 0)
                && (pause..pause + step - 50).contains(&self.pause)
                && is_late(earlier)
                && !is_late(it);
            runs_back || skips || it.distance().1 < least - STEADY - DRIFT
        };
        let shown = [self.last()].into_iter().chain(self.after).zip(self.after).position(shows);
        let alike = &self.after[..shown.unwrap_or(self.after.len())];
        let lasts = |run: &&[Sent]| run.last().is_some_and(|end| end.at - run[0].at >= 1_000);
        let (end, hidden) = match alike.split(is_late).rfind(lasts) {
            Some(punctual) => (punctual.last()?, blur),
            // The next step has come before any tick could show this one.
            None if self.own.len() <= alike.len() && !self.own.iter().any(is_late) => {
                (self.own.last()?, blur.max(1_000))
            }
            None => return None,
        };
        let (oldest, delay) =
            (alike.iter().map(|it| it.oldest).min()?, alike.iter().map(|it| it.delay).max()?);
        Some((oldest..end.at, self.size().min(hidden + delay)))
    }

    /// Steps that cancel between two datagrams show in no header at all.
    fn cancelled(&self, steps: &[(i64, i64)]) -> Allowance {
        let time = self.last().at + 1..self.own[0].at + 1;
        let all: i64 = steps.iter().filter(|(at, _)| time.contains(at)).map(|(_, by)| by.abs()).sum();
        (time, (all - self.size()) / 2)
    }

    /// Whole seconds measure a step only at their ticks. A delay that had not shown before the step, and is there at those,
    /// is a part of the twin's step until a quicker datagram comes. It may then grow by a steady move.
    fn absorbed(&self) -> Option<Allowance> {
        let first = &self.own[0];
        if first.unsaid == (0, 0) || self.last().distance().0 > self.usual().1 + STEADY + DRIFT {
            return None;
        }
        let most_delay = |it: &Sent| it.delay + it.unsaid.0;
        let hidden = self.own.iter().take_while(|it| it.at < first.at + FOLLOWED_IN).map(most_delay).min()?;
        let unmeasured = self.own.iter().take_while(|it| most_delay(it) > STEADY.max(hidden - STEADY));
        let end = unmeasured.filter(|it| it.delay >= hidden - STEADY && it.delay > STEADY).last()?;
        (end.at > first.at + FOLLOWED_IN).then_some((first.at..end.at, hidden + STEADY + DRIFT))
    }
}
