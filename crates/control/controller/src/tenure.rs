//! When each row was in the customer file.
//!
//! A saved minute holds nothing both of an idle row and of one that did not exist, and only the first is a zero. Earlier
//! plans' files are too large to keep for as long as minutes are, so the rows that each plan added and removed are noted.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{Epoch, Paged, Plan, RowsPrint, newcomers, outermost, touching};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Beyond this many added and removed rows, the oldest changes are forgotten.
const MOST_ROWS: usize = 200_000;

type Rows = Vec<(String, IpNet)>;

#[derive(Debug, Serialize, Deserialize)]
struct Change {
    from: Epoch,
    added: Rows,
    removed: Rows,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tenure {
    /// The minute of the log's first plan. Any earlier saved minute is from controllers that have lost every disk.
    began: Epoch,
    /// Every change after this second is noted.
    known_from: Epoch,
    /// Oldest first.
    changes: VecDeque<Arc<Change>>,
    /// When each name last lost a row in those. It is worked out when it is first needed.
    #[serde(skip)]
    losses: Option<Paged<String, Epoch>>,
}

/// The time between two changes.
struct Stretch {
    seconds: Range<Epoch>,
    rows: RowsPrint,
    has_wanted: bool,
}

fn rows_of(plan: &Plan) -> impl Iterator<Item = (&str, IpNet)> {
    plan.customers.rows().entries().map(|row| (row.customer(), row.prefix))
}

impl Change {
    fn note_losses(&self, losses: &mut Paged<String, Epoch>) {
        for (name, _) in &self.removed {
            if losses.get(name) < Some(&self.from) {
                losses.insert(name.clone(), self.from);
            }
        }
    }

    fn between(before: &Plan, after: &Plan) -> Self {
        let mut change = Self { from: after.from, added: Rows::new(), removed: Rows::new() };
        for (prefix, both) in after.customers.rows().differing(before.customers.rows()) {
            let [was, is] = both.map(|row| row.map(|it| it.customer()));
            if was != is {
                change.removed.extend(was.map(|name| (name.into(), prefix)));
                change.added.extend(is.map(|name| (name.into(), prefix)));
            }
        }
        change
    }
}

/// The names that keep none of their addresses from one plan to the other, or had none.
pub(crate) fn newcomers_between(before: &Plan, after: &Plan) -> BTreeSet<String> {
    let Change { added, removed, .. } = Change::between(before, after);
    newcomers(&added, &removed, |name| after.customers.rows().count_of(name))
        .into_iter()
        .map(String::from)
        .collect()
}

impl Tenure {
    pub(crate) fn begin(&mut self, at: Epoch) {
        self.began = at - at.rem_euclid(60);
    }

    /// Nothing is known of the rows in the minutes before this one.
    pub fn began(&self) -> Epoch {
        self.began
    }

    pub(crate) fn note(&mut self, before: &Plan, after: &Plan) {
        if RowsPrint::of(before) == RowsPrint::of(after) {
            return;
        }
        let change = Change::between(before, after);
        self.losses.iter_mut().for_each(|losses| change.note_losses(losses));
        self.changes.push_back(change.into());
        let size = |change: &Arc<Change>| change.added.len() + change.removed.len();
        let mut rows: usize = self.changes.iter().map(size).sum();
        while let Some(oldest) = self.changes.pop_front_if(|_| rows > MOST_ROWS) {
            (rows, self.known_from) = (rows - size(&oldest), self.known_from.max(oldest.from));
            for (name, _) in &oldest.removed {
                if let Some(losses) = self.losses.as_mut().filter(|it| it.get(name) <= Some(&self.known_from))
                {
                    losses.remove(name);
                }
            }
        }
    }

    /// For each name, the second from which no noted row has lost it.
    pub(crate) fn free_since(&mut self, names: impl Iterator<Item = String>) -> BTreeMap<String, Epoch> {
        let losses = self.losses.get_or_insert_with(|| {
            let mut losses = Paged::default();
            self.changes.iter().for_each(|change| change.note_losses(&mut losses));
            losses
        });
        let since = |name: &str| losses.get(name).map_or(self.known_from, |lost| self.known_from.max(*lost));
        names.map(|name| (since(&name), name)).map(|(since, name)| (name, since)).collect()
    }

