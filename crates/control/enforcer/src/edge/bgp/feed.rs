//! Reads what routers announce to a GoBGP that serves no edge, so that a sync can follow it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use floodwall_config::edge::Community;
use ipnet::IpNet;

use super::attributes;
pub use super::attributes::Origin;
use super::gobgp::Gobgp;
use super::nlri::{FLOWSPEC, UNICAST};

/// One path to a prefix.
#[derive(Debug)]
pub struct Announcement {
    pub prefix: IpNet,
    pub origin: Option<Origin>,
    pub communities: Vec<Community>,
}

/// GoBGP's neighbours at one look.
#[derive(Debug, Default)]
pub struct Peers {
    /// Those that it lists. One whose session lasted through the look has the second at which that began.
    pub up_since: BTreeMap<String, Option<i64>>,
    /// It forgets a neighbour from one of these ranges as soon as its session ends.
    pub dynamic: Vec<IpNet>,
}

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    #[error("GoBGP could not be read: {}", .0.message())]
    Unread(#[from] tonic::Status),
    /// GoBGP takes no route while it lists a table.
    #[error("that GoBGP serves an edge, whose blocks would wait while it is read; run another for the feed")]
    ServesAnEdge,
    #[error("GoBGP has no established session")]
    NoSession,
}

/// Gives `note` every path from every neighbour, whatever the import policy says.
pub async fn read_feed(api: SocketAddr, mut note: impl FnMut(Announcement)) -> Result<Peers, FeedError> {
    let mut gobgp = Gobgp::new(api);
    let neighbours = gobgp.neighbours().await?;
    let mut families = neighbours.sessions.iter().flat_map(|it| &it.families);
    if !neighbours.shut.is_empty() || families.any(|(_, safi)| *safi == FLOWSPEC) {
        return Err(FeedError::ServesAnEdge);
    } else if neighbours.sessions.is_empty() {
        return Err(FeedError::NoSession);
    }
    for session in &neighbours.sessions {
        let ([_, senders_as], _) = session.ends;
        for afi in [1, 2].into_iter().filter(|afi| session.families.contains(&(*afi, UNICAST))) {
            let note = |prefix, all: &[Vec<u8>]| {
                note(Announcement {
                    prefix,
                    origin: attributes::origin(all, senders_as),
                    communities: attributes::read_communities(all),
                })
            };
            gobgp.received(&session.neighbour, afi, note).await?;
        }
    }
    // A session that ended meanwhile took its routes along.
    let (mut up_since, after) = (neighbours.up_since, gobgp.neighbours().await?.up_since);
    up_since.iter_mut().filter(|(name, since)| after.get(*name) != Some(since)).for_each(|it| *it.1 = None);
    Ok(Peers { up_since, dynamic: gobgp.dynamic_ranges().await? })
}
