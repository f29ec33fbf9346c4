//! How rules fare now: their traffic, their edges, and what stays dropped without them.

use std::collections::HashMap;

use floodwall_attacks::{Attacks, Present};
use floodwall_controller::Handle;
use floodwall_model::{Action, Level, NodeName, Time, Volume};
use floodwall_rules::{Context, Decider, Ledger, RuleView, State, wider_rules};
use ipnet::IpNet;

use super::rule::{Live, Rate, Rule, Stage, known, limit_name};

/// The most names in one sentence.
const NAMED: usize = 3;

/// `a, b, c and 5 more`.
pub(crate) fn some_of(names: &[impl ToString]) -> String {
    let named = names.iter().take(NAMED).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    if names.len() > NAMED { format!("{named} and {} more", names.len() - NAMED) } else { named }
}

/// The level of the limit on all classes by which a rule's load is measured.
fn level(rule: &floodwall_rules::Rule) -> Level {
    let target = rule.target();
    let by_length = match floodwall_model::subnet_of(target.addr()) {
        _ if target.prefix_len() == target.max_prefix_len() => Level::Host,
        subnet if subnet.contains(&target) => Level::Subnet,
        _ => Level::Prefix,
    };
    let own = rule.evidence.as_ref().map_or(by_length, |crossing| crossing.level);
    if rule.is_for_total() { Level::Customer } else { own }
}

/// Routers keep their routes for this long after their sessions end.
const KEPT_BY_ROUTERS_MS: i64 = 120_000;

/// What one controller knew of the edges at one moment.
#[derive(Clone, Debug)]
pub(crate) struct Moment {
    now: Time,
    /// Each with the version of the rule set that it last reported.
    unreachable: Vec<(NodeName, Option<u64>)>,
    /// The same for those in reach that cannot set their edges.
    failing: Vec<(NodeName, Option<u64>)>,
    suppressions: HashMap<IpNet, Time>,
}

impl Moment {
    pub(crate) fn new(decider: &Decider, context: Context<'_>) -> Self {
        let suppressions = context.ledger.suppressions(context.now).collect();
        Self {
            now: context.now,
            unreachable: decider.unreachable_edges(context),
            failing: decider.failing_edges(context),
            suppressions,
        }
    }

    /// Forgets a withdrawn rule's suppression if it has been lifted or replaced.
    pub(crate) fn revise_suppression(&self, rule: &mut Rule) {
        let in_force = self.suppressions.get(&rule.target);
        rule.suppressed_until.take_if(|until| *until > self.now && in_force != Some(until));
    }

    pub(crate) fn rule(&self, view: &RuleView, attacks: &Attacks) -> Rule {
        let rule = &view.rule;
        let state = match view.state {
            State::Pending => Stage::Pending,
            State::Installed => Stage::Installed,
            State::Withdrawing => Stage::Withdrawing,
            State::Alert => Stage::Alert,
        };
        let live = rule.ending.is_none().then(|| {
            let Present { seen, dropping, offered, load } = attacks.present(rule);
            let is_limited = rule.filter.actions()[1] != Action::Drop;
            let had_it = self.unreachable.iter().filter(|(_, version)| *version >= Some(rule.version));
            let edges_installed = view.edges.0.saturating_sub(had_it.count());
            Live {
                attack_id: attacks.record_of(rule),
                limit: view.limit.map(Rate::from),
                seen: seen.map(|seen| seen.least),
                seen_complete: seen.is_some_and(|seen| seen.most.is_some())
                    && !(is_limited && dropping.least != Volume::ZERO),
                dropping: known(dropping),
                dropping_complete: dropping.most.is_some(),
                offered: known(offered),
                offered_at_most: offered.most,
                load: load.map(|load| load.least),
                load_at_most: load.and_then(|load| load.most),
                load_limit: load.map(|load| load.limit.limit.into()),
                load_limit_name: load.map(|load| limit_name(level(rule), load.limit)),
                dropped: (known(dropping).is_some() || view.dropped != Volume::ZERO).then_some(view.dropped),
                quiet_seconds: view.quiet_seconds,
                hold_seconds: rule.hold_seconds,
                held: view.held.as_ref().map(ToString::to_string),
                edges_installed: Some(edges_installed),
                edges_unreachable: Some(self.unreachable.len()),
                edges_total: Some(view.edges.1),
                unconfirmed: !rule.is_alert() && edges_installed == 0 && !self.unreachable.is_empty(),
                overridden: view.overrides.iter().map(ToString::to_string).collect(),
            }
        });
        Rule { state, installed_at: view.installed_at, live, ..Rule::recorded(rule) }
    }

    pub(crate) fn ended(&self, rule: &floodwall_rules::Rule, controller: &Handle) -> Rule {
        if rule.warning.is_some() {
            return Rule::recorded(rule);
        }
        Rule {
            still_dropped: controller.peek(|ledger| self.still_dropped(rule, ledger)),
            ..Rule::recorded(rule)
        }
    }

    /// What keeps traffic from a rule's target now that it has ended, or would if it ended now.
    pub(crate) fn still_dropped(&self, rule: &floodwall_rules::Rule, ledger: &Ledger) -> Vec<String> {
        let (target, ending) = (rule.target(), rule.ending.as_ref());
        if rule.is_alert() {
            return Vec::new();
        }
        let stood =
            |other: &&floodwall_rules::Rule| ending.is_none_or(|it| other.first_version <= it.version);
        let mut reasons: Vec<_> = (wider_rules(ledger, target).filter(stood).map(Rule::recorded))
            .map(|other| format!("rule {} on {} still stops {}", other.id, other.target, other.matches()))
            .collect();
        if target.prefix_len() < target.max_prefix_len() {
            let inside = ledger.rules_in(target..).take_while(|other| target.contains(&other.target()));
            let inside = inside.filter(|other| other.target() != target).filter(stood);
            let inside: Vec<_> = inside.map(|other| other.target()).collect();
            reasons.extend((!inside.is_empty()).then(|| format!("the rules on {} stay", some_of(&inside))));
        }
        reasons.extend(self.lingering(rule));
        reasons
    }

    /// Names the unreachable and failing edges that may hold a rule's filter, and so would not hear of its end.
    pub(crate) fn lingering(&self, rule: &floodwall_rules::Rule) -> Option<String> {
        let versions = rule.first_version..rule.ending.as_ref().map_or(u64::MAX, |ending| ending.version);
        let holding =
            self.unreachable.iter().filter(|(_, version)| version.is_none_or(|at| versions.contains(&at)));
        // With no session, GoBGP takes a rule's end and no router hears of it.
        let failing =
            self.failing.iter().filter(|(_, version)| version.is_none_or(|at| at >= rule.first_version));
        let is_recent = rule.ending.as_ref().is_none_or(|it| self.now.ms_since(it.at) < KEPT_BY_ROUTERS_MS);
        let failing =
            failing.filter(|(_, version)| is_recent || version.is_some_and(|at| versions.contains(&at)));
        let doubts =
            [(Vec::from_iter(holding), "cannot be reached"), (failing.collect(), "is failing")].into_iter();
        let said = doubts.filter(|(edges, _)| !edges.is_empty()).map(|(edges, why)| {
            format!(
                "{} {why}, and may go on dropping it",
                some_of(&Vec::from_iter(edges.iter().map(|it| &it.0)))
            )
        });
        said.reduce(|first, second| format!("{first}; {second}"))
    }
}
