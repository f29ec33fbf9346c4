//! `floodwall suggest`: proposes each row's limits from its busiest saved seconds.
//!
//! A flood would teach a limit that lets it through, so a row that had a rule or an alert in the period
//! keeps its limits, as does one that had no traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use floodwall_api::routes::rule::{Rule, Source};
use floodwall_api::routes::rules::{Alerts, History, Rules};
use floodwall_api::routes::traffic::Peaks;
use floodwall_config::rate::UNLIMITED;
use floodwall_config::{Config, write_customers};
use floodwall_model::{Customers, Epoch, Limit, Time, Volume};
use ipnet::IpNet;
use serde_json::json;

use crate::check::{USUAL_SAMPLING_RATE, least_limit, sparsest_rate};
use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table};
use crate::units;

/// The longest span that one request for peaks may have.
const DAY: i64 = 86_400;
const LEVELS: [&str; 3] = ["host", "subnet", "prefix"];

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// The start of the period: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = units::parse_moment)]
    from: Epoch,
    /// Its end
    #[arg(long, value_name = "TIME", default_value = "now", value_parser = units::parse_moment)]
    to: Epoch,
    /// How many times its peak each limit should be
    #[arg(long, value_name = "FACTOR", default_value_t = 3.0)]
    headroom: f64,
    /// Print a whole customer file with the proposed limits
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    ensure!((1.25..=1000.0).contains(&args.headroom), "--headroom is from 1.25 to 1000");
    let config = Config::load(&args.cluster.dir)?;
    let (customers, client) = (config.plan()?.customers, Client::new(&config)?);
    let peaks = peaks(args.from..args.to, |day| {
        client.get(Route::new("peaks").with("from", day.start).with("to", day.end))
    })?;
    let flooded = flooded(&client, &customers, args.from, args.to)?;
    let least = least_limit(sparsest_rate(&config).unwrap_or(USUAL_SAMPLING_RATE));

    let mut rows = customers.rows().to_vec();
    let mut table = Table::new(&["CUSTOMER", "PREFIX", "LEVEL", "PEAK", "LIMIT", "PROPOSED"]);
    let mut proposals = Vec::new();
    for row in rows.iter_mut().filter(|row| !flooded.contains(&row.prefix)) {
        let limits = [&mut row.limits.host, &mut row.limits.subnet, &mut row.limits.prefix];
        for ((level, limit), peak) in
            LEVELS.into_iter().zip(limits).zip(peaks.get(&row.prefix).into_iter().flatten())
        {
            let proposed = unless_off(*limit, propose(*peak, args.headroom, least));
            let (before, after) = (units::limit((*limit).into()), units::limit(proposed.into()));
            table.row([
                row.customer.clone(),
                row.prefix.to_string(),
                level.into(),
                units::traffic(*peak),
                before,
                after,
            ]);
            proposals.push(json!({
                "customer": row.customer, "prefix": row.prefix, "level": level,
                "peak": peak, "limit": limit, "proposed": proposed,
            }));
            *limit = proposed;
        }
    }
    let kept = rows.len() - proposals.len() / LEVELS.len();
    if kept > 0 {
        eprintln!(
            "{kept} rows keep their limits: {} were flooded, and the rest had no traffic.",
            flooded.len()
        );
    }
    match (args.csv, args.cluster.json) {
        (true, _) => output::line(write_customers(&rows).trim_end()),
        (_, true) => output::json(&json!({ "proposals": proposals, "flooded": flooded })),
        _ => table.print(),
    }
}

