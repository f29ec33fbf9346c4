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
//! In an upgrade the replicas restart too. The member's last life, which ran in the same process, is then its one witness.
//!
//! The third is the best. A member must have its floor witnessed, and one that dies before its log has reached a floor
//! from the others passes for an old copy in its next life.
//!
//! # Assumptions
//!
//! Fewer than half of the controllers have forgotten something and not yet caught up, at any one time;
//! beyond that an entry may exist nowhere. Going on regardless is a [restore](crate::descent), which an operator must
//! declare. So where most members are empty they wait for that, unless their witnesses show that the log which is left has
//! all that they had. Source 2 also needs the monotonic clocks of five members to run within a factor of two of each other.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{Lineage, NodeName};
use floodwall_wire::consensus::{Mark, Position};
use serde::{Deserialize, Serialize};

use crate::descent::Backup;
use crate::{Charter, Trouble};

/// A candidate ignores votes that come later than this after it first asked for one.
pub(crate) const CAMPAIGN: Duration = Duration::from_secs(3);

/// Of three members, a majority that leaves one out is all the others, so no campaign lies outside it. The wait is then only
/// for the better sources of a floor.
pub(crate) fn wait_before_asking_a_leader(charter: &Charter) -> Duration {
    if charter.voters.len() > 3 { 2 * CAMPAIGN } else { Duration::from_secs(2) }
}

/// What a controller holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub(crate) charter: Charter,
    /// False if the disk is empty, and the charter is only what the controller's files propose.
    pub(crate) chartered: bool,
    pub(crate) backup: Option<Box<Backup>>,
    /// The lineages that it knows to have been left behind.
    pub(crate) earlier: Vec<Lineage>,
    /// It has taken a backup over, and nothing has been added to that since.
    pub(crate) is_founding: bool,
    /// Where its log ended in its former lives, at the latest, if its witnesses can tell.
    pub(crate) once_had: Option<Position>,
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
    /// This member's backup becomes the lineage's log.
    pub(crate) is_heir: bool,
    pub(crate) earlier: Vec<Lineage>,
    /// What this member may have witnessed for the others, and forgotten.
    pub(crate) noted: BTreeMap<NodeName, Mark>,
}

/// The answers so far. The latest from each node counts.
pub(crate) struct Rejoin {
    me: NodeName,
    restored_from: Option<NodeName>,
    own: Account,
    accounts: BTreeMap<NodeName, Account>,
    leader: Option<NodeName>,
    testimonies: BTreeMap<NodeName, Mark>,
    /// What the program before this one in the same process said of its promises, once it could make no more.
    pub(crate) promised: Option<Mark>,
}

impl Rejoin {
    pub(crate) fn new(me: NodeName, restored_from: Option<NodeName>, own: Account) -> Self {
        Self {
            me,
            restored_from,
            own,
            accounts: BTreeMap::new(),
            leader: None,
            testimonies: BTreeMap::new(),
            promised: None,
        }
    }

    /// `leads`: it confirmed its leadership for a request made [long enough](wait_before_asking_a_leader) after the start.
    pub(crate) fn handle_account(&mut self, from: NodeName, account: Account, leads: bool) {
        self.leader = leads.then(|| from.clone());
        self.accounts.insert(from, account);
        self.own.once_had = self.once_had();
    }

