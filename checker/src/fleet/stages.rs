//! What a run can stage beside its random faults: a wide row, a storm, a reload and a restart of many collectors.

use std::net::Ipv4Addr;
use std::ops::Range;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use rand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Setup;
use super::workload::{LIMITS, Planned};
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};
use crate::plan::{Plan, Sample, TCP, UDP};
use crate::scenarios::soak::Trouble;
use crate::untidy::{Pace, RATES};

const WIDE_ROW: &str = "20.0.0.0/11";
const STORM_ROWS: u32 = 128;
const STORM_SECONDS: f64 = 20.0;
/// Each victim of a storm has a filter within this long.
const STORM_DEADLINE: f64 = 10.0;
/// The row that the reload adds. A flood on it shows that the reload took effect.
const NEW_ROW: &str = "13.0.0.0/24";
const RELOAD_SECONDS: f64 = 20.0;

#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Stages")]
pub(crate) struct Stages {
    /// Give one /11 a third of the everyday records, and an eighth of the floods.
    #[arg(long)]
    pub wide_row: bool,
    /// The site that will be cut off. Half of the floods avoid its routers, so the other sites see them whole.
    #[arg(long)]
    pub spared_site: Option<String>,
    /// The second at which a tenth of the collectors restart. They are that site's first.
    #[arg(long)]
    pub restart_collectors: Option<u32>,
    /// The second at which the observer reloads the customers, with one more row.
    #[arg(long)]
    pub reload: Option<u32>,
    /// The second at which a storm of 20 s begins.
    #[arg(long)]
    pub storm: Option<u32>,
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(..=25_000))]
    pub storm_victims: u32,
}

impl Stages {
    /// The name and the time of each stage that is an event.
    pub(super) fn events(&self) -> Vec<(String, Range<f64>)> {
        let events = [
            ("a tenth of the collectors restart", self.restart_collectors, 1.0),
            ("a reload", self.reload, RELOAD_SECONDS / 2.0),
            ("a storm", self.storm, STORM_SECONDS),
        ];
        let timed = |(name, from, length): (&str, Option<u32>, f64)| {
            from.map(|from| (name.to_owned(), f64::from(from)..f64::from(from) + length))
        };
        events.into_iter().filter_map(timed).collect()
    }
}

/// Traffic spread over all of a /11, at a third of the limits of its subnets and of its row.
pub(super) fn wide_row(plan: &mut Plan, rate: f64) {
    let (prefix, row) = (net(WIDE_ROW), Some(plan.customers.rows.len() as u32));
    let limits = [HOST_LIMIT, SUBNET_LIMIT.max(rate * 3.0 / 8192.0), PREFIX_LIMIT.max(rate * 3.0)];
    plan.customers.add("broadband", prefix, Some(limits));
    let sample = |offset| Sample {
        to: Ipv4Addr::from_bits((20 << 24) + offset).into(),
        protocol: [TCP, TCP, UDP][plan.random.random_range(0..3)],
        size: plan.random.random_range(80..1500),
        row,
        ..Sample::plain(prefix.addr())
    };
    // An odd multiplier visits every address once, in a scattered order.
    let offsets = (0..(rate as u32).min(1 << 21)).map(|index| index.wrapping_mul(0x9e37_79b9) % (1 << 21));
    let table = offsets.map(sample).collect();
    plan.stream(table, rate, 0.0..plan.seconds).inner = true;
}

/// A host in an even /24 of the wide row, or an odd /24. No two in turn are near each other.
pub(super) fn wide_victim(nth: u32, is_subnet: bool) -> IpNet {
    let subnet = nth * 1237 % 4096 * 2 + u32::from(is_subnet);
    let (host, length) = if is_subnet { (0, 24) } else { (1 + nth / 4096, 32) };
    net(&format!("20.{}.{}.{host}/{length}", subnet / 256, subnet % 256))
}

/// Hosts at twice their limits, each in a /24 of its own.
pub(super) fn storm(plan: &mut Plan, from: f64, victims: u32) {
    let first = plan.customers.rows.len() as u32;
    for row in 0..STORM_ROWS {
        let limits = [HOST_LIMIT, SUBNET_LIMIT, PREFIX_LIMIT * 10.0];
        plan.customers.add(&format!("storm-{row}"), net(&format!("12.{row}.0.0/16")), Some(limits));
    }
    let sample = |nth| Sample {
        row: Some(first + nth % STORM_ROWS),
        ..Sample::plain(Ipv4Addr::new(12, (nth % STORM_ROWS) as u8, (nth / STORM_ROWS) as u8, 1).into())
    };
    let (table, during): (Vec<_>, _) = ((0..victims).map(sample).collect(), from..from + STORM_SECONDS);
    for sample in &table {
        plan.block(sample.to.into(), during.clone()).due = Some(from + STORM_DEADLINE);
    }
    plan.wire_table(table, HOST_LIMIT * 2.05 * f64::from(victims), during, &RATES[2..], Pace::EvenInner);
}

/// Adds the row that the reload brings, which must be the last, and a flood on it.
pub(super) fn new_row(plan: &mut Plan, reload: f64) {
    plan.customers.add("newcomer", net(NEW_ROW), Some(LIMITS));
    let (victim, from) = (net(NEW_ROW).addr().into(), reload + RELOAD_SECONDS);
    plan.wire(victim, &[UDP], HOST_LIMIT * 4.0, from..from + 10.0, &RATES, Pace::EvenInner);
    plan.block(victim, from..from + 10.0);
}

/// The customer file as it is before the reload.
pub(super) fn first_customers(plan: &Plan) -> String {
    plan.customers.csv().split_inclusive('\n').filter(|line| !line.contains(NEW_ROW)).collect()
}

/// Gives the first controller that answers the whole customer file.
pub(super) fn reload(setup: &Setup, plan: &Plan) -> Result<()> {
    let api = setup.api()?.waiting(RELOAD_SECONDS);
    let version = |url: &str| {
        let (_, text) = setup.api().ok()?.send("GET", &format!("{url}/api/v1/plans"), None).ok()?;
        serde_json::from_str::<Value>(&text).ok()?.get("version").cloned()
    };
    let found = setup.role("controller").find_map(|node| Some((&node.http, version(&node.http)?)));
    let Some((url, version)) = found else { anyhow::bail!("no controller gives the plan's version") };
    let body = json!({ "customers": plan.customers.csv(), "based_on": version });
    let (code, text) = api.send("POST", &format!("{url}/api/v1/reload"), Some(&body))?;
    ensure!(code == 200, "{code} {text}");
    Ok(())
}

pub(super) fn restarts(setup: &Setup) -> Vec<Planned<'_>> {
    let Some(from) = setup.stages.restart_collectors.map(f64::from) else { return Vec::new() };
    let mut collectors: Vec<_> = setup.role("collector").collect();
    collectors.sort_by_key(|node| !setup.is_spared(node));
    collectors.truncate(collectors.len().div_ceil(10));
    let planned = |node| Planned { node, trouble: Trouble::Restart(Disk::Own), during: from..from + 1.0 };
    collectors.into_iter().map(planned).collect()
}
