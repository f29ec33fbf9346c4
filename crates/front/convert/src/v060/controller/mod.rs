mod access;
mod audit;
mod drains;
pub(crate) mod files;
pub(crate) mod generation;
mod plans;
mod state;
mod tenure;

pub(crate) use access::{Access, Deed, Denial, FolderTokens, Token};
pub(crate) use drains::Drains;
pub(crate) use files::Route;
pub(crate) use plans::{Registry, Revision};
pub(crate) use state::State;
