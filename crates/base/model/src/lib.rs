//! The vocabulary that every role shares. Nothing here does I/O.

pub mod chance;
mod class;
mod count;
mod customers;
mod escalation;
mod exporter;
mod limits;
mod missing;
mod place;
mod plan;
mod privilege;
mod ranges;
pub mod routers;
mod rows_print;
mod rule;
mod sieve;
mod time;

pub use class::{Class, ClassSet, Protocol};
pub use count::{Count, Volume};
pub use customers::{Customers, NO_ROW, Row, RowId, subnet_key, subnet_of};
pub use escalation::{Abilities, Escalation, Mitigation, Threshold};
pub use exporter::{ExporterCounters, ExporterHealth, ExporterState};
pub use limits::{BuiltIn, ClassLimit, Level, Limit, Limits, Unit};
pub use missing::{Missing, MissingKind};
pub use place::Place;
pub use plan::{Member, NodeName, Plan, Plans, Policy, Role, ShardId};
pub use privilege::Privilege;
pub use ranges::Ranges;
pub use rows_print::RowsPrint;
pub use rule::{Action, Crossing, Filter, RuleId};
pub use sieve::Sieve;
pub use time::{Epoch, FURTHEST_AHEAD_MS, Instant, Time};
