//! All the exporters of one collector.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use floodwall_flow::{Datagram, Decoder, Record, StreamId};
use floodwall_model::{Epoch, ExporterHealth, Instant, Time};

use crate::duplicates::{Duplicates, Seen};
use crate::exporter::Exporter;
use crate::gaps::{Lack, Marks, Reason};
use crate::health::{PROMPT, health};
use crate::lags::LONGEST_LAG;
use crate::pace::Pace;
use crate::span::{Ms, SECOND, Span};
use crate::stream::GONE;
use crate::windows::{KEPT, Outlet, SHORTEST_WAIT, Verdict, Windows};
use floodwall_model::routers::Settings;

const MAX_EXPORTERS: usize = 4_096;
const MAX_STREAMS: usize = 8_192;
/// How often closed windows are looked at again.
const REVIEW: Ms = 200;
/// A router that has been silent this long may have been set up afresh, so its templates and rates expire.
const TEMPLATES_LAST: Ms = 3_600 * SECOND;
/// [`Exporters::seen_through`] waits no longer than this for a slow exporter.
const FURTHEST_BEHIND: Ms = 2 * SECOND;

/// Records that count, and that passed at the same time. There is at least one.
#[derive(Clone, Copy, Debug)]
pub struct Flows<'a> {
    pub stream: &'a StreamId,
    pub sending: &'a Sending,
    /// These are the first of some that come in a row, with the same `stream` and `sending`.
    pub first: bool,
    pub records: &'a [Record],
    /// In true time, and no further before `end` than the exporter's active timeout.
    pub start: Time,
    pub end: Time,
    pub rate: u32,
    /// If not, they may belong at another time. They are counted, but must cross no limit.
    pub is_evidence: bool,
    /// They are the rest of records whose other parts were evidence, and add only packets and bytes.
    pub is_rest: bool,
}

/// What another collector would also know of a record's datagram, if the router sent it there too.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    /// A hash of the stream's identity less its port, which may differ from one destination to the next.
    pub source: u32,
    pub sequence: u32,
    /// When it was sent, as closely as the router's clock allows.
    pub earliest: Time,
    pub latest: Time,
}

/// Why a datagram was dropped whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("its source is retired or outside exporters.allowed")]
    NotAllowed,
    #[error("this collector already has {MAX_EXPORTERS} exporters or {MAX_STREAMS} streams")]
    TooManyExporters,
    #[error("it is not NetFlow v5 or v9, IPFIX or sFlow v5")]
    Undecodable,
}

impl Refusal {
    /// Its label in metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::NotAllowed => "not_allowed",
            Self::TooManyExporters => "too_many_exporters",
            Self::Undecodable => "undecodable",
        }
    }
}

/// Call [`handle_datagram`] for each datagram in the order of arrival, and [`handle_tick`] every few tens of
/// milliseconds. Both hand records to `count`. After a tick, send what was counted and then the verdicts
/// from [`poll_verdict`].
///
/// [`handle_datagram`]: Self::handle_datagram
/// [`handle_tick`]: Self::handle_tick
/// [`poll_verdict`]: Self::poll_verdict
pub struct Exporters {
    settings: Settings,
    decoder: Decoder,
    datagram: Datagram,
    duplicates: Duplicates,
    exporters: BTreeMap<IpAddr, Exporter>,
    /// What [`Self::slow_lags`] said before a restart, of exporters that have not been heard since.
    inherited_lags: BTreeMap<IpAddr, Ms>,
    /// No longer allowed, but perhaps still holding records.
    dismissed: Vec<Exporter>,
    windows: Windows,
    /// Losses that cannot be laid to one exporter.
    marks: Marks,
    socket: Pace,
    held_records: usize,
    held_bytes: usize,
    /// An upper bound between reviews.
    streams: usize,
    now: Ms,
    reviewed_at: Ms,
}

fn ms(instant: Instant) -> Ms {
    instant.0.div_euclid(1000)
}

impl Exporters {
    /// Starts listening at `now`, which is `time` in true time.
    pub fn new(settings: Settings, decoder: Decoder, now: Instant, time: Time) -> Self {
        let now = ms(now);
        Self {
            settings,
            decoder,
            datagram: Datagram::default(),
            duplicates: Duplicates::new(),
            exporters: BTreeMap::new(),
            inherited_lags: BTreeMap::new(),
            dismissed: Vec::new(),
            windows: Windows::new(now, time),
            marks: Marks::default(),
            socket: Pace::new(now),
            held_records: 0,
            held_bytes: 0,
            streams: 0,
            now,
            reviewed_at: now,
        }
    }

