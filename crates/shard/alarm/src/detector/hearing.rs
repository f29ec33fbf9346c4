//! Judges the targets that are due, a batch at a time.
//!
//! A judgement changes only its target's track, and of other tracks it reads only the narrower ones. So the targets of one
//! prefix length can be judged side by side, each with its track taken out of the tree.

use std::cmp::Reverse;

use floodwall_model::{Crossing, Time};
use ipnet::IpNet;
use itertools::Itertools;

use super::track::Track;
use super::{Detector, WORK_PER_POLL};
use crate::{TARGETS, spread};

/// A batch has this many hosts at most: usually, and in haste, when a poll has only one.
const BATCH: [usize; 2] = [768, 8];
/// A wider target takes the place of this many.
const WIDE: usize = 4;
/// A poll has so many times the work while a storm's victims wait to be judged.
const IN_STORM: usize = 5;

/// One target while it is judged, and what is to be done afterwards.
pub(super) struct Hearing {
    pub(super) target: IpNet,
    pub(super) track: Track,
    pub(super) found: Vec<Crossing>,
    /// How many shares have been read.
    pub(super) work: usize,
    pub(super) new_proofs: u64,
    /// When its proofs are to be repeated.
    pub(super) repeats: Vec<Time>,
    /// A proof has been made or has lapsed.
    pub(super) has_other_proofs: bool,
    /// Its flood is over, and its past may support no other.
    pub(super) forgets_past: bool,
    again_at: Option<Time>,
}

impl Hearing {
    /// It is to be judged again by then, even if nothing comes.
    pub(super) fn again_by(&mut self, due: Time) {
        self.again_at = Some(self.again_at.map_or(due, |planned| planned.min(due)));
    }
}

fn weight(target: IpNet) -> usize {
    if target.prefix_len() == target.max_prefix_len() { 1 } else { WIDE }
}

impl Detector {
    /// Judges what is due, up to one poll's work.
    pub(super) fn judge_due(&mut self) -> Vec<Crossing> {
        let (mut found, mut work) = (Vec::new(), 0);
        let polls = if self.is_taking_in_storm() && self.agenda.unjudged() > 0 { IN_STORM } else { 1 };
        let most = if self.is_in_haste() { 1 } else { polls * WORK_PER_POLL };
        while work < most {
            let mut batch = self.next_batch();
            if batch.is_empty() {
                break;
            }
            batch.sort_by_key(|target| Reverse(target.prefix_len()));
            for alike in batch.chunk_by(|one, next| one.prefix_len() == next.prefix_len()) {
                let mut hearings = alike.iter().filter_map(|target| self.open(*target)).collect_vec();
                spread(&mut hearings, TARGETS / weight(alike[0]), |hearing| self.judge(hearing));
                work += hearings.into_iter().map(|hearing| self.close(hearing, &mut found)).sum::<usize>();
            }
        }
        self.work += work;
        found
    }

    fn next_batch(&mut self) -> Vec<IpNet> {
        let (mut batch, mut size) = (Vec::new(), 0);
        while size < BATCH[usize::from(self.is_in_haste())]
            && let Some(target) = self.agenda.pop(&mut self.tree, self.now).or_else(|| self.next_repeat())
        {
            size += weight(target);
            batch.push(target);
        }
        batch
    }

    fn next_repeat(&mut self) -> Option<IpNet> {
        let now = self.now;
        loop {
            let Reverse((_, target)) = self.repeats.peek().copied().filter(|next| next.0.0 <= now)?;
            self.repeats.pop();
            let mut proofs = self.tree.track(target).into_iter().flat_map(|it| it.proved.iter().flatten());
            if proofs.any(|proved| proved.repeat_at <= now) {
                return Some(target);
            }
        }
    }

    fn open(&mut self, target: IpNet) -> Option<Hearing> {
        let track = self.tree.nodes.get_mut(&target)?.track.take()?;
        let (found, work, new_proofs, repeats, has_other_proofs, forgets_past, again_at) = Default::default();
        Some(Hearing {
            target,
            track,
            found,
            work,
            new_proofs,
            repeats,
            has_other_proofs,
            forgets_past,
            again_at,
        })
    }

    /// Returns the work that was done.
    fn close(&mut self, mut hearing: Hearing, found: &mut Vec<Crossing>) -> usize {
        let target = hearing.target;
        let track = self.tree.nodes[&target].track.insert(hearing.track);
        hearing.again_at.into_iter().for_each(|due| self.agenda.add(target, track, due));
        self.recall.handle_judged(target, track, self.collectors.whole_from);
        self.repeats.extend(hearing.repeats.into_iter().map(|due| Reverse((due, target))));
        self.new_proofs += hearing.new_proofs;
        found.append(&mut hearing.found);
        if hearing.forgets_past
            && let Some(row) = self.plan.customers.row_around(target)
        {
            self.tree.forget_past(target, row);
        }
        if hearing.has_other_proofs {
            self.choose_totals(target);
        }
        hearing.work
    }
}
