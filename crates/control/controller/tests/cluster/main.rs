//! Real controllers and enforcers in a simulated world. The tests play the aggregators.

mod amending;
mod blocking;
mod draining;
mod harness;
mod missed_plans;
mod pausing;
mod plans;
mod relaying;
mod repeating;
mod restoring;
mod revisions;
