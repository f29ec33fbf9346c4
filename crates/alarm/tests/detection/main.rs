//! Forwarders and a detector, with scripted traffic and a scripted controller.

mod chance;
mod floods;
mod lane;
mod pieces;
mod protocols;
mod rig;
