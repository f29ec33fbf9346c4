//! The targets to judge. Those that are due take turns by row, so that a storm on one row cannot hold up another.
//! A storm on thousands of rows makes that round long, so every third turn goes to the row that fell due last.
//! Targets whose flood is proved already have a round of their own, which gets one turn in four while others wait.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use floodwall_model::Time;
use ipnet::IpNet;

use super::track::{Test, Track};
use super::tree::{Node, Tree};
use crate::is_host;

/// An entry counts only if its track is still due then.
#[derive(Default)]
pub(super) struct Agenda {
    coming: BinaryHeap<Reverse<(Time, IpNet)>>,
    /// Of the targets with no proved flood, and of the others.
    rounds: [Round; 2],
    turn: u8,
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

    pub(super) fn due(&self) -> Option<Time> {
        let waiting = self.rounds.iter().find_map(|round| round.waiting.values().next()?.front());
        waiting.or(self.coming.peek().map(|next| &next.0)).map(|(due, _)| *due)
    }

    /// How many hosts with no proved flood are left over from the last batch.
    pub(super) fn unjudged(&self) -> usize {
        self.rounds[0].hosts
    }

    /// Takes the next target that is due.
    pub(super) fn pop(&mut self, tree: &mut Tree, now: Time) -> Option<IpNet> {
        while let Some(Reverse((due, target))) = self.coming.peek().copied().filter(|next| next.0.0 <= now) {
            self.coming.pop();
            if let Some(Node { row, track: Some(track), .. }) = tree.nodes.get(&target)
                && track.due == Some(due)
            {
                let round = &mut self.rounds[usize::from(!track.covered(Test::Chosen).is_empty())];
                let waiting = round.waiting.entry(*row).or_default();
                round.new.extend(waiting.is_empty().then_some(*row));
                waiting.push_back((due, target));
                round.hosts += usize::from(is_host(target));
            }
        }
        loop {
            self.turn = (self.turn + 1) % 4;
            let first = usize::from(self.turn == 0);
            let (due, target) = self.rounds[first].pop().or_else(|| self.rounds[1 - first].pop())?;
            if tree.track(target).and_then(|track| track.due.take_if(|planned| *planned == due)).is_some() {
                return Some(target);
            }
        }
    }
}

impl Round {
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
