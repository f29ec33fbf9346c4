//! Proposes limits for every row, and writes them into the customer file.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use floodwall_config::{Cells, RowEdits, RowKey, edit_rows, rate};
use floodwall_model::{
    Customers, Epoch, Level, Limit, Lookout, Plan, Protocol, Row, RowId, Time, Unit, Volume, chance,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::learning::{Alert, Flood, History, SLICES_TO_SUSTAIN, Terms, sort_alerts};
use super::sight::Sight;
use super::totals::Totals;
use super::{DAY, Peaks, Period, Reader, rows_with_exempt_traffic};
use crate::advice::{USUAL_SAMPLING_RATE, limit_worth};
use crate::offload::offload;
use crate::routes::attacks::story_of;
use crate::routes::plans::texts::InForce;
use crate::routes::present::some_of;
use crate::routes::rule::{Rule, Source};
use crate::routes::{cluster, most, network};
use crate::{Api, Error, schema};

const USUAL_HEADROOM: f64 = 3.0;
/// One download on a gigabit line stays well under this.
const USUAL_FLOOR: Limit = Limit { pps: 200_000, bps: 2_000_000_000 };
/// From this worth on, a flood at twice the limit is detected within a second, and steady traffic at 0.9 times is left alone.
const GOOD_WORTH: f64 = 150.0;
/// A flood that goes on has been recorded up to this long ago.
const LATEST_SECONDS: i64 = 10;
/// A slice is learned from if its rules hid no more than this part of what its busiest host was seen to get.
const NEGLIGIBLE: f64 = 0.1;
/// A flood that crosses a limit has at least this part of it in one whole second.
const LEAST_FLOOD: f64 = 0.5;
/// An alert or a rule ends this long after its flood.
const QUIET_SECONDS: i64 = 60;

#[derive(Deserialize, IntoParams)]
pub(in crate::routes) struct SuggestQuery {
    /// A Unix second. By default a week before `to`.
    from: Option<Epoch>,
    /// By default the present.
    to: Option<Epoch>,
    /// How many times its sustained traffic each limit should be: 3 by default.
    headroom: Option<f64>,
    /// The least new limit in packets a second: 200k by default.
    floor_pps: Option<String>,
    /// The same in bits a second: 2G by default.
    floor_bps: Option<String>,
    /// Let a limit fall.
    #[serde(default)]
    lower: bool,
    /// Also give a total to each customer that has several rows and none.
    #[serde(default)]
    totals: bool,
    /// Networks, with commas between. The recurring alerts and pulses of the rows in them are their own traffic, and are learned.
    own: Option<String>,
    /// The most proposals and floods to list: 100 by default, and 0 for all.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Suggestions {
    /// The version of the plan whose rows these are.
    pub based_on: u64,
    /// The start of the first slice with saved traffic.
    pub from: Epoch,
    pub to: Epoch,
    /// How many slices of the period have saved traffic, and how long each is.
    pub slices: usize,
    pub slice_seconds: i64,
    pub warnings: Vec<String>,
    /// How many rows get a new limit, or have a built-in one written out so that it blocks.
    pub rows_changed: usize,
    /// The limits whose value changes, the largest rise first.
    pub proposals: Vec<Proposal>,
    pub proposals_total: usize,
    /// The rows whose busiest seconds were not learned from, the largest first.
    pub left_out: Vec<LeftOut>,
    pub left_out_total: usize,
    /// The customer file with the proposed limits.
    pub customers: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    pub customer: String,
    /// At the level `customer`, the first of its rows.
    #[schema(value_type = String)]
    pub prefix: IpNet,
    #[schema(value_type = String)]
    pub level: Level,
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
    #[schema(value_type = schema::Volume)]
    pub sustained: Volume,
    #[schema(value_type = crate::schema::Limit)]
    pub limit: Limit,
    #[schema(value_type = crate::schema::Limit)]
    pub proposed: Limit,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    pub customer: String,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// The start of the slice with the row's busiest second.
    pub at: Epoch,
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
    /// False if `peak` is a lower bound, since edges dropped traffic of the row that was not exported.
    pub peak_complete: bool,
    /// Null if there is nothing to learn from, as when the row had a rule throughout, and so it keeps its limits.
    #[schema(value_type = Option<schema::Volume>)]
    pub sustained: Option<Volume>,
}

/// Each row's floods, with the seconds that they lasted.
type Floods = HashMap<RowId, Vec<(Range<Epoch>, Flood)>>;

/// A rule whose drops the saved traffic may lack.
struct Hiding {
    life: Range<Epoch>,
    /// The most that it can have hidden in a second, if the edges counted.
    most: Option<Volume>,
    /// The least that its target got in the busiest second.
    peak: Volume,
}

struct Learner {
    plan: Arc<Plan>,
    /// The operator says that the recurring alerts and pulses of the rows in these are their own traffic.
    own: Vec<IpNet>,
    floods: Floods,
    /// For each row, those inside it that have floods.
    flooded_inside: HashMap<RowId, Vec<RowId>>,
    /// The rows with saved traffic so far. Any other may not have been carved out of the rows around it yet.
    seen: BTreeSet<RowId>,
    /// The rows whose saved traffic in the present slice is enough to hold a flood.
    loaded: BTreeSet<RowId>,
    /// What each row held in the present slice.
    held: BTreeMap<RowId, Peaks>,
    hiding: HashMap<RowId, Vec<Hiding>>,
    /// The starts of the slices in which any row may have had a rule that left no record.
    unwatched: BTreeSet<Epoch>,
    sight: Sight,
    histories: HashMap<RowId, History>,
    totals: Totals,
}

impl Reader for Learner {
    fn customers(&self) -> &Customers {
        &self.plan.customers
    }

    fn handle_busy_rows(&mut self, busy: &BTreeMap<RowId, Peaks>) {
        let is_loaded = |(row, peaks): &(&RowId, &Peaks)| {
            let limits = &self.plan.customers.row(**row).limits;
            Level::ALL
                .into_iter()
                .zip(**peaks)
                .any(|(level, peak)| limits.at(level).load(peak) >= LEAST_FLOOD)
        };
        self.loaded = busy.iter().filter(is_loaded).map(|(row, _)| *row).collect();
    }

    fn handle_held(&mut self, held: BTreeMap<RowId, Peaks>) {
        self.held = held;
    }

    fn handle_peaks(&mut self, row: RowId, slice: &Range<Epoch>, mut peaks: Peaks) {
        // A narrower row may not have been there at the time of its flood. Wider rows come first, so it is unseen in the slice in
        // which it was carved out too. If it was away later, the flood shows in this row and not in its own.
        let was_away = |inner: &&RowId| {
            !self.seen.contains(inner) || (self.loaded.contains(&row) && !self.loaded.contains(inner))
        };
        let inside = self.flooded_inside.get(&row).into_iter().flatten().filter(was_away);
        let floods = inside.chain([&row]).filter_map(|it| self.floods.get(it)).flatten();
        let during = floods.filter(|(seconds, _)| seconds.start < slice.end && slice.start < seconds.end);
        let unseen = self.unwatched.contains(&slice.start).then_some(Flood::Unwatched);
        let mut flood = during.map(|(_, flood)| *flood).chain(unseen).max();
        self.seen.extend((peaks != Peaks::default()).then_some(row));
        let (hiding, negligible) = (self.hiding.get(&row).into_iter().flatten(), peaks[0].times(NEGLIGIBLE));
        for rule in hiding.filter(|it| it.life.start < slice.end && slice.start < it.life.end) {
            if rule.most.is_none_or(|most| !most.within(negligible)) {
                (flood, peaks[2]) = (Some(Flood::Rule), peaks[2].larger(rule.peak));
            }
        }
        if peaks != Peaks::default() || flood == Some(Flood::Rule) {
            self.sight.handle_traffic(self.plan.customers.row(row).prefix, slice.start);
            let is_own = self.is_own(self.plan.customers.row(row));
            let both = [peaks, self.held.get(&row).copied().filter(|_| !is_own).unwrap_or(peaks)];
            self.histories.entry(row).or_default().add(slice.start, both, flood);
            self.totals.handle_peak(
                self.plan.customers.row(row),
                both.map(|it| it[Level::Prefix as usize]),
                flood,
            );
        }
    }

    fn rows_even_if_idle(&self) -> Vec<RowId> {
        self.hiding.keys().copied().collect()
    }

    fn end_slice(&mut self, slice: &Range<Epoch>) {
        self.totals.end_slice(slice.start);
    }
}

/// Limits learned from sustained traffic. Nothing is changed.
#[utoipa::path(get, path = "/suggestions", tag = "limits", params(SuggestQuery),
    responses((status = OK, body = Suggestions)))]
