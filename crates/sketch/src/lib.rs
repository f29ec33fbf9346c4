//! Mergeable one-second sketches whose error bound is certain.

mod block;

pub use block::Block;
