//! `floodwall check`: validates a cluster's files, and names limits that sampling cannot resolve.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Result, bail};
use floodwall_api::advice;
use floodwall_api::routes::cluster::Exporters;
use floodwall_config::{Config, LimitTable, SourceFile, ignored_columns, parse_customers};
use floodwall_model::{Customers, ExporterHealth, Role, Row};
use serde_json::json;

use crate::client::{Client, Route};
use crate::output;

/// The most warnings printed without `--json`.
const MOST_SHOWN: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A cluster's folder, or a customer file alone
    path: PathBuf,
    /// Judge the limits for routers that sample one packet in N [default: the sparsest rate known, else 1000]
    #[arg(long, value_name = "N")]
    sampling_rate: Option<NonZeroU32>,
    /// Print JSON, with every row as it was understood
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let mut sampling_rate = args.sampling_rate.map(u32::from);
    let (source, customers, mut warnings) = if args.path.is_file() {
        let source = SourceFile::read(&args.path)?;
        let customers = parse_customers(&source, &LimitTable::default())?;
        let warnings = Vec::from_iter(advice::unchosen(customers.rows()));
        (source, customers, warnings)
    } else {
        let config = Config::load(&args.path)?;
        let nodes = config.local_nodes()?;
        config.check_keys(&Default::default())?;
        config.secrets().check_tokens()?;
        config.check_hooks()?;
        if nodes.iter().all(|node| node.role != Role::Controller) {
            return report(&args, &config.site_risks(), &Default::default());
        }
        floodwall_attacks::Atlas::new(config.geoip_paths()).check()?;
        let source = config.customers_source()?;
        let plan = config.plan_with(&source)?;
        if let Some(why) = advice::objection(&config, &plan) {
            bail!("{}: {why}", config.source().path.display());
        }
        let (mut advice, heard) = (advice::warnings(&config, &plan), heard_routers(&config));
        advice.extend(floodwall_api::slack::cost(&heard));
        sampling_rate = sampling_rate.or_else(|| sparsest_rate(&config, &heard));
        (
            source,
            plan.customers,
            [stale_bundles(&config)?, config.site_risks(), floodwall_hooks::problems(&config), advice]
                .concat(),
        )
    };
    warnings.extend(unread_columns(&source)?);
    let idle = floodwall_config::idle_defaults(&source, &customers).into_iter();
    warnings.extend(idle.map(|name| format!("{name:?} has a * row and no prefix; is the name misspelt?")));
    warnings.extend(slow_limits(&customers, sampling_rate.unwrap_or(advice::USUAL_SAMPLING_RATE)));
    report(&args, &warnings, customers.rows())
}

fn stale_bundles(config: &Config) -> Result<Vec<String>> {
    let hosts = config.stale_bundles()?.join(", ");
    let warning = format!(
        "the bundles for {hosts} are stale: they lack this folder's later edits; run `floodwall bundle DIR` or \
         `floodwall reload DIR`, and copy them again"
    );
    Ok(Vec::from_iter((!hosts.is_empty()).then_some(warning)))
}

fn unread_columns(customers: &SourceFile) -> Result<impl Iterator<Item = String> + use<>> {
    let whole =
        ignored_columns(customers)?.into_iter().map(|heading| format!("the column {heading:?} is not read"));
    Ok(whole.chain(floodwall_config::idle_route_tags(customers)?))
}

/// For the commands that put a customer file to use, since a setting under a heading of its own would do nothing.
pub(crate) fn warn_of_unread_columns(customers: &SourceFile) -> Result<()> {
    unread_columns(customers)?.for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

fn describe(
    Row { customer, prefix, limits, action, alert_only, by_protocol, escalation }: &Row,
) -> serde_json::Value {
    json!({
        "customer": customer,
        "prefix": prefix,
        "limits": {
            "host": limits.host, "subnet": limits.subnet, "prefix": limits.prefix, "by_class": limits.by_class,
            "customer": limits.total(), "outbound": limits.outbound(),
        },
        "hold_s": limits.hold_s(),
        "warnings": std::collections::BTreeMap::from_iter(floodwall_config::warn_settings(limits.warn())),
        "communities": limits.communities().cloned().unwrap_or_default(),
        "built_in": floodwall_config::built_in_limits(limits),
        "action": action,
        "alert_only": alert_only,
        "filter": if *by_protocol { "protocol" } else { "matches" },
        "blackhole": escalation.blackhole != floodwall_model::Threshold::Never,
        "escalation": escalation,
    })
}

/// Only the bundles of controllers' hosts have customers.
fn report(args: &Args, warnings: &[String], rows: &floodwall_model::Rows) -> Result<()> {
    if args.json {
        let rows: Vec<_> = rows.iter().map(describe).collect();
        return output::json(&json!({ "warnings": warnings, "rows": rows }));
    }
    for warning in warnings.iter().take(MOST_SHOWN) {
        output::line(format!("warning: {warning}"))?;
    }
    if warnings.len() > MOST_SHOWN {
        output::line(format!("warning: and {} more; --json lists them all", warnings.len() - MOST_SHOWN))?;
    }
    output::line(format!("{} is valid: {} prefixes.", args.path.display(), rows.len()))
}

/// None unless the cluster is running.
fn heard_routers(config: &Config) -> Vec<ExporterHealth> {
    let heard = Client::new(config).and_then(|client| client.get::<Exporters>(Route::new("exporters")));
    heard.into_iter().flat_map(|all| all.exporters).map(|one| one.health).collect()
}

/// The sparsest sampling among the configured routers and those that are heard.
fn sparsest_rate(config: &Config, heard: &[ExporterHealth]) -> Option<u32> {
    let configured =
        config.file.exporters.routers.iter().filter_map(|router| router.sampling_rate).map(u32::from);
    configured.chain(heard.iter().flat_map(|one| &one.sampling_rates).copied()).max()
}

fn slow_limits(customers: &Customers, sampling_rate: u32) -> impl Iterator<Item = String> {
    let all = advice::all_slow_limits(customers.rows(), sampling_rate);
    all.map(|(row, slow)| format!("{} {}: {slow}", row.customer, row.prefix))
}
