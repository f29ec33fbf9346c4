//! One enforcer and three controllers that say what the test tells them to, on an in-memory network.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_enforcer::Handle;
use floodwall_fakes::{World, member};
use floodwall_model::*;
use floodwall_node::{Downlink, Event, RuleSet, Upgrades};
use floodwall_policy::seniority;
use floodwall_wire::Message;
use floodwall_wire::edge::{EdgeReport, Lacks, Orphan};
use floodwall_wire::rules::{Advice, Provisional, ProvisionalFilter, Removal, RuleUpdate};
use floodwall_wire::upgrade::Release;
use floodwall_wire::veto::{Cutoff, Veto, Vetoes};
use ipnet::IpNet;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

pub(crate) const ENFORCER: &str = "enforcer-0";
pub(crate) const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

pub(crate) fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

/// A filter that matches everything if no classes are given.
pub(crate) fn filter(target: &str, classes: &[Class]) -> Filter {
    let classes = if classes.is_empty() { ClassSet::ALL } else { classes.iter().copied().collect() };
    let rule_id = format!("rule-{target}").into();
    Filter { classes: classes.as_matched(), ..Filter::dropping(rule_id, net(target)) }
}

pub(crate) async fn wait_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

#[track_caller]
pub(crate) fn until<T: PartialEq + std::fmt::Debug>(
    expected: T,
    mut probe: impl FnMut() -> T,
) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move {
        for _ in 0..600 {
            if probe() == expected {
                return;
            }
            wait_ms(100).await;
        }
        assert_eq!(probe(), expected, "at {caller}");
    }
}

type Script = Box<dyn FnOnce(&mut Downlink) + Send>;

pub(crate) struct Rig {
    pub(crate) world: World,
    pub(crate) handle: Handle,
    /// What the first controller has heard.
    pub(crate) reports: Arc<Mutex<Vec<EdgeReport>>>,
    settings: Settings,
    /// The last set that was published.
    committed: Mutex<Vec<Filter>>,
    pub(crate) plan: Plan,
    controllers: Vec<mpsc::UnboundedSender<Script>>,
    enforcer: JoinHandle<std::convert::Infallible>,
    upgrades: Upgrades,
}

impl Rig {
    pub(crate) async fn start(settings: &str) -> Self {
        let mut members = CONTROLLERS.map(|name| member(name, Role::Controller, None)).to_vec();
        members.push(member(ENFORCER, Role::Enforcer, None));
        let world = World::new(1, members.clone());
        let limit = Limit { pps: 1000, bps: u64::MAX };
        let rows = [("acme", "10.0.0.0/16"), ("bolt", "10.0.1.128/25"), ("acme", "2001:db8::/32")].map(
            |(customer, prefix)| Row {
                customer: customer.into(),
                prefix: net(prefix),
                limits: Limits { host: limit, subnet: limit, prefix: limit, ..Limits::NONE },
                action: Action::Drop,
                alert_only: false,
                by_protocol: false,
                escalation: match customer {
                    "acme" => Escalation { divert: Threshold::Always, ..Escalation::BLACKHOLE },
                    _ => Escalation::NONE,
                },
            },
        );
        let plan = Plan {
            version: 0,
            from: 0,
            customers: rows.to_vec().into(),
            shards: 1,
            members: members.into(),
            policy: Policy::default(),
        };
        let reports = Arc::<Mutex<Vec<_>>>::default();
        let controllers = CONTROLLERS.map(|name| {
            let heard = if name == CONTROLLERS[0] { reports.clone() } else { Arc::default() };
            spawn_controller(Downlink::new(world.env(name)), heard)
        });
        let settings: Settings = toml::from_str(settings).unwrap();
        let env = world.env(ENFORCER);
        let upgrades = env.net.upgrades().clone();
        let (handle, run) = floodwall_enforcer::start(env, settings.clone()).await.unwrap();
        let (controllers, enforcer) = (controllers.into(), tokio::spawn(run));
        let mut rig = Self {
            world,
            handle,
            reports,
            settings,
            committed: Mutex::default(),
            plan,
            controllers,
            enforcer,
            upgrades,
        };
        rig.replan(|_| {});
        rig
    }

    /// Kills the enforcer, does something meanwhile, and starts it again.
    pub(crate) async fn restart(&mut self, meanwhile: impl FnOnce(&World)) {
        self.world.crash(ENFORCER);
        self.enforcer.abort();
        (&mut self.enforcer).await.unwrap_err();
        meanwhile(&self.world);
        self.start_again().await;
    }

