//! Between a controller and its witnesses. The controllers' own packets are opaque here.

use serde::{Deserialize, Serialize};

/// A Raft term and the controller that campaigned in it. Ballots are totally ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub candidate: u64,
}

/// A log entry's identity, in the order by which Raft compares logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub ballot: Ballot,
    pub index: u64,
}

/// All that a controller must not forget: the highest ballot that it has accepted, and where its log ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub ballot: Ballot,
    pub log: Position,
}

impl Mark {
    /// The least mark that covers both.
    pub fn join(self, other: Self) -> Self {
        Self { ballot: self.ballot.max(other.ballot), log: self.log.max(other.log) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }
}

/// A controller gives a witness its mark, or with `None` only asks what the witness holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub id: u64,
    pub mark: Option<Mark>,
}

/// The join of the marks that the asker has given since the witness started, if it gave any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub id: u64,
    pub mark: Option<Mark>,
}
