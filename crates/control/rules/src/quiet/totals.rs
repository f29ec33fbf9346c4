//! The rules for customers' totals. Those of one total are judged together, and are quiet only while it is.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::{Account, DUE_SECONDS, Verdict};
use floodwall_model::{Epoch, Plan, Row, ShardId};
use ipnet::IpNet;

use super::terms::{plan_in, terms};
use crate::{Context, Ledger, Rule};

#[derive(Debug, Default)]
pub(super) struct Totals {
    targets: BTreeSet<IpNet>,
    /// Those that have only an alert for a total. It ends by its own proofs, but its record needs the total too.
    alerted: BTreeSet<IpNet>,
    /// By customer, the seconds that wait to be judged.
    changed: BTreeMap<String, BTreeSet<Epoch>>,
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

    /// Takes a target's changed seconds, if its rule or alert is for a total.
    pub(super) fn takes(&mut self, target: IpNet, epochs: &[Epoch], plan: &Plan) -> bool {
        let row = self
            .targets
            .get(&target)
            .or(self.alerted.get(&target))
            .and_then(|target| row_with_total(*target, plan));
        row.inspect(|row| self.changed.entry(row.customer.clone()).or_default().extend(epochs)).is_some()
    }

    /// Each changed total's rules, and its verdicts on the seconds that have changed.
    pub(super) fn judge<'a>(
        &mut self,
        account: &mut Account,
        context: Context<'a>,
    ) -> Vec<(Vec<&'a Rule>, BTreeMap<Epoch, Verdict>)> {
        let Context { ledger, plan, .. } = context;
        let mut changed = account.take_changed_totals();
        std::mem::take(&mut self.changed)
            .into_iter()
            .for_each(|(name, epochs)| changed.entry(name).or_default().extend(epochs));
        // A second that is still unread when it is due says why the rules are held.
        changed.values_mut().for_each(|epochs| _ = epochs.insert(context.now.epoch() - DUE_SECONDS));
        let mut groups = BTreeMap::new();
        let rules = self.targets.iter().filter_map(|it| ledger.rule(*it));
        let alerts = self.alerted.iter().filter_map(|it| ledger.alert(*it));
        for rule in rules.chain(alerts).take_while(|_| !changed.is_empty()) {
            if let Some(row) =
                row_with_total(rule.target(), plan).filter(|it| changed.contains_key(&it.customer))
            {
                groups.entry(&*row.customer).or_insert((row, Vec::new())).1.push(&**rule);
            }
        }
        let judge = |(row, rules): (&Row, Vec<&'a Rule>)| {
            let newest = row.limits.total()?;
            let (alerts, rules): (Vec<_>, Vec<_>) = rules.into_iter().partition(|it| it.is_alert());
            let terms =
                Vec::from_iter(rules.iter().map(|rule| terms(rule, ledger.notes(rule.target()), plan)));
            let verdict = |&epoch: &Epoch| {
                // Until a target was picked, its traffic was part of what the rules left.
                let standing = rules.iter().zip(&terms).filter(|(rule, _)| rule.detected_at.epoch() <= epoch);
                let standing = Vec::from_iter(standing.map(|(rule, terms)| (rule.target(), terms)));
                let then = row_with_total(row.prefix, plan_in(epoch, context))
                    .filter(|it| it.customer == row.customer);
                let total = (&*row.customer, then.and_then(|it| it.limits.total()).unwrap_or(newest));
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

    /// The targets, and some others that wait for their totals, by the shards that must read those.
    pub(super) fn named(&self, others: &[IpNet], plan: &Plan) -> BTreeMap<ShardId, Vec<(IpNet, bool)>> {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        let own = self.targets.iter().chain(&self.alerted).map(|it| (*it, true));
        for (target, is_own) in own.chain(others.iter().map(|it| (*it, false))) {
            if let Some(row) = row_with_total(target, plan) {
                named.entry(plan.home_of(&row.customer)).or_default().push((target, is_own));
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
