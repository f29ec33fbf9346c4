//! The lanes for the traffic that only raises alerts.
//!
//! Each [`Lookout`] that has a limit gets a forwarder and a detector of its own, under a plan in which that limit is an
//! ordinary one. So its floods are proved as any are, and nothing of it can reach the evidence for a rule.

use std::sync::Arc;

use floodwall_model::{Limits, Lookout, Plan, Plans, Policy, Row};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

/// One half of each lane that some plan has a use for.
pub struct Lookouts<T> {
    lanes: Vec<(Lookout, Plans, T)>,
    /// That of the newest plan that it has been given.
    version: u64,
}

impl<T> Default for Lookouts<T> {
    fn default() -> Self {
        Self { lanes: Vec::new(), version: 0 }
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
        let unseen_from =
            (std::mem::replace(&mut self.version, plans.newest().version) + 1).min(self.version);
        for lookout in Lookout::ALL {
            let lane = self.lanes.extract_if(.., |(its, ..)| *its == lookout).next();
            // With no lane, the plans that have been seen had no use for one.
            let mut telling = plans.iter().filter(|it| lane.is_some() || it.version >= unseen_from);
            if !telling.any(|plan| rows(lookout, plan).next().is_some()) {
                continue;
            }
            let mut each = plans.iter().map(|plan| {
                let known = lane.as_ref().and_then(|(_, own, _)| own.version(plan.version).cloned());
                known.unwrap_or_else(|| Arc::new(plan_for(lookout, plan)))
            });
            let mut own = Plans::new(each.next().expect("there is always a plan"));
            each.for_each(|plan| own.push(plan));
            let mut half = lane.map_or_else(|| start(own.clone()), |(.., half)| half);
            follow(&mut half, own.clone());
            self.lanes.push((lookout, own, half));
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

fn rows(lookout: Lookout, plan: &Plan) -> impl Iterator<Item = (IpNet, Limits)> {
    let senders = plan.customers.rows().iter().take_while(move |_| lookout == Lookout::Outbound);
    let senders =
        senders.filter_map(|row| Some((row.prefix, Limits { host: row.limits.outbound()?, ..Limits::NONE })));
    let everywhere = [Ipv4Net::default().into(), Ipv6Net::default().into()].into_iter();
    let unlisted = plan.policy.unlisted.filter(|_| lookout == Lookout::Unlisted);
    senders.chain(everywhere.filter_map(move |all| Some((all, Limits { subnet: unlisted?, ..Limits::NONE }))))
}

/// A target is judged by the shard that counts it, and by the first if none does.
fn plan_for(lookout: Lookout, plan: &Plan) -> Plan {
    let row = |(prefix, limits)| {
        let (customer, action, escalation) = Default::default();
        Row { customer, prefix, limits, action, alert_only: true, by_protocol: true, escalation }
    };
    let mut own = Plan {
        customers: Vec::from_iter(rows(lookout, plan).map(row)).into(),
        members: plan.members.clone(),
        policy: Policy { never_block: Default::default(), ..plan.policy.clone() },
        ..*plan
    };
    match lookout {
        Lookout::Outbound => own.inherit_places(plan),
        Lookout::Unlisted => own.shards = 1,
    }
    own
}
