//! Which plan a folder's files were edited from. The cluster takes them only while that plan is in force.

use std::path::{Path, PathBuf};

use toml_edit::value;

use crate::replace::{PUBLIC, replace_file};
use crate::{Config, Error, SourceFile};

const BASE_FILE: &str = "based-on";

impl Config {
    /// The digest of the last plan that had this folder's files. `None` if only the first plan can have had them.
    pub fn base(&self) -> Result<Option<u64>, Error> {
        let path = self.dir.join(BASE_FILE);
        let Some(source) = path.exists().then(|| SourceFile::read(&path)).transpose()? else {
            return Ok(None);
        };
        // A damaged file matches no plan, so the folder counts as stale and its controller still starts.
        Ok(Some(u64::from_str_radix(source.text.trim(), 16).unwrap_or_default()))
    }

    pub fn set_base(&self, digest: u64) -> Result<(), Error> {
        replace_file(&self.dir.join(BASE_FILE), &format!("{digest:016x}\n"), PUBLIC)
    }

    /// Replaces the folder's customer file.
    pub fn write_customers(&self, text: &str) -> Result<(), Error> {
        replace_file(&self.customers_path(), text, PUBLIC)
    }

    /// Copies the customer file to a new name beside it, and returns that.
    pub fn set_customers_aside(&self) -> Result<PathBuf, Error> {
        copy_aside(&self.customers_path())
    }

    /// Brings the folder up to the plan in force. `new` has that plan's configuration and customers, and `old` those
    /// of the plan that the folder is based on, if they are known.
    ///
    /// A file that only this folder has changed stays. One that has changed on both sides is replaced, and the
    /// folder's own version is kept beside it. Returns the paths of those.
    pub fn pull(
        &self,
        old: Option<[String; 2]>,
        new: [String; 2],
        digest: u64,
    ) -> Result<Vec<PathBuf>, Error> {
        // Each folder keeps its own hooks, so that no API token can make a controller run a program. It also keeps
        // the customer file under a name of its own.
        let own_hooks = self.document().remove("hook");
        let localize = |[config, customers]: [String; 2]| -> Result<_, Error> {
            let theirs = Self::parse(SourceFile { path: self.source.path.clone(), text: config })?;
            let mut document = theirs.document();
            if theirs.file.customers != self.file.customers {
                document["customers"] = value(self.file.customers.to_string_lossy().as_ref());
            }
            document.remove("hook");
            document.extend(own_hooks.clone().map(|hooks| ("hook", hooks)));
            Ok([document.to_string(), customers])
        };
        let (old, new) = (old.map(localize).transpose()?, localize(new)?);
        let own = localize([self.source.text.clone(), self.customers_source()?.text])?;
        let own = [self.source.path.clone(), self.customers_path()].into_iter().zip(own);
        let mut set_aside = Vec::new();
        for (index, ((path, own), new)) in own.zip(new).enumerate() {
            let old = old.as_ref().map(|old| &old[index]);
            if own == new || old == Some(&new) {
                continue;
            }
            if old != Some(&own) {
                set_aside.push(copy_aside(&path)?);
            }
            replace_file(&path, &new, PUBLIC)?;
        }
        self.set_base(digest).map(|()| set_aside)
    }

    /// This configuration with `alert_only` set, and nothing else changed. Nothing is written.
    pub fn with_alert_only(&self, alert_only: bool) -> Result<Self, Error> {
        let mut document = self.document();
        document["policy"]["alert_only"] = value(alert_only);
        Self::parse(SourceFile { path: self.source.path.clone(), text: document.to_string() })
    }
}

fn copy_aside(path: &Path) -> Result<PathBuf, Error> {
    let mut copies = (1..).map(|number| path.with_added_extension(format!("mine{number}")));
    let copy = copies.find(|copy| !copy.exists()).expect("there is always another number");
    std::fs::copy(path, &copy).map_err(|error| Error::in_file(&copy, error))?;
    Ok(copy)
}
