//! The life of rules on one controller, with time that the tests turn by hand.

mod account;
mod budget;
mod cover_terms;
mod covers;
mod edges;
mod escalation;
mod expiry;
mod fingerprints;
mod misses;
mod operator;
mod provisional;
mod quiet;
mod replanning;
mod replication;
mod returning;
mod reviews;
mod rig;
mod shares;
mod start;
mod storms;
mod totals;
mod truth;
mod unseen;
