//! Works out the calls that bring a hook into step with the ledger.
//!
//! Some receivers keep a list of what happened, and the ledger notes how far each has got. Others keep a state that cannot
//! be read back: a script's bans, or a pager's incidents. For those the ledger notes each call before it is made and when it
//! has ended, and a call is due wherever that record differs from what the rules want. A failover, a long outage or a
//! restore can then leave nothing behind that the record knows of.
//!
//! A call whose end nobody saw may still take effect after the opposite one. So that one is repeated, at doubling
//! intervals, for as long as a call is waited for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use floodwall_model::{Mitigation, Time};
use floodwall_rules::{Event, EventKind, Ledger, Rule, Strays, Subject, Told};
use indexmap::IndexSet;

use crate::INSTALLED_WITHIN_MS;
use crate::bans::Bans;
use crate::queue::{Queue, Severity};

/// A script's calls run one after another, unless one has waited this long. Then all that are due begin.
const PROMPT_MS: i64 = 1000;
const MOST_RUNNING: usize = 256;
/// A call that has run this long holds up no other, and is taken to have no further effect.
const LONGEST_MS: i64 = 600_000;
const FIRST_REPEAT_MS: i64 = 5000;
/// A rule that has come and gone is still banned only if it began this lately.
const RECENT_MS: i64 = 10_000;
/// The most events that are read from the ledger at a time.
const READ_AHEAD: usize = 1000;
/// This bit is flipped in the digest of a page which said that no edge has its rule.
const UNCARRIED: u64 = 1 << 8;
/// An incident's digest is its gravity, and a bit for each of the gravest harms of which its page has told.
const GRAVITY: u64 = 0xff;
const HARMS: [u64; 3] = [1 << 9, 1 << 10, 1 << 11];

/// What a receiver keeps.
pub(crate) enum Style {
    /// Every event, in order, and up to so many in one call.
    Events(usize),
    /// A page for each incident, and for each rule that is in none. Those in force go ahead of those that came and went unheard.
    Incidents,
    /// The same for incidents, and every event of the rules that are in none. Up to so many calls make one message.
    Chat(usize),
    Bans(Bans),
}

/// What the rules want of a receiver for one subject.
pub(crate) enum Wish {
    On(Arc<Rule>),
    Off,
    /// It stays on if it is, until some other call has ended.
    Wait,
}

#[derive(Debug)]
pub(crate) enum Call {
    Events(Vec<Event>),
    Sync(Gap),
    Switch(Switch),
}

/// The events up to `through` cannot be told, so the receiver is told what is in force.
#[derive(Debug)]
pub(crate) struct Gap {
    pub(crate) through: u64,
    /// Otherwise the hook was too far behind.
    pub(crate) is_restore: bool,
    pub(crate) at: Time,
    pub(crate) open: Vec<Arc<Rule>>,
}

#[derive(Debug)]
pub(crate) struct Switch {
    pub(crate) subject: Subject,
    /// The rule to switch it on for. `None` switches it off.
    pub(crate) rule: Option<Arc<Rule>>,
    /// A digest of what it says, if it switches on.
    print: Option<u64>,
    /// Set when it is put into words, if those say that no edge has its rule.
    pub(crate) says_uncarried: AtomicBool,
    /// What the ledger must have before the call is made.
    pub(crate) record: Told,
}

/// Call [`Self::poll_calls`], and then for each call [`Self::handle_begun`], [`Self::handle_done`] unless it
/// fails, and [`Self::handle_settled`].
pub(crate) struct Reconciler {
    hook: String,
    style: Style,
    /// The last event that needs no more of this hook.
    place: u64,
    /// Some of those after it.
    ahead: VecDeque<Event>,
    lost: u64,
    /// The ledger's last event and its count of doubts when the subjects were last listed.
    followed: Option<(u64, u64)>,
    /// The subjects that may have come to need a call since the last poll, the earliest first.
    come_up: IndexSet<Subject>,
    /// Those for which a call was due when they last came up.
    queue: Queue,
    /// The subjects that may come to need one without an event.
    watched: BTreeSet<Subject>,
    /// Rules that the receiver has yet to hear of, even if they have ended.
    unheard: BTreeMap<Subject, Arc<Rule>>,
    /// The calls that this process has begun, until the ledger has their ends.
    running: BTreeMap<Subject, Told>,
    is_telling: bool,
    /// For each page that has rules which no edge carries, one of them, and since when that has been so.
    uncarried: BTreeMap<Subject, (Arc<Rule>, Time)>,
    /// The latest rule or alert with each harm in an incident.
    harmful: BTreeMap<Subject, BTreeMap<u64, Arc<Rule>>>,
}

