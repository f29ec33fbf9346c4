//! Reads what routers announce to a GoBGP that serves no edge, so that a sync can follow it.

use std::net::SocketAddr;

use floodwall_config::edge::Community;
use ipnet::IpNet;

use super::attributes;
use super::gobgp::Gobgp;
use super::nlri::{FLOWSPEC, UNICAST};

/// One path to a prefix.
#[derive(Debug)]
pub struct Announcement {
    pub prefix: IpNet,
    pub origin_as: Option<u32>,
    pub communities: Vec<Community>,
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

/// Gives `note` every path from every neighbour, whatever the import policy says. Returns the neighbours whose sessions are down.
pub async fn read_feed(
    api: SocketAddr,
    mut note: impl FnMut(Announcement),
) -> Result<Vec<String>, FeedError> {
    let mut gobgp = Gobgp::new(api);
    let neighbours = gobgp.neighbours().await?;
    let mut families = neighbours.sessions.iter().flat_map(|it| &it.families);
    if !neighbours.shut.is_empty() || families.any(|(_, safi)| *safi == FLOWSPEC) {
        return Err(FeedError::ServesAnEdge);
    } else if neighbours.sessions.is_empty() {
        return Err(FeedError::NoSession);
    }
    for session in &neighbours.sessions {
        for afi in [1, 2].into_iter().filter(|afi| session.families.contains(&(*afi, UNICAST))) {
            let note = |prefix, all: &[Vec<u8>]| {
                note(Announcement {
                    prefix,
                    origin_as: attributes::origin(all),
                    communities: attributes::read_communities(all),
                })
            };
            gobgp.received(&session.neighbour, afi, note).await?;
        }
    }
    Ok(neighbours.lost)
}
