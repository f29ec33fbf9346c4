//! Saved minutes as a series of up to a year, with its mean, its peak and its 95th percentile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_model::{Count, Epoch, Missing, Plan, Protocol, Volume};
use floodwall_query::SavedMinute;
use floodwall_wire::query::{Precision, Status, Subject};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::network;
use super::plans::owned;
use super::traffic::span;
use crate::offload::offload;
use crate::traffic::Row;
use crate::{Api, Error, schema};

const LONGEST_SECONDS: i64 = 366 * 86_400;
/// A month of single minutes fits.
pub const MOST_POINTS: i64 = 45_000;
/// The percentile is taken over means of this many seconds, as transit is billed.
const SAMPLE_SECONDS: i64 = 300;
/// A network costs a replica a page of its index for each minute and each 64 rows. One question reads up to a
/// tenth of a second's worth of rows, and one request up to ten seconds' worth.
const ROWS_A_QUESTION: i64 = 640_000;
const ROWS_A_REQUEST: i64 = 100 * ROWS_A_QUESTION;
/// Rows that are read one by one cost a page for each minute, and as much as so many minutes for each question.
const LEAST_SUMMED_MINUTES: usize = 2_000;
const MOST_SUMMED_MINUTES: usize = 2_000_000;
const MIXED_NOTE: &str = "Some minutes are gaps, because this network was no row of its own then, and its traffic cannot be told from that of the rest of its subnet.";

type Minutes = BTreeMap<Epoch, (Status, Precision, [Count; 6])>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct MinutesQuery {
    /// A Unix second. By default an hour before `to`, and at most a year before.
    from: Option<Epoch>,
    /// By default the present.
    to: Option<Epoch>,
    /// The seconds from one point to the next: a multiple of 60, and 60 by default. A series has up to 45,000 points.
    step: Option<i64>,
    #[param(value_type = Option<String>)]
    protocol: Option<Protocol>,
    /// Only the traffic that was counted under this customer's name.
    customer: Option<String>,
    /// Only the traffic of the customer file's row with this prefix, without the rows nested in it.
    prefix: Option<String>,
    /// Only the traffic to this network, nested rows included unless `customer` is given. A customer's token always gets its own nested rows. A part of a row is widened to that row.
    within: Option<String>,
    /// What enters by this link, by its key or its name.
    link: Option<String>,
    /// Beside only `customer`, gives each point its `baseline_bps`.
    #[serde(default)]
    baseline: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SavedMinutes {
    /// The seconds from one point to the next.
    pub step: i64,
    /// Oldest first, with one for every step.
    pub points: Vec<Interval>,
    /// The network that is counted, if `within` was given.
    #[schema(value_type = Option<String>)]
    pub network: Option<IpNet>,
    /// Set if some saved minutes are gaps, because the customer or network was not in the customer file then, or
    /// cannot be told from the rest of its subnet.
    pub note: Option<String>,
    /// Null if no minute is saved.
    pub summary: Option<Usage>,
}

/// One step of a history. With no saved minute it has no status, count or rows: that is a gap, and not zero.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Interval {
    pub epoch: i64,
    /// `partial` if one of its saved minutes is, or if some of its minutes are not saved. Otherwise `complete`.
    #[schema(value_type = Option<String>)]
    pub status: Option<Status>,
    /// Always empty. `/minutes/{epoch}` says what a partial minute lacks.
    #[schema(value_type = Vec<schema::Missing>)]
    pub missing: Vec<Missing>,
    /// The seconds that its saved minutes span. A rate is `count` divided by this.
    pub seconds: i64,
    #[schema(value_type = Option<schema::Count>)]
    pub count: Option<Count>,
    /// By protocol.
    pub rows: Option<Vec<Row>>,
    /// What its first minute is judged against, if that was asked for and the customer has `unusual` set and a baseline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub baseline_bps: Option<u64>,
}

/// The saved minutes of a history together. Rates are packets and bytes a second.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The minutes in the range, those of them that are saved, and those of these that are partial.
    pub minutes: usize,
    pub saved_minutes: usize,
    pub partial_minutes: usize,
    /// False if the figures may include the traffic of neighbouring addresses.
    pub exact: bool,
    /// The start of the newest saved minute.
    pub last_minute: i64,
    #[schema(value_type = schema::Count)]
    pub total: Count,
    #[schema(value_type = schema::Volume)]
    pub mean: Volume,
    /// The highest of the minutes' means.
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
    /// The highest five-minute mean once the top 5% are left out. Five minutes with none saved are no sample.
    #[schema(value_type = schema::Volume)]
    pub percentile_95: Volume,
}

/// Saved minutes by protocol, with their mean, their peak and their 95th percentile.
#[utoipa::path(get, path = "/series/minutes", tag = "traffic", params(MinutesQuery),
    responses((status = OK, body = SavedMinutes)))]
