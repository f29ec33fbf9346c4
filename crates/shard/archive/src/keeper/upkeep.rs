//! Keeps the store like its siblings', and sound: fetches, deletes by age, checks, and makes indexes again.

use std::time::Duration;

use floodwall_model::{Epoch, Instant, Time};
use floodwall_wire::minutes::{Exchange, Inventory};

use super::{Keeper, MAX_UNSAVED};
use crate::Error;
use crate::minute::span;
use crate::repair::{lacking, starts};
use crate::salvage::Find;
use crate::store::{HOUR, Store, hour_of};

const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
/// One saved minute is read back and checked this often: a month of them in five days.
pub(super) const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// A minute that is not saved within this time is put on disk meanwhile.
const STORE_AFTER: Duration = Duration::from_secs(10);
/// The most epochs' worth of minutes deleted in one transaction.
const MAX_DELETION: Epoch = 3600;
/// The most minutes whose index is made again in one transaction.
const MAX_REINDEXED: usize = 16;

impl Keeper {
    pub(super) fn maintain(&mut self, now: Instant, time: Time) {
        let floor = self.floor(time);
        self.note_saved_early(time);
        if self.is_writable {
            let fetches = self.repair.poll_fetches(&self.inventory.saved, floor, now);
            self.outbox.extend(fetches.into_iter().map(|(from, start)| (from, Exchange::Fetch(start))));
            self.reindex();
            self.check_against_plans();
            self.salvage();
            self.merge(floor);
        }
        if now < self.next_inventory {
            return;
        }
        self.next_inventory = now + INVENTORY_INTERVAL;
        self.inventory.unsaved = self.unsaved().map(|(start, _)| span(start)).collect();
        self.inventory.open_from = self.open_from();
        let retention = self.retention;
        if self.inventory.retention != retention && self.write(|store| store.set_retention(retention)) {
            self.inventory.retention = retention;
        }
        // An inventory also says what a replica lacks.
        if self.taking_over_until().is_none() {
            let digest = self.versions.digest(&self.inventory.saved);
            self.tell_siblings(&Exchange::Inventory(Inventory {
                retention,
                digest,
                ..self.inventory.clone()
            }));
        }
        // One that cannot vote is as good as absent, and its siblings must vouch for each other.
        if self.is_writable {
            self.greet(now);
        }
        self.supersede(self.superseded_elsewhere(floor).collect());
        self.delete_expired(time);
        self.store_a_candidate(now);
        self.check_an_hour();
        if now >= self.next_scrub.0 {
            let next = self.saved_from(self.next_scrub.1);
            self.next_scrub = (now + SCRUB_INTERVAL, next.map_or(Epoch::MIN, |start| start + 60));
            next.into_iter().for_each(|start| self.verify(start));
        }
    }

    /// Call it also as soon as the store has been opened, or the minutes that wait take what room a full disk has for this.
    pub(crate) fn delete_expired(&mut self, time: Time) {
        // A new disk may have yet to hear of a longer retention.
        let may_delete = self.started_at.is_some() && !self.inventory.is_new;
        let Some(oldest) = self.inventory.saved.first().filter(|_| may_delete) else { return };
        let end = self.floor(time).min(oldest.start + MAX_DELETION);
        if oldest.start < end && self.write(|store| store.delete_before(end)) {
            self.inventory.saved.remove(Epoch::MIN..end);
            self.versions.forget_before(end);
            self.inventory.superseded.remove(Epoch::MIN..end);
        }
    }

    /// Lets a minute that waits for the siblings outlast a restart, unless it has been withdrawn.
    fn store_a_candidate(&mut self, now: Instant) {
        let due = self.agreements.iter().find_map(|(start, agreement)| {
            let (held, since) = (agreement.candidate(), agreement.waiting_since());
            let has_waited = held.is_none() || since.is_some_and(|since| now - since >= STORE_AFTER);
            (has_waited && agreement.stored != held.map(|held| held.merit)).then(|| (*start, held.cloned()))
        });
        if let Some((start, candidate)) = due
            && self.write(|store| store.set_candidate(start, candidate.as_ref()))
        {
            self.agreements.entry(start).or_default().stored = candidate.map(|candidate| candidate.merit);
        }
    }

