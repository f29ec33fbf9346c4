//! Counting one rule's quiet seconds.
//!
//! A working block hides its own flood: many edges do not export what they drop. A dead collector or a dead
//! enforcer hides it too. So a second is quiet only if an upper bound on its traffic is under every limit:
//!
//! ```text
//! unmatched seen + max(matched seen, drops) + allowance for missing records
//! ```
//!
//! The pieces come from three replicas and hundreds of edges, in any order, and may be revised. Each reading
//! is reduced to the *room* that it leaves for drops. A second is quiet if the drops, with each silent edge
//! taken at its peak for this rule, fit in the room of any one replica: each replica's bound is valid by
//! itself, so the best informed decides. Traffic that was really seen or dropped over the limit is final, and
//! restarts the count. A second that is only blind may still become quiet when what it lacked arrives.

use std::collections::BTreeMap;
use std::fmt;

use floodwall_model::{Action, ClassLimit, ClassSet, Epoch, Limit, Missing, NodeName, Plan, Volume};
use floodwall_wire::edge::Dropped;
use floodwall_wire::evidence::Reading;
use serde::{Deserialize, Serialize};

use crate::{Origin, Rule};

/// For how long a second's verdict can change. Flow records come up to two minutes late.
pub(crate) const REVISABLE_SECONDS: Epoch = 140;
/// A second's readings and drops have normally arrived this long after its start.
const DUE_SECONDS: Epoch = 5;

/// Why a rule's count of quiet seconds is not running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Held {
    /// An operator's rule does not expire.
    Operator,
    /// The traffic seen and dropped is over a limit.
    Flood,
    /// What is missing could hide the flood.
    Missing(Vec<Missing>),
    /// No replica has said how the target fared.
    NoReading,
    /// These enforcers were dropping the flood, or may have been, and do not report.
    SilentEdges(Vec<NodeName>),
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator => f.write_str("an operator's rule does not expire"),
            Self::Flood => f.write_str("the flood goes on"),
            Self::Missing(missing) if missing.is_empty() => {
                f.write_str("records that are yet to come could hide the flood")
            }
            Self::Missing(missing) => {
                let what: Vec<_> =
                    missing.iter().map(|one| format!("{} ({})", one.name, one.reason)).collect();
                write!(f, "what is missing could hide the flood: {}", what.join(", "))
            }
            Self::NoReading => f.write_str("no replica of its shard is reporting"),
            Self::SilentEdges(names) => {
                write!(f, "no word from edges that may be dropping it: {}", names.join(", "))
            }
        }
    }
}

/// What one edge has dropped for one rule, while this controller listened.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Share {
    pub(crate) peak: Volume,
    pub(crate) total: Volume,
}

#[derive(Debug, Default)]
struct Second {
    drops: Volume,
    /// What each replica's latest reading leaves for drops, were nothing missing and at worst.
    rooms: Vec<Room>,
}

#[derive(Debug)]
struct Room {
    replica: NodeName,
    at_best: Volume,
    at_worst: Option<Volume>,
}

/// One rule's recent seconds.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// No second before this can be part of the run that ends the rule.
    floor: Epoch,
    /// The seconds from `floor` up to here were quiet, and have been forgotten.
    banked_until: Epoch,
    seconds: BTreeMap<Epoch, Second>,
    missing: Vec<Missing>,
    pub(crate) shares: BTreeMap<NodeName, Share>,
    /// The newest second with a reading, and the traffic seen in it.
    pub(crate) seen: (Epoch, Volume),
    /// The drops of the two newest seconds that had any. The newer is still being added up.
    drops: [(Epoch, Volume); 2],
    pub(crate) quiet_seconds: u32,
    pub(crate) held: Option<Held>,
}

impl Tally {
    /// Starts the count again after `epoch`, whatever the seconds up to it were.
    pub(crate) fn restart_after(&mut self, epoch: Epoch) {
        if epoch >= self.floor {
            self.floor = epoch + 1;
            self.banked_until = self.banked_until.max(self.floor);
            self.seconds = self.seconds.split_off(&self.floor);
            (self.quiet_seconds, self.held) = (0, Some(Held::Flood));
        }
    }

    /// Forgets every second, because true time has stepped. The edges' shares still hold.
    pub(crate) fn start_over(&mut self, epoch: Epoch) {
        *self = Self { shares: std::mem::take(&mut self.shares), ..Self::default() };
        self.restart_after(epoch);
    }

    pub(crate) fn handle_reading(
        &mut self,
        replica: &NodeName,
        epoch: Epoch,
        reading: &Reading,
        rule: &Rule,
        plan: &Plan,
    ) {
        let seen = reading.seen.iter().map(|(_, volume)| *volume).sum();
        if epoch >= self.seen.0 {
            self.seen = (epoch, seen);
        }
        if epoch < self.banked_until {
            return;
        }
        let limits = limits(rule, plan);
        let Some(at_best) = room(rule, &limits, reading, Volume::ZERO) else {
            return self.restart_after(epoch);
        };
        let at_worst = reading.allowance.and_then(|allowance| room(rule, &limits, reading, allowance));
        if at_worst.is_none() || !reading.missing.is_empty() {
            self.missing.clone_from(&reading.missing);
        }
        let rooms = &mut self.seconds.entry(epoch).or_default().rooms;
        rooms.retain(|room| room.replica != *replica);
        rooms.push(Room { replica: replica.clone(), at_best, at_worst });
    }

