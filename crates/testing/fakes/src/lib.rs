//! A cluster's machines and network in memory, for tests and simulations.
//!
//! Only the lowest layer is replaced: sockets, files and oscillators. Framing, queues, liveness, reconnection
//! and redb are the real ones. On a single-threaded runtime with paused time, a seed decides the whole run.

mod drive;
mod pipe;
mod processor;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::{Lineage, Member, NodeName, Role, ShardId, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::io::BufReader;
use tokio::time::Instant;

pub use drive::DiskImage;
pub use pipe::Conditions;
pub use processor::Processor;

use self::drive::{Drive, Mount, Power};
use self::pipe::{Medium, Pipe};
use floodwall_node::seam::Oscillator;
use floodwall_node::seam::{Dial, Dialling, Mesh, Task, Verified};
use floodwall_node::{Clock, Disk, Env, Monitor, Peer, Upgrades};

/// How long a dial into a cut takes to fail.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);

/// A runtime of one thread with tokio's own randomness seeded. A simulation adds `start_paused(true)`.
pub fn seeded_runtime(seed: u64) -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    #[cfg(not(tokio_unstable))]
    tracing::warn!(seed, "built without `--cfg tokio_unstable`, so this seed may not replay");
    builder.enable_time();
    builder
}

/// A member for a [`World`], where addresses mean nothing.
pub fn member(name: &str, role: Role, shard: Option<ShardId>) -> Member {
    Member {
        name: name.into(),
        role,
        peer: format!("{name}:1"),
        http: format!("http://{name}:2"),
        shard,
        key_generation: 0,
        edge: None,
    }
}

/// The machines of a cluster, and the network between them. Methods panic on a name that is not a member's.
#[derive(Clone)]
pub struct World(Arc<Shared>);

struct Shared {
    origin: Instant,
    medium: Arc<Mutex<Medium>>,
    machines: Mutex<BTreeMap<NodeName, Machine>>,
    /// What the newest bundles say.
    declared: Mutex<(Lineage, Option<NodeName>)>,
}

struct Machine {
    member: Member,
    quartz: Arc<Quartz>,
    drive: Arc<Mutex<Drive>>,
    processor: Processor,
    running: Option<Arc<Mesh>>,
    /// That of the bundle with which it last started.
    lineage: Lineage,
}

impl World {
    /// What a right clock shows when a world is made. It starts a minute.
    pub const START: Time = Time(1_800_000_000_000);

    /// Every clock is right, every disk empty, and the network instant. Call it inside the runtime.
    pub fn new(seed: u64, members: Vec<Member>) -> Self {
        let medium =
            Medium { rng: StdRng::seed_from_u64(seed), conditions: Conditions::default(), cuts: [].into() };
        let world = Self(Arc::new(Shared {
            origin: Instant::now(),
            medium: Arc::new(medium.into()),
            machines: Mutex::default(),
            declared: Mutex::default(),
        }));
        members.into_iter().for_each(|member| world.add(member));
        world
    }

    /// Adds a machine. Nodes that start later have it in their configuration.
    pub fn add(&self, member: Member) {
        let quartz = Arc::new(Quartz { origin: self.0.origin, errors: Mutex::default() });
        let (drive, processor) = Default::default();
        let machine = Machine { member, quartz, drive, processor, running: None, lineage: Lineage::FIRST };
        self.0.machines.lock().unwrap().insert(machine.member.name.clone(), machine);
    }

    /// What a right clock shows.
    pub fn now(&self) -> Time {
        Self::START.plus_ms(self.0.origin.elapsed().as_millis() as i64)
    }

    /// Starts a node on its machine's disk, crashing it first if it runs.
    pub fn env(&self, name: &str) -> Env {
        self.env_with(name, Upgrades::default())
    }

