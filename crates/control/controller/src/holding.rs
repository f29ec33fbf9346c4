//! Which customer has each name, and so what a token for that name may be shown.
//!
//! Minutes and attack records carry their customers' ids. Those of a release without ids carry only names, and go by time:
//! from when a name was its holder's, less the times that restores have forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{CustomerId, Epoch, Paged, Plan, Time};
use serde::{Deserialize, Serialize};

/// The default is a customer from before there were ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    id: CustomerId,
    /// What has an [inherited](CustomerId::INHERITED) id is not its own from this second on.
    inherits_before: Epoch,
}

impl Default for Holder {
    fn default() -> Self {
        Self { id: CustomerId::INHERITED, inherits_before: Epoch::MAX }
    }
}

/// The replicated record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holders {
    /// The latest holder of each name, also if it has left. Inherited ones have no entry.
    #[serde(default)]
    by_name: Paged<String, Holder>,
    /// The names that may have been somebody else's, each with the second from which it has not.
    reused_from: Paged<String, Epoch>,
    /// The customers that have lost their last prefix, and are still in the file by their defaults.
    #[serde(default)]
    resting: BTreeSet<String>,
    /// As in [`Holding`].
    forgotten: Vec<(Epoch, Epoch)>,
    /// The second after an earlier release's last change, until the replicas have shown that it really was the last.
    pub(crate) unconfirmed_from: Option<Epoch>,
}

impl Holders {
    /// Notes a new revision's customers that have no prefix. Returns those that had none in the one before, and so go on.
    pub(crate) fn rest(&mut self, mut rowless: BTreeSet<String>, before: Option<&Plan>) -> BTreeSet<String> {
        rowless.retain(|name| {
            before.is_some_and(|it| it.customers.has_customer(name)) || self.resting.contains(name)
        });
        std::mem::replace(&mut self.resting, rowless)
    }

    /// The same for one customer.
    pub(crate) fn rest_one(&mut self, name: &str, is_rowless: bool, before: &Plan) -> bool {
        let rested = self.resting.remove(name);
        if is_rowless && (rested || before.customers.has_customer(name)) {
            self.resting.insert(name.into());
        }
        rested
    }

    pub(crate) fn resting(&self) -> &BTreeSet<String> {
        &self.resting
    }

    /// Gives names to new customers, each of which has had its name from that second, and gives the plan its ids. It keeps
    /// those of the plan before for the customers whose rows are the same.
    pub(crate) fn give(
        &mut self,
        names: &BTreeMap<String, Epoch>,
        plan: &mut Plan,
        before: Option<&Plan>,
        at: Time,
    ) {
        for (name, since) in names {
            let holder = Holder { id: CustomerId::new(name, plan.version, at), inherits_before: Epoch::MIN };
            self.by_name.insert(name.clone(), holder);
            if *since > 0 {
                self.reused_from.insert(name.clone(), *since);
            }
        }
        let (earlier, rows) =
            (before.map(|it| it.customers.clone()).unwrap_or_default(), plan.customers.rows().clone());
        plan.customers.take_ids(&earlier);
        let owners =
            rows.differing(earlier.rows()).flat_map(|(_, both)| both).flatten().map(|row| row.customer());
        for name in BTreeSet::from_iter(owners.chain(names.keys().map(String::as_str))) {
            let id = self.by_name.get(name).filter(|_| rows.count_of(name) > 0).map(|it| it.id);
            if id.unwrap_or_default() != plan.customers.id_of(name) {
                plan.customers.set_id(name, id);
            }
        }
    }

    /// Gives a restored plan its ids. If the backup may be from before an upgrade, other customers may have inherited its
    /// names since. So its own get ids, and keep only what is older than the backup.
    pub(crate) fn restore(&mut self, plan: &mut Plan, at: Time) {
        if let Some(inherits_before) = self.unconfirmed_from.take() {
            self.forgotten.push((inherits_before, at.epoch()));
            for name in plan.customers.names() {
                let holder = Holder { id: CustomerId::new(name, plan.version, at), inherits_before };
                self.by_name.insert(name.into(), self.by_name.get(name).copied().unwrap_or(holder));
            }
        }
        self.give(&BTreeMap::new(), plan, None, at);
    }

    pub(crate) fn holding_of(&self, name: &str) -> Holding {
        Holding {
            holder: Some(self.by_name.get(name).copied().unwrap_or_default()),
            since: self.reused_from.get(name).copied().unwrap_or(0),
            restored_in: 0,
            forgotten: self.forgotten.clone(),
        }
    }
}

/// What belongs to the latest holder of a name. The default is everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    pub holder: Option<Holder>,
    /// Before this second, the name may have been somebody else's.
    pub since: Epoch,
    /// The second of the last restore. Windows have no ids, and earlier ones may have been counted under a lost plan.
    pub restored_in: Epoch,
    /// The times of which nothing says who had each name: from the second after a backup's last change to that of its
    /// restore, where the backup was made by a release without ids.
    pub forgotten: Vec<(Epoch, Epoch)>,
}

impl Holding {
    pub fn has_window(&self, epoch: Epoch) -> bool {
        epoch >= self.since.max(self.restored_in)
    }

    /// Whether it has the minute that starts in this second, whose traffic under its name has these ids.
    pub fn has_minute(&self, start: Epoch, owners: &BTreeSet<CustomerId>) -> bool {
        let seconds = start..start.saturating_add(60);
        let is_inherited = |it: Holder| seconds.end <= it.inherits_before && !self.has_gap_in(&seconds);
        start >= self.since && owners.iter().all(|id| self.owns(*id, is_inherited))
    }

    /// An attack that lasted beyond a forgotten time was known to the backup, or has been since the restore.
    pub fn owns_attack(&self, id: CustomerId, first: Epoch, last: Epoch) -> bool {
        let is_forgotten = self.forgotten.iter().any(|&(from, to)| from <= first && last <= to);
        self.owns(id, |it| first < it.inherits_before && !is_forgotten)
    }

    fn owns(&self, id: CustomerId, is_inherited: impl Fn(Holder) -> bool) -> bool {
        self.holder.is_none_or(|it| if id == CustomerId::INHERITED { is_inherited(it) } else { id == it.id })
    }

    /// Whether any of these seconds is forgotten.
    pub fn has_gap_in(&self, seconds: &Range<Epoch>) -> bool {
        self.forgotten.iter().any(|&(from, to)| from < seconds.end && seconds.start < to)
    }
}

#[cfg(test)]
mod tests;
