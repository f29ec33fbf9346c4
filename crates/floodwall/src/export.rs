//! `floodwall export`: a range of saved minutes, as CSV or JSON Lines on standard output.

use std::io::{BufWriter, IsTerminal, Write, stderr, stdout};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use floodwall_api::traffic::{Report, Row};
use floodwall_config::{Config, as_text_cell};
use floodwall_model::{Epoch, Time};
use serde::Serialize;

use crate::client::Client;
use crate::output::Exit;
use crate::top::Filters;
use crate::units::{self, moment};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder
    dir: PathBuf,
    /// The first minute: a Unix second, a time such as 2027-01-05T12:00Z, or how long ago (90m, 7d)
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = units::parse_moment)]
    from: Epoch,
    /// Where to stop; a minute that starts here is left out
    #[arg(long, value_name = "TIME", default_value = "now", value_parser = units::parse_moment)]
    to: Epoch,
    #[command(flatten)]
    filters: Filters,
    /// The most rows of each minute, or 0 for all
    #[arg(long, short = 'n', value_name = "N", default_value_t = 0)]
    limit: usize,
    /// Print JSON Lines, in place of CSV
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    epoch: Epoch,
    time: &'a str,
    status: &'a str,
    key: &'a str,
    records: u64,
    packets: u64,
    bytes: u64,
}

pub(crate) fn run(args: Args) -> Result<()> {
    ensure!(args.from < args.to, "--from must be before --to");
    let client = Client::new(&Config::load(&args.dir)?)?;
    let first = args.from - args.from.rem_euclid(60);
    let (minutes, mut saved) = ((args.to - first + 59) / 60, 0);
    let (mut out, mut header_due) = (BufWriter::new(stdout().lock()), true);
    for (done, epoch) in (first..args.to).step_by(60).enumerate() {
        if stderr().is_terminal() && !stdout().is_terminal() {
            eprint!("\rminute {} of {minutes}\r", done + 1);
        }
        let report = match client.get::<Report>(args.filters.route(format!("minutes/{epoch}"), args.limit)) {
            Err(error) if matches!(error.downcast_ref(), Some(Exit::NotFound(_))) => continue,
            report => report
                .map_err(|error| error.context(format!("stopped at {}", moment(Time::start_of(epoch)))))?,
        };
        if report.saved == Some(true) {
            out.write_all(&lines(&report, args.json, &mut header_due)?)?;
            saved += 1;
        }
    }
    out.flush()?;
    ensure!(saved > 0, Exit::NotFound(format!("none of the {minutes} minutes is saved")));
    eprintln!(
        "Exported {saved} of {minutes} minutes{}.",
        if saved < minutes { "; the others are not saved" } else { "" }
    );
    Ok(())
}

fn lines(report: &Report, json: bool, header_due: &mut bool) -> Result<Vec<u8>> {
    let (time, status) = (&moment(Time::start_of(report.epoch)), &units::name(report.status));
    let lines = report.rows.iter().map(|&Row { ref key, records, packets, bytes, .. }| Line {
        epoch: report.epoch,
        time,
        status,
        key,
        records,
        packets,
        bytes,
    });
    if json {
        return lines
            .map(|line| Ok(serde_json::to_string(&line)? + "\n"))
            .collect::<Result<String>>()
            .map(String::into_bytes);
    }
    let mut csv = csv::WriterBuilder::new().has_headers(*header_due).from_writer(Vec::new());
    for line in lines {
        csv.serialize(Line { key: &as_text_cell(line.key), ..line })?;
        *header_due = false;
    }
    Ok(csv.into_inner()?)
}
