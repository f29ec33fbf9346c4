//! A node's connections: who they are with, who dials, and making them again.
//!
//! Each peer has one task, which holds at most one connection at a time. That is why its `Up` and `Down`
//! events alternate.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::time::Duration;

use floodwall_keys::generation;
use floodwall_model::{Member, NodeName, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PLAN_IN_FORCE, SUCCEEDED};
use floodwall_wire::sum::Share;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{ByteStream, Connection, Destination, End, message_limit};
use super::framing::KEEPALIVE;
use super::metrics::Metrics;
use super::outbox::Outbox;
use super::{Event, Frame, Inbox, InboxSender, Lane, Net, Peer};
use crate::{Monitor, Upgrades};

/// The pause between attempts to connect doubles from the first of these to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(200));
/// The time between calls to a node that would not have the connection. Each such attempt costs a handshake.
const RETRY_REFUSED: Duration = Duration::from_millis(500);
/// A replica has hundreds of edges, whose handshakes share a thread with its alarms. Their pauses double up to this.
const RETRY_ASIDE: Duration = Duration::from_secs(5);
const DIAL_TIMEOUT: Duration = Duration::from_secs(4);
/// Greets an enforcer that is no member, and is followed by the version of the plan that says so. One that was away
/// while it was retired would otherwise keep its filters for good.
const FAREWELL: [u8; KEEPALIVE.len()] = [u8::MAX; _];
/// How long a farewell waits to be confirmed.
const CONFIRM_WITHIN: Duration = Duration::from_secs(1);
const OUTSIDER_SHOWN_FOR: Duration = Duration::from_secs(3);
/// Anybody can claim a name, so no more are kept.
const MOST_OUTSIDERS: usize = 64;

/// An enforcer that has called and is no member, and the means to confirm that the plan in force lacks it too.
pub type Stranger = (NodeName, oneshot::Sender<()>);

/// A stream, and the generation of the key with which its other end proved who it is.
pub struct Verified {
    pub stream: Box<dyn ByteStream>,
    pub key_generation: u32,
    /// The two ends have no protocol in common, and can only exchange refusals.
    pub is_other_release: bool,
}

pub type Dialling<'a> = Pin<Box<dyn Future<Output = io::Result<Verified>> + Send + 'a>>;

pub type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The network seam, with [`Mesh::accept`] as its other end.
pub trait Dial: Send + Sync {
    /// Connects to `address`, and fails unless it is `peer` that answers.
    fn dial<'a>(&'a self, peer: &'a Peer, address: &'a str) -> Dialling<'a>;

    /// Wraps a peer's task before it is spawned, so that a simulated machine can pause it.
    fn host(&self, task: Task) -> Task {
        task
    }

    /// Whether work may go to other threads. A simulation has only one.
    fn has_threads(&self) -> bool {
        false
    }

    /// Only a process takes part in upgrades.
    fn upgrades(&self) -> Upgrades {
        Upgrades::default()
    }
}

/// Whether `from` opens the connection to `to`. Of two nodes that talk, exactly one does.
fn dials(from: &Member, to: &Member) -> bool {
    match (from.role, to.role) {
        (Role::Controller, Role::Controller) => from.name < to.name,
        (Role::Aggregator, Role::Aggregator) => from.shard == to.shard && from.name < to.name,
        (Role::Collector | Role::Enforcer, Role::Aggregator) | (_, Role::Controller) => true,
        _ => false,
    }
}

/// Whether two roles' nodes connect only on demand, to pass [`Share`]s. Neither role hears of such a connection.
fn is_aside(one: Role, other: Role) -> bool {
    matches!((one, other), (Role::Enforcer, Role::Aggregator) | (Role::Aggregator, Role::Enforcer))
}

/// The members that a node may have to do with on demand.
#[derive(Default)]
struct Aside {
    members: BTreeMap<NodeName, Member>,
    /// Those that an enforcer calls, or that have called a replica.
    wanted: BTreeSet<NodeName>,
}

