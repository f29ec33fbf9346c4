//! From a row's peaks to its limits.
//!
//! A row's sustained traffic is the highest level that it reached in three slices of the period. One brief flood
//! touches two slices at most, so it teaches nothing, while a nightly backup or an evening peak does. Repeated floods
//! would reach three, so some slices are left out first. A slice in which the row had a rule always is, since a limit
//! learned from it would end that block. A slice with an alert is too. Pulses under every limit have neither, so a level must
//! also have been held, for over ten seconds of a minute. Alerts that recur may be attacks or a daily peak,
//! and only the operator can say which. A row that has never been seen under its limit has no other traffic to learn from.

use std::collections::BTreeSet;
use std::ops::Range;

use floodwall_config::rate::UNLIMITED;
use floodwall_model::{Busiest, Epoch, Level, Limit, Limits, Unit, Volume};

use super::{DAY, Peaks};

/// In how many slices traffic must be seen to count as sustained.
pub(super) const SLICES_TO_SUSTAIN: usize = 3;

/// An alert for a flood that was shorter than this is taken for an attack.
const BRIEF_SECONDS: i64 = 120;

pub(super) struct Alert {
    /// The seconds in which its flood may have gone on, and how many of them it is known to have lasted.
    pub(super) seconds: Range<Epoch>,
    pub(super) length: i64,
    /// All of its excess was SYNs, fragments or reflections.
    pub(super) has_only_signatures: bool,
    /// Its flood lasts to the end of the period.
    pub(super) goes_on: bool,
}

/// The seconds of each of a row's alerts, and what it may be. An alert can be the row's own traffic only if it is long,
/// has more than flood signatures, and is a habit: such alerts began on three days, or on each day of a shorter period.
pub(super) fn sort_alerts(
    alerts: &[Alert],
    period: &Range<Epoch>,
) -> impl Iterator<Item = (Range<Epoch>, Flood)> {
    let may_be_own = |it: &Alert| it.length >= BRIEF_SECONDS && !it.has_only_signatures;
    let day = |alert: &Alert| (alert.seconds.start - period.start).max(0) / DAY;
    let days: BTreeSet<i64> = alerts.iter().filter(|alert| may_be_own(alert)).map(day).collect();
    let is_habit = days.len() >= SLICES_TO_SUSTAIN.min(((period.end - period.start) / DAY) as usize);
    alerts.iter().map(move |alert| {
        let flood = match alert {
            Alert { goes_on: true, has_only_signatures: false, .. } => Flood::Lasting,
            _ if is_habit && may_be_own(alert) => Flood::Habit,
            _ => Flood::Alert,
        };
        (alert.seconds.clone(), flood)
    })
}

type Highest = Busiest<SLICES_TO_SUSTAIN>;

/// What happened to a row in a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flood {
    /// An alert that still stands, for more than flood signatures.
    Lasting,
    /// A long one that comes back day after day.
    Habit,
    Alert,
    /// It may have had anything, since the record of attacks lacks that time.
    Unwatched,
    Rule,
}

/// What one row's saved traffic shows.
#[derive(Clone, Debug, Default)]
pub(super) struct History {
    all: Highest,
    unblocked: Highest,
    unflooded: Highest,
    /// What it held in those.
    held: Highest,
    blocked_slices: usize,
    unwatched_slices: usize,
    /// Those with any alert but a habit.
    alerted_slices: usize,
    has_habit: bool,
    /// It has had traffic in a slice without a lasting alert.
    has_rested: bool,
    /// The start of the slice that had the row's most bytes in a second.
    pub(super) peak_at: Epoch,
}

impl History {
    pub(super) fn add(&mut self, start: Epoch, [peaks, held]: [Peaks; 2], flood: Option<Flood>) {
        if peaks[2].bytes > self.peaks()[2].bytes {
            self.peak_at = start;
        }
        self.all.add(peaks);
        self.has_rested |= flood != Some(Flood::Lasting);
        self.has_habit |= flood == Some(Flood::Habit);
        match flood {
            Some(Flood::Rule) => return self.blocked_slices += 1,
            Some(Flood::Unwatched) => return self.unwatched_slices += 1,
            Some(Flood::Alert | Flood::Lasting) => self.alerted_slices += 1,
            Some(Flood::Habit) | None => {
                self.unflooded.add(peaks);
                self.held.add(held);
            }
        }
        self.unblocked.add(peaks);
    }

