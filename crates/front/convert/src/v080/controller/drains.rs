use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::{Member, NodeName, Plan, Time};
use serde::{Deserialize, Serialize};

use crate::v080::controller::Denial;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Drain {
    pub(crate) target: String,
    pub(crate) nodes: BTreeSet<NodeName>,
    pub(crate) until: Time,
    pub(crate) by: String,
    pub(crate) comment: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Drains {
    all: Vec<Arc<Drain>>,
    begun: u64,
}

impl Drains {
    pub(crate) fn in_force(&self, now: Time) -> impl Iterator<Item = &Drain> {
        self.all.iter().map(|drain| &**drain).filter(move |drain| now < drain.until)
    }

    pub(crate) fn until(&self, node: &str, now: Time) -> Option<Time> {
        self.in_force(now).filter(|drain| drain.nodes.contains(node)).map(|drain| drain.until).max()
    }

    pub(crate) fn begin(&mut self, drain: Drain, judged: u64, at: Time) -> Result<(), Denial> {
        if judged != self.begun {
            return Err(Denial::OtherDrain);
        }
        self.all.retain(|old| at < old.until && old.target != drain.target);
        self.all.push(drain.into());
        self.begun += 1;
        Ok(())
    }

    pub(crate) fn follow_plan(&mut self, earlier: &Plan, plan: &Plan, at: Time) -> Vec<String> {
        let stays =
            |new: &Member| earlier.members.iter().any(|old| old.name == new.name && host(old) == host(new));
        let has_moved = |name: &NodeName| plan.members.iter().any(|new| new.name == *name && !stays(new));
        for drain in self.all.iter_mut().filter(|drain| drain.nodes.iter().any(has_moved)) {
            Arc::make_mut(drain).nodes.retain(|name| !has_moved(name));
        }
        let ended = self.all.extract_if(.., |drain| drain.nodes.is_empty());
        ended.filter(|drain| at < drain.until).map(|drain| drain.target.clone()).collect()
    }

    pub(crate) fn end(&mut self, target: &str) {
        self.all.retain(|drain| drain.target != target);
    }
}

fn host(member: &Member) -> Option<&str> {
    Some(member.http.split_once("://")?.1.rsplit_once(':')?.0)
}
