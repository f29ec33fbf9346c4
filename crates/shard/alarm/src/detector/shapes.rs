//! Keeps a summary of each watched target, and of any other that somebody asks about.

use std::collections::BTreeSet;

use floodwall_fingerprint::Peaks;
use floodwall_model::{Level, Portion, Role, Selector, Time, Volume};
use floodwall_wire::alarm::Description;
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use super::copies::Feed;
use super::matches::Fitting;
use super::series::Slice;
use super::summary::{KEPT, Specimen, Summary, View};
use super::track::Test;
use super::{CollectorId, Detector};
use crate::SECOND;

/// A summary that no track needs is kept for this long.
const LINGER_MS: i64 = 5000;
/// A question about a target has it described anew if that was last done this long ago.
const STALE_MS: i64 = 1500;
/// All collectors have stopped leaving rows out once no alarm has lacked any for this long.
const UNDIVIDED_MS: i64 = 300;
/// The most targets whose calm traffic is renewed at a time.
const CALM_AT_ONCE: usize = 32;
/// The present traffic is that of so many slices.
pub(super) const PRESENT: Slice = 3 * SECOND;

#[derive(Default)]
pub(super) struct Described {
    pub(super) summary: Summary,
    /// When a collector last described its past, and the number and the time of the last request for that.
    pub(super) described_at: Time,
    asked: (u32, Time),
    pub(super) fitting: Option<Box<Fitting>>,
    /// Under an operator's matches, its traffic when it last had no flood. One that they stop is never proved, and so has no fitting.
    /// What they hit is from the last description, since collectors send that only when they are asked.
    calm: Option<Vec<Portion>>,
    /// Its operators' matches, each with when it was last seen to stand.
    ordered: Vec<(Selector, Slice)>,
}

impl Described {
    /// The operators' matches that may have kept traffic out of the past before some slice.
    fn ordered_before(&self, slice: Slice) -> Vec<Selector> {
        self.ordered.iter().filter(|(_, stood)| slice - stood < KEPT).map(|(it, _)| *it).collect()
    }
}

fn is_stopped(portion: &Portion, matches: &[Selector]) -> bool {
    portion.shape.headers().without_mean().are_stopped_by(matches)
}

/// What a target's traffic looks like, in amounts a second.
pub struct Shapes {
    /// That of the last seconds, with where each portion was exported.
    pub now: Vec<(Portion, CollectorId, Source)>,
    /// That from before its flood, or if it has none from before `now`. `None` if that is not known.
    pub usual: Option<Vec<Portion>>,
}

impl Detector {
    pub(super) fn add_descriptions(
        &mut self,
        collector: CollectorId,
        read: Slice,
        descriptions: &[Description],
    ) {
        let (now, present) = (self.now, self.slice(self.now));
        for description in descriptions {
            // A sibling may have asked for a target that is about to be warm here too.
            let described = match description.reach {
                Some(_) => Some(self.described.entry(description.target).or_default()),
                None => self.described.get_mut(&description.target),
            };
            let Some(described) = described else { continue };
            described.described_at = if description.reach.is_some() { now } else { described.described_at };
            described.summary.add(collector, read, description, present);
            if let Some(fitting) = &mut described.fitting {
                fitting.handle_description(description, now);
                self.reviews.plan(description.target, fitting);
            }
        }
    }

    pub(super) fn ask_for_description(&mut self, target: IpNet) {
        self.watchlist.describe(target);
        self.described.entry(target).or_default().asked = (self.watchlist.number(), self.now);
    }

    /// Whether a target's watch is plain, or the description that has been asked for is still on its way.
    pub(super) fn awaits_description(&self, target: IpNet) -> bool {
        let is_unanswered = |it: &Described| !self.collectors.have_answered(it.asked.0, self.now);
        self.watchlist.is_plain(target) || self.described.get(&target).is_some_and(is_unanswered)
    }

    /// Whether the specimens of the last seconds can be taken for all of their traffic. Otherwise no match may be given up on them.
    pub(super) fn has_whole_present(&self) -> bool {
        !self.is_in_haste()
            && self.undivided_ms() >= UNDIVIDED_MS
            && self.collectors.hole_end(Slice::MAX) < self.slice(self.now) - PRESENT
    }

    /// The part of the collectors whose traffic to a target arrives, if need be as a second copy.
    pub(super) fn part_heard(&self, target: IpNet) -> f32 {
        let (described, present) = (self.described.get(&target), self.slice(self.now));
        let heard = (0..).zip(self.collectors.each()).filter(|(id, stream)| {
            (stream.is_present(self.now) && !described.is_some_and(|it| it.summary.may_be_deaf(*id, present)))
                || self.tree.copies.has_any_at(*id)
        });
        (heard.count().max(1) as f32 / self.plan.with_role(Role::Collector).count() as f32).min(1.0)
    }

