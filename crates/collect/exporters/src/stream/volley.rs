//! A busy sFlow agent's datagrams come in *volleys*, which share one millisecond of its clock and of the collector's.
//!
//! The first of a volley is observed and placed like any other. A calm clock can learn nothing from the others, since it would be
//! told the same again. So their samples take the first one's place, unless the agent's [queue](crate::queue) says otherwise.

use floodwall_flow::{Datagram, Format, Record};

use super::placing::packets;
use super::{Context, Stream};
use crate::clock::Arrival;
use crate::queue::{Heard, Taken};
use crate::sequence::Order;
use crate::span::{Ms, Span};
use crate::{Place, Sending};

/// How the last datagram was placed.
pub(crate) struct Volley {
    pub(super) heard: Heard,
    pub(super) taken: Taken,
    pub(super) sending: Sending,
    pub(super) place: Place,
    /// Where its samples were stamped.
    pub(super) stamped: Ms,
}

impl Stream {
    /// Takes in the header of a datagram if it is the next of the volley, and ends the volley if it is not.
    #[inline]
    pub(super) fn join_volley(&mut self, datagram: &Datagram, arrival: Arrival) -> bool {
        let is_next = self.volley.as_ref().is_some_and(|volley| {
            (volley.heard.arrived, volley.sending.header.uptime_ms) == (arrival.at, datagram.header.uptime_ms)
        }) && arrival.order == Order::Next
            && self.timeline.observe_again(datagram, arrival);
        if !is_next {
            self.volley = None;
        }
        is_next
    }

    /// Passes on the samples of a datagram that has joined the volley. Returns `false` if they need a closer look.
    #[inline]
    pub(super) fn pass_on_in_volley(&mut self, datagram: &Datagram, cx: &mut Context<'_, '_>) -> bool {
        let Some(volley) = self.volley.as_mut().filter(|it| can_be_in_volley(datagram, it.place.rate)) else {
            return false;
        };
        let (records, sequence) = (&datagram.records[..], datagram.header.sequence);
        let heard = Heard { sequence, samples: records.len(), ..volley.heard };
        let taken = self.queue.hear(heard, records);
        if taken != volley.taken || self.queue.is_out_of_step(heard.sent) {
            self.place(datagram, heard.arrived, Some(taken), cx);
            return true;
        }
        self.slacks.note(Span::at(volley.stamped), packets(records));
        let is_late = cx.outlet.add(records, records, volley.place);
        cx.counters.records += records.len() as u64;
        cx.counters.late_records += u64::from(is_late) * records.len() as u64;
        volley.sending.header.sequence = sequence;
        cx.outlet.hand_over(records, self.lease.slot, &volley.sending);
        true
    }
}

/// Whether it has samples, all of them beyond suspicion and at this rate.
#[inline]
pub(super) fn can_be_in_volley(datagram: &Datagram, rate: u32) -> bool {
    let is_plain = |it: &Record| !it.is_suspect && it.sampling_rate.map_or(0, u32::from) == rate;
    datagram.header.stream.format == Format::Sflow
        && !datagram.records.is_empty()
        && datagram.records.iter().all(is_plain)
}
