//! The breakdowns of a whole window that every dashboard asks for.
//!
//! Most need no host and no floor, so one pass over the window's sum gives them, at a fraction of a summary's cost. One by host needs
//! a summary of only the subnets that list one.

use floodwall_model::{ClassSet, Count, Plan, Protocol, subnet_of};

use super::answer::{classes_of, shortened};
use super::question::sums;
use super::wanted::Wanted;
use super::{Bounds, Breakdown, By, Findings, Key, Question, Scope, Summary};
use crate::{Entry, Sketch};

/// What [`super::Summary::find`] would find. `None` for any other question, and for a window that has a spray or was
/// not all counted under this plan.
pub(crate) fn find(window: &Sketch, question: &Question, plan: &Plan) -> Option<Findings> {
    let breakdown @ Breakdown { by, protocol, .. } =
        question.breakdown.as_ref().filter(|breakdown| breakdown.scope == Scope::All)?;
    if !question.targets.is_empty() || !question.classes.is_empty() || window.plan != plan.version {
        return None;
    }
    let row_of = |entry: &Entry| plan.customers.rows().around(entry.target);
    let rows = match by {
        By::Interface => return None,
        By::Host => {
            let (classes, mut covered, mut listed) = (classes_of(*protocol), Count::ZERO, Vec::new());
            for_each_plain(window, |entry| {
                covered += count_of(entry, classes);
                listed.extend(entry.floor.is_none().then_some(entry.target));
            })?;
            let summary =
                Summary::of_some(plan, window, Some(question), Some(Wanted::around(listed.into_iter())));
            return Some(Findings {
                covered: Bounds::exactly(covered),
                ..summary.find(question, Some(plan))
            });
        }
        By::Subnet => sums_by(window, *protocol, |entry| Some(subnet_of(entry.target.addr())), Key::Network)?,
        By::Prefix => sums_by(window, *protocol, |entry| row_of(entry).map(|row| row.prefix), Key::Network)?,
        By::Customer => {
            let name = |entry: &Entry| row_of(entry).map(|row| row.customer());
            sums_by(window, *protocol, name, |name| Key::Customer(name.into()))?
        }
        By::Protocol => {
            let mut counts = [Count::ZERO; Protocol::ALL.len()];
            for_each_plain(window, |entry| {
                entry.lines.iter().for_each(|(class, count)| counts[class.protocol() as usize] += *count);
            })?;
            let wanted = Protocol::ALL.into_iter().filter(|each| protocol.is_none_or(|only| only == *each));
            wanted.map(|each| (Key::Protocol(each), Bounds::exactly(counts[each as usize]))).collect()
        }
    };
    Some(Findings {
        total: window.total,
        plain_under: Some(plan.version),
        covered: rows.iter().map(|(_, bounds)| *bounds).sum(),
        rows: shortened(rows, breakdown, Some(plan), false),
        ..Findings::default()
    })
}

/// `None` if the window has a spray.
fn for_each_plain(window: &Sketch, mut each: impl FnMut(&Entry)) -> Option<()> {
    let mut is_plain = true;
    window.for_each(|entry| {
        is_plain &= !entry.is_spray();
        each(&entry);
    });
    is_plain.then_some(())
}

fn count_of(entry: &Entry, classes: ClassSet) -> Count {
    let wanted = entry.lines.iter().filter(|(class, _)| classes.contains(*class));
    if classes == ClassSet::ALL { entry.sum } else { wanted.map(|(_, count)| *count).sum() }
}

fn sums_by<K: Ord>(
    window: &Sketch,
    protocol: Option<Protocol>,
    key_of: impl Fn(&Entry) -> Option<K>,
    name: impl Fn(K) -> Key,
) -> Option<Vec<(Key, Bounds)>> {
    let (classes, mut runs) = (classes_of(protocol), Vec::<(K, Count)>::new());
    for_each_plain(window, |entry| {
        let count = count_of(entry, classes);
        match (key_of(entry), runs.last_mut()) {
            (Some(key), Some((last, sum))) if key == *last => *sum += count,
            (key, _) => runs.extend(key.map(|key| (key, count))),
        }
    })?;
    Some(sums(runs.into_iter()).into_iter().map(|(key, sum)| (name(key), Bounds::exactly(sum))).collect())
}
