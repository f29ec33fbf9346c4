//! When the committed set is saved, and how much of it.
//!
//! The controllers have every rule, so this copy only serves an enforcer that restarts out of their reach. A save costs what has
//! changed since the last one. The set is written whole only once the changes outweigh it.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_model::{Filter, Instant};
use floodwall_node::{DiskError, Offloaded};
use ipnet::IpNet;

use crate::Handle;
use crate::store::{Change, Saved, Store};
use crate::wanted::Wanted;

/// A new set is saved once it has stood this long, so that the rush to install it is over.
const DELAY: Duration = Duration::from_millis(200);
/// In a longer rush it is saved this often, and once more when the enforcer stops.
const GAP: Duration = Duration::from_secs(1);
/// A set of more rules than this changes all the time. It is saved as a second ends, when the enforcer is awake anyway.
const FEW_RULES: usize = 20;
/// A change takes as much room as this many filters, apart from its own.
const CHANGE_WEIGHT: usize = 8;

pub(crate) struct Saver {
    store: Store,
    saving: Option<Offloaded<Result<(), DiskError>>>,
    /// When the first change that is not saved came, and the last.
    unsaved: Option<(Instant, Instant)>,
    saved_at: Instant,
    /// `None` unless the disk has a set from this life of the enforcer, to which a change can be added.
    on_disk: Option<OnDisk>,
}

struct OnDisk {
    version: u64,
    /// That of the changes since it was written whole, in filters.
    weight: usize,
    /// The filters that were saved before the edge had them.
    uninstalled: Vec<IpNet>,
}

impl Saver {
    pub(crate) fn new(store: Store) -> Self {
        Self { store, saving: None, unsaved: None, saved_at: Instant::default(), on_disk: None }
    }

    pub(crate) fn handle_change(&mut self, now: Instant) {
        self.unsaved.get_or_insert((now, now)).1 = now;
    }

    /// Waits for the save that is under way. Dropping the future loses nothing.
    pub(crate) async fn outcome(&mut self) -> Result<(), DiskError> {
        let Some(saving) = &mut self.saving else { return std::future::pending().await };
        let outcome = saving.await;
        self.saving = None;
        if outcome.is_err() {
            self.on_disk = None;
            self.handle_change(self.saved_at);
        }
        outcome
    }

    /// Starts a save if one is due. Returns when one will be, unless that is as a second ends.
    pub(crate) fn poll(
        &mut self,
        wanted: &mut Wanted,
        handle: &Handle,
        is_new_second: bool,
        now: Instant,
    ) -> Option<Instant> {
        let ((first, last), version) =
            self.unsaved.zip(wanted.version()).filter(|_| self.saving.is_none())?;
        let rules = wanted.committed().len();
        let due = (last + DELAY).min(first + GAP).max(self.saved_at + GAP);
        match rules > FEW_RULES {
            true if !is_new_second => return None,
            false if now < due => return Some(due),
            _ => {}
        }
        let changed = wanted.take_recommitted();
        let base = self.on_disk.take().filter(|it| it.weight <= 2 * rules).zip(changed);
        let (saved, removed, weight) = match base {
            Some((on_disk, changed)) => {
                let targets = BTreeSet::from_iter(changed.into_iter().chain(on_disk.uninstalled));
                let filters = targets.iter().filter_map(|it| wanted.committed_on(*it));
                let saved = Saved {
                    vetoes: wanted.vetoes().after(on_disk.version),
                    ..dated(version, filters, handle)
                };
                let weight = on_disk.weight + CHANGE_WEIGHT + targets.len();
                (
                    saved,
                    Some(targets.into_iter().filter(|it| wanted.committed_on(*it).is_none()).collect()),
                    weight,
                )
            }
            None => (whole(version, wanted, handle), None, 0),
        };
        let uninstalled =
            saved.filters.iter().filter(|(_, at)| at.is_none()).map(|(it, _)| it.target).collect();
        self.saving = Some(match removed {
            Some(removed) => self.store.save_change(Change { put: saved, removed }),
            None => self.store.save(saved),
        });
        (self.on_disk, self.unsaved, self.saved_at) =
            (Some(OnDisk { version, weight, uninstalled }), None, now);
        None
    }

    /// For an enforcer that stops.
    pub(crate) fn save_last(&self, wanted: &Wanted, handle: &Handle) -> Result<(), DiskError> {
        let version = wanted.version().filter(|_| self.unsaved.is_some() || self.saving.is_some());
        version.map_or(Ok(()), |version| self.store.save_last(&whole(version, wanted, handle)))
    }
}

fn whole(version: u64, wanted: &Wanted, handle: &Handle) -> Saved {
    Saved { vetoes: wanted.vetoes().clone(), ..dated(version, wanted.committed(), handle) }
}

fn dated<'a>(version: u64, filters: impl Iterator<Item = &'a Filter>, handle: &Handle) -> Saved {
    let entries = &handle.installed().entries;
    let filters = filters.map(|it| (it.clone(), entries.get(&it.target).map(|entry| entry.installed_at)));
    Saved { version, filters: filters.collect(), vetoes: Default::default() }
}
