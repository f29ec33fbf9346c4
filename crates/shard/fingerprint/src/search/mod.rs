//! Finds a few matches that take a rise out of some traffic, under one limit.
//!
//! It adds, one at a time, the match with the most rise less a price times its share of the usual traffic. If that leaves too
//! much, it starts again at a lower price. All traffic is in loads, so the limit is one.

mod margin;
mod sparing;

use floodwall_model::{Fingerprint, Portion, Selector};
use itertools::Itertools;

pub(crate) use self::sparing::{MOST_LEAK, NOISE};
use crate::burden::{Burden, CHEAP};
use crate::cells::{Bits, Cells, Weights};
use crate::measure::Measure;
use crate::parting::Parting;
use crate::terms::{Base, Term, entries};
use crate::{PLAIN, RISEN, SUPPORT, surprise, unlikeness};

/// The shares of the flood that a share of the usual traffic is worth, in the order in which they are tried.
pub(crate) const PRICES: [f32; 5] = [32.0, 8.0, 2.0, 0.5, 0.1];
/// The most that a rule's matches take in a TCAM.
pub(crate) const MOST_ENTRIES: u32 = 64;
/// It is enough to leave this part of the rise.
const LEFT_OF_RISE: f32 = 0.05;
/// Where the usual traffic is not known, this much of what is left may be it.
pub(crate) const UNKNOWN_USUAL: f32 = 0.7;
/// From this rise on, even a sliver of the ports carries much.
const LARGE: f32 = 20.0;
/// A lost SYN is a lost connection, and so counts as this many packets.
const OPENING: f32 = 10.0;
/// The share of the usual traffic that it is worth to be rid of matches that may fail.
const INSURANCE: f32 = 0.05;
/// Matches that leave this part of a proved flood have not answered it.
const UNANSWERED: f32 = 0.8;
/// Matches that seem to leave less than this load are far from the limit, whatever luck has done.
const MUCH_LEFT: f32 = 0.5;
/// Two answers whose harm differs by less than this are as cheap as each other.
const SLIGHT: f32 = 0.03;
/// The traffic beside a match is taken to have risen by at most one time for so many usual samples.
const PER_LIFT: f32 = 8.0;
/// What setting up a search costs for each portion and base, in tried matches.
const SETTING_UP: usize = 8;

/// How sure it must be that less than the limit is left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// The samples say so. A leak can be mended in time.
    Likely,
    /// Chance hardly allows anything else.
    Sure,
}

pub(crate) struct Search {
    now: Cells,
    usual: Cells,
    is_usual_known: bool,
    /// Shares of the usual traffic.
    harms: Weights,
    bases: Vec<Base>,
    /// The load of other classes, which no match here can take out.
    outside: f32,
    /// As [`Scope::heard`](crate::Scope::heard).
    heard: f32,
    rise: f32,
    /// The load that counts as the whole flood. A hundredth of a large one still matters.
    scale: f32,
    /// The mean load of a sample now, and before.
    means: [f32; 2],
    /// The rule's matches, which were not fitted to these samples.
    pub(crate) kept: Vec<Selector>,
    /// What it takes to drop much of the service. It is `None` where no answer has to stop a flood by itself.
    pub(crate) burden: Option<Burden>,
    /// How many matches have been tried.
    pub(crate) work: usize,
}

/// The share of the usual traffic that it is worth dropping to stop such a share of a flood.
pub(crate) fn cost_of_leak(leak: f32) -> f32 {
    1.5 * (leak - 0.04).max(0.0)
}

pub(crate) fn range_ends(matches: &[Selector]) -> f32 {
    let ranges = matches.iter().flat_map(|it| [it.src_port, it.dst_port, it.length]).flatten();
    2.0 * ranges.filter(|(first, last)| first < last).count() as f32
}

