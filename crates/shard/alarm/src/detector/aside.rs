//! The ranges inside a target whose traffic, in some classes or all, is no part of the target's own.

use std::collections::BTreeMap;

use floodwall_model::ClassSet;
use floodwall_wire::alarm::Tag;
use ipnet::IpNet;

/// Ranges, which may nest, and the classes that each sets aside: whole, and except for what surely passes the rules.
#[derive(Default)]
pub(super) struct Aside {
    ranges: BTreeMap<IpNet, [ClassSet; 2]>,
    /// Their prefix lengths, the longest first.
    lengths: Vec<u8>,
}

impl FromIterator<(IpNet, ClassSet)> for Aside {
    fn from_iter<I: IntoIterator<Item = (IpNet, ClassSet)>>(ranges: I) -> Self {
        Self::default().and(ranges)
    }
}

impl Aside {
    pub(super) fn and(self, ranges: impl IntoIterator<Item = (IpNet, ClassSet)>) -> Self {
        self.with(ranges, 0)
    }

    pub(super) fn and_unless_passing(self, ranges: impl IntoIterator<Item = (IpNet, ClassSet)>) -> Self {
        self.with(ranges, 1)
    }

    pub(super) fn without(mut self, goes: impl Fn(IpNet) -> bool) -> Self {
        self.ranges.retain(|range, _| !goes(*range));
        self
    }

    fn with(mut self, ranges: impl IntoIterator<Item = (IpNet, ClassSet)>, kind: usize) -> Self {
        for (range, classes) in ranges.into_iter().filter(|(_, classes)| !classes.is_empty()) {
            let all = &mut self.ranges.entry(range).or_default()[kind];
            *all = *all | classes.as_matched();
            if let Err(place) = self.lengths.binary_search_by(|length| range.prefix_len().cmp(length)) {
                self.lengths.insert(place, range.prefix_len());
            }
        }
        self
    }

    /// The ranges that hold a prefix, the narrowest first.
    pub(super) fn around(&self, prefix: IpNet) -> impl Iterator<Item = (IpNet, [ClassSet; 2])> {
        let lengths = self.lengths.iter().filter(move |length| **length <= prefix.prefix_len());
        let ranges = lengths.map(move |length| IpNet::new_assert(prefix.addr(), *length).trunc());
        ranges.filter_map(|range| Some((range, *self.ranges.get(&range)?)))
    }

    /// Whether any range lies in or around a prefix.
    pub(super) fn touches(&self, prefix: IpNet) -> bool {
        self.around(prefix).next().is_some() || inside(&self.ranges, prefix).next().is_some()
    }

    /// Says of the traffic to each part of `whole` whether it is set aside.
    pub(super) fn within(&self, whole: IpNet) -> impl Fn(IpNet, Tag) -> bool {
        let join = |all: [ClassSet; 2], (_, own): (IpNet, [ClassSet; 2])| [all[0] | own[0], all[1] | own[1]];
        let classes = move |prefix| self.around(prefix).fold([ClassSet::NONE; 2], join);
        let (of_whole, has_inner) = (classes(whole), inside(&self.ranges, whole).next().is_some());
        move |part, tag| {
            let [always, unless_passing] = if has_inner { classes(part) } else { of_whole };
            tag.needs().without(always).is_empty() || tag.is_answered_by(always | unless_passing)
        }
    }
}

/// The ranges that lie inside a prefix and are narrower than it.
pub(super) fn inside<T: Copy>(
    ranges: &BTreeMap<IpNet, T>,
    prefix: IpNet,
) -> impl Iterator<Item = (IpNet, T)> {
    let inside = ranges.range(prefix..).take_while(move |(range, _)| prefix.contains(*range));
    inside.filter(move |(range, _)| **range != prefix).map(|(range, classes)| (*range, *classes))
}
