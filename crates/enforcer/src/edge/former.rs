//! Edges that this enforcer drove before its settings changed.
//!
//! No rule's end would ever reach them, so each is remembered on disk until it has been cleared. It keeps
//! each filter that the new edge does not carry, so that the move lets no flood through.

use std::convert::Infallible;
use std::io::ErrorKind;

use floodwall_config::edge::{Bgp, Device};
use tokio::net::TcpStream;

use super::bgp::Speaker;
use super::nftables::Nftables;
use super::{Edge, EdgeError, INSPECT_EVERY, PATIENCE, Terms};
use crate::Handle;
use crate::installed::Handover;
use crate::store::{Devices, Store};

/// Runs until the disk names the present edge and no other, and then rests.
pub(crate) async fn run(handle: Handle, store: Store, mut saved: Devices) -> Infallible {
    let present = Devices::from_iter(handle.settings.device());
    let mut devices = saved.clone();
    let trouble = |device: &Device, why: &str| format!("has yet to clear its former edge, {device}: {why}");
    let waiting = |device: &Device| trouble(device, "the new one must take over first");
    handle.installed().leftovers = (&devices - &present).first().map(waiting);
    let mut nftables = Nftables::default();
    while saved != present {
        // One that never answered, as with a mistake in the settings, could never be cleared either.
        if handle.installed().has_answered {
            devices.extend(&present);
        }
        if devices != saved && store.save_devices(devices.clone()).await.is_ok() {
            saved.clone_from(&devices);
        }
        let handover = handle.installed().handover.clone();
        if let Some(handover) = handover {
            let mut leftovers = None;
            for device in &devices - &present {
                let reduced = reduce(device, &handover, &mut nftables, &handle);
                match tokio::time::timeout(PATIENCE, reduced).await.unwrap_or(Err(EdgeError::Timeout)) {
                    Ok(()) if !handover.filters.is_empty() => leftovers = Some(waiting(&device)),
                    Ok(()) => {
                        tracing::info!(%device, "the former edge is clear");
                        devices.remove(&device);
                    }
                    Err(error) => leftovers = Some(trouble(&device, &error.to_string())),
                }
            }
            handle.installed().leftovers = leftovers;
        }
        handle.clock.sleep_until(handle.clock.instant() + INSPECT_EVERY).await;
    }
    std::future::pending().await
}

/// Removes all but what is still to be handed over.
async fn reduce(
    device: Device,
    kept: &Handover,
    nftables: &mut Nftables,
    handle: &Handle,
) -> Result<(), EdgeError> {
    match device {
        Device::Nftables => {
            handle.count_drops(nftables.inspect().await?);
            nftables.apply(&kept.filters, Terms { trusted: &kept.trusted, budget: 0, prune: true }).await
        }
        Device::Gobgp(api) => match TcpStream::connect(api).await {
            // It has stopped, and its routes went with it.
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(()),
            _ => Speaker::new(Bgp::empty(api)).withdraw_all_but(&kept.filters).await,
        },
    }
}
