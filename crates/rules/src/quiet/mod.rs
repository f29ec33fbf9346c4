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
//!
//! An edge that can neither count nor export its drops stays blind for as long as the filter stands. Its seconds
//! are never quiet, so they run a separate, much longer hold, after which the filter is lifted to look. The rule
//! stays in force meanwhile: the first proof puts its filter back, and only quiet seconds end it.

mod recount;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use floodwall_model::{Action, ClassLimit, ClassSet, Epoch, Limit, Missing, NodeName, Plan, Volume};
use floodwall_wire::edge::Dropped;
use floodwall_wire::evidence::Reading;
use serde::{Deserialize, Serialize};

use crate::{Origin, Rule};

/// For how long a second's verdict can change. Flow records come up to two minutes late.
pub(crate) const REVISABLE_SECONDS: Epoch = 140;
/// A second's readings and drops have normally arrived this long after its start.
pub(crate) const DUE_SECONDS: Epoch = 5;
/// Each second's drops are kept as long as its window, to be shown beside it.
const SHOWN_SECONDS: Epoch = 120;

/// What a rule whose flood may be hidden calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Look {
    /// The long hold has run out.
    Due,
    /// Its filter is lifted, and the flood could be getting through unseen.
    Blind,
}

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
    /// Nothing shows of the flood, but this edge would hide it. The long hold has so many seconds to run.
    Uncounted { edge: NodeName, seconds_left: u32 },
    /// A cover's traffic is over the limit of one of its floods, but may be the sum of its innocent addresses'.
    Neighbours { seconds_left: u32 },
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
            Self::Neighbours { seconds_left } => write!(
                f,
                "the covered addresses' traffic could hide a flood on one of them; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
            Self::Uncounted { edge, seconds_left } => write!(
                f,
                "{edge} cannot count what it drops, so the flood may go on unseen; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
        }
    }
}

/// What the readings of one message have in common.
pub(crate) struct ReadingSource<'a> {
    pub(crate) replica: &'a NodeName,
    pub(crate) epoch: Epoch,
    pub(crate) missing: Arc<[Missing]>,
}

/// What one edge has dropped for one rule, while this controller listened.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EdgeShare {
    pub(crate) peak: Volume,
    pub(crate) total: Volume,
    /// There were seconds that it could not count, so `peak` is no bound.
    pub(crate) was_uncounted: bool,
}

#[derive(Debug, Default)]
struct TalliedSecond {
    drops: Volume,
    /// The most traffic that any replica saw and the rule would drop.
    matched: Volume,
    /// The room that each replica's latest reading leaves for drops, allowing for what it lacks.
    rooms: Vec<(NodeName, Option<Volume>)>,
    /// The largest of those.
    room: Option<Volume>,
    /// The least room that any reading left with no allowance. Drops that fill it are surely a flood.
    bare_room: Option<Volume>,
}

/// One rule's recent seconds.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// No second before this can be part of the run that ends the rule.
    floor: Epoch,
    /// The last second in which the flood was proved, or in which the count began.
    proved_at: Epoch,
    /// The seconds from `floor` up to here were quiet, and have been forgotten.
    banked_until: Epoch,
    /// From `banked_until` on.
    seconds: VecDeque<TalliedSecond>,
    /// What the latest reading that lacked something lacked: a list, and its places in that.
    missing: (Arc<[Missing]>, Vec<u16>),
    /// The newest second in which an edge could not count its drops, and that edge.
    uncounted: Option<(Epoch, NodeName)>,
    /// The most that all edges have dropped in a second, without their backlogs.
    pub(crate) peak_drops: Volume,
    /// The backlogs in the drops of the last few seconds that had any.
    backlogs: BTreeMap<Epoch, Volume>,
    /// By the edge's index.
    shares: Vec<EdgeShare>,
    /// What all edges have dropped.
    pub(crate) dropped: Volume,
    /// The newest second with a reading, and the traffic seen in it.
    pub(crate) seen: (Epoch, Volume),
    /// The drops of the recent seconds that had any, oldest first. The newest is still being added up.
    pub(crate) drops: VecDeque<(Epoch, Volume)>,
    pub(crate) quiet_seconds: u32,
    /// When this count learned that the filter is lifted.
    lifted_at: Option<Epoch>,
    pub(crate) look: Option<Look>,
    pub(crate) held: Option<Held>,
}

