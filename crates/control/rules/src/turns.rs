//! Which provisional filters go first, when not all can be sent.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwall_model::{Instant, Plan};
use ipnet::IpNet;
use itertools::Itertools;

/// Why a filter is to be sent, the most urgent reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    /// A flood is getting through until the edges have it.
    Stop,
    /// The same if its rule has ended, which this controller cannot tell.
    Doubt,
    /// The edges should have it already. There may be more of these than can ever be sent.
    Restate,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Waiting {
    pub(crate) target: IpNet,
    pub(crate) errand: Errand,
    pub(crate) is_large: bool,
    pub(crate) since: Instant,
}

/// Floods that are getting through go first, and the large ones before the others. Among them rows take turns, those with the
/// fewest first, so that one customer's storm does not delay another's flood. Then the newest go first, since the older ones'
/// commit is nearer. The other errands are repeated for as long as their floods last, so they go in the order in which they came.
pub(crate) fn in_order(all: impl Iterator<Item = Waiting>, plan: &Plan) -> Vec<IpNet> {
    let (urgent, others): (Vec<_>, Vec<_>) = all.partition(|it| it.errand == Errand::Stop);
    let urgent = Vec::from_iter(urgent.into_iter().map(|it| (it, plan.customers.covering(it.target))));
    let (in_row, mut ahead) = (urgent.iter().map(|(_, row)| row).counts(), BTreeMap::new());
    let turns = urgent.iter().sorted_by_key(|(it, _)| Reverse(it.since)).map(|(it, row)| {
        let turn = *ahead.entry((it.is_large, row)).and_modify(|it| *it += 1).or_insert(0);
        (!it.is_large, turn, in_row[row], Reverse(it.since), it.target)
    });
    let others = others.into_iter().sorted_by_key(|it| (it.errand, it.since)).map(|it| it.target);
    turns.sorted_unstable().map(|(.., target)| target).chain(others).collect()
}
