//! Plays a plan's routers in real time, and records how late they ran.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::encode::{Encoder, Flow};
use crate::plan::{Format, Plan, Router, Stream, TICKS, tick};
use crate::record::{Clock, Played};

const TICK_MS: i64 = 1000 / TICKS;
/// floodwall takes a router's quickest datagrams to arrive within this time.
const PROMPT: f64 = 0.02;

pub(crate) fn address(router: usize) -> Ipv4Addr {
    Ipv4Addr::from((127 << 24) + (1 << 16) + 1 + router as u32)
}

struct Exporter<'a> {
    router: &'a Router,
    socket: UdpSocket,
    collectors: Vec<SocketAddr>,
    moves: Option<(f64, SocketAddr)>,
    encoder: Encoder,
    random: StdRng,
    waiting: VecDeque<Flow>,
    overtaken: Option<Vec<u8>>,
    templates_due: f64,
    /// Datagrams on their way, and when each arrives.
    queue: VecDeque<(f64, Vec<u8>)>,
}

/// Plays the routers in `mine` from second `from` on, and tells of each second when it is over.
pub(crate) fn play(
    plan: &Plan,
    collectors: &[SocketAddr],
    clock: Clock,
    mine: &[usize],
    from: i64,
    mut tell: impl FnMut(Played),
) -> Result<()> {
    let mut exporters: Vec<Option<Exporter>> = plan.routers.iter().map(|_| None).collect();
    for &index in mine {
        exporters[index] = Some(Exporter::new(plan, index, collectors, clock, from * TICKS)?);
    }
    let streams: Vec<Turns> = plan.streams.iter().map(|stream| Turns::new(stream, &exporters)).collect();
    let mut last_prompt = from as f64;
    for second in from..plan.seconds.ceil() as i64 {
        let mut played = Played { second: second as usize, ..Played::default() };
        let ticks = second * TICKS..tick(plan.seconds).min((second + 1) * TICKS);
        let mut busy = vec![Vec::new(); TICKS as usize];
        for turns in &streams {
            let ended = (second - turns.stream.held / TICKS) as f64;
            if turns.stream.during.start < ended + 2.0 && ended - 2.0 < turns.stream.during.end {
                turns.busy_ticks(ticks.clone(), &mut |now| busy[(now - ticks.start) as usize].push(turns));
            }
        }
        for (now, busy) in ticks.zip(busy) {
            let due = now as f64 / TICKS as f64;
            clock.sleep_until(due);
            busy.iter().for_each(|turns| turns.hand_out(now, &mut exporters));
            for exporter in exporters.iter_mut().flatten() {
                exporter.export(due, clock, &mut played)?;
            }
            if clock.now() - due < PROMPT {
                last_prompt = due;
            }
            played.longest_behind = played.longest_behind.max(due - last_prompt);
            played.lateness = played.lateness.max(clock.now() - due);
        }
        tell(played);
    }
    Ok(())
}

/// A stream, and the turns in it of the routers that one thread plays. A thread has under a hundredth of a large run's
/// routers, so it must not look at the others' turns, nor at every stream in every tick.
struct Turns<'a> {
    stream: &'a Stream,
    /// Each turn's place in the round, and its router, in order.
    mine: Vec<(u64, usize)>,
}

impl<'a> Turns<'a> {
    fn new(stream: &'a Stream, exporters: &[Option<Exporter>]) -> Self {
        let all = (0..).zip(stream.routers.iter().copied());
        Self { stream, mine: all.filter(|(_, router)| exporters[*router].is_some()).collect() }
    }

    /// The first of each turn's records that end in these ticks, with its router, in order.
    fn firsts(&self, ticks: Range<i64>) -> impl Iterator<Item = (u64, usize)> {
        let [first, end] = [ticks.start, ticks.end].map(|at| self.stream.before(at - self.stream.held));
        let round = (self.stream.routers.len() as u64).max(1);
        let (passed, coming) =
            self.mine.split_at(self.mine.partition_point(|(place, _)| *place < first % round));
        let record =
            move |&(place, router): &(u64, usize)| (first + (place + round - first % round) % round, router);
        coming.iter().chain(passed).map(record).take_while(move |(index, _)| *index < end)
    }

    /// Calls `visit` for each of these ticks in which some of the records are these routers'.
    fn busy_ticks(&self, ticks: Range<i64>, visit: &mut impl FnMut(i64)) {
        let middle = ticks.start.midpoint(ticks.end);
        match ticks.end - ticks.start {
            _ if self.firsts(ticks.clone()).next().is_none() => {}
            1 => visit(ticks.start),
            _ => [ticks.start..middle, middle..ticks.end]
                .into_iter()
                .for_each(|half| self.busy_ticks(half, visit)),
        }
    }

