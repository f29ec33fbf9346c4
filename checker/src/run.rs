//! One run: a cluster, its routers and clients, and the handle with which a scenario does harm.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{JoinHandle, spawn};

use anyhow::{Context, Result, anyhow, bail};
use ipnet::IpNet;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::api::Api;
use crate::check::{self, Blocked, Kind, Report};
use crate::cluster::{Cluster, Disk, flow_addresses, output};
use crate::plan::Plan;
use crate::record::{Answer, Breakdown, Clock, Fault, Harm, Listings, Period, Played, Record};
use crate::routers;
use crate::watch::{SUMMARY, Watcher, targets};

/// The records a second for which the routers get another thread.
const THREAD_RATE: f64 = 100_000.0;

const MOST_THREADS: usize = 24;

/// What a scenario is given.
#[derive(Clone)]
pub(crate) struct Setting {
    pub binary: PathBuf,
    pub previous: Option<PathBuf>,
    pub folder: PathBuf,
    pub seed: u64,
    pub soak: crate::scenarios::soak::Options,
}

pub(crate) struct Run {
    pub cluster: Cluster,
    pub clock: Clock,
    pub api: Api,
    pub record: Record,
    pub report: Report,
    plan: Arc<Plan>,
    folder: PathBuf,
    routers: Vec<JoinHandle<Result<Vec<Played>>>>,
    askers: Vec<JoinHandle<Vec<Answer>>>,
    listers: Vec<JoinHandle<Listings>>,
    syncer: Option<JoinHandle<Result<f64>>>,
}

impl Run {
    /// Starts the cluster, waits until every node serves, and starts the routers and the clients.
    pub(crate) fn start(setting: &Setting, plan: Plan) -> Result<Self> {
        let mut cluster = Cluster::init(&setting.binary, &setting.folder, &plan)?;
        for name in cluster.names("") {
            cluster.start(&name)?;
        }
        let mut run = Self {
            api: Api::new(&cluster.token),
            cluster,
            clock: Clock::starting_soon(),
            record: Record { targets: targets(&plan), ..Record::default() },
            report: Report::default(),
            plan: Arc::new(plan),
            folder: setting.folder.clone(),
            routers: Vec::new(),
            askers: Vec::new(),
            listers: Vec::new(),
            syncer: None,
        };
        for name in run.cluster.names("") {
            run.wait(60.0, |run| run.serves(&name).then_some(()))
                .with_context(|| format!("{name} never served"))?;
        }
        run.clock = Clock::starting_soon();
        run.record.origin = run.clock.origin;
        println!("second 0 is Unix second {}", run.clock.origin);
        run.spawn()?;
        Ok(run)
    }

    fn spawn(&mut self) -> Result<()> {
        let (plan, clock) = (&self.plan, self.clock);
        let volume: f64 = plan.streams.iter().map(|s| s.rate * (s.during.end - s.during.start)).sum();
        let rate = volume / plan.seconds;
        let parts = ((rate / THREAD_RATE) as usize + 1).min(MOST_THREADS);
        let collectors = flow_addresses(&self.cluster.nodes)?;
        for part in 0..parts {
            let (plan, collectors) = (plan.clone(), collectors.clone());
            let mine: Vec<usize> = (part..plan.routers.len()).step_by(parts).collect();
            self.routers.push(spawn(move || {
                let mut seconds = Vec::new();
                routers::play(&plan, &collectors, clock, &mine, 0, |played| seconds.push(played))?;
                Ok(seconds)
            }));
        }
        let (file, until) = (File::create(self.folder.join("synced"))?, plan.seconds);
        self.syncer = Some(spawn(move || longest_sync(file, clock, until)));
        let (stride, gap) = if rate > 1e6 || plan.blocks.len() > 100 { (23, 0.25) } else { (3, 0.05) };
        for (turn, name) in self.cluster.names("controller").iter().enumerate() {
            self.keep_asking(name, move |watcher, keep| watcher.windows(turn, stride, keep));
            self.keep_asking(name, |watcher, keep| watcher.minutes(4, keep));
            self.keep_listing(name, gap * 4.0);
        }
        for name in self.cluster.names("enforcer") {
            self.keep_listing(&name, gap);
        }
        Ok(())
    }

    fn keep_asking(
        &mut self,
        name: &str,
        ask: impl FnOnce(&Watcher, &mut dyn FnMut(Answer)) + Send + 'static,
    ) {
        let watcher = self.watcher(name);
        self.askers.push(spawn(move || {
            let mut answers = Vec::new();
            ask(&watcher, &mut |answer| answers.push(answer));
            answers
        }));
    }

