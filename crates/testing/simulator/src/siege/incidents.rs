//! A siege's incidents. No two of its attacks are five minutes apart, so each customer has one.

use std::collections::{BTreeMap, BTreeSet};

use super::Siege;
use crate::Outcome;

pub(super) fn check(siege: &Siege, outcome: &mut Outcome) {
    let heads = siege.records.iter().map(|record| &record.head).filter(|head| head.gist.was_proved);
    let pairs = BTreeSet::from_iter(heads.map(|head| (&head.customer, &head.gist.incident)));
    let by_customer = BTreeMap::from_iter(pairs.iter().copied());
    let incidents = BTreeSet::from_iter(pairs.iter().filter_map(|(_, incident)| incident.as_ref()));
    outcome.require(
        "incidents: a customer's attacks share one, and no other customer's do",
        by_customer.len() == pairs.len() && incidents.len() == pairs.len(),
        || format!("{pairs:?}"),
    );
}
