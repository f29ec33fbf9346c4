use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{Epoch, Mitigation, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::{Attack, EventKind, Ledger, Rule};

const GAP_MS: i64 = Incident::GAP_MS;
const HANDLED_MS: i64 = 5000;
const CLOSED: usize = 10_000;
const CROWD_MS: i64 = 600_000;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Gravity {
    Filtered,
    Diverted,
    Critical,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incident {
    pub(crate) customer: String,
    pub(crate) first_target: IpNet,
    pub(crate) began_at: Time,
    pub(crate) attacks: u64,
    #[serde(default)]
    unanswered: u64,
    pub(crate) is_paged: bool,
    lull: Option<(Time, Time)>,
    rules: u64,
    ruled_at: Time,
    alerted_at: Time,
}

impl Incident {
    pub(crate) const GAP_MS: i64 = 300_000;
    fn takes(&self, is_alert: bool, at: Time) -> bool {
        let is_recent = |since: Time| at.ms_since(since) < GAP_MS;
        self.rules > 0 || is_recent(self.ruled_at) || (is_alert && is_recent(self.alerted_at))
    }
}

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
    open: BTreeMap<String, RuleId>,
    holders: BTreeMap<RuleId, BTreeSet<Holder>>,
    due: BTreeSet<(Time, RuleId)>,
    closed: VecDeque<RuleId>,
    last_number: i64,
    #[serde(default)]
    namesakes: BTreeSet<(Epoch, String)>,
    pub(super) moved: Vec<IpNet>,
}

impl Incidents {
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
    pub(crate) fn give_name(&mut self, name: &str, from: Epoch) {
        self.attacks.incidents.namesakes.insert((from, name.into()));
    }

    pub(crate) fn incident(&self, id: &str) -> Option<&Incident> {
        self.attacks.incidents.by_id.get(id)
    }

    pub(crate) fn is_incident_open(&self, id: &str) -> bool {
        self.incident(id)
            .and_then(|it| self.attacks.incidents.open.get(&it.customer))
            .is_some_and(|open| **open == *id)
    }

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
