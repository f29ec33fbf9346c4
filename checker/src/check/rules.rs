//! Each rule and filter that was seen, against the blocks that the plan calls for.
//!
//! A deadline counts as missed only when a listing that was asked for after it shows so. A slow checker can
//! therefore overlook a late block, but cannot invent one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;

use super::periods::troubled;
use super::{Kind, Report, lateness};
use crate::dealings::Dealings;
use crate::plan::{Block, PROTOCOLS, Plan};
use crate::record::{Clock, Harm, Listings, Record, Sighting, overlap};

/// Sixty quiet seconds, of which the first may be the flood's last, if that holds less than the limit.
const EARLIEST_WITHDRAWAL: f64 = 59.0;
/// Sixty-five, from the end of the second in which the flood ended.
const LATEST_WITHDRAWAL: f64 = 66.0;
pub(super) const RECONCILING: f64 = 10.0;
/// How far a node's idea of true time may be from the checker's.
const CLOCK_DOUBT: f64 = 0.05;
/// How far `acknowledged_at` may be from the commit.
const COMMIT_DOUBT: f64 = 0.1;
/// The longest that a healthy node may leave its client without a listing: one timeout, and the next request.
const LONGEST_SILENCE: f64 = 5.0;
/// With so many collectors, no one of them carries enough of a flood to hold its rule.
const MANY_COLLECTORS: usize = 16;
const GOES_IN_TIME: &str = "P3: a rule goes after 65 quiet seconds, and an orphan after 10";

/// When a flood began, and how long it took until the slowest reachable edge had its filter.
pub(crate) struct Blocked {
    pub onset: f64,
    /// By the edges' `installed_at`, which is checked against the listings.
    pub stated: f64,
    /// Until a listing that had it came back.
    pub seen: f64,
    pub avoids_site: bool,
}

/// The median, the 99th percentile and the largest.
pub(crate) fn percentiles(times: impl Iterator<Item = f64>) -> Option<[f64; 3]> {
    let mut times: Vec<f64> = times.collect();
    times.sort_by(f64::total_cmp);
    let largest = *times.last()?;
    Some([times[times.len() / 2], times[times.len() * 99 / 100], largest])
}

/// What one node showed of one target.
struct View<'a> {
    of: &'a Listings,
    is_edge: bool,
    /// While it was in force.
    sightings: Vec<&'a Sighting>,
    withdrawing: Vec<&'a Sighting>,
}

impl View<'_> {
    fn first_seen(&self) -> Option<f64> {
        self.sightings.first().map(|sighting| self.of.polls[sighting.polls.start].end)
    }

    /// The listings made wholly within `time` that do, or do not, hold the target.
    fn polls(&self, time: Range<f64>, holding: bool) -> impl Iterator<Item = &Range<f64>> {
        let first = self.of.polls.partition_point(|poll| poll.start < time.start);
        let inside =
            self.of.polls.iter().enumerate().skip(first).take_while(move |(_, poll)| poll.end <= time.end);
        let holds = |index: &usize| self.sightings.iter().any(|sighting| sighting.polls.contains(index));
        inside.filter(move |(index, _)| holds(index) == holding).map(|(_, poll)| poll)
    }

    /// Whether this is an edge that had one of `harms` in the ten seconds before `poll`.
    fn recovering(&self, record: &Record, poll: &Range<f64>, harms: &[Harm]) -> bool {
        let mut faults = record.faults.iter().filter(|f| f.node == self.of.node && harms.contains(&f.harm));
        self.is_edge && faults.any(|fault| overlap(&fault.during, &(poll.start - RECONCILING..poll.end)))
    }
}

const UNREACHABLE: [Harm; 3] = [Harm::Down, Harm::Paused, Harm::Cut];

fn is_withdrawing(sighting: &Sighting) -> bool {
    sighting.rule.state.as_deref() == Some("withdrawing")
}