/// Each term is a way out for the flood. So only a match's last one may stay though it spares no traffic that was seen,
/// or is a range that spares no more of the service than of the flood but for chance.
fn fewest(whole: Term, mut terms: Vec<&Term>) -> impl Iterator<Item = &Term> {
    terms.sort_by(|one, other| {
        one.selector.src.cmp(&other.selector.src).then(one.breadth.total_cmp(&other.breadth))
    });
    let harmed = |terms: &[&Term]| terms.iter().fold(whole.usual, |all, term| all & term.usual);
    let hit = |terms: &[&Term]| terms.iter().fold(whole.now, |all, term| all & term.now).count() as f32;
    for place in (0..terms.len()).rev() {
        let mut others = terms.clone();
        let own = others.remove(place).selector;
        // Clients draw their ports at random, so luck has the most tries there.
        let (is_range, needed) =
            (range_ends(&[own]) > 0.0, if own.src_port.is_some() { PLAIN } else { RISEN });
        let [without, with] = [&others, &terms].map(|it| harmed(it).count() as f32);
        let (of_service, of_flood) = (with / without, hit(&terms) / hit(&others));
        let is_luck = of_service >= of_flood || unlikeness(without, of_service, of_flood) < needed;
        if !others.is_empty() && (with == without || (is_range && is_luck)) {
            terms = others;
        }
    }
    terms.into_iter()
}

/// The usual traffic in some classes, and the packets of all of it.
pub(crate) type Usual<'a> = Option<(&'a [Portion], f32)>;

impl Search {
    pub(crate) fn new(
        now: &[Portion],
        usual: Usual<'_>,
        bases: &[Selector],
        measure: Measure,
        outside: f32,
        heard: f32,
    ) -> Self {
        let (before, packets) = usual.unwrap_or_default();
        let harm = |it: &Portion| {
            let is_opening = it.shape.headers().tcp_flags.is_some_and(|flags| flags & 0x02 != 0);
            it.amounts[0] / packets * if is_opening { OPENING } else { 1.0 }
        };
        let [cells, usual_cells] = [now, before].map(|portions| Cells::new(portions, |it| measure.load(it)));
        let usual_cells = usual_cells.into_reported();
        let rise = (measure.sum(now) - measure.sum(before)).max(0.1);
        let mean = |all: &[Portion]| {
            measure.sum(all) / all.iter().filter(|it| measure.load(it) > 0.0).count().max(1) as f32
        };
        Self {
            bases: bases.iter().map(|base| Base::new(*base, &cells, &usual_cells, rise >= LARGE)).collect(),
            now: cells,
            usual: usual_cells,
            is_usual_known: usual.is_some(),
            harms: Weights::new(before.iter().map(harm)),
            outside,
            heard,
            kept: Vec::new(),
            burden: None,
            rise,
            scale: rise.min(5.0),
            means: [mean(now), mean(before).max(0.002)],
            work: SETTING_UP * (now.len() + before.len()) * (1 + bases.len()),
        }
    }

    /// Adds matches to `kept`. They hit more of the service only if harmless ones will not do.
    pub(crate) fn choose(&mut self, kept: &[Selector], most: usize, need: Need) -> Vec<Selector> {
        let traded = self.trade(kept, most, need);
        self.sparing(kept, &traded, most, need).unwrap_or(traded)
    }

    /// Adds matches to `kept`, and values the usual traffic less until they are enough. Whole bases come last.
    fn trade(&mut self, kept: &[Selector], most: usize, need: Need) -> Vec<Selector> {
        let mut tried = Vec::new();
        for price in PRICES {
            let matches = self.extend(kept, most, price);
            let matches = if self.burden.is_some() { self.with_margin(matches, most) } else { matches };
            let is_done = !matches.is_empty() && self.is_enough(&matches) && self.stops(&matches, need);
            let is_done = is_done && (price < PRICES[1] || !self.may_fail(&matches));
            tried.extend(Some(matches).filter(|it| !it.is_empty()));
            if is_done {
                return self.best(tried, need);
            }
        }
        let is_used = |base: &&Term| {
            self.has_risen([base.now, base.usual], [base.now, base.usual], 0.0)
                || kept.iter().any(|it| base.selector.holds(*it))
        };
        let wholes = || self.bases.iter().map(|base| &base.whole);
        for coarse in [wholes().filter(is_used).collect_vec(), wholes().collect()] {
            let others = kept.iter().filter(|it| !coarse.iter().any(|base| base.selector.holds(**it)));
            tried.push(others.copied().chain(coarse.iter().map(|base| base.selector)).collect());
        }
        self.best(tried, need)
    }

