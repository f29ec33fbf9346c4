//! One shard's merged windows, and the detection of floods in them.
//!
//! Two million hosts cannot each have a sliding window, and almost none needs one. So merging only appends
//! each entry to its window's log (`log`) and takes its weight off the room that the host, the subnet and the
//! row have left under their limits (`live`). When some room runs out and coarse sums cannot renew it (`watch`),
//! the logs are read and the target is judged exactly (`judge`), which also says how much room there really is.
//! Rooms decide only when to look: every verdict is a function of the logs alone.

mod batch;
mod compact;
mod hosts;
mod judge;
mod live;
mod log;
mod own;
mod packed;
mod profile;
mod reading;
mod room;
mod traffic;
mod vectors;
mod view;
mod watch;

pub use reading::Seen;
pub use traffic::Traffic;
