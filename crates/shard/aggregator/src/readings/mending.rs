//! Reads a second from its window, where the alarms lack some of it.
//!
//! Alarms are exact, but none is sent again after a cut, and they begin only when a target is watched. Where slack
//! changes, they also misplace some samples. A window has it all in
//! the end. It also has the traffic of trusted sources, and may mix a light host with its neighbours, so it is sure only of
//! an upper bound.

use std::sync::Arc;

use floodwall_account::cells::Cells;
use floodwall_model::{ByClass, ClassSet, Epoch, Plan, Volume};
use floodwall_sketch::{Question, Snapshot};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::reading::{Export, Reading, Readings};
use ipnet::IpNet;

/// A flood's second is complete if its upper bound is no further than this part above the lower.
const CLOSE: f64 = 0.02;

/// One second's targets that its window may know better. That takes too long for the thread that detects.
#[derive(Debug)]
pub struct Mending {
    pub(crate) epoch: Epoch,
    pub(super) plan: Arc<Plan>,
    pub(super) is_complete: bool,
    /// Every record in the window is sound, and belongs there.
    pub(super) is_believed: bool,
    pub(super) targets: Vec<Lacking>,
}

#[derive(Debug)]
pub(super) struct Lacking {
    pub(super) target: IpNet,
    pub(super) cells: Cells,
    /// What the alarms have surely shown.
    pub(super) own: ByClass,
    /// The part of the flood that the window lacks too.
    pub(super) lacking: Option<f32>,
}

impl Mending {
    pub fn read(self, window: &Snapshot) -> Evidence {
        let prefixes: Vec<_> =
            self.targets.iter().flat_map(|it| it.cells.terms()).map(|(prefix, ..)| prefix).collect();
        let findings =
            window.find(&Question { classes: prefixes.clone(), ..Question::counts(prefixes, None) });
        let mut counts = findings.classes.into_iter().zip(findings.counts).map(|(classes, bounds)| {
            (
                classes.into_iter().map(|(class, count)| (class, count.volume())).collect(),
                bounds.doubt.volume(),
            )
        });
        let readings = self.targets.iter().map(|lacking| {
            let counts = Vec::from_iter(counts.by_ref().take(lacking.cells.terms().count()));
            Reading { target: lacking.target, export: self.export(lacking, &counts), ..Reading::default() }
        });
        Evidence::Readings(Readings {
            epoch: self.epoch,
            readings: readings.collect(),
            ..Readings::default()
        })
    }

    /// `counts` has the upper bound of each of the cells' terms, and how far the truth may be below that.
    fn export(
        &self,
        Lacking { target, cells, own: sure, lacking }: &Lacking,
        counts: &[(ByClass, Volume)],
    ) -> Export {
        let (mut added, mut taken) = (ByClass::default(), ByClass::default());
        for ((_, plus, minus), (upper, _)) in cells.terms().zip(counts) {
            upper
                .iter()
                .filter(|(class, _)| plus.contains(*class))
                .for_each(|(class, it)| added.add(class, it));
            upper
                .iter()
                .filter(|(class, _)| minus.contains(*class))
                .for_each(|(class, it)| taken.add(class, it));
        }
        let doubt = |skipped| counts.iter().skip(skipped).map(|(_, doubt)| *doubt).sum::<Volume>();
        let (policy, mut own) = (&self.plan.policy, sure.clone());
        if policy.trusted.is_empty()
            && !policy
                .never_block
                .touching(*target)
                .iter()
                .any(|spared| target.contains(spared) && target != spared)
        {
            own.raise(
                &added
                    .iter()
                    .map(|(class, it)| (class, it.less(taken.sum(class.into()) + doubt(0))))
                    .collect(),
            );
        }
        let most = added.sum(ClassSet::ALL).less(taken.sum(ClassSet::ALL)) + doubt(1);
        let more = most.less(own.sum(ClassSet::ALL));
        let whole =
            counts.first().map(|(upper, _)| upper).filter(|upper| self.is_under_limits(*target, upper));
        Export {
            more: (self.is_complete && (whole.is_some() || more.within(most.times(CLOSE)))).then_some(more),
            inner_attacks: cells.inner_attacks() as u32,
            judged: whole.unwrap_or(&own).clone(),
            lacking: whole.and(*lacking),
            lacks_senders: true,
            unsure: if self.is_believed { ByClass::default() } else { own.less(sure) },
            own,
            ..Export::default()
        }
    }

    fn is_under_limits(&self, target: IpNet, traffic: &ByClass) -> bool {
        self.plan.customers.row_around(target).is_some_and(|row| {
            // A cover's hosts have limits of their own, and a window does not say which is the busiest.
            let overall = if target.prefix_len() == target.max_prefix_len() {
                row.limit(target)
            } else {
                row.limit(target).tighter(row.limits.host)
            };
            let by_class = row.limits.by_class.iter().map(|it| (it.classes, it.limit));
            by_class
                .chain([(ClassSet::ALL, overall)])
                .all(|(classes, limit)| limit.load(traffic.sum(classes)) < 1.0)
        })
    }
}
