//! What turns one plan into another. A whole plan travels as its difference from none.

use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::customers::CustomerChanges;
use crate::ranges::{address_in, number};
use crate::{
    Customers, EVERYWHERE, Entry, Epoch, List, Member, NO_ROW, Place, Plan, Plans, Policy, Ranges, ShardId,
    regions,
};

/// A digest that is the same on every machine, and in every build.
pub(crate) fn print_of(value: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(value).expect("a plan's parts have a postcard form"))
}

/// Equal plans give equal bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference {
    pub version: u64,
    /// The [`Plan::digest`] of the plan that it changes. `None` if it is a whole plan.
    pub after: Option<u64>,
    from: Epoch,
    shards: ShardId,
    members: Option<List<Member>>,
    policy: Option<Policy>,
    customers: CustomerChanges,
}

impl Difference {
    pub fn between(earlier: Option<&Plan>, plan: &Plan) -> Self {
        Self {
            version: plan.version,
            after: earlier.map(Plan::digest),
            from: plan.from,
            shards: plan.shards,
            members: earlier.is_none_or(|it| it.members != plan.members).then(|| plan.members.clone()),
            policy: earlier.is_none_or(|it| it.policy != plan.policy).then(|| plan.policy.clone()),
            customers: plan
                .customers
                .changes_since(earlier.map_or(&Customers::default(), |it| &it.customers)),
        }
    }

    /// The plan that it makes, which shares all the rest with the earlier one. `None` if it changes another.
    pub fn apply(self, earlier: Option<&Plan>) -> Option<Plan> {
        self.apply_to(earlier, Customers::default)
    }

    /// The same for an edge. Its plans have no rows, and only their [outline](Customers::outline).
    pub fn apply_in_outline(self, earlier: Option<&Plan>) -> Option<Plan> {
        self.apply_to(earlier, Customers::in_outline)
    }

    fn apply_to(self, earlier: Option<&Plan>, none: fn() -> Customers) -> Option<Plan> {
        let Self { version, after, from, shards, members, policy, customers: changes } = self;
        let earlier = earlier.filter(|_| after.is_some());
        if earlier.map(Plan::digest) != after {
            return None;
        }
        let mut customers = earlier.map_or_else(none, |it| it.customers.clone());
        customers.apply(changes);
        let members = members.or_else(|| Some(earlier?.members.clone()))?;
        Some(Plan {
            version,
            from,
            customers,
            shards,
            members,
            policy: policy.or_else(|| Some(earlier?.policy.clone()))?,
        })
    }

    /// Of some plans in a row, the first whole and each other after the one before.
    pub fn chain<'a>(plans: impl Iterator<Item = &'a Arc<Plan>>) -> Vec<Self> {
        plans.scan(None, |last, plan| Some(Self::between(last.replace(&**plan), plan))).collect()
    }

    /// The plans of a chain.
    pub fn unchain(chain: Vec<Self>) -> Option<Vec<Arc<Plan>>> {
        chain.into_iter().try_fold(Vec::<Arc<Plan>>::new(), |mut plans, step| {
            plans.push(step.apply(plans.last().map(|it| &**it))?.into());
            Some(plans)
        })
    }
}

impl Serialize for Plans {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Difference::chain(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Plans {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let plans = Difference::unchain(Vec::deserialize(deserializer)?).and_then(Self::of);
        plans.ok_or(serde::de::Error::custom("the plans do not follow one another"))
    }
}

impl Plan {
    /// A digest of what its files say.
    pub fn meaning(&self) -> u64 {
        let Policy { never_block, trusted, exporters, .. } = &self.policy;
        let lists = [never_block.print(), trusted.print(), exporters.routers.print(), self.members.print()];
        let mut rest =
            Policy { never_block: List::default(), trusted: List::default(), ..self.policy.clone() };
        rest.exporters.routers = List::default();
        print_of(&(self.customers.print(), self.shards, lists, rest))
    }

    /// Tells it from any other plan.
    pub fn digest(&self) -> u64 {
        print_of(&(self.meaning(), self.version, self.from, Vec::from_iter(self.customers.places.values())))
    }

    /// The same plan, sharing all that it can with an earlier one.
    pub fn sharing(&self, earlier: &Self) -> Self {
        Difference::between(Some(earlier), self).apply(Some(earlier)).expect("it is that plan's difference")
    }

