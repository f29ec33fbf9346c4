//! The targets to judge. Those that are due take turns by row, so that a storm on one row cannot hold up another.
//! A storm on thousands of rows makes that round long, so every third turn goes to the row that fell due last.
//!
//! Each [`Kind`] of work has a round of its own. The rounds share the replica's time by what their judgements cost, so no
//! amount of one kind holds up another, and none starves.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use floodwall_model::Time;
use ipnet::IpNet;

use super::track::{Test, Track};
use super::tree::{Node, Tree};
use crate::{TARGETS, is_host};

/// A host's judgement usually costs less than reading so many shares. That is the unit of [`Turn::weight`].
pub(super) const USUAL_COST: usize = 2000;
/// A wider target's weighs at least this much.
const WIDE: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// A target that may have a new flood.
    New,
    /// The same, if its judgements are dear.
    Dear,
    /// A target whose flood is proved already.
    Proved,
    /// One whose judgements cost more than usual, and that is [only near its limit](Track::is_calm). A host inside a
    /// wider rule waits with those, since that rule probably stops its flood.
    Calm,
    /// A proof that no rule has answered.
    Repeat,
}

impl Kind {
    const ALL: [Self; 5] = [Self::New, Self::Dear, Self::Proved, Self::Calm, Self::Repeat];

    fn of(track: &Track, now: Time) -> Self {
        match track.cost / USUAL_COST {
            _ if !track.covered(Test::Chosen).is_empty() => Self::Proved,
            1.. if track.is_calm(now) => Self::Calm,
            TARGETS.. => Self::Dear,
            _ => Self::New,
        }
    }

