//! `floodwall report`: sums up the attacks of a period.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwall_api::report::summaries::{Sheet, Table};
use floodwall_model::Epoch;

use crate::client::{Cluster, Route};
use crate::{output, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// The period's start: a Unix second, a time such as 2027-01-01T00:00Z, or how long ago (7d) [default: 30 days before its end]
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    from: Option<Epoch>,
    /// Its end [default: now]
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    to: Option<Epoch>,
    /// Only this customer's attacks
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// Write it as one HTML file, or with - to standard output
    #[arg(long, short, value_name = "FILE", conflicts_with = "json")]
    output: Option<PathBuf>,
}

pub(crate) fn run(Args { cluster, from, to, customer, output }: Args) -> Result<()> {
    let (client, route) = (cluster.connect()?, Route::new("summary"));
    let asked = |route: Route| route.maybe("from", from).maybe("to", to).maybe("customer", customer);
    match output {
        Some(path) => save(&client.get_text(asked(route.item("report")))?, &path),
        None => {
            output::print(cluster.json, client.get(asked(route))?, |period| show(Sheet::of_period(&period)))
        }
    }
}

pub(crate) fn save(html: &str, path: &Path) -> Result<()> {
    if path.as_os_str() == "-" {
        return output::line(html);
    }
    std::fs::write(path, html).with_context(|| format!("cannot write {}", path.display()))?;
    output::line(format!("Wrote {}.", path.display()))
}

pub(crate) fn show(Sheet { title, facts, warnings, tables }: Sheet) -> Result<()> {
    output::line(title.replace(char::is_control, " ") + "\n")?;
    let width = facts.iter().map(|(name, _)| name.len() + 2).max().unwrap_or(0);
    facts.iter().try_for_each(|(name, value)| output::line(format!("{name:width$}{value}")))?;
    warnings.iter().try_for_each(output::line)?;
    tables.into_iter().try_for_each(|Table { headings, rows }| {
        let headings = Vec::from_iter(headings.iter().map(|heading| heading.to_uppercase()));
        output::section(&Vec::from_iter(headings.iter().map(String::as_str)), rows.into_iter())
    })
}