impl Reconciler {
    pub(crate) fn new(hook: &str, style: Style) -> Self {
        let (place, ahead, lost, followed, come_up, queue, watched, unheard, running, is_telling) =
            Default::default();
        Self {
            hook: hook.into(),
            style,
            place,
            ahead,
            lost,
            followed,
            come_up,
            queue,
            watched,
            unheard,
            running,
            is_telling,
            uncarried: BTreeMap::new(),
            harmful: BTreeMap::new(),
        }
    }

    pub(crate) fn place(&self) -> u64 {
        self.place
    }

    pub(crate) fn queue(&self) -> &Queue {
        &self.queue
    }

    /// How many more events it has passed over, since the ledger no longer had them.
    pub(crate) fn poll_lost(&mut self) -> u64 {
        std::mem::take(&mut self.lost)
    }

    /// Names the rules in force for which a script that bans cannot be called.
    pub(crate) fn passed_over(&self, ledger: &Ledger) -> Option<String> {
        let Style::Bans(bans) = &self.style else { return None };
        let mut targets = bans.passed_over(ledger);
        let (first, others) = (targets.next()?, if targets.next().is_some() { " and others" } else { "" });
        Some(format!("it cannot ban {first}{others} as a whole, and no real edge blocks that"))
    }

    pub(crate) fn pages(&self) -> bool {
        matches!(self.style, Style::Incidents | Style::Chat(_))
    }

    /// Takes all the rules that no edge carries now. The ledger does not know of that, and has no event for it.
    pub(crate) fn handle_uncarried(&mut self, rules: Vec<Arc<Rule>>, now: Time) {
        let before = std::mem::take(&mut self.uncarried);
        for rule in rules {
            let subject = Subject::page(&rule);
            match before.get(&subject).filter(|(known, _)| known.id() == rule.id()) {
                _ if self.takes_event_of(&rule) => {}
                Some((_, since)) => _ = self.uncarried.insert(subject, (rule, *since)),
                None => _ = self.uncarried.entry(subject).or_insert((rule, now)),
            }
        }
        self.watched.extend(self.uncarried.keys().cloned());
    }

