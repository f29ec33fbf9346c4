//! The loop between the cluster's edge and the simulated routers: filters come in, and drops go back.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwall_model::{Class, ClassSet, JsonMatch, Match, Protocol, Selector, Time};
use floodwall_traffic::{Block, DropCounters, Matches, Pace, Sender, Truth, World, wall_clock};
use ipnet::IpNet;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::{Api, Node, drops};

const POLL_EVERY: Duration = Duration::from_millis(100);

/// A filter as an edge lists it.
#[derive(Deserialize)]
struct Listed {
    rule_id: String,
    target: IpNet,
    protocols: Vec<Protocol>,
    /// A protocol that has signatures here is matched only by them.
    #[serde(default)]
    signatures: Vec<Class>,
    /// A build that lists none drops what the two fields above say.
    matches: Option<Vec<JsonMatch>>,
    except: Vec<IpNet>,
    installed_at: Time,
}

impl Listed {
    fn classes(&self) -> ClassSet {
        let matches = |class: &Class| {
            let is_narrowed =
                self.signatures.iter().any(|signature| signature.protocol() == class.protocol());
            self.protocols.contains(&class.protocol()) && (!is_narrowed || self.signatures.contains(class))
        };
        Class::ALL.into_iter().filter(matches).collect()
    }

    fn read(self) -> Result<Filter> {
        let matches = match &self.matches {
            Some(listed) => {
                listed.iter().map(|it| Ok(Match::try_from(it)?.selector)).collect::<Result<_>>()?
            }
            None => Selector::for_classes(self.classes()).collect(),
        };
        let Self { rule_id, target, except, installed_at, .. } = self;
        Ok(Filter { rule_id, target, matches, except, installed_at })
    }
}

pub(crate) struct Filter {
    pub(crate) rule_id: String,
    pub(crate) target: IpNet,
    pub(crate) matches: Matches,
    except: Vec<IpNet>,
    pub(crate) installed_at: Time,
}

pub(crate) fn filters(api: &Api, enforcer: &Node) -> Result<Vec<Filter>> {
    #[derive(Deserialize)]
    struct Answer {
        filters: Vec<Listed>,
    }
    api.get::<Answer>(enforcer, "/api/v1/filters")?.filters.into_iter().map(Listed::read).collect()
}

/// A filter's life at the edge that the routers obey, by our own clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub rule_id: String,
    pub target: IpNet,
    /// What it has matched: first from `installed_at`, and then from the end of each poll that showed a change.
    pub matched: Vec<(Time, Matches)>,
    /// By the edge's own account.
    pub installed_at: Time,
    /// It appeared after this poll began, and before that one ended.
    pub(crate) appeared: Range<Time>,
    pub removed_at: Option<Time>,
}

/// Simulated routers that export to a cluster and obey one of its edges.
pub struct Traffic<'a> {
    api: &'a Api,
    enforcer: Option<&'a Node>,
    sender: Sender,
    /// The filters that the edge has, by rule, and those that have gone.
    sightings: BTreeMap<String, Sighting>,
    gone: Vec<Sighting>,
    polled_at: Time,
    reported_at: Time,
}

impl<'a> Traffic<'a> {
    /// Plays the routers whose first collector's position is in `collectors`, all `from` one address if given.
    pub fn start(
        api: &'a Api,
        world: &Arc<World>,
        start: Time,
        collectors: Range<usize>,
        from: Option<Ipv4Addr>,
        enforcer: Option<&'a Node>,
    ) -> Result<Self> {
        let addresses = api.collectors()?;
        ensure!(!addresses.is_empty(), "the cluster has no collector");
        ensure!(wall_clock() <= start, "the start time has passed");
        let is_ours = |router: &u32| {
            world
                .collectors_of(*router, addresses.len())
                .next()
                .is_some_and(|first| collectors.contains(&first))
        };
        let routers: Vec<u32> = (0..world.scenario().routers.count).filter(is_ours).collect();
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let sender = Sender::start(world, start, &routers, from, &addresses)
            .context("cannot open a router's socket")?;
        let never = Time::default();
        Ok(Self {
            api,
            enforcer,
            sender,
            sightings: BTreeMap::new(),
            gone: Vec::new(),
            polled_at: never,
            reported_at: never,
        })
    }