    pub(super) fn peaks(&self) -> Peaks {
        self.all.reached(1)
    }

    /// `slices` is how many of the period's slices have saved traffic, for any row. `None` if none is left to learn from,
    /// or if it depends on the unwatched ones whether alerts are how the row lives.
    pub(super) fn sustained(&self, slices: usize) -> Option<Peaks> {
        let slices =
            slices.checked_sub(self.blocked_slices + self.unwatched_slices).filter(|slices| *slices > 0)?;
        if 2 * self.alerted_slices > slices {
            (2 * self.alerted_slices > slices + self.unwatched_slices).then(|| self.unblocked.reached(slices))
        } else {
            let slices = slices - self.alerted_slices;
            // The traffic may have begun late in the first slice, and ended early in the last.
            let [peaks, held] = [self.unflooded.reached(slices), self.held.reached(slices.saturating_sub(2))];
            Some(std::array::from_fn(|level| peaks[level].zip(held[level], u64::min)))
        }
    }

    /// What it reached in three slices without an alert, however briefly. No limit may fall below that.
    pub(super) fn pulses(&self) -> Peaks {
        self.unflooded.reached(SLICES_TO_SUSTAIN)
    }

    /// Whether [`Self::sustained`] rests on alerts that may as well be attacks.
    pub(super) fn has_recurring_alerts(&self, slices: usize) -> bool {
        let slices = slices.saturating_sub(self.blocked_slices + self.unwatched_slices);
        // A row has also rested while it was idle.
        let has_rested = self.has_rested || self.alerted_slices < slices;
        self.has_habit || (has_rested && 2 * self.alerted_slices > slices)
    }

    /// Whether it has been over a limit in every slice that counts.
    pub(super) fn is_always_over(&self) -> bool {
        !self.has_rested && self.alerted_slices > 0
    }

    pub(super) fn had_flood(&self) -> bool {
        self.flooded_slices() > 0
    }

    pub(super) fn flooded_slices(&self) -> usize {
        self.blocked_slices + self.unwatched_slices + self.alerted_slices
    }
}

/// How limits follow from sustained traffic.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub(super) headroom: f64,
    /// No new limit is lower.
    pub(super) floor: Limit,
    /// A chosen limit below this is worth too few samples to keep.
    pub(super) least_worth: Limit,
    pub(super) may_lower: bool,
}

impl Terms {
    /// The limit for some traffic, whatever the present one.
    pub(super) fn learn(&self, sustained: Volume) -> Limit {
        let learn = |of: fn(Limit) -> u64, rate| {
            round_up(self.needed(rate).max(of(self.floor)).max(of(self.least_worth)))
        };
        Limit {
            pps: learn(|limit| limit.pps, sustained.packets),
            bps: learn(|limit| limit.bps, sustained.bytes.saturating_mul(8)),
        }
    }

    fn needed(&self, rate: u64) -> u64 {
        (rate as f64 * self.headroom).ceil() as u64
    }

    pub(super) fn propose(&self, limits: &Limits, level: Level, sustained: Volume, pulses: Volume) -> Limit {
        let propose = |unit, of: fn(Limit) -> u64, rate: u64, pulses: u64| {
            let (present, needed) = (of(limits.at(level)), self.needed(rate));
            let learned = of(self.learn(sustained));
            let is_chosen = !limits.built_in.contains(level, unit);
            match present {
                UNLIMITED => present,
                _ if self.may_lower && learned > pulses => learned,
                _ if is_chosen && present >= needed.max(of(self.least_worth)) => present,
                _ => learned.max(present),
            }
        };
        Limit {
            pps: propose(Unit::Packets, |limit| limit.pps, sustained.packets, pulses.packets),
            bps: propose(
                Unit::Bits,
                |limit| limit.bps,
                sustained.bytes.saturating_mul(8),
                pulses.bytes.saturating_mul(8),
            ),
        }
    }
}

/// Rounds up to two significant digits.
fn round_up(rate: u64) -> u64 {
    let step = 10u64.pow(rate.max(1).ilog10().saturating_sub(1));
    rate.div_ceil(step).saturating_mul(step)
}

#[cfg(test)]
mod tests {
    use floodwall_model::BuiltIn;

    use super::*;

    /// Negative packets mark a slice in which the row had an alert for an attack.
    fn sustained(slices: &[i64]) -> u64 {
        let mut history = History::default();
        for packets in slices.iter().filter(|packets| **packets != 0) {
            history.add(
                0,
                [[Volume { packets: packets.unsigned_abs(), bytes: 1 }; 3]; 2],
                (*packets < 0).then_some(Flood::Alert),
            );
        }
        history.sustained(slices.len()).unwrap()[0].packets
    }

