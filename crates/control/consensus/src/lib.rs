//! A state machine replicated among the controllers by Raft.
//!
//! openraft does the protocol. This crate gives it a log, a network and randomness from a node's
//! [`Env`](floodwall_node::Env), and adds what Raft assumes and a real disk does not give: that a member
//! never forgets. The `rejoin` module has that argument.
//!
//! Call [`Consensus::open`], poll the future that it returns, and pass every network event to
//! [`Consensus::handle_event`].

mod calls;
mod campaigns;
mod charter;
mod database;
mod descent;
mod driver;
mod inheritance;
mod link;
mod machine;
mod member;
mod network;
mod outlook;
mod rejoin;
mod store;
mod succession;
mod transfer;
mod turns;
mod types;
mod witness;

pub use calls::Calls;
pub use charter::Charter;
pub use driver::Stopped;
pub use inheritance::{inherit_snapshot, read_state};
pub use machine::Machine;
pub use member::{Consensus, Leadership, MemberStanding, Unavailable};
pub use outlook::Trouble;
