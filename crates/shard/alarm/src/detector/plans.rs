//! What a change of plan means for the logs, for the traffic before it, and for the floods that go on across it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{ClassSet, Crossing, Epoch, Level, Plan, Plans, Row, Sieve, Time, outermost, touching};
use ipnet::IpNet;
use itertools::Itertools;

use super::hearing::Hearing;
use super::proof::prove;
use super::series::{Condensed, Piece, Slice};
use super::track::Test;
use super::{Detector, level_of};
use crate::sieves::Sieves;
use crate::{HORIZON, SECOND};

/// How often the rows that a coming plan makes inside a flooded target are judged.
const COMING_MS: i64 = 500;

/// A plan that has been replaced.
#[derive(Clone)]
struct Earlier {
    plan: Arc<Plan>,
    /// The first second of the next.
    until: Epoch,
    /// Where the next differs.
    changed: Arc<[IpNet]>,
    /// The logs that lost their past as the next took effect, and the slice in which the last of that ended.
    cleared: (Arc<[IpNet]>, Slice),
}

/// Those within the horizon, oldest first. There can be one for each second, and few of them bear on any one target.
#[derive(Clone, Default)]
pub(super) struct EarlierPlans {
    all: Arc<[Earlier]>,
    /// Where any of them differs from the next.
    changed: Arc<[IpNet]>,
}

impl EarlierPlans {
    fn of(all: impl Iterator<Item = Earlier>) -> Self {
        let all: Arc<[_]> = all.collect();
        Self { changed: outermost(all.iter().flat_map(|it| it.changed.iter().copied())).into(), all }
    }

    /// The last that said something of a target which the plan in force does not.
    fn last_with(&self, target: IpNet, said: impl Fn(&Plan) -> bool) -> Option<&Earlier> {
        touching(&self.changed, target).first()?;
        self.all.iter().rfind(|it| !touching(&it.changed, target).is_empty() && said(&it.plan))
    }

    /// Whether a change of rows has cleared some of a target's traffic from this slice on.
    pub(super) fn have_cleared(&self, target: IpNet, from: Slice) -> bool {
        self.all
            .iter()
            .any(|Earlier { cleared: (logs, end), .. }| from < *end && !touching(logs, target).is_empty())
    }

    /// Whether one of them has this version, and says of a target just what the plan in force does.
    pub(super) fn stands_for(&self, version: u64, target: IpNet) -> bool {
        let mut untouched = self.all.iter().rev().take_while(|it| touching(&it.changed, target).is_empty());
        untouched.any(|it| it.plan.version == version)
    }
}

impl Detector {
    pub fn set_plans(&mut self, plans: Plans) {
        self.sieves = Sieves::new(&plans);
        if self.sieves.outdate(Sieve::of(self.plans.newest()), self.sifted_at) {
            self.sifted_from = self.slice(self.sifted_at) + 1;
        }
        let before = std::mem::replace(&mut self.plans, plans);
        for prefix in self.tree.touching(&self.plans.newest().differs_in(before.newest())) {
            let Some(track) = self.tree.track(prefix) else { continue };
            let row = |plans: &Plans| plans.newest().customers.row_around(prefix).map(|row| row.prefix);
            // A cover may just have let go of it.
            if row(&before) != row(&self.plans) {
                track.proved.iter_mut().flatten().for_each(|proved| proved.repeat_at = self.now);
                self.agenda.add(prefix, track, self.now);
            }
            if track.level != Level::Host {
                self.agenda.add(prefix, track, self.now);
                self.choose_totals(prefix);
            }
        }
    }

