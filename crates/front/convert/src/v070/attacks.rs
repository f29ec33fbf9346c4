//! A controller's records of attacks.

use std::collections::BTreeMap;

use ipnet::IpNet;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::v070::model::{ClassSet, Epoch, RuleId, Time, Volume};
use crate::v070::rules::LaterFlood;

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) id: RuleId,
    pub(crate) target: IpNet,
    pub(crate) customer: String,
    pub(crate) began_at: Time,
    pub(crate) ended_at: Option<Time>,
    #[serde(default)]
    pub(crate) postponed_ms: i64,
    #[serde(default)]
    pub(crate) gave_way: bool,
    pub(crate) counts_from: Epoch,
    pub(crate) updated_at: Time,
    pub(crate) totals: Totals,
    pub(crate) is_abandoned: bool,
    pub(crate) gist: Gist,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gist {
    pub(crate) incident: Option<RuleId>,
    pub(crate) is_alert: bool,
    pub(crate) is_outbound: bool,
    pub(crate) is_answered: bool,
    pub(crate) was_proved: bool,
    pub(crate) installed_at: Option<Time>,
    pub(crate) is_simulated: bool,
    pub(crate) flooded: ClassSet,
    pub(crate) vectors: ClassSet,
    #[serde(default)]
    pub(crate) later_flood: Option<LaterFlood>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(crate) peak: Volume,
    pub(crate) peak_at_most: Volume,
    pub(crate) dropped: Volume,
    pub(crate) flood: Option<(Epoch, Epoch)>,
    pub(crate) reached: Option<Epoch>,
    pub(crate) may_begin_in: Option<Epoch>,
    pub(crate) may_last_to: Option<Epoch>,
    pub(crate) hidden: Volume,
    pub(crate) counted_together: ClassSet,
    pub(crate) was_uncounted: bool,
    pub(crate) lacks_drops: bool,
    pub(crate) lacks_its_end: bool,
    pub(crate) converted_volume: [Volume; 2],
    pub(crate) sums: Sums,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sums {
    pub(crate) seen_before: Volume,
    pub(crate) seen_after: Volume,
    pub(crate) dropped: Volume,
    pub(crate) dropped_in_flood: Volume,
    #[serde(default)]
    pub(crate) dropped_before: Volume,
    pub(crate) doubt: Doubt,
    pub(crate) complete: RangeSet<Epoch>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub(crate) most: Volume,
    pub(crate) fringe: Volume,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub(crate) least: Volume,
    pub(crate) most: Option<Volume>,
}

/// The default is a second of which nothing is known.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CurveSecond {
    pub(crate) seen: Bounds,
    pub(crate) dropping: Bounds,
    pub(crate) offered: Bounds,
    pub(crate) dropped: Volume,
    pub(crate) early: Volume,
    pub(crate) hidden: Option<Volume>,
    pub(crate) is_flood: bool,
    pub(crate) is_reached: bool,
    pub(crate) is_before_flood: bool,
    pub(crate) is_after_flood: bool,
    pub(crate) may_be_flood: bool,
}

pub(crate) type Curve = BTreeMap<Epoch, CurveSecond>;
