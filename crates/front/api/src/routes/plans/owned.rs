//! In which minutes of a history its subject was in the customer file. A saved minute holds nothing both of an idle
//! customer and of one that did not exist, and only the first is a zero.

use std::collections::BTreeMap;

use floodwall_model::{Count, Epoch, Plan};
use floodwall_query::SavedMinute;
use floodwall_wire::query::{Precision, Status, Subject};
use ipnet::IpNet;

use super::texts::Texts;
use crate::offload::offload;
use crate::{Api, Error};

/// A plan takes effect within this many seconds of being committed.
const LEAD_SECONDS: Epoch = 10;

/// Of the minutes that hold no traffic, those in which no row is known to have counted the subject.
pub(in crate::routes) async fn uncounted(
    api: &Api,
    subject: Subject,
    minutes: &BTreeMap<Epoch, SavedMinute>,
) -> Result<Vec<Epoch>, Error> {
    if matches!(subject, Subject::Link(_)) {
        return Ok(minutes
            .iter()
            .filter(|it| it.1.precision == Precision::Unknown)
            .map(|it| *it.0)
            .collect());
    }
    let (idle, busy): (Vec<_>, _) =
        minutes.keys().partition(|epoch| minutes[*epoch].by_protocol == [Count::ZERO; 6]);
    if idle.is_empty() || subject == Subject::Carrier {
        return Ok(Vec::new());
    }
    let (newest, tenure) =
        api.controller.registry(|registry| (registry.dated().cloned(), registry.tenure().clone()));
    let (lost, idle) = idle.split_at(idle.partition_point(|minute| *minute < tenure.began()));
    let (earlier, noted) = idle.split_at(idle.partition_point(|minute| *minute < tenure.known_from()));
    let mut found = [lost.into(), by_old_files(api, subject.clone(), earlier.into(), busy).await?].concat();
    let known = offload(move || {
        let is_wanted = |customer: &str, prefix| is_part(&subject, customer, prefix);
        newest.map(|plan| (tenure.absences(&plan, is_wanted), tenure.rows_with(&plan, is_wanted)))
    });
    let (absences, rows_with) = known.await.unwrap_or_default();
    // A minute of other rows than any that are noted was saved under a plan that a restore has undone.
    found.extend(noted.iter().filter(|minute| {
        absences.iter().any(|it| it.start < *minute + 60 && **minute < it.end)
            || !minutes[*minute].rows.is_subset(&rows_with)
    }));
    Ok(found)
}

/// The same for one minute that holds none.
pub(in crate::routes) async fn is_uncounted(
    api: &Api,
    subject: Subject,
    epoch: Epoch,
) -> Result<bool, Error> {
    let (status, precision) = (Status::Complete, Precision::Exact);
    let idle = SavedMinute {
        is_superseded: false,
        status,
        precision,
        by_protocol: [Count::ZERO; 6],
        rows: Default::default(),
        owners: Default::default(),
    };
    Ok(!uncounted(api, subject, &[(epoch, idle)].into()).await?.is_empty())
}

/// The same for minutes from before the changes of rows were noted, as under an earlier version.
async fn by_old_files(
    api: &Api,
    subject: Subject,
    idle: Vec<Epoch>,
    busy: Vec<Epoch>,
) -> Result<Vec<Epoch>, Error> {
    if idle.is_empty() {
        return Ok(idle);
    }
    let (newest, starts, texts): (_, Vec<_>, Vec<_>) = api.controller.registry(|registry| {
        let (starts, texts) = registry.revisions().map(|it| (it.at.epoch(), it.texts.clone())).unzip();
        (registry.dated().cloned(), starts, texts)
    });
    let is_held_now = newest.is_some_and(|plan| holds(&plan, &subject));
    // Most histories need no old files, and then do not wait behind a reload.
    let mut needs_files = false;
    let found = sift(&starts, &idle, &busy, |revision| {
        needs_files |= revision + 1 < starts.len();
        is_held_now
    });
    if !needs_files {
        return Ok(found);
    }
    let work = move || {
        let counts = |revision: usize| {
            if revision + 1 == starts.len() {
                return is_held_now;
            }
            let plan = texts[revision].as_ref().and_then(|texts| Texts::unpack(texts).ok()?.plan().ok());
            plan.is_some_and(|plan| holds(&plan, &subject))
        };
        Ok(sift(&starts, &idle, &busy, counts))
    };
    api.plan_lane.run(offload(work)).await
}

