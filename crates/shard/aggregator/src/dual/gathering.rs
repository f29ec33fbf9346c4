//! After all of a shard's replicas have restarted, each collector sends its unsaved counts again, from its own moment and at its own
//! pace. Counting whichever copy came first would change from one to another as they overtake each other, and each such handover
//! loses records. So parcels wait until every collector has been heard, and then for the preferred copy until the resends end.

use std::time::Duration;

use floodwall_model::Instant;

/// A collector that has connected has sent a parcel of each prompt source by then.
const FIRST_PARCELS: Duration = Duration::from_secs(1);
/// The resends are over when none has come for this long.
const LULL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Gathering {
    #[default]
    NotBegun,
    /// Since when no collector has been awaited.
    Holding(Option<Instant>),
    Deferring(Instant),
    Over,
}

impl Gathering {
    /// A delta shows that its collector has counts from before this replica's start.
    pub(crate) fn handle_replay(&mut self) {
        if *self == Self::NotBegun {
            *self = Self::Holding(None);
        }
    }

    /// It `is_needed` unless a sibling has run through that time. A collector that it `lacks` is awaited while it `may_connect`.
    pub(crate) fn handle_beat(
        &mut self,
        is_needed: bool,
        may_connect: bool,
        lacks: bool,
        resent_at: Instant,
        now: Instant,
    ) {
        *self = match *self {
            _ if !is_needed => Self::Over,
            Self::NotBegun if !may_connect => Self::Over,
            Self::Holding(None) if !(lacks && may_connect) => Self::Holding(Some(now)),
            Self::Holding(Some(since)) if now - since >= FIRST_PARCELS => Self::Deferring(now),
            Self::Deferring(since) if now - since.max(resent_at) >= LULL => Self::Over,
            same => same,
        };
    }

    /// Whether no parcel is to be ruled on yet.
    pub(crate) fn holds(self) -> bool {
        matches!(self, Self::Holding(_))
    }

    /// Whether parcels that it has held may have yet to be counted.
    pub(crate) fn is_settling(self, now: Instant) -> bool {
        self.holds() || matches!(self, Self::Deferring(since) if now - since < LULL)
    }

    /// Whether any collector may have more to send.
    pub(crate) fn is_on(self) -> bool {
        matches!(self, Self::Holding(_) | Self::Deferring(_))
    }
}

#[test]
fn it_holds_until_a_second_after_the_last_collector_and_defers_until_the_resends_end() {
    let (mut gathering, at) = (Gathering::default(), |seconds| Instant(0) + Duration::from_secs(seconds));
    gathering.handle_replay();
    let states = [0, 1, 2, 3, 4, 5, 6].map(|second| {
        gathering.handle_beat(true, true, second < 2, at(second.min(4)), at(second));
        (gathering.holds(), gathering.is_on())
    });
    assert_eq!(states.map(|it| it.0), [true, true, true, false, false, false, false]);
    assert_eq!(states.map(|it| it.1), [true, true, true, true, true, true, false]);
    gathering.handle_replay();
    assert!(!gathering.is_on());
}
