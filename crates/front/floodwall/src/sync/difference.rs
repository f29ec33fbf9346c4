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
    fn a_row_that_goes_leaves_what_is_still_announced_there() {
        let (rows, announced) = ("10.0.0.0/16=a 10.1.0.0/24=a", "10.0.1.0/24=a 10.1.0.0/24=b");
        assert_eq!(compare(rows, &["10.0.0.0/16", "10.1.0.0/24"], announced), [announced, ""]);
    }
}
