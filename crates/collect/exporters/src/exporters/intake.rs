//! A datagram's way in: to its exporter and stream, past the check for copies, and through the decoder.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use floodwall_flow::{Header, StreamId};
use floodwall_model::Instant;
use floodwall_wire::tally::{Loss, StreamKey, Tally};

use super::{Exporters, MAX_EXPORTERS, MAX_STREAMS, Refusal, TEMPLATES_LAST, ms};
use crate::duplicates::Seen;
use crate::exporter::{Exporter, settings_of};
use crate::gaps::Reason;
use crate::outlet::{Batch, Outlet};
use crate::senders::Identity;
use crate::span::{Ms, SECOND, Span};
use crate::stream::WARM_UP;
use crate::succession::Move;

/// A stream that is heard this long after another began to carry on its numbers is a different router's.
const STRAGGLING: Ms = SECOND;

impl Exporters {
    /// `arrived` is when the kernel received it, not when it was read.
    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        payload: &[u8],
        arrived: Instant,
        count: &mut dyn FnMut(&Batch<'_>),
    ) -> Result<(), Refusal> {
        let (address, arrived) = (source.ip().to_canonical(), ms(arrived));
        self.socket.observe(arrived, 0, 0);
        let Ok(mut header) = Header::read(source, payload) else {
            return Err(self.refuse_undecodable(address, source.port(), arrived));
        };
        let name = self
            .agents
            .name(address, header.stream.agent, &self.settings, arrived)
            .ok_or(Refusal::NotAllowed)?;
        header.stream.source.set_ip(name);
        let mut exporter = match self.exporters.get_mut(&name) {
            Some(exporter) => exporter,
            None => {
                self.admit(name, address, arrived)?;
                self.exporters.get_mut(&name).expect("it has just been admitted")
            }
        };
        exporter.source = address;
        let is_stale = arrived - exporter.last_heard > TEMPLATES_LAST;
        let identity = exporter.senders.identify(&header, arrived, exporter.router.no_sequence);
        if is_stale {
            self.decoder.forget(name);
        }
        let seen = self.duplicates.check(&header, payload, arrived);
        let is_open = !matches!(identity, Identity::New(_));
        header.stream = match identity {
            Identity::Known(id) => id,
            Identity::Moved(id) => {
                self.decoder.note_port(id, source.port());
                id
            }
            Identity::New(id) if seen == Seen::Never => {
                self.begin_stream(id, &header, address, arrived)?;
                exporter = self.exporters.get_mut(&name).expect("it was admitted above");
                id
            }
            Identity::New(id) => id,
        };
        let datagram = &mut self.datagram;
        if seen != Seen::FromThisPort {
            self.decoder.decode_as(header, payload, datagram);
        }
        if seen != Seen::Never {
            exporter.counters.duplicate_datagrams += 1;
            if seen == Seen::FromThisPort || !is_open || header.stream.source.port() != source.port() {
                exporter.handle_repeat(&header, arrived);
                return Ok(());
            }
            // Its stream still needs to see its number.
            datagram.records.clear();
            datagram.misfits.clear();
            datagram.skips = Default::default();
        }
        let mut outlet = Outlet { windows: &mut self.windows, memory: &mut self.memory, count };
        if !is_open {
            exporter.open_stream(datagram, arrived, &mut outlet);
        }
        exporter.handle_datagram(datagram, payload, arrived, self.duplicates.remembers_since(), &mut outlet);
        Ok(())
    }

    #[cold]
    fn refuse_undecodable(&mut self, address: IpAddr, port: u16, arrived: Ms) -> Refusal {
        if let Some(exporter) = self.exporters.get_mut(&address) {
            exporter.handle_undecodable(port, arrived);
        }
        self.settings.admit(address).map_or(Refusal::NotAllowed, |_| Refusal::Undecodable)
    }