pub(in crate::routes) async fn suggest(
    State(api): State<Api>,
    Query(query): Query<SuggestQuery>,
) -> Result<Json<Suggestions>, Error> {
    let (period, terms) = (Period::new(&api, query.from, query.to)?, terms(&api, &query).await?);
    let own = query.own.iter().flat_map(|list| list.split(',')).map(|it| network(it.trim()));
    let own = own.collect::<Result<Vec<_>, _>>()?;
    let lane = api.history_lane.clone();
    let work = async move {
        let now = InForce::read(&api).await?;
        let (plan, (floods, hiding)) = (now.plan.clone(), floods(&api, &now.plan, &period).await?);
        let times = api.attacks.unwatched().await;
        let unwatched = period.slices().filter(|it| times.touches(it)).map(|it| it.start).collect();
        let mut learner = Learner {
            flooded_inside: flooded_inside(&plan.customers, &floods),
            seen: BTreeSet::new(),
            loaded: BTreeSet::new(),
            held: BTreeMap::new(),
            plan,
            own,
            floods,
            hiding,
            unwatched,
            sight: Sight::read(&api, &period).await?,
            histories: HashMap::new(),
            totals: Totals::default(),
        };
        learner.totals.adds = query.totals;
        let (learner, saved) = period.read(&api, learner).await?;
        let is_late = |first: &Epoch| first - period.epochs.start >= DAY;
        // A new cluster's first quiet hour would otherwise pass for a week.
        if saved.slices.first().is_none_or(is_late) {
            let why = "no traffic is saved for the first day of the period; give a later --from";
            return Err(Error::NotFound(why.into()));
        }
        if saved.slices.iter().find(|start| !learner.unwatched.contains(start)).is_some_and(is_late) {
            let why = "the record of attacks lacks the first day of the period; give a later --from";
            return Err(Error::NotFound(why.into()));
        }
        offload(move || {
            let (mut all, edits) = learner.conclude(&period, &saved.slices, terms, most(query.limit));
            all.warnings.extend(saved.warnings(&now.plan.customers));
            all.based_on = now.version;
            all.customers = edit_rows(&now.with(None, None)?.customers, edits)?;
            Ok(all)
        })
        .await
    };
    lane.run(work).await.map(Json)
}

