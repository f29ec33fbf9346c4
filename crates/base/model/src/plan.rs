//! What every node must agree on, and from which second.
//!
//! The controllers replicate plans and hand them out. A plan takes effect at a window boundary a few
//! seconds after it is agreed, so each window is counted under exactly one.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Customers, Epoch, Limit, List, Percent, Place, Row, routers};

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
    pub members: Vec<Member>,
    pub policy: Policy,
}

impl Plan {
    /// The shards that count a row.
    pub fn place(&self, row: &Row) -> Place {
        self.chosen_place(row).cloned().unwrap_or_else(|| Place::by_hash(row.prefix, self.shards))
    }

    fn chosen_place(&self, row: &Row) -> Option<&Place> {
        self.customers.chosen_place(row.prefix).filter(|place| place.fits(row.prefix, self.shards))
    }

    /// Whether the row with this prefix is cut into pieces.
    pub fn is_cut(&self, row: IpNet) -> bool {
        self.customers.chosen_place(row).map_or(Place::is_cut_by_default(row, self.shards), Place::is_cut)
    }

    /// A row's home shard.
    pub fn shard_of(&self, row: &Row) -> ShardId {
        self.place(row).home
    }

    /// The shard that judges a target. `None` if no row covers it.
    pub fn shard_for(&self, target: IpNet) -> Option<ShardId> {
        Some(self.place(self.customers.row_around(target)?).shard_of(target))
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
        let all = std::mem::take(&mut self.customers.places).into_iter().chain(places);
        let by_row: BTreeMap<_, _> = all.map(|place| (place.row(), place)).collect();
        self.customers.places = by_row.into_values().collect();
    }

    /// Keeps the places that `earlier` chose for the rows that remain. New shards take their share of them.
    pub fn inherit_places(&mut self, earlier: &Self) {
        let remains = |place: &&Place| {
            self.customers.inside(place.row()).next().is_some_and(|it| it.prefix == place.row())
        };
        let inherit = |place: &Place| {
            let by_hash = Place::by_hash(place.row(), self.shards);
            match place.is_cut() {
                _ if self.shards == earlier.shards => place.clone(),
                true => place.dealt(place.bits(), self.shards),
                false if by_hash.home >= earlier.shards => by_hash,
                false => place.clone(),
            }
        };
        self.customers.places = earlier.customers.places.iter().filter(remains).map(inherit).collect();
    }

    /// What decides which records count in which customers' rows, and which collectors they are expected from.
    pub fn counting(&self) -> impl PartialEq + Serialize {
        let rows = self.customers.rows().iter().map(|row| (row.prefix, &row.customer));
        let collectors = self.with_role(Role::Collector).map(|member| &member.name);
        (Vec::from_iter(rows), Vec::from_iter(collectors), &self.policy.exporters)
    }

    /// Whether every address that `earlier` counts stays on its shard under this plan.
    pub fn keeps_routes_of(&self, earlier: &Self) -> bool {
        let stays = |prefix| match (earlier.customers.covering(prefix), self.customers.covering(prefix)) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(was), Some(is)) => {
                let (was, is) = (earlier.customers.row(was), self.customers.row(is));
                let chosen = |plan| Self::chosen_place(plan, is);
                (was.prefix == is.prefix && chosen(earlier) == chosen(self)) || {
                    let (was, is) = (earlier.place(was), self.place(is));
                    was == is || (!was.is_cut() && !is.is_cut() && was.home == is.home)
                }
            }
        };
        // A row that both have can move only by a place that was chosen for it.
        let [was, is] = [earlier, self].map(|plan| plan.customers.rows());
        let is_same = |(was, is): &(&Row, &Row)| was.prefix == is.prefix;
        let head = was.iter().zip(is).take_while(is_same).count();
        let tail = was[head..].iter().rev().zip(is[head..].iter().rev()).take_while(is_same).count();
        let rows = [was, is].into_iter().flat_map(|rows| &rows[head..rows.len() - tail]);
        let placed = earlier.customers.places.iter().chain(&self.customers.places).map(Place::row);
        self.shards == earlier.shards && rows.map(|row| row.prefix).chain(placed).all(stays)
    }

    /// About how many bytes it costs a controller, which has each name in its log and its snapshot too. The
    /// controllers decide by this, so it is the same on every machine.
    pub fn footprint(&self) -> usize {
        let Policy { never_block, trusted, exporters, .. } = &self.policy;
        let rows = self.customers.rows().iter().map(|row| {
            240 + 4 * row.customer.len()
                + 32 * row.limits.by_class.len()
                + 64 * row.limits.extras.iter().len()
                + row.limits.communities().map_or(0, |it| 32 + 64 * it.len())
        });
        let routers = exporters.routers.iter().map(|router| {
            let labels = router.labels().map(|label| 60 + 4 * label.len());
            100 + 4 * router.external_interfaces.len()
                + 20 * router.other_addresses.len()
                + labels.sum::<usize>()
        });
        let members = self.members.iter().map(|member| 200 + member.peer.len() + member.http.len());
        rows.chain(routers).chain(members).sum::<usize>()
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plans {
    earlier: Vec<Arc<Plan>>,
    newest: Arc<Plan>,
}

impl Plans {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { earlier: Vec::new(), newest: plan }
    }

    /// Adds a plan, unless it is no newer than the newest.
    pub fn push(&mut self, plan: Arc<Plan>) {
        if plan.version > self.newest.version {
            self.earlier.push(std::mem::replace(&mut self.newest, plan));
        }
    }

    pub fn newest(&self) -> &Arc<Plan> {
        &self.newest
    }

    /// The plan under which a window is counted. The oldest plan also stands for the time before it.
    pub fn at(&self, epoch: Epoch) -> &Arc<Plan> {
        self.iter().rfind(|plan| plan.from <= epoch).unwrap_or(self.earlier.first().unwrap_or(&self.newest))
    }

    /// The plan with this version, while it is kept.
    pub fn version(&self, version: u64) -> Option<&Arc<Plan>> {
        self.iter().rfind(|plan| plan.version == version)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Plan>> {
        self.earlier.iter().chain([&self.newest])
    }

    /// Forgets the plans that no window from `epoch` on uses.
    pub fn forget_before(&mut self, epoch: Epoch) {
        let version = self.at(epoch).version;
        self.earlier.retain(|plan| plan.version >= version);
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
        Plan { version: 1, from: 0, customers, shards, members: Vec::new(), policy: Policy::default() }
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
