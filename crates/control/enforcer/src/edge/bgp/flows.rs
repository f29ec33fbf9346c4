//! The FlowSpec routes of one destination.
//!
//! Where matches overlap the stricter must win, but a router obeys the first route that matches (RFC 8955, section 5.1).
//! It tries the longer destination first, and of two routes that agree in all the fields that both have, the one with more.
//! So a lenient route is cut until it agrees with each stricter match in those fields, and what it has in common with that
//! match gets a route of its own. No route ever acts on a packet more strictly than some match does, so any subset is safe.

use std::collections::BTreeMap;

use floodwall_model::{Action, ClassSet, Filter, Match, Protocol, Selector, TcpFlags};
use floodwall_policy::remainder;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use itertools::Itertools;

use super::nlri::MOST_PORTS;
use super::tags;

/// A match, or one action for all six protocols.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Part {
    /// `None` stands for all traffic.
    pub(super) selector: Option<Selector>,
    pub(super) action: Action,
    /// It sends the traffic to the scrubbing centre. If it is a whole diversion, its `action` is its filter's strictest.
    pub(super) redirects: bool,
    /// It comes ahead of all that is more lenient. It is an operator's rate limit, or a diverted flood's own match.
    pub(super) stays_ahead: bool,
    /// Its order has communities, so it needs a route of its own.
    pub(super) is_tagged: bool,
}

/// What a route does. The stricter is the less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verb {
    /// It lets so many bits a second through.
    Allow(u64),
    Redirect,
}

/// One route, less its destination.
#[derive(Clone, Debug)]
pub(super) struct Flow {
    /// None for all traffic. Several differ only in their source ports, or are whole protocols.
    pub(super) selectors: Vec<Selector>,
    pub(super) verb: Verb,
    /// It stands for a route from each prefix that is left around the trusted sources.
    pub(super) avoids_trusted: bool,
}

impl Flow {
    /// Only a drop can be cut up. Each route of a rate limit would get only a small share of its rate.
    pub(super) fn avoiding_trusted(self) -> Self {
        Self { avoids_trusted: self.verb == Verb::Allow(0), ..self }
    }

    /// The source of each of its routes.
    pub(super) fn sources(&self, untrusted: &[IpNet]) -> Vec<Option<IpNet>> {
        let own = self.selectors.first().and_then(|it| it.src).map(|it| it.trunc());
        let within = |prefix: &IpNet| match own {
            Some(own) if prefix.contains(&own) => Some(own),
            _ => own.is_none_or(|own| own.contains(prefix)).then_some(*prefix),
        };
        if self.avoids_trusted { untrusted.iter().filter_map(within).map(Some).collect() } else { vec![own] }
    }
}

/// The prefixes of each address family that hold no trusted source.
pub(super) struct Untrusted([Vec<IpNet>; 2]);

impl Untrusted {
    pub(super) fn new(trusted: &[IpNet]) -> Self {
        Self([Ipv4Net::default().into(), Ipv6Net::default().into()].map(|all| remainder(all, trusted)))
    }

    pub(super) fn to(&self, destination: IpNet) -> &[IpNet] {
        &self.0[usize::from(destination.addr().is_ipv6())]
    }
}

impl Part {
    pub(super) fn of(Match { selector, action }: Match) -> Self {
        Self { selector: Some(selector), action, redirects: false, stays_ahead: false, is_tagged: false }
    }

    pub(super) fn all_of(matches: impl Iterator<Item = Match>) -> Vec<Self> {
        let mut parts: Vec<_> = matches.map(Self::of).collect();
        let whole =
            |action| Protocol::ALL.map(|it| Self::of(Match { selector: Selector::whole(it), action }));
        let is_for_all = |action: &Action| whole(*action).iter().all(|it| parts.contains(it));
        if let Some(action) = parts.iter().map(|it| it.action).find(is_for_all) {
            parts.retain(|it| it.action != action);
            parts.insert(
                0,
                Self { selector: None, action, redirects: false, stays_ahead: false, is_tagged: false },
            );
        }
        parts
    }

    /// The same for some of a filter's matches, of which those with communities are kept apart.
    pub(super) fn all_in(filter: &Filter, matches: impl Iterator<Item = Match>) -> Vec<Self> {
        let (all, tags) = (Vec::from_iter(matches), tags::of_orders(filter));
        let mut parts = Self::all_of(all.iter().copied());
        for it in all.into_iter().filter(|it| tags.iter().any(|tag| tag.selector == Some(it.selector))) {
            parts.retain(|part| *part != Self::of(it));
            parts.push(Self { is_tagged: true, ..Self::of(it) });
        }
        parts
    }

    pub(super) fn classes(self) -> ClassSet {
        self.selector.map_or(ClassSet::ALL, Selector::classes)
    }

    /// Whether it lets traffic through that a wider route might stop.
    pub(super) fn is_lenient(self) -> bool {
        self.verb() != Verb::Allow(0)
    }

    fn verb(self) -> Verb {
        if self.redirects { Verb::Redirect } else { Verb::Allow(self.action.allowed_bps()) }
    }

    /// Whether it redirects all that nothing else takes.
    fn is_diversion(self) -> bool {
        self.redirects && !self.stays_ahead
    }