    /// Lets go of the summaries that nothing needs, and of the matches of floods that are over.
    pub(super) fn tidy_shapes(&mut self) {
        let present = self.slice(self.now);
        self.described.retain(|target, described| {
            described.summary.forget_old(present);
            let track = self.tree.track(*target);
            described
                .fitting
                .take_if(|_| track.as_ref().is_none_or(|it| it.covered(Test::Chosen).is_empty()));
            track.is_some() || self.now.ms_since(described.described_at.max(described.asked.1)) < LINGER_MS
        });
        self.note_calm();
        if self.undivided_ms() < LINGER_MS && self.has_whole_present() {
            let has_gap = |(target, it): &(&IpNet, &Described)| {
                let row =
                    self.plan.customers.row_around(**target).filter(|_| !self.watchlist.is_plain(**target));
                row.is_some_and(|row| it.described_at.max(it.asked.1) <= self.left_until(row))
            };
            let left = self.described.iter().filter(has_gap).map(|(target, _)| *target);
            BTreeSet::from_iter(left).into_iter().for_each(|target| self.ask_for_description(target));
        }
    }

    /// Renews the calm traffic of some of the targets that have operators' matches. They take turns.
    fn note_calm(&mut self) {
        let ordered = self.tree.fine.iter().filter(|(_, it)| it.0.manual().next().is_some());
        let (ordered, present) = (Vec::from_iter(ordered.map(|(target, _)| *target)), self.slice(self.now));
        let turn = (self.now.0 / super::AGE_MS) as usize % ordered.len().div_ceil(CALM_AT_ONCE).max(1);
        for target in ordered.into_iter().skip(turn * CALM_AT_ONCE).take(CALM_AT_ONCE) {
            let standing = self.manual_matches(target);
            self.described.entry(target).and_modify(|it| {
                it.ordered.retain(|(old, stood)| present - stood < KEPT && !standing.contains(old));
                it.ordered.extend(standing.iter().map(|it| (*it, present)));
            });
            let Some(described) = self.described.get(&target).filter(|_| !self.awaits_description(target))
            else {
                continue;
            };
            let is_fresh = self.now.ms_since(described.described_at) < 2 * STALE_MS;
            let end = if is_fresh { self.slice(described.described_at) } else { present };
            let view = described.summary.view(end, |it| self.can_be_hit(it));
            let is_calm = self.has_whole_present()
                && !self.is_flood(target, view.arriving(PRESENT).map(|(_, rate)| rate));
            let new = is_calm.then(|| self.calm_past(target, &view, end)).flatten();
            let matches = described.ordered_before(present);
            self.described.entry(target).and_modify(|it| {
                it.calm = match (new, it.calm.take()) {
                    (Some(mut new), Some(old)) if !is_fresh => {
                        new.retain(|it| !is_stopped(it, &matches));
                        new.extend(old.iter().filter(|it| is_stopped(it, &matches)));
                        Some(new)
                    }
                    (new, old) => new.or(old),
                };
            });
        }
    }

    fn manual_matches(&self, target: IpNet) -> Vec<Selector> {
        self.tree.fine.get(&target).into_iter().flat_map(|it| it.0.manual()).copied().collect()
    }

    /// The traffic before the present, unless that was a flood.
    fn calm_past(&self, target: IpNet, view: &View<'_>, present: Slice) -> Option<Vec<Portion>> {
        let limits = self.limits_of(target).unwrap_or_default();
        let past = view.before_flood(present - PRESENT / 3, &limits, &self.collectors);
        past.filter(|it| !self.is_flood(target, it.iter().copied()))
    }

    /// The traffic before a flood that was proved from `onset`. What an order was stopping until then is unknown or flooded, so
    /// the calm traffic stands for it.
    pub(super) fn usual_before(&self, target: IpNet, view: &View<'_>, onset: Slice) -> Option<Vec<Portion>> {
        let mut past =
            view.before_flood(onset, &self.limits_of(target).unwrap_or_default(), &self.collectors)?;
        if let Some(described @ Described { calm: Some(calm), .. }) = self.described.get(&target) {
            let (lately, standing) = (described.ordered_before(onset), self.manual_matches(target));
            let was_hidden = |it: &Portion| is_stopped(it, &lately) && !is_stopped(it, &standing);
            past.retain(|it| !was_hidden(it));
            past.extend(calm.iter().copied().filter(was_hidden));
        }
        Some(past)
    }

