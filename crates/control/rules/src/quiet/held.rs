//! Why a rule has not ended.

use std::fmt;

use floodwall_model::{Missing, NodeName};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Why a rule's count of quiet seconds is not running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Held {
    /// An operator's rule does not end on quiet.
    Operator,
    /// The traffic seen and dropped is over a limit.
    Flood,
    /// What is missing could hide the flood.
    Missing(Vec<Missing>),
    /// No replica has said how the target fared.
    NoReading,
    /// These enforcers were dropping the flood, or may have been, and do not report.
    SilentEdges(Vec<NodeName>),
    /// Nothing shows of the flood, but this edge would hide it. The long hold has so many seconds to run.
    Uncounted { edge: NodeName, seconds_left: u32 },
    /// The drops are over a limit, but may be the sum of a cover's innocent addresses', or an inner row's.
    Neighbours { seconds_left: u32 },
    /// What is seen and what is dropped are over the limit together. Traffic may be seen and not counted at this edge, or
    /// else behind a rate limit.
    Together(Option<NodeName>),
    /// The drops are over the limit of one class of traffic, but may be of others.
    OtherClass { seconds_left: u32 },
    /// What is seen and what is dropped are over the limit together, and its matches may hit both.
    InPart { seconds_left: u32 },
    /// Its traffic is over the limit if what this wider rule drops was going to it.
    UnderWider(IpNet),
    /// The drops are over the limit if a kernel has counted merged segments, or packets whose framing is unknown.
    OtherUnit { seconds_left: u32 },
}

impl fmt::Display for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator => f.write_str("an operator's rule does not end on quiet"),
            Self::Flood => f.write_str("the flood goes on"),
            Self::Missing(missing) if missing.is_empty() => {
                f.write_str("records that are yet to come could hide the flood")
            }
            Self::Missing(missing) => {
                let what: Vec<_> =
                    missing.iter().map(|one| format!("{} ({})", one.name, one.reason)).collect();
                write!(f, "what is missing could hide the flood: {}", what.join(", "))
            }
            Self::NoReading => f.write_str("no replica of its shard is reporting"),
            Self::SilentEdges(names) => {
                write!(f, "no word from edges that may be dropping it: {}", names.join(", "))
            }
            Self::Neighbours { seconds_left } => write!(
                f,
                "the covered addresses' traffic could hide a flood on one of them; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
            Self::Together(edge) => {
                f.write_str("the traffic seen and the drops are over the limit together, and may be different packets")?;
                edge.iter()
                    .try_for_each(|edge| write!(f, ", since {edge} does not count all that reaches it"))
            }
            Self::UnderWider(wider) => {
                write!(f, "what the rule on {wider} drops may be going here, and would put it over the limit")
            }
            Self::OtherClass { seconds_left } => write!(
                f,
                "the drops could hide a flood over the limit for one kind of traffic; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
            Self::InPart { seconds_left } => write!(
                f,
                "what its matches drop and what they spare may be over the limit together; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
            Self::OtherUnit { seconds_left } => write!(
                f,
                "the kernel's counters may stand for more packets or bytes than they say; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
            Self::Uncounted { edge, seconds_left } => write!(
                f,
                "{edge} cannot count what it drops, so the flood may go on unseen; lifted to look in {} min",
                seconds_left.div_ceil(60)
            ),
        }
    }
}
