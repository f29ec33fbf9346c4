use floodwall_model::{Class, ClassSet, Filter, Grant};
use ipnet::IpNet;

use crate::v080::policy::remainder;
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

fn claimed(filter: &Filter) -> ClassSet {
    let all = filter.ordered().iter().fold(filter.classes, |all, it| all | it.selector.classes());
    if all.is_empty() && filter.manual.is_some() { Class::Other.into() } else { all }
}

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

pub(crate) fn inherit(cover: &mut Filter, member: &Filter) {
    for grant in &member.seniority.grants {
        let range = piece_around(grant.range, cover);
        cover.seniority.grant(Grant { range, ..*grant });
    }
    cover.seniority.offcuts.extend(&member.seniority.offcuts);
    cover.seniority.offcuts.sort();
    cover.seniority.favoured_before = cover.seniority.favoured_before.max(member.seniority.favoured_before);
}

fn piece_around(range: IpNet, filter: &Filter) -> IpNet {
    let is_whole = |wider: &IpNet| {
        filter.target.contains(wider)
            && crate::v080::policy::touching(&filter.except, *wider)
                .first()
                .is_none_or(|hole| !wider.contains(hole))
    };
    std::iter::successors(range.supernet(), IpNet::supernet).take_while(is_whole).last().unwrap_or(range)
}
