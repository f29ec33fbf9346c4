//! What proposed files would block in a recent second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_account::cells::around;
use floodwall_model::{Bounds, ClassSet, Count, Epoch, Level, Plan, Volume, subnet_of};
use floodwall_sketch::{By, Question, Scope};
use floodwall_wire::query::Status;
use ipnet::IpNet;

use super::total::{Part, Total};
use super::{ANY_AMOUNT, Finding, MAY_BE_EXEMPT, MAY_BE_HIDDEN, MAY_BE_NARROWER, MAY_BE_NEIGHBOURS, Trial};
use crate::offload::offload;
use crate::routes::network;
use crate::traffic::{self, Breakdown, Report};
use crate::{Api, Error};

/// An open second reads low. So the present is the first that has settled of these, counted back from the latest.
const SECONDS_AGO: [i64; 8] = [3, 4, 6, 12, 20, 35, 70, 100];
/// With prompt routers, a second has settled by this age.
const PROMPT_SECONDS: i64 = 6;
const MOST_SUBNETS: usize = 10_000;

/// How many seconds before the latest the present is, and a warning if that is a poor stand-in.
async fn settled_age<F: Future<Output = bool>>(has_settled: impl Fn(i64) -> F) -> (i64, Option<String>) {
    for age in SECONDS_AGO {
        if has_settled(age).await {
            let warning = || format!("routers export late, so the present is the traffic of {age} s ago");
            return (age, (age > PROMPT_SECONDS).then(warning));
        }
    }
    (
        SECONDS_AGO[0],
        Some("routers have yet to export the present second, so more may be over a limit now".into()),
    )
}

/// Rows' counts, with those of rows that are gone added to the row around them.
fn under_new_rows(rows: &[traffic::Row], plan: &Plan) -> Vec<traffic::Row> {
    let mut sums = BTreeMap::<IpNet, Count>::new();
    for row in rows {
        if let Some(id) = network(&row.key).ok().and_then(|prefix| plan.customers.covering(prefix)) {
            *sums.entry(plan.customers.row(id).prefix).or_default() += row.count();
        }
    }
    sums.into_iter().map(|(prefix, count)| (prefix.to_string(), count).into()).collect()
}

/// The account's second of each target that has a rule or an alert.
type Attacks = BTreeMap<IpNet, floodwall_account::Second>;

/// Whether a finding from counts that may hold trusted sources or neighbours stands. It is marked if nothing says.
fn weigh(finding: &mut Finding, may_be_neighbours: bool, trial: &Trial, attacks: &Attacks) -> bool {
    let Plan { customers, policy, .. } = &trial.plan;
    let is_trusting = policy.trusted.iter().any(|it| it.addr().is_ipv4() == finding.target.addr().is_ipv4());
    let sure = within(attacks, finding.target).map(|(_, second)| second.offered(ClassSet::ALL).least).sum();
    let may_be_exempt = is_trusting && finding.alert.is_none();
    if !(may_be_exempt || may_be_neighbours) || finding.limit.load(sure) > 1.0 {
        return true;
    }
    finding.doubt = Some(if may_be_exempt { MAY_BE_EXEMPT } else { MAY_BE_NEIGHBOURS }.into());
    let is_unread = within(attacks, finding.target).any(|(_, second)| !second.is_read());
    is_unread
        || !customers
            .row_around(finding.target)
            .is_some_and(|row| trial.is_no_stricter_at(row, finding.level))
}

/// One second's traffic under a proposed plan.
#[derive(Clone)]
struct Second {
    trial: Arc<Trial>,
    epoch: Epoch,
    /// In the order of `Level::ALL`. A subnet's count holds the rows inside it, and a row's does not.
    counts: [Vec<traffic::Row>; 3],
}

impl Second {
    fn volumes(&self, level: Level) -> impl Iterator<Item = (IpNet, Volume)> {
        let counts = self.counts[level as usize].iter();
        counts.filter_map(|count| Some((network(&count.key).ok()?, count.count().volume())))
    }

