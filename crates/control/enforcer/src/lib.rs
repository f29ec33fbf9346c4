//! The enforcer: keeps one edge in line with the rule set, and tells the controllers what it drops.
//!
//! `wanted` works out what the edge should hold and `installed` records what it does hold; neither does I/O.
//! `driver` joins them to the node and to the back end in `edge`.

mod bequest;
mod binding;
mod census;
mod counters;
mod courier;
mod driver;
mod edge;
mod handle;
mod installed;
mod kept;
mod listed;
mod listings;
mod meter;
mod metrics;
mod outgoing;
mod pollers;
mod provisional;
mod saver;
mod store;
mod wanted;

pub use driver::start;
pub use edge::bgp::feed::{Announcement, FeedError, Origin, Peers, read_feed};
pub use handle::{Handle, InstalledFilter};
