use std::ops::Range;

use floodwall_model::{Action, ClassSet, CustomerId, Epoch, Match, Mitigation, Plans, Row, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::Rule;
const ANSWERS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attack {
    pub(crate) id: RuleId,
    pub(crate) rule: RuleId,
    pub(crate) is_alert: bool,
    pub(crate) is_sighting: bool,
    #[serde(default)]
    pub(crate) gave_way: bool,
    pub(crate) target: IpNet,
    pub(crate) customer: String,
    #[serde(default)]
    pub(crate) customer_id: CustomerId,
    pub(crate) incident: Option<RuleId>,
    pub(crate) only_ordered_since: Option<Time>,
    pub(crate) began_at: Time,
    pub(crate) ended_at: Option<Time>,
    #[serde(default)]
    pub(crate) postponed_ms: i64,
    pub(crate) counts_from: Epoch,
    pub(crate) proved_in: Epoch,
    pub(crate) next_owners: Vec<(Epoch, String)>,
    pub(crate) answers: Vec<Answer>,
    #[serde(default)]
    pub(crate) later_flood: Option<LaterFlood>,
    #[serde(default)]
    pub(crate) joined: Option<RuleId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LaterFlood {
    pub(crate) span_end: Time,
    pub(crate) detected_at: Time,
    pub(crate) acknowledged_at: Time,
    pub(crate) version: u64,
    pub(crate) installed_at: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) from: Time,
    pub(crate) until: Option<Time>,
    pub(crate) rule: RuleId,
    pub(crate) target: IpNet,
    pub(crate) classes: ClassSet,
    pub(crate) action: Action,
    pub(crate) matches: Vec<Match>,
    pub(crate) step: Mitigation,
}

impl Answer {
    fn by(Rule { filter, .. }: &Rule, from: Time) -> Self {
        let (rule, target, action) = (filter.rule_id.clone(), filter.target, filter.actions()[1]);
        let matches = if filter.is_coarse() { Vec::new() } else { filter.shown_matches() };
        Self {
            from,
            until: None,
            rule,
            target,
            classes: filter.stopped(),
            action,
            matches,
            step: filter.step(),
        }
    }

    pub(crate) fn is_rate_limit(&self) -> bool {
        self.action != Action::Drop
    }
}

impl Attack {
    pub(crate) fn begun_by(rule: &Rule, counts_from: Epoch) -> Self {
        let span_end = rule.evidence.as_ref().map(|crossing| crossing.span_end.plus_ms(-1));
        Self {
            id: rule.id().clone(),
            rule: rule.id().clone(),
            is_alert: rule.is_alert(),
            is_sighting: rule.sighting.is_some(),
            gave_way: false,
            target: rule.target(),
            customer: rule.customer.clone(),
            customer_id: CustomerId::NOBODY,
            incident: rule.incident.clone(),
            only_ordered_since: None,
            began_at: rule.detected_at,
            ended_at: None,
            postponed_ms: 0,
            counts_from,
            proved_in: span_end.map_or(rule.detected_at, |at| at.min(rule.detected_at)).epoch(),
            next_owners: Vec::new(),
            answers: Vec::new(),
            later_flood: None,
            joined: None,
        }
    }

    pub(crate) fn seconds(&self) -> Range<Epoch> {
        let handed_over = self.next_owners.first().map_or(Epoch::MAX, |(from, _)| *from);
        self.counts_from..self.ended_at.map_or(handed_over, |at| at.epoch() + 1)
    }

    pub(crate) fn is_outbound(&self) -> bool {
        self.is_sighting && !self.customer.is_empty()
    }

    pub(crate) fn detected_at(&self) -> Time {
        self.later_flood.map_or(self.began_at, |it| it.detected_at)
    }

    pub(crate) fn answer(&self) -> Option<&Answer> {
        self.answers.last().filter(|answer| answer.until.is_none())
    }

    pub(crate) fn is_dropped(&self) -> bool {
        self.answer().is_some_and(|answer| !answer.is_rate_limit())
    }

    pub(crate) fn is_answered_by(&self, rule: Option<&Rule>) -> bool {
        let from = self.answer().map(|answer| answer.from).unwrap_or_default();
        self.answer() == rule.map(|rule| Answer::by(rule, from)).as_ref()
    }

    pub(crate) fn answer_with(&mut self, rule: Option<&Rule>, at: Time) {
        if self.is_answered_by(rule) {
            return;
        }
        if let Some(last) = self.answers.last_mut() {
            last.until.get_or_insert(at.max(last.from));
        }
        self.answers.extend(rule.map(|rule| Answer::by(rule, at)));
        if self.answers.len() > ANSWERS {
            // The first stays, and so does a rate limit, behind which a flood's size is in doubt.
            self.answers.remove(1 + usize::from(self.answers[1].is_rate_limit()));
        }
    }

    pub(crate) fn end(&mut self, at: Time) {
        self.answer_with(None, at);
        self.next_owners.clear();
        self.ended_at = Some(at);
    }

    pub(crate) fn find_owner(&mut self, plans: &Plans) {
        let mut owners = owners(plans, self.target);
        let first = owners.next().map(|(_, customer)| (Epoch::MIN, customer));
        if let Some((since, customer)) =
            owners.take_while(|(from, _)| *from <= self.proved_in).last().or(first)
        {
            customer.clone_into(&mut self.customer);
            self.counts_from = self.counts_from.max(since);
        }
        // A span that ends as a lower limit begins is judged by that, but the second before is not.
        let [was, is] =
            [0, 1].map(|later| plans.at(self.proved_in + later).customers.row_around(self.target));
        let is_lowered = was.zip(is).is_some_and(|(was, is)| {
            let [old, new] = [was, is].map(|row| crate::v080::policy::chosen_limit(row, self.target));
            was.customer == is.customer && was.limits != is.limits && new.tighter(old) == new
        });
        self.proved_in += Epoch::from(is_lowered && self.proved_in + 1 == self.began_at.epoch());
        // Collectors forward a new row's traffic from its plan's commit on, but until that plan begins it is nobody's.
        let is_owned = |epoch| plans.at(epoch).customers.row_around(self.target).is_some();
        let starts = plans.iter().map(|plan| plan.from).filter(|from| *from <= self.began_at.epoch());
        if let Some(joined) = starts.filter(|from| is_owned(*from) && !is_owned(from.saturating_sub(1))).max()
        {
            self.counts_from = self.counts_from.max(joined);
        }
    }

    pub(crate) fn find_id(&self, plans: &Plans) -> Option<CustomerId> {
        let is_own = |row: &Row| row.customer == self.customer;
        let own = || plans.iter().filter(|plan| plan.customers.row_around(self.target).is_some_and(is_own));
        let plan = own().rfind(|plan| plan.from <= self.proved_in).or_else(|| own().next())?;
        Some(plan.customers.id_of(&self.customer))
    }

    pub(crate) fn later_owners(&self, plans: &Plans) -> Vec<(Epoch, String)> {
        let later = owners(plans, self.target).filter(|(from, _)| *from > self.proved_in);
        later.skip_while(|(_, it)| *it == self.customer).map(|(from, it)| (from, it.into())).collect()
    }

    pub(crate) fn hand_over(&mut self) -> Self {
        let (from, customer) = self.next_owners.remove(0);
        let began_at = Time::start_of(from);
        let answer = self.answer().map(|it| Answer { from: it.from.max(began_at), ..it.clone() });
        let (id, answers) = (format!("{}.{from}", self.rule).into(), Vec::from_iter(answer));
        let counts_from = self.counts_from.max(from);
        let incident = self.incident.clone().filter(|_| self.only_ordered_since.is_none());
        let rest = Self {
            proved_in: from,
            later_flood: None,
            joined: None,
            customer_id: CustomerId::NOBODY,
            ..self.clone()
        };
        let next = Self { id, customer, incident, began_at, counts_from, answers, ..rest };
        self.end(began_at.plus_ms(-1));
        next
    }
}

fn owners(plans: &Plans, target: IpNet) -> impl Iterator<Item = (Epoch, &str)> {
    // A plan can be replaced before its first second.
    let used = plans.iter().filter(|plan| plans.at(plan.from).version == plan.version);
    let owners =
        used.filter_map(move |plan| Some((plan.from, &*plan.customers.row_around(target)?.customer)));
    let mut last = None;
    owners.filter(move |(_, customer)| last.replace(*customer) != Some(customer))
}
