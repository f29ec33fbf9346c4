//! The rules for customers' totals. Those of one total are judged together, and are quiet only while it is.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::{Account, DUE_SECONDS, Verdict};
use floodwall_model::{Epoch, Plan, Row, ShardId};
use ipnet::IpNet;

use super::terms::{plan_in, terms};
use crate::{Context, Ledger, Rule};

/// By customer, the seconds that wait to be judged.
type Changed = BTreeMap<String, BTreeSet<Epoch>>;
/// A total's rules, and its verdicts on some seconds.
type Judged<'a> = (Vec<&'a Rule>, BTreeMap<Epoch, Verdict>);

#[derive(Debug, Default)]
pub(super) struct Totals {
    targets: BTreeSet<IpNet>,
    /// Those that have only an alert for a total. It ends by its own proofs, but its record needs the total too.
    alerted: BTreeSet<IpNet>,
    changed: Changed,
    /// When the shards were last told of the targets.
    named_in: Epoch,
}

pub(super) fn row_with_total(target: IpNet, plan: &Plan) -> Option<&Row> {
    plan.customers.row_around(target).filter(|row| row.limits.total().is_some())
}

impl Totals {
    pub(super) fn follow(&mut self, target: IpNet, ledger: &Ledger) {
        let rule = ledger.rule(target);
        let alert = ledger.alert(target).filter(|_| rule.is_none());
        for (set, it) in [(&mut self.targets, rule), (&mut self.alerted, alert)] {
            _ = if it.is_some_and(|it| it.is_for_total()) { set.insert(target) } else { set.remove(&target) };
        }
    }

    /// Takes those of a target's changed seconds in which its owner had a total, if its rule or alert is for one. Returns the rest.
    pub(super) fn take(&mut self, target: IpNet, epochs: &[Epoch], context: Context<'_>) -> Vec<Epoch> {
        let is_for_total = self.targets.contains(&target) || self.alerted.contains(&target);
        let mut left = Vec::new();
        for &epoch in epochs {
            match is_for_total.then(|| row_with_total(target, plan_in(epoch, context))).flatten() {
                Some(row) => _ = self.changed.entry(row.customer.clone()).or_default().insert(epoch),
                None => left.push(epoch),
            }
        }
        left
    }

    /// Each changed total's rules, and its verdicts on the seconds that have changed. A second has the owners of its own plan.
    pub(super) fn judge<'a>(&mut self, account: &mut Account, context: Context<'a>) -> Vec<Judged<'a>> {
        let mut by_plan = BTreeMap::<_, (&Plan, Changed)>::new();
        for (name, epochs) in
            account.take_changed_totals().into_iter().chain(std::mem::take(&mut self.changed))
        {
            // A second that is still unread when it is due says why the rules are held.
            for epoch in epochs.into_iter().chain([context.now.epoch() - DUE_SECONDS]) {
                let plan = plan_in(epoch, context);
                let (_, changed) = by_plan.entry(plan.version).or_insert((plan, Changed::new()));
                changed.entry(name.clone()).or_default().insert(epoch);
            }
        }
        by_plan.into_values().flat_map(|it| self.judge_under(it, account, context)).collect()
    }

    fn judge_under<'a>(
        &self,
        (plan, changed): (&Plan, Changed),
        account: &mut Account,
        context: Context<'a>,
    ) -> Vec<Judged<'a>> {
        let ledger = context.ledger;
        let mut groups = BTreeMap::new();
        let rules = self.targets.iter().filter_map(|it| ledger.rule(*it));
        let alerts = self.alerted.iter().filter_map(|it| ledger.alert(*it));
        for rule in rules.chain(alerts) {
            if let Some(row) =
                row_with_total(rule.target(), plan).filter(|it| changed.contains_key(&it.customer))
            {
                groups.entry(&*row.customer).or_insert((row, Vec::new())).1.push(&**rule);
            }
        }
        let judge = |(row, rules): (&Row, Vec<&'a Rule>)| {
            let total = (&*row.customer, row.limits.total()?);
            let (alerts, rules): (Vec<_>, Vec<_>) = rules.into_iter().partition(|it| it.is_alert());
            let terms =
                Vec::from_iter(rules.iter().map(|rule| terms(rule, ledger.notes(rule.target()), plan)));
            let verdict = |&epoch: &Epoch| {
                // Until a target was picked, its traffic was part of what the rules left.
                let standing = rules.iter().zip(&terms).filter(|(rule, _)| rule.detected_at.epoch() <= epoch);
                let standing = Vec::from_iter(standing.map(|(rule, terms)| (rule.target(), terms)));
                let alerted = alerts.iter().filter(|it| it.detected_at.epoch() <= epoch);
                let alerted = Vec::from_iter(alerted.map(|it| it.target()));
                let verdict = account.judge_total(total, epoch, &standing, &alerted);
                for (target, _) in standing.iter().filter(|_| verdict == Verdict::Flood) {
                    account.handle_flood(*target, epoch - 1..=epoch);
                }
                let is_doubted = epoch <= context.now.epoch() - DUE_SECONDS
                    && !matches!(verdict, Verdict::Flood | Verdict::Quiet);
                for target in standing.iter().map(|(target, _)| target).chain(&alerted) {
                    account.doubt_total(*target, epoch, is_doubted);
                }
                (epoch, verdict)
            };
            let verdicts = changed[&row.customer].iter().map(verdict).collect();
            Some((rules, verdicts))
        };
        groups.into_values().filter_map(judge).collect()
    }

    /// Whether a second has begun since this was last asked.
    pub(super) fn take_due(&mut self, now: Epoch) -> bool {
        std::mem::replace(&mut self.named_in, now) != now
    }

    /// The targets, and some others that wait for their totals, by the shards that must read those now or soon.
    pub(super) fn named(
        &self,
        others: &[IpNet],
        context: Context<'_>,
    ) -> BTreeMap<ShardId, Vec<(IpNet, bool)>> {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        let own = self.targets.iter().chain(&self.alerted).map(|it| (*it, true));
        for (target, is_own) in own.chain(others.iter().map(|it| (*it, false))) {
            let home = |plan: &Plan| Some(plan.home_of(&row_with_total(target, plan)?.customer));
            let homes = [plan_in(context.now.epoch(), context), context.plan].into_iter().filter_map(home);
            for home in BTreeSet::from_iter(homes) {
                named.entry(home).or_default().push((target, is_own));
            }
        }
        named
    }
}

/// A second's verdict for one of a total's rules, from that on its own traffic and that on the total.
pub(super) fn join(own: Verdict, total: Option<&Verdict>) -> Verdict {
    match (own, total) {
        (own @ Verdict::Flood, _) | (own, None | Some(Verdict::Quiet)) => own,
        (_, Some(total)) => total.clone(),
    }
}
