use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::{
    ClassSet, Crossing, Filter, Fingerprint, Matching, Mitigation, Plan, RuleId, Selector, Time, Volume,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::{Change, Hooks, Ledger, Origin, Rule, SealKey, Warnings, policy};
const COVERED: usize = 16_384;
pub(crate) type Covered = Arc<BTreeMap<IpNet, Crossing>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub(crate) replaced: Option<(Time, Volume)>,
    pub(crate) was_cover: bool,
    #[serde(default)]
    pub(super) earned: Option<Mitigation>,
    covered: Option<Covered>,
}

impl Notes {
    pub(crate) fn is_cover(&self, filter: &Filter, origin: &Origin) -> bool {
        *origin == Origin::Cover || (!filter.classes.is_empty() && self.was_cover)
    }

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tail {
    pub(super) seal_key: Option<SealKey>,
    pub(super) notes: BTreeMap<IpNet, Notes>,
    pub(super) hooks: Hooks,
    pub(super) expiries: BTreeSet<(Time, IpNet)>,
    #[serde(default)]
    pub(super) pause_holds_from: Option<Time>,
    #[serde(default)]
    pub(super) warnings: Arc<Warnings>,
}

impl Ledger {
    pub(crate) fn notes(&self, target: IpNet) -> &Notes {
        static NONE: Notes = Notes { replaced: None, was_cover: false, earned: None, covered: None };
        self.tail.notes.get(&target).unwrap_or(&NONE)
    }

    pub(super) fn notes_mut(&mut self, target: IpNet) -> &mut Notes {
        self.tail.notes.entry(target).or_default()
    }

    pub(super) fn note_covered(&mut self, evidence: &Crossing) {
        let is_cover = |rule: &&Arc<Rule>| self.is_cover(rule) && rule.target() != evidence.target;
        if let Some(cover) = self.answering(evidence.target).filter(is_cover).map(|rule| rule.target()) {
            self.notes_mut(cover).cover(evidence);
        }
    }

    pub(super) fn bequeath(&mut self, target: IpNet, cover: IpNet) {
        let Some(rule) = self.rule(target) else { return };
        let notes = self.notes(target);
        let (at, peak) = (notes.began_at(rule), notes.peak(rule));
        let covered = notes.covered.clone();
        let heir = self.notes_mut(cover);
        covered.iter().flat_map(|it| it.values()).for_each(|evidence| heir.cover(evidence));
        let (first_at, highest) = heir.replaced.unwrap_or((at, peak));
        heir.replaced = Some((first_at.min(at), highest.zip(peak, u64::max)));
    }

    pub(super) fn narrow(&mut self, rules: &[(IpNet, RuleId, u64)], at: Time, plan: &Plan) {
        for (target, id, version) in rules {
            if let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id && rule.version == *version)
                && let Ok(permit) = policy::permit(plan, *target)
            {
                let (removed, Matching { classes, fingerprint }) = (rule.filter.classes, Matching::NONE);
                let ordered = Filter { classes, fingerprint, ..rule.filter.clone() };
                let filter =
                    self.filter_at(rule.filter.step(), &permit, &ordered, &rule.origin, &rule.orders);
                self.change(*target, at, Change::Narrowed { removed }, |rule| rule.filter = filter);
            }
        }
    }

    pub(super) fn sift(&mut self, rules: &[(IpNet, RuleId, u64, ClassSet)], at: Time) {
        for (target, id, version, doubted) in rules {
            if let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id && rule.version == *version)
                && let Some(matching) = rule.sifted(*doubted)
            {
                let change = Change::Sifted { kept: matching.classes };
                self.change(*target, at, change, |rule| rule.filter.set_matching(matching));
            }
        }
    }
}

impl Rule {
    pub(crate) fn sifted(&self, classes: ClassSet) -> Option<Matching> {
        let kept = self.filter.classes & classes.as_matched();
        let fingerprint = self.filter.fingerprint.as_ref().map(|old| {
            let each = old.selectors.iter();
            let selectors =
                each.flat_map(|own| Selector::for_classes(kept).filter_map(|it| own.and(it))).collect();
            Arc::new(Fingerprint {
                generation: old.generation + 1,
                selectors,
                only_adds: false,
                collateral: None,
                ..**old
            })
        });
        let matching = Matching::new(kept, fingerprint);
        let is_narrower = matching.classes != self.filter.classes
            && matching.fingerprint.is_some() == self.filter.fingerprint.is_some();
        let is_filtering = self.filter.step() == Mitigation::Filter && !self.is_lifted();
        (is_narrower && is_filtering && !kept.is_empty()).then_some(matching)
    }
}
