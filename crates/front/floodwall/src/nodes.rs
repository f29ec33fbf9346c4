//! `floodwall nodes`: lists the configured nodes and their addresses.

use std::path::PathBuf;

use anyhow::Result;
use floodwall_config::Config;
use floodwall_model::{Role, ShardId};
use serde::Serialize;
use serde_json::{Value, json};

use crate::output::{self, Table};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder
    dir: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print targets for Prometheus's file_sd_configs
    #[arg(long, conflicts_with = "json")]
    prometheus: bool,
}

#[derive(Serialize)]
struct Entry<'a> {
    name: &'a str,
    role: Role,
    http: String,
    data_dir: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    flows: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<ShardId>,
    host: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    site: Option<&'a str>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.dir)?;
    let entries = config.nodes().map(|node| Entry {
        name: &node.name,
        role: node.role,
        http: node.member().http,
        data_dir: config.data_dir(&node.name),
        flows: node.flows(),
        shard: node.shard,
        host: &node.host,
        site: node.site.as_deref(),
    });
    if args.json {
        return output::json(&entries.collect::<Vec<_>>());
    }
    if args.prometheus {
        return output::json(&entries.map(|entry| target(&entry)).collect::<Vec<_>>());
    }
    let mut table = Table::new(&["NAME", "ROLE", "SHARD", "SITE", "HTTP", "FLOWS"]);
    for node in entries {
        let (shard, site, flows) =
            (output::or_dash(node.shard), output::or_dash(node.site), output::or_dash(node.flows));
        table.row([node.name.into(), node.role.to_string(), shard, site, node.http, flows]);
    }
    table.print()
}

/// Prometheus drops a label whose value is empty.
fn target(node: &Entry) -> Value {
    let (scheme, address) = node.http.split_once("://").expect("a node's address is a URL");
    let (shard, site) =
        (node.shard.map(|shard| shard.to_string()).unwrap_or_default(), node.site.unwrap_or(""));
    json!({
        "targets": [address],
        "labels": { "__scheme__": scheme, "instance": node.name, "role": node.role, "shard": shard, "site": site },
    })
}
