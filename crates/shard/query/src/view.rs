//! The answer about one window or minute, with all its shards added up.

use std::collections::BTreeSet;
use std::iter::once;

use floodwall_model::{CustomerId, Missing, MissingKind, Protocol, Time};
use floodwall_sketch::{Answer, Findings, Question};
use floodwall_wire::query::{Part, Status};
use floodwall_wire::routing::Routing;
use ipnet::IpNet;

use crate::Period;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    pub period: Period,
    pub status: Status,
    pub missing: Vec<Missing>,
    /// A record was counted after it was complete.
    pub revised: bool,
    /// Minutes only: it is durable, and will never change.
    pub saved: bool,
    /// Minutes only: data that it lacks came after it was saved.
    pub superseded: bool,
    /// Windows only: the greatest slack of its records.
    pub precision_ms: Option<u16>,
    /// Minutes only: whose the traffic is, if the question is about one customer's name.
    pub owners: BTreeSet<CustomerId>,
    pub answer: Answer,
}

/// Whether one of `all` shards had missed a plan that moved rows, so that another which is added up may have counted the same
/// records. After a restore each can be outdated beside the others, and the first is then kept.
pub(crate) fn may_overlap<'a>(one: &Routing, all: impl Iterator<Item = &'a Routing> + Clone) -> bool {
    // A shard whose own counts follow several plans has still counted nothing twice.
    let is_outdated =
        |it: &Routing| it.is_outdated_among(all.clone().filter(|other| !std::ptr::eq(*other, it)));
    if !is_outdated(one) {
        return false;
    }
    let (outdated, mut kept): (Vec<_>, Vec<_>) = all.clone().partition(|it| is_outdated(it));
    for it in outdated {
        let clashes =
            |other: &&Routing| it.is_outdated_among(once(*other)) || other.is_outdated_among(once(it));
        if !kept.iter().any(clashes) {
            kept.push(it);
        }
    }
    !kept.iter().any(|it| std::ptr::eq(*it, one))
}

/// By shard. A minute has no part from a shard that was down throughout.
pub(crate) struct Parts(pub(crate) Vec<Option<Part>>);

impl Parts {
    fn is_outdated(&self, part: &Part) -> bool {
        may_overlap(&part.routing, self.0.iter().flatten().map(|part| &part.routing))
    }

    /// By shard, the parts that can be added up.
    fn counted(&self) -> impl Iterator<Item = Option<&Part>> {
        self.0.iter().map(|part| part.as_ref().filter(|part| !self.is_outdated(part)))
    }

    pub(crate) fn findings(&self) -> Vec<&Findings> {
        self.counted().flatten().map(|part| &*part.findings).collect()
    }

    fn missing(&self) -> Vec<Missing> {
        let of_shard = |(shard, part): (usize, &Option<Part>)| {
            let reason = match part {
                Some(part) if self.is_outdated(part) => "counted under another configuration",
                Some(part) => return part.missing.clone(),
                None => "none of its replicas has any of it",
            };
            vec![Missing { kind: MissingKind::Shard, name: shard.to_string(), reason: reason.into() }]
        };
        self.0.iter().enumerate().flat_map(of_shard).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub(crate) fn add_up(
        &self,
        period: Period,
        question: &Question,
        divided: &[(IpNet, Option<Protocol>)],
        is_final: bool,
        now: Time,
    ) -> View {
        let any = |flag: fn(&Part) -> bool| self.0.iter().flatten().any(flag);
        let status =
            Status::of_whole(self.counted().map(|part| part.map_or(Status::Partial, |part| part.status)));
        View {
            period,
            status: if status == Status::Complete && period.is_young(now) { Status::Open } else { status },
            missing: self.missing(),
            revised: any(|part| part.revised),
            saved: !period.is_young(now) && is_final,
            superseded: any(|part| part.superseded),
            precision_ms: self.0.iter().flatten().filter_map(|part| part.precision_ms).max(),
            owners: self.counted().flatten().filter_map(|part| part.owner).collect(),
            answer: Answer::add_up(question, divided, &self.findings()),
        }
    }
}
