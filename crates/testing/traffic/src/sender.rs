//! The driver: generators on threads, with a real socket for each router and collector.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use floodwall_model::{Time, Volume};
use ipnet::IpNet;
use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, MultiHeaders, sendmmsg};
use serde::{Deserialize, Serialize};

use crate::generator::add_up;
use crate::router::Batch;
use crate::scenario::Format;
use crate::{Blocks, Generator, Truth, World};

const TICK: Duration = Duration::from_millis(4);
/// A tick that starts this late shows in the measurements.
const LATE: Duration = Duration::from_millis(20);
/// How often a thread takes the blocks, and how often it also hands over its drops.
const EXCHANGE_EVERY_TICKS: u64 = 5;
const DROPS_EVERY_TICKS: u64 = 15;
const DATAGRAMS_A_CALL: usize = 64;
/// About a tenth of a core. A thread that needs under its fair share keeps time beside busy processes, with no
/// priority. One that needs half a core falls behind whenever it is put on the same core as two of them.
const DATAGRAMS_A_THREAD: f64 = 25_000.0;

/// This machine's clock.
pub fn wall_clock() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64)
}

/// How well the sender kept to the scenario.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    pub ticks: u64,
    /// Ticks that started over 20 ms late.
    pub late_ticks: u64,
    pub worst_delay_ms: u64,
    /// Background records that were never made, because the sender was too far behind.
    pub skipped_records: u64,
    pub datagrams: u64,
    /// Datagrams that the kernel would not take.
    pub refused_datagrams: u64,
}

impl Pace {
    /// Adds the figures of another thread or process.
    pub fn join(&mut self, other: Self) {
        self.ticks += other.ticks;
        self.late_ticks += other.late_ticks;
        self.worst_delay_ms = self.worst_delay_ms.max(other.worst_delay_ms);
        self.skipped_records += other.skipped_records;
        self.datagrams += other.datagrams;
        self.refused_datagrams += other.refused_datagrams;
    }

    /// Whether the load was lighter than asked, or so uneven as to show in a 99th percentile.
    pub fn fell_behind(&self) -> bool {
        self.skipped_records > 0 || self.refused_datagrams > 0 || self.late_ticks * 1000 > self.ticks
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ticks, late_ticks, worst_delay_ms, skipped_records, refused_datagrams, .. } = self;
        if self.fell_behind() {
            write!(
                f,
                "FELL BEHIND: {late_ticks} of {ticks} ticks late, {skipped_records} records skipped, "
            )?;
            write!(f, "{refused_datagrams} datagrams refused, ")?;
        } else {
            write!(f, "kept pace, ")?;
        }
        write!(f, "worst delay {worst_delay_ms} ms")
    }
}

#[derive(Default)]
struct Edge {
    blocks: Arc<Blocks>,
    /// As each thread gave them. Whoever takes them adds them up, since no router has time for that in a storm.
    drops: Vec<Vec<(IpNet, Volume)>>,
}

#[derive(Default)]
struct Shared {
    edge: Mutex<Edge>,
    stop: AtomicBool,
}

impl Shared {
    fn edge(&self) -> MutexGuard<'_, Edge> {
        self.edge.lock().expect("no thread panics while it holds the edge")
    }
}

/// What a sender's routers drop.
pub struct DropCounters(Arc<Shared>);

impl DropCounters {
    /// What each block dropped since the last call, on the wire.
    pub fn take(&self) -> BTreeMap<IpNet, Volume> {
        let drops = std::mem::take(&mut self.0.edge().drops);
        add_up(drops.into_iter().flatten())
    }
}

/// Routers that are exporting. Dropping it stops them.
pub struct Sender {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<(Truth, Pace)>>,
}

impl Sender {
    /// Plays `routers` from `start` by this machine's clock, on as many threads as their load needs.
    /// With `from`, they share that address and differ by port, like the line cards of one router.
    pub fn start(
        world: &Arc<World>,
        start: Time,
        routers: &[u32],
        from: Option<Ipv4Addr>,
        collectors: &[SocketAddr],
    ) -> io::Result<Self> {
        let mut sender = Self { shared: Arc::default(), threads: Vec::new() };
        let (threads, hides_drops) = (threads_for(world, routers), world.scenario().routers.hide_drops);
        // They are dealt round, since a surge comes through the first of them.
        for number in 0..threads.min(routers.len()) {
            let mut routers = Vec::from_iter(routers.iter().copied().skip(number).step_by(threads));
            routers.sort_unstable();
            let sockets = routers.iter().map(|router| connect(world, *router, from, collectors));
            let sockets = sockets.collect::<io::Result<Vec<_>>>()?;
            let generator = Generator::new(world.clone(), start, routers);
            let shared = sender.shared.clone();
            // Threads tick out of step, as routers do.
            let phase = TICK * number as u32 / threads as u32;
            let thread = thread::Builder::new().name(format!("routers-{number}"));
            sender
                .threads
                .push(thread.spawn(move || play(generator, &sockets, start, phase, hides_drops, &shared))?);
        }
        Ok(sender)
    }

