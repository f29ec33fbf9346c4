//! An operator's request for a block.

use std::num::NonZeroU32;

use floodwall_model::{
    Action, Class, ClassSet, Communities, Community, JsonMatch, Match, Mitigation, Privilege, Protocol,
};
use floodwall_rules::{Block, MOST_ORDERS, Measure, Refusal};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use super::network;
use crate::Error;

/// With none of `matches`, `protocols` and `signatures`, it matches everything.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRule {
    /// An address or a network inside one row of the customer file.
    pub target: String,
    /// Each is an object as in a rule's `matches`, or a text such as `udp src-port 53 length 1024-1535`. They drop, unless
    /// they or the request have a rate limit.
    #[schema(value_type = Option<Vec<crate::schema::MatchOrText>>)]
    pub matches: Option<Vec<Value>>,
    /// Protocols to match whole. By default the row's action applies to them.
    #[schema(value_type = Option<Vec<String>>)]
    pub protocols: Option<Vec<Protocol>>,
    /// Parts of protocols to match likewise, such as `syn` or `ntp`.
    #[schema(value_type = Option<Vec<String>>)]
    pub signatures: Option<Vec<Class>>,
    /// Let this much through at each edge.
    pub rate_limit_bps: Option<u64>,
    /// Drop, whatever the row's action.
    #[serde(default)]
    pub drop: bool,
    /// `divert` or `blackhole` takes the whole target, and needs the row's consent or an admin's token.
    #[serde(default)]
    #[schema(value_type = String)]
    pub mitigation: Mitigation,
    /// BGP communities for its routes, such as `64500:666`, beside the edge's and the row's. They need an admin's token.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub communities: Vec<Community>,
    /// End what is asked for here after so many seconds.
    #[schema(value_type = Option<u32>)]
    pub expires_in_s: Option<NonZeroU32>,
    /// On whose behalf. The token's own name is always recorded too.
    pub by: Option<String>,
    #[serde(alias = "reason")]
    pub comment: Option<String>,
    /// Take the place of what operators have asked for on the target, even if that unblocks some traffic.
    #[serde(default)]
    pub replace: bool,
    /// The `revision` of a review. The request is refused if what that showed has changed. That of the target's rule, or 0
    /// if it had none, checks only that the rule has not ended and that no operator has changed it.
    pub revision: Option<u64>,
}

impl NewRule {
    /// The command for it, so far signed by nobody.
    pub(super) fn block(&self, privilege: Privilege) -> Result<Block, Error> {
        // They can send a route to other networks.
        if !self.communities.is_empty() && privilege != Privilege::Admin {
            return Err(Error::Forbidden("communities need the role admin".into()));
        }
        Ok(Block {
            communities: Communities::new(self.communities.iter().copied()).map_err(Error::Invalid)?,
            target: network(&self.target)?,
            measures: self.measures(privilege)?,
            lasts_seconds: self.expires_in_s.map(NonZeroU32::get),
            revision: self.revision,
            by: String::new(),
            comment: String::new(),
        })
    }

    /// Every order and every review passes here, so no longer list reaches the log, a replica or a collector.
    pub(super) fn measures(&self, privilege: Privilege) -> Result<Vec<Measure>, Error> {
        if self.matches.as_ref().is_some_and(|all| all.len() > MOST_ORDERS) {
            return Err(Error::Refused(Refusal::TooManyMatches.to_string()));
        }
        self.read_measures(privilege).map_err(Error::Invalid)
    }

    fn read_measures(&self, privilege: Privilege) -> Result<Vec<Measure>, String> {
        let action = match (self.rate_limit_bps, self.drop) {
            (Some(_), true) => return Err("a block drops or has a rate limit, not both".into()),
            (Some(bps), false) => Some(Action::rate_limit(bps).map_err(|why| why.to_string())?),
            (None, drop) => drop.then_some(Action::Drop),
        };
        let is_for_all = self.matches.is_none() && self.protocols.is_none() && self.signatures.is_none();
        match self.mitigation {
            Mitigation::Filter => {}
            step if is_for_all && action.is_none() => {
                return Ok(vec![Measure::Step { step, is_forced: privilege == Privilege::Admin }]);
            }
            step => {
                return Err(format!("`{step}` takes the whole target, and so has no matches and no action"));
            }
        }
        let whole = self.protocols.iter().flatten().map(|protocol| protocol.plain());
        let classes = whole.chain(self.signatures.iter().flatten().copied()).collect();
        let coarse = Measure::for_classes(if is_for_all { ClassSet::ALL } else { classes }, action).map(Ok);
        let fine = self.matches.iter().flatten().map(|value| {
            let Match { selector, action: own } =
                read(value).map_err(|why| format!("the match {value}: {why}"))?;
            let action = if own == Action::Drop { action.unwrap_or(own) } else { own };
            Ok(Measure::Match { selector, action: Some(action) })
        });
        coarse.chain(fine).collect()
    }
}

fn read(value: &Value) -> Result<Match, Box<dyn std::error::Error>> {
    Ok(match value {
        Value::String(text) => Match { selector: text.parse()?, action: Action::Drop },
        object => Match::try_from(&JsonMatch::deserialize(object)?)?,
    })
}
