//! What every node must agree on, and from which second.
//!
//! The controllers replicate plans and hand them out. A plan takes effect at a window boundary a few
//! seconds after it is agreed, so each window is counted under exactly one.

use std::fmt;
use std::sync::{Arc, OnceLock};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    Customers, EVERYWHERE, Epoch, Limit, List, Percent, Place, Row, RowChanges, RowsPrint, outermost,
    routers, touching,
};

/// A node's name, which its certificate carries.
pub type NodeName = Arc<str>;
/// A shard's number, from zero.
pub type ShardId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Collector,
    Aggregator,
    Controller,
    Enforcer,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["collector", "aggregator", "controller", "enforcer"][*self as usize])
    }
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: NodeName,
    pub role: Role,
    /// `host:port` at which other nodes reach it. Empty for collectors and enforcers, which only dial.
    pub peer: String,
    /// The base URL of its HTTP server.
    pub http: String,
    /// Set for aggregators.
    pub shard: Option<ShardId>,
    /// How often its key has been replaced. A certificate of an earlier generation is refused.
    pub key_generation: u32,
    /// The digest of an enforcer's edge settings, by which it can tell whether its own files are stale.
    pub edge: Option<u64>,
}

/// What is counted, and what may be blocked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Destinations that no rule may touch.
    pub never_block: List<IpNet>,
    /// Sources that count towards no limit, and that rules spare.
    pub trusted: List<IpNet>,
    /// Floods are reported and not blocked, for every customer.
    pub alert_only: bool,
    /// The most rules in force at once.
    pub budget: u32,
    /// The shortest prefix length that an IPv4 rule may have.
    pub widest_v4: u8,
    /// The same for IPv6.
    pub widest_v6: u8,
    /// How long saved minutes are kept.
    pub retention_days: u32,
    /// The limit for a subnet that no row owns. It only raises alerts.
    pub unlisted: Option<Limit>,
    /// A link that is over this share of its speed raises an alert.
    #[serde(default)]
    pub link_alert: Option<Percent>,
    /// Which routers may export, and corrections to what they send.
    pub exporters: routers::Settings,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            never_block: List::default(),
            trusted: List::default(),
            alert_only: false,
            budget: 3000,
            widest_v4: 8,
            widest_v6: 20,
            retention_days: 30,
            unlisted: None,
            link_alert: None,
            exporters: routers::Settings::default(),
        }
    }
}

/// One version of the customers, the members and the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Rises with each plan. A change to only the files' notes uses up a number too.
    pub version: u64,
    /// The first window counted under this plan.
    pub from: Epoch,
    pub customers: Customers,
    pub shards: ShardId,
    pub members: List<Member>,
    pub policy: Policy,
}

impl Plan {
    /// The shards that count a row.
    pub fn place(&self, row: &Row) -> Place {
        self.place_of(row.prefix)
    }

    /// The same by the row's prefix.
    pub fn place_of(&self, row: IpNet) -> Place {
        let chosen = self.customers.places.get(&row).filter(|place| place.fits(row, self.shards));
        chosen.cloned().unwrap_or_else(|| Place::by_hash(row, self.shards))
    }

    /// Whether the row with this prefix is cut into pieces.
    pub fn is_cut(&self, row: IpNet) -> bool {
        self.customers.places.get(&row).map_or(Place::is_cut_by_default(row, self.shards), Place::is_cut)
    }

    /// A row's home shard.
    pub fn shard_of(&self, row: &Row) -> ShardId {
        self.place(row).home
    }

    /// The shard that judges a target. `None` if no row covers it.
    pub fn shard_for(&self, target: IpNet) -> Option<ShardId> {
        Some(self.place_of(self.customers.rows().around(target)?.prefix).shard_of(target))
    }

    /// The shard that judges a customer's total. It stays the same as the customer's rows change or move.
    pub fn home_of(&self, customer: &str) -> ShardId {
        crate::place::home_by_hash(customer, self.shards)
    }

    /// Whether some of a target's addresses are judged by another shard than the target is.
    pub fn is_spread(&self, target: IpNet) -> bool {
        let Some(row) = self.customers.covering(target) else { return false };
        let place = self.place(self.customers.row(row));
        place.pieces().any(|(piece, shard)| target.contains(&piece) && shard != place.shard_of(target))
    }

    /// Gives these rows new places. The others keep theirs.
    pub fn move_rows(&mut self, places: impl IntoIterator<Item = Place>) {
        places.into_iter().for_each(|place| _ = self.customers.places.insert(place.row(), place));
    }

    /// Puts and removes some rows. The others keep their places.
    pub fn change_rows(&mut self, changes: RowChanges) {
        let removed = changes.owners().filter(|(_, owner)| owner.is_none());
        removed.for_each(|(prefix, _)| _ = self.customers.places.remove(&prefix));
        self.customers.change_rows(changes);
    }