    pub(crate) async fn start_again(&mut self) {
        let (handle, run) =
            floodwall_enforcer::start(self.world.env(ENFORCER), self.settings.clone()).await.unwrap();
        (self.handle, self.enforcer) = (handle, tokio::spawn(run));
    }

    /// Stops the enforcer as a signal does, while its disk still works.
    pub(crate) async fn stop(&mut self) {
        self.enforcer.abort();
        while !self.enforcer.is_finished() {
            wait_ms(1).await;
        }
    }

    /// Has the next program take the place of the enforcer that started first.
    pub(crate) async fn upgrade(&mut self) {
        self.stop().await;
        let env = self.world.env_with(ENFORCER, Upgrades::new(Release::own(), None, self.upgrades.left()));
        let (handle, run) = floodwall_enforcer::start(env, self.settings.clone()).await.unwrap();
        (self.handle, self.enforcer) = (handle, tokio::spawn(run));
    }

    /// Restarts the enforcer with another edge, once it has had time to save.
    pub(crate) async fn move_to(&mut self, settings: &str) {
        wait_ms(2500).await;
        self.settings = toml::from_str(settings).unwrap();
        self.restart(|_| {}).await;
    }

    pub(crate) fn replan(&mut self, edit: impl FnOnce(&mut Policy)) {
        edit(&mut self.plan.policy);
        self.publish_plan();
    }

    /// The plan gives the enforcer these settings.
    pub(crate) fn plan_edge(&mut self, settings: &str) {
        self.plan.members[3].edge = Some(toml::from_str::<Settings>(settings).unwrap().digest());
        self.publish_plan();
    }

    pub(crate) fn retire(&mut self) {
        self.plan.members.retain(|member| &*member.name != ENFORCER);
        self.publish_plan();
    }

    pub(crate) fn publish_plan(&mut self) {
        self.plan.version += 1;
        for controller in &self.controllers {
            let plans = Plans::new(Arc::new(self.plan.clone()));
            controller.send(Box::new(|downlink| downlink.publish_plans(plans))).unwrap();
        }
    }

    pub(crate) fn commit(&self, version: u64, filters: &[Filter]) {
        (0..3).for_each(|controller| self.publish(controller, version, filters));
    }

    pub(crate) fn publish(&self, controller: usize, version: u64, filters: &[Filter]) {
        let filters = self.with_seniority(version, filters);
        let filters = filters.iter().map(|filter| (filter.rule_id.clone(), filter.clone())).collect();
        let set = RuleSet { version, filters, ..RuleSet::default() };
        self.controllers[controller].send(Box::new(|downlink| downlink.publish_rules(set))).unwrap();
    }

    /// Dates the filters as the ledger does, for an edge that can run short of routes.
    fn with_seniority(&self, version: u64, filters: &[Filter]) -> Vec<Filter> {
        let (mut committed, mut dated) = (self.committed.lock().unwrap(), filters.to_vec());
        for filter in dated.iter_mut().filter(|_| matches!(self.settings, Settings::Bgp(_))) {
            let (target, is_large) = (filter.target, filter.seniority.is_large());
            match committed.iter().find(|old| old.target == target) {
                Some(old) => seniority::succeed(filter, old, version),
                None => seniority::begin(filter, [], version, is_large),
            }
            let has_ended = |old: &&Filter| filters.iter().all(|new| new.target != old.target);
            let members = committed.iter().filter(|old| target.contains(&old.target)).filter(has_ended);
            members.for_each(|member| seniority::inherit(filter, member));
            seniority::begin(filter, [], version, is_large);
        }
        committed.clone_from(&dated);
        dated
    }

    /// Every controller sends a change, in which the `ended` targets' rules end.
    pub(crate) fn change(
        &self,
        versions: std::ops::Range<u64>,
        put: &[Filter],
        ended: &[&str],
        settled_at: Time,
    ) {
        let (since, version) = (Some(versions.start), versions.end);
        let removal = |target: &&str| Removal { target: net(target), id: filter(target, &[]).rule_id };
        let update = RuleUpdate {
            version,
            since,
            put: put.into(),
            remove: ended.iter().map(removal).collect(),
            vetoes: vetoes(version, ended.iter().map(|target| (net(target), self.world.now()))),
            settled_at,
        };
        self.update(update);
    }

