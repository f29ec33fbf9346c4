//! How three replicas agree on the bytes of one minute, although any of them may forget.
//!
//! Replicas can hold different versions of a minute, and once one is called saved it must never change. That
//! is single-decree Paxos, but for one thing: Paxos trusts an acceptor's disk, and a replica cannot tell its
//! own disk from an empty one or an old copy. If A and B have saved X, and B returns wiped while A is cut off,
//! plain Paxos lets B and C save Y.
//!
//! So a replica vouches for its memory only if it has run since before the minute ended, when no vote could
//! have been cast yet. The first phase needs two promises that vouch, or all three: with at most one disk
//! lost, either set holds a replica that still knows of X. Promises are not written down at all. Instead an
//! `Accept` names the life of the process that promised, and a later life ignores it. A sibling may
//! vouch for a replica that has only just restarted: see [`crate::pledges`].
//!
//! A promise that does not vouch counts only if the proposer knew of that life before it asked. Otherwise the
//! other promises could be older than the restart, and miss a ballot that the earlier life had promised.
//!
//! Rounds start from true time in milliseconds. Counting from one, replicas that had all restarted could agree
//! in a low round, and a disk restored afterwards could bring back a lone vote from a higher one.
//!
//! If no promise carries a vote, the proposer is free to choose, and takes the most complete candidate. A replica proposes only
//! once its own is complete or ripe, so the one that is chosen has at least as much.
//!
//! Slow disks may stretch any step without limit, so no timer ever undoes one. A proposer asks again under the same
//! ballot, its rivals wait while it does, and two votes under one ballot choose the minute whenever they are heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, NodeName, Time};
use floodwall_wire::minutes::{Ballot, Candidate, Life, Merit, Promise, Step, Vote};

const REPLICAS: usize = 3;
const MAJORITY: usize = 2;
/// Replicas take turns in the order of their names, so that they seldom compete.
const TURN: Duration = Duration::from_millis(1500);
/// A partial minute waits this long for what it lacks, since it cannot be mended once it is saved.
const PARTIAL_WAIT: Duration = Duration::from_secs(4);
/// How long a proposer that has enough promises waits for the last, which may bring a better candidate.
const STRAGGLER_WAIT: Duration = Duration::from_secs(1);
/// How long a proposer waits before it asks again. A refused one tries again after a `TURN`.
const ATTEMPT: Duration = Duration::from_secs(3);
/// The longest that a replica yields to one ballot of a rival, which may reach too few.
const MOST_YIELDING: Duration = Duration::from_secs(30);
/// The most ballots whose votes are counted.
const MOST_TALLIES: usize = 4;

/// This replica, as far as one minute is concerned.
pub(crate) struct Voter {
    pub(crate) life: Life,
    /// Its place among the replicas, from zero.
    pub(crate) turn: u32,
    /// It has run since before the minute ended, and has lost no record of it since.
    pub(crate) remembers: bool,
    pub(crate) vouches_for: Option<Life>,
    /// It still waits for windows of the minute, and so may yet have the best candidate.
    pub(crate) unsettled: bool,
    /// Its candidate has all that the collectors in reach can add.
    pub(crate) is_ripe: bool,
}

#[derive(Debug)]
pub(crate) enum Action {
    /// To every replica, this one included.
    Broadcast(Step),
    Send(NodeName, Step),
    /// Sync this vote, and only then tell every replica that it is accepted.
    Sync(Vote),
    /// Two replicas have synced these bytes.
    Chosen(Bytes),
}

struct Attempt {
    ballot: Ballot,
    asked_at: Instant,
    promises: BTreeMap<NodeName, Promise>,
}

/// What is known of the votes under one ballot.
#[derive(Default)]
struct Tally {
    value: Option<Bytes>,
    voters: BTreeSet<NodeName>,
}

