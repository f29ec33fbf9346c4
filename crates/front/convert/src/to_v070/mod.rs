//! The steps that lead to the types of 0.7.0. They never change.

pub(crate) mod attacks;
pub(crate) mod blocks;
pub(crate) mod collector;
pub(crate) mod enforcer;
mod head_060;
pub(crate) mod state;
