//! What the edge holds and has dropped, and the reports that tell the controllers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_config::edge::Settings;
use floodwall_model::{Epoch, Filter, Instant, Mitigation, Time, Volume};
use floodwall_policy as policy;
use floodwall_wire::drops::{Drops, Scope};
use floodwall_wire::edge::{Counting, EdgeReport, INSTALLATIONS, Lacks, Queued};
use ipnet::IpNet;
use smallvec::SmallVec;

use crate::binding::Binding;
use crate::counters::Counters;
use crate::pollers::{Of, POSTED_WITHIN, Pollers, Source};
use crate::wanted::{Filters, Wanted};

const MOST_LACKING: usize = 256;
/// A counter is spread over the time between two readings, so word of merged segments holds this long.
const MERGES_FOR_SECONDS: Epoch = 5;
/// All edges together list about so many waiting filters. One with more than its share reports only the version that it has whole.
const MOST_QUEUED: usize = 120_000;

#[derive(Debug)]
pub(crate) struct Entry {
    /// What the edge was given. Its drops count even while it is not known to be in effect.
    pub(crate) filter: Arc<Filter>,
    /// The part of it that is in effect.
    pub(crate) carried: Option<Arc<Filter>>,
    pub(crate) installed_at: Time,
}

impl Entry {
    fn new(filter: Arc<Filter>, installed_at: Time) -> Self {
        Self { carried: Some(filter.clone()), filter, installed_at }
    }

    /// The target of the rule that it stands for.
    fn rule_target(&self, wanted: &Wanted) -> IpNet {
        wanted.cover_of(&self.filter).unwrap_or(&self.filter).target
    }
}

/// The edge works, but lacks some filters.
#[derive(Debug, PartialEq)]
pub(crate) struct Shortfall {
    pub(crate) targets: BTreeSet<IpNet>,
    pub(crate) parts: Vec<floodwall_wire::edge::Part>,
    pub(crate) trouble: String,
}

#[derive(Debug, Default)]
pub(crate) struct Installed {
    pub(crate) entries: BTreeMap<IpNet, Entry>,
    /// The lengths that their targets have had.
    lengths: BTreeSet<u8>,
    /// The targets of those of which nothing is in effect.
    uncarried: BTreeSet<IpNet>,
    /// The latest versions of the rule set that the edge has held, and since when. It holds the last.
    versions: VecDeque<(u64, Time)>,
    /// How many of them were installed since the last report.
    unreported: usize,
    pub(crate) binding: Binding,
    pub(crate) pollers: Pollers,
    /// The first that it has reported.
    first_second: Option<Epoch>,
    /// The destinations of the routes that divert.
    pub(crate) diversions: BTreeSet<IpNet>,
    /// Why the edge cannot be set or read. While it cannot, its drops are unknown.
    pub(crate) failure: Option<String>,
    /// What else is amiss there.
    pub(crate) warning: Option<String>,
    pub(crate) shortfall: Option<Shortfall>,
    /// How many rules would leave it enough routes free, if that is fewer than it has.
    pub(crate) room_for: Option<u32>,
    queued: Option<Queued>,
    is_shortfall_new: bool,
    /// The edge has answered since the enforcer started, so it may have been given filters.
    pub(crate) has_answered: bool,
    /// How many more routes ordinary floods may take, if the edge counts routes.
    pub(crate) free_routes: Option<u32>,
    /// How many the filters need.
    pub(crate) routes: usize,
    /// As in [`EdgeReport`].
    pub(crate) coarse: Vec<IpNet>,
    /// When its kernel was last seen to merge TCP segments.
    pub(crate) merged_at: Option<Time>,
    pub(crate) counters: Counters,
    /// A simulated edge plays one that can neither count nor export its drops.
    pub(crate) plays_blind: bool,
    /// It plays one that only exports them.
    pub(crate) plays_exporting: bool,
}

impl Installed {
    pub(crate) fn new(binding: Binding) -> Self {
        Self { binding, ..Self::default() }
    }

    /// Whether nothing can be said of what the edge holds or drops.
    fn is_unknown(&self) -> bool {
        self.failure.is_some() || self.binding.is_stand_in()
    }

    /// The version of the rule set that the edge holds.
    pub(crate) fn version(&self) -> Option<u64> {
        self.versions.back().map(|(version, _)| *version)
    }

