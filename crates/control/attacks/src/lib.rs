//! The lasting record of each attack: its curve by the second, its totals, its vectors and its edges.
//!
//! A record is the saved account. A curve is too much for the Raft log, and no block may wait for one, so each controller
//! saves its own account in a file of its own and agrees with nobody. Two records of one attack merge by narrowing the
//! bounds of each second, in any order and any number of times. That one operation saves new seconds, joins the
//! controllers' answers, and refills a lost disk.
//!
//! [`recorder`] cuts the account into records by the ledger's attacks, [`reading`] judges a second by its limits, [`store`]
//! keeps the records, [`peers`] asks the other controllers, [`returning`] and [`upkeep`] copy what is lacking and delete what is old,
//! [`salvage`] reads a damaged file, [`watch`] knows when anyone was recording, and [`keep`] drives them.
//!
//! Where a flood comes from is small enough for the log, from which the hooks get it too. The leader's [`inquiries`] fetch
//! some samples of it, [`describing`] sums them up, the [`Atlas`] names their sources, and [`following`] says when
//! that is done again. [`Portraits`] describe any other traffic in the same way.

mod atlas;
mod copying;
mod curve;
mod describing;
mod driver;
mod following;
mod gist;
mod inquiries;
mod neighbours;
mod newer;
pub mod packing;
mod peers;
mod portraits;
mod reading;
mod record;
mod recorder;
mod retention;
mod returning;
mod room;
mod salvage;
mod search;
mod standing;
mod store;
mod survey;
#[cfg(test)]
mod tests;
mod totals;
mod upkeep;
mod watch;

pub use atlas::{Atlas, BadDatabase};
pub use curve::{Curve, CurveSecond, Steps};
pub use describing::LEAST_RISE;
pub use driver::{keep, start};
pub use gist::Gist;
pub use peers::{Attacks, Merged, Unanswered};
pub use portraits::{Drawing, Portraits};
pub use reading::Present;
pub use record::{AtEdge, Details, Head, Record};
pub use recorder::Tell;
pub use search::{Search, is_found_by, network_in};
pub use totals::Totals;
pub use watch::Unwatched;
