//! Who owns an address.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    Action, Changes, CustomerId, Era, Escalation, Level, Limit, Limits, List, Outline, Paged, Place, Recount,
    RowChanges, RowId, Rows,
};

/// A row of the customer file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub customer: String,
    pub prefix: IpNet,
    pub limits: Limits,
    /// What a rule does to the traffic that it matches.
    pub action: Action,
    /// Floods are reported and not blocked.
    pub alert_only: bool,
    /// Automatic rules match whole protocols and signatures, and nothing finer.
    pub by_protocol: bool,
    /// The floods for which the customer accepts a diversion, or a blackhole route.
    pub escalation: Escalation,
}

impl Row {
    /// The target at `level` that holds `address`. It is never wider than the row.
    pub fn target(&self, level: Level, address: IpAddr) -> IpNet {
        match level {
            Level::Host | Level::Outbound => address.into(),
            Level::Subnet if subnet_of(address).prefix_len() > self.prefix.prefix_len() => subnet_of(address),
            Level::Subnet | Level::Prefix | Level::Customer | Level::Unlisted => self.prefix,
        }
    }

    /// The limit on one of this row's targets. A narrow row is its own subnet, and perhaps its own host;
    /// then each of those limits applies to it. Any other range, such as a former row, has those of the targets around it.
    pub fn limit(&self, target: IpNet) -> Limit {
        self.tightest(target, Limits::at)
    }

    /// The same, from only the limits that somebody chose. Only traffic over this limit may be blocked.
    pub fn chosen_limit(&self, target: IpNet) -> Limit {
        self.tightest(target, Limits::chosen)
    }

    pub(crate) fn footprint(&self) -> usize {
        240 + 4 * self.customer.len()
            + 32 * self.limits.by_class.len()
            + 64 * self.limits.extras.iter().len()
            + self.limits.communities().map_or(0, |it| 32 + 64 * it.len())
    }

    fn tightest(&self, target: IpNet, limit: fn(&Limits, Level) -> Limit) -> Limit {
        let own = Level::ALL.into_iter().filter(|level| self.target(*level, target.addr()) == target);
        let own = own.map(|level| limit(&self.limits, level)).reduce(Limit::tighter);
        own.unwrap_or_else(|| self.tightest_around(target, limit))
    }

    /// The least traffic to a range that is by itself over a chosen limit, of its own or of a target around it.
    pub fn chosen_around(&self, target: IpNet) -> Limit {
        self.tightest_around(target, Limits::chosen)
    }

    fn tightest_around(&self, target: IpNet, limit: fn(&Limits, Level) -> Limit) -> Limit {
        let holds =
            |level: &Level| *level == Level::Prefix || self.target(*level, target.addr()).contains(&target);
        Level::ALL
            .into_iter()
            .filter(holds)
            .map(|level| limit(&self.limits, level))
            .fold(Limit::NONE, Limit::tighter)
    }
}

/// The /24 or /48 that holds an address.
pub fn subnet_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

/// A number that differs for every /24 and /48.
#[inline]
pub fn subnet_key(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => u64::from(address.to_bits() >> 8),
        IpAddr::V6(address) => (address.to_bits() >> 80) as u64 | 1 << 48,
    }
}

/// Stands for a customer's name in the alarm lane. A few customers may share one.
pub fn customer_mark(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}

/// What the policy makes of the rows and the never-block ranges inside a target.
#[derive(Clone, Debug)]
pub struct Interior {
    /// The ranges that a rule must spare. `None` if they are all of the target.
    pub spared: Option<Arc<[IpNet]>>,
    /// A digest of the narrower rows' prefixes.
    pub rows: u64,
}

/// The customer file, indexed for the longest match. Two are equal if their rows are.
#[derive(Clone, Debug, Default)]
pub struct Customers {
    rows: Rows,
    /// An edge has this in place of the rows and the ids.
    outline: Option<Outline>,
    /// The places that were chosen by load, by row.
    pub(crate) places: Paged<IpNet, Place>,
    /// By their versions.
    pub(crate) recounts: Paged<u64, Recount>,
    /// By their first versions.
    pub(crate) eras: Paged<u64, Era>,
    /// It leaves out those that are inherited.
    pub(crate) ids: Paged<Arc<str>, CustomerId>,
    /// The customers for which the file has defaults and no prefix. It is no part of a plan, and is not stored.
    pub rowless: BTreeSet<String>,
    /// By the target, and the digest of the never-block list.
    interiors: Arc<Mutex<HashMap<(IpNet, u64), Interior>>>,
}