    /// The edge now holds these filters, which differ from those before only on the `changed` targets.
    pub(crate) fn handle_installed(
        &mut self,
        filters: &Filters,
        changed: BTreeSet<IpNet>,
        version: Option<u64>,
        now: Time,
    ) {
        for target in changed {
            self.uncarried.remove(&target);
            match (filters.get(&target), self.entries.get_mut(&target)) {
                (Some(filter), Some(entry)) if entry.filter.rule_id == filter.rule_id => {
                    if !Arc::ptr_eq(&entry.filter, filter) {
                        self.counters.handle_filter(filter);
                    }
                    (entry.filter, entry.carried) = (filter.clone(), Some(filter.clone()))
                }
                (Some(filter), _) => self.insert(filter.clone(), now),
                (None, _) => {
                    self.entries
                        .remove(&target)
                        .inspect(|gone| self.counters.handle_removal(&gone.filter, now.epoch()));
                }
            }
        }
        if let Some(version) = version.filter(|version| self.version() != Some(*version)) {
            if self.versions.len() == INSTALLATIONS {
                self.versions.pop_front();
            }
            self.versions.push_back((version, now));
            self.unreported += 1;
        }
    }

    /// Notes what is in effect of each filter.
    pub(crate) fn handle_carried(
        &mut self,
        carried: impl Fn(&Arc<Filter>) -> Option<Arc<Filter>>,
        now: Time,
    ) {
        self.uncarried.clear();
        for (target, entry) in &mut self.entries {
            entry.carried = carried(&entry.filter);
            if entry.carried.is_none() {
                self.uncarried.insert(*target);
                entry.installed_at = now;
            }
        }
    }

    pub(crate) fn handle_shortfall(&mut self, shortfall: Option<Shortfall>) {
        self.is_shortfall_new |= shortfall != self.shortfall;
        self.shortfall = shortfall;
    }

    pub(crate) fn handle_queued(&mut self, queued: Option<Queued>) {
        self.is_shortfall_new |= queued != self.queued;
        self.queued = queued;
    }

    pub(crate) fn handle_room(&mut self, room_for: Option<u32>) {
        self.is_shortfall_new |= std::mem::replace(&mut self.room_for, room_for) != room_for;
    }

    pub(crate) fn insert(&mut self, filter: Arc<Filter>, installed_at: Time) {
        self.lengths.insert(filter.target.prefix_len());
        let old = self.entries.insert(filter.target, Entry::new(filter.clone(), installed_at));
        old.inspect(|old| self.counters.handle_removal(&old.filter, installed_at.epoch()));
        self.counters.handle_filter(&filter);
    }

    /// How many filters are in effect, wholly or in part.
    pub(crate) fn carried_count(&self) -> usize {
        self.entries.len() - self.uncarried.len()
    }

    /// The entries whose targets hold a prefix, the narrowest first.
    fn around(&self, prefix: IpNet) -> impl Iterator<Item = &Entry> {
        let lengths = self.lengths.range(..=prefix.prefix_len()).rev();
        lengths.filter_map(move |length| self.entries.get(&IpNet::new_assert(prefix.addr(), *length).trunc()))
    }

    pub(crate) fn has_dropped(&self, target: IpNet) -> bool {
        self.counters.total(target) != Volume::ZERO
    }

    /// Returns whether the edge has a filter on the target, or had one a moment ago.
    pub(crate) fn handle_drops(
        &mut self,
        rise: (IpNet, Scope, Volume),
        source: Source,
        now: Time,
        instant: Instant,
    ) -> bool {
        let held = || self.entries.get(&rise.0).map(|entry| (&entry.filter, entry.installed_at));
        self.counters.add(rise, source, held, (now, instant))
    }

    /// The filters' counters that drops which are posted for a prefix belong in. Routers count by route, so it may be one of the
    /// pieces that a target was cut into, or a diversion's route around several targets.
    pub(crate) fn counters_for(&self, of: Of, posted: IpNet) -> SmallVec<[(IpNet, Scope); 1]> {
        if matches!(self.binding.settings, Settings::Simulated { .. }) {
            return [(posted, Scope::WHOLE)].into();
        }
        let is_cut_there = |filter: &Filter| {
            let mut holes = filter.except.iter();
            let is_piece = holes.clone().all(|hole| !hole.contains(&posted))
                && (filter.step() == Mitigation::Divert
                    || posted.supernet().is_some_and(|pair| holes.any(|hole| pair.contains(hole))));
            is_piece || filter.reach().is_some_and(|it| it.prefixes.contains(&posted))
        };
        let mut around = self.around(posted).map(|entry| &entry.filter);
        if of == Of::Scrubber && self.diversions.contains(&posted) {
            let owner = around.find(|it| it.step() == Mitigation::Divert).map(|it| it.target);
            let scope = |target| if Some(target) == owner { Scope::WHOLE } else { Scope::shared(target) };
            return self.sharing(posted).map(|target| (target, scope(target))).collect();
        }
        let owner = around.find(|it| it.target == posted || is_cut_there(it));
        // A wider filter has routes there too if it was cut alike, or if they are repeated ahead of a more lenient one.
        let leniency = owner.map_or(0, |it| {
            if it.step() == Mitigation::Divert { u64::MAX } else { it.actions()[1].allowed_bps() }
        });
        let is_repeated = |it: &Filter| {
            it.actions()[0].allowed_bps() < leniency && !policy::is_spared(&policy::untouched(it), posted)
        };
        let wider = around
            .filter(|it| is_cut_there(it) || is_repeated(it))
            .map(|it| (it.target, Scope::shared(it.target)));
        wider.chain([(owner.map_or(posted, |it| it.target), Scope::WHOLE)]).collect()
    }

