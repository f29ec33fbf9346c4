//! Covers that are sent at once, with no rules for their victims first.
//!
//! In a storm, giving each victim a rule and then merging those would change every edge's filters many times over, and take a
//! slow router a minute. But replicas name the hosts that are on course to be floods well before they prove the first. So each
//! controller works out beforehand which prefixes the storm will force it to cover. The first flood that is proved in such a *zone*
//! gets a provisional filter for all of it, and the leader commits that as a cover.
//!
//! No commit says which zones to take. All controllers hear the same evidence, and [`cells`] depends on nothing else. Zones have a
//! few fixed lengths and only grow, so one that a controller takes early lies inside the one that all end up with.

mod cells;
mod forecast;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::{ClassSet, Filter, Instant, Level, Mitigation, Plan};
use ipnet::IpNet;
use itertools::Itertools;

use self::cells::Member;
use self::forecast::Forecast;
use crate::Context;
use crate::budget::{self, needs_own_rule};
use crate::edges::Edges;
use crate::flood::Flood;
use crate::policy::{self, Permit};
use crate::prefix::enclosing;

/// A storm is made of the floods that have come in this long. An edge with a stated pace must be able to install them in as long.
const RECENT: Duration = Duration::from_secs(2);
/// A zone outlasts its storm by this long, for the victims that are proved late.
const ZONE_LASTS: Duration = Duration::from_secs(4);
/// However short the budget is, so few floods can wait for the leader's covers, which are tighter.
const FEW: usize = 64;
/// Any more are not counted.
const MOST_VICTIMS: usize = 200_000;
/// After a look at the victims, the next waits a millisecond for each so many, or until the proved ones have doubled. A look takes
/// about a tenth of that.
const LOOKED_AT_PER_MS: u32 = 256;

#[derive(Clone, Copy, Debug)]
struct Victim {
    since: Instant,
    /// What its rule would match. `None` while it is only on course to be a flood.
    classes: Option<ClassSet>,
    /// When a replica first said that it was.
    named_at: Option<Instant>,
}

