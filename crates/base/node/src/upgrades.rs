//! What a node knows of upgrades. Its connections keep this up to date, so it needs no turn in the role's event loop.
//!
//! Nodes with different protocols exchange one [`Refusal`] each way and nothing else. That is how a node that was cut off
//! learns of the order that the others have followed. Running another release proves no order, since any node that restarts
//! after the new program was installed does so.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::{NodeName, Role};
use floodwall_wire::Message;
use floodwall_wire::upgrade::{Order, Release, Running, Upgrade, Verdict};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::{Net, Peer};

/// A node that is refused calls again twice a second.
const REFUSED_SHOWN_FOR: Duration = Duration::from_secs(3);
const LONGEST_REFUSAL: u64 = 4096;
/// The name of the note that every part may look for.
const CHANGE: &str = "change";
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What the parts of a process leave for the program that takes its place, by name. Each is a hint that the reader can do without.
pub type Notes = BTreeMap<String, Value>;

/// One line of JSON, which every release reads. Fields may be added, and none may change.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Refusal {
    release: Release,
    /// The last that the sender knows to be committed.
    order: Option<Order>,
}

#[derive(Default)]
struct Shared {
    /// `None` for a node that is no process, which takes no part.
    own: Mutex<Option<Running>>,
    order: watch::Sender<Option<Order>>,
    /// The number of each controller's unanswered question.
    questions: watch::Sender<BTreeMap<NodeName, u64>>,
    verdicts: watch::Sender<BTreeMap<NodeName, (u64, Verdict)>>,
    running: Mutex<BTreeMap<NodeName, Running>>,
    refused: Mutex<BTreeMap<NodeName, (Release, Instant)>>,
    inherited: Notes,
    left: Mutex<Notes>,
}

#[derive(Clone, Default)]
pub struct Upgrades(Arc<Shared>);

impl Upgrades {
    /// `order` is the last that the node has saved, and `inherited` what the program before it left.
    pub fn new(release: Release, order: Option<Order>, inherited: Notes) -> Self {
        let own = Some(Running { release, followed: None }).into();
        Self(Arc::new(Shared { own, order: watch::Sender::new(order), inherited, ..Shared::default() }))
    }

    pub fn own(&self) -> Option<Running> {
        self.0.own.lock().unwrap().clone()
    }

    /// The greatest order that the node has heard of.
    pub fn orders(&self) -> watch::Receiver<Option<Order>> {
        self.0.order.subscribe()
    }

    pub fn handle_order(&self, order: Order) {
        let order = Some(order);
        self.0.order.send_if_modified(|known| *known < order && std::mem::replace(known, order) != *known);
    }

    /// Waits for controllers to ask for a verdict. Dropping the future loses nothing.
    pub async fn questions(&self) -> BTreeMap<NodeName, u64> {
        drop(self.0.questions.subscribe().wait_for(|all| !all.is_empty()).await);
        self.0.questions.send_replace(BTreeMap::new())
    }

    /// The members that run another protocol and have just called, or been called.
    pub fn refused(&self) -> BTreeMap<NodeName, Release> {
        let all = self.0.refused.lock().unwrap();
        let recent = all.iter().filter(|(_, (_, at))| at.elapsed() < REFUSED_SHOWN_FOR);
        recent.map(|(name, (release, _))| (name.clone(), release.clone())).collect()
    }

    /// Says that the node stops only to execute the next program, as all the others do now.
    pub fn begin_change(&self) {
        self.leave(CHANGE, true);
    }

    pub fn is_changing(&self) -> bool {
        self.0.left.lock().unwrap().contains_key(CHANGE)
    }

    /// Whether the program before this one stopped only for it, a moment ago.
    pub(crate) fn has_just_changed(&self) -> bool {
        self.0.inherited.contains_key(CHANGE)
    }

    pub fn leave(&self, name: &str, note: impl Serialize) {
        self.0.left.lock().unwrap().insert(name.into(), serde_json::json!(note));
    }

    pub fn left(&self) -> Notes {
        self.0.left.lock().unwrap().clone()
    }

    /// What the program before this one left under that name, if this one can read it.
    pub fn inherited<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        T::deserialize(self.0.inherited.get(name)?).ok()
    }

    /// What to send a peer that has just connected.
    pub(crate) fn handle_up(&self, me: Role, peer: &Peer) -> impl Iterator<Item = Message> + use<> {
        self.0.refused.lock().unwrap().remove(&peer.name);
        let running = self.own().filter(|_| peer.role == Role::Controller).map(Upgrade::Running);
        let order = self.0.order.borrow().clone().filter(|_| me == Role::Controller).map(Upgrade::Order);
        running.into_iter().chain(order).map(Message::Upgrade)
    }

    pub(crate) fn handle_down(&self, peer: &str) {
        self.0.running.lock().unwrap().remove(peer);
    }

    pub(crate) fn handle_message(&self, from: &NodeName, message: Upgrade) {
        match message {
            Upgrade::Running(running) => drop(self.0.running.lock().unwrap().insert(from.clone(), running)),
            Upgrade::Try(number) => self.0.questions.send_modify(|all| _ = all.insert(from.clone(), number)),
            Upgrade::Verdict(number, verdict) => {
                self.0.verdicts.send_modify(|all| drop(all.insert(from.clone(), (number, verdict))));
            }
            Upgrade::Order(order) => self.handle_order(order),
        }
    }

    /// Exchanges refusals with a member that speaks another protocol, and returns its release.
    pub(crate) async fn refuse(
        &self,
        peer: &Peer,
        mut stream: impl AsyncBufRead + AsyncWrite + Unpin,
    ) -> io::Result<Release> {
        let release = self.own().ok_or(io::ErrorKind::Unsupported)?.release;
        let mut line = serde_json::to_vec(&Refusal { release, order: self.0.order.borrow().clone() })?;
        line.push(b'\n');
        stream.write_all(&line).await?;
        stream.flush().await?;
        line.clear();
        stream.take(LONGEST_REFUSAL).read_until(b'\n', &mut line).await?;
        let Refusal { release, order } = serde_json::from_slice(&line)?;
        self.0.refused.lock().unwrap().insert(peer.name.clone(), (release.clone(), Instant::now()));
        order.filter(|_| peer.role == Role::Controller).into_iter().for_each(|it| self.handle_order(it));
        Ok(release)
    }
}

