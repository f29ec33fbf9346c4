//! What the ledger keeps beside a rule in force, because a controller that forgot it could end the rule wrongly.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{ClassSet, Crossing, NodeName, RuleId, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Change, Hooks, Ledger, Origin, Rule, SealKey};

/// How many edges' shares of a flood are kept by name.
pub(crate) const NAMED: usize = 16;
/// How many of a cover's floods are kept.
const COVERED: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub(crate) shares: Shares,
    /// Of the rules that a cover has replaced: when the first was detected, and the highest of their peaks.
    pub(crate) replaced: Option<(Time, Volume)>,
    /// When it last came to match more, and in which version of the rule set.
    pub(crate) widened: Option<(Time, u64)>,
    /// What its operator asked for, while floods have it match more.
    pub(crate) own: Option<ClassSet>,
    /// The floods that a cover took on before they had rules. Ledgers are often copied, and share this.
    covered: Option<Arc<BTreeMap<IpNet, Crossing>>>,
}

impl Notes {
    fn cover(&mut self, evidence: &Crossing) {
        let covered = self.covered.get_or_insert_default();
        if covered.len() < COVERED {
            Arc::make_mut(covered).insert(evidence.target, evidence.clone());
        }
    }

    /// The most that a rule's flood is known to have been in a second.
    pub(crate) fn peak(&self, rule: &Rule) -> Volume {
        rule.peak.zip(self.replaced.unwrap_or_default().1, u64::max)
    }

    /// When the first flood that a rule stands for was detected.
    pub(crate) fn began_at(&self, rule: &Rule) -> Time {
        self.replaced.map_or(rule.detected_at, |(at, _)| at.min(rule.detected_at))
    }
}

/// The most that each edge has dropped of one flood in a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    pub(crate) named: BTreeMap<NodeName, Volume>,
    /// No other edge has dropped more than this.
    pub(crate) others: Volume,
    /// The edges that have not shown their shares, or `None` if any may not have.
    pub(crate) unshown: Option<BTreeMap<NodeName, Unshown>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unshown {
    /// It cannot be hiding the flood, as long as it stays away.
    Absent,
    /// It may be dropping all of it.
    Unknown,
}

impl Shares {
    /// Peaks only rise, so raising twice or in any order is harmless.
    pub(crate) fn raise(&mut self, named: impl IntoIterator<Item = (NodeName, Volume)>, others: Volume) {
        self.others = self.others.zip(others, u64::max);
        for (edge, peak) in named {
            let known = self.named.entry(edge).or_default();
            *known = known.zip(peak, u64::max);
        }
        if self.named.len() > NAMED {
            let mut ranked: Vec<_> = std::mem::take(&mut self.named).into_iter().collect();
            ranked.sort_by_key(|(_, peak)| Reverse(peak.packets));
            self.others = ranked.drain(NAMED..).fold(self.others, |most, (_, peak)| most.zip(peak, u64::max));
            self.named = ranked.into_iter().collect();
        }
    }
}

/// The end of a ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tail {
    pub(super) seal_key: Option<SealKey>,
    pub(super) notes: BTreeMap<IpNet, Notes>,
    pub(super) hooks: Hooks,
}

impl Ledger {
    pub(crate) fn notes(&self, target: IpNet) -> &Notes {
        static NONE: Notes = Notes {
            shares: Shares { named: BTreeMap::new(), others: Volume::ZERO, unshown: None },
            replaced: None,
            widened: None,
            own: None,
            covered: None,
        };
        self.tail.notes.get(&target).unwrap_or(&NONE)
    }

    pub(super) fn notes_mut(&mut self, target: IpNet) -> &mut Notes {
        self.tail.notes.entry(target).or_default()
    }

    pub(super) fn shared(&mut self, rules: &[(IpNet, RuleId, u64, Shares)]) {
        for (target, id, version, news) in rules {
            let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id) else { continue };
            let is_current = rule.version == *version;
            let shares = &mut self.notes_mut(*target).shares;
            shares.raise(news.named.clone(), news.others);
            if is_current {
                shares.unshown.clone_from(&news.unshown);
            }
        }
    }

    /// What proved the floods that a cover took on before they had rules of their own. Only hooks need these.
    pub fn covered(&self, cover: IpNet) -> impl Iterator<Item = &Crossing> {
        self.notes(cover).covered.iter().flat_map(|it| it.values())
    }

    pub(super) fn note_covered(&mut self, evidence: &Crossing) {
        let is_cover = |rule: &&Arc<Rule>| rule.origin == Origin::Cover && rule.target() != evidence.target;
        if let Some(cover) = self.answering(evidence.target).filter(is_cover).map(|rule| rule.target()) {
            self.notes_mut(cover).cover(evidence);
        }
    }

    /// Hands what is known of a rule's flood to the cover that replaces it.
    pub(super) fn bequeath(&mut self, target: IpNet, cover: IpNet) {
        let Some(rule) = self.rule(target) else { return };
        let notes = self.notes(target);
        let (at, peak, shares) = (notes.began_at(rule), notes.peak(rule), notes.shares.clone());
        let covered = notes.covered.clone();
        let heir = self.notes_mut(cover);
        covered.iter().flat_map(|it| it.values()).for_each(|evidence| heir.cover(evidence));
        let (first_at, highest) = heir.replaced.unwrap_or((at, peak));
        heir.replaced = Some((first_at.min(at), highest.zip(peak, u64::max)));
        heir.shares.raise(shares.named, shares.others);
        heir.shares.unshown = None;
    }

    pub(super) fn narrow(&mut self, rules: &[(IpNet, RuleId, u64, ClassSet)], at: Time) {
        for (target, id, version, own) in rules {
            if let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id && rule.version == *version)
            {
                let removed = rule.filter.classes.without(*own);
                self.change(*target, at, Change::Narrowed { removed }, |rule| rule.filter.classes = *own);
                self.notes_mut(*target).own = None;
            }
        }
    }
}
