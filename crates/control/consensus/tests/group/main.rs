//! Whole groups of controllers under faults, on simulated time.

mod cluster;
mod failover;
mod inheriting;
mod random_faults;
mod rejoining;
