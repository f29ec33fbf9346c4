//! What one summary can tell of a question.

use std::collections::BTreeMap;

use floodwall_model::{Class, ClassSet, Count, Plan, Protocol, subnet_of};
use ipnet::IpNet;

use super::cell::count;
use super::question::{heaviest, sums};
use super::{Answer, Bounds, Breakdown, By, Cell, Findings, Key, Question, Scope, Summary};

/// A cell, and the part of it that is asked about.
type Part<'a> = (&'a Cell, IpNet);

impl Summary {
    /// This shard's part of the answer. With the `plan` that it was counted under, it knows of the rows that have no
    /// cell here, whose addresses are not those of the wider cell around them.
    pub fn find(&self, question: &Question, plan: Option<&Plan>) -> Findings {
        let plan = plan.filter(|plan| self.plan == Some(plan.version));
        let search = Search { summary: self, plan, customer: question.customer() };
        let (rows, covered) =
            question.breakdown.as_ref().map(|rows| search.breakdown(rows)).unwrap_or_default();
        let counts = question.targets.iter().map(|(target, only)| search.bounds(*target, classes_of(*only)));
        let by_class = |target: &IpNet| {
            let own = search.overlapping(target.trunc()).filter(|(cell, _)| cell.prefix().contains(target));
            let parts: Vec<_> = own.collect();
            let of = |class| sum_of(parts.iter().copied(), ClassSet::from_iter([class])).upper;
            Class::ALL
                .into_iter()
                .map(|class| (class, of(class)))
                .filter(|(_, sum)| *sum != Count::ZERO)
                .collect()
        };
        Findings {
            total: self.total,
            plain_under: self.plan.filter(|_| !self.has_spray()),
            rows,
            covered,
            counts: counts.collect(),
            classes: question.classes.iter().map(by_class).collect(),
        }
    }

    /// The whole answer, if this is all of a window or a minute.
    pub fn answer(&self, question: &Question) -> Answer {
        Answer::add_up(question, &[], &[&self.find(question, None)])
    }

    /// Each row's customer, prefix and exact count for each of `Protocol::ALL`.
    pub fn rows(&self) -> impl Iterator<Item = (&str, IpNet, [Count; 6])> {
        let mut rows = BTreeMap::<_, [Count; 6]>::new();
        for cell in &self.cells {
            let row = rows.entry((cell.prefix(), &*cell.customer)).or_default();
            cell.lines.iter().for_each(|line| row[line.class.protocol() as usize] += line.count);
        }
        rows.into_iter().map(|((prefix, customer), counts)| (customer, prefix, counts))
    }

    /// Whether all that a network received is in rows that lie inside it.
    pub fn is_whole_rows(&self, network: IpNet) -> bool {
        let mut parts = Search { summary: self, plan: None, customer: None }.overlapping(network);
        parts.all(|(cell, _)| network.contains(&cell.prefix()) || cell.lines.is_empty())
    }

    fn has_spray(&self) -> bool {
        self.cells.iter().any(Cell::is_spray)
    }

    /// The cells that are wider than `target` and hold it, the narrowest first.
    pub(super) fn around(&self, target: IpNet) -> impl Iterator<Item = &Cell> {
        // Only a row of over 65,536 subnets has a spray's cell, so most lengths need no search.
        let subnet_len = subnet_of(target.addr()).prefix_len();
        let mut end = self.cells.partition_point(|cell| cell.subnet < target);
        let mut wider = target.supernet();
        std::iter::from_fn(move || {
            loop {
                let (net, before) = (wider?, self.cells[..end].last()?);
                if before.subnet == net {
                    end -= 1;
                    return Some(before);
                } else if before.subnet < net {
                    wider = net.supernet();
                } else if net.prefix_len() < subnet_len && net.prefix_len() + 16 >= subnet_len {
                    wider = IpNet::new(net.addr(), subnet_len - 17).ok().as_ref().map(IpNet::trunc);
                } else {
                    end = self.cells[..end].partition_point(|cell| cell.subnet <= net);
                }
            }
        })
    }
}

fn sum_of<'a>(parts: impl Iterator<Item = Part<'a>>, classes: ClassSet) -> Bounds {
    parts.map(|part| part_bounds(part, classes)).sum()
}

fn part_bounds((cell, part): Part<'_>, classes: ClassSet) -> Bounds {
    if part == cell.subnet {
        return Bounds::exactly(count(&cell.lines, classes));
    }
    let listed = cell.listed_in(part);
    let unit_len = if cell.is_spray() { subnet_of(part.addr()).prefix_len() } else { part.max_prefix_len() };
    let units = 2u64.saturating_pow(unit_len.saturating_sub(part.prefix_len()).into());
    let is_all_listed = units == 1 && cell.listed_whole && !listed.is_empty();
    let floor = if is_all_listed { Count::ZERO } else { cell.floor };
    let doubt =
        floor.map(|amount| amount.saturating_mul(units)).zip(count(cell.unlisted(), classes), u64::min);
    Bounds { upper: count(listed, classes) + doubt, doubt }
}