    /// The targets of the filters whose traffic a diversion's route takes, wholly or in part. What goes to a diverted target is
    /// no wider rule's, and a blackhole inside it is the longer route.
    pub(crate) fn sharing(&self, route: IpNet) -> impl Iterator<Item = IpNet> {
        let is_blackholed =
            |it: &Filter| it.step() == Mitigation::Blackhole && self.binding.settings.abilities().blackhole;
        let inside = self.entries.range(route..).take_while(move |(target, _)| route.contains(*target));
        let inside =
            inside.filter(move |(_, entry)| !is_blackholed(&entry.filter)).map(|(target, _)| *target);
        let around = Vec::from_iter(self.around(route));
        let owner = around.iter().position(|entry| entry.filter.step() == Mitigation::Divert);
        let around = around.into_iter().take(owner.map_or(usize::MAX, |place| place + 1));
        inside.chain(around.map(|entry| entry.filter.target).filter(move |it| *it != route))
    }

    /// Says of a filter, at some time, whether its drops may have gone unposted. A missing poller stands for all of them, unless
    /// it has shown that it has none. `None` if no filter's can have.
    fn lacks_posts(&self, of: Of, instant: Instant) -> Option<impl Fn(&Entry, Time) -> bool> {
        let (is_heard, missing) = (self.pollers.is_any_heard(of, instant), self.pollers.missing(of, instant));
        (!is_heard || !missing.is_empty()).then_some(move |entry: &Entry, now: Time| {
            !is_heard
                || missing.iter().any(|(source, silence)| {
                    let has_met_it = silence.is_some_and(|it| {
                        now.ms_since(entry.installed_at) > (it + POSTED_WITHIN).as_millis() as i64
                    });
                    !has_met_it || self.counters.has_carried(entry.filter.target, *source)
                })
        })
    }

    /// Whether the edge has counters of its own, or somebody is posting some.
    pub(crate) fn is_counting(&self, instant: Instant) -> bool {
        !matches!(self.binding.settings, Settings::Bgp(_))
            || [Of::Routers, Of::Scrubber].into_iter().any(|of| self.pollers.is_any_heard(of, instant))
    }

    pub(crate) fn has_news(&self) -> bool {
        self.unreported > 0 || self.is_shortfall_new
    }

    /// Has the next report list every installation that is remembered, for a controller that missed some.
    pub(crate) fn repeat_installations(&mut self) {
        self.unreported = self.versions.len();
    }

    /// The installations not yet reported, and the drops of a second that has ended. The cluster has so many `edges`.
    pub(crate) fn report(
        &mut self,
        now: Time,
        instant: Instant,
        wanted: &Wanted,
        edges: usize,
    ) -> EdgeReport {
        let reported = self.versions.len().saturating_sub(std::mem::take(&mut self.unreported).max(1));
        let installed = self.versions.range(reported..).copied().collect();
        let lacking = self.lacking(wanted);
        let ended = self.counters.handle_state(Drops {
            epoch: now.epoch(),
            is_whole: !self.is_unknown(),
            versions: [self.version().unwrap_or(0); 2],
            has_every_filter: lacking.is_some(),
            lacking: lacking.unwrap_or_default(),
            counting: counting(&self.binding.settings),
            can_blackhole: self.binding.settings.abilities().blackhole,
            ..Drops::default()
        });
        let drops = ended.map(|second| self.drops(second, instant, wanted, edges));
        self.is_shortfall_new = false;
        let lacks = if self.is_unknown() || self.versions.is_empty() {
            Lacks::All
        } else {
            Lacks::Only(self.shortfall.iter().flat_map(|it| &it.targets).copied().collect())
        };
        EdgeReport {
            installed,
            queued: self
                .queued
                .clone()
                .filter(|it| it.waiting.len() <= MOST_LACKING.max(MOST_QUEUED / edges.max(1))),
            lacks,
            free_routes: self.free_routes,
            coarse: self.coarse.clone(),
            drops,
            room_for: self.room_for,
            routes_per_second: self.binding.settings.routes_per_second(),
            parts: self
                .shortfall
                .iter()
                .filter(|_| !self.is_unknown())
                .flat_map(|it| it.parts.clone())
                .collect(),
            abilities: self.binding.settings.abilities(),
            ..EdgeReport::default()
        }
    }

