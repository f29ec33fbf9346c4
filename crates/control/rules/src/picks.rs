//! Keeps the replicas' picks for one customer's total from adding up.
//!
//! Replicas rank nearly equal targets differently, and learn of one another's picks only as rules. So each pick that a replica
//! has not counted on stands in for one of its own. It picks afresh once it has the rules. If their commit is overdue, the
//! limit comes first, and its next repetition is taken whole.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassSet, Crossing, Instant, Level, NodeName};
use ipnet::IpNet;
use itertools::Itertools;

use crate::flood::{RIVALS_AFTER, holds_only};
use crate::pending::Pending;
use crate::{Context, Ledger};

#[derive(Debug)]
struct Pick {
    classes: ClassSet,
    made_by: BTreeSet<NodeName>,
    taken_at: Instant,
}

/// Those that have lately been taken, by customer and target.
#[derive(Debug, Default)]
pub(crate) struct Picks(BTreeMap<String, BTreeMap<IpNet, Pick>>);

/// A version of the rule set by which a target's rule had some classes.
fn ruled_in(ledger: &Ledger, target: IpNet, classes: ClassSet) -> Option<u64> {
    ledger.rule(target).filter(|it| classes.without(it.matched().classes).is_empty()).map(|it| it.version)
}

impl Picks {
    /// Takes one replica's crossings, and returns the targets of the picks for which others stand in.
    pub(crate) fn needless(
        &mut self,
        (replica, rules_version): (&NodeName, u64),
        crossings: &[Crossing],
        pending: &Pending,
        context @ Context { ledger, plan, instant, .. }: Context<'_>,
    ) -> BTreeSet<IpNet> {
        let picks = crossings.iter().filter(|it| it.level == Level::Customer && !holds_only(it));
        let picks = picks.filter_map(|it| Some((&plan.customers.row_around(it.target)?.customer, it)));
        let blocks = |target, classes| {
            pending.will_block(target, context) || ruled_in(ledger, target, classes).is_some()
        };
        let mut needless = BTreeSet::new();
        for (customer, mut new) in picks.into_group_map() {
            let taken = self.0.entry(customer.clone()).or_default();
            for own in new.extract_if(.., |it| blocks(it.target, it.classes)) {
                taken.entry(own.target).and_modify(|it| _ = it.made_by.insert(replica.clone()));
            }
            let unforeseen = taken.iter().filter(|(target, it)| {
                !it.made_by.contains(replica)
                    && instant - it.taken_at < RIVALS_AFTER
                    && blocks(**target, it.classes)
                    && ruled_in(ledger, **target, it.classes).is_none_or(|version| version > rules_version)
            });
            new.sort_by_key(|it| it.volume().packets);
            let (lightest, rest) = new.split_at(unforeseen.count().min(new.len()));
            needless.extend(lightest.iter().map(|it| it.target));
            taken.extend(rest.iter().map(|it| {
                (
                    it.target,
                    Pick { classes: it.classes, made_by: [replica.clone()].into(), taken_at: instant },
                )
            }));
        }
        needless
    }

    pub(crate) fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, taken| {
            taken.retain(|_, it| now - it.taken_at < RIVALS_AFTER);
            !taken.is_empty()
        });
    }
}
