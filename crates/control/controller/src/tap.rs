//! Copies of what the controller hears about floods, for the record of attacks.
//!
//! The controller never waits for the listener. A copy that does not fit the queue is lost, and the record then shows
//! its second as incomplete.

use std::sync::OnceLock;

use floodwall_model::NodeName;
use floodwall_node::{Disk, Event, Net};
use floodwall_wire::Message;
use floodwall_wire::evidence::Evidence;
use tokio::sync::mpsc;

use crate::Handle;

/// Every edge reports as a second ends, and this holds five such bursts of a carrier's.
const QUEUE: usize = 2048;

/// What the record of attacks gets from the controller.
pub struct Tap {
    /// Readings, edges' reports and other controllers' [`Message::Attacks`], each with its sender.
    pub messages: mpsc::Receiver<(NodeName, Message)>,
    pub net: Net,
    pub disk: Disk,
}

#[derive(Default)]
pub(crate) struct Listener(OnceLock<mpsc::Sender<(NodeName, Message)>>);

impl Listener {
    pub(crate) fn handle_event(&self, event: &Event) {
        if let Event::Message(peer, message) = event
            && let Message::Evidence(Evidence::Readings { .. })
            | Message::Edge(_)
            | Message::PassedEdge(..)
            | Message::Attacks(_) = message
            && let Some(place) = self.0.get().and_then(|queue| queue.try_reserve().ok())
        {
            place.send((peer.name.clone(), message.clone()));
        }
    }
}

impl Handle {
    /// Starts the copying. A controller has one tap.
    pub fn tap(&self) -> Tap {
        let (queue, messages) = mpsc::channel(QUEUE);
        self.0.listener.0.set(queue).expect("a controller has one tap");
        Tap { messages, net: self.0.net.clone(), disk: self.0.disk.clone() }
    }
}
