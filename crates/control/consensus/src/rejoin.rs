//! Deciding when a member that has just started may take part in Raft.
//!
//! # The problem
//!
//! Raft is safe only if a member never forgets two things: its *ballot*, below which it has promised to
//! follow nobody, and the end of its *log*, below which it has promised to elect nobody. A wiped disk
//! forgets both, and an old copy of a disk looks from the inside like a plain restart. So every start is
//! treated alike: the member answers no Raft message until it has a **floor**, a [`Mark`] that covers every
//! promise of its former lives that anyone can still act on. It then raises its ballot to the floor's, and
//! neither campaigns with, nor votes for, a log that ends below the floor's. To the others it is then a
//! member that forgot nothing, or a stricter one, and Raft's own proof applies.
//!
//! # Three sources of a floor
//!
//! Every answer used was asked for after this process started, so after its last life ended.
//!
//! 1. **Every other controller.** A promise is made to a candidate or a leader, which stored the ballot or
//!    the entry before it asked. While that member can act on the promise, it reports a mark that covers
//!    it. A promise that has been acted on, in an election or a commit, is held by a majority, and so by
//!    another member that has not forgotten. The floor is the join of all their marks.
//! 2. **A serving leader,** which has just confirmed its ballot with a majority that leaves this member
//!    out. That majority meets every earlier one in some other member, so no higher ballot has won, and the
//!    leader's log has all that is committed. That leaves a campaign still under way, which with five
//!    members can hold a forgotten vote and lie wholly outside the leader's majority. So a candidate counts
//!    votes only for [`CAMPAIGN`], and a leader is asked only when twice that has passed since the start.
//! 3. **Witnesses.** No write counts as durable until its mark is held by most replicas of one shard, or by
//!    every other controller (`witness`). Most replicas of *every* shard, with enough controllers to make a
//!    majority, therefore include one that holds the latest mark. If the disk covers all that they hold, it
//!    is its own floor. Replicas hold marks in memory only, so they have no old copy to be fooled by: one
//!    that restarted says that it does not know, and is not counted, until it is given a current mark.
//!
//! The third is the best. A member must have its floor witnessed, and one that dies before its log has reached a floor
//! from the others passes for an old copy in its next life.
//!
//! # Eras
//!
//! A restore of the whole cluster abandons a history, whose disks may still turn up as backups. If the new history used
//! its terms again, Raft would take their entries for the same. So whenever all controllers start together, they begin a
//! new *era* of terms, named by the median of their clocks. A member that has had no part in the era of another's last entry drops its own
//! log and snapshot. That loses nothing, since a log with a later term holds all that was committed before.
//! It first waits until a majority has such a log, unless the others are too few to bring that about.
//!
//! # Assumptions
//!
//! Fewer than half of the controllers have forgotten something and not yet caught up, at any one time;
//! beyond that an entry may exist nowhere. Source 2 also needs the monotonic clocks of five members to run
//! within a factor of two of each other. True time at a restore is later than when the abandoned era began.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use floodwall_wire::consensus::{Ballot, Mark};
use serde::{Deserialize, Serialize};

use crate::Charter;

/// A candidate ignores votes that come later than this after it first asked for one.
pub(crate) const CAMPAIGN: Duration = Duration::from_secs(1);

/// A term's bits above these are its era.
const ERA_SHIFT: u32 = 20;

fn era(ballot: Ballot) -> u64 {
    ballot.term >> ERA_SHIFT
}

/// What a controller holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub(crate) charter: Charter,
    /// False if the disk is empty, and the charter is only what the controller's files propose.
    pub(crate) chartered: bool,
    pub(crate) is_admitted: bool,
    /// By a clock that may not have been compared with the others yet.
    pub(crate) now: Time,
    pub(crate) mark: Mark,
    /// The marks that it has witnessed for other controllers.
    pub(crate) noted: BTreeMap<NodeName, Mark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AdmissionSource {
    Everyone,
    Leader,
    Witnesses,
}

/// Leave to take part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Admission {
    pub(crate) source: AdmissionSource,
    pub(crate) floor: Mark,
    pub(crate) charter: Charter,
    /// The others have gone on in a later era, so this member's log may be of an abandoned history.
    pub(crate) drops_log: bool,
    /// What this member may have witnessed for the others, and forgotten.
    pub(crate) noted: BTreeMap<NodeName, Mark>,
}

/// The answers so far. The latest from each node counts.
pub(crate) struct Rejoin {
    me: NodeName,
    own: Account,
    accounts: BTreeMap<NodeName, Account>,
    leader: Option<NodeName>,
    testimonies: BTreeMap<NodeName, Mark>,
}

