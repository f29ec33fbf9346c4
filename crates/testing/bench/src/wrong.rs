//! A run's wrong answers, each with its kind, so that a short summary can name them all.

use std::collections::BTreeMap;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    FalseBlock,
    OverWide,
    Missed,
    NotStopped,
    NotEverywhere,
    Late,
    Relapse,
    LongLeak,
    MissedGoal,
    ManyMatches,
    SecondRule,
    Lapsed,
    EndedEarly,
    InstallTime,
    StormMissed,
    StormLate,
    Count,
    NoWindow,
    Unanswered,
    Memory,
    LostChange,
    /// The run saw too little to say.
    Unknown,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Wrong {
    #[serde(rename = "wrong")]
    pub(crate) all: Vec<String>,
    #[serde(rename = "wrong_by_kind")]
    pub(crate) counts: BTreeMap<Kind, usize>,
    #[serde(skip)]
    first: BTreeMap<Kind, usize>,
}

impl Wrong {
    pub(crate) fn add(&mut self, kind: Kind, what: String) {
        *self.counts.entry(kind).or_default() += 1;
        self.first.entry(kind).or_insert(self.all.len());
        self.all.push(what);
    }

    /// The first of each kind, the rarest kind first.
    pub(crate) fn examples(&self) -> impl Iterator<Item = &str> {
        let mut first = Vec::from_iter(&self.first);
        first.sort_by_key(|(kind, _)| self.counts[kind]);
        first.into_iter().map(|(_, place)| &*self.all[*place])
    }
}
