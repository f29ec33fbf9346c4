//! Simulated routers.
//!
//! A [`Scenario`] expands into a [`World`]: customers, background traffic, routers and floods, all a pure
//! function of the seed. A [`Generator`] plays some of that world's routers with no sockets or clock, and
//! keeps the [`Truth`] of what they exported. [`Sender`] drives generators on threads and real sockets.
//! [`Flood::score`] says what a filter's matches did to a flood and to its victim.

mod blocks;
mod borrowed;
mod candidates;
mod casting;
mod catalog;
mod course;
mod export;
mod flood;
mod generator;
mod goals;
mod hosts;
mod mix;
mod network;
mod packet;
mod pattern;
mod profile;
mod random;
mod router;
mod sample;
mod sampler;
mod scenario;
mod schedule;
mod score;
mod sender;
mod sizing;
mod truth;
mod world;
mod zipf;

pub use blocks::{Block, Blocks, Matches};
pub use course::Course;
pub use flood::Flood;
pub use generator::{Datagram, Generator};
pub use scenario::{
    ClusterSpec, FloodSpec, Format, NetworkSpec, Pacing, Resampling, RouterSpec, Scenario, ScenarioError,
    Shape, Stall, VectorUse,
};
pub use score::{Leak, Score};
pub use sender::{DropCounters, Pace, Sender, wall_clock};
pub use truth::{Bounds, Truth, WindowTruth};
pub use world::World;
