//! Counts that were made under another plan than that of their own second.
//!
//! A collector that has missed a plan goes on by the one before, and so does a replica. Most rows are the same in both, and must
//! not notice. So such counts are *translated*: a shard keeps what the second's own plan would have sent it, under that plan's
//! names. No address can then count on two shards, whichever collectors' copies they take.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use floodwall_model::{Epoch, Plan, Plans, Role, RowsPrint, ShardId, outermost, touching};
use floodwall_sketch::{Entry, Sketch};
use ipnet::IpNet;

use crate::routes::Routes;

/// How well some counts suit their window's plan. The worse is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// They are as that plan would have made them.
    #[default]
    Exact,
    /// The same, though a replica that lacks that plan names them otherwise.
    Renamed,
    /// They may lack some rows' traffic.
    Short,
}

pub(crate) struct Translation {
    /// `None` if the second's plan is forgotten, so that nothing can be kept.
    to: Option<Arc<Plan>>,
    shard: ShardId,
    /// The rows that only one of the plans has, or that they place otherwise, in order. `None` if any may be among them.
    recut: Option<Vec<IpNet>>,
    /// The widest of those.
    regions: Vec<IpNet>,
    has_links: bool,
    /// That of counts from which nothing is left out.
    pub(crate) fit: Fit,
}

impl Translation {
    /// From any of some plans.
    fn between<'a>(from: impl Iterator<Item = &'a Arc<Plan>>, to: &Arc<Plan>, shard: ShardId) -> Self {
        let (mut recut, mut fit, mut has_links) = (Vec::new(), Fit::Exact, true);
        let collectors =
            |plan: &Plan| Vec::from_iter(plan.with_role(Role::Collector).map(|it| it.name.clone()));
        for from in from {
            let place = |plan: &Plan, row| plan.customers.rows().get(row).map(|_| plan.place_of(row));
            recut.extend(
                to.changed_since(from).into_iter().filter(|row| place(from, *row) != place(to, *row)),
            );
            has_links &= from.shards == to.shards;
            let is_alike = from.policy.exporters == to.policy.exporters
                && (from.members == to.members || collectors(from) == collectors(to));
            fit = fit.max(match is_alike {
                true if RowsPrint::of(from) == RowsPrint::of(to) => Fit::Exact,
                true => Fit::Renamed,
                false => Fit::Short,
            });
        }
        recut.sort();
        // Addresses that have only lost their owner are the one kind whose counts cannot be lacking.
        if !has_links || recut.iter().any(|row| to.customers.covering(*row).is_some()) {
            fit = Fit::Short;
        }
        let regions = outermost(recut.iter().copied());
        Self { to: Some(to.clone()), shard, recut: Some(recut), regions, has_links, fit }
    }

    fn from_unknown(to: Option<&Arc<Plan>>, shard: ShardId, has_links: bool) -> Self {
        Self { to: to.cloned(), shard, recut: None, regions: Vec::new(), has_links, fit: Fit::Short }
    }

    /// The version of the plan that its results are under.
    pub(crate) fn version(&self) -> Option<u64> {
        self.to.as_ref().map(|plan| plan.version)
    }

    fn keeps(&self, &Entry { target, .. }: &Entry) -> bool {
        let Some(to) = &self.to else { return false };
        if self.recut.is_some() && touching(&self.regions, target).is_empty() {
            return true;
        }
        let rows = to.customers.rows();
        let Some(place) = rows.around(target).map(|row| to.place_of(row.prefix)) else { return false };
        // A counter cannot be divided between its row and a new one inside it.
        let is_new = |row: IpNet| self.recut.as_ref().is_none_or(|all| all.binary_search(&row).is_ok());
        target.prefix_len() >= place.piece_len()
            && place.shard_at(target.addr()) == self.shard
            && !rows.inside(target).any(|inner| inner.prefix != target && is_new(inner.prefix))
    }

    /// What a window takes of a sketch.
    pub(crate) fn apply(&self, sketch: &Sketch, epoch: Epoch) -> (Sketch, Fit) {
        let is_uncut = self.has_links && self.recut.as_ref().is_some_and(Vec::is_empty);
        let kept = (!is_uncut).then(|| sketch.sifted(epoch, |entry| self.keeps(entry), self.has_links));
        match (kept, self.version()) {
            (Some(kept), _) if self.fit == Fit::Short || kept.total != sketch.total => (kept, Fit::Short),
            (_, version) => (sketch.relabelled(epoch, version.unwrap_or(sketch.plan)), self.fit),
        }
    }
}

/// What a replica knows of the plans, and the translations that it has worked out between them.
pub(crate) struct Translator {
    pub(crate) plans: Plans,
    pub(crate) routes: Routes,
    shard: ShardId,
    known: BTreeMap<(u64, u64, u64), Arc<Translation>>,
}

impl Translator {
    pub(crate) fn new(plans: &Plans, shard: ShardId) -> Self {
        Self { plans: plans.clone(), routes: Routes::new(plans), shard, known: BTreeMap::new() }
    }

    pub(crate) fn set_plans(&mut self, plans: &Plans) {
        self.plans = plans.clone();
        self.routes.learn(plans);
        self.known.clear();
    }

    /// For a second's counts under some versions, unless they need none. Those under a plan that has yet to come wait for it.
    /// `held` is the version by which the window is named so far.
    pub(crate) fn find(
        &mut self,
        epoch: Epoch,
        versions: RangeInclusive<u64>,
        held: Option<u64>,
    ) -> Option<Arc<Translation>> {
        let (plans, shard) = (&self.plans, self.shard);
        let (due, (lowest, highest)) = (plans.at(epoch), versions.clone().into_inner());
        let is_stray = || [lowest, highest].iter().any(|it| self.routes.is_stray(epoch, *it));
        if lowest > plans.newest().version {
            return None;
        } else if epoch < due.from {
            let is_nameless = due.has_recounted_since(epoch) && held.is_none_or(|it| it >= due.version);
            return (is_nameless || is_stray()).then(|| Translation::from_unknown(None, shard, false).into());
        } else if (lowest, highest) == (due.version, due.version) || highest > plans.newest().version {
            return None;
        }
        let work_out = || {
            let is_kept = [lowest, highest].iter().all(|it| plans.version(*it).is_some());
            let is_alike =
                || highest <= due.version && due.outdates(lowest, Epoch::MIN).is_none() && !is_stray();
            Arc::new(match is_kept || is_alike() {
                true => {
                    Translation::between(plans.iter().filter(|it| versions.contains(&it.version)), due, shard)
                }
                false => Translation::from_unknown(Some(due), shard, !is_stray()),
            })
        };
        Some(self.known.entry((lowest, highest, due.version)).or_insert_with(work_out).clone())
    }
}
