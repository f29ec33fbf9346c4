//! How many pollers post from one address without a name.
//!
//! Each posts once a second, so they are as many as the posts of a second. One is missing when the posts are fewer than they
//! have been, by half of one poller's. Pollers that slow down look the same, and get the same answer.
//!
//! One program may also make a request for each router that has drops. That shows only when all drops have ended, and every
//! poller posts one empty list.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::Instant;
use floodwall_wire::drops::Headcount;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::pollers::DOUBTED;

/// Posts are counted in stretches of this length.
const STRETCH: Duration = Duration::from_secs(5);
/// A post counts evenly over so long, or pollers that post together would fall into one stretch or the next as a body.
const TURN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct Stretch {
    /// The time that its posts of each kind cover.
    empty: Duration,
    with_drops: Duration,
    /// The part of it that any post with drops covers.
    dropping: Duration,
}

impl Stretch {
    fn pollers(&self) -> Headcount {
        Headcount::of((self.empty + self.with_drops).div_duration_f64(STRETCH))
    }

    fn is_idle(&self) -> bool {
        self.with_drops.is_zero()
    }

    /// The same if each second's drops had come in one request.
    fn merged(&self) -> Self {
        Self { with_drops: self.dropping, ..*self }
    }
}

/// What each two stretches in a row have both had. One alone may hold the posts that a stall kept back.
fn kept_up(pollers: impl Iterator<Item = Headcount>) -> impl Iterator<Item = Headcount> {
    pollers.tuple_windows().map(|(one, next)| one.min(next))
}

fn most(pollers: impl Iterator<Item = Headcount>) -> Headcount {
    kept_up(pollers).max().unwrap_or_default()
}

/// What a census must not forget in a restart.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Expected {
    /// If one program made all the posts with drops, and if each was another poller's.
    pub(crate) fewest: Headcount,
    pub(crate) most: Headcount,
}

#[derive(Debug)]
pub(crate) struct Census {
    /// The present stretch and the next, and when the present one began.
    open: [Stretch; 2],
    stretch_at: Instant,
    /// Up to when posts with drops cover the time.
    dropping_until: Instant,
    /// The newest is first.
    past: VecDeque<Stretch>,
    /// The most that there were in the stretches before those.
    formerly: Headcount,
}

impl Census {
    pub(crate) fn new(now: Instant) -> Self {
        let (open, past, formerly) = Default::default();
        Self { open, stretch_at: now, dropping_until: now, past, formerly }
    }

    /// One that has yet to hear those who are expected.
    pub(crate) fn resume(Expected { fewest, most }: Expected, now: Instant) -> Self {
        let [dropping, with_drops] = [fewest, most].map(|it| STRETCH.mul_f64(it.pollers()));
        let before = Stretch { empty: Duration::ZERO, with_drops, dropping };
        Self { past: [Stretch::default(), before, before].into(), ..Self::new(now) }
    }

    pub(crate) fn handle_post(&mut self, has_drops: bool, now: Instant) {
        self.handle_time(now);
        let (border, until) = (self.stretch_at + STRETCH, now + TURN);
        let split =
            |from: Instant| [until.min(border) - from.min(border), until.max(border) - from.max(border)];
        let newly = split(self.dropping_until.max(now));
        for (stretch, covered, newly) in itertools::izip!(&mut self.open, split(now), newly) {
            if has_drops {
                stretch.with_drops += covered;
                stretch.dropping += newly;
                self.dropping_until = until;
            } else {
                stretch.empty += covered;
            }
        }
    }

    pub(crate) fn handle_time(&mut self, now: Instant) {
        while now - self.stretch_at >= STRETCH {
            self.stretch_at = self.stretch_at + STRETCH;
            self.past.push_front(self.open[0]);
            self.open = [self.open[1], Stretch::default()];
            if STRETCH * self.past.len() as u32 >= DOUBTED {
                self.formerly = self.formerly.max(most(self.pollers().rev().take(2)));
                self.past.pop_back();
            }
            if self.have_only_drops_ended() {
                self.past.iter_mut().for_each(|it| *it = it.merged());
            }
        }
    }

    fn pollers(&self) -> impl DoubleEndedIterator<Item = Headcount> {
        self.past.iter().map(Stretch::pollers)
    }

    pub(crate) fn expected(&self) -> Expected {
        Expected {
            fewest: most(self.past.iter().map(|it| it.merged().pollers())),
            most: most(self.pollers()),
        }
    }

    /// Whether all drops ended two stretches ago, with no sign that a poller has stopped. Empty lists come from as many as there
    /// surely were. And either they had been counted by such lists before, or no post was lacking until the drops ended.
    fn have_only_drops_ended(&self) -> bool {
        if self.past.iter().position(|it| !it.is_idle()) != Some(2) {
            return false;
        }
        let mut pairs = self.past.iter().rev().tuple_windows();
        let counted_at =
            pairs.position(|(one, next)| [one, next].iter().all(|it| it.is_idle() && !it.empty.is_zero()));
        let uncounted = most(self.pollers().rev().take(counted_at.unwrap_or(usize::MAX)));
        let (now, expected) = (most(self.pollers().take(2)), self.expected());
        let at_the_end = self.pollers().skip(2).take(2).max().unwrap_or_default();
        let thinned_earlier = now.lacks_one_of(uncounted) && at_the_end.lacks_one_of(expected.most);
        !now.lacks_one_of(expected.fewest) && !thinned_earlier
    }

    /// For how long one of the last ten minutes' pollers has been missing, at the least and at the most.
    pub(crate) fn absence(&self) -> [Duration; 2] {
        let expected = most(self.pollers());
        let stretches = kept_up(self.pollers()).take_while(|it| it.lacks_one_of(expected)).count() as u32;
        [stretches, stretches + 2].map(|it| STRETCH * it)
    }

    /// Whether as many post now as ever have.
    pub(crate) fn is_full(&self) -> bool {
        self.pollers().next().is_none_or(|now| !now.lacks_one_of(most(self.pollers()).max(self.formerly)))
    }
}
