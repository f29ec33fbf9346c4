//! `floodwall export`: a range of saved minutes, as CSV or JSON Lines on standard output.
//!
//! One customer's lines, and lines by protocol, come from the archive's index a month at a time. Any other breakdown
//! needs each minute whole.

use std::io::{BufWriter, IsTerminal, Write, stderr, stdout};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use floodwall_api::routes::history::{Interval, SavedMinutes, Usage};
use floodwall_api::traffic::{Report, Row};
use floodwall_config::{Config, as_text_cell};
use floodwall_model::{Epoch, Time};
use jiff::SignedDuration;
use serde::Serialize;

use crate::client::{Client, Route};
use crate::output::{self, Exit};
use crate::top::Filters;
use crate::units::{self, moment};

/// The most time that one request for a series spans: a month of single minutes.
const PIECE_SECONDS: i64 = 31 * 86_400;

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
    /// A line for so long a time, such as 5m or 1h, in place of each minute; needs --by protocol or --customer
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = units::parse_duration)]
    step: SignedDuration,
    /// Print only the range's 95th percentile, mean, busiest minute and volume
    #[arg(long, conflicts_with_all = ["step", "limit"])]
    summary: bool,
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
    /// With `--step`, the seconds that the line's saved minutes span.
    #[serde(skip_serializing_if = "Option::is_none")]
    seconds: Option<i64>,
    /// False if the counts are upper bounds, as a light address's are.
    exact: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    ensure!(args.from < args.to, "--from must be before --to");
    let step = args.step.as_secs();
    ensure!(
        (60..=PIECE_SECONDS).contains(&step) && step % 60 == 0,
        "--step must be whole minutes, up to 31 days"
    );
    let client = Client::new(&Config::load(&args.dir)?)?;
    let first = args.from - args.from.rem_euclid(60);
    let minutes = (args.to - first + 59) / 60;
    let none_saved = || Exit::NotFound(format!("none of the {minutes} minutes is saved"));
    let series = |from: Epoch, to: Epoch, step| -> Result<SavedMinutes> {
        let route = Route::new("series/minutes").with("from", from).with("to", to).with("step", step);
        client
            .get(args.filters.narrow(route))
            .with_context(|| format!("stopped at {}", moment(Time::start_of(from))))
    };
    if args.summary {
        let SavedMinutes { summary, note, network, .. } = series(first, args.to, PIECE_SECONDS)?;
        ensure!(
            network == args.filters.within,
            "summaries are of whole rows; ask for --within {}",
            output::or_dash(network)
        );
        note.iter().for_each(|note| eprintln!("{note}"));
        crate::attacks::check_customer(
            &client,
            args.filters.customer.as_ref().filter(|_| summary.is_none()),
        )?;
        let usage = summary.ok_or_else(none_saved)?;
        return if args.json { output::json(&usage) } else { output::line(in_words(&usage)) };
    }

    let (mut out, mut header_due, mut saved) = (BufWriter::new(stdout().lock()), true, 0);
    let (mut blind, mut uncounted) = (0, 0);
    let mut write = |epoch, status: String, seconds, rows: &[Row]| -> Result<()> {
        let is_partial = status != "complete";
        // With no line, it would read as an idle minute does.
        if is_partial && rows.is_empty() {
            blind += seconds / 60;
            return Ok(());
        }
        saved += seconds / 60;
        let rows = &rows[..if args.limit == 0 { rows.len() } else { rows.len().min(args.limit) }];
        let period = (epoch, status, (step > 60).then_some(seconds));
        Ok(out.write_all(&lines(period, rows, args.json, &mut header_due)?)?)
    };
    let (mut is_indexed, mut has_note) = (false, false);
    for Range { start: from, end: to } in pieces(first..args.to, step) {
        let customer = args.filters.customer.as_ref().filter(|_| args.filters.by == "customer");
        let history = if args.filters.by == "protocol" || customer.is_some() {
            Some(series(from, to, step)?)
        } else {
            None
        };
        if let Some(history) = history.filter(|history| history.network == args.filters.within) {
            is_indexed = true;
            has_note |= history.note.is_some();
            for Interval { epoch, status, seconds, count, rows, .. } in history.points {
                let (Some(status), Some(count), Some(mut rows)) = (status, count, rows) else { continue };
                rows.sort_by_key(|row| std::cmp::Reverse(row.packets));
                if let Some(name) = customer.filter(|_| !rows.is_empty()) {
                    rows = vec![Row::from((name.clone(), count))];
                }
                write(epoch, units::name(status), seconds, &rows)?;
            }
            continue;
        }
        ensure!(step == 60, "--step needs --by protocol for whole rows, or --customer with --by customer");
        let all: SavedMinutes = client.get(Route::new("series/minutes").with("from", from).with("to", to))?;
        for epoch in all.points.iter().filter(|point| point.status.is_some()).map(|point| point.epoch) {
            if stderr().is_terminal() && !stdout().is_terminal() {
                eprint!("\rminute {} of {minutes}\r", (epoch - first) / 60 + 1);
            }
            let report = match client
                .get::<Report>(args.filters.route(format!("minutes/{epoch}"), args.limit))
            {
                Err(error) if matches!(error.downcast_ref(), Some(Exit::NotFound(_))) => continue,
                report => report.with_context(|| format!("stopped at {}", moment(Time::start_of(epoch))))?,
            };
            if report.uncounted.is_some() {
                uncounted += 1;
            } else if report.saved == Some(true) {
                write(epoch, units::name(report.present_status()), 60, &report.rows)?;
            }
        }
    }
    out.flush()?;
    // Minutes that are saved, and are gaps for this customer, come with a note.
    ensure!(saved + blind + uncounted > 0 || has_note, none_saved());
    let left_out = [
        (blind > 0).then(|| format!("; {blind} partial with nothing counted")),
        (uncounted > 0)
            .then(|| format!("; {uncounted} in which it is not known to have been in the customer file")),
        (saved + blind + uncounted < minutes).then(|| "; the others are not saved".into()),
    ];
    eprintln!("Exported {saved} of {minutes} minutes{}.", String::from_iter(left_out.into_iter().flatten()));
    if is_indexed {
        let to = args.to.min(first + PIECE_SECONDS);
        let SavedMinutes { summary, note, .. } = series(first, to, PIECE_SECONDS)?;
        let usage = summary.as_ref().filter(|_| to == args.to).map(in_words);
        note.into_iter().chain(usage).for_each(|remark| eprintln!("{remark}"));
    }
    Ok(())
}

