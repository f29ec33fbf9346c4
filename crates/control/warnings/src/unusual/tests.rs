//! Simulated weeks of saved minutes, judged as the leader does.

use std::ops::Range;

use floodwall_model::{Action, Epoch, Limit, Limits, Policy, Row};
use floodwall_query::Error;
use floodwall_rules::{Command, EventKind, Ledger};
use floodwall_wire::query::{Peak, Peaks};
use futures_util::FutureExt;
use rand::prelude::*;

use super::*;
use crate::baseline::{History, Tenure};
use crate::minutes::Judge;

const HOUR: Epoch = 3600;
const DAY: Epoch = 24 * HOUR;
const MEGABIT: f64 = 1e6;

struct World {
    plan: Plan,
    /// By minute, whether it is whole, and each customer's bits a second. `None` if it was not saved.
    minutes: Vec<Option<(bool, Vec<f32>)>>,
    attacks: Vec<(String, Range<Epoch>)>,
    joined: Vec<Epoch>,
    ledger: Ledger,
}

impl History for World {
    async fn minutes(&self, seconds: Range<Epoch>) -> Result<Vec<CustomersMinute>, Error> {
        let minute = |start: Epoch| {
            let (is_complete, rates) = self.minutes.get(usize::try_from(start / 60).ok()?)?.as_ref()?;
            let volume = |bits: f32| Volume { packets: 1, bytes: (7.5 * bits) as u64 };
            let each = self.plan.customers.rows().iter().zip(rates).filter(|(_, bits)| **bits > 0.0);
            let customers = each.map(|(row, bits)| (row.customer.clone(), volume(*bits))).collect();
            Some(CustomersMinute { start, is_complete: *is_complete, has_traffic: true, customers })
        };
        Ok(floodwall_wire::query::minutes_in(seconds).filter_map(minute).collect())
    }

    async fn troubles(&self, seconds: Range<Epoch>) -> Result<Vec<(String, Range<Epoch>)>, Error> {
        let unusual = self.ledger.warnings().unusual_in(seconds).map(|(name, it)| (name.into(), it));
        Ok(unusual.chain(self.attacks.iter().cloned()).collect())
    }
}

