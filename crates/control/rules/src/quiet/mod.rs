//! Counting one rule's quiet seconds.
//!
//! A working block hides its own flood: many edges do not export what they drop. A dead collector or a dead
//! enforcer hides it too. So a second is quiet only if the [upper bound](crate::account) on its traffic, with an
//! allowance for missing records, is under every limit.
//!
//! The pieces come from three replicas and hundreds of edges, in any order, and may be revised. Each reading
//! is reduced to the *room* that it leaves for drops. A second is quiet if the drops, with each silent edge
//! taken at its peak for this rule, fit in the room of any one replica: each replica's bound is valid by
//! itself, so the best informed decides. Traffic that was really seen or dropped over the limit is final, and
//! restarts the count. A second that is only blind may still become quiet when what it lacked arrives.
//!
//! An edge that can neither count nor export its drops stays blind for as long as the filter stands. Its seconds
//! are never quiet, so they run a separate, much longer hold, after which the filter is lifted to look. The rule
//! stays in force meanwhile: the first proof puts its filter back, and only quiet seconds end it. The same goes for
//! drops that are over the limit of a class which they may or may not be of.

mod nested;
mod recount;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Missing, NodeName, Volume};
use floodwall_wire::edge::Dropped;
use floodwall_wire::evidence::Reading;
use serde::{Deserialize, Serialize};

pub(crate) use self::nested::last_split_flood;
use crate::Rule;
use crate::account::{Counted, Rooms, Terms, sum};
use crate::ledger::Unshown;

/// For how long a second's verdict can change. A window waits up to 150 s for flow records, and is then read.
pub(crate) const REVISABLE_SECONDS: Epoch = 170;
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
    /// What is seen and what is dropped are over the limit together. Traffic may be seen and not counted at this edge, or
    /// else behind a rate limit.
    Together(Option<NodeName>),
    /// The drops are over the limit of one class of traffic, but may be of others.
    OtherClass { seconds_left: u32 },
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
            Self::Together(edge) => {
                f.write_str("the traffic seen and the drops are over the limit together, and may be different packets")?;
                edge.iter()
                    .try_for_each(|edge| write!(f, ", since {edge} does not count all that reaches it"))
            }
            Self::OtherClass { seconds_left } => write!(
                f,
                "the drops could hide a flood over the limit for one kind of traffic; lifted to look in {} min",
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
    /// The last second in which the ledger said that it had shown no share, and how it stood then.
    pub(crate) unshown_in: Option<(Epoch, Unshown)>,
}

