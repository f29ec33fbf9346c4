//! Adds up the edges' reports for the controllers. [`floodwall_wire::sum`] says why nothing here needs to be kept.
//!
//! The replica's own thread only gathers the bytes. They are read and added up on other threads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use floodwall_account::Adder;
use floodwall_model::{Epoch, NodeName, Role};
use floodwall_node::{Disk, Frame, Net, Offloaded};
use floodwall_wire::Message;
use floodwall_wire::sum::Sum;
use tokio::time::{Instant, sleep};

/// What has come is looked at this often, while anything does.
const LOOK_EVERY: Duration = Duration::from_millis(40);
/// A batch is added up once a look finds nothing new in it, or it is this old, or it has this many bytes.
const LONGEST_WAIT: Duration = Duration::from_millis(240);
const MOST_BYTES: usize = 8 << 20;
/// While this many batches are being added up and this many shares wait, the edges' connections are not read.
const MOST_BATCHES: usize = 4;
const MOST_WAITING: usize = 256;

/// Shares of one second, for the same controllers.
struct Batch {
    shares: Vec<(NodeName, Bytes)>,
    bytes: usize,
    began: Instant,
    has_grown: bool,
}

pub(crate) async fn run(net: Net, disk: Disk) {
    let mut shares = net.shares(MOST_WAITING);
    let (mut batches, mut adding) =
        (BTreeMap::<(Epoch, Option<NodeName>), Batch>::new(), VecDeque::<Offloaded<()>>::new());
    loop {
        let first = if batches.is_empty() { shares.recv().await } else { None };
        sleep(LOOK_EVERY).await;
        let waiting = shares.len();
        for (edge, share) in first.into_iter().chain((0..waiting).map_while(|_| shares.try_recv().ok())) {
            let new = || Batch { shares: Vec::new(), bytes: 0, began: Instant::now(), has_grown: false };
            let batch = batches.entry((share.epoch, share.to)).or_insert_with(new);
            (batch.bytes, batch.has_grown) = (batch.bytes + share.drops.len(), true);
            batch.shares.push((edge, share.drops));
        }
        let is_due = |_: &_, it: &mut Batch| {
            !std::mem::take(&mut it.has_grown) || it.bytes >= MOST_BYTES || it.began.elapsed() >= LONGEST_WAIT
        };
        for ((_, to), batch) in Vec::from_iter(batches.extract_if(.., is_due)) {
            if adding.len() == MOST_BATCHES
                && let Some(oldest) = adding.pop_front()
            {
                oldest.await;
            }
            let net = net.clone();
            adding.push_back(disk.compute(move || send(&net, to, add_up(batch.shares))));
        }
    }
}

/// A share that cannot be read is left out, and its edge's second is then missing.
fn add_up(shares: Vec<(NodeName, Bytes)>) -> Sum {
    let mut adder = Adder::default();
    for (edge, bytes) in shares {
        match postcard::from_bytes(&bytes) {
            Ok(drops) => adder.add(&edge, &drops),
            Err(error) => tracing::debug!(%edge, %error, "an edge's report cannot be read"),
        }
    }
    adder.finish()
}

fn send(net: &Net, to: Option<NodeName>, mut sum: Sum) {
    let mut controllers = net.connected(Role::Controller);
    sum.pass_to = net.unreached_controllers();
    if let Some(to) = to {
        sum.pass_to.retain(|it| *it == to);
        controllers.retain(|it| *it == to || !sum.pass_to.is_empty());
    }
    let frame = Frame::new(&Message::Sum(sum.into()));
    controllers.iter().for_each(|name| _ = net.send_bulk(name, &frame));
}
