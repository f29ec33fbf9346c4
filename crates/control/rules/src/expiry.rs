//! Orders that run out while they are stopping a flood.
//!
//! An order gets notice in time for the replicas to prove that flood, and to choose matches for it.
//!
//! They cannot do so for a flood that is not exported. So just before the order ends, the part of it that stops the flood
//! becomes the rule's automatic matches, and those end on quiet.
//!
//! Traffic is known by class, and not by match. What a match that stays can have hit is therefore no reason to keep an order,
//! unless the edges count each ending order apart, as nftables does. Every change of the rule can begin those counts again,
//! so all the orders that have notice are judged when the first of them ends.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::BitOr;
use std::time::Duration;

use floodwall_account::{Account, KEPT_SECONDS};
use floodwall_model::{
    ClassLimit, ClassSet, Epoch, Fingerprint, Instant, Limit, Matching, Selector, Time, Volume,
};
use floodwall_wire::drops::order_mark;
use ipnet::IpNet;
use itertools::Itertools;

use crate::ledger::MOST_ORDERS;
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
    /// The version of the rule set in which it last found that the leader owed a notice or an end.
    owed_in: Option<u64>,
    /// The targets that were owed a notice at the last poll.
    owed: BTreeSet<IpNet>,
}

impl Respite {
    /// Keeps step with another controller that leads, so that taking over from it is no outage unless it had fallen behind.
    fn follow(&mut self, notices: &[(IpNet, Time)], context: Context<'_>) {
        let Context { ledger, now, instant, .. } = context;
        let owed_in = (!notices.is_empty() || ledger.is_expiry_due(now)).then(|| ledger.version());
        if std::mem::replace(&mut self.owed_in, owed_in).is_none_or(|before| Some(before) != owed_in) {
            self.poll(notices, context);
        } else if self.polled_at.is_none_or(|at| instant - at > OUTAGE) {
            self.until = None;
        }
    }

    /// The milliseconds that are left of it, at a moment at which commands can be proposed.
    fn poll(&mut self, notices: &[(IpNet, Time)], context: Context<'_>) -> i64 {
        let Context { ledger, now, instant, .. } = context;
        let follows_outage = self.polled_at.replace(instant).is_none_or(|at| instant - at > OUTAGE);
        let overdue = || ledger.expiring_by(now).filter(|rule| may_be_blocked(rule.target(), context));
        // An order whose target could not be blocked until just now was owed no notice, so none was lost.
        let owed = std::mem::replace(&mut self.owed, notices.iter().map(|(target, _)| *target).collect());
        let mut was_owed = overdue().filter(|rule| follows_outage || owed.contains(&rule.target()));
        if was_owed.any(|rule| rule.orders.iter().any(|it| it.is_owed_notice(now)))
            || (follows_outage && self.until.is_none() && (!notices.is_empty() || overdue().next().is_some()))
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
    /// For each tick in which another controller is heard to lead.
    pub fn handle_other_leader(&mut self, context: Context<'_>) {
        self.respite.follow(&self.notices(context), context);
    }

    pub(crate) fn expiries(&mut self, context: Context<'_>) -> impl Iterator<Item = Command> {
        let notices = self.notices(context);
        let respite_ms = self.respite.poll(&notices, context);
        let notices = (!notices.is_empty()).then_some(Command::Notice(notices));
        let inherit = (respite_ms <= AHEAD_MS).then(|| self.inheritances(context)).flatten();
        let expire =
            (respite_ms == 0 && context.ledger.is_expiry_due(context.now)).then_some(Command::Expire);
        [notices, inherit, expire].into_iter().flatten()
    }

    /// Where nothing could follow an order, notice would only raise an alert for a flood that is still stopped.
    fn notices(&self, context: Context<'_>) -> Vec<(IpNet, Time)> {
        let ahead = |lag: Epoch| context.now.plus_ms(NOTICE_MS + 1000 * lag);
        let each = context.ledger.expiring_by(ahead(KEPT_SECONDS)).filter_map(|rule| {
            let by = ahead(self.watch_of(rule).map_or(0, |it| it.standing.export_lag));
            (rule.orders.iter().any(|it| it.is_owed_notice(by)) && may_be_blocked(rule.target(), context))
                .then_some((rule.target(), by))
        });
        each.unique().collect()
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
                    heaviest(
                        traffic.map(|&(class, volume)| (ClassSet::from(class), volume)).collect(),
                        it.limit.limit,
                    )
                });
            let dropped = watch.standing.dropped_flood.filter(|it| is_fresh(Time::start_of(it.epoch), now));
            let shared = proved.or(dropped.map(|it| it.shared & exposed)).unwrap_or_default();
            // A match that has come since may have taken the flood over.
            let apart = dropped.filter(|_| watch.standing.version == rule.version).map(|it| it.apart);
            let mut matching = inherited(rule, stopping(rule, by, shared, apart.unwrap_or_default()))?;
            matching
                .fingerprint
                .take_if(|_| plan.customers.row_around(target).is_some_and(|row| row.by_protocol));
            Some((target, rule.id().clone(), rule.version, matching))
        });
        Some(each.collect_vec()).filter(|list| !list.is_empty()).map(Command::Inherit)
    }
}

