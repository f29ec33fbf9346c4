//! How a target that has a rule fared in one second.

use floodwall_model::{Class, Epoch, Time, Volume};
use floodwall_wire::alarm::{SLICE_MS, TOTAL_SLICES};
use ipnet::IpNet;

use super::series::{Amount, Piece, Series, units};
use super::track::Test;
use super::{CollectorId, Detector};
use crate::SECOND;

/// A target's own traffic, doubted or not: all that is not trusted, less what narrower rules match or will, and less what
/// goes to never-block ranges inside it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// In the busiest span that ends in the second, so that a pulse across two seconds shows whole.
    pub classes: Vec<(Class, Volume)>,
    /// In the second itself.
    pub in_second: Vec<(Class, Volume)>,
    /// What each collector has lately brought of the second itself.
    pub collectors: Vec<(CollectorId, Volume)>,
}

impl Detector {
    /// How a watched prefix fared in one second. Nothing is seen of one that no row covers.
    pub fn reading(&self, target: IpNet, epoch: Epoch) -> Seen {
        let Some(row) = self.plan.customers.covering(target).map(|id| self.plan.customers.row(id)) else {
            return Seen::default();
        };
        let start = self.slice(Time::start_of(epoch));
        let (second, range) = (start..start + SECOND, start - SECOND + 1..start + SECOND);
        let (mut shares, mut past, mut collectors) = (Vec::new(), Vec::new(), Vec::<Amount>::new());
        let recent = |piece: &Piece| {
            if piece.share.first() < range.end {
                shares.push(piece.share);
                collectors.resize(collectors.len().max(usize::from(piece.collector) + 1), Amount::default());
                collectors[usize::from(piece.collector)] += piece.share.within(&second);
            }
        };
        self.tree.own((target, row, Test::Chosen), range.start, recent, |_, share| past.push(*share));
        shares.append(&mut past);

        let mut busiest = (0.0, second.end);
        for limit in Test::BuiltIn.limits(row, target) {
            let counted = shares.iter().filter(|share| limit.classes.contains(share.tag.class()));
            let series = Series::new(range.clone(), counted);
            let loads = (second.start + 1..=second.end)
                .map(|end| (series.span(end, SECOND).load(units(limit.limit)), end));
            busiest = loads.fold(busiest, |busiest, next| if next.0 > busiest.0 { next } else { busiest });
        }
        let second_until = |end| {
            let mut by_class = [Amount::default(); Class::ALL.len()];
            shares
                .iter()
                .for_each(|share| by_class[share.tag.class() as usize] += share.within(&(end - SECOND..end)));
            volumes(Class::ALL.into_iter().zip(by_class))
        };
        Seen {
            classes: second_until(busiest.1),
            in_second: second_until(second.end),
            collectors: volumes((0..).zip(collectors)),
        }
    }

    /// Whether every alarm has come in which a collector can have had prompt records of a second. `None` if they may yet.
    pub fn has_heard(&self, collector: CollectorId, epoch: Epoch) -> Option<bool> {
        self.collectors.has_all(
            collector,
            Time::start_of(epoch)..Time::start_of(epoch + 1).plus_ms(TOTAL_SLICES * SLICE_MS),
        )
    }
}

fn volumes<K>(amounts: impl IntoIterator<Item = (K, Amount)>) -> Vec<(K, Volume)> {
    let volumes = amounts.into_iter().map(|(key, amount)| (key, amount.volume()));
    volumes.filter(|(_, volume)| *volume != Volume::ZERO).collect()
}
