//! What a rule really matches, in the form that both halves of the lane ask for.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Action, Blend, ClassSet, Filter, Fingerprint, Headers, Manual, Reach, Selector};
use ipnet::IpNet;

/// For this long after a rule has changed, its matches may yet be chosen afresh on the traffic that they hit.
pub(crate) const UNSETTLED: Duration = Duration::from_secs(2);

/// Whether some selectors stop packets of unlike lengths if each is near their mean.
#[inline]
pub(crate) fn stop_mean(selectors: &[Selector], headers: Headers) -> bool {
    headers.blend == Blend::Uneven && Headers { blend: Blend::Even, ..headers }.are_stopped_by(selectors)
}

#[derive(Clone)]
pub(crate) struct Ruling {
    /// Its floods' coarse classes, and the finer matches for those.
    pub(crate) classes: ClassSet,
    pub(crate) fingerprint: Option<Arc<Fingerprint>>,
    manual: (Option<Arc<Manual>>, Action),
    /// The classes of which it hits every packet.
    pub(crate) whole: ClassSet,
    /// Those that it answers floods in, and any others of which it hits some.
    pub(crate) touched: ClassSet,
    pub(crate) selectors: Box<[Selector]>,
    /// The ranges that it spares, in order.
    except: Box<[IpNet]>,
}

impl Ruling {
    pub(crate) fn of(filter: &Filter) -> Self {
        let selectors: Box<[_]> = filter.answering().collect();
        Self {
            classes: filter.classes.as_matched(),
            fingerprint: filter.fingerprint.clone(),
            manual: (filter.manual.clone(), filter.action),
            whole: filter.whole(),
            touched: selectors.iter().fold(filter.answered().as_matched(), |all, it| all | it.classes()),
            selectors,
            except: filter.except[..].into(),
        }
    }

    /// Whether it is still that of a filter.
    pub(crate) fn is_of(&self, filter: &Filter) -> bool {
        self.fingerprint == filter.fingerprint && self.has_terms_of(filter)
    }

    /// The same, whatever its fingerprint.
    pub(crate) fn has_terms_of(&self, filter: &Filter) -> bool {
        self.classes == filter.classes.as_matched()
            && (&self.manual.0, self.manual.1) == (&filter.manual, filter.action)
            && *self.except == filter.except
    }

    #[inline]
    pub(crate) fn spares(&self, host: IpAddr) -> bool {
        let before = &self.except[..self.except.partition_point(|range| range.network() <= host)];
        before.last().is_some_and(|range| range.contains(&host))
    }

    /// The selectors of all that it drops or limits at an address in its target, whether or not that answers a flood.
    pub(crate) fn acting_at(&self, host: IpAddr) -> Vec<Selector> {
        if self.spares(host) {
            let reach = self.reach().filter(|it| floodwall_policy::is_spared(&it.prefixes, host.into()));
            return reach.into_iter().flat_map(|it| &it.matches).map(|it| it.selector).collect();
        }
        let ordered = self.manual.0.iter().flat_map(|it| &it.matches).map(|it| it.selector);
        self.selectors.iter().copied().chain(ordered.filter(|it| !self.selectors.contains(it))).collect()
    }

    pub(crate) fn reach(&self) -> Option<&Reach> {
        self.manual.0.as_ref()?.reach.as_ref()
    }

    /// Whether it surely hits every one of some packets. A mean length is believed only for the matches of a search, which has
    /// checked it against other records.
    #[inline]
    pub(crate) fn stops(&self, headers: &Headers) -> bool {
        self.fingerprint.as_ref().is_some_and(|it| headers.are_stopped_by(&it.selectors))
            || headers.without_mean().are_stopped_by(&self.selectors)
    }

    /// Whether the matches of a search stop some packets if each is near their mean length.
    #[inline]
    pub(crate) fn stops_mean(&self, headers: Headers) -> bool {
        self.fingerprint.as_ref().is_some_and(|it| stop_mean(&it.selectors, headers))
    }

    /// The selectors that operators have asked for.
    pub(crate) fn manual(&self) -> impl Iterator<Item = &Selector> + Clone {
        let is_automatic = |selector: &Selector| match &self.fingerprint {
            Some(fingerprint) => fingerprint.selectors.contains(selector),
            None => Selector::for_classes(self.classes).any(|coarse| coarse == *selector),
        };
        self.selectors.iter().filter(move |selector| self.manual.0.is_some() && !is_automatic(selector))
    }
}
