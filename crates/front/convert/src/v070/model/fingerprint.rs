//! The matches that a rule has for its floods: fine ones that spare the service, and coarse ones to fall back on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v070::model::{ClassSet, Fingerprint, Selector};

impl Fingerprint {
    /// The same with more selectors. If that makes too many, they give way to the coarse form of `classes`.
    fn widened(&self, more: impl Iterator<Item = Selector>, classes: ClassSet) -> Self {
        let mut wider = self.clone();
        for new in more {
            if !wider.selectors.iter().any(|old| old.holds(new)) {
                wider.selectors.retain(|old| !new.holds(*old));
                wider.selectors.push(new);
                wider.collateral = None;
            }
        }
        if wider.selectors.len() > Self::MOST_SELECTORS {
            wider.selectors = fewest(classes);
        }
        wider
    }
}

/// What a rule matches for its floods.
///
/// Controllers and edges hear of a flood from several replicas, in any order and any number of times. They all put what
/// they hear together with `Self::join`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Matching {
    /// The coarse form. It only grows, and holds all of the fingerprint.
    pub(crate) classes: ClassSet,
    /// Without one, the coarse form is in effect, and stays so.
    pub(crate) fingerprint: Option<Arc<Fingerprint>>,
}

impl Matching {
    pub(crate) const NONE: Self = Self { classes: ClassSet::NONE, fingerprint: None };

    pub(crate) fn new(classes: ClassSet, fingerprint: Option<Arc<Fingerprint>>) -> Self {
        let fingerprint =
            fingerprint.filter(|it| (1..=Fingerprint::MOST_SELECTORS).contains(&it.selectors.len()));
        let inside = fingerprint.as_ref().map_or(ClassSet::NONE, |it| it.classes());
        Self { classes: (classes | inside).as_matched(), fingerprint }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    pub(crate) fn selectors(&self) -> impl Iterator<Item = Selector> {
        selectors(self.classes, self.fingerprint.as_deref())
    }

    /// Whether its fingerprint was chosen to replace `other`'s, or a later one.
    pub(crate) fn replaces(&self, other: &Self) -> bool {
        let both = self.fingerprint.as_ref().zip(other.fingerprint.as_ref());
        both.is_some_and(|(own, theirs)| own.generation > theirs.generation)
    }

    /// Whether joining `other` would change nothing.
    pub(crate) fn holds(&self, other: &Self) -> bool {
        other.classes.without(self.classes).is_empty() && !other.replaces(self)
    }

    /// A later generation replaces the selectors in its classes, unless it only adds. Any other was chosen without knowing of
    /// them, and they may be hiding a flood from it, so it only adds what it has in other classes.
    pub(crate) fn join(&self, other: &Self) -> Self {
        if self.is_empty() {
            return other.clone();
        }
        let classes = (self.classes | other.classes).as_matched();
        let fingerprint = match &self.fingerprint {
            Some(own) if other.replaces(self) => other.fingerprint.as_deref().map(|next| {
                let stays = |it: &Selector| next.only_adds || !it.classes().without(other.classes).is_empty();
                let only_adds = own.only_adds && next.only_adds;
                Arc::new(Fingerprint { only_adds, ..next.widened(self.selectors().filter(stays), classes) })
            }),
            Some(own) if classes != self.classes => {
                let added = other.selectors().filter(|it| !it.classes().without(self.classes).is_empty());
                let is_separable =
                    own.is_separable && other.fingerprint.as_ref().is_none_or(|it| it.is_separable);
                Some(Arc::new(Fingerprint { is_separable, ..own.widened(added, classes) }))
            }
            own => own.clone(),
        };
        Self::new(classes, fingerprint)
    }
}

impl From<ClassSet> for Matching {
    fn from(classes: ClassSet) -> Self {
        Self::new(classes, None)
    }
}

pub(crate) fn selectors(
    classes: ClassSet,
    fingerprint: Option<&Fingerprint>,
) -> impl Iterator<Item = Selector> {
    let coarse = Selector::for_classes(if fingerprint.is_some() { ClassSet::NONE } else { classes });
    fingerprint.into_iter().flat_map(|it| &it.selectors).copied().chain(coarse)
}

/// The coarse form. Where its signatures are too many, those with the nearest ports share a range.
fn fewest(classes: ClassSet) -> Vec<Selector> {
    let mut all = Vec::from_iter(Selector::for_classes(classes));
    while all.len() > Fingerprint::MOST_SELECTORS {
        all.sort_unstable();
        let pairs = (1..all.len()).filter_map(|at| Some((at, all[at - 1].src_port?, all[at].src_port?)));
        let (at, low, high) =
            pairs.min_by_key(|(_, low, high)| high.0 - low.1).expect("at most six have no port");
        all.remove(at);
        all[at - 1].src_port = Some((low.0, high.1));
    }
    all
}