pub(super) async fn minutes(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<MinutesQuery>,
) -> Result<Json<SavedMinutes>, Error> {
    let (plan, step) = (api.plan()?, query.step.unwrap_or(60));
    let epochs = span(&api, query.from, query.to, 3600, LONGEST_SECONDS)?;
    let epochs = epochs.start.saturating_add(59).div_euclid(60).saturating_mul(60)..epochs.end;
    let length = epochs.end.saturating_sub(epochs.start);
    if !(60..=LONGEST_SECONDS).contains(&step) || step % 60 != 0 || length / step > MOST_POINTS {
        let why = format!("`step` must be a multiple of 60 that gives at most {MOST_POINTS} points");
        return Err(Error::Invalid(why));
    }
    let subject = match (&query.link, &query.customer, &query.prefix, &query.within) {
        (None, ..) => subject(&query, &plan)?,
        (Some(link), None, None, None) => Subject::Link(super::links::id_of(link, &api)?),
        _ => return Err(Error::Invalid("give `link` without `customer`, `prefix` or `within`".into())),
    };
    let network = if let Subject::Network(network) = subject { Some(network) } else { None };
    let rows = network.map_or(1, |network| plan.customers.inside(network).count().max(1) as i64);
    let network = match subject {
        Subject::Row { prefix, .. } if query.within.is_some() => Some(prefix),
        _ => network,
    };
    if rows * (length / 60) > ROWS_A_REQUEST {
        let hours = ROWS_A_REQUEST / rows / 60;
        return Err(Error::Refused(format!(
            "the network holds {rows} rows, so at most {hours} hours can be read"
        )));
    }
    let inner = match &subject {
        Subject::Row { customer, prefix } if query.within.is_some() && caller.tenant().is_some() => {
            own_rows_inside(&api, customer, *prefix, &epochs)?
        }
        _ => Vec::new(),
    };
    let mut minutes = api.traffic.minutes(&subject, epochs.clone(), ROWS_A_QUESTION / rows).await?;
    for row in inner {
        add_minutes(&mut minutes, api.traffic.minutes(&row, epochs.clone(), ROWS_A_QUESTION).await?);
    }
    minutes.retain(|start, minute| {
        caller.held.has_minute(*start, &minute.owners)
            && !(minute.is_superseded && caller.had_just_lost(&api, *start))
    });
    let uncounted = owned::uncounted(&api, subject.clone(), &minutes).await?;
    let baseline_of = match &subject {
        _ if !query.baseline => None,
        Subject::Customer(name) if query.protocol.is_none() => Some(name.clone()),
        _ => return Err(Error::Invalid("only all of one customer's traffic has a baseline".into())),
    };
    let history = offload(move || {
        let (mut minutes, note) = without_gaps(minutes, &uncounted, &subject);
        for (.., counts) in minutes.values_mut() {
            *counts = Protocol::ALL.map(|protocol| match query.protocol {
                Some(only) if only != protocol => Count::ZERO,
                _ => counts[protocol as usize],
            });
        }
        let starts = epochs.clone().step_by(step as usize);
        let points = starts
            .map(|start| interval(&minutes, start..epochs.end.min(start.saturating_add(step))))
            .collect();
        SavedMinutes { step, points, network, note, summary: usage(&minutes, epochs) }
    });
    let mut history = history.await;
    if let Some(name) = baseline_of {
        history.points = super::baseline::add_to(&api, name, &caller.held, history.points).await?;
    }
    Ok(Json(history))
}

/// A customer's token gets a network as the sum of its own rows, so that it holds nothing of another's.
fn own_rows_inside(
    api: &Api,
    customer: &str,
    outer: IpNet,
    epochs: &Range<Epoch>,
) -> Result<Vec<Subject>, Error> {
    let (plan, tenure) = (api.plan()?, api.controller.registry(|it| it.tenure().clone()));
    let own = plan.customers.inside(outer).filter(|row| row.customer == customer).map(|row| row.prefix);
    let all = own.chain(tenure.lost_since(customer, epochs.start));
    let inner = BTreeSet::from_iter(all.filter(|it| *it != outer && outer.contains(it)));
    if inner.len() * minutes_in(epochs).max(LEAST_SUMMED_MINUTES) > MOST_SUMMED_MINUTES {
        let why =
            "the network holds too many rows for so long a time; ask for less, or give `prefix` for one row";
        return Err(Error::Invalid(why.into()));
    }
    Ok(inner.into_iter().map(|prefix| Subject::Row { customer: customer.into(), prefix }).collect())
}

