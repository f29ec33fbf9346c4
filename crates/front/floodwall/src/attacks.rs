//! `floodwall attacks`: searches the record of attacks, shows one, and writes its report.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use floodwall_api::routes::attacks::{Attack, Attacks, Record};
use floodwall_api::routes::customers::{Prefix, Prefixes};
use floodwall_config::parse_network;
use floodwall_model::{Epoch, NodeName, Time};
use ipnet::IpNet;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table, print, section};
use crate::rules;
use crate::units::{self, bounded, moment};

/// The most attacks in one answer.
const PAGE: usize = 1000;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    search: Search,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Args)]
struct Search {
    /// Only those that had not ended by then: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago (7d)
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    from: Option<Epoch>,
    /// Only those that began before then
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    to: Option<Epoch>,
    /// Only this customer's
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// Only those of this incident
    #[arg(long, value_name = "ID")]
    incident: Option<String>,
    /// Only those whose target overlaps this network or address
    #[arg(long, value_name = "NETWORK", value_parser = parse_network)]
    within: Option<IpNet>,
    /// The most to show, or 0 for all
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    limit: usize,
}

#[derive(clap::Subcommand)]
enum Action {
    /// One attack's totals, vectors, edges and curve
    Show {
        /// Its id, or an address or network for its customer's latest attack on it
        attack: String,
    },
    /// Write a report for the customer: one HTML file with a plot
    Report {
        /// Its id, or an address or network for its customer's latest attack on it
        attack: String,
        /// Where to write it, or - for standard output [default: attack-ID.html]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (client, json) = (args.cluster.connect()?, args.cluster.json);
    match args.action {
        None => {
            let found = search(&client, &args.search)?;
            check_customer(&client, args.search.customer.as_ref().filter(|_| found.attacks.is_empty()))?;
            print(json, found, list)
        }
        Some(Action::Show { attack }) => {
            print(json, client.get(Route::new("attacks").item(&id_of(&client, attack, args.search)?))?, show)
        }
        Some(Action::Report { attack, output }) => {
            let id = id_of(&client, attack, args.search)?;
            let report = client.get_text(Route::new("attacks").item(&id).item("report"))?;
            crate::report::save(&report, &output.unwrap_or_else(|| format!("attack-{id}.html").into()))
        }
    }
}

/// A misspelt name must not read as a quiet month.
pub(crate) fn check_customer(client: &Client, name: Option<&String>) -> Result<()> {
    let Some(name) = name else { return Ok(()) };
    let Prefixes { rows, .. } =
        client.get(Route::new("customers").with("customer", name).with("limit", 1))?;
    ensure!(!rows.is_empty(), Exit::NotFound(format!("no customer is named {name:?}")));
    Ok(())
}

fn search(client: &Client, search: &Search) -> Result<Attacks> {
    let mut all = Attacks { attacks: Vec::new(), next: None, unheard: Vec::new() };
    let most = if search.limit == 0 { usize::MAX } else { search.limit };
    loop {
        let route = (Route::new("attacks").with("limit", PAGE.min(most - all.attacks.len())))
            .maybe("from", search.from)
            .maybe("to", search.to)
            .maybe("customer", search.customer.as_ref())
            .maybe("incident", search.incident.as_ref())
            .maybe("within", search.within)
            .maybe("before", all.next.take());
        let page: Attacks = client.get(route)?;
        all.attacks.extend(page.attacks);
        all.next = page.next;
        all.unheard.extend(page.unheard);
        all.unheard.sort();
        all.unheard.dedup();
        if all.next.is_none() || all.attacks.len() >= most {
            return Ok(all);
        }
    }
}

/// The customer whose row holds all of a target, if one does.
fn owner(client: &Client, target: IpNet) -> Result<Option<String>> {
    let found: Prefixes = client.get(Route::new("customers").with("q", target).with("limit", 0))?;
    let rows = found.rows.iter().map(|row| serde_json::from_str(row.get()));
    let rows =
        rows.collect::<Result<Vec<Prefix>, _>>()?.into_iter().filter(|row| row.prefix.contains(&target));
    Ok(rows.max_by_key(|row| row.prefix.prefix_len()).map(|row| row.customer))
}

/// Rows nest and change hands, so a target that overlaps may be another customer's.
fn id_of(client: &Client, id_or_target: String, wanted: Search) -> Result<String> {
    let Ok(target) = parse_network(&id_or_target) else { return Ok(id_or_target) };
    let customer = match wanted.customer {
        None => {
            owner(client, target).context("cannot tell whose it is; give --customer, or the attack's id")?
        }
        given => given,
    };
    let wanted = Search { customer, within: Some(target), limit: PAGE, ..wanted };
    let mut found = search(client, &wanted)?.attacks;
    found.retain(|attack| !attack.rule.except.iter().any(|spared| spared.contains(&target)));
    let Some(latest) = found.first() else {
        let whose = wanted.customer.map(|name| format!(" for {name}")).unwrap_or_default();
        return Err(output::Exit::NotFound(format!("no attack on {target} is on record{whose}")).into());
    };
    ensure!(
        found.iter().all(|attack| attack.rule.customer == latest.rule.customer),
        "several customers were attacked in {target}; give --customer, or the attack's id"
    );
    Ok(latest.rule.id.to_string())
}

fn table(attacks: &[Attack]) -> Result<()> {
    let mut table =
        Table::new(&["ID", "BEGAN", "TARGET", "CUSTOMER", "STOPPED", "STATE", "LASTED", "PEAK", "VOLUME"]);
    for Attack { rule, totals, answers } in attacks {
        let began_at = totals.flood_from.map_or(rule.detected_at, Time::start_of);
        table.row([
            rule.id.to_string(),
            moment(began_at),
            rule.target.to_string(),
            rule.customer.clone(),
            match answers.last() {
                _ if units::name(rule.origin) != "alert" => rule.matches(),
                Some(wider) => format!("{}, by {}", wider.stopped, wider.target),
                None => "nothing".into(),
            },
            rules::state(rule),
            units::lasted(totals),
            units::peak(totals),
            units::volume(totals),
        ]);
    }
    table.print()
}

pub(crate) fn note_unheard(unheard: &[NodeName]) -> Result<()> {
    unheard.iter().try_for_each(|name| {
        output::line(format!("{name} did not answer or is catching up, so there may be more."))
    })
}

fn list(found: Attacks) -> Result<()> {
    if found.attacks.is_empty() { output::line("None.") } else { table(&found.attacks) }?;
    if found.next.is_some() {
        output::line("There are earlier ones; `--limit 0` shows all.")?;
    }
    note_unheard(&found.unheard)
}

fn show(record: Record) -> Result<()> {
    table(std::slice::from_ref(&record.attack))?;
    output::line(format!("\n{}", units::in_words(&record.attack.totals)))?;
    record
        .attack
        .rule
        .incident
        .iter()
        .try_for_each(|id| output::line(format!("It is part of incident {id}.")))?;
    section(&["TIME", "STEP"], record.timeline.iter().map(|step| vec![moment(step.at), step.what.clone()]))?;
    let edges = record.edges.iter();
    let figure = |volume, show| bounded(Some(volume), record.edges_complete, show);
    let edges = edges.map(|edge| {
        vec![edge.name.to_string(), figure(edge.dropped, units::amount), figure(edge.peak, units::traffic)]
    });
    section(&["EDGE", "DROPPED", "PEAK"], edges)?;
    rules::shares(&record.vectors, &record.makeup)?;
    let points = record.curve.iter().map(|point| {
        let seen = bounded(point.seen, point.complete, units::traffic);
        let dropped = units::between([point.dropped, point.dropped_at_most], point.complete, units::traffic);
        vec![moment(Time::start_of(point.epoch)), seen, dropped]
    });
    let first =
        if record.step == 1 { "SECOND".into() } else { format!("BUSIEST OF {} SECONDS", record.step) };
    section(&[&first, "SEEN", "DROPPED"], points)?;
    note_unheard(&record.unheard)
}
