//! Planned work: the nodes that an operator has said may stop, and until when.
//!
//! A drained node goes on with its job for as long as it runs, and nothing that is counted or blocked depends on a drain. It
//! only keeps the lead elsewhere, and tells health, hooks and monitoring what to expect.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v070::controller::Denial;
use crate::v070::model::{NodeName, Time};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drain {
    /// The name of a site, a machine or a node.
    pub(crate) target: String,
    /// Each with the routers that exported to it, which a controller that restarts meanwhile could not learn.
    pub(crate) nodes: BTreeMap<NodeName, BTreeSet<IpAddr>>,
    pub(crate) until: Time,
    pub(crate) by: String,
    pub(crate) comment: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Drains {
    /// Some may have run out.
    all: Vec<Arc<Drain>>,
    /// How many there have ever been.
    begun: u64,
}

impl Drains {
    pub(crate) fn in_force(&self, now: Time) -> impl Iterator<Item = &Drain> {
        self.all.iter().map(|drain| &**drain).filter(move |drain| now < drain.until)
    }

    /// Two drains that are each safe may not be so together, so one is refused if another has begun since it was `judged`.
    pub(crate) fn begin(&mut self, drain: Drain, judged: u64, at: Time) -> Result<(), Denial> {
        if judged != self.begun {
            return Err(Denial::OtherDrain);
        }
        self.all.retain(|old| at < old.until && old.target != drain.target);
        self.all.push(drain.into());
        self.begun += 1;
        Ok(())
    }

    pub(crate) fn end(&mut self, target: &str) {
        self.all.retain(|drain| drain.target != target);
    }
}