impl Customers {
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    #[inline]
    pub fn row(&self, id: RowId) -> &Row {
        self.rows.entry(id).row()
    }

    /// The row that owns an address.
    #[inline]
    pub fn owner(&self, address: IpAddr) -> Option<RowId> {
        self.rows.owner(address)
    }

    /// The narrowest row that holds the whole of `target`.
    #[inline]
    pub fn covering(&self, target: IpNet) -> Option<RowId> {
        self.rows.covering(target)
    }

    /// The row that [`Self::covering`] names.
    #[inline]
    pub fn row_around(&self, target: IpNet) -> Option<&Row> {
        self.covering(target).map(|id| self.row(id))
    }

    /// The rows whose prefixes lie inside `target` or equal it, each before those nested in it.
    pub fn inside(&self, target: IpNet) -> impl Iterator<Item = &Row> {
        self.rows.inside(target).map(|entry| entry.row())
    }

    /// A target's interior, which is worked out only once if the target holds many rows or ranges. Few targets can.
    pub fn interior(
        &self,
        target: IpNet,
        never_block: &List<IpNet>,
        work_out: impl FnOnce() -> Interior,
    ) -> Interior {
        const FEW: usize = 32;
        let is_host = target.prefix_len() == target.max_prefix_len();
        if is_host || self.rows.inside(target).nth(FEW).is_none() && never_block.touching(target).len() <= FEW
        {
            return work_out();
        }
        let mut known = self.interiors.lock().expect("working one out does not panic");
        known.entry((target, never_block.digest())).or_insert_with(work_out).clone()
    }

    /// Whether any of a network's addresses is a customer's.
    pub fn overlaps(&self, network: IpNet) -> bool {
        self.covering(network).is_some() || self.rows.inside(network).next().is_some()
    }

    /// The names that have rows.
    pub fn names(&self) -> BTreeSet<&str> {
        self.rows.names().collect()
    }

    pub fn has_customer(&self, name: &str) -> bool {
        self.rows.count_of(name) > 0
    }

    /// None so far, for an edge.
    pub(crate) fn in_outline() -> Self {
        Self { outline: Some(Outline::default()), ..Self::default() }
    }

    /// It takes a while, unless they are an edge's.
    pub fn outline(&self) -> Outline {
        self.outline.clone().unwrap_or_else(|| Outline::of(&self.rows))
    }

    /// A digest of all that the rows say.
    pub(crate) fn print(&self) -> u64 {
        self.outline.as_ref().map_or(self.rows.print(), |outline| outline.print)
    }

    pub(crate) fn change_rows(&mut self, changes: RowChanges) {
        if let Some(outline) = &mut self.outline {
            outline.apply(changes);
        } else if !changes.is_empty() {
            self.rows.apply(changes);
            self.interiors = Arc::default();
        }
    }

    pub(crate) fn changes_since(&self, earlier: &Self) -> CustomerChanges {
        CustomerChanges {
            rows: match &self.outline {
                Some(outline) => outline.changes_since(&earlier.outline()),
                None => self.rows.changes_since(&earlier.rows),
            },
            places: self.places.changes_since(&earlier.places),
            recounts: self.recounts.changes_since(&earlier.recounts),
            eras: self.eras.changes_since(&earlier.eras),
            ids: self.ids.changes_since(&earlier.ids),
        }
    }

    pub(crate) fn apply(&mut self, CustomerChanges { rows, places, recounts, eras, ids }: CustomerChanges) {
        self.change_rows(rows);
        self.places.apply(places);
        self.recounts.apply(recounts);
        self.eras.apply(eras);
        if self.outline.is_none() {
            self.ids.apply(ids);
        }
    }
}

/// [`Customers`] are stored as their changes from none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CustomerChanges {
    rows: RowChanges,
    places: Changes<IpNet, Place>,
    recounts: Changes<u64, Recount>,
    eras: Changes<u64, Era>,
    ids: Changes<Arc<str>, CustomerId>,
}

