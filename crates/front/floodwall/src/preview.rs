//! `floodwall preview`: what the folder's files would have blocked, and what they would block now.

use std::path::PathBuf;

use anyhow::Result;
use floodwall_api::routes::limits::preview::{Findings, Preview, Proposed};
use floodwall_api::routes::summary::Figure;
use floodwall_config::{Config, SourceFile};
use floodwall_model::{Level, Time};
use ureq::http::Method;

use crate::client::{Client, Cluster};
use crate::output::{self, Table};
use crate::suggest::{Period, print_part};
use crate::units;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Another customer file to try [default: the folder's]
    #[arg(long, value_name = "FILE")]
    customers: Option<PathBuf>,
    #[command(flatten)]
    period: Period,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.cluster.dir)?;
    let customers = SourceFile::read(&args.customers.unwrap_or(config.customers_path()))?;
    config.plan_with(&customers)?;
    let files = Proposed { config: Some(config.source().text.clone()), customers: Some(customers.text) };
    let route = args.period.route("preview", &args.cluster);
    let preview: Preview = Client::new(&config)?.patient().send(Method::POST, route, &files)?;
    if args.cluster.json {
        return output::json(&preview);
    }
    preview.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    print(&preview.past, "Over a limit in the saved period", Some(preview.slices))?;
    print(&preview.now, "Over a limit now", None)?;
    if let Some(from) = preview.from {
        let from = units::moment(Time::start_of(from));
        output::line(format!("Since {from}, with blocking on: {}", counts(&preview.past)))?;
    }
    output::line(format!("Now: {}", counts(&preview.now)))
}

fn counts(Findings { blocks, alerts, doubts, .. }: &Findings) -> String {
    let more = if *doubts > 0 { format!(" The counts leave {doubts} more open.") } else { String::new() };
    format!("{blocks} blocked, and {alerts} with only an alert.{more}")
}

fn print(all: &Findings, title: &str, slices: Option<usize>) -> Result<()> {
    let mut table = Table::new(&["CUSTOMER", "TARGET", "PEAK", "LIMIT", "WHEN", "OUTCOME"]);
    for it in all.findings.iter().chain(&all.doubted) {
        let last = units::moment(Time::start_of(it.last));
        let (target, when) = match slices {
            Some(slices) => (
                format!("{} of {}", units::name(it.level), it.target),
                format!("in {} of {} slices, last {last}", it.slices, slices.max(it.slices)),
            ),
            None if it.level == Level::Host && it.target != it.target.addr().into() => {
                (format!("host of {}", it.target), last)
            }
            None => (it.target.to_string(), last),
        };
        let target = if it.level == Level::Customer { "total of all rows".into() } else { target };
        let outcome = it.alert.as_ref().map_or("blocked".into(), |why| format!("alert: {why}"));
        let outcome = it.doubt.iter().fold(outcome, |_, why| format!("cannot tell: {why}"));
        let outcome = it.note.iter().fold(outcome, |outcome, why| format!("{outcome}: {why}"));
        table.row([
            it.customer.clone(),
            target,
            Figure { at_least: it.peak, at_most: it.peak_at_most }.in_words(units::traffic),
            units::limit(it.limit.into()),
            when,
            outcome,
        ]);
    }
    print_part(&table, title, all.findings.len() + all.doubted.len(), all.blocks + all.alerts + all.doubts)
}
