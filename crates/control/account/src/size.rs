//! The size by which a rule steps between filter, diversion and blackhole.

use floodwall_model::{ByClass, ClassSet, Epoch, Mitigation, Volume};
use ipnet::IpNet;

use crate::entry::{Counted, Place};
use crate::verdict::peak;
use crate::{Account, Terms, Verdict};

/// The parts of a rule to which its row's steps apply.
#[derive(Clone, Copy, Debug)]
pub struct Stepping {
    /// The classes in which a flood has been proved.
    pub proved: ClassSet,
    /// Those of the orders that follow the row.
    pub ordered: ClassSet,
    /// The step that it is at.
    pub step: Mitigation,
}

impl Stepping {
    pub fn classes(self) -> ClassSet {
        self.proved | self.ordered
    }
}

impl Account {
    /// The most that a rule's flood can have been in a second, or `None` if anything could hide it.
    pub fn flood_at_most(&self, target: IpNet, epoch: Epoch, terms: &Terms, of: Stepping) -> Option<Volume> {
        let book = self
            .books
            .get(&target)
            .filter(|book| book.silent_carriers(epoch, &self.edges).next().is_none())?;
        let second =
            Some(book.second(epoch, &self.edges)).filter(|second| second.entry.uncounted.is_none())?;
        let export = second.entry.export.as_ref()?;
        Some(
            second.most(&export.judged, of.classes(), Volume::ZERO)
                + peak(terms, book).times(export.lacking?.into()),
        )
    }

    /// The least that it was: what the rule hits, or what is beyond a limit that its flood has crossed. The rest of a class may
    /// be usual traffic.
    pub fn flood_at_least(&self, target: IpNet, epoch: Epoch, terms: &Terms, of: Stepping) -> Volume {
        // A diversion hits the usual traffic too, so an ordered one shows no flood by that.
        let takes_all = of.step != Mitigation::Filter;
        if takes_all && of.proved.is_empty() && self.judge(target, epoch, terms) != Verdict::Flood {
            return Volume::ZERO;
        }
        let (second, nothing) = (self.second(target, epoch), ByClass::default());
        let own = second.entry.export.as_ref().map_or(&nothing, |export| &export.own);
        let hit = own.iter().map(|(class, _)| (class, second.matched(own, class.into()))).collect();
        let is_own = |it: &Counted| it.place != Place::InnerRow;
        let holds_flood = |it: &Counted| is_own(it) && (takes_all || !(it.classes & of.proved).is_empty());
        let crossed = terms.ceilings.iter().filter(|it| it.is_crossed && it.each.is_none());
        let beyond = crossed.map(|it| {
            let sent = second.offered(it.on.classes & of.proved).least;
            sent.times(1.0 - 1.0 / it.on.limit.load(sent).max(1.0))
        });
        beyond.fold(second.least(&hit, of.classes(), is_own), Volume::larger).larger(second.least(
            &nothing,
            ClassSet::ALL,
            holds_flood,
        ))
    }
}