    /// Adds what the edges dropped, and the routers did not export.
    fn add_hidden(&mut self, by_target: impl Iterator<Item = (IpNet, Volume)>) {
        let mut hidden = [(); 3].map(|()| BTreeMap::<IpNet, Volume>::new());
        for (target, volume) in by_target {
            let Some(row) = self.trial.plan.customers.row_around(target) else { continue };
            let around = [target.addr().into(), subnet_of(target.addr()), row.prefix];
            for (level, key) in hidden.iter_mut().zip(around).filter(|(_, key)| key.contains(&target)) {
                *level.entry(key).or_default() += volume;
            }
        }
        for (level, mut sums) in Level::ALL.into_iter().zip(hidden) {
            self.volumes(level).for_each(|(key, volume)| *sums.entry(key).or_default() += volume);
            let mut sums = Vec::from_iter(sums);
            sums.sort_by_key(|(_, volume)| std::cmp::Reverse(volume.packets));
            let row = |(key, Volume { packets, bytes }): (IpNet, _)| {
                (key.to_string(), Count { records: 0, packets, bytes })
            };
            self.counts[level as usize] = sums.into_iter().map(|it| row(it).into()).collect();
        }
    }

    /// What is over a limit if the rules that are not surely still needed hide as much as they can.
    fn doubts(mut self, rules: &Attacks, found: &[Finding]) -> Vec<Finding> {
        let (trial, epoch) = (self.trial.clone(), self.epoch);
        let (open, named) = (hiding(rules, found), BTreeSet::from_iter(found.iter().map(|it| it.target)));
        self.add_hidden(open.iter().map(|(target, second)| (*target, perhaps_hidden(second))));
        let by_class = open.iter().filter_map(|(target, second)| {
            let of = |classes| second.exported(classes) + second.hidden(classes).unwrap_or(ANY_AMOUNT);
            let finding =
                Finding::judge_classes(trial.plan.customers.row_around(*target)?, *target, of, epoch)?;
            Some(Finding { peak: of(ClassSet::ALL), ..finding }.under_policy(&trial.plan))
        });
        let over = Level::ALL.into_iter().fold(by_class.collect(), |over, level| self.judge(level, over));
        let doubts = over.into_iter().filter(|it| !named.contains(&it.target)).filter_map(|finding| {
            let least = within(&open, finding.target).map(|(_, second)| second.offered(ClassSet::ALL).least);
            let (peak, doubt) = (least.reduce(|a, b| a + b)?, Some(MAY_BE_HIDDEN.into()));
            Some(Finding { peak, peak_at_most: None, doubt, ..finding })
        });
        doubts.collect()
    }

    /// Adds a level's findings to those of the narrower levels.
    fn judge(&self, level: Level, mut found: Vec<Finding>) -> Vec<Finding> {
        let Plan { customers, policy, .. } = &self.trial.plan;
        let is_spared = |host: &IpNet| policy.never_block.iter().any(|range| range.contains(host));
        // Each has its traffic, and whether that is sure to count towards no wider block.
        let mut narrower =
            BTreeMap::from_iter(found.iter().map(|it| (it.target, (it.peak, it.alert.is_none()))));
        let spared = self.volumes(Level::Host).filter(|(host, _)| level != Level::Host && is_spared(host));
        narrower.extend(spared.map(|(host, volume)| (host, (volume, true))));
        let rows = BTreeMap::from_iter(self.volumes(Level::Prefix).take_while(|_| level == Level::Subnet));
        found.extend(self.volumes(level).filter_map(|(target, volume)| {
            let row = customers.row_around(target).filter(|_| !narrower.contains_key(&target))?;
            let nested = within(&rows, target).filter(|(inner, _)| **inner != target);
            let volume = volume.zip(nested.map(|(_, volume)| *volume).sum(), u64::saturating_sub);
            let less = |sure_only: bool| {
                let gone = within(&narrower, target).filter(|(inner, (_, is_sure))| {
                    (*is_sure || !sure_only) && customers.covering(**inner) == customers.covering(target)
                });
                let own = volume.zip(gone.map(|(_, (peak, _))| *peak).sum(), u64::saturating_sub);
                Some(Finding::judge(row, level, target, own, self.epoch)?.under_policy(&self.trial.plan))
            };
            less(true).filter(|finding| finding.alert.is_none()).or_else(|| less(false))
        }));
        found
    }