    /// Gives each log to the row that now owns it, and has every target that the plan bears on judged by its new limits.
    pub(super) fn follow_plan(&mut self) {
        let plan = self.plans.at(self.now.epoch()).clone();
        let before = std::mem::replace(&mut self.plan, plan.clone());
        let changed: Arc<[_]> = plan.differs_in(&before).into();
        let mut cleared = (Vec::new(), Slice::MIN);
        let rows = plan.customers.rows().differing(before.customers.rows());
        let dissolved = rows.filter(|(_, [_, is])| is.is_none()).map(|(row, _)| row);
        let until = self.slice(Time::start_of(plan.from));
        self.tree.dissolved.push((dissolved.map(|row| (row, ClassSet::ALL)).collect(), until));
        if plan.policy.never_block != before.policy.never_block {
            self.tree.set_spared(&plan);
        }
        let (customers, mut strays) = (&plan.customers, Vec::<Piece>::new());
        for prefix in self.tree.touching(&changed) {
            let owner = customers.covering(prefix).map(|id| (id, customers.row(id)));
            let inside =
                |plan: &Plan| plan.customers.rows().inside(prefix).map(|row| row.prefix).collect_vec();
            let is_same = inside(&plan) == inside(&before);
            let node = self.tree.nodes.get_mut(&prefix).expect("it is listed");
            let is_host = prefix.prefix_len() == prefix.max_prefix_len();
            if !(is_host && owner.is_some()
                || is_same && owner.is_some_and(|(_, row)| row.prefix == node.row))
            {
                let log = std::mem::take(&mut node.log);
                if let Some(end) = log.past_end() {
                    cleared.0.push(prefix);
                    cleared.1 = cleared.1.max(end);
                }
                strays.extend(log.recent());
            }
            (node.row, node.has_wider) = (owner.map_or(node.row, |(_, row)| row.prefix), true);
            let Some(track) = &mut node.track else { continue };
            let Some(level) = owner.and_then(|(_, row)| level_of(row, prefix)) else {
                node.track = None;
                self.watchlist.remove(prefix);
                continue;
            };
            // What was proved under the old plan is proved again under the new one, if it is still a flood.
            track
                .proved
                .iter_mut()
                .flatten()
                .for_each(|proved| (proved.repeat_at, proved.repeats) = (self.now, 0));
            track.level = level;
            track.unjudged_from = Slice::MIN / 2;
            self.agenda.add(prefix, track, self.now);
        }
        let cleared = (outermost(cleared.0).into(), cleared.1);
        let earlier = Earlier { plan: before.clone(), until: plan.from, changed: changed.clone(), cleared };
        self.earlier_plans = EarlierPlans::of(self.earlier_plans.all.iter().cloned().chain([earlier]));
        for piece in strays {
            if let Some(id) = customers.owner(piece.host) {
                let place = self.tree.place_around(piece.host, customers.row(id));
                self.tree.nodes[place].log.push(piece);
            }
        }
        self.tree.touching(&changed).into_iter().for_each(|prefix| self.choose_totals(prefix));
        let read = self.read.iter().filter(|target| !touching(&changed, **target).is_empty());
        read.copied().collect_vec().into_iter().for_each(|target| self.watch_target(target));
        self.follow_limits();
        self.follow_customers(&before);
    }

    pub(super) fn forget_old_plans(&mut self) {
        let oldest = self.now.epoch() - i64::from(HORIZON / SECOND) - 1;
        let all = &self.earlier_plans.all;
        if all.iter().any(|earlier| earlier.until < oldest) {
            self.earlier_plans = EarlierPlans::of(all.iter().filter(|it| it.until >= oldest).cloned());
        }
        let oldest = self.slice(Time::start_of(oldest));
        self.tree.dissolved.retain(|(rows, until)| !rows.is_empty() && *until >= oldest);
    }

    /// When a target last changed shards, if that is within the horizon.
    pub(super) fn moved_in(&self, target: IpNet) -> Option<Slice> {
        let was_elsewhere =
            |plan: &Plan| plan.shard_for(target).is_some_and(|was| Some(was) != self.plan.shard_for(target));
        let earlier = self.earlier_plans.last_with(target, was_elsewhere)?;
        Some(self.slice(Time::start_of(earlier.until)))
    }

