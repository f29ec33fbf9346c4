//! Answers from this controller's records and those of every other controller in reach.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodwall_consensus::Calls;
use floodwall_controller::{Handle, Peers};
use floodwall_model::{Epoch, NodeName, Role, RuleId, Time, Volume};
use floodwall_node::{Disk, Frame, Monitor, Net, Pages, ReopeningDatabase};
use floodwall_rules::Rule;
use floodwall_wire::Message;
use floodwall_wire::minutes::Retention;
use futures_util::future::join_all;
use ipnet::IpNet;
use prometheus_client::metrics::gauge::Gauge;
use rangemap::RangeSet;
use redb::Database;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::Portraits;
use crate::copying::Page;
use crate::curve::Steps;
use crate::driver::follow_ledger;
use crate::record::Record;
use crate::recorder::{Recorder, Sources, Tell};
use crate::totals::Sums;
use crate::{Present, Search, retention, salvage, store, watch};

/// How long a controller gets to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same while records are copied, when an answer may have many ahead of it. It lasts only as long as the connection.
const COPYING_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// These two are for showing, and are answered with what is not saved yet too.
    Search(Search),
    Get(RuleId, Steps),
    Copy(Vec<Part>),
    /// Only the heads, as they are saved.
    Heads(Search),
}

/// A record's id, when it began, and a part of its curve.
pub(crate) type Part = (RuleId, Time, Steps);

#[derive(Debug, Serialize, Deserialize)]
enum Exchange {
    Question(u64, Question),
    /// `None` if the controller cannot read its records.
    Answer(u64, Option<Vec<Record>>),
    AskWatched(u64),
    Watched(u64, Option<RangeSet<Epoch>>),
    AskRetention(u64),
    Retention(u64, Option<Retention>),
    AskPage(u64, Search),
    Page(u64, Option<Page>),
    AskCopiedBefore(u64),
    CopiedBefore(u64, BTreeMap<NodeName, Time>),
}

/// What the controllers know together.
#[derive(Debug)]
pub struct Merged<T> {
    pub value: T,
    /// The controllers that did not answer, and this one while it is still copying. There may then be more to know.
    pub unheard: Vec<NodeName>,
}

/// No controller could read its records.
#[derive(Debug)]
pub struct Unanswered;

/// One controller's records, and its way to the others'.
pub struct Attacks {
    pub(crate) controller: Handle,
    pub portraits: Portraits,
    net: Net,
    recorder: Mutex<Recorder>,
    /// Locked for each use, so that those who wait hold no thread.
    pub(crate) database: tokio::sync::Mutex<ReopeningDatabase>,
    calls: Calls<Option<Vec<Record>>>,
    watch_calls: Calls<Option<RangeSet<Epoch>>>,
    retention_calls: Calls<Option<Retention>>,
    page_calls: Calls<Option<Page>>,
    copied_calls: Calls<BTreeMap<NodeName, Time>>,
    pub(crate) has_caught_up: AtomicBool,
    /// It is still copying, and all that it lacks is safe elsewhere.
    pub(crate) may_serve: AtomicBool,
    /// Records have been lost to damage since the copying last began.
    pub(crate) has_lost: AtomicBool,
    /// For each peer, a time before which no attack ended that has yet to be copied from it.
    pub(crate) copied_before: Mutex<BTreeMap<NodeName, Time>>,
    pub(crate) disk: Disk,
    /// The records have taken their share of the disk.
    pub(crate) is_full: AtomicBool,
    /// One while the latest records could not be saved.
    unsaved: Gauge,
}

impl Attacks {
    pub(crate) fn new(controller: Handle, peers: &Peers, tell: Tell, portraits: Portraits) -> Arc<Self> {
        Arc::new(Self {
            controller,
            portraits,
            net: peers.net.clone(),
            recorder: Recorder::new(tell).into(),
            database: ReopeningDatabase::new(peers.disk.clone(), store::NAME, store::FORMAT).into(),
            calls: Calls::new(rand::random()),
            watch_calls: Calls::new(rand::random()),
            retention_calls: Calls::new(rand::random()),
            page_calls: Calls::new(rand::random()),
            copied_calls: Calls::new(rand::random()),
            has_caught_up: false.into(),
            may_serve: false.into(),
            has_lost: false.into(),
            copied_before: Mutex::default(),
            disk: peers.disk.clone(),
            is_full: false.into(),
            unsaved: Gauge::default(),
        })
    }

