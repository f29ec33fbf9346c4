//! Three real replicas on a simulated network, between scripted collectors and a scripted controller.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwall_account::Account;
use floodwall_alarm::Forwarder;
use floodwall_fakes::{Processor, World, member};
use floodwall_model::{
    Action, Class, Count, Crossing, Epoch, Filter, Limit, Limits, Plan, Plans, Policy, Role, Row, Slack,
    Time, Volume,
};
use floodwall_node::{Clock, Downlink, Env, Event, Monitor, Net, RuleSet};
use floodwall_sketch::{Breakdown, By, Question, Sample, Scope, Sketcher};
use floodwall_wire::Message;
use floodwall_wire::delta::{Attribution, Close, Delta};
use floodwall_wire::dual::{Clues, Folded, Parcel, Source, Stretch};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::gap::{Awaited, Gap};
use floodwall_wire::query::{Part, Query, Reply, Request};
use floodwall_wire::reading::Reading;
use ipnet::IpNet;
use tokio::task::JoinHandle;

pub(crate) const REPLICAS: [&str; 3] = ["a", "b", "c"];
pub(crate) const VICTIM: &str = "198.18.0.7/32";
pub(crate) const ROUTER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
pub(crate) const OTHER_ROUTER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));
pub(crate) const HOST_PPS: u64 = 2000;
/// The packets that the two collectors together bring to a bystander in each second.
pub(crate) const BACKGROUND: u64 = 2 * 20 * 10;

pub(crate) fn victim() -> IpNet {
    VICTIM.parse().unwrap()
}

pub(crate) fn packets(part: &Part) -> u64 {
    part.findings.total.packets
}

fn by_subnet() -> Question {
    Question::rows(Breakdown { by: By::Subnet, protocol: None, scope: Scope::All, limit: usize::MAX })
}

pub(crate) fn window_of(epoch: Epoch) -> Request {
    Request::Window(epoch, by_subnet())
}

pub(crate) fn minute_of(start: Epoch) -> Request {
    Request::Minute(start, by_subnet())
}

pub(crate) fn plan() -> Plan {
    let mut members = vec![member("controller", Role::Controller, None)];
    members.extend(REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))));
    members.extend(["x", "y"].map(|name| member(name, Role::Collector, None)));
    let limit = |pps| Limit { pps, bps: u64::MAX };
    let limits =
        Limits { host: limit(HOST_PPS), subnet: limit(1 << 30), prefix: limit(1 << 30), ..Limits::NONE };
    let prefix = "198.18.0.0/16".parse().unwrap();
    let row = Row {
        customer: "acme".into(),
        prefix,
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    Plan {
        version: 1,
        from: 0,
        customers: vec![row].into(),
        shards: 1,
        members: members.into(),
        policy: Policy::default(),
    }
}

/// Sends a delta every 50 ms.
pub(crate) struct Collector {
    env: Env,
    sketcher: Sketcher,
    forwarder: Forwarder,
    /// True time at its last step.
    now: Time,
    incarnation: u64,
    first_window: Epoch,
    closed_through: Epoch,
    totals: BTreeMap<Epoch, Count>,
    pub(crate) sent: Vec<Delta>,
    pub(crate) running: bool,
    /// It says that it has an earlier incarnation's deltas.
    pub(crate) has_earlier: bool,
    /// How far its true time is ahead.
    pub(crate) skew_ms: i64,
    /// The replicas that its deltas reach. It resends nothing by itself.
    pub(crate) reaches: Vec<&'static str>,
    /// Packets to the victim in each delta, all through `ROUTER`.
    pub(crate) flood: u64,
    /// The same through `OTHER_ROUTER`.
    pub(crate) beside: u64,
    /// How many seconds after its end a window is closed.
    pub(crate) wait: Epoch,
    /// The router that it waits for.
    pub(crate) slow: IpAddr,
    /// Other routers that it waits for, with their lags.
    pub(crate) lags: Vec<(IpAddr, Epoch)>,
    pub(crate) gaps: Vec<Gap>,
    pub(crate) precision_ms: u16,
    plans: Plans,
    /// Its sketches go in parcels of the last of these sources, as those of a router with two destinations do.
    pub(crate) sources: Vec<Source>,
    /// The source that its own sketches are said to hold.
    pub(crate) folded: Option<Source>,
    /// It sends this shard only its own sketches. Otherwise it sends every shard's.
    pub(crate) routes: bool,
}