    /// As [`View::peaks`]. Nothing is known of a class that an order has lately kept out of the specimens.
    pub(super) fn peaks_before(&self, target: IpNet, view: &View<'_>, onset: Slice) -> Peaks {
        let mut peaks = view.peaks(onset);
        let lately = self.described.get(&target).into_iter().flat_map(|it| it.ordered_before(onset));
        for class in lately.chain(self.manual_matches(target)).flat_map(|it| it.classes().iter()) {
            peaks[class as usize] = f32::INFINITY;
        }
        peaks
    }

    /// Whether some amounts a second are over one of a target's limits.
    fn is_flood(&self, target: IpNet, rates: impl Iterator<Item = Portion>) -> bool {
        let limits = self.limits_of(target).unwrap_or_default();
        let mut sums = vec![Volume::ZERO; limits.len()];
        for Portion { class, amounts: [packets, bytes], .. } in rates {
            for (sum, _) in sums.iter_mut().zip(&limits).filter(|(_, it)| it.classes.contains(class)) {
                *sum += Volume { packets: packets as u64, bytes: bytes as u64 };
            }
        }
        limits.iter().zip(sums).any(|(it, sum)| it.limit.load(sum) >= 1.0)
    }

    /// The specimens of a target's own traffic that no operator's match surely hits. Until the collectors have described a
    /// target, a wider one's will do.
    pub(super) fn own_specimens(&self, target: IpNet) -> Option<View<'_>> {
        let row = self.plan.customers.row_around(target)?;
        let mut described = [target].into_iter().chain(super::tree::wider(target, row.prefix));
        let is_whole = |it: &&Described| it.summary.is_known() && it.described_at > self.left_until(row);
        let summary = &described.find_map(|it| self.described.get(&it).filter(is_whole))?.summary;
        let aside = self.tree.aside(target, Test::Chosen);
        let (is_aside, manual) = (aside.within(target), self.manual_matches(target));
        // Its collector may have marked it before a narrower rule began.
        let is_stopped_inside = |it: &Specimen| {
            let inner = [Level::Host, Level::Subnet].map(|level| row.target(level, it.host));
            let inner =
                inner.iter().filter(|inner| it.tag.passes() && inner.prefix_len() > target.prefix_len());
            inner
                .filter_map(|inner| self.tree.fine.get(inner))
                .any(|(ruling, _)| !ruling.spares(it.host) && ruling.stops(&it.portion.shape.headers()))
        };
        Some(summary.view(self.slice(self.now), |it| {
            target.contains(&it.host)
                && !is_aside(it.host.into(), it.tag)
                && !is_stopped(&it.portion, &manual)
                && !is_stopped_inside(it)
                && !self.is_copy(it)
        }))
    }

    fn can_be_hit(&self, specimen: &Specimen) -> bool {
        !self.is_copy(specimen) && self.plan.policy.never_block.touching(specimen.host.into()).is_empty()
    }

    pub(super) fn is_copy(&self, specimen: &Specimen) -> bool {
        self.tree.copies.is_second(Feed::new(specimen.source, specimen.collector))
    }

    /// What all traffic to a prefix looks like, less that to the rows and never-block ranges inside it. It is `None` until the collectors have
    /// answered, which takes a tick or two. Each question has them answer anew, unless they have just done so.
    pub fn shapes(&mut self, target: IpNet) -> Option<Shapes> {
        let (now, described) = (self.now, self.described.entry(target).or_default());
        if now.ms_since(described.described_at.max(described.asked.1)) >= STALE_MS {
            self.ask_for_description(target);
        }
        let Described { summary, described_at, asked, fitting, calm, .. } = &self.described[&target];
        if now.ms_since(*described_at) >= 2 * STALE_MS || !self.collectors.have_answered(asked.0, now) {
            return None;
        }
        let present = self.slice(*described_at);
        let view = summary.view(present, |it| self.can_be_hit(it));
        let usual = match fitting {
            Some(fitting) => fitting.usual().map(<[_]>::to_vec),
            None if calm.is_some() && self.is_flood(target, view.arriving(PRESENT).map(|it| it.1)) => {
                calm.clone()
            }
            None => self.calm_past(target, &view, present),
        };
        Some(Shapes {
            now: view.arriving(PRESENT).map(|(it, rate)| (rate, it.collector, it.source)).collect(),
            usual,
        })
    }
}
