//! Judges which links are surely over their share of their speed, and when they have been calm for long enough.
//!
//! A count that lacks something is still a lower bound, so any window can show a link to be full. Only a settled one that has
//! heard the link's router can show it to be calm.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{
    Count, Epoch, Link, LinkId, Missing, MissingKind, Plan, Time, Unit, Volume, bits_on_link,
};
use floodwall_rules::{Concern, EndedBy, Finding, Warning, WarningNews, Warnings};
use floodwall_sketch::{Bounds, Key, bits_and_margin};

use crate::rates::Rates;

/// A link must be over its share for at least so long. One with few samples may need up to the second number to be sure of.
const SPANS: [usize; 2] = [5, 60];
const CALM_SECONDS: u32 = 300;
/// An alert's figures are renewed this often, or while it lacks a description, every second number of seconds.
const RENEWED_SECONDS: [Epoch; 2] = [30, 3];

/// The links' counts in one window.
pub(crate) struct Second<'a> {
    pub(crate) epoch: Epoch,
    pub(crate) is_settled: bool,
    pub(crate) missing: &'a [Missing],
    pub(crate) rows: &'a [(Key, Bounds)],
}

#[derive(Default)]
struct Course {
    /// The seconds in which it was not surely under its share.
    busy: BTreeMap<Epoch, Count>,
    /// The newest second that ended a span in which it was surely over, and a mean second of the last five then.
    full: Option<(Epoch, Volume)>,
    /// The newest second that was not calm, and how many calm ones have followed.
    calm: (Epoch, u32),
}

#[derive(Default)]
pub(crate) struct FullLinks {
    courses: BTreeMap<LinkId, Course>,
    pub(crate) rates: Rates,
}

impl Course {
    /// The sums of the busy seconds in a row that end with one, from the shortest on.
    fn runs(&self, epoch: Epoch) -> impl Iterator<Item = Count> + Clone {
        let unbroken =
            self.busy.range(..=epoch).rev().zip(0..).take_while(move |((it, _), back)| **it == epoch - back);
        unbroken.take(SPANS[1]).scan(Count::ZERO, |sum, ((_, count), _)| {
            *sum += *count;
            Some(*sum)
        })
    }

    /// `line` is its share of its speed, in bits a second.
    fn judge(&mut self, epoch: Epoch, line: f64) {
        let mut spans = self.runs(epoch).zip(1..).skip(SPANS[0] - 1).peekable();
        let Some(last) = spans.peek().map(|(sum, _)| sum.volume().times(1.0 / SPANS[0] as f64)) else {
            return;
        };
        let is_full = spans.any(|(sum, seconds)| {
            let (bits, margin) = bits_and_margin(sum, 0.0);
            bits - margin > line * f64::from(seconds)
        });
        drop(spans);
        if is_full {
            self.full = self.full.filter(|(newest, _)| *newest > epoch).or(Some((epoch, last)));
        }
        if (is_full || bits_on_link(last) as f64 > line) && epoch >= self.calm.0 {
            self.calm = (epoch, 0);
        }
    }
}

/// Whether a window would have all of a link's traffic. A missing collector may be its router's, unless it has some.
fn is_heard(link: &Link<'_>, has_traffic: bool, missing: &[Missing]) -> bool {
    missing.iter().all(|it| match it.kind {
        MissingKind::Exporter => {
            it.name.parse::<IpAddr>().is_ok_and(|name| link.router.addresses().all(|it| it != name))
        }
        _ => has_traffic,
    })
}

pub(crate) fn link_of(alert: &floodwall_rules::Rule) -> Option<LinkId> {
    let Concern::Link(id) = alert.warning.as_ref()?.concern else { return None };
    Some(id)
}

