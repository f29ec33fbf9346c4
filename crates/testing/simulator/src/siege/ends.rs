//! P3 in a siege: no rule or alert ends within a minute of its flood, and each ends soon after unless something hides that.

use floodwall_model::{Class, ClassLimit, ClassSet, Epoch, Row, Time, Volume};
use floodwall_rules::{Change, EndedBy, Rule};

use super::Siege;
use super::routers::Passage;
use super::script::{EdgeKind, ROUTERS, Trouble, collector_of, enforcer_of};
use crate::Outcome;
use crate::record::seconds;

const HOLD: Epoch = 60;
/// Five more quiet seconds, and the last broken one.
const LATE: Epoch = 6;
/// Loads between these may be judged either way, since a second's ends are not sharp.
const LOADS: [f64; 2] = [0.85, 1.15];
/// A node or router that returns has caught up within this many seconds, and is missed within as many.
const RECOVERY: Epoch = 7;
const SHORT_GAP_MS: i64 = 10_000;
/// The last drops of a second are posted in the next, and reported as that ends.
const REPORTED: Epoch = 1;

struct Case<'a> {
    siege: &'a Siege,
    rule: &'a Rule,
    row: &'a Row,
}

pub(super) fn check(siege: &Siege, outcome: &mut Outcome) {
    for rule in siege.rules.values() {
        let row = siege.script.plan.customers.row_around(rule.target()).expect("every scene is in a row");
        let hold = row.limits.hold_s().map_or(HOLD, Epoch::from);
        // A flood that returns may be held longer.
        if rule.hold_seconds.is_none_or(|own| Epoch::from(own) > hold) {
            continue;
        }
        let case = Case { siege, rule, row };
        let ended_at = rule.ending.as_ref().map(|ending| ending.at);
        let life = rule.detected_at.epoch()..ended_at.unwrap_or(siege.script.end).epoch();
        let about = |epoch: Epoch| {
            let (ended, second) = (ended_at.map(seconds), seconds(Time::start_of(epoch)));
            format!("{} on {} ended at {ended:?}, and its last second was {second}", rule.id(), rule.target())
        };
        if let Some(at) = ended_at.filter(|_| rule.ending.as_ref().is_some_and(|it| it.by == EndedBy::Quiet))
        {
            let last = (life.start..life.end - 2).rfind(|epoch| case.is_plainly_flooded(*epoch, life.end));
            let last = last.unwrap_or(life.start - 1);
            outcome.require(
                "P3: a rule stays for its hold after its true traffic was over a limit",
                life.end - last > hold,
                || about(last),
            );
            outcome.require(
                "P3: no rule ends once its flood has been back in the export for a second",
                !case.is_back(at),
                || about(last),
            );
            let kind = if siege.script.troubles.is_empty() { WITHOUT_FAULTS } else { UNDER_FAULTS };
            outcome.count(kind[0]);
            *outcome.counters.entry(kind[1]).or_default() += (life.end - last - 1) as u64;
        }
        if case.touched() != rule.filter.touched() {
            outcome.count("sifted rules");
            let is_passed = |it: &Passage| case.is_judged(it) && it.dropped_by.is_none();
            let passed = (life.start + HOLD..life.end).find(|epoch| case.load(*epoch, is_passed) > LOADS[1]);
            outcome.require("a sifted rule lets no flood through", passed.is_none(), || {
                about(passed.unwrap_or(0))
            });
        }
        let last = life.clone().rfind(|epoch| case.may_be_flooded(*epoch)).unwrap_or(life.start);
        outcome.require(
            "P3: a rule ends within five seconds of a hold that can be shown to be quiet",
            life.end - last <= hold + LATE,
            || about(last),
        );
    }
}

const WITHOUT_FAULTS: [&str; 2] = ["ends without faults", "ends without faults: seconds after the flood"];
const UNDER_FAULTS: [&str; 2] = ["ends under faults", "ends under faults: seconds after the flood"];

