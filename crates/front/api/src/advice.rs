//! What is wrong or doubtful in a plan whose files are well formed.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_config::edge::Settings;
use floodwall_config::{Config, named_limits, rate};
use floodwall_model::{BuiltIn, Limit, Plan, Row, Unit, chance};
use floodwall_rules::policy::outermost;
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is assumed where no router's rate is known.
pub const USUAL_SAMPLING_RATE: u32 = 1000;
const MOST_NAMED: usize = 5;
/// With room for fewer rules than this, `check` warns.
const FEW_RULES: usize = 100;

/// The limit that is worth so many samples a second.
pub fn limit_worth(samples: f64, sampling_rate: u32) -> Limit {
    let pps = samples * f64::from(sampling_rate);
    Limit { pps: pps as u64, bps: (pps * chance::FULL_PACKET_BYTES * 8.0) as u64 }
}

/// A limit that stands for so few samples that a flood takes long to tell from chance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SlowLimit {
    /// As in the customer file, such as `host_pps`.
    pub name: String,
    pub limit: u64,
    pub sampling_rate: u32,
    /// The samples a second that it stands for.
    pub worth: f64,
    /// How long a flood at twice the limit takes to prove. Null if it cannot be proved.
    pub seconds: Option<f64>,
    /// The least limit that is not slow.
    pub enough: u64,
}

impl std::fmt::Display for SlowLimit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { name, sampling_rate, worth, .. } = self;
        let (limit, enough) = (rate::format(self.limit), rate::format(self.enough));
        let takes = self.seconds.map_or("would never be".into(), |it| format!("would take {it:.1} s to be"));
        let frames = if name.ends_with(Unit::Bits.name()) { " and less in jumbo frames" } else { "" };
        write!(
            f,
            "{name} = {limit} is worth {worth:.1} samples a second at 1:{sampling_rate} sampling{frames}, so a flood at \
             twice the limit {takes} detected; use {enough} or more"
        )
    }
}

/// A row's limits that are worth under 20 samples a second.
pub fn slow_limits(row: &Row, sampling_rate: u32) -> impl Iterator<Item = SlowLimit> {
    let enough = limit_worth(chance::ENOUGH_WORTH, sampling_rate);
    let units = move |(subject, limit): (&'static str, Limit)| {
        [(subject, Unit::Packets, limit.pps, enough.pps), (subject, Unit::Bits, limit.bps, enough.bps)]
    };
    let slow = named_limits(&row.limits).flat_map(units).filter(|(.., limit, enough)| limit < enough);
    slow.map(move |(subject, unit, limit, enough)| {
        let worth = chance::ENOUGH_WORTH * limit as f64 / enough as f64;
        let (name, seconds) = (format!("{subject}_{}", unit.name()), chance::seconds_to_prove(2.0, worth));
        SlowLimit { name, limit, sampling_rate, worth, seconds, enough }
    })
}

/// Those of all the rows. A customer's total comes only with the first of its rows.
pub fn all_slow_limits<'a>(
    rows: impl IntoIterator<Item = &'a Row>,
    sampling_rate: u32,
) -> impl Iterator<Item = (&'a Row, SlowLimit)> {
    let mut named = BTreeSet::new();
    let all =
        rows.into_iter().flat_map(move |row| slow_limits(row, sampling_rate).map(move |slow| (row, slow)));
    all.filter(move |(row, slow)| {
        !slow.name.starts_with("customer") || named.insert((&row.customer, slow.name.clone()))
    })
}

/// Names the slowest few limits of all the rows, and counts the rest.
pub fn slowest_limits<'a>(rows: impl IntoIterator<Item = &'a Row>, sampling_rate: u32) -> Vec<String> {
    let mut count = 0;
    let all = all_slow_limits(rows, sampling_rate);
    let slowest =
        all.inspect(|_| count += 1).k_smallest_by(MOST_NAMED, |a, b| a.1.worth.total_cmp(&b.1.worth));
    let mut notes: Vec<_> =
        slowest.map(|(row, slow)| format!("{} {}: {slow}", row.customer, row.prefix)).collect();
    if count > MOST_NAMED {
        notes.push(format!("{} more limits are slow; `floodwall check` lists them", count - MOST_NAMED));
    }
    notes
}

/// For each address family that has customers and trusted sources, if an edge speaks FlowSpec: the family's name,
/// its trusted ranges, and how many rules fit. Every rule takes a route for each of them and at least one more.
fn flowspec_room(config: &Config, plan: &Plan) -> Vec<(&'static str, usize, usize)> {
    let mut edges = config.nodes().filter_map(|node| node.edge.as_ref());
    if !edges.any(|edge| matches!(edge, Settings::Bgp(bgp) if bgp.flowspec.is_some())) {
        return Vec::new();
    }
    let family = |net: &IpNet| if net.addr().is_ipv4() { "IPv4" } else { "IPv6" };
    let mut trusted = BTreeMap::<_, usize>::new();
    outermost(plan.policy.trusted.iter().copied())
        .iter()
        .for_each(|it| *trusted.entry(family(it)).or_default() += 1);
    trusted.retain(|name, _| {
        floodwall_model::EVERYWHERE.iter().any(|all| family(all) == *name && plan.customers.overlaps(*all))
    });
    trusted
        .into_iter()
        .map(|(name, count)| (name, count, plan.policy.budget as usize / (count + 1)))
        .collect()
}

