//! The real enforcer under scripted controllers, with each kind of edge.

mod bgp;
mod counters;
mod escalation;
mod gobgp4;
mod matches;
mod nests;
mod nftables;
mod paced;
mod rig;
mod simulated;
mod stale;
mod standing;
mod truth;
mod vendors;
