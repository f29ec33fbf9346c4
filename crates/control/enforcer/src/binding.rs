//! Which edge an enforcer drives.
//!
//! Filters outlive the enforcer that installed them. If it turned to another device, no rule's end would reach the first
//! one, and floods would pass until the second one worked. So an enforcer stays with the first real device that answers
//! it, whatever its files say later. An edge is moved by adding one enforcer and retiring another.
//!
//! Its files may be from a stale bundle. So new settings for that device wait until the plan has their digest.

use floodwall_config::edge::Settings;

#[derive(Clone, Debug, Default)]
pub(crate) struct Binding {
    /// Those by which the edge is driven.
    pub(crate) settings: Settings,
    in_files: Settings,
    /// The plan in force gives this enforcer other settings than its files do.
    is_outdated: bool,
}

impl Binding {
    /// `saved` has the settings by which it last drove a real edge.
    pub(crate) fn new(saved: Option<Settings>, in_files: Settings) -> Self {
        Self { settings: saved.unwrap_or_else(|| in_files.clone()), in_files, is_outdated: false }
    }

    /// Takes the digest that the plan has for this enforcer's settings, if it has one.
    pub(crate) fn handle_plan(&mut self, digest: Option<u64>) {
        self.is_outdated = digest.is_some_and(|digest| digest != self.in_files.digest());
        if !self.is_outdated && self.in_files.device() == self.settings.device() {
            self.settings = self.in_files.clone();
        }
    }

    /// Whether it only simulates an edge that the plan sets up otherwise.
    pub(crate) fn is_stand_in(&self) -> bool {
        self.is_outdated && self.settings.device().is_none()
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        if self.is_outdated {
            let advice = "copy its newest bundle and restart it, or reload if the change is meant";
            return Some(format!("has another edge in its files than the plan in force gives it; {advice}"));
        }
        let device = self.settings.device().filter(|device| self.in_files.device() != Some(*device))?;
        let advice = "to move it, add an enforcer for the new edge and then retire this one";
        Some(format!("goes on driving {device}, though its files name another edge; {advice}"))
    }
}