impl Tally {
    /// Starts the count again after `epoch`, whatever the seconds up to it were.
    pub(crate) fn restart_after(&mut self, epoch: Epoch) {
        if epoch >= self.floor {
            self.floor = epoch + 1;
            self.forget_before(self.floor);
            (self.quiet_seconds, self.look, self.held) = (0, None, Some(Held::Flood));
        }
    }

    /// Forgets every second, because true time has stepped. The edges' shares still hold.
    pub(crate) fn start_over(&mut self, epoch: Epoch) {
        let Self { shares, dropped, peak_drops, .. } = std::mem::take(self);
        *self = Self { shares, dropped, peak_drops, ..Self::default() };
        self.handle_proof(epoch);
    }

    /// Takes a proof that the flood went on in `epoch`.
    pub(crate) fn handle_proof(&mut self, epoch: Epoch) {
        self.proved_at = self.proved_at.max(epoch);
        self.restart_after(epoch);
    }

    pub(crate) fn handle_reading(
        &mut self,
        &ReadingSource { replica, epoch, ref missing }: &ReadingSource<'_>,
        reading: &Reading,
        rule: &Rule,
        plan: &Plan,
    ) {
        let seen = reading.seen.iter().map(|(_, volume)| *volume).sum();
        if epoch >= self.seen.0 {
            self.seen = (epoch, seen);
        }
        let limits = limits(rule, plan);
        let Some(bare_room) = room(rule, &limits, reading, Volume::ZERO) else {
            return self.restart_after(epoch);
        };
        let allowance = reading.allowance_for(self.peak_drops.zip(rule.peak, u64::max));
        let room = allowance.and_then(|allowance| room(rule, &limits, reading, allowance));
        let Some(second) = self.second(epoch) else { return };
        let matched = reading.seen.iter().filter(|(class, _)| rule.matched().contains(*class));
        if rule.filter.action == Action::Drop {
            second.matched = second.matched.zip(matched.map(|(_, volume)| *volume).sum(), u64::max);
        }
        second.rooms.retain(|(other, _)| other != replica);
        second.rooms.push((replica.clone(), room));
        second.room =
            second.rooms.iter().filter_map(|(_, room)| *room).max_by_key(|room| (room.packets, room.bytes));
        second.bare_room = Some(second.bare_room.map_or(bare_room, |least| least.zip(bare_room, u64::min)));
        if room.is_none() || !reading.missing.is_empty() {
            self.missing.0 = missing.clone();
            self.missing.1.clone_from(&reading.missing);
        }
    }

    pub(crate) fn handle_drops(&mut self, edge: usize, epoch: Epoch, dropped: &Dropped) {
        let share = self.share_mut(edge);
        (share.peak, share.total) = (share.peak.zip(dropped.rate, u64::max), share.total + dropped.added);
        if dropped.backlog != Volume::ZERO {
            self.backlogs.retain(|second, _| *second > epoch - SHOWN_SECONDS);
            *self.backlogs.entry(epoch).or_default() += dropped.backlog;
        }
        self.dropped += dropped.added;
        if self.drops.back().is_none_or(|(newest, _)| epoch > *newest) {
            self.drops.retain(|(second, _)| *second > epoch - SHOWN_SECONDS);
            self.drops.push_back((epoch, Volume::ZERO));
        }
        if let Some((_, sum)) = self.drops.iter_mut().rfind(|(second, _)| *second == epoch) {
            *sum += dropped.rate;
            let backlog = self.backlogs.get(&epoch).copied().unwrap_or_default();
            self.peak_drops = self.peak_drops.zip(sum.zip(backlog, u64::saturating_sub), u64::max);
        }
        if let Some(second) = self.second(epoch) {
            second.drops += dropped.rate;
        }
    }

