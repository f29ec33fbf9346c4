//! `floodwall backup`: writes a running cluster's backup to one file, or checks such a file.

pub(crate) mod file;
mod folder;
pub(crate) mod progress;
pub(crate) mod staging;
mod take;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwall_api::routes::backup::OF_A_CONTROLLER;
use floodwall_config::{CONFIG_FILE, Config};
use floodwall_model::{Epoch, Time};
use floodwall_node::ARCHIVE;
use serde::Serialize;

use self::file::{Entry, Reader};
use self::progress::Progress;
use crate::{output, units};

const LOG: &str = OF_A_CONTROLLER[0];
const RECORDS: &str = OF_A_CONTROLLER[1];

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder that `init` wrote
    #[arg(required_unless_present = "verify")]
    dir: Option<PathBuf>,
    /// The file to write. It holds every key, and replaces an older one only once it is found sound
    #[arg(short, long, value_name = "FILE", required_unless_present = "verify")]
    output: Option<PathBuf>,
    /// Only check this backup, which needs no cluster
    #[arg(long, value_name = "FILE", conflicts_with = "output")]
    verify: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What a sound backup holds.
#[derive(Serialize)]
pub(crate) struct Contents {
    pub(crate) taken_at: Time,
    version: String,
    bytes: u64,
    /// The one whose rules, plans and audit log it has.
    pub(crate) controller: String,
    /// How many saved minutes it has from each of these replicas.
    minutes: BTreeMap<String, usize>,
}

pub(crate) fn run(Args { dir, output, verify, json }: Args) -> Result<()> {
    let (path, contents) = match (verify, dir.zip(output)) {
        (Some(path), _) => (path.clone(), open(&path)?.1),
        (None, Some((dir, path))) => (path.clone(), take::take(&Config::load(&dir)?, &path)?),
        (None, None) => unreachable!("clap requires one or the other"),
    };
    output::print(json, contents, |Contents { taken_at, version, bytes, controller, minutes }| {
        let (path, moment, size) = (path.display(), units::moment(taken_at), bytes as f64 / 1e6);
        output::line(format!(
            "{path} is a sound backup as of {moment}, of {size:.1} MB, by floodwall {version}."
        ))?;
        output::line(format!(
            "  the cluster's folder\n  rules, plans and audit log from {controller}, and attack records"
        ))?;
        minutes
            .iter()
            .try_for_each(|(replica, count)| output::line(format!("  {count} saved minutes from {replica}")))
    })
}

/// Fails unless the file is as it was written, and this program can read all of every database in it.
pub(crate) fn open(path: &Path) -> Result<(Reader, Contents)> {
    let open = || {
        let (backup, mut findings) = (Reader::new(File::open(path)?)?, Findings::default());
        backup.entries.iter().try_for_each(|entry| findings.examine(entry, backup.database(entry)?))?;
        findings.of(&backup).map(|contents| (backup, contents))
    };
    open().with_context(|| format!("cannot use {}", path.display()))
}

/// The databases of a backup that have been found sound.
#[derive(Default)]
struct Findings {
    controller: Option<String>,
    minutes: BTreeMap<String, usize>,
}

impl Findings {
    fn examine(&mut self, entry: &Entry, file: Box<dyn redb::StorageBackend>) -> Result<()> {
        let Some((node, name)) = entry.database() else { return Ok(()) };
        let starts = saved_minutes(name, file, Some(node)).context(entry.path.display().to_string())?;
        if name == ARCHIVE {
            self.minutes.insert(node.into(), starts.len());
        } else if name == LOG {
            self.controller = Some(node.into());
        }
        Ok(())
    }

    fn of(self, backup: &Reader) -> Result<Contents> {
        ensure!(
            backup.entries.iter().any(|entry| entry.path == Path::new(CONFIG_FILE)),
            "it has no {CONFIG_FILE}"
        );
        Ok(Contents {
            taken_at: backup.manifest.taken_at,
            version: backup.manifest.version.clone(),
            bytes: backup.entries.iter().map(|entry| entry.length).sum(),
            controller: self.controller.context("it has no controller's log")?,
            minutes: self.minutes,
        })
    }
}

/// Opens a database, and gives its minutes if it is an archive. Given the name of its node, it checks every page and every minute.
fn saved_minutes(name: &str, file: Box<dyn redb::StorageBackend>, node: Option<&str>) -> Result<Vec<Epoch>> {
    let database = floodwall_convert::examine(name, file, node.is_some())?.filter(|_| name == ARCHIVE);
    let Some(database) = database else { return Ok(Vec::new()) };
    let starts = floodwall_archive::saved_minutes(database.clone(), None)?;
    if let Some(replica) = node {
        let mut progress = Progress::new(format!("Reading the minutes of {replica}"), starts.len() as u64);
        floodwall_archive::saved_minutes(database, Some(&mut || progress.advance(1)))?;
    }
    Ok(starts)
}