pub(super) fn classes_of(protocol: Option<Protocol>) -> ClassSet {
    protocol.map_or(ClassSet::ALL, Protocol::classes)
}

#[derive(Clone, Copy)]
struct Search<'a> {
    summary: &'a Summary,
    plan: Option<&'a Plan>,
    /// Only this customer's cells count.
    customer: Option<&'a str>,
}

impl<'a> Search<'a> {
    /// The rows, and all the traffic in the scope.
    fn breakdown(self, breakdown: &Breakdown) -> (Vec<(Key, Bounds)>, Bounds) {
        let Breakdown { by, protocol, scope, .. } = breakdown;
        let (summary, classes) = (self.summary, classes_of(*protocol));
        if breakdown.is_of_links() {
            return summary.links.find(breakdown);
        }
        let all = summary.cells.iter().map(|cell| (cell, cell.subnet));
        let parts: Vec<_> = match scope {
            Scope::All | Scope::Customer(_) | Scope::Link(_) | Scope::BusyLinks(..) => {
                all.filter(|part| self.takes(part)).collect()
            }
            Scope::Network(target) | Scope::Part(_, target) => self.overlapping(target.trunc()).collect(),
        };
        let parts = || parts.iter().copied();
        let by_cell =
            |key: fn(&Cell) -> Key| sums(parts().map(|part| (key(part.0), part_bounds(part, classes))));
        let rows = match by {
            By::Customer => by_cell(|cell| Key::Customer(cell.customer.clone())),
            By::Prefix => by_cell(|cell| Key::Network(cell.prefix())),
            By::Subnet => self.with_sprays(by_cell(subnet_key), classes),
            By::Host => {
                let listed =
                    parts().flat_map(|(cell, part)| cell.listed_in(part)).filter_map(|line| line.host);
                let hosts = sums(listed.map(|host| (host, 0))).into_iter();
                hosts.map(|(host, _)| (Key::Host(host), self.bounds(host.into(), classes))).collect()
            }
            By::Protocol | By::Interface => {
                let wanted =
                    Protocol::ALL.into_iter().filter(|each| protocol.is_none_or(|only| only == *each));
                wanted.map(|each| (Key::Protocol(each), sum_of(parts(), each.classes()))).collect()
            }
        };
        (shortened(rows, breakdown, self.plan, summary.has_spray()), sum_of(parts(), classes))
    }

    /// A spray's light subnets show as one row under their prefix, and add their floor to the others.
    fn with_sprays(self, mut rows: Vec<(Key, Bounds)>, classes: ClassSet) -> Vec<(Key, Bounds)> {
        if self.summary.has_spray() {
            for (key, bounds) in &mut rows {
                if let Key::Network(subnet) = *key {
                    let sprays = self.summary.around(subnet).map(|spray| (spray, subnet));
                    *bounds = *bounds + sum_of(sprays.filter(|part| self.takes(part)), classes);
                }
            }
        }
        rows
    }

    fn takes(self, (cell, _): &Part<'_>) -> bool {
        self.customer.is_none_or(|name| *cell.customer == *name)
    }

    fn bounds(self, target: IpNet, classes: ClassSet) -> Bounds {
        sum_of(self.overlapping(target.trunc()), classes)
    }

    fn overlapping(self, target: IpNet) -> impl Iterator<Item = Part<'a>> {
        let Summary { cells, plan: version, lasting_rows, .. } = self.summary;
        let from = cells[cells.partition_point(|cell| cell.subnet < target)..].iter();
        let mut inside = from.take_while(move |cell| target.contains(&cell.subnet)).peekable();
        let customers = self.plan.map(|plan| &plan.customers);
        let owner =
            customers.map(|customers| customers.covering(target).map(|row| customers.row(row).prefix));
        // Under one plan the narrowest cell that holds the target owns all of it that narrower ones do not.
        let mut narrowest = inside.peek().filter(|cell| cell.subnet == target).map(|cell| cell.prefix());
        // Under several, a wider row may have owned it for a while, unless a row that lasted lies between the two.
        let holders = std::iter::successors(Some(target), IpNet::supernet);
        let lasting = holders
            .take_while(|_| !lasting_rows.is_empty())
            .find(|net| lasting_rows.binary_search(net).is_ok());
        let around = self.summary.around(target).filter(move |cell| {
            let counts = match version {
                Some(_) => narrowest.is_none_or(|row| cell.is_spray() && cell.prefix() == row),
                None => lasting.is_none_or(|row| row.contains(&cell.prefix())),
            };
            narrowest.get_or_insert(cell.prefix());
            counts && owner.is_none_or(|owner| owner == Some(cell.prefix()))
        });
        let parts = inside.map(|cell| (cell, cell.subnet)).chain(around.map(move |cell| (cell, target)));
        parts.filter(move |part| self.takes(part))
    }
}

