//! Judges the targets that are due, a batch at a time.
//!
//! A judgement changes only its target's track, and of other tracks it reads only the narrower ones. So the targets of one
//! prefix length can be judged side by side, each with its track taken out of the tree.
//!
//! No alarm is read during a batch, so its cost is bounded twice. It is filled by what its targets have lately cost. And it is
//! dealt into *hands*, each of which stops once it has cost far more than that. Neither depends on how many threads there are.
//! A target that is too much for a batch gets a [dossier](super::dossier).

use std::cmp::Reverse;

use floodwall_model::{Crossing, Time};
use ipnet::IpNet;
use itertools::Itertools;

use super::agenda::{Kind, Turn, USUAL_COST};
use super::dossier::{Basis, Subject};
use super::overlap::Overlap;
use super::track::Track;
use super::{Detector, WORK_PER_POLL, meter};
use crate::{TARGETS, is_host, spread};

/// A batch has this weight at most: usually, and in haste, when a poll has only one.
const BATCH: [usize; 2] = [768, 8];
/// A hand that has cost this much more than was expected judges no more.
const OVERSPENT: usize = 2 * TARGETS * USUAL_COST;
/// A calm target that has waited this long is one of too many, and is judged in haste.
const OVERDUE_MS: i64 = 250;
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
    /// Its proof has counted these twice.
    pub(super) overlap: Option<Overlap>,
    again_at: Option<Time>,
    turn: Turn,
    /// What its shares and its tests have cost together, once it has been judged.
    cost: Option<usize>,
}

impl Hearing {
    /// It is to be judged again by then, even if nothing comes.
    pub(super) fn again_by(&mut self, due: Time) {
        self.again_at = Some(self.again_at.map_or(due, |planned| planned.min(due)));
    }
}

impl Detector {
    /// Judges what is due, up to one poll's work.
    pub(super) fn judge_due(&mut self) -> Vec<Crossing> {
        let mut found = Vec::new();
        let polls = if self.is_taking_in_storm() && self.agenda.unjudged() > 0 { IN_STORM } else { 1 };
        let until = self.cost + if self.is_in_haste() { 1 } else { polls * WORK_PER_POLL };
        while self.cost < until {
            let mut batch = self.next_batch();
            if batch.is_empty() {
                break;
            }
            batch.sort_by_key(|turn| Reverse(turn.target.prefix_len()));
            for alike in batch.chunk_by(|one, next| one.target.prefix_len() == next.target.prefix_len()) {
                let mut hearings = alike.iter().filter_map(|turn| self.open(*turn)).collect_vec();
                for hearing in hearings.extract_if(.., |hearing| self.needs_dossier(hearing)).collect_vec() {
                    self.tree.nodes[&hearing.target].track = Some(hearing.track.stand_in(self.now));
                    self.add_dossier(&[hearing.target], Subject::Target(hearing.into()));
                }
                self.hear(&mut hearings);
                let unheard = hearings.extract_if(.., |hearing| hearing.cost.is_none()).collect_vec();
                unheard.into_iter().rev().for_each(|hearing| self.adjourn(hearing));
                for hearing in hearings {
                    (self.work, self.cost) =
                        (self.work + hearing.work, self.cost + hearing.cost.unwrap_or(0));
                    self.close(hearing, &mut found);
                }
            }
        }
        found
    }

    fn next_batch(&mut self) -> Vec<Turn> {
        let (mut batch, mut weight) = (Vec::new(), 0);
        while weight < BATCH[usize::from(self.is_in_haste())]
            && let Some(turn) = self.agenda.pop(&mut self.tree, self.now)
        {
            weight += turn.weight;
            batch.push(turn);
        }
        batch
    }

    fn hear(&self, hearings: &mut [Hearing]) {
        let weight: usize = hearings.iter().map(|hearing| hearing.turn.weight.min(TARGETS)).sum();
        let count = weight.div_ceil(TARGETS);
        let mut hands = (0..count).map(|_| Vec::new()).collect_vec();
        hearings.iter_mut().enumerate().for_each(|(nth, hearing)| hands[nth % count].push(hearing));
        spread(&mut hands, 1, |hand| {
            let mut overspent = 0;
            for hearing in hand {
                overspent += self.hear_one(hearing).saturating_sub(hearing.track.cost);
                if overspent >= OVERSPENT {
                    break;
                }
            }
        });
    }

