//! The ranges inside a target whose traffic, in some classes or all, is no part of the target's own.

use std::collections::BTreeMap;

use floodwall_model::ClassSet;
use floodwall_wire::alarm::Tag;
use ipnet::IpNet;

/// Ranges, which may nest, and the classes that each sets aside.
#[derive(Default)]
pub(super) struct Aside {
    ranges: BTreeMap<IpNet, ClassSet>,
    /// Their prefix lengths, the longest first.
    lengths: Vec<u8>,
}

impl FromIterator<(IpNet, ClassSet)> for Aside {
    fn from_iter<I: IntoIterator<Item = (IpNet, ClassSet)>>(ranges: I) -> Self {
        let mut this = Self::default();
        for (range, classes) in ranges.into_iter().filter(|(_, classes)| !classes.is_empty()) {
            let all = this.ranges.entry(range).or_default();
            *all = *all | classes.as_matched();
            if let Err(place) = this.lengths.binary_search_by(|length| range.prefix_len().cmp(length)) {
                this.lengths.insert(place, range.prefix_len());
            }
        }
        this
    }
}

impl Aside {
    /// The ranges that hold a prefix, the narrowest first.
    pub(super) fn around(&self, prefix: IpNet) -> impl Iterator<Item = (IpNet, ClassSet)> {
        let lengths = self.lengths.iter().filter(move |length| **length <= prefix.prefix_len());
        let ranges = lengths.map(move |length| IpNet::new_assert(prefix.addr(), *length).trunc());
        ranges.filter_map(|range| Some((range, *self.ranges.get(&range)?)))
    }

    /// Says of the traffic to each part of `whole` whether it is set aside.
    pub(super) fn within(&self, whole: IpNet) -> impl Fn(IpNet, Tag) -> bool {
        let classes = |prefix| self.around(prefix).fold(ClassSet::NONE, |all, (_, classes)| all | classes);
        let (of_whole, has_inner) = (classes(whole), inside(&self.ranges, whole).next().is_some());
        move |part, tag| tag.needs().without(if has_inner { classes(part) } else { of_whole }).is_empty()
    }
}

/// The ranges that lie inside a prefix and are narrower than it.
pub(super) fn inside(
    ranges: &BTreeMap<IpNet, ClassSet>,
    prefix: IpNet,
) -> impl Iterator<Item = (IpNet, ClassSet)> {
    let inside = ranges.range(prefix..).take_while(move |(range, _)| prefix.contains(*range));
    inside.filter(move |(range, _)| **range != prefix).map(|(range, classes)| (*range, *classes))
}
