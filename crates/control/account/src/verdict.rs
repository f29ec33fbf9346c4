//! Whether a second was quiet.
//!
//! A working block hides its own flood, since many edges do not export what they drop, and so does a dead collector or
//! enforcer. So a second is quiet only if the most that its traffic can have been is under every limit. Whatever carried the
//! flood, or has never had the chance to show that it did not, stands for all of it while it is silent. A carrier that is back
//! after a [short gap](crate::short_gap) stands for its peak share. Nothing else that is silent counts.

use floodwall_model::{ByClass, ClassLimit, ClassSet, Epoch, Level, Limit, Mitigation, NodeName, Volume};
use floodwall_wire::reading::Export;
use ipnet::IpNet;

use crate::book::Book;
use crate::cells::around;
use crate::entry::{Counted, Place};
use crate::{Account, Second};

/// How many silent edges are named.
const EDGES_NAMED: usize = 4;
/// The export is sampled and the counters are not. Where no flood of a class is known, other classes may explain this many
/// times as much of the drops as was seen of them.
const SAMPLING_MARGIN: f64 = 1.5;

/// A limit that an attack's traffic must be under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ceiling {
    pub on: ClassLimit,
    /// It applies to each host or subnet inside a cover, and not to the whole target. With [`Level::Prefix`] it is for the
    /// narrower rows inside, and only while the filter hides some of their traffic, since replicas prove the floods that they see.
    pub each: Option<Level>,
    /// A flood has crossed it.
    pub is_crossed: bool,
}

/// What an attack's seconds are judged against.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub ceilings: Vec<Ceiling>,
    /// The classes of its flood. What is missing or hidden is taken for more of that.
    pub flooded: ClassSet,
    /// The most that its flood is known to have been in a second.
    pub peak: Volume,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Quiet,
    /// The traffic seen or dropped is over a limit.
    Flood,
    /// The export and the counters are over a limit if they hold different packets, as they may at this edge, or else behind
    /// a rate limit.
    Together(Option<NodeName>),
    /// The traffic is over a limit if this wider rule's drops were going to the target.
    UnderWider(IpNet),
    /// The traffic is over a limit if the drops went to the addresses that the limit is for.
    Neighbours,
    /// The traffic is over a limit if the drops were of the classes that the limit is for.
    OtherClass,
    /// The traffic is over a limit if the filter, which spares part of a class, dropped none of what was seen.
    InPart,
    /// The traffic is over a limit if a kernel's counters stand for merged segments, or for frames of unknown length.
    OtherUnit,
    /// No replica has read the second.
    Unread,
    /// Missing records could hide the flood.
    Missing,
    /// These edges, among others, may have been dropping it.
    SilentEdges(Vec<NodeName>),
    /// Nothing shows of the flood, but this edge would hide it.
    Uncounted(NodeName),
}

pub(crate) fn reaches(volume: Volume, limit: Limit) -> bool {
    volume.packets >= limit.pps || volume.bytes >= limit.bps.div_ceil(8)
}

/// The most that a flood has been in a second, whether that was proved, dropped or exported.
pub(crate) fn peak(terms: &Terms, book: &Book) -> Volume {
    let exported = book.carriers.as_ref().map_or(0, |known| known.peaks[1].packets);
    terms.peak.times((exported as f64 / terms.peak.packets.max(1) as f64).max(1.0))
}

/// One ceiling, and the traffic in the export that it is compared with.
struct Case<'a> {
    ceiling: Ceiling,
    seen: &'a ByClass,
    /// The traffic is one host's or subnet's inside a cover.
    is_member: bool,
}

fn cases<'a>(terms: &Terms, export: &'a Export) -> Vec<Case<'a>> {
    let mut cases = Vec::new();
    for &ceiling in &terms.ceilings {
        let (members, before) =
            (export.busiest.iter().filter(|(level, _)| Some(*level) == ceiling.each), cases.len());
        cases.extend(members.map(|(_, seen)| Case { ceiling, seen, is_member: true }));
        if cases.len() == before {
            cases.push(Case { ceiling, seen: &export.judged, is_member: false });
        }
    }
    cases
}

