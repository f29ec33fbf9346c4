//! The parts of a window that a question is about, where that can be told without looking up each entry's row.

use floodwall_model::subnet_of;
use ipnet::IpNet;

use super::Question;
use crate::Entry;

/// Subnets and wider networks, in order and apart.
pub(super) struct Wanted(Vec<IpNet>);

impl Wanted {
    pub(super) fn around(targets: impl Iterator<Item = IpNet>) -> Self {
        let widened = |target: IpNet| {
            Some(subnet_of(target.addr())).filter(|it| it.contains(&target)).unwrap_or(target.trunc())
        };
        let mut all = Vec::from_iter(targets.map(widened));
        all.sort_unstable();
        all.dedup_by(|later, earlier| earlier.contains(&*later));
        Self(all)
    }

    /// `None` for a breakdown that is not confined to a network.
    pub(super) fn by(question: &Question) -> Option<Self> {
        let scope = question.breakdown.as_ref().map_or(Some(None), |it| it.scope.network().map(Some))?;
        let targets = question.targets.iter().map(|(target, _)| *target);
        Some(Self::around(targets.chain(question.classes.iter().copied()).chain(scope)))
    }

    /// A spray bears on all that is around it.
    pub(super) fn has(&self, entry: &Entry) -> bool {
        let before = &self.0[..self.0.partition_point(|it| it.addr() <= entry.target.addr())];
        entry.is_spray() || before.last().is_some_and(|it| it.contains(&entry.target))
    }
}