    fn keep_listing(&mut self, name: &str, gap: f64) {
        let (watcher, mut seen) = (self.watcher(name), Listings::of(name));
        self.listers.push(spawn(move || {
            watcher.listings(gap, |change| seen.apply(change));
            seen
        }));
    }

    fn watcher(&self, name: &str) -> Watcher {
        let (api, node) = (self.api.another(), self.cluster.node(name).clone());
        Watcher {
            api,
            node,
            clock: self.clock,
            until: self.plan.seconds,
            targets: self.record.targets.clone(),
        }
    }

    pub(crate) fn at(&mut self, time: f64) -> &mut Self {
        self.clock.sleep_until(time);
        self
    }

    /// Tries `probe` until it gives something or `seconds` pass.
    pub(crate) fn wait<T>(
        &mut self,
        seconds: f64,
        mut probe: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let end = self.clock.now() + seconds;
        loop {
            let (now, found) = (self.clock.now(), probe(self));
            if found.is_some() || now > end {
                return found;
            }
            self.clock.sleep_until(now + 0.1);
        }
    }

    /// Reports a broken promise unless `holds`.
    pub(crate) fn expect(&mut self, holds: bool, promise: &'static str, evidence: impl std::fmt::Display) {
        if !holds {
            self.report.add(Kind::Wrong, promise, format!("at {:.2}: {evidence}", self.clock.now()));
        }
    }

    /// The status code, or 0 for no answer, and the JSON.
    pub(crate) fn call(&self, name: &str, method: &str, path: &str, body: Option<Value>) -> (u16, Value) {
        let url = format!("{}{path}", self.cluster.node(name).http);
        let (code, text) = self.api.send(method, &url, body.as_ref()).unwrap_or_default();
        (code, serde_json::from_str(&text).unwrap_or(Value::String(text)))
    }

    pub(crate) fn get(&self, name: &str, path: &str) -> (u16, Value) {
        self.call(name, "GET", path, None)
    }

    pub(crate) fn serves(&self, name: &str) -> bool {
        self.get(name, "/healthz").0 == 200
    }

    /// Asks a controller for a period, and adds the answer to the record.
    pub(crate) fn ask(&mut self, name: &str, period: Period) -> Option<Breakdown> {
        let answer = self.watcher(name).ask(period, SUMMARY);
        let body = answer.body.clone().ok();
        self.record.answers.push(answer);
        body
    }

    /// The leader, and then the other controllers.
    pub(crate) fn controllers<const N: usize>(&mut self) -> Result<[String; N]> {
        let mut names = self.cluster.names("controller");
        let leader = self.wait(20.0, |run| {
            let well = |name: &&String| {
                run.record.faults.iter().all(|f| f.node != **name || f.during.end.is_finite())
            };
            names
                .iter()
                .filter(well)
                .find(|name| run.get(name, "/api/v1/status").1["leader"] == **name)
                .cloned()
        });
        let leader = leader.context("no controller leads")?;
        names.sort_by_key(|name| *name != leader);
        names.try_into().map_err(|_| anyhow!("there are not {N} controllers"))
    }

    /// The replicas of the shard that counts `target`.
    pub(crate) fn replicas(&self, target: IpNet) -> Result<[String; 3]> {
        let (_, found) = self.get("controller-0", &format!("/api/v1/lookup/{}", target.addr()));
        let Some(shard) = found["shard"].as_u64() else { bail!("the lookup of {target} gave {found}") };
        let nodes = self.cluster.nodes.iter().filter(|node| node.shard == Some(shard as usize));
        let names: Vec<String> = nodes.map(|node| node.name.clone()).collect();
        names.try_into().map_err(|_| anyhow!("shard {shard} has not three replicas"))
    }

    fn begin(&mut self, name: &str, harm: Harm) {
        println!("{:8.2} {name}: {harm:?}", self.clock.now());
        self.record.faults.push(Fault { node: name.into(), harm, during: self.clock.now()..f64::INFINITY });
    }

    fn end(&mut self, name: &str, harm: Harm) {
        let now = self.clock.now();
        println!("{now:8.2} {name}: no longer {harm:?}");
        for fault in self.record.faults.iter_mut().filter(|fault| fault.node == name && fault.harm == harm) {
            fault.during.end = fault.during.end.min(now);
        }
    }

