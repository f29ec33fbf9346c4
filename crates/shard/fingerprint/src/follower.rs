//! Stays with one flood, and keeps its rule's matches fitted to it.
//!
//! Edges may hide what they drop from the export. So the samples that a match was chosen on are kept, and stand for its part of
//! the flood whenever fewer of those are seen. But the flood may change unseen, so a match is given up only while its traffic is in the export.

use floodwall_model::{Class, ClassSet, Portion, Selector, Time, chance};
use itertools::Itertools;

use crate::cells::MOST_CELLS;
use crate::choice::{Answer, Choice, Scope, is_for, is_hit, seems_hit};
use crate::ended::Course;
use crate::leak::{self, Allowance};
use crate::measure::Measure;
use crate::search::{Need, UNKNOWN_USUAL, range_ends};
use crate::steady::Ends;
use crate::{
    PLAIN, Peaks, RISEN, SUPPORT, Timed, Timeline, late, means, surprise, thin, thin_by_class, vectors, worth,
};

/// For this long after a proof or an urgent leak, lesser leaks are mended too. Later ones may be the service changing.
const OPEN_MS: i64 = 10_000;
/// The log-likelihood ratio of a leak in that time that may cost the service.
const URGENT: f32 = 12.0;
/// The least time between two changes. It triples after each that was not urgent.
const PATIENCE_MS: i64 = 200;
/// Matches that were only likely to stop a flood are checked this long after, while there is still time to widen them within a second.
const CHECK_MS: i64 = 650;
/// When a flood has got through for this long, only matches that surely stop it will do,
const SURE_MS: i64 = 1200;
/// and after this long and so many choices only the coarse rule, which then stays.
const DEADLINE: (i64, u8) = (2400, 2);
/// The matches are first chosen afresh this long after a choice, or if they are coarse for want of one.
const REFINED_MS: [i64; 2] = [1500, 150];
/// That is done on the traffic since the flood began, but of at most so many seconds.
const REFINED_ON: f32 = 4.0;
/// The wait between tries doubles up to this, so that the last comes while collectors still send what the rule hits.
const LAST_REFINED_MS: i64 = 750;
/// A proof's first samples may miss a vector. So every other class is looked at again for this long, and one that is rising
/// for this long.
const RISING_MS: [i64; 2] = [600, 2000];
/// A leak at this load is found at once, unless its records are slow to come.
const PLAIN_LEAK: f32 = 1.5;
/// However large the flood that is dropped, so many samples are kept of what passes.
const PASSING: usize = MOST_CELLS * 3 / 8;
/// Fewer samples cannot show that a flood imitates the service.
const FEWEST_ALIKE: usize = 24;
/// Two replicas' estimates of a rule's collateral differ by less than this.
const FAR_MORE: f64 = 0.1;
/// For this long after the first choice, the specimens can show that a selector was chosen for a pulse.
const YOUNG_MS: i64 = 2500;
/// A flood's first rate is compared with that of so many seconds before it.
const JUST_BEFORE: f32 = 3.0;
/// The usual traffic is renewed once a class of it has grown by this load, which is a little less than a vector needs.
const GROWN: f32 = 0.07;

/// A target's traffic before some moment, in amounts a second, and how it pulsed.
pub type Past = (Vec<Portion>, Peaks);

/// Traffic that is over a limit is a flood, however long it has lasted.
fn is_calm(traffic: &[Portion], scope: Scope<'_>) -> bool {
    Measure::all(scope.limits).all(|measure| measure.sum(traffic) < 1.0)
}

/// The packets of some traffic that `new` selectors hit, and `old` ones do not.
fn newly_hit(traffic: &[Portion], old: &[Selector], new: &[Selector]) -> f32 {
    traffic.iter().filter(|it| seems_hit(it, new) && !seems_hit(it, old)).map(|it| it.amounts[0]).sum()
}

fn digest(mut usual: Vec<Portion>) -> Vec<Portion> {
    thin_by_class(&mut usual, MOST_CELLS, |it| it);
    means::guess(&mut usual);
    usual.shrink_to_fit();
    usual
}