    /// While both wait, new floods get this many times its time.
    fn patience(self) -> usize {
        match self {
            Self::New | Self::Dear => 1,
            Self::Proved => 3,
            Self::Calm | Self::Repeat => 7,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub(super) target: IpNet,
    pub(super) due: Time,
    pub(super) kind: Kind,
    /// What its judgement is expected to cost.
    pub(super) weight: usize,
}

/// An entry counts only if its track is still due then.
#[derive(Default)]
pub(super) struct Agenda {
    coming: BinaryHeap<Reverse<(Time, IpNet)>>,
    /// When each unanswered crossing is due again.
    repeats: BinaryHeap<Reverse<(Time, IpNet)>>,
    /// By kind, for all but those.
    rounds: [Round; 4],
    /// By kind: how far it is ahead of its share.
    leads: [usize; 5],
}

#[derive(Default)]
struct Round {
    /// By row, in the order in which they fell due. None is empty.
    waiting: BTreeMap<IpNet, VecDeque<(Time, IpNet)>>,
    /// Those rows that have yet to have a turn, in the order in which they fell due.
    new: VecDeque<IpNet>,
    /// The others, the next one first.
    served: VecDeque<IpNet>,
    /// How many of those that wait are hosts.
    hosts: usize,
    turn: u8,
}

impl Agenda {
    #[inline]
    pub(super) fn add(&mut self, target: IpNet, track: &mut Track, due: Time) {
        if track.due.is_none_or(|planned| due < planned) {
            track.due = Some(due);
            self.enter(target, due);
        }
    }

    /// The same for a track that has been given its time already.
    pub(super) fn enter(&mut self, target: IpNet, due: Time) {
        self.coming.push(Reverse((due, target)));
    }

    pub(super) fn add_repeat(&mut self, target: IpNet, due: Time) {
        self.repeats.push(Reverse((due, target)));
    }

    /// About how many proofs no rule has answered.
    pub(super) fn unanswered(&self) -> usize {
        self.repeats.len()
    }

    pub(super) fn due(&self) -> Option<Time> {
        let waiting = self.rounds.iter().find_map(|round| round.waiting.values().next()?.front());
        let later = [&self.coming, &self.repeats].into_iter().filter_map(|heap| Some(&heap.peek()?.0));
        waiting.or(later.min()).map(|(due, _)| *due)
    }

    /// How many hosts that may have a new flood are left over from the last batch.
    pub(super) fn unjudged(&self) -> usize {
        self.rounds[Kind::New as usize].hosts + self.rounds[Kind::Dear as usize].hosts
    }

    /// Takes the next target that is due.
    pub(super) fn pop(&mut self, tree: &mut Tree, now: Time) -> Option<Turn> {
        while let Some((due, target)) = pop_due(&mut self.coming, now) {
            if let Some(Node { row, track: Some(track), .. }) = tree.nodes.get(&target)
                && track.due == Some(due)
            {
                self.rounds[Kind::of(track, now) as usize].push(*row, due, target);
            }
        }
        let mut kinds = Kind::ALL;
        kinds.sort_by_key(|kind| self.leads[*kind as usize]);
        let turn = kinds.into_iter().find_map(|kind| self.pop_of(kind, tree, now))?;
        let passed = self.leads[turn.kind as usize];
        self.leads = self.leads.map(|lead| lead.saturating_sub(passed));
        self.leads[turn.kind as usize] = turn.weight * turn.kind.patience();
        Some(turn)
    }

    fn pop_of(&mut self, kind: Kind, tree: &mut Tree, now: Time) -> Option<Turn> {
        loop {
            let (due, target) = match kind {
                Kind::Repeat => pop_due(&mut self.repeats, now)?,
                _ => self.rounds[kind as usize].pop()?,
            };
            if matches!(kind, Kind::New | Kind::Dear)
                && tree.is_inside_rule(target)
                && let Some(node) = tree.nodes.get(&target)
            {
                self.rounds[Kind::Calm as usize].push(node.row, due, target);
                continue;
            }
            let Some(track) = tree.track(target) else { continue };
            let counts = match kind {
                Kind::Repeat => track.proved.iter().flatten().any(|proved| proved.repeat_at <= now),
                _ => track.due.take_if(|planned| *planned == due).is_some(),
            };
            if counts {
                let weight = (track.cost / USUAL_COST).max(if is_host(target) { 1 } else { WIDE });
                return Some(Turn { target, due, kind, weight });
            }
        }
    }

    /// A target that there was no time for goes first in its row.
    pub(super) fn put_back(&mut self, turn: Turn, row: IpNet, track: &mut Track, now: Time) {
        let round = &mut self.rounds[Kind::of(track, now) as usize];
        let waiting = round.waiting.entry(row).or_default();
        if waiting.is_empty() {
            round.new.push_front(row);
        }
        waiting.push_front((*track.due.insert(turn.due), turn.target));
        round.hosts += usize::from(is_host(turn.target));
    }
}

fn pop_due(heap: &mut BinaryHeap<Reverse<(Time, IpNet)>>, now: Time) -> Option<(Time, IpNet)> {
    heap.peek().filter(|Reverse((due, _))| *due <= now)?;
    heap.pop().map(|Reverse(next)| next)
}

impl Round {
    fn push(&mut self, row: IpNet, due: Time, target: IpNet) {
        let waiting = self.waiting.entry(row).or_default();
        self.new.extend(waiting.is_empty().then_some(row));
        waiting.push_back((due, target));
        self.hosts += usize::from(is_host(target));
    }

    fn pop(&mut self) -> Option<(Time, IpNet)> {
        let row = self.next_row()?;
        let waiting = self.waiting.get_mut(&row)?;
        let next = waiting.pop_front().inspect(|(_, target)| self.hosts -= usize::from(is_host(*target)));
        if waiting.is_empty() {
            self.waiting.remove(&row);
        } else {
            self.served.push_back(row);
        }
        next
    }

    fn next_row(&mut self) -> Option<IpNet> {
        (0..3).find_map(|_| {
            self.turn = (self.turn + 1) % 3;
            match self.turn {
                0 => self.new.pop_front(),
                1 => self.new.pop_back(),
                _ => self.served.pop_front(),
            }
        })
    }
}
