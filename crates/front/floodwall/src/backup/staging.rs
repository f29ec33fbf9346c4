//! How a backup's databases reach their nodes.
//!
//! `restore` cannot reach the machines, and a node can write only its `data/`. So each node's part waits there as `NODE.backup`, in the
//! cluster's folder or in the bundle that is copied. The node brings it into its own folder as it starts in the restore's lineage. A
//! mark that goes with it names that lineage and lists the files, so that it is taken only whole, and only once.
//!
//! Only a log takes the place of another. Where there are two files of minutes or of attack records, one becomes an
//! [offer](floodwall_node::Offer), which the running node merges into the other.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwall_config::{BUNDLES, Config};
use floodwall_model::{Lineage, Role};
use floodwall_node::{ARCHIVE, OFFER};
use redb::backends::FileBackend;

use super::file::Reader;
use super::progress::Progress;
use super::{LOG, RECORDS};

const STAGED: &str = "backup";
const MARK: &str = "backup-for-";
/// The folder, inside a controller's own, with the files that a backup's log has replaced.
const ASIDE: &str = "before-";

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

/// Leaves each node's part where it will find it, and gives `heir` the records of controllers that are gone. Returns the folders.
pub(crate) fn stage(config: &Config, backup: &Reader, heir: &str, lineage: Lineage) -> Result<Vec<PathBuf>> {
    let mut staged = Vec::new();
    for node in config.nodes() {
        let (root, place) =
            (config.folder_for(node), Path::new("data").join(&node.name).with_added_extension(STAGED));
        drop(fs::remove_dir_all(root.join(&place)));
        let mut list = String::new();
        for (entry, (holder, name)) in backup.entries.iter().filter_map(|it| Some((it, it.database()?))) {
            let is_orphan =
                name == RECORDS && config.node(holder).ok().is_none_or(|it| it.role != Role::Controller);
            let file = match is_orphan {
                true if node.name == heir => format!("{name}{OFFER}-{holder}.redb"),
                false if node.name == holder => format!("{name}.redb"),
                _ => continue,
            };
            let progress = Progress::new(format!("Writing {name} for {}", node.name), entry.length);
            write(&root, &place.join(&file), 0o600, progress.watch(backup.bytes(entry)?))?;
            list += &format!("{file}\n");
        }
        if !list.is_empty() {
            write(&root, &place.join(format!("{MARK}{lineage}")), 0o600, list.as_bytes())?;
            staged.push(root.join(place));
        }
    }
    Ok(staged)
}

/// The parts of a backup that lie in a cluster's folder or its bundles.
pub(crate) fn waiting(dir: &Path) -> Vec<PathBuf> {
    let roots = entries(&dir.join(BUNDLES)).into_iter().chain([dir.into()]);
    let all = roots.flat_map(|root| entries(&root.join("data")));
    all.filter(|it| it.extension().is_some_and(|it| it == STAGED)).collect()
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
}

/// For a node that starts: takes the backup that waits for it, if one does.
///
/// Its folder may be a mount point, so that is never moved. The backup stays whole until the end, so a crash only repeats the work.
pub(crate) fn take_up(own: &Path, lineage: Lineage) -> Result<()> {
    let (staged, mark) = (own.with_added_extension(STAGED), format!("{MARK}{lineage}"));
    let is_running = File::open(own).is_ok_and(|folder| folder.try_lock().is_err());
    let Some(list) = fs::read_to_string(staged.join(&mark)).ok().filter(|_| !is_running) else {
        return Ok(());
    };
    if !own.join(&mark).exists() {
        let is_whole = list.lines().all(|name| staged.join(name).exists());
        ensure!(is_whole, "{} lacks some of its files; copy this host's bundle again", staged.display());
        let bring_all = || {
            DirBuilder::new().recursive(true).mode(0o700).create(own)?;
            if list.lines().any(|file| file == format!("{LOG}.redb")) {
                set_aside_all_but_records(own, lineage)?;
            }
            list.lines().try_for_each(|file| bring(&staged.join(file), own, lineage))?;
            File::open(own)?.sync_all()?;
            File::create(own.join(&mark))?;
            own.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
        };
        bring_all().with_context(|| format!("cannot take up {}", staged.display()))?;
    }
    Ok(fs::remove_dir_all(staged)?)
}

/// The first path that is free, of those that differ in the signs before their `ending`.
fn unused(folder: &Path, name: &str, ending: &str) -> PathBuf {
    let mut paths = (0..).map(|nth| folder.join(format!("{name}{}{ending}", "+".repeat(nth))));
    paths.find(|it| !it.exists()).expect("there is always a longer name")
}