    /// Adds its metric, and keeps the node from being ready until it is.
    pub fn register(self: &Arc<Self>, monitor: &Monitor) {
        let attacks = self.clone();
        monitor.require(move || attacks.is_ready());
        let help = "Whether this controller cannot record attacks, because its disk is full or failing";
        monitor.register("attack_records_full", help, self.unsaved.clone());
        let unsaved = self.unsaved.clone();
        monitor.add_trouble(move || {
            (unsaved.get() == 1).then_some("its disk is full or failing, so it records no attacks")
        });
    }

    /// Whether this controller has copied what the others had recorded when it started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Relaxed) && !self.has_lost.load(Ordering::Relaxed)
    }

    /// Whether it has, or lacks only records that would outlive the loss of another controller.
    pub(crate) fn is_ready(&self) -> bool {
        self.has_caught_up()
            || (self.may_serve.load(Ordering::Relaxed) && !self.has_lost.load(Ordering::Relaxed))
    }

    /// Adds this controller to those that did not answer, while it has yet to copy some records.
    pub(crate) fn owning_up(&self, mut unheard: Vec<NodeName>) -> Vec<NodeName> {
        unheard.extend((!self.has_caught_up()).then(|| self.controller.name().clone()));
        unheard.sort();
        unheard.dedup();
        unheard
    }

    /// How a rule or an alert fares now, as this controller hears it.
    pub fn present(&self, rule: &Rule) -> Present {
        let (plans, now) = (self.controller.plans_or_files(), self.controller.now().epoch());
        Present::of(rule, plans.at(now), &self.controller.account(), now)
    }

    /// The id of the record that a rule or an alert adds to now. It is another for each owner of its target.
    pub fn record_of(&self, rule: &Rule) -> floodwall_model::RuleId {
        let recorded = self.recorder().going_on(rule);
        recorded.unwrap_or_else(|| {
            self.controller.peek(|ledger| ledger.attacks().of(rule).map_or(rule.id(), |it| &it.id).clone())
        })
    }

    /// An attack's busiest second, from this controller's record alone, so that no peer is waited for.
    pub async fn peak(&self, id: &str) -> Option<Volume> {
        let records = self.ask(self.controller.name(), Question::Get(id.into(), Steps::default())).await?;
        Some(records.first()?.head.totals.peak)
    }

    /// The matching attacks, newest first, without their curves or edges.
    pub async fn search(&self, search: Search) -> Result<Merged<Vec<Record>>, Unanswered> {
        let limit = search.limit;
        let Merged { mut value, unheard } =
            self.ask_each(self.controllers(), Question::Search(search)).await?;
        value.truncate(limit);
        Ok(Merged { value, unheard: self.owning_up(unheard) })
    }

    /// One attack, with the part of its curve that `choose` picks from the seconds that it spans.
    pub async fn get(
        &self,
        id: &str,
        choose: impl FnOnce(std::ops::Range<i64>) -> Steps,
    ) -> Result<Merged<Option<(Record, Steps)>>, Unanswered> {
        let mut controllers = self.controllers();
        let Merged { value, mut unheard } =
            self.ask_each(controllers.clone(), Question::Get(id.into(), Steps::default())).await?;
        let Some(found) = value.into_iter().next() else {
            return Ok(Merged { value: None, unheard: self.owning_up(unheard) });
        };
        let steps = choose(found.head.span());
        controllers.retain(|name| !unheard.contains(name));
        let curves = self.ask_each(controllers, Question::Get(id.into(), steps.clone())).await?;
        unheard.extend(curves.unheard);
        let same = curves.value.into_iter().filter(|record| record.head.began_at == found.head.began_at);
        let mut record = same.fold(found.clone(), Record::merge);
        if steps.step == 1 {
            // Each controller may have missed other seconds, so the merged curve can say more than any head.
            let totals = &mut record.head.totals;
            totals.sums.raise(Sums::of(&record.curve, record.head.began_at.epoch()));
            totals.extend(&record.curve, record.head.began_at.epoch());
        }
        Ok(Merged { value: Some((record, steps)), unheard: self.owning_up(unheard) })
    }

    pub(crate) fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.recorder.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The account waits while `work` runs.
    pub(crate) fn with_sources<T>(&self, work: impl FnOnce(&mut Recorder, Sources<'_>) -> T) -> T {
        let (plans, now, mut recorder) =
            (self.controller.plans_or_files(), self.controller.now(), self.recorder());
        work(&mut recorder, Sources { account: &self.controller.account(), plans: &plans, now })
    }

    /// A new database takes over what is sound in a file that was set aside, before any peer can find it empty.
    pub(crate) async fn open(&self, database: &ReopeningDatabase) {
        let opened = match database.load(|database| store::mending(database, store::is_new)).await {
            Ok(Some(true)) if let Some(damaged) = self.disk.peek_aside(store::NAME).await => {
                database.write(|database| salvage::take_over(database, Pages::new(damaged))).await
            }
            loaded => loaded.map(drop),
        };
        if let Err(error) = opened {
            tracing::error!(?error, "cannot open the record of attacks");
        }
    }

    /// `None` if the disk failed. The database is then opened again for its next use, or replaced if its pages are damaged.
    pub(crate) async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = oneshot::channel();
        let database = self.database.lock().await;
        let work = move |database: &_| store::mending(database, work).map(|value| drop(sender.send(value)));
        let outcome = database.write(work).await;
        if let Err(error) = outcome {
            tracing::warn!(?error, "cannot use the record of attacks");
            if error.is_damage() && database.set_aside(&error).await.is_ok() {
                self.has_lost.store(true, Ordering::Relaxed);
                self.is_full.store(false, Ordering::Relaxed);
                self.open(&database).await;
            }
        }
        let value = result.await.ok()?;
        self.has_lost.fetch_or(value.is_none(), Ordering::Relaxed);
        value
    }

    pub(crate) fn controllers(&self) -> Vec<NodeName> {
        let plans = self.controller.plans_or_files();
        plans.newest().with_role(Role::Controller).map(|member| member.name.clone()).collect()
    }

    pub(crate) fn peers(&self) -> Vec<NodeName> {
        self.controllers().into_iter().filter(|name| name != self.controller.name()).collect()
    }

    /// Returns what [`store::merge`] does.
    pub(crate) async fn save(&self, records: Vec<Record>) -> Option<Vec<(IpNet, RuleId)>> {
        if records.is_empty() {
            return Some(Vec::new());
        }
        let saved = match self.is_full.load(Ordering::Relaxed) {
            true => None,
            false => self.on_disk(|database| store::merge(database, records)).await,
        };
        self.unsaved.set(saved.is_none().into());
        saved
    }

    pub(crate) fn handle_peer(self: &Arc<Self>, peer: NodeName, bytes: &[u8]) {
        match postcard::from_bytes(bytes) {
            Ok(Exchange::Answer(id, answer)) => self.calls.handle_answer(&peer, id, answer),
            Ok(Exchange::Question(id, question)) => {
                let attacks = self.clone();
                tokio::spawn(async move {
                    let answer = tokio::time::timeout(PATIENCE, attacks.answer(question)).await;
                    attacks.send(&peer, &Exchange::Answer(id, answer.ok().flatten()))
                });
            }
            Ok(Exchange::Watched(id, times)) => self.watch_calls.handle_answer(&peer, id, times),
            Ok(Exchange::AskWatched(id)) => {
                let attacks = self.clone();
                tokio::spawn(async move {
                    attacks.send(&peer, &Exchange::Watched(id, attacks.own_watch().await))
                });
            }
            Ok(Exchange::Retention(id, theirs)) => self.retention_calls.handle_answer(&peer, id, theirs),
            Ok(Exchange::AskRetention(id)) => {
                let attacks = self.clone();
                tokio::spawn(async move {
                    let own = tokio::time::timeout(PATIENCE, attacks.on_disk(retention::read)).await;
                    attacks.send(&peer, &Exchange::Retention(id, own.ok().flatten()))
                });
            }
            Ok(Exchange::Page(id, page)) => self.page_calls.handle_answer(&peer, id, page),
            Ok(Exchange::AskPage(id, search)) => {
                let attacks = self.clone();
                tokio::spawn(async move {
                    let page = attacks.on_disk(move |database| Page::read(database, &search));
                    let page = tokio::time::timeout(PATIENCE, page).await;
                    attacks.send(&peer, &Exchange::Page(id, page.ok().flatten()))
                });
            }
            Ok(Exchange::CopiedBefore(id, times)) => self.copied_calls.handle_answer(&peer, id, times),
            Ok(Exchange::AskCopiedBefore(id)) => {
                let times = if self.has_caught_up() { self.copied_before().clone() } else { BTreeMap::new() };
                self.send(&peer, &Exchange::CopiedBefore(id, times));
            }
            Err(error) => tracing::warn!(%peer, %error, "unreadable message about attacks"),
        }
    }

    pub(crate) async fn page(&self, peer: &NodeName, search: Search) -> Option<Page> {
        let call = self
            .page_calls
            .call(peer, COPYING_PATIENCE, |id| self.send(peer, &Exchange::AskPage(id, search)));
        self.while_connected(peer, call).await?
    }

    pub(crate) async fn copies(&self, peer: &NodeName, parts: Vec<Part>) -> Option<Vec<Record>> {
        let ask = |id| self.send(peer, &Exchange::Question(id, Question::Copy(parts)));
        self.while_connected(peer, self.calls.call(peer, COPYING_PATIENCE, ask)).await?
    }

    async fn while_connected<T>(&self, peer: &NodeName, call: impl Future<Output = Option<T>>) -> Option<T> {
        let connection = || self.controller.roster().get(peer).map(|it| (it.up, it.since));
        let (mut call, first) = (std::pin::pin!(call), connection());
        loop {
            match tokio::time::timeout(PATIENCE / 8, &mut call).await {
                Ok(answer) => return answer,
                Err(_) if connection() != first => return None,
                Err(_) => {}
            }
        }
    }

    /// What a peer has for [`Self::copied_before`].
    pub(crate) async fn copied_before_at(&self, peer: &NodeName) -> Option<BTreeMap<NodeName, Time>> {
        self.copied_calls.call(peer, PATIENCE, |id| self.send(peer, &Exchange::AskCopiedBefore(id))).await
    }

    /// The times in which any controller is known to have been recording.
    pub(crate) async fn watched(&self) -> Merged<RangeSet<Epoch>> {
        let names = self.controllers();
        let ask = async |name: &NodeName| {
            if name == self.controller.name() {
                return self.own_watch().await;
            }
            self.watch_calls.call(name, PATIENCE, |id| self.send(name, &Exchange::AskWatched(id))).await?
        };
        let answers = join_all(names.iter().map(ask)).await;
        let unheard = names.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
        let unheard = unheard.map(|(name, _)| name.clone()).collect();
        Merged { value: answers.into_iter().flatten().flatten().collect(), unheard }
    }

    /// The greatest that a controller in reach has noted.
    pub(crate) async fn retention(&self) -> Retention {
        let ask = async |name: NodeName| {
            if name == *self.controller.name() {
                return self.on_disk(retention::read).await;
            }
            self.retention_calls
                .call(&name, PATIENCE, |id| self.send(&name, &Exchange::AskRetention(id)))
                .await?
        };
        join_all(self.controllers().into_iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .max()
            .unwrap_or_default()
    }

    async fn own_watch(&self) -> Option<RangeSet<Epoch>> {
        tokio::time::timeout(PATIENCE, self.on_disk(watch::read)).await.ok()?
    }

    /// The merged answers, newest first.
    async fn ask_each(
        &self,
        names: Vec<NodeName>,
        question: Question,
    ) -> Result<Merged<Vec<Record>>, Unanswered> {
        let answers = join_all(names.iter().map(|name| self.ask(name, question.clone()))).await;
        let (mut records, mut unheard) = (BTreeMap::<_, Record>::new(), Vec::new());
        for (name, answer) in names.iter().zip(answers) {
            unheard.extend(answer.is_none().then(|| name.clone()));
            for record in answer.into_iter().flatten() {
                let key = record.head.key();
                let merged = records.remove(&key).into_iter().fold(record, Record::merge);
                records.insert(key, merged);
            }
        }
        if unheard.len() == names.len() {
            return Err(Unanswered);
        }
        Ok(Merged { value: records.into_values().rev().collect(), unheard })
    }

    pub(crate) async fn ask(&self, name: &NodeName, question: Question) -> Option<Vec<Record>> {
        if name == self.controller.name() {
            return tokio::time::timeout(PATIENCE, self.answer(question)).await.ok()?;
        }
        self.calls.call(name, PATIENCE, |id| self.send(name, &Exchange::Question(id, question))).await?
    }

    fn unsaved(&self, id: &str) -> Option<Record> {
        self.with_sources(|recorder, sources| recorder.unsaved(id, sources))
    }

    async fn answer(&self, question: Question) -> Option<Vec<Record>> {
        match question {
            Question::Search(search) => {
                let found = self.on_disk(move |database| store::search(database, &search)).await?;
                let mut found = self.with_unsaved(found).await?;
                found
                    .iter_mut()
                    .flat_map(|record| &mut record.details)
                    .for_each(|details| details.edges.clear());
                Some(found)
            }
            Question::Get(id, steps) => {
                let unsaved = self.unsaved(&id);
                self.on_disk(move |database| store::get(database, &id, &steps, unsaved))
                    .await
                    .map(Vec::from_iter)
            }
            Question::Heads(search) => {
                let (heads, _) =
                    self.on_disk(move |database| store::heads(database, &search, usize::MAX)).await?;
                Some(
                    heads
                        .into_iter()
                        .map(|head| Record { head, details: None, curve: Default::default() })
                        .collect(),
                )
            }
            Question::Copy(parts) => {
                let unsaved = self.savable(&parts).await?;
                self.on_disk(move |database| {
                    let get = |((id, began_at, steps), unsaved): (&Part, _)| {
                        store::get_begun(database, id, *began_at, steps, unsaved)
                    };
                    parts.iter().zip(unsaved).map(get).filter_map(Result::transpose).collect()
                })
                .await
            }
        }
    }

    /// What this controller has yet to save of each part. Its disk may be replaced as soon as the copy has been made. `None` if
    /// some attack seems to go on, and no leader can confirm that.
    async fn savable(&self, parts: &[Part]) -> Option<Vec<Option<Record>>> {
        let asked_at = self.controller.now();
        let is_doubted = {
            let recorder = self.recorder();
            !recorder.is_current(asked_at) && parts.iter().any(|(id, ..)| recorder.goes_on(id))
        };
        if is_doubted {
            self.controller.read(|_, _| ()).await.ok()?;
            follow_ledger(self).await;
            self.recorder().handle_current(asked_at);
        }
        Some(parts.iter().map(|(id, ..)| self.with_sources(|it, sources| it.savable(id, sources))).collect())
    }

    async fn with_unsaved(&self, saved: Vec<Record>) -> Option<Vec<Record>> {
        let unsaved = Vec::from_iter(saved.iter().map(|record| self.unsaved(&record.head.id)));
        self.on_disk(move |database| {
            let freshen = |(saved, unsaved): (Record, Option<Record>)| {
                let (id, began_at) = (&saved.head.id, saved.head.began_at);
                let get =
                    |unsaved| store::get_begun(database, id, began_at, &Steps::default(), Some(unsaved));
                Ok(unsaved.map(get).transpose()?.flatten().unwrap_or(saved))
            };
            saved.into_iter().zip(unsaved).map(freshen).collect()
        })
        .await
    }

    fn send(&self, to: &str, exchange: &Exchange) -> bool {
        let bytes = postcard::to_stdvec(exchange).expect("an exchange has a postcard form");
        self.net.send_bulk(to, &Frame::new(&Message::Attacks(bytes.into())))
    }
}
