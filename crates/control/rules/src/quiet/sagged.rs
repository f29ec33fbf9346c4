//! Floods that have sagged under their targets' own limits, and would put their customer's total over if their rules ended.
//!
//! What a rule stops may also be its target's usual traffic, which must not hold it while a flood on others fills the total.
//! So it is added to the least that the rest of the customer has had since its rules began. The usual traffic fitted beside that.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::{Account, DUE_SECONDS};
use floodwall_model::{Epoch, Limit, Plan, ShardId, Volume};
use ipnet::IpNet;

use super::count::Count;
use super::totals::row_with_total;
use crate::{Context, Rule};

/// The rest is taken over so many seconds, since one may be low by chance.
const MEAN_SECONDS: usize = 5;

#[derive(Debug, Default)]
pub(super) struct Sagged {
    /// The customers that have a total, and automatic rules of which none is for it. Picks fill a total to the brim.
    customers: BTreeMap<String, Rest>,
    judged_in: Epoch,
}

/// What no rule matches of a customer's traffic.
#[derive(Debug, Default)]
struct Rest {
    /// Its least mean since `from`, once enough seconds have been read.
    least: Option<Volume>,
    from: Epoch,
    /// How many rules the customer had. One that ends adds its traffic to the rest.
    rules: usize,
}

impl Rest {
    /// Takes its seconds, the newest first. Returns that one, and how low it has been.
    fn read(&mut self, seconds: impl Iterator<Item = (Epoch, Volume)>) -> Option<(Epoch, Volume)> {
        let seconds = Vec::from_iter(seconds.take_while(|(epoch, _)| *epoch >= self.from).take(MEAN_SECONDS));
        let &(newest, left) = seconds.first().filter(|_| seconds.len() == MEAN_SECONDS)?;
        let mean = seconds.iter().map(|(_, left)| *left).sum::<Volume>().times(1.0 / MEAN_SECONDS as f64);
        let least = self.least.insert(self.least.map_or(mean, |least| least.zip(mean, u64::min)));
        Some((newest, least.zip(left, u64::min)))
    }
}

impl Sagged {
    /// Once a second, the rules that their totals need, each with a second that shows it.
    pub(super) fn poll<'a>(
        &mut self,
        counts: &BTreeMap<IpNet, Count>,
        account: &Account,
        Context { ledger, plan, now, .. }: Context<'a>,
    ) -> Option<Vec<(&'a Rule, Epoch)>> {
        if std::mem::replace(&mut self.judged_in, now.epoch()) == now.epoch() {
            return None;
        }
        let mut groups = BTreeMap::new();
        for (target, count) in counts {
            if let Some((row, rule)) =
                row_with_total(*target, plan).and_then(|it| Some((it, ledger.rule(*target)?)))
            {
                let (_, rules) = groups.entry(&row.customer).or_insert((row.limits.total(), Vec::new()));
                rules.push((&**rule, count));
            }
        }
        let (mut before, mut needed) = (std::mem::take(&mut self.customers), Vec::new());
        for (name, (total, mut rules)) in groups {
            let has_picks = rules.iter().any(|(rule, _)| rule.is_for_total());
            rules.retain(|(rule, _)| rule.is_automatic());
            let Some(total) = total.filter(|_| !has_picks && !rules.is_empty()) else { continue };
            let mut rest = before.remove(name).unwrap_or_default();
            if std::mem::replace(&mut rest.rules, rules.len()) > rules.len() {
                (rest.least, rest.from) = (None, now.epoch() + DUE_SECONDS);
            }
            if let Some((read, least)) = rest.read(account.left_of_total(name)) {
                let quiet_in = |count: &Count| {
                    count.quiet.iter().rfind(|run| run.start <= read).map(|run| read.min(run.end - 1))
                };
                for epoch in BTreeSet::from_iter(rules.iter().filter_map(|(_, count)| quiet_in(count))) {
                    let quiet = rules.iter().filter(|(_, count)| count.quiet.contains(&epoch));
                    let stopped = quiet.map(|(rule, _)| {
                        (*rule, account.second(rule.target(), epoch).surely_hit(rule.filter.touched()))
                    });
                    needed.extend(fewest(stopped.collect(), least, total).map(|rule| (rule, epoch)));
                }
            }
            self.customers.insert(name.clone(), rest);
        }
        Some(needed)
    }

    /// The customers by the shards that must read their totals.
    pub(super) fn named(&self, plan: &Plan) -> BTreeMap<ShardId, Vec<String>> {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        self.customers
            .keys()
            .for_each(|name| named.entry(plan.home_of(name)).or_default().push(name.clone()));
        named
    }
}

/// The fewest rules that keep a total under its limit, given what each stops. None can if the rest is over it.
fn fewest(mut stopped: Vec<(&Rule, Volume)>, rest: Volume, total: Limit) -> impl Iterator<Item = &Rule> {
    stopped.retain(|_| total.load(rest) < 1.0);
    stopped.sort_by(|one, other| total.load(one.1).total_cmp(&total.load(other.1)));
    let mut passing = rest;
    stopped.into_iter().filter_map(move |(rule, volume)| {
        let fits = total.load(passing + volume) < 1.0;
        passing += if fits { volume } else { Volume::ZERO };
        (!fits).then_some(rule)
    })
}