impl Case<'_> {
    fn limits(&self) -> impl Iterator<Item = ClassLimit> {
        let target = self.rule.target();
        let by_class = self.row.limits.by_class.iter().filter(move |_| target.prefix_len() == 32);
        by_class.copied().chain([ClassLimit { classes: ClassSet::ALL, limit: self.row.limit(target) }])
    }

    /// The classes that it matched for its flood. In a siege, only a rule for TCP is ever sifted.
    fn touched(&self) -> ClassSet {
        let is_sifted = self.rule.timeline.iter().any(|step| matches!(step.change, Change::Sifted { .. }));
        if is_sifted { Class::Tcp.protocol().classes() } else { self.rule.filter.touched() }
    }

    fn is_dropped_by_wider(&self, it: &Passage) -> bool {
        it.dropped_by.is_some_and(|wider| wider != self.rule.target() && wider.contains(&self.rule.target()))
    }

    /// Whether the target's limits apply to it.
    fn is_judged(&self, it: &Passage) -> bool {
        let target = self.rule.target();
        target.contains(&it.host)
            && self.siege.plans.at(it.epoch).customers.owner(it.host)
                == self.siege.plans.at(it.epoch).customers.covering(target)
            && it.dropped_by.is_none_or(|filter| filter.contains(&target))
    }

    /// Whether the rule has anything to stop in a second.
    fn is_of_use(&self, epoch: Epoch) -> bool {
        let is_matched = |it: &Passage| self.is_judged(it) && self.touched().contains(it.class);
        !self.rule.is_alert() && self.siege.truth.sum(epoch, is_matched) != Volume::ZERO
    }

    fn troubles_in(&self, epoch: Epoch) -> impl Iterator<Item = (Epoch, &Trouble)> {
        let all = self.siege.script.troubles.iter();
        let current = all.filter(move |(times, _)| {
            (times.start.epoch() - 3..times.end.epoch() + RECOVERY).contains(&epoch)
        });
        current.map(|(times, trouble)| (times.end.epoch() + RECOVERY, trouble))
    }

    /// Whether a trouble keeps the news of these packets from the cluster.
    fn hides(trouble: &Trouble, it: &Passage) -> bool {
        match trouble {
            Trouble::SilentRouter(router) => it.is_exported && *router == it.router,
            Trouble::CutOff(node) | Trouble::Down(node) => {
                (it.is_exported && *node == collector_of(it.router))
                    || (!it.is_exported || it.is_counted) && *node == enforcer_of(it.router)
            }
        }
    }

    /// Whether a trouble silences what had carried the flood by some second.
    fn silences_carrier(&self, trouble: &Trouble, until: Epoch) -> bool {
        (self.rule.detected_at.epoch() - 1..until).any(|epoch| {
            let is_flood = self.load(epoch, |it| self.is_judged(it)) > LOADS[0];
            let is_carried = |it: &Passage| match it.is_exported && !it.is_counted {
                true => is_flood && self.is_judged(it) && self.touched().contains(it.class),
                false => it.dropped_by == Some(self.rule.target()),
            };
            self.siege.truth.sum(epoch, |it| is_carried(it) && Self::hides(trouble, it)) != Volume::ZERO
        })
    }

    fn load(&self, epoch: Epoch, counts: impl Fn(&Passage) -> bool) -> f64 {
        let load = |on: ClassLimit| {
            on.limit.load(self.siege.truth.sum(epoch, |it| on.classes.contains(it.class) && counts(it)))
        };
        self.limits().map(load).fold(0.0, f64::max)
    }

    /// Whether a second was over a limit, leaving out only what the cluster could not know of by `ended_in`. A rule with
    /// nothing to stop is not kept for a wider rule's drops.
    fn is_plainly_flooded(&self, epoch: Epoch, ended_in: Epoch) -> bool {
        let first_flood = self.rule.detected_at.epoch() + 4;
        let is_lost = |(healed, trouble): &(Epoch, &Trouble)| {
            (!matches!(trouble, Trouble::CutOff(_)) || *healed >= ended_in)
                && (!self.silences_flood(trouble, first_flood) || self.is_allowed_for(epoch, ended_in))
        };
        let (lost, is_of_use): (Vec<_>, _) =
            (self.troubles_in(epoch).filter(is_lost).collect(), self.is_of_use(epoch));
        let is_known = |it: &Passage| lost.iter().all(|(_, trouble)| !Self::hides(trouble, it));
        self.load(epoch, |it| {
            self.is_judged(it) && is_known(it) && (is_of_use || !self.is_dropped_by_wider(it))
        }) > LOADS[1]
    }

    /// Whether a trouble silences what carried half a limit's worth in one second.
    fn silences_flood(&self, trouble: &Trouble, epoch: Epoch) -> bool {
        self.load(epoch, |it| self.is_judged(it) && Self::hides(trouble, it)) > 0.5
    }

    /// Whether the troubles around a second are all short gaps that hold it and were over before the rule ended, and their peak
    /// shares together leave it under the limit. That restarts no count, so a pulse that passes wholly in them cannot be known.
    fn is_allowed_for(&self, epoch: Epoch, ended_in: Epoch) -> bool {
        let all = self.siege.script.troubles.iter();
        let gaps = Vec::from_iter(
            all.filter(|(_, it)| self.troubles_in(epoch).any(|(_, near)| std::ptr::eq(it, near))),
        );
        let mut load =
            self.load(epoch, |it| self.is_judged(it) && gaps.iter().all(|(_, gap)| !Self::hides(gap, it)));
        for (times, gap) in gaps {
            let unreported = times.start.epoch() - REPORTED..=times.end.epoch();
            if times.end.ms_since(times.start) > SHORT_GAP_MS
                || !unreported.contains(&epoch)
                || *unreported.end() >= ended_in
            {
                return false;
            }
            let shown = self.rule.detected_at.epoch() - 1..*unreported.start();
            load += shown
                .map(|then| self.load(then, |it| self.is_judged(it) && Self::hides(gap, it)))
                .fold(0.0, f64::max);
        }
        load < 1.0
    }

    /// Whether a flood would have given the same export and counters, or a fault allows the second to be doubted.
    fn may_be_flooded(&self, epoch: Epoch) -> bool {
        let is_of = |role: &str, trouble: &Trouble| matches!(trouble, Trouble::CutOff(node) | Trouble::Down(node) if node.starts_with(role));
        let is_open = self.troubles_in(epoch).any(|(_, trouble)| is_of("enforcer", trouble))
            || self.siege.script.edges.contains(&EdgeKind::DeclaresExport);
        let (truth, is_of_use) = (&self.siege.truth, self.is_of_use(epoch));
        let could_be_over = self.limits().any(|on| {
            let could_count = |it: &Passage| {
                let is_in_counter =
                    it.dropped_by == Some(self.rule.target()) || (is_of_use && self.is_dropped_by_wider(it));
                let may_be_of_class = on.classes.contains(it.class)
                    || (it.class == Class::Tcp && on.classes.contains(Class::Syn));
                let is_posted = it.is_counted && self.siege.script.edges[it.router] != EdgeKind::Counts;
                is_in_counter && may_be_of_class && is_posted && (is_open || !it.is_exported)
            };
            let surely = |it: &Passage| self.is_judged(it) && on.classes.contains(it.class);
            let twice = truth.sum(epoch, |it| is_open && surely(it) && it.is_exported && it.is_counted);
            on.limit.load(truth.sum(epoch, |it| surely(it) || could_count(it)) + twice) > LOADS[0]
        });
        could_be_over
            || (!self.rule.is_alert() && self.siege.script.edges.contains(&EdgeKind::Hides))
            || self.troubles_in(epoch).any(|(healed, trouble)| {
                is_of("controller", trouble)
                    || is_of("aggregator", trouble)
                    || self.silences_carrier(trouble, healed)
            })
    }

    /// Whether a flood at twice the limit had been exported, with no fault, for a second and a little.
    fn is_back(&self, at: Time) -> bool {
        let (target, script) = (self.rule.target(), &self.siege.script);
        let began = script
            .streams
            .iter()
            .filter(|it| it.hosts.iter().all(|host| target.contains(&std::net::IpAddr::V4(*host))));
        let mut floods = began.filter(|it| it.pps >= 2.0 * self.row.limit(target).pps as f64);
        let is_exported = (0..ROUTERS).all(|router| script.edges[router].exports_drops());
        is_exported
            && self.troubles_in(at.epoch()).next().is_none()
            && floods.any(|it| (it.times.start.plus_ms(1100)..it.times.end).contains(&at))
    }
}
