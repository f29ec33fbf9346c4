//! A record's head as 0.6.0 stored it.

use crate::v060::model::{ClassSet, Epoch, RuleId, Time, Volume};
use ipnet::IpNet;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    id: RuleId,
    target: IpNet,
    customer: String,
    began_at: Time,
    ended_at: Option<Time>,
    counts_from: Epoch,
    updated_at: Time,
    totals: Totals,
    is_abandoned: bool,
    gist: Gist,
}

#[derive(Serialize, Deserialize)]
struct Gist {
    incident: Option<RuleId>,
    is_alert: bool,
    is_outbound: bool,
    is_answered: bool,
    was_proved: bool,
    installed_at: Option<Time>,
    is_simulated: bool,
    flooded: ClassSet,
    vectors: ClassSet,
}

#[derive(Serialize, Deserialize)]
struct Totals {
    peak: Volume,
    peak_at_most: Volume,
    dropped: Volume,
    flood: Option<(Epoch, Epoch)>,
    reached: Option<Epoch>,
    may_begin_in: Option<Epoch>,
    may_last_to: Option<Epoch>,
    hidden: Volume,
    counted_together: ClassSet,
    was_uncounted: bool,
    lacks_drops: bool,
    lacks_its_end: bool,
    converted_volume: [Volume; 2],
    sums: Sums,
}

#[derive(Serialize, Deserialize)]
struct Sums {
    seen_before: Volume,
    seen_after: Volume,
    dropped: Volume,
    dropped_in_flood: Volume,
    doubt: Doubt,
    complete: RangeSet<Epoch>,
}

#[derive(Serialize, Deserialize)]
struct Doubt {
    most: Volume,
    fringe: Volume,
}