/// The rows that can be among the heaviest of all shards'. One that may have more traffic on another shard is never left
/// out: a protocol, a customer, a subnet that holds a narrower row, a row that is cut into pieces, and any at all if the
/// plan is not known.
pub(super) fn shortened(
    rows: Vec<(Key, Bounds)>,
    &Breakdown { by, limit, .. }: &Breakdown,
    plan: Option<&Plan>,
    has_spray: bool,
) -> Vec<(Key, Bounds)> {
    let shared: Vec<_> = match (by, plan) {
        _ if rows.len() <= limit => return rows,
        (By::Subnet, Some(plan)) if !has_spray => {
            let prefixes =
                plan.customers.rows().entries().map(|row| (row.prefix, subnet_of(row.prefix.addr())));
            let narrow = prefixes.filter(|(prefix, subnet)| prefix.prefix_len() > subnet.prefix_len());
            narrow.map(|(_, subnet)| subnet).collect()
        }
        (By::Protocol | By::Interface | By::Customer | By::Subnet, _) | (_, None) => return rows,
        (By::Prefix | By::Host, Some(_)) => Vec::new(),
    };
    let is_shared = |key: &Key| match (key, plan) {
        (Key::Network(prefix), Some(plan)) if by == By::Prefix => plan.is_cut(*prefix),
        (Key::Network(subnet), _) => shared.binary_search(subnet).is_ok(),
        _ => false,
    };
    let (mut rows, own): (Vec<_>, _) = rows.into_iter().partition(|(key, _)| is_shared(key));
    rows.extend(heaviest(own, limit));
    rows
}

fn subnet_key(cell: &Cell) -> Key {
    Key::Network(if cell.is_spray() { cell.subnet } else { subnet_of(cell.subnet.addr()) })
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Limit, Limits, Policy, Row};

    use super::*;
    use crate::Line;

    fn packets(packets: u64) -> Count {
        Count { packets, ..Count::ZERO }
    }

    /// A subnet with so many unlisted packets, a tenth of which any host may have, and so many to its host `.7`.
    fn summary(plan: u64, unlisted: u64, listed: u64) -> Summary {
        let subnet = "10.0.0.0/24".parse().unwrap();
        let line = |host, amount| Line { host, class: Class::Udp, count: packets(amount) };
        let mut cell = Cell::new("acme".into(), subnet, subnet);
        cell.lines.extend(
            [line(None, unlisted)]
                .into_iter()
                .chain((listed > 0).then(|| line(Some([10, 0, 0, 7].into()), listed))),
        );
        (cell.floor, cell.listed_whole) = (packets(unlisted / 10), false);
        Summary::new(plan, vec![cell])
    }

    #[test]
    fn a_row_with_no_traffic_counts_nothing_of_the_busy_subnet_around_it() {
        let limit = Limit { pps: 1, bps: 1 };
        let row = |prefix: &str| Row {
            customer: prefix.into(),
            prefix: prefix.parse().unwrap(),
            limits: Limits { host: limit, subnet: limit, prefix: limit, by_class: vec![], ..Limits::NONE },
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let customers = vec![row("10.0.0.0/24"), row("10.0.0.128/28")].into();
        let plan = Plan {
            version: 1,
            from: 0,
            customers,
            shards: 1,
            members: Default::default(),
            policy: Policy::default(),
        };
        let targets = ["10.0.0.128/28", "10.0.0.136/29", "10.0.0.0/28", "10.0.0.0/24"];
        let question = Question::counts(targets.map(|target| target.parse().unwrap()), None);
        let answer = Answer::add_up(&question, &[], &[&summary(1, 10, 0).find(&question, Some(&plan))]);
        let counts: Vec<_> =
            answer.counts.iter().map(|count| count.map(|count| count.upper.packets)).collect();
        assert_eq!(counts, [Some(0), Some(0), None, Some(10)]);
    }

    #[test]
    fn a_targets_classes_leave_out_the_narrower_rows_inside_it() {
        let cell = |(prefix, subnet, amount): (&str, &str, u64)| {
            let cell = Cell::new(prefix.into(), prefix.parse().unwrap(), subnet.parse().unwrap());
            Cell { lines: vec![Line { host: None, class: Class::Udp, count: packets(amount) }], ..cell }
        };
        let cells = [("10.0.0.0/16", "10.0.1.0/24", 3), ("10.0.5.0/24", "10.0.5.0/24", 50)].map(cell);
        let question = Question::classes(["10.0.0.0/16", "10.0.5.0/24"].map(|it| it.parse().unwrap()).into());
        let classes = Summary::new(1, cells.into()).answer(&question).classes;
        assert_eq!(classes, [[(Class::Udp, packets(3))], [(Class::Udp, packets(50))]]);
    }

    #[test]
    fn a_host_whose_row_moved_gets_what_its_other_shard_may_hold_of_it() {
        let shards = [summary(1, 0, 100_000), summary(2, 50, 0)];
        let question =
            Question::rows(Breakdown { by: By::Host, protocol: None, scope: Scope::All, limit: 1 });
        let first = shards.each_ref().map(|shard| shard.find(&question, None));
        let divided = Answer::divided(&question, &first.each_ref());
        let again = Question { targets: divided.clone(), ..question.clone() };
        let second = shards.each_ref().map(|shard| shard.find(&again, None));
        let rows = Answer::add_up(&question, &divided, &second.each_ref()).rows;
        assert_eq!(rows[0].1, Bounds { upper: packets(100_005), doubt: packets(5) });
    }
}