impl Collector {
    fn new(env: Env, plans: &Plans, incarnation: u64, now: Time) -> Self {
        Self {
            forwarder: Forwarder::new(
                plans.clone(),
                (incarnation << 16) + u64::from(env.me.name.as_bytes()[0]),
                now,
            ),
            now,
            env,
            sketcher: Sketcher::new(plans.clone()),
            incarnation,
            first_window: now.epoch() + 1,
            closed_through: now.epoch(),
            totals: BTreeMap::new(),
            sent: Vec::new(),
            running: true,
            has_earlier: false,
            skew_ms: 0,
            reaches: REPLICAS.to_vec(),
            flood: 0,
            beside: 0,
            wait: 1,
            slow: ROUTER,
            lags: Vec::new(),
            gaps: Vec::new(),
            precision_ms: 0,
            plans: plans.clone(),
            sources: Vec::new(),
            folded: None,
            routes: false,
        }
    }

    pub(crate) fn add(&mut self, dst: IpAddr, at: Time, packets: u64) {
        for _ in 0..packets {
            let sample = Sample {
                dst,
                class: Class::Udp,
                treatment: floodwall_sketch::Treatment::Evidence,
                shape: floodwall_model::Shape::UNKNOWN,
                protocol_unknown: false,
                is_rest: false,
                print: Default::default(),
                slack: Slack::NONE,
                start: at,
                end: at,
                packets: 1,
                bytes: 100,
                rate: 1,
            };
            self.count(&sample);
        }
    }

    /// One record of a flow to the victim.
    pub(crate) fn add_flow(&mut self, start: Time, end: Time, packets: u64) {
        let (dst, class) = (victim().addr(), Class::Udp);
        self.count(&Sample {
            dst,
            class,
            treatment: floodwall_sketch::Treatment::Evidence,
            shape: floodwall_model::Shape::UNKNOWN,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            slack: Slack::NONE,
            start,
            end,
            packets,
            bytes: packets * 100,
            rate: 1,
        });
    }

    fn source(&self) -> Source {
        self.sources.last().copied().or(self.folded).unwrap_or(self.env.me.name.as_bytes()[0].into())
    }

    fn count(&mut self, sample: &Sample) {
        self.forwarder.begin(self.source(), self.now, self.now);
        self.forwarder.add(sample);
        self.sketcher.add(sample);
    }

    pub(crate) fn say_saved(&self, start: Epoch) {
        self.env.net.broadcast(REPLICAS, &Message::WereSaved(std::iter::once(start..start + 60).collect()));
    }

    pub(crate) fn say_paid_up(&self) {
        self.env.net.broadcast(REPLICAS, &Message::PaidUp(self.incarnation));
    }

    pub(crate) fn resend_all(&self) {
        self.send_spool(&self.sent);
    }

    /// Sends what an earlier incarnation left in its spool.
    pub(crate) fn send_spool(&self, spool: &[Delta]) {
        spool
            .iter()
            .for_each(|delta| self.env.net.broadcast(REPLICAS, &Message::Delta(delta.clone().into())));
    }