    /// Keeps the places that `earlier` chose for the rows that remain. New shards take their share of them.
    pub fn inherit_places(&mut self, earlier: &Self) {
        let remains = |place: &&Place| self.customers.rows().get(place.row()).is_some();
        let inherit = |place: &Place| {
            let by_hash = Place::by_hash(place.row(), self.shards);
            match place.is_cut() {
                _ if self.shards == earlier.shards => place.clone(),
                true => place.dealt(place.bits(), self.shards),
                false if by_hash.home >= earlier.shards => by_hash,
                false => place.clone(),
            }
        };
        let places = earlier.customers.places.values().filter(remains).map(inherit);
        self.customers.places = places.map(|place| (place.row(), place)).collect();
    }

    /// What decides which records count in which customers' rows, and which collectors they are expected from.
    pub fn counting(&self) -> impl PartialEq + Serialize {
        let collectors = self.with_role(Role::Collector).map(|member| &member.name);
        (RowsPrint::of(self), Vec::from_iter(collectors), &self.policy.exporters)
    }

    /// Whether every address that `earlier` counts stays on its shard under this plan.
    pub fn keeps_routes_of(&self, earlier: &Self) -> bool {
        self.shards == earlier.shards && self.moved_since(earlier).is_empty()
    }

    /// About how many bytes it costs a controller, which has each name in its log and its snapshot too. The
    /// controllers decide by this, so it is the same on every machine.
    pub fn footprint(&self) -> usize {
        let rows = self.customers.rows().entries().map(|row| row.footprint());
        rows.sum::<usize>() + self.footprint_of_settings()
    }

    /// The same without the rows.
    pub fn footprint_of_settings(&self) -> usize {
        let Policy { never_block, trusted, exporters, .. } = &self.policy;
        let routers = exporters.routers.iter().map(|router| {
            let labels = router.labels().map(|label| 60 + 4 * label.len());
            100 + 4 * router.external_interfaces.len()
                + 20 * router.other_addresses.len()
                + labels.sum::<usize>()
        });
        let members = self.members.iter().map(|member| 200 + member.peer.len() + member.http.len());
        routers.chain(members).sum::<usize>()
            + 20 * (never_block.len() + trusted.len() + exporters.allowed.len())
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.shard == Some(shard))
    }
}

/// The plans that recent and coming windows use, oldest first. Never empty.
#[derive(Clone, Debug)]
pub struct Plans {
    earlier: Arc<Vec<Earlier>>,
    newest: Arc<Plan>,
    /// Where any of them differs from the next.
    changed: Arc<OnceLock<Vec<IpNet>>>,
}

#[derive(Clone, Debug)]
struct Earlier {
    plan: Arc<Plan>,
    /// Where the next differs.
    changed: Arc<OnceLock<Vec<IpNet>>>,
}

impl PartialEq for Plans {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Plans {}

impl Plans {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { earlier: Arc::default(), newest: plan, changed: Arc::default() }
    }

    /// Each plan but the oldest, and where it differs from the one before.
    fn steps(&self) -> impl Iterator<Item = (&Arc<Plan>, &[IpNet])> {
        let steps = self.earlier.iter().zip(self.iter().skip(1));
        steps.map(|(Earlier { plan, changed }, next)| {
            // One that overtakes the plan before it takes that one's place everywhere.
            let differences =
                || if next.from < plan.from { EVERYWHERE.into() } else { next.differs_in(plan) };
            (next, &changed.get_or_init(differences)[..])
        })
    }

    /// Those whose nodes differ from the next one's, and the newest.
    pub fn by_members(&self) -> impl Iterator<Item = &Arc<Plan>> {
        let pairs = self.iter().zip(self.iter().skip(1));
        pairs.filter(|(plan, next)| plan.members != next.members).map(|(plan, _)| plan).chain([&self.newest])
    }

    /// Where the newest plan differs from the one before.
    pub fn last_changed(&self) -> &[IpNet] {
        self.steps().last().map_or(&EVERYWHERE, |(_, changed)| changed)
    }

    /// The same without those that say of a target just what the one before does. There can be hundreds of those.
    pub fn on(&self, target: IpNet) -> Self {
        let changed = self.changed.get_or_init(|| outermost(self.steps().flat_map(|(_, all)| all).copied()));
        let mut plans = Self::new(self.oldest().clone());
        if *changed == EVERYWHERE {
            return self.clone();
        } else if !touching(changed, target).is_empty() {
            let bearing = self.steps().filter(|(_, changed)| !touching(changed, target).is_empty());
            bearing.for_each(|(plan, _)| plans.push(plan.clone()));
        }
        plans
    }

