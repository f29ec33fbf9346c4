//! What released versions left in the log and in snapshots.
//!
//! Their entries are applied exactly as they applied them. One controller may replay an entry that another has only
//! in a snapshot, and both must come to the same state.

#[cfg(test)]
mod tests;
pub(crate) mod v030;
pub(crate) mod v040;
