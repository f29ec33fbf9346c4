//! How a replica can vouch for a sibling that has restarted while the third is away.
//!
//! The restarted one cannot vouch for itself: it may have saved a minute with the third, and then lost its disk. So a replica
//! that misses one sibling pledges to the other that it will have no dealings with the absent one for some seconds. If its
//! next life is heard within those, whatever its last one chose was chosen with the holder of the pledge, who remembers.
//!
//! A pledge names a moment on its holder's own clock, so neither a delay nor a step of true time lengthens it. A life in
//! between would know nothing of it, so no life vouches for itself until any pledge of an earlier one has run out.
//! A holder that hears the third replica again gives its pledges up, so that all three can agree at once. So does one
//! that restarts, since only the life to which a pledge was made can use it.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName};
use floodwall_wire::minutes::{Greeting, Life, Pledge};

/// Long enough for a process to restart, and short enough for a minute to be saved in time after it.
pub(crate) const PLEDGED_FOR: Duration = Duration::from_secs(10);
/// A sibling is absent after this long without its inventory.
const ABSENT_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Sibling {
    last: Option<(Greeting, Instant)>,
    /// The newest minute that it has had a say in here.
    dealt_through: Option<Epoch>,
    /// The newest pledge against it, and when that runs out.
    shunned: Option<(Pledge, Instant)>,
    /// Its pledges that name an earlier moment have been given up.
    released_at: Option<i64>,
    /// The first minute that the pledge of its last life covers, if that lasted until the present life.
    covered_from: Option<Epoch>,
}

impl Sibling {
    fn is_shunned(&self, now: Instant) -> bool {
        self.shunned.is_some_and(|(_, until)| now < until)
    }
}

pub(crate) struct Pledges {
    life: Life,
    started: Instant,
    siblings: BTreeMap<NodeName, Sibling>,
}

impl Pledges {
    pub(crate) fn new(life: Life, now: Instant) -> Self {
        Self { life, started: now, siblings: BTreeMap::new() }
    }

    pub(crate) fn handle_greeting(&mut self, from: &NodeName, greeting: Greeting, now: Instant) {
        let last_life = self.siblings.get(from).and_then(|sibling| sibling.last).map(|(last, _)| last.life);
        let is_over = |pledge: &Pledge| {
            if pledge.to == greeting.life {
                greeting.releases && pledge.at < greeting.at
            } else {
                Some(pledge.to) == last_life
            }
        };
        for third in self.siblings.values_mut() {
            third.shunned.take_if(|(pledge, _)| is_over(pledge));
        }
        let sibling = self.siblings.entry(from.clone()).or_default();
        if let Some((last, _)) = sibling.last.filter(|(last, _)| last.life != greeting.life) {
            let holds = |pledge: &Pledge| {
                pledge.to == self.life
                    && Some(pledge.at) >= sibling.released_at
                    && now < Instant(pledge.at) + PLEDGED_FOR
            };
            sibling.covered_from = last.pledge.filter(holds).map(|pledge| pledge.from);
        }
        sibling.last = Some((greeting, now));
    }

    /// What to tell a sibling. This replica has run since before the end of the minute `remembers_from`.
    pub(crate) fn greet(
        &mut self,
        to: &NodeName,
        third: &NodeName,
        remembers_from: Epoch,
        now: Instant,
    ) -> Greeting {
        let is_present = |at: Instant| now - at < ABSENT_AFTER;
        let holder = self.siblings.get(to).filter(|holder| !holder.is_shunned(now));
        let holder = holder.and_then(|holder| holder.last).filter(|(_, at)| is_present(*at));
        let third = self.siblings.entry(third.clone()).or_default();
        let is_absent = !is_present(third.last.map_or(self.started, |(_, at)| at));
        let pledge = holder.filter(|_| is_absent).map(|(theirs, _)| {
            let from = third.dealt_through.map_or(remembers_from, |minute| remembers_from.max(minute + 60));
            let pledge = Pledge { to: theirs.life, at: theirs.at, from };
            third.shunned = Some((pledge, now + PLEDGED_FOR));
            pledge
        });
        if !is_absent {
            self.siblings.entry(to.clone()).or_default().released_at = Some(now.0);
        }
        Greeting { life: self.life, at: now.0, pledge, releases: !is_absent }
    }

    /// Whether a sibling may have a say in a minute now, in which case it has had one.
    pub(crate) fn deal_with(&mut self, name: &NodeName, start: Epoch, now: Instant) -> bool {
        let sibling = self.siblings.entry(name.clone()).or_default();
        let is_free = !sibling.is_shunned(now);
        sibling.dealt_through = sibling.dealt_through.max(is_free.then_some(start));
        is_free
    }

    /// The life of a sibling that cannot have forgotten anything about the minute which this replica does not know.
    pub(crate) fn vouch_for(&self, start: Epoch) -> Option<Life> {
        let (name, covered) = self
            .siblings
            .iter()
            .find(|(_, sibling)| sibling.covered_from.is_some_and(|from| from <= start))?;
        let mut others = self.siblings.iter().filter(|(other, _)| *other != name);
        others.all(|(_, third)| third.dealt_through < Some(start)).then_some(covered.last?.0.life)
    }
}