    /// `None` if there are none.
    pub fn of(oldest_first: impl IntoIterator<Item = Arc<Plan>>) -> Option<Self> {
        let mut rest = oldest_first.into_iter();
        let mut plans = Self::new(rest.next()?);
        rest.for_each(|plan| plans.push(plan));
        Some(plans)
    }

    /// Adds a plan, unless it is no newer than the newest.
    pub fn push(&mut self, plan: Arc<Plan>) {
        if plan.version > self.newest.version {
            let plan = std::mem::replace(&mut self.newest, plan);
            Arc::make_mut(&mut self.earlier).push(Earlier { plan, changed: Arc::default() });
            self.changed = Arc::default();
        }
    }

    pub fn newest(&self) -> &Arc<Plan> {
        &self.newest
    }

    pub fn oldest(&self) -> &Arc<Plan> {
        self.earlier.first().map_or(&self.newest, |it| &it.plan)
    }

    /// The plan under which a window is counted. The oldest plan also stands for the time before it.
    pub fn at(&self, epoch: Epoch) -> &Arc<Plan> {
        self.iter().rfind(|plan| plan.from <= epoch).unwrap_or(self.oldest())
    }

    /// The plan with this version, while it is kept.
    pub fn version(&self, version: u64) -> Option<&Arc<Plan>> {
        self.iter().rfind(|plan| plan.version == version)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Plan>> {
        self.earlier.iter().map(|it| &it.plan).chain([&self.newest])
    }

    /// Forgets the plans that no window from `epoch` on uses.
    pub fn forget_before(&mut self, epoch: Epoch) {
        self.keep_from(self.at(epoch).version);
    }

    /// Forgets the plans before this version, except the newest.
    pub fn keep_from(&mut self, version: u64) {
        Arc::make_mut(&mut self.earlier).retain(|it| it.plan.version >= version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Limits};

    fn plan(rows: &[&str], shards: ShardId) -> Plan {
        let row = |prefix: &&str| Row {
            customer: "a".into(),
            prefix: prefix.parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: true,
            by_protocol: false,
            escalation: Default::default(),
        };
        let customers = rows.iter().map(row).collect::<Vec<_>>().into();
        Plan {
            version: 1,
            from: 0,
            customers,
            shards,
            members: Default::default(),
            policy: Policy::default(),
        }
    }

    fn places(plan: &Plan) -> Vec<Place> {
        plan.customers.rows().iter().map(|row| plan.place(row)).collect()
    }

    /// The first row is cut, and the second is off its hash's shard.
    fn placed() -> Plan {
        let mut plan = plan(&["10.0.0.0/16", "10.1.0.0/16", "10.2.0.0/16"], 2);
        let [first, second, _] = &places(&plan)[..] else { unreachable!() };
        plan.move_rows([first.dealt(4, 2), Place::whole(second.row(), 1 - second.home)]);
        plan
    }

    #[test]
    fn a_broadband_row_is_spread_before_its_load_is_known() {
        let plan = plan(&["10.0.0.0/11", "11.0.0.0/14", "2000::/12"], 4);
        assert_eq!(Vec::from_iter(places(&plan).iter().map(|place| place.shards().len())), [4, 1, 1]);
    }

    #[test]
    fn places_are_stored_with_the_plan() {
        let read: Plan = postcard::from_bytes(&postcard::to_stdvec(&placed()).unwrap()).unwrap();
        assert_eq!((places(&read), &read), (places(&placed()), &placed()));
    }

    #[test]
    fn a_reload_keeps_the_places_and_so_the_routes() {
        let mut next = plan(&["10.0.0.0/16", "10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16"], 2);
        assert!(!next.keeps_routes_of(&placed()));
        next.inherit_places(&placed());
        assert!(next.keeps_routes_of(&placed()));
    }

    #[test]
    fn a_row_that_is_added_inside_a_cut_row_changes_the_routes() {
        let mut next = plan(&["10.0.0.0/16", "10.0.0.0/17", "10.1.0.0/16", "10.2.0.0/16"], 2);
        next.inherit_places(&placed());
        next.move_rows([Place::whole("10.0.0.0/17".parse().unwrap(), places(&next)[0].home)]);
        assert!(!next.keeps_routes_of(&placed()));
    }

    #[test]
    fn new_shards_take_their_share_of_a_cut_row() {
        let mut next = plan(&["10.0.0.0/16"], 4);
        next.inherit_places(&placed());
        assert_eq!(places(&next)[0].pieces().filter(|(_, shard)| *shard == 3).count(), 4);
    }

    #[test]
    fn a_place_on_a_shard_that_does_not_exist_is_ignored() {
        let mut plan = plan(&["10.0.0.0/16"], 2);
        let by_hash = places(&plan);
        plan.move_rows([by_hash[0].dealt(4, 3)]);
        assert_eq!(places(&plan), by_hash);
    }
}
