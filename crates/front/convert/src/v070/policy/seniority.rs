//! How a filter's seniority follows its changes.
//!
//! An edge has a route for each piece of a target and each kind of traffic, and ranks it by the oldest grant that it
//! touches. Every change here keeps one thing true: no old grant comes to stand for more routes than it did. So whatever
//! a change adds goes to the back of the queue, and displaces nothing.

use ipnet::IpNet;

use crate::v070::model::{Class, ClassSet, Filter, Grant};
use crate::v070::policy::remainder;

/// Gives a filter the seniority of the one that it replaces. What it adds dates from `version`.
pub(crate) fn succeed(new: &mut Filter, old: &Filter, version: u64) {
    new.seniority = old.seniority.clone();
    if new.except != old.except || new.coarse_matches().ne(old.coarse_matches()) {
        new.seniority.changed = version;
    }
    if new.except != old.except {
        new.seniority.offcuts = offcuts(new, old, version);
    }
    if claimed(old) == ClassSet::ALL && claimed(new) != ClassSet::ALL {
        // All protocols took one route.
        let first = claimed(new).iter().take(1).collect();
        new.seniority.grants.iter_mut().for_each(|grant| grant.classes = first);
    }
    begin(new, [], version, false);
}

/// The classes for which a filter needs routes. An operator's diversion needs a turn though it matches nothing.
fn claimed(filter: &Filter) -> ClassSet {
    let all = filter.ordered().iter().fold(filter.classes, |all, it| all | it.selector.classes());
    if all.is_empty() && filter.manual.is_some() { Class::Other.into() } else { all }
}

/// A piece that is cut up leaves its turn to the widest of its parts. Pieces that join leave theirs to the whole.
fn offcuts(new: &Filter, old: &Filter, version: u64) -> Vec<(IpNet, u64)> {
    let (before, after) = (remainder(old.target, &old.except), remainder(new.target, &new.except));
    let origin = |piece: &IpNet| {
        before[..before.partition_point(|it| it <= piece)].last().copied().filter(|it| it.contains(piece))
    };
    let mut offcuts = Vec::new();
    for parts in after.chunk_by(|one, next| origin(one) == origin(next)) {
        let widest = parts.iter().min_by_key(|part| part.prefix_len());
        let turn = |part: &IpNet| {
            let joined =
                before[before.partition_point(|it| it < part)..].iter().take_while(|it| part.contains(*it));
            let givers = origin(part).filter(|_| Some(part) == widest).into_iter().chain(joined.copied());
            givers.map(|piece| old.seniority.cut_in(piece)).min().unwrap_or(version)
        };
        offcuts.extend(parts.iter().map(|part| (*part, turn(part))).filter(|(_, turn)| *turn > 0));
    }
    offcuts
}

/// Dates from `version` whatever of a filter has no seniority. The pieces that hold its `floods` come first.
/// A flood that has become large keeps its turn, and gets another for the last tenth of the budget.
pub(crate) fn begin(
    filter: &mut Filter,
    floods: impl IntoIterator<Item = IpNet>,
    version: u64,
    is_large: bool,
) {
    let is_large = is_large || filter.seniority.is_large();
    let classes = claimed(filter);
    let granted = filter.seniority.grants.iter().fold(ClassSet::NONE, |all, grant| all | grant.classes);
    if filter.seniority.changed == 0 || !classes.without(granted).is_empty() {
        filter.seniority.changed = version;
    }
    for range in floods.into_iter().chain([filter.target]) {
        let range = piece_around(range, filter);
        filter.seniority.grant(Grant { version, range, classes, is_large });
    }
}

/// Gives a cover the places of a filter that it replaces.
pub(crate) fn inherit(cover: &mut Filter, member: &Filter) {
    for grant in &member.seniority.grants {
        let range = piece_around(grant.range, cover);
        cover.seniority.grant(Grant { range, ..*grant });
    }
    cover.seniority.offcuts.extend(&member.seniority.offcuts);
    cover.seniority.offcuts.sort();
    cover.seniority.favoured_before = cover.seniority.favoured_before.max(member.seniority.favoured_before);
}

/// The piece of a filter's target that holds a range, or else the range.
fn piece_around(range: IpNet, filter: &Filter) -> IpNet {
    let is_whole = |wider: &IpNet| {
        filter.target.contains(wider)
            && crate::v070::policy::touching(&filter.except, *wider)
                .first()
                .is_none_or(|hole| !wider.contains(hole))
    };
    std::iter::successors(range.supernet(), IpNet::supernet).take_while(is_whole).last().unwrap_or(range)
}
