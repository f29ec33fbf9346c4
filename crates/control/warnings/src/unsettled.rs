//! The windows that have yet to be read as settled, and which of them to read next.
//!
//! The oldest is read in every round, and the others in turn. So no link's warning waits for a window that is refused, or for
//! another router's longer timeout.

use std::collections::BTreeMap;

use floodwall_model::Epoch;

/// Each window, and whether its last reading was refused.
#[derive(Default)]
pub(crate) struct Unsettled {
    windows: BTreeMap<Epoch, bool>,
    /// The last that had its turn.
    swept: Epoch,
}

impl Unsettled {
    pub(crate) fn note(&mut self, epoch: Epoch, reading: Reading) {
        _ = match reading {
            Reading::Settled => self.windows.remove(&epoch),
            _ => self.windows.insert(epoch, reading == Reading::Refused),
        };
    }

    /// Gives up those before a second, and returns the oldest that is left.
    pub(crate) fn keep_from(&mut self, first: Epoch) -> Option<Epoch> {
        self.windows = self.windows.split_off(&first);
        self.windows.keys().next().copied()
    }

    /// The one that should settle next.
    pub(crate) fn oldest_open(&self) -> Option<Epoch> {
        self.windows.iter().find(|(_, is_refused)| !**is_refused).map(|(epoch, _)| *epoch)
    }

    /// The next in turn of those before a second.
    pub(crate) fn take_turn(&mut self, before: Epoch) -> Option<Epoch> {
        let due = self.windows.range(..before).map(|(epoch, _)| *epoch);
        self.swept = due.clone().find(|it| *it > self.swept).or(due.min())?;
        Some(self.swept)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reading {
    Open,
    Settled,
    Refused,
}

#[test]
fn a_refused_window_holds_up_no_other_and_is_still_tried_in_its_turn() {
    let mut windows = Unsettled::default();
    windows.note(1, Reading::Refused);
    (2..6).for_each(|epoch| windows.note(epoch, Reading::Open));
    windows.note(2, Reading::Settled);
    assert_eq!(windows.oldest_open(), Some(3));
    assert_eq!([(); 4].map(|()| windows.take_turn(5).unwrap()), [1, 3, 4, 1]);
    assert_eq!(windows.keep_from(2), Some(3));
}
