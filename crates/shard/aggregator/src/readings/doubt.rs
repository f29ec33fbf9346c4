//! What a second's absences could hide of one flood.
//!
//! A router or collector that has carried the flood stands for all of it while it is not heard. So does one that was heard in
//! none of the flood's seconds, and so has had no chance to show. The others count for nothing.
//!
//! Some datagram is lost in every second of a large network, so loss cannot be treated like that. It stands for its part of
//! the flood, or behind a flow cache for all of its router's share.
//!
//! Among thousands of routers, one or another is also silent in every minute. So ten minutes after a flood, a silent router
//! stands only for the largest share that any has had of it.

use floodwall_account::DOUBTED_SECONDS;
use floodwall_model::Epoch;
use floodwall_wire::reading::{Carriers, Sender};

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
    let place = match sender {
        (_, Some(exporter)) => carriers.exporters.binary_search(&exporter),
        (collector, None) => carriers.collectors.binary_search(&collector),
    };
    place.is_ok()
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
    let (mut causes, mut is_hidden) = (Vec::new(), false);
    let is_long_over = epoch - flooded_through >= DOUBTED_SECONDS;
    let (mut of_collectors, mut of_routers, mut most_of_one) = (0.0_f32, 0.0_f32, 0.0_f32);
    for (place, absence) in
        absences.filter(|(_, it)| carriers.is_none_or(|known| may_carry(known, it.sender)))
    {
        let part = match absence.kind {
            // Had the flood gone on, later seconds would have had a record of their own.
            Kind::Gap { lag: Some(lag), is_too_slow, .. }
                if (if is_too_slow { now } else { epoch }) <= flooded_through + lag =>
            {
                1.0
            }
            Kind::Gap { part, .. } => part,
            _ => 1.0,
        };
        let is_loss = matches!(absence.kind, Kind::Gap { part, is_too_slow: false, .. } if part < 1.0);
        let has_lost_its_share = (is_loss || (is_long_over && absence.kind != Kind::Awaited))
            && carriers.is_some_and(|known| known.peaks[0] > 0 && !is_unshown(known, absence.sender));
        match absence.sender.1 {
            _ if part == 0.0 => continue,
            Some(_) if has_lost_its_share => {
                (of_routers, most_of_one) = (of_routers + part, most_of_one.max(part))
            }
            _ if part >= 1.0 => is_hidden = true,
            Some(_) => (of_routers, most_of_one) = (of_routers + part, most_of_one.max(part)),
            None => of_collectors = of_collectors.max(part),
        }
        causes.extend((causes.len() < MOST_NAMED).then_some(place));
        if is_hidden && causes.len() == MOST_NAMED {
            break;
        }
    }
    let largest_share = carriers.map_or(1.0, |known| known.peaks[0] as f32 / known.peaks[1].max(1) as f32);
    let of_routers = most_of_one.min(of_routers * largest_share);
    Doubt { lacking: (!is_hidden && of_routers < 1.0).then_some(of_collectors + of_routers), causes }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::window::Lack;

    const SILENT: Kind = Kind::Gap { part: 1.0, lag: None, is_too_slow: false };

    /// Forty routers have carried equal parts of a flood, which ended in second 0.
    fn lacking(routers: std::ops::Range<u16>, kind: Kind, epoch: Epoch) -> Option<f32> {
        let carriers = Carriers { exporters: (0..40).collect(), peaks: [1, 40], ..Carriers::default() };
        let absent =
            |router| Absence { sender: (0, Some(router)), kind, lack: Lack::Alone, is_counted: false };
        weigh(Vec::from_iter(routers.map(absent)).iter().enumerate(), (Some(&carriers), 0), [epoch; 2])
            .lacking
    }

    #[test]
    fn a_flood_that_has_many_routers_waits_for_no_other() {
        assert_eq!([99..100, 39..40].map(|awaited| lacking(awaited, Kind::Awaited, 5)), [Some(0.0), None]);
    }

    #[test]
    fn loss_at_every_router_stands_for_no_more_than_its_part_of_the_flood() {
        let lost = Kind::Gap { part: 0.5, lag: None, is_too_slow: false };
        assert_eq!([0..1, 0..40].map(|routers| lacking(routers, lost, 5)), [Some(0.0125), Some(0.5)]);
    }

    #[test]
    fn a_flow_caches_lost_datagram_stands_for_its_routers_share_until_its_next_record_is_due() {
        let lost = Kind::Gap { part: 0.5, lag: Some(10), is_too_slow: false };
        assert_eq!([0..1, 0..40].map(|routers| lacking(routers, lost, 10)), [Some(0.025), None]);
        assert_eq!(lacking(0..40, lost, 11), Some(0.5));
    }

    #[test]
    fn ten_minutes_after_a_flood_a_router_that_falls_silent_stands_for_its_share() {
        assert_eq!(lacking(0..1, SILENT, DOUBTED_SECONDS - 1), None);
        assert_eq!(
            [0..1, 0..10, 0..40].map(|routers| lacking(routers, SILENT, DOUBTED_SECONDS)),
            [Some(0.025), Some(0.25), None]
        );
    }

    #[test]
    fn a_silent_router_whose_share_is_unknown_stands_for_all_of_a_flood_of_any_age() {
        let silent = Absence { sender: (0, Some(1)), kind: SILENT, lack: Lack::Alone, is_counted: false };
        assert_eq!(weigh([(0, &silent)].into_iter(), (None, 0), [9 * DOUBTED_SECONDS; 2]).lacking, None);
    }
}
