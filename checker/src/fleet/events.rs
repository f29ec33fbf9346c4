//! A machine's record: a JSON line for each event, written at once, so that a power cut loses only what follows it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::check::Kind;
use crate::record::{Answer, Change, Harm, Played};

#[derive(Serialize, Deserialize)]
pub(super) enum Event {
    /// A `play` began, for the first time or after a power cut. Its nodes have started.
    Playing {
        host: String,
        origin: i64,
        at: f64,
    },
    Observing {
        origin: i64,
    },
    /// The `play` for this host, or the observer, saw the run through.
    Finished {
        host: Option<String>,
    },
    Played(Played),
    Harmed {
        node: String,
        harm: Harm,
        how: String,
        at: f64,
    },
    Mended {
        node: String,
        at: f64,
    },
    /// A node that was started, or freed of a fault, took this long to serve.
    Returned(Range<f64>),
    /// A node's CPU seconds in a stretch of time, and its resident memory at the end.
    Usage {
        node: String,
        during: Range<f64>,
        cpu: f64,
        mib: f64,
    },
    Answer(Answer),
    Listing {
        node: String,
        change: Change,
    },
    Finding {
        kind: Kind,
        promise: String,
        evidence: String,
    },
}

pub(super) struct Writer(File);

impl Writer {
    pub(super) fn append(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder)?;
        Ok(Self(File::options().create(true).append(true).open(folder.join("record.jsonl"))?))
    }

    /// Ends the program if it cannot write, since a run with holes in its record shows nothing.
    pub(super) fn write(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("events are plain data");
        line.push(b'\n');
        if let Err(error) = (&self.0).write_all(&line) {
            eprintln!("cannot write the record: {error}");
            std::process::exit(1);
        }
    }

    pub(super) fn finding(&self, kind: Kind, promise: &str, evidence: String) {
        self.write(&Event::Finding { kind, promise: promise.into(), evidence });
    }
}

/// Reads a record, which may still be growing.
pub(super) fn read(path: &Path, mut take: impl FnMut(Event) -> Result<()>) -> Result<()> {
    let context = || format!("in {}", path.display());
    let (mut reader, mut line) = (BufReader::new(File::open(path).with_context(context)?), String::new());
    while reader.read_line(&mut line)? > 0 && line.ends_with('\n') {
        take(serde_json::from_str(&line).with_context(context)?).with_context(context)?;
        line.clear();
    }
    Ok(())
}