    /// The same for a node that takes part in upgrades.
    pub fn env_with(&self, name: &str, upgrades: Upgrades) -> Env {
        self.crash(name);
        if self.has_torn(name) {
            self.drive(name, |drive| drive.power = Power::On);
        }
        let members: Vec<_> =
            self.0.machines.lock().unwrap().values().map(|machine| machine.member.clone()).collect();
        let controllers = members.iter().filter(|member| member.role == Role::Controller).cloned().collect();
        let rng = StdRng::from_rng(&mut self.0.medium.lock().unwrap().rng);
        let (lineage, restored_from) = self.0.declared.lock().unwrap().clone();
        self.machine(name, |machine| {
            machine.lineage = lineage;
            let me = machine.member.clone();
            let clock = Clock::new(machine.quartz.clone());
            let monitor = Monitor::new(&clock);
            let (processor, boot) = (machine.processor.clone(), machine.drive.lock().unwrap().boot);
            let mount = Mount { drive: machine.drive.clone(), boot, processor: processor.clone() };
            let dial = Box::new(Dialler { world: self.clone(), me: Peer::from(&me), processor, upgrades });
            let (mesh, net, inbox) = Mesh::start(me.clone(), members, dial, &monitor);
            machine.running = Some(mesh);
            Env {
                secret: std::array::from_fn(|place| name.bytes().nth_back(place).unwrap_or(0)),
                me,
                lineage,
                restored_from,
                controllers,
                net,
                inbox,
                clock,
                disk: Disk::new(Arc::new(mount)),
                rng,
                monitor,
                tokens: Default::default(),
            }
        })
    }

    /// Closes a node's connections and drops its databases' unsynced writes. Its [`Env`] reaches nothing afterwards;
    /// ending the role's task is up to the caller. For a power cut that peers hear nothing of, isolate it first.
    pub fn crash(&self, name: &str) {
        self.drive(name, |drive| drive.boot += 1);
        if let Some(mesh) = self.machine(name, |machine| machine.running.take()) {
            mesh.stop();
        }
    }

    /// What a machine's connections and disk jobs run on. To pause its role with them, run that on it too.
    pub fn processor(&self, name: &str) -> Processor {
        self.machine(name, |machine| machine.processor.clone())
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.0.medium.lock().unwrap().conditions = conditions;
    }

    /// Holds back everything that `from` sends to `to`.
    pub fn cut(&self, from: &str, to: &str) {
        self.0.medium.lock().unwrap().cuts.insert((from.into(), to.into()));
    }

    /// Cuts a node off from all others, both ways.
    pub fn isolate(&self, name: &str) {
        for other in self.0.machines.lock().unwrap().keys() {
            self.cut(name, other);
            self.cut(other, name);
        }
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.0.medium.lock().unwrap().cuts.clear();
    }

    /// Steps a machine's wall clock.
    pub fn step_clock(&self, name: &str, by_ms: i64) {
        self.machine(name, |machine| machine.quartz.errors.lock().unwrap().wall_us += by_ms * 1000);
    }

    /// From now on, both of a machine's clocks gain this many parts in a million. Its timers do not.
    pub fn set_drift(&self, name: &str, ppm: i64) {
        self.machine(name, |machine| machine.quartz.set_drift(ppm));
    }

    /// A copy of what a machine's disk has synced.
    pub fn disk_image(&self, name: &str) -> DiskImage {
        self.drive(name, |drive| drive.synced.clone())
    }

    /// As `floodwall restore`: nodes that start from now on are of a new lineage, and connect to none of an earlier one.
    pub fn declare_restore(&self, from: Option<&str>) {
        let lineage = Lineage(rand::Rng::random_range(&mut self.0.medium.lock().unwrap().rng, 1..=u64::MAX));
        *self.0.declared.lock().unwrap() = (lineage, from.map(NodeName::from));
    }

    /// Crashes a node and replaces its disk's content. The default image wipes it.
    pub fn restore_disk(&self, name: &str, image: DiskImage) {
        self.crash(name);
        self.drive(name, |drive| (drive.synced, drive.cache) = (image, Default::default()));
    }

    /// While a disk is full, every write to it fails.
    pub fn set_disk_full(&self, name: &str, full: bool) {
        self.drive(name, |drive| drive.full = full);
    }

