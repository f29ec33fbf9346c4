//! What an enforcer leaves for the program that takes its place in an upgrade.
//!
//! The committed set is on its disk. But the controllers stop at the same moment, so the newest filters are committed nowhere,
//! and their warrants are all that is left of them. An edge that drops a flood may hide it, so it cannot be proved again.

use std::sync::Arc;

use floodwall_model::{Filter, Time};
use serde::{Deserialize, Serialize};

use crate::provisional::Awaiting;

/// The name of its note. The next release reads it as JSON, so a change to these types must go on reading this form.
pub(crate) const NOTE: &str = "provisional";

#[derive(Serialize, Deserialize)]
pub(crate) struct Bequest {
    pub(crate) awaiting: Vec<Awaiting>,
    /// What the edge holds for their targets, and since when.
    pub(crate) installed: Vec<(Arc<Filter>, Time)>,
}