impl FullLinks {
    /// A window may come while it is open, and must come once when it has settled.
    pub(crate) fn handle_second(&mut self, second: &Second<'_>, plan: &Plan, warnings: &Warnings) {
        let Some(share) = plan.policy.link_alert else { return };
        let (find, epoch) = (plan.policy.exporters.link_finder(), second.epoch);
        let mut alerted =
            BTreeMap::from_iter(warnings.all().filter_map(|it| link_of(it)).map(|id| (id, None)));
        for (key, Bounds { upper, doubt }) in second.rows {
            let Key::Link(id) = key else { continue };
            let Some(link) = find(*id) else { continue };
            let (line, mut count) = (share.of(link.speed) as f64, upper.zip(*doubt, u64::saturating_sub));
            // The margin goes by the packets that were sampled, however few records have brought them.
            count.records =
                self.rates.of(&link).map_or(count.records, |rate| count.packets / u64::from(rate.max(1)));
            let (bits, margin) = bits_and_margin(count, line);
            if count.packets > 0 && bits + margin >= line {
                let course = self.courses.entry(*id).or_default();
                course.busy.insert(epoch, count);
                course.judge(epoch, line);
            }
            let may_be_over = bits_on_link(upper.volume()) as f64 > line && *doubt != Count::ZERO;
            alerted.entry(*id).and_modify(|it| *it = Some(may_be_over));
        }
        for (id, may_be_over) in alerted.into_iter().filter(|_| second.is_settled) {
            let is_known =
                find(id).is_some_and(|link| is_heard(&link, may_be_over.is_some(), second.missing));
            let (since, seconds) = &mut self.courses.entry(id).or_default().calm;
            *seconds += u32::from(is_known && may_be_over != Some(true) && epoch > *since);
        }
    }

    /// No window before this one will come any more.
    pub(crate) fn forget_before(&mut self, epoch: Epoch, warnings: &Warnings) {
        self.courses.retain(|id, course| {
            course.busy = course.busy.split_off(&(epoch - SPANS[1] as Epoch));
            !course.busy.is_empty() || warnings.of(&Concern::Link(*id)).is_some()
        });
    }

    /// What the ledger lacks, with the alerts that have waited longest for a description first.
    pub(crate) fn news(&self, plan: &Plan, warnings: &Warnings) -> Vec<WarningNews> {
        let finder = plan.policy.exporters.link_finder();
        let find = |id| finder(id).filter(|_| plan.policy.link_alert.is_some());
        let ends = warnings.all().filter_map(|alert| {
            let id = link_of(alert)?;
            let is_calm = self.courses.get(&id).is_some_and(|it| it.calm.1 >= CALM_SECONDS);
            let by =
                if find(id).is_none() { EndedBy::Unwatched } else { is_calm.then_some(EndedBy::Calm)? };
            Some(WarningNews::Ended(alert.id().clone(), by))
        });
        let mut found = Vec::from_iter(self.courses.iter().filter_map(|(id, course)| {
            let (link, (epoch, traffic)) =
                (find(*id)?, course.full.filter(|_| course.calm.1 < CALM_SECONDS)?);
            let alert = warnings.of(&Concern::Link(*id));
            let described_at = alert.and_then(|it| Some(it.description.as_ref()?.at));
            let told_in = alert.and_then(|it| Some(it.warning.as_ref()?.at.epoch()));
            let is_due =
                told_in.is_none_or(|it| epoch - it >= RENEWED_SECONDS[usize::from(described_at.is_none())]);
            let warning = Warning {
                concern: Concern::Link(*id),
                name: link.label(),
                since: Time::start_of(epoch + 1 - SPANS[0] as Epoch),
                at: Time::start_of(epoch),
                traffic,
                unit: Unit::Bits,
                measured: bits_on_link(traffic),
                reference: link.speed,
            };
            let finding =
                Finding { warning, target: id.router.into(), customer: String::new(), description: None };
            is_due.then_some((described_at, finding))
        }));
        found.sort_by_key(|(described_at, _)| *described_at);
        found.into_iter().map(|(_, it)| WarningNews::Found(it.into())).chain(ends).collect()
    }
}

#[cfg(test)]
mod tests;