    /// Has a node's disk lose power during its next sync, of which only some sectors are then written.
    /// With `false`, calls that off.
    pub fn set_tearing(&self, name: &str, tearing: bool) {
        let rng = StdRng::from_rng(&mut self.0.medium.lock().unwrap().rng);
        self.drive(name, |drive| drive.power = if tearing { Power::Failing(rng.into()) } else { Power::On });
    }

    /// Whether a sync has been torn, and the node has not started again since.
    pub fn has_torn(&self, name: &str) -> bool {
        self.drive(name, |drive| matches!(drive.power, Power::Off))
    }

    /// Sets how long each offloaded job takes on a machine.
    pub fn set_disk_latency(&self, name: &str, latency: Duration) {
        self.drive(name, |drive| drive.latency = latency);
    }

    fn machine<T>(&self, name: &str, action: impl FnOnce(&mut Machine) -> T) -> T {
        action(
            self.0.machines.lock().unwrap().get_mut(name).unwrap_or_else(|| panic!("{name} is not a member")),
        )
    }

    fn drive<T>(&self, name: &str, action: impl FnOnce(&mut Drive) -> T) -> T {
        self.machine(name, |machine| action(&mut machine.drive.lock().unwrap()))
    }
}

struct Dialler {
    upgrades: Upgrades,
    world: World,
    me: Peer,
    processor: Processor,
}

impl Dial for Dialler {
    fn upgrades(&self) -> Upgrades {
        self.upgrades.clone()
    }

    fn host(&self, task: Task) -> Task {
        Box::pin(self.processor.run(task))
    }

    fn dial<'a>(&'a self, peer: &'a Peer, _address: &'a str) -> Dialling<'a> {
        Box::pin(async move {
            let (world, from, to) = (&self.world.0, &self.me.name, &peer.name);
            let cut = |a: &NodeName, b: &NodeName| {
                world.medium.lock().unwrap().cuts.contains(&(a.clone(), b.clone()))
            };
            if cut(from, to) || cut(to, from) {
                tokio::time::sleep(CONNECT_TIMEOUT).await;
                return Err(io::ErrorKind::TimedOut.into());
            }
            // TCP and TLS take five trips before the other side knows who is calling.
            let handshake = (0..5).map(|_| world.medium.lock().unwrap().draw_delay()).sum();
            tokio::time::sleep(handshake).await;
            let running = world.machines.lock().unwrap().get(to).and_then(|machine| machine.running.clone());
            let mesh = running.ok_or(io::ErrorKind::ConnectionRefused)?;
            if self.world.machine(from, |it| it.lineage) != self.world.machine(to, |it| it.lineage) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "another authority signed its key"));
            }
            let (here, there) = Pipe::pair(&world.medium, from, to);
            // Machines here have no keys, so none is out of date.
            let verified = |pipe| Verified {
                stream: Box::new(BufReader::new(pipe)),
                key_generation: u32::MAX,
                is_other_release: false,
            };
            mesh.accept(&self.me, verified(there));
            Ok(verified(here))
        })
    }
}

/// A machine's clocks, which run on the runtime's.
struct Quartz {
    origin: Instant,
    errors: Mutex<Errors>,
}

#[derive(Default)]
struct Errors {
    wall_us: i64,
    ppm: i64,
    /// When the drift was last set, and what the monotonic clock showed then.
    set_at_us: i64,
    shown_us: i64,
}

impl Quartz {
    fn set_drift(&self, ppm: i64) {
        let shown_us = self.monotonic();
        let mut errors = self.errors.lock().unwrap();
        *errors = Errors { ppm, set_at_us: self.origin.elapsed().as_micros() as i64, shown_us, ..*errors };
    }
}

impl Oscillator for Quartz {
    fn monotonic(&self) -> i64 {
        let errors = self.errors.lock().unwrap();
        let since = self.origin.elapsed().as_micros() as i64 - errors.set_at_us;
        errors.shown_us + since + since * errors.ppm / 1_000_000
    }

    fn wall(&self) -> i64 {
        let monotonic = self.monotonic();
        World::START.0 * 1000 + monotonic + self.errors.lock().unwrap().wall_us
    }

    fn kernel_wall(&self) -> i64 {
        self.wall()
    }
}