    pub fn set_blocks(&self, blocks: Blocks) {
        let old = self.shared.edge().blocks.clone();
        // The threads have the old ones in their caches.
        if old.all != blocks.all {
            self.shared.edge().blocks = Arc::new(blocks);
        }
    }

    pub fn drops(&self) -> DropCounters {
        DropCounters(self.shared.clone())
    }

    /// Whether every router has played the whole scenario.
    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Stops the routers, if they have not finished, and returns what they sent.
    pub fn finish(mut self) -> (Truth, Pace) {
        self.shared.stop.store(true, Ordering::Relaxed);
        let (mut truth, mut pace) = (Truth::default(), Pace::default());
        for thread in self.threads.drain(..) {
            let (its_truth, its_pace) =
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            truth.join(its_truth);
            pace.join(its_pace);
        }
        (truth, pace)
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
    }
}

fn threads_for(world: &World, routers: &[u32]) -> usize {
    let spec = &world.scenario().routers;
    let records = world.peak_rate() as f64 / f64::from(spec.count);
    let a_datagram =
        |router: &u32| if world.routers[*router as usize].format == Format::Sflow { 7.0 } else { 25.0 };
    let copies = |router: &u32| if world.routers[*router as usize].is_dual { 2.0 } else { 1.0 };
    let datagrams: f64 = routers.iter().map(|router| copies(router) * records / a_datagram(router)).sum();
    ((datagrams / DATAGRAMS_A_THREAD).ceil() as usize).max(1)
}

fn connect(
    world: &World,
    router: u32,
    from: Option<Ipv4Addr>,
    collectors: &[SocketAddr],
) -> io::Result<Vec<UdpSocket>> {
    let source = from.unwrap_or(world.router_address(router));
    let connect = |collector: SocketAddr| {
        let socket =
            UdpSocket::bind((source, 0)).and_then(|socket| socket.connect(collector).map(|()| socket));
        socket.map_err(|error| io::Error::new(error.kind(), format!("from {source} to {collector}: {error}")))
    };
    world.collectors_of(router, collectors.len()).map(|collector| connect(collectors[collector])).collect()
}

fn play(
    mut generator: Generator,
    sockets: &[Vec<UdpSocket>],
    start: Time,
    phase: Duration,
    hides_drops: bool,
    shared: &Shared,
) -> (Truth, Pace) {
    let (mut pace, mut drops) = (Pace::default(), Vec::new());
    let mut headers = MultiHeaders::preallocate(DATAGRAMS_A_CALL, None);
    let mut due = Instant::now() + phase;
    while !generator.is_finished() && !shared.stop.load(Ordering::Relaxed) {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let delay = due.elapsed();
        due += TICK * (1 + (delay.as_micros() / TICK.as_micros()) as u32);
        if wall_clock() < start {
            continue;
        }
        pace.ticks += 1;
        pace.late_ticks += u64::from(delay > LATE);
        pace.worst_delay_ms = pace.worst_delay_ms.max(delay.as_millis() as u64);

        generator.sample(wall_clock());
        for (position, sockets) in sockets.iter().enumerate() {
            let batch = generator.export(position, wall_clock());
            sockets.iter().for_each(|socket| send(socket, batch, &mut headers, &mut pace));
        }
        // Whoever holds the lock may be waiting for a core. The next exchange makes up for this one.
        if pace.ticks % EXCHANGE_EVERY_TICKS == 0
            && let Ok(blocks) = shared.edge.try_lock().map(|edge| edge.blocks.clone())
        {
            generator.set_blocks(blocks);
        }
        if pace.ticks % DROPS_EVERY_TICKS == 0 {
            drops.push(generator.take_loose_drops());
            drops.retain(|drops| !drops.is_empty() && !hides_drops);
            _ = shared.edge.try_lock().map(|mut edge| edge.drops.append(&mut drops));
        }
    }
    pace.skipped_records = generator.skipped();
    (generator.take_truth(), pace)
}

fn send(socket: &UdpSocket, batch: &Batch, headers: &mut MultiHeaders<()>, pace: &mut Pace) {
    let datagrams: Vec<[IoSlice<'_>; 1]> = batch.iter().map(|bytes| [IoSlice::new(bytes)]).collect();
    let mut unsent = &datagrams[..];
    while !unsent.is_empty() {
        let call = &unsent[..unsent.len().min(DATAGRAMS_A_CALL)];
        let connected = &[None; DATAGRAMS_A_CALL][..call.len()];
        let done = match sendmmsg(socket.as_raw_fd(), headers, call, connected, [], MsgFlags::empty()) {
            Ok(sent) => sent.count(),
            // An earlier datagram found its collector down. A router takes no notice.
            Err(Errno::ECONNREFUSED | Errno::EINTR) => 0,
            Err(_) => {
                pace.refused_datagrams += 1;
                1
            }
        };
        pace.datagrams += done as u64;
        unsent = &unsent[done..];
    }
}