fn set_aside_all_but_records(own: &Path, lineage: Lineage) -> io::Result<()> {
    let aside = unused(own, &format!("{ASIDE}{lineage}"), "");
    for path in entries(own) {
        let name = path.file_name().unwrap_or_default();
        if path.is_file() && !name.to_string_lossy().starts_with(RECORDS) {
            if fs::create_dir(&aside).is_ok() {
                tracing::warn!(
                    "going on from the backup; delete {} once the cluster serves",
                    aside.display()
                );
            }
            fs::rename(&path, aside.join(name))?;
        }
    }
    Ok(())
}

fn bring(from: &Path, own: &Path, lineage: Lineage) -> io::Result<()> {
    let name = from.file_stem().unwrap_or_default().to_string_lossy();
    let (mut to, offer) =
        (own.join(format!("{name}.redb")), unused(own, &format!("{name}{OFFER}-{lineage}"), ".redb"));
    let identity = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino()));
    match identity(&to) {
        // An earlier try has linked it.
        Ok(held) if held == identity(from)? => return Ok(()),
        Ok(_) if name == ARCHIVE && is_better_base(&to, from) => to = offer,
        Ok(_) => fs::rename(&to, offer)?,
        Err(_) => {}
    }
    fs::hard_link(from, &to).or_else(|_| {
        let draft = own.join("backup.new");
        fs::copy(from, &draft)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, &to)
    })
}

/// Whether it is less work to merge the backup's minutes into a replica's than the other way round. Either keeps them all.
fn is_better_base(own: &Path, backup: &Path) -> bool {
    let count = |path: &Path| {
        let file = FileBackend::new(File::open(path).ok()?);
        Some(super::saved_minutes(ARCHIVE, Box::new(file), None).ok()?.len())
    };
    count(own).is_some_and(|held| 2 * held >= count(backup).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(folder: &Path, files: &[(&str, &str)]) {
        fs::create_dir_all(folder).unwrap();
        files.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
    }

    fn offer(own: &Path, lineage: u64) {
        let (mark, text) = (format!("{MARK}{}", Lineage(lineage)), format!("backup {lineage}"));
        let files = [(&*mark, "raft.redb\nattacks.redb\n"), ("raft.redb", &text), ("attacks.redb", &text)];
        put(&own.with_added_extension(STAGED), &files);
    }

    /// The log, and every file of attack records.
    fn start(own: &Path, lineage: u64) -> (String, String) {
        take_up(own, Lineage(lineage)).unwrap();
        let is_records = |it: &&PathBuf| it.file_name().unwrap().to_str().unwrap().starts_with(RECORDS);
        let mut records = Vec::from_iter(entries(own).iter().filter(is_records).flat_map(fs::read_to_string));
        records.sort();
        (fs::read_to_string(own.join("raft.redb")).unwrap(), records.join(", "))
    }

    #[test]
    fn a_backup_is_taken_up_once_in_its_own_lineage_and_no_restore_loses_a_file_of_records() {
        let data = tempfile::tempdir().unwrap();
        let own = data.path().join("controller-0");
        put(&own, &[("raft.redb", "later"), ("attacks.redb", "later")]);
        offer(&own, 1);
        assert_eq!(start(&own, 0), ("later".into(), "later".into()));
        assert_eq!(start(&own, 1), ("backup 1".into(), "backup 1, later".into()));
        offer(&own, 2);
        assert_eq!(start(&own, 2), ("backup 2".into(), "backup 1, backup 2, later".into()));

        put(&own, &[("raft.redb", "in use")]);
        offer(&own, 2);
        assert_eq!(start(&own, 2), ("in use".into(), "backup 1, backup 2, later".into()));

        offer(&own, 3);
        fs::remove_file(data.path().join("controller-0.backup/attacks.redb")).unwrap();
        assert!(take_up(&own, Lineage(3)).is_err());
    }

    #[test]
    fn a_crash_before_the_mark_repeats_the_work_and_loses_nothing() {
        let data = tempfile::tempdir().unwrap();
        let own = data.path().join("controller-0");
        put(&own, &[("raft.redb", "later"), ("attacks.redb", "later")]);
        offer(&own, 1);
        set_aside_all_but_records(&own, Lineage(1)).unwrap();
        for file in ["raft.redb", "attacks.redb"] {
            bring(&own.with_added_extension(STAGED).join(file), &own, Lineage(1)).unwrap();
        }
        assert_eq!(start(&own, 1), ("backup 1".into(), "backup 1, later".into()));
    }
}