/// The ranges to ask for. Steps start at multiples of their length, so the first and the last may be short.
fn pieces(epochs: Range<Epoch>, step: i64) -> impl Iterator<Item = Range<Epoch>> {
    let piece = PIECE_SECONDS - PIECE_SECONDS % step;
    let aligned = epochs.end.min(epochs.start + (-epochs.start).rem_euclid(step));
    let rest =
        (aligned..epochs.end).step_by(piece as usize).map(move |from| from..epochs.end.min(from + piece));
    std::iter::once(epochs.start..aligned).chain(rest).filter(|piece| !piece.is_empty())
}

fn in_words(usage: &Usage) -> String {
    let Usage { minutes, saved_minutes, partial_minutes, .. } = *usage;
    let mark = |has_all| match (has_all, usage.exact) {
        (true, true) => "",
        (true, false) => "≤ ",
        (false, true) => "≥ ",
        (false, false) => "≈ ",
    };
    let rate = |volume| format!("{}{}", mark(partial_minutes == 0), units::traffic(volume));
    format!(
        "95th percentile  {}\nMean             {}\nBusiest minute   {}\nVolume           {}{}\n\
         {saved_minutes} of {minutes} minutes are saved, and {partial_minutes} of those are partial.",
        rate(usage.percentile_95),
        rate(usage.mean),
        rate(usage.peak),
        mark(partial_minutes == 0 && saved_minutes == minutes),
        units::amount(usage.total.volume()),
    )
}

fn lines(
    (epoch, status, seconds): (Epoch, String, Option<i64>),
    rows: &[Row],
    json: bool,
    header_due: &mut bool,
) -> Result<Vec<u8>> {
    let (time, status) = (&moment(Time::start_of(epoch)), &status);
    let lines = rows.iter().map(|&Row { ref key, records, packets, bytes, exact, .. }| Line {
        epoch,
        time,
        status,
        key,
        records,
        packets,
        bytes,
        seconds,
        exact,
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

#[cfg(test)]
mod tests {
    use floodwall_model::Count;

    use super::*;

    #[test]
    fn an_upper_bound_is_marked_as_one() {
        let rows = [Row { exact: false, ..("tcp".to_owned(), Count::ZERO).into() }];
        let text =
            |json| String::from_utf8(lines((0, "complete".into(), None), &rows, json, &mut true).unwrap());
        assert!(text(true).unwrap().contains(r#""exact":false"#));
        assert!(
            text(false).unwrap().ends_with("bytes,exact\n0,1970-01-01T00:00:00Z,complete,tcp,0,0,0,false\n")
        );
    }

    #[test]
    fn a_step_takes_in_no_minute_before_the_range() {
        assert_eq!(Vec::from_iter(pieces(180..900, 300)), [180..300, 300..900]);
        assert_eq!(
            pieces(300..900, 300).chain(pieces(60..120, 300)).collect::<Vec<_>>(),
            [300..900, 60..120]
        );
    }
}
