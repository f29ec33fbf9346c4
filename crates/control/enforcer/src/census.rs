//! How many pollers post from one address without a name.
//!
//! Each posts once a second, so they are as many as the posts of a second. One is missing when the posts are fewer than they
//! have been, by half of one poller's. Pollers that slow down look the same, and get the same answer.
//!
//! One program may also make a request for each router that has drops. That shows only when all drops have ended, and every
//! poller posts one empty list. The count is then full again. Rules are still held, since a poller that dies just then looks the same.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::Instant;
use floodwall_wire::drops::Headcount;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::pollers::{DOUBTED, POSTED_WITHIN};

/// Posts are counted in stretches of this length.
pub(crate) const STRETCH: Duration = Duration::from_secs(5);
/// A post counts evenly over so long, or pollers that post together would fall into one stretch or the next as a body.
const TURN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct Stretch {
    /// The time that its posts of each kind cover.
    empty: Duration,
    with_drops: Duration,
    /// The part of it that any post with drops covers.
    dropping: Duration,
    /// Posts that follow a silence may be making up for it, so they show no more pollers than were known.
    ceiling: Option<Headcount>,
}

impl Stretch {
    fn pollers(&self) -> Headcount {
        let posting = Headcount::of((self.empty + self.with_drops).div_duration_f64(STRETCH));
        self.ceiling.map_or(posting, |it| it.min(posting))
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
    fewest: Headcount,
    pub(crate) most: Headcount,
    /// How many make the count full.
    full: Headcount,
    /// For how many stretches one has been missing, and the most that have posted in those.
    lacking: usize,
    left: Headcount,
}

impl Expected {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        let counts = |it: &Self| [it.fewest, it.most, it.full, it.left];
        self.lacking == other.lacking
            && std::iter::zip(counts(self), counts(other)).all(|(own, theirs)| own.is_about(theirs))
    }
}

/// The most pollers that there have ever been.
#[derive(Debug, Default)]
struct Ever {
    /// If one program made all the posts with drops, and if it made only those that ended with all drops.
    fewest: Headcount,
    full: Headcount,
    /// The latter before a time without drops first counted them, if one has.
    uncounted: Option<Headcount>,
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
    ever: Ever,
    posted_at: Instant,
}

impl Census {
    pub(crate) fn new(now: Instant) -> Self {
        let (open, past, ever) = Default::default();
        Self { open, stretch_at: now, dropping_until: now, past, ever, posted_at: now }
    }

    /// One that has yet to hear those who are expected.
    pub(crate) fn resume(Expected { fewest, most, full, lacking, left }: Expected, now: Instant) -> Self {
        let stretches = |pollers: Headcount, count| {
            let [dropping, with_drops] =
                [fewest.min(pollers), pollers].map(|it| STRETCH.mul_f64(it.pollers()));
            std::iter::repeat_n(Stretch { with_drops, dropping, ..Stretch::default() }, count)
        };
        let past = itertools::chain!(
            [Stretch::default()],
            stretches(left, lacking.saturating_sub(1)),
            stretches(most, 2)
        );
        Self { past: past.collect(), ever: Ever { fewest, full, uncounted: None }, ..Self::new(now) }
    }

    pub(crate) fn handle_post(&mut self, has_drops: bool, now: Instant) {
        self.handle_time(now);
        if now - std::mem::replace(&mut self.posted_at, now) > POSTED_WITHIN {
            self.open[0].ceiling = Some(most(self.pollers()).min(self.ever.full));
        }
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
                self.past.pop_back();
            }
            self.note_newest_stretch();
        }
    }

    fn note_newest_stretch(&mut self) {
        let Some((one, next)) = self.past.iter().next_tuple() else { return };
        let (pair, ever) = ([one, next], &mut self.ever);
        if pair.iter().all(|it| it.is_idle() && !it.empty.is_zero()) {
            ever.uncounted.get_or_insert(ever.full);
        }
        ever.fewest = ever.fewest.max(most(pair.iter().map(|it| it.merged().pollers())));
        ever.full = ever.full.max(most(pair.iter().map(|it| it.pollers())));
        if self.have_only_drops_ended() {
            let fewest = self.ever.fewest;
            self.ever = Ever { fewest, full: fewest, uncounted: self.ever.uncounted.min(Some(fewest)) };
        }
    }

    fn pollers(&self) -> impl Iterator<Item = Headcount> {
        self.past.iter().map(Stretch::pollers)
    }

    pub(crate) fn expected(&self) -> Expected {
        let (all, lacking) = (most(self.pollers()), self.lacking());
        Expected {
            fewest: most(self.past.iter().map(|it| it.merged().pollers())),
            most: all,
            full: all.min(self.ever.full),
            lacking,
            left: most(self.pollers().take(lacking + 1)),
        }
    }

    /// Whether all drops ended two stretches ago, with no sign that a poller has stopped. Empty lists come from as many as there
    /// surely were. And either they had been counted by such lists before, or no post was lacking until the drops ended.
    fn have_only_drops_ended(&self) -> bool {
        if self.past.iter().position(|it| !it.is_idle()) != Some(2) {
            return false;
        }
        let (now, Ever { fewest, full, uncounted }) = (most(self.pollers().take(2)), &self.ever);
        let at_the_end = self.pollers().skip(2).take(2).max().unwrap_or_default();
        let thinned_earlier = now.lacks_one_of(uncounted.unwrap_or(*full)) && at_the_end.lacks_one_of(*full);
        !now.lacks_one_of(*fewest) && !thinned_earlier
    }

    /// For how long one of the last ten minutes' pollers has been missing, at the least and at the most.
    pub(crate) fn absence(&self) -> [Duration; 2] {
        let stretches = self.lacking() as u32;
        [stretches, stretches + 2].map(|it| STRETCH * it)
    }

    fn lacking(&self) -> usize {
        let expected = most(self.pollers());
        kept_up(self.pollers()).take_while(|it| it.lacks_one_of(expected)).count()
    }

    /// Whether as many post now as ever have.
    pub(crate) fn is_full(&self) -> bool {
        self.pollers().next().is_none_or(|now| !now.lacks_one_of(self.ever.full))
    }
}