    /// The prefixes of the rows that two plans do not have alike, or do not place alike, in order. Either may be the earlier.
    /// It costs only as much as they differ, unless one of them came whole.
    pub fn changed_since(&self, other: &Self) -> Vec<IpNet> {
        let [own, others] = [self, other].map(|plan| plan.customers.rows());
        let mut changed = Vec::from_iter(own.differing(others).map(|(prefix, _)| prefix));
        if self.shards == other.shards {
            changed.extend(
                self.customers.places.changes_since(&other.customers.places).into_iter().map(|it| it.0),
            );
        } else {
            changed.extend(own.entries().map(|it| it.prefix));
        }
        changed.sort();
        changed.dedup();
        changed
    }

    /// The widest prefixes that hold every address which an earlier plan counts, and this one counts on another shard or on
    /// none. That goes for the shard that judges an address's row too.
    pub fn moved_since(&self, earlier: &Self) -> Vec<IpNet> {
        let place = |plan: &Self, prefix| Some(plan.place_of(plan.customers.rows().around(prefix)?.prefix));
        let stays =
            |was: Place, is: Place| was == is || (!was.is_cut() && !is.is_cut() && was.home == is.home);
        let moves = |prefix: &IpNet| {
            place(earlier, *prefix).is_some_and(|was| !place(self, *prefix).is_some_and(|is| stays(was, is)))
        };
        crate::outermost(self.changed_since(earlier).into_iter().filter(moves))
    }

    /// The widest prefixes that hold every row which another plan has otherwise, or all addresses if their policies differ.
    /// Whatever [touches](crate::touching) none of them is judged alike by both.
    pub fn differs_in(&self, other: &Self) -> Vec<IpNet> {
        let is_alike = self.policy == other.policy && self.shards == other.shards;
        if is_alike { regions(self.changed_since(other)) } else { EVERYWHERE.into() }
    }

    /// Gives the addresses in some prefixes their values, each by its row, that row's place and its own shard. Those that no
    /// row owns get `outside`.
    pub fn chart<V: Copy + PartialEq>(
        &self,
        ranges: &mut Ranges<V>,
        changed: impl IntoIterator<Item = IpNet>,
        outside: V,
        mut each: impl FnMut(&Entry, &Place, ShardId) -> V,
    ) {
        let rows = self.customers.rows();
        for region in regions(changed) {
            let (owners, mut runs) = (rows.runs(region), Vec::new());
            let lasts = owners.iter().skip(1).map(|(next, _)| next - 1).chain([number(region.broadcast())]);
            for (&(mut start, id), last) in owners.iter().zip(lasts) {
                if id == NO_ROW {
                    runs.push((start, outside));
                    continue;
                }
                let (entry, place) = (rows.entry(id), self.place_of(rows.entry(id).prefix));
                loop {
                    let piece = IpNet::new_assert(address_in(region, start), place.piece_len());
                    runs.push((start, each(entry, &place, place.shard_at(piece.addr()))));
                    match number(piece.broadcast()) {
                        end if end < last => start = end + 1,
                        _ => break,
                    }
                }
            }
            runs.dedup_by(|later, earlier| later.1 == earlier.1);
            ranges.paint(region, &runs);
        }
    }