async fn terms(api: &Api, query: &SuggestQuery) -> Result<Terms, Error> {
    let headroom = query.headroom.unwrap_or(USUAL_HEADROOM);
    if !(1.25..=1000.0).contains(&headroom) {
        return Err(Error::Invalid("the headroom is from 1.25 to 1000".into()));
    }
    let floor = |text: &Option<String>, unit, usual| match text.as_ref().map(|it| rate::parse(it, unit, '.'))
    {
        None => Ok(usual),
        Some(Ok(rate::UNLIMITED)) => Err(Error::Invalid("a floor is a rate".into())),
        Some(floor) => floor.map_err(Error::Invalid),
    };
    let sampling_rate = cluster::sparsest_rate(api).await.unwrap_or(USUAL_SAMPLING_RATE);
    let good = limit_worth(GOOD_WORTH, sampling_rate);
    let floor = Limit {
        pps: floor(&query.floor_pps, Unit::Packets, USUAL_FLOOR.pps)?.max(good.pps),
        bps: floor(&query.floor_bps, Unit::Bits, USUAL_FLOOR.bps)?.max(good.bps),
    };
    Ok(Terms {
        headroom,
        floor,
        least_worth: limit_worth(chance::ENOUGH_WORTH, sampling_rate),
        may_lower: query.lower,
    })
}

