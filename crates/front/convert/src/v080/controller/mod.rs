mod access;
mod amendment;
mod audit;
mod dating;
mod drains;
mod files;
mod hearing;
mod holding;
mod orders;
mod plans;
mod repeats;
mod revisions;
mod state;
mod tenure;
mod uploads;

pub(crate) use access::{Deed, Denial};
pub(crate) use audit::Entry;
pub(crate) use plans::Registry;
pub(crate) use revisions::Touched;
pub(crate) use state::{Outcome, State};

pub(crate) use hearing::Hearing;
