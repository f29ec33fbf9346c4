//! Turns what earlier releases stored into what this one reads. No other crate knows their formats.
//!
//! A node is given the converter with its disk, by [`attach`]. Each database is then converted as it is first opened, in
//! the transaction that gives it its new stamp. So a crash leaves it wholly old or wholly new, and the earlier release
//! refuses it afterwards.
//!
//! [`frozen`] and [`v060`] have the released types, and [`to_v060`] leads from the first to the second. Those never change.
//! The other modules build today's types, and whoever changes a stored type changes its step with it.

// The type parameters that `fields!` makes are named after fields.
#![allow(non_camel_case_types)]

#[macro_use]
mod unchanged;

mod attacks;
mod blocks;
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
mod v060;

use floodwall_node::seam::{Converter, Step};
use floodwall_node::{ARCHIVE, Env};

pub use blocks::Block;

/// Lets a node open a data folder of any release since 0.3.0.
pub fn attach(env: Env) -> Env {
    Env { disk: env.disk.with_converter(Converter { step_for, replay: log::replay }), ..env }
}

/// By a database's name and the stamp that a release gave it. A step runs only if the owner's stamp has risen since.
fn step_for(name: &str, stamp: u32) -> Option<Step> {
    Some(match (name, stamp) {
        ("raft", 1) => |it| to_v060::log::convert(it).and_then(|()| log::convert(it)),
        ("raft", 2) => log::convert,
        ("plans", 2) => plan::convert_cache,
        ("rules", 1) => |it| to_v060::enforcer::convert(it).and_then(|()| enforcer::convert(it)),
        ("rules", 2) => enforcer::convert,
        // A restore keeps the replaced folder's file under the second name.
        ("attacks" | "attacks-newer", 1) => attacks::convert,
        // It has also gained a table of its retention, which is made when that is first noted.
        ("attacks" | "attacks-newer", 2) => attacks::convert_heads,
        ("collector", 1) => collector::convert,
        ("collector", 2) => collector::convert_from_v060,
        // A saved minute never changes, and a month of them would take long to write again.
        (ARCHIVE, 1) => |_| Ok(()),
        _ => return None,
    })
}