    fn step(&mut self, now: Time) {
        let now = now.plus_ms(self.skew_ms);
        self.now = now;
        while let Some(event) = self.env.inbox.try_recv() {
            if let Event::Message(replica, Message::Watch(watch)) = event {
                self.forwarder.handle_watch(&replica.name, &watch);
            }
        }
        if !self.running {
            return;
        }
        self.add([198, 18, 9, 9].into(), now, 10);
        self.add(victim().addr(), now, self.flood);
        let (own, other) = (self.source(), Source::from(b'z'));
        let folded = self.folded.replace(other);
        self.add(victim().addr(), now, self.beside);
        self.folded = folded;
        let routers = [(own, ROUTER, self.flood), (other, OTHER_ROUTER, self.beside)];
        let clues = routers.map(|(source, exporter, _)| Clues {
            source,
            exporter,
            sent: Stretch { from: now, to: now },
            is_new: false,
            group: None,
            clock_offset: 0,
            machine: Default::default(),
            numbers: [0; 2],
            records: Default::default(),
            numbered: None,
            datagram: None,
            run: None,
            series: Default::default(),
            singles: Default::default(),
            trail: Vec::new(),
        });
        self.forwarder.poll_alarms(self.env.clock.instant(), now, |shard, mut alarm| {
            alarm.clues.extend(clues.iter().cloned());
            if shard == 0 {
                self.env.net.broadcast(self.reaches.iter().copied(), &Message::Alarm(alarm));
            }
        });
        let sketches = self.sketcher.take_all().into_iter().filter(|(shard, _)| !self.routes || *shard == 0);
        let sketches: Vec<_> = sketches.map(|(_, sketch)| sketch).collect();
        let mut closing: Vec<_> = (self.closed_through + 1..now.epoch() - self.wait).collect();
        for (epoch, total) in sketches.iter().flat_map(|it| it.epochs.clone().map(|epoch| (epoch, it.total)))
        {
            *self.totals.entry(epoch).or_default() += total;
            closing.extend((self.first_window..=self.closed_through).contains(&epoch).then_some(epoch));
        }
        self.closed_through = closing.iter().copied().fold(self.closed_through, Epoch::max);
        let close = |epoch: &Epoch| Close {
            epoch: *epoch,
            plan: self.plans.at(*epoch).version,
            total: self.totals.get(epoch).copied().unwrap_or_default(),
            gaps: self.gaps.clone(),
            precision_ms: self.precision_ms,
            is_never_whole: self.gaps.iter().any(|gap| gap.reason.is_lasting()),
        };
        let second = |packets: u64| Volume { packets: packets * 20, bytes: packets * 2000 };
        let carriers = routers.iter().filter(|(.., packets)| *packets > 0);
        let exporters: Vec<_> = carriers.map(|(_, router, packets)| (*router, second(*packets))).collect();
        let is_attributed = !exporters.is_empty() && now.0 % 1000 < 50;
        let attribution = Attribution { target: victim(), epoch: now.epoch() - 1, exporters };
        let mut delta = Delta {
            incarnation: self.incarnation,
            sequence: self.sent.len() as u64,
            kept: floodwall_wire::delta::Kept { has_earlier: self.has_earlier, ..Default::default() },
            read_at: now,
            first_window: self.first_window,
            seen_through: now.plus_ms(-1000 * (self.wait - 1)),
            sketched_through: now.epoch() - 1,
            closed_through: self.closed_through,
            sketches,
            outlook: vec![(now.epoch() - 1, self.gaps.clone())],
            exports: Default::default(),
            closes: closing.iter().map(close).collect(),
            attributions: Vec::from_iter(is_attributed.then_some(attribution)),
            groups: Vec::new(),
        };
        delta
            .exports
            .folded
            .extend(self.folded.map(|source| Folded { source, sent: Stretch { from: now, to: now } }));
        for source in self.sources.iter().rev() {
            delta.exports.parcels.push(Parcel {
                source: *source,
                exporter: ROUTER,
                since: Time::start_of(self.first_window),
                sent: Stretch { from: now, to: now },
                prints: vec![now.0 as u32],
                sketches: std::mem::take(&mut delta.sketches),
            });
        }
        if now.0 % 500 < 50 {
            let lags = self.lags.iter().copied().chain([(self.slow, self.wait)]).filter(|(_, lag)| *lag > 1);
            let awaited =
                lags.map(|(router, lag)| Awaited { exporter: Some(router), from: now.epoch() - lag, lag });
            self.env.net.broadcast(self.reaches.iter().copied(), &Message::Awaited(awaited.collect()));
        }
        self.env.net.broadcast(self.reaches.iter().copied(), &Message::Delta(delta.clone().into()));
        self.sent.push(delta);
    }
}

pub(crate) struct Shard {
    pub(crate) world: World,
    pub(crate) collectors: Vec<Collector>,
    pub(crate) crossings: Vec<(String, Crossing)>,
    /// The newest reading of the widest target by each replica in each second.
    pub(crate) readings: BTreeMap<(String, Epoch), Reading>,
    /// The targets of each message of readings.
    pub(crate) read_together: BTreeMap<(String, Epoch), Vec<Vec<IpNet>>>,
    /// That of a controller which hears every replica, and tells them who carried each flood.
    pub(crate) account: Account,
    pub(crate) posted_answers: Vec<Reply>,
    pub(crate) testimonies: usize,
    plans: Plans,
    replicas: BTreeMap<&'static str, (JoinHandle<()>, Monitor)>,
    pub(crate) controller: Downlink,
    net: Net,
    pub(crate) clock: Clock,
    /// Runs the replicas, but not their connections.
    pub(crate) detection: Processor,
    answer: Option<Reply>,
    steps: tokio::time::Interval,
    incarnations: u64,
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.replicas.values().for_each(|(task, _)| task.abort());
    }
}