/// Whether a certificate with a member's name, and this role and generation, is still that member's.
fn is_holder(member: &Member, role: Role, key_generation: u32) -> bool {
    member.role == role && generation::is_valid(key_generation, member.key_generation)
}

/// The peers that are members, each with the earliest generation of its key that is not revoked.
pub type Admitted = BTreeMap<NodeName, u32>;

pub struct Mesh {
    pub(super) me: Member,
    pub(super) inbox: InboxSender,
    pub(super) metrics: Metrics,
    pub(super) upgrades: Upgrades,
    dial: Box<dyn Dial>,
    origin: Instant,
    /// The members that the node was started with, and dials.
    configured: Vec<Member>,
    /// Configured controllers that no plan has listed yet. A node whose plan is older than they are must
    /// still be able to learn the newer one from them.
    unlisted: Mutex<Vec<Member>>,
    links: RwLock<BTreeMap<NodeName, Arc<Link>>>,
    aside: Mutex<Aside>,
    /// Set by a replica that adds up what edges send it.
    pub(super) shares: OnceLock<mpsc::Sender<(NodeName, Share)>>,
    /// The links that have a connection, by role and name.
    connected: RwLock<BTreeMap<Role, BTreeMap<NodeName, Arc<Link>>>>,
    /// As of the last plan. `None` before the first.
    pub admitted: watch::Sender<Option<Admitted>>,
    /// That plan's version, or zero.
    plan: AtomicU64,
    witness: super::witness::Witness,
    pub(super) doorman: OnceLock<std::sync::Weak<dyn super::Doorman>>,
    pub(super) strangers: OnceLock<mpsc::Sender<Stranger>>,
    /// When each last called.
    outsiders: Mutex<BTreeMap<NodeName, Instant>>,
    /// `None` once stopped.
    tasks: Mutex<Option<JoinSet<()>>>,
}

/// A node that is, or has been, a peer.
struct Link {
    /// `None` while it is not a member.
    member: watch::Sender<Option<Member>>,
    accepted: mpsc::Sender<Verified>,
    /// `None` while it is not connected.
    outbox: Mutex<Option<Outbox>>,
    /// That of the key with which it last connected.
    key_generation: AtomicU32,
    /// It is an enforcer whose last report on this connection said that its edge lacks no filter.
    carries_all: AtomicBool,
}

impl Link {
    fn is_connected_with_a_valid_key(&self) -> bool {
        let (is_connected, held) =
            (self.outbox.lock().unwrap().is_some(), self.key_generation.load(Ordering::Acquire));
        is_connected
            && self.member.borrow().as_ref().is_some_and(|it| generation::is_valid(held, it.key_generation))
    }
}

impl Mesh {
    /// Starts connecting to those of `members` that this node dials.
    pub fn start(
        me: Member,
        members: Vec<Member>,
        dial: Box<dyn Dial>,
        monitor: &Monitor,
    ) -> (Arc<Self>, Net, Inbox) {
        let (sender, inbox) = Inbox::channel();
        let controllers = members.iter().filter(|member| member.role == Role::Controller).cloned().collect();
        let mesh = Arc::new(Self {
            configured: members.iter().filter(|member| dials(&me, member)).cloned().collect(),
            me,
            inbox: sender,
            metrics: Metrics::register(monitor),
            upgrades: dial.upgrades(),
            dial,
            origin: Instant::now(),
            aside: Mutex::default(),
            shares: OnceLock::new(),
            unlisted: Mutex::new(controllers),
            links: RwLock::default(),
            connected: RwLock::default(),
            admitted: watch::Sender::default(),
            plan: AtomicU64::new(0),
            witness: Default::default(),
            doorman: OnceLock::new(),
            strangers: OnceLock::new(),
            outsiders: Mutex::default(),
            tasks: Some(JoinSet::new()).into(),
        });
        mesh.admit(members.iter().filter(|member| !is_aside(mesh.me.role, member.role)));
        (mesh.clone(), Net(mesh), inbox)
    }

