//! The lanes for the traffic that only raises alerts.
//!
//! Each [`Lookout`] that has a limit gets a forwarder and a detector of its own, under a plan in which that limit is an
//! ordinary one. So its floods are proved as any are, and nothing of it can reach the evidence for a rule.

use std::sync::Arc;

use floodwall_model::{EVERYWHERE, Entry, Limits, Lookout, Plan, Plans, Policy, Row, Rows};
use ipnet::IpNet;

/// One half of each lane that some plan has a use for.
pub struct Lookouts<T> {
    lanes: Vec<(Lookout, Plans, T)>,
    /// The newest plan that it has been given.
    newest: Option<Arc<Plan>>,
}

impl<T> Default for Lookouts<T> {
    fn default() -> Self {
        Self { lanes: Vec::new(), newest: None }
    }
}

impl<T> Lookouts<T> {
    /// `start` and `follow` are given a lane's own plans.
    pub fn set_plans(
        &mut self,
        plans: &Plans,
        mut start: impl FnMut(Plans) -> T,
        follow: impl Fn(&mut T, Plans),
    ) {
        let seen = self.newest.replace(plans.newest().clone());
        for lookout in Lookout::ALL {
            let lane = self.lanes.extract_if(.., |(its, ..)| *its == lookout).next();
            // With no lane, the plans that have been seen had no use for one.
            if lane.is_none() && !is_wanted(lookout, seen.as_ref(), plans) {
                continue;
            }
            let known = Vec::from_iter(lane.iter().flat_map(|(_, own, _)| own.iter()));
            let each = plans.iter().scan(None, |last: &mut Option<(&Plan, Arc<Plan>)>, plan| {
                let known =
                    known.binary_search_by_key(&plan.version, |it| it.version).map(|at| known[at].clone());
                let own = known.unwrap_or_else(|_| plan_for(lookout, plan, last.take()).into());
                Some(last.insert((plan, own)).1.clone())
            });
            let own = Plans::of(each).expect("there is always a plan");
            if own.iter().any(|plan| !plan.customers.rows().is_empty()) {
                let mut half = lane.map_or_else(|| start(own.clone()), |(.., half)| half);
                follow(&mut half, own.clone());
                self.lanes.push((lookout, own, half));
            }
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Lookout, &mut T)> {
        self.lanes.iter_mut().map(|(lookout, _, half)| (*lookout, half))
    }

    pub fn get_mut(&mut self, wanted: Lookout) -> Option<&mut T> {
        self.iter_mut().find(|(lookout, _)| *lookout == wanted).map(|(_, half)| half)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }
}

/// Whether any plan has a limit for a lookout, given that those up to one have none.
fn is_wanted(lookout: Lookout, seen: Option<&Arc<Plan>>, plans: &Plans) -> bool {
    let is_news = |it: &&Arc<Plan>| {
        seen.is_none_or(|seen| it.version > seen.version || it.version == plans.newest().version)
    };
    let mut last = seen.map(|it| &**it);
    plans
        .iter()
        .filter(is_news)
        .any(|plan| changes(lookout, plan, last.replace(plan)).iter().any(|it| it.1.is_some()))
}

/// A lookout's rows that may have changed since an earlier plan.
fn changes(lookout: Lookout, plan: &Plan, earlier: Option<&Plan>) -> Vec<(IpNet, Option<Limits>)> {
    let none = Rows::default();
    let rows = plan.customers.rows().differing(earlier.map_or(&none, |it| it.customers.rows()));
    let outbound =
        |row: Option<&Entry>| Some(Limits { host: row?.cells().limits.outbound()?, ..Limits::NONE });
    let unlisted = plan.policy.unlisted.map(|subnet| Limits { subnet, ..Limits::NONE });
    match lookout {
        Lookout::Outbound => {
            let rows = rows.map(|(prefix, rows)| (prefix, rows.map(outbound)));
            rows.filter(|(_, [was, is])| was != is).map(|(prefix, [_, is])| (prefix, is)).collect()
        }
        Lookout::Unlisted => EVERYWHERE.map(|all| (all, unlisted.clone())).into(),
    }
}

/// A target is judged by the shard that counts it, and by the first if none does. It is made from the lane's plan for an
/// earlier one, if there is one.
fn plan_for(lookout: Lookout, plan: &Plan, last: Option<(&Plan, Arc<Plan>)>) -> Plan {
    let row = |prefix, limits| {
        let (customer, action, escalation) = Default::default();
        Row { customer, prefix, limits, action, alert_only: true, by_protocol: true, escalation }
    };
    let (earlier, customers) = last.map(|(earlier, own)| (earlier, own.customers.clone())).unzip();
    let mut own = Plan {
        customers: customers.unwrap_or_default(),
        members: plan.members.clone(),
        policy: Policy { never_block: Default::default(), ..plan.policy.clone() },
        ..*plan
    };
    let changes = changes(lookout, plan, earlier).into_iter();
    own.change_rows(changes.map(|(prefix, limits)| (prefix, limits.map(|it| row(prefix, it)))).collect());
    match lookout {
        Lookout::Outbound => own.inherit_places(plan),
        Lookout::Unlisted => own.shards = 1,
    }
    own
}