    /// The targets of the rules that the edge lacks, and of those inside them. `None` if they are too many to list each second.
    fn lacking(&self, wanted: &Wanted) -> Option<BTreeSet<IpNet>> {
        let lacked = self.shortfall.iter().flat_map(|it| &it.targets).chain(wanted.refused().keys());
        let mut all = BTreeSet::new();
        for target in lacked {
            let inside = self.entries.range(target..).take_while(|(inner, _)| target.contains(*inner));
            all.extend(inside.map(|(_, entry)| entry.rule_target(wanted)).chain([*target]));
            if all.len() > MOST_LACKING {
                return None;
            }
        }
        Some(all)
    }

    /// The targets of the rules for which the edge may have dropped more in a second than it has counted.
    fn uncounted(&self, epoch: Epoch, instant: Instant, wanted: &Wanted) -> BTreeSet<IpNet> {
        let lacks_posts = |hides: bool, of| hides.then(|| self.lacks_posts(of, instant)).flatten();
        let lacks_routers = lacks_posts(self.binding.settings.hides_drops() || self.plays_blind, Of::Routers);
        let lacks_scrubber = lacks_posts(self.binding.settings.hides_diverted(), Of::Scrubber);
        if lacks_routers.is_none() && lacks_scrubber.is_none() {
            return BTreeSet::new();
        }
        let taken_along: BTreeSet<_> =
            self.diversions.iter().flat_map(|route| self.sharing(*route)).collect();
        let end = Time::start_of(epoch + 1);
        let is_hidden = |it: &&Entry| {
            let is_diverted =
                it.filter.step() == Mitigation::Divert || taken_along.contains(&it.filter.target);
            lacks_routers.as_ref().is_some_and(|lacks| lacks(it, end))
                || (is_diverted && lacks_scrubber.as_ref().is_some_and(|lacks| lacks(it, end)))
        };
        self.entries.values().filter(is_hidden).map(|entry| entry.rule_target(wanted)).collect()
    }

    /// Whatever the edge drops for a rule, under whatever target, counts for that rule or is listed as uncounted.
    fn drops(&mut self, second: Drops, instant: Instant, wanted: &Wanted, edges: usize) -> Drops {
        self.pollers.handle_time(instant);
        let uncounted = self.uncounted(second.epoch, instant, wanted);
        let held = |target| &*self.entries[&target].filter;
        let filters = self.counters.take((second.epoch, instant), edges, held, wanted);
        let is_only_exported = (second.counting == Counting::Exported
            && !self.pollers.is_any_heard(Of::Routers, instant))
            || self.plays_exporting;
        let counting = if is_only_exported { Counting::OnlyExported } else { second.counting };
        let is_measured = match self.binding.settings {
            Settings::Simulated { .. } => false,
            Settings::Nftables {} => true,
            Settings::Bgp(_) => {
                counting != Counting::Partial && self.pollers.are_all_heard(Of::Routers, instant)
            }
        };
        let pollers = (self.pollers.headcount(instant), *self.first_second.get_or_insert(second.epoch));
        let (coarse, uncounted) = (self.coarse.clone(), uncounted.into_iter().collect());
        let merges = self.merged_at.is_some_and(|at| second.epoch - at.epoch() <= MERGES_FOR_SECONDS);
        Drops { merges, coarse, filters, counting, is_measured, pollers, uncounted, ..second }
    }
}

fn counting(settings: &Settings) -> Counting {
    match settings {
        Settings::Simulated { .. } | Settings::Nftables {} => Counting::Device,
        Settings::Bgp(bgp) if bgp.exports_discarded => Counting::Exported,
        Settings::Bgp(bgp) if bgp.flowspec.is_none() => Counting::Partial,
        Settings::Bgp(_) => Counting::Routers,
    }
}
