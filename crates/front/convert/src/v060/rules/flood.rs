//! The size of a flood.

/// A flood of this many times its limit is large. Crossings hold lower bounds, so ten times must pass.
pub(crate) const LARGE: f64 = 9.5;