    pub fn set_settings(&mut self, settings: Settings) {
        for (address, mut exporter) in std::mem::take(&mut self.exporters) {
            if let Some(router) = settings.admit(address) {
                exporter.set_router(router);
                self.exporters.insert(address, exporter);
            } else {
                self.dismissed.push(exporter);
            }
        }
        self.settings = settings;
    }

    /// The templates and rates learned so far, to be saved across a restart.
    pub fn decoder(&self) -> &Decoder {
        &self.decoder
    }

    /// The lags, in milliseconds, that are too long to be learned again while a stream warms up. They are
    /// rounded up to seconds, so that they seldom need saving.
    pub fn slow_lags(&self) -> BTreeMap<IpAddr, i64> {
        let seen = self.exporters.iter().map(|(address, exporter)| (*address, exporter.seen_lag()));
        let slow = seen.filter(|(_, lag)| *lag > PROMPT);
        let rounded = slow.map(|(address, lag)| (address, (lag + SECOND - 1) / SECOND * SECOND));
        rounded.chain(self.inherited_lags.clone()).collect()
    }

    /// Takes over the [`Self::slow_lags`] of an earlier run. A router whose flows last a minute shows that
    /// only when one ends, and until then its windows would be called complete too soon.
    pub fn inherit_lags(&mut self, lags: BTreeMap<IpAddr, i64>) {
        self.inherited_lags = lags;
    }

    /// The first window that is listened to from its start. No earlier one gets a verdict.
    pub fn first_window(&self) -> Epoch {
        self.windows.first()
    }

    /// `arrived` is when the kernel received it, not when it was read.
    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        payload: &[u8],
        arrived: Instant,
        count: &mut impl FnMut(&Flows<'_>),
    ) -> Result<(), Refusal> {
        let (address, arrived) = (source.ip().to_canonical(), ms(arrived));
        let source = SocketAddr::new(address, source.port());
        self.socket.observe(arrived, 0, 0);
        let exporter = match self.exporters.get_mut(&address) {
            Some(exporter) => exporter,
            None => self
                .admit(source, payload, arrived)
                .and_then(|()| self.exporters.get_mut(&address).ok_or(Refusal::TooManyExporters))?,
        };
        if arrived - exporter.last_heard > TEMPLATES_LAST {
            self.decoder.forget(address);
        }
        let seen = self.duplicates.check(source, payload, arrived);
        if seen != Seen::FromThisPort && self.decoder.decode(source, payload, &mut self.datagram).is_err() {
            exporter.handle_undecodable(source.port(), arrived);
            return Err(Refusal::Undecodable);
        }
        let datagram = &mut self.datagram;
        let is_open = exporter.streams.contains_key(&datagram.header.stream);
        if seen != Seen::Never {
            exporter.counters.duplicate_datagrams += 1;
            if seen == Seen::FromThisPort || !is_open {
                return Ok(());
            }
            // Its stream still needs to see its number.
            datagram.records.clear();
            datagram.misfits.clear();
            datagram.skips = Default::default();
        }
        let (held_records, held_bytes) = (&mut self.held_records, &mut self.held_bytes);
        let mut outlet = Outlet { windows: &mut self.windows, held_records, held_bytes, count };
        if !is_open {
            if self.streams >= MAX_STREAMS {
                self.marks.add(Reason::TooManyExporters, Span::at(arrived), 1.0);
                return Err(Refusal::TooManyExporters);
            }
            let before = exporter.streams.len();
            exporter.open_stream(datagram, arrived, &mut outlet);
            self.streams += exporter.streams.len().saturating_sub(before);
        }
        exporter.handle_datagram(datagram, payload, arrived, self.duplicates.remembers_since(), &mut outlet);
        Ok(())
    }

    /// Makes an exporter of a new source, if it is allowed and sends flow export.
    #[cold]
    fn admit(&mut self, source: SocketAddr, payload: &[u8], arrived: Ms) -> Result<(), Refusal> {
        let router = self.settings.admit(source.ip()).ok_or(Refusal::NotAllowed)?;
        if self.exporters.len() >= MAX_EXPORTERS {
            self.marks.add(Reason::TooManyExporters, Span::at(arrived), 1.0);
            return Err(Refusal::TooManyExporters);
        }
        Decoder::default().decode(source, payload, &mut self.datagram).map_err(|_| Refusal::Undecodable)?;
        let lag = self.inherited_lags.remove(&source.ip()).unwrap_or(0);
        self.exporters.insert(source.ip(), Exporter::new(router, lag, arrived));
        Ok(())
    }

