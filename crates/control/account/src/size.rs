//! The size by which a rule steps between filter, diversion and blackhole.

use floodwall_model::{ByClass, Class, ClassLimit, ClassSet, Epoch, Limit, Mitigation, Volume};
use floodwall_wire::reading::Export;
use ipnet::IpNet;

use crate::entry::{Counted, Place};
use crate::verdict::peak;
use crate::{Account, Second, Terms, Verdict};

/// The parts of a rule to which its row's steps apply.
#[derive(Clone, Copy, Debug)]
pub struct Stepping {
    /// The classes in which a flood has been proved.
    pub proved: ClassSet,
    /// Those of the orders that follow the row.
    pub ordered: ClassSet,
    /// Those of which its matches hit every packet, whatever its step takes.
    pub whole: ClassSet,
    /// The step that it is at.
    pub step: Mitigation,
    /// The step under a blackhole is a diversion.
    pub may_divert: bool,
}

impl Stepping {
    pub fn classes(self) -> ClassSet {
        self.proved | self.ordered
    }

    /// What the export shows that its matches would hit.
    fn hit(self, export: &Export) -> ByClass {
        let part = |class: Class| if self.whole.contains(class) { &export.own } else { &export.hit };
        export.own.iter().map(|(class, _)| (class, part(class).sum(class.into()))).collect()
    }
}

/// The part of some traffic that cannot be usual under this limit.
fn beyond(sent: Volume, limit: Limit) -> Volume {
    sent.times(1.0 - 1.0 / limit.load(sent).max(1.0))
}

fn crossed(terms: &Terms) -> impl Iterator<Item = ClassLimit> {
    terms.ceilings.iter().filter(|it| it.is_crossed && it.each.is_none()).map(|it| it.on)
}

/// The most that a rule would be sized at if it only filtered, in a second in which its blackhole took everything.
fn most_without_blackhole(second: &Second, export: &Export, terms: &Terms, of: Stepping) -> Volume {
    let classes = of.classes();
    // With no hit at all, the replicas may not know the matches.
    let is_told = !export.lacks_senders && export.hit.sum(classes) != Volume::ZERO;
    let hit = if is_told { &of.hit(export) } else { &export.own };
    let spared = |class: Class| export.own.sum(class.into()).less(hit.sum(class.into()));
    let left = export.judged.iter().map(|(class, seen)| (class, seen.less(spared(class)))).collect();
    // What the step below would count stays in the counters, or the rule would step straight up again. A diversion counts
    // everything, and a full edge's filter whole protocols.
    let beside = if of.may_divert { Volume::ZERO } else { second.shown_beside(&export.own, classes) };
    let [all, left] = [&export.judged, &left].map(|seen| second.most(seen, classes, beside));
    crossed(terms).map(|on| beyond(all, on.limit)).fold(left, Volume::larger)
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
        let most = match second.was_blackholed && second.whole == ClassSet::ALL {
            true => most_without_blackhole(&second, export, terms, of),
            false => second.most(&export.judged, of.classes(), Volume::ZERO),
        };
        Some(most + peak(terms, book).times(export.lacking?.into()))
    }

    /// The least that it was: what the rule hits, or what is beyond a limit that its flood has crossed. The rest of a class may
    /// be usual traffic.
    pub fn flood_at_least(&self, target: IpNet, epoch: Epoch, terms: &Terms, of: Stepping) -> Volume {
        self.least_in(&self.second(target, epoch), (target, epoch), terms, of)
    }

    /// The part of that which is beyond doubt: what the samples prove, or what the edges alone have counted.
    pub fn flood_proved(&self, target: IpNet, epoch: Epoch, terms: &Terms, of: Stepping) -> Volume {
        let mut second = self.second(target, epoch);
        let least = self.least_in(&second, (target, epoch), terms, of);
        let Some(unproved) = second.entry.export.take().and_then(|it| it.unproved) else { return least };
        second.seen_before = ByClass::default();
        least.less(unproved).larger(self.least_in(&second, (target, epoch), terms, of))
    }

    fn least_in(
        &self,
        second: &Second,
        (target, epoch): (IpNet, Epoch),
        terms: &Terms,
        of: Stepping,
    ) -> Volume {
        // A diversion hits the usual traffic too, so an ordered one shows no flood by that.
        let takes_all = of.step != Mitigation::Filter;
        if takes_all && of.proved.is_empty() && self.judge(target, epoch, terms) != Verdict::Flood {
            return Volume::ZERO;
        }
        let nothing = ByClass::default();
        let (export, is_own) = (second.entry.export.as_deref(), |it: &Counted| it.place != Place::InnerRow);
        let hit = if second.was_blackholed {
            // A blackhole's counters hold the usual traffic too, which may be just under the loosest limit.
            let dropped = second.least(&nothing, ClassSet::ALL, is_own);
            let limits = terms.ceilings.iter().filter(|it| it.each.is_none() && it.on.limit != Limit::NONE);
            let unusual = limits.map(|it| beyond(dropped, it.on.limit)).reduce(|a, b| a.zip(b, u64::min));
            export.map_or(Volume::ZERO, |it| of.hit(it).sum(of.classes())).larger(unusual.unwrap_or(dropped))
        } else {
            let own = export.map_or(&nothing, |export| &export.own);
            let hit = own.iter().map(|(class, _)| (class, second.matched(own, class.into()))).collect();
            let holds_flood =
                |it: &Counted| is_own(it) && (takes_all || !(it.classes & of.proved).is_empty());
            second.least(&hit, of.classes(), is_own).larger(second.least(
                &nothing,
                ClassSet::ALL,
                holds_flood,
            ))
        };
        crossed(terms)
            .map(|on| beyond(second.offered(on.classes & of.proved).least, on.limit))
            .fold(hit, Volume::larger)
    }
}
