//! How the plan's rows differ from what BGP announces. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use ipnet::IpNet;

/// Each prefix with a customer whose route it is.
pub(super) type Announced<'a> = BTreeSet<(IpNet, &'a str)>;

/// Whether a customer announces all of a row: its prefix, one around it, or pieces that fill it.
pub(super) fn is_announced<'a>(announced: &Announced<'a>, row: IpNet, customer: &'a str) -> bool {
    let inside = || announced.range((row, "")..).take_while(|it| row.contains(&it.0));
    successors(Some(row), IpNet::supernet).any(|it| announced.contains(&(it, customer)))
        || IpNet::aggregate(&inside().filter(|it| it.1 == customer).map(|it| it.0).collect()) == [row]
}

/// Prefixes with their new owners.
pub(super) type Part<'a> = Vec<(IpNet, &'a str)>;

#[derive(Debug, Default)]
pub(super) struct Difference<'a> {
    /// The prefixes that get a new owner, and those inside them, which would otherwise go along.
    pub(super) listed: BTreeMap<IpNet, &'a str>,
    /// The prefixes that several customers claim, with those customers. Each keeps its present owner.
    pub(super) conflicts: Vec<(IpNet, BTreeSet<&'a str>)>,
}

impl<'a> Difference<'a> {
    /// What must be added to the rows once those that are `gone` have left.
    pub(super) fn between(
        rows: &'a BTreeMap<IpNet, String>,
        gone: &BTreeSet<IpNet>,
        announced: &Announced<'a>,
    ) -> Self {
        let mut all = Self::default();
        let row = |prefix: IpNet| rows.get(&prefix).filter(|_| !gone.contains(&prefix)).map(String::as_str);
        // A prefix comes before those inside it.
        for routes in Vec::from_iter(announced).chunk_by(|one, other| one.0 == other.0) {
            let (prefix, customer) = *routes[0];
            let around = || successors(Some(prefix), IpNet::supernet);
            if routes.len() > 1 || row(prefix).is_some_and(|owner| owner != customer) {
                all.conflicts.push((prefix, routes.iter().map(|it| it.1).chain(row(prefix)).collect()));
                let is_at_risk = around().any(|it| all.listed.contains_key(&it));
                all.listed.extend(around().find_map(row).filter(|_| is_at_risk).map(|owner| (prefix, owner)));
            } else if around().find_map(row) != Some(customer)
                || around().any(|it| all.listed.contains_key(&it))
            {
                all.listed.insert(prefix, customer);
            }
        }
        all
    }

    /// Cuts what is listed into parts that can each be sent without the others, with those that take from nobody first.
    ///
    /// A prefix is in the part of a wider one that would take it along, which is one that has the same owner now.
    pub(super) fn into_parts(self, rows: &BTreeMap<IpNet, String>) -> Vec<Part<'a>> {
        let around = |prefix| successors(Some(prefix), IpNet::supernet);
        let owner = |prefix| around(prefix).find_map(|it| rows.get(&it));
        let mut parts = BTreeMap::<_, Part<'a>>::new();
        for (&prefix, &customer) in &self.listed {
            let present = owner(prefix);
            let widest =
                around(prefix).filter(|it| self.listed.contains_key(it) && owner(*it) == present).last();
            parts.entry(present.and(widest)).or_default().push((prefix, customer));
        }
        parts.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(text: &str) -> impl Iterator<Item = (IpNet, &str)> {
        text.split_whitespace()
            .map(|it| it.split_once('=').map(|(net, name)| (net.parse().unwrap(), name)).unwrap())
    }

    /// What is listed, and the prefixes in conflict.
    fn compare(rows: &str, gone: &[&str], announced: &str) -> [String; 2] {
        let rows = pairs(rows).map(|(net, name)| (net, name.to_owned())).collect();
        let gone = gone.iter().map(|it| it.parse().unwrap()).collect();
        let Difference { listed, conflicts } = Difference::between(&rows, &gone, &pairs(announced).collect());
        let listed = Vec::from_iter(listed.iter().map(|(net, name)| format!("{net}={name}")));
        [listed, conflicts.iter().map(|it| it.0.to_string()).collect()].map(|it| it.join(" "))
    }

    #[test]
    fn a_row_is_announced_whole_or_in_pieces_and_only_by_its_customer() {
        let announced = pairs("10.0.0.0/17=a 10.0.128.0/17=a 10.1.0.0/17=a 10.1.128.0/17=b").collect();
        let rows = ["10.0.0.7/32", "10.0.0.0/16", "10.1.0.0/16", "10.1.128.0/17"];
        assert_eq!(
            rows.map(|it| is_announced(&announced, it.parse().unwrap(), "a")),
            [true, true, false, false]
        );
    }

    #[test]
    fn only_prefixes_that_change_an_owner_are_listed() {
        let announced = "10.0.0.0/16=a 10.0.1.0/24=a 10.1.0.0/24=a";
        assert_eq!(compare("10.0.0.0/16=a", &[], announced), ["10.1.0.0/24=a", ""]);
    }

    #[test]
    fn a_prefix_inside_one_that_changes_hands_keeps_its_customer() {
        let announced = "10.0.0.0/16=a 10.0.0.0/20=b 10.0.1.0/24=a 10.0.2.0/24=b 10.0.2.0/24=c";
        let listed = "10.0.0.0/20=b 10.0.1.0/24=a 10.0.2.0/24=a";
        assert_eq!(compare("10.0.0.0/16=a", &[], announced), [listed, "10.0.2.0/24"]);
    }

    #[test]
    fn a_conflict_keeps_the_owner_and_holds_up_nothing_else() {
        let announced = "10.0.0.0/24=b 10.0.1.0/24=a 10.0.1.0/24=b 10.0.2.0/24=b";
        assert_eq!(compare("10.0.0.0/24=a", &[], announced), ["10.0.2.0/24=b", "10.0.0.0/24 10.0.1.0/24"]);
    }

    #[test]
    fn a_part_has_only_the_prefixes_that_would_go_along_with_its_widest() {
        let rows = pairs("10.0.0.0/16=a").map(|(net, name)| (net, name.to_owned())).collect();
        let announced =
            pairs("10.0.0.0/8=c 10.0.0.0/20=b 10.0.1.0/24=a 10.0.16.0/20=b 11.0.0.0/8=b").collect();
        let parts = ["10.0.0.0/8=c 11.0.0.0/8=b", "10.0.0.0/20=b 10.0.1.0/24=a", "10.0.16.0/20=b"];
        assert_eq!(
            Difference::between(&rows, &BTreeSet::new(), &announced).into_parts(&rows),
            parts.map(|it| Vec::from_iter(pairs(it)))
        );
    }

    #[test]
    fn a_row_that_goes_leaves_what_is_still_announced_there() {
        let (rows, announced) = ("10.0.0.0/16=a 10.1.0.0/24=a", "10.0.1.0/24=a 10.1.0.0/24=b");
        assert_eq!(compare(rows, &["10.0.0.0/16", "10.1.0.0/24"], announced), [announced, ""]);
    }
}
