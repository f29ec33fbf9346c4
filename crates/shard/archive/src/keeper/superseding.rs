//! Marks the saved minutes that are known to lack something: later records, or a plan.

use floodwall_model::{Epoch, Time};
use floodwall_wire::minutes::Merit;

use super::Keeper;
use crate::handle::Late;
use crate::minute::{Draft, Minute, span};
use crate::store::Store;

/// A record that was read this long after a minute was added up is surely not in it, though clocks differ a little.
const SURELY_LATER_MS: i64 = 1000;
/// The most minutes that are held against the plans in one step.
const MAX_CHECKED: usize = 16;

/// A version that is better only in its status shows no data that the saved one lacks.
fn has_more(version: Merit, saved: Merit) -> bool {
    saved < version && (saved.packets, saved.records) != (version.packets, version.records)
}

impl Keeper {
    pub(super) fn handle_late(&mut self, late: &Late) {
        let &Late { minute, ref collector, read_at, ref deltas, is_past_keeping } = late;
        let lacks_it = |saved: Minute| {
            let made_at = saved.notes.map_or(Time::start_of(minute + 120), |notes| notes.made_at);
            let is_resend = deltas.iter().all(|(stream, sequences)| {
                let merged = saved.merged.get(stream);
                merged.is_some_and(|merged| sequences.iter().all(|run| merged.gaps(run).next().is_none()))
            });
            let is_missed = saved.missing.iter().any(|missing| *missing.name == **collector);
            read_at.ms_since(made_at) > SURELY_LATER_MS || (is_past_keeping && is_missed && !is_resend)
        };
        if !self.inventory.superseded.contains(&minute)
            && self.read(minute, Store::read).is_some_and(|(_, saved)| lacks_it(saved))
        {
            self.supersede(vec![minute]);
        }
    }

    /// A minute that is counted for the second time, after a step back, has other traffic even if that is less.
    pub(super) fn check_against_draft(&mut self, draft: &Draft) {
        let (start, merit) = (draft.start, draft.merit());
        let is_recount = self.saved_early.contains(&start) && draft.absent.is_none() && merit.packets > 0;
        if is_recount || self.read(start, Store::read).is_some_and(|(_, saved)| has_more(merit, saved.merit))
        {
            self.supersede(vec![start]);
        }
    }

    pub(super) fn note_saved_early(&mut self, time: Time) {
        let present = time.epoch().div_euclid(60) * 60;
        let saved = [present, present + 60].into_iter().filter(|start| self.inventory.saved.contains(start));
        self.saved_early.extend(saved.map(span));
    }

    /// `own` is the merit of what this replica had for it.
    pub(super) fn check_newly_saved(&mut self, start: Epoch, saved: Minute, own: Option<Merit>) {
        if own.is_some_and(|own| has_more(own, saved.merit))
            || saved.notes.is_some_and(|notes| notes.basis.is_outdated(self.plans.newest()))
        {
            self.supersede(vec![start]);
        }
    }

    /// Call it when the plans or the store are new. A minute that is saved later is checked then.
    pub(super) fn doubt_minutes(&mut self) {
        let news = self.plans.newest().recounts().rev().take_while(|it| it.version > self.checked_through);
        self.unchecked.extend(news.map(|recount| recount.minute));
    }

    /// Goes from each recount's minute to the first that knew of it.
    pub(super) fn check_against_plans(&mut self) {
        let (plan, mut outdated) = (self.plans.newest().clone(), Vec::new());
        for _ in 0..MAX_CHECKED {
            let Some(start) = self.unchecked.pop_first().and_then(|from| self.saved_from(from)) else {
                continue;
            };
            match self.read(start, Store::read).map(|(_, saved)| saved.notes) {
                Some(Some(notes)) if notes.basis.is_outdated(&plan) => outdated.push(start),
                Some(_) => continue,
                // A damaged one is checked when it has been fetched again.
                None => {}
            }
            self.unchecked.insert(start + 60);
        }
        self.supersede(outdated);
        // The last recount may change with every plan, which would be too many writes.
        if let Some(done) = plan.recounts().nth_back(1)
            && self.unchecked.is_empty()
            && done.version > self.checked_through
            && self.write(|store| store.set_checked_through(done.version))
        {
            self.checked_through = done.version;
        }
    }

    pub(super) fn supersede(&mut self, mut starts: Vec<Epoch>) {
        starts.retain(|start| !self.inventory.superseded.contains(start));
        if !starts.is_empty() && self.write(|store| store.supersede(&starts)) {
            self.inventory.superseded.extend(starts.into_iter().map(span));
        }
    }
}
