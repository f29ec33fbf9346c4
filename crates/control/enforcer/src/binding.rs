//! Which edge an enforcer drives.
//!
//! Filters outlive the enforcer that installed them. If it turned to another device, no rule's end would reach the first
//! one, and floods would pass until the second one worked. So an enforcer stays with the first real device that answers
//! it, whatever its files say later. An edge is moved by adding one enforcer and retiring another.

use floodwall_config::edge::Settings;
use serde::{Deserialize, Serialize};

/// What the files on an enforcer's machine say of its edge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeFiles {
    pub settings: Settings,
    /// The digest of the plan that they are based on.
    pub base: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub(crate) files: EdgeFiles,
    /// The files that it has followed before. To meet one of them again is to meet a stale bundle.
    superseded: Vec<EdgeFiles>,
}

impl Binding {
    /// Follows the files, or else says why not.
    pub(crate) fn follow(&mut self, files: EdgeFiles) -> Result<(), String> {
        const REMEMBERED: usize = 100;
        if let Some(device) = self.files.settings.device().filter(|_| files != self.files) {
            if files.settings.device() != Some(device) {
                return Err(format!(
                    "goes on driving {device}, though its files name another edge. If they are stale, copy its newest \
                     bundle and restart it. To move the edge, add an enforcer for the new one, and then retire this one"
                ));
            }
            if files.settings != self.files.settings && self.superseded.contains(&files) {
                return Err("has files that it had replaced, and keeps the newer settings of its edge. Reload if the \
                            change is meant, and then copy its newest bundle and restart it"
                    .into());
            }
            self.superseded.insert(0, self.files.clone());
            self.superseded.truncate(REMEMBERED);
        }
        self.files = files;
        Ok(())
    }
}
