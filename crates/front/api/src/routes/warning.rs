//! An alert for trouble that is under every limit, as JSON.

use floodwall_model::{Time, Volume};
use floodwall_rules::{Concern, Rule};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, schema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A flood over a limit, which is not blocked.
    Flood,
    /// A link that is nearly full. Its `target` is its router's address.
    Link,
    /// A customer's minute that is far over its baseline. Its `target` is one of the customer's rows.
    Unusual,
    /// A row whose busiest seconds keep coming near a limit.
    NearLimit,
}

impl Kind {
    pub(super) fn of(rule: &Rule) -> Option<Self> {
        rule.is_alert().then(|| match rule.warning.as_ref().map(|it| &it.concern) {
            None => Self::Flood,
            Some(Concern::Link(_)) => Self::Link,
            Some(Concern::Unusual(_)) => Self::Unusual,
            Some(Concern::NearLimit(_)) => Self::NearLimit,
        })
    }

    pub(super) fn named(name: &str) -> Result<Self, Error> {
        let invalid = |error: serde::de::value::Error| Error::Invalid(format!("`kind`: {error}"));
        Self::deserialize(name.into_deserializer()).map_err(invalid)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    /// A link's key.
    pub link: Option<String>,
    /// A link's label, a customer's name, or a limit's, such as `host_bps`.
    pub name: String,
    /// When its first traffic passed.
    #[schema(value_type = i64)]
    pub since: Time,
    /// When the traffic was last measured, and a second of it.
    #[schema(value_type = i64)]
    pub at: Time,
    #[schema(value_type = schema::Volume)]
    pub traffic: Volume,
    /// `bps` or `pps`.
    pub unit: String,
    /// The rate that was judged, and the speed, the baseline or the limit that it was judged against.
    pub measured: u64,
    pub reference: u64,
}

impl From<&floodwall_rules::Warning> for Warning {
    fn from(warning: &floodwall_rules::Warning) -> Self {
        let floodwall_rules::Warning { concern, name, since, at, traffic, unit, measured, reference } =
            warning.clone();
        let link = if let Concern::Link(link) = concern { Some(link.to_string()) } else { None };
        Self { link, name, since, at, traffic, unit: unit.name().into(), measured, reference }
    }
}
