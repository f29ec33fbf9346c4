//! Keeps each delta far under the longest message that a replica takes. A collector that stops sketches all that it holds at once.

use floodwall_wire::delta::Delta;
use floodwall_wire::dual::Exports;

/// A delta gets no further sketch or parcel once it has this many bytes of them.
const FULL_BYTES: usize = 2 << 20;

/// The delta itself, or several with its sequence number and the next ones. Only the last closes windows and claims progress.
pub(crate) fn split(mut whole: Delta) -> Vec<Delta> {
    let mut parts = Vec::new();
    while whole.all_sketches().map(|it| it.size()).sum::<usize>() > 2 * FULL_BYTES
        && whole.sketches.len() + whole.exports.parcels.len() > 1
    {
        let mut bytes = 0;
        let mut fits = |size: usize| {
            let has_room = bytes < FULL_BYTES;
            bytes += size;
            has_room
        };
        let sketches = Vec::from_iter(whole.sketches.extract_if(.., |it| fits(it.size())));
        let parcels =
            whole.exports.parcels.extract_if(.., |it| fits(it.sketches.iter().map(|it| it.size()).sum()));
        let exports = Exports { parcels: parcels.collect(), folded: whole.exports.folded.clone() };
        let closed_through = whole.closes.iter().map(|it| it.epoch - 1).fold(whole.closed_through, i64::min);
        parts.push(Delta {
            sketches,
            exports,
            closed_through,
            sketched_through: whole.sketched_through.saturating_sub(1),
            outlook: Vec::new(),
            closes: Vec::new(),
            attributions: Vec::new(),
            groups: whole.groups.clone(),
            ..whole
        });
        whole.sequence += 1;
    }
    parts.push(whole);
    parts
}