#[derive(Default)]
pub(crate) struct Agreement {
    promised: Ballot,
    vote: Option<Vote>,
    candidate: Option<Candidate>,
    /// The merit of the candidate that is on disk.
    pub(crate) stored: Option<Merit>,
    /// Its own, while that is in its first phase.
    attempt: Option<Attempt>,
    tallies: BTreeMap<Ballot, Tally>,
    promised_at: Option<Instant>,
    /// When it first had something to propose.
    waiting_since: Option<Instant>,
    /// The restarted replicas that were known before the present attempt began.
    known_lives: BTreeSet<Life>,
    highest_round: u64,
    next_attempt: Option<Instant>,
}

impl Agreement {
    /// Takes up a vote found on disk.
    pub(crate) fn resume(vote: Vote) -> Self {
        Self { promised: vote.ballot, vote: Some(vote), ..Self::default() }
    }

    pub(crate) fn candidate(&self) -> Option<&Candidate> {
        self.candidate.as_ref()
    }

    pub(crate) fn has_voted(&self) -> bool {
        self.vote.is_some()
    }

    fn has_complete_candidate(&self) -> bool {
        self.candidate.as_ref().is_some_and(|candidate| candidate.merit.complete)
    }

    /// The bytes most likely to be saved.
    pub(crate) fn likeliest(&self) -> Option<&Bytes> {
        self.vote
            .as_ref()
            .map(|vote| &vote.value)
            .or(self.candidate.as_ref().map(|candidate| &candidate.value))
    }

    pub(crate) fn offer(&mut self, candidate: Candidate) {
        if self
            .candidate
            .as_ref()
            .is_none_or(|held| held.merit <= candidate.merit || held.routing != candidate.routing)
        {
            self.candidate = Some(candidate);
        }
    }

    /// Takes its own candidate back.
    pub(crate) fn withdraw(&mut self) {
        (self.candidate, self.attempt, self.waiting_since, self.next_attempt) = (None, None, None, None);
    }

    pub(crate) fn waiting_since(&self) -> Option<Instant> {
        self.waiting_since
    }

    /// Starts an attempt when one is due, and moves it on when it has waited long enough.
    pub(crate) fn poll(&mut self, me: &Voter, now: Instant, time: Time) -> Vec<Action> {
        let wait = TURN * me.turn + if self.has_complete_candidate() { Duration::ZERO } else { PARTIAL_WAIT };
        if self.candidate.is_some() && !(me.is_ripe || self.has_complete_candidate() || self.has_voted()) {
            self.waiting_since.get_or_insert(now);
            let due = self.next_attempt.unwrap_or(now + wait).max(now + TURN * me.turn);
            (self.attempt, self.next_attempt) = (None, Some(due));
            return Vec::new();
        }
        let actions = self.propose(now);
        if !actions.is_empty() || self.likeliest().is_none() {
            return actions;
        }
        self.waiting_since.get_or_insert(now);
        if now < *self.next_attempt.get_or_insert(now + wait) {
            return Vec::new();
        }
        let attempt = self.attempt.get_or_insert_with(|| {
            self.highest_round = self.highest_round.max(self.promised.round).max(time.0.unsigned_abs()) + 1;
            let ballot = Ballot { round: self.highest_round, proposer: me.life };
            Attempt { ballot, asked_at: now, promises: BTreeMap::new() }
        });
        attempt.asked_at = now;
        self.next_attempt = Some(now + ATTEMPT);
        vec![Action::Broadcast(Step::Prepare(attempt.ballot))]
    }

