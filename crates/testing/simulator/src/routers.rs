//! The routers: their export to the collectors, and the edges that filter in front of them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use floodwall_enforcer::InstalledFilter;
use floodwall_model::{Filter, NodeName, Role, RuleId, Time, Volume};
use floodwall_traffic::{Block, Flood, Generator, Matches, Truth, World};
use rand::Rng;
use rand::rngs::StdRng;

use crate::STEP_MS;
use crate::cluster::Cluster;
use crate::fault::DatagramFaults;
use crate::record::{Filters, Matched, Reach, Span};
use crate::script::Script;

/// The longest that a reordered datagram is held back.
pub(crate) const HELD_MS: i64 = 200;

/// One enforcer, and the routers that obey it. They keep their filters while it is down.
struct Edge {
    enforcer: NodeName,
    routers: Vec<u32>,
    generator: Generator,
    blocks: Vec<Block>,
    /// What each rule matched at the last step, if the enforcer was running.
    matched: BTreeMap<RuleId, (Arc<Filter>, Reach)>,
    hides_drops: bool,
    truth: Truth,
}

pub(crate) struct Routers {
    rng: StdRng,
    traffic: Arc<World>,
    collectors: Vec<NodeName>,
    steady_loss: f64,
    edges: Vec<Edge>,
    long_floods: Vec<(Span, Flood)>,
    /// By time of arrival: the collector, the source and the payload.
    in_flight: BTreeMap<Time, Vec<(usize, SocketAddr, Vec<u8>)>>,
}

impl Routers {
    pub(crate) fn new(script: &Script, rng: StdRng) -> Self {
        let names = |role| script.plan.with_role(role).map(|member| member.name.clone()).collect::<Vec<_>>();
        let (traffic, enforcers) = (script.traffic.clone(), names(Role::Enforcer));
        let edges = enforcers.iter().zip(0..).map(|(enforcer, first)| {
            let routers: Vec<_> =
                (first..traffic.scenario().routers.count).step_by(enforcers.len()).collect();
            let generator = Generator::new(traffic.clone(), script.routers_start, routers.clone());
            Edge {
                enforcer: enforcer.clone(),
                routers,
                generator,
                blocks: Vec::new(),
                matched: BTreeMap::new(),
                hides_drops: traffic.scenario().routers.hide_drops,
                truth: Truth::default(),
            }
        });
        let (edges, collectors) = (edges.collect(), names(Role::Collector));
        let long_floods = traffic.floods().iter().filter(|flood| flood.flow_ms > 0);
        let long_floods = long_floods.map(|flood| (script.span_of(flood), flood.clone())).collect();
        Self {
            rng,
            traffic,
            collectors,
            steady_loss: script.datagram_loss,
            edges,
            long_floods,
            in_flight: BTreeMap::new(),
        }
    }

    pub(crate) fn step(&mut self, cluster: &Cluster, faults: DatagramFaults) {
        let (now, rng) = (cluster.world.now(), &mut self.rng);
        for edge in &mut self.edges {
            edge.follow_enforcer(cluster, &self.long_floods);
            edge.generator.tick(now, |datagram| {
                for collector in self.traffic.collectors_of(datagram.router, self.collectors.len()) {
                    if rng.random_bool(faults.loss.max(self.steady_loss)) {
                        tracing::info!("a datagram of {} is lost", datagram.source);
                        cluster.log.lock().lost.push((now, datagram.router));
                        continue;
                    }
                    for _ in 0..=u8::from(rng.random_bool(faults.duplication)) {
                        let held =
                            if rng.random_bool(faults.reordering) { rng.random_range(1..HELD_MS) } else { 0 };
                        let arrival = (collector, (datagram.source, 50_000).into(), datagram.bytes.to_vec());
                        self.in_flight.entry(now.plus_ms(held)).or_default().push(arrival);
                    }
                }
            });
            if now.0 % 1000 < STEP_MS {
                edge.truth.join(edge.generator.take_truth());
            }
        }
        for (collector, source, payload) in
            self.in_flight.extract_if(..=now, |_, _| true).flat_map(|due| due.1)
        {
            if let Some(socket) = cluster.socket(&self.collectors[collector]) {
                socket.deliver(source, &payload);
            }
        }
    }

