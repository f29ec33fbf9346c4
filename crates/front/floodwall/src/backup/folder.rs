//! The part of a cluster's folder that goes into a backup.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwall_config::{BUNDLES, Config};

use super::file;
use crate::client::Client;

const LEFT_OUT: [&str; 4] = ["data", "logs", BUNDLES, "lost+found"];
/// How the files of gzip, zstd, xz, bzip2, lz4, zip, age and OpenSSL begin. floodwall reads no such file.
const PACKED: [&[u8]; 8] = [
    b"\x1f\x8b",
    b"\x28\xb5\x2f\xfd",
    b"\xfd7zXZ",
    b"BZh9",
    b"\x04\x22\x4d\x18",
    b"PK\x03\x04",
    b"age-enc",
    b"Salted__",
];

/// A private copy of the folder, with the plan in force as its files. Any edits that were not reloaded lie beside those.
pub(super) struct Copy {
    folder: tempfile::TempDir,
    /// Why it lacks some files that the cluster can do without.
    pub(super) left_out: Vec<String>,
}

pub(super) fn copy(config: &Config, client: &Client) -> Result<Copy> {
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    let ((config, _turn), mut left_out) = (Config::load_to_change(config.dir())?, Vec::new());
    for path in files_in(config.dir(), Path::new(""))? {
        let (from, to) = (config.dir().join(&path), folder.path().join(&path));
        match File::open(&from) {
            Ok(file) if may_be_backup(&path, &file) => continue,
            // As after a command under `sudo`. The two files of the plan are read again below.
            Err(error) if error.kind() == ErrorKind::PermissionDenied && !path.starts_with("secrets") => {
                left_out.push(format!("{} cannot be read ({error})", from.display()));
                continue;
            }
            _ => {}
        }
        fs::create_dir_all(to.parent().context("a file has a folder")?)?;
        fs::copy(&from, to).with_context(|| format!("cannot copy {}", from.display()))?;
    }
    crate::plan::bring_up(&mut config.adopt_copy(folder.path())?, client, true)?;
    Ok(Copy { folder, left_out })
}

impl Copy {
    pub(super) fn path(&self) -> &Path {
        self.folder.path()
    }

    pub(super) fn files(&self) -> Result<Vec<PathBuf>> {
        files_in(self.path(), Path::new(""))
    }
}

/// Operators keep earlier ones in the folder, and compress or encrypt them.
fn may_be_backup(path: &Path, file: &File) -> bool {
    let mut head = [0; 8];
    let is_packed = file.read_at(&mut head, 0).is_ok() && PACKED.iter().any(|it| head.starts_with(it));
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_named_so = name.ends_with(".partial") || name.contains(".tar.");
    !path.starts_with("secrets") && (is_packed || is_named_so) || file::is_backup(file)
}

/// The files below `root/folder`, without the nodes' data and logs, and the bundles.
fn files_in(root: &Path, folder: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, whole) = (Vec::new(), root.join(folder));
    for entry in fs::read_dir(&whole).with_context(|| format!("cannot read {}", whole.display()))? {
        let path = folder.join(entry?.file_name());
        match root.join(&path) {
            _ if LEFT_OUT.iter().any(|it| path == Path::new(it)) => {}
            it if it.is_dir() => files.extend(files_in(root, &path)?),
            it if it.is_file() => files.push(path),
            _ => {}
        }
    }
    files.sort();
    Ok(files)
}