    /// The prefixes that have become rows since some second, each with the last time that it did.
    pub fn added_since(&self, since: Epoch) -> HashMap<IpNet, Epoch> {
        let mut added = HashMap::new();
        for change in self.changes.iter().filter(|it| it.from > since) {
            let renamed = HashSet::<_>::from_iter(change.removed.iter().map(|(_, prefix)| prefix));
            let new = change.added.iter().filter(|(_, prefix)| !renamed.contains(prefix));
            added.extend(new.map(|(_, prefix)| (*prefix, change.from)));
        }
        added
    }

    /// The prefixes that became rows, or stopped being rows, in the middle of some seconds.
    pub fn changed_within(&self, seconds: &Range<Epoch>) -> HashSet<IpNet> {
        let within = self.changes.iter().filter(|it| seconds.start < it.from && it.from < seconds.end);
        within.flat_map(|it| it.added.iter().chain(&it.removed)).map(|(_, prefix)| *prefix).collect()
    }

    /// The rows that a customer has lost since some second.
    pub fn lost_since(&self, customer: &str, since: Epoch) -> impl Iterator<Item = IpNet> {
        let lost = self.changes.iter().filter(move |it| it.from > since).flat_map(|it| &it.removed);
        lost.filter(move |(name, _)| name == customer).map(|(_, prefix)| *prefix)
    }

    /// Whether a customer may have lost addresses in some seconds, with a row of its own or to another's new row inside one.
    pub fn has_loss(&self, customer: &str, newest: &Plan, seconds: Range<Epoch>) -> bool {
        let lost = outermost(self.lost_since(customer, seconds.start));
        let is_inside = |prefix: IpNet| {
            let mut wider = std::iter::successors(prefix.supernet(), IpNet::supernet);
            wider.any(|it| newest.customers.rows().get(it).is_some_and(|row| row.customer() == customer))
                || !touching(&lost, prefix).is_empty()
        };
        let loses = |Change { added, removed, .. }: &Change| {
            removed.iter().any(|(name, _)| name == customer)
                || added.iter().any(|(name, prefix)| name != customer && is_inside(*prefix))
        };
        self.known_from > seconds.start.max(0)
            || self.changes.iter().any(|it| seconds.start < it.from && it.from < seconds.end && loses(it))
    }

    /// The last of some seconds in which a customer may have gained addresses, of a network or of any. That is by a new row of
    /// its own, or by the end of another's that was nested in one. `plan` is the one in force at their end.
    pub fn last_gain(
        &self,
        customer: &str,
        within: Option<IpNet>,
        plan: &Plan,
        seconds: Range<Epoch>,
    ) -> Option<Epoch> {
        let is_wanted = |prefix: &IpNet| within.is_none_or(|it| it.contains(prefix) || prefix.contains(&it));
        let is_own_now =
            |prefix| plan.customers.row_around(prefix).is_some_and(|row| row.customer == customer);
        let gains = |Change { added, removed, .. }: &Change| {
            added.iter().any(|(name, prefix)| name == customer && is_wanted(prefix))
                || removed
                    .iter()
                    .any(|(name, prefix)| name != customer && is_wanted(prefix) && is_own_now(*prefix))
        };
        let recent = self.changes.iter().rev().take_while(|it| it.from >= seconds.start);
        let noted = recent.filter(|it| it.from <= seconds.end).find(|it| gains(it)).map(|it| it.from);
        noted.max(Some(self.known_from).filter(|it| *it >= seconds.start))
    }

    /// For each of a plan's customers that is known to have joined, the second since which it has had rows.
    pub fn joined(&self, plan: &Plan) -> HashMap<String, Epoch> {
        let changes = self.changes.iter().rev().filter(|it| it.from <= plan.from);
        let names = changes.clone().flat_map(|it| &it.added).map(|(name, _)| &**name);
        let mut rows =
            HashMap::<_, _>::from_iter(names.map(|name| (name, plan.customers.rows().count_of(name) as i64)));
        let mut joined = HashMap::new();
        for Change { from, added, removed } in changes.map(|it| &**it) {
            for ((name, _), step) in added.iter().map(|it| (it, -1)).chain(removed.iter().map(|it| (it, 1))) {
                rows.get_mut(&**name).into_iter().for_each(|count| *count += step);
            }
            for (name, _) in added.iter().filter(|(name, _)| rows[&**name] <= 0) {
                joined.entry(name.clone()).or_insert(*from);
            }
        }
        joined
    }

    pub fn known_from(&self) -> Epoch {
        self.known_from
    }