/// Each row's peaks, in the order of [`LEVELS`].
fn peaks(
    period: Range<Epoch>,
    of_day: impl Fn(Range<Epoch>) -> Result<Peaks>,
) -> Result<BTreeMap<IpNet, [Volume; 3]>> {
    ensure!(!period.is_empty(), "--from must be before --to");
    let mut rows = BTreeMap::<_, [Volume; 3]>::new();
    for start in period.clone().step_by(DAY as usize) {
        let day = start..period.end.min(start + DAY);
        let Peaks { peaks } = of_day(day.clone())?;
        // A new cluster's first quiet hour would otherwise pass for a week, and give limits that an ordinary day crosses.
        if peaks.is_empty() && rows.is_empty() {
            let [from, to] = [day.start, day.end].map(|epoch| units::moment(Time::start_of(epoch)));
            bail!(Exit::NotFound(format!("no traffic is saved from {from} to {to}; give a later --from")));
        }
        for peak in peaks {
            for (most, seen) in
                rows.entry(peak.row).or_default().iter_mut().zip([peak.host, peak.subnet, peak.prefix])
            {
                *most = most.zip(seen, u64::max);
            }
        }
    }

    Ok(rows)
}

/// The rows that were flooded at some time in a period.
fn flooded(client: &Client, customers: &Customers, from: Epoch, to: Epoch) -> Result<BTreeSet<IpNet>> {
    let History { rules: ended } = client.get(Route::new("rules/history").with("limit", 0))?;
    let Rules { rules, .. } = client.get(Route::new("rules"))?;
    let Alerts { alerts } = client.get(Route::new("alerts"))?;
    let during = |rule: &Rule| {
        let by_hand = rule.origin == Source::Operator && rule.measured.is_none();
        !by_hand
            && rule.detected_at < Time::start_of(to + 60)
            && rule.ended_at.is_none_or(|at| at >= Time::start_of(from))
    };
    let floods = ended.into_iter().chain(rules).chain(alerts).filter(during);
    Ok(floods.filter_map(|rule| Some(customers.row(customers.covering(rule.target)?).prefix)).collect())
}

fn propose(peak: Volume, headroom: f64, least: Limit) -> Limit {
    let above = |rate: u64, least: u64| round_up(((rate as f64 * headroom).ceil() as u64).max(least));
    Limit { pps: above(peak.packets, least.pps), bps: above(peak.bytes.saturating_mul(8), least.bps) }
}

/// A limit that the operator has turned off stays off.
fn unless_off(present: Limit, proposed: Limit) -> Limit {
    let pick = |present, proposed| if present == UNLIMITED { present } else { proposed };
    Limit { pps: pick(present.pps, proposed.pps), bps: pick(present.bps, proposed.bps) }
}

/// Rounds up to two significant digits.
fn round_up(rate: u64) -> u64 {
    let step = 10u64.pow(rate.max(1).ilog10().saturating_sub(1));
    rate.div_ceil(step).saturating_mul(step)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_is_round_has_its_headroom_and_can_be_resolved_by_sampling() {
        let peak = Volume { packets: 123_456, bytes: 1_000_000 };
        assert_eq!(propose(peak, 3.0, least_limit(1000)), Limit { pps: 380_000, bps: 600_000_000 });
    }

    #[test]
    fn a_limit_that_is_turned_off_stays_off() {
        let (present, proposed) = (Limit { pps: UNLIMITED, bps: 9 }, Limit { pps: 1, bps: 2 });
        assert_eq!(unless_off(present, proposed), Limit { pps: UNLIMITED, bps: 2 });
    }

    #[test]
    fn a_period_that_begins_before_the_saved_traffic_teaches_no_limits() {
        let second = json!({ "packets": 1, "bytes": 100 });
        let peak = json!({ "customer": "acme", "row": "10.0.0.0/8", "host": second, "subnet": second, "prefix": second });
        let saved_on_the_seventh = |day: Range<Epoch>| {
            Ok(serde_json::from_value(
                json!({ "peaks": Vec::from_iter((day.start == 6 * DAY).then_some(&peak)) }),
            )?)
        };
        assert!(peaks(0..7 * DAY, saved_on_the_seventh).unwrap_err().to_string().contains("a later --from"));
        assert_eq!(peaks(6 * DAY..8 * DAY, saved_on_the_seventh).unwrap().len(), 1);
    }
}