    /// Of answers that all leave too much, the best leaves the least. Until every cheap one has failed, a dear one does not
    /// count, and nor does one that takes more of the service where that has not risen.
    pub(crate) fn best(&self, tried: impl IntoIterator<Item = Vec<Selector>>, need: Need) -> Vec<Selector> {
        let rank = |it: &[Selector]| {
            (if self.stops(it, need) { 0.0 } else { self.most_left(it, need) }, self.regret(it))
        };
        let mut tried = tried.into_iter().filter(|it| !it.is_empty()).collect_vec();
        let cheap = tried.iter().filter(|it| self.is_cheap(it) && !self.has_failed(it));
        if let Some(cheap) = cheap.min_by(|one, other| self.harm(one).total_cmp(&self.harm(other))) {
            let (harm, left) = (self.harm(cheap), self.left_by(cheap));
            tried.retain(|it| {
                let [now, usual] = self.left_by(it);
                let more = [left[0].without(now), left[1].without(usual)];
                self.harm(it) <= (harm + SLIGHT).min(CHEAP)
                    || (self.harm(it) <= CHEAP && self.has_risen(more, left, 0.0))
            });
        }
        let ranked = tried.into_iter().map(|it| (rank(&it), it));
        let best =
            ranked.min_by(|(one, _), (other, _)| one.0.total_cmp(&other.0).then(one.1.total_cmp(&other.1)));
        best.map(|(_, matches)| matches).unwrap_or_default()
    }

    /// Whether some matches hit little of the service, and not only of its samples.
    fn is_cheap(&self, matches: &[Selector]) -> bool {
        self.harm(matches) <= CHEAP && !self.parting(matches).may_be_dear()
    }

    /// Whether some matches leave much of the limit for the sake of a service that they may not spare. They must then be sure.
    fn is_gamble(&self, matches: &[Selector]) -> bool {
        self.usual.all.count() > 0
            && self.likely_left(matches) > MUCH_LEFT
            && self.parting(matches).may_be_dear()
    }

