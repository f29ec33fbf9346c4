//! Writes a file so that a full disk or a power cut leaves either its old text or its new.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use crate::Error;

pub(crate) const PUBLIC: u32 = 0o666;
pub(crate) const PRIVATE: u32 = 0o600;

/// A file with nothing to lose is not synced: a large cluster has thousands, and `init` can be run again.
pub(crate) fn replace_file(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let replace = || -> io::Result<()> {
        let (path, draft) = (std::path::absolute(path)?, path.with_added_extension("new"));
        let is_precious = match fs::read(&path) {
            Ok(old) if old == text.as_bytes() => return Ok(()),
            old => old.is_ok(),
        };
        // A draft that was left behind would keep its own mode.
        _ = fs::remove_file(&draft);
        let old = fs::metadata(&path).ok();
        let mode = old.as_ref().map_or(mode, |old| mode & old.mode());
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        // Under `sudo` the nodes' own user could not read it otherwise. Only root can give a file away.
        if let Some(like) = old.or_else(|| fs::metadata(path.parent()?).ok()) {
            _ = fchown(&file, Some(like.uid()), Some(like.gid()));
        }
        file.write_all(text.as_bytes())?;
        if is_precious {
            file.sync_all()?;
        }
        fs::rename(draft, &path)?;
        path.parent().filter(|_| is_precious).map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    replace().map_err(|error| Error::in_file(path, error))
}
