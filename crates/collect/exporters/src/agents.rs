//! The names of sFlow agents.
//!
//! A router goes by the source of its datagrams, which is what operators allow and configure. An sFlow agent goes by
//! the address that it gives for itself where the source cannot serve: it has settings under that address, or shares
//! its source with another agent, as behind a replicator.

use std::net::IpAddr;

use floodwall_model::routers::Settings;

use crate::Map;
use crate::span::Ms;

const MAX_AGENTS: usize = 8_192;

struct Agent {
    has_own_name: bool,
    /// Another agent has appeared at its source. If this one goes on, they are two routers and not one renamed.
    has_company: bool,
    heard: Ms,
}

/// By source and agent address.
#[derive(Default)]
pub(crate) struct Agents(Map<(IpAddr, IpAddr), Agent>);

impl Agents {
    /// The name for a datagram's exporter, or `None` if its source is not allowed.
    #[inline]
    pub(crate) fn name(
        &mut self,
        source: IpAddr,
        agent: Option<IpAddr>,
        settings: &Settings,
        now: Ms,
    ) -> Option<IpAddr> {
        let Some(address) = agent.filter(|agent| !agent.is_unspecified()).map(|agent| agent.to_canonical())
        else {
            return Some(source);
        };
        let Some(agent) = self.0.get_mut(&(source, address)) else {
            return self.add(source, address, settings, now);
        };
        agent.heard = now;
        if agent.has_company && !agent.has_own_name {
            self.at(source).for_each(|agent| agent.has_own_name = true);
            return Some(address);
        }
        Some(if agent.has_own_name { address } else { source })
    }

    #[cold]
    fn add(&mut self, source: IpAddr, address: IpAddr, settings: &Settings, now: Ms) -> Option<IpAddr> {
        settings.admit(source)?;
        let mut has_own_name = settings.lists(address);
        for other in self.at(source) {
            other.has_company = true;
            has_own_name |= other.has_own_name;
        }
        if self.0.len() < MAX_AGENTS {
            self.0.insert_sorted((source, address), Agent { has_own_name, has_company: false, heard: now });
        }
        Some(if has_own_name { address } else { source })
    }

    /// Notes that an agent had its own name before the collector restarted.
    pub(crate) fn restore(&mut self, source: IpAddr, address: IpAddr, now: Ms) {
        self.0.insert_sorted((source, address), Agent { has_own_name: true, has_company: false, heard: now });
    }

    fn at(&mut self, source: IpAddr) -> impl Iterator<Item = &mut Agent> {
        let first = self.0.partition_point(|(other, _), _| *other < source);
        self.0[first..].iter_mut().take_while(move |((other, _), _)| *other == source).map(|(_, agent)| agent)
    }

    pub(crate) fn set_settings(&mut self, settings: &Settings) {
        self.0.retain(|(source, address), agent| {
            agent.has_own_name |= settings.lists(*address);
            settings.admit(*source).is_some()
        });
    }

    pub(crate) fn forget_before(&mut self, moment: Ms) {
        self.0.retain(|_, agent| agent.heard >= moment);
    }
}