fn holds(plan: &Plan, subject: &Subject) -> bool {
    plan.customers.rows().iter().any(|row| is_part(subject, &row.customer, row.prefix))
}

/// Whether a row counts some of the subject's traffic.
fn is_part(subject: &Subject, customer: &str, prefix: IpNet) -> bool {
    match subject {
        Subject::Carrier | Subject::Link(_) => true,
        Subject::Customer(name) => customer == name,
        Subject::Row { customer: name, prefix: row } => customer == name && prefix == *row,
        Subject::Network(network) => prefix.contains(network) || network.contains(&prefix),
    }
}

/// `starts` are the seconds in which the revisions were committed. `counts` may have to read a revision's files, so it
/// is asked about few: one that saw traffic counted the subject, and those between two that agree are taken to agree.
/// Nothing is known of the time before the first.
fn sift(
    starts: &[Epoch],
    idle: &[Epoch],
    busy: &[Epoch],
    mut counts: impl FnMut(usize) -> bool,
) -> Vec<Epoch> {
    let Some(first) = starts.first() else { return idle.to_vec() };
    let (unknown, idle) = idle.split_at(idle.partition_point(|minute| minute < first));
    let busy = &busy[busy.partition_point(|minute| minute < first)..];
    let revision_at = |epoch: Epoch| starts.partition_point(|start| *start <= epoch).saturating_sub(1);
    let mut known: BTreeMap<usize, bool> = (busy.iter())
        .filter(|minute| revision_at(**minute - LEAD_SECONDS) == revision_at(**minute + 60))
        .map(|minute| (revision_at(*minute), true))
        .collect();
    let mut doubted: Vec<_> = idle.iter().map(|minute| revision_at(*minute)).collect();
    doubted.dedup();
    let runs = doubted.split(|revision| known.contains_key(revision));
    let mut runs: Vec<_> = runs.collect();
    while let Some(run) = runs.pop() {
        let (Some(first), Some(last)) = (run.first(), run.last()) else { continue };
        let [first, last] = [*first, *last].map(|it| *known.entry(it).or_insert_with(|| counts(it)));
        if first == last {
            known.extend(run.iter().map(|revision| (*revision, first)));
        } else if run.len() > 2 {
            runs.extend([&run[..=run.len() / 2], &run[run.len() / 2..]]);
        }
    }
    unknown.iter().chain(idle.iter().filter(|minute| !known[&revision_at(**minute)])).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn minutes(numbers: std::ops::Range<Epoch>) -> Vec<Epoch> {
        numbers.map(|number| 60 * number).collect()
    }

    #[test]
    fn the_minutes_before_a_row_was_added_are_found_by_reading_few_plans() {
        let mut read = 0;
        let counts = |revision| {
            read += 1;
            revision >= 700
        };
        assert_eq!(sift(&minutes(0..1000), &minutes(0..1000), &[], counts), minutes(0..700));
        assert!(read <= 12, "{read}");
    }

    #[test]
    fn the_first_plan_on_record_says_nothing_of_earlier_minutes() {
        assert_eq!(sift(&[300], &minutes(0..10), &[], |_| true), minutes(0..5));
    }

    #[test]
    fn traffic_vouches_only_for_a_plan_that_was_in_force_throughout_its_minute() {
        // The row is added half way through minute 5, and is idle from minute 8.
        let idle = [minutes(0..5), minutes(8..10)].concat();
        assert_eq!(sift(&[0, 330], &idle, &minutes(5..8), |_| false), minutes(0..5));
    }
}
