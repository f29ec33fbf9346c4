//! What release 0.7.0 stored, and as much of its state machine as replays its logs. Each module is named after the crate
//! that held that code, and takes from [`crate::v060`] whatever had not changed.
//!
//! **What this code does must never change,** for the reason that [`crate::frozen`] gives. It uses no other crate of this workspace.

pub(crate) mod attacks;
pub(crate) mod controller;
pub(crate) mod model;
pub(crate) mod policy;
pub(crate) mod rules;
pub(crate) mod wire;