    /// Waits a moment, and then exchanges filters and drops with the edge. Returns the filters that came,
    /// changed or went. While the edge does not answer, the routers keep its last filters.
    pub fn step(&mut self) -> Vec<Sighting> {
        std::thread::sleep(POLL_EVERY);
        let is_due = wall_clock().ms_since(self.reported_at) >= drops::report_every_ms(1);
        if let Some(enforcer) = self.enforcer.filter(|_| is_due) {
            self.reported_at = wall_clock();
            drops::report(self.api, &self.drops(), &[enforcer]);
        }
        self.poll()
    }

    pub(crate) fn drops(&self) -> DropCounters {
        self.sender.drops()
    }

    /// Gives the routers the edge's filters.
    pub(crate) fn poll(&mut self) -> Vec<Sighting> {
        let Some(enforcer) = self.enforcer else { return Vec::new() };
        let began = wall_clock();
        let Ok(filters) = filters(self.api, enforcer) else { return Vec::new() };
        let since = std::mem::replace(&mut self.polled_at, began);
        let changed = self.note(&filters, since..wall_clock());
        let block = |Filter { rule_id, target, except, .. }| Block {
            target,
            except,
            matched: self.sightings[&rule_id].matched.clone(),
        };
        self.sender.set_blocks(filters.into_iter().map(block).collect());
        changed
    }

    pub fn is_finished(&self) -> bool {
        self.sender.is_finished()
    }

    /// Stops the routers, and returns what they sent and every filter that they saw.
    pub fn finish(self) -> (Truth, Pace, Vec<Sighting>) {
        let (truth, pace) = self.sender.finish();
        (truth, pace, self.gone.into_iter().chain(self.sightings.into_values()).collect())
    }

    fn note(&mut self, filters: &[Filter], appeared: Range<Time>) -> Vec<Sighting> {
        let mut changed = Vec::new();
        let mut listed: BTreeMap<&str, &Filter> =
            filters.iter().map(|filter| (&*filter.rule_id, filter)).collect();
        for sighting in self.sightings.values_mut() {
            match listed.remove(&*sighting.rule_id) {
                Some(filter) if sighting.matched.last().is_some_and(|(_, last)| *last != filter.matches) => {
                    sighting.matched.push((appeared.end, filter.matches.clone()));
                    changed.push(sighting.clone());
                }
                None => {
                    sighting.removed_at = Some(appeared.end);
                    changed.push(sighting.clone());
                }
                _ => {}
            }
        }
        self.gone.extend(self.sightings.extract_if(.., |_, it| it.removed_at.is_some()).map(|(_, it)| it));
        for filter in listed.into_values() {
            let sighting = Sighting {
                rule_id: filter.rule_id.clone(),
                target: filter.target,
                matched: vec![(filter.installed_at, filter.matches.clone())],
                installed_at: filter.installed_at,
                appeared: appeared.clone(),
                removed_at: None,
            };
            changed.push(sighting.clone());
            self.sightings.insert(filter.rule_id.clone(), sighting);
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_filter_is_its_matches_or_without_them_its_protocols_and_signatures() {
        let mut listed = json!({"rule_id": "r", "target": "10.0.0.1/32", "except": [], "installed_at": 0,
                                "protocols": ["tcp", "udp"], "signatures": ["ntp"]});
        let texts = |listed: &Value| {
            let filter = Listed::deserialize(listed).unwrap().read().unwrap();
            Vec::from_iter(filter.matches.iter().map(Selector::to_string))
        };
        assert_eq!(texts(&listed), ["tcp", "udp src-port 123"]);
        listed["matches"] = json!([{"protocol": "tcp", "length": [40, 40]}]);
        assert_eq!(texts(&listed), ["tcp length 40"]);
    }
}