    /// The stricter is the less. A diverted flood's match keeps the turn that it had while it filtered.
    fn turn(self) -> (u64, Verb) {
        (if self.is_diversion() { u64::MAX } else { self.action.allowed_bps() }, self.verb())
    }

    fn is_stricter_than(self, other: Self) -> bool {
        if !other.is_diversion() {
            return self.turn() < other.turn();
        }
        !self.redirects
            && (self.stays_ahead
                || self.action == Action::Drop
                || self.action.allowed_bps() < other.action.allowed_bps())
    }

    /// The part of it that another hits too.
    fn within(self, other: Self) -> Option<Self> {
        let selector = match (self.selector, other.selector) {
            (Some(own), Some(other)) => Some(own.and(other)?),
            (own, other) => own.or(other),
        };
        Some(Self { selector, ..self })
    }
}

/// The routes for a destination's `own` parts, which lie inside the destinations of the `wider` ones.
pub(super) fn flows(own: &[Part], wider: &[Part]) -> Vec<Flow> {
    at_most(usize::MAX, own, wider).unwrap_or_default()
}

/// The same, or `None` if they come to more than so many matches.
pub(super) fn at_most(most: usize, own: &[Part], wider: &[Part]) -> Option<Vec<Flow>> {
    // Each with whether a stricter route must come ahead of it.
    let mut routes = BTreeMap::<Option<Selector>, (Part, bool)>::new();
    let mut open = own.to_vec();
    while let Some(part) = open.pop() {
        if routes.get(&part.selector).is_some_and(|(held, _)| held.turn() <= part.turn()) {
            continue;
        }
        let stricter = own.iter().chain(wider).filter(|other| other.is_stricter_than(part));
        let shared: Vec<_> = stricter.filter_map(|other| other.within(part)).collect();
        if let Some(whole) = shared.iter().find(|shared| shared.selector == part.selector) {
            open.push(*whole);
        } else if let Some(pieces) = shared.iter().find_map(|shared| cut(part.selector?, shared.selector?)) {
            open.extend(pieces.map(|piece| Part { selector: Some(piece), ..part }));
        } else {
            routes.insert(part.selector, (part, !shared.is_empty()));
            open.extend(shared);
        }
        if routes.len() > most {
            return None;
        }
    }
    let is_port = |it: &Selector| {
        it.src_port.is_some_and(|(first, last)| first == last)
            && Selector { src_port: None, ..*it } == Selector::whole(Protocol::Udp)
    };
    let flow = |verb, selectors| Flow { selectors, verb, avoids_trusted: false };
    let (mut flows, mut ports) = (Vec::new(), BTreeMap::<Verb, Vec<_>>::new());
    for (selector, (part, yields)) in routes {
        let verb = part.verb();
        match selector.filter(|it| is_port(it) && !yields && !part.is_tagged) {
            Some(port) => ports.entry(verb).or_default().push(port),
            None => flows.push(flow(verb, selector.into_iter().collect_vec())),
        }
    }
    for (verb, selectors) in ports {
        flows.extend(selectors.chunks(MOST_PORTS).map(|some| flow(verb, some.to_vec())));
    }
    Some(flows)
}

/// Has the whole protocols share a route, at a destination that only drops. Elsewhere the routes' order matters.
pub(super) fn join_protocols(flows: &mut Vec<Flow>) {
    if flows.iter().all(|it| it.verb == Verb::Allow(0)) {
        let is_whole =
            |it: &mut Flow| matches!(it.selectors[..], [only] if only == Selector::whole(only.protocol));
        let selectors = flows.extract_if(.., is_whole).flat_map(|it| it.selectors).collect_vec();
        let joined = Flow { selectors, verb: Verb::Allow(0), avoids_trusted: false };
        flows.extend(Some(joined).filter(|it| !it.selectors.is_empty()));
    }
}

/// Cuts a selector in two, in a field that it has and in which `inner` is narrower. A longer source comes first anyway.
fn cut(outer: Selector, inner: Selector) -> Option<[Selector; 2]> {
    let halves = |field: fn(&mut Selector) -> &mut Option<(u16, u16)>| {
        let (whole, part) = ((*field(&mut { outer }))?, (*field(&mut { inner }))?);
        let last = if whole.0 < part.0 { part.0 - 1 } else { part.1 };
        (whole != part).then(|| {
            [(whole.0, last), (last + 1, whole.1)].map(|range| {
                let mut half = outer;
                *field(&mut half) = Some(range);
                half
            })
        })
    };
    let by_flag = || {
        let (TcpFlags { set, clear }, part) = outer.tcp_flags.zip(inner.tcp_flags)?;
        let flag = 1 << ((part.set | part.clear) & !(set | clear)).checked_ilog2()?;
        let both = [TcpFlags { set: set | flag, clear }, TcpFlags { set, clear: clear | flag }];
        Some(both.map(|flags| Selector { tcp_flags: Some(flags), ..outer }))
    };
    (halves(|it| &mut it.src_port).or_else(|| halves(|it| &mut it.dst_port)))
        .or_else(|| halves(|it| &mut it.length))
        .or_else(by_flag)
}
