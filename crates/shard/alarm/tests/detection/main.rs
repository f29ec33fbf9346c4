//! Forwarders and a detector, with scripted traffic and a scripted controller.

mod admission;
mod caches;
mod chance;
mod customers;
mod excerpts;
mod exports;
mod floods;
mod lane;
mod load;
mod matches;
mod missed_plans;
mod missed_rules;
mod moves;
mod network;
mod pieces;
mod protocols;
mod rates;
mod reference;
mod reloads;
mod rig;
mod routers;
mod services;
mod shedding;
mod slack;
mod spares;
mod width;
