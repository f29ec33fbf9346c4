//! The targets to judge. Those that are due take turns by row, so that a storm on one row cannot hold up another.
//! A storm on thousands of rows makes that round long, so every third turn goes to the row that fell due last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use floodwall_model::Time;
use ipnet::IpNet;

use super::track::Track;
use super::tree::Tree;

/// An entry counts only if its track is still due then.
#[derive(Default)]
pub(super) struct Agenda {
    coming: BinaryHeap<Reverse<(Time, IpNet)>>,
    /// By row, in the order in which they fell due. None is empty.
    waiting: BTreeMap<IpNet, VecDeque<(Time, IpNet)>>,
    /// Those rows that have yet to have a turn, in the order in which they fell due.
    new: VecDeque<IpNet>,
    /// The others, the next one first.
    served: VecDeque<IpNet>,
    turn: u8,
}

impl Agenda {
    #[inline]
    pub(super) fn add(&mut self, target: IpNet, track: &mut Track, due: Time) {
        if track.due.is_none_or(|planned| due < planned) {
            track.due = Some(due);
            self.coming.push(Reverse((due, target)));
        }
    }

    pub(super) fn due(&self) -> Option<Time> {
        let waiting = self.new.front().or(self.served.front()).map(|row| &self.waiting[row][0]);
        waiting.or(self.coming.peek().map(|next| &next.0)).map(|(due, _)| *due)
    }

    /// Takes the next target that is due.
    pub(super) fn pop(&mut self, tree: &mut Tree, now: Time) -> Option<IpNet> {
        while let Some(Reverse((due, target))) = self.coming.peek().copied().filter(|next| next.0.0 <= now) {
            self.coming.pop();
            if let Some(node) = tree.nodes.get(&target) {
                let waiting = self.waiting.entry(node.row).or_default();
                self.new.extend(waiting.is_empty().then_some(node.row));
                waiting.push_back((due, target));
            }
        }
        loop {
            let row = self.next_row()?;
            let waiting = self.waiting.get_mut(&row)?;
            let (due, target) = waiting.pop_front()?;
            if waiting.is_empty() {
                self.waiting.remove(&row);
            } else {
                self.served.push_back(row);
            }
            if tree.track(target).and_then(|track| track.due.take_if(|planned| *planned == due)).is_some() {
                return Some(target);
            }
        }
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
