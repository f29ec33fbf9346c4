//! Which records a search finds.

use std::net::{IpAddr, SocketAddr};

use floodwall_controller::Holding;
use floodwall_model::{Epoch, RuleId, Time};
use floodwall_rules::Incident;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Head;

/// Behind late export, a flood can begin this long before it is detected.
const LATE_SECONDS: i64 = 600;

/// An attack that waited for a leader can have been detected well before the first of its incident.
const UNCOMMITTED_MS: i64 = 86_400_000;

/// Which attacks are wanted. They come newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    /// Only those that had not ended by then.
    pub from: Option<Time>,
    /// Only those whose [`Head::first_second`] is earlier.
    pub to: Option<Epoch>,
    /// Only those whose [`Head::key`] is less.
    pub before: Option<(Time, RuleId)>,
    pub customer: Option<String>,
    /// Only those that lie within this.
    pub held: Holding,
    pub incident: Option<RuleId>,
    /// Only those whose target overlaps this.
    pub within: Option<IpNet>,
    /// As for [`is_found_by`].
    pub text: String,
    pub limit: usize,
}

impl Head {
    /// Whether it has nothing of a name's other holders. Behind late export it can end before it is detected.
    pub fn is_within(&self, held: &Holding) -> bool {
        self.first_second() >= held.since
            && self.ended_at.is_none_or(|at| at.epoch() >= held.since)
            && held.owns_attack(self.customer_id, self.began_at.epoch(), self.last_known().epoch())
    }
}

impl Search {
    /// Every record that it finds began then or later.
    pub(crate) fn start(&self) -> i64 {
        let incident = self
            .incident
            .as_deref()
            .and_then(Incident::time_in)
            .map(|at| at.0.saturating_sub(UNCOMMITTED_MS));
        incident.unwrap_or(i64::MIN)
    }

    /// Every record that it finds has a lesser key.
    pub(crate) fn end(&self) -> (i64, &str) {
        let to = self.to.map_or(i64::MAX, |to| to.saturating_add(LATE_SECONDS).saturating_mul(1000));
        self.before.iter().map(|(time, id)| (time.0, &**id)).fold((to, ""), Ord::min)
    }

    pub(crate) fn matches(&self, head: &Head) -> bool {
        let never_began = head.is_inherited() && head.ended_at.is_some_and(|at| at < head.began_at);
        !never_began
            && self.from.zip(head.ended_at).is_none_or(|(from, ended_at)| ended_at >= from)
            && self.to.is_none_or(|to| head.first_second() < to)
            && self.customer.as_ref().is_none_or(|customer| head.customer == *customer)
            && head.is_within(&self.held)
            && (self.incident.is_none() || self.incident == head.gist.incident)
            && self.within.is_none_or(|within| within.contains(&head.target) || head.target.contains(&within))
            && (*head.id == *self.text || is_found_by(&self.text, &head.customer, head.target))
    }
}

/// The network that a text stands for, as it may be pasted from a log or an interface: with a port, in brackets, or
/// as an address with a length.
pub fn network_in(text: &str) -> Option<IpNet> {
    let address = text.trim_matches(['[', ']']).parse::<IpAddr>().ok();
    let address = address.or_else(|| text.parse::<SocketAddr>().ok().map(|socket| socket.ip()));
    address.map(IpNet::from).or_else(|| text.parse().ok().as_ref().map(IpNet::trunc))
}

/// Whether a text in lower case is part of the customer's name or of the target, or is a network that overlaps it.
pub fn is_found_by(text: &str, customer: &str, target: IpNet) -> bool {
    text.is_empty()
        || customer.to_lowercase().contains(text)
        || match network_in(text) {
            Some(network) => network.contains(&target) || target.contains(&network),
            None => target.to_string().contains(text),
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_finds_the_target_that_holds_it_however_it_is_written() {
        let finds = |text, target: &str| is_found_by(text, "Acme", target.parse().unwrap());
        for text in ["198.18.42.77", "198.18.42.77:443", "198.18.42.77/25", "198.18.0.0/16", "acm"] {
            assert!(finds(text, "198.18.42.0/24"), "{text}");
        }
        for text in ["[2001:db8:100::7]", "[2001:db8:100::7]:443"] {
            assert!(finds(text, "2001:db8:100::/48"), "{text}");
        }
        assert!(!finds("198.18.43.77", "198.18.42.0/24") && !finds("198.18.0.1", "198.18.0.10/32"));
    }
}
