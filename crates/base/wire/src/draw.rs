//! A controller's question to the collectors about what some traffic is made of, and each one's answer.

use std::net::IpAddr;

use floodwall_model::{Epoch, Link, Portion, Selector, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A flow that began before its address changed hands can be exported for about this long.
pub const HANDOVER_SECONDS: Epoch = 60;
/// Collectors know when the flows of so many seconds' specimens began.
const TIMED_SECONDS: Epoch = 10;

/// Which of a collector's specimens are wanted. Each condition that is given must hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// The version of the plan that says whose each address is.
    pub plan: u64,
    /// The traffic goes to one of these, which are in order and apart. With none, it goes anywhere.
    pub networks: Vec<IpNet>,
    pub customer: Option<String>,
    /// It came in at one of these addresses of a router, by this SNMP index.
    pub link: Option<(Vec<IpAddr>, u32)>,
    /// It arrived in the last so many seconds, up to ten minutes.
    pub seconds: u16,
    /// Its flows began at this time or later. Only the last ten seconds can be asked for so.
    pub since: Option<Time>,
    /// The most specimens to send.
    pub most: u16,
    /// Asks for each row's traffic too: what these hit of it, or all of it if there are none.
    pub by_row: Option<Vec<Selector>>,
}

impl Draw {
    pub fn of_link(link: &Link<'_>, hit_by: Vec<Selector>, seconds: u16) -> Self {
        let link = Some((link.router.addresses().collect(), link.id.index));
        Self { link, by_row: Some(hit_by), seconds, ..Self::default() }
    }

    /// The same question, less all that may have passed before a second. `None` if nothing is left.
    pub fn not_before(self, first: Epoch, now: Epoch) -> Option<Self> {
        let (asked, clear) = (Epoch::from(self.seconds), now - first - HANDOVER_SECONDS);
        if clear >= asked || clear > TIMED_SECONDS {
            return Some(Self { seconds: clear.min(asked) as u16, ..self });
        }
        let seconds = (now - first).min(asked).min(TIMED_SECONDS);
        (seconds > 0).then(|| Self { seconds: seconds as u16, since: Some(Time::start_of(first)), ..self })
    }
}

/// A random draw from what one collector has had, less the exports of which another copy counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drawn {
    /// For how much of the time it was listening.
    pub heard_ms: u32,
    /// They are weighted to stand for a mean second of that.
    pub specimens: Vec<Specimen>,
    /// They rest on more specimens than those.
    pub rows: Vec<RowDraw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowDraw {
    pub row: IpNet,
    /// Its specimens are dealt out at random. Each half has its part of a second, and how many specimens that rests on.
    pub halves: [(Volume, u32); 2],
}

impl RowDraw {
    pub fn volume(&self) -> Volume {
        self.halves[0].0 + self.halves[1].0
    }

    /// One for each row, in order.
    pub fn sums(each: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut rows = Vec::from_iter(each);
        rows.sort_unstable_by_key(|it| it.row);
        rows.dedup_by(|later, earlier| {
            let add = |half: usize| {
                (earlier.halves[half].0 + later.halves[half].0, earlier.halves[half].1 + later.halves[half].1)
            };
            (later.row == earlier.row).then(|| [0, 1].map(add)).map(|sums| earlier.halves = sums).is_some()
        });
        rows
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    pub portion: Portion,
    pub host: IpAddr,
    /// `None` if the collector no longer hears it.
    pub exporter: Option<IpAddr>,
}

#[test]
fn a_question_reaches_back_to_no_flow_from_before_a_handover() {
    let asked = |age: Epoch| {
        let draw = Draw { seconds: 75, ..Draw::default() }.not_before(1000, 1000 + age)?;
        Some((draw.seconds, draw.since.map(Time::epoch)))
    };
    assert_eq!([0, 3, 70].map(asked), [None, Some((3, Some(1000))), Some((10, Some(1000)))]);
    assert_eq!([71, 135, 900].map(asked), [Some((11, None)), Some((75, None)), Some((75, None))]);
}