    /// Closes every connection, for good.
    pub fn stop(&self) {
        self.tasks.lock().unwrap().take();
        self.links.write().unwrap().clear();
        self.connected.write().unwrap().clear();
    }

    /// Takes a connection that `peer` opened. It is dropped unless that is a member that dials this node.
    ///
    /// An unknown replica waits for as long as it would pause between calls, so it is here as soon as a plan lists it.
    pub fn accept(self: &Arc<Self>, peer: &Peer, stream: Verified) {
        if is_aside(self.me.role, peer.role) && self.shares.get().is_some() {
            let mut aside = self.aside.lock().unwrap();
            if let Some(member) = aside.members.get(&peer.name).cloned()
                && aside.wanted.insert(peer.name.clone())
            {
                self.set_link(&peer.name, Some(&member));
            }
        }
        if peer.role != Role::Aggregator || self.links.read().unwrap().contains_key(&peer.name) {
            return self.take(peer, stream);
        }
        let (mesh, peer, mut admitted) = (Arc::downgrade(self), peer.clone(), self.admitted.subscribe());
        tokio::spawn(self.dial.host(Box::pin(async move {
            let listed =
                admitted.wait_for(|all| all.as_ref().is_some_and(|all| all.contains_key(&peer.name)));
            drop(timeout(RETRY_REFUSED, listed).await);
            mesh.upgrade().inspect(|mesh| mesh.take(&peer, stream));
        })));
    }

    fn take(&self, peer: &Peer, stream: Verified) {
        let links = self.links.read().unwrap();
        let expected =
            |member: &Member| is_holder(member, peer.role, stream.key_generation) && dials(member, &self.me);
        let link = links.get(&peer.name).filter(|link| link.member.borrow().is_some());
        if let Some(link) = link.filter(|link| link.member.borrow().as_ref().is_some_and(expected)) {
            if !stream.is_other_release {
                return drop(link.accepted.try_send(stream));
            }
            let (upgrades, peer) = (self.upgrades.clone(), peer.clone());
            return drop(tokio::spawn(async move {
                timeout(DIAL_TIMEOUT, upgrades.refuse(&peer, stream.stream)).await
            }));
        }
        self.metrics.refused.inc();
        let plan = self.plan.load(Ordering::Acquire);
        if (peer.role, self.me.role) != (Role::Enforcer, Role::Controller)
            || plan == 0
            || stream.is_other_release
        {
            return;
        }
        let (confirm, confirmed) = oneshot::channel();
        let plan = match link {
            None => {
                drop(self.strangers.get().map(move |all| all.try_send((peer.name.clone(), confirm))));
                plan
            }
            // Until its successor's edge works, an enforcer with a replaced key may be all that stops a flood.
            Some(link)
                if link.is_connected_with_a_valid_key() && link.carries_all.load(Ordering::Acquire) =>
            {
                SUCCEEDED
            }
            Some(_) => return,
        };
        let mut stream = stream.stream;
        let say = async move {
            let is_confirmed = matches!(timeout(CONFIRM_WITHIN, confirmed).await, Ok(Ok(())));
            let plan = if is_confirmed { PLAN_IN_FORCE } else { plan };
            let farewell = [&FAREWELL[..], &plan.to_be_bytes()].concat();
            stream.write_all(&farewell).await.and(stream.shutdown().await)
        };
        tokio::spawn(self.dial.host(Box::pin(async { drop(timeout(DIAL_TIMEOUT, say).await) })));
    }

    /// Notes the name that a caller gave before it refused this node's authority. Nothing proves that name.
    pub fn note_outsider(&self, name: &str) {
        let is_plain = name.len() < 64 && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        if is_plain && self.outsiders().len() < MOST_OUTSIDERS {
            self.outsiders.lock().unwrap().insert(name.into(), Instant::now());
        }
    }

    pub(super) fn outsiders(&self) -> Vec<NodeName> {
        let mut outsiders = self.outsiders.lock().unwrap();
        outsiders.retain(|_, at| at.elapsed() < OUTSIDER_SHOWN_FOR);
        outsiders.keys().cloned().collect()
    }

