//! The way by which the controllers' records of attacks reach one another.

use std::sync::OnceLock;

use bytes::Bytes;
use floodwall_model::NodeName;
use floodwall_node::{Disk, Event, Net};
use floodwall_wire::Message;
use tokio::sync::mpsc;

use crate::Handle;

/// The controller never waits for the reader. A question or an answer that does not fit is lost, and times out.
const QUEUE: usize = 256;

/// What the record of attacks needs of its controller's node.
pub struct Peers {
    /// Each [`Message::Attacks`], with its sender.
    pub messages: mpsc::Receiver<(NodeName, Bytes)>,
    pub net: Net,
    pub disk: Disk,
}

#[derive(Default)]
pub(crate) struct Listener(OnceLock<mpsc::Sender<(NodeName, Bytes)>>);

impl Listener {
    pub(crate) fn handle_event(&self, event: &Event) {
        if let (Event::Message(peer, Message::Attacks(bytes)), Some(queue)) = (event, self.0.get()) {
            _ = queue.try_send((peer.name.clone(), bytes.clone()));
        }
    }
}

impl Handle {
    /// It can be called once.
    pub fn peers(&self) -> Peers {
        let (queue, messages) = mpsc::channel(QUEUE);
        self.0.listener.0.set(queue).expect("a controller has one record of attacks");
        Peers { messages, net: self.0.net.clone(), disk: self.0.disk.clone() }
    }
}
