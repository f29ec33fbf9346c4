//! `floodwall suggest`: learns each row's limits from its sustained traffic.

use anyhow::{Result, ensure};
use floodwall_api::routes::limits::suggest::Suggestions;
use floodwall_config::Config;
use floodwall_model::{Epoch, Time};
use serde_json::json;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Table};
use crate::{plan, units};

/// A stretch of saved traffic.
#[derive(clap::Args)]
pub(crate) struct Period {
    /// The start of the period: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = units::parse_moment)]
    from: Epoch,
    /// Its end
    #[arg(long, value_name = "TIME", default_value = "now", value_parser = units::parse_moment)]
    to: Epoch,
    /// The most lines in each table, or 0 for all [default: 50, and all with --json]
    #[arg(long, short = 'n', value_name = "N")]
    limit: Option<usize>,
}

impl Period {
    pub(crate) fn route(&self, path: &str, cluster: &Cluster) -> Route {
        let limit = self.limit.unwrap_or(if cluster.json { 0 } else { 50 });
        Route::new(path).with("from", self.from).with("to", self.to).with("limit", limit)
    }
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    period: Period,
    /// How many times its sustained traffic each limit should be
    #[arg(long, value_name = "FACTOR", default_value_t = 3.0)]
    headroom: f64,
    /// The least new limit in packets a second [default: 200k]
    #[arg(long, value_name = "RATE")]
    floor_pps: Option<String>,
    /// The least new limit in bits a second [default: 2G]
    #[arg(long, value_name = "RATE")]
    floor_bps: Option<String>,
    /// Let limits fall, down to the floor
    #[arg(long)]
    lower: bool,
    /// Also give a total to each customer that has several rows and none
    #[arg(long)]
    totals: bool,
    /// Learn the recurring alerts and pulses of the rows in this network as their own traffic; it can be repeated
    #[arg(long, value_name = "NETWORK")]
    own: Vec<String>,
    /// Print a whole customer file with the proposed limits
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Write them into the folder's customer file, for `preview` and `reload`
    #[arg(long, conflicts_with = "csv")]
    write: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.cluster.dir)?;
    let client = Client::new(&config)?.patient();
    let route = args.period.route("suggestions", &args.cluster).with("headroom", args.headroom);
    let route = route.maybe("floor_pps", args.floor_pps).maybe("floor_bps", args.floor_bps);
    let route = route.maybe("own", Some(args.own.join(",")).filter(|own| !own.is_empty()));
    let mut all: Suggestions = client.get(route.with("lower", args.lower).with("totals", args.totals))?;
    all.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    let customers = std::mem::take(&mut all.customers);
    if args.write {
        write(&config, &client, all.based_on, &customers)?;
    }
    if args.csv {
        all.left_out
            .iter()
            .for_each(|row| eprintln!("a flood is left out of {} {}", row.customer, row.prefix));
        return output::line(customers.trim_end());
    }
    if args.cluster.json {
        let mut answer = json!(all);
        answer["flooded"] = all.left_out.iter().map(|row| json!(row.prefix)).collect();
        answer.as_object_mut().map(|fields| fields.remove("customers"));
        return output::json(&answer);
    }
    print(&all)?;
    output::line(match (all.rows_changed, args.write) {
        (0, _) => "Every row keeps its limits.".into(),
        (rows, false) => {
            format!("{rows} row(s) would get new or newly chosen limits; --write puts them in the file.")
        }
        (rows, true) => format!(
            "Wrote the limits of {rows} row(s) to {}. `floodwall preview` tries them, and `floodwall reload` applies them.",
            config.customers_path().display()
        ),
    })
}

/// The proposals are made from the plan in force, so they replace only a file that holds nothing else.
fn write(config: &Config, client: &Client, based_on: u64, customers: &str) -> Result<()> {
    let (version, _turn) = plan::pull(config, client)?;
    ensure!(version == based_on, "plan {version} was committed meanwhile; run this again");
    let own = config.customers_source()?.text;
    if own != customers && own != plan::files(client, Some(version))?.customers {
        let copy = config.set_customers_aside()?;
        eprintln!("warning: the file's edits that are not in force are set aside in {}", copy.display());
    }
    Ok(config.write_customers(customers)?)
}

fn print(all: &Suggestions) -> Result<()> {
    let mut table = Table::new(&["CUSTOMER", "PREFIX", "LEVEL", "SUSTAINED", "LIMIT", "PROPOSED"]);
    for it in &all.proposals {
        let [limit, proposed] = [it.limit, it.proposed].map(|limit| units::limit(limit.into()));
        let (level, sustained) = (units::name(it.level), units::traffic(it.sustained));
        let prefix =
            if it.level == floodwall_model::Level::Customer { "*".into() } else { it.prefix.to_string() };
        table.row([it.customer.clone(), prefix, level, sustained, limit, proposed]);
    }
    print_part(&table, "Limits that change", all.proposals.len(), all.proposals_total)?;
    let mut table = Table::new(&["CUSTOMER", "PREFIX", "AROUND", "PEAK", "SUSTAINED"]);
    for it in &all.left_out {
        let (peak, sustained) = (
            units::bounded(Some(it.peak), it.peak_complete, units::traffic),
            it.sustained.map_or("not learned".into(), units::traffic),
        );
        table.row([
            it.customer.clone(),
            it.prefix.to_string(),
            units::moment(Time::start_of(it.at)),
            peak,
            sustained,
        ]);
    }
    print_part(&table, "Floods that were not learned from", all.left_out.len(), all.left_out_total)
}

/// Prints a table that holds the first lines of so many, unless there are none.
pub(crate) fn print_part(table: &Table, title: &str, shown: usize, total: usize) -> Result<()> {
    if total == 0 {
        return Ok(());
    }
    let part = if shown < total { format!(" ({shown} of {total}; -n 0 shows all)") } else { String::new() };
    output::line(format!("{title}{part}:"))?;
    table.print()?;
    output::line("")
}