pub struct Follower {
    /// From before the flood, in amounts a second. What the rule hits is never renewed, so that the flood cannot become usual.
    usual: Option<Vec<Portion>>,
    /// The same as it was before any renewal, once there has been one.
    first_usual: Option<Vec<Portion>>,
    peaks: Peaks,
    /// What the last choice was made on.
    seen: Vec<Portion>,
    /// The flood's classes doubled as it began. Otherwise it may have been growing all through the usual traffic.
    has_onset: bool,
    ends: Ends,
    /// When the flood began, and the rule's first selectors with their time.
    began: Option<Time>,
    first: Option<(Box<[Selector]>, Time)>,
    proved_at: Time,
    opened_at: Time,
    /// When the traffic of the last urgent choice began.
    seen_from: Time,
    changed_at: Time,
    /// Since when the flood had been getting through, at the last urgent change.
    over_since: Time,
    /// How many choices have not stopped it since.
    failures: u8,
    /// The other classes that may have vectors of the last proof's flood, when that flood began, and when to look at them next.
    rising: Option<(ClassSet, Time, Time)>,
    /// No hint of a leak is followed before this, and the wait that led to it.
    next_hint: (Time, i64),
    next_refinement: Option<(Time, i64)>,
    /// When the last choice, which was only likely to stop the flood, must have been borne out.
    next_check: Option<Time>,
    allowances: Vec<Allowance>,
    /// For each of those, a leaky bucket of what has passed. They were last drained at the time beside them.
    levels: (Vec<f32>, Time),
    may_leak: bool,
    was_blind: bool,
    work: usize,
}

impl Follower {
    pub fn new(peaks: Peaks, now: Time) -> Self {
        Self {
            usual: None,
            first_usual: None,
            peaks,
            seen: Vec::new(),
            has_onset: true,
            ends: Ends::default(),
            began: None,
            first: None,
            proved_at: now,
            opened_at: now,
            seen_from: now,
            changed_at: now,
            over_since: now,
            failures: 0,
            rising: None,
            next_hint: (now, PATIENCE_MS),
            next_refinement: None,
            next_check: None,
            allowances: Vec::new(),
            levels: (Vec::new(), now),
            may_leak: false,
            was_blind: false,
            work: 0,
        }
    }

    /// Takes the target's traffic before this replica knew of the flood, in amounts a second, if that is known.
    ///
    /// A replica that joins late has the flood in that too. It shows where the foreign selectors hit far more than the rule's
    /// `collateral`, and what they let through is then the service.
    pub fn set_usual(&mut self, mut usual: Option<Vec<Portion>>, scope: Scope<'_>, collateral: Option<f64>) {
        if let Some(usual) = usual.as_mut().filter(|_| !scope.foreign.is_empty()) {
            let is_coarse = scope.coarse().iter().any(|base| scope.foreign.contains(base));
            let packets = |all: &[Portion]| all.iter().map(|it| f64::from(it.amounts[0])).sum::<f64>();
            let passing = usual.iter().copied().filter(|it| !is_hit(it, scope.foreign)).collect_vec();
            if 1.0 - packets(&passing) / packets(usual) > collateral.unwrap_or(is_coarse.into()) + FAR_MORE {
                *usual = passing;
            }
        }
        self.usual = usual.filter(|it| is_calm(it, scope)).map(digest);
    }