/// The messages about upgrades that a node sends of its own accord. A controller also sends them to itself.
impl Net {
    fn send_upgrade(&self, to: &NodeName, message: Upgrade) -> bool {
        if *to != self.me().name {
            return self.send(to, &Message::Upgrade(message));
        }
        self.upgrades().handle_message(to, message);
        true
    }

    /// Makes sure that a controller's peers know of an order.
    pub fn pass_order_on(&self, order: &Order) {
        if self.me().role == Role::Controller {
            let peers = [Role::Controller, Role::Enforcer, Role::Aggregator, Role::Collector];
            let peers = peers.into_iter().flat_map(|role| self.connected(role));
            self.broadcast(peers, &Message::Upgrade(Upgrade::Order(order.clone())));
        }
    }

    /// Tells the controllers that an order asks nothing more of this node.
    pub fn report_followed(&self, order: &Order) {
        let mut own = self.upgrades().0.own.lock().unwrap();
        let Some(running) = own.as_mut() else { return };
        running.followed = Some(order.at);
        let message = Message::Upgrade(Upgrade::Running(running.clone()));
        drop(own);
        self.broadcast_role(Role::Controller, &message);
    }

    pub fn answer(&self, questions: BTreeMap<NodeName, u64>, verdict: &Verdict) {
        for (controller, number) in questions {
            self.send_upgrade(&controller, Upgrade::Verdict(number, verdict.clone()));
        }
    }

    /// What a node runs, if it is this one or is connected to this controller.
    pub fn running(&self, node: &str) -> Option<Running> {
        match *self.me().name == *node {
            true => self.upgrades().own(),
            false => self.upgrades().0.running.lock().unwrap().get(node).cloned(),
        }
    }

    /// Asks nodes for their verdicts under a new `number`, and returns those that come before the node is lost or `patience` ends.
    pub async fn gather_verdicts(
        &self,
        nodes: &[NodeName],
        number: u64,
        patience: Duration,
    ) -> BTreeMap<NodeName, Verdict> {
        let mut verdicts = self.upgrades().0.verdicts.subscribe();
        let mut awaited =
            Vec::from_iter(nodes.iter().filter(|it| self.send_upgrade(it, Upgrade::Try(number))));
        let (mut found, began) = (BTreeMap::new(), Instant::now());
        while !awaited.is_empty() && began.elapsed() < patience {
            drop(timeout(LOOK_EVERY, verdicts.changed()).await);
            let all = verdicts.borrow_and_update().clone();
            found.extend(all.into_iter().filter(|(_, it)| it.0 == number).map(|(name, it)| (name, it.1)));
            awaited.retain(|it| {
                !found.contains_key(*it) && (**it == self.me().name || self.backlog(it).is_some())
            });
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Time;
    use tokio::io::BufReader;

    use super::*;

    fn release(version: &str, protocol: u32) -> Release {
        Release { version: version.parse().unwrap(), protocol }
    }

    /// Returns what a node of 0.8.0 says to a peer that sends `line`, and the order that it has afterwards.
    async fn refuse(role: Role, line: &str) -> (String, Option<Order>) {
        let (upgrades, (near, mut far)) =
            (Upgrades::new(release("0.8.0", 6), None, Notes::new()), tokio::io::duplex(4096));
        far.write_all(line.as_bytes()).await.unwrap();
        let found = upgrades.refuse(&Peer { name: "peer".into(), role }, BufReader::new(near)).await.unwrap();
        assert_eq!(upgrades.refused(), BTreeMap::from([("peer".into(), found)]));
        let mut said = String::new();
        far.read_to_string(&mut said).await.unwrap();
        (said, upgrades.orders().borrow().clone())
    }

    /// Later releases must go on passing this as it stands.
    #[tokio::test]
    async fn only_a_controllers_refusal_that_names_an_order_is_followed() {
        let newer = r#"{"version":"0.10.0","protocol":7}"#;
        let ordered =
            format!("{{\"release\":{newer},\"order\":{{\"release\":{newer},\"at\":5}},\"more\":1}}\n");
        let (said, order) = refuse(Role::Controller, &ordered).await;
        assert_eq!(said, "{\"release\":{\"version\":\"0.8.0\",\"protocol\":6},\"order\":null}\n");
        assert_eq!(order, Some(Order { release: release("0.10.0", 7), at: Time(5) }));
        assert_eq!(refuse(Role::Aggregator, &ordered).await.1, None);
        assert_eq!(refuse(Role::Controller, &format!("{{\"release\":{newer}}}\n")).await.1, None);
    }

    #[test]
    fn an_earlier_order_does_not_replace_a_later_one() {
        let (upgrades, order) =
            (Upgrades::default(), |version, at| Order { release: release(version, 6), at: Time(at) });
        [order("0.10.0", 1), order("0.10.0", 2), order("0.9.0", 3), order("0.10.0", 1)]
            .into_iter()
            .for_each(|it| upgrades.handle_order(it));
        assert_eq!(*upgrades.orders().borrow(), Some(order("0.10.0", 2)));
    }
}
