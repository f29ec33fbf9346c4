//! The backlog that an agent would still have if its [`Stall`](super::Stall) had been ended by mistake.
//!
//! It goes by the times without samples alone, and by the slowest drain that can lift three quarters of a limit over it.
//! Samples get it as caution, which costs no flood of two seconds its block. An agent with quick turns is owed more than
//! that, so for such a one it ends when the missing samples have come, or the old pace has been kept for as long as they would fill.

use super::stall::LONGEST_CALM;
use super::{HOLD, QUICK, SLOWEST, Turn};
use crate::clock::STEADY;
use crate::span::{Ms, SECOND};

/// Behind slower turns, no flood is promised a block that caution could cost.
const PROMISED: Ms = 400;
/// Caution could not cover a longer backlog than this, and a quick agent that has been believed for as long is steady.
const LONGEST: Ms = 5 * SECOND;
/// A second keeps a pace if it is within this part of it.
const LEEWAY: f32 = 0.2;

#[derive(Default)]
pub(super) struct Aftermath {
    /// When the backlog is gone, by the agent's time.
    until: Ms,
    /// The agent's samples in a millisecond before it, lately and for long.
    paces: [f32; 2],
    /// The time whose samples have not come.
    missing: f32,
    /// The samples and the time of the present second, and for how long before it a pace has been kept.
    second: (f32, Ms),
    kept: Ms,
    /// For how long it has been believed to have nothing left.
    believed: Ms,
}

impl Aftermath {
    pub(super) fn note_silence(&mut self, length: Ms, paces: [f32; 2], now: Ms) {
        if self.until + length <= now {
            (self.paces, self.missing) = (paces, 0.0);
        }
        // Shorter pauses may be those between the bursts of a drain.
        let earlier = if length > HOLD { (self.until + length).max(now) } else { now };
        self.until = self.until.max(earlier + SLOWEST * length).min(now + SLOWEST * LONGEST);
        // The turn that ends the silence has it for its own time.
        (self.second, self.kept, self.believed) = ((0.0, -length), 0, 0);
    }

    /// Takes a turn that has ended, and whether the agent is believed to have nothing left.
    pub(super) fn observe(&mut self, turn: &Turn, usual_gap: Ms, is_believed: bool) {
        if turn.samples == 0.0 || self.until <= turn.ended {
            return;
        }
        self.missing += turn.idle as f32 - turn.samples / self.paces[0];
        self.second = (self.second.0 + turn.samples, self.second.1 + turn.idle);
        if self.second.1 + STEADY >= SECOND {
            let (samples, time) = std::mem::take(&mut self.second);
            let is_kept = |pace: &f32| {
                (samples - pace * time as f32).abs()
                    <= (LEEWAY * pace * time as f32).max(2.0 * samples.sqrt())
            };
            self.kept = if self.paces.iter().any(is_kept) { self.kept + SECOND } else { 0 };
        }
        self.believed = if is_believed { self.believed + turn.idle.min(PROMISED) } else { 0 };
        let is_steady = self.has_kept_pace(turn.ended)
            || self.believed >= if self.missing < QUICK as f32 { SECOND } else { LONGEST };
        if is_steady && is_believed && usual_gap <= PROMISED {
            self.until = turn.ended;
        }
    }

    /// Whether it has kept its old pace for about as long as the missing samples would fill, or any backlog is gone.
    pub(super) fn has_kept_pace(&self, now: Ms) -> bool {
        self.until <= now
            || self.kept >= (self.missing.max(0.0) as Ms - SECOND / 4).clamp(SECOND, LONGEST_CALM)
    }

    pub(super) fn backlog(&self, now: Ms) -> Ms {
        (self.until - now).max(0) / SLOWEST
    }
}