    pub(super) fn send(&self, to: &str, frame: &Frame, lane: Lane) -> bool {
        let queued = self.with_outbox(to, |outbox| outbox.push(lane, &frame.0)) == Some(true);
        if queued {
            self.metrics.sent_messages.inc();
            self.metrics.sent_bytes.inc_by(frame.0.len() as u64);
        }
        queued
    }

    pub(super) fn set_carries_all(&self, enforcer: &str, carries_all: bool) {
        if let Some(link) = self.links.read().unwrap().get(enforcer) {
            link.carries_all.store(carries_all, Ordering::Release);
        }
    }

    pub(super) fn backlog(&self, to: &str) -> Option<usize> {
        self.with_outbox(to, |outbox| outbox.bytes())
    }

    pub(super) fn connected(&self, role: Role) -> Vec<NodeName> {
        self.connected.read().unwrap().get(&role).into_iter().flat_map(BTreeMap::keys).cloned().collect()
    }

    pub(super) fn unreached(&self, role: Role) -> Vec<NodeName> {
        let is_unreached = |link: &Link| {
            link.member.borrow().as_ref().is_some_and(|it| it.role == role)
                && link.outbox.lock().unwrap().is_none()
        };
        self.links
            .read()
            .unwrap()
            .iter()
            .filter(|(_, link)| is_unreached(link))
            .map(|it| it.0.clone())
            .collect()
    }

    /// Sends in the urgent lane to every connected peer that has this role.
    pub(super) fn broadcast(&self, role: Role, frame: &Frame) {
        let connected = self.connected.read().unwrap();
        let push = |link: &&Arc<Link>| {
            link.outbox.lock().unwrap().as_mut().is_some_and(|outbox| outbox.push(Lane::Urgent, &frame.0))
        };
        let queued = connected.get(&role).into_iter().flat_map(BTreeMap::values).filter(push).count();
        self.metrics.sent_messages.inc_by(queued as u64);
        self.metrics.sent_bytes.inc_by((queued * frame.0.len()) as u64);
    }

    pub(super) fn set_members(self: &Arc<Self>, members: &[Member], plan: u64) {
        let mut unlisted = self.unlisted.lock().unwrap();
        unlisted.retain(|controller| members.iter().all(|member| member.name != controller.name));
        self.admit(members.iter().chain(&*unlisted));
        self.plan.store(plan, Ordering::Release);
        let links = self.links.read().unwrap();
        let admitted = links
            .iter()
            .filter(|(_, link)| {
                link.member.borrow().as_ref().is_some_and(|it| !is_aside(self.me.role, it.role))
            })
            .filter_map(|(name, link)| Some((name.clone(), link.member.borrow().as_ref()?.key_generation)));
        let admitted = Some(admitted.collect());
        self.admitted.send_if_modified(|known| std::mem::replace(known, admitted) != *known);
    }

    fn with_outbox<T>(&self, to: &str, action: impl FnOnce(&mut Outbox) -> T) -> Option<T> {
        self.links.read().unwrap().get(to)?.outbox.lock().unwrap().as_mut().map(action)
    }

    /// For an enforcer: connects to these replicas, and to no others.
    pub(super) fn call(self: &Arc<Self>, replicas: BTreeSet<NodeName>) {
        let mut aside = self.aside.lock().unwrap();
        for name in aside.wanted.symmetric_difference(&replicas) {
            self.set_link(name, aside.members.get(name).filter(|_| replicas.contains(name)));
        }
        aside.wanted = replicas;
    }