    /// Makes an exporter of a new name, if it is allowed.
    #[cold]
    fn admit(&mut self, name: IpAddr, source: IpAddr, arrived: Ms) -> Result<(), Refusal> {
        let router = settings_of(name, source, None, &self.settings).ok_or(Refusal::NotAllowed)?;
        if self.exporters.len() >= MAX_EXPORTERS || self.streams >= MAX_STREAMS {
            self.marks.add(Reason::TooManyExporters, Span::at(arrived), 1.0);
            return Err(Refusal::TooManyExporters);
        }
        let mut exporter = Exporter::new(router, source, arrived);
        // The collector may have lost its roster while this router was stalled, and the backlog need not show that.
        if arrived - self.started_at < WARM_UP {
            exporter.absent_until = arrived;
        }
        self.exporters.insert_sorted(name, exporter);
        Ok(())
    }

    /// Makes room for a new stream, and notes which others it may be carrying on.
    #[cold]
    fn begin_stream(
        &mut self,
        new: StreamId,
        header: &Header,
        source: IpAddr,
        arrived: Ms,
    ) -> Result<(), Refusal> {
        if self.streams >= MAX_STREAMS {
            self.marks.add(Reason::TooManyExporters, Span::at(arrived), 1.0);
            return Err(Refusal::TooManyExporters);
        }
        self.streams += 1;
        // What is known under its name is from an earlier boot or another router, unless it was loaded from the disk.
        let mut streams =
            self.exporters.get(&new.source.ip()).into_iter().flat_map(|exporter| exporter.streams.keys());
        if new.sender > 0 || streams.any(|other| StreamId { sender: 0, ..*other } == new) {
            self.decoder.forget_stream(new);
        }
        // An sFlow agent that has just been given its own name.
        if let Some(former) = self.exporters.get_mut(&source).filter(|_| source != new.source.ip()) {
            former.hand_over(|old| old.agent == new.agent, arrived);
        }
        let olds =
            self.exporters.values().flat_map(|exporter| exporter.senders.carried_on_by(header, arrived));
        let room = MAX_STREAMS.saturating_sub(self.moves.len());
        self.moves.extend(olds.take(room).map(|old| Move { old, new, began: arrived }));
        Ok(())
    }

    /// The sequence number that a stream has reached, and how many it has skipped on the way. Both wrap.
    pub fn numbers(&self, id: &StreamId) -> Option<(u32, u32)> {
        Some(self.exporters.get(&id.source.ip())?.streams.get(id)?.sequence.progress())
    }

    /// The sequence numbers that each stream with holes has received since this was last asked, or else `all` that are kept.
    pub fn take_tallies(&mut self, all: bool) -> Vec<(StreamId, StreamKey, Vec<Tally>)> {
        let streams = self.exporters.values_mut().flat_map(|exporter| &mut exporter.streams);
        let news = streams.map(|(id, it)| (*id, it.key(id), it.sequence.tallies.take_news(all)));
        news.filter(|(.., tallies)| !tallies.is_empty()).collect()
    }

    /// Takes a replica's answers to those.
    pub fn handle_losses(&mut self, mut losses: BTreeMap<StreamKey, Vec<Loss>>) {
        for (id, stream) in self.exporters.values_mut().flat_map(|exporter| &mut exporter.streams) {
            losses
                .remove(&stream.key(id))
                .into_iter()
                .flatten()
                .for_each(|it| stream.sequence.handle_loss(it));
        }
    }

    /// Stops windows from waiting for a stream that is said to go on elsewhere, if it is silent here.
    pub fn handle_move(&mut self, id: StreamId) {
        if let Some(exporter) = self.exporters.get_mut(&id.source.ip())
            && exporter.streams.get(&id).is_some_and(|stream| stream.is_silent(exporter.local(self.now)))
        {
            exporter.hand_over(|other| *other == id, self.now);
        }
    }

