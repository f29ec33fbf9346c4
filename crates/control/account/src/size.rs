//! The size by which a rule steps between filter, diversion and blackhole.

use floodwall_model::chance::Samples;
use floodwall_model::{ByClass, Class, ClassLimit, ClassSet, Epoch, Limit, Mitigation, Volume};
use floodwall_wire::reading::{Export, Undoubted};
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
}

/// The least that a rule's flood was in one second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    /// In packets and in bytes, going by the samples that are not doubted together with the edges' counters.
    pub samples: [Samples; 2],
    /// How far those samples' true times may be from their likely ones.
    pub slack_seconds: f64,
    /// Going by the counters alone, which chance and slack do not touch.
    pub counted: Volume,
}

impl Size {
    pub fn volume(&self) -> Volume {
        let [packets, bytes] = self.samples.map(|it| it.sum as u64);
        self.counted.larger(Volume { packets, bytes })
    }

    fn of(volume: Volume, parts: impl Iterator<Item = Undoubted> + Clone) -> Self {
        let sum = |of: &dyn Fn(Undoubted) -> f64| parts.clone().map(of).sum::<f64>();
        let samples = |amount: u64, unit: usize| Samples {
            sum: amount as f64,
            squares: sum(&|it| it.squares[unit].into()),
        };
        let slack = sum(&|it| it.volume.packets as f64 * f64::from(it.slack_seconds));
        Self {
            samples: [samples(volume.packets, 0), samples(volume.bytes, 1)],
            slack_seconds: slack / sum(&|it| it.volume.packets as f64).max(1.0),
            counted: Volume::ZERO,
        }
    }

    fn larger(self, other: Self) -> Self {
        let larger =
            |unit: usize| if other.samples[unit].sum > self.samples[unit].sum { other } else { self };
        let [packets, bytes] = [0, 1].map(larger);
        Self {
            samples: [packets.samples[0], bytes.samples[1]],
            slack_seconds: packets.slack_seconds.max(bytes.slack_seconds),
            counted: self.counted.larger(other.counted),
        }
    }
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
    let left =
        |seen: &ByClass| ByClass::from_iter(seen.iter().map(|(class, it)| (class, it.less(spared(class)))));
    let (left, beside) = (left(&export.judged), second.shown_beside(&left(&export.own), classes));
    let all = second.most(&export.judged, classes, second.shown_beside(&export.own, classes));
    crossed(terms).map(|on| beyond(all, on.limit)).fold(second.most(&left, classes, beside), Volume::larger)
}

/// The least that a rule's matches hit in a second, and the most of its flood's classes that is beyond a crossed limit.
fn least_in(second: &Second, terms: &Terms, of: Stepping) -> [Volume; 2] {
    let (nothing, is_own) = (ByClass::default(), |it: &Counted| it.place != Place::InnerRow);
    let shown = second.entry.export.as_deref().map(|it| of.hit(it)).unwrap_or_default();
    let hit = if second.was_blackholed || second.was_diverted || second.entry.was_coarse {
        // The counters hold usual traffic too, which may be just under the loosest limit.
        let dropped = second.least(&nothing, ClassSet::ALL, is_own);
        let limits = terms.ceilings.iter().filter(|it| it.each.is_none() && it.on.limit != Limit::NONE);
        let unusual = limits.map(|it| beyond(dropped, it.on.limit)).reduce(|a, b| a.zip(b, u64::min));
        shown.sum(of.classes()).larger(unusual.unwrap_or(dropped))
    } else {
        let holds_flood = |it: &Counted| is_own(it) && !(it.classes & of.proved).is_empty();
        second.least(&shown, of.classes(), is_own).larger(second.least(&nothing, ClassSet::ALL, holds_flood))
    };
    let unusual = crossed(terms).map(|on| beyond(second.offered(on.classes & of.proved).least, on.limit));
    [hit, unusual.fold(Volume::ZERO, Volume::larger)]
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
    pub fn flood_at_least(&self, target: IpNet, epoch: Epoch, terms: &Terms, of: Stepping) -> Size {
        // A diversion hits the usual traffic too, so an ordered one shows no flood by that.
        let takes_all = of.step != Mitigation::Filter;
        if takes_all && of.proved.is_empty() && self.judge(target, epoch, terms) != Verdict::Flood {
            return Size::default();
        }
        let mut second = Second { seen_before: ByClass::default(), ..self.second(target, epoch) };
        let evidence = second.entry.export.take().map(|it| it.evidence).unwrap_or_default();
        let counted = least_in(&second, terms, of).into_iter().fold(Volume::ZERO, Volume::larger);

        let parts = evidence.iter().copied();
        let own = parts.clone().map(|it| (it.class, it.volume)).collect();
        let hit = parts.clone().filter(|it| it.is_hit).map(|it| (it.class, it.volume)).collect();
        second.entry.export = Some(Export { own, hit, ..Export::default() }.into());
        let [hit, unusual] = least_in(&second, terms, of);
        let is_hit =
            |it: &Undoubted| of.classes().contains(it.class) && (it.is_hit || of.whole.contains(it.class));
        let hit = Size::of(hit, parts.clone().filter(is_hit));
        Size { counted, ..hit.larger(Size::of(unusual, parts.filter(|it| of.proved.contains(it.class)))) }
    }
}
