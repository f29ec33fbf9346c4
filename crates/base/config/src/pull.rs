//! Brings a folder's files up to the plan in force.

use std::path::{Path, PathBuf};

use toml_edit::value;

use crate::pulled::{Kind, Pulled};
use crate::replace::{PUBLIC, replace_file};
use crate::{Config, Error, SourceFile};

/// The configurations and customers of the plans around the one that a folder is based on, each list oldest first.
#[derive(Default)]
pub struct History {
    /// Those from the folder's last pull on. It has made the changes between them itself.
    pub before: Vec<[String; 2]>,
    pub base: Option<[String; 2]>,
    /// Those after it, without the plan in force.
    pub after: Vec<[String; 2]>,
    /// Even a file that only this folder has changed is replaced, and kept beside it.
    pub sets_edits_aside: bool,
}

impl Config {
    /// Replaces the folder's customer file.
    pub fn write_customers(&self, text: &str) -> Result<(), Error> {
        replace_file(&self.customers_path(), text, PUBLIC)
    }

    /// Copies the customer file to a new name beside it, and returns that.
    pub fn set_customers_aside(&self) -> Result<PathBuf, Error> {
        copy_aside(&self.customers_path())
    }

    /// Brings the folder up to the plan in force. `new` has that plan's configuration and customers.
    ///
    /// A file that only this folder has changed stays. An older copy, or one that has changed on both sides, is replaced, and the
    /// folder's own version is kept beside it. Returns the paths of those. The caller has the [`Turn`](crate::Turn).
    pub fn pull(
        &mut self,
        History { before: earlier, base: old, after, sets_edits_aside }: History,
        new: [String; 2],
        digest: u64,
    ) -> Result<Vec<PathBuf>, Error> {
        // Each folder keeps its own hooks, so that no API token can make a controller run a program. It also keeps
        // the customer file under a name of its own.
        let own_hooks = self.document().remove("hook");
        let parse = |text| Self::parse(SourceFile { path: self.source.path.clone(), text });
        let (theirs, before) =
            (parse(new[0].clone())?, old.as_ref().map(|old| parse(old[0].clone())).transpose()?);
        if before.is_none_or(|before| before.hooks() != theirs.hooks()) {
            self.offer_hooks(&theirs)?;
        }
        let localize = |[config, customers]: [String; 2]| -> Result<_, Error> {
            let theirs = parse(config)?;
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
        let (mut set_aside, mut pulled) = (Vec::new(), Pulled::read(&self.dir));
        pulled.last = Some(format!("{digest:016x}"));
        for (kind, ((path, own), new)) in Kind::BOTH.into_iter().zip(own.zip(new)) {
            let old = old.as_ref().map(|old| &old[kind as usize]);
            let stays = own != new && old == Some(&new) && pulled.missed_by(kind, &own).is_none();
            let edited = Vec::from_iter(earlier.iter().map(|files| &files[kind as usize]).chain(old));
            edited.windows(2).for_each(|pair| pulled.note_own(kind, pair[0], pair[1]));
            if own != new || old == Some(&new) {
                let mut previous = old.unwrap_or(&own);
                for next in after.iter().map(|files| &files[kind as usize]).chain([&new]) {
                    if next != previous {
                        pulled.note(kind, previous, next);
                        pulled.forget_undone(kind, next, &self.dir)?;
                    }
                    previous = next;
                }
            }
            pulled.write(&self.dir)?;
            if stays && !sets_edits_aside {
                continue;
            }
            if kind == Kind::Config {
                self.forget_keys_in_force();
            }
            pulled.forget_undone(kind, &new, &self.dir)?;
            if own == new {
                continue;
            }
            if old != Some(&own) {
                set_aside.push(copy_aside(&path)?);
            }
            replace_file(&path, &new, PUBLIC)?;
        }
        self.move_base(digest)?;
        *self = Self::load(&self.dir)?;
        Ok(set_aside)
    }

    /// Fails while the folder lacks a change to the hooks that a pull has brought, which its files would undo.
    pub fn check_hooks(&self) -> Result<(), Error> {
        let path = self.offer_path();
        if !path.exists() {
            return Ok(());
        }
        if SourceFile::read(&path)?.toml::<toml::Table>()?.remove("hook") == self.hooks() {
            _ = std::fs::remove_file(path);
            return Ok(());
        }
        let cause = "somebody has changed the hooks to these. A hook can run a program, so a pull does not take them. \
                     Put them in floodwall.toml in place of its own, or delete this file to undo that change";
        Err(Error::in_file(&path, cause))
    }

    fn offer_hooks(&self, theirs: &Self) -> Result<(), Error> {
        if theirs.hooks() == self.hooks() {
            _ = std::fs::remove_file(self.offer_path());
            return Ok(());
        }
        let mut hooks = toml_edit::DocumentMut::new();
        hooks.extend(theirs.document().remove("hook").map(|hooks| ("hook", hooks)));
        replace_file(&self.offer_path(), &format!("# The hooks of the plan in force.\n{hooks}"), PUBLIC)
    }

    fn hooks(&self) -> Option<toml::Value> {
        self.source.toml::<toml::Table>().ok()?.remove("hook")
    }

    fn offer_path(&self) -> PathBuf {
        self.dir.join("hooks-in-force.toml")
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