impl World {
    /// Each customer is named by its number, and has `5x`, a floor of 100M, and a warning at 70% of 2G for a host.
    fn new(customers: u32, seconds: Epoch, mut bits: impl FnMut(usize, Epoch) -> f64) -> Self {
        let mut limits = Limits { host: Limit { pps: u64::MAX, bps: 2_000_000_000 }, ..Limits::NONE };
        limits
            .change_extras(|it| (it.warn.unusual, it.warn.warn_at) = ("5x".parse().ok(), "70%".parse().ok()));
        let row = |number: u32| Row {
            customer: number.to_string(),
            prefix: IpNet::new_assert((number << 8).to_be_bytes().into(), 24),
            limits: limits.clone(),
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let (rows, policy) = (Vec::from_iter((0..customers).map(row)), Policy::default());
        let plan = Plan {
            version: 1,
            from: 0,
            customers: rows.into(),
            shards: 1,
            members: Default::default(),
            policy,
        };
        let minute = |start| Some((true, (0..customers as usize).map(|it| bits(it, start) as f32).collect()));
        let minutes = (0..seconds).step_by(60).map(minute).collect();
        Self {
            plan,
            minutes,
            attacks: Vec::new(),
            joined: vec![0; customers as usize],
            ledger: Ledger::default(),
        }
    }

    fn edit(&mut self, seconds: Range<Epoch>, edit: impl Fn(&mut (bool, Vec<f32>))) {
        self.minutes[seconds.start as usize / 60..seconds.end as usize / 60]
            .iter_mut()
            .flatten()
            .for_each(edit);
    }

    /// A new leader judges some seconds, having first gone through the ten minutes before. With `has_peaks`, each customer's traffic
    /// is one host's. Returns how much news it put in the log.
    fn lead(&mut self, seconds: Range<Epoch>, has_peaks: bool) -> usize {
        let (mut judge, mut offered) = (Judge::default(), 0);
        let tenure =
            |name: &str| Tenure { since: self.joined[name.parse::<usize>().unwrap()], known_from: 0 };
        judge.set_plan(&self.plan, tenure);
        for start in ((seconds.start - 600).max(0)..seconds.end).step_by(60) {
            let Some(minute) = self.minutes(start..start + 60).now_or_never().unwrap().unwrap().pop() else {
                continue;
            };
            let peak = |(name, volume): &(String, Volume)| {
                let (row, host) =
                    (self.plan.customers.row(name.parse().unwrap()).prefix, volume.times(1.0 / 60.0));
                Peak { customer: name.clone(), row, host, subnet: host, prefix: host }
            };
            let peaks = Peaks {
                rows: minute.customers.iter().filter(|_| has_peaks).map(peak).collect(),
                ..Peaks::default()
            };
            judge.prepare(start, self).now_or_never().unwrap().unwrap();
            judge.judge(&minute, &peaks, &self.plan, self.ledger.warnings());
            if start >= seconds.start {
                let news = judge.news(&self.plan, self.ledger.warnings());
                offered += news.len();
                self.ledger.apply(&Command::Warn(news), Time::start_of(start + 60), &self.plan).unwrap();
            }
        }
        offered
    }

    /// Each with its customer, and the end of the minute that caused it.
    fn events(&self, kind: EventKind) -> Vec<(usize, Epoch)> {
        let events = self.ledger.events_after(0).filter(|it| it.kind == kind);
        events.map(|it| (it.rule.customer.parse().unwrap(), it.at.epoch())).collect()
    }

    fn starts_and_ends(&self) -> [Vec<Epoch>; 2] {
        [EventKind::Start, EventKind::End]
            .map(|kind| self.events(kind).into_iter().map(|(_, at)| at / 60).collect())
    }
}

#[test]
fn over_weeks_of_daily_peaks_growth_and_gaps_every_tenfold_flood_is_flagged_and_hardly_anything_else() {
    let (customers, days, random) = (150, 15, &mut StdRng::seed_from_u64(1));
    // From 5 Mbit/s to 5 Gbit/s. A peak is up to six times its trough, a weekend has 60%, and growth is up to 3% a day.
    let kinds = Vec::from_iter((0..customers).map(|_| [(); 4].map(|()| random.random::<f64>())));
    let usual = |customer: usize, at: Epoch| {
        let ([size, swing, phase, growth], day) = (kinds[customer], at as f64 / DAY as f64);
        let weekly = if at / DAY % 7 >= 5 { 0.6 } else { 1.0 };
        let daily = 1.0 + 5.0 / 7.0 * swing * (std::f64::consts::TAU * (day + phase)).sin();
        5.0 * MEGABIT * 1000_f64.powf(size) * daily * weekly * (1.0 + 0.03 * growth).powf(day)
    };
    let mut world = World::new(customers as u32, days * DAY, |customer, at| {
        let normal: f64 = (0..3).map(|_| 2.0 * random.random::<f64>() - 1.0).sum();
        usual(customer, at) * (0.15 * normal).exp()
    });
    // Every day a collector is away for an hour and a half, and half an hour is never saved.
    for day in 0..days {
        let away = day * DAY + random.random_range(1..20) * HOUR;
        world.edit(away..away + 5400, |(is_whole, rates)| {
            (*is_whole, *rates) = (false, rates.iter().map(|it| it / 20.0).collect())
        });
        world.minutes[(away + 7200) as usize / 60..][..30].fill(None);
    }
    let mut floods = Vec::new();
    for customer in 0..customers {
        let start = random.random_range(HOUR / 60..(days * DAY - HOUR) / 60) * 60;
        let is_seen =
            world.minutes[start as usize / 60..][..2].iter().all(|it| it.as_ref().is_some_and(|it| it.0));
        let bits = 10.0 * usual(customer, start);
        // On the first day, the baseline knows nothing of the hour.
        if is_seen && bits > 200.0 * MEGABIT && start > DAY {
            world.edit(start..start + 1200, |(_, rates)| rates[customer] = bits as f32);
            floods.push((customer, start));
        }
    }
    for seconds in [0..DAY / 2, DAY / 2..9 * DAY + 1800, 9 * DAY + 1800..days * DAY] {
        world.lead(seconds, false);
    }
    let starts = world.events(EventKind::Start);
    let is_of = |(customer, at): &(usize, Epoch), flood: &(usize, Epoch)| {
        *customer == flood.0 && (60..=120).contains(&(at - flood.1))
    };
    let missed = Vec::from_iter(floods.iter().filter(|flood| !starts.iter().any(|it| is_of(it, flood))));
    let false_alerts =
        Vec::from_iter(starts.iter().filter(|it| !floods.iter().any(|flood| is_of(it, flood))));
    println!(
        "{} floods, {} missed, {} false alerts: {false_alerts:?}",
        floods.len(),
        missed.len(),
        false_alerts.len()
    );
    assert!(floods.len() > 80 && missed.is_empty(), "{missed:?}");
    assert!(1000 * false_alerts.len() < customers * days as usize, "{false_alerts:?}");
}

#[test]
fn a_baseline_needs_five_minutes_and_never_learns_the_flood_however_long_it_lasts_or_whoever_leads() {
    let flood = |from: Epoch| {
        move |_, at| if (from..from + 3 * HOUR).contains(&at) { 1851.0 * MEGABIT } else { 51.0 * MEGABIT }
    };
    let mut world = World::new(1, 4 * HOUR, flood(300));
    [0..HOUR, HOUR..3 * HOUR + 420, 3 * HOUR + 420..4 * HOUR]
        .into_iter()
        .for_each(|it| _ = world.lead(it, false));
    assert_eq!(world.starts_and_ends(), [[6], [190]]);

    let mut too_early = World::new(1, 300, flood(240));
    too_early.lead(0..300, false);
    assert_eq!(too_early.events(EventKind::Start), []);
}

#[test]
fn a_partial_minute_is_neither_in_a_baseline_nor_calm_but_can_be_unusual() {
    let mut world =
        World::new(1, 2 * HOUR, |_, at| if at == HOUR { 3000.0 * MEGABIT } else { 200.0 * MEGABIT });
    for seconds in [0..1800, HOUR + 60..HOUR + 1200] {
        world.edit(seconds, |it| *it = (false, vec![1e6]));
    }
    world.edit(HOUR..HOUR + 60, |it| it.0 = false);
    world.lead(0..2 * HOUR, false);
    assert_eq!(world.starts_and_ends(), [[61], [85]]);
}

#[test]
fn an_idle_customer_has_a_baseline_of_nothing_a_new_one_has_none_and_a_daily_attack_teaches_nothing() {
    let last = 8 * DAY + HOUR;
    let mut world = World::new(3, last + HOUR, |customer, at| match customer {
        2 if (HOUR..HOUR + 2400).contains(&(at % DAY)) => 1000.0 * MEGABIT,
        2 => 50.0 * MEGABIT,
        _ => {
            if at >= last {
                1000.0 * MEGABIT
            } else {
                0.0
            }
        }
    });
    world.joined[1] = last;
    world.attacks.extend((0..8).map(|day| ("2".into(), day * DAY + HOUR..day * DAY + HOUR + 2400)));
    world.lead(last..last + HOUR, false);
    let mut starts = world.events(EventKind::Start);
    starts.sort_unstable();
    assert_eq!(starts, [(0, last + 60), (2, last + 60)]);
}

#[test]
fn a_row_is_near_its_limit_after_five_minutes_of_ten_and_until_five_calm_ones() {
    let passes = [0, 3, 6, 9, 12, 15, 30, 32, 34, 36, 39, 44];
    let mut world =
        World::new(
            1,
            HOUR,
            |_, at| if passes.contains(&(at / 60)) { 1450.0 * MEGABIT } else { 1350.0 * MEGABIT },
        );
    [0..2100, 2100..HOUR].into_iter().for_each(|seconds| _ = world.lead(seconds, true));
    assert_eq!(world.starts_and_ends(), [[40], [50]]);
    let ended = world.ledger.history().next().unwrap();
    assert!(
        ended
            .warning
            .as_ref()
            .unwrap()
            .words()
            .ends_with("1.45 Gbps, which is 72% of its host_bps of 2.00 Gbps")
    );
}

#[test]
fn more_rows_near_a_limit_than_have_room_keep_out_no_unusual_customer_and_are_listed_after_it() {
    let mut world = World::new(50_010, 420, |customer, at| match (customer, at) {
        (50_009, ..360) => 50.0 * MEGABIT,
        (50_009, _) => 500.0 * MEGABIT,
        _ => 1450.0 * MEGABIT + customer as f64 * 1e3,
    });
    let offered = world.lead(0..420, true);
    let mut all = Vec::from_iter(world.ledger.warnings().all().flat_map(|it| &it.warning));
    all.sort_by_cached_key(|it| it.place());
    assert_eq!((all.len(), offered), (50_001, 3 * 50_000 + 1));
    assert_eq!(all[0].concern, Concern::Unusual("50009".into()));
    assert!(all[1..].is_sorted_by_key(|it| std::cmp::Reverse(it.measured)));
}

#[test]
fn a_total_of_several_rows_has_one_warning_even_if_its_first_row_is_idle() {
    let mut plan = World::new(3, 0, |_, _| 0.0).plan;
    let rows = plan.customers.rows().iter().cloned().map(|mut row| {
        row.limits.change_extras(|it| it.total = Some(Limit { pps: 200_000, bps: u64::MAX }));
        Row { customer: "acme".into(), ..row }
    });
    plan.customers = Vec::from_iter(rows).into();
    let second = Volume { packets: 80_000, bytes: 0 };
    let peak = |row: &Row| Peak {
        customer: "acme".into(),
        row: row.prefix,
        host: second,
        subnet: second,
        prefix: second,
    };
    let peaks = Peaks { rows: plan.customers.rows().iter().skip(1).map(peak).collect(), ..Peaks::default() };
    let mut near = crate::near_limit::NearLimits::default();
    near.set_plan(&plan);
    let found = [0, 60, 120, 180, 240].map(|start| {
        let customers = vec![("acme".into(), second.times(120.0))];
        near.findings(
            &CustomersMinute { start, is_complete: true, has_traffic: true, customers },
            &peaks,
            &plan,
        )
    });
    assert_eq!(Vec::from_iter(found.iter().flatten().map(|it| &*it.warning.name)), ["customer_pps"]);
}