/// Only an edge that was away can still have a rule whose time is up.
fn an_edge_is_recovering(record: &Record, poll: &Range<f64>) -> bool {
    let mut faults = record.faults.iter().filter(|fault| fault.node.starts_with("enforcer"));
    faults.any(|fault| overlap(&fault.during, &(poll.start - RECONCILING..poll.end)))
}

/// The targets that a flood or an operator gives a rule.
pub(super) fn wanted(plan: &Plan, record: &Record) -> BTreeSet<IpNet> {
    let ordered = record.dealings.iter().flat_map(|it| &it.orders).map(|it| it.order.target);
    plan.blocks.iter().map(|block| block.target).chain(ordered).collect()
}

/// What holds of every listing, whatever the floods.
fn check_listings(plan: &Plan, record: &Record, report: &mut Report) {
    let wanted = wanted(plan, record);
    let mut targets = BTreeMap::new();
    for listings in record.rules.iter().chain(&record.filters) {
        for text in &listings.malformed {
            report.add(
                Kind::Wrong,
                "P3: a listing has each target once",
                format!("{} {text}", listings.node),
            );
        }
        if listings.polls.is_empty() {
            report.add(Kind::Vacuous, "every node lists its rules", format!("{} never did", listings.node));
        }
        for silence in listings.polls.windows(2).map(|pair| pair[0].end..pair[1].end) {
            if silence.end - silence.start > LONGEST_SILENCE && !troubled(record, &listings.node, &silence) {
                let evidence = format!("{} gave no listing in {silence:.2?}", listings.node);
                report.add(Kind::Late, "a healthy node lists its rules", evidence);
            }
        }
        let mut matched = BTreeMap::new();
        for Sighting { rule, polls } in &listings.sightings {
            let evidence =
                || format!("{} at {:.2}: {rule:?}", listings.node, listings.polls[polls.start].end);
            // An edge that comes back on an old disk, and a blackhole that is lifted, may match less than before.
            if let Some((before, until)) = matched.insert(&rule.id, (&rule.protocols, polls.end))
                && !before.iter().all(|name| rule.protocols.contains(name))
                && before.len() < PROTOCOLS.len()
                && !troubled(record, &listings.node, &listings.polls[until - 1])
                && !troubled(record, &listings.node, &listings.polls[polls.start])
            {
                report.add(Kind::Wrong, "only an operator narrows a rule", evidence());
            }
            if !wanted.contains(&rule.target) && !plan.exempt.is_some_and(|net| net.contains(&rule.target)) {
                report.add(Kind::Wrong, "no false or over-wide block", evidence());
            }
            if *targets.entry(&rule.id).or_insert(rule.target) != rule.target {
                report.add(Kind::Wrong, "a rule keeps its target", evidence());
            }
        }
    }
}

fn check_budget(plan: &Plan, edge: &Listings, report: &mut Report) {
    let mut changes = vec![0i64; edge.polls.len() + 1];
    for Sighting { polls, .. } in &edge.sightings {
        changes[polls.start] += 1;
        changes[polls.end] -= 1;
    }
    let mut held = 0;
    for (poll, change) in edge.polls.iter().zip(changes) {
        held += change;
        if held > plan.budget as i64 {
            let evidence = format!("{} had {held} filters at {:.2}", edge.node, poll.start);
            report.add(Kind::Wrong, "the budget holds at every edge at every moment", evidence);
        }
    }
}

