//! Which plan a folder's files were edited from. The cluster takes them only while that plan is in force.

use crate::replace::{PUBLIC, replace_file};
use crate::{Config, Error, Source};

pub(crate) const BASE_FILE: &str = "based-on";

impl Config {
    /// The digest of the last plan that had this folder's files. `None` if only the first plan can have had them.
    pub fn base(&self) -> Result<Option<u64>, Error> {
        let path = self.dir.join(BASE_FILE);
        let Some(source) = path.exists().then(|| Source::read(&path)).transpose()? else { return Ok(None) };
        // A damaged file matches no plan, so the folder counts as stale and its controller still starts.
        Ok(Some(u64::from_str_radix(source.text.trim(), 16).unwrap_or_default()))
    }

    pub fn set_base(&self, digest: u64) -> Result<(), Error> {
        replace_file(&self.dir.join(BASE_FILE), &format!("{digest:016x}\n"), PUBLIC)
    }
}