    /// The seconds from [`Self::known_from`] on in which no row was wanted, by its customer and its prefix.
    pub fn absences(&self, newest: &Plan, is_wanted: impl Fn(&str, IpNet) -> bool) -> Vec<Range<Epoch>> {
        let stretches = self.stretches(newest, is_wanted).into_iter();
        stretches.filter(|it| !it.has_wanted && !it.seconds.is_empty()).map(|it| it.seconds).collect()
    }

    /// The sets of rows since then that had a wanted one.
    pub fn rows_with(&self, newest: &Plan, is_wanted: impl Fn(&str, IpNet) -> bool) -> BTreeSet<RowsPrint> {
        self.stretches(newest, is_wanted).into_iter().filter(|it| it.has_wanted).map(|it| it.rows).collect()
    }

    /// Newest first.
    fn stretches(&self, newest: &Plan, is_wanted: impl Fn(&str, IpNet) -> bool) -> Vec<Stretch> {
        let count =
            |rows: &Rows| rows.iter().filter(|(customer, prefix)| is_wanted(customer, *prefix)).count();
        let mut held = rows_of(newest).filter(|(customer, prefix)| is_wanted(customer, *prefix)).count();
        let (mut stretches, mut until, mut rows) = (Vec::new(), Epoch::MAX, RowsPrint::of(newest));
        for change in self.changes.iter().rev() {
            stretches.push(Stretch { seconds: change.from..until, rows, has_wanted: held > 0 });
            (held, until) =
                ((held + count(&change.removed)).saturating_sub(count(&change.added)), change.from);
            for (customer, prefix) in change.added.iter().chain(&change.removed) {
                rows = rows.toggled(customer, *prefix);
            }
        }
        stretches.push(Stretch { seconds: self.known_from..until, rows, has_wanted: held > 0 });
        stretches
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Limits, Policy, Row, Time};
    use floodwall_wire::link::Undated;

    use super::*;
    use crate::dating::Cause;
    use crate::state::State;

