//! Tells a stream that has been replaced from one whose export is being lost.
//!
//! Both fall silent. Windows must wait for a lost line card, but not for the old port or domain of a router that has
//! restarted. The evidence of a restart is a *successor*: a stream that begins about when the old one ends, or later.
//! Each successor stands in for one stream only, so a router that comes back with a card missing is still awaited.

use floodwall_flow::StreamId;

use crate::Map;
use crate::span::{Ms, SECOND};
use crate::stream::{Stream, WARM_UP};

/// How long an old stream may go on beside its successor, while it empties its cache.
const OVERLAP: Ms = 10 * SECOND;
/// The part of a stream's records that a successor in another domain must carry.
const TAKEN_OVER: f32 = 0.5;

/// Stops windows from waiting for the silent streams that have a successor. Returns each with its successor.
pub(crate) fn end_replaced(streams: &mut Map<StreamId, Stream>, now: Ms) -> Vec<[StreamId; 2]> {
    let mut replaced = Vec::new();
    if streams.values().all(|stream| stream.is_silent(now)) {
        return replaced;
    }
    let missed: Vec<_> =
        streams.iter().filter(|(_, stream)| stream.is_missed(now)).map(|(id, _)| *id).collect();
    for id in missed {
        let Some((new, successor)) =
            successor(streams, &id, now).and_then(|new| Some((new, streams.get_mut(&new)?)))
        else {
            continue;
        };
        let began = successor.tenure.succeed();
        streams.entry(id).and_modify(|old| end(old, began));
        replaced.push([id, new]);
    }
    replaced
}

/// Stops windows from waiting for a stream whose successor `began` then.
pub(crate) fn end(old: &mut Stream, began: Ms) {
    old.expected_until = old.expected_until.min(began.max(old.pace.last_heard));
}

/// A new stream that carries on the numbers and the clock of another, from another port or address. The router has
/// moved if the old stream now falls silent.
pub(crate) struct Move {
    pub(crate) old: StreamId,
    pub(crate) new: StreamId,
    pub(crate) began: Ms,
}

fn differ_only_by_port(one: &StreamId, other: &StreamId) -> bool {
    StreamId { source: other.source, sender: other.sender, ..*one } == *other
}

/// The earliest new stream with the same domain. Failing that, the earliest that is no other's successor by its
/// domain, and either has taken over the traffic or follows a restart of the whole router.
fn successor(streams: &Map<StreamId, Stream>, id: &StreamId, now: Ms) -> Option<StreamId> {
    let old = &streams[id];
    let ended = old.pace.last_heard;
    // Streams that began together are siblings, however soon one of them ends.
    let is_newer =
        |stream: &Stream| stream.tenure.began > (ended - OVERLAP).max(old.tenure.began + WARM_UP).min(ended);
    let peers = || streams.iter().filter(|(_, stream)| stream.carries_flows == old.carries_flows);
    let older = || peers().filter(|(_, stream)| !is_newer(stream) && stream.expected_until > now);
    let candidates = || {
        peers()
            .filter(|(_, new)| is_newer(new) && new.pace.last_heard > ended && !new.tenure.has_predecessor())
    };
    let began = |(_, new): &(&StreamId, &Stream)| new.tenure.began;

    let in_place = candidates().filter(|(new, _)| differ_only_by_port(id, new)).min_by_key(began);
    let moved = || {
        let all_ended = older().all(|(_, stream)| stream.is_silent(now));
        let least = if all_ended { 0.0 } else { TAKEN_OVER * old.pace.per_second().records };
        candidates()
            .filter(|(_, new)| new.pace.per_second().records >= least)
            .filter(|(new, _)| !older().any(|(other, _)| differ_only_by_port(other, new)))
            .min_by_key(began)
    };
    in_place.or_else(moved).map(|(new, _)| *new)
}