    /// Gives each router its turns of the records that end at tick `now`.
    fn hand_out(&self, now: i64, exporters: &mut [Option<Exporter>]) {
        let (stream, ended) = (self.stream, now - self.stream.held);
        let end = stream.before(ended + 1);
        for (start, router) in self.firsts(now..now + 1) {
            let exporter = exporters[router].as_mut().expect("it is one of this thread's");
            exporter.waiting.extend((start..end).step_by(stream.routers.len()).map(|index| Flow {
                sample: stream.table[index as usize % stream.table.len()],
                packets: stream.packets(),
                start_ms: (ended - stream.span) * TICK_MS,
                end_ms: ended * TICK_MS,
            }));
        }
    }
}

impl<'a> Exporter<'a> {
    /// One that starts at a tick after 0 numbers its datagrams as if all the earlier ones had been sent.
    fn new(plan: &'a Plan, index: usize, collectors: &[SocketAddr], clock: Clock, from: i64) -> Result<Self> {
        let router = &plan.routers[index];
        let mut encoder = Encoder::new(router, address(router.chassis), clock.origin * 1000);
        let share = |stream: &Stream| {
            let turns = stream.routers.iter().filter(|&&router| router == index).count() as u64;
            stream.before(from).div_ceil(stream.routers.len() as u64) * turns
        };
        encoder.skip(plan.streams.iter().filter(|s| s.before(from) > 0).map(share).sum(), from as u64);
        Ok(Self {
            router,
            socket: UdpSocket::bind((address(router.chassis), 0))?,
            collectors: router.collectors.iter().map(|&collector| collectors[collector]).collect(),
            moves: router.moves.map(|(at, collector)| (at, collectors[collector])),
            encoder,
            random: StdRng::seed_from_u64(plan.random.clone().random::<u64>() ^ index as u64),
            waiting: VecDeque::new(),
            overtaken: None,
            templates_due: 0.0,
            queue: VecDeque::new(),
        })
    }

    fn export(&mut self, due: f64, clock: Clock, sent: &mut Played) -> Result<()> {
        if let Some((_, collector)) = self.moves.take_if(|(at, _)| *at <= due) {
            self.collectors = vec![collector];
        }
        while let Some((_, datagram)) = self.queue.pop_front_if(|(arrives, _)| *arrives <= due) {
            self.socket.send_to(&datagram, self.collectors[0])?;
        }
        if self.router.stall.contains(&due)
            || (tick(due) + i64::from(self.router.sequence)) % self.router.every != 0
        {
            return Ok(());
        }
        if self.router.restamps {
            let now_ms = tick(due) * TICK_MS;
            self.waiting.iter_mut().for_each(|flow| (flow.start_ms, flow.end_ms) = (now_ms, now_ms));
        }
        let ripe_ms = tick(due - self.router.lag) * TICK_MS;
        let ripe = self.waiting.partition_point(|flow| flow.end_ms <= ripe_ms).min(self.router.most_at_once);
        let capacity = self.encoder.capacity();
        let sflow = self.router.format == Format::Sflow;
        let batches = self.waiting.make_contiguous()[..ripe].chunk_by(|a, b| !sflow || a.end_ms == b.end_ms);
        for flows in batches.flat_map(|batch| batch.chunks(capacity)) {
            let templates = due >= self.templates_due && self.router.announcing.contains(&due);
            if templates {
                let change = self.router.new_sampling.map(|new| new.announced).filter(|&at| at > due);
                self.templates_due = change.unwrap_or(f64::INFINITY).min(due + 1.0);
            }
            let datagram = self.encoder.datagram(flows, templates, (clock.now() * 1000.0) as i64);
            sent.records += flows.len() as u64;
            if self.router.lossy.contains(&due) && self.random.random_bool(self.router.loss) {
                sent.lost.push(due);
                for collector in self.collectors.iter().skip(1).filter(|_| self.router.loses_one_copy) {
                    self.socket.send_to(datagram, collector)?;
                }
                continue;
            }
            if self.router.queued.contains(&due) {
                let depth = (due - self.router.queued.start).min(self.router.queued.end - due);
                let delay = self.router.delay + self.router.wander * (due - self.router.queued.start).sin();
                self.queue.push_back((due + (depth / 2.0).min(delay), datagram.to_vec()));
                continue;
            }
            if self.overtaken.is_none() && self.random.random_bool(self.router.reorder) {
                self.overtaken = Some(datagram.to_vec());
                continue;
            }
            let (copies, overtaken) =
                (1 + usize::from(self.random.random_bool(self.router.duplicate)), self.overtaken.take());
            for datagram in std::iter::repeat_n(datagram, copies).chain(overtaken.as_deref()) {
                for collector in &self.collectors {
                    self.socket.send_to(datagram, collector)?;
                }
            }
        }
        self.waiting.drain(..ripe);
        Ok(())
    }
}
