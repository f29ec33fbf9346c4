//! The matches that a rule has for its floods: fine ones that spare the service, and coarse ones to fall back on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClassSet, Selector};

/// Selectors that leave less than the limit, and spare what they can of the usual traffic.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    /// One more than that of the fingerprint which it was chosen to replace. Replicas that choose at the same time use the
    /// same number, so only the first of them changes a filter.
    pub generation: u32,
    pub selectors: Vec<Selector>,
    /// How much of the usual traffic they hit, in parts of [`Self::WHOLE_SHARE`], if that is known.
    pub collateral: Option<u16>,
    /// False if the flood imitates the service, so that stopping the one takes much of the other.
    pub is_separable: bool,
    /// It gives up nothing that its replica knew of, and so has not been shown to stop the flood by itself. The filter may have
    /// another replica's selectors, and those stay.
    pub only_adds: bool,
}

impl Fingerprint {
    pub const MOST_SELECTORS: usize = 8;
    pub const WHOLE_SHARE: u16 = 10_000;

    /// One that spares nothing of some classes.
    pub fn coarse(generation: u32, classes: ClassSet) -> Self {
        Self {
            generation,
            selectors: fewest(classes),
            collateral: None,
            is_separable: true,
            only_adds: false,
        }
    }

    /// The narrowest classes that hold all of its selectors.
    pub fn classes(&self) -> ClassSet {
        self.selectors.iter().fold(ClassSet::NONE, |all, selector| all | selector.classes())
    }

    /// The same with more selectors. If that makes too many, they give way to the coarse form of `classes`.
    fn with(&self, more: impl Iterator<Item = Selector>, classes: ClassSet) -> Self {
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

    pub fn collateral_share(&self) -> Option<f64> {
        self.collateral.map(|parts| f64::from(parts) / f64::from(Self::WHOLE_SHARE))
    }
}

/// What a rule matches for its floods.
///
/// Controllers and edges hear of a flood from several replicas, in any order and any number of times. They all put what
/// they hear together with [`Self::join`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Matching {
    /// The coarse form. It only grows, and holds all of the fingerprint.
    pub classes: ClassSet,
    /// Without one, the coarse form is in effect, and stays so.
    pub fingerprint: Option<Arc<Fingerprint>>,
}

impl Matching {
    pub const NONE: Self = Self { classes: ClassSet::NONE, fingerprint: None };

    pub fn new(classes: ClassSet, fingerprint: Option<Arc<Fingerprint>>) -> Self {
        let fingerprint =
            fingerprint.filter(|it| (1..=Fingerprint::MOST_SELECTORS).contains(&it.selectors.len()));
        let inside = fingerprint.as_ref().map_or(ClassSet::NONE, |it| it.classes());
        Self { classes: (classes | inside).as_matched(), fingerprint }
    }

    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    pub fn selectors(&self) -> impl Iterator<Item = Selector> {
        selectors(self.classes, self.fingerprint.as_deref())
    }

    /// Whether its fingerprint was chosen to replace `other`'s, or a later one.
    pub fn replaces(&self, other: &Self) -> bool {
        let both = self.fingerprint.as_ref().zip(other.fingerprint.as_ref());
        both.is_some_and(|(own, theirs)| own.generation > theirs.generation)
    }

    /// Whether joining `other` would change nothing.
    pub fn holds(&self, other: &Self) -> bool {
        other.classes.without(self.classes).is_empty() && !other.replaces(self)
    }

    /// A later generation replaces the selectors in its classes, unless it only adds. Any other was chosen without knowing of
    /// them, and they may be hiding a flood from it, so it only adds what it has in other classes.
    pub fn join(&self, other: &Self) -> Self {
        if self.is_empty() {
            return other.clone();
        }
        let classes = (self.classes | other.classes).as_matched();
        let fingerprint = match &self.fingerprint {
            Some(own) if other.replaces(self) => other.fingerprint.as_deref().map(|next| {
                let stays = |it: &Selector| next.only_adds || !it.classes().without(other.classes).is_empty();
                let only_adds = own.only_adds && next.only_adds;
                Arc::new(Fingerprint { only_adds, ..next.with(self.selectors().filter(stays), classes) })
            }),
            Some(own) if classes != self.classes => {
                let added = other.selectors().filter(|it| !it.classes().without(self.classes).is_empty());
                let is_separable =
                    own.is_separable && other.fingerprint.as_ref().is_none_or(|it| it.is_separable);
                Some(Arc::new(Fingerprint { is_separable, ..own.with(added, classes) }))
            }
            own => own.clone(),
        };
        Self::new(classes, fingerprint)
    }

