//! Orders that run out while they are stopping a flood.
//!
//! An order gets notice in time for the replicas to prove that flood, and to choose matches for it.
//!
//! They cannot do so for a flood that is not exported. So just before the order ends, the part of it that stops the flood
//! becomes the rule's automatic matches, and those end on quiet.
//!
//! Traffic is known by class, and not by match. What a match that stays can have hit is therefore no reason to keep an order,
//! unless the edges have counted the ending orders apart, as nftables does.

use std::cmp::Reverse;
use std::time::Duration;

use floodwall_account::{Account, KEPT_SECONDS};
use floodwall_model::{
    ClassLimit, ClassSet, Epoch, Fingerprint, Instant, Limit, Matching, Selector, Time, Volume,
};
use ipnet::IpNet;
use itertools::Itertools;

use crate::policy::{FRESH_MS, is_fresh};
use crate::verdict::obstacle;
use crate::{Command, Context, Decider, Order, Rule};

/// A flood inherits from an order this long before that ends.
const AHEAD_MS: i64 = 1000;
/// It gets notice this long before, and as much longer as its target's export lags. A block may take three seconds.
const NOTICE_MS: i64 = 3000 + AHEAD_MS;

/// A leader that has proposed nothing for this long was not able to.
const OUTAGE: Duration = Duration::from_secs(2);

/// An order's last seconds may pass while nothing can be committed. No order then ends until a whole notice has run.
#[derive(Debug, Default)]
pub(crate) struct Respite {
    polled_at: Option<Instant>,
    /// Only a notice that is still lacking puts it off, so orders end however slow the commits are.
    until: Option<Instant>,
}

impl Respite {
    /// The milliseconds that are left of it, at a moment at which commands can be proposed.
    fn poll(&mut self, owes_notice: bool, context: Context<'_>) -> i64 {
        let Context { ledger, now, instant, .. } = context;
        let follows_outage = self.polled_at.replace(instant).is_none_or(|at| instant - at > OUTAGE);
        let overdue = || ledger.expiring_by(now).filter(|rule| may_be_blocked(rule.target(), context));
        if overdue().any(|rule| rule.orders.iter().any(|it| it.is_owed_notice(now)))
            || (follows_outage && self.until.is_none() && (owes_notice || overdue().next().is_some()))
        {
            self.until = Some(instant + Duration::from_millis(NOTICE_MS as u64));
        }
        self.until.take_if(|until| *until <= instant);
        self.until.map_or(0, |until| (until - instant).as_millis() as i64)
    }
}

fn may_be_blocked(target: IpNet, Context { ledger, plan, now, .. }: Context<'_>) -> bool {
    obstacle(plan, target).or(ledger.operators_obstacle(target, now)).is_none()
}

impl Decider {
    pub(crate) fn expiries(&mut self, context: Context<'_>) -> impl Iterator<Item = Command> {
        let notices = self.notices(context);
        let respite_ms = self.respite.poll(notices.is_some(), context);
        let inherit = (respite_ms <= AHEAD_MS).then(|| self.inheritances(context)).flatten();
        let expire =
            (respite_ms == 0 && context.ledger.is_expiry_due(context.now)).then_some(Command::Expire);
        [notices, inherit, expire].into_iter().flatten()
    }

    /// Where nothing could follow an order, notice would only raise an alert for a flood that is still stopped.
    fn notices(&self, context: Context<'_>) -> Option<Command> {
        let ahead = |lag: Epoch| context.now.plus_ms(NOTICE_MS + 1000 * lag);
        let each = context.ledger.expiring_by(ahead(KEPT_SECONDS)).filter_map(|rule| {
            let by = ahead(self.watch_of(rule).map_or(0, |it| it.standing.export_lag));
            (rule.orders.iter().any(|it| it.is_owed_notice(by)) && may_be_blocked(rule.target(), context))
                .then_some((rule.target(), by))
        });
        Some(each.unique().collect_vec()).filter(|list| !list.is_empty()).map(Command::Notice)
    }

    fn inheritances(&self, context: Context<'_>) -> Option<Command> {
        let Context { ledger, plan, now, .. } = context;
        let by = now.plus_ms(AHEAD_MS);
        let each = ledger.expiring_by(by).unique_by(|rule| rule.target()).filter_map(|rule| {
            let (target, watch) = (rule.target(), self.watch_of(rule)?);
            if !may_be_blocked(target, context) {
                return None;
            }
            let exposed = exposed(rule, by);
            let proved =
                watch.last_crossing.as_ref().filter(|it| is_fresh(it.arrived_at, now)).and_then(|it| {
                    let traffic =
                        it.traffic.iter().filter(|(class, _)| (it.limit.classes & exposed).contains(*class));
                    heaviest(traffic.map(|&(class, volume)| (class.into(), volume)).collect(), it.limit.limit)
                });
            let dropped =
                watch.standing.dropped_flood.filter(|(epoch, _)| is_fresh(Time::start_of(*epoch), now));
            // A match that has come since may have taken the flood over.
            let open = if watch.standing.version == rule.version && all_noticed_end(rule, by) {
                ClassSet::ALL
            } else {
                exposed
            };
            let mut matching = inherited(rule, proved.or(dropped.map(|(_, classes)| classes & open))?, by)?;
            matching
                .fingerprint
                .take_if(|_| plan.customers.row_around(target).is_some_and(|row| row.by_protocol));
            Some((target, rule.id().clone(), rule.version, matching))
        });
        Some(each.collect_vec()).filter(|list| !list.is_empty()).map(Command::Inherit)
    }
}