impl Shard {
    /// Returns five seconds after the start.
    pub(crate) async fn start() -> Self {
        let plan = plan();
        let world = World::new(1, plan.members.to_vec());
        let plans = Plans::new(Arc::new(plan));
        let env = world.env("controller");
        let (net, steps) = (env.net.clone(), env.clock.ticker(Duration::from_millis(50)));
        let clock = env.clock.clone();
        let mut controller = Downlink::new(env);
        controller.publish_plans(plans.clone());
        controller.publish_rules(RuleSet { version: 1, filters: BTreeMap::new(), ..RuleSet::default() });
        let collectors =
            ["x", "y"].map(|name| Collector::new(world.env(name), &plans, 0, world.now())).into();
        let mut shard = Self {
            world,
            collectors,
            crossings: Vec::new(),
            readings: BTreeMap::new(),
            read_together: BTreeMap::new(),
            account: Account::default(),
            plans,
            replicas: BTreeMap::new(),
            controller,
            net,
            clock,
            testimonies: 0,
            detection: Processor::default(),
            answer: None,
            posted_answers: Vec::new(),
            steps,
            incarnations: 0,
        };
        REPLICAS.into_iter().for_each(|name| shard.restart(name));
        shard.run(5.0).await;
        shard
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.clock.now().epoch()
    }

    pub(crate) fn kill(&mut self, name: &str) {
        self.world.crash(name);
        if let Some((task, _)) = self.replicas.remove(name) {
            assert!(!task.is_finished(), "{name} had stopped by itself");
            task.abort();
        }
    }

    /// Ends a replica in good order.
    pub(crate) async fn stop(&mut self, name: &str) {
        let (task, _) = self.replicas.remove(name).unwrap();
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
    }

    pub(crate) fn restart(&mut self, name: &'static str) {
        self.kill(name);
        let env = self.world.env(name);
        let monitor = env.monitor.clone();
        self.replicas.insert(
            name,
            (
                tokio::spawn(
                    self.world.processor(name).run(self.detection.run(floodwall_aggregator::run(env))),
                ),
                monitor,
            ),
        );
    }

    pub(crate) fn restart_collector(&mut self, index: usize) {
        self.incarnations += 1;
        self.collectors[index] = Collector::new(
            self.world.env(["x", "y"][index]),
            &self.plans,
            self.incarnations,
            self.clock.now(),
        );
    }

    /// Heals every cut, and puts a controller that knows only this plan in the place of the first.
    pub(crate) fn restart_controller_with(&mut self, plan: Plan) {
        self.world.heal();
        let env = self.world.env("controller");
        self.net = env.net.clone();
        self.controller = Downlink::new(env);
        self.controller.publish_plans(Plans::new(Arc::new(plan)));
    }

    /// Restarts the controller as one of three, so that it has no true time to give.
    pub(crate) fn restart_controller_alone(&mut self) {
        let others = ["second", "third"].map(|name| member(name, Role::Controller, None));
        others.iter().for_each(|other| self.world.add(other.clone()));
        let env = self.world.env("controller");
        self.net = env.net.clone();
        self.controller = Downlink::new(env);
        self.change_plan(|plan| plan.members.extend(others));
    }

    pub(crate) fn monitor(&self, name: &str) -> &Monitor {
        &self.replicas[name].1
    }

    /// Publishes a changed plan, which the collectors do not hear of. Returns its first window.
    pub(crate) fn change_plan(&mut self, change: impl FnOnce(&mut Plan)) -> Epoch {
        let mut plan = Plan::clone(self.plans.newest());
        (plan.version, plan.from) = (plan.version + 1, self.epoch() + 3);
        change(&mut plan);
        self.plans.push(Arc::new(plan.following(self.plans.newest())));
        self.controller.publish_plans(self.plans.clone());
        self.plans.newest().from
    }

    /// Has the controller forget the plans that no window from `epoch` on uses.
    pub(crate) fn forget_plans_before(&mut self, epoch: Epoch) {
        self.plans.forget_before(epoch);
        self.controller.publish_plans(self.plans.clone());
    }