    pub(crate) fn handle_testimony(&mut self, from: NodeName, mark: Mark) {
        self.testimonies.insert(from, mark);
        self.own.once_had = self.once_had();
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

    pub(crate) fn poll_admission(&self) -> Option<Admission> {
        let source = if self.forgot_nothing() {
            AdmissionSource::Witnesses
        } else if self.unheard().is_empty() {
            AdmissionSource::Everyone
        } else {
            self.account(self.leader.as_ref()?).map(|_| AdmissionSource::Leader)?
        };
        let ballots = self.testimonies.values().map(|mark| mark.ballot);
        let mut floor = Mark { ballot: ballots.fold(self.own.mark.ballot, Ord::max), ..self.own.mark };
        let mut noted = self.own.noted.clone();
        for (_, account) in self.heard().filter(|_| source != AdmissionSource::Witnesses) {
            floor = floor.join(account.mark);
            for (other, mark) in account.noted.iter().filter(|(other, _)| **other != self.me) {
                noted.entry(other.clone()).and_modify(|held| *held = held.join(*mark)).or_insert(*mark);
            }
        }
        let accounts = self.heard().map(|(_, account)| account).chain([&self.own]);
        let mut earlier = Vec::from_iter(accounts.flat_map(|account| &account.earlier).copied());
        earlier.sort_by_key(|lineage| lineage.0);
        earlier.dedup();
        let admission =
            Admission { earlier, source, floor, charter: self.charter().clone(), is_heir: false, noted };
        match self.heir() {
            _ if self.obstacle().is_some() => None,
            Some((heir, Account { backup: Some(backup), .. })) if *heir == self.me => Some(Admission {
                floor: floor.join(backup.mark),
                charter: backup.charter.clone(),
                is_heir: true,
                ..admission
            }),
            Some(_) => None,
            None => Some(admission),
        }
    }

    /// What only an operator can mend.
    pub(crate) fn obstacle(&self) -> Option<Trouble> {
        if let Some((_, heir)) = self.heir() {
            let rivals = self.latest_backups().windows(2).any(|pair| pair[0].1.lineage != pair[1].1.lineage);
            if rivals && self.restored_from.is_none() {
                return Some(Trouble::RivalBackups);
            }
            return heir.backup.is_none().then_some(Trouble::NoBackup);
        }
        let longest =
            self.everyone()?.map(|(_, account)| account).max_by_key(|it| (it.mark.log, it.is_founding))?;
        let may_have_had_more = |account: &Account| match account.once_had {
            Some(end) => end.index > 0 && end > longest.mark.log,
            None => longest.mark.log.index > 0 && !longest.is_founding,
        };
        let lost = self.everyone()?.filter(|(_, account)| !account.chartered && may_have_had_more(account));
        (lost.count() > self.charter().voters.len() / 2).then_some(Trouble::Undeclared)
    }

    /// Where this member's log once ended, at the latest, if enough witnesses have said.
    pub(crate) fn once_had(&self) -> Option<Position> {
        let is_known =
            self.charter().majorities(|witness| self.testimonies.contains_key(witness)).all(|most| most);
        let noted = self.heard().filter_map(|(_, account)| account.noted.get(&self.me));
        noted.chain(self.testimonies.values()).map(|mark| mark.log).max().filter(|_| is_known)
    }

    /// While no member has an entry of this lineage, the one whose backup is to found it.
    fn heir(&self) -> Option<(&NodeName, &Account)> {
        if self.everyone()?.any(|(_, account)| account.mark.log.index > 0) {
            return None;
        }
        let heir = match &self.restored_from {
            Some(named) => named,
            None => self.latest_backups().into_iter().max_by_key(|(name, it)| (it.mark.log, *name))?.0,
        };
        self.everyone()?.find(|(name, _)| *name == heir)
    }

    /// Those of the lineages that no other is known to have followed.
    fn latest_backups(&self) -> Vec<(&NodeName, &Backup)> {
        let all = || {
            self.everyone().into_iter().flatten().filter_map(|(name, it)| Some((name, it.backup.as_deref()?)))
        };
        all().filter(|(_, backup)| all().all(|(_, other)| !other.earlier.contains(&backup.lineage))).collect()
    }

    fn everyone(&self) -> Option<impl Iterator<Item = (&NodeName, &Account)>> {
        self.unheard().is_empty().then(|| self.heard().chain([(&self.me, &self.own)]))
    }

    fn forgot_nothing(&self) -> bool {
        if self.own.chartered && self.promised.is_some_and(|mark| self.own.mark.covers(mark)) {
            return true;
        }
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
    use floodwall_wire::consensus::Ballot;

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
            backup: None,
            earlier: Vec::new(),
            is_founding: false,
            once_had: None,
            mark,
            noted: BTreeMap::new(),
        }
    }