    /// Whether a flood began after its target had left this shard. Its traffic soon stops coming here, so that floods on
    /// its hosts would look like bursts under their limits, and its new shard has all of it.
    pub(super) fn is_for_another_shard(&self, target: IpNet, flood: &Range<Slice>) -> bool {
        self.left_in(target).is_some_and(|left| flood.start >= left)
    }

    /// When a target left this shard, if that is within the horizon. Its sums come here for a while longer, but its specimens do not.
    pub(super) fn left_in(&self, target: IpNet) -> Option<Slice> {
        self.shard.filter(|own| self.plan.shard_for(target) != Some(*own)).and_then(|_| self.moved_in(target))
    }

    /// The first slice that is evidence. What came under a higher limit is not judged by a lower one.
    pub(super) fn floor(&self, target: IpNet, row: &Row, test: Test) -> Slice {
        let was_higher = |plan: &Plan| {
            plan.customers.covering(target).is_some_and(|id| {
                let was = test.limits(plan.customers.row(id), target);
                test.limits(row, target).iter().any(|is| {
                    !was.iter()
                        .any(|was| was.classes == is.classes && was.limit.tighter(is.limit) == was.limit)
                })
            })
        };
        let lowered =
            self.earlier_plans.last_with(target, was_higher).map(|Earlier { plan, until, .. }| {
                // A second that ends under the new limit is judged by it, unless its start was counted by other settings.
                let (was, is) = (&plan.policy, &self.plan.policy);
                let is_alike = was.trusted == is.trusted && was.exporters == is.exporters;
                self.slice(Time::start_of(*until)) - if is_alike { SECOND - 1 } else { 0 }
            });
        lowered.unwrap_or(Slice::MIN).max(self.sifted_from).max(self.slice(self.now) - HORIZON)
    }

    /// Proves the rows that a coming plan makes inside a flooded target, by their coming limits.
    ///
    /// A rule lets go of those rows when that plan is committed, which is seconds before it takes effect here. A flood
    /// that both plans block must not get through meanwhile.
    pub(super) fn prove_coming_rows(&self, hearing: &mut Hearing, row: &Row) {
        let (coming, case) = (self.plans.newest(), self.case(hearing, row, Test::Chosen));
        let (target, mut found) = (hearing.target, Vec::new());
        let is_new = |row: &Row| {
            let was = self.plan.customers.row_around(row.prefix);
            row.prefix != target
                && target.contains(&row.prefix)
                && was.is_some_and(|was| was.prefix != row.prefix)
        };
        let classes = case.track.covered(Test::Chosen);
        if coming.version == self.plan.version
            || classes.is_empty()
            || !coming.customers.inside(target).any(is_new)
        {
            return;
        }
        let (pieces, mut by_row) = (
            self.gather(case, ClassSet::NONE, self.slice(self.now)).without_arrived_suspects().pieces,
            BTreeMap::<_, Condensed<()>>::new(),
        );
        for piece in &pieces {
            if let Some(id) =
                coming.customers.owner(piece.host).filter(|id| is_new(coming.customers.row(*id)))
            {
                by_row.entry(id).or_default().add((), &piece.share);
            }
        }
        for (id, shares) in by_row {
            let (row, shares) =
                (coming.customers.row(id), shares.into_shares().map(|((), it)| it).collect_vec());
            let limits = Test::Chosen.limits(row, row.prefix);
            if let Some(proof) = prove(&shares, case.floor, &limits, ClassSet::NONE).proof {
                let (level, detected_at) = (level_of(row, row.prefix).unwrap_or(Level::Prefix), self.now);
                let crossing = self.crossing(case, &shares, &proof, ClassSet::NONE, classes);
                found.push(Crossing { target: row.prefix, level, detected_at, ..crossing });
            }
        }
        hearing.work += pieces.len();
        hearing.found.append(&mut found);
        hearing.again_by(self.now.plus_ms(COMING_MS));
    }
}
