//! `floodwall audit`: what operators have changed, under their tokens' names.

use anyhow::Result;
use floodwall_api::routes::access::Audit;
use floodwall_model::Epoch;

use crate::client::{Cluster, Route};
use crate::output::{self, Table};
use crate::units;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Only what this token did
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Only this action, such as block, withdraw, pause or reload
    #[arg(long)]
    action: Option<String>,
    /// Only entries that hold this text, overlap this address or network, or are on this customer's addresses
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Only from this time on: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    from: Option<Epoch>,
    /// Only before this time
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    to: Option<Epoch>,
    /// The most to show, or 0 for all
    #[arg(long, short = 'n', value_name = "N", default_value_t = 50)]
    limit: usize,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let route = Route::new("audit").maybe("by", args.by).maybe("action", args.action).maybe("q", args.search);
    let route = route.maybe("from", args.from).maybe("to", args.to).with("limit", args.limit);
    let audit: Audit = args.cluster.connect()?.get(route)?;
    if args.cluster.json {
        return output::json(&audit);
    }
    let mut table = Table::new(&["WHEN", "BY", "ACTION", "SUBJECT", "COMMENT"]);
    for entry in &audit.entries {
        let texts = [&entry.by, &entry.action, &entry.subject, &entry.comment].map(String::clone);
        table.row([units::moment(entry.at)].into_iter().chain(texts));
    }
    table.print()?;
    if audit.more { output::line("There are earlier entries; -n 0 shows them all.") } else { Ok(()) }
}
