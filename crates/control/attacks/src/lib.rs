//! The lasting record of each attack: its curve by the second, its totals, its vectors and its edges.
//!
//! A curve is too much for the Raft log, and no block may wait for one. Every controller already hears all readings
//! and drop reports, so each keeps a file of its own and agrees with nobody. Every figure in a record can only grow
//! with more news. Two records of one attack therefore merge by taking the larger of each figure, in any order and any
//! number of times. That one operation saves new seconds, joins the controllers' answers, and refills a lost disk.
//!
//! [`recorder`] turns messages into records, [`windows`] says which windows it reads, [`store`] keeps the records,
//! [`peers`] asks the other controllers, [`upkeep`] copies what is lacking and deletes what is old, [`salvage`] reads a
//! damaged file, [`watch`] knows when anyone was recording, and [`run`] drives them.

mod curve;
mod driver;
mod limits;
mod open;
mod packing;
mod peers;
mod record;
mod recorder;
mod salvage;
mod search;
mod store;
#[cfg(test)]
mod tests;
mod upkeep;
mod watch;
mod windows;

pub use curve::{Curve, CurveSecond, Figure, Steps};
pub use driver::{Sources, run};
pub use limits::TargetLimits;
pub use peers::{Attacks, Merged, Unanswered};
pub use record::{AtEdge, Head, Record, Search, Totals};
pub use recorder::{Attack, Owner, Present};
pub use search::{is_found_by, network_in};
pub use watch::Unwatched;
pub use windows::WindowCounts;