/// When each row had an automatic rule, an alert or unusual traffic, and the rules that hid some of its traffic.
async fn floods(
    api: &Api,
    plan: &Plan,
    period: &Period,
) -> Result<(Floods, HashMap<RowId, Vec<Hiding>>), Error> {
    let mut hiding = HashMap::<RowId, Vec<Hiding>>::new();
    let (mut floods, mut alerts) = (Floods::new(), HashMap::<RowId, Vec<Alert>>::new());
    let add = |record: &floodwall_attacks::Record| {
        let Rule { origin, target, protocols, signatures, level, .. } = story_of(record)?.rule;
        let Some(row) = plan.customers.covering(target).filter(|_| level.and_then(Lookout::of).is_none())
        else {
            return Ok(());
        };
        let head = &record.head;
        let most = (!head.totals.was_uncounted).then_some(head.totals.hidden);
        if most != Some(Volume::ZERO) {
            let life = head.first_second()..head.ended_at.map_or(Epoch::MAX, |at| at.epoch() + 1);
            hiding.entry(row).or_default().push(Hiding { life, most, peak: head.totals.peak });
        }
        let last_second = head.totals.flood.map(|(_, last)| last);
        let measured = head.totals.flood.map(|(first, last)| first - 1..last + 2);
        // A rule in force keeps its row out to the end.
        let until = if origin == Source::Alert { period.epochs.end } else { Epoch::MAX };
        let is_known = head.is_complete() && (origin == Source::Alert || head.ended_at.is_some());
        let seconds = flooded(measured.clone(), head.began_at, head.ended_at, is_known, until);
        match origin {
            Source::Alert => {
                let is_signed = |protocol: &Protocol| signatures.iter().any(|it| it.protocol() == *protocol);
                let has_only_signatures = !protocols.is_empty() && protocols.iter().all(is_signed);
                let length = measured.map_or(0, |measured| measured.end - measured.start);
                let goes_on =
                    head.ended_at.is_none() && last_second >= Some(period.epochs.end - LATEST_SECONDS);
                alerts.entry(row).or_default().push(Alert { seconds, length, has_only_signatures, goes_on });
            }
            // Otherwise an operator has taken over an automatic rule.
            Source::Operator if record.head.totals.flood.is_none() => {}
            _ => floods.entry(row).or_default().push((seconds, Flood::Rule)),
        }
        Ok(())
    };
    period.attacks(api, add).await?;
    let (warnings, mut unusual) =
        (api.controller.peek(|ledger| ledger.warnings().clone()), HashMap::<_, Vec<_>>::new());
    for (customer, seconds) in warnings.unusual_in(period.epochs.clone()) {
        unusual.entry(customer).or_default().push((seconds, Flood::Alert));
    }
    for (id, own) in
        plan.customers.rows().with_ids().filter_map(|(row, id)| Some((id, unusual.get(&*row.customer)?)))
    {
        floods.entry(id).or_default().extend(own.iter().cloned());
    }
    for (row, alerts) in alerts {
        floods.entry(row).or_default().extend(sort_alerts(&alerts, &period.epochs));
    }
    Ok((floods, hiding))
}

fn flooded_inside(customers: &Customers, floods: &Floods) -> HashMap<RowId, Vec<RowId>> {
    let mut inside = HashMap::<_, Vec<_>>::new();
    let around = |row: &RowId| customers.covering(customers.row(*row).prefix.supernet()?);
    for flooded in floods.keys() {
        successors(around(flooded), around).for_each(|wider| inside.entry(wider).or_default().push(*flooded));
    }
    inside
}

