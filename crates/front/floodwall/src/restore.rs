//! `floodwall restore`: declares that the whole cluster goes on from a backup.
//!
//! It changes only the folder. The nodes take the backup over when they start with the new bundles.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use floodwall_config::{CONFIG_FILE, Config};
use floodwall_model::Role;
use floodwall_node::ARCHIVE;

use crate::backup::file::Reader;
use crate::backup::{self, staging};
use crate::{client, output, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder. If it is lost, it is made again from the backup's file
    dir: PathBuf,
    /// A file that `floodwall backup` wrote, or the controller that will have a copy as its data folder [default: the one
    /// with the newest data, or the folder's files if none has any]
    #[arg(long, value_name = "FILE|CONTROLLER")]
    from: Option<String>,
}

pub(crate) fn run(Args { dir, mut from }: Args) -> Result<()> {
    let names_node = |name: &str| Config::load(&dir).is_ok_and(|config| config.node(name).is_ok());
    let file = from.take_if(|it| !names_node(it)).map(|path| backup::open(path.as_ref())).transpose()?;
    if let Some((file, contents)) = &file {
        from = Some(contents.controller.clone());
        if !dir.join(CONFIG_FILE).exists() {
            unpack_folder(file, &dir)?;
            output::line(format!("Made {} again from the backup.", dir.display()))?;
        }
    }
    let (config, _turn) = Config::load_to_change(&dir)?;
    if let (None, [waiting, ..]) = (&from, &staging::waiting(&dir)[..]) {
        bail!(
            "a backup waits in {}, and this would leave it unused; give --from FILE again, or delete every such folder",
            waiting.display()
        );
    }
    if let Some((file, _)) = &file {
        ensure!(
            config.secrets().declaration()?.cluster == file.manifest.cluster,
            "that is another cluster's backup"
        );
    }
    let agent = client::agent(&config, client::PROBE_TIMEOUT)?;
    let mut controllers = config.members().into_iter().filter(|node| node.role == Role::Controller);
    if let Some(serving) = controllers.find(|node| client::is_healthy(&agent, node)) {
        bail!(
            "{} is serving, and a restore replaces every key and token; stop the controllers first",
            serving.name
        );
    }
    let lineage = config.restore(from.as_deref())?;
    output::line(format!(
        "Began lineage {lineage}, with a new certificate authority, new keys and new tokens."
    ))?;
    if let Some(bundles) = config.refresh_bundles()? {
        output::line(format!("Copy the folders in {} to their hosts again.", bundles.display()))?;
    }
    output::line(match (&file, from) {
        (Some((file, contents)), _) => {
            for (node, _) in file.entries.iter().filter_map(|it| it.database()).filter(|it| it.1 == ARCHIVE && config.node(it.0).is_err()) {
                eprintln!("warning: this folder has no {node}, so its part of the backup is left out");
            }
            let staged = staging::stage(&config, file, &contents.controller, lineage)?;
            let places = String::from_iter(staged.iter().map(|it| format!("\n  {}", it.display())));
            let moment = units::moment(contents.taken_at);
            format!("The cluster goes on from {moment}, with no drains. Its nodes take these up as they start:{places}")
        }
        (None, Some(name)) => format!(
            "Move {name}'s data folder aside, and put its backup in its place. The cluster goes on from that, with no drains.\n\
             If the old folder has an attacks.redb, move that into the new one as attacks-newer.redb.\n\
             If an earlier try has done both, leave the folder as it is."
        ),
        (None, None) => "The cluster goes on from the newest data that any controller has, or from its files if none has any.".into(),
    })?;
    for hook in config.file.hooks.iter().filter(|hook| hook.bans()) {
        output::line(format!(
            "Remove the bans that the hook {:?} has made. It will be called for each restored rule.",
            hook.name
        ))?;
    }
    output::line(
        "Then restart every node, and add the named tokens again. The edges keep their filters meanwhile.",
    )
}

/// The configuration comes last, so that a folder which has it is whole.
fn unpack_folder(file: &Reader, dir: &Path) -> Result<()> {
    if fs::metadata(dir).is_err() {
        DirBuilder::new().recursive(true).mode(0o750).create(dir)?;
    }
    let mut entries = Vec::from_iter(file.entries.iter().filter(|it| !it.path.starts_with("data")));
    entries.sort_by_key(|it| it.path == Path::new(CONFIG_FILE));
    entries.into_iter().try_for_each(|it| staging::write(dir, &it.path, it.mode, file.bytes(it)?))
}
