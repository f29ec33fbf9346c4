//! What the ledger should keep of the edges' shares of a flood.
//!
//! Every share of every flood would be hundreds of entries for each rule. Only the large ones are named, with one bound
//! on the rest, and the edges that have shown none are listed while they are few.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, NodeName};

use crate::Shares;
use crate::edges::Silence;
use crate::ledger::{NAMED, Unshown};
use crate::quiet::Tally;
use crate::silence::Listener;

/// A share of under this part of what proved the flood is not named.
const SMALL_PART: u64 = 16;
/// The most edges that are listed as not having shown their shares.
const UNSHOWN: usize = 64;
/// The seconds after a rule's start or widening in which running edges show their shares.
const SETTLED_AFTER: Epoch = 5;

/// The shares to commit, if the ledger's fall short. `edges` holds every edge by name.
pub(crate) fn due(listener: &Listener<'_>, tally: &Tally, edges: &[Silence<'_>]) -> Option<Shares> {
    let (kept, rule) = (&listener.notes.shares, listener.rule);
    let small = rule.measured().zip(rule.measured(), |amount, _| amount / SMALL_PART);
    let (mut risen, mut others) = (Vec::new(), kept.others);
    for Silence { name, edge, .. } in edges {
        let share = tally.share(edge.index);
        let peak = if share.was_uncounted {
            share.peak.zip(listener.notes.peak(rule), u64::max)
        } else {
            share.peak
        };
        let is_within = |bound| peak.zip(bound, u64::max) == bound;
        if is_within(small) {
            others = others.zip(peak, u64::max);
        } else if !kept
            .named
            .get(*name)
            .map_or(kept.named.len() == NAMED && is_within(kept.others), |it| is_within(*it))
        {
            risen.push(((*name).clone(), peak));
        }
    }
    let mut shares = Shares { unshown: unshown(listener, tally, edges), ..kept.clone() };
    shares.raise(risen, others);
    (shares != *kept).then_some(shares)
}

fn unshown(
    listener: &Listener<'_>,
    tally: &Tally,
    edges: &[Silence<'_>],
) -> Option<BTreeMap<NodeName, Unshown>> {
    let (kept, changed_at) =
        (&listener.notes.shares.unshown, listener.notes.widened.map(|(at, _)| at.epoch()));
    let is_settled =
        listener.now - changed_at.unwrap_or(Epoch::MIN).max(listener.known_since) >= SETTLED_AFTER;
    if !is_settled || (kept.is_none() && listener.is_inherited && !tally.was_loud) {
        return kept.clone();
    }
    let standing = |edge: &Silence<'_>| Some((edge.name.clone(), listener.unshown(edge, tally)?));
    let unshown: BTreeMap<_, _> = match kept {
        None => edges.iter().filter_map(standing).take(UNSHOWN + 1).collect(),
        Some(kept) => {
            let places =
                kept.keys().filter_map(|name| edges.binary_search_by_key(&name, |edge| edge.name).ok());
            places.filter_map(|place| standing(&edges[place])).collect()
        }
    };
    (unshown.len() <= UNSHOWN).then_some(unshown)
}