    fn parting<'a>(&self, matches: &'a [Selector]) -> Parting<'a> {
        let ([now, usual], samples) = (self.left_by(matches), self.usual.all.count());
        let of_usual = (samples - usual.count()) as f32 / samples.max(1) as f32;
        let of_flood = (1.0 - self.now.loads.sum(now) / self.now.loads.sum(self.now.all)).max(0.0);
        Parting { matches, of_usual, of_flood, usual_samples: samples as usize }
    }

    /// Whether what some matches leave meets the burden.
    fn has_failed(&self, matches: &[Selector]) -> bool {
        let (left, open) = (self.now.left_by(matches), self.now.left_by(&self.kept));
        let (load, room) = (self.now.loads.sum(left), self.room(matches) - self.outside);
        self.burden.is_none_or(|it| {
            (it.is_proved && load >= UNANSWERED * self.now.loads.sum(open))
                || it.is_met(left.count() as f32, load, room)
        })
    }

    /// Adds the matches that are worth a price, until there are enough or `most`.
    pub(crate) fn extend(&mut self, kept: &[Selector], most: usize, price: f32) -> Vec<Selector> {
        self.extend_at(kept, most, [price; 2])
    }

    /// The same with one price for the usual traffic that samples have shown, and one for what they may have missed.
    fn extend_at(&mut self, kept: &[Selector], most: usize, price: [f32; 2]) -> Vec<Selector> {
        let (mut matches, mut left) = (kept.to_vec(), self.left_by(kept));
        while !self.leaves_little(left) && matches.len() < most {
            let taken = matches.iter().map(entries).sum::<u32>()
                + (Fingerprint::MOST_SELECTORS - matches.len() - 1) as u32;
            let (room, mut work) = (MOST_ENTRIES.saturating_sub(taken), 0);
            let open = self.bases.iter().filter(|base| (base.whole.now & left[0]).count() >= SUPPORT);
            let starts = open.flat_map(|base| (0..base.groups.len().max(1)).map(move |first| (base, first)));
            let found = starts.map(|(base, first)| self.climb(base, first, left, (price, room), &mut work));
            let best = found.max_by(|one, other| one.0.total_cmp(&other.0)).filter(|(score, _)| *score > 0.0);
            self.work += work;
            let Some((_, selector)) = best else { break };
            matches.retain(|it| !selector.holds(*it));
            matches.push(selector);
            left =
                [left[0].without(self.now.hit_by(&selector)), left[1].without(self.usual.hit_by(&selector))];
        }
        matches
    }

    /// Improves a match one field at a time, starting with the group `first`. Returns its score too.
    fn climb(
        &self,
        base: &Base,
        first: usize,
        left: [Bits; 2],
        ([price, of_unseen], room): ([f32; 2], u32),
        work: &mut usize,
    ) -> (f32, Selector) {
        let whole = Term { now: base.whole.now & left[0], usual: base.whole.usual & left[1], ..base.whole };
        // A fitted term misses about one sample's worth of the flood, so it must save at least that much.
        let doubt = self.now.loads.sum(whole.now) / whole.now.count() as f32 / self.scale;
        // By the rule of three, no usual sample need have shown this share, of which a match hits its breadth.
        let unseen = 1.0 / (3 + self.usual.all.count()) as f32;
        let spent = self.harms.sum(self.usual.all.without(left[1]));
        let (groups, any) = (base.groups.len().max(1), Term { breadth: 1.0, entries: 1, ..whole });
        let (mut taken, mut score, mut unchanged) = (vec![None::<&Term>; groups], f32::MIN, 0);
        for turn in (0..groups).cycle().skip(first) {
            let (mut rest, mut terms) = (whole, 0.0);
            for (_, other) in
                taken.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))).filter(|it| it.0 != turn)
            {
                (rest.now, rest.usual, terms) = (rest.now & other.now, rest.usual & other.usual, terms + 1.0);
                (rest.breadth, rest.entries) = (rest.breadth * other.breadth, rest.entries * other.entries);
            }
            let (group, at_most) =
                (base.groups.get(turn).map_or(&[][..], |it| it), self.now.loads.sum(rest.now) / self.scale);
            unchanged += 1;
            for option in [None].into_iter().chain(group.iter().map(Some)) {
                let term = option.unwrap_or(&any);
                let (now, usual, size) =
                    (rest.now & term.now, rest.usual & term.usual, rest.entries * term.entries);
                let cost = doubt * (terms + f32::from(option.is_some()))
                    + 0.002 * size as f32
                    + of_unseen * unseen * rest.breadth * term.breadth;
                // Nothing is easier for a flood to change than its source, so that is matched only to spare what was seen.
                let is_idle = term.selector.src.is_some() && usual == rest.usual;
                if size > room || at_most - cost <= score || is_idle {
                    continue;
                }
                *work += 1;
                let value = self.now.loads.sum(now) / self.scale - cost;
                if value <= score {
                    continue;
                }
                let value = value - self.usual.loads.sum(usual) / self.scale - price * self.harms.sum(usual);
                if value > score + 1e-6 && self.has_risen([now, usual], [whole.now, whole.usual], spent) {
                    (score, taken[turn], unchanged) = (value, option, 1);
                }
            }
            if unchanged >= groups {
                break;
            }
        }
        // A term that spared the service only by luck is left out. A match that is to be harmless pays for what it had spared.
        let worth = |terms: &[&Term]| {
            let [now, usual] = terms
                .iter()
                .fold([whole.now, whole.usual], |[now, usual], it| [now & it.now, usual & it.usual]);
            (self.now.loads.sum(now) - self.usual.loads.sum(usual)) / self.scale
                - price * self.harms.sum(usual)
        };
        let taken = taken.into_iter().flatten().collect_vec();
        let needed = fewest(whole, taken.clone()).collect_vec();
        let score = if price > of_unseen { score + (worth(&needed) - worth(&taken)).min(0.0) } else { score };
        let selector = needed.into_iter().try_fold(whole.selector, |all, term| all.and(term.selector));
        selector.map_or((f32::MIN, whole.selector), |selector| (score, selector))
    }

    /// The more that dropping it would cost the service, the plainer its rise must be.
    ///
    /// While it is cheap together with the harm that has been `spent`, it must also stand out from the traffic that it is `among`.
    /// If a flood lifts all of a service, thousands of small parts of that have risen, and luck makes some look like vectors.
    fn has_risen(&self, [now, usual]: [Bits; 2], among: [Bits; 2], spent: f32) -> bool {
        let harm = self.harms.sum(usual);
        let beside = self.now.loads.sum(among[0].without(now)) / self.usual_at_most(among[1].without(usual));
        let lift = if spent + harm <= CHEAP {
            beside.min(self.usual.all.count() as f32 / PER_LIFT).max(1.0)
        } else {
            1.0
        };
        let doubt = (3.0 * (lift - 1.0)).min(1.0);
        let error = 1.5 * doubt * self.means[1] * (usual.count() as f32).sqrt();
        let needed = RISEN * (1.0 + doubt) + (30.0 * harm).min(PLAIN - RISEN) * (1.0 + 3.0 * doubt);
        surprise(now.count() as f32, self.now.loads.sum(now), lift * (self.usual_at_most(usual) + error))
            >= needed
    }

    fn usual_at_most(&self, usual: Bits) -> f32 {
        self.usual.loads.sum(usual) + self.means[1] * (1.0 + (usual.count() as f32).sqrt())
    }

    /// The load that some matches leave in these classes. In a short span the service alone can seem to be over the limit, so
    /// what has not risen counts as it usually is.
    fn likely_left(&self, matches: &[Selector]) -> f32 {
        let [now, usual] = self.left_by(matches);
        let (load, at_most) = (self.now.loads.sum(now), self.usual_at_most(usual));
        if self.is_usual([now, usual]) { load.min(at_most) } else { load }
    }

    fn is_usual(&self, [now, usual]: [Bits; 2]) -> bool {
        let evidence = surprise(now.count() as f32, self.now.loads.sum(now), self.usual_at_most(usual));
        self.is_usual_known && evidence < RISEN + 1.0
    }

    /// The part of the limit that some matches may leave. If that has risen, the collectors that are not heard have more of it.
    fn room(&self, matches: &[Selector]) -> f32 {
        if self.heard < 1.0 && self.is_usual_known && !self.is_usual(self.left_by(matches)) {
            self.heard
        } else {
            1.0
        }
    }

    fn left_by(&self, matches: &[Selector]) -> [Bits; 2] {
        [self.now.left_by(matches), self.usual.left_by(matches)]
    }

    /// The load that passes, and how much of it is no flood.
    fn loads(&self, [now, usual]: [Bits; 2]) -> (f32, f32) {
        let left = self.outside + self.now.loads.sum(now);
        (
            left,
            if self.is_usual_known {
                self.outside + self.usual.loads.sum(usual)
            } else {
                left.min(UNKNOWN_USUAL)
            },
        )
    }

    fn leaves_little(&self, left: [Bits; 2]) -> bool {
        let (load, expected) = self.loads(left);
        load <= (expected + LEFT_OF_RISE * self.rise).min((1.0 + expected.min(0.9)) / 2.0)
    }

    fn is_enough(&self, matches: &[Selector]) -> bool {
        self.leaves_little(self.left_by(matches))
    }

    /// The load that some matches leave. To be sure, it counts two errors more, and the samples that new matches may have been
    /// fitted around: three that were never drawn, and one for each end of a range.
    fn most_left(&self, matches: &[Selector], need: Need) -> f32 {
        let left = match need {
            Need::Likely if !self.is_gamble(matches) => self.likely_left(matches),
            _ => {
                let (left, open) = (self.now.left_by(matches), self.now.left_by(&self.kept));
                let (load, sample) =
                    (self.now.loads.sum(left), self.now.loads.sum(open) / open.count().max(1) as f32);
                let new = matches
                    .iter()
                    .copied()
                    .filter(|it| !self.is_base(it) && !self.kept.contains(it))
                    .collect_vec();
                let (ends, most) =
                    (range_ends(&new), load + 2.0 * load / (left.count().max(1) as f32).sqrt());
                // Single values leave no edge of a flood, so what has not risen beside them is the service.
                let is_service = ends == 0.0 && self.kept.is_empty() && self.is_usual(self.left_by(matches));
                let unseen = if new.is_empty() { 0.0 } else { 3.0 + ends };
                sample * unseen + if is_service { self.likely_left(matches) } else { most }
            }
        };
        (self.outside + left) / self.room(matches)
    }

    pub(crate) fn stops(&self, matches: &[Selector], need: Need) -> bool {
        self.most_left(matches, need) < 1.0
    }

    /// Whether some matches surely stop the flood that others have been stopping. Where they do not hold those, samples that were
    /// never drawn may have been, and in a large flood each of those is more than the limit. So many are `alike`, as parts of one flow.
    /// Only the `unrepeated` part of the traffic stands for more flows than were seen.
    pub(crate) fn may_replace(
        &self,
        old: &[Selector],
        new: &[Selector],
        [alike, unrepeated]: [f32; 2],
    ) -> bool {
        let given_up = old.iter().copied().filter(|old| !new.iter().any(|it| it.holds(*old))).collect_vec();
        let hit = self.now.all.without(self.now.left_by(&given_up));
        let (left, sample) = (self.now.left_by(new), self.now.loads.sum(hit) / hit.count().max(1) as f32);
        let lost = (hit & left).count() as f32;
        let doubt = sample * alike * ((3 + new.len()) as f32 * unrepeated + 2.0 * (lost / alike).sqrt());
        given_up.is_empty() || self.outside + self.now.loads.sum(left) + doubt < self.room(new)
    }

    fn is_base(&self, selector: &Selector) -> bool {
        self.bases.iter().any(|base| base.whole.selector == *selector)
    }

    /// The share of the usual traffic that some matches hit, with openings at their worth.
    pub(crate) fn harm(&self, matches: &[Selector]) -> f32 {
        self.harms.sum(self.usual.all.without(self.usual.left_by(matches)))
    }

    /// The share of the flood that they leave.
    pub(crate) fn leak(&self, matches: &[Selector]) -> f32 {
        let (load, expected) = self.loads(self.left_by(matches));
        (load - expected) / self.scale
    }

    /// The standard error of that.
    pub(crate) fn leak_error(&self, matches: &[Selector]) -> f32 {
        let left = self.now.left_by(matches);
        self.now.loads.sum(left) / (left.count().max(1) as f32).sqrt() / self.scale
    }

    /// The part of that error which the usual traffic alone gives.
    pub(crate) fn usual_error(&self, matches: &[Selector]) -> f32 {
        let [now, usual] = self.left_by(matches);
        let sample = self.now.loads.sum(now) / now.count().max(1) as f32;
        (self.usual.loads.sum(usual) * (sample + self.means[1])).sqrt() / self.scale
    }

    /// The load that some matches miss beyond what the samples show. That is about one sample for each end of a fitted range.
    fn unseen(&self, matches: &[Selector]) -> f32 {
        self.means[0] * range_ends(matches)
    }

    /// Whether their ranges may only by luck seem to stop the flood.
    fn may_fail(&self, matches: &[Selector]) -> bool {
        let unseen = self.unseen(matches);
        unseen > 0.0 && self.most_left(matches, Need::Sure) + unseen >= 1.0
    }

    /// The harm, the leak, the risk that what is left is over the limit, and a little for each route.
    fn regret(&self, matches: &[Selector]) -> f32 {
        let left = self.now.left_by(matches);
        let load = self.now.loads.sum(left);
        let error = if load > 0.0 { load / left.count() as f32 } else { self.means[0] }.sqrt().max(1e-3);
        let (unseen, insurance) =
            (self.unseen(matches).min(0.25), INSURANCE * f32::from(self.may_fail(matches)));
        let risk = (1.0 + (self.outside + self.likely_left(matches) + unseen - 1.0) / error).max(0.0).powi(2);
        self.harm(matches)
            + cost_of_leak(self.leak(matches))
            + 0.1 * risk
            + insurance
            + 0.001 * matches.len() as f32
    }
}
