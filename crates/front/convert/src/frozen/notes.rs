//! What the ledger kept beside a rule in force.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::*;

pub(crate) const NAMED: usize = 16;
const COVERED: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub(crate) shares: Shares,
    pub(crate) replaced: Option<(Time, Volume)>,
    pub(crate) widened: Option<(Time, u64)>,
    pub(crate) own: Option<ClassSet>,
    pub(crate) covered: Option<Arc<BTreeMap<IpNet, Crossing>>>,
}

impl Notes {
    fn cover(&mut self, evidence: &Crossing) {
        let covered = self.covered.get_or_insert_default();
        if covered.len() < COVERED {
            Arc::make_mut(covered).insert(evidence.target, evidence.clone());
        }
    }

    pub(crate) fn peak(&self, rule: &Rule) -> Volume {
        rule.peak.zip(self.replaced.unwrap_or_default().1, u64::max)
    }

    pub(crate) fn began_at(&self, rule: &Rule) -> Time {
        self.replaced.map_or(rule.detected_at, |(at, _)| at.min(rule.detected_at))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    pub(crate) named: BTreeMap<NodeName, Volume>,
    pub(crate) others: Volume,
    pub(crate) unshown: Option<BTreeMap<NodeName, Unshown>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Unshown {
    Absent,
    Unknown,
}

impl Shares {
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

#[derive(Clone, Default, Deserialize)]
#[serde(from = "StoredTail")]
pub(crate) struct Tail {
    pub(crate) seal_key: Option<SealKey>,
    pub(crate) notes: BTreeMap<IpNet, Notes>,
    pub(crate) hooks: Hooks,
}

pub(crate) type SealKey = [u8; 32];

/// 0.4.0 ended with `Option<SealKey>`, whose two tags are the first two here.
#[derive(Deserialize)]
enum StoredTail {
    Keyless,
    Key(SealKey),
    Noted(Option<SealKey>, BTreeMap<IpNet, Notes>, Hooks),
}

impl From<StoredTail> for Tail {
    fn from(stored: StoredTail) -> Self {
        match stored {
            StoredTail::Keyless => Self::default(),
            StoredTail::Key(key) => Self { seal_key: Some(key), ..Self::default() },
            StoredTail::Noted(seal_key, notes, hooks) => Self { seal_key, notes, hooks },
        }
    }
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

    pub(crate) fn notes_mut(&mut self, target: IpNet) -> &mut Notes {
        self.tail.notes.entry(target).or_default()
    }

    pub(crate) fn shared(&mut self, rules: &[(IpNet, RuleId, u64, Shares)]) {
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

    pub(crate) fn note_covered(&mut self, evidence: &Crossing) {
        let is_cover = |rule: &&Arc<Rule>| rule.origin == Origin::Cover && rule.target() != evidence.target;
        if let Some(cover) = self.answering(evidence.target).filter(is_cover).map(|rule| rule.target()) {
            self.notes_mut(cover).cover(evidence);
        }
    }

    pub(crate) fn bequeath(&mut self, target: IpNet, cover: IpNet) {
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

    pub(crate) fn narrow(&mut self, rules: &[(IpNet, RuleId, u64, ClassSet)], at: Time) {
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