    pub(crate) fn kill(&mut self, name: &str) -> Result<()> {
        self.begin(name, Harm::Down);
        self.cluster.kill(name)
    }

    pub(crate) fn restart(&mut self, name: &str, disk: Disk) -> Result<()> {
        self.cluster.change_disk(name, disk)?;
        println!("{:8.2} {name}: starts on disk {disk:?}", self.clock.now());
        self.cluster.start(name)?;
        self.end(name, Harm::Down);
        Ok(())
    }

    /// Adds one of each of `parts` to the running cluster.
    pub(crate) fn add(&mut self, parts: &[&str]) -> Result<()> {
        let old = self.cluster.names("");
        for part in parts {
            output(self.cluster.command("add").arg(part))?;
        }
        self.cluster.read_nodes()?;
        let new: Vec<String> =
            self.cluster.names("").into_iter().filter(|name| !old.contains(name)).collect();
        new.iter().try_for_each(|name| self.cluster.start(name))?;
        output(&mut self.cluster.command("reload"))?;
        new.iter().for_each(|name| self.comes_back(name));
        Ok(())
    }

    /// Expects a node to catch up within 10 s.
    pub(crate) fn comes_back(&mut self, name: &str) {
        let began = self.clock.now();
        if self.wait(10.0, |run| run.serves(name).then_some(())).is_none() {
            let kind = self.wait(20.0, |run| run.serves(name).then_some(Kind::Late)).unwrap_or(Kind::Wrong);
            let evidence = format!("{name} did not serve from {began:.2} to {:.2}", self.clock.now());
            self.report.add(kind, "a node comes back by itself", evidence);
        }
    }

    pub(crate) fn pause(&mut self, name: &str) -> Result<()> {
        self.begin(name, Harm::Paused);
        self.cluster.signal(name, Signal::SIGSTOP)
    }

    pub(crate) fn resume(&mut self, name: &str) -> Result<()> {
        self.cluster.signal(name, Signal::SIGCONT)?;
        self.end(name, Harm::Paused);
        Ok(())
    }

    /// Loses what `name` sends to the nodes whose names start with `deaf`, and what it is sent by those that
    /// start with `unheard`.
    pub(crate) fn cut(&mut self, name: &str, deaf: Option<&str>, unheard: Option<&str>) -> Result<()> {
        self.begin(name, Harm::Cut);
        println!("         {name}: unheard by {deaf:?}, deaf to {unheard:?}");
        let [deaf, unheard] =
            [deaf, unheard].map(|prefix| prefix.map_or(Vec::new(), |p| self.cluster.names(p)));
        self.cluster.cut(&[name.into()], &deaf)?;
        self.cluster.cut(&unheard, &[name.into()])
    }

    pub(crate) fn isolate(&mut self, name: &str) -> Result<()> {
        self.cut(name, Some(""), Some(""))
    }

    pub(crate) fn heal(&mut self, name: &str) -> Result<()> {
        self.cluster.heal(name)?;
        self.end(name, Harm::Cut);
        Ok(())
    }

    pub(crate) fn fill_disk(&mut self, name: &str) -> Result<()> {
        self.begin(name, Harm::FullDisk);
        self.cluster.fill_disk(name, true)
    }

    pub(crate) fn free_disk(&mut self, name: &str) -> Result<()> {
        self.end(name, Harm::FullDisk);
        self.cluster.fill_disk(name, false)
    }

    /// Expects each of `windows` to be answered now in a way that `accept` likes.
    pub(crate) fn expect_windows(
        &mut self,
        windows: Range<i64>,
        promise: &'static str,
        accept: impl Fn(&Breakdown) -> bool,
    ) {
        for second in windows {
            let body = self.wait(3.0, |run| run.ask("controller-0", Period::Window(second)));
            let evidence = body.as_ref().map(|body| (body.status, &body.missing, body.total));
            self.expect(
                body.as_ref().is_some_and(&accept),
                promise,
                format!("window {second} is {evidence:?}"),
            );
        }
    }

    /// Reports a missed deadline unless `probe` holds within `seconds`, and a wrong answer if it takes 10 s more.
    pub(crate) fn expect_within(
        &mut self,
        seconds: f64,
        promise: &'static str,
        mut probe: impl FnMut(&mut Self) -> bool,
    ) {
        let began = self.clock.now();
        if self.wait(seconds, |run| probe(run).then_some(())).is_none() {
            let kind = self.wait(10.0, |run| probe(run).then_some(Kind::Late)).unwrap_or(Kind::Wrong);
            self.report.add(kind, promise, format!("not from {began:.2} to {:.2}", self.clock.now()));
        }
    }