    pub(crate) fn into_truth(self) -> Truth {
        let mut truth = Truth::default();
        for mut edge in self.edges {
            truth.join(edge.truth);
            truth.join(edge.generator.take_truth());
        }
        truth
    }
}

pub(crate) fn text_of(matches: &Matches) -> String {
    Vec::from_iter(matches.iter().map(ToString::to_string)).join("; ")
}

impl Edge {
    /// Reports what was dropped, and takes over the enforcer's filters.
    fn follow_enforcer(&mut self, cluster: &Cluster, long_floods: &[(Span, Flood)]) {
        let (now, handle) = (cluster.world.now(), cluster.edge(&self.enforcer));
        if handle.is_some() && cluster.world.processor(&self.enforcer).is_paused() {
            return;
        }
        let mut drops = self.generator.take_drops();
        for (span, flood) in long_floods {
            drops.remove(&flood.target);
            let block = self.blocks.iter().find(|block| block.target == flood.target);
            if let Some((_, matches)) =
                block.and_then(|block| block.matched.last()).filter(|_| span.overlaps(Span::at(now)))
            {
                drops.insert(
                    flood.target,
                    self.share_of_step(flood).times(flood.share_hit(matches, now.ms_since(span.from))),
                );
            }
        }
        let installed = handle.map(|handle| {
            if self.hides_drops {
                handle.hide_drops()
            } else {
                _ = handle.add_drops(drops)
            }
            handle.filters()
        });
        let mut earlier = std::mem::take(&mut self.matched);
        for InstalledFilter { filter, .. } in installed.iter().flatten() {
            let (target, before) = (filter.target, earlier.remove(&filter.rule_id));
            let reach = match &before {
                Some((same, reach)) if same == filter => reach.clone(),
                _ => Reach {
                    matches: filter.matches().map(|it| it.selector).collect(),
                    classes: filter.answered().as_matched(),
                },
            };
            let before = before.map(|(_, reach)| reach);
            if before.as_ref() != Some(&reach) {
                let enforcer = self.enforcer.clone();
                tracing::info!("{enforcer} matches \"{}\" of {target}", text_of(&reach.matches));
                cluster.log.lock().matches.push(Matched {
                    at: now,
                    enforcer,
                    target,
                    now: reach.clone(),
                    before,
                });
            }
            self.matched.insert(filter.rule_id.clone(), (filter.clone(), reach));
        }
        if installed.is_some() {
            self.install(now);
        }
        let named = |held: InstalledFilter| (held.filter.target, held.filter.rule_id.clone());
        let filters: Filters = installed.map(|installed| installed.into_iter().map(named).collect());
        let mut record = cluster.log.lock();
        let changes = record.edges.entry(self.enforcer.clone()).or_default();
        if changes.last().is_none_or(|(_, last)| *last != filters) {
            tracing::info!("{} holds {filters:?}", self.enforcer);
            changes.push((now, filters));
        }
    }

    /// The generator drops a long flow whole, when it ends. A real edge drops it packet by packet.
    fn share_of_step(&self, flood: &Flood) -> Volume {
        let here = flood.routers().iter().filter(|router| self.routers.contains(router)).count();
        let pps = flood.times_limit * flood.limit_pps as f64 * here as f64 / flood.routers().len() as f64;
        let packets = pps as u64 * STEP_MS as u64 / 1000;
        Volume { packets, bytes: packets * 100 }
    }

    fn install(&mut self, now: Time) {
        let block = |(filter, reach): &(Arc<Filter>, Reach)| {
            let old = self.blocks.iter().find(|old| old.target == filter.target);
            let mut matched = old.map_or_else(Vec::new, |old| old.matched.clone());
            if matched.last().is_none_or(|(_, last)| *last != reach.matches) {
                matched.push((now, reach.matches.clone()));
            }
            Block { target: filter.target, except: filter.except.clone(), matched }
        };
        let blocks: Vec<_> = self.matched.values().map(block).collect();
        if blocks != self.blocks {
            self.generator.set_blocks(Arc::new(blocks.iter().cloned().collect()));
            self.blocks = blocks;
        }
    }
}
