//! What a second's absences could hide of one flood.
//!
//! A router or collector that has carried the flood stands for all of it while it is not heard. So does one that was heard in
//! none of the flood's seconds, and so has had no chance to show. The others count for nothing.
//!
//! Some datagram is lost in every second of a large network, so loss cannot be treated like that. It stands for its part of
//! the flood, or behind a flow cache for all of its router's share.
//!
//! Among thousands of routers, one or another is also silent in every minute. So a carrier stands only for its peak share once
//! it is back, and from ten minutes after the flood.

use floodwall_account::DOUBTED_SECONDS;
use floodwall_model::Epoch;
use floodwall_wire::reading::{Carrier, Carriers, Sender};

use super::absences::{Absence, Kind};

/// The most absences that one reading names.
const MOST_NAMED: usize = 8;

pub(super) struct Doubt {
    /// The part of the flood that may be missing, or `None` for all of it.
    pub(super) lacking: Option<f32>,
    /// Why, as places among the absences.
    pub(super) causes: Vec<usize>,
}

/// Whether two senders can be the same.
pub(super) fn overlap(one: Sender, other: Sender) -> bool {
    one.0 == other.0 && one.1.zip(other.1).is_none_or(|(a, b)| a == b)
}

fn may_carry(carriers: &Carriers, sender: Sender) -> bool {
    has_carried(carriers, sender) || is_unshown(carriers, sender)
}

pub(super) fn has_carried(carriers: &Carriers, sender: Sender) -> bool {
    carrier(carriers, sender).is_some()
}

fn carrier(carriers: &Carriers, (collector, exporter): Sender) -> Option<Carrier> {
    let all = if exporter.is_some() { &carriers.exporters } else { &carriers.collectors };
    Some(all[all.binary_search_by_key(&exporter.unwrap_or(collector), |it| it.mark).ok()?])
}

/// The most that a sender has brought of the flood in a second, as a part of the most that all have.
fn peak_share(carriers: &Carriers, sender: Sender) -> Option<f32> {
    Some(carrier(carriers, sender).filter(|_| !is_unshown(carriers, sender))?.share_of(carriers.peaks[1]))
}

fn is_unshown(carriers: &Carriers, sender: Sender) -> bool {
    let unshown =
        &carriers.unshown[carriers.unshown.partition_point(|(collector, _)| *collector < sender.0)..];
    unshown.iter().take_while(|it| it.0 == sender.0).any(|it| overlap(*it, sender))
}

/// Any sender may have carried a flood whose `carriers` are unknown. It was last seen in `flooded_through`, as far as is known.
pub(super) fn weigh<'a>(
    absences: impl Iterator<Item = (usize, &'a Absence)>,
    (carriers, flooded_through): (Option<&Carriers>, Epoch),
    [epoch, now]: [Epoch; 2],
) -> Doubt {
    let (mut causes, mut is_hidden, mut missing) = (Vec::new(), false, Vec::new());
    let is_long_over = epoch - flooded_through >= DOUBTED_SECONDS;
    for (place, absence) in
        absences.filter(|(_, it)| carriers.is_none_or(|known| may_carry(known, it.sender)))
    {
        // Had the flood gone on, later seconds would have had a record of their own.
        let may_lack_long_record = matches!(absence.kind, Kind::Gap { lag: Some(lag), is_too_slow, .. }
            if (if is_too_slow { now } else { epoch }) <= flooded_through + lag);
        let part = match absence.kind {
            Kind::Gap { part, .. } if !may_lack_long_record => part.min(1.0),
            _ => 1.0,
        };
        if part == 0.0 {
            continue;
        }
        let stands_for_share = match absence.kind {
            Kind::Awaited => false,
            Kind::Gap { is_too_slow: true, .. } => is_long_over,
            _ => !absence.is_whole() || absence.is_back || is_long_over,
        };
        let share = carriers.filter(|_| stands_for_share || part < 1.0).and_then(|known| {
            // A flow cache's records of one second come apart, so its own peak may be known too low.
            let largest = known.peaks[0].packets as f32 / known.peaks[1].packets.max(1) as f32;
            Some(peak_share(known, absence.sender)?.max(if may_lack_long_record { largest } else { 0.0 }))
        });
        is_hidden |= share.is_none() && part >= 1.0;
        missing.push((absence.sender, part, share.unwrap_or(1.0)));
        causes.extend((causes.len() < MOST_NAMED).then_some(place));
        if is_hidden && causes.len() == MOST_NAMED {
            break;
        }
    }
    Doubt { lacking: (!is_hidden).then(|| together(missing, carriers)).filter(|it| *it < 1.0), causes }
}