    pub(crate) fn handle(&mut self, from: &NodeName, step: Step, me: &Voter, now: Instant) -> Vec<Action> {
        if let Step::Promise(Promise { remembers: false, life, .. }) = step
            && life != me.life
            && self.known_lives.insert(life)
            && self.attempt.is_some()
        {
            (self.attempt, self.next_attempt) = (None, Some(now));
        }
        let complete = self.has_complete_candidate();
        match (step, &mut self.attempt) {
            (Step::Prepare(ballot), _) => vec![Action::Send(from.clone(), self.promise(ballot, me, now))],
            (Step::Accept { life, vote }, _) => {
                let mut actions = self.tally(vote.ballot, |tally| tally.value = Some(vote.value.clone()));
                if life == me.life && vote.ballot == self.promised && actions.is_empty() {
                    self.vote = Some(vote.clone());
                    self.next_attempt = self.next_attempt.max(Some(now + ATTEMPT + TURN * me.turn));
                    actions.push(Action::Sync(vote));
                }
                actions
            }
            (Step::Promise(promise), Some(Attempt { ballot, promises, .. })) if promise.ballot == *ballot => {
                promises.insert(from.clone(), promise);
                self.propose(now)
            }
            // A replica that still waits for windows has nothing better to offer than a complete minute.
            (Step::Refuse { ballot, promised }, _) if complete && promised <= ballot => Vec::new(),
            (Step::Refuse { ballot: refused, promised }, Some(Attempt { ballot, .. }))
                if refused == *ballot =>
            {
                self.highest_round = self.highest_round.max(promised.round);
                self.attempt = None;
                self.next_attempt = Some(now + TURN * (1 + me.turn));
                Vec::new()
            }
            (Step::Accepted(ballot), _) => self.tally(ballot, |tally| _ = tally.voters.insert(from.clone())),
            _ => Vec::new(),
        }
    }

    fn tally(&mut self, ballot: Ballot, news: impl FnOnce(&mut Tally)) -> Vec<Action> {
        let tally = self.tallies.entry(ballot).or_default();
        news(tally);
        let chosen = tally.value.clone().filter(|_| tally.voters.len() >= MAJORITY);
        if self.tallies.len() > MOST_TALLIES {
            self.tallies.pop_first();
        }
        Vec::from_iter(chosen.map(Action::Chosen))
    }

    fn promise(&mut self, ballot: Ballot, me: &Voter, now: Instant) -> Step {
        if ballot < self.promised || (me.unsettled && self.likeliest().is_none()) {
            return Step::Refuse { ballot, promised: self.promised };
        }
        if std::mem::replace(&mut self.promised, ballot) != ballot {
            self.promised_at = Some(now);
        }
        if ballot.proposer != me.life && self.promised_at.is_some_and(|at| now - at < MOST_YIELDING) {
            self.attempt = None;
            self.next_attempt = Some(now + ATTEMPT + TURN * (1 + me.turn));
        }
        Step::Promise(Promise {
            ballot,
            life: me.life,
            remembers: me.remembers,
            vouches_for: me.vouches_for,
            vote: self.vote.clone(),
            candidate: self.candidate.clone(),
        })
    }

    /// Moves to the second phase, if the promises so far allow it.
    fn propose(&mut self, now: Instant) -> Vec<Action> {
        let Some(Attempt { ballot, asked_at, promises }) = &self.attempt else { return Vec::new() };
        let is_vouched = |life| promises.values().any(|by| by.remembers && by.vouches_for == Some(life));
        let vouching =
            promises.values().filter(|promise| promise.remembers || is_vouched(promise.life)).count();
        if promises.len() < REPLICAS && (vouching < MAJORITY || now - *asked_at < STRAGGLER_WAIT) {
            return Vec::new();
        }
        let votes = promises.values().filter_map(|promise| promise.vote.as_ref());
        let candidates = promises.values().filter_map(|promise| promise.candidate.as_ref());
        let voted = votes.max_by_key(|vote| vote.ballot).map(|vote| &vote.value);
        // A replica that has missed a plan may have more, but the controllers could not add it to other shards'.
        let is_current =
            |one: &Candidate| !one.routing.is_outdated_among(candidates.clone().map(|each| &each.routing));
        let best = candidates.clone().max_by_key(|one| (is_current(one), one.merit)).map(|best| &best.value);
        let Some(value) = voted.or(best) else { return Vec::new() };
        let vote = Vote { ballot: *ballot, value: value.clone() };
        let accept = |(name, promise): (&NodeName, &Promise)| {
            Action::Send(name.clone(), Step::Accept { life: promise.life, vote: vote.clone() })
        };
        let actions = promises.iter().map(accept).collect();
        (self.attempt, self.next_attempt) = (None, Some(now + ATTEMPT));
        actions
    }
}

#[cfg(test)]
mod tests;