    /// The rule on `target`, as a controller lists it, or null.
    pub(crate) fn rule(&self, controller: &str, target: IpNet) -> Value {
        let (_, listing) = self.get(controller, "/api/v1/rules");
        let mut rules = listing["rules"].as_array().into_iter().flatten();
        rules.find(|rule| rule["target"] == target.to_string()).cloned().unwrap_or_default()
    }

    /// The filter on `target`, as an enforcer lists it, or null.
    pub(crate) fn filter(&self, enforcer: &str, target: IpNet) -> Value {
        let (_, listing) = self.get(enforcer, "/api/v1/filters");
        let mut filters = listing["filters"].as_array().into_iter().flatten();
        filters.find(|filter| filter["target"] == target.to_string()).cloned().unwrap_or_default()
    }

    /// Runs `floodwall` on the cluster's folder: the first word is the command.
    pub(crate) fn operate(&self, words: &str) -> Result<String> {
        println!("{:8.2} floodwall {words}", self.clock.now());
        let mut words = words.split(' ');
        output(self.cluster.command(words.next().unwrap_or_default()).args(words))
    }

    /// Expects the filter on `target` to match two protocols by now.
    pub(crate) fn expect_widened(&mut self, target: IpNet) {
        let filter = self.filter("enforcer-0", target);
        if filter["protocols"].as_array().is_none_or(|names| names.len() != 2) {
            self.report.add(Kind::Late, "a rule widens within a second", filter.to_string());
        }
    }

    /// Waits for the end of the plan, keeps the record, and checks it.
    pub(crate) fn finish(self) -> Result<Report> {
        Ok(self.finish_timed()?.0)
    }

    /// The same, with each prompt flood's time to block.
    pub(crate) fn finish_timed(self) -> Result<(Report, Vec<Blocked>)> {
        self.finish_amended(|_| ())
    }

    /// The same, for a plan whose truth depends on what the cluster answered. `amend` may not change what was sent.
    pub(crate) fn finish_amended(mut self, amend: impl FnOnce(&mut Plan)) -> Result<(Report, Vec<Blocked>)> {
        let seconds = self.plan.seconds;
        self.at(seconds - 1.0);
        if let Some(name) = self.cluster.names("controller").into_iter().find(|name| self.serves(name)) {
            for second in (seconds as i64 - 110).max(0)..seconds as i64 - 5 {
                self.ask(&name, Period::Window(second));
            }
        }
        let panicked = |_| anyhow!("a thread of the checker panicked");
        for thread in self.routers {
            thread.join().map_err(panicked)??.into_iter().for_each(|played| self.record.sent.add(played));
        }
        for thread in self.askers {
            self.record.answers.extend(thread.join().map_err(panicked)?);
        }
        for thread in self.listers {
            let seen = thread.join().map_err(panicked)?;
            let is_edge = self.cluster.node(&seen.node).role == "enforcer";
            if is_edge { &mut self.record.filters } else { &mut self.record.rules }.push(seen);
        }
        for crash in self.cluster.stop() {
            self.report.add(Kind::Wrong, "no node crashes", crash);
        }
        self.record.answers.sort_by(|a, b| a.during.start.total_cmp(&b.during.start));
        serde_json::to_writer(BufWriter::new(File::create(self.folder.join("record.json"))?), &self.record)?;
        amend(Arc::get_mut(&mut self.plan).expect("the routers have ended"));
        let blocked = check::all(&self.plan, &self.record, &mut self.report);
        if let Some(thread) = self.syncer {
            self.report
                .figure(format!("syncs of at most {:.0} ms", thread.join().map_err(panicked)?? * 1000.0));
        }
        Ok((self.report, blocked))
    }
}

/// Syncs a byte to the nodes' disk each second, which tells a slow disk from a slow node. Slow ones go in the timeline.
fn longest_sync(mut file: File, clock: Clock, until: f64) -> Result<f64> {
    let mut longest = 0.0f64;
    while clock.now() < until - 1.0 {
        let began = clock.now();
        file.write_all(&[0])?;
        file.sync_all()?;
        let took = clock.now() - began;
        if took > 0.25 {
            println!("{began:8.2} the disk takes {took:.2} s to sync");
        }
        longest = longest.max(took);
        clock.sleep_until(began + 1.0);
    }
    Ok(longest)
}