    /// The socket dropped datagrams between the last one handled and `noticed`.
    pub fn handle_socket_drops(&mut self, datagrams: u32, noticed: Instant) {
        // The socket was found empty at the last tick, so nothing was dropped before it.
        let since = self.socket.last_heard.max(self.now);
        let part = datagrams as f32 / self.socket.per_second().datagrams;
        self.marks.add(Reason::SocketDrop, Span::between(since, ms(noticed)), part);
    }

    /// Every datagram that arrived up to `read_through`, which is `time` in true time, has been handled.
    pub fn handle_tick(&mut self, read_through: Instant, time: Time, count: &mut impl FnMut(&Flows<'_>)) {
        self.windows.handle_time(ms(read_through), time);
        self.now = self.now.max(ms(read_through));
        let (held_records, held_bytes) = (&mut self.held_records, &mut self.held_bytes);
        let mut outlet = Outlet { windows: &mut self.windows, held_records, held_bytes, count };
        self.dismissed.drain(..).for_each(|exporter| exporter.dismiss(&mut outlet));
        for exporter in self.exporters.values_mut() {
            exporter.handle_time(self.now, &mut self.decoder, &mut self.datagram, &mut outlet);
        }
        if self.now - self.reviewed_at >= REVIEW {
            self.reviewed_at = self.now;
            self.tidy();
            self.review();
        }
        self.close();
    }

    /// True time may be off by more than a window's margin, so the windows that are open close as partial.
    pub fn handle_doubtful_time(&mut self, now: Time) {
        self.windows.doubted_through = now.epoch() + 1;
    }

    fn tidy(&mut self) {
        self.exporters.values_mut().for_each(|exporter| exporter.tidy(self.now));
        if self.exporters.len() >= MAX_EXPORTERS {
            self.exporters.retain(|_, exporter| !exporter.is_gone(self.now));
        }
        self.streams = self.exporters.values().map(|exporter| exporter.streams.len()).sum();
        self.marks.forget_before(self.now - KEPT - LONGEST_LAG);
        if self.now - self.socket.first_heard > GONE {
            self.inherited_lags.clear();
        }
    }

    /// Replaces the verdicts on partial windows whose lack has changed. A complete window stays complete.
    fn review(&mut self) {
        let changes =
            self.exporters.iter_mut().map(|(address, exporter)| (*address, exporter.take_changed_from()));
        let changed: BTreeMap<_, _> = changes.filter_map(|(address, from)| Some((address, from?))).collect();
        self.windows.review(|closed| {
            let mut differs = false;
            closed.lacks.retain(|address, lack| {
                if let Some(address) = address
                    && (lack.may_pass() || changed.get(address).is_some_and(|from| *from <= closed.span.to))
                    && let Some(exporter) = self.exporters.get(address)
                    && exporter.first_heard <= closed.closed_at
                {
                    let now_lacks = exporter.lack(closed.span, self.now);
                    differs |= now_lacks != *lack;
                    *lack = now_lacks;
                }
                !lack.is_empty()
            });
            differs
        });
    }

    fn close(&mut self) {
        loop {
            let (window, now) = (self.windows.next(), self.now);
            let waiting = |exporter: &Exporter| !exporter.lets_close(window, now);
            if now - window.to < SHORTEST_WAIT || self.exporters.values().any(waiting) {
                return;
            }
            let lag = self.exporters.values().map(Exporter::lag_of_the_lost).max().unwrap_or(0);
            let mut own = Lack::default();
            self.marks.lack(Span { from: window.from, to: window.to + lag }, &mut own);
            let lacks =
                self.exporters.iter().map(|(address, exporter)| (Some(*address), exporter.lack(window, now)));
            self.windows.close_next(lacks.chain([(None, own)]).collect(), now);
        }
    }

    /// First verdicts come in the order of their windows. One is repeated when a window's gaps change, or a
    /// record was counted into it.
    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        self.windows.poll_verdict()
    }

    /// Every exporter that is sending has reported its traffic up to here. Never more than two seconds ago.
    pub fn seen_through(&self) -> Time {
        let each = self.exporters.values().flat_map(|exporter| {
            exporter.streams.values().filter_map(|stream| stream.seen_through(exporter.local(self.now)))
        });
        Time(each.fold(self.now, Ms::min).max(self.now - FURTHEST_BEHIND) + self.windows.shift())
    }

    /// By address.
    pub fn health(&self) -> Vec<ExporterHealth> {
        self.exporters.values().map(|exporter| health(exporter, self.now, self.windows.shift())).collect()
    }
}
