use std::collections::VecDeque;

use floodwall_model::{RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::Ledger;
const KEPT_MS: i64 = 30_000;
const KEPT: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Changes {
    recent: VecDeque<Touch>,
    dropped: u64,
    kept_after: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Touch {
    version: u64,
    at: Time,
    target: IpNet,
    ended: Option<RuleId>,
}

impl Ledger {
    pub(super) fn touch(&mut self, target: IpNet, at: Time) {
        self.changes.push(Touch { version: self.version, at, target, ended: None });
    }

    pub(super) fn touch_end(&mut self, target: IpNet, id: RuleId, at: Time) {
        self.changes.push(Touch { version: self.version, at, target, ended: Some(id) });
    }
}

impl Changes {
    fn push(&mut self, touch: Touch) {
        while let Some(oldest) = self.recent.front()
            && (self.recent.len() >= KEPT || touch.at.ms_since(oldest.at).abs() > KEPT_MS)
        {
            (self.dropped, self.kept_after) = (self.dropped + 1, oldest.version);
            self.recent.pop_front();
        }
        self.recent.push_back(touch);
    }
}
