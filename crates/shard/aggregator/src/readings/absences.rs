//! Who has not been heard in a second, whatever the target.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_account::DOUBTED_SECONDS;
use floodwall_model::Epoch;
use floodwall_wire::gap::{Gap, Reason};
use floodwall_wire::query::Status;
use floodwall_wire::reading::{Sender, collector_mark, exporter_mark};
use foldhash::HashMap;

use super::Sources;
use super::returns::Returns;
use crate::streams::{CollectorId, Unclosed};
use crate::window::{Lack, Window};

/// Seconds are not always read in order, so a run of missing ones goes on across a break this short.
const SHORT_BREAK: Epoch = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// It runs, and has yet to report on the second.
    Awaited,
    /// Nothing of the collector has reached this replica, and the other replicas may be hearing it. It is never given up.
    CutOff,
    /// Nothing of the collector is here.
    Away,
    /// The collector lacks this part of the second. A router that holds flows for `lag` seconds can have all of its share
    /// of a flood in one record, which a window does not wait for if it `is_too_slow`.
    Gap { part: f32, lag: Option<Epoch>, is_too_slow: bool },
}

#[derive(Clone, Debug)]
pub(super) struct Absence {
    pub(super) sender: Sender,
    pub(super) kind: Kind,
    pub(super) lack: Lack,
    /// The window has what the alarms lack.
    pub(super) is_counted: bool,
    /// Its sender was heard in the second, or has been since, after a short gap. So a flood that went on would have shown.
    pub(super) is_back: bool,
}

impl Absence {
    pub(super) fn reason(&self) -> Option<Reason> {
        if let Lack::Gap(_, gap) = &self.lack { Some(gap.reason) } else { None }
    }

    pub(super) fn is_whole(&self) -> bool {
        !matches!(self.kind, Kind::Gap { part, .. } if part < 1.0)
    }
}

#[derive(Default)]
pub(super) struct Absences {
    /// The latest run of seconds in which each sender has been missing.
    runs: HashMap<Sender, Range<Epoch>>,
    tidied_in: Epoch,
    pub(super) returns: Returns,
}

impl Absences {
    /// Those of a second, but for the senders that have been missing for ten minutes.
    pub(super) fn of(&mut self, epoch: Epoch, window: &Window, sources: &Sources) -> Vec<Absence> {
        let lacks = window.shown_lacks(Status::Partial);
        let mut all: Vec<_> = lacks.into_iter().flat_map(|lack| absences(lack, epoch, sources)).collect();
        // A window is mended by resends and copies, but no alarm is ever sent again.
        for id in sources.collectors.iter().filter(|id| sources.detector.has_heard(**id, epoch) != Some(true))
        {
            let whole = sender(*id, None, sources);
            if !all.iter().any(|it| it.sender == whole && matches!(it.kind, Kind::Away | Kind::CutOff)) {
                all.push(Absence {
                    sender: whole,
                    kind: Kind::Away,
                    lack: Lack::Short(*id),
                    is_counted: true,
                    is_back: false,
                });
            }
        }
        let unheard = all.iter().filter(|it| it.is_whole() && !it.is_back).map(|it| it.sender);
        self.returns.handle_second(epoch, unheard.collect());
        for absence in all.iter_mut().filter(|it| it.kind != Kind::Awaited) {
            absence.is_back |= self.returns.has_returned(absence.sender, epoch);
        }
        if std::mem::replace(&mut self.tidied_in, sources.epoch) != sources.epoch {
            self.runs.retain(|_, run| (sources.epoch - run.end).abs() < DOUBTED_SECONDS);
        }
        all.retain(|it| {
            matches!(it.kind, Kind::Awaited | Kind::CutOff)
                || it.is_counted
                || !it.is_whole()
                || self.is_recent(it.sender, epoch)
        });
        all
    }

    fn is_recent(&mut self, sender: Sender, epoch: Epoch) -> bool {
        let run = self.runs.entry(sender).or_insert(epoch..epoch);
        *run =
            if epoch > run.end + SHORT_BREAK { epoch..epoch + 1 } else { run.start..run.end.max(epoch + 1) };
        epoch - run.start < DOUBTED_SECONDS
    }
}

/// Whether the sender's records are arriving, and only their seconds are in doubt.
fn only_misplaces(reason: Reason) -> bool {
    matches!(reason, Reason::WarmingUp | Reason::ClockStep | Reason::Stall | Reason::TimeDoubt)
}

fn sender(collector: CollectorId, exporter: Option<IpAddr>, sources: &Sources) -> Sender {
    (collector_mark(sources.streams.name(collector)), exporter.map(exporter_mark))
}

fn absences(lack: Lack, epoch: Epoch, sources: &Sources) -> Vec<Absence> {
    let Sources { streams, siblings, now, .. } = *sources;
    let of = |id, exporter, kind| Absence {
        sender: sender(id, exporter, sources),
        kind,
        lack: lack.clone(),
        is_counted: false,
        is_back: matches!(&lack, Lack::Gap(_, gap) if only_misplaces(gap.reason)),
    };
    match lack {
        Lack::Alone | Lack::UndatedPlan => Vec::new(),
        Lack::Gap(id, Gap { exporter, reason, part, .. }) => {
            let meant =
                streams.awaited(id).iter().filter(|it| it.exporter.zip(exporter).is_none_or(|(a, b)| a == b));
            let (lag, part) = (meant.map(|it| it.lag).max(), if part.is_nan() { 1.0 } else { part.max(0.0) });
            vec![of(id, exporter, Kind::Gap { part, lag, is_too_slow: reason == Reason::TooSlow })]
        }
        Lack::Unclosed(id, Unclosed::Waiting) => {
            let awaited = streams.awaited(id).iter().filter(|it| it.from <= epoch);
            awaited.map(|it| of(id, it.exporter, Kind::Awaited)).collect()
        }
        Lack::Unclosed(id, Unclosed::Silent) if !siblings.confirm_silence(streams.name(id), now) => {
            vec![of(id, None, Kind::CutOff)]
        }
        Lack::Unclosed(id, _) | Lack::Short(id) | Lack::OtherPlan(id) => vec![of(id, None, Kind::Away)],
    }
}