impl Case<'_> {
    fn is_for_inner_rows(&self) -> bool {
        self.ceiling.each == Some(Level::Prefix)
    }

    /// Whether a counter holds only the addresses that the ceiling is for.
    fn owns(&self, counted: &Counted, book: &Book) -> bool {
        let is_own_row = counted.place == Place::OwnRow
            || (counted.place == Place::Anywhere && book.inner_rows.is_empty())
            // Whichever address they are for, the diversion is what stops them.
            || (counted.place == Place::Shared && book.period().effect.step == Mitigation::Divert);
        is_own_row && self.ceiling.each.is_none()
    }

    /// What wider rules' filters have dropped on its way to this very target, at the least and at the most.
    fn under_wider(&self, second: &Second) -> [Volume; 2] {
        let classes = self.ceiling.on.classes;
        let counters = second.entry.counted.iter().filter(|it| it.place == Place::UnderWider);
        let sure = counters
            .clone()
            .filter(|it| it.classes.without(classes).is_empty() && self.ceiling.each.is_none());
        let possible = counters.filter(|it| !(it.classes & classes).is_empty());
        [sure.map(|it| it.rate.less(it.unit_doubt)).sum(), possible.map(|it| it.rate.less(it.exported)).sum()]
    }

    /// A counter that was read late may hold a pulse, so it counts in full.
    fn is_flood(&self, second: &Second, book: &Book) -> bool {
        let ClassLimit { classes, limit } = self.ceiling.on;
        let own =
            second.counters().filter(|it| self.owns(it, book) && it.classes.without(classes).is_empty());
        reaches(second.least(self.seen, classes, |it| self.owns(it, book)), limit)
            || reaches(
                own.map(|it| it.rate.less(it.unit_doubt + second.told_by_export(it))).sum::<Volume>()
                    + self.under_wider(second)[0],
                limit,
            )
    }

    /// Wider rules hit all of the `covered` classes.
    fn most(&self, second: &Second, export: &Export, covered: ClassSet) -> Volume {
        let classes = self.ceiling.on.classes;
        let part = if self.is_member { self.seen } else { &export.own };
        let mut beside = second.shown_beside(part, classes);
        if !self.ceiling.is_crossed && classes != ClassSet::ALL {
            beside += second.shown_beside(&export.own, classes).times(SAMPLING_MARGIN - 1.0);
        }
        let wider = second.entry.counted.iter().filter(|it| it.place == Place::UnderWider);
        let shown = second.counted_of(
            self.seen.sum(wider.fold(ClassSet::NONE, |all, it| all | it.classes) & classes & covered),
        );
        second.most(self.seen, classes, beside) + self.under_wider(second)[1].less(shown)
    }
}