#[derive(Debug)]
struct Zone {
    until: Instant,
    /// What the edges have been given for it.
    classes: ClassSet,
    /// When, and against which version of the rule set. `None` if they may lack it.
    sent: Option<(Instant, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct Storm {
    /// By row and target.
    recent: BTreeMap<(IpNet, IpNet), Victim>,
    /// None lies inside another of its row.
    zones: BTreeMap<IpNet, Zone>,
    has_news: bool,
    look_at: Instant,
    /// How many more proofs bring the next look forward.
    proofs_to_look: usize,
}

/// What the edges need for a flood that lies in a zone.
pub(crate) enum Need {
    Nothing,
    /// The cover takes a place in the budget if it `is_new`.
    Cover {
        filter: Box<Filter>,
        is_new: bool,
    },
}

impl Storm {
    pub(crate) fn handle_rising(&mut self, hosts: Vec<IpAddr>, context: Context<'_>) {
        let open = hosts.into_iter().map(IpNet::from).filter(|it| context.ledger.answering(*it).is_none());
        open.for_each(|host| self.count(host, None, context));
    }

    /// A flood that needs a new rule has been proved.
    pub(crate) fn handle_flood(&mut self, flood: &Flood, context: Context<'_>) {
        self.count(flood.target(), Some(flood.matching.classes), context);
    }

    fn count(&mut self, target: IpNet, classes: Option<ClassSet>, context: Context<'_>) {
        let Some(row) = context.plan.customers.row_around(target).filter(|it| !it.alert_only) else { return };
        let key = (row.prefix, target);
        if self.recent.len() >= MOST_VICTIMS && !self.recent.contains_key(&key) {
            return;
        }
        let now = context.instant;
        let victim = self.recent.entry(key).or_insert(Victim { since: now, classes: None, named_at: None });
        match classes {
            Some(_) if victim.classes.is_none() => {
                (victim.since, victim.classes) = (now, classes);
                self.proofs_to_look = self.proofs_to_look.saturating_sub(1);
            }
            None if victim.named_at.is_none() => victim.named_at = Some(now),
            _ => return,
        }
        self.has_news = true;
    }

    /// The edges hold a provisional cover that another controller sent, or an earlier life of this one.
    pub(crate) fn adopt(&mut self, cover: IpNet, context: Context<'_>) {
        self.add_zone(cover, context);
    }

    /// Forgets old victims, and the zones of a storm that is over, unless a flood still `waits` under their filters.
    pub(crate) fn forget(&mut self, waits: impl Fn(IpNet) -> bool, now: Instant) {
        self.recent.retain(|_, victim| now - victim.since < RECENT);
        self.zones.retain(|target, zone| now < zone.until || (!zone.classes.is_empty() && waits(*target)));
    }

    /// Has each cover sent again that was last sent at least this long ago.
    pub(crate) fn resend(&mut self, age: Duration, now: Instant) {
        self.zones.values_mut().for_each(|zone| _ = zone.sent.take_if(|(at, _)| now - *at >= age));
    }

    /// The edges may lack any cover.
    pub(crate) fn disown(&mut self) {
        self.zones.values_mut().for_each(|zone| (zone.classes, zone.sent) = (ClassSet::NONE, None));
    }

    /// Chooses zones if there is a storm. Returns the new ones.
    pub(crate) fn poll_zones(&mut self, edges: &Edges, context: Context<'_>) -> Vec<IpNet> {
        let is_due = context.instant >= self.look_at || self.proofs_to_look == 0;
        if !self.has_news || !is_due || self.has_room_for_all(edges, context) {
            return Vec::new();
        }
        self.has_news = false;
        self.recent.retain(|_, victim| context.instant - victim.since < RECENT);
        let pause = Duration::from_millis(1) * self.recent.len() as u32 / LOOKED_AT_PER_MS;
        self.look_at = context.instant + pause;
        self.proofs_to_look = self.recent.values().filter(|it| it.classes.is_some()).count().max(1);
        let chosen = self.choose(edges, context);
        chosen.into_iter().flatten().filter(|zone| self.add_zone(*zone, context)).collect()
    }

    /// Whether the victims can be no storm, whichever of them have rules already.
    fn has_room_for_all(&self, edges: &Edges, Context { ledger, plan, instant, .. }: Context<'_>) -> bool {
        ledger.rules().len() + self.recent.len() <= policy::calm_places(&plan.policy)
            && edges.routes_per_second(instant).is_none()
            && edges.free_routes(instant).is_none()
    }

    /// `None` if there is no storm.
    fn choose(&self, edges: &Edges, context: Context<'_>) -> Option<Vec<IpNet>> {
        let Context { ledger, plan, instant, .. } = context;
        let forecast = Forecast::new(self.recent.values().filter_map(|it| it.classes.and(it.named_at)));
        let is_believed =
            |it: &Victim| it.classes.is_some() || it.named_at.is_some_and(|at| forecast.has_come_true(at));
        let believed = self.recent.iter().filter(|(_, it)| is_believed(it));
        // A host that is only on course counts once its row has a proved flood.
        let (mut on_course, mut unruled, mut proved) = (0, 0, Vec::new());
        for (_, victims) in &believed.clone().chunk_by(|((row, _), _)| *row) {
            let (victims, before) = (victims.collect_vec(), proved.len());
            proved.extend(victims.iter().filter_map(|(_, victim)| victim.classes));
            if proved.len() > before {
                on_course += victims.len() - (proved.len() - before);
                unruled += victims.iter().filter(|((_, it), _)| ledger.rule(*it).is_none()).count();
            }
        }
        let unvouched = on_course.saturating_sub(forecast.most_vouched_for());
        let (floods, unruled) = (proved.len() + on_course - unvouched, unruled.saturating_sub(unvouched));
        if floods < 2 {
            return None;
        }
        let (pace, counts_routes) = (edges.routes_per_second(instant), edges.free_routes(instant).is_some());
        let cost = |classes| if counts_routes { budget::routes_of_piece(classes, plan) } else { 1 };
        let each = proved.iter().copied().map(cost).sum::<usize>() as f64 / proved.len() as f64;
        let in_filters = |routes: usize| (routes as f64 / each) as usize;

        let in_time = pace.map(|it| in_filters(it as usize * RECENT.as_secs() as usize));
        let in_time = in_time.filter(|it| floods > *it);
        let in_budget = (floods > FEW).then(|| {
            let taken = match counts_routes {
                true => ledger.rules().map(|rule| cost(rule.filter.classes)).sum(),
                false => ledger.rules().len(),
            };
            in_filters(policy::calm_places(&plan.policy).saturating_sub(taken))
        });
        let in_budget = in_budget.filter(|free| unruled > *free);
        in_time.or(in_budget)?;

        let victims = believed.map(|(&(row, target), victim)| Member {
            row,
            target,
            is_proved: victim.classes.is_some(),
        });
        let price = |cell| {
            let cover = permit(cell, context)?;
            Some(if counts_routes { policy::remainder(cell, &cover.except).len() } else { 1 })
        };
        let mut zones = Vec::new();
        if let Some(most) = in_time {
            let members = victims.clone().collect_vec();
            // A few more routes cost only a little time, which is not worth the widest covers.
            let most = most.max(cells::fewest(&members) * 11 / 10);
            zones.extend(cells::choose(&members, members.len().saturating_sub(most), plan, price));
        }
        if let Some(free) = in_budget {
            let rules = ledger.rules().filter(|rule| rule.is_automatic() && !needs_own_rule(rule, plan));
            let rules = rules.filter_map(|rule| {
                let row = plan.customers.row_around(rule.target())?.prefix;
                Some(Member { row, target: rule.target(), is_proved: true })
            });
            let new = victims.filter(|it| ledger.rule(it.target).is_none()).collect_vec();
            let excess = new.len() - free;
            let members = rules.chain(new).sorted_unstable_by_key(|it| (it.row, it.target)).collect_vec();
            zones.extend(cells::choose(&members, excess, plan, price));
        }
        Some(zones)
    }

    /// Returns whether it is new.
    fn add_zone(&mut self, target: IpNet, Context { plan, instant, .. }: Context<'_>) -> bool {
        let until = instant + ZONE_LASTS;
        if let Some(around) = self.own(target, plan) {
            self.zones.entry(around).and_modify(|zone| zone.until = until);
            return false;
        }
        let inside = self.zones.range(target..).map(|(it, _)| *it).take_while(|it| target.contains(it));
        for inner in inside.filter(|it| is_of_one_row(*it, target, plan)).collect_vec() {
            self.zones.remove(&inner);
        }
        self.zones.insert(target, Zone { until, classes: ClassSet::NONE, sent: None });
        true
    }

    /// The zones that hold a target, the narrowest first.
    pub(crate) fn around(&self, target: IpNet) -> impl Iterator<Item = IpNet> {
        let mut next = Some(target);
        std::iter::from_fn(move || {
            loop {
                let (nearest, _) = self.zones.range(..=next?).next_back()?;
                if nearest.contains(&target) {
                    next = nearest.supernet();
                    return Some(*nearest);
                }
                next = enclosing(*nearest, target);
            }
        })
    }

    /// The one of those that is of the target's own row.
    fn own(&self, target: IpNet, plan: &Plan) -> Option<IpNet> {
        self.around(target).next().filter(|zone| is_of_one_row(*zone, target, plan))
    }

    /// The cover that a flood is to share. Each pick for a customer's total is needed, and its neighbours are not.
    pub(crate) fn cover_for<'a>(&self, flood: &Flood, context: Context<'a>) -> Option<Permit<'a>> {
        let zone = self.own(flood.target(), context.plan)?;
        permit(zone, context).filter(|_| flood.evidence.level != Level::Customer)
    }

