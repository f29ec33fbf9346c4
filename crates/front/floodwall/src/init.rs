//! `floodwall init`: writes a cluster's folder.

use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use floodwall_config::{Config, Sizes, SourceFile, place};

use crate::check;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder to write
    dir: PathBuf,
    /// The customer file (CSV), which is copied into the folder
    #[arg(long, value_name = "FILE")]
    customers: PathBuf,
    /// The hosts and sites to spread the cluster over [default: everything on loopback]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["collectors", "enforcers"])]
    inventory: Option<PathBuf>,
    /// How many collectors
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    collectors: u16,
    /// How many shards, of three aggregators each [default: 1, or as many as the inventory has room for]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    shards: Option<u16>,
    /// How many enforcers
    #[arg(long, value_name = "N", default_value_t = 1)]
    enforcers: u16,
    /// How many controllers: 3 survive one failure, and 5 survive two
    #[arg(long, value_name = "N", default_value_t = 3)]
    controllers: u16,
    /// The first port on each machine; a node takes two at most
    #[arg(long, value_name = "P", default_value_t = 7400, value_parser = value_parser!(u16).range(1..))]
    base_port: u16,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let Args { controllers, collectors, enforcers, shards, .. } = args;
    let layout = match &args.inventory {
        Some(inventory) => place(&SourceFile::read(inventory)?, controllers, shards)?,
        None => Sizes { controllers, shards: shards.unwrap_or(1), collectors, enforcers }.on_loopback(),
    };
    let customers = SourceFile::read(&args.customers)?;
    let config = Config::create(&args.dir, &customers, &layout, args.base_port)?;
    println!("Wrote {} with {} nodes.", config.source().path.display(), layout.nodes.len());
    if let Some(bundles) = config.refresh_bundles()? {
        println!(
            "Copy each folder in {} to its host, and enable the unit floodwall@NODE for each of its nodes.",
            bundles.display()
        );
    } else {
        println!("Try them with: floodwall up {}", args.dir.display());
        println!("In production, run each node under systemd, as docs/installing.md shows.");
    }
    for risk in config.site_risks() {
        eprintln!("warning: {risk}");
    }
    if let Some(warning) = floodwall_api::advice::unchosen(config.plan()?.customers.rows()) {
        eprintln!("warning: {warning}");
    }
    check::warn_of_unread_columns(&customers)
}
