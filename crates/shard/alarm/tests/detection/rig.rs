//! Collectors' forwarders feeding one replica, a tick at a time.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_alarm::{Detector, Dossier, Forwarder, SavedPeriod};
use floodwall_model::*;
use floodwall_sketch::{Sample, Treatment};
use floodwall_wire::alarm::Watch;
use ipnet::IpNet;
use rand::prelude::*;

pub(crate) const START: Time = Time(1_800_000_000_000);
pub(crate) const RATE: u32 = 1000;
pub(crate) const TICK_MS: i64 = 20;
pub(crate) const PERIOD_MS: i64 = 1500;
/// Collectors take up the rule set this often.
const RULES_MS: i64 = 200;
/// Routers' timers go off inside a slice, which costs a span the most.
const PHASE_MS: i64 = 12;

/// Limits are in samples a second.
pub(crate) fn row(prefix: &str, [host, subnet, whole]: [u64; 3]) -> Row {
    let limit = |samples| Limit { pps: samples * u64::from(RATE), bps: u64::MAX };
    let limits = Limits { host: limit(host), subnet: limit(subnet), prefix: limit(whole), ..Limits::NONE };
    let (customer, prefix) = (format!("owner of {prefix}"), prefix.parse().unwrap());
    Row {
        customer,
        prefix,
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

pub(crate) fn sample(dst: IpAddr, class: Class, at: Time) -> Sample {
    let (treatment, protocol_unknown, is_rest) = (Treatment::Evidence, false, false);
    Sample {
        dst,
        class,
        treatment,
        shape: floodwall_model::Shape::UNKNOWN,
        protocol_unknown,
        is_rest,
        print: Default::default(),
        slack: Slack::NONE,
        start: at,
        end: at,
        packets: 1,
        bytes: 500,
        rate: RATE,
    }
}

pub(crate) fn empty_filter(target: IpNet) -> Filter {
    Filter { classes: ClassSet::NONE, ..Filter::dropping("rule".into(), target) }
}

pub(crate) fn hits(filter: &Filter, shape: Shape) -> bool {
    filter.matches().any(|it| shape.headers().seem_hit_by(&it.selector))
}

pub(crate) fn shard() -> Shard {
    Shard::new(vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("2001:db8::/32", [100, 1000, 20_000])])
}

pub(crate) fn hosts(network: &str) -> Vec<IpAddr> {
    network.parse::<IpNet>().unwrap().hosts().collect()
}

pub(crate) fn victim() -> Vec<IpAddr> {
    hosts("10.1.2.3/32")
}

pub(crate) fn targets(crossings: &[Crossing]) -> Vec<String> {
    crossings.iter().map(|crossing| crossing.target.to_string()).collect()
}

pub(crate) fn delay(crossing: &Crossing, onset: i64) -> i64 {
    crossing.detected_at.ms_since(START) - onset
}

pub(crate) struct Shard {
    pub(crate) detector: Detector,
    /// Another replica, which gets the same alarms and whose watches are still on their way.
    pub(crate) sibling: Option<Detector>,
    pub(crate) forwarders: Vec<Forwarder>,
    pub(crate) plans: Plans,
    /// Each sample with the time at which it reaches its collector. They are dealt to the collectors in turn.
    pub(crate) samples: Vec<(Time, Sample)>,
    /// The same for one router that exports to collectors of the test's choice, with the time of sending.
    pub(crate) copies: Vec<(Time, usize, Time, Sample)>,
    pub(crate) rules: BTreeMap<IpNet, ClassSet>,
    /// The same rules as edges have them, and each change to those.
    pub(crate) filters: BTreeMap<IpNet, Filter>,
    pub(crate) changes: Vec<(Time, Filter)>,
    /// What a filter hits leaves the export.
    pub(crate) hides_drops: bool,
    /// Whether crossings become rules.
    pub(crate) commits: bool,
    /// How long a watch takes to reach each collector.
    pub(crate) watch_ms: Vec<i64>,
    /// From `START` on, the collectors read only so many milliseconds of every 1,500.
    pub(crate) stretch_ms: i64,
    /// The collectors know which rows the replica leaves to its siblings.
    pub(crate) divides: bool,
    /// How long alarms wait for the replica.
    pub(crate) stale_ms: i64,
    /// The replica has time for only one poll in so many milliseconds.
    pub(crate) poll_ms: Option<i64>,
    /// How long another thread takes over a dossier.
    pub(crate) dossier_ms: i64,
    pub(crate) dossiers: VecDeque<(Time, Dossier)>,
    /// When the first collector dies.
    pub(crate) dead_from: Time,
    pub(crate) dead_until: Time,
    /// Collectors that are down for some milliseconds after `START`, and then start afresh.
    pub(crate) restarts: Vec<(usize, Range<i64>)>,
    /// How far the first collector's alarms overstate its time of reading.
    pub(crate) misread_ms: i64,
    /// When no collector ticks.
    pub(crate) paused: Range<i64>,
    /// Whether they keep their disks, and what each has saved there.
    pub(crate) keeps_disks: bool,
    disks: Vec<Vec<SavedPeriod>>,
    /// For the first collectors' IPv4 records.
    pub(crate) shelves: Vec<crate::shelf::Shelf>,
    pub(crate) all_crossings: Vec<(Time, Crossing)>,
    /// Those of all alarms.
    pub(crate) bytes: usize,
    pub(crate) sums: usize,
    pub(crate) described_pasts: usize,
    pub(crate) too_late: u32,
    pub(crate) random: StdRng,
    watches: Vec<VecDeque<(Time, Watch)>>,
    version: u64,
    now: Time,
}

impl Shard {
    pub(crate) fn new(rows: Vec<Row>) -> Self {
        Self::with_collectors(rows, 6)
    }

    pub(crate) fn with_collectors(rows: Vec<Row>, collectors: usize) -> Self {
        let (name, peer, http) = ("a".into(), String::new(), String::new());
        let mut members = vec![Member {
            name,
            role: Role::Aggregator,
            peer,
            http,
            shard: Some(0),
            key_generation: 0,
            edge: None,
        }];
        let collector = Member { role: Role::Collector, shard: None, ..members[0].clone() };
        members.extend(
            (0..collectors).map(|nth| Member { name: format!("c{nth}").into(), ..collector.clone() }),
        );
        let plan = Plan {
            version: 1,
            from: 0,
            customers: rows.into(),
            shards: 1,
            members: members.into(),
            policy: Policy::default(),
        };
        let (plans, now) = (Plans::new(Arc::new(plan)), START.plus_ms(-3000));
        Self {
            detector: Detector::new(plans.clone(), now),
            forwarders: (0..collectors as u64).map(|seed| Forwarder::new(plans.clone(), seed, now)).collect(),
            sibling: None,
            shelves: Vec::new(),
            plans,
            samples: Vec::new(),
            copies: Vec::new(),
            rules: BTreeMap::new(),
            filters: BTreeMap::new(),
            changes: Vec::new(),
            hides_drops: false,
            version: 0,
            commits: true,
            watch_ms: vec![0; collectors],
            stretch_ms: PERIOD_MS,
            divides: false,
            stale_ms: 0,
            poll_ms: None,
            dossier_ms: 0,
            dossiers: VecDeque::new(),
            dead_from: Time(i64::MAX),
            dead_until: Time(i64::MAX),
            misread_ms: 0,
            restarts: Vec::new(),
            paused: 0..0,
            keeps_disks: false,
            disks: vec![Vec::new(); collectors],
            all_crossings: Vec::new(),
            bytes: 0,
            sums: 0,
            described_pasts: 0,
            too_late: 0,
            random: StdRng::seed_from_u64(1),
            watches: vec![VecDeque::new(); collectors],
            now,
        }
    }

    /// Gives the sampling and the signs other luck.
    pub(crate) fn seeded(mut self, seed: u64) -> Self {
        self.random = StdRng::seed_from_u64(seed);
        self.forwarders.fill_with(|| Forwarder::new(self.plans.clone(), self.random.random(), self.now));
        self
    }

    /// These rows take effect so many seconds after `START`.
    pub(crate) fn replan(&mut self, rows: Vec<Row>, second: Epoch) {
        let old = Plan::clone(self.plans.newest());
        self.plans.push(Arc::new(Plan {
            version: old.version + 1,
            from: START.epoch() + second,
            customers: rows.into(),
            ..old
        }));
        self.detector.set_plans(self.plans.clone());
        self.forwarders.iter_mut().for_each(|forwarder| forwarder.set_plans(self.plans.clone()));
    }

    /// Evenly paced samples, dealt in turn to `hosts`, over some milliseconds after `START`.
    pub(crate) fn send(&mut self, hosts: &[IpAddr], class: Class, per_second: i64, during: Range<i64>) {
        self.send_late(hosts, class, per_second, during, 0);
    }

    pub(crate) fn send_late(
        &mut self,
        hosts: &[IpAddr],
        class: Class,
        per_second: i64,
        during: Range<i64>,
        late_ms: i64,
    ) {
        for n in 0..(during.end - during.start) * per_second / 1000 {
            let at = START.plus_ms(during.start + n * 1000 / per_second);
            self.samples.push((at.plus_ms(late_ms), sample(hosts[n as usize % hosts.len()], class, at)));
        }
    }

    /// Steady traffic of so many packets a second, sampled at random, in samples like this one.
    pub(crate) fn sample_at_random(&mut self, hosts: &[IpAddr], like: Sample, pps: f64, during: Range<i64>) {
        let mut ms = during.start as f64;
        loop {
            ms -= self.random.random::<f64>().ln() * 1000.0 * f64::from(like.rate) / pps;
            if ms >= during.end as f64 {
                return;
            }
            let (at, dst) = (START.plus_ms(ms as i64), *hosts.choose(&mut self.random).unwrap());
            self.samples.push((at, Sample { dst, start: at, end: at, ..like }));
        }
    }

    /// Holds every sample until its agent's next turn. It may have passed at any time since the turn before.
    pub(crate) fn send_in_turns(&mut self, every_ms: i64) {
        for (arrival, sample) in &mut self.samples {
            *arrival = arrival.plus_ms((PHASE_MS - arrival.ms_since(START)).rem_euclid(every_ms));
            (sample.start, sample.end, sample.slack.early_ms) = (*arrival, *arrival, every_ms as u16);
        }
    }

    /// Gives every sample the time of a clock that ticks only so often.
    pub(crate) fn cut_times(&mut self, every_ms: i64) {
        for (_, sample) in &mut self.samples {
            let at = sample.start.plus_ms(-(sample.start.ms_since(START) - PHASE_MS).rem_euclid(every_ms));
            (sample.start, sample.end, sample.slack.late_ms) = (at, at, every_ms as u16);
        }
    }

    /// Lets every sample have passed up to so long before its time.
    pub(crate) fn doubt_times(&mut self, ms: i64) {
        self.samples.iter_mut().for_each(|(_, sample)| sample.slack.early_ms = ms as u16);
    }

    pub(crate) fn set_rule(&mut self, target: IpNet, classes: Option<ClassSet>) {
        self.set_filter(target, classes.map(|classes| Filter { classes, ..empty_filter(target) }));
    }

    pub(crate) fn set_filter(&mut self, target: IpNet, filter: Option<Filter>) {
        self.filters.remove(&target);
        self.filters.extend(filter.clone().map(|filter| (target, filter)));
        self.changes.extend(filter.map(|filter| (self.now, filter)));
        self.rules = self.filters.iter().map(|(target, filter)| (*target, filter.answered())).collect();
        self.version += 1;
        self.tell_rules();
    }

    fn tell_rules(&mut self) {
        self.detector.set_read(self.rules.keys().copied().collect());
        self.detector.set_rules(&self.rules);
        self.detector.set_filters(self.version, self.filters.values());
    }

    /// Puts a new replica in the place of this one.
    pub(crate) fn restart_replica(&mut self) {
        self.detector = Detector::new(self.plans.clone(), self.now);
        self.watches
            .iter_mut()
            .for_each(|watches| *watches = [(self.now, self.detector.whole_watch())].into());
        self.tell_rules();
    }

    /// Does with a crossing what a controller would. Returns whether it has made a rule, or added classes to one.
    fn commit(&mut self, crossing: &Crossing) -> bool {
        let mut filter = self.filters.get(&crossing.target).cloned().unwrap_or(empty_filter(crossing.target));
        let (matched, was) = (filter.answered(), filter.matching());
        let adds = matched == crossing.matched && !crossing.classes.without(matched).is_empty();
        if adds || crossing.matching().replaces(&was) {
            filter.set_matching(was.join(&crossing.matching()));
            self.set_filter(crossing.target, Some(filter));
        }
        adds
    }

    /// Plays everything, making a rule of each crossing as a controller would. Returns the crossings that made or
    /// widened a rule.
    pub(crate) fn play(&mut self) -> Vec<Crossing> {
        let arrivals = self.samples.iter().map(|(at, _)| *at).chain(self.copies.iter().map(|(at, ..)| *at));
        self.play_until(arrivals.max().unwrap().ms_since(START) + 2500)
    }

    pub(crate) fn play_until(&mut self, ms: i64) -> Vec<Crossing> {
        let (from, collectors) = (self.now, self.forwarders.len());
        self.samples.sort_by_key(|(arrival, _)| *arrival);
        let dealt = self.samples.iter().enumerate().map(|(n, (at, sample))| {
            let collector = n * 7 / 3 % collectors;
            (*at, collector, 1 + collector as u64, *at, *sample)
        });
        let copies =
            self.copies.iter().map(|(at, collector, sent, sample)| (*at, *collector, 0, *sent, *sample));
        let mut all: Vec<_> = dealt.chain(copies).filter(|(at, ..)| *at > from).collect();
        all.sort_by_key(|(arrival, ..)| *arrival);
        let (mut all, mut answered) = (all.into_iter().peekable(), Vec::new());
        while self.now < START.plus_ms(ms) {
            self.now = self.now.plus_ms(TICK_MS);
            while let Some((arrival, collector, source, sent, sample)) =
                all.next_if(|(at, ..)| *at <= self.now)
            {
                if arrival.ms_since(START) % PERIOD_MS >= self.stretch_ms {
                    continue;
                }
                let mut around = self.filters.values().filter(|filter| filter.target.contains(&sample.dst));
                if self.hides_drops && around.any(|filter| hits(filter, sample.shape)) {
                    continue;
                }
                self.forwarders[collector].begin(source, sent, arrival);
                self.forwarders[collector].add(&sample);
            }
            for crossing in self.tick() {
                if self.commits && !crossing.built_in && self.commit(&crossing) {
                    answered.push(crossing.clone());
                }
                self.all_crossings.push((self.now, crossing));
            }
        }
        answered
    }

    fn tick(&mut self) -> Vec<Crossing> {
        let now = self.now;
        self.detector.handle_time(now.plus_ms(self.stale_ms));
        for (collector, (forwarder, watches)) in (0..).zip(self.forwarders.iter_mut().zip(&mut self.watches))
        {
            if collector == 0 && (self.dead_from..self.dead_until).contains(&now) {
                forwarder.poll_alarms(Instant(now.0 * 1000), now, |_, _| {});
                continue;
            }
            if self.paused.contains(&now.ms_since(START)) || now.ms_since(START) % PERIOD_MS > self.stretch_ms
            {
                continue;
            }
            if self.stretch_ms < PERIOD_MS && now > START && now.ms_since(START) % PERIOD_MS == 0 {
                forwarder.handle_unread(Duration::from_millis((PERIOD_MS - self.stretch_ms) as u64));
            }
            let is_down = |(which, during): &(usize, Range<i64>)| {
                *which == usize::from(collector) && during.contains(&now.ms_since(START))
            };
            if self.restarts.iter().any(is_down) {
                *forwarder = Forwarder::new(self.plans.clone(), self.random.random(), now);
                forwarder.restore_profile(self.disks[usize::from(collector)].clone());
                *watches = [(now, self.detector.whole_watch())].into();
                continue;
            }
            self.disks[usize::from(collector)].extend(forwarder.poll_period().filter(|_| self.keeps_disks));
            while let Some((_, watch)) = watches.pop_front_if(|(due, _)| *due <= now) {
                forwarder.handle_watch(&"a".into(), &watch);
            }
            if now.0 % RULES_MS == 0 {
                forwarder.set_filters(self.version, self.filters.values());
            }
            let mut shelf = self.shelves.get_mut(usize::from(collector));
            shelf.iter_mut().for_each(|it| it.exchange(forwarder.blocks()[0], now));
            let mut alarms = Vec::new();
            forwarder.poll_alarms(Instant(now.0 * 1000), now, |_, alarm| alarms.push(alarm));
            alarms.into_iter().for_each(|mut alarm| {
                if self.divides && self.detector.left_places().contains(&true) {
                    alarm = forwarder.without_rows(alarm, (true, self.detector.left_places()));
                }
                if collector == 0 {
                    alarm.read_at = alarm.read_at.plus_ms(self.misread_ms);
                }
                if let Some(sibling) = &mut self.sibling {
                    sibling.handle_time(now);
                    sibling.handle_alarm(collector, &alarm, None);
                    sibling.poll_crossings();
                }
                self.bytes += alarm.size();
                self.sums += alarm.sum_count();
                let descriptions = alarm.looks.iter().flat_map(|it| it.descriptions.iter());
                self.described_pasts += descriptions.filter(|it| it.reach.is_some()).count();
                self.too_late += alarm.lacks.too_late;
                self.detector.handle_alarm(
                    collector,
                    &alarm,
                    alarm.answered.first().map(|(_, number)| *number),
                );
            });
            shelf.into_iter().for_each(|it| it.exchange(forwarder.blocks()[0], now));
        }
        let mut crossings = Vec::new();
        for _ in 0..self.poll_ms.map_or(4, |ms| usize::from(now.0 % ms == 0)) {
            let (found, dossiers) = self.detector.poll_judgements();
            crossings.extend(found);
            self.dossiers.extend(dossiers.into_iter().map(|it| (now.plus_ms(self.dossier_ms), it)));
            while let Some((_, dossier)) = self.dossiers.pop_front_if(|(due, _)| *due <= now) {
                crossings.extend(self.detector.handle_outcome(dossier.judge()));
            }
        }
        if let Some(watch) = self.detector.poll_watch() {
            for (watches, ms) in self.watches.iter_mut().zip(&self.watch_ms) {
                watches.push_back((now.plus_ms(*ms), watch.clone()));
            }
        }
        crossings
    }
}