/// The seconds in which an attack may have gone on. Unless its record has them all, it lasted as long as its rule or
/// alert did, less their quiet minute, or `until` if they stand.
fn flooded(
    measured: Option<Range<Epoch>>,
    began_at: Time,
    ended_at: Option<Time>,
    is_all_known: bool,
    until: Epoch,
) -> Range<Epoch> {
    let start = began_at.epoch() - 1;
    let end = ended_at.map_or(until, |at| at.epoch() - QUIET_SECONDS).max(start + 2);
    match measured {
        Some(measured) => measured.start.min(start)..measured.end.max(if is_all_known { 0 } else { end }),
        None => start..end,
    }
}

fn habits_warning(rows: &BTreeSet<IpNet>) -> Option<String> {
    let why = "alerts that recur may be attacks or a daily peak, so their rows keep their limits; look at their \
               attacks, and name as own those of these whose traffic it is:";
    naming(why, rows)
}

fn not_raised_warning(rows: &BTreeSet<IpNet>) -> Option<String> {
    let why = "traffic that may be from trusted sources or to never-block addresses raises no limit, and a built-in \
               limit that it would have raised still only alerts; choose by hand the limits of";
    naming(why, rows)
}

fn naming(why: &str, rows: &BTreeSet<IpNet>) -> Option<String> {
    let rows: Vec<_> = rows.iter().map(IpNet::to_string).collect();
    (!rows.is_empty()).then(|| format!("{why} {}", some_of(&rows)))
}

impl Learner {
    fn is_own(&self, row: &Row) -> bool {
        self.own.iter().any(|network| network.contains(&row.prefix))
    }

