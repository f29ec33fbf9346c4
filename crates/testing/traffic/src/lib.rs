//! Simulated routers.
//!
//! A [`Scenario`] expands into a [`World`]: customers, background traffic, routers and floods, all a pure
//! function of the seed. A [`Generator`] plays some of that world's routers with no sockets or clock, and
//! keeps the [`Truth`] of what they exported. [`Sender`] drives generators on threads and real sockets.

mod blocks;
mod borrowed;
mod candidates;
mod course;
mod export;
mod flood;
mod generator;
mod network;
mod packet;
mod profile;
mod random;
mod router;
mod sample;
mod sampler;
mod scenario;
mod sender;
mod sizing;
mod truth;
mod world;
mod zipf;

pub use blocks::{Block, Blocks};
pub use course::Course;
pub use flood::Flood;
pub use generator::{Datagram, Generator};
pub use scenario::{
    ClusterSpec, FloodSpec, Format, NetworkSpec, Pacing, RouterSpec, Scenario, ScenarioError, Shape, Stall,
    VectorUse,
};
pub use sender::{Pace, Sender, wall_clock};
pub use truth::{Bounds, Truth, WindowTruth};
pub use world::World;