/// A recent second whose drops alone were over a limit that someone chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DroppedFlood {
    epoch: Epoch,
    /// Its flooded classes that only the next orders to end can have stopped.
    shared: ClassSet,
    apart: Apart,
}

/// The flooded classes in the counters of orders that have notice, and those orders, as a bit for each place in the rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Apart(ClassSet, u32);

const _: () = assert!(MOST_ORDERS <= u32::BITS as usize);

impl BitOr for Apart {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0, self.1 | other.1)
    }
}

/// The selectors by which an order drops or limits.
fn selectors(order: &Order) -> impl Iterator<Item = Selector> + use<> {
    Order::at_edges(std::slice::from_ref(order)).into_iter().flat_map(|it| it.matches).map(|it| it.selector)
}

/// A rate limit that lets more through than the row's action answers no flood, though it can hide one from the export.
fn is_lenient(order: &Order, rule: &Rule) -> bool {
    order.chosen_match().is_some_and(|it| it.action.allowed_bps() > rule.filter.action.allowed_bps())
}

fn ends_by(order: &Order, by: Time) -> bool {
    order.until.is_some_and(|until| until <= by)
}

/// The classes that no automatic match touches, and none of some orders.
fn beside<'a>(rule: &Rule, orders: impl Iterator<Item = &'a Order>) -> ClassSet {
    ClassSet::ALL.without(
        orders.flat_map(selectors).fold(rule.filter.classes.as_matched(), |all, it| all | it.classes()),
    )
}

/// The classes in which a rule has no answer left `by` some time.
fn exposed(rule: &Rule, by: Time) -> ClassSet {
    beside(rule, rule.orders.iter().filter(|it| !ends_by(it, by) && !is_lenient(it, rule)))
}

/// What a rule's orders stop of a flood: in its `shared` classes those that end `by` some time, and those counted `apart`.
fn stopping(rule: &Rule, by: Time, shared: ClassSet, apart: Apart) -> impl Iterator<Item = Selector> {
    // A rate limit's traffic must not come to be dropped for a flood that another rate limit may have met.
    let unshared = beside(rule, rule.orders.iter().filter(|it| !ends_by(it, by)));
    rule.orders.iter().enumerate().flat_map(move |(place, order)| {
        let shared = match ends_by(order, by) {
            true if is_lenient(order, rule) => shared & unshared,
            true => shared,
            false => ClassSet::NONE,
        };
        let flooded = if apart.1 >> place & 1 == 1 { shared | apart.0 } else { shared };
        let floods = Selector::for_classes(flooded.as_matched()).collect_vec();
        selectors(order).cartesian_product(floods).filter_map(|(own, flood)| own.and(flood))
    })
}

/// The bit of the order with notice that a counter is for.
fn marked(rule: &Rule, mark: u32) -> Option<u32> {
    let has_it = |order: &Order| {
        order.ending_from.is_some() && selectors(order).any(|it| order_mark(&rule.filter, it) == mark)
    };
    rule.orders.iter().position(has_it).map(|place| 1 << place)
}

/// Counters are not sampled, so they need no test of chance. A second that has been read comes first, since the export may tell
/// the classes in a counter apart.
pub(crate) fn dropped_flood(
    account: &Account,
    rule: &Rule,
    Context { plan, now, .. }: Context<'_>,
) -> Option<DroppedFlood> {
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
        // An order that has been given since may have taken the flood over.
        let counted = second.left_to_ending_orders(rule.revision);
        let counted = counted
            .filter_map(|(mark, classes, it)| Some((Apart(classes, marked(rule, mark)?), it)))
            .collect_vec();
        let apart = row.limits.by_class.iter().chain([&overall]).filter_map(|on| {
            heaviest(
                counted.iter().copied().filter(|(it, _)| it.0.without(on.classes).is_empty()).collect(),
                on.limit,
            )
        });
        let (shared, apart) = (each.reduce(BitOr::bitor), apart.reduce(BitOr::bitor));
        let flood =
            DroppedFlood { epoch, shared: shared.unwrap_or_default(), apart: apart.unwrap_or_default() };
        (shared.is_some() || apart.is_some()).then_some((second.is_read(), flood))
    });
    floods.max_by_key(|(is_read, _)| *is_read).map(|(_, flood)| flood)
}

/// The fewest parts that leave the rest under a limit. `None` if all of them are under it together.
fn heaviest<T: BitOr<Output = T> + Default + PartialEq>(parts: Vec<(T, Volume)>, limit: Limit) -> Option<T> {
    let (mut chosen, mut left) = (T::default(), parts.iter().map(|(_, volume)| *volume).sum());
    for (part, volume) in
        parts.into_iter().sorted_by_key(|(_, volume)| Reverse(limit.load(*volume).to_bits()))
    {
        if limit.load(left) >= 1.0 {
            (chosen, left) = (chosen | part, left.less(volume));
        }
    }
    Some(chosen).filter(|it| *it != T::default())
}

/// A rule's automatic matches with these selectors, if that is more.
fn inherited(rule: &Rule, stopped: impl Iterator<Item = Selector>) -> Option<Matching> {
    let own = rule.filter.matching();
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
