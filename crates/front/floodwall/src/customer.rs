//! `floodwall customer`: shows or changes one customer in the plan in force.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use floodwall_api::routes::plans::Plans;
use floodwall_api::routes::plans::customer::Customer;
use floodwall_config::{Config, RowKey, is_setting, is_total};
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table};
use crate::plan;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// A customer's rows
    Show { name: String },
    /// Add a row, or change some of its cells. A new row starts with the settings of the customer's row around it
    Set {
        name: String,
        /// A network, an address, or * for the customer's defaults
        #[arg(value_parser = prefix_cell)]
        prefix: String,
        /// Such as host_bps=5G. With nothing after the =, the cell is emptied
        #[arg(value_name = "COLUMN=VALUE", value_parser = parse_cell)]
        cells: Vec<(String, String)>,
    },
    /// Remove one of a customer's rows, or all of them
    Remove {
        name: String,
        #[arg(value_parser = prefix_cell)]
        prefix: Option<String>,
    },
}

fn prefix_cell(text: &str) -> Result<String, String> {
    RowKey::parse("", text).map(|key| key.cell())
}

fn parse_cell(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=').ok_or("write it like host_bps=5G")? {
        ("prefix", _) => {
            Err("a row keeps its prefix; set a row for the new one, and then remove the old one")
        }
        (name, cell) => Ok((name.into(), cell.into())),
    }
}

pub(crate) fn run(Args { cluster, action }: Args) -> Result<()> {
    let config = Config::load(&cluster.dir)?;
    let client = Client::new(&config)?.patient();
    let (Action::Show { name } | Action::Set { name, .. } | Action::Remove { name, .. }) = &action;
    let route = || Route::new("customers").item(name);
    // Read first, so that a customer whom somebody adds meanwhile is not overwritten.
    let based_on = client.get::<Plans>(Route::new("plans"))?.version;
    let mut customer = match client.get(route()) {
        Err(error)
            if matches!((&action, error.downcast_ref()), (Action::Set { .. }, Some(Exit::NotFound(_)))) =>
        {
            Customer { based_on, rows: Vec::new() }
        }
        found => found?,
    };
    let place = |customer: &Customer, prefix: &String| {
        customer
            .rows
            .iter()
            .position(|row| row["prefix"].as_str().map(prefix_cell) == Some(Ok(prefix.clone())))
    };
    match &action {
        Action::Show { .. } if cluster.json => return output::json(&customer),
        Action::Show { .. } => return print(&customer),
        Action::Set { prefix, cells, .. } => {
            let mut row = match place(&customer, prefix) {
                Some(at) => customer.rows.remove(at),
                None => settings_around(&customer, prefix),
            };
            row.extend(cells.iter().map(|(heading, cell)| (heading.clone(), cell.as_str().into())));
            row.insert("prefix".into(), prefix.to_string().into());
            customer.rows.push(row);
        }
        Action::Remove { prefix: Some(prefix), .. } => {
            let removed = place(&customer, prefix).map(|at| customer.rows.remove(at));
            ensure!(removed.is_some(), Exit::NotFound(format!("{name:?} has no row for {prefix}")));
            // A total is for the other rows too, so it moves to the `*` row unless one of them gives it.
            for (heading, total) in removed.into_iter().flatten().filter(|(heading, _)| is_total(heading)) {
                if prefix == "*"
                    || customer.rows.is_empty()
                    || customer.rows.iter().any(|row| row.contains_key(&heading))
                {
                    continue;
                }
                match place(&customer, &"*".into()) {
                    Some(at) => _ = customer.rows[at].insert(heading, total),
                    None => customer.rows.push([("prefix".into(), "*".into()), (heading, total)].into()),
                }
            }
        }
        Action::Remove { prefix: None, .. } => customer.rows.clear(),
    }
    let reloaded = if customer.rows.is_empty() {
        client.delete(route().with("based_on", customer.based_on))?
    } else {
        client.send(Method::PUT, route(), &customer)?
    };
    plan::follow(&cluster, &config, &client, &reloaded)?;
    if let Action::Set { prefix, cells, .. } = &action
        && prefix == "*"
    {
        cells
            .iter()
            .filter_map(|(heading, _)| overridden(&customer, heading))
            .for_each(|it| eprintln!("warning: {it}"));
    }
    Ok(())
}

/// The settings of the customer's narrowest row that holds a prefix. A new row starts with them, since its addresses would
/// otherwise lose every limit that the command does not name.
fn settings_around(customer: &Customer, prefix: &str) -> BTreeMap<String, serde_json::Value> {
    let network = |cell: &str| RowKey::parse("", cell).ok()?.prefix();
    let (new, rows) = (network(prefix), customer.rows.iter());
    let around = rows.filter_map(|row| Some((network(row["prefix"].as_str()?)?, row)));
    let holder = around
        .filter(|(wider, _)| new.is_some_and(|new| wider.contains(&new)))
        .max_by_key(|it| it.0.prefix_len());
    let cells = holder.into_iter().flat_map(|(_, row)| row.clone());
    cells.filter(|(heading, _)| is_setting(heading) && !is_total(heading)).collect()
}

/// Says that a default does not reach the rows that have a setting of their own.
fn overridden(customer: &Customer, heading: &str) -> Option<String> {
    let rows = || customer.rows.iter().filter(|row| row["prefix"] != "*");
    let own = Vec::from_iter(rows().filter(|row| row.contains_key(heading)));
    let first = own.first().filter(|_| is_setting(heading) && !is_total(heading))?["prefix"].as_str()?;
    Some(format!(
        "{} of this customer's {} rows, such as {first}, override {heading} and have not changed. Set `{heading}=` on a row \
         to give it the default",
        own.len(),
        rows().count()
    ))
}

fn print(customer: &Customer) -> Result<()> {
    let mut headings = vec!["prefix"];
    for heading in customer.rows.iter().flat_map(|row| row.keys()) {
        if !headings.contains(&heading.as_str()) {
            headings.push(heading);
        }
    }
    let mut table = Table::new(&headings);
    for row in &customer.rows {
        table.row(headings.iter().map(|it| output::or_dash(row.get(*it).and_then(|cell| cell.as_str()))));
    }
    table.print()
}
