//! In how many slices a row could be seen. Saved peaks hold nothing both of an idle row and of one whose traffic did not
//! arrive or that did not exist, and only the first is a zero.

use std::collections::{BTreeSet, HashMap};

use floodwall_model::Epoch;
use floodwall_wire::query::{Status, Subject};
use ipnet::IpNet;

use super::Period;
use crate::{Api, Error};

#[derive(Default)]
pub(super) struct Sight {
    /// The starts of the slices that have no complete minute.
    pub(super) partial: BTreeSet<Epoch>,
    /// When the rows that are newer than the period were added.
    pub(super) added: HashMap<IpNet, Epoch>,
    /// In how many of such slices each row has shown itself all the same.
    shown: HashMap<IpNet, usize>,
}

impl Sight {
    pub(super) async fn read(api: &Api, period: &Period) -> Result<Self, Error> {
        let minutes = api.traffic.minutes(&Subject::Carrier, period.epochs.clone(), i64::MAX).await?;
        let partial = period
            .slices()
            .filter(|it| minutes.range(it.clone()).all(|(_, it)| it.status != Status::Complete));
        let tenure = api.controller.registry(|it| it.tenure().clone());
        let (partial, added) =
            (partial.map(|it| it.start).collect(), tenure.added_since(period.epochs.start));
        Ok(Self { partial, added, shown: HashMap::new() })
    }

    fn is_in_doubt(&self, added: Option<&Epoch>, start: Epoch) -> bool {
        added.is_some_and(|added| start < *added) || self.partial.contains(&start)
    }

    /// Notes that a row has traffic in the slice with this start.
    pub(super) fn handle_traffic(&mut self, row: IpNet, start: Epoch) {
        if self.is_in_doubt(self.added.get(&row), start) {
            *self.shown.entry(row).or_default() += 1;
        }
    }

    /// Gives for any row in how many of the `saved` slices it has traffic or was surely idle.
    pub(super) fn counter(&self, saved: &[Epoch]) -> impl Fn(IpNet) -> usize {
        let sure = move |added| saved.iter().filter(|start| !self.is_in_doubt(added, **start)).count();
        let of_old_rows = sure(None);
        move |row| {
            self.added.get(&row).map_or(of_old_rows, |added| sure(Some(added)))
                + self.shown.get(&row).unwrap_or(&0)
        }
    }
}