    #[test]
    fn what_comes_back_is_learned_and_floods_are_not() {
        assert_eq!(sustained(&[5, 60, 60, 4, 5, 6]), 6, "a flood across two slices that raised no alert");
        assert_eq!(sustained(&[1, 9, 1, 9, 1, 8, 1]), 8, "a nightly peak");
        assert_eq!(sustained(&[5, -60, 5, -60, 5, -60, 5, -60, 5]), 5, "repeated floods");
        assert_eq!(sustained(&[-5, -5, -6, -5, 1]), 5, "a row that is always over its limit");
        assert_eq!(sustained(&[0, 0, 60, 0]), 0, "an idle row");
        assert_eq!([sustained(&[5]), sustained(&[5, 60])], [5, 5], "too few slices");
    }

    #[test]
    fn a_long_alert_is_an_attack_unless_it_comes_back_day_after_day() {
        let attacks = |days: &[i64], has_only_signatures, period_days: i64| {
            let alert = |day: &i64| Alert {
                seconds: day * DAY..day * DAY + 5 * 3600,
                length: 5 * 3600,
                has_only_signatures,
                goes_on: false,
            };
            let (alerts, period) = (Vec::from_iter(days.iter().map(alert)), 0..period_days * DAY);
            sort_alerts(&alerts, &period).filter(|(_, flood)| *flood == Flood::Alert).count()
        };
        assert_eq!([attacks(&[2], false, 7), attacks(&[2, 5], false, 7)], [1, 2], "attacks of five hours");
        assert_eq!([attacks(&[0, 2, 5], false, 7), attacks(&[0, 1], false, 2)], [0, 0], "an evening peak");
        assert_eq!(attacks(&[0, 2, 5], true, 7), 3, "a reflection that comes back");
        assert_eq!([attacks(&[0], false, 1), attacks(&[0], true, 1)], [0, 1], "one day shows no habit");
    }

    #[test]
    fn a_flood_under_a_rule_is_never_learned_however_long_it_lasts() {
        let (mut history, second) = (History::default(), |packets| [Volume { packets, bytes: 1 }; 3]);
        (0..9).for_each(|_| history.add(0, [second(60); 2], Some(Flood::Rule)));
        assert_eq!(history.sustained(9), None);
        history.add(0, [second(5); 2], None);
        assert_eq!(history.sustained(10), Some(second(5)));
    }

    #[test]
    fn unwatched_slices_do_not_make_an_attack_pass_for_how_the_row_lives() {
        let second = |packets| [Volume { packets, bytes: 1 }; 3];
        for (unwatched, sustained) in [(1, Some(second(60))), (4, None)] {
            let mut history = History::default();
            (0..unwatched).for_each(|_| history.add(0, [second(5); 2], Some(Flood::Unwatched)));
            (0..4).for_each(|_| history.add(0, [second(60); 2], Some(Flood::Alert)));
            assert_eq!(history.sustained(unwatched + 4), sustained);
        }
    }

    #[test]
    fn a_proposal_keeps_to_the_floor_and_the_worth_and_lowers_a_limit_only_if_asked() {
        let pps = |pps| Limit { pps, ..Limit::NONE };
        let terms = Terms { headroom: 3.0, floor: pps(100_000), least_worth: pps(20_000), may_lower: false };
        for (present, built_in, packets, may_lower, proposed) in [
            (200_000, BuiltIn::ALL, 123_456, false, 380_000),
            (200_000, BuiltIn::ALL, 0, false, 200_000),
            (900_000, BuiltIn::NONE, 1000, false, 900_000),
            (900_000, BuiltIn::NONE, 1000, true, 100_000),
            (50_000, BuiltIn::NONE, 1000, false, 50_000),
            (5_000, BuiltIn::NONE, 1000, false, 100_000),
            (UNLIMITED, BuiltIn::NONE, 1000, true, UNLIMITED),
        ] {
            let limits = Limits { host: pps(present), built_in, ..Limits::NONE };
            let limit = Terms { may_lower, ..terms }.propose(
                &limits,
                Level::Host,
                Volume { packets, bytes: 0 },
                Volume::ZERO,
            );
            assert_eq!(limit, pps(proposed), "{present} {packets}");
        }
    }
}
