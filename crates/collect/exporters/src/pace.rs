//! The habits of one stream: how often it sends, and how much.

use std::collections::VecDeque;

use crate::span::{LONG_AGO, Ms, SECOND};

const ROUNDS: usize = 8;

/// The greatest of the values seen lately.
pub(crate) struct RecentMax {
    memory: Ms,
    since: Ms,
    current: Ms,
    previous: Ms,
}

impl RecentMax {
    pub(crate) fn new(memory: Ms, now: Ms) -> Self {
        Self { memory, since: now, current: 0, previous: 0 }
    }

    pub(crate) fn observe(&mut self, value: Ms, now: Ms) {
        if now - self.since >= self.memory {
            (self.since, self.previous, self.current) = (now, self.current, 0);
        }
        self.current = self.current.max(value);
    }

    pub(crate) fn get(&self) -> Ms {
        self.current.max(self.previous)
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct StreamCounts {
    pub(crate) datagrams: f32,
    /// Sequence numbers used.
    pub(crate) numbers: f32,
    pub(crate) records: f32,
}

pub(crate) struct Pace {
    pub(crate) first_heard: Ms,
    pub(crate) last_heard: Ms,
    /// When it last had a record.
    pub(crate) last_record: Ms,
    /// A round lasts until the first datagram a second or more after its start.
    round_began: Ms,
    round: StreamCounts,
    round_pause: Ms,
    pauses: VecDeque<Ms>,
    usual_pause: Ms,
    median_pause: Ms,
    last_round: StreamCounts,
    /// All the records of that round. They came within a second, however long the pause that ended it.
    last_records: f32,
}

impl Pace {
    pub(crate) fn new(now: Ms) -> Self {
        Self {
            first_heard: now,
            last_heard: now,
            last_record: LONG_AGO,
            round_began: now,
            round: StreamCounts::default(),
            round_pause: 0,
            pauses: VecDeque::new(),
            usual_pause: SECOND,
            median_pause: SECOND,
            last_round: StreamCounts::default(),
            last_records: 0.0,
        }
    }

    pub(crate) fn observe(&mut self, arrived: Ms, numbers: u32, records: u32) {
        self.round_pause = self.round_pause.max(arrived - self.last_heard);
        self.last_heard = self.last_heard.max(arrived);
        if records > 0 {
            self.last_record = self.last_heard;
        }
        if arrived - self.round_began >= SECOND {
            self.end_round(arrived);
        }
        self.round.datagrams += 1.0;
        self.round.numbers += numbers as f32;
        self.round.records += records as f32;
    }

    fn end_round(&mut self, now: Ms) {
        let seconds = (now - self.round_began) as f32 / SECOND as f32;
        let StreamCounts { datagrams, numbers, records } = std::mem::take(&mut self.round);
        self.last_round = StreamCounts {
            datagrams: datagrams / seconds,
            numbers: numbers / seconds,
            records: records / seconds,
        };
        (self.round_began, self.last_records) = (now, records);
        if self.pauses.len() == ROUNDS {
            self.pauses.pop_front();
        }
        self.pauses.push_back(std::mem::take(&mut self.round_pause));
        // Not the longest: an outage or two must not become what is usual.
        let mut sorted = Vec::from(self.pauses.clone());
        sorted.sort_unstable();
        self.usual_pause = sorted[(sorted.len() - 1) * 2 / 3];
        self.median_pause = sorted[(sorted.len() - 1) / 2];
    }

    /// What it sends in a second. Datagrams and numbers are at least one, so that they can divide.
    pub(crate) fn per_second(&self) -> StreamCounts {
        let tally = if self.pauses.is_empty() { self.round } else { self.last_round };
        StreamCounts { datagrams: tally.datagrams.max(1.0), numbers: tally.numbers.max(1.0), ..tally }
    }

    /// Its records in the last second, or in the present one if those are more already.
    pub(crate) fn most_records(&self) -> f32 {
        self.round.records.max(self.last_records)
    }

    pub(crate) fn usual_pause(&self) -> Ms {
        self.usual_pause
    }

    /// The longest pause of a middling second. It takes more outages to lengthen than the usual one.
    pub(crate) fn median_pause(&self) -> Ms {
        self.median_pause
    }

    /// Whether a pause of this length is well past its usual one.
    pub(crate) fn is_silence(&self, pause: Ms) -> bool {
        pause > SECOND + 2 * self.usual_pause
    }
}