    fn plan<'a>(from: Epoch, rows: impl Iterator<Item = (&'a str, IpNet)>) -> Plan {
        let row = |(customer, prefix): (&str, _)| Row {
            customer: customer.into(),
            prefix,
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let customers = Vec::from_iter(rows.map(row)).into();
        Plan {
            version: 0,
            from,
            customers,
            shards: 1,
            members: Default::default(),
            policy: Policy::default(),
        }
    }

    /// Each customer has so many rows.
    fn adopt(state: &mut State, at: Epoch, customers: &[(&str, u32)]) -> Epoch {
        let names = customers.iter().flat_map(|(name, rows)| (0..*rows).map(move |_| *name));
        let prefix = |number: u32| IpNet::new(std::net::Ipv4Addr::from(number << 8).into(), 24).unwrap();
        let plan = plan(0, names.zip((1..).map(prefix)));
        state.registry.adopt(plan, 0, Cause::Reload, Time::start_of(at));
        state.registry.date(Undated { version: u64::MAX, from: 0 }, 0, Time::start_of(at));
        state.registry.newest().unwrap().from
    }

    fn absences(state: &State, name: &str) -> Vec<(Epoch, Epoch)> {
        let state: State = postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap();
        let found = state
            .registry
            .tenure()
            .absences(state.registry.newest().unwrap(), |customer, _| customer == name);
        found.into_iter().map(|absence| (absence.start, absence.end)).collect()
    }

    #[test]
    fn a_customer_is_absent_just_while_it_has_no_row_however_many_plans_follow() {
        let mut state = State::default();
        adopt(&mut state, 1000, &[("acme", 2), ("bolt", 1)]);
        let removed = adopt(&mut state, 2000, &[("acme", 1)]);
        let put_back = adopt(&mut state, 3000, &[("acme", 2), ("bolt", 1)]);
        for turn in 0..1500 {
            adopt(
                &mut state,
                4000 + 400 * turn,
                &[("acme", 2), ("bolt", 1), ("cirrus", 1 + turn as u32 % 2)],
            );
        }
        let joined = state.registry.tenure().joined(state.registry.newest().unwrap());
        assert_eq!(
            (joined.get("acme"), joined.get("bolt"), joined["cirrus"] / 1000),
            (None, Some(&put_back), 4)
        );
        assert_eq!(absences(&state, "acme"), []);
        assert_eq!(absences(&state, "bolt"), [(removed, put_back)]);
        assert_eq!(absences(&state, "cirrus").last(), Some(&(0, removed)));
    }

    #[test]
    fn a_row_that_changes_its_name_is_lost_to_its_customer_and_is_no_new_row() {
        let mut state = State::default();
        adopt(&mut state, 1000, &[("acme", 1)]);
        let changed = adopt(&mut state, 2000, &[("bolt", 2)]);
        let tenure = state.registry.tenure();
        let [first, second] = ["0.0.1.0/24", "0.0.2.0/24"].map(|it| it.parse::<IpNet>().unwrap());
        assert_eq!(tenure.added_since(1500), [(second, changed)].into());
        assert_eq!(Vec::from_iter(tenure.lost_since("acme", 1500)), [first]);
        assert_eq!((tenure.added_since(changed).len(), tenure.lost_since("acme", changed).count()), (0, 0));
    }

    #[test]
    fn a_customer_gains_addresses_by_a_new_row_or_by_the_end_of_a_nested_one() {
        let plan =
            |from, rows: &[(&str, &str)]| plan(from, rows.iter().map(|it| (it.0, it.1.parse().unwrap())));
        let (wide, nested, new) = (("acme", "10.0.0.0/16"), ("bolt", "10.0.5.0/24"), ("acme", "10.9.0.0/24"));
        let plans = [plan(0, &[wide, nested]), plan(1000, &[wide]), plan(1100, &[wide, new])];
        let mut tenure = Tenure::default();
        plans.windows(2).for_each(|pair| tenure.note(&pair[0], &pair[1]));
        let gain = |within: &str, seconds| tenure.last_gain("acme", within.parse().ok(), &plans[2], seconds);
        assert_eq!(gain("", 900..1200), Some(1100));
        assert_eq!(gain("10.0.5.7/32", 900..1200), Some(1000));
        assert_eq!((gain("10.0.6.0/24", 900..1200), gain("", 1101..1200)), (None, None));
    }

    #[test]
    fn a_customer_loses_addresses_with_a_row_or_to_a_new_one_inside_it() {
        let plan =
            |from, rows: &[(&str, &str)]| plan(from, rows.iter().map(|it| (it.0, it.1.parse().unwrap())));
        let (wide, nested, apart) =
            (("acme", "10.0.0.0/16"), ("bolt", "10.0.5.0/24"), ("cole", "10.9.0.0/24"));
        let plans = [
            plan(0, &[wide]),
            plan(1000, &[wide, apart]),
            plan(2000, &[wide, nested, apart]),
            plan(3000, &[nested, apart]),
        ];
        let mut tenure = Tenure::default();
        for last in 1..plans.len() {
            tenure.note(&plans[last - 1], &plans[last]);
            let lost = |name| {
                Vec::from_iter(
                    (1..4).filter(|it| tenure.has_loss(name, &plans[last], 1000 * it - 9..1000 * it + 9)),
                )
            };
            assert_eq!((lost("acme"), lost("cole")), (Vec::from_iter(2..=last as Epoch), vec![]));
        }
    }

    #[test]
    fn nothing_is_known_of_the_minutes_before_the_first_plan() {
        let mut state = State::default();
        adopt(&mut state, 1000, &[("acme", 1)]);
        adopt(&mut state, 2000, &[("acme", 2)]);
        assert_eq!(state.registry.tenure().began(), 960);
    }

    #[test]
    fn a_restored_state_vouches_for_the_rows_of_its_own_plans_and_not_for_those_of_later_ones() {
        let (mut state, mut backup, mut prints) = (State::default(), State::default(), Vec::new());
        let files: [&[_]; 4] = [&[("bolt", 1)], &[("acme", 1)], &[("acme", 2), ("bolt", 1)], &[("acme", 2)]];
        for (turn, customers) in (1..).zip(files) {
            adopt(&mut state, 1000 * turn, customers);
            prints.push(RowsPrint::of(state.registry.newest().unwrap()));
            if turn < 4 {
                adopt(&mut backup, 1000 * turn, customers);
            }
        }
        let vouched =
            backup.registry.tenure().rows_with(backup.registry.newest().unwrap(), |name, _| name == "bolt");
        assert_eq!(vouched, [prints[0], prints[2]].into());
    }

    #[test]
    fn nothing_is_said_of_the_time_before_a_change_that_was_too_large_to_keep() {
        let mut state = State::default();
        adopt(&mut state, 1000, &[("acme", 1)]);
        let grown = adopt(&mut state, 2000, &[("acme", 1), ("bolt", MOST_ROWS as u32 + 1)]);
        assert_eq!((state.registry.tenure().known_from(), absences(&state, "bolt")), (grown, Vec::new()));
    }
}
