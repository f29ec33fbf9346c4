//! Incidents: a customer's attacks that overlap, or follow within five minutes.
//!
//! Alerts can go on for months, as for a customer who is always over a built-in limit. So they alone keep no incident open to
//! later floods, which would then page nobody.
//!
//! An incident closes by the time of a command, and never by one controller's clock. So every controller agrees on which
//! attacks it has, and no pager is told of its end while an attack could still join it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v070::model::{Epoch, Mitigation, RuleId, Time};
use crate::v070::rules::{Attack, EventKind, Ledger, Rule};

const GAP_MS: i64 = Incident::GAP_MS;
/// An operator who withdraws its last rule has dealt with it. A flood that goes on raises an alert within this time.
const HANDLED_MS: i64 = 5000;
/// So many closed ones are kept for the hooks.
const CLOSED: usize = 10_000;
/// An id's number is the Unix millisecond in which the incident began, or up to this much more if many began at once.
const CROWD_MS: i64 = 600_000;

/// How much an attack needs a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Gravity {
    /// It is filtered, or its target only sends it.
    Filtered,
    Diverted,
    /// It is not blocked, or its target is blackholed.
    Critical,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incident {
    /// The floods outside customer space share the empty name.
    pub(crate) customer: String,
    pub(crate) first_target: IpNet,
    pub(crate) began_at: Time,
    /// How many attacks it has had.
    pub(crate) attacks: u64,
    /// How many of its alerts have ended with no rule in their place.
    #[serde(default)]
    unanswered: u64,
    /// Its page is not resolved yet.
    pub(crate) is_paged: bool,
    /// While none of its attacks goes on: when the last ended, and when it is next looked at.
    lull: Option<(Time, Time)>,
    /// How many of the attacks that go on have rules.
    rules: u64,
    /// When it began, or one of those last ended.
    ruled_at: Time,
    /// When one of its alerts last began or ended.
    alerted_at: Time,
}

impl Incident {
    /// It closes when none of its attacks has gone on for this long.
    pub(crate) const GAP_MS: i64 = 300_000;

    /// Whether a new rule or alert is more of what this incident has paged for.
    fn takes(&self, is_alert: bool, at: Time) -> bool {
        let is_recent = |since: Time| at.ms_since(since) < GAP_MS;
        self.rules > 0 || is_recent(self.ruled_at) || (is_alert && is_recent(self.alerted_at))
    }
}

/// An attack that keeps its incident open, with its target and its rule's id. The gravest and then the earliest sorts first.
type Holder = (Reverse<Gravity>, Time, IpNet, RuleId);

