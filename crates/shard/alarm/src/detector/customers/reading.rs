//! How the total of a customer fares while it has rules.

use floodwall_model::{ClassSet, Crossing, Epoch, Level, Time};
use floodwall_wire::reading::CustomerExport;
use ipnet::IpNet;
use itertools::Itertools;

use super::traffic::{Part, shares_of};
use super::{Customer, LEAD_MS};
use crate::SECOND;
use crate::detector::Detector;
use crate::detector::series::{Amount, Series, Slice, units};

/// A rule is taken for a total's until so long after a controller has last said that it is.
const NAMED_MS: i64 = 20_000;
/// How often a total is looked at for a flood that is back, and for how long it must have been gone.
const LOOK_OUT_MS: i64 = 200;
const GONE_MS: i64 = 5000;

impl Customer {
    pub(super) fn forget_unnamed(&mut self, now: Time) {
        self.ruled.retain(|_, named_at| now.ms_since(*named_at) < NAMED_MS);
    }
}

impl Detector {
    /// Takes the targets whose rules wait for their customers' totals, which are then read, and whether each was picked for that.
    pub fn handle_ruled_for_totals(&mut self, targets: &[(IpNet, bool)]) {
        let (plans, now) = ([self.plan.clone(), self.plans.newest().clone()], self.now);
        // A target's next owner is read from before it has it, so that no second goes unread.
        for (&(target, is_picked), plan) in targets.iter().cartesian_product(&plans) {
            let (row, is_picked) =
                (plan.customers.row_around(target), is_picked && plan.version == plans[0].version);
            if let Some(customer) =
                row.and_then(|it| self.watch_customer(&it.customer, now.plus_ms(-LEAD_MS)))
            {
                customer.ruled.extend(is_picked.then_some((target, now)));
                customer.read_until = now.plus_ms(NAMED_MS);
            }
        }
    }

    /// What has come of a second, for each customer that is read and was watched throughout.
    pub fn customer_readings(&self, epoch: Epoch) -> Vec<(String, CustomerExport)> {
        let (start, end) = (Time::start_of(epoch), self.slice(Time::start_of(epoch + 1)));
        let is_read = |Customer { read_until, track, .. }: &Customer| {
            self.now < *read_until
                && track.since <= start
                && self.collectors.have_answered(track.asked.0, self.now)
        };
        let read = |(name, customer): (&String, &Customer)| {
            let [left, judged] = [(Part::Unruled, end), (Part::WithOwnRules, end - SECOND + 1)]
                .map(|(part, first)| self.busiest_second(customer, part, [first, end]).0.volume());
            (name.clone(), CustomerExport { left, judged })
        };
        self.customers.watched.iter().filter(|(_, customer)| is_read(customer)).map(read).collect()
    }

    /// The traffic and the end of the busiest of the seconds that end from one slice to another.
    fn busiest_second(&self, customer: &Customer, part: Part, [first, last]: [Slice; 2]) -> (Amount, Slice) {
        let shares = shares_of(&self.customer_traffic(customer, part, first - SECOND));
        let series = Series::new(first - SECOND..last, shares.iter());
        let load = |end: &Slice| series.span(*end, SECOND).load(units(customer.limit));
        let end = (first..=last).max_by(|one, other| load(one).total_cmp(&load(other))).unwrap_or(last);
        (series.span(end, SECOND), end)
    }

    /// Holds a total's rules at once if its flood is back. Its next reading would come too late to keep them from ending.
    pub(super) fn hold_if_back(&self, customer: &mut Customer, found: &mut Vec<Crossing>) {
        let (now, present) = (self.now, self.slice(self.now));
        customer.forget_unnamed(now);
        if customer.ruled.is_empty() || now.ms_since(customer.looked_at) < LOOK_OUT_MS {
            return;
        }
        customer.looked_at = now;
        let (amount, end) =
            self.busiest_second(customer, Part::WithOwnRules, [present - SECOND, present + 1]);
        if amount.load(units(customer.limit)) >= 1.0
            && customer.over_at.replace(now).is_none_or(|at| now.ms_since(at) > GONE_MS)
        {
            found.extend(customer.ruled.keys().map(|target| self.holding(customer, *target, self.time(end))));
        }
    }

    /// A crossing that holds a target's rule, and can start none.
    pub(super) fn holding(&self, customer: &Customer, target: IpNet, span_end: Time) -> Crossing {
        Crossing {
            target,
            level: Level::Customer,
            limit: customer.limits()[0],
            plan: self.plan.version,
            built_in: false,
            stopped_by: None,
            span_end,
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes: ClassSet::NONE,
            fingerprint: None,
            arrived_at: self.now,
            detected_at: self.now,
        }
    }
}