    /// Whether it lacks some of `other`'s selectors, and was not chosen later and shown to do without them.
    pub fn overlooks(&self, other: &Self) -> bool {
        let has_narrowed = self.replaces(other) && self.fingerprint.as_ref().is_some_and(|it| !it.only_adds);
        !has_narrowed && self.with_rival(other).is_some()
    }

    /// A next generation that also hits all that a rival's fingerprint does, unless this one does so already.
    pub fn with_rival(&self, rival: &Self) -> Option<Self> {
        let (own, theirs) = self.fingerprint.as_ref().zip(rival.fingerprint.as_ref())?;
        let inside = rival.selectors().filter(|it| it.classes().without(self.classes).is_empty());
        let both = Some(own.with(inside, self.classes)).filter(|it| it.selectors != own.selectors)?;
        let generation = own.generation.max(theirs.generation).saturating_add(1);
        Some(Self::new(self.classes, Some(Fingerprint { generation, only_adds: true, ..both }.into())))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;

    fn chosen(generation: u32, texts: &[&str]) -> Matching {
        let selectors = texts.iter().map(|text| text.parse().unwrap()).collect();
        let fingerprint =
            Fingerprint { generation, selectors, collateral: Some(7), is_separable: true, only_adds: false };
        Matching::new(ClassSet::NONE, Some(fingerprint.into()))
    }

    fn texts(matching: &Matching) -> Vec<String> {
        matching.selectors().map(|it| it.to_string()).collect()
    }

    #[test]
    fn the_first_of_a_generation_stays_until_a_later_generation_comes() {
        let (first, rival) = (chosen(1, &["udp length 90"]), chosen(1, &["udp length 64-127"]));
        let next = chosen(2, &["udp length 1400"]);
        assert_eq!([first.join(&rival), first.join(&next), next.join(&rival)], [first, next.clone(), next]);
    }

    #[test]
    fn a_replica_that_knew_of_no_filter_adds_its_classes_and_takes_nothing_away() {
        let joined = chosen(3, &["udp length 90"]).join(&chosen(1, &["udp length 91", "tcp flags rst"]));
        assert_eq!(texts(&joined), ["udp length 90", "tcp flags rst"]);
        assert_eq!(texts(&joined.join(&ClassSet::from(Class::Gre).into()))[2..], ["gre"]);
        assert!(joined.holds(&chosen(3, &["tcp flags ack"])));
    }

    #[test]
    fn a_successor_of_a_rival_takes_away_only_what_it_has_shown_to_be_needless() {
        let first = chosen(1, &["udp length 90", "gre"]);
        let sure = chosen(2, &["udp length 1400"]);
        let adding = Fingerprint { only_adds: true, ..sure.fingerprint.as_deref().unwrap().clone() };
        let adding = Matching::new(sure.classes, Some(adding.into()));
        assert_eq!(texts(&first.join(&sure)), ["udp length 1400", "gre"]);
        assert_eq!(texts(&first.join(&adding)), ["udp length 1400", "udp length 90", "gre"]);
    }

    #[test]
    fn more_than_eight_selectors_give_way_to_the_coarse_form() {
        let lengths: Vec<_> = (100..108).map(|length| format!("udp length {length}")).collect();
        let full = chosen(1, &Vec::from_iter(lengths.iter().map(String::as_str)));
        assert_eq!(
            texts(&full.join(&chosen(1, &["tcp flags syn,!ack length 40"]))),
            ["udp", "tcp flags !ack"]
        );
    }

    #[test]
    fn a_coarse_rule_takes_no_fingerprint() {
        let coarse = Matching::from(ClassSet::from(Class::Udp));
        assert_eq!(texts(&coarse.join(&chosen(5, &["udp length 90", "icmp length 84"]))), ["udp", "icmp"]);
    }
}
