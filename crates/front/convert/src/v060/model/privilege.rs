//! What the holder of an API token may do.

use serde::{Deserialize, Serialize};

/// A token's role. Each allows everything that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Privilege {
    /// Reads, and changes nothing.
    Viewer,
    /// Blocks, withdraws and pauses.
    Responder,
    /// Changes plans and tokens.
    Admin,
}

impl Privilege {
    pub(crate) const fn name(self) -> &'static str {
        ["viewer", "responder", "admin"][self as usize]
    }
}
