//! One shard as its collectors and controllers see it, through faults, in simulated time.

mod awaited;
mod catching_up;
mod crowd;
mod damage;
mod desk;
mod dual;
mod evidence;
mod harness;
mod keeping;
mod minutes;
mod overload;
mod routing;
mod rush;
mod windows;
