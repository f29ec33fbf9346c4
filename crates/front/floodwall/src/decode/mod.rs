//! `floodwall decode`: the collector's decoder, run on a capture.

mod capture;
mod lines;
mod udp;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use floodwall_flow::{Datagram, Decoder, Skip};

use self::udp::Reassembler;

/// Prints the flow records in a capture of routers' export
#[derive(clap::Args)]
pub(crate) struct Args {
    /// A pcap or pcapng file, or - for standard input
    file: PathBuf,
    /// Print a JSON line for each record instead of a table
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let name = args.file.display();
    let input: Box<dyn Read> = match args.file.to_str() {
        Some("-") => Box::new(io::stdin().lock()),
        _ => Box::new(File::open(&args.file).with_context(|| format!("cannot open {name}"))?),
    };
    let mut printer = Printer::new(BufWriter::with_capacity(1 << 16, io::stdout().lock()), args.json);
    let mut reassembler = Reassembler::default();

    let result =
        capture::for_each_frame(input, |frame| match frame.and_then(|frame| reassembler.udp(frame)) {
            Ok(Some((source, payload))) => printer.datagram(source, payload),
            Ok(None) => Ok(()),
            Err(what) => {
                printer.note(None, what.to_owned(), 1);
                Ok(())
            }
        });
    printer.note(None, "datagrams that lack some of their IP fragments".into(), reassembler.incomplete());
    let result = printer.finish().map_err(anyhow::Error::from).and(result);
    match result {
        // The reader has had enough, as `head` does.
        Err(error)
            if error.downcast_ref().is_some_and(|io: &io::Error| io.kind() == io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result.with_context(|| format!("cannot decode {name}")),
    }
}

/// Decodes datagrams, prints their records, and tallies what was skipped.
struct Printer<W> {
    out: W,
    json: bool,
    decoder: Decoder,
    datagram: Datagram,
    records: u64,
    skipped: BTreeMap<(Option<IpAddr>, String), u64>,
}

impl<W: Write> Printer<W> {
    fn new(out: W, json: bool) -> Self {
        Self {
            out,
            json,
            decoder: Decoder::default(),
            datagram: Datagram::default(),
            records: 0,
            skipped: BTreeMap::new(),
        }
    }

    fn datagram(&mut self, source: SocketAddr, payload: &[u8]) -> io::Result<()> {
        if let Err(refused) = self.decoder.decode(source, payload, &mut self.datagram) {
            self.note(Some(source.ip()), format!("UDP datagrams that are {refused}"), 1);
            return Ok(());
        }
        let skips = self.datagram.skips;
        for (reason, count) in skips.iter() {
            self.note(Some(source.ip()), describe(reason).to_owned(), count.into());
        }
        self.datagram.records.retain(|record| record.is_routed());
        let reversed = self.datagram.records.extract_if(.., |record| record.is_reverse).count();
        let what = "the reverse halves of two-way flows, which a collector does count";
        self.note(Some(source.ip()), what.into(), reversed as u64);
        if self.json {
            lines::json(&mut self.out, &self.datagram)?;
        } else {
            lines::table(&mut self.out, &self.datagram, self.records == 0)?;
        }
        self.records += self.datagram.records.len() as u64;
        Ok(())
    }

    fn note(&mut self, exporter: Option<IpAddr>, what: String, count: u64) {
        if count > 0 {
            *self.skipped.entry((exporter, what)).or_default() += count;
        }
    }

    fn finish(mut self) -> io::Result<()> {
        self.out.flush()?;
        let mut stderr = io::stderr().lock();
        for ((exporter, what), count) in &self.skipped {
            match exporter {
                Some(exporter) => writeln!(stderr, "skipped from {exporter}: {what}: {count}")?,
                None => writeln!(stderr, "skipped: {what}: {count}")?,
            }
        }
        if self.records == 0 {
            writeln!(stderr, "no flow records found")?;
        }
        Ok(())
    }
}

fn describe(reason: Skip) -> &'static str {
    match reason {
        Skip::UnknownTemplate => "sets with an unknown template",
        Skip::Malformed => "malformed sets or samples",
        Skip::RefusedTemplate => "templates that cannot describe a record",
        Skip::NotIp => "records that are not of routed IP traffic",
        Skip::TotalsOnly => "the counters of records that have only running totals (printed as 0)",
        Skip::NoCounters => "the packet or byte count of records that lack it (printed as 0)",
        Skip::Event => "the counters of NAT and firewall events, which have none (printed as 0)",
        Skip::Unreadable => "records or samples whose IP destination cannot be found",
        Skip::NotAFlowSample => "sFlow counter samples, and others that are not flow samples",
    }
}