impl Account {
    /// Judges one second of a rule or an alert.
    pub fn judge(&self, target: IpNet, epoch: Epoch, terms: &Terms) -> Verdict {
        let Some(book) = self.books.get(&target) else { return Verdict::Unread };
        let (second, unread) = (book.second(epoch, &self.edges), Export::default());
        let export = second.entry.export.as_deref().unwrap_or(&unread);
        let mut cases = cases(terms, export);
        if cases.iter().any(|case| !case.is_for_inner_rows() && case.is_flood(&second, book)) {
            return Verdict::Flood;
        }
        if !second.is_read() {
            return Verdict::Unread;
        }
        cases.retain(|case| {
            case.ceiling.on.limit != Limit::NONE && !(case.ceiling.on.classes & terms.flooded).is_empty()
        });
        let inner =
            Vec::from_iter(cases.extract_if(.., |case| case.is_for_inner_rows()).map(|it| it.ceiling.on));
        let is_under_wider = second.entry.counted.iter().any(|it| it.place == Place::UnderWider);
        let wider = around(&self.wide, target).take_while(|_| is_under_wider);
        let in_part =
            wider.filter_map(|(wider, _)| Some(self.books.get(&wider)?.second(epoch, &self.edges).in_part()));
        let covered = in_part.fold(ClassSet::ALL, ClassSet::without);
        let is_over = |case: &Case<'_>, more| {
            let ClassLimit { classes, limit } = case.ceiling.on;
            let with = |hidden| case.seen.sum(classes) + hidden + case.under_wider(&second)[1];
            reaches(case.most(&second, export, covered) + more, limit)
                && book
                    .hidden_by_earlier(epoch, classes, &self.edges)
                    .is_none_or(|hidden| reaches(with(hidden) + more, limit))
        };
        if let Some(case) = cases.iter().find(|case| is_over(case, Volume::ZERO)) {
            return self.why_over(case, &second, book, epoch);
        }
        let may_flood_inner_row = |on: &ClassLimit| {
            let hidden = second.hidden_in_inner_rows(on.classes);
            let fills = |more| {
                more != Volume::ZERO && on.limit.load(more) + f64::from(second.entry.inner_load) >= 1.0
            };
            reaches(hidden, on.limit)
                || (fills(hidden) && book.hidden_by_earlier(epoch, on.classes, &self.edges).is_none_or(fills))
        };
        if inner.iter().any(may_flood_inner_row) {
            return Verdict::Neighbours;
        }
        // A rule that has nothing to stop lets nothing through by ending, whatever the others drop.
        if second.most(&export.judged, second.stopped, Volume::ZERO) != Volume::ZERO {
            for case in &cases {
                let classes = case.ceiling.on.classes.without(second.whole);
                let first_over = |looks_back: bool| {
                    let mut hidden = Volume::ZERO;
                    self.hidden_by_wider(target, epoch, classes).find(|(wider, more)| {
                        let most = looks_back
                            .then(|| self.books[wider].hidden_by_earlier(epoch, classes, &self.edges));
                        hidden += most.flatten().map_or(*more, |most| most.zip(*more, u64::min));
                        is_over(case, hidden)
                    })
                };
                if let Some((wider, _)) = first_over(false).and_then(|_| first_over(true)) {
                    return Verdict::UnderWider(wider);
                }
            }
        }
        if cases.is_empty() {
            return Verdict::Quiet;
        }
        let is_over_with = |more| more != Volume::ZERO && cases.iter().any(|case| is_over(case, more));
        let allowance = export.lacking.map(|part| peak(terms, book).times(part.into()));
        let Some(allowance) = allowance.filter(|more| !is_over_with(*more)) else { return Verdict::Missing };
        let silent = || book.silent_carriers(epoch, &self.edges);
        let is_allowed_for = || {
            let back = silent().map(|edge| self.edges.gap_around(edge, epoch).map(|_| edge));
            let shares =
                back.collect::<Option<Vec<_>>>().and_then(|it| book.peak_shares(&it, peak(terms, book)));
            shares.is_some_and(|more| !is_over_with(allowance + more))
        };
        let silent = Vec::from_iter(silent().take(EDGES_NAMED).map(|edge| self.edges.name(edge).clone()));
        match second.entry.uncounted {
            _ if !book.is_ruled() => Verdict::Quiet,
            _ if !silent.is_empty() && !is_allowed_for() => Verdict::SilentEdges(silent),
            Some(edge) => Verdict::Uncounted(self.edges.name(edge as usize).clone()),
            None => Verdict::Quiet,
        }
    }

    /// The classes whose own limits a shared counter may be over, if the second is quiet by every other limit.
    pub fn doubted_classes(&self, target: IpNet, epoch: Epoch, terms: &Terms) -> Option<ClassSet> {
        let judge = |ceilings| self.judge(target, epoch, &Terms { ceilings, ..*terms });
        let (doubted, others): (Vec<_>, _) =
            terms.ceilings.iter().partition(|it| judge(vec![**it]) == Verdict::OtherClass);
        let classes = doubted.iter().fold(ClassSet::NONE, |all, it: &Ceiling| all | it.on.classes);
        (judge(others) == Verdict::Quiet).then_some(classes)
    }

    fn why_over(&self, case: &Case<'_>, second: &Second, book: &Book, epoch: Epoch) -> Verdict {
        let ClassLimit { classes, .. } = case.ceiling.on;
        let mut counters = second.counters_of(classes);
        if counters.clone().any(|it| !case.owns(it, book)) {
            Verdict::Neighbours
        } else if counters.any(|it| !it.classes.without(classes).is_empty()) {
            Verdict::OtherClass
        } else if second.counters_of(classes & second.in_part()).next().is_some() {
            Verdict::InPart
        } else if second.is_unit_doubted() {
            Verdict::OtherUnit
        } else {
            let roll = self.edges.roll(epoch);
            let open = book.periods_in(roll).find_map(|period| roll.open_edge(&period));
            let open = open.or(second.entry.lacked_at.map(|edge| edge as usize));
            Verdict::Together(open.map(|edge| self.edges.name(edge).clone()))
        }
    }

    /// What each wider rule has dropped out of sight in some classes, with counters that do not say where it was going.
    /// Drops that are a flood on the wider target by themselves are that attack's.
    fn hidden_by_wider(
        &self,
        target: IpNet,
        epoch: Epoch,
        classes: ClassSet,
    ) -> impl Iterator<Item = (IpNet, Volume)> {
        around(&self.wide, target).filter_map(move |(wider, wide)| {
            let second = self.books.get(&wider).filter(|_| wide.hits(target))?.second(epoch, &self.edges);
            let counters = second.counters_of(classes).filter(|it| it.place == Place::Anywhere);
            let covered = counters.clone().fold(ClassSet::NONE, |all, it| all | it.classes);
            let unexported: Volume = counters.map(|it| it.rate.less(it.exported)).sum();
            let shown =
                second.entry.export.as_ref().map_or(Volume::ZERO, |it| second.matched(&it.own, covered));
            let hidden = unexported.less(second.counted_of(shown));
            (!reaches(unexported, wide.limit)).then_some((wider, hidden))
        })
    }
}