    /// Follows a router whose old stream has fallen silent. Returns whether that is still to be seen.
    pub(super) fn follow(&mut self, &Move { old, new, began }: &Move) -> bool {
        let stream = |id: &StreamId| {
            self.exporters
                .get(&id.source.ip())
                .and_then(|exporter| Some((exporter, exporter.streams.get(id)?)))
        };
        let (Some((from, old_stream)), Some((_, new_stream))) = (stream(&old), stream(&new)) else {
            return false;
        };
        let (now, [former_name, name]) = (from.local(self.now), [old, new].map(|id| id.source.ip()));
        let is_taken = new_stream.tenure.has_predecessor() && name != former_name;
        if old_stream.pace.last_heard > from.local(began) + STRAGGLING || is_taken {
            return false;
        }
        if !old_stream.is_silent(now) {
            return true;
        }
        self.decoder.replace(old, new, true);
        let former_name =
            from.former_name.filter(|_| !self.settings.lists(former_name)).unwrap_or(former_name);
        self.exporters
            .entry(old.source.ip())
            .and_modify(|exporter| exporter.hand_over(|id| *id == old, began));
        self.exporters.entry(name).and_modify(|exporter| {
            exporter.streams.entry(new).and_modify(|stream| _ = stream.tenure.succeed());
            exporter.former_name = Some(former_name).filter(|former| *former != name);
            exporter.apply(&self.settings);
        });
        false
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodwall_flow::Decoder;
    use floodwall_model::Time;
    use floodwall_traffic::{Generator, Scenario, World};

    use super::*;
    use crate::Settings;

    const START: Time = Time(1_800_000_000_000);
    const AGENT: &str = r#"
        seconds = 30
        network = { customers = 5, addresses = 500 }
        routers = { count = 1, records_per_second = 20_000, formats = ["sflow"] }
    "#;

    /// Each datagram of a busy agent, by its millisecond of arrival. Its path has a new fault, or none, every three seconds.
    fn arrivals(seed: u64) -> BTreeMap<i64, Vec<Vec<u8>>> {
        let world = Arc::new(World::new(Scenario::parse(AGENT).unwrap()).unwrap());
        let (mut generator, mut rng) = (Generator::new(world, START, [0]), fastrand::Rng::with_seed(seed));
        let (mut arrivals, mut fault) = (BTreeMap::<_, Vec<_>>::new(), (0, 0));
        for now in 0..30_000 {
            if now % 3_000 == 2_999 {
                fault = (rng.u8(..10), rng.i64(1..1_500));
            }
            generator.tick(START.plus_ms(now), |datagram| {
                let delay = match fault {
                    (1, _) if rng.u8(..50) == 0 => return,
                    (2, length) => rng.i64(0..=length / 20),
                    (3, length) => (length - now % 3_000).max(0),
                    (4, length) => length / 4,
                    _ => 0,
                };
                arrivals.entry(now + delay).or_default().push(datagram.bytes.to_vec());
            });
        }
        arrivals
    }

    #[test]
    fn volleys_change_no_place_verdict_or_health_on_a_path_with_faults() {
        let mut in_volleys = 0;
        for arrivals in (0..4).map(arrivals) {
            let mut both = [true, false]
                .map(|it| (it, Exporters::new(Settings::default(), Decoder::default(), Instant(0), START)));
            for now in 0..30_000 {
                let [with, without] = both.each_mut().map(|(has_volleys, exporters)| {
                    let (mut placed, mut state) = (Vec::new(), None);
                    let mut count = |batch: &Batch| {
                        placed.push((batch.sending.header, batch.sending.latest, batch.places.to_vec()));
                    };
                    for payload in arrivals.get(&now).into_iter().flatten() {
                        for stream in exporters.exporters.values_mut().flat_map(|it| it.streams.values_mut())
                        {
                            stream.volley.take_if(|_| !*has_volleys);
                            in_volleys += u32::from(stream.volley.is_some());
                        }
                        let source = ([127, 0, 0, 2], 6343).into();
                        exporters.handle_datagram(source, payload, Instant(now * 1000), &mut count).unwrap();
                    }
                    if now % 25 == 0 {
                        exporters.handle_tick(Instant(now * 1000), START.plus_ms(now), &mut count);
                        let verdicts = Vec::from_iter(std::iter::from_fn(|| exporters.poll_verdict()));
                        state = Some((verdicts, exporters.health(), exporters.seen_through()));
                    }
                    (placed, state)
                });
                assert_eq!(with, without, "at {now} ms");
            }
        }
        assert!(in_volleys > 50_000, "{in_volleys}");
    }
}
