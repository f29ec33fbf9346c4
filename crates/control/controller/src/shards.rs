//! The aggregators, as a controller reaches them.

use std::time::Duration;

use floodwall_model::{NodeName, Plans, Time};
use floodwall_node::Doorman;
use floodwall_query::Aggregators;
use floodwall_wire::Message;
use floodwall_wire::query::{Reply, Request};

use crate::Handle;
use crate::handle::Shared;

pub struct Shards(pub Handle);

impl Aggregators for Shards {
    fn now(&self) -> Time {
        self.0.now()
    }

    fn has_true_time(&self) -> bool {
        self.0.has_true_time()
    }

    fn plans(&self) -> Option<Plans> {
        Some(self.0.plans_or_files())
    }

    async fn committed_shards(&self) -> Option<usize> {
        self.0.read(|_, context| context.plan.shards.into()).await.ok()
    }

    fn ask(&self, replica: &str, request: Request, timeout: Duration) -> impl Future<Output = Reply> + Send {
        self.0.ask(replica, request, timeout)
    }
}

/// An answer goes straight to whoever waits for it, and so do Raft's messages. Neither waits behind a storm's evidence in the
/// inbox.
impl Doorman for Shared {
    fn pass(&self, from: &NodeName, message: Message, _: usize) -> Option<Message> {
        let Message::Answer(answer) = message else {
            return (!self.consensus.handle_message(from, &message)).then_some(message);
        };
        self.queries.handle_answer(from, answer.id, answer.reply);
        None
    }
}
