//! Asks the replica's windows for the past that a flooded target's collectors have lost.

use floodwall_model::{Class, Epoch, Time, Volume};
use ipnet::IpNet;

use super::Detector;
use super::track::{Test, Track};

/// A choice that waits this soon after a break may do so for lack of a past.
const AFTER_BREAK_MS: i64 = 15_000;
/// Reading a window takes milliseconds, so it is done only this often, and for so many targets.
const BATCH: (i64, usize) = (250, 256);

#[derive(Default)]
pub(super) struct Recall {
    wanted: Vec<IpNet>,
    asked_at: Time,
}

impl Recall {
    /// A target has been judged. No collector has had a break since `whole_from`.
    pub(super) fn handle_judged(&mut self, target: IpNet, track: &mut Track, whole_from: Time) {
        let waits = track.waits_since[Test::Chosen as usize];
        let may_be_lost = waits.is_some_and(|since| since < whole_from.plus_ms(AFTER_BREAK_MS));
        if may_be_lost && track.recalled.0 != whole_from && self.wanted.len() < BATCH.1 {
            track.recalled = (whole_from, Box::default());
            self.wanted.push(target);
        }
    }
}

impl Detector {
    /// Some targets, whose traffic in the newest complete window before an epoch is wanted for [`Self::handle_past`].
    pub fn poll_lost_past(&mut self) -> Option<(Epoch, Vec<IpNet>)> {
        let Recall { wanted, asked_at } = &mut self.recall;
        if wanted.is_empty() || (0..BATCH.0).contains(&self.now.ms_since(*asked_at)) {
            return None;
        }
        *asked_at = self.now;
        Some((self.collectors.whole_from.epoch(), std::mem::take(wanted)))
    }

    /// Takes the most that a target can have had of each class in that window.
    pub fn handle_past(&mut self, target: IpNet, classes: impl Iterator<Item = (Class, Volume)>) {
        if let Some(track) = self.tree.track(target) {
            track.recalled.1 = classes.collect();
        }
    }
}
