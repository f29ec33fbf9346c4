//! Searches a feed's clues of a few ticks as one set, when they are all waiting anyway.
//!
//! The search costs by the set, and thousands of routers send a hundred thousand a second. Each clue is the least of its kind, so
//! the least of several sets are just those that a collector with a longer tick would have sent. A replica that falls behind thus has less
//! to do, and catches up. But a filtered copy is linked later by fewer clues, so none are merged just after any feed has begun.

use std::time::Duration;

use floodwall_wire::dual::{Clues, Run};
use smallvec::{Array, SmallVec};

/// The most ticks that are merged, and the longest sending that they may cover. A collector's own longest tick is no shorter.
pub(crate) const MOST_TICKS: usize = 3;
const LONGEST_MS: i64 = 100;
/// A new copy has been linked by then.
pub(super) const AFTER_A_BEGINNING: Duration = Duration::from_secs(2);

/// Keeps the least of both, as many as the longer has.
fn keep_least<A: Array<Item: Copy>>(least: &mut SmallVec<A>, more: &[A::Item], hash: fn(&A::Item) -> u64) {
    let most = least.len().max(more.len());
    for item in more {
        let place = least.partition_point(|it| hash(it) <= hash(item));
        if place < most {
            least.truncate(most - 1);
            least.insert(place, *item);
        }
    }
}

/// Adds a later set, unless something has happened to the feed that only separate sets would show. Returns whether it did.
fn merge(sum: &mut Clues, next: &Clues) -> bool {
    let Some((run, next_run)) = sum.run.zip(next.run) else { return false };
    let (sent, is_plain) =
        (sum.sent.cover(next.sent), |it: &Clues| !it.is_new && !it.series.is_empty() && it.trail.is_empty());
    let is_same = (sum.source, sum.exporter, run.skipped) == (next.source, next.exporter, next_run.skipped);
    if !(is_same && is_plain(sum) && is_plain(next)) || sent.to.ms_since(sent.from) > LONGEST_MS {
        return false;
    }
    (sum.sent, sum.clock_offset, sum.numbers[1]) = (sent, next.clock_offset, next.numbers[1]);
    sum.run = Some(Run { hash: run.hash.min(next_run.hash), ..next_run });
    sum.numbered = sum.numbered.into_iter().chain(next.numbered).min_by_key(|(hash, _)| *hash);
    let records =
        SmallVec::<[_; 2]>::from_iter(next.records.iter().copied().filter(|it| !sum.records.contains(it)));
    keep_least(&mut sum.records, &records, |hash| *hash);
    keep_least(&mut sum.series, &next.series, |(hash, _)| *hash);
    keep_least(&mut sum.singles, &next.singles, |(hash, _)| *hash);
    true
}

/// One collector's clues of some ticks in a row. Each feed's stay in order.
pub(crate) fn merged<'a>(ticks: impl Iterator<Item = &'a [Clues]>) -> Vec<Clues> {
    let mut all = Vec::from_iter(ticks.flatten().map(|it| (it.source, it)));
    all.sort_by_key(|(source, _)| *source);
    let mut merged = Vec::<Clues>::with_capacity(all.len());
    for (_, clues) in all {
        if !merged.last_mut().is_some_and(|last| merge(last, clues)) {
            merged.push(clues.clone());
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use floodwall_model::Time;
    use floodwall_wire::dual::{Source, Stamp, Stretch};

    use super::*;

    /// What a collector sends of a feed that has a record in each of some milliseconds.
    fn tick(source: Source, ms: Range<u32>) -> Clues {
        let least = |kind: u8, most: usize| {
            let hash = |ms: u32| xxhash_rust::xxh3::xxh3_64_with_seed(&ms.to_le_bytes(), kind.into());
            let mut all = Vec::from_iter(ms.clone().map(|ms| (hash(ms), ms)));
            all.sort_unstable();
            all.into_iter().take(most)
        };
        let stamped = |kind, most| least(kind, most).map(|(hash, ms)| (hash, Stamp::Unix(ms)));
        Clues {
            source,
            exporter: [192, 0, 2, 1].into(),
            sent: Stretch { from: Time(ms.start.into()), to: Time((ms.end - 1).into()) },
            is_new: false,
            group: None,
            clock_offset: ms.end,
            machine: Default::default(),
            numbers: [ms.start, ms.end - 1],
            records: least(0, 2).map(|(hash, _)| hash).collect(),
            numbered: least(1, 1).next(),
            datagram: None,
            run: least(2, 1).next().map(|(hash, _)| Run { hash, number: ms.end, skipped: 0 }),
            series: stamped(2, 2).collect(),
            singles: stamped(3, 6).collect(),
            trail: Vec::new(),
        }
    }

    #[test]
    fn merged_ticks_are_what_one_longer_tick_would_have_sent() {
        for from in (0..7_500).step_by(75) {
            let ticks = [0, 25, 50].map(|ms| [2, 1].map(|source| tick(source, from + ms..from + ms + 25)));
            let longer = [1, 2].map(|source| tick(source, from..from + 75));
            assert_eq!(merged(ticks.iter().map(|it| &it[..])), longer);
        }
    }

    #[test]
    fn a_loss_a_pause_a_beginning_or_a_trail_keeps_sets_apart() {
        let changes: [fn(&mut Clues); 5] = [
            |it| it.run.iter_mut().for_each(|run| run.skipped = 1),
            |it| it.sent.to = Time(101),
            |it| it.is_new = true,
            |it| it.series.clear(),
            |it| it.trail.push(0),
        ];
        for change in changes {
            let mut ticks = [tick(1, 0..25), tick(1, 25..50)];
            change(&mut ticks[1]);
            assert_eq!(merged(ticks.chunks(1)), ticks);
        }
    }
}