    /// Judges each customer's total, less the traffic of what has been `found` to be blocked.
    fn judge_totals(&self, rules: &Attacks, found: &[Finding]) -> Vec<Finding> {
        let (customers, mut parts) = (&self.trial.plan.customers, BTreeMap::new());
        let counted = self.volumes(Level::Prefix).map(|(prefix, volume)| (prefix, volume, volume));
        let hidden =
            hiding(rules, found).into_iter().map(|(target, it)| (target, Volume::ZERO, perhaps_hidden(it)));
        for (target, least, most) in counted.chain(hidden).filter(|(it, ..)| !self.trial.is_spared(*it)) {
            let Some(id) =
                customers.covering(target).filter(|id| customers.row(*id).limits.total().is_some())
            else {
                continue;
            };
            let (row, doubt) =
                (customers.row(id), self.trial.with_exempt.contains(&id).then_some(MAY_BE_EXEMPT));
            let sure = doubt.map_or(least, |_| Volume::ZERO);
            let part = parts.entry(id).or_insert(Part {
                row,
                least: sure,
                most: Volume::ZERO,
                doubt,
                picked_for: None,
            });
            (part.most, part.doubt) =
                (part.most + most, part.doubt.or((least != most).then_some(MAY_BE_HIDDEN)));
        }
        for narrower in found.iter().filter(|it| it.is_over_chosen_limit()) {
            let Some(part) = customers.covering(narrower.target).and_then(|id| parts.get_mut(&id)) else {
                continue;
            };
            part.least = part.least.less(narrower.peak);
            if narrower.alert.is_none() {
                part.most = part.most.less(narrower.peak);
            } else {
                part.doubt = part.doubt.or(Some(MAY_BE_NARROWER));
            }
        }
        let mut by_customer = BTreeMap::<_, Vec<Part>>::new();
        parts.into_values().for_each(|part| by_customer.entry(&part.row.customer).or_default().push(part));
        let judged = by_customer.into_values().filter_map(|parts| {
            let (least, most) = (parts.iter().map(|it| it.least).sum(), parts.iter().map(|it| it.most).sum());
            let peak = Bounds { least, most: Some(most) };
            Total { parts, is_one_second: true, counts_no_less: true, peak }.judge(self.epoch)
        });
        judged.collect()
    }
}

/// The rules that may keep traffic out of the export, and that nothing `found` would surely keep in force.
fn hiding<'a>(rules: &'a Attacks, found: &[Finding]) -> BTreeMap<IpNet, &'a floodwall_account::Second> {
    let blocks = BTreeMap::from_iter(found.iter().filter(|it| it.alert.is_none()).map(|it| (it.target, ())));
    BTreeMap::from_iter(rules.iter().filter_map(|(target, second)| {
        let is_blocked = blocks.contains_key(target) || around(&blocks, *target).next().is_some();
        (!is_blocked && second.hidden(ClassSet::ALL) != Some(Volume::ZERO)).then_some((*target, second))
    }))
}

/// What a rule may hide beyond what it surely does.
fn perhaps_hidden(second: &floodwall_account::Second) -> Volume {
    second.hidden(ClassSet::ALL).map_or(ANY_AMOUNT, |most| most.less(surely_hidden(second)))
}

fn surely_hidden(second: &floodwall_account::Second) -> Volume {
    second.offered(ClassSet::ALL).least.less(second.seen(ClassSet::ALL).least)
}

fn within<T>(networks: &BTreeMap<IpNet, T>, target: IpNet) -> impl Iterator<Item = (&IpNet, &T)> {
    networks.range(target..).take_while(move |(inner, _)| target.contains(*inner))
}

