//! How a filter's seniority follows its changes.
//!
//! An edge has a route for each piece of a target and each kind of traffic, and ranks it by the oldest grant that it
//! touches. Every change here keeps one thing true: no old grant comes to stand for more routes than it did. So whatever
//! a change adds goes to the back of the queue, and displaces nothing.

use floodwall_model::{Class, ClassSet, Filter, Grant};
use ipnet::IpNet;

use crate::{remainder, touching};

/// Gives a filter the seniority of the one that it replaces. What it adds dates from `version`.
pub fn succeed(new: &mut Filter, old: &Filter, version: u64) {
    new.seniority = old.seniority.clone();
    if new.except != old.except || new.coarse_matches().ne(old.coarse_matches()) {
        new.seniority.changed = version;
    }
    if new.except != old.except {
        new.seniority.offcuts.clear();
        recut(new.target, [&old.except, &new.except], (old, version), &mut new.seniority.offcuts);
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

/// Adds the offcuts in a part of a target, given what was spared and what is. A wide rule can have a million pieces, so it
/// goes through only those that differ.
fn recut(part: IpNet, spared: [&[IpNet]; 2], (old, version): (&Filter, u64), all: &mut Vec<(IpNet, u64)>) {
    let spared @ [was, is] = spared.map(|ranges| touching(ranges, part));
    if was == is {
        let kept = &old.seniority.offcuts[old.seniority.offcuts.partition_point(|it| it.0 < part)..];
        all.extend(&kept[..kept.partition_point(|it| part.contains(&it.0))]);
    } else if spared.iter().any(|ranges| ranges.first().is_none_or(|it| it.contains(&part))) {
        all.extend(offcuts(spared.map(|ranges| remainder(part, ranges)), old, version));
    } else {
        let halves = part.subnets(part.prefix_len() + 1).expect("it holds a narrower range");
        halves.for_each(|half| recut(half, spared, (old, version), all));
    }
}

/// A piece that is cut up leaves its turn to the widest of its parts. Pieces that join leave theirs to the whole.
fn offcuts([before, after]: [Vec<IpNet>; 2], old: &Filter, version: u64) -> Vec<(IpNet, u64)> {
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
pub fn begin(filter: &mut Filter, floods: impl IntoIterator<Item = IpNet>, version: u64, is_large: bool) {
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
pub fn inherit(cover: &mut Filter, member: &Filter) {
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
            && touching(&filter.except, *wider).first().is_none_or(|hole| !wider.contains(hole))
    };
    std::iter::successors(range.supernet(), IpNet::supernet).take_while(is_whole).last().unwrap_or(range)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = Vec<IpNet>> {
        let range = |(last, length)| IpNet::new_assert([10, 0, 0, last].into(), length).trunc();
        prop::collection::vec((any::<u8>(), 26..=32u8).prop_map(range), 0..4)
    }

    proptest! {
        #[test]
        fn the_offcuts_are_those_that_a_pass_over_every_piece_gives(kept in ranges(), steps in prop::collection::vec(ranges(), 1..6)) {
            let mut old = Filter::dropping("wide".into(), "10.0.0.0/24".parse().unwrap());
            for (version, others) in (1..).zip(steps) {
                let mut new = Filter { except: crate::outermost([&kept[..], &others].concat()), ..old.clone() };
                succeed(&mut new, &old, version);
                let pieces = [&old, &new].map(|it| remainder(it.target, &it.except));
                prop_assert_eq!(&new.seniority.offcuts, &offcuts(pieces, &old, version));
                old = new;
            }
        }
    }
}