/// A minute that only one of the two has becomes a gap.
fn add_minutes(sum: &mut BTreeMap<Epoch, SavedMinute>, more: BTreeMap<Epoch, SavedMinute>) {
    sum.retain(|epoch, minute| {
        let Some(other) = more.get(epoch) else { return false };
        minute.by_protocol = std::array::from_fn(|it| minute.by_protocol[it] + other.by_protocol[it]);
        minute.owners.extend(&other.owners);
        minute.is_superseded |= other.is_superseded;
        if other.status != Status::Complete {
            minute.status = other.status;
        }
        true
    });
}

fn subject(query: &MinutesQuery, plan: &Plan) -> Result<Subject, Error> {
    let [prefix, within] =
        [&query.prefix, &query.within].map(|text| text.as_deref().map(network).transpose());
    Ok(match (query.customer.clone(), prefix?, within?) {
        (None, None, None) => Subject::Carrier,
        (Some(customer), None, None) => Subject::Customer(customer),
        (Some(customer), Some(prefix), None) => Subject::Row { customer, prefix },
        (None, Some(prefix), None) => {
            let row = plan.customers.inside(prefix).next().filter(|row| row.prefix == prefix);
            let row = row.ok_or_else(|| Error::NotFound(format!("no row has the prefix {prefix}")))?;
            Subject::Row { customer: row.customer.clone(), prefix }
        }
        (None, None, Some(within)) => {
            let inside: Vec<_> = plan.customers.inside(within).map(|row| row.prefix).collect();
            let around = plan.customers.covering(within).filter(|_| IpNet::aggregate(&inside) != [within]);
            Subject::Network(around.map_or(within, |row| plan.customers.row(row).prefix))
        }
        (Some(customer), None, Some(within)) => {
            let row = plan.customers.row_around(within).filter(|row| row.customer == customer);
            let row = row.ok_or_else(|| Error::NotFound(format!("no row of {customer} holds {within}")))?;
            Subject::Row { customer, prefix: row.prefix }
        }
        (.., Some(_)) => return Err(Error::Invalid("give `within` without `prefix`".into())),
    })
}

/// The minutes that can tell the subject's traffic, and why the others cannot.
fn without_gaps(
    saved: BTreeMap<Epoch, SavedMinute>,
    uncounted: &[Epoch],
    subject: &Subject,
) -> (Minutes, Option<String>) {
    let (mut minutes, mut notes) = (Minutes::new(), BTreeSet::new());
    for (epoch, SavedMinute { status, precision, by_protocol, .. }) in saved {
        if uncounted.binary_search(&epoch).is_ok() {
            notes.insert(gap_note(subject));
        } else if precision == Precision::Unknown {
            notes.insert(MIXED_NOTE);
        } else {
            minutes.insert(epoch, (status, precision, by_protocol));
        }
    }
    (minutes, (!notes.is_empty()).then(|| Vec::from_iter(notes).join(" ")))
}

/// Minutes are kept under the name that a customer had then.
fn gap_note(subject: &Subject) -> &'static str {
    match subject {
        Subject::Customer(_) | Subject::Row { .. } => {
            "Some minutes hold no traffic under this name, and are gaps: it is not known to have been in the customer file. If the customer had another name then, look under that name or under its prefixes."
        }
        Subject::Link(_) => {
            "Some minutes are gaps, because it was no link then, or no link of its router had any traffic."
        }
        _ => "Some minutes are gaps, because this network is not known to have been any customer's then.",
    }
}

fn minutes_in(epochs: &Range<Epoch>) -> usize {
    (epochs.end - epochs.start).max(0).unsigned_abs().div_ceil(60) as usize
}

fn interval(minutes: &Minutes, epochs: Range<Epoch>) -> Interval {
    let saved: Vec<_> = minutes.range(epochs.clone()).map(|(_, minute)| minute).collect();
    let counts = Protocol::ALL
        .map(|protocol| saved.iter().map(|(.., counts)| counts[protocol as usize]).sum::<Count>());
    let is_whole =
        saved.len() == minutes_in(&epochs) && saved.iter().all(|(status, ..)| *status == Status::Complete);
    let rows = Protocol::ALL.into_iter().zip(counts).filter(|(_, count)| *count != Count::ZERO);
    let exact = saved.iter().all(|(_, precision, _)| *precision == Precision::Exact);
    let rows = rows.map(|(protocol, count)| Row { exact, ..Row::from((protocol.to_string(), count)) });
    let is_known = !saved.is_empty();
    Interval {
        epoch: epochs.start,
        status: is_known.then_some(if is_whole { Status::Complete } else { Status::Partial }),
        missing: Vec::new(),
        seconds: 60 * saved.len() as i64,
        count: is_known.then(|| counts.into_iter().sum()),
        rows: is_known.then(|| rows.collect()),
        baseline_bps: None,
    }
}

