//! The vocabulary that every role shares. Nothing here does I/O.

mod class;
mod count;
mod customers;
mod eras;
mod escalation;
mod fingerprint;
mod limits;
mod lineage;
mod lookout;
mod matches;
mod place;
mod plan;
mod privilege;
mod recounts;
pub(crate) mod routers;
mod rule;
mod seniority;
mod time;

pub(crate) use class::{Class, ClassSet, Protocol};
pub(crate) use count::Volume;
pub(crate) use customers::{Customers, Row, subnet_of};
pub(crate) use eras::Era;
pub(crate) use escalation::{Abilities, EdgeKinds, Escalation, Mitigation, Threshold};
pub(crate) use fingerprint::{Fingerprint, Matching};
pub(crate) use limits::{ClassLimit, Level, Limit, Limits};
pub(crate) use lineage::Lineage;
pub(crate) use lookout::Lookout;
pub(crate) use matches::{Match, Selector};
pub(crate) use place::Place;
pub(crate) use plan::{Member, NodeName, Plan, Plans, Policy, Role, ShardId};
pub(crate) use privilege::Privilege;
pub(crate) use recounts::Recount;
pub(crate) use rule::{Action, Crossing, Filter, Manual, ManualMatch, RuleId};
pub(crate) use seniority::{Grant, Seniority};
pub(crate) use time::{Epoch, Time};
