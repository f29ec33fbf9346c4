use std::collections::VecDeque;

use bytes::Bytes;
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::v080::controller::state::Outcome;
const FEWEST: usize = 1000;
const MOST: usize = 50_000;
const KEPT_MS: i64 = 3_600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Repeats(VecDeque<(u64, Time, Bytes)>);

impl Repeats {
    pub(crate) fn outcome(&self, key: u64) -> Option<Outcome> {
        let (.., outcome) = self.0.iter().rfind(|(known, ..)| *known == key)?;
        postcard::from_bytes(outcome).ok()
    }

    pub(crate) fn note(&mut self, key: u64, outcome: &Outcome, at: Time) {
        let bytes = postcard::to_stdvec(outcome).expect("replicated types have a postcard form");
        self.0.push_back((key, at, bytes.into()));
        while self.0.len() > if at.ms_since(self.0[0].1) > KEPT_MS { FEWEST } else { MOST } {
            self.0.pop_front();
        }
    }
}
