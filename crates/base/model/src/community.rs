//! BGP communities, which edges, rows and orders add to routes.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The most that one row or one order has. With those of all orders on a target, a route still fits in one BGP message.
const MOST: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Community {
    Standard([u16; 2]),
    /// RFC 8092.
    Large([u32; 3]),
}

impl Community {
    const BLACKHOLE: Self = Self::Standard([65535, 666]);
    const NO_EXPORT: Self = Self::Standard([65535, 65281]);

    /// RFC 7999 asks that a blackhole route be kept from spreading.
    pub fn for_blackholes() -> Vec<Self> {
        vec![Self::BLACKHOLE, Self::NO_EXPORT]
    }
}

impl fmt::Display for Community {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Standard([owner, value]) => write!(f, "{owner}:{value}"),
            Self::Large([owner, first, second]) => write!(f, "{owner}:{first}:{second}"),
        }
    }
}

impl FromStr for Community {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        fn parts<T: FromStr, const N: usize>(text: &str) -> Option<[T; N]> {
            text.split(':').map(|part| part.parse().ok()).collect::<Option<Vec<T>>>()?.try_into().ok()
        }
        match text {
            "blackhole" => Ok(Self::BLACKHOLE),
            "no-export" => Ok(Self::NO_EXPORT),
            _ => parts(text).map(Self::Standard).or(parts(text).map(Self::Large)).ok_or_else(|| {
                format!(
                    "`{text}` is not a community such as 64500:666, 4200000000:1:666, blackhole or no-export"
                )
            }),
        }
    }
}

impl From<Community> for String {
    fn from(community: Community) -> Self {
        community.to_string()
    }
}

impl TryFrom<String> for Community {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// Those of a row or an order, sorted and each once. It is written with spaces between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Communities(Arc<[Community]>);

impl Communities {
    pub fn new(all: impl IntoIterator<Item = Community>) -> Result<Self, String> {
        let all = std::collections::BTreeSet::from_iter(all);
        match all.len() {
            ..=MOST => Ok(Self(all.into_iter().collect())),
            count => Err(format!("{count} communities are given, and there can be {MOST} at most")),
        }
    }
}

impl std::ops::Deref for Communities {
    type Target = [Community];

    fn deref(&self) -> &[Community] {
        &self.0
    }
}

impl fmt::Display for Communities {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.iter().map(Community::to_string)).join(" "))
    }
}
