//! As much of release 0.8.0's state machine as replays its logs. Each module is named after the crate that held that code.
//!
//! **What this code does must never change,** for the reason that [`crate::frozen`] gives. Its plans, filters and customer files are
//! still today's types, and `tests::v080` fails if one of those changes its bytes or what it makes of a log. Freeze it here then.

pub(crate) mod controller;
pub(crate) mod policy;
pub(crate) mod rules;
