//! `floodwall check`: validates a cluster's files, and names limits that sampling cannot resolve.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::Result;
use floodwall_config::rate::{self, Unit};
use floodwall_config::{Config, LimitTable, Source, named_limits, parse_customers};
use floodwall_model::{Customers, Limit};
use serde_json::json;

use crate::output;

/// With fewer sampled packets than this in a second, a crossing needs a second span to confirm it.
const ENOUGH_SAMPLES: u64 = 50;
/// A limit in bits is judged by full-size packets, which give the fewest samples.
const BITS_A_PACKET: u64 = 1500 * 8;
/// The most warnings printed without `--json`.
const MOST_SHOWN: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A cluster's folder, or a customer file alone
    path: PathBuf,
    /// Judge the limits for routers that sample one packet in N [default: the sparsest rate known]
    #[arg(long, value_name = "N")]
    sampling_rate: Option<NonZeroU32>,
    /// Print JSON, with every row as it was understood
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (customers, mut warnings) = if args.path.is_file() {
        (parse_customers(&Source::read(&args.path)?, &LimitTable::default())?, Vec::new())
    } else {
        let config = Config::load(&args.path)?;
        for node in config.local_nodes()? {
            config.secrets().credentials(node)?;
        }
        (config.plan()?.customers, config.site_risks())
    };
    if let Some(rate) = args.sampling_rate {
        warnings.extend(too_small(&customers, rate.get().into()));
    }
    if args.json {
        return output::json(&json!({ "warnings": warnings, "rows": customers.rows() }));
    }
    for warning in warnings.iter().take(MOST_SHOWN) {
        println!("warning: {warning}");
    }
    if warnings.len() > MOST_SHOWN {
        println!("warning: and {} more; --json lists them all", warnings.len() - MOST_SHOWN);
    }
    println!("{} is valid: {} prefixes.", args.path.display(), customers.rows().len());
    Ok(())
}

fn too_small(customers: &Customers, sampling_rate: u64) -> impl Iterator<Item = String> {
    let least_pps = ENOUGH_SAMPLES * sampling_rate;
    customers.rows().iter().flat_map(move |row| {
        let units = move |(subject, limit): (&'static str, Limit)| {
            [(subject, Unit::Packets, limit.pps, least_pps), (subject, Unit::Bits, limit.bps, least_pps * BITS_A_PACKET)]
        };
        let small = named_limits(&row.limits).flat_map(units).filter(|(.., limit, least)| limit < least);
        small.map(move |(subject, unit, limit, least)| {
            format!(
                "{} {}: {subject}_{} = {} is too small for 1:{sampling_rate} sampling: under {ENOUGH_SAMPLES} \
                 samples a second make blocks slower and less certain; use {} or more",
                row.customer,
                row.prefix,
                unit.name(),
                rate::format(limit),
                rate::format(least),
            )
        })
    })
}
