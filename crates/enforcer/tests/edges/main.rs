//! The real enforcer under scripted controllers, with each kind of edge.

mod bgp;
mod nftables;
mod rig;
mod simulated;