    pub(crate) fn update(&self, update: RuleUpdate) {
        for controller in &self.controllers {
            let update = update.clone();
            controller.send(Box::new(|downlink| downlink.publish_rules(update))).unwrap();
        }
    }

    pub(crate) fn push(&self, version: u64, age_ms: i64, filter: Filter) {
        let arrived_at = self.world.now().plus_ms(-age_ms);
        self.send(version, arrived_at, filter, false);
    }

    pub(crate) fn push_large(&self, version: u64, filter: Filter) {
        self.send(version, self.world.now(), filter, true);
    }

    fn send(&self, version: u64, arrived_at: Time, filter: Filter, is_large: bool) {
        self.tell(provisional(&self.plan, version, arrived_at, filter, is_large));
    }

    pub(crate) fn orphans(&self) -> Vec<Orphan> {
        self.reports.lock().unwrap().iter().rfind(|report| report.drops.is_some()).unwrap().orphans.clone()
    }

    pub(crate) fn dismiss(&self, version: u64, orphans: &[Orphan]) {
        let vetoes = vetoes(version, orphans.iter().map(|it| (it.target, it.arrived_at)));
        self.update(RuleUpdate { version, since: Some(version - 1), vetoes, ..RuleUpdate::default() });
    }

    pub(crate) fn tell(&self, message: Message) {
        let send = move |downlink: &mut Downlink| assert!(downlink.env.net.send(ENFORCER, &message));
        self.controllers[1].send(Box::new(send)).unwrap();
    }

    pub(crate) fn targets(&self) -> Vec<String> {
        self.handle.filters().iter().map(|held| held.filter.target.to_string()).collect()
    }

    /// The last version that the enforcer reported with nothing lacking, and the trouble that it last reported.
    pub(crate) fn reported(&self) -> (Option<u64>, Option<String>) {
        let reports = self.reports.lock().unwrap();
        let whole = reports.iter().rfind(|report| report.lacks == Lacks::default());
        (whole.and_then(|it| Some(it.installed.last()?.0)), reports.last().and_then(|it| it.trouble.clone()))
    }

    /// The version that the enforcer last reported, and what it lacked of that.
    pub(crate) fn lacks(&self) -> (Option<u64>, Lacks) {
        let report = self.reports.lock().unwrap().last().cloned().unwrap_or_default();
        (report.installed.last().map(|(version, _)| *version), report.lacks)
    }

    /// The second controller vouches for a version.
    pub(crate) fn advise(&self, version: u64) {
        self.tell(Message::Advice(Advice { version }));
    }

    pub(crate) async fn install(&self, version: u64, filters: &[Filter]) {
        self.commit(version, filters);
        until((Some(version), None), || self.reported()).await;
    }
}

fn spawn_controller(
    mut downlink: Downlink,
    reports: Arc<Mutex<Vec<EdgeReport>>>,
) -> mpsc::UnboundedSender<Script> {
    let (sender, mut scripts) = mpsc::unbounded_channel::<Script>();
    tokio::spawn(async move {
        loop {
            tokio::select! {
                biased;
                Some(script) = scripts.recv() => script(&mut downlink),
                event = downlink.next() => {
                    if let Event::Message(_, Message::Edge(mut report)) = event {
                        report.drops.iter_mut().for_each(|drops| drops.filters.sort_by_key(|it| it.target));
                        reports.lock().unwrap().push(*report);
                    }
                }
            }
        }
    });
    sender
}

/// Each target's proofs are void up to its time.
pub(crate) fn vetoes(version: u64, targets: impl IntoIterator<Item = (IpNet, Time)>) -> Vetoes {
    let veto = |(target, at): (IpNet, Time)| {
        let next_id = filter(&target.to_string(), &[]).rule_id;
        (target, Veto { cutoff: Cutoff { version, at }, suppressed_until: Time::default(), next_id })
    };
    Vetoes { by_target: targets.into_iter().map(veto).collect(), ..Vetoes::default() }
}

/// A filter from a controller that has this plan, and this version of the rule set.
pub(crate) fn provisional(
    plan: &Plan,
    version: u64,
    arrived_at: Time,
    filter: Filter,
    is_large: bool,
) -> Message {
    let grounds = floodwall_policy::grounds(plan, filter.target);
    let filters = vec![ProvisionalFilter {
        filter,
        warrant: None,
        is_large,
        is_cover: false,
        arrived_at,
        grounds,
        needs_rule: false,
    }];
    Message::Provisional(Provisional { version, plan: plan.version, arrived_at, filters, committed: None })
}
