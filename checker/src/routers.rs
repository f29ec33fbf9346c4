//! Plays a plan's routers in real time, and records how late they ran.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::encode::{Encoder, Flow};
use crate::plan::{Format, Plan, Router, TICKS, tick};
use crate::record::{Clock, Sent};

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
    encoder: Encoder,
    random: StdRng,
    waiting: VecDeque<Flow>,
    overtaken: Option<Vec<u8>>,
    templates_due: f64,
}

/// Plays the routers whose index leaves `part` when divided by `parts`.
pub(crate) fn play(
    plan: &Plan,
    collectors: &[SocketAddr],
    clock: Clock,
    part: usize,
    parts: usize,
) -> Result<Sent> {
    let mut exporters = Vec::new();
    for (index, router) in plan.routers.iter().enumerate().skip(part).step_by(parts) {
        exporters.push(Exporter {
            router,
            socket: UdpSocket::bind((address(index), 0))?,
            collectors: router.collectors.iter().map(|&collector| collectors[collector]).collect(),
            encoder: Encoder::new(router, address(index), clock.origin * 1000),
            random: StdRng::seed_from_u64(plan.random.clone().random::<u64>() ^ index as u64),
            waiting: VecDeque::new(),
            overtaken: None,
            templates_due: 0.0,
        });
    }
    let mut sent = Sent { lateness: vec![0.0; plan.seconds as usize + 1], ..Sent::default() };
    let mut last_prompt = 0.0;
    for now in 0..tick(plan.seconds) {
        let due = now as f64 / TICKS as f64;
        clock.sleep_until(due);
        for stream in plan.streams.iter().filter(|s| s.during.start - 1.0 < due && due < s.during.end + 1.0) {
            let (first, end, turn) = (stream.before(now), stream.before(now + 1), stream.routers.len());
            for start in (first..end).take(turn) {
                let router = stream.routers[start as usize % turn];
                if router % parts == part {
                    exporters[router / parts].waiting.extend((start..end).step_by(turn).map(|index| Flow {
                        sample: stream.table[index as usize % stream.table.len()],
                        weight: stream.weight,
                        start_ms: (now - stream.span) * TICK_MS,
                        end_ms: now * TICK_MS,
                    }));
                }
            }
        }
        for exporter in &mut exporters {
            exporter.export(due, clock, &mut sent)?;
        }
        if clock.now() - due < PROMPT {
            last_prompt = due;
        }
        sent.longest_behind = sent.longest_behind.max(due - last_prompt);
        let worst = &mut sent.lateness[due as usize];
        *worst = worst.max(clock.now() - due);
    }
    Ok(sent)
}

impl Exporter<'_> {
    fn export(&mut self, due: f64, clock: Clock, sent: &mut Sent) -> Result<()> {
        if self.router.stall.contains(&due)
            || (tick(due) + i64::from(self.router.sequence)) % self.router.every != 0
        {
            return Ok(());
        }
        let ripe_ms = tick(due - self.router.lag) * TICK_MS;
        let ripe = self.waiting.partition_point(|flow| flow.end_ms <= ripe_ms);
        let capacity = self.encoder.capacity();
        let sflow = self.router.format == Format::Sflow;
        let batches = self.waiting.make_contiguous()[..ripe].chunk_by(|a, b| !sflow || a.end_ms == b.end_ms);
        for flows in batches.flat_map(|batch| batch.chunks(capacity)) {
            let templates = due >= self.templates_due && self.router.announcing.contains(&due);
            if templates {
                self.templates_due = due + 1.0;
            }
            let datagram = self.encoder.datagram(flows, templates, (clock.now() * 1000.0) as i64);
            sent.records += flows.len() as u64;
            if self.router.lossy.contains(&due) && self.random.random_bool(self.router.loss) {
                sent.lost.push(due);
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