    fn conclude(
        self,
        period: &Period,
        saved: &[Epoch],
        terms: Terms,
        most: usize,
    ) -> (Suggestions, RowEdits) {
        let (mut proposals, mut left_out, mut edits) = (Vec::new(), Vec::new(), RowEdits::new());
        let (idle, mut undecided, mut always_over) = (History::default(), BTreeSet::new(), BTreeSet::new());
        let (with_exempt, mut not_raised) = (rows_with_exempt_traffic(&self.plan), BTreeSet::new());
        let (slices_of, mut little_seen) = (self.sight.counter(saved), BTreeSet::new());
        // In fewer slices, traffic may as well be sustained as a single burst, and an alert be how the row lives.
        let is_seen = |row: &Row, id| match (slices_of(row.prefix), self.histories.get(&id)) {
            (slices, None) => slices > 0,
            (slices, Some(history)) => {
                slices == saved.len() || slices >= history.flooded_slices() + SLICES_TO_SUSTAIN
            }
        };
        let is_own = |row: &Row| self.is_own(row);
        for (row, id) in self.plan.customers.rows().with_ids() {
            let history = self.histories.get(&id).unwrap_or(&idle);
            little_seen
                .extend((!is_seen(row, id) || 2 * slices_of(row.prefix) < saved.len()).then_some(row.prefix));
            if !is_seen(row, id) {
                continue;
            }
            let (peaks, learned) = (history.peaks(), history.sustained(saved.len()));
            let is_vouched_for = is_own(row);
            let is_undecided = history.has_recurring_alerts(saved.len()) && !is_vouched_for;
            let learned = learned.filter(|_| !is_undecided);
            undecided.extend(is_undecided.then_some(row.prefix));
            let is_unasked = learned.is_some() && history.is_always_over() && !is_vouched_for;
            always_over.extend(is_unasked.then_some(row.prefix));
            let sustained = learned.unwrap_or_default();
            let (customer, prefix) = (|| row.customer.clone(), row.prefix);
            let (mut cells, mut exceeds) = (Cells::new(), learned.is_none());
            for (level, name) in
                Level::ALL.into_iter().zip(["host", "subnet", "prefix"]).filter(|_| learned.is_some())
            {
                let (peak, sustained) = (peaks[level as usize], sustained[level as usize]);
                let (limit, mut proposed) = (
                    row.limits.at(level),
                    terms.propose(&row.limits, level, sustained, history.pulses()[level as usize]),
                );
                exceeds |= proposed.load(peak) > 1.0;
                let if_idle = terms.propose(&row.limits, level, Volume::ZERO, Volume::ZERO);
                for (unit, old, if_idle, new) in [
                    (Unit::Packets, limit.pps, if_idle.pps, &mut proposed.pps),
                    (Unit::Bits, limit.bps, if_idle.bps, &mut proposed.bps),
                ] {
                    if *new > old.max(if_idle) && with_exempt.contains(&id) {
                        // A built-in limit is not written out either, since it could then block the row's own traffic.
                        *new = old;
                        not_raised.insert(prefix);
                    } else if old != *new || row.limits.built_in.contains(level, unit) {
                        cells.insert(format!("{name}_{}", unit.name()), rate::format(*new));
                    }
                }
                if proposed != limit {
                    proposals.push(Proposal {
                        customer: customer(),
                        prefix,
                        level,
                        peak,
                        sustained,
                        limit,
                        proposed,
                    });
                }
            }
            if exceeds || history.had_flood() && peaks[2].bytes > 2 * sustained[2].bytes {
                let (at, peak, sustained) = (history.peak_at, peaks[2], learned.map(|levels| levels[2]));
                let peak_complete = !self.hiding.contains_key(&id);
                left_out.push(LeftOut { customer: customer(), prefix, at, peak, peak_complete, sustained });
            }
            if !cells.is_empty() {
                edits.insert(prefix.into(), Some(cells));
            }
        }
        proposals.extend(self.totals.propose(
            &self.plan,
            (terms, saved.len()),
            (is_own, is_seen),
            &mut edits,
        ));
        let rise = |it: &Proposal| {
            (it.proposed.pps as f64 / it.limit.pps as f64).max(it.proposed.bps as f64 / it.limit.bps as f64)
        };
        proposals.sort_by(|a, b| rise(b).total_cmp(&rise(a)));
        left_out.sort_by_key(|it| std::cmp::Reverse(it.peak.bytes));
        let (proposals_total, left_out_total) = (proposals.len(), left_out.len());
        proposals.truncate(most);
        left_out.truncate(most);
        let unwatched = saved.iter().filter(|start| self.unwatched.contains(start)).count();
        let mut warnings = warnings(period, saved.len() - unwatched, unwatched);
        warnings.extend(not_raised_warning(&not_raised).into_iter().chain(habits_warning(&undecided)));
        let why =
            "an alert that fills the whole period is taken for its row's own traffic; make sure of that for";
        warnings.extend(naming(why, &always_over));
        let why = "some rows are new, or have nothing in minutes that are partial, for most of the period; they learn \
                   only from the rest of it, and keep their limits if that is too little:";
        warnings.extend(naming(why, &little_seen));
        let suggestions = Suggestions {
            based_on: self.plan.version,
            from: saved[0],
            to: period.epochs.end,
            slices: saved.len(),
            slice_seconds: period.slice_seconds,
            warnings,
            rows_changed: edits.keys().filter_map(RowKey::prefix).count(),
            proposals,
            proposals_total,
            left_out,
            left_out_total,
            customers: String::new(),
        };
        (suggestions, edits)
    }
}

fn warnings(period: &Period, slices: usize, unwatched: usize) -> Vec<String> {
    let minutes = slices as i64 * period.slice_seconds / 60;
    let few = (slices < SLICES_TO_SUSTAIN).then(|| {
        format!("only {slices} slice(s) of the period have saved traffic, too few to tell a flood from it")
    });
    let short = (minutes < DAY / 60).then(|| {
        format!("about {minutes} minutes of traffic are saved in the period, so a daily peak may be missing")
    });
    let unwatched = (unwatched > 0).then(|| {
        format!("{unwatched} slice(s) are left out, since the record of attacks lacks their time, as after a restore")
    });
    unwatched.into_iter().chain(few).chain(short).collect()
}

#[cfg(test)]
mod tests;