impl Rejoin {
    pub(crate) fn new(me: NodeName, own: Account) -> Self {
        Self { me, own, accounts: BTreeMap::new(), leader: None, testimonies: BTreeMap::new() }
    }

    /// `leads`: it confirmed its leadership for a request made at least twice [`CAMPAIGN`] after the start.
    pub(crate) fn handle_account(&mut self, from: NodeName, account: Account, leads: bool) {
        self.leader = leads.then(|| from.clone());
        self.accounts.insert(from, account);
    }

    pub(crate) fn handle_testimony(&mut self, from: NodeName, mark: Mark) {
        self.testimonies.insert(from, mark);
    }

    /// The cluster's charter if any controller has one, and else the one that this member's files propose.
    pub(crate) fn charter(&self) -> &Charter {
        let mut accounts = [&self.own].into_iter().chain(self.accounts.values());
        &accounts.find(|account| account.chartered).unwrap_or(&self.own).charter
    }

    /// The controllers that have not answered, or have answered for some other cluster.
    pub(crate) fn unheard(&self) -> Vec<NodeName> {
        self.charter().others(&self.me).filter(|other| self.account(other).is_none()).cloned().collect()
    }

    pub(crate) fn poll_admission(&self, now: Time) -> Option<Admission> {
        let source = if self.forgot_nothing() {
            AdmissionSource::Witnesses
        } else if self.unheard().is_empty() {
            AdmissionSource::Everyone
        } else {
            self.account(self.leader.as_ref()?).map(|_| AdmissionSource::Leader)?
        };
        // After a restore the witnesses hold marks of an abandoned history. A later ballot covers them.
        let ballots = self.testimonies.values().map(|mark| mark.ballot);
        let mut floor = Mark { ballot: ballots.fold(self.own.mark.ballot, Ord::max), ..self.own.mark };
        let mut noted = self.own.noted.clone();
        for (_, account) in self.heard().filter(|_| source != AdmissionSource::Witnesses) {
            floor = floor.join(account.mark);
            for (other, mark) in account.noted.iter().filter(|(other, _)| **other != self.me) {
                noted.entry(other.clone()).and_modify(|held| *held = held.join(*mark)).or_insert(*mark);
            }
        }
        let drops_log = era(floor.log.ballot) > era(self.own.mark.ballot);
        if drops_log && self.leader.is_none() && self.is_era_unsettled(era(floor.log.ballot)) {
            return None;
        }
        if source == AdmissionSource::Everyone && self.heard().all(|(_, account)| !account.is_admitted) {
            let mut clocks = Vec::from_iter(self.heard().map(|(_, account)| account.now).chain([now]));
            clocks.sort();
            let second = clocks[clocks.len() / 2].epoch().clamp(0, u32::MAX.into()) as u64;
            let term = second.max(era(floor.ballot) + 1) << ERA_SHIFT;
            // A candidate that is shown a later ballot in its own name goes on with its old campaign, and can never lead.
            floor.ballot = Ballot { term, candidate: self.charter().id_of(&self.me).unwrap_or_default() };
        }
        Some(Admission { source, floor, charter: self.charter().clone(), drops_log, noted })
    }

    /// Whether this member has entries and a majority has none, as after a restore from one backup.
    pub(crate) fn finds_most_empty(&self) -> bool {
        let empty = self.heard().filter(|(_, account)| account.mark.log.index == 0);
        self.own.mark.log.index > 0 && empty.count() > self.charter().voters.len() / 2
    }

    /// Whether a majority has joined this era, and no majority has an entry of it yet. Those that have joined never wait
    /// here, so they can settle it by themselves.
    fn is_era_unsettled(&self, latest: u64) -> bool {
        let most_have = |ballot: fn(Mark) -> Ballot| {
            let have = self.heard().filter(|(_, account)| era(ballot(account.mark)) >= latest);
            have.count() > self.charter().voters.len() / 2
        };
        most_have(|mark| mark.ballot) && !most_have(|mark| mark.log.ballot)
    }

    fn forgot_nothing(&self) -> bool {
        let charter = self.charter();
        let noted = self.heard().filter_map(|(_, account)| account.noted.get(&self.me));
        self.own.chartered
            && charter.majorities(|witness| self.testimonies.contains_key(witness)).all(|most| most)
            && self.heard().filter(|(_, account)| account.chartered).count() >= charter.voters.len() / 2
            && noted.chain(self.testimonies.values()).all(|mark| self.own.mark.covers(*mark))
    }

    fn heard(&self) -> impl Iterator<Item = (&NodeName, &Account)> {
        self.charter().others(&self.me).filter_map(|other| Some((other, self.account(other)?)))
    }

