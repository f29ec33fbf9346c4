//! Turns what earlier releases stored into what this one reads. No other crate knows their formats.
//!
//! A node is given the converter with its disk, by [`attach`]. Each database is then converted as it is first opened, in
//! the transaction that gives it its new stamp. So a crash leaves it wholly old or wholly new, and the earlier release
//! refuses it afterwards.
//!
//! [`frozen`], [`v060`], [`v070`] and [`v080`] have the released types, and [`to_v060`] and [`to_v070`] lead from each to the next.
//! Those never change. The other modules build 0.8.0's types from 0.7.0's. Today's have the same bytes, and whoever changes that adds a step.

// The type parameters that `fields!` makes are named after fields.
#![allow(non_camel_case_types)]

#[macro_use]
mod unchanged;

mod attacks;
mod collector;
mod enforcer;
mod frozen;
mod log;
mod plan;
mod state;
mod tables;
#[cfg(test)]
mod tests;
mod to_v060;
mod to_v070;
mod trial;
mod v060;
mod v070;
mod v080;

use floodwall_node::seam::{Converter, Step};
use floodwall_node::{ARCHIVE, Env};

pub use to_v070::blocks::Block;
pub use trial::{check_stamp, examine, stamp_of, try_out};

const CONVERTER: Converter = Converter { step_for, replay: log::replay };

/// Lets a node open a data folder of any release since 0.3.0.
pub fn attach(env: Env) -> Env {
    Env { disk: env.disk.with_converter(CONVERTER), ..env }
}

/// Some steps, one after another.
macro_rules! steps {
    ($($step:expr),*) => { |transaction| [$($step as Step),*].iter().try_for_each(|step| step(transaction)) };
}

/// By a database's name and the stamp that a release gave it. A step runs only if the owner's stamp has risen since.
fn step_for(name: &str, stamp: u32) -> Option<Step> {
    Some(match (name, stamp) {
        // Each release marks what it inherits once more.
        ("raft", 1) => steps![to_v060::log::convert, log::convert, log::convert, log::convert],
        ("raft", 2) => steps![log::convert, log::convert, log::convert],
        ("raft", 3) => steps![log::convert, log::convert],
        ("raft", 4) => log::convert,
        ("plans", 2) => |it| plan::convert_cache(it, to_v060::plan::plan),
        ("plans", 3) => |it| plan::convert_cache(it, v070::model::Plan::clone),
        ("rules", 1) => steps![to_v060::enforcer::convert, to_v070::enforcer::convert, enforcer::convert],
        ("rules", 2) => steps![to_v070::enforcer::convert, enforcer::convert],
        ("rules", 3) => enforcer::convert,
        ("attacks", 1) => steps![to_v070::attacks::convert, attacks::convert],
        ("attacks", 2) => steps![to_v070::attacks::convert_heads, attacks::convert],
        ("attacks", 3) => attacks::convert,
        ("collector", 1) => steps![to_v070::collector::convert, collector::convert],
        ("collector", 2) => steps![to_v070::collector::convert_from_v060, collector::convert],
        ("collector", 3) => collector::convert,
        ("rosters", 1) => collector::convert_copies,
        // A saved minute never changes, and a month of them would take long to write again.
        (ARCHIVE, 1) => |_| Ok(()),
        _ => return None,
    })
}