fn usage(minutes: &Minutes, epochs: Range<Epoch>) -> Option<Usage> {
    let counts: Vec<(Epoch, Count)> =
        minutes.iter().map(|(epoch, (.., counts))| (*epoch, counts.iter().copied().sum())).collect();
    let mean = |minutes: &[(Epoch, Count)]| {
        minutes
            .iter()
            .map(|(_, count)| *count)
            .sum::<Count>()
            .map(|sum| sum / (60 * minutes.len() as u64))
            .volume()
    };
    let samples: Vec<_> =
        counts.chunk_by(|a, b| a.0 / SAMPLE_SECONDS == b.0 / SAMPLE_SECONDS).map(mean).collect();
    let percentile = |unit: fn(&Volume) -> u64| {
        let mut amounts: Vec<_> = samples.iter().map(unit).collect();
        amounts.sort_unstable();
        amounts.iter().copied().nth_back(amounts.len() / 20)
    };
    Some(Usage {
        percentile_95: Volume {
            packets: percentile(|one| one.packets)?,
            bytes: percentile(|one| one.bytes)?,
        },
        exact: minutes.values().all(|(_, precision, _)| *precision == Precision::Exact),
        last_minute: counts.last()?.0,
        minutes: minutes_in(&epochs),
        saved_minutes: minutes.len(),
        partial_minutes: minutes.values().filter(|(status, ..)| *status != Status::Complete).count(),
        total: counts.iter().map(|(_, count)| *count).sum(),
        mean: mean(&counts),
        peak: counts.chunks(1).map(mean).fold(Volume::ZERO, |peak, minute| peak.zip(minute, u64::max)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minute_that_may_be_the_neighbours_traffic_is_a_gap_and_an_upper_bound_is_marked() {
        let minute = |precision| SavedMinute {
            is_superseded: false,
            status: Status::Complete,
            by_protocol: [Count { packets: 60, ..Count::ZERO }; 6],
            precision,
            rows: BTreeSet::new(),
            owners: BTreeSet::new(),
        };
        let saved = [Precision::Exact, Precision::UpperBound, Precision::Unknown].map(minute);
        let subject = Subject::Network("10.0.0.0/26".parse().unwrap());
        let (minutes, note) = without_gaps([0, 60, 120].into_iter().zip(saved).collect(), &[], &subject);
        let is_exact = |start| interval(&minutes, start..start + 60).rows.map(|rows| rows[0].exact);
        assert_eq!([0, 60, 120].map(is_exact), [Some(true), Some(false), None]);
        assert!(
            !usage(&minutes, 0..180).unwrap().exact && usage(&self::saved([(0, 9)]), 0..60).unwrap().exact
        );
        assert_eq!((note.as_deref(), usage(&minutes, 0..180).unwrap().saved_minutes), (Some(MIXED_NOTE), 2));
    }

    /// Complete minutes of UDP at these packets a second.
    fn saved(rates: impl IntoIterator<Item = (Epoch, u64)>) -> Minutes {
        let minute = |pps: u64| {
            let mut counts = [Count::ZERO; 6];
            counts[Protocol::Udp as usize] = Count { records: pps, packets: 60 * pps, bytes: 6000 * pps };
            (Status::Complete, Precision::Exact, counts)
        };
        rates.into_iter().map(|(number, pps)| (60 * number, minute(pps))).collect()
    }

    #[test]
    fn the_percentile_leaves_out_the_top_twentieth_of_five_minute_means_and_takes_no_gap_for_zero() {
        // A hundred samples at 1 to 100, and then as long again with nothing saved.
        let minutes = saved((0..500).map(|minute| (minute, minute as u64 / 5 + 1)));
        let usage = usage(&minutes, 0..60_000).unwrap();
        assert_eq!(usage.percentile_95, Volume { packets: 95, bytes: 9500 });
        assert_eq!((usage.peak.packets, usage.mean.bytes), (100, 5050));
        assert_eq!((usage.saved_minutes, usage.minutes, usage.last_minute), (500, 1000, 499 * 60));
        assert_eq!(super::usage(&Minutes::new(), 0..60), None);
    }

    #[test]
    fn a_step_that_lacks_minutes_is_partial_and_says_how_long_it_was_counted_for() {
        let minutes = saved([(0, 10), (1, 10), (2, 30)]);
        let [whole, half, none] = [0, 120, 240].map(|start| interval(&minutes, start..start + 120));
        assert_eq!((whole.status, whole.seconds), (Some(Status::Complete), 120));
        assert_eq!(
            (half.status, half.seconds, half.count.unwrap().packets),
            (Some(Status::Partial), 60, 1800)
        );
        assert_eq!((none.status, none.count), (None, None));
    }
}
