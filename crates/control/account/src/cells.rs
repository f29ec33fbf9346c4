//! Which attack each packet counts for.
//!
//! The targets of rules and alerts, and the rows of the customer file, cut the addresses into *cells*: each is one of those
//! prefixes, less the others inside it. All packets of one cell and class count for the same attack. That is the innermost
//! rule which matches them, since its counters are the ones that hold them, or else the innermost attack around them.

use std::collections::BTreeMap;
use std::iter::successors;

use floodwall_model::ClassSet;
use ipnet::IpNet;

/// The cells that one attack has a part in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cells {
    target: IpNet,
    /// The classes that count for the attack in its own cell.
    own: ClassSet,
    /// The same in each narrower attack's cell.
    inner: BTreeMap<IpNet, ClassSet>,
    /// The lengths of those, the longest first.
    lengths: Vec<u8>,
}

impl Cells {
    /// Each attack is given as its target and the classes that its rule matches, which for an alert are none. `others` are
    /// those of the same row that lie inside the target or around it, in order.
    pub fn of(
        (target, matched): (IpNet, ClassSet),
        others: impl IntoIterator<Item = (IpNet, ClassSet)>,
    ) -> Self {
        let mut cells = Self { target, own: ClassSet::ALL, inner: BTreeMap::new(), lengths: Vec::new() };
        for (other, theirs) in others.into_iter().filter(|(other, _)| *other != target) {
            if other.contains(&target) {
                cells.own = cells.own.without(theirs.without(matched));
            } else if target.contains(&other) {
                let left = cells.inner_cell(other).map_or(matched, |(_, classes)| classes);
                cells.inner.insert(other, left.without(theirs));
                if let Err(place) = cells.lengths.binary_search_by(|length| other.prefix_len().cmp(length)) {
                    cells.lengths.insert(place, other.prefix_len());
                }
            }
        }
        cells
    }

    /// A wider rule's finer matches stop an alert's flood in these classes, so they count for that rule there.
    pub fn hand_over(&mut self, alert: IpNet, (rule, classes): (IpNet, ClassSet)) {
        if self.target == alert {
            self.own = self.own.without(classes);
        } else if let Some(cell) = self.inner.get_mut(&alert).filter(|_| self.target == rule) {
            *cell = *cell | classes;
        }
    }

    fn inner_cell(&self, prefix: IpNet) -> Option<(IpNet, ClassSet)> {
        let lengths = self.lengths.iter().filter(|length| **length <= prefix.prefix_len());
        let mut around = lengths.map(|length| IpNet::new_assert(prefix.addr(), *length).trunc());
        around.find_map(|cell| Some((cell, *self.inner.get(&cell)?)))
    }

    /// The classes that count for this attack at an address or a prefix of its row, inside its target.
    pub fn classes_at(&self, prefix: IpNet) -> ClassSet {
        self.inner_cell(prefix).map_or(self.own, |(_, classes)| classes)
    }

    /// Whether a narrower attack's cell lies inside a prefix.
    pub fn is_cut(&self, prefix: IpNet) -> bool {
        inside(&self.inner, prefix).next().is_some()
    }

    /// The attack's traffic as a signed sum of whole prefixes: for each, the classes to add and those to take away.
    pub fn terms(&self) -> impl Iterator<Item = (IpNet, ClassSet, ClassSet)> {
        let inner = self.inner.iter().map(|(cell, classes)| {
            let outside = cell.supernet().map_or(self.own, |around| self.classes_at(around));
            (*cell, classes.without(outside), outside.without(*classes))
        });
        [(self.target, self.own, ClassSet::NONE)].into_iter().chain(inner)
    }

    pub fn inner_attacks(&self) -> usize {
        self.inner.len()
    }
}

/// The entries whose prefixes are wider than `target` and hold it, the narrowest first.
pub fn around<T>(map: &BTreeMap<IpNet, T>, target: IpNet) -> impl Iterator<Item = (IpNet, &T)> {
    successors(target.supernet().filter(|_| !map.is_empty()), IpNet::supernet)
        .filter_map(|wider| Some((wider, map.get(&wider)?)))
}

/// The entries whose prefixes are narrower than `target` and lie in it, in order.
pub fn inside<T>(map: &BTreeMap<IpNet, T>, target: IpNet) -> impl Iterator<Item = (IpNet, &T)> {
    let within = map.range(target..).take_while(move |(prefix, _)| target.contains(*prefix));
    within.filter(move |(prefix, _)| **prefix != target).map(|(prefix, entry)| (*prefix, entry))
}

#[cfg(test)]
mod tests {
    use floodwall_model::Class;
    use proptest::prelude::*;

    use super::*;

    const CLASSES: [Class; 3] = [Class::Tcp, Class::Udp, Class::Icmp];

    fn prefix(last: u8, length: u8) -> IpNet {
        IpNet::new_assert([10, 0, 0, last].into(), length).trunc()
    }

    #[test]
    fn a_flood_that_a_wider_rules_finer_match_stops_counts_for_that_rule_alone() {
        let attacks = [prefix(0, 24), prefix(7, 32)].map(|target| (target, ClassSet::NONE));
        let [rule, alert] = attacks.map(|attack| {
            let mut cells = Cells::of(attack, attacks);
            cells.hand_over(prefix(7, 32), (prefix(0, 24), Class::Udp.into()));
            cells.classes_at(prefix(7, 32))
        });
        assert_eq!((rule, alert), (Class::Udp.into(), ClassSet::ALL.without(rule)));
    }

    proptest! {
        #[test]
        fn each_packet_counts_for_the_innermost_rule_that_matches_it_or_else_the_innermost_attack(
            drawn in prop::collection::vec((0..16_u8, 28..=32_u8, prop::sample::subsequence(&CLASSES, 0..=3)), 1..8),
        ) {
            let attacks: BTreeMap<_, ClassSet> =
                drawn.into_iter().map(|(last, length, classes)| (prefix(last, length), classes.into_iter().collect())).collect();
            for (host, class) in (0..16).flat_map(|last| CLASSES.map(|class| (prefix(last, 32), class))) {
                let over = || attacks.iter().rev().filter(|(target, _)| target.contains(&host));
                let expected = over().find(|(_, matched)| matched.contains(class)).or(over().next());
                for (target, matched) in over() {
                    let cells = Cells::of((*target, *matched), attacks.clone());
                    let counts = expected.is_some_and(|(owner, _)| owner == target);
                    prop_assert_eq!(cells.classes_at(host).contains(class), counts);
                    let terms = cells.terms().filter(|(whole, ..)| whole.contains(&host));
                    let times = terms.map(|(_, plus, minus)| i32::from(plus.contains(class)) - i32::from(minus.contains(class)));
                    prop_assert_eq!(times.sum::<i32>(), i32::from(counts));
                }
            }
        }
    }
}