/// Why no rule could be installed under these files, if none could.
pub fn objection(config: &Config, plan: &Plan) -> Option<String> {
    let (family, trusted, _) = flowspec_room(config, plan).into_iter().find(|(.., rules)| *rules == 0)?;
    Some(format!(
        "no {family} rule fits: on a FlowSpec edge each rule takes a route for each of the {trusted} trusted {family} \
         ranges and one more, and the budget is {}; shorten `trusted` or raise `budget`",
        plan.policy.budget
    ))
}

/// Reasons why fewer floods would be blocked than the operator may think.
pub fn warnings(config: &Config, plan: &Plan) -> Vec<String> {
    let tight = flowspec_room(config, plan).into_iter().filter(|(.., rules)| (1..FEW_RULES).contains(rules));
    let mut warnings: Vec<_> = tight
        .map(|(family, trusted, rules)| {
            format!(
                "beside {trusted} trusted ranges, a FlowSpec edge's budget holds only {rules} {family} rules"
            )
        })
        .collect();
    for (key, list) in [("never_block", &plan.policy.never_block), ("trusted", &plan.policy.trusted)] {
        let whole = list.iter().filter(|net| net.prefix_len() == 0);
        warnings
            .extend(whole.map(|net| format!("`{key}` holds {net}, so no flood of that family is blocked")));
    }
    let has_outbound = plan.customers.rows().iter().any(|row| row.limits.outbound().is_some());
    if has_outbound && plan.policy.exporters.routers.iter().any(|it| !it.external_interfaces.is_empty()) {
        warnings.push("an outbound limit sees only what enters by a router's `external_interfaces`; list the customers' ports there too".into());
    }
    warnings.extend(unchosen(plan.customers.rows()));
    warnings
}

/// Says how many rows have limits that never block.
pub fn unchosen<'a>(rows: impl IntoIterator<Item = &'a Row> + Copy) -> Option<String> {
    let count = |has: fn(BuiltIn) -> bool| rows.into_iter().filter(|row| has(row.limits.built_in)).count();
    let (some, all) = (count(|it| it != BuiltIn::NONE), count(|it| it == BuiltIn::ALL));
    (some > 0).then(|| {
        format!(
            "{some} of {} rows have a host, subnet or prefix limit that nobody chose, and {all} have no other; a flood \
             over such a limit raises an alert and is not blocked. Set them in the customer file or under [limits], \
             or let `floodwall suggest` learn them",
            count(|_| true)
        )
    })
}

#[cfg(test)]
mod tests {
    use floodwall_config::{Sizes, SourceFile};

    use super::*;

    fn files(customers: &str, trusted: usize, edge: &str) -> (Config, Plan) {
        let folder = tempfile::tempdir().unwrap();
        let customers = SourceFile { path: "customers.csv".into(), text: customers.into() };
        let layout = Sizes { controllers: 3, shards: 1, collectors: 1, enforcers: 1 }.on_loopback();
        let mut source = Config::create(folder.path(), &customers, &layout, 7000).unwrap().source().clone();
        let trusted: Vec<_> = (0..trusted).map(|n| format!("198.19.{}.{}", n / 256, n % 256)).collect();
        source.text = source.text.replace("trusted = []", &format!("trusted = {trusted:?}")) + edge;
        let config = Config::parse(source).unwrap();
        let plan = config.plan_with(&customers).unwrap();
        (config, plan)
    }

    #[test]
    fn a_trusted_list_is_refused_only_where_it_leaves_a_flowspec_edge_no_room() {
        let flowspec = "edge = { kind = 'bgp', api = '127.0.0.1:1', flowspec = {} }";
        for (prefix, trusted, edge, is_refused) in [
            ("10.0.0.0/8", 3000, flowspec, true),
            ("10.0.0.0/8", 2999, flowspec, false),
            ("10.0.0.0/8", 3000, "", false),
            ("2001:db8::/32", 3000, flowspec, false),
        ] {
            let (config, plan) = files(&format!("customer,prefix\na,{prefix}"), trusted, edge);
            assert_eq!(objection(&config, &plan).is_some(), is_refused, "{prefix} {trusted} {edge}");
            assert_eq!(warnings(&config, &plan)[0].contains("only 1 IPv4 rules"), trusted == 2999);
        }
    }

    #[test]
    fn a_limit_worth_under_twenty_samples_says_how_long_it_takes() {
        let (_, plan) = files("customer,prefix,host_pps,host_bps,syn_pps\na,10.0.0.0/8,80k,96M,1k", 0, "");
        let slow =
            slow_limits(&plan.customers.rows()[0], 4000).map(|it| (it.name, it.seconds.map(f64::round)));
        assert_eq!(slow.collect::<Vec<_>>(), [("host_bps".into(), Some(15.0)), ("syn_pps".into(), None)]);
        let notes = slow_limits(&plan.customers.rows()[0], 4000).map(|it| it.to_string().contains("jumbo"));
        assert_eq!(notes.collect::<Vec<_>>(), [true, false]);
    }
}
