//! `floodwall incidents`: lists incidents, shows one, and writes its report.

use std::path::PathBuf;

use anyhow::Result;
use floodwall_api::report::summaries::Sheet;
use floodwall_api::routes::incidents::{Incidents, ListedIncident};
use floodwall_model::Epoch;

use crate::attacks::note_unheard;
use crate::client::{Cluster, Route};
use crate::output::{self, Table, print};
use crate::{report, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Only those that had not ended by then: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago (7d)
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    from: Option<Epoch>,
    /// Only those that began before then
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    to: Option<Epoch>,
    /// Only this customer's
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// The most to show, or 0 for all
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    limit: usize,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// One incident's attacks, and what they come to
    Show {
        /// Its id
        incident: String,
    },
    /// Write a report for the customer: one HTML file
    Report {
        /// Its id
        incident: String,
        /// Where to write it, or - for standard output [default: incident-ID.html]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}

pub(crate) fn run(Args { cluster, from, to, customer, limit, action }: Args) -> Result<()> {
    let (client, route) = (cluster.connect()?, Route::new("incidents"));
    match action {
        None => {
            let route = route
                .with("limit", limit)
                .maybe("from", from)
                .maybe("to", to)
                .maybe("customer", customer.as_ref());
            let found: Incidents = client.get(route)?;
            crate::attacks::check_customer(
                &client,
                customer.as_ref().filter(|_| found.incidents.is_empty()),
            )?;
            print(cluster.json, found, list)
        }
        Some(Action::Show { incident }) => print(cluster.json, client.get(route.item(&incident))?, |it| {
            report::show(Sheet::of_incident(&it))
        }),
        Some(Action::Report { incident, output }) => {
            let html = client.get_text(route.item(&incident).item("report"))?;
            report::save(&html, &output.unwrap_or_else(|| format!("incident-{incident}.html").into()))
        }
    }
}

fn list(Incidents { incidents, matching, unheard }: Incidents) -> Result<()> {
    let mut table = Table::new(&[
        "ID",
        "BEGAN",
        "CUSTOMER",
        "FIRST TARGET",
        "STATE",
        "ATTACKS",
        "NOT BLOCKED",
        "FLOODS SENT",
        "PEAK ON ONE TARGET",
    ]);
    for ListedIncident { incident, summary } in &incidents {
        table.row([
            incident.id.to_string(),
            units::moment(incident.began_at),
            incident.customer.clone(),
            incident.first_target.to_string(),
            if incident.open { "open" } else { "closed" }.into(),
            summary.attacks.to_string(),
            summary.not_blocked.to_string(),
            summary.outbound.to_string(),
            summary.peak.in_words(units::traffic),
        ]);
    }
    if incidents.is_empty() { output::line("None.") } else { table.print() }?;
    if matching > incidents.len() {
        output::line("There are earlier ones; `--limit 0` shows all.")?;
    }
    note_unheard(&unheard)
}
