mod access;
mod audit;
mod drains;
mod plans;
mod repeats;
mod state;
mod tenure;
mod words;

pub(crate) use access::{Access, Deed, Denial};
pub(crate) use plans::{Registry, Revision};
pub(crate) use state::{Outcome, State};

use crate::v060::controller::{files, generation};