    /// `None` if the flood is to have a filter of its own.
    pub(crate) fn need(&self, flood: &Flood, context: Context<'_>) -> Option<Need> {
        let (ledger, cover) = (context.ledger, self.cover_for(flood, context)?);
        let zone = &self.zones[&cover.target];
        let classes = (zone.classes | flood.matching.classes).as_matched();
        let vetoed_in = ledger.vetoes().by_target.get(&cover.target).map(|veto| veto.cutoff.version);
        if classes == zone.classes && zone.sent.is_some_and(|(_, judged)| vetoed_in <= Some(judged)) {
            return Some(Need::Nothing);
        }
        let rule = ledger.rule(cover.target);
        let mut filter = match rule {
            Some(rule) => rule.filter.clone(),
            None => cover.filter(ledger.next_id(cover.target), classes.into(), ledger.abilities()),
        };
        filter.widen(&classes.into());
        Some(Need::Cover { filter: filter.into(), is_new: rule.is_none() && zone.classes.is_empty() })
    }

    pub(crate) fn handle_sent(&mut self, cover: &Filter, context: Context<'_>) {
        self.zones.entry(cover.target).and_modify(|zone| {
            (zone.classes, zone.sent) = (cover.classes, Some((context.instant, context.ledger.version())));
        });
    }

    /// How many places in the budget the provisional covers hold.
    pub(crate) fn places(&self, context: Context<'_>) -> usize {
        let sent = self.zones.iter().filter(|(_, zone)| !zone.classes.is_empty());
        sent.filter(|(target, _)| context.ledger.rule(**target).is_none()).count()
    }
}

fn is_of_one_row(one: IpNet, other: IpNet, plan: &Plan) -> bool {
    plan.customers.covering(one) == plan.customers.covering(other)
}

/// Leave to cover a prefix at once. A row that is diverted or blackholed from the start gets only the covers that it must.
fn permit<'a>(target: IpNet, context: Context<'a>) -> Option<Permit<'a>> {
    let Context { ledger, plan, now, is_tentative, .. } = context;
    let cover = budget::permit_cover(target, ledger, plan, now)?;
    let step = cover.filter(Default::default(), ClassSet::ALL.into(), ledger.abilities()).step();
    let is_free = ledger.rule(target).is_none_or(|rule| !needs_own_rule(rule, plan));
    (is_free && step == Mitigation::Filter && !ledger.is_paused() && !is_tentative).then_some(cover)
}
