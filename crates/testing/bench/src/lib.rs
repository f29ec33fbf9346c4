//! What `floodwall sim`, `demo` and `bench` are made of.
//!
//! It knows a cluster only as an operator does, by its commands and its HTTP API, so it can measure any
//! build. A run makes a [`Recording`] of what the routers sent and what the cluster said. [`judge`] then
//! compares the two, after the load has ended, so that checking takes no CPU from the measurement.
//!
//! Its errors are only ever shown to a person, so they are `anyhow`'s.

mod api;
mod breakdowns;
mod dashboards;
mod deadline;
mod drops;
mod edges;
mod hold;
mod judge;
mod lanes;
mod launch;
mod outage;
mod recording;
mod report;
mod run;
mod sizes;
mod sweeps;
mod usage;
mod windows;
mod writers;
mod wrong;

pub use api::{Api, Node};
pub use edges::{Sighting, Traffic};
pub use judge::judge;
pub use launch::LocalCluster;
pub use outage::Outage;
pub use recording::Recording;
pub use report::Report;
pub use run::{BenchRun, Fault, FaultKind};
pub use sizes::Sizes;
