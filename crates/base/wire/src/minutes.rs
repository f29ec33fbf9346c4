//! Between the replicas of a shard: agreeing on each minute's bytes, and repairing lost ones.

use bytes::Bytes;
use floodwall_model::Epoch;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::routing::Routing;

/// Drawn at random each time a replica starts.
pub type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exchange {
    /// A step towards agreement on the minute that starts at this epoch.
    Agree(Epoch, Step),
    /// Two replicas have synced these bytes, so the minute is this for good.
    Saved {
        start: Epoch,
        value: Bytes,
        superseded: bool,
    },
    Inventory(Inventory),
    /// Goes with each inventory.
    Greeting(Greeting),
    /// Asks for a `Saved`.
    Fetch(Epoch),
    /// The sender's digest of some minutes, among which it may hold another version than the receiver.
    Compare(RangeSet<Epoch>, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    pub life: Life,
    /// The sender's monotonic clock.
    pub at: i64,
    pub pledge: Option<Pledge>,
    /// The sender hears the third replica, and gives up the pledges that name an earlier moment.
    pub releases: bool,
}

/// The sender has given the third replica no say in any minute `from` this one on, and will not for some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The receiver's life, and the moment of its last greeting, from which those seconds count.
    pub to: Life,
    pub at: i64,
    pub from: Epoch,
}

/// Orders the attempts to save one minute. No two attempts share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub proposer: Life,
}

/// The bytes that a replica has synced for a minute that may not be saved yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    pub value: Bytes,
}

/// A replica's own rendering of a minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub merit: Merit,
    pub routing: Routing,
    pub value: Bytes,
}

/// How much of a minute a candidate holds. The greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Merit {
    pub complete: bool,
    pub packets: u64,
    pub records: u64,
    pub complete_seconds: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Prepare(Ballot),
    Promise(Promise),
    /// The sender has promised a higher ballot, or still has open windows in the minute.
    Refuse {
        ballot: Ballot,
        promised: Ballot,
    },
    /// Valid only for the life of the receiver that made the promise.
    Accept {
        life: Life,
        vote: Vote,
    },
    /// The sender has synced its vote. Every replica is told.
    Accepted(Ballot),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub ballot: Ballot,
    pub life: Life,
    /// The sender has run since before the minute ended, so it cannot have forgotten a vote on it.
    pub remembers: bool,
    /// A sibling that has restarted, and can have forgotten nothing that the sender does not know.
    pub vouches_for: Option<Life>,
    pub vote: Option<Vote>,
    pub candidate: Option<Candidate>,
}

/// What a replica has on its disk. Each minute is the range of its sixty epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub saved: RangeSet<Epoch>,
    /// Of its versions of those.
    pub digest: u64,
    pub superseded: RangeSet<Epoch>,
    /// Minutes for which it has a vote or a candidate, and that it does not know to be saved.
    pub unsaved: RangeSet<Epoch>,
    /// It will propose no minute before this one. `None` until it knows.
    pub open_from: Option<Epoch>,
    /// Its disk has yet to be filled from both siblings.
    pub is_new: bool,
    pub retention: Retention,
}

/// The most days that a plan has asked minutes to be kept for, `since` an operator last shortened that. The greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retention {
    pub since: Epoch,
    pub days: u32,
}