/// Judges a recent second's hosts, then its subnets and rows, each less what is blocked inside it.
pub(super) async fn judge(
    api: &Api,
    trial: &Arc<Trial>,
    warnings: &mut Vec<String>,
) -> Result<Vec<Finding>, Error> {
    let plan = &trial.plan;
    let latest = api.traffic.latest_epoch().await?;
    let has_settled = |age| async move {
        let view = api.traffic.ask(traffic::Period::Window(latest - age), &Question::default()).await;
        view.is_ok_and(|view| view.status != Status::Open)
    };
    let (age, warning) = settled_age(has_settled).await;
    warnings.extend(warning);
    let epoch = latest - age;
    let report_by = |by| async move {
        let question = Question::rows(Breakdown { by, protocol: None, scope: Scope::All, limit: usize::MAX });
        let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await;
        view.map(|view| Report::of_rows(view, api.traffic.now()))
    };
    let Report { rows: hosts, missing, total, .. } = report_by(By::Host).await?;
    let exact =
        BTreeSet::from_iter(hosts.iter().filter(|it| it.exact).filter_map(|it| network(&it.key).ok()));
    if !missing.is_empty() {
        warnings.push("the present second lacks some records, so more may be over a limit now".into());
    }
    let (subnets, rows) = (report_by(By::Subnet).await?.rows, report_by(By::Prefix).await?.rows);
    let (shared, controller) = (trial.clone(), api.controller.clone());
    let (second, attacks) = offload(move || {
        let counts = [hosts, subnets, under_new_rows(&rows, &shared.plan)];
        let targets: BTreeSet<_> =
            controller.peek(|ledger| ledger.rules().chain(ledger.alerts()).map(|it| it.target()).collect());
        let attacks =
            Attacks::from_iter(targets.into_iter().map(|it| (it, controller.account().second(it, epoch))));
        let mut second = Second { trial: shared, epoch, counts };
        second.add_hidden(attacks.iter().map(|(target, second)| (*target, surely_hidden(second))));
        (Arc::new(second), attacks)
    })
    .await;
    let mut found = Vec::new();
    for level in Level::ALL {
        let hosts = second.volumes(Level::Host).take_while(|_| level == Level::Host);
        let (mut hosts, second) = (BTreeSet::from_iter(hosts.map(|(host, _)| host)), second.clone());
        found = offload(move || second.judge(level, found)).await;
        found.iter().filter(|it| it.alert.is_none()).for_each(|it| _ = hosts.remove(&it.target));
        found.extend(hosts.extract_if(.., |host| attacks.contains_key(host)).filter_map(|host| {
            let of = |classes| attacks[&host].offered(classes).least;
            Some(
                Finding::judge_classes(plan.customers.row_around(host)?, host, of, epoch)?.under_policy(plan),
            )
        }));
        found.extend(over_limits_by_protocol(api, plan, epoch, hosts.into_iter().collect()).await?);
    }
    let (targets, whole) = (found.iter().map(|finding| finding.target).collect(), second.clone());
    let busy =
        offload(move || busy_subnets(&second.trial.plan, &second.counts[Level::Subnet as usize], &targets))
            .await;
    if busy.len() > MOST_SUBNETS {
        warnings.push(format!("only the {MOST_SUBNETS} busiest subnets are searched for light hosts now"));
    }
    // A window lists only the hosts that are heavy in the whole network. The others share one upper bound in each subnet.
    let question = Question::counts(busy.iter().take(MOST_SUBNETS).map(|subnet| subnet.addr().into()), None);
    let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await?;
    let mut by_protocol =
        over_limits_by_protocol(api, plan, epoch, busy[..busy.len().min(MOST_SUBNETS)].into()).await?;
    by_protocol.sort_by_key(|finding| finding.target);
    found.extend(busy.iter().zip(&view.answer.counts).filter_map(|(subnet, bounds)| {
        by_protocol.binary_search_by_key(subnet, |finding| finding.target).err()?;
        let row = plan.customers.row_around(*subnet)?;
        let finding =
            Finding::judge(row, Level::Host, subnet.addr().into(), (*bounds)?.upper.volume(), epoch)?;
        Some(Finding { target: *subnet, ..finding }.under_policy(plan))
    }));
    found.extend(by_protocol);
    found.retain_mut(|finding| {
        let may_be_neighbours = !exact.contains(&finding.target) && finding.rests_on_doubt(total.volume());
        weigh(finding, may_be_neighbours, trial, &attacks)
    });
    let mut rules = attacks;
    api.controller.peek(|ledger| rules.retain(|target, _| ledger.rule(*target).is_some()));
    let add_doubts = move || {
        let totals = whole.judge_totals(&rules, &found);
        found.extend(Arc::unwrap_or_clone(whole).doubts(&rules, &found));
        found.extend(totals);
        found
    };
    Ok(offload(add_doubts).await)
}