/// The part of a flood that some senders lack together. Each lacks a part of its second, and has a share of the flood.
///
/// Their peaks came in different seconds, so those of many add up to more than their collector's, or than the whole.
fn together(mut missing: Vec<(Sender, f32, f32)>, carriers: Option<&Carriers>) -> f32 {
    missing.sort_by_key(|(sender, ..)| *sender);
    let (mut sum, mut most_of_one) = (0.0_f32, [0.0_f32; 2]);
    for at_collector in missing.chunk_by(|one, next| one.0.0 == next.0.0) {
        let collector = (at_collector[0].0.0, None);
        let (mut its_sum, mut most) = (0.0, carriers.and_then(|it| peak_share(it, collector)).unwrap_or(1.0));
        for reasons in at_collector.chunk_by(|one, next| one.0 == next.0) {
            let part = reasons.iter().map(|(_, part, _)| part).sum::<f32>().min(1.0);
            let share = reasons.iter().map(|(.., share)| *share).fold(0.0, f32::max);
            (its_sum, most) = (its_sum + part * share, most.max(share));
            let of_kind = &mut most_of_one[usize::from(reasons[0].0.1.is_some())];
            *of_kind = of_kind.max(part);
        }
        sum += its_sum.min(most);
    }
    sum.min(most_of_one.iter().sum())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::window::Lack;

    const SILENT: Kind = Kind::Gap { part: 1.0, lag: None, is_too_slow: false };

    /// Forty routers at four collectors have carried equal parts of a flood, which ended in second 0.
    fn weighed(
        senders: impl Iterator<Item = Sender>,
        (kind, is_back): (Kind, bool),
        epoch: Epoch,
    ) -> Option<f32> {
        let volume = |packets| floodwall_model::Volume { packets, bytes: 512 * packets };
        let [collectors, exporters] = [(4, 8), (40, 1)]
            .map(|(count, peak)| (0..count).map(|it| Carrier::new(it, volume(peak))).collect());
        let carriers = Carriers { collectors, exporters, peaks: [1, 32].map(volume), ..Carriers::default() };
        let absent = |sender| Absence { sender, kind, lack: Lack::Alone, is_counted: false, is_back };
        weigh(Vec::from_iter(senders.map(absent)).iter().enumerate(), (Some(&carriers), 0), [epoch; 2])
            .lacking
    }

    fn routers(numbers: std::ops::Range<u16>) -> impl Iterator<Item = Sender> {
        numbers.map(|it| (it / 10, Some(it)))
    }

    fn lacking(numbers: std::ops::Range<u16>, kind: Kind, epoch: Epoch) -> Option<f32> {
        weighed(routers(numbers), (kind, false), epoch)
    }

    #[test]
    fn carriers_that_are_back_stand_for_their_peak_shares_and_routers_for_no_more_than_their_collector() {
        let back = [0..2, 0..10, 0..12, 0..40].map(|it| weighed(routers(it), (SILENT, true), 5));
        assert_eq!(back, [Some(0.0625), Some(0.25), Some(0.3125), None]);
        let collector = [false, true].map(|it| weighed([(3, None)].into_iter(), (Kind::Away, it), 5));
        assert_eq!(collector, [None, Some(0.25)]);
    }

    #[test]
    fn a_flood_that_has_many_routers_waits_for_no_other() {
        assert_eq!([99..100, 39..40].map(|awaited| lacking(awaited, Kind::Awaited, 5)), [Some(0.0), None]);
    }

    #[test]
    fn loss_at_every_router_stands_for_no_more_than_its_part_of_the_flood() {
        let lost = Kind::Gap { part: 0.5, lag: None, is_too_slow: false };
        assert_eq!([0..1, 0..40].map(|routers| lacking(routers, lost, 5)), [Some(0.015625), Some(0.5)]);
    }

    #[test]
    fn a_flow_caches_lost_datagram_stands_for_its_routers_share_until_its_next_record_is_due() {
        let lost = Kind::Gap { part: 0.5, lag: Some(10), is_too_slow: false };
        assert_eq!([0..1, 0..40].map(|routers| lacking(routers, lost, 10)), [Some(0.03125), None]);
        assert_eq!(lacking(0..40, lost, 11), Some(0.5));
    }

    #[test]
    fn ten_minutes_after_a_flood_a_router_that_falls_silent_stands_for_its_share() {
        assert_eq!(lacking(0..1, SILENT, DOUBTED_SECONDS - 1), None);
        assert_eq!(
            [0..1, 0..10, 0..40].map(|routers| lacking(routers, SILENT, DOUBTED_SECONDS)),
            [Some(0.03125), Some(0.25), None]
        );
    }

    #[test]
    fn a_silent_router_whose_share_is_unknown_stands_for_all_of_a_flood_of_any_age() {
        let silent = Absence {
            sender: (0, Some(1)),
            kind: SILENT,
            lack: Lack::Alone,
            is_counted: false,
            is_back: true,
        };
        assert_eq!(weigh([(0, &silent)].into_iter(), (None, 0), [9 * DOUBTED_SECONDS; 2]).lacking, None);
    }
}
