//! Edges that this enforcer drove before its settings changed.
//!
//! No rule's end would ever reach them, so each is remembered on disk until it has been cleared. It keeps
//! each filter that the new edge does not carry, so that the move lets no flood through. It keeps them all
//! until a controller has said that the move is meant, and not the work of a stale bundle.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::ErrorKind;

use floodwall_config::edge::{Bgp, Device, Settings};
use floodwall_model::Filter;
use tokio::net::TcpStream;

use super::bgp::Speaker;
use super::nftables::Nftables;
use super::room::Room;
use super::{Edge, EdgeError, INSPECT_EVERY, PATIENCE, Terms};
use crate::Handle;
use crate::installed::Handover;
use crate::store::{Devices, Store};
use crate::wanted::Filters;

/// The settings that the present GoBGP was driven by, if those that differ from them are in doubt.
pub(crate) fn settings(handle: &Handle, saved: &Devices) -> Option<Bgp> {
    let Settings::Bgp(present) = &*handle.settings else { return None };
    let saved = saved.get(&Device::Gobgp(present.api))?.clone()?;
    (saved != *present && handle.installed().doubt.is_some()).then_some(saved)
}

/// Runs until the disk names the present edge and no other, and then rests.
pub(crate) async fn run(handle: Handle, store: Store, mut saved: Devices) -> Infallible {
    let bgp = if let Settings::Bgp(bgp) = &*handle.settings { Some(bgp.clone()) } else { None };
    let present = Devices::from_iter(handle.settings.device().map(|device| (device, bgp)));
    let former = |devices: &Devices| -> Devices {
        devices.clone().into_iter().filter(|(device, _)| !present.contains_key(device)).collect()
    };
    let mut devices = saved.clone();
    let trouble = |device: &Device, why: &str| format!("has yet to clear its former edge, {device}: {why}");
    let waiting = |device: &Device| trouble(device, "the new one must take over first");
    handle.installed().leftovers = former(&devices).keys().next().map(waiting);
    let mut edges = Edges::default();
    while saved != present {
        // One that never answered, as with a mistake in the settings, could never be cleared either.
        let has_answered = handle.installed().has_answered;
        if has_answered && settings(&handle, &saved).is_none() {
            devices.extend(present.clone());
        }
        if devices != saved && store.save_devices(devices.clone()).await.is_ok() {
            saved.clone_from(&devices);
        }
        let (handover, in_doubt) = {
            let installed = handle.installed();
            (installed.handover.clone(), installed.doubt.as_ref().map(|doubt| doubt.filters.clone()))
        };
        if let Some(mut handover) = handover {
            let is_in_doubt = in_doubt.map(|all| handover.filters = all).is_some();
            let mut leftovers = None;
            for (device, settings) in former(&devices) {
                let reduced = edges.reduce(device, settings, &handover, &handle);
                match tokio::time::timeout(PATIENCE, reduced).await.unwrap_or(Err(EdgeError::Timeout)) {
                    Ok(()) if is_in_doubt || !handover.filters.is_empty() => {
                        leftovers = Some(waiting(&device))
                    }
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

/// What was last known of the former edges.
#[derive(Default)]
struct Edges {
    nftables: Nftables,
    speakers: BTreeMap<Device, Speaker>,
}

impl Edges {
    /// Has an edge hold what is still to be handed over, and nothing else.
    async fn reduce(
        &mut self,
        device: Device,
        settings: Option<Bgp>,
        kept: &Handover,
        handle: &Handle,
    ) -> Result<(), EdgeError> {
        let Device::Gobgp(api) = device else { return follow(&mut self.nftables, kept, handle).await };
        match (TcpStream::connect(api).await, settings) {
            // It has stopped, and its routes went with it.
            (Err(error), _) if error.kind() == ErrorKind::ConnectionRefused => Ok(()),
            (_, Some(settings)) => {
                follow(self.speakers.entry(device).or_insert_with(|| Speaker::new(settings)), kept, handle)
                    .await
            }
            (_, None) => Speaker::new(Bgp::empty(api)).withdraw_all_but(&kept.filters).await,
        }
    }
}

async fn follow(edge: &mut impl Edge, kept: &Handover, handle: &Handle) -> Result<(), EdgeError> {
    handle.count_drops(edge.inspect().await?);
    let Handover { filters, order } = kept;
    let filters = {
        let routes = |filter: &Filter, beside: &Filters| edge.routes(filter, beside, Terms::of(order));
        Room { budget: order.budget, large: &BTreeSet::new(), routes }.fit(filters, &edge.found(filters))
    };
    edge.apply(&filters, Terms::of(order)).await
}