/// Judges each target's first address by its row's limits by protocol.
async fn over_limits_by_protocol(
    api: &Api,
    plan: &Plan,
    epoch: Epoch,
    targets: Vec<IpNet>,
) -> Result<Vec<Finding>, Error> {
    let with_row = |target| Some((target, plan.customers.row_around(target)?));
    let limited = Vec::from_iter(
        targets.into_iter().filter_map(with_row).filter(|(_, row)| !row.limits.by_class.is_empty()),
    );
    if limited.is_empty() {
        return Ok(Vec::new());
    }
    let question = Question::classes(limited.iter().map(|(target, _)| target.addr().into()).collect());
    let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await?;
    let judged = limited.into_iter().zip(view.answer.classes).filter_map(|((target, row), by_class)| {
        let of = |classes: ClassSet| {
            by_class
                .iter()
                .filter(|(class, _)| classes.contains(*class))
                .map(|(_, count)| count.volume())
                .sum()
        };
        Some(Finding::judge_classes(row, target, of, epoch)?.under_policy(plan))
    });
    Ok(judged.collect())
}

/// The subnets that carry enough for one host to be over its limit, and in which nothing has been found.
fn busy_subnets(plan: &Plan, subnets: &[traffic::Row], found: &BTreeSet<IpNet>) -> Vec<IpNet> {
    let busy = subnets.iter().filter_map(|count| {
        let subnet = network(&count.key).ok()?;
        let row = plan.customers.row_around(subnet)?;
        let is_found = found.range(subnet..).next().is_some_and(|first| subnet.contains(first));
        (!is_found && row.limits.tightest_for_host().load(count.count().volume()) > 1.0).then_some(subnet)
    });
    busy.collect()
}

#[cfg(test)]
mod tests {
    use floodwall_config::{LimitTable, SourceFile, parse_customers};
    use floodwall_model::Policy;

    use super::super::Findings;
    use super::*;

    #[test]
    fn a_subnet_is_judged_without_the_rows_and_the_never_block_hosts_inside_it() {
        let text = "customer,prefix,subnet_pps\nouter,10.0.0.0/22,300k\ninner,10.0.0.128/25,5M".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let customers = parse_customers(&file, &LimitTable::default()).unwrap();
        let policy = Policy { never_block: vec!["10.0.1.7/32".parse().unwrap()].into(), ..Policy::default() };
        let plan =
            Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy });
        let count =
            |key: &str, packets| traffic::Row::from((key.to_owned(), Count { packets, ..Count::ZERO }));
        for (own, blocks) in [(290_000, 0), (310_000, 2)] {
            let subnets = vec![count("10.0.0.0/24", 800_000 + own), count("10.0.1.0/24", 500_000 + own)];
            let counts = [vec![count("10.0.1.7", 500_000)], subnets, vec![count("10.0.0.128/25", 800_000)]];
            let second =
                Second { trial: Trial::new(Plan::clone(&plan), plan.clone()).into(), epoch: 0, counts };
            let found = second.judge(Level::Subnet, second.judge(Level::Host, Vec::new()));
            assert_eq!(Findings::new(found, 9).blocks, blocks);
        }
    }

    #[tokio::test]
    async fn the_present_is_a_settled_second_and_a_late_or_an_open_one_is_warned_of() {
        for (settles_at, expected) in [(2, (3, false)), (4, (4, false)), (17, (20, true)), (300, (3, true))] {
            let (age, warning) = settled_age(|age| std::future::ready(age >= settles_at)).await;
            assert_eq!((age, warning.is_some()), expected);
        }
    }

    #[test]
    fn a_rule_whose_drops_nobody_counts_may_be_hiding_a_flood_over_any_limit() {
        let text = "customer,prefix,host_pps\nacme,10.0.0.0/22,5M".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let (customers, policy) =
            (parse_customers(&file, &LimitTable::default()).unwrap(), Policy::default());
        let plan =
            Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy });
        let second = Second {
            trial: Trial::new(Plan::clone(&plan), plan).into(),
            epoch: 0,
            counts: Default::default(),
        };
        let host: IpNet = "10.0.1.7/32".parse().unwrap();
        let rules = Attacks::from([(host, Default::default())]);
        let doubts = second.clone().doubts(&rules, &[]);
        assert_eq!(Vec::from_iter(doubts.iter().map(|it| (it.target, it.doubt.is_some()))), [(host, true)]);
        assert!(second.doubts(&rules, &doubts).is_empty());
    }
}