    fn admit<'a>(self: &Arc<Self>, members: impl Iterator<Item = &'a Member>) {
        let talks = |member: &&Member| dials(&self.me, member) || dials(member, &self.me);
        let mut peers: BTreeMap<_, _> = members.filter(talks).map(|member| (&member.name, member)).collect();
        let mut aside = self.aside.lock().unwrap();
        let on_demand = peers.values().filter(|member| is_aside(self.me.role, member.role));
        aside.members = on_demand.map(|&member| (member.name.clone(), member.clone())).collect();
        peers.retain(|name, _| !aside.members.contains_key(*name) || aside.wanted.contains(*name));
        let gone =
            Vec::from_iter(self.links.read().unwrap().keys().filter(|it| !peers.contains_key(it)).cloned());
        peers.into_iter().for_each(|(name, member)| self.set_link(name, Some(member)));
        gone.iter().for_each(|name| self.set_link(name, None));
    }

    fn set_link(self: &Arc<Self>, name: &NodeName, member: Option<&Member>) {
        let Some(tasks) = &mut *self.tasks.lock().unwrap() else { return };
        let mut links = self.links.write().unwrap();
        let link = links.entry(name.clone()).or_insert_with(|| {
            let (accepted, incoming) = mpsc::channel(2);
            let link = Arc::new(Link {
                member: watch::Sender::new(None),
                accepted,
                outbox: None.into(),
                key_generation: 0.into(),
                carries_all: false.into(),
            });
            tasks.spawn(self.dial.host(Box::pin(self.clone().tend(link.clone(), incoming))));
            link
        });
        // An older plan does not bring a revoked key back.
        let revoked_below = link.member.borrow().as_ref().map_or(0, |known| known.key_generation);
        let member = member.map(|member| Member {
            key_generation: generation::after(revoked_below, member.key_generation),
            ..member.clone()
        });
        link.member.send_if_modified(|known| std::mem::replace(known, member) != *known);
    }

    /// A peer's task.
    async fn tend(self: Arc<Self>, link: Arc<Link>, mut incoming: mpsc::Receiver<Verified>) {
        let mut membership = link.member.subscribe();
        let mut replacement = None;
        loop {
            let member = membership.borrow_and_update().clone();
            let Verified { stream, key_generation, .. } = tokio::select! {
                biased;
                _ = membership.changed() => continue,
                Some(stream) = self.connect(member.as_ref(), replacement.take(), &mut incoming) => stream,
            };
            let Some(peer) = member.as_ref().map(Peer::from) else { continue };
            link.carries_all.store(false, Ordering::Release);
            link.key_generation.store(key_generation, Ordering::Release);
            self.open(&link, &peer);
            let mut is_announced = false;
            let mut connection = Connection::new(stream, self.me.role, &peer, &link.outbox, self.origin);
            // A new address leaves a working connection alone: the certificate says who it is with.
            let retired = |member: &Option<Member>| {
                member.as_ref().is_none_or(|member| !is_holder(member, peer.role, key_generation))
            };
            let decodes_apart = self.me.role == Role::Aggregator && self.dial.has_threads();
            let node = Destination {
                role: self.me.role,
                inbox: &self.inbox,
                metrics: &self.metrics,
                upgrades: &self.upgrades,
                witness: &self.witness,
                doorman: &self.doorman,
                shares: self.shares.get(),
                decodes_apart,
            };
            let run = async {
                // A role that is slow to hear of the connection must not make it seem dead, or every peer would call again.
                if !is_aside(self.me.role, peer.role) {
                    if let Err(end) = connection.hand_over(&self.inbox.events, Event::Up(peer.clone())).await
                    {
                        return end;
                    }
                    is_announced = true;
                }
                connection.run(node, &peer).await
            };
            let end = tokio::select! {
                biased;
                _ = membership.wait_for(retired) => End::Retired,
                Some(stream) = incoming.recv() => {
                    replacement = Some(stream);
                    End::Replaced
                }
                end = run => end,
            };
            drop(connection);
            self.close(&link, &peer, &end);
            if is_announced {
                let _ = self.inbox.events.send(Event::Down(peer)).await;
            }
            if replacement.is_none() {
                sleep(RETRY.0).await;
            }
        }
    }

    fn open(&self, link: &Arc<Link>, peer: &Peer) {
        tracing::debug!(peer = &*peer.name, "connected");
        *link.outbox.lock().unwrap() = Some(Outbox::new(message_limit(self.me.role)));
        self.connected.write().unwrap().entry(peer.role).or_default().insert(peer.name.clone(), link.clone());
        if is_aside(self.me.role, peer.role) {
            return;
        }
        self.metrics.peers.inc();
        for message in self.upgrades.handle_up(self.me.role, peer) {
            self.send(&peer.name, &Frame::new(&message), Lane::Urgent);
        }
    }

    fn close(&self, link: &Link, peer: &Peer, end: &End) {
        self.connected.write().unwrap().entry(peer.role).or_default().remove(&peer.name);
        *link.outbox.lock().unwrap() = None;
        if is_aside(self.me.role, peer.role) {
            return tracing::debug!(peer = &*peer.name, cause = %end, "disconnected");
        }
        tracing::info!(peer = &*peer.name, cause = %end, "disconnected");
        self.metrics.peers.dec();
        self.upgrades.handle_down(&peer.name);
        self.metrics.disconnects.get_or_create(&[("cause", end.cause())]).inc();
    }

    /// Waits for a connection with `member`, made from whichever side dials. The side that accepts greets
    /// with a keepalive, because a TLS client finishes its handshake before it knows that it is welcome.
    async fn connect(
        &self,
        member: Option<&Member>,
        mut accepted: Option<Verified>,
        incoming: &mut mpsc::Receiver<Verified>,
    ) -> Option<Verified> {
        let member = member?;
        if dials(&self.me, member) {
            return Some(self.dial_until_welcome(member).await);
        }
        loop {
            let mut verified = match accepted.take() {
                Some(verified) => verified,
                None => incoming.recv().await?,
            };
            let stream = &mut verified.stream;
            if stream.write_all(&KEEPALIVE).await.is_ok() && stream.flush().await.is_ok() {
                return Some(verified);
            }
        }
    }

    /// Tries the plan's address and the configured one in turn, since either may be the newer.
    async fn dial_until_welcome(&self, member: &Member) -> Verified {
        let configured = self.configured.iter().find(|configured| configured.name == member.name);
        let mut addresses = [&member.peer, &configured.unwrap_or(member).peer];
        let is_aside = is_aside(self.me.role, member.role);
        let (mut pause, longest) = if is_aside { (RETRY_REFUSED, RETRY_ASIDE) } else { RETRY };
        let mut warned = false;
        loop {
            let began = Instant::now();
            let error = match timeout(DIAL_TIMEOUT, self.dial_once(member, addresses[0])).await {
                Ok(Ok(stream)) => return stream,
                Ok(Err(error)) => error,
                Err(elapsed) => elapsed.into(),
            };
            let refused = !is_aside
                && matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied);
            // Peers that start together refuse each other for a moment, which is not worth a line.
            if (refused || pause == longest) && !std::mem::replace(&mut warned, true) {
                tracing::warn!(peer = &*member.name, address = addresses[0], %error, "cannot connect; still trying");
            }
            sleep(if refused { RETRY_REFUSED.saturating_sub(began.elapsed()) } else { pause }).await;
            pause = (pause * 2).min(longest);
            addresses.reverse();
        }
    }

    async fn dial_once(&self, member: &Member, address: &str) -> io::Result<Verified> {
        let mut verified = self.dial.dial(&Peer::from(member), address).await?;
        if !generation::is_valid(verified.key_generation, member.key_generation) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "its key has been replaced"));
        }
        if verified.is_other_release {
            let release = self.upgrades.refuse(&member.into(), verified.stream).await?;
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("it runs {release}")));
        }
        let mut greeting = KEEPALIVE;
        match verified.stream.read_exact(&mut greeting).await {
            Ok(_) if greeting == KEEPALIVE => return Ok(verified),
            Ok(_) if greeting == FAREWELL && member.role == Role::Controller => {
                let farewell =
                    Message::FromController(FromController::Farewell(verified.stream.read_u64().await?));
                let _ = self.inbox.events.send(Event::Message(member.into(), farewell)).await;
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => {}
        }
        let why =
            "it does not count this node as a member, this node's key has been replaced, or it is overloaded";
        Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
    }
}
