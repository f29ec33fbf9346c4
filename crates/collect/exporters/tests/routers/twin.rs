//! The steady IPFIX router that sends the same bytes as one whose faults cancel in its headers.
//!
//! Its clock never steps, its path keeps its delay to within 100 ms, it is over any stall, and it sends no flow before
//! that has ended. Its traffic passed when its stamps say, so a flood that beats chance is owed its block within a second.

use floodwall_flow::Format;

use crate::detector::{Evidence, blocked_at};
use crate::mix::{FOLLOWED_IN, STEADY};
use crate::wire::{Head, Item, encode};

/// A datagram as it was written, and when it arrived.
pub(crate) struct Sent {
    pub(crate) arrived: i64,
    pub(crate) head: Head,
    pub(crate) items: Vec<Item>,
}

impl Sent {
    /// The least and the most that a clock can have read as it left.
    fn readings(&self) -> (i64, i64) {
        let second = self.head.unix_ms - self.head.unix_ms % 1_000;
        (self.items.iter().map(|item| item.end).fold(second, i64::max).min(second + 999), second + 999)
    }
}

/// Whether a steady router that pauses for up to `timer` is owed a block near the one `at`, and sends these datagrams too
/// until both have been made. Only the traffic counts that passed when it had been steady for five seconds.
pub(crate) fn is_owed(sent: &[Sent], timer: i64, at: i64, worth: f64) -> bool {
    (at..=at + 2_000).step_by(100).any(|until| {
        let owed_at = traffic(sent, timer, until).and_then(|flows| blocked_at(flows, worth));
        owed_at.is_some_and(|owed_at| owed_at + 1_000 <= until)
    })
}

/// Builds the twin of the last datagrams `until` a moment, as far back as there is one, and returns the victim's flows.
fn traffic(sent: &[Sent], timer: i64, until: i64) -> Option<Vec<Evidence>> {
    let sent = &sent[..=sent.iter().rposition(|it| it.arrived <= until)?];
    // Going back from there, these are the bounds on how far its clock is ahead of the arrivals.
    let (mut least, mut most, mut next) = (i64::MIN, i64::MAX, until);
    // A pause that leaves the clock alone is no step. Its backlog has drained by then.
    let mut resumed = None;
    let is_steady = |it: &&Sent| {
        let (first, last) = it.readings();
        let bounds = (least.max(first - it.arrived), most.min(last - it.arrived));
        let fits = bounds.0 - bounds.1 <= STEADY
            && it.items.iter().all(|item| item.start <= item.end && item.end <= last);
        if fits {
            resumed =
                resumed.or((next - it.arrived > timer + STEADY).then_some(next + 4 * (next - it.arrived)));
            ((least, most), next) = (bounds, it.arrived);
        }
        fits
    };
    let steady = &sent[sent.len() - sent.iter().rev().take_while(is_steady).count()..];
    let believed = resumed.unwrap_or(0).max(next + FOLLOWED_IN);
    let (mut left, mut traffic) = (i64::MIN, Vec::new());
    for it in steady {
        left = left.max(it.arrived - STEADY).max(it.readings().0 - least);
        let twins = encode(Format::Ipfix, &Head { unix_ms: left + least, ..it.head }, &it.items);
        if left > it.arrived || twins != encode(Format::Ipfix, &it.head, &it.items) {
            return None;
        }
        let flows = it.items.iter().filter(|item| item.host == 0 && item.end - least >= believed);
        traffic.extend(
            flows.map(|item| Evidence::exact(item.start - least, item.end - least, it.arrived, item.packets)),
        );
    }
    Some(traffic)
}
