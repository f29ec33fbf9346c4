//! What 0.6.0 made of the data of the releases before it.
//!
//! A log that 0.6.0 inherited can go on with its own commands, so what this code does must never change either.

pub(crate) mod enforcer;
mod hooks;
pub(crate) mod ledger;
pub(crate) mod log;
pub(crate) mod plan;