pub(super) fn check(plan: &Plan, record: &Record, report: &mut Report) -> Vec<Blocked> {
    check_listings(plan, record, report);
    record.filters.iter().for_each(|edge| check_budget(plan, edge, report));
    let nodes = record.rules.iter().map(|of| (of, false)).chain(record.filters.iter().map(|of| (of, true)));
    let nodes: Vec<_> = nodes.map(|(of, is_edge)| (of, is_edge, of.by_target())).collect();
    let carriers = record.dealings.iter().flat_map(Dealings::drops).map(|it| (it.edge, it.target)).collect();
    let (mut times, mut holds) = (Vec::new(), Vec::new());
    for block in &plan.blocks {
        let mut views = Vec::new();
        for (of, is_edge, targets) in &nodes {
            let listed = targets.get(&block.target).into_iter().flatten().copied();
            let (withdrawing, sightings) = listed.partition(|sighting| is_withdrawing(sighting));
            views.push(View { of, is_edge: *is_edge, sightings, withdrawing });
        }
        let seen = views.iter().flat_map(|view| view.sightings.iter().map(|sighting| (view.of, *sighting)));
        super::matches::check(plan, record, block, seen, report);
        let mut judge = Judge { plan, record, block, views: &views, carriers: &carriers, report };
        times.extend(judge.installed().filter(|_| block.prompt));
        judge.matches();
        judge.kept();
        if !block.lingers {
            judge.withdrawn();
        }
        holds.extend(judge.hold().filter(|_| block.prompt));
    }
    if let Some([median, p99, slowest]) = percentiles(times.iter().map(|time| time.seen)) {
        report.figure(format!(
            "{} floods seen blocked in {median:.2}/{p99:.2}/{slowest:.2} s (p50/p99/max)",
            times.len()
        ));
    }
    if let Some([median, p99, longest]) = percentiles(holds.iter().copied()) {
        let over = holds.iter().filter(|&&hold| hold > LATEST_WITHDRAWAL).count();
        report.line(format!(
            "{} rules went {median:.0}/{p99:.0}/{longest:.0} s after their floods, {over} of them after over {LATEST_WITHDRAWAL} s",
            holds.len()
        ));
    }
    times
}

struct Judge<'a> {
    plan: &'a Plan,
    record: &'a Record,
    block: &'a Block,
    views: &'a [View<'a>],
    /// Each edge, with the targets of which it dropped something.
    carriers: &'a BTreeSet<(&'a str, IpNet)>,
    report: &'a mut Report,
}

