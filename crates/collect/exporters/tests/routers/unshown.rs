//! Clock steps that do not show, which may misplace the records of complete windows by their own size.
//!
//! A step's *twin* is the same router with a clock that kept its time, and with pauses and delays in the step's place. The
//! twin can send the same until a header runs back, or a datagram comes sooner than a steady router's can. Whenever it has
//! been punctual for a second, its windows so far are owed as complete.

use std::ops::Range;

use crate::mix::{FOLLOWED_IN, STEADY};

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

fn oldest(sent: &[Sent]) -> i64 {
    sent.iter().map(|it| it.oldest).min().unwrap()
}

/// For each step that does not show: the traffic that it may misplace, and by how much. No more of a step can hide than
/// `blur` and the delay of the datagrams.
pub(crate) fn unshown_steps(sent: &[Sent], steps: &[(i64, i64)], blur: i64) -> Vec<(Range<i64>, i64)> {
    let (mut found, mut rest) = (Vec::new(), sent);
    for before in sent.chunk_by(|one, next| one.stepped == next.stepped) {
        let (last, after) = (&rest[before.len() - 1..], &rest[before.len()..]);
        let Some(first) = after.first() else { break };
        rest = after;
        let most = before.iter().map(|it| it.distance().1).min().unwrap();
        let least = before.iter().map(|it| it.distance().0).max().unwrap().min(most);
        let shows = |(earlier, it): (&Sent, &Sent)| {
            let runs_back = it.stepped < earlier.stepped && it.next_tick() < earlier.next_tick() - 1;
            // A fine header that skips a delay's length at once is more than a delay's end.
            let skips = it.unsaid == (0, 0)
                && it.stepped > earlier.stepped
                && (it.distance().0..earlier.distance().0).contains(&(most + STEADY));
            runs_back || skips || it.distance().1 < least - STEADY - DRIFT
        };
        let alike = &after[..last.iter().zip(after).position(shows).unwrap_or(after.len())];
        let is_late = |it: &Sent| it.distance().0 > most + STEADY + DRIFT;
        let lasts = |run: &&[Sent]| run.last().is_some_and(|end| end.at - run[0].at >= 1_000);
        let own = &after[..after.iter().take_while(|it| it.stepped == first.stepped).count()];
        // The next step may come before any tick has shown this one.
        let is_overtaken = own.len() <= alike.len() && !own.iter().any(is_late);
        let size = (first.stepped - last[0].stepped).abs();
        if let Some([.., end]) = alike.split(is_late).rfind(lasts).or(is_overtaken.then_some(own)) {
            let delay = alike.iter().map(|it| it.delay).max().unwrap();
            let untold = if end.at - first.at < 1_000 { blur.max(1_000) } else { blur };
            found.push((oldest(alike)..end.at, size.min(untold + delay)));
        }

        // Steps that cancel between two datagrams show in no header at all.
        let between = steps.iter().filter(|(at, _)| (last[0].at + 1..=first.at).contains(at));
        found.push((last[0].at..first.at, (between.map(|(_, by)| by.abs()).sum::<i64>() - size) / 2));

        // A delay that comes before a tick has measured the step is a part of the twin's step.
        let mut nearest = i64::MAX;
        let shows_a_delay = |it: &Sent| {
            nearest = nearest.min(it.distance().1);
            it.distance().0 > nearest + STEADY + DRIFT
        };
        let level = &own[..own.iter().position(shows_a_delay).unwrap_or(own.len())];
        let grown = level.iter().take_while(|it| first.unsaid != (0, 0) && it.at <= first.at + 2_000);
        let growth = grown.map(|it| it.delay - first.delay).max().filter(|growth| *growth > STEADY);
        let delayed =
            level.iter().rfind(|it| it.delay - first.delay > STEADY && it.at > first.at + FOLLOWED_IN);
        found.extend(delayed.zip(growth).map(|(end, growth)| (first.at..end.at, growth)));
    }
    found
}