    /// Gives a collector the plans that have been published.
    pub(crate) fn tell_plans(&mut self, collector: usize) {
        self.collectors[collector].sketcher.set_plans(self.plans.clone());
        self.collectors[collector].forwarder.set_plans(self.plans.clone());
        self.collectors[collector].plans = self.plans.clone();
    }

    pub(crate) fn block_victim(&mut self) {
        self.block(victim(), 2);
    }

    /// Makes this the only rule.
    pub(crate) fn block(&mut self, target: IpNet, version: u64) {
        self.block_all([target].into_iter(), version);
    }

    pub(crate) fn block_all(&mut self, targets: impl Iterator<Item = IpNet>, version: u64) {
        let filter = |target: IpNet| Filter::dropping(target.to_string().as_str().into(), target);
        let filters = targets.map(filter).map(|filter| (filter.rule_id.clone(), filter)).collect();
        self.controller.publish_rules(RuleSet { version, filters, ..RuleSet::default() });
    }

    pub(crate) async fn run(&mut self, seconds: f64) {
        let end = tokio::time::Instant::now() + Duration::from_secs_f64(seconds);
        while tokio::time::Instant::now() < end {
            self.next().await;
        }
    }

    /// Runs until so many seconds into a minute that has not begun yet, and returns that minute.
    pub(crate) async fn run_into_next_minute(&mut self, seconds: Epoch) -> Epoch {
        let start = self.epoch() / 60 * 60 + 60;
        self.run((start + seconds - self.epoch()) as f64).await;
        start
    }

    async fn next(&mut self) {
        let event = tokio::select! {
            biased;
            _ = self.steps.tick() => {
                let now = self.clock.now();
                return self.collectors.iter_mut().for_each(|collector| collector.step(now));
            }
            event = self.controller.next() => event,
        };
        let Event::Message(from, message) = event else { return };
        match message {
            Message::Testimony(_) => self.testimonies += 1,
            Message::Answer(answer) if answer.id == 1 => self.posted_answers.push(answer.reply),
            Message::Answer(answer) => self.answer = Some(answer.reply),
            Message::Evidence(Evidence::Crossings { crossings, .. }) => {
                self.crossings
                    .extend(crossings.into_iter().map(|crossing| (from.name.to_string(), crossing)));
            }
            Message::Evidence(Evidence::Readings(readings)) => {
                let (key, each) = ((from.name.to_string(), readings.epoch), &readings.readings);
                self.read_together
                    .entry(key.clone())
                    .or_default()
                    .push(each.iter().map(|it| it.target).collect());
                let is_meant =
                    |it: &&Reading| self.readings.get(&key).is_none_or(|old| it.target.contains(&old.target));
                let widest = each.iter().find(is_meant).cloned();
                if let Some(mut reading) = widest {
                    // A bound holds even if a later reading has none.
                    let before = self.readings.get(&key).filter(|old| old.target == reading.target);
                    reading.export.lacking =
                        reading.export.lacking.or(before.and_then(|old| old.export.lacking));
                    self.readings.insert(key, reading);
                }
                self.account.handle_time(self.epoch(), self.collectors[0].plans.newest());
                self.net.send(&from.name, &Message::Carriers(self.account.handle_readings(0, readings)));
            }
            _ => {}
        }
    }

    /// Asks without waiting for the answer.
    pub(crate) fn post(&self, replica: &str, request: Request) {
        assert!(
            self.net.send(replica, &Message::Query(Query { id: 1, request })),
            "{replica} is not connected"
        );
    }

    pub(crate) async fn ask(&mut self, replica: &str, request: Request) -> Reply {
        assert!(
            self.net.send(replica, &Message::Query(Query { id: 0, request })),
            "{replica} is not connected"
        );
        let deadline = self.epoch() + 10;
        loop {
            self.next().await;
            assert!(self.epoch() < deadline, "{replica} does not answer");
            if let Some(reply) = self.answer.take() {
                return reply;
            }
        }
    }

    pub(crate) async fn part(&mut self, replica: &str, request: Request) -> Part {
        match self.ask(replica, request.clone()).await {
            Reply::Part(part) => part,
            other => panic!("{replica} answered {request:?} with {other:?}"),
        }
    }

    /// The part of the flood that replica `a` says may be missing from so many seconds ago. `None` is all of it.
    pub(crate) fn lacking(&self, seconds_ago: Epoch) -> Option<f32> {
        self.readings[&("a".to_owned(), self.epoch() - seconds_ago)].export.lacking
    }
}
