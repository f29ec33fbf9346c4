//! The program that is installed on a node's machine.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwall_node::{ARCHIVE, Disk, OFFER};
use floodwall_process::Handover;
use floodwall_wire::upgrade::{Installed, Order, Release, Verdict};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::follow::Machine;
use super::trial::Question;

/// It goes on naming the running program after another has been installed in its place.
pub(crate) const RUNNING: &str = "/proc/self/exe";
const TRIAL_WITHIN: Duration = Duration::from_secs(240);
/// A collector that stops writes the counts and samples that it has in memory.
const HANDED_OVER_BYTES: u64 = 512 << 20;
/// What is passed on of a program's reasons.
const LONGEST_REASON: usize = 1000;

pub(crate) struct Program {
    pub(crate) path: PathBuf,
    pub(crate) handover: Arc<Handover>,
    pub(crate) dir: PathBuf,
    pub(crate) node: String,
    pub(crate) data_dir: PathBuf,
    pub(crate) disk: Disk,
}

/// `None` if there is no such file.
type Identity = Option<(u64, u64, u64, i64, i64)>;

fn identity(path: &Path) -> Identity {
    let file = fs::metadata(path).ok()?;
    Some((file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

impl Machine for Program {
    type File = Identity;

    fn new_file(&self) -> Option<Identity> {
        Some(identity(&self.path)).filter(|it| *it != identity(RUNNING.as_ref()))
    }

    async fn trial(&self) -> Verdict {
        let copies = self.data_dir.join("trial");
        let installed = self.examine(&copies).await;
        drop(self.disk.offload(move || fs::remove_dir_all(copies)).await);
        installed.map_err(|error| format!("{error:#}").chars().take(LONGEST_REASON).collect())
    }

    async fn save(&self, order: &Order) {
        let (data_dir, order) = (self.data_dir.clone(), order.clone());
        // A hung disk must not keep the node from changing with the others.
        let saving = self.disk.offload(move || floodwall_process::save_order(&data_dir, &order));
        if let Ok(Err(error)) = tokio::time::timeout(Duration::from_secs(1), saving).await {
            tracing::warn!(%error, "cannot note the upgrade in the data folder");
        }
    }
}

impl Program {
    async fn examine(&self, copies: &Path) -> Result<Installed> {
        let (path, is_new) = (self.path.clone(), self.new_file().is_some());
        let build = self.disk.offload(move || hash(&path)).await;
        let build = build.with_context(|| format!("cannot read {}", self.path.display()))?;
        let release = if is_new { self.ask(copies).await? } else { Release::own() };
        Ok(Installed { release, build, is_new })
    }

    async fn ask(&self, copies: &Path) -> Result<Release> {
        let (disk, from, to) = (self.disk.clone(), self.data_dir.clone(), copies.to_owned());
        let room = self.disk.free_bytes().await;
        let has_archive = self.disk.offload(move || copy(&disk, &from, &to, room)).await;
        let has_archive = has_archive.context("cannot copy its databases for the trial")?;
        let stamp = floodwall_convert::stamp_of(ARCHIVE).filter(|_| has_archive);
        let stamps = stamp.map(|stamp| (ARCHIVE.into(), stamp)).into_iter().collect();
        let question = Question {
            dir: self.dir.clone(),
            node: self.node.clone(),
            copies: copies.into(),
            stamps,
            listening: Some(self.handover.addresses()),
        };

        let (path, mut command) = (self.path.display(), Command::new(&self.path));
        command
            .arg("trial")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        let mut child = command.spawn().with_context(|| format!("cannot run {path}"))?;
        // A program that ends without reading has its own reasons.
        drop(child.stdin.take().expect("it is piped").write_all(&serde_json::to_vec(&question)?).await);
        let answer = tokio::time::timeout(TRIAL_WITHIN, child.wait_with_output()).await;
        let answer = answer.with_context(|| format!("{path} did not finish its trial"))??;
        let (status, why) = (answer.status, String::from_utf8_lossy(&answer.stderr));
        let why = Vec::from_iter(why.trim_start_matches("error: ").split_whitespace()).join(" ");
        let first_line = answer.stdout.split(|byte| *byte == b'\n').next().unwrap_or_default();
        let release: Option<Release> = serde_json::from_slice(first_line).ok();
        let release =
            release.with_context(|| format!("{path} is no release that can take over ({status}) {why}"))?;
        ensure!(status.success(), "{release} refuses its files ({status}): {why}");
        Ok(release)
    }
}

fn hash(path: &Path) -> io::Result<u64> {
    let (mut file, mut hasher) =
        (BufReader::with_capacity(1 << 18, File::open(path)?), xxhash_rust::xxh3::Xxh3::new());
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.update(bytes);
        let length = bytes.len();
        file.consume(length);
    }
    Ok(hasher.digest())
}

/// Copies every database but the archive, and says whether there is one. A conversion takes as much room again, and the node needs some.
fn copy(disk: &Disk, from: &Path, to: &Path, mut room: u64) -> io::Result<bool> {
    drop(fs::remove_dir_all(to));
    fs::create_dir(to)?;
    let names = floodwall_process::databases(from)?;
    if names.iter().any(|name| name == "collector") {
        room = room.checked_sub(HANDED_OVER_BYTES).ok_or(io::ErrorKind::StorageFull)?;
    }
    for name in names.iter().filter(|name| *name != ARCHIVE && !name.contains(OFFER)) {
        let (length, mut image) = disk.image(name)?;
        room = room.checked_sub(3 * length).ok_or(io::ErrorKind::StorageFull)?;
        io::copy(&mut image, &mut File::create(to.join(format!("{name}.redb")))?)?;
    }
    Ok(names.iter().any(|name| name == ARCHIVE))
}