    /// Returns its cost.
    pub(super) fn hear_one(&self, hearing: &mut Hearing) -> usize {
        let tests = meter::measure(|| self.judge(hearing));
        *hearing.cost.insert(tests + hearing.work)
    }

    /// In haste, the copy and the other thread would only take their time from the same ration.
    fn needs_dossier(&self, Hearing { target, track, .. }: &Hearing) -> bool {
        !is_host(*target) && !self.is_in_haste() && self.is_bulky(&[*target], track.cost)
    }

    /// The outcome is void if the target's own rule or a plan has changed since.
    pub(super) fn take_back_target(
        &mut self,
        mut hearing: Hearing,
        basis: &Basis,
        found: &mut Vec<Crossing>,
    ) {
        let (target, now) = (hearing.target, self.now);
        let holds = self.has_plans_of(basis, &[target]) && self.has_rule_of(basis, target);
        let is_overtaken = !self.ruled_since(basis, target).is_empty();
        let Some(stand_in) = self.tree.track(target) else { return };
        let Some(away) = stand_in.away.take_if(|away| away.since == basis.at) else { return };
        if holds {
            let track = &mut hearing.track;
            track.follow(stand_in);
            track.due = stand_in.due;
            if stand_in.is_quiet != away.was_quiet {
                (track.is_quiet, track.loud_at) = (stand_in.is_quiet, stand_in.loud_at);
            }
            if away.is_due || track.due.is_some() {
                track.unjudged_from = track.unjudged_from.min(stand_in.unjudged_from);
            }
            track.proved.iter_mut().flatten().for_each(|proved| proved.is_overtaken |= is_overtaken);
            self.close(hearing, found);
        }
        let Some(track) = self.tree.track(target) else { return };
        let due =
            away.added.iter().filter_map(|(share, is_backfill, at)| track.add(share, *is_backfill, *at));
        if let Some(due) = due.chain((away.is_due || !holds).then_some(now)).min() {
            self.agenda.add(target, track, due.max(now));
        }
    }

    fn open(&mut self, turn: Turn) -> Option<Hearing> {
        let place = &mut self.tree.nodes.get_mut(&turn.target)?.track;
        if let Some(away) = &mut place.as_mut()?.away {
            away.is_due = true;
            return None;
        }
        let mut track = place.take()?;
        track.is_hurried = turn.kind == Kind::Calm && self.now.ms_since(turn.due) >= OVERDUE_MS;
        let (found, work, new_proofs, repeats, has_other_proofs, forgets_past, again_at) = Default::default();
        Some(Hearing {
            target: turn.target,
            track,
            found,
            work,
            new_proofs,
            repeats,
            has_other_proofs,
            forgets_past,
            overlap: None,
            again_at,
            turn,
            cost: None,
        })
    }

    fn adjourn(&mut self, hearing: Hearing) {
        let node = &mut self.tree.nodes[&hearing.target];
        self.agenda.put_back(hearing.turn, node.row, node.track.insert(hearing.track), self.now);
    }

    fn close(&mut self, mut hearing: Hearing, found: &mut Vec<Crossing>) {
        let (target, cost) = (hearing.target, hearing.cost.unwrap_or(0));
        let track = self.tree.nodes[&target].track.insert(hearing.track);
        track.note_cost(cost);
        hearing.again_at.into_iter().for_each(|due| self.agenda.add(target, track, due));
        hearing.repeats.into_iter().for_each(|due| self.agenda.add_repeat(target, due));
        self.new_proofs += hearing.new_proofs;
        found.append(&mut hearing.found);
        if hearing.forgets_past
            && let Some(row) = self.plan.customers.row_around(target)
        {
            self.tree.forget_past(target, row);
        }
        if let Some(overlap) = &hearing.overlap {
            overlap.take_out(&mut self.tree, &[target], &self.plan, self.now);
        }
        if hearing.has_other_proofs {
            self.choose_totals(target);
        }
    }
}