    /// Takes the traffic before a later vector. What the rule was letting through then is usual too, since a service may have begun
    /// during the attack. But for a while after a choice, what passes in its classes may be a part of the flood that it missed.
    pub fn renew_usual(
        &mut self,
        (scope, selectors): (Scope<'_>, &[Selector]),
        (mut past, peaks): Past,
        now: Time,
    ) {
        let is_open = self.is_open(now);
        let is_renewed = |it: &Portion| {
            peaks[it.class as usize] < f32::MAX
                && match is_open {
                    true => !selectors.iter().any(|own| own.classes().contains(it.class)),
                    false => !seems_hit(it, selectors),
                }
        };
        past.retain(is_renewed);
        self.peaks = peaks;
        let has_grown = |old: &[Portion]| {
            Measure::all(scope.limits).cartesian_product(Class::ALL).any(|(measure, class)| {
                let [is, was] = [&past, old]
                    .map(|all| measure.sum(all.iter().filter(|it| it.class == class && is_renewed(it))));
                is >= was + GROWN
            })
        };
        if let Some(old) = self.usual.take_if(|old| has_grown(old) && is_calm(&past, scope)) {
            past.extend(old.iter().filter(|it| !is_renewed(it)));
            self.usual = Some(digest(past));
            self.first_usual.get_or_insert(old);
        }
    }

    /// The same follower with nothing to do until the next proof.
    pub fn idle(self) -> Self {
        Self {
            next_refinement: None,
            next_check: None,
            rising: None,
            may_leak: false,
            allowances: Vec::new(),
            ..self
        }
    }

    /// Chooses nothing afresh before some time. Returns whether such a choice is planned.
    pub fn put_off_refinement(&mut self, until: Time) -> bool {
        self.next_refinement.as_mut().map(|(at, _)| *at = until.max(*at)).is_some()
    }

    /// Whether more has passed than usual, so that a review cannot wait.
    pub fn may_leak(&self) -> bool {
        self.may_leak
    }

    /// Answers a proof that what `kept` leaves is a flood, which has lasted so long. `traffic` is the target's in that time, in
    /// amounts a second. Without `has_time`, nothing is searched until later.
    pub fn handle_proof(
        &mut self,
        (scope, kept): (Scope<'_>, &[Selector]),
        (mut traffic, lasted_ms): (Vec<Portion>, i64),
        timeline: Timeline<'_>,
        has_time: bool,
        now: Time,
    ) -> Answer {
        means::doubt(&mut traffic, |it| it);
        let was_known =
            !kept.is_empty() && scope.coarse().iter().all(|base| kept.iter().any(|it| base.holds(*it)));
        self.proved_at = now;
        if self.began.is_none() {
            let packets = |it: Portion| it.amounts[0] * f32::from(scope.holds(&it));
            let before = timeline
                .traffic
                .iter()
                .filter_map(|it| it.rate_in([timeline.ago[0] + JUST_BEFORE, timeline.ago[0]]));
            self.has_onset =
                traffic.iter().copied().map(packets).sum::<f32>() >= 2.0 * before.map(packets).sum::<f32>();
            self.ends = Ends::of(timeline);
            self.began = Some(now.plus_ms(-(timeline.ago[0] * 1000.0) as i64));
        }
        let among = if has_time { ClassSet::ALL } else { ClassSet::NONE };
        let wider = self.with_vectors(scope, among, (&traffic, timeline), now.plus_ms(-lasted_ms), now);
        self.take_in(wider, kept, &traffic);
        // Other classes count as they usually are, since one that has risen is about to be taken. But this proof takes none.
        let is_leak = was_known && wider.classes == scope.classes;
        self.failures = if is_leak { self.failures } else { 0 };
        self.stop((wider, kept), is_leak.then_some(&traffic), lasted_ms, has_time, now)
    }

    /// The rule has got these selectors, from this replica or another.
    pub fn handle_change(&mut self, scope: Scope<'_>, selectors: &[Selector], now: Time) {
        self.changed_at = now;
        self.first.get_or_insert_with(|| (selectors.into(), now));
        // A sibling that knew less may have been quicker.
        if self.next_refinement.is_some_and(|(_, wait)| wait == REFINED_MS[0]) && selectors == scope.coarse()
        {
            self.next_refinement = Some((now.plus_ms(REFINED_MS[1]), REFINED_MS[1]));
        }
        self.allow(scope, selectors, now);
    }

    /// The rule has kept these selectors, but its limits or the classes that it answers for may be others.
    pub fn handle_scope(&mut self, scope: Scope<'_>, selectors: &[Selector]) {
        self.allow(scope, selectors, self.changed_at);
    }

    /// The samples have failed to show a leak that is proved, so nothing is narrowed on them again.
    pub fn stay_coarse(&mut self) {
        self.next_refinement = None;
    }

    /// Notes traffic in the rule's classes that its selectors do not surely hit.
    pub fn handle_passed(&mut self, portion: &Portion, now: Time) {
        let (is_open, (levels, drained_at)) = (self.is_open(now), &mut self.levels);
        let seconds = now.ms_since(std::mem::replace(drained_at, now)).max(0) as f32 / 1000.0;
        for (level, Allowance { measure, expected, hint, room, .. }) in
            levels.iter_mut().zip(&self.allowances)
        {
            let (drain, depth) = if is_open { (expected.min(*hint), 0.05) } else { (0.85 * room, 0.1) };
            *level = (*level - drain * seconds).max(0.0) + measure.load(portion);
            if *level >= depth {
                (*level, self.may_leak) = (0.0, true);
            }
        }
    }

    /// When to call [`Self::review`].
    pub fn due(&self) -> Option<Time> {
        let leak = self.may_leak.then_some(self.changed_at.plus_ms(PATIENCE_MS));
        [leak, self.next_check, self.next_refinement.map(|(at, _)| at), self.rising.map(|(.., at)| at)]
            .into_iter()
            .flatten()
            .min()
    }

    /// The rule without the selectors that the last seconds show to have been chosen for pulses, and without their classes.
    /// Its matches must drop, since a rate limit makes any traffic fall.
    pub fn give_back(
        &mut self,
        (scope, selectors): (Scope<'_>, &[Selector]),
        recent: &[Timed],
        [committed_at, now]: [Time; 2],
    ) -> Option<Answer> {
        let (first, _) =
            self.first.as_ref().filter(|(_, at)| selectors.len() > 1 && now.ms_since(*at) <= YOUNG_MS)?;
        let [began, changed] = [self.began?, committed_at].map(|at| now.ms_since(at) as f32 / 1000.0);
        // An edge that still has only the first selectors exports what later ones hit, which matters unless it lets a flood through.
        let left = self.seen.iter().filter(|it| !is_hit(it, first));
        let first =
            if Measure::all(scope.limits).any(|it| it.sum(left.clone()) >= 1.0) { selectors } else { first };
        let usual = self.usual.as_deref().unwrap_or_default();
        let course = Course { traffic: recent, began, first, changed, usual, seen: &self.seen };
        self.work += selectors.len() * recent.len();
        let kept = Some(course.without_pulses(scope, selectors)).filter(|kept| kept != selectors)?;
        let classes = |all: &[Selector]| all.iter().fold(ClassSet::NONE, |set, it| set | it.classes());
        let freed = classes(selectors).without(classes(&kept));
        let scope = Scope { classes: scope.classes.without(freed).as_matched(), ..scope };
        self.seen.retain(|it| scope.holds(it) && (is_hit(it, &kept) || !is_hit(it, selectors)));
        self.rising = self.rising.map(|(among, began, at)| (among.without(freed), began, at));
        Some(self.answer(kept, scope, false))
    }

    /// Looks at the target's traffic of the last seconds, and gives the selectors that the rule should have if it has searched.
    /// What the rule hits has gone `unsent` by the collectors for so many seconds. `past` gives the traffic before so many seconds ago.
    pub fn review(
        &mut self,
        (scope, selectors): (Scope<'_>, &[Selector]),
        (mut recent, unsent): (Vec<Timed>, f32),
        past: impl FnOnce(f32) -> Option<Past>,
        has_time: bool,
        now: Time,
    ) -> Option<Answer> {
        means::doubt(&mut recent, |it| &mut it.portion);
        self.work += 4 * recent.len();
        if let Some((among, began, _)) = self.rising.take_if(|(.., at)| *at <= now).filter(|_| has_time) {
            let ago = [(now.ms_since(began) as f32 / 1000.0).min(3.0), 0.0];
            let traffic = recent.iter().filter_map(|it| it.rate_in(ago)).collect_vec();
            let wider =
                self.with_vectors(scope, among, (&traffic, Timeline { traffic: &recent, ago }), began, now);
            if wider.classes != scope.classes {
                self.take_in(wider, selectors, &traffic);
                self.failures = 0;
                return Some(self.stop((wider, selectors), None, now.ms_since(began), true, now));
            }
        }
        recent.retain(|it| scope.holds(&it.portion));
        self.allow(scope, selectors, now);
        let whole = Selector::whole_classes(selectors.iter().copied());
        let is_left = |it: &Portion| !whole.contains(it.class) && !is_hit(it, selectors);
        let passed = recent.iter().copied().filter(|it| is_left(&it.portion)).collect_vec();
        let leak =
            std::mem::take(&mut self.may_leak).then(|| leak::find(&passed, &self.allowances)).flatten();
        let leak = leak.filter(|it| it.is_urgent || (has_time && now >= self.next_hint.0));
        let is_checked = has_time && !leak.is_some_and(|it| it.is_urgent);
        if self.next_check.take_if(|at| *at <= now).is_some()
            && is_checked
            && let Some(wider) = self.check((scope, selectors), &recent, now)
        {
            return Some(wider);
        }
        let (refinement, age) = (
            self.next_refinement.take_if(|(at, _)| *at <= now),
            now.ms_since(self.seen_from) as f32 / 1000.0,
        );
        self.next_refinement =
            self.next_refinement.or(refinement.and_then(|(_, wait)| match has_time && leak.is_none() {
                true => Some(LAST_REFINED_MS.min(2 * wait))
                    .filter(|next| *next > wait)
                    .map(|next| (now.plus_ms(next), next)),
                false => Some((now.plus_ms(2 * PATIENCE_MS), wait)),
            }));
        let ago = match leak {
            Some(leak) => leak.ago,
            None => refinement.filter(|_| has_time).map(|_| [age.clamp(0.2, REFINED_ON), 0.0])?,
        };
        let traffic = late::rates(&recent, ago);
        let hidden = self.take_in(scope, selectors, &traffic);
        let is_in_sight = late::goes_on(recent.iter().filter(|it| !is_left(&it.portion)), [ago[0], unsent]);
        self.was_blind |=
            leak.is_none() && !is_in_sight && selectors.iter().any(|it| scope.coarse().contains(it));
        let answer = match leak {
            Some(leak) if leak.is_urgent => {
                let heaviest =
                    passed.iter().filter(|it| it.is_new).max_by_key(|it| it.portion.amounts[0] as u64);
                let lasted = heaviest.map_or(0.0, |it| it.ago[0] - it.ago[1]).max(ago[0] - ago[1]);
                past(ago[1] + lasted)
                    .into_iter()
                    .for_each(|it| self.renew_usual((scope, selectors), it, now));
                self.stop((scope, selectors), None, (lasted * 1000.0) as i64, has_time, now)
            }
            _ => {
                let usual = self.usual.as_deref();
                let foreign = [scope.foreign, if is_in_sight { &hidden } else { selectors }].concat();
                let keeping = self.keeping(Scope { foreign: &foreign, ..scope }, selectors);
                let mut choice = Choice::new(keeping, &self.seen, usual, usual.unwrap_or_default());
                let found =
                    if leak.is_some() { choice.add_cheap(selectors) } else { choice.improve(selectors) };
                self.work += choice.work;
                // A change of shape in the last moments is a small part of the samples.
                let found = found.filter(|new| {
                    let is_freed = |it: &Timed| !is_left(&it.portion) && !is_hit(&it.portion, new);
                    let freed =
                        recent.iter().copied().filter(|it| leak.is_none() && is_freed(it)).collect_vec();
                    !leak::find(&freed, &self.allowances).is_some_and(|it| it.is_urgent)
                });
                // Traffic that began during the attack is never spared at the cost of what was there before.
                let first = self.first_usual.as_deref().unwrap_or_default();
                let found =
                    found.filter(|new| newly_hit(first, selectors, new) <= newly_hit(first, new, selectors));
                if leak.is_some() {
                    self.next_hint = (now.plus_ms(3 * self.next_hint.1), 3 * self.next_hint.1);
                }
                let answer = self.answer(found.unwrap_or_else(|| selectors.to_vec()), scope, true);
                Answer {
                    is_separable: answer.is_separable || (!is_in_sight && self.could_part(scope)),
                    ..answer
                }
            }
        };
        Some(answer)
    }

    /// Widens some selectors if what they have left since the flood began has risen, and may be over a limit. If only one of those
    /// holds, they are checked again.
    fn check(
        &mut self,
        (scope, selectors): (Scope<'_>, &[Selector]),
        recent: &[Timed],
        now: Time,
    ) -> Option<Answer> {
        let lasted_ms = now.ms_since(self.over_since);
        let lag = recent.iter().map(|it| it.lag).reduce(f32::min)?.max(0.0);
        let traffic = late::rates(recent, [lasted_ms as f32 / 1000.0 + lag, lag]);
        let whole = Selector::whole_classes(selectors.iter().copied());
        let left = traffic.iter().filter(|it| !whole.contains(it.class) && !is_hit(it, selectors));
        // Ranges often fit their samples by luck, and single values seldom do.
        let needed = if range_ends(selectors) > 0.0 || self.usual.is_none() { RISEN } else { PLAIN };
        let [mut is_in_doubt, mut is_leak] = [false; 2];
        for Allowance { measure, expected, room, .. } in &self.allowances {
            let load = measure.sum(left.clone());
            let squares: f32 = left.clone().map(|it| measure.load(it).powi(2) / f32::from(worth(it))).sum();
            let may_be_over = load + 2.0 * squares.sqrt() >= room - (1.0 - scope.heard);
            let has_risen = surprise(load * load / squares, load, *expected) >= needed;
            is_in_doubt |= may_be_over || has_risen;
            is_leak |= may_be_over && has_risen;
        }
        self.next_check =
            (is_in_doubt && !is_leak && lasted_ms < DEADLINE.0).then_some(now.plus_ms(CHECK_MS));
        is_leak.then(|| {
            self.take_in(scope, selectors, &traffic);
            self.stop((scope, selectors), None, lasted_ms, true, now)
        })
    }

    /// Whether a first choice on what has been seen would spare the service.
    fn could_part(&mut self, scope: Scope<'_>) -> bool {
        let selectors = self.search((scope, &[]), None, Need::Likely);
        self.answer(selectors, scope, true).is_separable
    }

    /// Matches that hold `kept` and stop what has been seen.
    fn search(
        &mut self,
        (scope, kept): (Scope<'_>, &[Selector]),
        outside: Option<&[Portion]>,
        need: Need,
    ) -> Vec<Selector> {
        let usual = self.usual.as_deref();
        let mut against = |known| {
            let mut choice = Choice::new(scope, &self.seen, known, outside.or(usual).unwrap_or_default());
            let selectors = choice.stop(kept, need);
            self.work += choice.work;
            selectors
        };
        let (selectors, usual) = (against(usual), usual.unwrap_or_default());
        // The flood may have been passing under the limit when the usual traffic was renewed, so the first counts for more.
        let Some(first) = self.first_usual.as_deref() else { return selectors };
        let harm = |by: &[Selector]| [first, usual].map(|all| newly_hit(all, kept, by));
        let [to_first, to_renewed] = harm(&selectors);
        if to_first + to_renewed == 0.0 {
            return selectors;
        }
        let other = against(Some(first));
        match harm(&other) {
            [0.0, its] if to_first > 0.0 || its < 2.0 * to_renewed => other,
            _ => selectors,
        }
    }

    /// Only a search on enough samples can show that a flood imitates the service, and only if the two were ever seen apart.
    fn answer(&self, selectors: Vec<Selector>, scope: Scope<'_>, was_searched: bool) -> Answer {
        let answer = Answer::new(selectors, self.usual.as_deref(), scope);
        let is_service = self.has_onset
            && answer.collateral.is_none_or(|share| self.ends.bear_out(&answer.selectors, share));
        Answer {
            collateral: answer.collateral.filter(|share| is_service || *share == 0),
            is_separable: answer.is_separable
                || !is_service
                || !was_searched
                || self.seen.len() < FEWEST_ALIKE,
            ..answer
        }
    }

    /// About how many matches it has tried since this was last asked. Each takes some tens of nanoseconds.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.work)
    }

    /// Whether, since this was last asked, a coarse match has been kept because its traffic was not to be seen.
    pub fn take_was_blind(&mut self) -> bool {
        std::mem::take(&mut self.was_blind)
    }

    pub fn usual(&self) -> Option<&[Portion]> {
        self.usual.as_deref()
    }

    /// The part of the usual traffic that some selectors hit, as far as this replica has seen that.
    pub fn collateral(&self, selectors: &[Selector], scope: Scope<'_>) -> Option<u16> {
        Answer::new(selectors.to_vec(), self.usual(), scope).collateral
    }

    /// Whether it has samples of what a selector hits.
    pub fn explains(&self, selector: Selector) -> bool {
        self.seen.iter().filter(|it| is_for(it, &selector)).count() >= SUPPORT as usize
    }

    /// A scope in which a rule's selectors all stay if the samples show no flood at all, which would make any look needless.
    fn keeping<'a>(&self, scope: Scope<'a>, selectors: &'a [Selector]) -> Scope<'a> {
        let outside = self.usual.iter().flatten().filter(|it| !scope.holds(it));
        let is_unseen = Measure::highest(Measure::all(scope.limits), self.seen.iter().chain(outside))
            .is_none_or(|(_, load)| load < chance::INNOCENT_LOAD as f32);
        Scope { foreign: if is_unseen { selectors } else { scope.foreign }, ..scope }
    }

    fn is_open(&self, now: Time) -> bool {
        now.ms_since(self.opened_at) <= OPEN_MS
    }

    /// A scope with the other vectors that some traffic has among some classes.
    fn with_vectors<'a>(
        &mut self,
        scope: Scope<'a>,
        among: ClassSet,
        traffic: (&[Portion], Timeline<'_>),
        began: Time,
        now: Time,
    ) -> Scope<'a> {
        let vectors =
            vectors::find(scope, among, traffic, (self.usual.as_deref().unwrap_or_default(), &self.peaks));
        let again = match now.ms_since(self.proved_at) {
            age if age < RISING_MS[0] && self.usual.is_some() => among.without(scope.classes | vectors.found),
            age if age < RISING_MS[1] => vectors.rising,
            _ => ClassSet::NONE,
        };
        self.rising = (!again.is_empty()).then_some((again, began, now.plus_ms(PATIENCE_MS)));
        self.work += vectors.work;
        Scope { classes: scope.classes | vectors.found, ..scope }
    }

    /// Stops a flood that has got past `kept` for so long.
    fn stop(
        &mut self,
        (scope, kept): (Scope<'_>, &[Selector]),
        outside: Option<&[Portion]>,
        lasted_ms: i64,
        has_time: bool,
        now: Time,
    ) -> Answer {
        let began = now.plus_ms(-lasted_ms);
        self.seen_from = began;
        let goes_on = !kept.is_empty() && began <= self.opened_at.plus_ms(PATIENCE_MS);
        self.over_since = if goes_on { self.over_since } else { began.max(now.plus_ms(-SURE_MS)) };
        self.failures = if goes_on { self.failures.saturating_add(1) } else { 0 };
        let left = self
            .seen
            .iter()
            .filter(|it| !is_hit(it, kept) && kept.iter().any(|own| own.classes().contains(it.class)));
        let is_plain =
            Measure::highest(Measure::all(scope.limits), left).is_some_and(|(_, load)| load >= PLAIN_LEAK);
        if goes_on && is_plain && now.ms_since(self.opened_at) >= DEADLINE.0 {
            // Another try would be as slow to fail.
            self.failures = DEADLINE.1;
        }
        let over_ms = now.ms_since(self.over_since);
        let (is_overdue, coarse) = (over_ms >= DEADLINE.0 && self.failures >= DEADLINE.1, scope.coarse());
        let is_sure = over_ms >= SURE_MS || (goes_on && self.next_check.is_none_or(|at| at <= now));
        let selectors = match is_overdue || !has_time || self.seen.is_empty() {
            true => coarse.clone(),
            false => self.search((scope, kept), outside, if is_sure { Need::Sure } else { Need::Likely }),
        };
        let wait = REFINED_MS[usize::from(selectors == coarse)];
        (self.opened_at, self.next_hint) = (now, (now, PATIENCE_MS));
        self.next_refinement = (!is_overdue).then_some((now.plus_ms(wait), wait));
        let check = self.next_check.filter(|_| goes_on).unwrap_or(now.plus_ms(CHECK_MS));
        self.next_check = (!is_sure && selectors != coarse).then_some(check);
        // Matches for a flood's first samples are soon chosen again, and a diversion is not taken back.
        self.answer(selectors, scope, has_time && (is_overdue || !kept.is_empty()))
    }

    /// Renews what has been seen: all that passes, and each selector's traffic unless that has mostly left the export.
    /// Returns the selectors of which that is so.
    fn take_in(&mut self, scope: Scope<'_>, selectors: &[Selector], traffic: &[Portion]) -> Vec<Selector> {
        let parts = |all: &[Portion]| {
            let mut parts = vec![Vec::new(); selectors.len() + 1];
            for portion in all.iter().filter(|it| scope.holds(it)) {
                let first = selectors.iter().position(|selector| is_for(portion, selector));
                parts[first.unwrap_or(selectors.len())].push(*portion);
            }
            parts
        };
        let packets = |part: &[Portion]| part.iter().map(|it| it.amounts[0]).sum::<f32>();
        let (mut seen, mut renewed) = (Vec::new(), parts(traffic));
        let mut passing = renewed.pop().unwrap_or_default();
        let mut hidden = Vec::new();
        for ((old, new), selector) in parts(&self.seen).into_iter().zip(renewed).zip(selectors) {
            let is_hidden = packets(&new) < 0.6 * packets(&old);
            let is_renewed = !is_hidden && 2 * new.len() >= old.len();
            hidden.extend(is_hidden.then_some(*selector));
            let mut part = if is_renewed { new } else { old };
            thin(&mut part, (MOST_CELLS - passing.len().min(PASSING)) / selectors.len(), |it| it);
            seen.append(&mut part);
        }
        thin(&mut passing, MOST_CELLS - seen.len(), |it| it);
        seen.append(&mut passing);
        seen.shrink_to_fit();
        self.seen = seen;
        hidden
    }

    /// Works out what may get past some selectors.
    fn allow(&mut self, scope: Scope<'_>, selectors: &[Selector], now: Time) {
        let (usual, is_open) = (self.usual.as_deref().unwrap_or_default(), self.is_open(now));
        let left = usual.iter().filter(|it| scope.holds(it) && !is_hit(it, selectors)).collect_vec();
        // What a choice has missed has been passing ever since, so a later second by itself is only one of luck's many tries.
        let lasting =
            if is_open { (now.ms_since(self.opened_at) as f32 / 2000.0).clamp(1.0, 3.0) } else { 1.0 };
        let each = Measure::all(scope.limits).map(|measure| {
            let room = (1.0 - measure.sum(usual.iter().filter(|it| !scope.holds(it)))).max(0.1);
            let (load, mean) =
                (measure.sum(left.iter().copied()), measure.sum(usual) / usual.len().max(1) as f32);
            let at_most =
                load + mean.max(load / left.len() as f32).max(0.002) * (1.0 + (left.len() as f32).sqrt());
            let hint = load + (0.06 * measure.sum(&self.seen)).min(0.6 * (room - load)).max(0.03);
            let (expected, hint, urgent) = match (is_open, self.usual.is_some()) {
                (true, true) => (at_most, hint, (room - 0.1, URGENT)),
                (true, false) => (UNKNOWN_USUAL, f32::MAX, (room, URGENT)),
                // Luck has many tries in a long attack, and the service may have grown.
                (false, _) => (
                    at_most.max(room * chance::INNOCENT_LOAD as f32),
                    f32::MAX,
                    (room, chance::THRESHOLD as f32),
                ),
            };
            Allowance { measure, expected, hint, urgent, room, lasting }
        });
        self.allowances = each.collect();
        self.levels.0.resize(self.allowances.len(), 0.0);
    }
}
