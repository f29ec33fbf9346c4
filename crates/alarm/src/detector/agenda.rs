//! The targets to judge. Those that are due take turns by row, so that a storm on one row cannot hold up another.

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
    /// Those rows, the next one first.
    turns: VecDeque<IpNet>,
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
        let waiting = self.turns.front().map(|row| &self.waiting[row][0]);
        waiting.or(self.coming.peek().map(|next| &next.0)).map(|(due, _)| *due)
    }

    /// Takes the next target that is due.
    pub(super) fn pop(&mut self, tree: &mut Tree, now: Time) -> Option<IpNet> {
        while let Some(Reverse((due, target))) = self.coming.peek().copied().filter(|next| next.0.0 <= now) {
            self.coming.pop();
            if let Some(node) = tree.nodes.get(&target) {
                let waiting = self.waiting.entry(node.row).or_default();
                self.turns.extend(waiting.is_empty().then_some(node.row));
                waiting.push_back((due, target));
            }
        }
        loop {
            let row = self.turns.pop_front()?;
            let waiting = self.waiting.get_mut(&row)?;
            let (due, target) = waiting.pop_front()?;
            if waiting.is_empty() {
                self.waiting.remove(&row);
            } else {
                self.turns.push_back(row);
            }
            if tree.track(target).and_then(|track| track.due.take_if(|planned| *planned == due)).is_some() {
                return Some(target);
            }
        }
    }
}
