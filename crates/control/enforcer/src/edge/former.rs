//! Edges that this enforcer drove before its settings changed.
//!
//! No rule's end would ever reach them, so each is remembered on disk until it has been cleared. It keeps
//! each filter that the new edge does not carry, so that the move lets no flood through. It keeps them all
//! until a controller has said that the move is meant, and not the work of a stale bundle.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;

use floodwall_config::edge::{Bgp, Device, Settings};
use floodwall_model::Filter;
use tokio::net::TcpStream;

use super::bgp::Speaker;
use super::nftables::Nftables;
use super::room::Room;
use super::{Edge, EdgeError, INSPECT_EVERY, PATIENCE, Terms, holds};
use crate::Handle;
use crate::installed::{Former, Handover, filters_of};
use crate::store::{Devices, Store};
use crate::wanted::Filters;

/// The settings that the present GoBGP was driven by, if those that differ from them are in doubt.
pub(crate) fn settings(handle: &Handle, saved: &Devices) -> Option<Bgp> {
    let Settings::Bgp(present) = &*handle.settings else { return None };
    let saved = saved.get(&Device::Gobgp(present.api))?.clone()?;
    (saved != *present && handle.installed().doubt.is_some()).then_some(saved)
}

/// The former edges as the enforcer starts.
pub(crate) fn unread(present: &Settings, saved: &Devices) -> BTreeMap<Device, Former> {
    let former = saved.iter().filter(|(device, _)| present.device() != Some(**device));
    former.map(|(device, bgp)| (*device, Former::new(settings_of(*device, bgp.clone())))).collect()
}

fn settings_of(device: Device, saved: Option<Bgp>) -> Settings {
    match device {
        Device::Nftables => Settings::Nftables {},
        Device::Gobgp(api) => Settings::Bgp(saved.unwrap_or_else(|| Bgp::empty(api))),
    }
}

/// Runs until the disk names the present edge and no other, and then rests.
pub(crate) async fn run(handle: Handle, store: Store, mut saved: Devices, fitted: Filters) -> Infallible {
    let bgp = if let Settings::Bgp(bgp) = &*handle.settings { Some(bgp.clone()) } else { None };
    let present = Devices::from_iter(handle.settings.device().map(|device| (device, bgp)));
    let former = |devices: &Devices| -> Devices {
        devices.clone().into_iter().filter(|(device, _)| !present.contains_key(device)).collect()
    };
    let mut devices = saved.clone();
    let trouble = |device: &Device, why: &str| format!("has yet to clear its former edge, {device}: {why}");
    let waiting = |device: &Device| trouble(device, "the new one must take over first");
    handle.installed().leftovers = former(&devices).keys().next().map(waiting);
    let mut edges = Edges { fitted, ..Edges::default() };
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
                match edges.keep(device, settings, &handover, &handle).await {
                    Ok(()) if is_in_doubt || !handover.filters.is_empty() => {
                        leftovers = Some(waiting(&device))
                    }
                    Ok(()) => {
                        tracing::info!(%device, "the former edge is clear");
                        devices.remove(&device);
                        handle.installed().former.remove(&device);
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
    /// What the enforcer's edge had room for before it restarted.
    fitted: Filters,
}

impl Edges {
    /// Reduces an edge, and notes what it then holds for the reports.
    async fn keep(
        &mut self,
        device: Device,
        saved: Option<Bgp>,
        kept: &Handover,
        handle: &Handle,
    ) -> Result<(), EdgeError> {
        let reduced = tokio::time::timeout(PATIENCE, self.reduce(device, saved.clone(), kept, handle)).await;
        let mut installed = handle.installed();
        let edge =
            installed.former.entry(device).or_insert_with(|| Former::new(settings_of(device, saved.clone())));
        (edge.is_known, edge.has_failed) = (false, true);
        match reduced.unwrap_or(Err(EdgeError::Timeout))? {
            Some(mut filters) => {
                // Without saved settings, it may hold filters of any kind.
                filters.retain(|_, filter| saved.is_none() || holds(&edge.settings, filter));
                edge.handle_installed(filters, handle.clock.now());
                edge.has_failed = self.speakers.get(&device).is_some_and(|speaker| speaker.check().is_err());
            }
            None => drop(installed.former.remove(&device)),
        }
        Ok(())
    }

    /// Has an edge hold what is still to be handed over, and nothing else. Returns what it holds, unless it is gone.
    async fn reduce(
        &mut self,
        device: Device,
        settings: Option<Bgp>,
        kept: &Handover,
        handle: &Handle,
    ) -> Result<Option<Filters>, EdgeError> {
        let given = {
            let installed = handle.installed();
            let entries = installed.former.get(&device).map(|edge| &edge.entries).filter(|it| !it.is_empty());
            entries.map_or_else(|| self.fitted.clone(), filters_of)
        };
        let Device::Gobgp(api) = device else {
            return follow(&mut self.nftables, kept, &given, handle).await.map(Some);
        };
        match (TcpStream::connect(api).await, settings) {
            // It has stopped, and its routes went with it.
            (Err(error), _) if error.kind() == ErrorKind::ConnectionRefused => Ok(None),
            (_, Some(settings)) => {
                let speaker = self.speakers.entry(device).or_insert_with(|| Speaker::new(settings));
                follow(speaker, kept, &given, handle).await.map(Some)
            }
            (_, None) => {
                Speaker::new(Bgp::empty(api)).withdraw_all_but(&kept.filters).await?;
                Ok(Some(kept.filters.clone()))
            }
        }
    }
}

async fn follow(
    edge: &mut impl Edge,
    kept: &Handover,
    given: &Filters,
    handle: &Handle,
) -> Result<Filters, EdgeError> {
    handle.count_drops(edge.inspect().await?);
    let Handover { filters, order, large } = kept;
    let filters = {
        let routes = |filter: &Filter, beside: &Filters| edge.routes(filter, beside, Terms::of(order));
        let room = Room { budget: order.budget, large, routes };
        room.fit(filters, &room.widen_redirects(edge.found(filters, given), filters, given))
    };
    edge.apply(&filters, Terms::of(order)).await?;
    Ok(filters)
}
