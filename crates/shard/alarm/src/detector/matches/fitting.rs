//! What a replica keeps of one flood's matches.

use std::ops::Range;
use std::sync::Arc;

use floodwall_fingerprint::{Answer, Follower, Scope};
use floodwall_model::{ClassSet, Fingerprint, Portion, Selector, Time};
use floodwall_wire::alarm::Description;

use crate::detector::series::Slice;

/// The first wait before a fingerprint is sent again. It doubles so many times.
pub(super) const REPEAT: (i64, u32) = (250, 3);
/// For this long after a proof, a collector's first description still adds to the usual traffic.
const USUAL_OPEN_MS: i64 = 3000;
/// A rule's collateral is sent again once it proves to be this much more, which is a tenth of the usual traffic.
const UNDERSTATED: u16 = Fingerprint::WHOLE_SHARE / 10;

/// What a follower has seen of its flood. Collectors soon stop describing what a rule hits, and the flood may change unseen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sighting {
    Current,
    /// A choice has been put off, so it needs a new description.
    Outdated,
    Asked,
}

/// The fingerprint of one flood.
pub(in crate::detector) struct Fitting {
    /// Its rule's, or a later one that has been sent.
    pub(super) fingerprint: Arc<Fingerprint>,
    /// In the latter case, when to send it again, and how often that has been done.
    pub(super) repeat: Option<(Time, u32)>,
    /// The selectors that came with the rule, for a need that this replica has not seen. Its own hold them all.
    pub(super) foreign: Vec<Selector>,
    /// `None` until there has been time for one.
    pub(super) follower: Option<Follower>,
    /// The classes that it answers for, and those of them that only the shapes have shown.
    pub(super) classes: ClassSet,
    pub(super) added: ClassSet,
    /// The rule's classes that were taken for pulses. They count as any other until a flood is found in them.
    pub(super) given_back: ClassSet,
    /// The span of its first proof, and when that was made.
    pub(super) first: (Range<Slice>, Time),
    /// As [`Unfitted::worth`], if this replica has proved the flood.
    pub(super) worth: Option<f32>,
    /// Until then a description adds to the usual traffic, and one has done so.
    pub(super) usual_open_until: Time,
    pub(super) has_more_usual: bool,
    /// Its selectors are to lose their lengths.
    pub(super) hides_carpet: bool,
    pub(super) not_before: Time,
    pub(super) sighting: Sighting,
    /// How often a coarse match has been kept for want of a new description.
    pub(super) blind_tries: u8,
    /// When it is planned to be reviewed.
    pub(super) due: Option<Time>,
}

impl Fitting {
    pub(super) fn new(fingerprint: Arc<Fingerprint>, classes: ClassSet, first: (Range<Slice>, Time)) -> Self {
        let (repeat, foreign, follower, added, given_back, has_more_usual, due) = Default::default();
        Self {
            fingerprint,
            repeat,
            foreign,
            follower,
            classes,
            added,
            given_back,
            usual_open_until: first.1.plus_ms(USUAL_OPEN_MS),
            has_more_usual,
            worth: None,
            hides_carpet: false,
            not_before: first.1,
            sighting: Sighting::Current,
            blind_tries: 0,
            first,
            due,
        }
    }

    /// The selectors of which any replacement must hit all. With some of the specimens shed, that is every one.
    pub(super) fn indispensable(&self, has_whole_present: bool) -> Vec<Selector> {
        let own = self.fingerprint.selectors.iter().filter(|_| !has_whole_present);
        own.chain(&self.foreign).copied().collect()
    }

    pub(in crate::detector) fn follower(&mut self) -> Option<&mut Follower> {
        self.follower.as_mut()
    }

    pub(in crate::detector) fn usual(&self) -> Option<&[Portion]> {
        self.follower.as_ref()?.usual()
    }

    pub(in crate::detector) fn handle_description(&mut self, description: &Description, now: Time) {
        self.has_more_usual |= description.reach.is_some() && now <= self.usual_open_until;
        let Some(follower) = &mut self.follower else { return };
        for specimen in description.specimens.iter().filter(|it| !it.tag.is_hit()) {
            if !specimen.portion.shape.headers().are_stopped_by(&self.fingerprint.selectors) {
                follower.handle_passed(&specimen.portion, now);
            }
        }
    }

    /// An answer's collateral, if it is known. A collector that is not heard may carry another service. And this replica may never
    /// have seen the service's packets that foreign selectors drop, so it can only add to the figure that came with those.
    fn collateral(&self, answer: &Answer, scope: Scope<'_>) -> Option<u16> {
        let own = answer.collateral.filter(|_| scope.heard >= 1.0)?;
        if self.foreign.is_empty() {
            return Some(own);
        }
        let before = self.follower.as_ref()?.collateral(&self.fingerprint.selectors, scope)?;
        let [own, before, given] = [own, before, self.fingerprint.collateral?.max(before)]
            .map(|hit| f32::from(Fingerprint::WHOLE_SHARE.saturating_sub(hit)));
        Some(
            Fingerprint::WHOLE_SHARE
                - (own * if given < before { given / before } else { 1.0 }).round() as u16,
        )
    }

    /// Takes an answer as the next generation, unless it is this one.
    pub(super) fn advance(&mut self, answer: Answer, scope: Scope<'_>, now: Time) {
        let answer = Answer { collateral: self.collateral(&answer, scope), ..answer };
        self.given_back = (self.given_back | scope.classes).without(answer.classes);
        self.added = (self.added | answer.classes.without(scope.classes)).without(self.given_back);
        let (Fingerprint { generation, selectors, is_separable, collateral, .. }, scope) =
            (&*self.fingerprint, Scope { classes: answer.classes, ..scope });
        let is_same = answer.selectors.len() == selectors.len()
            && selectors.iter().all(|it| answer.selectors.contains(it));
        let was_low = collateral.zip(answer.collateral).is_some_and(|(was, is)| is > was + UNDERSTATED);
        let is_new = *generation == 0 || !is_same || was_low || (*is_separable && !answer.is_separable);
        if is_new {
            let mut next = answer.into_fingerprint(&self.fingerprint);
            if next.selectors.len() > Fingerprint::MOST_SELECTORS {
                (next.selectors, next.collateral) = (Fingerprint::coarse(0, scope.classes).selectors, None);
            }
            (self.fingerprint, self.repeat) = (next.into(), Some((now.plus_ms(REPEAT.0), 0)));
        }
        if let Some(follower) = self.follower.as_mut().filter(|_| is_new || self.classes != scope.classes) {
            follower.handle_change(scope, &self.fingerprint.selectors, now);
        }
        self.classes = scope.classes;
    }
}

/// What a flood has before its first fingerprint.
pub(super) fn unchosen() -> Arc<Fingerprint> {
    Fingerprint {
        generation: 0,
        selectors: Vec::new(),
        collateral: None,
        is_separable: true,
        only_adds: false,
    }
    .into()
}
