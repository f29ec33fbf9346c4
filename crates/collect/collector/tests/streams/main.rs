//! Routers' datagrams through real collectors to real replicas.

mod copies;
mod export;
mod fragments;
mod moves;
mod newcomers;
mod open;
mod reflectors;
mod rig;
