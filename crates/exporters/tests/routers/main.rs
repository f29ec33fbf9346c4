//! Each fault that real exporters have, played against the tracker in simulated time.

mod cards;
mod clocks;
mod lag;
mod loss;
mod rates;
mod records;
mod rig;
mod stalls;
mod steps;
mod wire;