    fn salvage(&mut self) {
        let Some(salvage) = &mut self.salvage else { return };
        // If every replica's file is damaged, the last minutes may have been saved again meanwhile.
        let recent = salvage.began_at.epoch() - 60 * MAX_UNSAVED as Epoch;
        let finds = salvage.step(|start| start >= recent || !self.inventory.saved.contains(&start));
        self.take_over(finds);
        // After a failed write it starts over, as the store is opened again.
        self.salvage.take_if(|salvage| salvage.is_done() && self.is_writable);
    }

    fn merge(&mut self, floor: Epoch) {
        let Some(merge) = self.merges.last_mut() else { return };
        let finds = merge.step(&self.versions, floor, |start| !self.inventory.saved.contains(&start));
        self.take_over(finds);
        self.merges.pop_if(|merge| self.is_writable && merge.end_if_done());
    }

    fn take_over(&mut self, finds: Vec<Find>) {
        for find in finds {
            match find {
                Find::Minute(start, value) => self.save(start, &value),
                Find::Superseded(starts) => self.supersede(starts),
                Find::Retention(retention) => self.retention = self.retention.max(retention),
            }
        }
    }

    /// While it reads other files, a time after which those have no minute.
    pub(super) fn taking_over_until(&self) -> Option<Time> {
        self.salvage.iter().map(|it| it.began_at).chain(self.merges.iter().map(|it| it.began_at)).max()
    }

    fn greet(&mut self, now: Instant) {
        let siblings: Vec<_> = self.replicas.iter().filter(|name| **name != self.me).collect();
        let (&[first, second], Some(started)) = (&siblings[..], self.started_at) else { return };
        for (to, third) in [(first, second), (second, first)] {
            let greeting = self.pledges.greet(to, third, started.epoch().div_euclid(60) * 60, now);
            self.outbox.push_back((to.clone(), Exchange::Greeting(greeting)));
        }
    }

    pub(super) fn superseded_elsewhere(&self, floor: Epoch) -> impl Iterator<Item = Epoch> {
        let theirs = self.repair.inventories();
        theirs.flat_map(move |theirs| lacking(&self.inventory.superseded, &theirs.superseded, floor))
    }

    pub(super) fn saved_from(&self, from: Epoch) -> Option<Epoch> {
        self.inventory.saved.overlapping(from..Epoch::MAX).next().map(|range| range.start.max(from))
    }

    /// Checks every record of a minute.
    pub(super) fn verify(&mut self, start: Epoch) {
        let is_indexed = |store: &Store, start| match store.read(start).and(Ok(store.verify_index(start)))? {
            Err(Error::Damaged) => Ok(false),
            result => result.map(|()| true),
        };
        if !self.unindexed.contains(&start) && self.read(start, is_indexed) == Some(false) {
            tracing::error!(minute = start, "a saved minute's index is damaged; making it again");
            self.damaged += 1;
            self.unindexed.insert(span(start));
        }
    }

    fn reindex(&mut self) {
        let due: Vec<_> = self.unindexed.iter().rev().cloned().flat_map(starts).take(MAX_REINDEXED).collect();
        let read = |start: &Epoch| self.read(*start, Store::read).map(|(_, minute)| (*start, minute));
        let (minutes, plan): (Vec<_>, _) =
            (due.iter().filter_map(read).collect(), self.plans.newest().clone());
        if minutes.is_empty() || self.write(|store| store.reindex(&minutes, &plan)) || self.is_writable {
            due.into_iter().for_each(|start| self.unindexed.remove(span(start)));
        }
    }

    /// Makes the next hour's peaks again, unless its record is of just the minutes that are saved.
    fn check_an_hour(&mut self) {
        let hour = self.saved_from(self.next_hour).map(hour_of);
        self.next_hour = hour.map_or(Epoch::MIN, |hour| hour + HOUR);
        let Some(hour) = hour.filter(|_| self.is_writable) else { return };
        let saved: Vec<_> =
            (hour..hour + HOUR).step_by(60).filter(|start| self.inventory.saved.contains(start)).collect();
        let (plan, mut suspect) = (self.plans.newest().clone(), None);
        let remade = self.read(saved[0], |store, _| match store.hour(&saved)? {
            Some(_) => Ok(None),
            None => Ok(store.peaks(&saved, &plan, &mut |start| suspect = Some(start)).ok()),
        });
        suspect.into_iter().for_each(|start| self.verify(start));
        if let Some(peaks) = remade.flatten() {
            self.write(|store| store.set_hour(&saved, peaks));
        }
    }
}