    /// At the first start all files must propose the same charter. Later, an empty disk's proposal is moot.
    fn account(&self, from: &NodeName) -> Option<&Account> {
        let founded = self.own.chartered || self.accounts.values().any(|account| account.chartered);
        let agrees = |account: &&Account| account.charter == *self.charter() || founded && !account.chartered;
        self.accounts.get(from).filter(agrees)
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::consensus::Position;

    use super::*;

    fn charter() -> Charter {
        let names = |names: [&str; 3]| names.map(NodeName::from).to_vec();
        Charter {
            voters: names(["a", "b", "c"]),
            panels: vec![names(["p", "q", "r"]), names(["x", "y", "z"])],
        }
    }

    fn mark(term: u64, index: u64) -> Mark {
        let ballot = |term| Ballot { term, candidate: 0 };
        Mark { ballot: ballot(term), log: Position { ballot: ballot(1), index } }
    }

    fn account(mark: Mark) -> Account {
        Account {
            charter: charter(),
            chartered: true,
            is_admitted: true,
            now: Time(0),
            mark,
            noted: BTreeMap::new(),
        }
    }

    fn wiped() -> Account {
        Account { chartered: false, ..account(Mark::default()) }
    }

    /// Member `a`, which has heard from `b` and from the witnesses named, but not from `c`.
    fn beside_dead_c(own: Account, witnesses: &[&str], held: Mark) -> Rejoin {
        let mut rejoin = Rejoin::new("a".into(), own);
        rejoin.handle_account("b".into(), account(mark(1, 3)), false);
        witnesses.iter().for_each(|witness| rejoin.handle_testimony((*witness).into(), held));
        rejoin
    }

    const ENOUGH: &[&str] = &["p", "q", "y", "z"];

    #[test]
    fn intact_disk_is_admitted_by_most_replicas_of_every_shard() {
        let admission =
            beside_dead_c(account(mark(1, 9)), ENOUGH, mark(1, 9)).poll_admission(Time(0)).unwrap();
        assert_eq!((admission.source, admission.floor), (AdmissionSource::Witnesses, mark(1, 9)));
    }

    #[test]
    fn intact_disk_waits_while_one_shard_cannot_testify() {
        let rejoin = beside_dead_c(account(mark(1, 9)), &["p", "q", "r", "x"], mark(1, 9));
        assert_eq!(rejoin.poll_admission(Time(0)), None);
    }

    #[test]
    fn disk_that_forgot_an_entry_or_only_a_vote_or_everything_waits() {
        for own in [account(mark(2, 8)), account(mark(1, 9)), wiped()] {
            assert_eq!(beside_dead_c(own, ENOUGH, mark(2, 9)).poll_admission(Time(0)), None);
        }
    }

    #[test]
    fn disk_waits_if_a_controller_witnessed_more_than_the_replicas_did() {
        let mut rejoin = beside_dead_c(account(mark(1, 9)), ENOUGH, mark(1, 9));
        let noted = BTreeMap::from([("a".into(), mark(1, 10))]);
        rejoin.handle_account("b".into(), Account { noted, ..account(mark(1, 3)) }, false);
        assert_eq!(rejoin.poll_admission(Time(0)), None);
    }

    #[test]
    fn the_ballot_that_begins_an_era_names_no_other_member() {
        let starting = |mark: Mark| Account {
            is_admitted: false,
            ..account(Mark { ballot: Ballot { candidate: 2, ..mark.ballot }, ..mark })
        };
        let mut rejoin = Rejoin::new("b".into(), starting(mark(1, 1)));
        ["a", "c"]
            .into_iter()
            .for_each(|other| rejoin.handle_account(other.into(), starting(mark(1, 9)), false));
        let Ballot { term, candidate } = rejoin.poll_admission(Time(0)).unwrap().floor.ballot;
        assert_eq!((term, candidate), (1 << ERA_SHIFT, 1));
    }

    #[test]
    fn floor_from_everyone_has_the_highest_ballot_and_the_longest_log() {
        let mut rejoin = beside_dead_c(wiped(), &[], Mark::default());
        rejoin.handle_account("c".into(), account(mark(5, 2)), false);
        let admission = rejoin.poll_admission(Time(0)).unwrap();
        assert_eq!((admission.source, admission.floor), (AdmissionSource::Everyone, mark(5, 3)));
    }

    #[test]
    fn first_start_waits_until_all_files_name_the_same_members() {
        let mut rejoin = Rejoin::new("a".into(), wiped());
        rejoin.handle_account("b".into(), wiped(), false);
        let other = Charter { panels: Vec::new(), ..charter() };
        rejoin.handle_account("c".into(), Account { charter: other, ..wiped() }, false);
        assert_eq!(rejoin.poll_admission(Time(0)), None);
        rejoin.handle_account("c".into(), wiped(), false);
        assert_eq!(rejoin.poll_admission(Time(0)).unwrap().charter, charter());
    }
}
