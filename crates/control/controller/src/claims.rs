//! Tells each enforcer whether the edge in its own files is the one in force.
//!
//! Plans do not carry the edges, so an enforcer that restarts on a stale bundle cannot tell that from a move.

use floodwall_config::{Config, SourceFile};
use floodwall_model::NodeName;
use floodwall_wire::Message;
use floodwall_wire::edge::{Claim, Ruling};
use tokio::sync::mpsc;

use crate::{Base, Handle, Registry};

/// As many as wait, and as one question to the leader answers. An enforcer asks again each second.
pub(crate) const AT_ONCE: usize = 1024;

pub(crate) async fn answer(handle: &Handle, mut claims: mpsc::Receiver<(NodeName, Claim)>) {
    let mut waiting = Vec::new();
    while claims.recv_many(&mut waiting, AT_ONCE).await > 0 {
        let claims = std::mem::take(&mut waiting);
        if handle.catch_up().await.is_ok() {
            let registry = handle.registry(Registry::clone);
            for (enforcer, ruling) in handle.0.disk.compute(move || judge(&registry, claims)).await {
                handle.0.net.send(&enforcer, &Message::EdgeRuling(ruling));
            }
        }
    }
}

fn judge(registry: &Registry, claims: Vec<(NodeName, Claim)>) -> Vec<(NodeName, Ruling)> {
    // Of a plan that version 0.3.0 adopted, the files are not known.
    let text = registry.revision().and_then(|revision| Some(revision.texts.as_ref()?.config()));
    let config = text.and_then(|text| Config::parse(SourceFile { path: "plan".into(), text }).ok());
    let ruling = |(enforcer, claim): (NodeName, Claim)| {
        let node = config.as_ref().and_then(|config| config.node(&enforcer).ok());
        let ruling = match node.map(|node| node.edge.clone().unwrap_or_default()) {
            _ if registry.accepts(claim.base.map_or(Base::Version(1), Base::Digest)) => Ruling::Upheld,
            Some(edge) if edge.digest() != claim.settings && edge.device().is_some() => Ruling::OtherReal,
            Some(edge) if edge.digest() != claim.settings => Ruling::OtherSimulated,
            _ => Ruling::Upheld,
        };
        (enforcer, ruling)
    };
    claims.into_iter().map(ruling).collect()
}