fn holder(attack: &Attack) -> Option<Holder> {
    let gravity = match attack.answer().map(|answer| answer.step) {
        _ if attack.is_outbound() => Gravity::Filtered,
        _ if attack.is_alert && !attack.is_dropped() => Gravity::Critical,
        _ if attack.is_alert => Gravity::Filtered,
        Some(Mitigation::Blackhole) => Gravity::Critical,
        Some(Mitigation::Divert) => Gravity::Diverted,
        Some(Mitigation::Filter) | None => Gravity::Filtered,
    };
    // An operator's block can stand for years, and must not swallow the pages of later attacks.
    attack
        .ended_at
        .or(attack.only_ordered_since)
        .is_none()
        .then(|| (Reverse(gravity), attack.began_at, attack.target, attack.rule.clone()))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Incidents {
    by_id: BTreeMap<RuleId, Incident>,
    /// Each customer's newest, until it closes. An older one goes on for as long as its alerts do.
    open: BTreeMap<String, RuleId>,
    /// No set is empty.
    holders: BTreeMap<RuleId, BTreeSet<Holder>>,
    due: BTreeSet<(Time, RuleId)>,
    /// Oldest first.
    closed: VecDeque<RuleId>,
    last_number: i64,
    /// The names that are about to be new customers', by the second from which they are.
    #[serde(default)]
    namesakes: BTreeSet<(Epoch, String)>,
    /// The targets whose attacks may now be in other incidents than their rules say. It is empty between the log's entries.
    pub(super) moved: Vec<IpNet>,
}

impl Incidents {
    /// The incident for a customer's next attack, which may be new.
    fn open_for(&mut self, customer: &str, first_target: IpNet, is_alert: bool, began_at: Time) -> RuleId {
        if let Some(id) = self.open.get(customer).filter(|id| self.by_id[*id].takes(is_alert, began_at)) {
            return id.clone();
        }
        if !(0..CROWD_MS).contains(&Time(self.last_number).ms_since(began_at)) {
            self.last_number = began_at.0 - 1;
        }
        let id = loop {
            self.last_number += 1;
            let id = RuleId::from(format!("i{}", self.last_number));
            if !self.by_id.contains_key(&id) {
                break id;
            }
        };
        let customer = customer.to_owned();
        self.open.insert(customer.clone(), id.clone());
        let incident = Incident {
            customer,
            first_target,
            began_at,
            attacks: 0,
            unanswered: 0,
            is_paged: false,
            lull: None,
            rules: 0,
            ruled_at: began_at,
            alerted_at: began_at,
        };
        self.by_id.insert(id.clone(), incident);
        id
    }

    /// Takes an attack that has begun, changed or ended, and puts it in its customer's incident.
    pub(super) fn follow(&mut self, before: Option<&Attack>, attack: &mut Attack) {
        let Some(former) = attack.incident.clone() else { return };
        let before = before.filter(|it| it.incident.is_some());
        if let Some((holders, held)) = self.holders.get_mut(&former).zip(before.and_then(holder)) {
            let since = attack.ended_at.or(attack.only_ordered_since).unwrap_or(attack.began_at);
            if let Some(incident) = self.by_id.get_mut(&former).filter(|_| holders.remove(&held)) {
                let last = if attack.is_alert { &mut incident.alerted_at } else { &mut incident.ruled_at };
                *last = since.max(*last);
                incident.rules -= u64::from(!attack.is_alert);
            }
            if holders.is_empty() {
                self.holders.remove(&former);
                self.set_lull(&former, Some((since, since.plus_ms(GAP_MS))));
            }
        }
        let mut id = former.clone();
        if before.is_none_or(|before| before.customer != attack.customer) {
            id = self.open_for(&attack.customer, attack.target, attack.is_alert, attack.detected_at());
            self.by_id.entry(id.clone()).and_modify(|it| it.attacks += 1);
            self.by_id.entry(former.clone()).and_modify(|it| it.attacks -= u64::from(before.is_some()));
            self.moved.extend((id != former).then_some(attack.target));
            attack.incident = Some(id.clone());
        }
        let goes_on = self.open.get(&attack.customer) == Some(&id)
            || self.holders.contains_key(&id)
            || self.by_id.get(&id).is_some_and(|it| it.lull.is_some());
        if let Some(held) = holder(attack).filter(|_| goes_on) {
            self.set_lull(&id, None);
            self.by_id.entry(id.clone()).and_modify(|it| {
                it.is_paged = true;
                match attack.is_alert {
                    true => it.alerted_at = it.alerted_at.max(attack.began_at),
                    false => it.rules += 1,
                }
            });
            self.holders.entry(id).or_default().insert(held);
        }
    }

    /// Keeps a new customer's attacks out of the incident of whoever had its name.
    pub(super) fn part_namesakes(&mut self, now: Time) {
        while self.namesakes.first().is_some_and(|(from, _)| *from <= now.epoch())
            && let Some((_, name)) = self.namesakes.pop_first()
        {
            self.open.remove(&name);
        }
    }

    fn set_lull(&mut self, id: &RuleId, lull: Option<(Time, Time)>) {
        let Some(incident) = self.by_id.get_mut(id) else { return };
        if let Some((_, due_at)) = std::mem::replace(&mut incident.lull, lull) {
            self.due.remove(&(due_at, id.clone()));
        }
        self.due.extend(lull.map(|(_, due_at)| (due_at, id.clone())));
    }

    pub(super) fn handle_unanswered(&mut self, id: &RuleId) {
        self.by_id.entry(id.clone()).and_modify(|it| it.unanswered += 1);
    }

    pub(super) fn handle_withdrawal(&mut self, id: &RuleId, at: Time) {
        if let Some((since, due_at)) = self.by_id.get(id).and_then(|incident| incident.lull) {
            self.set_lull(id, Some((since, due_at.min(at.plus_ms(HANDLED_MS)))));
        }
    }

    pub(super) fn is_due(&self, now: Time) -> bool {
        self.due.first().is_some_and(|(at, _)| *at <= now)
    }

    pub(super) fn handle_time(&mut self, now: Time) {
        while self.is_due(now)
            && let Some((_, id)) = self.due.pop_first()
            && let Some(incident) = self.by_id.get_mut(&id)
        {
            incident.is_paged = false;
            match incident.lull.take() {
                Some((since, _)) if now.ms_since(since) < GAP_MS => {
                    self.set_lull(&id, Some((since, since.plus_ms(GAP_MS))))
                }
                _ => {
                    if self.open.get(&incident.customer) == Some(&id) {
                        self.open.remove(&incident.customer);
                    }
                    self.closed.push_back(id);
                }
            }
        }
        for id in self.closed.drain(..self.closed.len().saturating_sub(CLOSED)) {
            self.by_id.remove(&id);
        }
    }
}

impl Ledger {
    /// Takes word that a name is a new customer's from some second on.
    pub(crate) fn give_name(&mut self, name: &str, from: Epoch) {
        self.attacks.incidents.namesakes.insert((from, name.into()));
    }

    /// One that is open, or has lately closed.
    pub(crate) fn incident(&self, id: &str) -> Option<&Incident> {
        self.attacks.incidents.by_id.get(id)
    }

    /// Whether a new attack of its customer's can still join it.
    pub(crate) fn is_incident_open(&self, id: &str) -> bool {
        self.incident(id)
            .and_then(|it| self.attacks.incidents.open.get(&it.customer))
            .is_some_and(|open| **open == *id)
    }

    /// Names a new rule's or alert's incident, so that its first event has that.
    pub(super) fn enrol(&mut self, rule: &mut Rule) {
        if rule.evidence.is_some() {
            rule.incident = Some(self.attacks.incidents.open_for(
                &rule.customer,
                rule.target(),
                rule.is_alert(),
                rule.detected_at,
            ));
        }
    }

    /// Has the rules and alerts whose targets have changed hands name their new incidents, and tells the hooks.
    pub(super) fn follow_moves(&mut self, at: Time) {
        for target in std::mem::take(&mut self.attacks.incidents.moved) {
            for rule in [&mut self.rules, &mut self.alerts, &mut self.sightings]
                .into_iter()
                .filter_map(|all| all.get_mut(&target))
            {
                let incident = self.attacks.of(rule).and_then(|attack| attack.incident.clone());
                if rule.incident != incident {
                    Arc::make_mut(rule).incident = incident;
                    self.journal.record(EventKind::Change, at, rule);
                }
            }
            self.tail.hooks.doubts += 1;
        }
    }
}
