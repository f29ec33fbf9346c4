//! The records of attacks. Release 0.4.0 stored them without a checksum.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::v060::model::{Class, Epoch, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) id: String,
    pub(crate) target: IpNet,
    pub(crate) customer: String,
    pub(crate) began_at: Time,
    pub(crate) ended_at: Option<Time>,
    pub(crate) updated_at: Time,
    pub(crate) peak: Volume,
    pub(crate) seen: Volume,
    pub(crate) dropped: Volume,
    pub(crate) flood: Option<(Epoch, Epoch)>,
    pub(crate) complete: Vec<Range<Epoch>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Details {
    pub(crate) story: String,
    pub(crate) vectors: BTreeMap<Class, Volume>,
    pub(crate) edges: BTreeMap<String, AtEdge>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AtEdge {
    dropped: Volume,
    peak: Volume,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Figure {
    pub(crate) volume: Option<Volume>,
    pub(crate) is_complete: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Second {
    pub(crate) seen: Figure,
    pub(crate) dropped: Figure,
    pub(crate) is_flood: bool,
}

pub(crate) type Minute = BTreeMap<Epoch, Second>;