#[derive(Debug, Default)]
struct TalliedSecond {
    drops: Counted,
    /// What each replica's latest reading leaves for drops.
    rooms: Vec<(NodeName, Option<Rooms>)>,
    /// The least drops that are surely a flood beside any reading. `None` until there is one.
    loud_drops: Option<Volume>,
    /// The most that any reading has shown of what the filter drops.
    shown_drops: Volume,
    /// Inside a cover, the least that any reading leaves for the hidden drops of both.
    shared_room: Option<Volume>,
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
    /// The newest of the forgotten seconds whose drops may have been over a class's limit.
    unsure_at: Option<Epoch>,
    /// This controller has itself seen the flood over a limit.
    pub(crate) was_loud: bool,
    /// The newest second in which it has, since true time last stepped.
    pub(crate) loud_in: Option<Epoch>,
    /// A class with a limit of its own has been seen over its usual level, so it may be what the edges hide.
    has_class_risen: bool,
    /// The most that all edges have dropped in a second, without their backlogs.
    pub(crate) peak_drops: Volume,
    /// By the edge's index.
    shares: Vec<EdgeShare>,
    /// The sum of their peaks.
    pub(crate) all_shares: Volume,
    /// What all edges have dropped.
    pub(crate) dropped: Volume,
    /// The newest second with a reading, and the traffic seen in it.
    pub(crate) seen: (Epoch, Volume),
    /// The drops of the recent seconds that had any, oldest first. The newest is still being added up.
    pub(crate) drops: VecDeque<(Epoch, Counted)>,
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
        let Self { shares, all_shares, dropped, peak_drops, was_loud, has_class_risen, .. } =
            std::mem::take(self);
        *self =
            Self { shares, all_shares, dropped, peak_drops, was_loud, has_class_risen, ..Self::default() };
        self.handle_proof(epoch);
    }

    fn handle_loud(&mut self, epoch: Epoch) {
        (self.was_loud, self.loud_in) = (true, self.loud_in.max(Some(epoch)));
        self.restart_after(epoch);
    }

    /// Takes a proof that the flood went on in `epoch`.
    pub(crate) fn handle_proof(&mut self, epoch: Epoch) {
        self.proved_at = self.proved_at.max(epoch);
        self.restart_after(epoch);
    }

    /// `peak` is the most that the flood is known to have been, and `cover` is one around the rule.
    pub(crate) fn handle_reading(
        &mut self,
        &ReadingSource { replica, epoch, ref missing }: &ReadingSource<'_>,
        reading: &Reading,
        terms: &Terms<'_>,
        peak: Volume,
        cover: Option<&Rule>,
    ) {
        self.has_class_risen |= terms.has_class_risen(reading);
        if epoch >= self.seen.0 {
            self.seen = (epoch, sum(&reading.seen, ClassSet::ALL));
        }
        let Some(loud_drops) = terms.loud_drops_beside(reading) else {
            return self.handle_loud(epoch);
        };
        let allowance = reading.allowance_for(self.peak_drops.zip(peak, u64::max));
        let rooms = allowance.and_then(|allowance| terms.rooms(reading, allowance, self.has_class_risen));
        let lacks_something = rooms.is_none() || !reading.missing.is_empty();
        let Some(second) = self.second(epoch) else { return };
        second.rooms.retain(|(other, _)| other != replica);
        second.rooms.push((replica.clone(), rooms));
        second.loud_drops =
            Some(second.loud_drops.map_or(loud_drops, |least| least.zip(loud_drops, u64::min)));
        second.shown_drops = second.shown_drops.zip(terms.shown_drops(reading), u64::max);
        let shared_room = cover.map(|cover| terms.room_inside(cover, reading));
        second.shared_room =
            second.shared_room.into_iter().chain(shared_room).reduce(|a, b| a.zip(b, u64::min));
        if lacks_something {
            self.missing.0 = missing.clone();
            self.missing.1.clone_from(&reading.missing);
        }
    }

    pub(crate) fn handle_drops(&mut self, edge: usize, epoch: Epoch, dropped: &Dropped, is_exported: bool) {
        let share = self.share_mut(edge);
        let rise = dropped.rate.zip(share.peak, u64::saturating_sub);
        (share.peak, share.total) = (share.peak + rise, share.total + dropped.added);
        self.all_shares += rise;
        self.dropped += dropped.added;
        if self.drops.back().is_none_or(|(newest, _)| epoch > *newest) {
            self.drops.retain(|(second, _)| *second > epoch - SHOWN_SECONDS);
        }
        let place = self.drops.iter().rposition(|(second, _)| *second < epoch).map_or(0, |before| before + 1);
        if self.drops.get(place).is_none_or(|(second, _)| *second != epoch) {
            self.drops.insert(place, (epoch, Counted::default()));
        }
        let (_, counted) = &mut self.drops[place];
        counted.add(dropped, is_exported);
        self.peak_drops = self.peak_drops.zip(counted.sure, u64::max);
        if let Some(second) = self.second(epoch) {
            second.drops.add(dropped, is_exported);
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
        self.drops_in(now - 2).all
    }

    pub(crate) fn drops_in(&self, second: Epoch) -> Counted {
        self.drops.iter().rfind(|(epoch, _)| *epoch == second).map(|(_, sum)| *sum).unwrap_or_default()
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
