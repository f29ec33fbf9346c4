//! Judges a wide target or a customer's total on another thread, if it has so much traffic that other floods would wait.
//!
//! A [`Dossier`] is a copy of all that one judgement reads, and the usual code judges that. What comes for its subject meanwhile is
//! applied to the outcome afterwards, so the result is that of a replica which had stopped for the judgement. A subject has one
//! dossier at a time, and so no log is copied more than three times. `journal/dossiers.md` has the other designs.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{ClassSet, Crossing, Plan, Time, touching};
use ipnet::IpNet;

use super::Detector;
use super::customers::Customer;
use super::hearing::Hearing;
use super::track::Test;
use super::watchlist::Watchlist;

/// A judgement of more shares than this is made on another thread. It may read each several times.
const MOST_SHARES: usize = 100_000;
/// Judging a share takes at least as long as copying so many.
const COPIES: usize = 4;

pub(super) enum Subject {
    Target(Box<Hearing>),
    Customer(String, Box<Customer>),
}

/// One judgement, which any thread can make.
pub struct Dossier {
    copy: Box<Detector>,
    subject: Subject,
}

/// Its outcome, for [`Detector::handle_outcome`].
pub struct Outcome {
    subject: Subject,
    found: Vec<Crossing>,
    basis: Basis,
}

/// How things stood when a dossier was made.
pub(super) struct Basis {
    pub(super) at: Time,
    /// The plan in force and the newest.
    pub(super) plans: [Arc<Plan>; 2],
    /// The rules in and around its subject, with when their finer matches last changed.
    rules: BTreeMap<IpNet, (ClassSet, Option<Time>)>,
}

impl Dossier {
    pub fn judge(self) -> Outcome {
        let (Self { copy, mut subject }, mut found) = (self, Vec::new());
        match &mut subject {
            Subject::Target(hearing) => copy.hear_one(hearing),
            Subject::Customer(_, customer) => copy.hear_customer(customer, &mut found),
        };
        let rules = copy.tree.rules.keys().filter_map(|it| Some((*it, copy.rule_of(*it)?))).collect();
        Outcome {
            subject,
            found,
            basis: Basis { at: copy.now, plans: copy.both_plans().map(Arc::clone), rules },
        }
    }
}

impl Detector {
    /// Whether the traffic of some prefixes is worth a dossier. Most of a proved flood is set aside unread, so a log that has one
    /// counts only as far as the last judgement's `cost` shows.
    pub(super) fn is_bulky(&self, prefixes: &[IpNet], cost: usize) -> bool {
        let (mut held, mut unexplained) = (0, 0);
        for node in prefixes.iter().flat_map(|prefix| self.tree.inside(*prefix)) {
            let shares = node.log.len();
            held += shares;
            if node.track.as_ref().is_none_or(|track| track.explained(Test::Chosen).is_empty()) {
                unexplained += shares;
            }
        }
        let read = cost.clamp(unexplained, held);
        read > MOST_SHARES && COPIES * read >= held
    }

    /// The copy lacks the parts that no judgement reads.
    pub(super) fn add_dossier(&mut self, prefixes: &[IpNet], subject: Subject) {
        let mut watchlist = Watchlist::default();
        watchlist.place = self.watchlist.place;
        let target = match &subject {
            Subject::Target(hearing) => hearing.target,
            Subject::Customer(..) => IpNet::default(),
        };
        let copy = Box::new(Self {
            plan: self.plan.clone(),
            earlier_plans: self.earlier_plans.clone(),
            shard: self.shard,
            sifted_from: self.sifted_from,
            collectors: self.collectors.clone(),
            carriers: self.carriers.of(target),
            watchlist,
            described: self.described.get(&target).map(|it| (target, it.outline())).into_iter().collect(),
            tree: self.tree.copy_of(prefixes),
            customers: self.customers.floors_in(prefixes, &self.tree),
            is_behind: self.is_behind,
            ration: self.ration.clone(),
            mutes_until: self.mutes_until,
            ..Self::empty(self.plans.clone(), self.sieves.clone(), self.now)
        });
        self.dossiers.push(Dossier { copy, subject });
    }

    /// Returns the crossings, which rest on the rules as they were when the dossier was made.
    pub fn handle_outcome(&mut self, Outcome { subject, mut found, basis }: Outcome) -> Vec<Crossing> {
        match subject {
            Subject::Target(hearing) => {
                self.take_back_target(*hearing, &basis, &mut found);
                if !found.is_empty() {
                    self.fit(&mut found);
                }
            }
            Subject::Customer(name, customer) => {
                if !self.take_back_customer(&name, *customer, &basis) {
                    found.clear();
                }
            }
        }
        found
    }

    fn both_plans(&self) -> [&Arc<Plan>; 2] {
        [&self.plan, self.plans.newest()]
    }

    fn rule_of(&self, target: IpNet) -> Option<(ClassSet, Option<Time>)> {
        Some((*self.tree.rules.get(&target)?, self.tree.fine.get(&target).map(|(_, changed_at)| *changed_at)))
    }

    /// Whether the plans since have left some prefixes alone. There can be a new one every second.
    pub(super) fn has_plans_of(&self, basis: &Basis, prefixes: &[IpNet]) -> bool {
        let mut changed = self.both_plans().into_iter().zip(&basis.plans).map(|(is, was)| is.differs_in(was));
        changed.all(|changed| prefixes.iter().all(|prefix| touching(&changed, *prefix).is_empty()))
    }

    pub(super) fn has_rule_of(&self, basis: &Basis, target: IpNet) -> bool {
        basis.rules.get(&target).copied() == self.rule_of(target)
    }

    /// The targets in a prefix whose rules have begun or got other classes since.
    pub(super) fn ruled_since(&self, basis: &Basis, prefix: IpNet) -> Vec<IpNet> {
        let inside = self.tree.rules.range(prefix..).take_while(|(target, _)| prefix.contains(*target));
        let is_new = |(target, classes): &(&IpNet, &ClassSet)| {
            !classes.is_empty() && basis.rules.get(target).is_none_or(|(before, _)| before != *classes)
        };
        inside.filter(is_new).map(|(target, _)| *target).collect()
    }
}
