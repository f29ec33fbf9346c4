mod access;
mod audit;
mod drains;
mod files;
mod generation;
mod plans;
mod state;
mod tenure;

pub(crate) use access::{Access, Deed, Denial, Token};
pub(crate) use drains::Drains;
pub(crate) use files::Route;
pub(crate) use plans::{Registry, Revision};
pub(crate) use state::State;