impl Judge<'_> {
    fn say(&mut self, kind: Kind, promise: &'static str, text: String) {
        let Block { target, during, .. } = self.block;
        let late = lateness(self.record, during.start, during.start + 3.0) * 1000.0;
        let evidence = format!("{target}, flooded {during:.2?} (routers {late:.0} ms late): {text}");
        self.report.add(kind, promise, evidence);
    }

    fn acknowledged(&self) -> Option<f64> {
        self.views.iter().filter(|view| !view.is_edge).filter_map(View::first_seen).reduce(f64::min)
    }

    /// The earliest moment at which the rule may go.
    fn needed_until(&self) -> f64 {
        self.block.ended.unwrap_or(self.block.during.end + EARLIEST_WITHDRAWAL + self.block.longer_hold)
    }

    /// When an edge says that it installed the filter, or a controller that it acknowledged the rule. The listings
    /// on either side must bear that out.
    fn stated(&mut self, view: &View) -> Option<f64> {
        let Sighting { rule, polls } = view.sightings.first()?;
        let (unix_ms, doubt, promise) = if view.is_edge {
            (rule.installed_at?, CLOCK_DOUBT, "a filter is in force from its installed_at")
        } else {
            (rule.acknowledged_at?, CLOCK_DOUBT + COMMIT_DOUBT, "a rule is listed from its acknowledged_at")
        };
        let stated = Clock { origin: self.record.origin }.at_unix_ms(unix_ms);
        let absent = view.of.polls[..polls.start].last().map_or(0.0, |poll| poll.start);
        let present = view.first_seen()?;
        if !(absent - doubt..present + doubt).contains(&stated) {
            let text = format!("{} says {stated:.3}; it came in {absent:.3}..{present:.3}", view.of.node);
            self.say(Kind::Late, promise, text);
        }
        Some(stated.clamp(absent, present))
    }

    fn installed(&mut self) -> Option<Blocked> {
        let (record, onset) = (self.record, self.block.during.start);
        if let Some(first) =
            self.views.iter().filter_map(View::first_seen).find(|&first| first < self.block.not_before)
        {
            self.say(Kind::Wrong, "no false or over-wide block", format!("blocked at {first:.2}"));
        }
        let due = self.block.due?;
        if self.acknowledged().is_none() {
            self.say(Kind::Wrong, "P1: no flood is missed", "no controller listed a rule".into());
            return None;
        }
        for controller in self.views.iter().filter(|view| !view.is_edge) {
            self.stated(controller);
        }
        let mut slowest = Blocked { onset, stated: 0.0, seen: 0.0, avoids_site: self.block.avoids_site };
        for edge in self.views.iter().filter(|view| view.is_edge) {
            let seen = edge.first_seen().unwrap_or(f64::INFINITY);
            let lacking = edge.polls(due..seen.min(self.needed_until()), false);
            if let Some(poll) = lacking.filter(|poll| !edge.recovering(record, poll, &UNREACHABLE)).last() {
                let text =
                    format!("due at {due:.2}; {} still had no filter at {:.2}", edge.of.node, poll.start);
                self.say(
                    if seen.is_finite() { Kind::Late } else { Kind::Wrong },
                    "P1: blocked in time",
                    text,
                );
            }
            if !edge.recovering(record, &(onset..due), &UNREACHABLE) {
                slowest.seen = slowest.seen.max(seen - onset);
                slowest.stated = slowest.stated.max(self.stated(edge).unwrap_or(seen) - onset);
            }
        }
        let calm = !record.faults.iter().any(|fault| overlap(&fault.during, &(onset - RECONCILING..due)));
        let detected = self.views.iter().find_map(|view| view.sightings.first()?.rule.detected_at);
        if let Some(detected) = detected.map(|unix_ms| Clock { origin: record.origin }.at_unix_ms(unix_ms)) {
            if detected < onset {
                self.say(Kind::Wrong, "detected_at is true", format!("detected at {detected:.2}"));
            } else if self.block.prompt && calm && detected > onset + 1.0 {
                self.say(Kind::Late, "P1: detected within 1 s", format!("detected at {detected:.2}"));
            }
        }
        Some(slowest)
    }

    fn matches(&mut self) {
        let sightings = || self.views.iter().flat_map(|view| &view.sightings);
        let ids: BTreeSet<&str> = sightings().map(|sighting| sighting.rule.id.as_str()).collect();
        if ids.len() > 1 {
            self.say(Kind::Wrong, "P3: a rule keeps its id", format!("{ids:?}"));
        }
        for view in self.views {
            for (index, Sighting { rule, .. }) in view.sightings.iter().enumerate() {
                let is_last = index + 1 == view.sightings.len();
                let needless =
                    rule.protocols.iter().any(|name| !self.block.protocols.contains(&name.as_str()));
                let least = self.block.enough.unwrap_or(if is_last { self.block.protocols.len() } else { 1 });
                let short = rule.protocols.len() < least;
                if needless || short || IpNet::aggregate(&rule.except) != IpNet::aggregate(&self.block.except)
                {
                    let text = format!("{} has {rule:?}", view.of.node);
                    self.say(
                        Kind::Wrong,
                        "a rule matches the flood's protocols and spares others' ranges",
                        text,
                    );
                }
            }
        }
    }

    /// A filter that went ahead of its commit stays however slow that is, and whether or not its edge hears of it.
    fn kept(&mut self) {
        let Some(acknowledged) = self.acknowledged() else { return };
        for view in self.views {
            let from = if view.is_edge { view.first_seen().unwrap_or(f64::INFINITY) } else { acknowledged };
            let mut lacking = view.polls(from..self.needed_until(), false);
            if let Some(poll) = lacking.find(|poll| !view.recovering(self.record, poll, &[Harm::Down])) {
                let text =
                    format!("listed at {acknowledged:.2}, but not by {} at {:.2}", view.of.node, poll.start);
                self.say(Kind::Wrong, "P3: a rule is neither lost nor withdrawn early", text);
            }
        }
    }

    /// The latest that the count of quiet seconds may have begun. A failover may restart a count that is running,
    /// and so may a failure that hides the flood's traffic.
    fn quiet_from(&self) -> f64 {
        let hiding = self.plan.collectors < MANY_COLLECTORS;
        let restarts = |node: &str| {
            node.starts_with("controller")
                || hiding && node.starts_with("collector")
                || self.carriers.contains(&(node, self.block.target))
        };
        let faults = self.record.faults.iter().filter(|fault| restarts(&fault.node));
        let mut times: Vec<_> = faults.map(|fault| &fault.during).chain(&self.record.outages).collect();
        times.sort_by(|a, b| a.start.total_cmp(&b.start));
        times.into_iter().filter(|time| time.end.is_finite()).fold(
            self.block.during.end + self.block.leeway,
            |from, time| {
                if time.start < from + LATEST_WITHDRAWAL + self.block.longer_hold {
                    from.max(time.end + RECONCILING)
                } else {
                    from
                }
            },
        )
    }

    /// How long after its flood a controller last listed a rule that has gone, whether or not a fault excuses that.
    fn hold(&self) -> Option<f64> {
        let last_listed = |view: &View| {
            let end = view.sightings.last()?.polls.end;
            (end < view.of.polls.len()).then(|| view.of.polls[end - 1].start)
        };
        let last = self.views.iter().filter(|view| !view.is_edge).filter_map(last_listed).reduce(f64::max)?;
        Some(last - self.block.during.end)
    }

    fn withdrawn(&mut self) {
        let (record, quiet_from) = (self.record, self.quiet_from());
        let due = self
            .block
            .ended
            .map_or(quiet_from + LATEST_WITHDRAWAL + self.block.longer_hold, |ended| ended + 3.0);
        let acknowledged = self.acknowledged();
        for view in self.views {
            let listed = view.sightings.iter().chain(&view.withdrawing);
            let last = listed.map(|sighting| sighting.polls.end - 1).max().map(|poll| &view.of.polls[poll]);
            let (last, listed_until) = (last.map(|poll| poll.start), last.map_or(0.0, |poll| poll.end));
            let ended = view.sightings.last().and_then(|sighting| view.of.polls.get(sighting.polls.end));
            if last.zip(ended).is_some_and(|(last, ended)| last > ended.end + RECONCILING) {
                self.say(
                    Kind::Late,
                    "a rule is withdrawing for 10 s at most",
                    format!("{} until {last:.2?}", view.of.node),
                );
            }
            let mut polls =
                view.withdrawing.iter().flat_map(|sighting| &view.of.polls[sighting.polls.clone()]);
            if let Some(poll) = polls.find(|poll| poll.start > due && !an_edge_is_recovering(record, poll)) {
                let text = format!("{} was still withdrawing it at {:.2}", view.of.node, poll.start);
                self.say(Kind::Late, GOES_IN_TIME, text);
            }
            // A filter that is never acknowledged has 10 s from when a leader can commit.
            let settling = |first: f64| {
                let outages = record.outages.iter().filter(|time| time.start < first + RECONCILING);
                outages.fold(first, |from, time| from.max(time.end)) + RECONCILING
            };
            let orphaned = view.first_seen().filter(|_| acknowledged.is_none()).map(settling);
            let holding = view.polls(orphaned.unwrap_or(due)..listed_until, true);
            if let Some(poll) = holding.filter(|poll| !view.recovering(record, poll, &UNREACHABLE)).last() {
                let text = format!("{} still had it at {:.2}", view.of.node, poll.start);
                self.say(Kind::Late, GOES_IN_TIME, text);
            }
        }
    }
}