impl Serialize for Customers {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.changes_since(&Self::default()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Customers {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut customers = Self::default();
        customers.apply(CustomerChanges::deserialize(deserializer)?);
        Ok(customers)
    }
}

impl PartialEq for Customers {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows && self.print() == other.print()
    }
}

impl Eq for Customers {}

impl From<Vec<Row>> for Customers {
    /// The rows' prefixes must be distinct. Their host bits are cleared.
    fn from(rows: Vec<Row>) -> Self {
        let mut customers = Self::default();
        customers.change_rows(rows.into_iter().map(|row| (row.prefix, Some(row))).collect());
        customers
    }
}

impl From<Customers> for Vec<Row> {
    fn from(customers: Customers) -> Self {
        customers.rows.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

    use proptest::prelude::*;

    use super::*;

    fn row(prefix: IpNet) -> Row {
        let limit = |pps| Limit { pps, bps: u64::MAX };
        let limits = Limits { host: limit(300), subnet: limit(200), prefix: limit(400), ..Limits::NONE };
        Row {
            customer: "a".into(),
            prefix,
            limits,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        }
    }

    fn search(customers: &Customers, target: IpNet) -> Option<RowId> {
        let mut rows = customers.rows().with_ids();
        rows.rfind(|(row, _)| row.prefix.contains(&target)).map(|(_, id)| id)
    }

    #[test]
    fn a_narrow_row_is_held_to_every_limit_that_names_it() {
        let pps =
            |prefix: &str, target: &str| row(prefix.parse().unwrap()).limit(target.parse().unwrap()).pps;
        assert_eq!(pps("10.0.0.1/32", "10.0.0.1/32"), 200);
        assert_eq!(pps("10.0.0.0/25", "10.0.0.1/32"), 300);
        assert_eq!(pps("10.0.0.0/25", "10.0.0.0/25"), 200);
        assert_eq!(pps("10.0.0.0/16", "10.0.0.0/16"), 400);
        assert_eq!(["10.0.5.0/25", "10.0.4.0/23"].map(|former| pps("10.0.0.0/16", former)), [200, 400]);
    }

    #[test]
    fn a_crowded_block_gives_the_same_owners_as_a_search_of_the_rows() {
        let address = |offset: u32| IpAddr::from(Ipv4Addr::from_bits(0x0a00_ff00 + offset));
        let hosts = (0..70_000).step_by(255).map(|offset| address(offset).into());
        let nets = hosts.chain(["10.0.0.0/15", "10.1.3.0/24"].map(|net| net.parse().unwrap()));
        let customers = Customers::from(nets.map(row).collect::<Vec<_>>());
        for address in (0..70_000).map(address) {
            assert_eq!(customers.owner(address), search(&customers, address.into()), "{address}");
        }
    }

    #[test]
    fn a_damaged_plan_with_host_bits_in_a_prefix_still_has_its_rows_in_order() {
        let nets = ["10.0.0.0/32", "10.0.0.9/8"].map(|net| row(net.parse().unwrap()));
        let customers = Customers::from(nets.to_vec());
        let owner =
            |last| customers.row(customers.owner([10, 0, 0, last].into()).unwrap()).prefix.to_string();
        assert_eq!([0, 1].map(owner), ["10.0.0.0/32", "10.0.0.0/8"]);
    }

    proptest! {
        #[test]
        fn the_owner_is_the_longest_match(nets in prop::collection::vec((any::<u8>(), 0..=8u8), 0..24)) {
            let address = |top: u8| IpAddr::from(Ipv4Addr::new(top, 255, 255, 255));
            let nets: BTreeSet<_> = nets.iter().map(|(top, len)| IpNet::new_assert(address(*top), *len).trunc()).collect();
            let customers = Customers::from(nets.iter().copied().map(row).collect::<Vec<_>>());
            for address in (0..=255).map(address) {
                let longest = nets.iter().filter(|net| net.contains(&address)).max_by_key(|net| net.prefix_len());
                prop_assert_eq!(customers.owner(address).map(|id| &customers.row(id).prefix), longest);
                for target in [0, 1, 2, 3, 5, 8, 32].map(|length| IpNet::new_assert(address, length)) {
                    prop_assert_eq!(customers.covering(target), search(&customers, target));
                }
            }
        }
    }
}
