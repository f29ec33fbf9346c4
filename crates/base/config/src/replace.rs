//! Writes a file so that a full disk or a power cut leaves either its old text or its new.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use crate::Error;

/// The permissions that a file may have. A new one takes them from its folder, and not from the caller's umask.
pub(crate) const PUBLIC: u32 = 0o666;
pub(crate) const PRIVATE: u32 = 0o600;

/// Writes a file that holds no secret. Under `sudo`, a new one still gets its folder's owner.
pub fn write_public(path: &Path, text: &str) -> Result<(), Error> {
    replace_file(path, text, PUBLIC)
}

/// A file with nothing to lose is not synced: a large cluster has thousands, and `init` can be run again.
pub(crate) fn replace_file(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let replace = || -> io::Result<()> {
        // A link stays, and the file that it leads to is replaced.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let draft = path.with_added_extension("new");
        let is_precious = match fs::read(&path) {
            Ok(old) if old == text.as_bytes() => return Ok(()),
            old => old.is_ok(),
        };
        // A draft that was left behind would keep its own mode.
        _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(PRIVATE).open(&draft)?;
        let (like, mode) = match fs::metadata(&path) {
            // An operator may have let the nodes' group, and nobody else, read a secret.
            Ok(old) if old.mode() & 0o007 == 0 => (old, mode | 0o040),
            Ok(old) => (old, mode),
            Err(_) => (fs::metadata(path.parent().unwrap_or(&path))?, mode & 0o664),
        };
        // Under `sudo` the nodes' own user could not read it otherwise. Only root can give a file away.
        _ = fchown(&file, Some(like.uid()), Some(like.gid()))
            .or_else(|_| fchown(&file, None, Some(like.gid())));
        file.set_permissions(Permissions::from_mode(mode & like.mode()))?;
        file.write_all(text.as_bytes())?;
        if is_precious {
            file.sync_all()?;
        }
        fs::rename(draft, &path)?;
        path.parent().filter(|_| is_precious).map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    replace().map_err(|error| Error::in_file(path, error))
}
