//! How a backup's databases reach their nodes.
//!
//! `restore` cannot reach the machines, and a node can write only its `data/`. So each node's part waits there as `NODE.backup`, in the
//! cluster's folder or in the bundle that is copied. The node puts it in place as it starts in the restore's lineage. A mark that
//! goes with it names that lineage and lists the files, so that it is taken only whole, and only once.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwall_config::Config;
use floodwall_model::{Lineage, Role};
use floodwall_node::ARCHIVE;
use redb::backends::FileBackend;

use super::file::Reader;
use super::progress::Progress;

const MARK: &str = "backup-for-";
/// The attack records of the folder that a backup has replaced. They are merged before the controller is ready.
const NEWER: &str = "attacks-newer.redb";

/// Writes a file below `root`, and gives it and any new folder to the owner of that, as the nodes need under `sudo`.
pub(crate) fn write(root: &Path, path: &Path, mode: u32, mut bytes: impl Read) -> Result<()> {
    let (owner, whole) = (fs::metadata(root)?, root.join(path));
    let mut write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(whole.parent().unwrap_or(root))?;
        drop(fs::remove_file(&whole));
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&whole)?;
        io::copy(&mut bytes, &mut file)?;
        for made in path.ancestors().map(|it| root.join(it)) {
            _ = chown(&made, Some(owner.uid()), Some(owner.gid()));
            File::open(made)?.sync_all()?;
        }
        io::Result::Ok(())
    };
    write().with_context(|| format!("cannot write {}", whole.display()))
}

/// Leaves each node's part where it will find it. Returns the folders that hold them.
pub(crate) fn stage(config: &Config, backup: &Reader, lineage: Lineage) -> Result<Vec<PathBuf>> {
    let place = |name: &str| Path::new("data").join(name).with_added_extension("backup");
    let mut staged = Vec::new();
    for node in config.nodes() {
        let (root, place) = (config.folder_for(node), place(&node.name));
        drop(fs::remove_dir_all(root.join(&place)));
        let mut list = String::new();
        for entry in &backup.entries {
            let Some((_, name)) = entry.database().filter(|(holder, _)| *holder == node.name) else {
                continue;
            };
            let progress = Progress::new(format!("Writing {name} for {}", node.name), entry.length);
            write(&root, &place.join(format!("{name}.redb")), 0o600, progress.watch(backup.bytes(entry)?))?;
            list += &format!("{name}.redb\n");
        }
        if !list.is_empty() {
            write(&root, &place.join(format!("{MARK}{lineage}")), 0o600, list.as_bytes())?;
            staged.push(root.join(place));
        }
    }
    Ok(staged)
}

/// For a node that starts: takes the backup that waits for it, if one does. The folder that it replaces is kept beside it.
pub(crate) fn take_up(own: &Path, role: Role, lineage: Lineage) -> Result<()> {
    let (staged, mark) = (own.with_added_extension("backup"), format!("{MARK}{lineage}"));
    let is_running = File::open(own).is_ok_and(|folder| folder.try_lock().is_err());
    let Some(list) = fs::read_to_string(staged.join(&mark)).ok().filter(|_| !is_running) else {
        return Ok(());
    };
    if !own.join(&mark).exists() {
        let is_whole = list.lines().all(|name| staged.join(name).exists());
        ensure!(is_whole, "{} lacks some of its files; copy this host's bundle again", staged.display());
        if role == Role::Controller || lacks_most(own, &staged)? {
            return replace(own, &staged, lineage)
                .with_context(|| format!("cannot take up {}", staged.display()));
        }
        tracing::info!("this replica keeps its own minutes, and does not need the backup's");
        File::create(own.join(mark))?;
    }
    Ok(fs::remove_dir_all(staged)?)
}

/// Whether a replica has lost its minutes. One that has them also has newer ones, and has only let the oldest expire.
fn lacks_most(own: &Path, staged: &Path) -> Result<bool> {
    let minutes = |folder: &Path| {
        let file = FileBackend::new(File::open(folder.join(format!("{ARCHIVE}.redb")))?);
        super::saved_minutes(ARCHIVE, Box::new(file), None)
    };
    let Ok(held) = minutes(own) else { return Ok(true) };
    let offered = minutes(staged)?;
    Ok(2 * offered.iter().filter(|start| held.binary_search(start).is_err()).count() > offered.len())
}

/// Each step can be done again after a crash.
fn replace(own: &Path, staged: &Path, lineage: Lineage) -> io::Result<()> {
    if own.exists() {
        // An earlier try's backup is in place, and its controller never got as far as merging the newer records.
        let is_unmerged = is_restored(own) && own.join(NEWER).exists();
        let records = own.join(if is_unmerged { NEWER } else { "attacks.redb" });
        if records.exists() && !staged.join(NEWER).exists() {
            fs::hard_link(records, staged.join(NEWER))?;
            File::open(staged)?.sync_all()?;
        }
        let mut names =
            (0..).map(|nth| own.with_added_extension(format!("before-{lineage}{}", "+".repeat(nth))));
        let aside = names.find(|it| !it.exists()).expect("there is always a longer name");
        tracing::warn!("going on from the backup; delete {} once the cluster serves", aside.display());
        fs::rename(own, aside)?;
    }
    fs::rename(staged, own)?;
    own.parent().map_or(Ok(()), |data| File::open(data)?.sync_all())
}

fn is_restored(own: &Path) -> bool {
    fs::read_dir(own)
        .into_iter()
        .flatten()
        .flatten()
        .any(|it| it.file_name().to_string_lossy().starts_with(MARK))
}

/// For a controller that is ready, and so has merged any newer records.
pub(crate) fn tidy(own: &Path) {
    if is_restored(own) {
        drop(fs::remove_file(own.join(NEWER)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(folder: &Path, files: &[(&str, &str)]) {
        fs::create_dir_all(folder).unwrap();
        files.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
    }

    fn offer(own: &Path, lineage: u64) {
        let mark = (&*format!("{MARK}{}", Lineage(lineage)), "raft.redb\nattacks.redb\n");
        put(
            &own.with_added_extension("backup"),
            &[mark, ("raft.redb", "backup"), ("attacks.redb", "backup")],
        );
    }

    #[test]
    fn a_backup_is_taken_up_once_in_its_own_lineage_and_no_second_try_loses_the_newer_records() {
        let data = tempfile::tempdir().unwrap();
        let own = data.path().join("controller-0");
        let start = |lineage| {
            take_up(&own, Role::Controller, Lineage(lineage)).unwrap();
            ["raft.redb", NEWER].map(|name| fs::read_to_string(own.join(name)).unwrap_or_default())
        };
        put(&own, &[("raft.redb", "later"), ("attacks.redb", "later")]);
        offer(&own, 1);
        assert_eq!(start(0), ["later", ""]);
        assert_eq!(start(1), ["backup", "later"]);
        offer(&own, 2);
        assert_eq!(start(2), ["backup", "later"]);

        tidy(&own);
        put(&own, &[("raft.redb", "in use")]);
        offer(&own, 2);
        assert_eq!(start(2), ["in use", ""]);

        offer(&own, 3);
        fs::remove_file(data.path().join("controller-0.backup/attacks.redb")).unwrap();
        assert!(take_up(&own, Role::Controller, Lineage(3)).is_err());
    }
}