    pub(crate) fn handle_uncounted(&mut self, edge: usize, name: &NodeName, epoch: Epoch) {
        self.share_mut(edge).was_uncounted = true;
        if self.uncounted.as_ref().is_none_or(|(newest, _)| epoch > *newest) {
            self.uncounted = Some((epoch, name.clone()));
        }
    }

    fn share_mut(&mut self, edge: usize) -> &mut EdgeShare {
        if self.shares.len() <= edge {
            self.shares.resize(edge + 1, EdgeShare::default());
        }
        &mut self.shares[edge]
    }

    pub(crate) fn share(&self, edge: usize) -> EdgeShare {
        self.shares.get(edge).copied().unwrap_or_default()
    }

    /// What the edges dropped in the newest second that all have had time to report.
    pub(crate) fn drop_rate(&self, now: Epoch) -> Volume {
        self.drops_in(now - 2)
    }

    pub(crate) fn drops_in(&self, second: Epoch) -> Volume {
        self.drops.iter().rfind(|(epoch, _)| *epoch == second).map_or(Volume::ZERO, |(_, sum)| *sum)
    }

    pub(crate) fn was_uncounted_since(&self, second: Epoch) -> bool {
        self.uncounted.as_ref().is_some_and(|(epoch, _)| *epoch >= second)
    }

    /// `None` for a second that no longer matters, or is too far ahead to be real.
    fn second(&mut self, epoch: Epoch) -> Option<&mut TalliedSecond> {
        let index = epoch
            .checked_sub(self.banked_until)
            .filter(|index| (0..3 * REVISABLE_SECONDS).contains(index))?;
        if self.seconds.len() <= index as usize {
            self.seconds.resize_with(index as usize + 1, TalliedSecond::default);
        }
        self.seconds.get_mut(index as usize)
    }

    fn forget_before(&mut self, epoch: Epoch) {
        let count = (epoch - self.banked_until).clamp(0, self.seconds.len() as Epoch);
        self.seconds.drain(..count as usize);
        self.banked_until = self.banked_until.max(epoch);
    }
}

impl TalliedSecond {
    fn has_room(&self, unheard: Volume) -> bool {
        self.room.is_some_and(|room| is_under(self.drops + unheard, room))
    }

    fn is_loud(&self, limit: Option<Limit>) -> bool {
        self.bare_room.is_some_and(|room| !is_under(self.drops, room))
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
    let tightest_crossed = || rule.crossed.iter().map(|crossed| crossed.limit).reduce(Limit::tighter);
    // A limit that nobody chose starts no rule, and so holds none unless there is no other.
    let chosen = Some(row.chosen_limit(target)).filter(|chosen| *chosen != Limit::NONE);
    if rule.origin == Origin::Cover {
        let limit = chosen.into_iter().chain(tightest_crossed()).fold(Limit::NONE, Limit::tighter);
        return vec![ClassLimit { classes: rule.matched(), limit }];
    }
    let crossed = rule.crossed.iter().find(|crossed| crossed.classes == ClassSet::ALL);
    let limit = chosen.or(crossed.map(|crossed| crossed.limit));
    let limit = limit.unwrap_or(if rule.crossed.is_empty() { row.limit(target) } else { Limit::NONE });
    let is_host = target.prefix_len() == target.max_prefix_len();
    let overall = ClassLimit { classes: ClassSet::ALL, limit };
    [overall].into_iter().chain(row.limits.by_class.iter().copied().filter(|_| is_host)).collect()
}

/// The drops at which a second stops being quiet, or `None` if it is not quiet even without drops.
fn room(rule: &Rule, limits: &[ClassLimit], reading: &Reading, allowance: Volume) -> Option<Volume> {
    let matches = rule.matched();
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
