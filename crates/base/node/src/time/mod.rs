//! True time: the median of the controllers' wall clocks.
//!
//! It is found in two steps. Each controller measures the other controllers' clocks and takes the median
//! ([`ControllerTime`]). Every other node measures what the controllers make of it and takes the median of that
//! ([`NodeTime`]). Were nodes to take the median of the raw clocks, one that started while a controller was
//! down would have two votes and no way to choose.
//!
//! Every offset here is a remote clock less the local monotonic clock, in microseconds.

mod controller;
mod offset;
mod other_node;
mod saved_errors;

pub(crate) use controller::ControllerTime;
pub(crate) use other_node::NodeTime;
pub(crate) use saved_errors::SavedErrors;

/// The two middle values, which are the same one if the count is odd.
fn middles(mut values: Vec<i64>) -> Option<(i64, i64)> {
    values.sort_unstable();
    Some((*values.get(values.len().checked_sub(1)? / 2)?, values[values.len() / 2]))
}
