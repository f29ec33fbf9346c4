//! A leader whose proposals commit at once, with three replicas and two edges.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_account::{Account, Adder};
use floodwall_model::*;
use floodwall_rules::*;
use floodwall_wire::drops::{Counter, Dropped, Drops, Scope, Total, order_mark, rule_mark};
use floodwall_wire::edge::{Counting, EdgeReport, Orphan};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::reading::{CustomerExport, Export, Reading, Readings, Undoubted};
use ipnet::IpNet;

pub(crate) const VICTIM: &str = "10.0.0.7/32";
/// The limit on a host, in packets a second.
pub(crate) const LIMIT: u64 = 1000;

pub(crate) fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

pub(crate) fn packets(packets: u64) -> Volume {
    Volume { packets, bytes: packets * 100 }
}

pub(crate) fn limit(pps: u64) -> Limit {
    Limit { pps, bps: u64::MAX }
}

pub(crate) fn row(customer: &str, prefix: &str) -> Row {
    let limits =
        Limits { host: limit(LIMIT), subnet: limit(10 * LIMIT), prefix: limit(100 * LIMIT), ..Limits::NONE };
    Row {
        customer: customer.into(),
        prefix: net(prefix),
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

pub(crate) fn rows() -> Vec<Row> {
    vec![
        row("acme", "10.0.0.0/16"),
        row("bolt", "10.0.1.128/25"),
        row("acme", "10.0.2.0/25"),
        row("bolt", "2001:db8::/32"),
    ]
}

pub(crate) fn texts(filter: &Filter) -> Vec<String> {
    let text = |Match { selector, action }| match action {
        Action::Drop => selector.to_string(),
        Action::RateLimit { bps } => format!("{selector} over {bps}"),
    };
    filter.matches().map(text).collect()
}

pub(crate) fn block(target: &str) -> Command {
    Command::Block(Block::new(net(target), ClassSet::ALL, None, "operator"))
}

pub(crate) fn withdraw(rule: &Rule, suppress_seconds: u32) -> Command {
    let (by, comment) = ("operator".into(), String::new());
    Command::Withdraw(Withdrawal { id: rule.id().clone(), suppress_seconds, revision: None, by, comment })
}

/// What replicas and edges say about every ruled target in a second. `None` is silence.
#[derive(Clone)]
pub(crate) struct Second {
    /// So many of the packets that are seen in each class are doubted.
    pub(crate) doubted: Vec<(Class, u64)>,
    /// The packets that a sample stands for, and its slack in seconds.
    pub(crate) sampling: (u64, f32),
    /// The edges have no room for fingerprints.
    pub(crate) is_coarse: bool,
    pub(crate) replicas: [Option<Told>; 3],
    pub(crate) edges: [Option<u64>; 2],
    /// The first edge cannot tell what it drops.
    pub(crate) uncounted: bool,
    /// The edges are stuck at this version of the rule set.
    pub(crate) stuck_at: Option<u64>,
    /// The edges are full, with room for this many rules.
    pub(crate) room_for: Option<u32>,
    pub(crate) free_routes: Option<u32>,
    pub(crate) abilities: Abilities,
    /// The part of each edge's drops that piled up in a stall.
    pub(crate) backlog: u64,
    pub(crate) counting: [Counting; 2],
    pub(crate) lacking: Option<ipnet::IpNet>,
    pub(crate) measured: [bool; 2],
    pub(crate) pollers: (floodwall_wire::drops::Headcount, Epoch),
    /// The class that the edges' counters name, if they are not for the whole target.
    pub(crate) counted_as: Option<Class>,
    /// So many of those are counted apart while an order is ending, which is the one with this match or else the first.
    pub(crate) only_ordered: u64,
    pub(crate) by_order: Option<&'static str>,
    /// What is seen is spread evenly over this many hosts of one subnet.
    pub(crate) hosts: u64,
    /// What the replicas say that the rule's selectors hit.
    pub(crate) hit: Vec<(Class, Volume)>,
    /// What is seen together with the floods inside the target that have no rule.
    pub(crate) with_unruled: Vec<(Class, Volume)>,
    /// A target that has another second of its own.
    pub(crate) apart: Option<(IpNet, Box<Second>)>,
}

#[derive(Clone, Default)]
pub(crate) struct Told {
    pub(crate) seen: Vec<(Class, u64)>,
    pub(crate) allowance: u64,
    pub(crate) missing_part: f32,
}

impl Second {
    pub(crate) fn quiet() -> Self {
        Self::seen(&[])
    }

    pub(crate) fn seen(seen: &[(Class, u64)]) -> Self {
        let told = Some(Told { seen: seen.to_vec(), ..Told::default() });
        Self {
            replicas: [told.clone(), told.clone(), told],
            edges: [Some(0); 2],
            doubted: Vec::new(),
            sampling: (1, 0.0),
            is_coarse: false,
            uncounted: false,
            stuck_at: None,
            room_for: None,
            free_routes: None,
            abilities: Abilities::ALL,
            backlog: 0,
            counting: Default::default(),
            lacking: None,
            measured: [false; 2],
            pollers: Default::default(),
            counted_as: None,
            only_ordered: 0,
            by_order: None,
            hosts: 1,
            hit: Vec::new(),
            with_unruled: Vec::new(),
            apart: None,
        }
    }

    fn evidence(&self, own: &ByClass) -> Vec<Undoubted> {
        let (weight, slack_seconds) = self.sampling;
        let doubted = ByClass::from_iter(self.doubted.iter().map(|(class, count)| (*class, packets(*count))));
        let each = own.iter().flat_map(|(class, all)| {
            let hit = ByClass::from_iter(self.hit.clone()).sum(class.into());
            [(true, hit), (false, all.less(hit + doubted.sum(class.into())))].map(|(is_hit, volume)| {
                let squares = [volume.packets, 1500 * volume.bytes].map(|sum| (sum * weight) as f32);
                Undoubted { class, is_hit, volume, squares, slack_seconds }
            })
        });
        each.collect()
    }

    pub(crate) fn missing(mut self, allowance: u64) -> Self {
        self.replicas.iter_mut().flatten().for_each(|told| told.allowance = allowance);
        self
    }

    pub(crate) fn dropped(self, edges: [Option<u64>; 2]) -> Self {
        Self { edges, ..self }
    }

    fn of(&self, target: IpNet) -> &Self {
        self.apart.as_ref().filter(|(apart, _)| *apart == target).map_or(self, |(_, second)| second)
    }
}

pub(crate) fn dropped(target: IpNet, count: u64, backlog: u64, total: Total) -> Dropped {
    let counter = Counter {
        scope: Scope::WHOLE,
        added: packets(count),
        rate: packets(count),
        backlog: packets(backlog),
        risen: packets(count - backlog),
        early: Volume::ZERO,
    };
    Dropped { target, is_provisional: false, total, counters: [counter].into() }
}

pub(crate) struct Rig {
    pub(crate) ledger: Ledger,
    pub(crate) decider: Decider,
    pub(crate) account: Account,
    counts: Counts,
    /// What each edge has dropped for each rule, and the version that it last reported.
    totals: BTreeMap<(usize, RuleId), Volume>,
    versions: [u64; 2],
    /// What no rule matches of the first customer's traffic, if its total is read.
    pub(crate) left_of_total: Option<u64>,
    /// A router that has carried none of any flood is silent.
    pub(crate) lacks_a_bystander: bool,
    /// For how long the replicas say that they have lost no collector.
    pub(crate) calm_ms: u32,
    /// No leader has confirmed its ledger since it started.
    pub(crate) is_tentative: bool,
    pub(crate) plan: Plan,
    pub(crate) plans: Plans,
    pub(crate) now: Time,
    instant: Instant,
    /// The seconds whose readings are on their way.
    late: BTreeMap<Epoch, Second>,
}

macro_rules! context {
    ($rig:expr) => {
        Context {
            ledger: &$rig.ledger,
            plan: &$rig.plan,
            plans: &$rig.plans,
            is_tentative: $rig.is_tentative,
            now: $rig.now,
            instant: $rig.instant,
        }
    };
}

impl Rig {
    pub(crate) fn new() -> Self {
        let edge = |name: &str| Member {
            name: name.into(),
            role: Role::Enforcer,
            peer: String::new(),
            http: String::new(),
            shard: None,
            key_generation: 0,
            edge: None,
        };
        let members = vec![edge("edge-0"), edge("edge-1")];
        let plan = Plan {
            version: 1,
            from: 0,
            customers: rows().into(),
            shards: 1,
            members: members.into(),
            policy: Policy::default(),
        };
        let (ledger, decider, account, counts, totals, versions, late) = Default::default();
        let plans = Plans::new(Arc::new(plan.clone()));
        let mut rig = Self {
            ledger,
            decider,
            account,
            counts,
            totals,
            versions,
            plan,
            plans,
            left_of_total: None,
            lacks_a_bystander: false,
            calm_ms: 0,
            is_tentative: false,
            now: Time(1_800_000_000_000),
            instant: Instant(1),
            late,
        };
        rig.ledger.apply_plan(&rig.plan, rig.now);
        rig.apply(Command::SealWith(SealKey([7; 32]))).unwrap();
        rig.pass(5, &Second::quiet());
        rig
    }

    /// A rig with a rule against UDP to the victim.
    pub(crate) fn flooded() -> Self {
        let mut rig = Self::new();
        rig.flood(VICTIM, Class::Udp);
        rig
    }

    pub(crate) fn replan(&mut self, edit: impl FnOnce(&mut Plan)) {
        edit(&mut self.plan);
        self.plan.version += 1;
        self.plans.push(Arc::new(self.plan.clone()));
        self.ledger.apply_plan(&self.plan, self.now);
        self.decider.handle_commit(context!(self));
    }

    /// Puts and removes some rows, six seconds from now. Returns the second from which that holds.
    pub(crate) fn change_rows(&mut self, put: &[Row], removed: &[&str]) -> Epoch {
        let before = self.plan.clone();
        let put = put.iter().map(|row| (row.prefix, Some(row.clone())));
        self.plan.change_rows(put.chain(removed.iter().map(|it| (net(it), None))).collect());
        (self.plan.version, self.plan.from) = (before.version + 1, self.now.epoch() + 6);
        self.plans.push(Arc::new(self.plan.clone()));
        self.ledger.apply_plan_in(&self.plan, &self.plan.differs_in(&before), self.now);
        self.decider.handle_commit(context!(self));
        self.plan.from
    }

    pub(crate) fn apply(&mut self, command: Command) -> Result<Option<Arc<Rule>>, Refusal> {
        self.ledger.follow_due_plans(&self.plans, self.now);
        let outcome = self.ledger.apply(&command, self.now, &self.plan);
        self.decider.handle_commit(context!(self));
        outcome
    }

    /// Fresh proof of a flood at twice a host's limit, from a replica that knows the rules.
    pub(crate) fn crossing(&self, target: &str, class: Class) -> Crossing {
        let matched = self.ledger.rule(net(target)).map_or(ClassSet::NONE, |rule| rule.matched().classes);
        Crossing {
            target: net(target),
            level: Level::Host,
            limit: ClassLimit { classes: ClassSet::ALL, limit: limit(LIMIT) },
            plan: self.plan.version,
            built_in: false,
            stopped_by: None,
            span_end: self.now,
            traffic: vec![(class, packets(2 * LIMIT))],
            matched,
            classes: matched | class.into(),
            arrived_at: self.now,
            detected_at: self.now,
            fingerprint: None,
        }
    }

    pub(crate) fn hear(&mut self, crossing: Crossing) {
        self.hear_from_version(self.ledger.version(), crossing);
    }

    pub(crate) fn hear_from_version(&mut self, rules_version: u64, crossing: Crossing) {
        self.hear_together(rules_version, vec![crossing]);
    }

    pub(crate) fn hear_rising(&mut self, hosts: &[String]) {
        let hosts = hosts.iter().map(|host| net(host).addr()).collect();
        self.decider.handle_evidence(Evidence::Rising(hosts), context!(self));
    }

    pub(crate) fn hear_together(&mut self, rules_version: u64, crossings: Vec<Crossing>) {
        self.decider.handle_evidence(
            Evidence::Crossings { rules_version, crossings, calm_ms: self.calm_ms },
            context!(self),
        );
    }

    /// A replica says that a flood without a rule may be going on unseen.
    pub(crate) fn hear_unseen(&mut self, target: &str) {
        for epoch in self.now.epoch() - 6..self.now.epoch() - 2 {
            let readings = vec![Reading { target: net(target), ..Reading::default() }];
            self.account().handle_readings(0, Readings { epoch, readings, ..Readings::default() });
        }
    }

    pub(crate) fn account(&mut self) -> &mut Account {
        self.counts.handle_time(&mut self.account, &self.plan, self.now, self.instant);
        &mut self.account
    }

    fn count(&mut self) {
        self.account();
        let counted = self.counts.poll(&mut self.account, usize::MAX, context!(self));
        self.decider.handle_counted(counted, context!(self));
    }

    fn tick(&mut self) {
        self.decider.handle_tick(context!(self));
        self.count();
    }

    /// The leader commits what it has heard, which it does twice a second.
    pub(crate) fn commit_news(&mut self) {
        (self.now, self.instant) =
            (self.now.plus_ms(500), self.instant + std::time::Duration::from_millis(500));
        self.tick();
        self.lead();
    }

    /// Returns whether the edge is asked for all of its orphans.
    pub(crate) fn hear_edge(&mut self, edge: &str, report: &EdgeReport) -> bool {
        let (edge, now) = (edge.into(), self.now.epoch());
        match &report.drops {
            Some(drops) => self.account().handle_drops(&edge, drops),
            None => self.account().handle_contact(&edge, now),
        }
        self.decider.handle_edge(&edge, report, context!(self))
    }

    /// The present second of an edge that drops this much with a provisional filter.
    fn provisional_drops(&self, target: IpNet, count: u64) -> Option<Drops> {
        let filters = vec![Dropped { is_provisional: true, ..dropped(target, count, 0, Total::default()) }];
        Some(Drops { epoch: self.now.epoch(), is_whole: true, filters, ..Drops::default() })
    }

    pub(crate) fn flood(&mut self, target: &str, class: Class) {
        self.hear(self.crossing(target, class));
        self.lead();
    }

    /// What the leader wants committed.
    pub(crate) fn propose(&mut self) -> Vec<Command> {
        self.decider.poll_commands(context!(self))
    }

    /// The provisional filter that is due, as an edge would present it after it has dropped something.
    pub(crate) fn orphan(&mut self) -> Orphan {
        self.decider.handle_assent(self.instant);
        let sent = self.decider.poll_provisional(usize::MAX, context!(self)).unwrap().filters.remove(0);
        let (target, warrant) = (sent.filter.target, sent.warrant.unwrap());
        Orphan {
            target,
            arrived_at: sent.arrived_at,
            version: self.ledger.version(),
            warrants: vec![warrant],
            has_dropped: true,
        }
    }

    /// Every controller forgets all but the ledger.
    pub(crate) fn restart(&mut self) {
        (self.decider, self.account, self.counts) = Default::default();
    }

    /// An edge that has just dropped this much for an orphan presents it. Returns whether it is dismissed.
    pub(crate) fn present(&mut self, edge: &str, orphan: &Orphan, dropped: u64) -> bool {
        let drops = self.provisional_drops(orphan.target, dropped);
        let orphans = vec![Orphan { version: self.ledger.version(), ..orphan.clone() }];
        let report = EdgeReport { drops, orphans, ..EdgeReport::default() };
        self.hear_edge(edge, &report);
        let before = self.ledger.version();
        let dismissal = self.propose().into_iter().find(|command| matches!(command, Command::Dismiss(_)));
        self.apply(dismissal.unwrap_or(Command::Dismiss(Vec::new()))).unwrap();
        let veto = self.ledger.vetoes().by_target.get(&orphan.target);
        veto.is_some_and(|veto| veto.forbids(before, orphan.arrived_at))
    }

    pub(crate) fn connect_an_edge(&mut self) {
        self.decider.handle_new_edge(context!(self));
    }

    pub(crate) fn keeps_filters(&self) -> bool {
        self.decider.keep_filters_until(self.instant).is_some()
    }

    /// The first edge, which has this version of the rule set, says what a filter has dropped in the present second.
    pub(crate) fn report_drops_of(&mut self, filter: &Filter, count: u64, version: Option<u64>) {
        let (epoch, versions) = (self.now.epoch(), [version.unwrap_or(self.ledger.version()); 2]);
        let filters = vec![dropped(filter.target, count, 0, Total::default())];
        let drops = Some(Drops { epoch, is_whole: true, versions, filters, ..Drops::default() });
        self.hear_edge("edge-0", &EdgeReport { drops, ..EdgeReport::default() });
    }

    pub(crate) fn lose_touch(&mut self) {
        self.decider.handle_out_of_touch();
    }

    /// What another controller, which has heard only this, would want committed.
    pub(crate) fn decided_elsewhere(&self, crossings: Vec<Crossing>) -> Option<Command> {
        let mut other = Decider::default();
        other.handle_evidence(
            Evidence::Crossings { rules_version: self.ledger.version(), crossings, calm_ms: 0 },
            context!(self),
        );
        other.poll_commands(context!(self)).pop()
    }

    /// Time passes, and nothing is committed or heard.
    pub(crate) fn stall(&mut self, ms: i64) {
        self.now = self.now.plus_ms(ms);
        self.instant = self.instant + std::time::Duration::from_millis(ms as u64);
        self.tick();
    }

    /// It hears another controller lead for so long, and that one commits nothing.
    pub(crate) fn follow(&mut self, ms: i64) {
        for _ in 0..ms / 100 {
            self.stall(100);
            self.decider.handle_other_leader(context!(self));
        }
    }

    pub(crate) fn lead(&mut self) {
        for command in self.propose() {
            self.apply(command).unwrap();
        }
    }

    pub(crate) fn provisional(&mut self) -> Vec<Filter> {
        self.provisional_up_to(usize::MAX)
    }

    pub(crate) fn provisional_up_to(&mut self, most: usize) -> Vec<Filter> {
        self.decider.handle_assent(self.instant);
        self.provisional_without_a_new_assent(most)
    }

    pub(crate) fn provisional_without_a_new_assent(&mut self, most: usize) -> Vec<Filter> {
        let provisional = self.decider.poll_provisional(most, context!(self)).unwrap_or_default();
        provisional.filters.into_iter().map(|it| it.filter).collect()
    }

    pub(crate) fn rule(&self, target: &str) -> Arc<Rule> {
        self.ledger.rule(net(target)).unwrap_or_else(|| panic!("no rule on {target}")).clone()
    }

    /// A rule's matches as text.
    pub(crate) fn matches(&self, target: &str) -> Vec<String> {
        texts(&self.rule(target).filter)
    }

    /// Another controller, which leads, says what it has sent to the edges.
    pub(crate) fn hear_leader(&mut self, sent: &Filter) {
        self.decider.handle_sent_by_leader(vec![(sent.target, sent.answer())], self.instant);
    }

    pub(crate) fn targets(&self) -> Vec<String> {
        self.ledger.filters().map(|filter| filter.target.to_string()).collect()
    }

    pub(crate) fn unblocked(&self, target: &str) -> Option<Origin> {
        self.ledger.alert(net(target)).map(|alert| alert.origin.clone())
    }

    pub(crate) fn unstopped(&self) -> Vec<IpNet> {
        self.decider.unstopped(context!(self))
    }

    pub(crate) fn views(&self) -> Vec<RuleView> {
        self.decider.rules(context!(self))
    }

    pub(crate) fn alert_views(&self) -> Vec<RuleView> {
        self.decider.alerts(context!(self))
    }

    pub(crate) fn edge_views(&self, rule: &Rule) -> Vec<EdgeView> {
        let mut edges = self.decider.edges(rule, context!(self));
        edges.iter_mut().for_each(|edge| edge.count(rule, &self.account));
        edges
    }

    pub(crate) fn drops(&self, rule: &Rule) -> Vec<(Epoch, Volume)> {
        let seconds = self
            .account
            .seconds(rule.target())
            .filter(|epoch| (2..=120).contains(&(self.now.epoch() - epoch)));
        let drops = seconds.map(|epoch| (epoch, self.account.second(rule.target(), epoch).dropping().least));
        drops.filter(|(_, dropped)| *dropped != Volume::ZERO).collect()
    }

    /// Edges report a second as it ends, and replicas two seconds later.
    pub(crate) fn pass(&mut self, seconds: u32, second: &Second) {
        for _ in 0..seconds {
            let epoch = self.now.epoch();
            for _ in 0..10 {
                self.tick();
                self.lead();
                self.now = self.now.plus_ms(100);
                self.instant = self.instant + std::time::Duration::from_millis(100);
            }
            self.report_drops(epoch, second);
            self.late.insert(epoch, second.clone());
            if let Some(earlier) = self.late.remove(&(epoch - 2)) {
                self.send_readings(epoch - 2, &earlier);
            }
        }
    }

    /// For how many more whole seconds like this one a rule stays in force, if under ten minutes.
    pub(crate) fn lasts(&mut self, second: &Second) -> Option<u32> {
        (0..600).find(|_| {
            self.pass(1, second);
            self.ledger.rules().len() == 0
        })
    }

    /// The same, until a target's filter is lifted or put back.
    pub(crate) fn turns(&mut self, target: &str, second: &Second) -> Option<u32> {
        let was_lifted = self.rule(target).is_lifted();
        (0..600).find(|_| {
            self.pass(1, second);
            self.rule(target).is_lifted() != was_lifted
        })
    }

    pub(crate) fn send_readings(&mut self, epoch: Epoch, second: &Second) {
        for (index, told) in second.replicas.iter().enumerate() {
            let Some(told) = told else { continue };
            let lacking =
                Missing { kind: MissingKind::Collector, name: "collector-3".into(), reason: "down".into() };
            let part = |filter: &Filter, of| -> ByClass {
                let seen = second.of(filter.target).replicas[index].iter().flat_map(|told| &told.seen);
                seen.map(|(class, count)| (*class, packets(count / of))).collect()
            };
            let missing_part = told.missing_part.max(told.allowance as f32 / (2 * LIMIT) as f32);
            let readings = self.ledger.filters().map(|filter| Reading {
                target: filter.target,
                export: Export {
                    own: part(&filter, 1),
                    evidence: second.evidence(&part(&filter, 1)),
                    more: (missing_part == 0.0).then_some(Volume::ZERO),
                    judged: part(&filter, 1).iter().chain(second.with_unruled.clone()).collect(),
                    hit: second.hit.iter().copied().collect(),
                    lacking: (missing_part < 1.0).then_some(missing_part),
                    busiest: vec![
                        (Level::Host, part(&filter, second.hosts)),
                        (Level::Subnet, part(&filter, 1)),
                    ],
                    ..Export::default()
                },
                missing: Vec::from_iter((told.allowance > 0).then_some(0)),
                ..Reading::default()
            });
            let ruled =
                self.ledger.filters().map(|filter| part(&filter, 1).sum(filter.classes)).sum::<Volume>();
            let total = |left| ("acme".into(), CustomerExport { left, judged: left + ruled });
            let customers = Vec::from_iter(self.left_of_total.map(packets).map(total));
            let (is_all_heard, readings) =
                (missing_part < 1.0 && !self.lacks_a_bystander, readings.collect());
            self.account().handle_readings(
                0,
                Readings {
                    epoch,
                    is_all_heard,
                    missing: vec![lacking],
                    readings,
                    customers,
                    inner_rows: Vec::new(),
                },
            );
        }
    }

    pub(crate) fn lose_a_controller(&mut self) {
        self.account().handle_controller(&"other".into(), true);
    }

    /// It last met the second edge so many seconds ago.
    pub(crate) fn regain_a_controller(&mut self, met_ago: Option<u64>) {
        let met = met_ago.map(|ago| self.now.epoch() - ago as Epoch);
        met.into_iter().for_each(|epoch| self.account().handle_contact(&"edge-1".into(), epoch));
        self.account().handle_controller(&"other".into(), false);
    }

    /// An edge says that it is dropping a target that has no rule.
    pub(crate) fn report_provisional_drops(&mut self, edge: &str, target: &str) {
        self.hear_edge(
            edge,
            &EdgeReport { drops: self.provisional_drops(net(target), LIMIT), ..EdgeReport::default() },
        );
    }

    /// The same from several edges, by way of a replica.
    pub(crate) fn sum_provisional_drops(&mut self, edges: &[&str], target: &str) {
        let (drops, mut adder) = (self.provisional_drops(net(target), LIMIT).unwrap(), Adder::default());
        for edge in edges {
            adder.add(&(*edge).into(), &drops);
            let report =
                EdgeReport { drops: Some(drops.head()), are_drops_shared: true, ..EdgeReport::default() };
            self.decider.handle_edge(&(*edge).into(), &report, context!(self));
        }
        self.decider.handle_sum(&adder.finish(), context!(self));
    }

    /// An edge connects, and says nothing yet of what it holds.
    pub(crate) fn greet(&mut self, edge: &str) {
        self.hear_edge(edge, &EdgeReport::default());
    }

    /// An edge tells a controller that was away when it had each version.
    pub(crate) fn recount(&mut self, edge: &str, installed: &[(u64, Time)]) {
        self.hear_edge(edge, &EdgeReport { installed: installed.into(), ..EdgeReport::default() });
    }

    pub(crate) fn win_election(&mut self) {
        self.decider.handle_lead(true, context!(self));
    }

    pub(crate) fn large(&self) -> Vec<IpNet> {
        self.ledger.filters().filter(|it| it.seniority.is_large()).map(|it| it.target).collect()
    }

    pub(crate) fn report_installation(&mut self, edge: &str) {
        self.report(edge, EdgeReport::default());
    }

    /// An edge says this of the newest version.
    pub(crate) fn report(&mut self, edge: &str, report: EdgeReport) {
        let report = EdgeReport { installed: vec![(self.ledger.version(), self.now)], ..report };
        self.hear_edge(edge, &report);
    }

    fn report_drops(&mut self, epoch: Epoch, second: &Second) {
        for (index, count) in second.edges.iter().enumerate() {
            if count.is_none() {
                continue;
            }
            let held = || self.ledger.filters().filter(|filter| !filter.is_empty());
            let filters = held().filter_map(|filter| {
                let count = second.of(filter.target).edges[index].filter(|count| *count > 0)?;
                let volume = self.totals.entry((index, filter.rule_id.clone())).or_default();
                *volume += packets(count);
                let total = Total {
                    rule: rule_mark(&filter.rule_id),
                    since: 0,
                    volume: *volume,
                    peak: packets(count),
                };
                let mut ending =
                    filter.ordered().iter().filter(|it| it.ending_from.is_some()).map(|it| it.selector);
                let order = ending.find(|it| second.by_order.is_none_or(|text| it.to_string() == text));
                let mark = order.map(|it| order_mark(&filter, it));
                let apart = second.only_ordered * u64::from(mark.is_some());
                let [mut all, ending] = [(count - apart, None), (apart, mark)].map(|(count, mark)| {
                    let mut line = dropped(filter.target, count, second.backlog.min(count), total);
                    let scope = &mut line.counters[0].scope;
                    (scope.classes, scope.ending) =
                        (second.counted_as.map_or(filter.stopped(), Into::into), mark);
                    scope.cell = scope.cell.or(mark.and(Some(filter.target)));
                    line
                });
                all.counters.extend(ending.counters.into_iter().filter(|_| apart > 0));
                Some(all)
            });
            let filters = filters.collect();
            let targets = held().map(|filter| filter.target);
            let uncounted = targets.filter(|_| second.uncounted && index == 0).collect();
            let version = second.stuck_at.unwrap_or(self.ledger.version());
            let drops = Some(Drops {
                merges: false,
                epoch,
                is_whole: true,
                versions: [std::mem::replace(&mut self.versions[index], version), version],
                has_every_filter: true,
                lacking: second.lacking.into_iter().collect(),
                counting: second.counting[index],
                is_measured: second.measured[index],
                pollers: second.pollers,
                can_blackhole: second.abilities.blackhole,
                coarse: self.ledger.filters().filter(|_| second.is_coarse).map(|it| it.target).collect(),
                filters,
                uncounted,
            });
            let report = EdgeReport {
                installed: vec![(version, self.now)],
                drops,
                room_for: second.room_for,
                free_routes: second.free_routes,
                abilities: second.abilities,
                ..EdgeReport::default()
            };
            self.hear_edge(&format!("edge-{index}"), &report);
        }
    }
}
