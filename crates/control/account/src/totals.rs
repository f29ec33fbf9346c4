//! Whether a second was quiet for a customer's total.
//!
//! The total's home shard says what no rule matches. What its own rules match is in their books, with the drops and the doubts
//! that the export lacks.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Epoch, Limit, Volume};
use floodwall_wire::reading::CustomerExport;
use ipnet::IpNet;

use crate::changes::Changed;
use crate::verdict::reaches;
use crate::{Account, Terms, Verdict, mark};

#[derive(Debug, Default)]
pub(crate) struct Customers {
    /// Each with whether a replica has heard everything. Nobody knows who carries a total, so only then can it be quiet.
    seconds: BTreeMap<Epoch, BTreeMap<String, (CustomerExport, bool)>>,
    changed: BTreeMap<String, BTreeSet<Epoch>>,
}

impl Customers {
    pub(crate) fn read(&mut self, epoch: Epoch, readings: Vec<(String, CustomerExport)>, is_whole: bool) {
        for (name, new) in readings {
            let second = self.seconds.entry(epoch).or_default();
            let (old, was_whole) = second.get(&name).copied().unwrap_or_default();
            let both =
                CustomerExport { left: old.left.larger(new.left), judged: old.judged.larger(new.judged) };
            let both = (both, was_whole || is_whole);
            if second.insert(name.clone(), both) != Some(both) {
                self.changed.entry(name).or_default().insert(epoch);
            }
        }
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        self.seconds = self.seconds.split_off(&epoch);
    }
}

impl Account {
    /// By customer, the seconds whose readings are new or revised since the last call.
    pub fn take_changed_totals(&mut self) -> BTreeMap<String, BTreeSet<Epoch>> {
        std::mem::take(&mut self.customers.changed)
    }

    /// What no rule matched of a customer's traffic in a second, if that has been read.
    pub fn left_of_total(&self, customer: &str, epoch: Epoch) -> Option<Volume> {
        Some(self.customers.seconds.get(&epoch)?.get(customer)?.0.left)
    }

    /// Notes in a target's book whether the verdict on its customer's total is lacking.
    pub fn doubt_total(&mut self, target: IpNet, epoch: Epoch, is_doubted: bool) {
        let book = self.books.get_mut(&target);
        if let Some(book) = book.filter(|it| it.entries.get(epoch).is_total_doubted != is_doubted) {
            book.entries.open(epoch).is_total_doubted = is_doubted;
            mark(&mut self.queues, target, book, Changed::of([epoch]));
        }
    }

    /// Judges one second of a total that has rules or alerts on these targets, and notes in their books how much it was at least.
    pub fn judge_total(
        &mut self,
        (customer, limit): (&str, Limit),
        epoch: Epoch,
        rules: &[(IpNet, &Terms)],
        alerts: &[IpNet],
    ) -> Verdict {
        let export = self.customers.seconds.get(&epoch).and_then(|second| second.get(customer)).copied();
        let (CustomerExport { left, judged }, is_whole) = export.unwrap_or_default();
        let (mut least, mut most, mut hidden, mut doubt) = (left, left, Volume::ZERO, None);
        let mut is_unit_doubted = false;
        for (target, terms) in rules {
            let second = self.second(*target, epoch);
            let (own, classes) =
                (second.entry.export.as_ref().map(|it| it.own.clone()).unwrap_or_default(), terms.flooded);
            let at_most = second.most(&own, classes, second.shown_beside(&own, classes));
            least += second.offered(classes).least;
            most += at_most;
            is_unit_doubted |= second.is_unit_doubted();
            hidden += at_most.less(own.sum(classes));
            match self.judge(*target, epoch, terms) {
                unheard @ (Verdict::Unread | Verdict::Missing | Verdict::SilentEdges(_)) => {
                    doubt = Some(unheard)
                }
                uncounted @ Verdict::Uncounted(_) => doubt = doubt.or(Some(uncounted)),
                _ => {}
            }
        }
        let (least, most) = (least.larger(judged), most.larger(judged + hidden));
        for target in rules.iter().map(|(target, _)| target).chain(alerts) {
            if let Some(book) = self.books.get_mut(target).filter(|it| it.entries.get(epoch).total != least) {
                book.entries.open(epoch).total = least;
                mark(&mut self.queues, *target, book, Changed::of([epoch]));
            }
        }
        match doubt {
            _ if reaches(least, limit) => Verdict::Flood,
            _ if !is_whole => Verdict::Missing,
            Some(doubt) => doubt,
            None if reaches(most, limit) && is_unit_doubted => Verdict::OtherUnit,
            None if reaches(most, limit) => Verdict::Together(None),
            None => Verdict::Quiet,
        }
    }
}