/// The selectors of the orders that answer a flood, of those that end `by` some time and of those that stay.
fn ending_and_staying(rule: &Rule, by: Time) -> [Vec<Selector>; 2] {
    let (ending, staying): (Vec<_>, _) =
        rule.orders.iter().cloned().partition(|it| it.until.is_some_and(|until| until <= by));
    [ending, staying].map(|orders| {
        let matches = Order::at_edges(&orders).into_iter().flat_map(|it| it.matches);
        let answers = matches
            .filter(|it| it.action.is_none_or(|its| its.allowed_bps() <= rule.filter.action.allowed_bps()));
        answers.map(|it| it.selector).collect()
    })
}

/// The classes in which a rule has no match left `by` some time.
fn exposed(rule: &Rule, by: Time) -> ClassSet {
    let [_, staying] = ending_and_staying(rule, by);
    ClassSet::ALL.without(staying.iter().fold(rule.filter.classes.as_matched(), |all, it| all | it.classes()))
}

/// Whether all the orders that edges count as ending do so `by` some time.
fn all_noticed_end(rule: &Rule, by: Time) -> bool {
    rule.orders.iter().all(|it| it.ending_from.is_none() || it.until.is_some_and(|until| until <= by))
}

/// A recent second whose drops alone were over a limit that someone chose, and its flooded classes that only the next orders to end
/// can have stopped. Counters are not sampled, so they need no test of chance. A second that has been read comes first, since the
/// export may tell the classes in a counter apart.
pub(crate) fn dropped_flood(
    account: &Account,
    rule: &Rule,
    Context { plan, now, .. }: Context<'_>,
) -> Option<(Epoch, ClassSet)> {
    let next =
        rule.orders.iter().filter_map(|it| it.until).min().filter(|it| it.ms_since(now) <= FRESH_MS)?;
    let by = next.max(now.plus_ms(AHEAD_MS));
    let (target, classes) = (rule.target(), exposed(rule, by));
    // A wider target's drops may all be one host's.
    let row = plan.customers.row_around(target).filter(|_| target.prefix_len() == target.max_prefix_len())?;
    let overall = ClassLimit { classes: ClassSet::ALL, limit: row.chosen_limit(target) };
    // It must still be fresh when the decider asks, up to a second from now.
    let floods = (now.plus_ms(-FRESH_MS).epoch() + 2..=now.epoch()).filter_map(|epoch| {
        let second = Some(account.second(target, epoch)).filter(|it| !it.may_count_trusted())?;
        let each = row.limits.by_class.iter().chain([&overall]).filter_map(|on| {
            let (classes, limit) = (on.classes & classes, on.limit);
            let load =
                second.load(&[ClassLimit { classes, limit }])?.least.min(limit.load(second.dropping().least));
            (load >= 1.0).then(|| heaviest(second.hit_parts(classes), limit))?
        });
        let limits = row.limits.by_class.iter().chain([&overall]).filter(|_| all_noticed_end(rule, by));
        let apart = limits.filter_map(|on| heaviest(second.left_to_ending_orders(on.classes), on.limit));
        Some((second.is_read(), (epoch, each.chain(apart).reduce(|all, more| all | more)?)))
    });
    floods.max_by_key(|(is_read, _)| *is_read).map(|(_, flood)| flood)
}

/// The classes of the fewest parts that leave the rest under a limit. `None` if all of them are under it together.
fn heaviest(parts: Vec<(ClassSet, Volume)>, limit: Limit) -> Option<ClassSet> {
    let (mut classes, mut left) = (ClassSet::NONE, parts.iter().map(|(_, volume)| *volume).sum());
    for (part, volume) in
        parts.into_iter().sorted_by_key(|(_, volume)| Reverse(limit.load(*volume).to_bits()))
    {
        if limit.load(left) >= 1.0 {
            (classes, left) = (classes | part, left.less(volume));
        }
    }
    Some(classes).filter(|it| !it.is_empty())
}

/// A rule's automatic matches with what its orders that end `by` some time stop of these classes, if that is more.
fn inherited(rule: &Rule, flooded: ClassSet, by: Time) -> Option<Matching> {
    let (own, [ending, _]) = (rule.filter.matching(), ending_and_staying(rule, by));
    let stopped = ending.into_iter().flat_map(|order| {
        Selector::for_classes(flooded.as_matched()).filter_map(move |flood| order.and(flood))
    });
    let selectors = stopped.filter(|new| !own.selectors().any(|old| old.holds(*new))).unique().collect_vec();
    let classes = selectors.iter().map(|it| it.classes()).reduce(|all, more| all | more)?;
    let generation = own.fingerprint.as_ref().map_or(0, |it| it.generation.saturating_add(1));
    let more = Fingerprint {
        generation,
        selectors,
        collateral: None,
        is_separable: true,
        only_adds: !own.is_empty(),
    };
    Some(own.join(&Matching::new(classes, Some(more.into())))).filter(|both| *both != own)
}
