//! An attack: what one customer got at one target while one rule or alert stood.
//!
//! This is its replicated head. It says whose the attack is and which seconds are its own, so no controller works that
//! out for itself. Its traffic is in the account, and stays out of the log.

use std::ops::Range;

use floodwall_model::{Action, ClassSet, CustomerId, Epoch, Match, Mitigation, Plans, Row, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Rule;

/// An attack keeps this many periods of its answers.
const ANSWERS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attack {
    /// That of its rule or alert. After a change of hands, that with a dot and the second of the change.
    pub id: RuleId,
    /// The rule or alert that began it, and with which it ends.
    pub rule: RuleId,
    pub is_alert: bool,
    /// Its alert has a [sighting](Rule::sighting), so the account of its target is of other traffic.
    pub is_sighting: bool,
    /// Its alert was a [forerunner](Rule::is_forerunner) of a rule, whose attack has all of its flood.
    #[serde(default)]
    pub gave_way: bool,
    pub target: IpNet,
    /// Empty outside customer space.
    pub customer: String,
    #[serde(default)]
    pub customer_id: CustomerId,
    pub incident: Option<RuleId>,
    /// Since then its rule has been an operator's, and has matched nothing for a flood.
    pub(crate) only_ordered_since: Option<Time>,
    /// When its flood was detected, or its target changed hands.
    pub began_at: Time,
    /// Behind late export, a target can have changed hands before `began_at`.
    pub ended_at: Option<Time>,
    /// By how much its end was moved, because it was committed late.
    #[serde(default)]
    pub postponed_ms: i64,
    /// Earlier seconds are another owner's or another attack's.
    pub counts_from: Epoch,
    /// The last second of the proof, whose owner has the attack.
    pub(crate) proved_in: Epoch,
    /// To whom committed plans give the target, and from when. The first of them ends the attack.
    pub(crate) next_owners: Vec<(Epoch, String)>,
    /// What was done about it, in order.
    pub answers: Vec<Answer>,
    #[serde(default)]
    pub later_flood: Option<LaterFlood>,
    /// The incident of the alerts for which an operator made its rule. It is recorded there, but keeps no incident open.
    #[serde(default)]
    pub joined: Option<RuleId>,
}

/// The times of a flood that met an operator's standing rule. The rule's own are those of its first filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaterFlood {
    /// The end of the span that proved it.
    pub span_end: Time,
    pub detected_at: Time,
    pub acknowledged_at: Time,
    /// The version of the rule set in which the rule came to match it.
    pub(crate) version: u64,
    /// When the last enforcer confirmed that.
    pub installed_at: Option<Time>,
}

/// A period in which one rule treated an attack in one way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub from: Time,
    pub until: Option<Time>,
    /// The attack's own rule, or for an alert the rule around it.
    pub rule: RuleId,
    pub target: IpNet,
    pub classes: ClassSet,
    /// The most lenient.
    pub action: Action,
    /// Empty if `classes` and `action` say all.
    pub matches: Vec<Match>,
    pub step: Mitigation,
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

    pub fn is_rate_limit(&self) -> bool {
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

    /// The seconds in which its target's traffic is this attack's, as far as the log has got.
    pub fn seconds(&self) -> Range<Epoch> {
        let handed_over = self.next_owners.first().map_or(Epoch::MAX, |(from, _)| *from);
        self.counts_from..self.ended_at.map_or(handed_over, |at| at.epoch() + 1)
    }

    /// The last second of its rule's proof, unless that is of another owner's flood or an earlier one.
    pub fn proved_in(&self, rule: &Rule) -> Option<Epoch> {
        let proof = rule.evidence.as_ref()?;
        let later = self.later_flood.filter(|it| it.detected_at == proof.detected_at);
        later
            .map(|it| it.span_end.plus_ms(-1).min(it.detected_at).epoch())
            .or((self.id == self.rule).then_some(self.proved_in))
    }

    /// Whether its target sends it. The other sightings are outside customer space.
    pub(crate) fn is_outbound(&self) -> bool {
        self.is_sighting && !self.customer.is_empty()
    }

    /// When its flood was detected, or else when it began.
    pub fn detected_at(&self) -> Time {
        self.later_flood.map_or(self.began_at, |it| it.detected_at)
    }

    /// What is being done about it now.
    pub fn answer(&self) -> Option<&Answer> {
        self.answers.last().filter(|answer| answer.until.is_none())
    }

    /// Whether a rule drops its flood now.
    pub fn is_dropped(&self) -> bool {
        self.answer().is_some_and(|answer| !answer.is_rate_limit())
    }

    /// What its answers matched at any time in a second. The first also stands for the time before it, when its filter
    /// may have been at the edges ahead of its commit.
    pub fn matched_in(&self, epoch: Epoch) -> ClassSet {
        let lasting = self.answers.iter().enumerate().filter(|(place, answer)| {
            (*place == 0 || answer.from.epoch() <= epoch) && answer.until.is_none_or(|at| epoch <= at.epoch())
        });
        lasting.fold(ClassSet::NONE, |classes, (_, answer)| classes | answer.classes)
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

    /// Gives a new attack to the customer who got the flood that proved it.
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
            let [old, new] = [was, is].map(|row| row.chosen_limit(self.target));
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

    /// The id that its customer had as it began, or else in the first plan since that gives it the target.
    pub(crate) fn find_id(&self, plans: &Plans) -> Option<CustomerId> {
        let is_own = |row: &Row| row.customer == self.customer;
        let own = || plans.iter().filter(|plan| plan.customers.row_around(self.target).is_some_and(is_own));
        let plan = own().rfind(|plan| plan.from <= self.proved_in).or_else(|| own().next())?;
        Some(plan.customers.id_of(&self.customer))
    }

    /// What `next_owners` should be under these plans.
    pub(crate) fn later_owners(&self, plans: &Plans) -> Vec<(Epoch, String)> {
        let later = owners(plans, self.target).filter(|(from, _)| *from > self.proved_in);
        later.skip_while(|(_, it)| *it == self.customer).map(|(from, it)| (from, it.into())).collect()
    }

    /// Ends it as its target changes hands, and returns the next owner's attack.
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

/// Each customer who has had a target under the kept plans, and from when. While no row has it, it stays the last one's.
fn owners(plans: &Plans, target: IpNet) -> impl Iterator<Item = (Epoch, &str)> {
    // A plan can be replaced before its first second.
    let used = plans.iter().filter(|plan| plans.at(plan.from).version == plan.version);
    let owners =
        used.filter_map(move |plan| Some((plan.from, &*plan.customers.row_around(target)?.customer)));
    let mut last = None;
    owners.filter(move |(_, customer)| last.replace(*customer) != Some(customer))
}
