//! Having a mark witnessed: by most replicas of any one shard, or failing that by every other controller.
//!
//! The first is there whenever some shard can detect a flood. The second keeps a full set of controllers
//! working with no aggregator at all, at the price of one more sync.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_model::NodeName;
use floodwall_wire::consensus::Mark;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::Charter;
use crate::link::{Link, Request, Response};

const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// How long connected replicas have before the controllers are asked as well.
const HEAD_START: Duration = Duration::from_millis(150);

/// Returns once `mark` is witnessed, however long that takes.
pub(crate) async fn attest(link: &Link, charter: &Charter, me: &str, mark: Mark) {
    let by_a_panel = until(
        charter.witnesses(),
        |witness| async move { link.note(witness, Some(mark), TIMEOUT).await.is_some() },
        |holders| charter.majorities(|witness| holders.contains(witness)).any(|most| most),
    );
    let by_the_controllers = async {
        if reaches_a_panel(link, charter) {
            sleep(HEAD_START).await;
        }
        until(
            charter.others(me),
            |other| async move {
                matches!(link.call(other, Request::Note(mark), TIMEOUT).await, Some(Response::Noted))
            },
            |holders| charter.others(me).all(|other| holders.contains(other)),
        )
        .await;
    };
    tokio::select! {
        biased;
        () = by_a_panel => {}
        () = by_the_controllers => {}
    }
}

/// Whether enough nodes are connected to witness a mark, however slow they may be.
pub(crate) fn is_in_reach(link: &Link, charter: &Charter, me: &str) -> bool {
    reaches_a_panel(link, charter) || charter.others(me).all(|other| link.net.backlog(other).is_some())
}

fn reaches_a_panel(link: &Link, charter: &Charter) -> bool {
    charter.majorities(|witness| link.net.backlog(witness).is_some()).any(|most| most)
}

/// Tells each node until it holds the mark, and returns when those that do are `enough`.
async fn until<'a, F: Future<Output = bool>>(
    nodes: impl Iterator<Item = &'a NodeName>,
    tell: impl Fn(&'a NodeName) -> F,
    enough: impl Fn(&BTreeSet<NodeName>) -> bool,
) {
    let mut telling = FuturesUnordered::new();
    for node in nodes {
        let tell = &tell;
        telling.push(async move {
            while !tell(node).await {
                sleep(RETRY_AFTER).await;
            }
            node.clone()
        });
    }
    let mut holders = BTreeSet::new();
    while !enough(&holders) {
        match telling.next().await {
            Some(node) => holders.insert(node),
            None => std::future::pending().await,
        };
    }
}