    /// The same for all addresses.
    pub fn charted<V: Copy + PartialEq>(
        &self,
        outside: V,
        each: impl FnMut(&Entry, &Place, ShardId) -> V,
    ) -> Ranges<V> {
        let mut ranges = Ranges::new(outside);
        self.chart(&mut ranges, EVERYWHERE, outside, each);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::{IpAddr, Ipv6Addr};

    use proptest::prelude::*;

    use super::*;
    use crate::{Limits, Row, RowsPrint};

    /// Few enough that they nest and recur, in both families, and from rows that are cut by default down to hosts.
    fn prefix() -> impl Strategy<Value = IpNet> {
        let length = prop::sample::select(vec![0, 8, 12, 15, 16, 17, 23, 24, 25, 31, 32]);
        (0..2u8, 0..3u8, prop::sample::select(vec![0, 1, 128, 255]), length, any::<bool>()).prop_map(
            |(b, c, d, length, is_v6)| {
                let wide = Ipv6Addr::from_bits(u128::from(u32::from_be_bytes([10, b, c, d])) << 96);
                IpNet::new_assert(if is_v6 { wide.into() } else { IpAddr::from([10, b, c, d]) }, length)
                    .trunc()
            },
        )
    }

    fn row(prefix: IpNet, (name, alert_only): (u8, bool)) -> Row {
        let (action, escalation) = Default::default();
        Row {
            customer: name.to_string(),
            prefix,
            limits: Limits::NONE,
            action,
            alert_only,
            by_protocol: false,
            escalation,
        }
    }

    fn route(entry: &Entry, _: &Place, shard: ShardId) -> Option<(IpNet, bool, ShardId)> {
        Some((entry.prefix, entry.cells().alert_only, shard))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn after_random_changes_every_version_and_its_indexes_equal_those_that_are_built_whole(
            steps in prop::collection::vec(
                (prop::collection::btree_map(prefix(), prop::option::of((0..4u8, any::<bool>())), 0..20), prefix(), 2..4u16), 1..8),
            targets in prop::collection::vec(prefix(), 30),
        ) {
            let (members, policy, customers) = Default::default();
            let mut own = Plan { version: 0, from: 0, customers, shards: 2, members, policy };
            let (mut plain, mut versions) = (BTreeMap::new(), vec![(own.clone(), own.clone(), Ranges::new(None))]);
            let mut edges = Difference::between(None, &own).apply_in_outline(None).unwrap();
            for (changes, moved, shards) in steps {
                let earlier = own.clone();
                own.change_rows(changes.iter().map(|(prefix, cells)| (*prefix, cells.map(|it| row(*prefix, it)))).collect());
                plain.extend(changes);
                (own.version, own.shards) = (own.version + 1, own.shards.max(shards));
                let place = own.customers.rows().get(moved).map(|_| Place::whole(moved, 1).dealt(1, 2));
                own.move_rows(place);
                own = own.following(&earlier);
                let mut whole = Plan { customers: Vec::from_iter(plain.iter().filter_map(|(at, it)| Some(row(*at, (*it)?)))).into(), ..own.clone() };
                whole.move_rows(own.customers.places.values().cloned());
                let (last, _, mut ranges) = versions.last().unwrap().clone();
                let bytes = postcard::to_stdvec(&Difference::between(Some(&earlier), &own)).unwrap();
                let sent = postcard::from_bytes::<Difference>(&bytes).unwrap().apply(Some(&last)).unwrap();
                sent.chart(&mut ranges, sent.changed_since(&last), None, route);
                prop_assert_eq!(postcard::to_stdvec(&sent).unwrap(), postcard::to_stdvec(&own).unwrap());
                edges = Difference::between(Some(&earlier), &own).apply_in_outline(Some(&edges)).unwrap();
                let (cached, outline) = (Difference::between(None, &edges).apply(None).unwrap(), edges.customers.outline());
                prop_assert!(edges.digest() == own.digest() && cached.customers == own.customers);
                for target in &targets {
                    prop_assert_eq!(outline.around(*target).map(|it| it.prefix), whole.customers.row_around(*target).map(|it| it.prefix));
                    prop_assert!(outline.inside(*target).map(|it| it.customer()).eq(whole.customers.inside(*target).map(|it| &*it.customer)));
                }
                versions.push((sent, whole, ranges));
            }
            for (sent, whole, ranges) in &versions {
                prop_assert_eq!(sent.customers.rows().to_vec(), whole.customers.rows().to_vec());
                prop_assert_eq!((sent.digest(), RowsPrint::of(sent)), (whole.digest(), RowsPrint::of(whole)));
                prop_assert_eq!(sent.customers.names(), whole.customers.names());
                prop_assert!(sent.changed_since(whole).is_empty());
                let charted = whole.charted(None, route);
                let (first, shard) = (&versions[1].0, |plan: &Plan, host: IpAddr| plan.shard_for(host.into()));
                let moved = sent.moved_since(first);
                for target in &targets {
                    let longest = |target: IpNet| whole.customers.rows().iter().rfind(|it| it.prefix.contains(&target));
                    prop_assert_eq!(sent.customers.row_around(*target), longest(*target));
                    for host in [target.network(), target.broadcast()] {
                        let due = longest(host.into()).map(|row| (row.prefix, row.alert_only, whole.place(row).shard_at(host)));
                        prop_assert_eq!([ranges.get(host), charted.get(host)], [due; 2]);
                        let stays = shard(first, host).is_none_or(|was| Some(was) == shard(sent, host));
                        prop_assert!(stays || moved.iter().any(|it| it.contains(&host)));
                    }
                }
            }
        }
    }
}