    /// A rule of a page's that no edge carries, though the edges have had their time.
    fn overdue<'a>(&self, subject: &Subject, ledger: &'a Ledger, now: Time) -> Option<&'a Arc<Rule>> {
        let (rule, _) =
            self.uncarried.get(subject).filter(|(_, since)| now.ms_since(*since) >= INSTALLED_WITHIN_MS)?;
        ledger.standing(rule.target(), rule.id())
    }

    /// The calls to make now, in order. They are returned again until they have begun.
    pub(crate) fn poll_calls(&mut self, ledger: &Ledger, now: Time) -> Vec<Call> {
        self.place = self.place.max(ledger.progress().of(&self.hook));
        match self.style {
            Style::Events(most) => return Vec::from_iter(self.next_events(most, ledger, now)),
            Style::Incidents => {
                self.follow(ledger, now);
                self.find_unheard_incident(ledger);
            }
            Style::Chat(_) if self.is_telling || !self.running.is_empty() => return Vec::new(),
            Style::Chat(most) => {
                self.follow(ledger, now);
                self.find_unheard_incident(ledger);
                self.triage(ledger, now);
                // An incident that is going on waits for no warning and no operator's rule.
                let is_pressing = self.queue.get(0).is_some_and(|it| self.queue.severity_of(it).is_some());
                let pages = if is_pressing { self.next_switches(ledger, now) } else { Vec::new() };
                if !pages.is_empty() {
                    return pages;
                } else if let Some(call) = self.next_events(most, ledger, now) {
                    return vec![call];
                }
            }
            Style::Bans(_) => {
                self.follow(ledger, now);
                self.unheard.retain(|_, rule| now.ms_since(rule.acknowledged_at) < RECENT_MS);
                self.place = ledger.last_event();
            }
        }
        self.triage(ledger, now);
        self.next_switches(ledger, now)
    }

    /// Keeps back the events from the first end of a rule in some version or later. They are read from the ledger again.
    pub(crate) fn hold_back(&mut self, calls: &mut Vec<Call>, from: u64) {
        let is_undated = |rule: &Rule| {
            !rule.is_alert()
                && rule.ending.as_ref().is_some_and(|it| it.version >= from)
                && self.takes_event_of(rule)
        };
        let Some(first) = self.ahead.iter().position(|event| is_undated(&event.rule)) else { return };
        let sequence = self.ahead[first].sequence;
        self.ahead.truncate(first);
        calls.retain_mut(|call| {
            let Call::Events(events) = call else { return true };
            events.retain(|event| event.sequence < sequence);
            !events.is_empty()
        });
    }

    pub(crate) fn handle_begun(&mut self, call: &Call) {
        match call {
            Call::Switch(Switch { subject, record, .. }) => {
                self.unheard.remove(subject);
                self.queue.remove(subject);
                self.running.insert(subject.clone(), *record);
            }
            _ => self.is_telling = true,
        }
    }

    /// The receiver has taken a call, or rejected it for good. Returns what the ledger should now have, if anything.
    pub(crate) fn handle_done(&mut self, call: &Call) -> Option<Told> {
        match call {
            Call::Events(events) => {
                self.place = events.iter().map(|it| it.sequence).fold(self.place, u64::max)
            }
            Call::Sync(gap) => self.skip_to(gap.through, gap.is_restore),
            Call::Switch(Switch { print, record, says_uncarried, .. }) => {
                let flipped = if says_uncarried.load(Ordering::Relaxed) { UNCARRIED } else { 0 };
                let heard = print.map(|print| print ^ flipped).or(record.heard);
                return Some(Told { has_ended: true, heard, ..*record });
            }
        }
        None
    }

    /// A call has failed, or the ledger has all that it should have of it.
    pub(crate) fn handle_settled(&mut self, call: &Call) {
        match call {
            Call::Switch(switch) if self.running.get(&switch.subject) == Some(&switch.record) => {
                self.running.remove(&switch.subject);
                self.come_up.insert(switch.subject.clone());
            }
            _ => self.is_telling = false,
        }
    }

    /// Another leader may change the record.
    pub(crate) fn handle_deposed(&mut self) {
        self.followed = None;
        self.queue = Queue::default();
        self.ahead.clear();
        self.unheard.clear();
    }

    fn next_events(&mut self, most: usize, ledger: &Ledger, now: Time) -> Option<Call> {
        if self.is_telling {
            return None;
        }
        if let Some((through, is_restore)) = self.read_ahead(ledger) {
            let open = ledger.all_standing().cloned().collect();
            return Some(Call::Sync(Gap { through, is_restore, at: now, open }));
        }
        let unbroken = self
            .ahead
            .iter()
            .zip(self.place + 1..)
            .take_while(|(event, next)| event.sequence == *next && self.takes_event_of(&event.rule));
        let events = Vec::from_iter(unbroken.take(most).map(|(event, _)| event.clone()));
        (!events.is_empty()).then_some(Call::Events(events))
    }

    fn takes_event_of(&self, rule: &Rule) -> bool {
        matches!((&self.style, &rule.incident), (Style::Events(_), _) | (Style::Chat(_), None))
    }

    /// If a gap comes before the next event, returns its end and whether a restore made it.
    fn read_ahead(&mut self, ledger: &Ledger) -> Option<(u64, bool)> {
        while self.ahead.pop_front_if(|event| event.sequence <= self.place).is_some() {}
        if self.ahead.is_empty() {
            self.ahead.extend(ledger.events_after(self.place).take(READ_AHEAD));
        }
        let through = self.ahead.front().map_or(ledger.last_event(), |next| next.sequence - 1);
        let is_restore = self.place >= ledger.last_dropped_event();
        (through > self.place)
            .then_some((if is_restore { through } else { ledger.last_dropped_event() }, is_restore))
    }

    fn skip_to(&mut self, through: u64, is_restore: bool) {
        self.lost += if is_restore { 0 } else { through.saturating_sub(self.place) };
        self.place = self.place.max(through);
    }

    /// Goes on to the next end of a rule or alert that never had its page, or to the next event that must be told.
    fn find_unheard_incident(&mut self, ledger: &Ledger) {
        self.unheard.clear();
        for _ in 0..READ_AHEAD {
            if let Some((through, is_restore)) = self.read_ahead(ledger) {
                if matches!(self.style, Style::Chat(_)) {
                    return;
                }
                self.skip_to(through, is_restore);
            }
            let Some(Event { sequence, kind, rule, .. }) = self.ahead.front().cloned() else { return };
            if self.takes_event_of(&rule) {
                return;
            }
            // A rule that an operator has taken over can end long after its incident's page was resolved.
            let (subject, has_outlived) =
                (Subject::page(&rule), rule.incident.is_some() && rule.ordered_in() > Some(0));
            if kind == EventKind::End
                && !has_outlived
                && self.told(&subject, ledger).is_none_or(|told| told.heard.is_none())
            {
                self.unheard.insert(subject.clone(), rule);
                self.come_up.insert(subject);
                return;
            }
            self.place = sequence;
        }
    }

    /// Lists the subjects that the ledger's changes bear on. Only a new leader goes through them all.
    fn follow(&mut self, ledger: &Ledger, now: Time) {
        let doubts = ledger.hooks().doubts;
        let followed = self.followed.replace((ledger.last_event(), doubts));
        let read = followed.filter(|(read, known)| *known == doubts && ledger.has_recent_events_after(*read));
        let events = Vec::from_iter(ledger.recent_events_after(read.map_or(self.place, |(read, _)| read)));
        let (mut subjects, mut rules) = (Vec::new(), Vec::new());
        if read.is_none() {
            subjects
                .extend(ledger.hooks().told.get(&self.hook).into_iter().flat_map(BTreeMap::keys).cloned());
            rules.extend(ledger.all_standing());
            rules.sort_by_key(|rule| rule.first_version);
        }
        rules.extend(events.iter().map(|event| &event.rule));
        if let Style::Bans(bans) = &mut self.style {
            subjects.extend(rules.into_iter().map(|rule| Subject::Target(rule.target())));
            subjects.extend(bans.follow(ledger, read.map(|_| &events[..])).into_iter().map(Subject::Target));
            let begun =
                events.iter().filter(|event| event.kind == EventKind::Start && bans.bans(&event.rule));
            self.unheard
                .extend(begun.map(|event| (Subject::Target(event.rule.target()), event.rule.clone())));
        } else {
            for rule in rules.iter().filter(|rule| rule.incident.is_some() && harm(rule) != 0) {
                self.harmful.entry(Subject::page(rule)).or_default().insert(harm(rule), Arc::clone(rule));
            }
            subjects.extend(
                rules.into_iter().filter(|rule| !self.takes_event_of(rule)).map(|rule| Subject::page(rule)),
            );
        }
        let given_up = self.running.extract_if(.., |_, call| now.ms_since(call.called_at) >= LONGEST_MS);
        subjects.extend(given_up.map(|(subject, _)| subject).chain(std::mem::take(&mut self.watched)));
        self.come_up.extend(subjects);
    }

    /// Gives each subject that has come up its place in the queue, if a call is due for it.
    fn triage(&mut self, ledger: &Ledger, now: Time) {
        for subject in std::mem::take(&mut self.come_up) {
            match self.switch(&subject, ledger, now) {
                Some(switch) => self.queue.put(subject, self.severity(&switch, ledger, now), now),
                None => _ = self.queue.remove(&subject),
            }
        }
    }

    /// A script's bans have none, and so keep their order.
    fn severity(
        &self,
        Switch { subject, rule, .. }: &Switch,
        ledger: &Ledger,
        now: Time,
    ) -> Option<Severity> {
        let rule = rule.as_ref().filter(|rule| self.pages() && rule.ending.is_none())?;
        Some(Severity::of(rule, self.overdue(subject, ledger, now).is_some()))
    }

    fn next_switches(&mut self, ledger: &Ledger, now: Time) -> Vec<Call> {
        let is_slow = self.running.values().any(|call| now.ms_since(call.called_at) >= PROMPT_MS);
        let most = match self.style {
            Style::Bans(_) if is_slow || self.queue.longest_wait_ms(now) >= PROMPT_MS => MOST_RUNNING,
            Style::Chat(most) => most,
            _ => 1,
        };
        let mut calls = Vec::new();
        while calls.len() + self.running.len() < most
            && let Some(subject) = self.queue.get(calls.len()).cloned()
        {
            match self.switch(&subject, ledger, now) {
                // It has become milder since it was queued.
                Some(switch) if self.severity(&switch, ledger, now) < self.queue.severity_of(&subject) => {
                    self.queue.put(subject, self.severity(&switch, ledger, now), now);
                }
                Some(switch) => calls.push(Call::Switch(switch)),
                None => _ = self.queue.remove(&subject),
            }
        }
        calls
    }

    /// The call that is due for a subject, if one is.
    fn switch(&mut self, subject: &Subject, ledger: &Ledger, now: Time) -> Option<Switch> {
        if self.running.contains_key(subject) {
            return None;
        }
        let last = self.told(subject, ledger);
        let (was_on, heard) = last.map_or((false, None), |last| (last.is_on, last.heard));
        let is_incident = !matches!(subject, Subject::Target(_));
        let is_news =
            |rule: &Rule| last.is_none_or(|last| !last.is_on && last.called_at <= rule.acknowledged_at);
        let unheard = self.unheard.get(subject).filter(|rule| is_incident || is_news(rule)).cloned();
        let mut rule = match self.wish(subject, ledger) {
            Wish::On(rule) => Some(rule),
            Wish::Wait if was_on && (heard.is_some() || !is_incident || unheard.is_none()) => {
                self.watched.insert(subject.clone());
                return None;
            }
            Wish::Wait | Wish::Off => unheard,
        };
        let is_on = rule.is_some();
        let mut harms_told = heard.filter(|_| was_on).unwrap_or(0) & (HARMS[0] | HARMS[1] | HARMS[2]);
        // A page must not go on saying that a flood is not blocked, or it would also stand for the next that really is not.
        let is_outdated = harms_told & HARMS[0] != 0
            && matches!(subject, Subject::Incident(id) if ledger.is_all_filtered(id));
        harms_told &= if is_outdated { !HARMS[0] } else { harms_told };
        let mut untold = self.untold_harm(subject, harms_told, ledger).filter(|_| is_on);
        let is_early = |it: &Rule| it.ending.is_none() && it.is_forerunner(now);
        self.watched.extend(untold.take_if(|it| is_early(it)).map(|_| subject.clone()));
        rule = untold.or(rule);
        if rule.as_deref().is_some_and(is_early) {
            self.watched.insert(subject.clone());
            return None;
        }
        let like = |is_on| if is_on { Strays::Ons } else { Strays::Offs };
        let unseen = last.filter(|last| !last.has_ended).map(|last| (like(last.is_on), last.called_at));
        let stray = (unseen.into_iter().chain(last.and_then(|last| last.stray)))
            .reduce(|new, old| (if new.0 == old.0 { new.0 } else { Strays::Both }, new.1.max(old.1)))
            // A chat keeps no state that a late call could spoil.
            .filter(|_| !matches!(self.style, Style::Chat(_)));
        let is_repeat_due = last.zip(stray).is_some_and(|(last, (strays, since))| {
            if strays == like(is_on) {
                // The record is kept for a later call's sake, and only a call's end takes it from the ledger.
                return !is_on && now.ms_since(since) >= LONGEST_MS;
            }
            now.ms_since(last.called_at) >= last.called_at.ms_since(since).max(FIRST_REPEAT_MS)
        });
        self.watched.extend(stray.map(|_| subject.clone()));
        // An incident is told again only as it gets graver, however many attacks it has.
        let print = rule.as_deref().map(|rule| match subject {
            Subject::Incident(id) => {
                ledger.gravity_of(id).map_or(0, |it| it as u64) | harms_told | harm(rule)
            }
            _ => print(rule),
        });
        let (is_news, has_heard_uncarried) = match (subject, print.zip(heard)) {
            (_, None) => (true, false),
            (Subject::Incident(_), Some((print, heard))) => {
                let is_graver = print & GRAVITY > heard & GRAVITY || print & !GRAVITY & !heard != 0;
                (is_graver || is_outdated, heard & UNCARRIED != 0)
            }
            (_, Some((print, heard))) => ((print ^ heard) & !UNCARRIED != 0, print != heard),
        };
        let overdue = self.overdue(subject, ledger, now).filter(|_| is_on && was_on && !is_news);
        let has_changed = is_incident && is_on && (is_news || (overdue.is_some() && !has_heard_uncarried));
        rule = overdue.cloned().or(rule);
        let record = Told {
            is_on,
            called_at: now,
            has_ended: false,
            packets: rule.as_ref().map(|it| it.measured().packets).or(last.map(|it| it.packets)).unwrap_or(0),
            stray: stray.filter(|(_, since)| now.ms_since(*since) < LONGEST_MS),
            heard,
            kept_through: if is_incident { ledger.last_event() } else { 0 },
        };
        let is_due = is_on != was_on || has_changed || unseen.is_some() || is_repeat_due;
        is_due.then(|| Switch { subject: subject.clone(), rule, print, says_uncarried: false.into(), record })
    }

    fn untold_harm(&mut self, subject: &Subject, told: u64, ledger: &Ledger) -> Option<Arc<Rule>> {
        // An outbound flood must not take the page from one that is not blocked.
        let told = if told & HARMS[0] == 0 { told } else { told | HARMS[2] };
        let mut untold = self.harmful.get(subject)?.iter().filter(|(bit, _)| told & **bit == 0);
        let found =
            untold.find_map(|(bit, it)| ledger.standing(it.target(), it.id()).filter(|it| harm(it) == *bit));
        if found.is_none() {
            self.harmful.remove(subject);
        }
        found.cloned()
    }

    fn wish(&self, subject: &Subject, ledger: &Ledger) -> Wish {
        match (subject, &self.style) {
            (Subject::Target(target), Style::Bans(bans)) => {
                let is_banned = |cover| {
                    self.told(&Subject::Target(cover), ledger).is_some_and(|it| it.is_on && it.has_ended)
                };
                bans.wish(*target, is_banned, ledger)
            }
            (Subject::Incident(id), Style::Incidents | Style::Chat(_))
                if ledger.incident(id).is_some_and(|it| it.is_paged) =>
            {
                ledger.gravest_in(id).cloned().map_or(Wish::Wait, Wish::On)
            }
            (Subject::Lone(target, id, _), Style::Incidents) => {
                ledger.standing(*target, id).cloned().map_or(Wish::Off, Wish::On)
            }
            _ => Wish::Off,
        }
    }

    /// A hook that has changed its format has no use for the record of its former one. And a call that is only presumed, and
    /// so has no time, was never made for a target that the script does not take.
    fn told(&self, subject: &Subject, ledger: &Ledger) -> Option<Told> {
        let is_own = |told: &Told| match (subject, &self.style) {
            (Subject::Target(target), Style::Bans(bans)) => {
                bans.takes(*target) || told.called_at != Time::default()
            }
            (subject, style) => matches!(
                (subject, style),
                (Subject::Lone(..), Style::Incidents)
                    | (Subject::Incident(_), Style::Incidents | Style::Chat(_))
            ),
        };
        ledger.hooks().told.get(&self.hook)?.get(subject).copied().filter(is_own)
    }
}

/// The bit for a flood that is not blocked, for a blackhole or for an outbound flood, or else zero.
fn harm(rule: &Rule) -> u64 {
    match rule.is_alert() {
        _ if rule.ending.is_some() || rule.is_lifted() => 0,
        true if rule.is_outbound() => HARMS[2],
        true if rule.dropped_by().is_none() => HARMS[0],
        false if rule.filter.step() == Mitigation::Blackhole => HARMS[1],
        _ => 0,
    }
}

/// Changes with what a page says of its rule.
fn print(rule: &Rule) -> u64 {
    let said = postcard::to_stdvec(&(&rule.filter, &rule.origin, &rule.customer, rule.is_lifted()));
    xxhash_rust::xxh3::xxh3_64_with_seed(
        &said.expect("a rule has a postcard form"),
        rule.dropped_by().is_some().into(),
    )
}

#[cfg(test)]
mod tests;
