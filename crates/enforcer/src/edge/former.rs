//! Edges that this enforcer drove before its settings changed.
//!
//! No rule's end would ever reach them, so each is remembered on disk until it has been cleared. That waits
//! for the new edge to take over, so that the move lets no flood through.

use std::convert::Infallible;
use std::io::ErrorKind;

use floodwall_config::edge::{Bgp, Device};
use tokio::net::TcpStream;

use super::bgp::Speaker;
use super::nftables::Nftables;
use super::{Edge, EdgeError, INSPECT_EVERY, PATIENCE};
use crate::Handle;
use crate::store::{Devices, Store};
use crate::wanted::Filters;

/// Runs until the disk names the present edge and no other, and then rests.
pub(crate) async fn run(handle: Handle, store: Store, mut saved: Devices) -> Infallible {
    let present = Devices::from_iter(handle.settings.device());
    let mut devices = saved.clone();
    let trouble = |device: &Device, why: &str| format!("has yet to clear its former edge, {device}: {why}");
    handle.installed().leftovers =
        (&devices - &present).first().map(|device| trouble(device, "the new one must take over first"));
    while saved != present {
        // One that never answered, as with a mistake in the settings, could never be cleared either.
        if handle.installed().has_answered {
            devices.extend(&present);
        }
        if devices != saved && store.save_devices(devices.clone()).await.is_ok() {
            saved.clone_from(&devices);
        }
        if handle.installed().has_taken_over {
            let mut leftovers = None;
            for device in &devices - &present {
                match tokio::time::timeout(PATIENCE, clear(device)).await.unwrap_or(Err(EdgeError::Timeout)) {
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

async fn clear(device: Device) -> Result<(), EdgeError> {
    match device {
        Device::Nftables => empty(Nftables::default()).await,
        Device::Gobgp(api) => match TcpStream::connect(api).await {
            // It has stopped, and its routes went with it.
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(()),
            _ => empty(Speaker::new(Bgp::empty(api))).await,
        },
    }
}

async fn empty(mut edge: impl Edge) -> Result<(), EdgeError> {
    edge.inspect().await?;
    match edge.apply(&Filters::new(), &[], true).await {
        Err(EdgeError::NoSession) => Ok(()),
        result => result,
    }
}