    pub(crate) fn handle_drops(&mut self, edge: &NodeName, epoch: Epoch, dropped: &Dropped) {
        let share = self.shares.entry(edge.clone()).or_default();
        *share = Share { peak: share.peak.zip(dropped.rate, u64::max), total: share.total + dropped.added };
        if epoch > self.drops[1].0 {
            self.drops = [self.drops[1], (epoch, Volume::ZERO)];
        }
        self.drops
            .iter_mut()
            .filter(|(second, _)| *second == epoch)
            .for_each(|(_, sum)| *sum += dropped.rate);
        if epoch >= self.banked_until {
            self.seconds.entry(epoch).or_default().drops += dropped.rate;
        }
    }

    /// What the edges dropped in the newest second that all have had time to report.
    pub(crate) fn drop_rate(&self, now: Epoch) -> Volume {
        self.drops.iter().find(|(epoch, _)| *epoch == now - 2).map_or(Volume::ZERO, |(_, sum)| *sum)
    }

    /// Counts again. `unheard` gives, for a second, the most that each silent edge may have dropped.
    pub(crate) fn recount<'a, I>(
        &mut self,
        rule: &Rule,
        plan: &Plan,
        now: Epoch,
        unheard: impl Fn(Epoch) -> I,
    ) where
        I: Iterator<Item = (&'a NodeName, Volume)>,
    {
        let limit = limits(rule, plan).first().map(|overall| overall.limit);
        if let Some(loud) =
            self.seconds.iter().rfind(|(_, second)| second.is_loud(limit)).map(|(epoch, _)| *epoch)
        {
            self.restart_after(loud);
        }
        let oldest = now - REVISABLE_SECONDS;
        if self.banked_until < oldest - REVISABLE_SECONDS {
            self.restart_after(oldest);
        }

        let hold = rule.hold_seconds.unwrap_or(u32::MAX);
        let mut run = (self.banked_until - self.floor) as u32;
        for epoch in self.banked_until..now {
            match self.verdict(epoch, unheard(epoch)) {
                Ok(()) => (run, self.held) = (run + 1, None),
                Err(_) if run >= hold || epoch > now - DUE_SECONDS => break,
                Err(why) => (run, self.held) = (0, Some(why)),
            }
            if epoch < oldest {
                self.seconds.remove(&epoch);
                (self.floor, self.banked_until) = (epoch + 1 - Epoch::from(run), epoch + 1);
            }
        }
        self.quiet_seconds = run;
    }

    fn verdict<'a>(
        &self,
        epoch: Epoch,
        unheard: impl Iterator<Item = (&'a NodeName, Volume)>,
    ) -> Result<(), Held> {
        let second =
            self.seconds.get(&epoch).filter(|second| !second.rooms.is_empty()).ok_or(Held::NoReading)?;
        let fits =
            |drops| second.rooms.iter().filter_map(|room| room.at_worst).any(|room| is_under(drops, room));
        if !fits(second.drops) {
            return Err(Held::Missing(self.missing.clone()));
        }
        let unheard: Vec<_> = unheard.filter(|(_, peak)| *peak != Volume::ZERO).collect();
        if !fits(second.drops + unheard.iter().map(|(_, peak)| *peak).sum()) {
            return Err(Held::SilentEdges(unheard.into_iter().map(|(name, _)| name.clone()).collect()));
        }
        Ok(())
    }
}

impl Second {
    fn is_loud(&self, limit: Option<Limit>) -> bool {
        self.rooms.iter().any(|room| !is_under(self.drops, room.at_best))
            || limit.is_some_and(|limit| limit.load(self.drops) >= 1.0)
    }
}

/// The limits that a rule's traffic must be under, the one on all of it first if there is one.
///
/// A cover has no limit of its own, and its innocent addresses must not hold it. So the traffic that it
/// matches is held to the tightest limit that any of its floods crossed.
pub(crate) fn limits(rule: &Rule, plan: &Plan) -> Vec<ClassLimit> {
    let target = rule.target();
    let Some(row) = plan.customers.covering(target).map(|id| plan.customers.row(id)) else {
        return Vec::new();
    };
    if rule.origin == Origin::Cover {
        let limit = rule.crossed.iter().map(|crossed| crossed.limit).fold(row.limit(target), Limit::tighter);
        return vec![ClassLimit { classes: rule.filter.classes, limit }];
    }
    let is_host = target.prefix_len() == target.max_prefix_len();
    let overall = ClassLimit { classes: ClassSet::ALL, limit: row.limit(target) };
    [overall].into_iter().chain(row.limits.by_class.iter().copied().filter(|_| is_host)).collect()
}

/// The drops at which a second stops being quiet, or `None` if it is not quiet even without drops.
fn room(rule: &Rule, limits: &[ClassLimit], reading: &Reading, allowance: Volume) -> Option<Volume> {
    let matches = rule.filter.classes;
    let seen = |classes: ClassSet| -> Volume {
        reading.seen.iter().filter(|(class, _)| classes.contains(*class)).map(|(_, volume)| *volume).sum()
    };
    let mut room = Volume { packets: u64::MAX, bytes: u64::MAX };
    for ClassLimit { classes, limit } in limits.iter().copied() {
        let capacity = Volume { packets: limit.pps, bytes: limit.bps.div_ceil(8) };
        if !is_under(seen(classes) + allowance, capacity) {
            return None;
        }
        // Edges do not count by class. Their drops weigh on a class's limit if they can be of no other
        // class, or if that limit was crossed.
        if matches.without(classes).is_empty()
            || rule.crossed.iter().any(|crossed| crossed.classes == classes)
        {
            // A rate limit lets matched traffic through, so what is seen need not be what was dropped.
            let passed = if rule.filter.action == Action::Drop { classes.without(matches) } else { classes };
            room = room.zip(capacity.zip(seen(passed) + allowance, u64::saturating_sub), u64::min);
        }
    }
    Some(room)
}

fn is_under(volume: Volume, bound: Volume) -> bool {
    volume.packets < bound.packets && volume.bytes < bound.bytes
}
