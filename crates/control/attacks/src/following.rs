//! When a flood is looked at again, and whether what is seen then replaces its description.
//!
//! A description is of one moment. A later one must be of the same flood and of all of it, so it is taken only while the export
//! shows what the edges drop. A flood's weak tail replaces its height only once it has carried more.

use floodwall_model::{Time, Volume};
use floodwall_rules::Description;

use crate::Present;

/// A flood that keeps its size is looked at this often, or in turn if there are many.
const REVISIT_MS: i64 = 10_000;

/// What the leader remembers of its looks at one flood. A new leader only looks sooner.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trail {
    /// When it last looked, and the most that the account has shown at a look.
    looked: Option<(Time, Volume)>,
    /// Since then every look has differed from the description.
    moved_at: Option<Time>,
}

/// Whether the export has most of what is sent, or with `surely` must have.
fn is_exported(present: &Present, surely: bool) -> bool {
    let sent = if surely { present.offered.most } else { Some(present.offered.least) };
    present.seen.zip(sent).is_some_and(|(seen, sent)| sent.within(seen.least.times(Description::LARGER)))
}

/// Whether rates in the export are those of the flood, and not only of what the edges let through.
pub(crate) fn shows_full_rates(present: &Present) -> bool {
    is_exported(present, true)
}

impl Trail {
    /// Whether the exported part of what a rule stops has outgrown both its description and every look.
    pub(crate) fn has_grown(&self, old: Option<&Description>, size: Volume) -> bool {
        let known = old.map(|it| it.total).into_iter().chain(self.looked.map(|(_, size)| size));
        !size.within(known.fold(Volume::ZERO, Volume::larger).times(Description::LARGER))
    }

    /// Whether a flood that goes on may have moved in sight of the routers.
    pub(crate) fn may_have_moved(&self, old: &Description, present: &Present, now: Time) -> bool {
        let last = self.looked.map_or(old.at, |(at, _)| at);
        !(0..REVISIT_MS).contains(&now.ms_since(last))
            && present.load.is_some_and(|load| load.least >= 1.0)
            && is_exported(present, false)
    }

    pub(crate) fn handle_look(&mut self, at: Time, size: Volume) {
        self.looked = Some((at, self.looked.map_or(size, |(_, most)| most.larger(size))));
    }

    /// Whether a later description is to replace the earlier.
    pub(crate) fn prefers(&mut self, old: &Description, new: &Description, present: &Present) -> bool {
        let is_comparable = is_exported(present, false) && (new.is_whole || !old.is_whole);
        let has_moved = is_comparable && differ(old, new);
        self.moved_at = has_moved.then(|| self.moved_at.filter(|at| *at > old.at).unwrap_or(new.at));
        let carried = |it: &Description, ms: i64| it.total.times(ms as f64 / 1000.0);
        let outweighs = self.moved_at.is_some_and(|at| {
            !new.total.within(old.total.times(0.5))
                || !carried(new, new.at.ms_since(at)).within(carried(old, at.ms_since(old.at)))
        });
        let is_surer = new.is_full_rate
            && !old.is_full_rate
            && 2 * new.samples >= old.samples
            && old.total.within(new.total.times(Description::LARGER));
        outweighs || is_surer || (new.outgrows(old) && is_exported(present, false))
    }
}

/// Whether some part's share has changed by more than the two margins allow.
fn differ(old: &Description, new: &Description) -> bool {
    let share = |it: &Description, facet, key: &str| {
        let part = it.facets.get(facet).and_then(|parts| parts.heaviest.iter().find(|part| part.key == key));
        part.map_or(0.0, |part| part.volume.packets as f64 / it.total.packets.max(1) as f64)
    };
    old.facets.iter().chain(&new.facets).any(|(facet, parts)| {
        let mut changes =
            parts.heaviest.iter().map(|it| share(old, facet, &it.key) - share(new, facet, &it.key));
        changes.any(|change| change.abs() > old.margin() + new.margin())
    })
}

#[cfg(test)]
mod tests {
    use floodwall_model::Bounds;
    use floodwall_rules::{Facet, Part, Parts};

    use super::*;

    fn packets(packets: u64) -> Volume {
        Volume { packets, bytes: 100 * packets }
    }

    /// With the packets a second by each router.
    fn described(second: i64, routers: [u64; 2]) -> Description {
        let part = |(key, count): (&str, u64)| Part { key: key.into(), label: None, volume: packets(count) };
        let heaviest = ["a", "b"].into_iter().zip(routers).map(part).collect();
        Description {
            at: Time::start_of(second),
            total: packets(routers.iter().sum()),
            samples: 200,
            is_whole: true,
            facets: [(Facet::Exporters, Parts { heaviest, ..Parts::default() })].into(),
            is_full_rate: true,
        }
    }

    fn present(seen: u64, offered: u64) -> Present {
        let [seen, offered] = [seen, offered].map(|it| Bounds::exactly(packets(it)));
        Present { seen: Some(seen), dropping: Bounds::UNKNOWN, offered, load: None }
    }

    #[test]
    fn a_description_follows_a_move_but_not_chance_nor_what_leaks_past_the_edges() {
        let replaces = |routers, offered| {
            let (old, new) = (described(0, [900, 100]), described(10, routers));
            Trail::default().prefers(&old, &new, &present(new.total.packets, offered))
        };
        assert!(replaces([0, 1000], 1000) && replaces([0, 600], 600) && replaces([1800, 200], 2000));
        assert!(!replaces([840, 160], 1000) && !replaces([0, 600], 1600) && !replaces([0, 2000], 5000));
    }

    #[test]
    fn a_weak_tail_replaces_the_height_once_it_has_carried_more() {
        let (mut trail, old) = (Trail::default(), described(0, [1000, 0]));
        let mut looks = (20..200).step_by(10);
        let first =
            looks.find(|second| trail.prefers(&old, &described(*second, [0, 250]), &present(250, 250)));
        assert_eq!(first, Some(110));
    }

    #[test]
    fn true_rates_replace_bounds_unless_a_router_is_missing_or_the_flood_is_ending() {
        let old = Description { is_full_rate: false, ..described(0, [450, 450]) };
        let replaces = |new| Trail::default().prefers(&old, &new, &present(1000, 1000));
        assert!(replaces(described(10, [500, 500])) && !replaces(described(10, [200, 200])));
        assert!(!replaces(Description { is_whole: false, is_full_rate: false, ..described(10, [0, 500]) }));
    }
}