    fn wiped() -> Account {
        Account { chartered: false, ..account(Mark::default()) }
    }

    /// Member `a`, which has heard from `b` and from the witnesses named, but not from `c`.
    fn beside_dead_c(own: Account, witnesses: &[&str], held: Mark) -> Rejoin {
        let mut rejoin = Rejoin::new("a".into(), None, own);
        rejoin.handle_account("b".into(), account(mark(1, 3)), false);
        witnesses.iter().for_each(|witness| rejoin.handle_testimony((*witness).into(), held));
        rejoin
    }

    const ENOUGH: &[&str] = &["p", "q", "y", "z"];

    #[test]
    fn intact_disk_is_admitted_by_most_replicas_of_every_shard() {
        let admission = beside_dead_c(account(mark(1, 9)), ENOUGH, mark(1, 9)).poll_admission().unwrap();
        assert_eq!((admission.source, admission.floor), (AdmissionSource::Witnesses, mark(1, 9)));
    }

    #[test]
    fn after_an_upgrade_a_disk_needs_no_other_witness_if_it_has_all_that_was_promised() {
        for (own, is_admitted) in
            [(account(mark(2, 9)), true), (account(mark(2, 8)), false), (wiped(), false)]
        {
            let rejoin = Rejoin { promised: Some(mark(2, 9)), ..beside_dead_c(own, &[], Mark::default()) };
            assert_eq!(rejoin.poll_admission().is_some(), is_admitted);
        }
    }

    #[test]
    fn intact_disk_waits_while_one_shard_cannot_testify() {
        let rejoin = beside_dead_c(account(mark(1, 9)), &["p", "q", "r", "x"], mark(1, 9));
        assert_eq!(rejoin.poll_admission(), None);
    }

    #[test]
    fn disk_that_forgot_an_entry_or_only_a_vote_or_everything_waits() {
        for own in [account(mark(2, 8)), account(mark(1, 9)), wiped()] {
            assert_eq!(beside_dead_c(own, ENOUGH, mark(2, 9)).poll_admission(), None);
        }
    }

    #[test]
    fn disk_waits_if_a_controller_witnessed_more_than_the_replicas_did() {
        let mut rejoin = beside_dead_c(account(mark(1, 9)), ENOUGH, mark(1, 9));
        let noted = BTreeMap::from([("a".into(), mark(1, 10))]);
        rejoin.handle_account("b".into(), Account { noted, ..account(mark(1, 3)) }, false);
        assert_eq!(rejoin.poll_admission(), None);
    }

    #[test]
    fn floor_from_everyone_has_the_highest_ballot_and_the_longest_log() {
        let mut rejoin = beside_dead_c(wiped(), &[], Mark::default());
        rejoin.handle_account("c".into(), account(mark(5, 2)), false);
        let admission = rejoin.poll_admission().unwrap();
        assert_eq!((admission.source, admission.floor), (AdmissionSource::Everyone, mark(5, 3)));
    }

    #[test]
    fn first_start_waits_until_all_files_name_the_same_members() {
        let mut rejoin = Rejoin::new("a".into(), None, wiped());
        rejoin.handle_account("b".into(), wiped(), false);
        let other = Charter { panels: Vec::new(), ..charter() };
        rejoin.handle_account("c".into(), Account { charter: other, ..wiped() }, false);
        assert_eq!(rejoin.poll_admission(), None);
        rejoin.handle_account("c".into(), wiped(), false);
        assert_eq!(rejoin.poll_admission().unwrap().charter, charter());
    }
}
